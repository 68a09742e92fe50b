"""Starts daemons, and controls driver processes."""

import json
import os
import signal
import socket
import subprocess
from contextlib import ExitStack, contextmanager

TIMEOUT = 60


class Cluster:
    """Daemons `d0`, `d1`, ... on free loopback ports."""

    def __init__(self, executable, directory, daemon_count, settings):
        self.executable = executable
        self.socket_paths = [str(directory / f"d{index}.sock") for index in range(daemon_count)]
        self.processes = []
        with ExitStack() as stack:
            sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(daemon_count)]
            for udp_socket in sockets:
                udp_socket.bind(("127.0.0.1", 0))
            ports = [udp_socket.getsockname()[1] for udp_socket in sockets]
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

    def kill_daemons(self):
        for process in self.processes:
            process.kill()
            process.wait()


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

    def connect(self, socket_path, name=None, receive_own_messages=True, receive_limit_bytes=None):
        options = {
            "name": name,
            "receive_own_messages": receive_own_messages,
            "receive_limit_bytes": receive_limit_bytes,
        }
        self.member = self.run_command("connect", socket_path=socket_path, **options)

    def send(self, groups, payload, service="agreed", timeout=TIMEOUT):
        self.run_command("send", groups=groups, payload=payload.hex(), service=service, timeout=timeout)

    def flush(self, timeout=TIMEOUT):
        self.run_command("flush", timeout=timeout)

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
        self.process.stdin.close()
        self.process.stdout.close()
