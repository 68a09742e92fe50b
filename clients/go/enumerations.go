package ordercast

import "strconv"

// Service is the delivery guarantee of a message.
type Service uint8

const (
	// Agreed delivers in the one agreed order.
	Agreed Service = iota
	// Safe delivers in that order, and only after every active daemon holds the payload.
	Safe
)

var serviceNames = []string{"agreed", "safe"}

func (s Service) String() string { return formatEnumeration(serviceNames, uint8(s)) }

// ViewCause states what has happened to the changed members of a [View].
type ViewCause uint8

const (
	// CauseJoin adds them.
	CauseJoin ViewCause = iota
	// CauseLeave removes them on their request.
	CauseLeave
	// CauseDisconnect removes them because their connection ended.
	CauseDisconnect
	// CauseSlowReader removes them because their daemon ended the connection.
	CauseSlowReader
	// CauseDaemonStopped removes them because their daemon stopped gracefully.
	CauseDaemonStopped
	// CauseDaemonFailed removes them because their daemon crashed, restarted or stayed unreachable.
	CauseDaemonFailed
	// CauseSuspended keeps them, but safe delivery does not wait for their daemon.
	CauseSuspended
	// CauseResumed ends their suspension.
	CauseResumed
)

var viewCauseNames = []string{
	"join", "leave", "disconnect", "slow_reader", "daemon_stopped",
	"daemon_failed", "suspended", "resumed",
}

func (v ViewCause) String() string { return formatEnumeration(viewCauseNames, uint8(v)) }

// Refusal is the reason of a [RefusedError].
type Refusal uint8

const (
	// RefusalDaemonBufferFull means that the daemon's send buffer is full.
	RefusalDaemonBufferFull Refusal = iota
	// RefusalSendWindowFull means that the connection's unordered requests fill its send window.
	RefusalSendWindowFull
	// RefusalReconnecting means that a resuming connection awaits its next connection, or the outcome of its sends.
	RefusalReconnecting
)

var refusalNames = []string{"daemon_buffer_full", "send_window_full", "reconnecting"}

func (r Refusal) String() string { return formatEnumeration(refusalNames, uint8(r)) }

// JoinRefusal is the reason of a [JoinRefused] or [SubscriptionRefused] event.
type JoinRefusal uint8

const (
	// JoinMembershipLimit means that the join would exceed a limit of the daemon.
	JoinMembershipLimit JoinRefusal = iota
	// JoinInvalidGroupName means that nobody can join the name.
	JoinInvalidGroupName
	// JoinAccessDenied means that the access rules do not allow the join.
	JoinAccessDenied
)

var joinRefusalNames = []string{"membership_limit", "invalid_group_name", "access_denied"}

func (j JoinRefusal) String() string { return formatEnumeration(joinRefusalNames, uint8(j)) }

// HistoryGap is the reason of a [HistoryUnavailable] event.
type HistoryGap uint8

const (
	// HistoryExpired means that the messages are older than the history's limits of time or memory.
	HistoryExpired HistoryGap = iota
	// HistoryLost means that every replica that held some of them has failed.
	HistoryLost
	// HistoryOtherGeneration means that the cursor is from another cluster, or from before a restart of this one.
	HistoryOtherGeneration
	// HistoryFuturePosition means that the cluster has not reached the cursor's position.
	HistoryFuturePosition
)

var historyGapNames = []string{"expired", "lost", "other_generation", "future_position"}

func (h HistoryGap) String() string { return formatEnumeration(historyGapNames, uint8(h)) }

// NoticeReason is the reason of a [DisconnectedError].
type NoticeReason uint8

const (
	// NoticeSlowReader means that unread events exceeded the receive limit.
	NoticeSlowReader NoticeReason = iota
	// NoticeProtocolViolation means that the client sent an invalid frame.
	NoticeProtocolViolation
	// NoticeDaemonStopped means that the daemon stopped gracefully.
	NoticeDaemonStopped
	// NoticeDaemonRemoved means that the cluster removed the daemon.
	NoticeDaemonRemoved
	// NoticeNoQuorum means that the daemon lost its quorum, or its generation has ended.
	NoticeNoQuorum
)

var noticeReasonNames = []string{
	"slow_reader", "protocol_violation", "daemon_stopped", "daemon_removed", "no_quorum",
}

func (n NoticeReason) String() string { return formatEnumeration(noticeReasonNames, uint8(n)) }

// RejectReason is the reason of a [RejectedError].
type RejectReason uint8

const (
	// RejectUnsupportedVersion means that the daemon does not have client protocol 1.
	RejectUnsupportedVersion RejectReason = iota
	// RejectInvalidHandshake means that the first frame was malformed or late.
	RejectInvalidHandshake
	// RejectInvalidName means that the client name is outside its limits.
	RejectInvalidName
	// RejectNameInUse means that an open connection to this daemon has the name.
	RejectNameInUse
	// RejectNameNotReleased means that the name's previous connection has not yet left its groups.
	RejectNameNotReleased
	// RejectClientLimit means that the daemon has max_client_count clients.
	RejectClientLimit
	// RejectResourceLimit means that the daemon has no descriptor or memory for the connection.
	RejectResourceLimit
	// RejectStopping means that the daemon is stopping.
	RejectStopping
)

var rejectReasonNames = []string{
	"unsupported_version", "invalid_handshake", "invalid_name", "name_in_use", "name_not_released",
	"client_limit", "resource_limit", "stopping",
}

func (r RejectReason) String() string { return formatEnumeration(rejectReasonNames, uint8(r)) }

func (v ViewCause) isRemoval() bool {
	return v != CauseJoin && v != CauseSuspended && v != CauseResumed
}

func formatEnumeration(names []string, value uint8) string {
	if int(value) < len(names) {
		return names[value]
	}
	return strconv.Itoa(int(value))
}
