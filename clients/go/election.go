package ordercast

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	electionSuffix   = "#election"
	minLease         = 50 * time.Millisecond
	maxLease         = time.Hour
	renewalsPerLease = 6
	// maxClaimBackoff limits the backoff after consecutive expired claims, unless the lease is longer.
	maxClaimBackoff = 2 * time.Second
	// A safe claim reserves this many tokens, starting with its own, for claims that are sent as agreed.
	reservedTokenCount = 64
	// removedCandidateID is the sender of the lease message with which the daemons delay a claim.
	removedCandidateID = 0
	// never is later than every value of the clock.
	never = time.Duration(math.MaxInt64)
)

// leaseMessage is the payload that docs/internals/elections.md specifies. Its zero value releases a claim that has
// failed.
type leaseMessage struct {
	token uint64
	lease time.Duration
}

func (m leaseMessage) encodePayload() []byte {
	payload := binary.LittleEndian.AppendUint64(nil, m.token)
	return binary.LittleEndian.AppendUint32(payload, uint32(m.lease.Milliseconds()))
}

// decodeLeaseMessage returns false for any payload that no candidate sends.
func decodeLeaseMessage(payload []byte) (leaseMessage, bool) {
	reader := fieldReader{rest: payload}
	message := leaseMessage{reader.readUint64(), time.Duration(reader.readUint32()) * time.Millisecond}
	isInRange := message.token < math.MaxInt64 && message.lease >= minLease && message.lease <= maxLease
	return message, !reader.isInvalid && len(reader.rest) == 0 && (isInRange || message == leaseMessage{})
}

// election is one candidate's state in a leader election. It does no I/O and reads no clock.
//
// A candidate sends lease messages to the election's group, one at a time. The first is its claim, which succeeds if no
// other sender's lease message arrives from one lease before the send until the claim's own delivery, apart from failed
// claims that are released by then. Later ones renew the term, if they arrive before it expires. A term expires less
// than one lease after the send of its last delivered message, so a rival's claim either follows the expiry or is
// ordered after a renewal, and fails.
type election struct {
	name      string
	lease     time.Duration
	emitEvent func(Event)

	highestToken uint64
	// The daemons give every later safe claim at least reservedEndToken.
	reservedEndToken uint64
	// hasLateClaim is whether the last uncontested claim arrived less than one renewal interval before its expiry.
	hasLateClaim bool
	// claimBackoff is the wait after the next expired claim, if it exceeds the lease.
	claimBackoff time.Duration
	memberIDs    map[uint64]bool
	// nextSendAt is never outside the candidate's own join and leave views.
	nextSendAt time.Duration
	// By connection id: until when a rival may lead, the token of its last message during this candidate's term, and the
	// number of its messages since the pending claim.
	rivalExpiries map[uint64]time.Duration
	rivalTokens   map[uint64]uint64
	contestCounts map[uint64]int
	// deferredAt is since when a claim has waited for unread events, or never.
	deferredAt time.Duration
	// isClaimContested is whether a rival's message has invalidated the last claim, which then needs a release.
	isClaimContested bool
	pending          *pendingMessage
	term             *term
}

// pendingMessage is the lease message that the candidate has sent and not yet received.
type pendingMessage struct {
	sentAt  time.Duration
	isValid bool
}

type term struct {
	token     uint64
	expiresAt time.Duration
}

func newElection(name string, lease time.Duration, emitEvent func(Event)) *election {
	return &election{
		name: name,
		// The rivals wait only for the whole milliseconds that a lease message states.
		lease:         lease.Truncate(time.Millisecond),
		emitEvent:     emitEvent,
		memberIDs:     map[uint64]bool{},
		nextSendAt:    never,
		rivalExpiries: map[uint64]time.Duration{},
		rivalTokens:   map[uint64]uint64{},
		contestCounts: map[uint64]int{},
		deferredAt:    never,
	}
}

func (e *election) getToken(now time.Duration) (uint64, bool) {
	if e.term == nil || now >= e.term.expiresAt {
		return 0, false
	}
	return e.term.token, true
}

// getDeadline returns when expireTerm or sendIfDue next has work.
func (e *election) getDeadline() time.Duration {
	sendTime := e.getSendTime()
	if e.term != nil && e.term.expiresAt < sendTime {
		return e.term.expiresAt
	}
	return sendTime
}

func (e *election) expireTerm(now time.Duration) {
	if e.term != nil && now >= e.term.expiresAt {
		e.endTerm(now)
	}
}

// withdrawCandidacy ends the candidacy on the current connection.
func (e *election) withdrawCandidacy(now time.Duration) {
	e.endTerm(now)
	e.nextSendAt = never
	e.pending = nil
	e.isClaimContested = false
	e.hasLateClaim = false
	e.claimBackoff = 0
}

// deferClaim returns whether a claim is due, but must wait for the unread events, which can invalidate it. A candidate
// that always has unread events claims once it has received for a sixth of a lease.
func (e *election) deferClaim(now time.Duration) bool {
	if e.term != nil || now < e.getSendTime() {
		return false
	}
	if e.deferredAt == never || now > e.deferredAt+e.lease*2/3 {
		e.deferredAt = now
	}
	return now < e.deferredAt+e.lease/renewalsPerLease
}

// sendIfDue requires that now was read before the call. sendMessage returns whether the message was accepted.
func (e *election) sendIfDue(now time.Duration, sendMessage func(Service, []byte) bool) {
	if now < e.getSendTime() {
		return
	}
	var message leaseMessage
	service := Agreed
	switch {
	case e.isClaimContested:
	case e.term != nil:
		message = leaseMessage{e.term.token, e.lease}
	default:
		message = leaseMessage{e.highestToken + 1, e.lease}
		// The daemons replace and remember the token of a safe claim. While one active daemon is slow, every safe claim
		// would be late, so an agreed one uses a reserved token.
		if canClaimAsAgreed := e.hasLateClaim && message.token < e.reservedEndToken; !canClaimAsAgreed {
			service = Safe
		}
	}
	if sendMessage(service, message.encodePayload()) {
		e.pending = &pendingMessage{sentAt: now, isValid: !e.isClaimContested}
		e.isClaimContested = false
		e.contestCounts = map[uint64]int{}
	}
	e.nextSendAt = now + e.lease/renewalsPerLease
}

func (e *election) handleView(view *View, ownID uint64, now time.Duration) {
	if len(view.Snapshot) > 0 {
		e.memberIDs = map[uint64]bool{}
		for _, member := range view.Snapshot {
			e.memberIDs[member.ConnectionID] = true
		}
		// A term that was renewed before the join, even in another generation, ends within one lease.
		e.nextSendAt = now + e.lease
		return
	}
	if view.Cause == CauseJoin && e.term != nil {
		// A candidate with a shorter lease would claim before the next regular renewal.
		e.rescheduleSend(now)
	}
	// These members have ended their terms themselves. After any other removal, they may not know of it yet.
	hasEndedTerms := view.Cause == CauseLeave || view.Cause == CauseDisconnect
	for _, member := range view.Changed {
		id := member.ConnectionID
		if view.Cause == CauseJoin {
			e.memberIDs[id] = true
		} else if view.Cause.isRemoval() {
			delete(e.memberIDs, id)
			delete(e.rivalTokens, id)
		}
		if hasEndedTerms {
			delete(e.rivalExpiries, id)
		}
		if hasEndedTerms && id == ownID {
			e.nextSendAt = never
			e.invalidatePending()
		}
	}
}

// handleMessage requires that now was read after the message was received.
func (e *election) handleMessage(delivery *Message, ownID uint64, now time.Duration) {
	message, isValid := decodeLeaseMessage(delivery.Payload)
	if !isValid {
		return
	}
	if delivery.Service == Safe && e.reservedEndToken < message.token+reservedTokenCount {
		e.reservedEndToken = message.token + reservedTokenCount
	}
	senderID := delivery.Sender.ConnectionID
	if !e.memberIDs[senderID] && senderID != removedCandidateID {
		return
	}
	if message == (leaseMessage{}) {
		e.handleRelease(senderID, ownID, now)
		return
	}
	if e.highestToken < message.token {
		e.highestToken = message.token
	}
	e.expireTerm(now)
	if senderID != ownID {
		e.handleRivalMessage(message, senderID, now)
	} else if e.pending != nil {
		e.handleOwnMessage(message.token, now)
	}
}

func (e *election) handleRelease(senderID, ownID uint64, now time.Duration) {
	delete(e.rivalExpiries, senderID)
	// Otherwise two candidates could invalidate each other's claims in turn. The first of several messages can have
	// started a term, whose token the pending claim need not exceed.
	if e.contestCounts[senderID] == 1 {
		delete(e.contestCounts, senderID)
	}
	if senderID == ownID {
		e.pending = nil
		e.rescheduleSend(now)
	}
}

func (e *election) handleRivalMessage(message leaseMessage, senderID uint64, now time.Duration) {
	for id, expiresAt := range e.rivalExpiries {
		if expiresAt <= now {
			delete(e.rivalExpiries, id)
		}
	}
	e.rivalExpiries[senderID] = now + message.lease
	if e.term == nil {
		if e.pending != nil && e.pending.isValid {
			e.contestCounts[senderID]++
		}
		return
	}
	previousToken, hasPreviousToken := e.rivalTokens[senderID]
	e.rivalTokens[senderID] = message.token
	// Each claim has a new token, and an expired term has at most one message left. So the rival leads too.
	if hasPreviousToken && previousToken == message.token {
		e.endTerm(now)
	}
}

func (e *election) handleOwnMessage(token uint64, now time.Duration) {
	pending := *e.pending
	e.pending = nil
	if e.isClaimContested = len(e.contestCounts) > 0; e.isClaimContested {
		e.rescheduleSend(now)
		return
	}
	// The last tenth allows for clock drift, and lets the application stop before a successor starts.
	expiresAt := pending.sentAt + e.lease*9/10
	isClaim := e.term == nil
	if pending.isValid && isClaim {
		e.hasLateClaim = now+e.lease/renewalsPerLease >= expiresAt
	}
	if !pending.isValid {
		e.delayClaim(now)
		return
	}
	if now >= expiresAt {
		// With a lease below the latency, this candidate's agreed claims would overtake every rival's safe claim.
		if e.claimBackoff < e.lease {
			e.claimBackoff = e.lease
		}
		e.rescheduleSend(now + e.claimBackoff)
		if e.claimBackoff *= 2; e.claimBackoff > maxClaimBackoff {
			e.claimBackoff = maxClaimBackoff
		}
		return
	}
	e.claimBackoff = 0
	e.term = &term{token, expiresAt}
	if isClaim {
		e.emitEvent(&Elected{e.name, token})
	}
}

// handleDenial applies if the pending lease message never arrives. A term lasts until its expiry.
func (e *election) handleDenial(now time.Duration) {
	if e.pending != nil && e.term == nil {
		e.delayClaim(now)
	}
	e.pending = nil
}

func (e *election) getSendTime() time.Duration {
	if e.pending != nil {
		return never
	}
	sendTime := e.nextSendAt
	if isClaim := e.term == nil && !e.isClaimContested; isClaim {
		for _, expiresAt := range e.rivalExpiries {
			if sendTime < expiresAt {
				sendTime = expiresAt
			}
		}
	}
	return sendTime
}

func (e *election) endTerm(now time.Duration) {
	if e.term == nil {
		return
	}
	e.emitEvent(&Deposed{e.name, e.term.token})
	e.term = nil
	e.rivalTokens = map[uint64]uint64{}
	e.invalidatePending()
	e.delayClaim(now)
}

// delayClaim exists because each lease message delays the rivals by one lease, so a slow candidate that retried at once
// would block them.
func (e *election) delayClaim(now time.Duration) { e.rescheduleSend(now + e.lease) }

func (e *election) rescheduleSend(sendTime time.Duration) {
	if e.nextSendAt != never {
		e.nextSendAt = sendTime
	}
}

func (e *election) invalidatePending() {
	if e.pending != nil {
		e.pending.isValid = false
	}
}
