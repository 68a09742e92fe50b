package ordercast

import (
	"context"
	"errors"
	"sync/atomic"
)

// One poll consumes at most this many events of elections, so that its caller can check the context.
const maxConsumedEventCount = 4096

// ReconnectingConnection reconnects and rejoins its groups during its Receive calls. It never resends a message, and it
// accepts no send from the end of a connection until Receive has returned the next [Connected]. It must be closed.
type ReconnectingConnection struct {
	monitor *monitor
	// channel is nil without a connection. Stores require the monitor's mutex, which also guards the later fields.
	channel     atomic.Pointer[channel]
	connector   connector
	memberships memberships
	elections   elections
	// ownEvents are the library's events that the application has not received: ConnectionLost, and two for each term.
	ownEvents []Event
	// reportedFailure is the text of the last ConnectFailed since the last connection.
	reportedFailure string
	// hasUnsentChange is whether the connection has ended before it accepted a join or leave, which no flush can confirm.
	hasUnsentChange bool
	// hasReportedEnd is whether a call has failed with ErrNotConnected since the last connection was opened.
	hasReportedEnd bool
	nextSendID     uint64
	// unconfirmedOffsets has the channel's sentBytes after each of the latest sends that is not known to be ordered.
	// The send window bounds their number.
	unconfirmedOffsets []uint64
}

// NewReconnectingConnection returns at once, without a connection. The daemon need not be running.
func NewReconnectingConnection(optionList ...Option) (*ReconnectingConnection, error) {
	options, err := applyOptions(optionList)
	if err != nil {
		return nil, err
	}
	c := &ReconnectingConnection{monitor: newMonitor(), memberships: newMemberships()}
	if c.connector, err = newConnector(options, &c.monitor.notifier); err != nil {
		return nil, err
	}
	c.elections = newElections(&c.monitor.notifier, c.queueEvent)
	return c, nil
}

// GetMembers is like [Connection.GetMembers], and returns nil without a connection.
func (c *ReconnectingConnection) GetMembers(group string) []Member {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	if channel := c.channel.Load(); channel != nil {
		return channel.members.listMembers(group)
	}
	return nil
}

// Receive waits for the next event. The end of a connection is the event [ConnectionLost], and no error.
//
// It returns a *[SendDeniedError] for each denied message, an election's included, and [ErrInvalidArgument] for each
// claim or renewal whose lease exceeds the cluster's max_lease_ms. Before ConnectionLost, it returns a
// *[SendsDeniedError] for the denials that the end of the connection has discarded. Receive can be called again after
// each of those. A *[RejectedError] is a rejection that no retry can resolve.
func (c *ReconnectingConnection) Receive(ctx context.Context) (Event, error) {
	return c.monitor.receiveEvent(ctx, c.pollEvent)
}

// Close is like [Connection.Close], for the sends that no received [ConnectionLost] has listed. It ends every term.
// [ErrNotConnected] also counts as a report of the connection's end.
func (c *ReconnectingConnection) Close(ctx context.Context) error {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	if err := c.monitor.startClose(); err != nil {
		return err
	}
	c.connector.stopAttempt()
	c.elections.withdrawCandidacies()
	if channel := c.channel.Load(); channel != nil {
		return c.monitor.closeChannel(ctx, channel, c.hasReportedEnd)
	}
	for _, event := range c.ownEvents {
		loss, isLoss := event.(*ConnectionLost)
		if isLoss && loss.UnknownSends.Start < loss.UnknownSends.End && !c.hasReportedEnd {
			return loss.Cause
		}
	}
	return nil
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
		return !c.elections.handleMessage(message, ownID)
	}
	c.elections.removeElection(c.memberships.handleEvent(event, ownID))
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
	c.discardConfirmedOffsets(channel)
	unknownSends := SendRange{c.nextSendID - uint64(len(c.unconfirmedOffsets)), c.nextSendID}
	c.unconfirmedOffsets = nil
	c.elections.withdrawCandidacies()
	c.queueEvent(&ConnectionLost{channel.ending, unknownSends})
	c.channel.Store(nil)
	c.connector.scheduleAttempt()
	// The daemon counts a denial before it confirms the send, so this covers every send before unknownSends.
	return channel.checkDenials(channel.reportedDenialCount)
}

func (c *ReconnectingConnection) pollConnector() (Event, error) {
	channel, err := c.connector.pollAttempt()
	if err == errPending {
		return nil, err
	}
	if err != nil {
		return c.reportFailure(err)
	}
	c.channel.Store(channel)
	c.reportedFailure = ""
	c.hasUnsentChange = false
	c.hasReportedEnd = false
	c.memberships.startRejoin()
	_ = c.submitPendingJoins(channel, false)
	return &Connected{channel.member}, nil
}

func (c *ReconnectingConnection) reportFailure(cause error) (Event, error) {
	var rejection *RejectedError
	if errors.As(cause, &rejection) &&
		(rejection.Reason == RejectUnsupportedVersion || rejection.Reason == RejectInvalidName) {
		return nil, cause
	}
	if cause.Error() == c.reportedFailure {
		return nil, errPending
	}
	c.reportedFailure = cause.Error()
	return &ConnectFailed{cause}, nil
}
