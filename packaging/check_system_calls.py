#!/usr/bin/env python3
"""Usage: check_system_calls.py EXECUTABLE

Runs a cluster under the system call filter of ordercast.service. The unit makes a denied call fail, which the daemon
can overlook. Here such a call ends the process with SIGSYS. Requires systemd-analyze and libseccomp.
"""

import ctypes
import functools
import os
import signal
import socket
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

UNIT_PATH = Path(__file__).parent / "debian/ordercast.service"
SCMP_ACT_KILL_PROCESS = ctypes.c_uint32(0x8000_0000)
SCMP_ACT_ALLOW = ctypes.c_uint32(0x7FFF_0000)
DAEMON_COUNT = 3
TIMEOUT_S = 120
# The daemon checks the pages of a request only beyond the first ones of its queue.
LARGE_MESSAGE = "x" * 500_000 + "\n"


def expand_name(name: str) -> set[str]:
    """Returns the system calls of a group such as `@default`, or else `name` itself."""
    if not name.startswith("@"):
        return {name}
    output = subprocess.check_output(["systemd-analyze", "syscall-filter", name], text=True)
    members = [line.strip() for line in output.splitlines()[1:]]
    return {call for member in members if member and not member.startswith("#") for call in expand_name(member)}


def list_allowed_calls() -> set[str]:
    allowed_calls: set[str] = set()
    for line in UNIT_PATH.read_text().splitlines():
        key, _, value = line.partition("=")
        if key == "SystemCallFilter":
            calls = {call for name in value.lstrip("~").split() for call in expand_name(name)}
            allowed_calls = allowed_calls - calls if value.startswith("~") else allowed_calls | calls
    return allowed_calls


def load_filter(allowed_calls: set[str]) -> None:
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(SCMP_ACT_KILL_PROCESS))
    for call in allowed_calls:
        # A negative number is a call of another architecture.
        if (number := library.seccomp_syscall_resolve_name(call.encode())) >= 0:
            library.seccomp_rule_add(context, SCMP_ACT_ALLOW, number, 0)
    if (result := library.seccomp_load(context)) != 0:
        raise OSError(-result, "seccomp_load failed")


def find_free_ports() -> list[int]:
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(DAEMON_COUNT)]
        for each in sockets:
            each.bind(("127.0.0.1", 0))
        return [each.getsockname()[1] for each in sockets]


def run_cluster(executable: Path, stack: ExitStack) -> None:
    """Uses name resolution, shared memory, the queries, a reload, a reformation and a stop."""
    load_unit_filter = functools.partial(load_filter, list_allowed_calls())

    def start_command(*arguments: str) -> "subprocess.Popen[str]":
        command = [str(executable), *arguments]
        process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, preexec_fn=load_unit_filter
        )
        stack.callback(process.kill)
        return process

    def run_command(*arguments: str, text: str = "") -> None:
        process = start_command(*arguments, "--socket", "d0.sock")
        process.communicate(text, TIMEOUT_S)
        statuses = [process.returncode, *(daemon.poll() for daemon in daemons)]
        if any(statuses):
            sys.exit(f"{arguments[0]} and the daemons have the statuses {statuses}; -{signal.SIGSYS} is a denied call")

    subprocess.run([executable, "keygen", "cluster.key"], check=True)
    hosts = [f'{{ name = "d{index}", address = "localhost:{port}" }}' for index, port in enumerate(find_free_ports())]
    Path("test.toml").write_text(
        f'key_file = "cluster.key"\nlog_level = "error"\nmetrics_address = "127.0.0.1:0"\nhosts = [{", ".join(hosts)}]'
    )
    daemons = [
        start_command("daemon", "--config", "test.toml", "--name", f"d{index}", "--socket", f"d{index}.sock")
        for index in range(DAEMON_COUNT)
    ]
    run_command("wait", "--daemons", str(DAEMON_COUNT))
    # Nothing reads this listener's output, so its daemon has a backlog at the stop.
    start_command("listen", "--socket", "d0.sock", "group")
    for arguments in (["status"], ["hosts"], ["clients", "--cluster"], ["groups", "--cluster"], ["reload"]):
        run_command(*arguments)
    run_command("send", "--safe", "group", text=LARGE_MESSAGE * 8)
    daemons[-1].send_signal(signal.SIGSTOP)
    run_command("send", "--safe", "group", text="during a pause\n")
    daemons[-1].send_signal(signal.SIGCONT)
    run_command("wait", "--daemons", str(DAEMON_COUNT))
    for daemon in daemons:
        daemon.terminate()
    if any(statuses := [daemon.wait(TIMEOUT_S) for daemon in daemons]):
        sys.exit(f"the daemons stopped with the statuses {statuses}; -{signal.SIGSYS} is a denied call")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    executable_path = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as exit_stack:
        os.chdir(directory)
        run_cluster(executable_path, exit_stack)
    print("the unit's filter allows every system call of the run")
