"""One replica of a table that assigns loads to trucks. docs/internals/dispatch-table.md describes the messages, which
crates/client/examples/dispatch_table.rs shares.

Usage: python dispatch_table.py REPLICA_COUNT [SOCKET_PATH]
"""

import itertools
import json
import sys
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass, field
from time import monotonic

import ordercast

GROUP = "dispatch/table"
# Anyone can listen to `GROUP`. Only replicas join this group.
REPLICA_GROUP = "dispatch/table/replicas"
MAX_COMMAND_BYTES = 200
# Beyond this, the leader drops its oldest reply, and the client resends.
MAX_REPLY_COUNT = 100_000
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
    replica_ids: set[int]
    """The replicas at the request's position."""
    waiting_replicas: dict[int, int] = field(default_factory=dict)
    """By connection id, the update count of each replica that has answered that it waits too."""
    table: Table = field(default_factory=Table)
    updates: list[tuple[str, str, str]] = field(default_factory=list)


@dataclass
class Reply:
    """The leader's reply to one `set`, until a majority of the replicas has applied that."""

    address: str
    row: str
    replica_ids: set[int] = field(default_factory=set)


class Replica:
    def __init__(self, connection: ordercast.ReconnectingConnection, replica_count: int) -> None:
        self.connection, self.replica_count = connection, replica_count
        self.table = Table()
        self.is_synchronized = False
        self.transfer: Transfer | None = None
        # None while a request is on its way, and while nothing has to be repeated.
        self.next_request_time: float | None = None
        # By the position of the `set`.
        self.replies: OrderedDict[int, Reply] = OrderedDict()

    def run_step(self) -> None:
        timeout = None if self.next_request_time is None else self.next_request_time - monotonic()
        if timeout is not None and timeout <= 0:
            self.transfer = self.next_request_time = timeout = None
            self.send_requests()
        match event := self.connection.receive(timeout):
            case ordercast.Message():
                self.handle_message(event)
            case ordercast.View():
                pass
            case ordercast.JoinRefused():
                self.schedule_retry(event)
            case ordercast.Connected():
                self.next_request_time = monotonic()
            case ordercast.TailMarker():
                self.stop_serving()
            case ordercast.ConnectionLost(cause=cause):
                print(f"disconnected: {cause}", flush=True)
                self.stop_serving()
                self.connection.leave_election(GROUP)
            case ordercast.Elected(token=token):
                print("elected", token, flush=True)
            case ordercast.Deposed(token=token):
                print("deposed", token, flush=True)
            case _:
                print(event, file=sys.stderr)

    def stop_serving(self) -> None:
        """Updates can be missing from here on, so applying a later one could give another table."""
        self.is_synchronized, self.transfer, self.next_request_time = False, None, None
        self.replies.clear()

    def schedule_retry(self, cause: object) -> None:
        """The process must not exit, because it can have the only copy of the table."""
        print(cause, file=sys.stderr)
        self.next_request_time = self.next_request_time or monotonic() + TRANSFER_TIMEOUT

    def send_requests(self) -> None:
        """Only a replica with the current table is a candidate, so the leader can always donate it."""
        self.connection.join(GROUP)
        self.connection.join(REPLICA_GROUP)
        if self.is_synchronized:
            self.connection.join_election(GROUP)
        else:
            self.send_text(GROUP, f"request {self.table.update_count}")

    def handle_message(self, message: ordercast.Message) -> None:
        try:
            command, _, body = message.payload.decode().partition("\n")
        except UnicodeDecodeError:
            return
        # The replicas apply only what all of them receive.
        is_shared = message.groups == (GROUP,) and len(command.encode()) <= MAX_COMMAND_BYTES
        is_own = message.sender == self.connection.member
        match command.split(" "):
            case ["set", load, version, truck] if is_shared and self.is_synchronized:
                self.table.apply_update(load, version, truck)
                if self.connection.get_fencing_token(GROUP) is None:
                    self.send_text(REPLICA_GROUP, f"acknowledge {message.position}")
                else:
                    self.add_reply(message, "{} {} {}".format(load, *self.table.get_row(load)))
            case ["set", load, version, truck] if is_shared and self.transfer:
                self.transfer.updates.append((load, version, truck))
            case ["print"] if self.is_synchronized:
                print("table", json.dumps(",".join(sorted(self.table.format_rows()))), flush=True)
            case ["acknowledge", position] if self.replies and self.is_from_replica(message):
                self.record_copy(parse_number(position), message.sender.connection_id)
            case ["request", _] if is_shared:
                self.handle_request(message, is_own)
            case ["waiting", request_position, update_count] if self.transfer and self.is_from_replica(message):
                if request_position == self.transfer.request_position:
                    self.transfer.waiting_replicas[message.sender.connection_id] = parse_number(update_count)
                    self.recover_table(self.transfer)
            case ["rows", request_position] if self.transfer:
                self.next_request_time = monotonic() + TRANSFER_TIMEOUT
                for line in body.split("\n") if request_position == self.transfer.request_position else ():
                    if len(fields := line.split(" ")) == 3:
                        self.transfer.table.rows[fields[0]] = (parse_number(fields[1]), fields[2])
            case ["end", request_position, _, update_count] if self.transfer:
                # Each update has raised one version by 1, so a lower sum means that rows were denied.
                if request_position == self.transfer.request_position and parse_number(update_count) == sum(
                    version for version, _ in self.transfer.table.rows.values()
                ):
                    self.table = Table(self.transfer.table.rows, parse_number(update_count))
                    for update in self.transfer.updates:
                        self.table.apply_update(*update)
                    self.start_serving()

    def list_replicas(self) -> list[ordercast.Member]:
        return self.connection.get_members(REPLICA_GROUP) or []

    def is_from_replica(self, message: ordercast.Message) -> bool:
        return any(member.connection_id == message.sender.connection_id for member in self.list_replicas())

    def add_reply(self, command: ordercast.Message, row: str) -> None:
        self.replies[command.position] = Reply(command.sender.direct_address, row)
        if len(self.replies) > MAX_REPLY_COUNT:
            self.replies.popitem(last=False)
        if (member := self.connection.member) is not None:
            self.record_copy(command.position, member.connection_id)

    def record_copy(self, position: int, replica_id: int) -> None:
        """Processes that acknowledge one message ran at the same time, so none of them is the restart of another."""
        if (reply := self.replies.get(position)) is None:
            return
        reply.replica_ids.add(replica_id)
        if len(reply.replica_ids) > self.replica_count // 2:
            del self.replies[position]
            if (token := self.connection.get_fencing_token(GROUP)) is not None:
                self.send_text(reply.address, f"{reply.row} {token}")

    def handle_request(self, request: ordercast.Message, is_own: bool) -> None:
        if self.connection.get_fencing_token(GROUP) is not None:
            self.donate_table(request)
        elif not self.is_synchronized:
            if is_own:
                replica_ids = {member.connection_id for member in self.list_replicas()}
                self.transfer = Transfer(str(request.position), replica_ids)
                self.next_request_time = monotonic() + TRANSFER_TIMEOUT
            self.send_text(REPLICA_GROUP, f"waiting {request.position} {self.table.update_count}")

    def recover_table(self, transfer: Transfer) -> None:
        """If every replica waits, as after a cold start or a loss of quorum, the one with the most updates continues.

        Processes that answer one request ran at the same time, so none of them is the restart of another.
        """
        counts, replica_ids = transfer.waiting_replicas, {member.connection_id for member in self.list_replicas()}
        if len(counts) >= self.replica_count and counts.keys() >= transfer.replica_ids | replica_ids:
            _, best_id = max((count, connection_id) for connection_id, count in counts.items())
            if (member := self.connection.member) is not None and member.connection_id == best_id:
                self.start_serving()

    def donate_table(self, request: ordercast.Message) -> None:
        """No update is applied meanwhile, so the rows are those at the request's position."""
        print("donating", len(self.table.rows), flush=True)
        rows = self.table.format_rows()
        while body := "\n".join(itertools.islice(rows, ROWS_PER_MESSAGE)):
            self.send_text(request.sender.direct_address, f"rows {request.position}\n{body}")
        self.send_text(GROUP, f"end {request.position} {request.sender.connection_id} {self.table.update_count}")

    def start_serving(self) -> None:
        print("synchronized", len(self.table.rows), flush=True)
        self.is_synchronized, self.transfer, self.next_request_time = True, None, None
        self.send_requests()

    def send_text(self, destination: str, text: str) -> None:
        self.connection.send(destination, text.encode(), timeout=None)


def run_replica(replica_count: str, socket_path: str | None = None) -> None:
    with ordercast.ReconnectingConnection(socket_path, receive_limit_bytes=64 << 20) as connection:
        replica = Replica(connection, int(replica_count))
        while True:
            try:
                replica.run_step()
            except (TimeoutError, ordercast.NotConnectedError):
                # A ConnectionLost event follows NotConnectedError.
                pass
            except (ordercast.SendDeniedError, ordercast.ReceiveBufferFullError, ValueError) as error:
                replica.schedule_retry(error)


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    run_replica(*sys.argv[1:])
