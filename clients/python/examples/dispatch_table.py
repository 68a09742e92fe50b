"""One replica of a table that assigns loads to trucks. docs/failover.md describes the messages, which
crates/client/examples/dispatch_table.rs shares.

Usage: python dispatch_table.py REPLICA_COUNT [SOCKET_PATH]
"""

import contextlib
import itertools
import json
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from time import monotonic

import ordercast

GROUP = "dispatch/table"
MAX_COMMAND_BYTES = 200
ROWS_PER_MESSAGE = 1000
# A replica requests the table again after this many seconds without rows, as when its donor has crashed.
TRANSFER_TIMEOUT = 0.5


def parse_number(text: str) -> int:
    return int(text) if text.isascii() and text.isdigit() and len(text) <= 20 else 0


@dataclass
class Table:
    """The version and the truck of each load."""

    rows: dict[str, tuple[int, str]] = field(default_factory=dict)
    update_count: int = 0

    def get_row(self, load: str) -> tuple[int, str]:
        return self.rows.get(load, (0, "-"))

    def apply_update(self, load: str, version: str, truck: str) -> None:
        """Applies only a load's next version, so a client can resend a command whose outcome is unknown."""
        if version == str(self.get_row(load)[0] + 1):
            self.rows[load] = (int(version), truck)
            self.update_count += 1

    def format_rows(self) -> Iterator[str]:
        return (f"{load} {version} {truck}" for load, (version, truck) in self.rows.items())


@dataclass
class Transfer:
    """The table as of this replica's request, and the updates that follow the request."""

    request_position: str
    table: Table = field(default_factory=Table)
    updates: list[tuple[str, str, str]] = field(default_factory=list)


class Replica:
    def __init__(self, connection: ordercast.ReconnectingConnection, replica_count: int) -> None:
        self.connection, self.replica_count = connection, replica_count
        self.table = Table()
        self.is_synchronized = False
        self.transfer: Transfer | None = None
        # None while a request is on its way, and while none is needed.
        self.next_request_time: float | None = None
        # By connection id, the update count of each replica that waits for the table.
        self.waiting_replicas: dict[int, int] = {}

    def run_step(self) -> None:
        timeout = None if self.next_request_time is None else self.next_request_time - monotonic()
        if timeout is not None and timeout <= 0:
            self.transfer = self.next_request_time = timeout = None
            self.send_text(GROUP, f"request {self.table.update_count}")
        match event := self.connection.receive(timeout):
            case ordercast.Message():
                self.handle_message(event)
            case ordercast.View():
                for member in event.changed if event.cause.is_removal else ():
                    self.waiting_replicas.pop(member.connection_id, None)
            case ordercast.Connected():
                self.next_request_time = monotonic()
            case ordercast.ConnectionLost(cause=cause):
                print(f"disconnected: {cause}", flush=True)
                self.is_synchronized, self.transfer, self.next_request_time = False, None, None
                self.waiting_replicas.clear()
                self.connection.leave_election(GROUP)
            case ordercast.Elected(token=token):
                print("elected", token, flush=True)
            case ordercast.Deposed(token=token):
                print("deposed", token, flush=True)
            case _:
                print(event, file=sys.stderr)

    def handle_message(self, message: ordercast.Message) -> None:
        try:
            command, _, body = message.payload.decode().partition("\n")
        except UnicodeDecodeError:
            return
        # The replicas apply only what all of them receive.
        is_shared = message.groups == (GROUP,) and len(command.encode()) <= MAX_COMMAND_BYTES
        match command.split(" "):
            case ["set", load, version, truck] if is_shared and self.is_synchronized:
                self.table.apply_update(load, version, truck)
                if (token := self.connection.get_fencing_token(GROUP)) is not None:
                    row = self.table.get_row(load)
                    self.send_text(message.sender.direct_address, f"{load} {row[0]} {row[1]} {token}")
            case ["set", load, version, truck] if is_shared and self.transfer:
                self.transfer.updates.append((load, version, truck))
            case ["print"] if self.is_synchronized:
                print("table", json.dumps(",".join(sorted(self.table.format_rows()))), flush=True)
            case ["request", update_count] if is_shared:
                self.handle_request(message, parse_number(update_count))
            case ["rows", request_position] if self.transfer:
                self.next_request_time = monotonic() + TRANSFER_TIMEOUT
                for line in body.split("\n") if request_position == self.transfer.request_position else ():
                    if len(fields := line.split(" ")) == 3:
                        self.transfer.table.rows[fields[0]] = (parse_number(fields[1]), fields[2])
            case ["end", request_position, recipient_id, update_count]:
                self.waiting_replicas.pop(parse_number(recipient_id), None)
                if self.transfer and request_position == self.transfer.request_position:
                    self.table = Table(self.transfer.table.rows, parse_number(update_count))
                    for update in self.transfer.updates:
                        self.table.apply_update(*update)
                    self.start_serving()

    def handle_request(self, request: ordercast.Message, update_count: int) -> None:
        sender_id = request.sender.connection_id
        self.waiting_replicas[sender_id] = update_count
        if self.connection.get_fencing_token(GROUP) is not None:
            self.donate_table(request)
        elif request.sender == self.connection.member:
            # If every replica waits, as after a cold start or a loss of quorum, the one with most updates continues.
            member_ids = [member.connection_id for member in self.connection.get_members(GROUP) or ()]
            ranks = [(self.waiting_replicas[key], key) for key in member_ids if key in self.waiting_replicas]
            if len(ranks) == len(member_ids) >= self.replica_count and max(ranks) == (update_count, sender_id):
                self.start_serving()
            else:
                self.transfer, self.next_request_time = Transfer(str(request.position)), monotonic() + TRANSFER_TIMEOUT

    def donate_table(self, request: ordercast.Message) -> None:
        """No update is applied meanwhile, so the rows are those at the request's position."""
        print("donating", len(self.table.rows), flush=True)
        rows = self.table.format_rows()
        while body := "\n".join(itertools.islice(rows, ROWS_PER_MESSAGE)):
            self.send_text(request.sender.direct_address, f"rows {request.position}\n{body}")
        self.send_text(GROUP, f"end {request.position} {request.sender.connection_id} {self.table.update_count}")

    def start_serving(self) -> None:
        """Only a replica with the current table is a candidate, so the leader can always donate it."""
        print("synchronized", len(self.table.rows), flush=True)
        self.is_synchronized, self.transfer, self.next_request_time = True, None, None
        self.connection.join_election(GROUP)

    def send_text(self, destination: str, text: str) -> None:
        self.connection.send(destination, text.encode(), timeout=None)


def run_replica(replica_count: str, socket_path: str | None = None) -> None:
    with ordercast.ReconnectingConnection(socket_path, receive_limit_bytes=64 << 20) as connection:
        connection.join(GROUP)
        replica = Replica(connection, int(replica_count))
        while True:
            # A ConnectionLost event follows NotConnectedError.
            with contextlib.suppress(TimeoutError, ordercast.NotConnectedError):
                replica.run_step()


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    run_replica(*sys.argv[1:])
