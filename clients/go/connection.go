package ordercast

import (
	"context"
	"sync"
)

// Connection is a client's connection to its local daemon. It must be closed.
type Connection struct {
	monitor *monitor
	channel *channel
}

var sendRequestPool = sync.Pool{New: func() any { return new(request) }}

// Connect connects to the local daemon. Its errors are a *[ConnectError], a *[RejectedError], [ErrDaemonLost] and
// [ErrInvalidArgument]. ctx applies only to this call.
func Connect(ctx context.Context, optionList ...Option) (*Connection, error) {
	options, err := applyOptions(optionList)
	if err != nil {
		return nil, err
	}
	if options.resumes {
		return nil, newArgumentError("WithResume is true, which needs NewReconnectingConnection")
	}
	monitor := newMonitor()
	channel, err := openChannel(ctx, &options, &monitor.notifier)
	if err != nil {
		return nil, err
	}
	return &Connection{monitor, channel}, nil
}

// GetMember returns this connection as other clients see it.
func (c *Connection) GetMember() Member { return c.channel.member }

// GetMembers returns the members of group as of the last received event, ordered by connection id. It returns nil
// outside this connection's own join and leave views, and without view tracking.
func (c *Connection) GetMembers(group string) []Member {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	return c.channel.members.listMembers(group)
}

// Send sends payload once to each member of any of groups. The sender need not be a member. It waits while flow
// control refuses the message.
//
// A nil result means that the local daemon has the message: it is ordered after this connection's earlier requests,
// even if this process exits or the daemon stops gracefully. After any error, the message is never delivered. Once the
// socket has a part of the message, only the daemon's silence timeout ends the wait, and ctx does not.
func (c *Connection) Send(ctx context.Context, service Service, groups []string, payload []byte) error {
	return c.sendMessage(ctx, true, service, groups, payload)
}

// TrySend is like [Connection.Send], but returns a *[RefusedError] instead of waiting for flow control.
func (c *Connection) TrySend(service Service, groups []string, payload []byte) error {
	return c.sendMessage(context.Background(), false, service, groups, payload)
}

// Join requests membership of group, which starts with the connection's own join view. It does not wait for the view.
func (c *Connection) Join(ctx context.Context, group string) error {
	return c.changeMembership(ctx, Group(group), true)
}

// Leave requests the end of the membership of group, which ends with the connection's own leave view.
func (c *Connection) Leave(ctx context.Context, group string) error {
	return c.changeMembership(ctx, Group(group), false)
}

// Subscribe joins the groups of targets and subscribes to its prefixes. It does not wait for the answers.
//
// With a start in the past, their messages since then precede the live events, and have IsReplayed. If some are
// missing, [HistoryUnavailable] follows the gap-free ones. Such a call must precede every other join and subscription.
func (c *Connection) Subscribe(ctx context.Context, start Start, targets ...Target) error {
	if err := checkTargets(targets); err != nil {
		return err
	}
	subscription := request{frame: encodeSubscribe(start, targets...)}
	return c.monitor.runRequest(ctx, true, func() error {
		if start != StartNow() && c.channel.hasJoined {
			return newArgumentError("start is in the past, so the call must precede every other join")
		}
		err := c.channel.writeRequest(&subscription)
		if err == nil && start != StartNow() {
			c.channel.continuation, c.channel.awaitsReplay = start, true
		}
		return err
	})
}

// Unsubscribe requests the end of the subscription to prefix, which ends with [Unsubscribed].
func (c *Connection) Unsubscribe(ctx context.Context, prefix Prefix) error {
	return c.changeMembership(ctx, prefix, false)
}

// GetLastCursor returns the cursor of the last received message, view or [Progress], or before any, that of
// [StartAfter]. A subscription after it continues this connection's messages with no gap and no overlap.
func (c *Connection) GetLastCursor() (cursor Cursor, hasCursor bool) {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	return c.channel.continuation.getCursor()
}

// Receive waits for the next event.
//
// A *[SendDeniedError] leaves the connection usable. After the last event and from then on, it returns a
// *[DisconnectedError], [ErrDaemonLost], [ErrDaemonSilent] or [ErrProtocol].
func (c *Connection) Receive(ctx context.Context) (Event, error) {
	return c.monitor.receiveEvent(ctx, func() (Event, error) {
		event, err := c.channel.pollEvent()
		if err != errPending {
			c.monitor.recordReceive()
		}
		return event, err
	})
}

// Flush waits until every earlier request has a position in the order. Events stay queued meanwhile.
//
// It fails with the error that ended the connection if the outcome of a request is unknown, and once with a
// *[SendsDeniedError] for the denials that no earlier call has reported.
func (c *Connection) Flush(ctx context.Context) error {
	selectChannel := func() (*channel, error) { return c.channel, nil }
	return c.monitor.flushRequests(ctx, selectChannel, func(err error) error { return err })
}

// Close waits until every accepted send has a position in the order, and disconnects. It discards the unreceived
// events, disconnects after a failure too, and ends the waits of other goroutines with [ErrClosed].
//
// It fails with the error of ctx or of the connection if the outcome of a send is unknown, and with a
// *[SendsDeniedError] for unreported denials. There is no error if a call of any goroutine has already reported the
// connection's end.
func (c *Connection) Close(ctx context.Context) error {
	c.monitor.mutex.Lock()
	defer c.monitor.mutex.Unlock()
	if err := c.monitor.startClose(); err != nil {
		return err
	}
	return c.monitor.closeChannel(ctx, c.channel, c.channel.hasReportedEnd)
}

func (c *Connection) sendMessage(
	ctx context.Context, waitsForSpace bool, service Service, groups []string, payload []byte,
) error {
	request, err := newSendRequest(service, groups, payload)
	if err != nil {
		return err
	}
	defer sendRequestPool.Put(request)
	return c.monitor.runRequest(ctx, waitsForSpace, func() error {
		return c.channel.writeApplicationSend(request, waitsForSpace)
	})
}

func (c *Connection) changeMembership(ctx context.Context, target Target, isJoin bool) error {
	if err := checkTarget(target); err != nil {
		return err
	}
	frame := encodeChange(target, isJoin)
	return c.monitor.runRequest(ctx, true, func() error { return c.channel.writeSmallRequest(frame) })
}

// newSendRequest returns a request of sendRequestPool.
func newSendRequest(service Service, groups []string, payload []byte) (*request, error) {
	if err := checkMessage(service, groups, payload); err != nil {
		return nil, err
	}
	pooled := sendRequestPool.Get().(*request)
	*pooled = request{frame: appendSend(pooled.frame[:0], service, groups, payload)}
	return pooled, nil
}
