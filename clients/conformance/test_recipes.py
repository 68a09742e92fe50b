"""Runs the programs of docs/recipes.md through crashes, refusals, gaps and damaged files."""

import fcntl
import json
import signal
import sqlite3
import subprocess
from contextlib import closing, suppress
from functools import partial

import ordercast
import pytest

from samples import list_samples
from support import TIMEOUT, wait_until

(SERVICE,) = list_samples("test_service_applies_each_update_once")
(AUDIT_LOG,) = list_samples("test_audit_log_has_each_message_once")
(DASHBOARD,) = list_samples("test_dashboard_first_draws_the_latest_state")
(WORKER,) = list_samples("test_pool_has_one_result_for_each_job")
SERVER, REQUESTER = list_samples("test_request_gets_its_reply")
(RESUMING_READER,) = list_samples("test_resuming_reader")
(TUTORIAL_READER,) = (sample for sample in list_samples("test_tutorial") if sample.language == "python")

# The libraries' default.
RECEIVE_LIMIT_BYTES = 8 << 20
BACKLOG_PAYLOAD_BYTES = 1000
BACKLOG_NUMBERS = range(3 * RECEIVE_LIMIT_BYTES // BACKLOG_PAYLOAD_BYTES + 1)
DENY_JOINS = '[[access]]\njoin = ["unused/"]\nsend = [""]'


@pytest.fixture
def start_recipe(cluster, samples, start_sample):
    """Returns a function that starts one of the test's samples on the first daemon."""
    return lambda *arguments, sample_index=0: start_sample(samples[sample_index], *arguments, cluster=cluster)


def send_numbers(cluster, format_group, numbers, payload_bytes=0):
    with ordercast.connect(cluster.socket_paths[1]) as sender:
        for number in numbers:
            sender.send(format_group(number), str(number).encode().ljust(payload_bytes), timeout=TIMEOUT)


def send_backlog(cluster, group):
    send_numbers(cluster, lambda _: group, BACKLOG_NUMBERS, BACKLOG_PAYLOAD_BYTES)


def stop_process(process):
    process.kill()
    process.wait()


def replace_code(sample, old_text, new_text):
    assert old_text in sample.code
    return sample._replace(code=sample.code.replace(old_text, new_text))


def start_new_generation(cluster):
    cluster.reboot_daemons(0, 1, 2)
    cluster.wait_until_formed()


def query_rows(directory, query):
    with suppress(sqlite3.OperationalError), closing(sqlite3.connect(directory / "depot.db")) as database, database:
        return database.execute(query).fetchall()
    return []


def read_updates(directory):
    return [int(payload) for (payload,) in query_rows(directory, "SELECT payload FROM updates ORDER BY rowid")]


def read_events(directory, event_type, file_name="audit.jsonl"):
    lines = (directory / file_name).read_text().split("\n")[:-1] if (directory / file_name).exists() else []
    return [event for event in map(json.loads, lines) if event["type"] == event_type]


def read_logged_numbers(directory, file_name="audit.jsonl"):
    return [int(event["payload"]) for event in read_events(directory, "message", file_name)]


def check_crashes(cluster, start_process, format_group, has_cursor, read_numbers):
    """Sends 20 messages in each phase: during a run, after the program's crash, and after its daemon's crash."""
    process = start_process()
    wait_until(has_cursor)
    send_numbers(cluster, format_group, range(20))
    wait_until(read_numbers)
    stop_process(process)
    send_numbers(cluster, format_group, range(20, 40))
    start_process()
    wait_until(lambda: 20 in read_numbers())
    cluster.kill_daemon(0)
    send_numbers(cluster, format_group, range(40, 60))
    cluster.restart_daemon(0)
    wait_until(lambda: 59 in read_numbers())
    assert read_numbers() == list(range(60))


def test_service_applies_each_update_once(cluster, start_recipe, tmp_path):
    def has_joined():
        command = [cluster.executable, "groups", "--socket", cluster.socket_paths[0], "--interval", "1ms"]
        return b"depot/7" in subprocess.check_output(command) and query_rows(tmp_path, "SELECT * FROM progress")

    check_crashes(cluster, start_recipe, lambda _: "depot/7", has_joined, partial(read_updates, tmp_path))


def test_audit_log_has_each_message_once(cluster, start_recipe, tmp_path):
    check_crashes(
        cluster,
        start_recipe,
        lambda number: f"truck/{number}",
        lambda: read_events(tmp_path, "subscribed"),
        partial(read_logged_numbers, tmp_path),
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


@pytest.mark.parametrize(
    "sample",
    [SERVICE, AUDIT_LOG, DASHBOARD, WORKER, SERVER, REQUESTER, RESUMING_READER, TUTORIAL_READER],
    ids=["service", "audit_log", "dashboard", "worker", "server", "requester", "resuming_reader", "tutorial_reader"],
)
def test_refusal_ends_the_program(start_cluster, start_sample, sample, capfd):
    assert start_sample(sample, "0", "1", cluster=start_cluster(1, DENY_JOINS)).wait(TIMEOUT) == 1
    errors = capfd.readouterr().err
    assert "cannot join" in errors or "cannot subscribe" in errors


def test_service_replays_the_updates_of_a_refused_start(start_cluster, start_sample, tmp_path):
    """Bug 3103."""
    cluster = start_cluster(3, DENY_JOINS.replace("unused/", "depot/"))

    def replace_rule(old_prefix, new_prefix):
        cluster.replace_settings(0, old_prefix, new_prefix)
        subprocess.run([cluster.executable, "reload", "--socket", cluster.socket_paths[0]], check=True)

    service = start_sample(SERVICE, cluster=cluster)
    wait_until(lambda: query_rows(tmp_path, "SELECT * FROM progress"))
    stop_process(service)
    replace_rule("depot/", "unused/")
    send_numbers(cluster, lambda _: "depot/7", [0])
    assert start_sample(SERVICE, cluster=cluster).wait(TIMEOUT) == 1
    replace_rule("unused/", "depot/")
    start_sample(SERVICE, cluster=cluster)
    assert wait_until(partial(read_updates, tmp_path)) == [0]


def test_service_continues_after_a_gap_once_its_cursor_is_deleted(cluster, start_sample, tmp_path, capfd):
    service = start_sample(SERVICE, cluster=cluster)
    wait_until(lambda: query_rows(tmp_path, "SELECT * FROM progress"))
    start_new_generation(cluster)
    assert service.wait(TIMEOUT) == 1
    assert start_sample(SERVICE, cluster=cluster).wait(TIMEOUT) == 1
    assert capfd.readouterr().err.count("updates are missing (OTHER_GENERATION)") == 2
    query_rows(tmp_path, "DELETE FROM progress")
    start_sample(SERVICE, cluster=cluster)
    wait_until(lambda: query_rows(tmp_path, "SELECT * FROM progress"))
    send_numbers(cluster, lambda _: "depot/7", [0])
    assert wait_until(partial(read_updates, tmp_path)) == [0]


def test_service_replays_three_receive_limits(cluster, start_sample, tmp_path):
    service = start_sample(SERVICE, cluster=cluster)
    wait_until(lambda: query_rows(tmp_path, "SELECT * FROM progress"))
    stop_process(service)
    # The messages are large, because the service synchronizes its database after each.
    send_numbers(cluster, lambda _: "depot/7", range(48), RECEIVE_LIMIT_BYTES // 16)
    start_sample(SERVICE, cluster=cluster)
    wait_until(lambda: query_rows(tmp_path, "SELECT rowid FROM updates WHERE rowid = 48"))
    assert read_updates(tmp_path) == list(range(48))


@pytest.fixture
def audit_path(cluster, start_sample, tmp_path):
    """The log of a process that has ended directly after the messages 0 and 1."""
    process = start_sample(AUDIT_LOG, cluster=cluster)
    wait_until(lambda: read_events(tmp_path, "subscribed"))
    send_numbers(cluster, lambda _: "truck/1", [0, 1])
    wait_until(lambda: 1 in read_logged_numbers(tmp_path))
    stop_process(process)
    path = tmp_path / "audit.jsonl"
    text = path.read_text()
    path.write_text(text[: text.index("\n", text.index('"payload":"1"')) + 1])
    return path


@pytest.mark.parametrize("missing_bytes", [1, 10, 60], ids=["newline", "after_cursor", "before_cursor"])
def test_audit_log_replaces_a_partial_last_line(cluster, start_sample, audit_path, tmp_path, missing_bytes):
    """Bug 3104."""
    audit_path.write_bytes(audit_path.read_bytes()[:-missing_bytes])
    send_numbers(cluster, lambda _: "truck/1", [2])
    process = start_sample(AUDIT_LOG, cluster=cluster)
    wait_until(lambda: 2 in read_logged_numbers(tmp_path) or process.poll() is not None)
    assert read_logged_numbers(tmp_path) == [0, 1, 2]


@pytest.mark.parametrize("missing_bytes", [0, 10])
def test_audit_log_continues_after_a_rotation(cluster, start_sample, audit_path, tmp_path, missing_bytes):
    (tmp_path / "audit.jsonl.1").write_bytes(audit_path.read_bytes()[: -missing_bytes or None])
    audit_path.write_text("")
    send_numbers(cluster, lambda _: "truck/1", [2])
    start_sample(AUDIT_LOG, cluster=cluster)
    wait_until(lambda: read_events(tmp_path, "subscribed"))
    send_numbers(cluster, lambda _: "truck/1", [3])
    wait_until(lambda: 3 in read_logged_numbers(tmp_path))
    assert read_logged_numbers(tmp_path, "audit.jsonl.1") + read_logged_numbers(tmp_path) == [0, 1, 2, 3]


def test_audit_log_fails_if_its_cursor_is_in_another_rotated_file(cluster, start_sample, audit_path, capfd):
    audit_path.rename(f"{audit_path}.1.gz")
    assert start_sample(AUDIT_LOG, cluster=cluster).wait(TIMEOUT) == 1
    assert "have no cursor" in capfd.readouterr().err


def test_audit_log_waits_for_its_previous_process(cluster, start_sample, tmp_path):
    previous_process = start_sample(AUDIT_LOG, cluster=cluster)
    wait_until(lambda: read_events(tmp_path, "subscribed"))
    with (tmp_path / "audit.lock").open() as lock_file, pytest.raises(BlockingIOError):
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    start_sample(AUDIT_LOG, cluster=cluster)
    send_numbers(cluster, lambda _: "truck/1", range(20))
    wait_until(lambda: 19 in read_logged_numbers(tmp_path))
    previous_process.terminate()
    assert previous_process.wait(TIMEOUT) == -signal.SIGTERM
    send_numbers(cluster, lambda _: "truck/1", [20])
    wait_until(lambda: 20 in read_logged_numbers(tmp_path))
    assert read_logged_numbers(tmp_path) == list(range(21))


@pytest.mark.usefixtures("audit_path")
def test_audit_log_records_a_gap_and_continues_with_the_oldest_message(cluster, start_sample, tmp_path):
    start_new_generation(cluster)
    send_numbers(cluster, lambda _: "truck/1", [2])
    assert start_sample(AUDIT_LOG, cluster=cluster).wait(TIMEOUT) == 1
    process = start_sample(AUDIT_LOG, cluster=cluster)
    wait_until(lambda: 2 in read_logged_numbers(tmp_path) or process.poll() is not None)
    assert read_logged_numbers(tmp_path) == [0, 1, 2]
    assert [event["reason"] for event in read_events(tmp_path, "history_unavailable")] == ["other_generation"]


def test_audit_log_replays_three_receive_limits(cluster, start_sample, audit_path, tmp_path):
    send_backlog(cluster, "truck/1")
    start_sample(replace_code(AUDIT_LOG, "listen", f"listen --receive-limit {RECEIVE_LIMIT_BYTES}"), cluster=cluster)
    wait_until(lambda: f'"payload":"{BACKLOG_NUMBERS[-1]} '.encode() in audit_path.read_bytes())
    wait_until(lambda: BACKLOG_NUMBERS[-1] in read_logged_numbers(tmp_path))
    assert read_logged_numbers(tmp_path) == [0, 1, *BACKLOG_NUMBERS]


def test_dashboard_replays_three_receive_limits(cluster, start_sample):
    send_backlog(cluster, "truck/1")
    output = start_sample(DASHBOARD, cluster=cluster).output
    first_line = wait_until(lambda: output.read_text().split("\n")[:-1])[0]
    assert first_line.startswith(f"[('truck/1', b'{BACKLOG_NUMBERS[-1]} ")


def test_dashboard_draws_nothing_between_a_lost_connection_and_the_end_of_its_replay(cluster, start_sample):
    send_numbers(cluster, lambda _: "truck/0", [0])
    sample = replace_code(DASHBOARD, "match event:", "match print(type(event).__name__) or event:")
    output = start_sample(sample, cluster=cluster).output
    wait_until(lambda: "b'0'" in output.read_text())
    cluster.kill_daemon(0)
    send_numbers(cluster, lambda _: "truck/0", [1])
    cluster.restart_daemon(0)
    wait_until(lambda: "b'1'" in output.read_text())
    assert "b'0'" not in output.read_text().split("ConnectionLost", 1)[1]


def test_dashboard_draws_the_history_of_a_new_generation(cluster, start_sample):
    send_numbers(cluster, lambda _: "truck/0", [0])
    dashboard = start_sample(DASHBOARD, cluster=cluster)
    wait_until(lambda: "b'0'" in dashboard.output.read_text())
    dashboard.send_signal(signal.SIGSTOP)
    start_new_generation(cluster)
    send_numbers(cluster, lambda _: "truck/1", [1])
    dashboard.send_signal(signal.SIGCONT)
    wait_until(lambda: "[('truck/1', b'1')]" in dashboard.output.read_text())


def test_gap_ends_the_worker_but_not_the_server(cluster, start_sample, capfd):
    worker, server = start_sample(WORKER, "0", "1", cluster=cluster), start_sample(SERVER, cluster=cluster)
    wait_until(lambda: worker.output.read_text() and server.output.read_text())
    # A result shows that the worker has a cursor, which `Subscribed` is not.
    with ordercast.connect(cluster.socket_paths[2]) as collector:
        collector.join("results")
        collector.send("jobs/1", b"0")
        while not isinstance(collector.receive(TIMEOUT), ordercast.Message):
            pass
    start_new_generation(cluster)
    assert worker.wait(TIMEOUT) == 1
    assert "jobs or results can be missing" in capfd.readouterr().err
    wait_until(lambda: "can be missing" in server.output.read_text() and server.output.read_text().endswith("ready\n"))
    requester = start_sample(REQUESTER, cluster=cluster)
    assert requester.wait(TIMEOUT) == 0
    assert requester.output.read_text() == "42\n"


@pytest.mark.parametrize("sample", [WORKER, SERVER], ids=["worker", "server"])
def test_each_message_of_three_receive_limits_gets_its_answer(cluster, start_sample, sample):
    process = start_sample(sample, "0", "1", cluster=cluster)
    listener = start_sample(
        AUDIT_LOG._replace(code="exec ordercast listen --socket $0 results"), cluster.socket_paths[2]
    )
    wait_until(lambda: process.output.read_text() and listener.output.read_text())

    def send_requests(numbers):
        with ordercast.connect(cluster.socket_paths[1]) as sender:
            for number in numbers:
                request = json.dumps({"reply_to": "results", "kilometers": number}).ljust(BACKLOG_PAYLOAD_BYTES)
                sender.send(["jobs/1", "prices"], request.encode(), timeout=TIMEOUT)

    def count_answers():
        return listener.output.read_bytes().count(b"\tagreed\t")

    send_requests([0])
    wait_until(count_answers)
    cluster.kill_daemon(0)
    send_requests(BACKLOG_NUMBERS[1:])
    cluster.restart_daemon(0)
    wait_until(lambda: count_answers() >= len(BACKLOG_NUMBERS) or process.poll() is not None)
    assert count_answers() == len(BACKLOG_NUMBERS)


def test_request_without_a_server_times_out(start_cluster, start_sample, capfd):
    """Bugs 3100 and 2609. The shorter timeout still exceeds the interval of `Progress`."""
    assert start_sample(replace_code(REQUESTER, "30", "5"), cluster=start_cluster()).wait(TIMEOUT) == 1
    assert "TimeoutError" in capfd.readouterr().err
