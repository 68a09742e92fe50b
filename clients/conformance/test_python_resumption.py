"""The option `resume` in Python, with concurrent and interrupted calls."""

import asyncio
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import ordercast
import pytest
from ordercast._elections import Elections

from support import TIMEOUT

SENDER_COUNT, MESSAGE_COUNT = 3, 400
EXPECTED_INDICES = {sender: list(range(MESSAGE_COUNT)) for sender in range(SENDER_COUNT)}


def group_by_sender(payloads):
    pairs = [tuple(map(int, payload.split()[:2])) for payload in payloads]
    return {sender: [index for other, index in pairs if other == sender] for sender in range(SENDER_COUNT)}


def format_payload(sender, index):
    """Some messages exceed the socket's buffer, so that a crash finds them partly written."""
    return b"%d %d " % (sender, index) + bytes(300_000 if index % 100 == 50 else 0)


def receive_payload(connection):
    while type(event := connection.receive(TIMEOUT)) is not ordercast.Message:
        assert not isinstance(event, ordercast.HistoryUnavailable | ordercast.OutcomeUnknown), event
    return event.payload


def test_threads_send_and_receive_each_message_once_through_a_crash(start_cluster):
    cluster = start_cluster(3)
    with (
        ordercast.ReconnectingConnection(cluster.socket_paths[0], resume=True) as connection,
        ThreadPoolExecutor() as pool,
    ):
        connection.join("g")
        has_restarted = threading.Event()

        def send_messages(sender):
            for index in range(MESSAGE_COUNT):
                connection.send("g", format_payload(sender, index), timeout=TIMEOUT)
                assert index < MESSAGE_COUNT - 2 or has_restarted.wait(TIMEOUT)
            connection.flush(TIMEOUT)

        senders = [pool.submit(send_messages, sender) for sender in range(SENDER_COUNT)]
        payloads = [receive_payload(connection)]
        cluster.restart_daemon(0)
        has_restarted.set()
        payloads += [receive_payload(connection) for _ in range(SENDER_COUNT * MESSAGE_COUNT - 1)]
        assert [sender.result(TIMEOUT) for sender in senders] == [None] * SENDER_COUNT
    assert group_by_sender(payloads) == EXPECTED_INDICES


def test_tasks_that_only_send_keep_their_order_through_a_crash(start_cluster):
    cluster = start_cluster(3)

    async def send_messages(connection, sender):
        for index in range(MESSAGE_COUNT):
            await connection.send("g", format_payload(sender, index), timeout=TIMEOUT)
            if (sender, index) == (0, MESSAGE_COUNT // 2):
                cluster.restart_daemon(0)

    async def run_senders():
        async with ordercast.AsyncReconnectingConnection(cluster.socket_paths[0], resume=True) as connection:
            await asyncio.gather(*(send_messages(connection, sender) for sender in range(SENDER_COUNT)))
            await connection.flush(TIMEOUT)

    with ordercast.connect(cluster.socket_paths[1], receive_limit_bytes=32 << 20) as observer:
        observer.join("g")
        observer.receive(TIMEOUT)
        asyncio.run(run_senders())
        observer.send("g", b"end")
        assert group_by_sender(iter(lambda: receive_payload(observer), b"end")) == EXPECTED_INDICES


def test_message_that_an_interrupt_has_dropped_is_replayed(start_cluster, monkeypatch):
    def raise_interrupt(self, event, *arguments):
        if type(event) is ordercast.Message:
            raise KeyboardInterrupt

    with ordercast.ReconnectingConnection(start_cluster().socket_paths[0], resume=True) as connection:
        connection.join("g")
        for payload in (b"1", b"2"):
            connection.send("g", payload, timeout=TIMEOUT)
        # The library calls this after it has taken an event, and before it returns it.
        monkeypatch.setattr(Elections, "handle_event", raise_interrupt)
        with pytest.raises(KeyboardInterrupt):
            receive_payload(connection)
        monkeypatch.undo()
        assert [receive_payload(connection) for _ in range(2)] == [b"1", b"2"]


def test_send_without_a_daemon_is_refused_after_the_connect_timeout(tmp_path):
    with ordercast.ReconnectingConnection(tmp_path / "absent.sock", resume=True, timeout=0.05) as connection:
        with pytest.raises(ordercast.RefusedError, match="RECONNECTING"):
            connection.send("g", b"")
        connection.flush(0)
        assert isinstance(connection.receive(0), ordercast.ConnectFailed)


def test_message_is_an_immutable_tuple_of_five_fields_whose_copy_keeps_the_cursor(start_cluster):
    with ordercast.connect(start_cluster().socket_paths[0]) as connection:
        connection.join("g")
        connection.send("g", b"x")
        view, message = connection.receive(TIMEOUT), connection.receive(TIMEOUT)
    position, _, _, _, _ = message
    assert pickle.loads(pickle.dumps(message)).cursor == (view.generation, position)
    with pytest.raises(AttributeError):
        message.generation = 0
