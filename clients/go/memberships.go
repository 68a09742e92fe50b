package ordercast

import "sort"

const (
	// Each join's view lists the whole group, so the views of unpaced joins can exceed the receive limit.
	maxJoinWindow = 256
	// Each overflow divides the window by 4. Messages can cause one too, so requests wait only after three in a row.
	minUnpacedJoinWindow = 16
)

// memberships has the groups of a reconnecting connection, and paces its repeated joins. It does no I/O.
// A prefix counts as a group, and its Subscribed and Unsubscribed events as the own views.
type memberships struct {
	// joinIndices has the index of each group among the application's joins, whose order each connection repeats.
	joinIndices map[Target]uint64
	joinCount   uint64
	// refusedGroups have a refusal that can belong to the latest join or to an earlier one.
	refusedGroups map[Target]bool
	// pendingJoins are the groups that the current connection has yet to join.
	pendingJoins []Target
	// unanswered counts the accepted joins whose view or refusal the application has not received.
	unanswered map[Target]joinCounts
	// leftGroups have a repeated leave, and no own view yet. The view of an earlier leave can answer their join.
	leftGroups  map[Target]bool
	joinWindow  int
	isRejoining bool
}

type joinCounts struct {
	totalCount int
	// repeatedCount of the joins can have repeated an accepted one, so that they get no answer.
	repeatedCount int
}

func newMemberships() memberships {
	m := memberships{joinIndices: map[Target]uint64{}, joinWindow: maxJoinWindow}
	m.startRejoin()
	return m
}

func (m *memberships) startRejoin() {
	groups := make([]Target, 0, len(m.joinIndices))
	for group := range m.joinIndices {
		groups = append(groups, group)
	}
	sort.Slice(groups, func(i, j int) bool { return m.joinIndices[groups[i]] < m.joinIndices[groups[j]] })
	m.pendingJoins = groups
	m.isRejoining = len(groups) > 0
	m.unanswered = map[Target]joinCounts{}
	m.refusedGroups = map[Target]bool{}
	m.leftGroups = map[Target]bool{}
}

// isJoined returns whether the application's latest request for group is a join that is not known to be refused.
func (m *memberships) isJoined(group Target) bool {
	_, isListed := m.joinIndices[group]
	return isListed && !m.refusedGroups[group]
}

// recordChange records a join or leave of the application, which no earlier refusal may undo.
func (m *memberships) recordChange(group Target, isJoin bool) {
	delete(m.refusedGroups, group)
	if _, isListed := m.joinIndices[group]; !isJoin {
		delete(m.joinIndices, group)
	} else if !isListed {
		m.joinIndices[group] = m.joinCount
		m.joinCount++
	}
}

// handleOverflow applies after the daemon has ended the connection as a slow reader.
func (m *memberships) handleOverflow() {
	if m.isRejoining && m.joinWindow > 1 {
		m.joinWindow /= 4
	}
}

// isJoinDue returns whether the first pending join may be written. A request need not wait for the application to
// receive views, unless rejoins keep overflowing.
func (m *memberships) isJoinDue(isBeforeRequest bool) bool {
	isUnpaced := isBeforeRequest && m.joinWindow >= minUnpacedJoinWindow
	return len(m.pendingJoins) > 0 && (isUnpaced || len(m.unanswered) < m.joinWindow)
}

// recordJoin records a join that the current connection has accepted, or has failed to accept because it has ended.
func (m *memberships) recordJoin(group Target) {
	counts := m.unanswered[group]
	counts.totalCount++
	if m.refusedGroups[group] {
		counts.repeatedCount++
	}
	m.unanswered[group] = counts
}

// recordLeftGroup is recordJoin for a group that the current connection has only for the messages before its leave.
func (m *memberships) recordLeftGroup(group Target) {
	m.leftGroups[group] = true
	m.recordJoin(group)
}

// isSupersededView returns whether view is an own join view that a leave and another join follow. It requires an
// earlier handleEvent.
func (m *memberships) isSupersededView(view *View) bool {
	counts := m.unanswered[Group(view.Group)]
	return len(view.Snapshot) > 0 && counts.totalCount > counts.repeatedCount
}

// handleEvent returns a group that the connection has left or was refused and has no unanswered join of, or nil.
// isRefused is whether it is no longer joined, because its latest join was refused.
func (m *memberships) handleEvent(event Event, ownID uint64) (group Target, isRefused bool) {
	switch event := event.(type) {
	case *JoinRefused:
		group = Group(event.Group)
		m.recordRefusal(group)
	case *SubscriptionRefused:
		group = event.Prefix
		m.recordRefusal(group)
	case *Subscribed:
		m.recordAcceptance(event.Prefix)
	case *Unsubscribed:
		group = event.Prefix
		m.recordLeave(group)
	case *View:
		if len(event.Snapshot) > 0 {
			m.recordAcceptance(Group(event.Group))
		} else if event.Cause == CauseLeave && containsMember(event.Changed, ownID) {
			// A refusal can overtake the views of an earlier join and leave.
			group = Group(event.Group)
			m.recordLeave(group)
		}
	}
	if _, isUnanswered := m.unanswered[group]; isUnanswered {
		return nil, false
	}
	if isRefused = m.refusedGroups[group]; isRefused {
		m.recordChange(group, false)
	}
	return group, isRefused
}

func (m *memberships) hasPrefix() bool {
	for target := range m.joinIndices {
		if _, isPrefix := target.(Prefix); isPrefix {
			return true
		}
	}
	return false
}

func (m *memberships) recordAcceptance(group Target) {
	delete(m.leftGroups, group)
	m.recordAnswer(group)
}

func (m *memberships) recordLeave(group Target) {
	if m.leftGroups[group] {
		m.recordAcceptance(group)
	}
}

func (m *memberships) recordRefusal(group Target) {
	m.recordAnswer(group)
	if _, isListed := m.joinIndices[group]; isListed {
		m.refusedGroups[group] = true
	}
}

func (m *memberships) recordAnswer(group Target) {
	if counts := m.unanswered[group]; counts.totalCount > 1 {
		counts.totalCount--
		m.unanswered[group] = counts
	} else {
		delete(m.unanswered, group)
	}
	if len(m.unanswered) == 0 && len(m.pendingJoins) == 0 {
		m.joinWindow = maxJoinWindow
		m.isRejoining = false
	}
}

func containsMember(members []Member, connectionID uint64) bool {
	for _, member := range members {
		if member.ConnectionID == connectionID {
			return true
		}
	}
	return false
}
