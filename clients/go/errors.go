package ordercast

import (
	"errors"
	"fmt"
)

// Test for these errors with [errors.Is]. Where a type is named, [errors.As] gives the details.
var (
	// ErrInvalidArgument means that an argument is outside its limits. Nothing was sent.
	ErrInvalidArgument = errors.New("ordercast: invalid argument")
	// ErrRefused matches a [RefusedError].
	ErrRefused = errors.New("ordercast: the request was refused")
	// ErrSendDenied matches a [SendDeniedError] and a [SendsDeniedError].
	ErrSendDenied = errors.New("ordercast: a send was denied")
	// ErrReceiveBufferFull means that the call can only proceed after unread events, and no goroutine has received
	// one for a second. A request was not accepted. Receive the events and retry.
	ErrReceiveBufferFull = errors.New("ordercast: the call cannot proceed until the unread events are received")
	// ErrClosing means that the request was not accepted, because the connection is ending. Receive the remaining
	// events to obtain the cause.
	ErrClosing = errors.New("ordercast: the connection is ending and accepts no more requests")
	// ErrClosed means that Close has been called.
	ErrClosed = errors.New("ordercast: the connection is closed")
	// ErrNotConnected means that a [ReconnectingConnection] has no open connection. A request was not accepted.
	ErrNotConnected = errors.New("ordercast: there is no connection: receive until the next Connected event")
	// ErrDisconnected matches a [DisconnectedError].
	ErrDisconnected = errors.New("ordercast: the daemon ended the connection")
	// ErrDaemonLost means that the daemon has crashed or was killed.
	ErrDaemonLost = errors.New("ordercast: the daemon closed the connection without a notice")
	// ErrDaemonSilent means that the library has ended the connection, because the daemon is paused or stuck.
	ErrDaemonSilent = errors.New("ordercast: the daemon gave no heartbeat for longer than removal_timeout")
	// ErrProtocol means that the library has ended the connection, because it could not decode a frame.
	ErrProtocol = errors.New("ordercast: the daemon sent an invalid frame")
	// ErrOutcomeUnknown matches an [OutcomeUnknownError].
	ErrOutcomeUnknown = errors.New("ordercast: the cluster does not know whether it has ordered some sends")
	// ErrRejected matches a [RejectedError].
	ErrRejected = errors.New("ordercast: the daemon rejected the connection")
)

// RefusedError means that TrySend has not accepted a message. It is never delivered, and the connection stays usable.
type RefusedError struct {
	Reason Refusal
}

func (e *RefusedError) Error() string { return fmt.Sprintf("%v: %v", ErrRefused, e.Reason) }
func (e *RefusedError) Unwrap() error { return ErrRefused }

// SendDeniedError is a result of Receive: an accepted message reaches nobody. The connection stays usable.
type SendDeniedError struct {
	// SendIndex is the number of messages that the connection has accepted before the denied one.
	SendIndex uint64
	// Group is the first destination that the access rules do not allow.
	Group string
}

func (e *SendDeniedError) Error() string {
	return fmt.Sprintf("ordercast: the daemon's access rules do not allow a send to %q", e.Group)
}
func (e *SendDeniedError) Unwrap() error { return ErrSendDenied }

// SendsDeniedError reports the denials that no Receive has reported. Every other request is ordered.
type SendsDeniedError struct {
	Count uint64
}

func (e *SendsDeniedError) Error() string {
	return fmt.Sprintf("ordercast: the daemon's access rules have denied %d of the accepted sends", e.Count)
}
func (e *SendsDeniedError) Unwrap() error { return ErrSendDenied }

// OutcomeUnknownError replaces the event [OutcomeUnknown] if a request comes first. That request was not accepted.
type OutcomeUnknownError struct {
	UnknownSends SendRange
}

func (e *OutcomeUnknownError) Error() string {
	return fmt.Sprintf("%v: ids %d to %d", ErrOutcomeUnknown, e.UnknownSends.Start, e.UnknownSends.End-1)
}
func (e *OutcomeUnknownError) Unwrap() error { return ErrOutcomeUnknown }

// DisconnectedError is the daemon's notice. The events before it have no gap, up to any [TailMarker].
type DisconnectedError struct {
	Reason NoticeReason
}

func (e *DisconnectedError) Error() string { return fmt.Sprintf("%v: %v", ErrDisconnected, e.Reason) }
func (e *DisconnectedError) Unwrap() error { return ErrDisconnected }

// RejectedError is the daemon's answer to a connection that it does not register.
type RejectedError struct {
	Reason  RejectReason
	Message string
}

func (e *RejectedError) Error() string { return fmt.Sprintf("%v: %s", ErrRejected, e.Message) }
func (e *RejectedError) Unwrap() error { return ErrRejected }

// ConnectError means that no daemon has answered at SocketPath.
type ConnectError struct {
	SocketPath string
	Cause      error
}

func (e *ConnectError) Error() string {
	return fmt.Sprintf("ordercast: cannot connect to the daemon at %q: %v", e.SocketPath, e.Cause)
}
func (e *ConnectError) Unwrap() error { return e.Cause }

// leaseDeniedError replaces a [SendDeniedError] whose cause is the cluster's max_lease_ms.
type leaseDeniedError struct {
	group      string
	maxLeaseMs uint32
}

func (e *leaseDeniedError) Error() string {
	const format = "%v: the lease in %q exceeds the cluster's max_lease_ms = %d"
	return fmt.Sprintf(format, ErrInvalidArgument, e.group, e.maxLeaseMs)
}
func (e *leaseDeniedError) Unwrap() error { return ErrInvalidArgument }

func newArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}

func newProtocolError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrProtocol, fmt.Sprintf(format, arguments...))
}
