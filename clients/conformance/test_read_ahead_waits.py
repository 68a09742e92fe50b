"""The reconnection and the read-ahead behind a backlog neither block a reader nor make it look paused."""

import asyncio
import time

import ordercast
import pytest

from support import TIMEOUT
from test_early_reconnection import RECEIVE_INTERVAL
from test_reconnection_behind_backlog import (
    JOB_DURATION,
    REPLAYED_PAYLOADS,
    list_payloads,
    open_reader,
    receive_after_crash,
    receive_slowly,
    restart_first_daemon,
)
from test_resumption import send_messages

pytestmark = pytest.mark.requires("resumption")

HANDSHAKE_WAIT_TIMEOUT = 0.1
BACKLOG_COUNT = 8


def test_overdue_receive_does_not_wait_for_an_earlier_attempt(cluster, connect_client):
    """Bug 4972. That wait would last for its whole timeout in every receive, so one shorter receive suffices."""
    client, payloads = open_reader(cluster, connect_client, BACKLOG_COUNT)
    restart_first_daemon(cluster, [])
    with cluster.pause_daemons(0):
        time.sleep(JOB_DURATION)
        client.receive()
        for _ in payloads[1:]:
            time.sleep(JOB_DURATION)
            start_time = time.monotonic()
            client.receive()
            if time.monotonic() - start_time < HANDSHAKE_WAIT_TIMEOUT:
                return
    pytest.fail(f"each receive has taken at least {HANDSHAKE_WAIT_TIMEOUT} s")


def test_live_events_are_read_while_the_reader_receives_its_backlog(cluster, connect_client):
    """Bug 4970. Only events that were read ahead outlast a crash. A busy machine needs one of the longer rounds."""
    for duration in (2, 4, 8, 16):
        event_count = round(duration / RECEIVE_INTERVAL)
        client, payloads = open_reader(cluster, connect_client, 2 * event_count + 1)
        restart_first_daemon(cluster, [])
        events = receive_slowly(client, event_count)
        send_messages(cluster.socket_paths[1], [(["g"], payload) for payload in REPLAYED_PAYLOADS])
        events += receive_slowly(client, event_count)
        events += receive_after_crash(cluster, client)
        if list_payloads(events) == [*payloads, *REPLAYED_PAYLOADS]:
            return
        client.kill_process()
        restart_first_daemon(cluster, [])
    pytest.fail("no round has read all live messages ahead")


async def open_async_reader(cluster, backlog_count):
    reader = ordercast.AsyncReconnectingConnection(cluster.socket_paths[0], resume=True)
    await reader.join("g")
    await reader.send("g", b"subscribed", timeout=TIMEOUT)
    while type(await reader.receive(TIMEOUT)) is not ordercast.Message:
        pass
    send_messages(cluster.socket_paths[0], [(["g"], b"backlog")] * backlog_count)
    return reader


async def is_receive_suspended(reader):
    """Returns whether other tasks run during a receive, besides the one iteration that any receive can yield."""
    task = asyncio.create_task(reader.receive(TIMEOUT))
    for _ in range(2):
        await asyncio.sleep(0)
    is_suspended = not task.done()
    assert type(await task) in (ordercast.Message, ordercast.Progress, ordercast.View)
    return is_suspended


def test_asyncio_runs_other_tasks_during_the_wait_for_a_handshake(cluster):
    """Bug 4972."""

    async def run_reader():
        async with await open_async_reader(cluster, BACKLOG_COUNT) as reader:
            restart_first_daemon(cluster, [])
            with cluster.pause_daemons(0):
                await asyncio.sleep(JOB_DURATION)
                assert await is_receive_suspended(reader)

    asyncio.run(run_reader())


def test_asyncio_runs_other_tasks_during_a_read_ahead(cluster, monkeypatch):
    """Bug 4973. With steps of one event, any two available events suspend the receive."""
    monkeypatch.setattr("ordercast._resumer._MAX_STEP_DURATION", 0, raising=False)

    async def run_reader():
        backlog_count = 200
        async with await open_async_reader(cluster, backlog_count) as reader:
            first_member = reader.member
            restart_first_daemon(cluster, [b"missed"] * 100)
            for _ in range(backlog_count):
                was_connected = reader.member is not None and reader.member != first_member
                if await is_receive_suspended(reader) and was_connected:
                    return
                await asyncio.sleep(RECEIVE_INTERVAL)
        pytest.fail("no receive of the backlog was suspended")

    asyncio.run(run_reader())
