"""Tasks that share one Python connection to a real daemon."""

import asyncio

import ordercast
import pytest

from support import TIMEOUT


def test_refused_join_of_another_task_does_not_complete_a_flush(start_cluster):
    cluster = start_cluster(2, "removal_timeout_ms = 120000\n[limits]\nmax_membership_count = 1")

    async def run_tasks():
        async with await ordercast.connect_async(cluster.socket_paths[0]) as connection:
            await connection.join("g")
            assert isinstance(await connection.receive(timeout=TIMEOUT), ordercast.View)
            # One of two daemons has no quorum, so the send stays unordered.
            with cluster.pause_daemons(1):
                await connection.send("g", b"1", service=ordercast.Service.SAFE)
                flush_task = asyncio.create_task(connection.flush(timeout=TIMEOUT))
                await asyncio.sleep(0)
                # The join costs more than the send.
                await connection.join("depot/7")
                while not isinstance(await connection.receive(timeout=TIMEOUT), ordercast.JoinRefused):
                    pass
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(asyncio.shield(flush_task), 0.3)
            await flush_task

    asyncio.run(run_tasks())
