"""The checks of the sends of resuming sessions."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import itertools
import math


class ResendChecks:
    def check_resends(self, session):
        """Each accepted send is delivered in call order, unless it is denied or ends an unknown range."""
        sends = [request for request in session.list_accepted_sends() if "denied" not in request.groups]
        events = [self.messages[request] for request in sends if request in self.messages]
        for first, second in itertools.pairwise(events):
            generations = [self.generations[first], self.generations[second]]
            start_times = [self.delivery_index[generation][0][0] for generation in generations]
            is_ordered = (start_times[0], first.position) < (start_times[1], second.position)
            self.check("resend_order", is_ordered, lambda: f"{session}: {second} precedes {first}")
            self.statistics["resumed_senders"] += first.sender_id != second.sender_id
        next_event = None
        for request in reversed(sends):
            if request in self.messages:
                self.checked_counts["resend_delivered"] += 1
                next_event = self.messages[request]
                continue
            generation = self.find_generation(None, request.start_us)
            is_required = request.flushed_us or next_event or session.end_reason == "open"
            if request.unknown_range:
                is_required = next_event and self.requests[next_event].unknown_range == request.unknown_range
                generation = self.generations.get(next_event)
            if not is_required:
                self.statistics["undelivered/outcome_unknown"] += 1
                continue
            upper_position = next_event.position if self.generations.get(next_event) == generation else math.inf
            if request.flushed_us:
                upper_position = min(upper_position, self.get_first_position_after(generation, request.flushed_us))
            lower_position = self.get_last_position_before(generation, request.start_us)
            if member := self.find_member(session, request, generation, lower_position, upper_position):
                description = f"{session}: {request}, {self.format_time(request.start_us)}, reached nobody"
                self.report("resend_delivered", f"{description}; {member} covers {lower_position} to {upper_position}")

    def check_unknown_outcomes(self, session):
        sends = session.list_accepted_sends()
        for time_us, (first_id, end_id) in (
            (time_us, value) for kind, time_us, value in session.items if kind == "unknown"
        ):
            self.statistics["unknown_outcomes"] += 1
            description = f"{session}: the outcome of {first_id}..{end_id} is unknown, {self.format_time(time_us)}"
            accepted_count = sum(request.end_us <= time_us for request in sends)
            self.check(
                "resend_outcome", first_id < end_id == accepted_count, lambda: f"{description}, of {accepted_count}"
            )
            is_flushed = any(request.flushed_us for request in sends[first_id:end_id])
            self.check("resend_outcome", not is_flushed, lambda: f"{description}, after a flush has covered one")
            before, after = (
                next(
                    (self.generations[self.messages[request]] for request in requests if request in self.messages), None
                )
                for requests in (reversed(sends[:end_id]), sends[end_id:])
            )
            self.check(
                "resend_outcome",
                before is None or before != after,
                lambda: f"{description}, but the sends before and after are in one generation",
            )

    def check_session_denials(self, session):
        """A denied send is never delivered, and is reported before a flush succeeds."""
        unreported_sends, denied_count = [], 0
        for kind, time_us, value in session.items:
            if kind == "send" and "denied" in value.groups:
                denied_count += 1
                unreported_sends += [value] * (value.unknown_range is None)
                self.check("resend_denials", value not in self.messages, lambda: f"{session}: {value} was delivered")
            elif kind == "denial" or (kind == "flush" and value.startswith("sends_denied")):
                self.check("resend_denials", denied_count, lambda: f"{session} has a denial without a denied send")
                count = value if kind == "denial" else int(value.partition(":")[2])
                # The Python library reports no count.
                del unreported_sends[: None if session.library == "python" else count]
            elif kind == "flush" and value == "ok":
                self.check(
                    "resend_denials",
                    not unreported_sends,
                    lambda: f"{session}: no call has reported {unreported_sends[0]}, {self.format_time(time_us)}",
                )
                unreported_sends = []
