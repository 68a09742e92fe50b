package ordercast

import (
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// A scan visits every election, so deadlines that are this close share one.
const minScanInterval = 2 * time.Millisecond

// elections connects the elections of one connection to its channel and to the clock.
type elections struct {
	byGroup   map[string]*election
	emitEvent func(Event)
	timer     *time.Timer
	// No election's deadline is earlier than deadline.
	deadline  time.Duration
	scannedAt time.Duration
	// hasDeferredClaim is whether a claim waits for the end of the queued events.
	hasDeferredClaim bool
}

// readClock reads CLOCK_BOOTTIME. The clock of package time omits a system suspension, in which a lease also expires.
func readClock() time.Duration {
	const clockBoottime = 7
	var now syscall.Timespec
	_, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockBoottime, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic("ordercast: cannot read CLOCK_BOOTTIME: " + errno.Error())
	}
	return time.Duration(now.Nano())
}

func newElections(notifier *notifier, emitEvent func(Event)) elections {
	timer := time.AfterFunc(never, notifier.notifyWaiters)
	timer.Stop()
	return elections{byGroup: map[string]*election{}, emitEvent: emitEvent, timer: timer, deadline: never}
}

func (e *elections) addElection(group string, lease time.Duration) error {
	if e.byGroup[group] == nil {
		e.byGroup[group] = newElection(strings.TrimSuffix(group, electionSuffix), lease, e.emitEvent)
	}
	if currentLease := e.byGroup[group].lease; currentLease != lease.Truncate(time.Millisecond) {
		return newArgumentError("lease is %v, but the candidacy has %v; leave the election first", lease, currentLease)
	}
	return nil
}

func (e *elections) removeElection(group string) {
	if election := e.byGroup[group]; election != nil {
		election.withdrawCandidacy(readClock())
		delete(e.byGroup, group)
	}
}

func (e *elections) withdrawCandidacies() {
	for _, election := range e.byGroup {
		election.withdrawCandidacy(readClock())
	}
	e.deadline = never
	e.timer.Stop()
}

// endTerms is for a connection that can renew no lease. Deposed then precedes its remaining events.
func (e *elections) endTerms() {
	if e.deadline != never {
		e.withdrawCandidacies()
	}
}

func (e *elections) getToken(group string) (uint64, bool) {
	if election := e.byGroup[group]; election != nil {
		return election.getToken(readClock())
	}
	return 0, false
}

func (e *elections) getScanTime() time.Duration {
	if e.deadline < e.scannedAt+minScanInterval {
		return e.scannedAt + minScanInterval
	}
	return e.deadline
}

// scheduleWakeup must precede each wait of a receive.
func (e *elections) scheduleWakeup() {
	if e.deadline != never {
		e.timer.Reset(e.getScanTime() - readClock())
	}
}

func (e *elections) scanIfDue(channel *channel) {
	if e.deadline != never && readClock() >= e.getScanTime() {
		e.scanElections(channel, false)
	}
}

// scanElections ends the expired terms, and sends the claims and renewals that are due. isDrained means that channel has
// just had no event.
func (e *elections) scanElections(channel *channel, isDrained bool) {
	now := readClock()
	e.hasDeferredClaim = false
	e.deadline = never
	e.scannedAt = now
	for group, election := range e.byGroup {
		election.expireTerm(now)
		if !isDrained && election.deferClaim(now) {
			e.hasDeferredClaim = true
		} else {
			election.sendIfDue(now, func(service Service, payload []byte) bool {
				// The next poll reports the end of the connection.
				return channel.writeSmallRequest(appendSend(nil, service, []string{group}, payload)) == nil
			})
		}
		e.updateDeadline(election)
	}
}

// handleDenial accepts the denial of any send, which need not be an election's.
func (e *elections) handleDenial(denial error) {
	var election *election
	switch denial := denial.(type) {
	case *SendDeniedError:
		election = e.byGroup[denial.Group]
	case *leaseDeniedError:
		election = e.byGroup[denial.group]
	}
	if election != nil {
		election.handleDenial(readClock())
		e.updateDeadline(election)
	}
}

// handleMessage returns whether message belongs to an election.
func (e *elections) handleMessage(message *Message, ownID uint64) bool {
	if len(message.Groups) != 1 || !strings.HasSuffix(message.Groups[0], electionSuffix) {
		return false
	}
	if election := e.byGroup[message.Groups[0]]; election != nil {
		election.handleMessage(message, ownID, readClock())
		e.updateDeadline(election)
	}
	return true
}

// handleView returns whether view belongs to an election.
//
// A candidacy does not start at a superseded join view. Its claim would be ordered in a later membership, whose
// candidacy could take that message for its own claim.
func (e *elections) handleView(view *View, ownID uint64, isSuperseded bool) bool {
	if election := e.byGroup[view.Group]; election != nil && !isSuperseded {
		election.handleView(view, ownID, readClock())
		e.updateDeadline(election)
	}
	return strings.HasSuffix(view.Group, electionSuffix)
}

func (e *elections) updateDeadline(election *election) {
	if deadline := election.getDeadline(); deadline < e.deadline {
		e.deadline = deadline
	}
}
