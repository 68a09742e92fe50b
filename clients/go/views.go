package ordercast

import "sort"

// memberTable has the current members of each joined group, by connection id.
type memberTable map[string]map[uint64]Member

func (t memberTable) applyView(view *View, ownID uint64) {
	if len(view.Snapshot) > 0 {
		members := make(map[uint64]Member, len(view.Snapshot))
		for _, member := range view.Snapshot {
			members[member.ConnectionID] = member
		}
		t[view.Group] = members
		return
	}
	members, isJoined := t[view.Group]
	if !isJoined {
		return
	}
	for _, member := range view.Changed {
		if view.Cause.isRemoval() {
			delete(members, member.ConnectionID)
			continue
		}
		if view.Cause != CauseJoin {
			member.IsSuspended = view.Cause == CauseSuspended
		}
		members[member.ConnectionID] = member
	}
	if _, isMember := members[ownID]; !isMember {
		delete(t, view.Group)
	}
}

func (t memberTable) listMembers(group string) (members []Member) {
	for _, member := range t[group] {
		members = append(members, member)
	}
	sort.Slice(members, func(i, j int) bool { return members[i].ConnectionID < members[j].ConnectionID })
	return members
}
