"""What only Python's `close` has: `with` blocks, other threads and tasks, and a call that cannot await."""

import asyncio
import contextlib

import pytest
from test_client import FLUSH, SEND, SEND_COST_BYTES, TIMEOUT, daemon, encode_credit, encode_message

import ordercast

__all__ = ["daemon"]


def read_until_flush(daemon):
    assert [daemon.read_frame()[4] for _ in range(2)] == [SEND, FLUSH]


def confirm_send(daemon, events=b""):
    read_until_flush(daemon)
    daemon.socket.sendall(events + encode_credit(SEND_COST_BYTES))


def crash_at_flush(daemon):
    read_until_flush(daemon)
    daemon.socket.close()


def run_blocking_block(daemon, script, error):
    with daemon.connect_client(receive_limit_bytes=1 << 16) as connection:
        connection.send("g", b"")
        daemon.executor.submit(script, daemon)
        if error is not None:
            raise error


def run_async_block(daemon, script, error):
    async def run_client():
        async with await daemon.connect_async_client(receive_limit_bytes=1 << 16) as connection:
            await connection.send("g", b"")
            daemon.executor.submit(script, daemon)
            if error is not None:
                raise error

    asyncio.run(run_client())


BLOCKS = pytest.mark.parametrize("run_block", [run_blocking_block, run_async_block])


@BLOCKS
def test_end_of_a_block_reads_past_the_receive_limit(daemon, run_block):
    run_block(daemon, lambda daemon: confirm_send(daemon, encode_message(1, payload=bytes(30_000)) * 100), None)


@BLOCKS
@pytest.mark.parametrize("error", [None, SystemExit(), SystemExit(0)])
def test_successful_end_of_a_block_raises_the_failure(daemon, run_block, error):
    with pytest.raises(ordercast.DaemonLostError):
        run_block(daemon, crash_at_flush, error)


@BLOCKS
@pytest.mark.parametrize("error", [KeyError(), SystemExit(3)])
def test_failure_does_not_replace_the_exception_that_leaves_a_block(daemon, run_block, error):
    with pytest.warns(RuntimeWarning, match="without a notice") as caught, pytest.raises(type(error)):
        run_block(daemon, crash_at_flush, error)
    assert caught[0].filename == __file__


@BLOCKS
@pytest.mark.parametrize("error", [KeyboardInterrupt(), asyncio.CancelledError()])
def test_interruption_of_a_block_disconnects_without_waiting(daemon, run_block, error):
    with pytest.raises(type(error)):
        run_block(daemon, lambda _: None, error)
    assert daemon.read_frame()[4] == SEND
    assert daemon.socket.recv(1) == b""


def test_other_threads_get_no_event_and_make_no_request_during_close(daemon):
    connection = daemon.connect_client()
    connection.send("g", b"")
    receiver, closer = daemon.executor.submit(connection.receive), daemon.executor.submit(connection.close)
    read_until_flush(daemon)
    with pytest.raises(ordercast.ClosedError):
        connection.send("g", b"")
    daemon.socket.sendall(encode_message(1) + encode_credit(SEND_COST_BYTES))
    closer.result(TIMEOUT)
    assert isinstance(receiver.exception(TIMEOUT), ordercast.ClosedError)


def test_second_close_raises_nothing(daemon):
    connection = daemon.connect_client()
    connection.send("g", b"")
    with pytest.raises(TimeoutError, match="timeout=0 s"):
        connection.close(0)
    connection.close()


@pytest.mark.parametrize("script", [confirm_send, crash_at_flush])
def test_close_without_await_waits_and_disconnects(daemon, script):
    async def run_client():
        connection = await daemon.connect_async_client()
        await connection.send("g", b"")
        receiver = asyncio.create_task(connection.receive())
        await asyncio.wait([receiver], timeout=0.01)
        result = daemon.executor.submit(script, daemon)
        with pytest.raises(ordercast.DaemonLostError) if script is crash_at_flush else contextlib.nullcontext():
            connection.close()
        result.result(TIMEOUT)
        with pytest.raises(ordercast.ClosedError):
            await receiver

    asyncio.run(run_client())


def test_other_tasks_run_during_aclose_and_its_cancellation_disconnects(daemon):
    async def run_client():
        connection = await daemon.connect_async_client()
        await connection.send("g", b"")
        closer = asyncio.create_task(connection.aclose(None))
        await asyncio.to_thread(read_until_flush, daemon)
        closer.cancel()
        await asyncio.wait([closer])
        assert daemon.socket.recv(1) == b""

    asyncio.run(run_client())
