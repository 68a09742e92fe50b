package ordercast

import (
	"sort"
	"strings"
)

const (
	maxChangeCount   = 1 << 17
	maxFormerIDCount = 1024
)

// resumption has what a resuming connection repeats on its next connection: one subscription, the sends, and the leaves
// between them. The Rust library has the same rules in resumption.rs.
type resumption struct {
	// start is where the next connection's messages begin.
	start Start
	// isSubscribed is whether the current connection subscribes, so that it gets a cursor while its groups are idle.
	isSubscribed bool
	// unansweredLeaves has the leaves without a view. The messages up to that view are still due.
	unansweredLeaves map[Target]leave
	// lastLeaveID counts up from a random value, because the cluster has the leaves of all clients in one table.
	lastLeaveID uint64
	// isTrackingLeaves is whether the current connection has the capability left_targets.
	isTrackingLeaves bool
	// targetBytes is an upper bound of the size of the next subscription.
	targetBytes int
	// formerIDs are those of the latest ended connections that have sent, if the client ignores its own messages.
	formerIDs []uint64

	// The current connection has yet to accept these, in this order. dueRequest can be partly written.
	dueRequest    request
	openingFrames [][]byte
	changes       []change
}

// change is a join or leave that precedes the send sendID.
type change struct {
	sendID uint64
	frame  []byte
}

// leave precedes the send sendID.
type leave struct {
	sendID  uint64
	leaveID uint64
}

func isElection(target Target) bool {
	group, isGroup := target.(Group)
	return isGroup && strings.HasSuffix(string(group), electionSuffix)
}

// openConnection queues the first requests of a connection. The past of an election has no use, so it is joined later.
func (r *resumption) openConnection(c *channel, m *memberships, sends *sendLog) {
	r.isTrackingLeaves = c.capabilities&capabilityLeftTargets != 0
	var targets []Target
	var leaveIDs []uint64
	for _, target := range m.pendingJoins {
		m.recordJoin(target)
		if isElection(target) {
			r.changes = append(r.changes, change{sends.nextSendID, encodeChange(target, true)})
		} else {
			targets = append(targets, target)
		}
	}
	m.pendingJoins = nil
	for target, leave := range r.unansweredLeaves {
		m.recordLeftGroup(target)
		targets = append(targets, target)
		if r.isTrackingLeaves {
			leaveIDs = append(leaveIDs, leave.leaveID)
		}
		r.changes = append(r.changes, change{leave.sendID, r.encodeChange(target, false)})
	}
	sort.SliceStable(r.changes, func(i, j int) bool { return r.changes[i].sendID < r.changes[j].sendID })
	if r.isSubscribed = len(targets) > 0; r.isSubscribed {
		r.openingFrames = append(r.openingFrames, encodeResubscribe(r.start, targets, leaveIDs))
	} else {
		r.start = StartNow()
	}
	if sends.predecessorQuery != nil {
		r.openingFrames = append(r.openingFrames, sends.predecessorQuery)
	}
}

func (r *resumption) encodeChange(target Target, isJoin bool) []byte {
	if leave, isListed := r.unansweredLeaves[target]; isListed && r.isTrackingLeaves {
		return encodeTrackedLeave(target, leave.leaveID)
	}
	return encodeChange(target, isJoin)
}

// hasTargets returns whether the next connection would join or subscribe, if only to repeat a leave.
func (r *resumption) hasTargets(m *memberships) bool {
	return len(m.joinIndices) > 0 || len(r.unansweredLeaves) > 0
}

func (r *resumption) handleEnd(c *channel, m *memberships, receivesOwnMessages bool) {
	r.dueRequest, r.openingFrames, r.changes = request{}, nil, nil
	if !r.hasTargets(m) {
		r.start = StartNow()
	} else if c.hasProgress && c.continuation.kind == startAfter {
		// A cursor before the first Progress, such as a direct message's, precedes the subscription.
		r.start = c.continuation
	}
	if !receivesOwnMessages && c.lastSendBytes > 0 {
		if r.formerIDs = append(r.formerIDs, c.member.ConnectionID); len(r.formerIDs) > maxFormerIDCount {
			r.formerIDs = r.formerIDs[1:]
		}
	}
}

// isIgnoredMessage exists because the daemon omits only the messages of the current connection.
func (r *resumption) isIgnoredMessage(message *Message) bool {
	for index := 0; message.IsReplayed && index < len(r.formerIDs); index++ {
		if r.formerIDs[index] == message.Sender.ConnectionID {
			return true
		}
	}
	return false
}

// reserveJoins fails unless the next subscription has space for targets.
func (r *resumption) reserveJoins(targets []Target, m *memberships) error {
	if r.targetBytes += len(appendTargets(nil, targets)); r.targetBytes <= MaxTargetBytes {
		return nil
	}
	allTargets := map[Target]bool{}
	for target := range m.joinIndices {
		allTargets[target] = true
	}
	for target := range r.unansweredLeaves {
		allTargets[target] = true
	}
	for _, target := range targets {
		allTargets[target] = true
	}
	var encoding []byte
	for target := range allTargets {
		encoding = target.appendTarget(encoding)
	}
	r.targetBytes = len(encoding)
	return checkTargetBytes(r.targetBytes)
}

// recordChange records a join of a new target, or a leave of a joined one. Without a connection, the next one starts
// from the result.
func (r *resumption) recordChange(target Target, isJoin bool, sendID uint64, hasConnection bool) {
	if isJoin {
		delete(r.unansweredLeaves, target)
	} else if !isElection(target) && (hasConnection || r.start != StartNow()) {
		r.lastLeaveID++
		r.unansweredLeaves[target] = leave{sendID, r.lastLeaveID}
	}
	if hasConnection && isJoin && !r.isSubscribed && !isElection(target) {
		r.isSubscribed = true
		r.changes = append(r.changes, change{sendID, encodeSubscribe(StartNow(), target)})
	} else if hasConnection {
		r.changes = append(r.changes, change{sendID, r.encodeChange(target, isJoin)})
	}
}

// submitRequests writes the opening frames, and then the resent messages and the changes in the order of the
// application's calls. It returns nil if a new request may follow.
func (r *resumption) submitRequests(c *channel, sends *sendLog) error {
	for {
		switch {
		case r.dueRequest.frame != nil:
		case len(r.openingFrames) > 0:
			r.dueRequest.frame, r.openingFrames = r.openingFrames[0], r.openingFrames[1:]
		case sends.predecessorQuery != nil:
			return errReconnecting
		case len(r.changes) > 0 && r.changes[0].sendID <= sends.getNextSubmittedID():
			r.dueRequest.frame, r.changes = r.changes[0].frame, r.changes[1:]
		case c.hasSubscribed && !c.hasProgress && r.start.kind != startAfter:
			// Without a cursor, the next connection could miss a message that is sent now, and the replies to it.
			return errAwaitingCursor
		default:
			if r.dueRequest.frame = sends.getUnsentFrame(); r.dueRequest.frame == nil {
				return nil
			}
		}
		var err error
		switch r.dueRequest.frame[lengthBytes] {
		case predecessorFrame:
			err = c.writeFrame(&r.dueRequest)
		case sendFrame:
			if err = c.writeApplicationSend(&r.dueRequest, true); err == nil {
				sends.recordSubmission(&c.session)
			}
		default:
			err = c.writeRequest(&r.dueRequest)
		}
		if err == errIncomplete {
			// Any later call continues the write, so this one may still end with its context.
			return errSendWindowFull
		} else if err != nil {
			return err
		}
		r.dueRequest = request{}
	}
}
