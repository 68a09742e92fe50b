package ordercast

import (
	"context"
	"errors"
	"sync/atomic"
)

// One poll consumes at most this many events of elections, so that its caller can check the context.
const maxConsumedEventCount = 4096

// ReconnectingConnection reconnects and rejoins its groups during its Receive calls. It must be closed.
//
// Without [WithResume], it never resends a message, and it accepts no send from the end of a connection until Receive
// has returned the next [Connected].
type ReconnectingConnection struct {
	monitor *monitor
	// channel is nil without a connection. Stores require the monitor's mutex, which also guards the later fields.
	channel     atomic.Pointer[channel]
	connector   connector
	memberships memberships
	elections   elections
	// members is nil if views are not tracked. It and ownID are as of the last event that Receive has returned.
	members memberTable
	ownID   uint64
	// finalContinuation is that of the application at the start of Close, which discards events and can reconnect.
	finalContinuation Start
	// ownEvents are the library's events that the application has not received: ConnectionLost, and two for each term.
	ownEvents []Event
	// reportedFailure is the text of the last ConnectFailed since the last connection.
	reportedFailure string
	// hasUnsentChange is whether the connection has ended before it accepted a join or leave, which no flush can confirm.
	hasUnsentChange bool
	// hasReportedEnd is whether a call has failed with ErrNotConnected since the last connection was opened.
	hasReportedEnd bool
	sends          sendLog
	// resumer is nil without WithResume.
	resumer *resumer
}

// NewReconnectingConnection returns at once, without a connection. The daemon need not be running.
func NewReconnectingConnection(optionList ...Option) (*ReconnectingConnection, error) {
	options, err := applyOptions(optionList)
	if err != nil {
		return nil, err
	}
	c := &ReconnectingConnection{monitor: newMonitor(), memberships: newMemberships()}
	if options.tracksViews {
		// A request can take an event from a channel before the application receives it.
		c.members, options.tracksViews = memberTable{}, false
	}
	if c.connector, err = newConnector(options, &c.monitor.notifier); err != nil {
		return nil, err
	}
	c.elections = newElections(&c.monitor.notifier, c.queueEvent)
	if options.resumes {
		c.sends.keepsFrames = true
		c.resumer = &resumer{resumption: resumption{unansweredLeaves: map[Target]leave{}}}
		if c.resumer.lastLeaveID, err = drawRandomID(); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// GetMembers is like [Connection.GetMembers]. It returns nil from [ConnectionLost] until the next join view.
func (c *ReconnectingConnection) GetMembers(group string) []Member {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	return c.members.listMembers(group)
}

// GetLastCursor is like [Connection.GetLastCursor]. With [WithResume], the cursor outlasts each connection.
// Close does not change it.
func (c *ReconnectingConnection) GetLastCursor() (cursor Cursor, hasCursor bool) {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	if c.monitor.isClosed {
		return c.finalContinuation.getCursor()
	}
	return c.getReceivedContinuation().getCursor()
}

// Receive waits for the next event. The end of a connection is the event [ConnectionLost], and no error.
//
// It returns a *[SendDeniedError] for each denied message, an election's included, and [ErrInvalidArgument] for each
// claim or renewal whose lease exceeds the cluster's max_lease_ms. Before ConnectionLost, it returns a
// *[SendsDeniedError] for the denials that the end of the connection has discarded. Receive can be called again after
// each of those. A *[RejectedError] is a rejection that no retry can resolve.
func (c *ReconnectingConnection) Receive(ctx context.Context) (Event, error) {
	return c.monitor.receiveEvent(ctx, func() (event Event, err error) {
		if c.resumer != nil {
			event, err = c.pollResumingEvent()
		} else {
			event, err = c.pollEvent()
		}
		if c.members != nil {
			c.updateMembers(event)
		}
		return event, err
	})
}

// Close is like [Connection.Close], for the sends that no received [ConnectionLost] has listed. It ends every term.
// [ErrNotConnected] also counts as a report of the connection's end.
//
// With [WithResume], it reconnects and resends until every send is ordered, or ctx is done.
func (c *ReconnectingConnection) Close(ctx context.Context) error {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	if err := c.monitor.startClose(); err != nil {
		return err
	}
	c.finalContinuation = c.getReceivedContinuation()
	c.elections.withdrawCandidacies()
	if c.resumer != nil {
		return c.closeResuming(ctx)
	}
	c.connector.stopAttempt()
	if channel := c.channel.Load(); channel != nil {
		return c.monitor.closeChannel(ctx, channel, c.hasReportedEnd)
	}
	for _, event := range c.ownEvents {
		loss, isLoss := event.(*ConnectionLost)
		if isLoss && !loss.UnknownSends.isEmpty() && !c.hasReportedEnd {
			return loss.Cause
		}
	}
	return nil
}

func (c *ReconnectingConnection) updateMembers(receivedEvent Event) {
	switch event := receivedEvent.(type) {
	case *View:
		c.members.applyView(event, c.ownID)
	case *Connected:
		c.ownID = event.Member.ConnectionID
	case *ConnectionLost:
		c.members = memberTable{}
	}
}

// getReceivedContinuation returns the start after the events that Receive has returned.
func (c *ReconnectingConnection) getReceivedContinuation() Start {
	if c.resumer != nil && len(c.resumer.readAhead.entries) > 0 {
		return c.resumer.readAhead.entries[0].continuation
	}
	return c.getContinuation()
}

// getContinuation returns the start after the events that pollEvent has returned.
func (c *ReconnectingConnection) getContinuation() Start {
	if channel := c.channel.Load(); channel != nil && channel.continuation.kind == startAfter {
		return channel.continuation
	} else if c.resumer != nil {
		return c.resumer.start
	}
	return StartNow()
}

func (c *ReconnectingConnection) queueEvent(event Event) {
	c.ownEvents = append(c.ownEvents, event)
	c.monitor.notifier.notifyWaiters()
}

func (c *ReconnectingConnection) pollEvent() (Event, error) {
	for consumedCount := 0; consumedCount < maxConsumedEventCount; consumedCount++ {
		channel := c.channel.Load()
		if channel != nil {
			c.elections.scanIfDue(channel)
		}
		if len(c.ownEvents) > 0 {
			event := c.ownEvents[0]
			c.ownEvents = c.ownEvents[1:]
			return event, nil
		}
		if channel == nil {
			return c.pollConnector()
		}
		switch event, err := channel.pollEvent(); {
		case err == nil:
			c.monitor.recordReceive()
			if isForApplication := c.handleEvent(channel, event); isForApplication {
				return event, nil
			}
		case err == errPending && c.elections.hasDeferredClaim:
			c.elections.scanElections(channel, true)
		case err == errPending:
			// After a refusal the notifier reports when to retry, and after any other error the ending.
			_ = c.submitPendingJoins(channel, false)
			c.elections.scheduleWakeup()
			return nil, errPending
		case err == channel.ending:
			if err := c.recordLoss(channel); err != nil {
				return nil, err
			}
		default:
			c.monitor.recordReceive()
			c.elections.handleDenial(err)
			return nil, err
		}
	}
	c.monitor.notifier.notifyWaiters()
	return nil, errPending
}

// handleEvent returns whether event belongs to the application, and not to an election.
func (c *ReconnectingConnection) handleEvent(channel *channel, event Event) bool {
	ownID := channel.member.ConnectionID
	if message, isMessage := event.(*Message); isMessage {
		return !(c.resumer != nil && c.resumer.isIgnoredMessage(message)) && !c.elections.handleMessage(message, ownID)
	}
	removedTarget, isRefused := c.memberships.handleEvent(event, ownID)
	if group, isGroup := removedTarget.(Group); isGroup && isRefused {
		c.elections.removeElection(string(group))
	}
	if c.resumer != nil {
		delete(c.resumer.unansweredLeaves, removedTarget)
	}
	_ = c.submitPendingJoins(channel, false)
	view, isView := event.(*View)
	return !isView || !c.elections.handleView(view, ownID, c.memberships.isSupersededView(view))
}

// recordLoss queues ConnectionLost, and fails with the denials that no call has reported.
func (c *ReconnectingConnection) recordLoss(channel *channel) error {
	var notice *DisconnectedError
	if errors.As(channel.ending, &notice) && notice.Reason == NoticeSlowReader {
		c.memberships.handleOverflow()
	}
	// The daemon counts a denial before it confirms the send, so this covers every confirmed send.
	err := channel.checkDenials(channel.reportedDenialCount)
	if c.resumer != nil {
		c.resumer.formerDenialCount += channel.reportedDenialCount
		c.resumer.handleEnd(channel, &c.memberships, c.connector.options.receivesOwnMessages)
	}
	c.elections.withdrawCandidacies()
	c.queueEvent(&ConnectionLost{channel.ending, c.sends.handleEnd(&channel.session)})
	c.channel.Store(nil)
	c.connector.scheduleAttempt()
	return err
}

func (c *ReconnectingConnection) pollConnector() (Event, error) {
	channel, err := c.connector.pollAttempt()
	if err == errPending {
		return nil, err
	}
	if err == nil {
		if err = c.checkChannel(channel); err != nil {
			channel.endConnection(err)
			c.connector.scheduleAttempt()
		}
	}
	if err != nil {
		return c.reportFailure(err)
	}
	c.channel.Store(channel)
	c.reportedFailure = ""
	c.hasUnsentChange = false
	c.hasReportedEnd = false
	c.memberships.startRejoin()
	if c.monitor.isClosed {
		channel.discardEntries()
	}
	if c.resumer != nil {
		// It must hold the decoded events of an ended connection, and the rest in its socket.
		c.resumer.readAhead.maxEventBytes = channel.getMaxReadAheadBytes()
		c.resumer.openConnection(channel, &c.memberships, &c.sends)
	}
	_ = c.submitPendingJoins(channel, false)
	return &Connected{channel.member}, nil
}

// checkChannel returns why a new connection cannot serve this client, or nil.
func (c *ReconnectingConnection) checkChannel(channel *channel) error {
	if c.resumer == nil && !c.memberships.hasPrefix() {
		return nil
	}
	err := channel.requireCapabilities(capabilitySubscriptions | c.connector.options.capabilities&capabilityResending)
	if err == nil && c.resumer != nil && channel.generation == 0 {
		// The notice follows. No successor could learn the outcome of a send that preceded it.
		return &DisconnectedError{NoticeNoQuorum}
	}
	return err
}

func (c *ReconnectingConnection) reportFailure(cause error) (Event, error) {
	var rejection *RejectedError
	if errors.Is(cause, ErrInvalidArgument) || errors.As(cause, &rejection) &&
		(rejection.Reason == RejectUnsupportedVersion || rejection.Reason == RejectInvalidName) {
		return nil, cause
	}
	if cause.Error() == c.reportedFailure {
		return nil, errPending
	}
	c.reportedFailure = cause.Error()
	return &ConnectFailed{cause}, nil
}
