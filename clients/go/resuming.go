package ordercast

// The calls of a ReconnectingConnection with WithResume, whose requests also connect.

import (
	"context"
	"errors"
	"time"
)

// hangupCheckInterval is between two checks of Receive for the end of the connection behind its events.
const hangupCheckInterval = 500 * time.Millisecond

var (
	errReconnecting   = &RefusedError{RefusalReconnecting}
	errAwaitingCursor = &RefusedError{RefusalReconnecting}
)

// resumer is the state that WithResume adds.
type resumer struct {
	resumption
	readAhead readAheadQueue
	// The sends with an unknown outcome that no call has reported, and those that a call has last reported.
	unreportedSends SendRange
	reportedSends   SendRange
	// formerDenialCount counts the denials of the ended connections.
	formerDenialCount uint64
	// unreportedDenialCount is the part of countTakenDenials that no call has reported.
	unreportedDenialCount uint64
	// The time of the last check for a hangup, and whether it has found no usable connection.
	hangupCheckedAt time.Time
	wasDisconnected bool
}

// pollResumingEvent is pollEvent, after what the requests have read.
func (c *ReconnectingConnection) pollResumingEvent() (Event, error) {
	r := c.resumer
	if time.Since(r.hangupCheckedAt) >= hangupCheckInterval {
		if err := c.reconnectBehindEvents(); err != nil {
			return nil, err
		}
	}
	c.applyOutcome()
	switch {
	case r.unreportedDenialCount > 0:
		err := &SendsDeniedError{r.unreportedDenialCount}
		r.unreportedDenialCount = 0
		return nil, err
	case len(r.readAhead.entries) > 0:
		// A SUBSCRIBE can exceed the socket buffer, and its cursor can expire until the daemon has all of it.
		_ = c.submitPendingJoins(c.channel.Load(), false)
		c.monitor.recordReceive()
		return r.readAhead.takeEvent(), nil
	case !r.unreportedSends.isEmpty() && len(c.ownEvents) == 0:
		return &OutcomeUnknown{r.reportUnknownSends()}, nil
	}
	return c.pollEvent()
}

// reconnectBehindEvents advances a reconnection that the unreceived events have delayed since the last check, or else
// the cursor could expire.
func (c *ReconnectingConnection) reconnectBehindEvents() error {
	r, channel := c.resumer, c.channel.Load()
	wasDisconnected := r.wasDisconnected
	r.hangupCheckedAt = time.Now()
	r.wasDisconnected = channel == nil && len(r.readAhead.entries) > 0 || channel != nil && channel.detectHangup()
	if r.wasDisconnected {
		c.elections.endTerms()
	}
	if !wasDisconnected || !r.wasDisconnected {
		return nil
	}
	for ; channel == nil || !channel.acceptsRequests(); channel = c.channel.Load() {
		if err := c.readEventAhead(); err == errReconnecting || err == ErrReceiveBufferFull {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c *ReconnectingConnection) sendResuming(
	ctx context.Context, waitsForSpace bool, r *request,
) (sendID uint64, err error) {
	var channel *channel
	err = c.monitor.runRequest(ctx, waitsForSpace, func() (err error) {
		for {
			if r.writtenBytes == 0 {
				if c.monitor.isClosed {
					return ErrClosed
				}
				if channel, err = c.prepareRequest(); err != nil {
					return err
				}
			}
			if err = channel.writeApplicationSend(r, waitsForSpace); err == nil {
				sendID = c.sends.recordSend(r.frame, &channel.session)
			}
			if err == nil || channel.acceptsRequests() {
				return err
			}
			// The daemon discards an incomplete frame.
			r.writtenBytes = 0
		}
	})
	return sendID, err
}

// changeResuming records the changes, and submits them if that needs no wait. Otherwise a later call does.
func (c *ReconnectingConnection) changeResuming(targets []Target, isJoin bool) error {
	r := c.resumer
	if len(r.changes) >= maxChangeCount {
		if _, err := c.prepareRequest(); err != nil {
			return err
		}
	}
	if isJoin {
		if err := r.reserveJoins(targets, &c.memberships); err != nil {
			return err
		}
	}
	channel := c.channel.Load()
	for _, target := range targets {
		_, isListed := c.memberships.joinIndices[target]
		if isJoin && !c.memberships.isJoined(target) || !isJoin && isListed {
			r.recordChange(target, isJoin, c.sends.nextSendID, channel != nil)
			c.recordChange(target, isJoin)
		}
	}
	if channel != nil {
		// After a refusal the notifier reports when to retry, and after any other error the ending.
		_ = r.submitRequests(channel, &c.sends)
	}
	return nil
}

func (c *ReconnectingConnection) flushResuming(ctx context.Context) error {
	m, r := c.monitor, c.resumer
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Another goroutine can report a denial or an unknown outcome during the wait, and this one must still learn of it.
	knownDenialCount, knownSends := c.countTakenDenials()-r.unreportedDenialCount, r.reportedSends
	for {
		var channel *channel
		var awaitedBytes uint64
		m.mutex.Unlock()
		err := m.runRequest(ctx, true, func() (err error) {
			if channel, err = c.prepareRequest(); err == nil {
				awaitedBytes = channel.sentBytes
			} else if err == errReconnecting && c.sends.isEmpty() && !r.hasTargets(&c.memberships) {
				return nil
			}
			return err
		})
		m.mutex.Lock()
		if err == nil && channel != nil {
			err = m.waitUntil(ctx, func() error {
				if err := channel.pollConfirmation(awaitedBytes); err == nil || channel.acceptsRequests() {
					return err
				}
				return errReconnecting
			})
		}
		switch {
		case err == errReconnecting:
		case err != nil:
			return err
		case r.reportedSends != knownSends:
			return &OutcomeUnknownError{r.reportedSends}
		default:
			return c.reportDenials(knownDenialCount)
		}
	}
}

// closeResuming reconnects and resends until every send is ordered. The caller has the mutex.
func (c *ReconnectingConnection) closeResuming(ctx context.Context) error {
	r := c.resumer
	defer c.connector.stopAttempt()
	defer func() {
		if channel := c.channel.Load(); channel != nil {
			channel.endConnection(ErrClosed)
		}
	}()
	if channel := c.channel.Load(); channel != nil {
		channel.discardEntries()
	}
	// A later connection only has to send.
	c.memberships, r.unansweredLeaves, r.changes = newMemberships(), nil, nil
	r.readAhead.entries, r.readAhead.eventBytes = nil, 0
	err := c.monitor.waitUntil(ctx, func() error {
		for {
			channel, err := c.prepareRequest()
			switch _, isRefusal := err.(*RefusedError); {
			case isRefusal && c.sends.isEmpty():
				return nil
			case isRefusal || err == nil && channel.isFrameIncomplete:
				return errPending
			case err != nil:
				return err
			}
			if err := channel.pollConfirmation(channel.lastSendBytes); err == nil || channel.acceptsRequests() {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	return c.reportDenials(c.countTakenDenials() - r.unreportedDenialCount)
}

// prepareRequest advances the reconnection, and returns the channel once a new request may follow.
func (c *ReconnectingConnection) prepareRequest() (*channel, error) {
	r := c.resumer
	for {
		c.applyOutcome()
		if !r.unreportedSends.isEmpty() {
			return nil, &OutcomeUnknownError{r.reportUnknownSends()}
		}
		channel := c.channel.Load()
		if channel != nil {
			c.sends.discardConfirmedSends(&channel.session)
		}
		if channel == nil || !channel.acceptsRequests() {
			if err := c.readEventAhead(); err != nil {
				return nil, err
			}
			continue
		}
		err := r.submitRequests(channel, &c.sends)
		if err == nil {
			return channel, nil
		}
		if err == errReconnecting || err == errAwaitingCursor {
			if channel.readAhead(); err == errAwaitingCursor && channel.hasProgress {
				continue
			} else if channel.isQueueFull() || !channel.hasProgress && channel.exceedsReceiveLimit() {
				err = ErrReceiveBufferFull
			}
		}
		if channel.acceptsRequests() && channel.outcome == nil {
			return nil, err
		}
	}
}

// readEventAhead moves one result of pollEvent out of the stream.
func (c *ReconnectingConnection) readEventAhead() error {
	r := c.resumer
	c.elections.endTerms()
	if r.readAhead.isFull() {
		return ErrReceiveBufferFull
	}
	continuation, denialCount := c.getContinuation(), c.countTakenDenials()
	event, err := c.pollEvent()
	r.unreportedDenialCount += c.countTakenDenials() - denialCount
	switch _, isLeaseDenial := err.(*leaseDeniedError); {
	case err == errPending:
		return errReconnecting
	case err != nil && !isLeaseDenial && !errors.Is(err, ErrSendDenied):
		return err
	case err == nil && !c.monitor.isClosed:
		r.readAhead.pushEvent(event, continuation)
	}
	c.monitor.notifier.notifyWaiters()
	return nil
}

// applyOutcome starts the resending, if the current connection has read the awaited outcome.
func (c *ReconnectingConnection) applyOutcome() {
	channel, r := c.channel.Load(), c.resumer
	if channel == nil || channel.outcome == nil {
		return
	}
	result := channel.outcome
	if channel.outcome = nil; c.sends.predecessorQuery != nil {
		var denialCount uint64
		r.unreportedSends, denialCount = c.sends.handleOutcome(result)
		r.formerDenialCount += denialCount
		r.unreportedDenialCount += denialCount
		_ = r.submitRequests(channel, &c.sends)
		c.monitor.notifier.notifyWaiters()
	}
}

func (r *resumer) reportUnknownSends() SendRange {
	r.reportedSends, r.unreportedSends = r.unreportedSends, SendRange{}
	return r.reportedSends
}

// countTakenDenials counts the denials that have left the channels, to a caller or into unreportedDenialCount.
func (c *ReconnectingConnection) countTakenDenials() uint64 {
	if channel := c.channel.Load(); channel != nil {
		return c.resumer.formerDenialCount + channel.reportedDenialCount
	}
	return c.resumer.formerDenialCount
}

// reportDenials reports the denials of all connections after the first knownCount.
func (c *ReconnectingConnection) reportDenials(knownCount uint64) error {
	if channel := c.channel.Load(); channel != nil {
		_ = channel.checkDenials(channel.reportedDenialCount)
	}
	c.resumer.unreportedDenialCount = 0
	if totalCount := c.countTakenDenials(); totalCount > knownCount {
		return &SendsDeniedError{totalCount - knownCount}
	}
	return nil
}
