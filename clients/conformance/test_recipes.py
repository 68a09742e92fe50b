"""Runs the programs of docs/recipes.md while they and their daemon crash."""

import json
import sqlite3
import subprocess
from contextlib import closing, suppress

import ordercast
import pytest

from support import TIMEOUT, wait_until


@pytest.fixture
def start_recipe(cluster, samples, start_sample):
    """Returns a function that starts one of the test's samples on the first daemon."""
    return lambda *arguments, sample_index=0: start_sample(samples[sample_index], *arguments, cluster=cluster)


def send_numbers(cluster, format_group, numbers):
    with ordercast.connect(cluster.socket_paths[1]) as sender:
        for number in numbers:
            sender.send(format_group(number), str(number).encode(), timeout=TIMEOUT)


def check_crashes(cluster, start_process, format_group, has_cursor, read_numbers):
    """Sends 20 messages in each phase: during a run, after the program's crash, and after its daemon's crash."""
    process = start_process()
    wait_until(has_cursor)
    send_numbers(cluster, format_group, range(20))
    wait_until(read_numbers)
    process.kill()
    process.wait()
    send_numbers(cluster, format_group, range(20, 40))
    start_process()
    wait_until(lambda: 20 in read_numbers())
    cluster.kill_daemon(0)
    send_numbers(cluster, format_group, range(40, 60))
    cluster.restart_daemon(0)
    wait_until(lambda: 59 in read_numbers())
    assert read_numbers() == list(range(60))


def test_service_applies_each_update_once(cluster, start_recipe, tmp_path):
    def query_rows(query):
        with suppress(sqlite3.OperationalError), closing(sqlite3.connect(tmp_path / "depot.db")) as database:
            return database.execute(query).fetchall()
        return []

    def has_joined():
        command = [cluster.executable, "groups", "--socket", cluster.socket_paths[0], "--interval", "1ms"]
        return b"depot/7" in subprocess.check_output(command) and query_rows("SELECT * FROM progress")

    check_crashes(
        cluster,
        start_recipe,
        lambda _: "depot/7",
        has_joined,
        lambda: [int(payload) for (payload,) in query_rows("SELECT payload FROM updates ORDER BY rowid")],
    )


def test_audit_log_has_each_message_once(cluster, start_recipe, tmp_path):
    def read_events(event_type):
        lines = (tmp_path / "audit.jsonl").read_text().split("\n")[:-1] if (tmp_path / "audit.jsonl").exists() else []
        return [event for event in map(json.loads, lines) if event["type"] == event_type]

    check_crashes(
        cluster,
        start_recipe,
        lambda number: f"truck/{number}",
        lambda: read_events("subscribed"),
        lambda: [int(event["payload"]) for event in read_events("message")],
    )


def test_dashboard_first_draws_the_latest_state(cluster, start_recipe):
    send_numbers(cluster, lambda number: f"truck/{number % 2}", range(10))
    output = start_recipe().output
    assert wait_until(lambda: output.read_text().split("\n")[:-1])[0] == "[('truck/0', b'8'), ('truck/1', b'9')]"
    send_numbers(cluster, lambda _: "truck/0", [10])
    wait_until(lambda: "[('truck/0', b'10'), ('truck/1', b'9')]" in output.read_text())


def test_pool_has_one_result_for_each_job(cluster, start_recipe):
    workers = [start_recipe(str(index), "3") for index in range(3)]
    wait_until(lambda: all(worker.output.read_text() for worker in workers))
    with ordercast.connect(cluster.socket_paths[2]) as collector:
        collector.join("results")
        collector.receive(TIMEOUT)
        send_numbers(cluster, lambda number: f"jobs/{number % 10}", range(100))
        cluster.kill_daemon(0)
        send_numbers(cluster, lambda number: f"jobs/{number % 10}", range(100, 200))
        cluster.restart_daemon(0)
        messages = (event for event in iter(lambda: collector.receive(TIMEOUT), None) if hasattr(event, "payload"))
        results = [int(next(messages).payload) for _ in range(200)]
    assert sorted(results, key=lambda number: number % 10) == [
        key + step for key in range(10) for step in range(0, 200, 10)
    ]


def test_request_gets_its_reply(cluster, start_recipe):
    server = start_recipe()
    wait_until(server.output.read_text)
    cluster.kill_daemon(0)
    client = start_recipe(sample_index=1)
    cluster.restart_daemon(0)
    assert client.wait(TIMEOUT) == 0
    assert client.output.read_text() == "42\n"
