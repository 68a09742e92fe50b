package ordercast

import (
	"context"
	"strings"
	"time"
)

// DefaultLease outlasts a ring member's failure under load at the default suspicion_timeout.
// Any max_lease_ms allows it.
const DefaultLease = 900 * time.Millisecond

// Send is like [Connection.Send]. It returns the send's id, which counts from 0 across all connections.
//
// It fails with [ErrNotConnected] without a connection, and if the connection ends while it waits. With [WithResume],
// it connects instead, and can fail with an *[OutcomeUnknownError] for earlier sends.
func (c *ReconnectingConnection) Send(
	ctx context.Context, service Service, groups []string, payload []byte,
) (uint64, error) {
	return c.sendMessage(ctx, true, service, groups, payload)
}

// TrySend is like [ReconnectingConnection.Send], but returns a *[RefusedError] instead of waiting for flow control.
func (c *ReconnectingConnection) TrySend(service Service, groups []string, payload []byte) (uint64, error) {
	return c.sendMessage(context.Background(), false, service, groups, payload)
}

// Flush is like [Connection.Flush], for the requests of the current connection. It does not cover the unknown sends of
// an earlier [ConnectionLost].
//
// With [WithResume], it covers every request, and waits for as many connections as that takes.
func (c *ReconnectingConnection) Flush(ctx context.Context) error {
	if c.resumer != nil {
		return c.flushResuming(ctx)
	}
	current := c.channel.Load()
	convertError := func(err error) error { return c.convertError(current, err) }
	selectChannel := func() (*channel, error) { return current, convertError(c.submitPendingJoins(current, true)) }
	return c.monitor.flushRequests(ctx, selectChannel, convertError)
}

// Join joins group on the current connection, if there is one, and on every later one, until the daemon refuses that.
func (c *ReconnectingConnection) Join(ctx context.Context, group string) error {
	if err := checkApplicationGroup(group); err != nil {
		return err
	}
	return c.changeMembership(ctx, Group(group), true, func() {})
}

// Leave leaves group, and does not join it on later connections.
func (c *ReconnectingConnection) Leave(ctx context.Context, group string) error {
	if err := checkApplicationGroup(group); err != nil {
		return err
	}
	return c.changeMembership(ctx, Group(group), false, func() {})
}

// Subscribe is like [ReconnectingConnection.Join], for groups and prefixes.
//
// A start in the past needs [WithResume], and must be the connection's first call. It also applies to the other joins
// before the first connection. See [Connection.Subscribe] for its events.
func (c *ReconnectingConnection) Subscribe(ctx context.Context, start Start, targets ...Target) error {
	if err := checkTargets(targets); err != nil {
		return err
	}
	for _, target := range targets {
		if isElection(target) {
			return checkApplicationGroup(string(target.(Group)))
		}
	}
	if r := c.resumer; r != nil {
		return c.monitor.runRequest(ctx, true, func() error {
			if start != StartNow() {
				if c.channel.Load() != nil || len(c.memberships.joinIndices) > 0 || r.start != StartNow() {
					return newArgumentError("start is in the past, so the call must be the connection's first")
				}
				r.start = start
			}
			return c.changeResuming(targets, true)
		})
	}
	if start != StartNow() {
		return newArgumentError("start is in the past, which needs WithResume")
	}
	for _, target := range targets {
		if err := c.changeMembership(ctx, target, true, func() {}); err != nil {
			return err
		}
	}
	return nil
}

// Unsubscribe is like [ReconnectingConnection.Leave], for a prefix.
func (c *ReconnectingConnection) Unsubscribe(ctx context.Context, prefix Prefix) error {
	return c.changeMembership(ctx, prefix, false, func() {})
}

// JoinElection makes the connection a candidate in the election name. lease must not exceed the cluster's max_lease_ms.
//
// Only Receive calls renew the lease, so a leader that stops receiving is replaced.
func (c *ReconnectingConnection) JoinElection(ctx context.Context, name string, lease time.Duration) error {
	if lease < minLease || lease > maxLease {
		return newArgumentError("lease is %v, expected %v to %v", lease, minLease, maxLease)
	}
	if !c.connector.options.receivesOwnMessages {
		return newArgumentError("WithOwnMessages is false, but an election needs true")
	}
	group := name + electionSuffix
	var leaseError error
	addElection := func() { leaseError = c.elections.addElection(group, lease) }
	if err := c.changeMembership(ctx, Group(group), true, addElection); err != nil {
		return err
	}
	return leaseError
}

// LeaveElection ends the candidacy and any term in the election name. A successor need not wait for the lease.
func (c *ReconnectingConnection) LeaveElection(ctx context.Context, name string) error {
	group := name + electionSuffix
	return c.changeMembership(ctx, Group(group), false, func() { c.elections.removeElection(group) })
}

// GetFencingToken returns the token of the term if this connection leads the election name now. It reads the clock, so
// it is correct even if [Deposed] has not been received.
func (c *ReconnectingConnection) GetFencingToken(name string) (token uint64, isLeader bool) {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	channel := c.channel.Load()
	if channel == nil || channel.ending != nil || channel.deferredNotice != nil {
		return 0, false
	}
	if token, isLeader = c.elections.getToken(name + electionSuffix); !isLeader || channel.socket.isWriteClosed() {
		return 0, false
	}
	return token, true
}

func (c *ReconnectingConnection) sendMessage(
	ctx context.Context, waitsForSpace bool, service Service, groups []string, payload []byte,
) (sendID uint64, err error) {
	for _, group := range groups {
		if err := checkApplicationGroup(group); err != nil {
			return 0, err
		}
	}
	request, err := newSendRequest(service, groups, payload)
	if err != nil {
		return 0, err
	}
	defer sendRequestPool.Put(request)
	if c.resumer != nil {
		return c.sendResuming(ctx, waitsForSpace, request)
	}
	// On a later connection, the message would follow a gap that its caller could not know at the call.
	channel := c.channel.Load()
	err = c.monitor.runRequest(ctx, waitsForSpace, func() error {
		if request.writtenBytes == 0 {
			if err := c.submitPendingJoins(channel, true); err != nil {
				return c.convertError(channel, err)
			}
		}
		if err := channel.writeApplicationSend(request, waitsForSpace); err != nil {
			return c.convertError(channel, err)
		}
		sendID = c.sends.recordSend(request.frame, &channel.session)
		return nil
	})
	return sendID, err
}

// changeMembership calls onChange before it releases the mutex, so no event of the change precedes that call.
func (c *ReconnectingConnection) changeMembership(
	ctx context.Context, target Target, isJoin bool, onChange func(),
) error {
	if err := checkTarget(target); err != nil {
		return err
	}
	return c.monitor.runRequest(ctx, true, func() (err error) {
		switch {
		case isJoin && c.memberships.isJoined(target):
			// The daemon can refuse a repeated join although the connection stays a member.
		case c.resumer != nil:
			err = c.changeResuming([]Target{target}, isJoin)
		default:
			err = c.submitChange(target, isJoin)
		}
		if err == nil {
			onChange()
		}
		return err
	})
}

// submitChange also succeeds without a connection, because the next one starts from the result.
func (c *ReconnectingConnection) submitChange(target Target, isJoin bool) error {
	channel := c.channel.Load()
	err := c.submitPendingJoins(channel, true)
	if err == nil {
		err = channel.writeSmallRequest(encodeChange(target, isJoin))
	}
	if err == ErrNotConnected || isEndError(err) {
		c.hasUnsentChange = true
	} else if err != nil {
		return err
	}
	c.recordChange(target, isJoin)
	return nil
}

func (c *ReconnectingConnection) recordChange(target Target, isJoin bool) {
	if isJoin && c.channel.Load() != nil {
		c.memberships.recordJoin(target)
	}
	c.memberships.recordChange(target, isJoin)
}

// submitPendingJoins returns nil if channel is current and has joined every group, so that a request may follow.
func (c *ReconnectingConnection) submitPendingJoins(channel *channel, isBeforeRequest bool) error {
	if channel == nil || channel != c.channel.Load() || c.hasUnsentChange {
		return ErrNotConnected
	}
	if c.resumer != nil {
		return c.resumer.submitRequests(channel, &c.sends)
	}
	for c.memberships.isJoinDue(isBeforeRequest) {
		group := c.memberships.pendingJoins[0]
		if err := channel.writeSmallRequest(encodeChange(group, true)); err != nil {
			return err
		}
		c.memberships.pendingJoins = c.memberships.pendingJoins[1:]
		c.memberships.recordJoin(group)
	}
	switch {
	case len(c.memberships.pendingJoins) == 0:
		return nil
	case channel.ending == nil:
		return ErrReceiveBufferFull
	default:
		return ErrNotConnected
	}
}

// convertError returns the error of a send or a flush on channel. ConnectionLost has the cause of its end.
func (c *ReconnectingConnection) convertError(channel *channel, err error) error {
	if err == nil || (err != ErrNotConnected && !isEndError(err)) {
		return err
	}
	if current := c.channel.Load(); current == nil || current == channel {
		c.hasReportedEnd = true
	}
	return ErrNotConnected
}

// checkApplicationGroup exists because an election attributes each own message and each denial in its group to its
// pending lease message.
func checkApplicationGroup(group string) error {
	if strings.HasSuffix(group, electionSuffix) {
		return newArgumentError("group %q ends with %q, which is reserved", group, electionSuffix)
	}
	return nil
}
