package ordercast

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	readBytes = 64 << 10
	// bufferReadCount reads take more than the daemon's socket buffer holds.
	bufferReadCount = 10
	// A sender that does not receive reads its credit this often.
	creditReadInterval = time.Millisecond
	// Only reads show a stopping daemon that the application still receives. So while events are queued, a receive
	// replaces the taken ones this often.
	progressReadInterval = time.Second
	minProgressBytes     = 4 << 10
	// The receive window moves whenever the consumed bytes have grown by this much.
	windowUpdateBytes = 256 << 10
)

// channel has the operations of one connection. None waits, and each requires the monitor's mutex. If one cannot
// complete, the notifier reports when to repeat it.
//
// It reads the socket, then any backlog file, and then has ended. It has closed both exactly if ending is set.
// Its queued events remain receivable.
type channel struct {
	session
	socket      *socket
	backlogFile backlogFile
	// members is nil if views are not tracked.
	members memberTable
	// input has the start of a frame, and capacity for one read.
	input []byte

	// deferredNotice is the socket's notice, while the frames of the backlog file precede it.
	deferredNotice error
	ending         error
	// hasReportedEnd is whether a call has failed because of the ending.
	hasReportedEnd bool

	// The bytes that were read after WELCOME, and the consumed bytes in the last WINDOW.
	streamBytes           uint64
	reportedConsumedBytes uint64

	readAt time.Time
	// The size of the events that were received since the last read, and its value at the last look at the clock.
	takenBytes        uint64
	checkedTakenBytes uint64
	silence           time.Duration
	sampledAt         time.Time

	// isFrameIncomplete is whether the socket has a part of a request, whose caller must write the rest.
	isFrameIncomplete bool
	isWriteBlocked    bool
	// isWriteClosed is whether the daemon accepts no more requests. Events can remain.
	isWriteClosed bool
	// hasJoined is whether the daemon has accepted a join or a subscription.
	hasJoined     bool
	hasSubscribed bool
	// The value of sentBytes after the application's last send, and at the last FLUSH.
	lastSendBytes uint64
	flushBytes    uint64
	refusedCount  uint64
}

// request is a frame, and the progress of its write.
type request struct {
	frame        []byte
	writtenBytes int
}

func newChannel(socket *socket, answer welcome, tracksViews bool) *channel {
	c := &channel{session: session{welcome: answer}, socket: socket, sampledAt: time.Now()}
	c.input = make([]byte, 0, lengthBytes+maxFrameLength+readBytes)
	if tracksViews {
		c.members = memberTable{}
	}
	return c
}

// pollEvent fails with errPending if the socket has no event, and after the last event with the ending.
func (c *channel) pollEvent() (Event, error) {
	if c.hasEntry() && c.takenBytes >= c.checkedTakenBytes+minProgressBytes {
		c.checkedTakenBytes = c.takenBytes
		if time.Since(c.readAt) >= progressReadInterval {
			c.readInput(c.takenBytes)
		}
	}
	for !c.hasEntry() && c.readInput(readBytes) {
	}
	if !c.hasEntry() && c.ending == nil {
		return nil, errPending
	}
	if !c.hasEntry() {
		return nil, c.reportEnd(c.ending)
	}
	first := c.takeEntry()
	c.takenBytes += first.frameBytes
	c.writeWindowIfDue()
	if view, isView := first.event.(*View); isView && c.members != nil {
		c.members.applyView(view, c.member.ConnectionID)
	}
	return first.event, first.denial
}

// writeRequest returns nil once the socket has the whole frame. After errIncomplete, the caller must repeat the call
// until it has another result. After any other error, the request never takes effect.
func (c *channel) writeRequest(r *request) error {
	frameType := r.frame[lengthBytes]
	if r.writtenBytes == 0 {
		if err := c.admitRequest(frameType); err != nil {
			return err
		}
	}
	err := c.writeFrame(r)
	if err == nil {
		c.hasSubscribed = c.hasSubscribed || frameType == subscribeFrame || frameType == resubscribeFrame
		c.hasJoined = c.hasJoined || c.hasSubscribed || frameType == joinFrame
		c.requestCount++
		c.sentBytes += uint64(requestOverheadBytes + len(r.frame) - headerBytes)
		return nil
	}
	if err == errSendWindowFull || err == errIncomplete {
		// This detects a silent daemon.
		c.readAhead()
	}
	if err == ErrClosing || c.ending != nil {
		c.isFrameIncomplete = false
		return c.reportFailedRequest()
	}
	return err
}

// writeApplicationSend is writeRequest for a send that Close must await.
func (c *channel) writeApplicationSend(r *request, waitsForSpace bool) error {
	err := c.writeRequest(r)
	if err == nil {
		c.lastSendBytes = c.sentBytes
	} else if !waitsForSpace && errors.Is(err, ErrRefused) {
		c.refusedCount++
	}
	return err
}

// writeSmallRequest writes a join, a leave or a lease message. The kernel does not split a write of that size.
func (c *channel) writeSmallRequest(frame []byte) error {
	err := c.writeRequest(&request{frame: frame})
	if err == errIncomplete {
		c.endConnection(ErrDaemonLost)
		return c.reportFailedRequest()
	}
	return err
}

func (c *channel) acceptsRequests() bool { return c.ending == nil && !c.isWriteClosed }

// detectHangup is the opposite of acceptsRequests, but does not wait for a write to fail.
func (c *channel) detectHangup() bool {
	if c.acceptsRequests() {
		c.isWriteClosed = c.socket.isWriteClosed()
	}
	return !c.acceptsRequests()
}

// admitRequest applies the rules of flow control.
func (c *channel) admitRequest(frameType byte) error {
	if frameType == subscribeFrame || frameType == unsubscribeFrame {
		if err := c.requireCapabilities(capabilitySubscriptions); err != nil {
			return err
		}
	}
	if time.Since(c.readAt) >= creditReadInterval || c.findRefusal(frameType) != nil {
		c.readAhead()
	}
	switch refusal := c.findRefusal(frameType); {
	case c.ending != nil:
		return c.reportFailedRequest()
	case refusal == nil:
		return nil
	case c.isQueueFull():
		return ErrReceiveBufferFull
	default:
		return refusal
	}
}

// writeFrame writes as much as the socket takes.
func (c *channel) writeFrame(r *request) error {
	if c.ending != nil {
		return ErrClosing
	}
	isResumed := r.writtenBytes > 0
	if c.isFrameIncomplete && !isResumed {
		return errSendWindowFull
	}
	for r.writtenBytes < len(r.frame) {
		byteCount, err := c.socket.writeBytes(r.frame[r.writtenBytes:])
		c.isWriteBlocked = err == syscall.EAGAIN
		switch {
		case err == nil:
			r.writtenBytes += byteCount
			if c.isQueueFull() {
				c.recordProgress(time.Now())
			}
		case err == syscall.EPIPE || err == syscall.ECONNRESET:
			c.isWriteClosed = true
			return ErrClosing
		case c.isWriteBlocked && r.writtenBytes == 0:
			return errSendWindowFull
		case c.isWriteBlocked:
			c.isFrameIncomplete = true
			return errIncomplete
		case r.writtenBytes == 0:
			return fmt.Errorf("ordercast: cannot write to the socket: %w", err)
		default:
			// The daemon would take a later frame for the rest of this one.
			c.endConnection(fmt.Errorf("%w: cannot write the rest of a frame: %v", ErrDaemonLost, err))
			return ErrClosing
		}
	}
	if isResumed {
		c.isFrameIncomplete = false
		c.socket.notifier.notifyWaiters()
	}
	return nil
}

// pollConfirmation returns nil once the requests up to the total cost awaitedBytes are ordered, or else errPending.
func (c *channel) pollConfirmation(awaitedBytes uint64) error {
	if c.confirmedBytes < awaitedBytes && c.flushBytes < awaitedBytes {
		flush := request{frame: encodeFrame(flushFrame, binary.LittleEndian.AppendUint64(nil, c.refusedCount))}
		switch c.writeFrame(&flush) {
		case nil:
			c.flushBytes = c.sentBytes
		case errIncomplete:
			c.endConnection(ErrDaemonLost)
		}
	}
	if c.confirmedBytes < awaitedBytes {
		c.readAhead()
	}
	switch {
	case c.confirmedBytes >= awaitedBytes:
		return nil
	case c.ending != nil:
		return c.reportEnd(c.ending)
	case c.isQueueFull():
		return ErrReceiveBufferFull
	default:
		return errPending
	}
}

// readAhead reads the newest credit, and queues the events before it, until the queue is full.
func (c *channel) readAhead() {
	for readCount := 0; readCount < bufferReadCount && !c.isQueueFull(); readCount++ {
		if !c.readInput(readBytes) {
			return
		}
	}
	// Heartbeats are not read now, so only a write that does not progress shows silence.
	if c.isQueueFull() && c.isWriteBlocked {
		c.recordSilence(time.Now())
	}
}

// writeWindowIfDue writes a frame that the kernel does not split. At a full socket, it stays due.
func (c *channel) writeWindowIfDue() {
	consumedBytes := c.streamBytes - c.queuedBytes
	if consumedBytes < c.reportedConsumedBytes+windowUpdateBytes || !c.hasWindow() {
		return
	}
	if c.ending != nil || c.isFrameIncomplete {
		return
	}
	_, err := c.socket.writeBytes(encodeFrame(windowFrame, binary.LittleEndian.AppendUint64(nil, consumedBytes)))
	// The daemon applies no window to a closed input.
	if err == nil || err == syscall.EPIPE {
		c.reportedConsumedBytes = consumedBytes
	}
}

// readInput reads once, and returns whether it has found bytes.
func (c *channel) readInput(maxBytes uint64) bool {
	if c.ending != nil {
		return false
	}
	c.writeWindowIfDue()
	if maxBytes > readBytes {
		maxBytes = readBytes
	}
	buffer := c.input[len(c.input):][:maxBytes]
	var byteCount int
	var err error
	if c.deferredNotice == nil {
		byteCount, err = c.backlogFile.readSocket(c.socket, buffer)
	} else {
		byteCount, err = c.backlogFile.contents.Read(buffer)
	}
	c.readAt = time.Now()
	c.takenBytes = 0
	c.checkedTakenBytes = 0
	switch {
	case byteCount > 0:
		c.recordProgress(c.readAt)
		c.streamBytes += uint64(byteCount)
		c.handleInput(c.input[:len(c.input)+byteCount])
		// The socket has no edge for the bytes that another goroutine awaits, once this one has read them.
		c.socket.notifier.notifyWaiters()
	case c.deferredNotice != nil:
		c.endConnection(c.deferredNotice)
	case err == syscall.EAGAIN:
		c.recordSilence(c.readAt)
	default:
		c.endConnection(ErrDaemonLost)
	}
	return byteCount > 0
}

func (c *channel) handleInput(input []byte) {
	rest, err := c.handleFrames(input)
	c.input = append(c.input[:0], rest...)
	if errors.Is(err, ErrDisconnected) && c.deferredNotice == nil && c.backlogFile.contents != nil {
		c.deferredNotice = err
	} else if err != nil {
		c.endConnection(err)
	}
}

func (c *channel) recordProgress(now time.Time) {
	c.silence = 0
	c.sampledAt = now
}

func (c *channel) recordSilence(now time.Time) {
	gap := now.Sub(c.sampledAt)
	// One long gap can mean that the whole machine was suspended, so it never suffices alone.
	if gap > c.silenceTimeout/2 {
		gap = c.silenceTimeout / 2
	}
	c.silence += gap
	c.sampledAt = now
	if c.silence >= c.silenceTimeout {
		c.endConnection(ErrDaemonSilent)
	}
}

// endConnection closes the socket, so that a daemon that resumes releases the client's name and groups.
func (c *channel) endConnection(ending error) {
	if c.ending == nil {
		c.ending = ending
		c.socket.closeSocket()
		c.backlogFile.closeFile()
		c.socket.notifier.notifyWaiters()
	}
}

// reportFailedRequest returns ErrClosing while events remain, which an application would skip after the ending.
func (c *channel) reportFailedRequest() error {
	if c.ending == nil || c.hasEntry() {
		return c.reportEnd(ErrClosing)
	}
	return c.reportEnd(c.ending)
}

func (c *channel) reportEnd(err error) error {
	c.hasReportedEnd = true
	return err
}

// isEndError returns whether err reports that a connection has ended or is ending.
func isEndError(err error) bool {
	for _, target := range [...]error{ErrClosing, ErrDisconnected, ErrDaemonLost, ErrDaemonSilent, ErrProtocol} {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
