"""Starts daemons, and controls driver processes."""

import json
import os
import random
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

TIMEOUT = 60
# Below Linux's ephemeral range, so that the kernel does not assign the port of a stopped daemon to another socket.
PORTS = range(16384, 32768)
MOCK_GENERATION = 7


def wait_until(condition):
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + TIMEOUT
    while not (value := condition()):
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT} s"
        time.sleep(0.005)
    return value


def reserve_port(port_locks):
    """Returns a free UDP port, which other clusters skip until `port_locks` is closed, even while no daemon has it."""
    for port in random.sample(PORTS, len(PORTS)):
        with suppress(OSError), ExitStack() as stack, socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)).bind(f"\0ordercast-port-{port}")
            udp_socket.bind(("127.0.0.1", port))
            port_locks.push(stack.pop_all())
            return port
    raise OSError(f"no UDP port in {PORTS} is free")


class Cluster:
    """Daemons `d0`, `d1`, ... on free loopback ports."""

    def __init__(self, executable, directory, daemon_count, settings):
        self.executable = executable
        self.socket_paths = [str(directory / f"d{index}.sock") for index in range(daemon_count)]
        self.processes = []
        # By index, the environment of a daemon's next process. `None` selects that of this process.
        self.environments = {}
        self.port_locks = ExitStack()
        ports = [reserve_port(self.port_locks) for _ in range(daemon_count)]
        hosts = ", ".join(f'{{ name = "d{index}", address = "127.0.0.1:{port}" }}' for index, port in enumerate(ports))
        subprocess.run([executable, "keygen", directory / "cluster.key"], check=True)
        for index, socket_path in enumerate(self.socket_paths):
            config_path = directory / f"d{index}.toml"
            own_settings = f'name = "d{index}"\nsocket_path = {json.dumps(socket_path)}\nmetrics_address = "off"'
            config_path.write_text(f'{own_settings}\nkey_file = "cluster.key"\nhosts = [{hosts}]\n{settings}\n')
            self.processes.append(subprocess.Popen([executable, "daemon", "--config", config_path]))

    def wait_until_formed(self):
        for socket_path in self.socket_paths:
            command = [self.executable, "wait", "--socket", socket_path, "--daemons", str(len(self.processes))]
            subprocess.run(command, check=True)

    @contextmanager
    def pause_daemons(self, *indices):
        for index in indices:
            self.processes[index].send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.processes[index].pid, os.WSTOPPED)
        try:
            yield
        finally:
            for index in indices:
                self.processes[index].send_signal(signal.SIGCONT)

    def replace_settings(self, index, old_text, new_text):
        """Edits a daemon's configuration file, and requests a reload."""
        config_path = self.processes[index].args[-1]
        config_path.write_text(config_path.read_text().replace(old_text, new_text))
        self.processes[index].send_signal(signal.SIGHUP)

    def kill_daemon(self, index):
        self.processes[index].kill()
        self.processes[index].wait()

    def restart_daemon(self, index):
        self.kill_daemon(index)
        self.processes[index] = subprocess.Popen(self.processes[index].args, env=self.environments.get(index))

    def reboot_daemons(self, *indices):
        """Restarts the daemons together, without their fencing tokens."""
        for index in indices:
            self.kill_daemon(index)
            self.delete_token_file(index)
        for index in indices:
            self.restart_daemon(index)

    def delete_token_file(self, index):
        """Has the effect of a reboot on a daemon's fencing tokens, so a link on a disk remains."""
        Path(f"{self.socket_paths[index]}.tokens").resolve().unlink(missing_ok=True)

    def kill_daemons(self):
        for index in range(len(self.processes)):
            self.kill_daemon(index)
            self.delete_token_file(index)
        self.port_locks.close()


def read_frame(reader):
    return reader.read(int.from_bytes(reader.read(4), "little"))


def write_frame(stream, frame):
    stream.sendall(struct.pack("<I", len(frame)) + frame)


@contextmanager
def create_listener():
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server(f"{directory}/d.sock", family=socket.AF_UNIX) as listener,
    ):
        listener.settimeout(TIMEOUT)
        yield listener


@contextmanager
def accept_client(listener, connection_id, silence_timeout=TIMEOUT):
    """Completes the handshake as a mock daemon, and yields the socket and its reader."""
    with listener.accept()[0] as stream, stream.makefile("rb") as reader:
        stream.settimeout(TIMEOUT)
        capabilities = read_frame(reader)[-4:]
        limits = (2 << 20, 8 << 20, 1000 * silence_timeout)
        welcome = struct.pack("<BQIII4p4sQ", 0x20, connection_id, *limits, b"c@d", capabilities, MOCK_GENERATION)
        write_frame(stream, welcome)
        yield stream, reader


class ClientError(Exception):
    def __init__(self, reply):
        super().__init__(reply)
        self.name, self.reason, self.message = reply["error"], reply["reason"], reply["message"]


class Client:
    """One driver process."""

    def __init__(self, command):
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.member = None

    def run_command(self, command, **arguments):
        print(json.dumps({"command": command, **arguments}), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline())
        if "error" in reply:
            raise ClientError(reply)
        return reply["result"]

    def connect(
        self, socket_path, name=None, receive_own_messages=True, receive_limit_bytes=None, command="connect", **extra
    ):
        options = {
            "name": name,
            "receive_own_messages": receive_own_messages,
            "receive_limit_bytes": receive_limit_bytes,
        }
        self.member = self.run_command(command, socket_path=socket_path, **options, **extra)

    def send(self, groups, payload, service="agreed", timeout=TIMEOUT):
        return self.run_command("send", groups=groups, payload=payload.hex(), service=service, timeout=timeout)

    def flush(self, timeout=TIMEOUT):
        self.run_command("flush", timeout=timeout)

    def close(self, timeout=TIMEOUT):
        self.run_command("close", timeout=timeout)

    def receive(self, timeout=TIMEOUT):
        """Returns the next event, with a message's payload as bytes."""
        event = self.run_command("receive", timeout=timeout)
        return {**event, "payload": bytes.fromhex(event["payload"])} if event["type"] == "message" else event

    def receive_event(self):
        """Returns the next event that is not a suspension or resumption, which a busy machine can cause at any time."""
        while (event := self.receive()).get("cause") in ("suspended", "resumed"):
            pass
        return event

    def receive_payload(self):
        """Returns the payload of the next message, skipping views."""
        while (event := self.receive())["type"] != "message":
            pass
        return event["payload"]

    def receive_type(self, event_type):
        """Returns the next event of `event_type`, skipping the others."""
        while (event := self.receive())["type"] != event_type:
            pass
        return event

    def receive_until_error(self):
        """Returns the payloads of the remaining messages, and the error after them."""
        payloads = []
        try:
            while True:
                payloads.append(self.receive_payload())
        except ClientError as error:
            return payloads, error

    def join_group(self, group):
        """Joins `group` and returns the next event, which is normally the join view."""
        self.run_command("join", group=group)
        return self.receive_event()

    def get_member_names(self, group):
        members = self.run_command("get_members", group=group)
        return None if members is None else sorted(member["name"] for member in members)

    def kill_process(self):
        self.process.kill()
        self.process.wait()
        # A candidate's thread can have buffered a command since the kill.
        with suppress(BrokenPipeError):
            self.process.stdin.close()
        self.process.stdout.close()


class Candidate:
    """Joins an election on a reconnecting client, and receives in a thread until the client is killed."""

    def __init__(self, client, lease):
        self.client = client
        # The type, the token and the arrival time of each `elected` and `deposed` event.
        self.transitions = []
        client.run_command("join_election", name="dispatch", lease=lease)
        threading.Thread(target=self.record_transitions, daemon=True).start()

    def record_transitions(self):
        with suppress(ValueError, OSError):
            while True:
                if "token" in (event := self.client.receive(10 * TIMEOUT)):
                    self.transitions.append((event["type"], event["token"], time.monotonic()))

    def get_token(self):
        return next((token for kind, token, _ in self.transitions[-1:] if kind == "elected"), None)


class Replica:
    """A process of the dispatch table example, and the lines that it has printed."""

    def __init__(self, command):
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.lines = []
        threading.Thread(target=self.record_lines, daemon=True).start()

    def record_lines(self):
        with self.process.stdout as lines:
            for line in lines:
                self.lines.append(line.rstrip("\n").split(" ", 1))

    def list_values(self, keyword):
        return [value for first_word, value in self.lines if first_word == keyword]

    def is_leader(self):
        return len(self.list_values("elected")) > len(self.list_values("deposed"))

    def is_synchronized(self):
        return [word for word, _ in self.lines if word in ("synchronized", "disconnected:")][-1:] == ["synchronized"]

    def kill_process(self):
        self.process.kill()
        self.process.wait()
