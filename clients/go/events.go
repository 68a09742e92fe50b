package ordercast

import (
	"fmt"
	"strconv"
	"strings"
)

// Event is an item of a connection's stream: a *[Message], *[View], *[JoinRefused] or *[TailMarker].
// A subscription adds *[Subscribed], *[Unsubscribed], *[SubscriptionRefused], *[Progress] and *[HistoryUnavailable].
// A [ReconnectingConnection] adds *[Connected], *[ConnectionLost], *[ConnectFailed], *[OutcomeUnknown], *[Elected] and
// *[Deposed].
// The application owns each event that it has received.
type Event interface {
	isEvent()
}

// Cursor identifies an event, even after a restart of the cluster.
type Cursor struct {
	// Generation identifies the order that Position belongs to. It is constant for a connection.
	Generation uint64
	// Position is an index in the agreed order. Positions increase but are not consecutive.
	Position uint64
}

// String returns the text form, as in 000000000000b791-42.
func (c Cursor) String() string { return fmt.Sprintf("%016x-%d", c.Generation, c.Position) }

// ParseCursor is the inverse of [Cursor.String]. It ignores whitespace around text.
func ParseCursor(text string) (Cursor, error) {
	text = strings.TrimSpace(text)
	generationText, positionText, _ := strings.Cut(text, "-")
	// After a failure of either call, the text form differs.
	generation, _ := strconv.ParseUint(generationText, 16, 64)
	position, _ := strconv.ParseUint(positionText, 10, 64)
	if cursor := (Cursor{generation, position}); cursor.String() == text {
		return cursor, nil
	}
	return Cursor{}, newArgumentError("%q is not a cursor, expected the form 000000000000b791-42", text)
}

// Member is a connection, as other clients see it.
type Member struct {
	// ConnectionID is unique across connections, daemons and restarts.
	ConnectionID uint64
	// Name is CLIENT_NAME@DAEMON_NAME.
	Name string
	// IsSuspended is whether the member's daemon is suspended. It is always false for the sender of a message.
	IsSuspended bool
}

// FormatDirectAddress returns the destination name that addresses only this connection.
func (m Member) FormatDirectAddress() string {
	_, daemonName, _ := strings.Cut(m.Name, "@")
	return fmt.Sprintf("@%016x@%s", m.ConnectionID, daemonName)
}

// Message is a delivered message.
type Message struct {
	Cursor  Cursor
	Sender  Member
	Service Service
	// IsReplayed is whether the message comes from the history.
	IsReplayed bool
	// Groups has all destinations that the sender named.
	Groups  []string
	Payload []byte
	// frame is the reusable buffer of a payload that has arrived in fragments.
	frame []byte
}

// Release lets a later message reuse the memory of Payload, which it sets to nil. It is optional, and halves the cost of
// receiving large messages. No slice of the payload and no copy of m may be used afterwards.
func (m *Message) Release() {
	if frame := m.frame; frame != nil {
		releasedFrames.Put(&frame)
	}
	m.frame = nil
	m.Payload = nil
}

// View is a change of one group's membership.
type View struct {
	Cursor Cursor
	Cause  ViewCause
	Group  string
	// Changed has the members that Cause applies to.
	Changed []Member
	// Snapshot has every member in the connection's own join view, oldest first. Otherwise it is empty.
	Snapshot []Member
}

// JoinRefused reports that a join had no effect.
type JoinRefused struct {
	Group  string
	Reason JoinRefusal
}

// TailMarker ends the gap-free events, because the generation is lost. Only safe messages and the notice follow it.
type TailMarker struct{}

// Subscribed reports that the connection gets the messages of Prefix after Position.
type Subscribed struct {
	Position uint64
	Prefix   Prefix
}

// Unsubscribed reports that the connection gets no message of Prefix after Position.
type Unsubscribed struct {
	Position uint64
	Prefix   Prefix
}

// SubscriptionRefused reports that a subscription to Prefix had no effect.
type SubscriptionRefused struct {
	Prefix Prefix
	Reason JoinRefusal
}

// Progress reports that the connection has had every event up to Cursor. It ends a replay, and advances the cursor of
// idle groups.
type Progress struct {
	Cursor      Cursor
	IsReplaying bool
}

// HistoryUnavailable ends a replay early: messages can be missing from here. The live events follow.
type HistoryUnavailable struct {
	Reason HistoryGap
}

// Connected reports a new connection. Each group starts again with the connection's own join view.
type Connected struct {
	Member Member
}

// ConnectionLost reports the end of a connection. The application misses each group's events from here until its next
// own join view. With [WithResume], it misses only views and direct messages, and UnknownSends is empty.
type ConnectionLost struct {
	Cause error
	// UnknownSends has the sends of which a prefix is delivered. Every earlier send is ordered or denied.
	UnknownSends SendRange
}

// SendRange has the ids of sends from Start up to, but not including, End.
type SendRange struct {
	Start, End uint64
}

func (r SendRange) isEmpty() bool { return r.Start == r.End }

// OutcomeUnknown reports sends that a resuming connection does not resend, because the cluster does not know which of
// them it has ordered. A prefix of them is delivered.
type OutcomeUnknown struct {
	UnknownSends SendRange
}

// ConnectFailed reports an attempt that failed for another reason than the previous one. The attempts continue.
type ConnectFailed struct {
	Cause error
}

// Elected reports that this connection leads Election. Token exceeds the fencing token of every earlier term.
type Elected struct {
	Election string
	Token    uint64
}

// Deposed reports the end of the term with Token. The connection remains a candidate, unless it has left Election.
type Deposed struct {
	Election string
	Token    uint64
}

func (*Message) isEvent()             {}
func (*View) isEvent()                {}
func (*JoinRefused) isEvent()         {}
func (*TailMarker) isEvent()          {}
func (*Subscribed) isEvent()          {}
func (*Unsubscribed) isEvent()        {}
func (*SubscriptionRefused) isEvent() {}
func (*Progress) isEvent()            {}
func (*HistoryUnavailable) isEvent()  {}
func (*OutcomeUnknown) isEvent()      {}
func (*Connected) isEvent()           {}
func (*ConnectionLost) isEvent()      {}
func (*ConnectFailed) isEvent()       {}
func (*Elected) isEvent()             {}
func (*Deposed) isEvent()             {}
