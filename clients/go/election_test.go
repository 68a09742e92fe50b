package ordercast

import (
	"math/rand"
	"testing"
	"time"
)

const testLease = 300 * time.Millisecond

// orderedLog is the agreed order of one election's group.
type orderedLog struct {
	events       []Event
	members      []Member
	highestToken uint64
}

func (l *orderedLog) appendView(cause ViewCause, connectionID uint64) {
	var members []Member
	for _, member := range l.members {
		if member.ConnectionID != connectionID {
			members = append(members, member)
		}
	}
	view := &View{Cause: cause, Changed: []Member{{ConnectionID: connectionID}}}
	if cause == CauseJoin {
		members = append(members, view.Changed...)
		view.Snapshot = members
	}
	l.members = members
	l.events = append(l.events, view)
}

// candidate runs in virtual time, and can stall in each of its steps: submission, delivery and execution.
type candidate struct {
	election     *election
	connectionID uint64
	outbox       []*Message
	nextIndex    int
	stalledUntil [3]time.Duration
}

func (c *candidate) runStep(now, safeDelay time.Duration, log *orderedLog) {
	for now >= c.stalledUntil[0] && len(c.outbox) > 0 {
		log.events = append(log.events, c.outbox[0])
		c.outbox = c.outbox[1:]
	}
	if now < c.stalledUntil[2] {
		return
	}
	c.election.expireTerm(now)
	for ; now >= c.stalledUntil[1] && c.nextIndex < len(log.events); c.nextIndex++ {
		switch event := log.events[c.nextIndex].(type) {
		case *Message:
			c.election.handleMessage(event, c.connectionID, now)
		case *View:
			view := *event
			if view.Changed[0].ConnectionID != c.connectionID {
				view.Snapshot = nil
			}
			c.election.handleView(&view, c.connectionID, now)
		}
	}
	c.election.sendIfDue(now, func(service Service, payload []byte) bool {
		if service == Safe {
			// The candidate's daemon assigns the token.
			log.highestToken += reservedTokenCount
			payload = leaseMessage{log.highestToken, testLease}.encodePayload()
			if c.stalledUntil[0] < now+safeDelay {
				c.stalledUntil[0] = now + safeDelay
			}
		}
		c.outbox = append(c.outbox, &Message{Sender: Member{ConnectionID: c.connectionID}, Service: service, Payload: payload})
		return true
	})
}

// runRandomSchedule returns the number of terms. It injects faults for 15 s, and expects a stable leader from 18 s on.
func runRandomSchedule(t *testing.T, seed int64) (termCount int) {
	random, safeDelay := rand.New(rand.NewSource(seed)), time.Duration(seed/4%2)*50*time.Millisecond
	var log orderedLog
	var lastToken uint64
	// A candidate whose daemon has failed may not know of it, and keeps its term until the expiry.
	elections := map[*election]bool{}
	startCandidate := func() *candidate {
		c := &candidate{connectionID: uint64(1 + len(log.events)), nextIndex: len(log.events)}
		c.election = newElection("e", testLease, func(event Event) {
			if elected, isElected := event.(*Elected); isElected {
				if elected.Token <= lastToken {
					t.Fatalf("seed %d: token %d follows %d", seed, elected.Token, lastToken)
				}
				lastToken = elected.Token
				termCount++
			}
		})
		elections[c.election] = true
		log.appendView(CauseJoin, c.connectionID)
		return c
	}
	candidates := make([]*candidate, 1+seed%4)
	for index := range candidates {
		candidates[index] = startCandidate()
	}
	for now := time.Duration(0); now < 20*time.Second; now += 2 * time.Millisecond {
		index := random.Intn(len(candidates))
		switch draw := random.Intn(1500); {
		case now >= 15*time.Second:
		case draw < 12:
			candidates[index].stalledUntil[draw%3] = now + time.Duration(random.Int63n(int64(3*testLease)))
		case draw == 12:
			log.appendView(CauseDaemonFailed, candidates[index].connectionID)
			candidates[index] = startCandidate()
		case draw == 13:
			log.appendView(CauseDisconnect, candidates[index].connectionID)
			delete(elections, candidates[index].election)
			candidates[index] = startCandidate()
		}
		for _, c := range candidates {
			c.runStep(now, safeDelay, &log)
		}
		leaderCount := 0
		for election := range elections {
			if _, isLeader := election.getToken(now); isLeader {
				leaderCount++
			}
		}
		if leaderCount > 1 || (leaderCount == 0 && now >= 18*time.Second) {
			t.Fatalf("seed %d: %d leaders at %v", seed, leaderCount, now)
		}
	}
	return termCount
}

func TestTermsNeverOverlapAndTokensIncrease(t *testing.T) {
	termCount := 0
	for seed := int64(0); seed < 80; seed++ {
		termCount += runRandomSchedule(t, seed)
	}
	if termCount < 400 {
		t.Fatalf("only %d terms have started", termCount)
	}
}

// newReadyElection returns the state of connection 1, which has sent a claim, in an election with connection 2.
func newReadyElection() *election {
	e := newElection("e", testLease, func(Event) {})
	e.handleView(&View{Snapshot: []Member{{ConnectionID: 1}, {ConnectionID: 2}}}, 1, -testLease)
	e.sendIfDue(0, func(Service, []byte) bool { return true })
	return e
}

func deliverLeaseMessage(e *election, senderID uint64, service Service, message leaseMessage, now time.Duration) {
	e.handleMessage(&Message{Sender: Member{ConnectionID: senderID}, Service: service, Payload: message.encodePayload()}, 1, now)
}

// After two messages, the first can have started a term with a higher token.
func TestReleaseValidatesAClaimOnlyIfTheRivalHasSentOneMessage(t *testing.T) {
	for messageCount := uint64(1); messageCount <= 2; messageCount++ {
		e := newReadyElection()
		for index := uint64(0); index < messageCount; index++ {
			deliverLeaseMessage(e, 2, Agreed, leaseMessage{500 + index, testLease}, 0)
		}
		deliverLeaseMessage(e, 2, Agreed, leaseMessage{}, 0)
		deliverLeaseMessage(e, 1, Safe, leaseMessage{100, testLease}, 0)
		_, isLeader := e.getToken(0)
		requireEqual(t, isLeader, messageCount == 1)
	}
}

func TestLateSafeClaimIsRepeatedAsAgreedWithAReservedToken(t *testing.T) {
	for rivalToken, expectedService := range map[uint64]Service{562: Agreed, 563: Safe} {
		e := newReadyElection()
		deliverLeaseMessage(e, 1, Safe, leaseMessage{500, testLease}, testLease)
		deliverLeaseMessage(e, 2, Agreed, leaseMessage{rivalToken, testLease}, testLease)
		var claim Message
		e.sendIfDue(2*testLease, func(service Service, payload []byte) bool {
			claim = Message{Service: service, Payload: payload}
			return true
		})
		requireEqual(t, claim, Message{Service: expectedService, Payload: leaseMessage{rivalToken + 1, testLease}.encodePayload()})
	}
}
