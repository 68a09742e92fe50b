"""Runs the samples of the user manual as they are printed. test_recipes.py runs those of docs/recipes.md."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import ordercast
import pytest

from samples import REPOSITORY, SAMPLES
from support import TIMEOUT, wait_until

UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--net"]


def wait_for_text(process, text):
    wait_until(lambda: text in process.output.read_text() or process.poll() is not None)
    assert text in process.output.read_text()


def send_message(cluster, group, payload):
    with ordercast.connect(cluster.socket_paths[1]) as sender:
        sender.send(group, payload)


def test_every_sample_names_its_runner():
    paths = [REPOSITORY / ".ci/run", *Path(__file__).parent.glob("test_*.py")]
    names = re.findall(r"^(?:def )?(\w+)\(", "".join(path.read_text() for path in paths), re.MULTILINE)
    for sample in SAMPLES:
        # CI has no container engine or image registry for the blocks with `not_run`.
        if sample.language != "text":
            assert sample.runner_name in [*names, "not_run"], f"no test runs this block of {sample.page}: {sample.code}"


def test_readme(samples, start_sample):
    with tempfile.TemporaryDirectory() as directory:
        commands, program = (sample._replace(code=sample.code.replace("/tmp/demo", directory)) for sample in samples)
        cluster_line, listen_line, send_line = (commands._replace(code=line) for line in commands.code.splitlines())
        cluster = start_sample(cluster_line)
        wait_for_text(cluster, "ready")
        listener = start_sample(listen_line)
        wait_for_text(listener, "join")
        assert start_sample(send_line).wait(TIMEOUT) == 0
        wait_for_text(listener, "load 42 assigned")
        wait_for_text(start_sample(program), "load 42 cancelled")
        wait_for_text(listener, "load 42 cancelled")
        os.killpg(cluster.pid, signal.SIGINT)
        cluster.wait(TIMEOUT)


def test_rust_client(cluster, samples, start_sample):
    (program,) = samples
    wait_for_text(start_sample(program, cluster=cluster), f"dispatch@d0: {list(b'load 42 assigned')}")


def test_python_client(cluster, samples, start_sample):
    expected_texts = ["dispatch@d0 b'reassign load 41'", "b'to this connection only'", "b'truck 12 has arrived'"]
    for sample, expected_text in zip(samples, expected_texts, strict=True):
        process = start_sample(sample, cluster=cluster)
        assert process.wait(TIMEOUT) == 0
        assert expected_text in process.output.read_text()


def test_resuming_reader(cluster, samples, start_sample):
    (program,) = samples
    send_message(cluster, "depot/7", b"before the start")
    process = start_sample(program, cluster=cluster)
    wait_for_text(process, "True b'before the start'")
    cluster.kill_daemon(0)
    send_message(cluster, "truck/1", b"during the crash")
    cluster.restart_daemon(0)
    wait_for_text(process, "True b'during the crash'")
    assert len(process.output.read_text().splitlines()) == 2


@pytest.mark.parametrize(
    ("language", "leader_text"), [("python", "the leader of term"), ("rust", "fencing token Some(")]
)
def test_candidate(cluster, samples, start_sample, language, leader_text):
    (program,) = (sample for sample in samples if sample.language == language)
    process = start_sample(program, cluster=cluster)

    def is_leader():
        send_message(cluster, "depot/7", b"load 42 assigned")
        return leader_text in process.output.read_text()

    wait_until(is_leader)
    cluster.kill_daemon(0)
    wait_for_text(process, "unknown outcome")


def test_dispatch_table_commands(cluster, samples, start_sample, tmp_path):
    (tmp_path / "clients").symlink_to(REPOSITORY / "clients")
    start_commands, send_commands = samples
    output = start_sample(start_commands, cluster=cluster).output
    wait_until(lambda: output.read_text().count("synchronized") >= 3)
    assert start_sample(send_commands, cluster=cluster).wait(TIMEOUT) == 0
    wait_until(lambda: output.read_text().count("truck-7") >= 3)


def test_listen_output(cluster, samples, start_sample):
    """The sample has the events and keys of real output."""
    (sample,) = samples
    listener = start_sample(sample._replace(language="sh", code="ordercast listen --json depot/7"), cluster=cluster)
    wait_for_text(listener, "join")
    with ordercast.connect(cluster.socket_paths[0]) as sender:
        sender.send("depot/7", b"load 42 assigned")
    cluster.processes[0].terminate()
    assert listener.wait(TIMEOUT) == 1
    events = [json.loads(line) for line in listener.output.read_text().splitlines()]
    # A busy machine can suspend a daemon at any time.
    keys = [list(event) for event in events if event.get("cause") not in ("suspended", "resumed")]
    assert keys == [list(json.loads(line)) for line in sample.code.splitlines()]


def test_access_rules(start_cluster, samples):
    (rules,) = samples
    with ordercast.connect(start_cluster(1, rules.code).socket_paths[0]) as connection:
        connection.join("depot/7")
        assert isinstance(connection.receive(TIMEOUT), ordercast.View)
        connection.join("truck/1")
        is_dispatcher = os.geteuid() == 1001 or 2000 in [os.getegid(), *os.getgroups()]
        assert isinstance(connection.receive(TIMEOUT), ordercast.View if is_dispatcher else ordercast.JoinRefused)


@pytest.fixture
def start_namespace():
    """Returns a function that creates a network namespace, and returns its process id and the command that enters it.

    The namespaces share one user namespace, in which the caller is root.
    """
    if not shutil.which("ip") or subprocess.run([*UNSHARE_COMMAND, "true"], check=False).returncode != 0:
        pytest.skip("it needs iproute2 and user namespaces")
    processes = []

    def format_entry(process):
        return ["nsenter", f"--target={process.pid}", "--user", "--net", "--preserve-credentials"]

    def start_process():
        prefix = [*format_entry(processes[0]), "unshare", "--net"] if processes else UNSHARE_COMMAND
        command = [*prefix, "sh", "-ec", "ip link set lo up; echo; exec cat"]
        processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert processes[-1].stdout.readline(), "the namespace was not created"
        return processes[-1].pid, format_entry(processes[-1])

    yield start_process
    for process in processes:
        process.communicate()


def test_configuration_file(samples, start_namespace, start_sample, tmp_path):
    (file,) = samples
    (tmp_path / "ordercast.toml").write_text(file.code)
    commands = file._replace(language="sh", code="ordercast keygen cluster.key; ordercast check-config ordercast.toml")
    # In the namespace, the lookups of the host names reach no server.
    assert start_sample(commands, prefix=start_namespace()[1]).wait(TIMEOUT) == 0


def test_tutorial(samples, start_namespace, start_sample, tmp_path):
    configure, start_daemon, wait, reader, start_reader, send_1, kill_daemon, send_2, kill_reader, send_3 = samples
    _, switch = start_namespace()
    subprocess.run([*switch, "ip", "link", "add", "switch", "up", "type", "bridge"], check=True)
    prefixes = {}
    for host in 1, 2, 3:
        pid, entry = start_namespace()
        link = f"link add port{host} up master switch type veth peer name eth0 netns {pid}"
        address = f"address add 10.0.0.{host}/24 dev eth0\nlink set eth0 up"
        for prefix, commands in (switch, link), (entry, address):
            subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)
        (tmp_path / f"{host}").mkdir()
        # The hosts share a file system, so each needs its own socket.
        prefixes[host] = [*entry, "env", f"--chdir={host}", f"ORDERCAST_SOCKET={tmp_path}/{host}/s"]

    def run_on_host(host, sample):
        process = start_sample(sample, prefix=prefixes[host])
        assert process.wait(2 * TIMEOUT) == 0, sample.code
        return process.output

    run_on_host(1, configure)
    for host in 2, 3:
        shutil.copytree(tmp_path / "1", tmp_path / f"{host}", dirs_exist_ok=True)
    for host in prefixes:
        run_on_host(host, start_daemon)
    assert "10.0.0.2" in run_on_host(3, wait).read_text()
    (tmp_path / "2/reader.py").write_text(reader.code)
    output = run_on_host(2, start_reader)
    run_on_host(1, send_1)
    wait_until(lambda: output.read_text() == "load 1 assigned\n")
    run_on_host(2, kill_daemon)
    run_on_host(1, send_2)
    run_on_host(2, start_daemon)
    wait_until(lambda: output.read_text() == "load 1 assigned\nload 2 assigned\n")
    # The reader stores a message's cursor after printing it. Its next write is for that message or a later event.
    cursor_path = tmp_path / "2/cursor"
    write_time = cursor_path.stat().st_mtime_ns
    wait_until(lambda: cursor_path.stat().st_mtime_ns != write_time)
    run_on_host(2, kill_reader)
    run_on_host(1, send_3)
    output = run_on_host(2, start_reader)
    assert wait_until(lambda: re.match(".*\n", output.read_text()))[0] == "load 3 assigned\n"
    run_on_host(3, wait._replace(code="ordercast stop --cluster"))
