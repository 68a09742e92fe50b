package ordercast

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// receiveStallTimeout is how long a call that is behind unread events waits for another goroutine to receive one.
const receiveStallTimeout = time.Second

var (
	// errPending makes waitUntil repeat an operation after the next notification.
	errPending = errors.New("ordercast: the operation is pending")
	// errIncomplete does so even if the context is done, because a partly written frame cannot be withdrawn.
	errIncomplete = errors.New("ordercast: the frame is partly written")
)

// notifier wakes the goroutines that wait for a change of a connection. It does not need the monitor's mutex.
type notifier struct {
	notificationCount atomic.Uint64
	mutex             sync.Mutex
	// wakeup is closed by the next notification. It is nil without waiters.
	wakeup chan struct{}
}

func (n *notifier) notifyWaiters() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.notificationCount.Add(1)
	if n.wakeup != nil {
		close(n.wakeup)
		n.wakeup = nil
	}
}

// waitForNotification returns once there are more than knownCount notifications, or done is closed.
func (n *notifier) waitForNotification(knownCount uint64, done <-chan struct{}) {
	n.mutex.Lock()
	if n.notificationCount.Load() != knownCount {
		n.mutex.Unlock()
		return
	}
	if n.wakeup == nil {
		n.wakeup = make(chan struct{})
	}
	wakeup := n.wakeup
	n.mutex.Unlock()
	select {
	case <-wakeup:
	case <-done:
	}
}

// monitor lets goroutines share a connection. It turns the operations of a channel into calls that wait, and keeps
// requests in call order.
type monitor struct {
	notifier notifier
	// requestSlot is full while a request runs. A Go channel serves its blocked senders in order, unlike a mutex.
	requestSlot chan struct{}

	// mutex guards the next fields and the state of the connection.
	mutex    sync.Mutex
	isClosed bool
	// refusal is that of the request which has the slot.
	refusal      *sharedRefusal
	receiveCount uint64
	// isReceiveAwaited is whether a call has waited behind unread events since the last receive.
	isReceiveAwaited bool
}

// sharedRefusal tells the queued calls of TrySend that the running request must wait. Then isSet is closed.
type sharedRefusal struct {
	isSet chan struct{}
	err   error
}

func newMonitor() *monitor {
	return &monitor{requestSlot: make(chan struct{}, 1), refusal: &sharedRefusal{isSet: make(chan struct{})}}
}

// waitUntil repeats poll until that has a final result. The caller has the mutex, which each wait releases.
func (m *monitor) waitUntil(ctx context.Context, poll func() error) error {
	var stallTimer *time.Timer
	var stalledAt time.Time
	var stalledReceiveCount uint64
	for {
		knownCount := m.notifier.notificationCount.Load()
		var done <-chan struct{}
		switch err := poll(); err {
		case errIncomplete:
		case ErrReceiveBufferFull:
			if stallTimer == nil || stalledReceiveCount != m.receiveCount {
				stalledAt = time.Now()
				stalledReceiveCount = m.receiveCount
			}
			remainingTime := receiveStallTimeout - time.Since(stalledAt)
			if remainingTime <= 0 {
				return err
			}
			if stallTimer == nil {
				stallTimer = time.AfterFunc(remainingTime, m.notifier.notifyWaiters)
			} else {
				stallTimer.Reset(remainingTime)
			}
			m.isReceiveAwaited = true
			fallthrough
		case errPending:
			if ctx.Err() != nil {
				return ctx.Err()
			}
			done = ctx.Done()
		default:
			return err
		}
		m.mutex.Unlock()
		m.notifier.waitForNotification(knownCount, done)
		m.mutex.Lock()
	}
}

// receiveEvent waits until poll returns an event.
func (m *monitor) receiveEvent(ctx context.Context, poll func() (Event, error)) (event Event, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err = m.waitUntil(ctx, func() (err error) {
		if m.isClosed {
			return ErrClosed
		}
		event, err = poll()
		return err
	})
	return event, err
}

// recordReceive must follow each event that leaves a channel's queue.
func (m *monitor) recordReceive() {
	m.receiveCount++
	if m.isReceiveAwaited {
		m.isReceiveAwaited = false
		m.notifier.notifyWaiters()
	}
}

// runRequest repeats submit, after all earlier requests, until it has a final result. If waitsForSpace is false, a
// refusal is final, even that of an earlier request.
func (m *monitor) runRequest(ctx context.Context, waitsForSpace bool, submit func() error) error {
	if err := m.acquireSlot(ctx, waitsForSpace); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.releaseSlot()
	var finalRefusal error
	isIncomplete := false
	err := m.waitUntil(ctx, func() error {
		if m.isClosed && !isIncomplete {
			return ErrClosed
		}
		err := submit()
		isIncomplete = err == errIncomplete
		_, isRefusal := err.(*RefusedError)
		switch {
		case !isRefusal && err != ErrReceiveBufferFull:
			return err
		case !waitsForSpace:
			finalRefusal = err
			return nil
		case m.refusal.err == nil:
			m.refusal.err = err
			close(m.refusal.isSet)
		}
		if isRefusal {
			return errPending
		}
		return err
	})
	if finalRefusal != nil {
		return finalRefusal
	}
	return err
}

func (m *monitor) acquireSlot(ctx context.Context, waitsForSpace bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case m.requestSlot <- struct{}{}:
		return nil
	default:
	}
	refusal := new(sharedRefusal)
	if !waitsForSpace {
		m.mutex.Lock()
		refusal = m.refusal
		m.mutex.Unlock()
	}
	select {
	case m.requestSlot <- struct{}{}:
		return nil
	case <-refusal.isSet:
		return refusal.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// releaseSlot also releases the mutex.
func (m *monitor) releaseSlot() {
	if m.refusal.err != nil {
		m.refusal = &sharedRefusal{isSet: make(chan struct{})}
	}
	m.mutex.Unlock()
	<-m.requestSlot
}

// flushRequests waits until the channel that selectChannel returns has confirmed all earlier requests.
// convertError applies to the errors of that wait, while the mutex is held.
func (m *monitor) flushRequests(
	ctx context.Context, selectChannel func() (*channel, error), convertError func(error) error,
) error {
	var c *channel
	var awaitedBytes, knownDenialCount uint64
	err := m.runRequest(ctx, true, func() (err error) {
		if c, err = selectChannel(); err == nil {
			awaitedBytes = c.sentBytes
			// Another goroutine can receive a denial during the wait, and this one must still learn of it.
			knownDenialCount = c.reportedDenialCount
		}
		return err
	})
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.waitUntil(ctx, func() error { return c.pollConfirmation(awaitedBytes) }); err != nil {
		return convertError(err)
	}
	return c.checkDenials(knownDenialCount)
}

// startClose fails the waiting calls and all later ones. The caller has the mutex.
func (m *monitor) startClose() error {
	if m.isClosed {
		return ErrClosed
	}
	m.isClosed = true
	m.notifier.notifyWaiters()
	return nil
}

// closeChannel disconnects, after it has waited for the application's sends unless hasReportedEnd. The caller has the
// mutex.
func (m *monitor) closeChannel(ctx context.Context, c *channel, hasReportedEnd bool) error {
	defer c.endConnection(ErrClosed)
	c.discardEntries()
	if hasReportedEnd {
		return nil
	}
	err := m.waitUntil(ctx, func() error {
		if c.isFrameIncomplete && c.ending == nil {
			return errPending
		}
		return c.pollConfirmation(c.lastSendBytes)
	})
	if err != nil {
		return err
	}
	return c.checkDenials(c.reportedDenialCount)
}
