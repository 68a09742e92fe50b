package ordercast

import (
	"bytes"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	peekInterval = 5 * time.Millisecond
	maxPeekCount = 200
)

// backlogFile receives the file in which the daemon passes the events that the socket has not taken at its notice.
// The daemon passes the descriptor twice, with two consecutive bytes.
type backlogFile struct {
	// contents is nil until the file has arrived.
	contents io.ReadCloser
	// isAtLimit is whether the kernel has discarded a copy, because the process is at its descriptor limit.
	isAtLimit bool
}

// readSocket reads once, and keeps the file that accompanies the bytes.
func (b *backlogFile) readSocket(socket *socket, buffer []byte) (int, error) {
	if b.isAtLimit && b.contents == nil {
		if err := b.peekSecondCopy(socket); err != nil {
			return 0, err
		}
	}
	result, err := socket.readBytes(buffer, 0)
	b.keepFile(result)
	return result.byteCount, err
}

// peekSecondCopy leaves the copy in the socket for a retry, because another thread can take the spare descriptor first.
func (b *backlogFile) peekSecondCopy(socket *socket) error {
	for peekCount := 0; peekCount < maxPeekCount; peekCount++ {
		var result readResult
		var err error
		spareDescriptor.runWithoutSpare(func() {
			result, err = socket.readBytes(make([]byte, 1), syscall.MSG_PEEK)
			b.keepFile(result)
		})
		if !result.isFileDiscarded {
			return err
		}
		time.Sleep(peekInterval)
	}
	return nil
}

func (b *backlogFile) keepFile(result readResult) {
	if result.file != nil && b.contents == nil {
		b.contents = result.file
	} else if result.file != nil {
		result.file.Close()
	}
	b.isAtLimit = b.isAtLimit || result.isFileDiscarded
	if file, isOpen := b.contents.(*os.File); isOpen && b.isAtLimit {
		// The other connections need the process's last descriptor too. After a failed read the contents lack their
		// notice, so that of the socket reports the gap.
		contents, _ := io.ReadAll(file)
		file.Close()
		b.contents = io.NopCloser(bytes.NewReader(contents))
	}
}

func (b *backlogFile) closeFile() {
	if b.contents != nil {
		b.contents.Close()
		b.contents = nil
	}
}

// descriptorReserve holds one descriptor while the process has a connection.
type descriptorReserve struct {
	mutex     sync.Mutex
	userCount int
	file      *os.File
}

var spareDescriptor descriptorReserve

func (r *descriptorReserve) addUser() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.userCount++
	r.openSpare()
}

func (r *descriptorReserve) removeUser() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.userCount--; r.userCount == 0 {
		r.closeSpare()
	}
}

func (r *descriptorReserve) runWithoutSpare(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeSpare()
	action()
	r.openSpare()
}

func (r *descriptorReserve) openSpare() {
	if r.file == nil {
		// After a failure, the next connection or peek tries again.
		r.file, _ = os.Open(os.DevNull)
	}
}

func (r *descriptorReserve) closeSpare() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}
