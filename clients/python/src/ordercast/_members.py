"""The members of each joined group, as of the last event that the application has received."""

from ._events import Connected, ConnectionLost, Member, ReconnectingEvent, View


class MemberTable:
    def __init__(self) -> None:
        self._groups: dict[str, dict[int, Member]] = {}
        self._own_id: int | None = None

    def get_members(self, group: str) -> list[Member] | None:
        members = self._groups.get(group)
        return None if members is None else sorted(members.values())

    def start_connection(self, member: Member) -> None:
        self._own_id = member.connection_id

    def apply_event(self, event: ReconnectingEvent) -> None:
        """It is idempotent."""
        if type(event) is View:
            self._apply_view(event)
        elif type(event) is Connected:
            self.start_connection(event.member)
        elif type(event) is ConnectionLost:
            self._groups.clear()

    def _apply_view(self, view: View) -> None:
        if view.snapshot:
            self._groups[view.group] = {member.connection_id: member for member in view.snapshot}
            return
        members = self._groups.get(view.group, {})
        for member in view.changed:
            if not view.cause.is_removal:
                members[member.connection_id] = member
            elif member.connection_id == self._own_id:
                self._groups.pop(view.group, None)
            else:
                members.pop(member.connection_id, None)
