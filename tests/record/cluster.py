"""Network namespaces, daemon processes and recorder processes.

Each daemon has its own namespace and one veth link to a router namespace, which holds all nftables rules.
No device, address or rule is created in the namespace of the caller.
"""

import json
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

GROUP_COUNT = 64
CANDIDATE_COUNT = 12
TOOL_DIRECTORY = Path(__file__).resolve().parent
# The parent-death signal follows the thread that forked, so one thread starts all processes.
PROCESS_STARTER = ThreadPoolExecutor(1)


def get_time_us():
    return time.monotonic_ns() // 1000


def run_command(*arguments, input_text=None):
    result = subprocess.run(arguments, input=input_text, text=True, capture_output=True, timeout=60)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(arguments)} exited with {result.returncode}: {result.stderr.strip()}")


def start_process(arguments, log_path, environment=None):
    with open(log_path, "a") as log:
        command = ["setpriv", "--pdeathsig", "KILL", *map(str, arguments)]
        options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "env": environment}
        return PROCESS_STARTER.submit(subprocess.Popen, command, start_new_session=True, **options).result()


def wait_until(condition, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


class Cluster:
    def __init__(
        self, binary, directory, daemon_count, ring_size, is_gso_preserved, link_delay_us, replica_count, domain_count
    ):
        self.replica_count, self.domain_count = replica_count, domain_count
        self.timeout_settings = {}
        self.additional_settings, self.binaries = [], [binary]
        self.binary, self.directory, self.ring_size = binary, directory, ring_size
        self.is_gso_preserved, self.link_delay_us = is_gso_preserved, link_delay_us
        self.names = [f"d{index:02}" for index in range(1, daemon_count + 1)]
        # A host with a namespace and no daemon, which a reload can add to `hosts`.
        self.spare_name = f"d{daemon_count + 1:02}"
        self.router = self.get_namespace("router")
        self.namespaces = []
        self.set_voter_count(daemon_count)
        self.processes = {}
        self.process_records = []

    def set_voter_count(self, voter_count):
        """Makes the other daemons non-voters, of which three quarters can be followers."""
        self.voters = self.names[:voter_count]
        self.host_lists = {name: list(self.voters) for name in self.names}

    def get_namespace(self, name):
        return f"record-{os.getpid()}-{name}"

    def get_address(self, name):
        return f"10.55.{int(name[1:])}.2"

    def get_socket_path(self, name):
        return self.directory / f"{name}.sock"

    def create_network(self):
        hosts = [*self.names, self.spare_name]
        for namespace in [self.router, *map(self.get_namespace, hosts)]:
            run_command("ip", "netns", "add", namespace)
            self.namespaces.append(namespace)
        run_command("ip", "netns", "exec", self.router, "sysctl", "-qw", "net.ipv4.ip_forward=1")
        for name in hosts:
            namespace, gateway = self.get_namespace(name), f"10.55.{int(name[1:])}.1"
            router_commands = f"link add {name} type veth peer name eth0 netns {namespace}\n"
            router_commands += f"address add {gateway}/24 dev {name}\nlink set {name} up\n"
            run_command("ip", "-n", self.router, "-batch", "-", input_text=router_commands)
            # With gso_max_segs 1, a loss rule drops single datagrams instead of whole GSO batches.
            host_commands = "" if self.is_gso_preserved else "link set eth0 gso_max_segs 1\n"
            host_commands += f"link set lo up\naddress add {self.get_address(name)}/24 dev eth0\nlink set eth0 up\n"
            host_commands += f"route add 10.55.0.0/16 via {gateway}\n"
            run_command("ip", "-n", namespace, "-batch", "-", input_text=host_commands)
        run_command(self.binary, "keygen", str(self.directory / "cluster.key"))

    def get_failure_domain(self, name):
        return f"rack{int(name[1:]) % self.domain_count}" if self.domain_count else None

    def format_host_entry(self, name):
        domain_text = f', failure_domain = "{self.get_failure_domain(name)}"' if self.domain_count else ""
        return f'  {{ name = "{name}", address = "{self.get_address(name)}"{domain_text} }},'

    def write_configuration(self, name):
        lines = [f'name = "{name}"', 'key_file = "cluster.key"', f'socket_path = "{self.get_socket_path(name)}"']
        lines += ['metrics_address = "off"']
        if self.ring_size != "9":
            lines.append('ring_size = "all"' if self.ring_size == "all" else f"ring_size = {self.ring_size}")
        if self.replica_count:
            lines.append(f"replica_count = {self.replica_count}")
        lines += [f"{key} = {value}" for key, value in self.timeout_settings.items()]
        lines += self.additional_settings
        if name not in self.host_lists[name]:
            lines.append(f'address = "{self.get_address(name)}"')
        if name not in self.voters:
            lines.append("replica_eligible = true" if int(name[1:]) % 4 else "leaf_only = true")
        entries = list(map(self.format_host_entry, self.host_lists[name]))
        temporary_path = self.directory / f"{name}.toml.new"
        lines += ["hosts = [", *entries, "]"]
        # The group "denied" matches no prefix.
        lines += [
            "[[access]]",
            'join = [""]',
            'send = ["g", "probe/", "inbox/", "sequence/", "overload", "election/", "@"]',
        ]
        if self.link_delay_us:
            lines += ["[shaper]", f"one_way_delay_us = {self.link_delay_us}", f"jitter_us = {self.link_delay_us // 2}"]
            lines += ["loss_percent = 0.1", "duplicate_percent = 0.5"]
        temporary_path.write_text("\n".join([*lines, ""]))
        temporary_path.rename(self.directory / f"{name}.toml")

    def start_daemon(self, name):
        self.write_configuration(name)
        record = {"daemon": name, "started_us": get_time_us(), "killed_us": None, "terminated_us": None}
        # `ip netns exec` creates a mount namespace, in which the daemon gets its own /dev/shm for its state files.
        (self.directory / f"{name}.shm").mkdir(exist_ok=True)
        command = [
            "ip",
            "netns",
            "exec",
            self.get_namespace(name),
            "sh",
            "-c",
            'mount -n --bind "$0" /dev/shm && exec "$@"',
        ]
        binary = record["binary"] = random.choice(self.binaries)
        command += [self.directory / f"{name}.shm", binary, "daemon", "--config"]
        process = start_process([*command, self.directory / f"{name}.toml"], self.directory / f"{name}.log")
        self.processes[name] = (process, record)
        self.process_records.append(record)

        def record_exit():
            exit_code = process.wait()
            record.update(exited_us=get_time_us(), exit_code=exit_code)

        threading.Thread(target=record_exit, daemon=True).start()

    def delete_state_files(self, name):
        """Deletes the files that a reboot of the daemon's host deletes."""
        for path in [*self.directory.glob(f"{name}.sock*"), *self.directory.glob(f"{name}.shm/*")]:
            path.unlink()

    def is_running(self, name):
        return "exit_code" not in self.processes[name][1]

    def signal_daemon(self, name, signal_number):
        process, record = self.processes[name]
        key = {signal.SIGKILL: "killed_us", signal.SIGTERM: "terminated_us"}.get(signal_number)
        if key and record[key] is None and self.is_running(name):
            record[key] = get_time_us()
        process.send_signal(signal_number)

    def run_cluster_stop(self, name, timeout_s):
        """Runs `ordercast stop --cluster` on the daemon's host. The exit code is None after `timeout_s`."""
        start_us, command = get_time_us(), [self.binary, "stop", "--cluster", "--socket", self.get_socket_path(name)]
        for other in filter(self.is_running, self.names):
            self.processes[other][1]["terminated_us"] = self.processes[other][1]["terminated_us"] or start_us
        try:
            result = subprocess.run(command, text=True, capture_output=True, timeout=timeout_s)
            exit_code, output = result.returncode, result.stdout + result.stderr
        except subprocess.TimeoutExpired:
            exit_code, output = None, f"no result within {timeout_s} s"
        return {"start_us": start_us, "end_us": get_time_us(), "exit_code": exit_code, "output": output.strip()}

    def is_stopped(self, name):
        """Returns whether no thread of the daemon can run."""
        try:
            paths = list(Path(f"/proc/{self.processes[name][0].pid}/task").glob("*/stat"))
            return all(path.read_text().rpartition(") ")[2][0] in "TZX" for path in paths)
        except OSError:
            return not self.is_running(name)

    def query_status(self, name, timeout_s=0.3):
        """Returns the reply to the admin query "status", or None."""
        body = b"\x02" + struct.pack("<I", 1) + b'"status"'
        try:
            with socket.socket(socket.AF_UNIX) as stream:
                stream.settimeout(timeout_s)
                stream.connect(str(self.get_socket_path(name)))
                stream.sendall(struct.pack("<I", len(body)) + body)
                reply = b"".join(iter(lambda: stream.recv(1 << 16), b""))
            return json.loads(reply[5:])["status"] if reply[4:5] == b"\x22" else None
        except (OSError, ValueError):
            return None

    def query_active_status(self):
        """Returns one daemon's status if all daemons are active in one generation and ring epoch, or else None."""
        ring_identifiers = set()
        for name in self.names:
            status = self.query_status(name)
            if not status or status["state"] != "active" or status["active_daemon_count"] != len(self.names):
                return None
            ring_identifiers.add((status["generation"], status["ring_epoch"]))
        return status if len(ring_identifiers) == 1 else None

    def destroy(self):
        for name in self.processes:
            self.signal_daemon(name, signal.SIGKILL)
        wait_until(lambda: not any(map(self.is_running, self.processes)), 10)
        for namespace in self.namespaces:
            subprocess.run(["ip", "netns", "delete", namespace], check=False)


class Workload:
    def __init__(self, cluster, recorder_binary, python_client_directory, seed, total_send_rate):
        self.cluster, self.recorder_binary, self.seed = cluster, recorder_binary, seed
        self.environment = {**os.environ, "PYTHONPATH": str(python_client_directory), "PYTHONDONTWRITEBYTECODE": "1"}
        self.send_rate = total_send_rate / (4.5 * len(cluster.names))
        self.history_directory = cluster.directory / "history"
        self.history_directory.mkdir()
        self.recorders = {}
        self.start_count = 0
        self.lock = threading.RLock()
        self.is_stopping = False
        # Uneven traffic: the send rates of the daemons follow a log-normal distribution.
        generator = random.Random(seed)
        weights = {name: generator.lognormvariate(0, 1.2) for name in cluster.names}
        self.rate_factors = {name: weight * len(weights) / sum(weights.values()) for name, weight in weights.items()}
        self.traffic_changes = []
        self.set_traffic_mode("normal")

    def set_traffic_mode(self, mode):
        """`mode` is "normal", "single_recipient" (only the inbox clients send) or "idle" (no client sends).

        In "burst" the inbox clients send 10 times as often, in "bulk" large messages, and in "heavy" 12 KB in bursts.
        In "safe" they send safe messages that also have a shared group.
        """
        (self.cluster.directory / "traffic.new").write_text(mode)
        (self.cluster.directory / "traffic.new").rename(self.cluster.directory / "traffic")
        self.traffic_changes.append((get_time_us(), mode))

    def start_recorder(self, daemon, profile, library, lifetime_s=86_400, client_name=None):
        with self.lock:
            if self.is_stopping:
                return
            self.start_count += 1
            client_name = client_name or f"c{self.start_count}"
            log_path = self.history_directory / f"{daemon}-{client_name}.{'terms' if profile == 'candidate' else 'log'}"
            program = [self.recorder_binary]
            if library == "python":
                program = [sys.executable, TOOL_DIRECTORY / "python_recorder.py"]
            arguments = [self.cluster.get_socket_path(daemon), client_name, log_path, self.cluster.directory, profile]
            arguments += [library, self.seed * 100_000 + self.start_count, self.send_rate * self.rate_factors[daemon]]
            arguments += [GROUP_COUNT, lifetime_s, len(self.cluster.names)]
            process = start_process(program + arguments, self.cluster.directory / "recorders.log", self.environment)
            self.recorders[log_path] = (process, (daemon, profile, library, lifetime_s, client_name))

    def start_session_recorders(self, replaying_client_count, many_group_client_count):
        """Starts one resuming client on each daemon, candidates, and clients that replay on changing daemons."""
        libraries = ["rust_shared_memory", "rust_socket"]
        for index, daemon in enumerate(self.cluster.names):
            self.start_recorder(daemon, "resuming", "python" if index % 6 == 5 else libraries[index % 2])
            if index % 4 == 0:
                self.start_recorder(daemon, "resuming_sender", libraries[index // 4 % 2])
            if index % 6 == 1:
                self.start_recorder(daemon, "resuming_slow", [*libraries, "python"][index // 6 % 3])
        for index in range(2 * many_group_client_count):
            self.start_recorder(
                self.cluster.names[index % len(self.cluster.names)], "resuming_many_groups", libraries[index % 2]
            )
        for index in range(CANDIDATE_COUNT):
            self.start_recorder(
                self.cluster.names[7 * index % len(self.cluster.names)], "candidate", libraries[index % 2]
            )
        for index in range(replaying_client_count):
            daemon = self.cluster.names[(5 * index + 3) % len(self.cluster.names)]
            self.start_recorder(daemon, "replaying_slow" if index % 3 == 1 else "replaying", libraries[index % 2])

    def start_recorders(self, many_group_client_count):
        for daemon in random.Random(self.seed).sample(self.cluster.names, many_group_client_count):
            self.start_recorder(daemon, "many_groups", "rust_shared_memory")
        libraries = ["rust_shared_memory", "rust_socket"]
        for index, daemon in enumerate(self.cluster.names):
            first_library, second_library = libraries[index % 2], libraries[1 - index % 2]
            self.start_recorder(daemon, "agreed_probe", first_library)
            self.start_recorder(daemon, "safe_probe", second_library)
            self.start_recorder(daemon, "persistent", first_library)
            self.start_recorder(daemon, "inbox", second_library)
            if index % 2 == 0:
                self.start_recorder(daemon, "reconnecting", libraries[index // 2 % 2])
            if index % 9 == 0:
                self.start_recorder(daemon, ["persistent", "reconnecting"][index % 2], "python")
            if index % 5 == 1:
                self.start_recorder(daemon, "transient", first_library)
            if index % 5 == 2:
                self.start_recorder(daemon, "slow", [*libraries, "python"][index // 5 % 3])
        threading.Thread(target=self.restart_transient_recorders, daemon=True).start()

    def restart_transient_recorders(self):
        while not self.is_stopping:
            with self.lock:
                for process, parameters in list(self.recorders.values()):
                    if parameters[1] == "transient" and process.poll() == -signal.SIGKILL:
                        self.start_recorder(*parameters)
            time.sleep(0.05)

    def finish_recording(self):
        """Stops the requests, lets all connections drain, and returns the names of incomplete logs."""
        (self.cluster.directory / "draining").touch()
        # A slow reader sleeps for up to 6 s before it flushes.
        time.sleep(8)
        (self.cluster.directory / "finished").touch()

        def list_incomplete_logs():
            return [path.name for path in list(self.recorders) if not Path(f"{path}.done").exists()]

        wait_until(lambda: not list_incomplete_logs(), 15)
        return list_incomplete_logs()

    def destroy(self):
        with self.lock:
            self.is_stopping = True
            for process, _ in self.recorders.values():
                process.kill()
            for process, _ in self.recorders.values():
                process.wait()
