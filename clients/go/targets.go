package ordercast

// What a subscription receives, where it starts, and its frames.

import (
	"encoding/binary"
	"strings"
	"unicode/utf8"
)

// MaxTargetBytes limits the targets of a subscription. A group takes 2 bytes besides its name, and a prefix 10.
const MaxTargetBytes = MaxPayloadBytes

// Target is a part of a subscription: a [Group] or a [Prefix].
type Target interface {
	appendTarget(output []byte) []byte
}

// Group is a group to join. The connection gets its messages and views.
type Group string

// Prefix selects the groups whose name starts with Text, and whose name's CRC-32, modulo ShardCount, is ShardIndex.
// The connection gets their messages, and is no member. It never matches $daemons or a direct address.
type Prefix struct {
	Text                   string
	ShardIndex, ShardCount uint32
}

// NewPrefix returns the prefix of all groups whose name starts with text.
func NewPrefix(text string) Prefix { return Prefix{text, 0, 1} }

// WithShard returns one of shardCount disjoint parts of the groups.
func (p Prefix) WithShard(shardIndex, shardCount uint32) Prefix {
	return Prefix{p.Text, shardIndex, shardCount}
}

// Start is where the messages of a subscription begin. The zero value is [StartNow].
type Start struct {
	kind   byte
	cursor Cursor
}

const (
	startNow = iota
	startAfter
	startOldest
)

// StartNow selects only the live events.
func StartNow() Start { return Start{} }

// StartAfter replays the messages after cursor.
func StartAfter(cursor Cursor) Start { return Start{startAfter, cursor} }

// StartOldest replays the whole history.
func StartOldest() Start { return Start{kind: startOldest} }

func (s Start) getCursor() (Cursor, bool) { return s.cursor, s.kind == startAfter }

func (g Group) appendTarget(output []byte) []byte  { return appendName(append(output, 0), string(g)) }
func (p Prefix) appendTarget(output []byte) []byte { return p.appendPrefix(append(output, 1)) }

func (p Prefix) appendPrefix(output []byte) []byte {
	output = binary.LittleEndian.AppendUint32(appendName(output, p.Text), p.ShardIndex)
	return binary.LittleEndian.AppendUint32(output, p.ShardCount)
}

func appendTargets(output []byte, targets []Target) []byte {
	for _, target := range targets {
		output = target.appendTarget(output)
	}
	return output
}

func encodeSubscribe(start Start, targets ...Target) []byte {
	body := []byte{start.kind}
	if cursor, isAfterCursor := start.getCursor(); isAfterCursor {
		body = binary.LittleEndian.AppendUint64(body, cursor.Generation)
		body = binary.LittleEndian.AppendUint64(body, cursor.Position)
	}
	return encodeFrame(subscribeFrame, appendTargets(body, targets))
}

// encodeResubscribe is encodeSubscribe for targets whose last ones have the unanswered leaves leaveIDs. It omits the ids
// that do not fit.
func encodeResubscribe(start Start, targets []Target, leaveIDs []uint64) []byte {
	if maxCount := (MaxTargetBytes - len(appendTargets(nil, targets))) / leaveIDBytes; len(leaveIDs) > maxCount {
		leaveIDs = leaveIDs[len(leaveIDs)-maxCount:]
	}
	frame := encodeSubscribe(start, targets...)
	if len(leaveIDs) == 0 {
		return frame
	}
	body := binary.LittleEndian.AppendUint32(nil, uint32(len(leaveIDs)))
	for _, leaveID := range leaveIDs {
		body = binary.LittleEndian.AppendUint64(body, leaveID)
	}
	return encodeFrame(resubscribeFrame, append(body, frame[headerBytes:]...))
}

func encodeTrackedLeave(target Target, leaveID uint64) []byte {
	return encodeFrame(trackedLeaveFrame, target.appendTarget(binary.LittleEndian.AppendUint64(nil, leaveID)))
}

// encodeChange returns the request that adds or removes target.
func encodeChange(target Target, isJoin bool) []byte {
	switch group, isGroup := target.(Group); {
	case isGroup && isJoin:
		return encodeFrame(joinFrame, []byte(group))
	case isGroup:
		return encodeFrame(leaveFrame, []byte(group))
	case isJoin:
		return encodeSubscribe(StartNow(), target)
	default:
		return encodeFrame(unsubscribeFrame, target.(Prefix).appendPrefix(nil))
	}
}

func checkTarget(target Target) error {
	if group, isGroup := target.(Group); isGroup {
		return checkJoinableGroup(string(group))
	}
	switch prefix, isPrefix := target.(Prefix); {
	case !isPrefix:
		return newArgumentError("a target has the type %T, expected Group or Prefix", target)
	case len(prefix.Text) > MaxGroupNameBytes:
		return newArgumentError("the prefix has %d bytes, expected at most %d", len(prefix.Text), MaxGroupNameBytes)
	case !utf8.ValidString(prefix.Text):
		return newArgumentError("the prefix %q is not UTF-8", prefix.Text)
	case strings.HasPrefix(prefix.Text, "@"):
		return newArgumentError("the prefix %q matches no group: '@' starts a direct address", prefix.Text)
	case prefix.ShardIndex >= prefix.ShardCount:
		const format = "ShardIndex is %d, expected less than ShardCount = %d"
		return newArgumentError(format, prefix.ShardIndex, prefix.ShardCount)
	}
	return nil
}

func checkTargets(targets []Target) error {
	for _, target := range targets {
		if err := checkTarget(target); err != nil {
			return err
		}
	}
	return checkTargetBytes(len(appendTargets(nil, targets)))
}

func checkTargetBytes(targetBytes int) error {
	if targetBytes > MaxTargetBytes {
		return newArgumentError("the groups and prefixes take %d bytes, expected at most %d", targetBytes, MaxTargetBytes)
	}
	return nil
}
