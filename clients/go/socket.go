package ordercast

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// socket makes system calls that never wait, and tells its notifier when to repeat them.
//
// The calls use the descriptor directly, because the watchers hold the read and write locks of connection. The
// monitor's mutex orders those calls before closeSocket.
type socket struct {
	connection    *net.UnixConn
	rawConnection syscall.RawConn
	descriptor    int
	notifier      *notifier
	isWatching    atomic.Bool
}

func newSocket(connection *net.UnixConn, notifier *notifier, checkInterval time.Duration) (*socket, error) {
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{connection: connection, rawConnection: rawConnection, notifier: notifier}
	if err := rawConnection.Control(func(descriptor uintptr) { s.descriptor = int(descriptor) }); err != nil {
		return nil, err
	}
	spareDescriptor.addUser()
	go s.watchInput(checkInterval)
	return s, nil
}

// watchInput notifies whenever bytes arrive, and once in each checkInterval, until the socket is closed.
func (s *socket) watchInput(checkInterval time.Duration) {
	for s.connection.SetReadDeadline(time.Now().Add(checkInterval)) == nil {
		err := s.rawConnection.Read(func(uintptr) bool {
			s.notifier.notifyWaiters()
			return false
		})
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// watchSpace notifies once the socket has new space.
func (s *socket) watchSpace() {
	callCount := 0
	// An error means that the socket is closed.
	_ = s.rawConnection.Write(func(uintptr) bool {
		// Write discards the edges before its first call of this function, so the writer must try again then.
		if callCount++; callCount == 1 {
			s.notifier.notifyWaiters()
		}
		return callCount > 1
	})
	s.isWatching.Store(false)
	s.notifier.notifyWaiters()
}

// writeBytes fails with syscall.EAGAIN if the socket is full.
func (s *socket) writeBytes(bytes []byte) (int, error) {
	byteCount, err := syscall.SendmsgN(s.descriptor, bytes, nil, nil, syscall.MSG_NOSIGNAL)
	if err == syscall.EAGAIN && !s.isWatching.Swap(true) {
		go s.watchSpace()
	}
	return byteCount, err
}

// isWriteClosed reports whether the daemon has exited or has stopped reading, even if unread bytes precede that.
func (s *socket) isWriteClosed() bool {
	_, err := s.writeBytes(nil)
	return err == syscall.EPIPE
}

// readResult describes one read. file is the descriptor that has accompanied the bytes, or nil.
type readResult struct {
	byteCount       int
	file            *os.File
	isFileDiscarded bool
}

// readBytes fails with syscall.EAGAIN if the socket is empty.
func (s *socket) readBytes(buffer []byte, flags int) (readResult, error) {
	// CmsgSpace would pad the buffer for a second descriptor.
	control := make([]byte, syscall.CmsgLen(4))
	flags |= syscall.MSG_CMSG_CLOEXEC
	byteCount, controlBytes, resultFlags, _, err := syscall.Recvmsg(s.descriptor, buffer, control, flags)
	if err != nil {
		return readResult{}, err
	}
	result := readResult{byteCount: byteCount, isFileDiscarded: resultFlags&syscall.MSG_CTRUNC != 0}
	// The kernel's control messages are well-formed.
	if messages, _ := syscall.ParseSocketControlMessage(control[:controlBytes]); len(messages) > 0 {
		if descriptors, _ := syscall.ParseUnixRights(&messages[0]); len(descriptors) > 0 {
			result.file = os.NewFile(uintptr(descriptors[0]), "ordercast-backlog")
		}
	}
	return result, nil
}

func (s *socket) closeSocket() {
	s.connection.Close()
	spareDescriptor.removeUser()
}
