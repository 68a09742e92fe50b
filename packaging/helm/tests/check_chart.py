#!/usr/bin/env python3
"""Usage: check_chart.py IMAGE_ARCHIVE

Installs and updates the chart with a real control plane, and runs its daemons and two clients from the image.
It needs root, Helm, etcd, the Kubernetes servers, umoci, OpenSSL and iproute2. All of it runs in private namespaces.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.error import HTTPError

from control_plane import ControlPlane, wait_until
from nodes import NAMESPACE_PATH, Image, Nodes, Pod, run_script

CHART = Path(__file__).resolve().parent.parent / "ordercast"
ZONES_BY_NODE = {f"node-{index}": f"zone-{index % 3}" for index in range(3)}
WORKLOAD_PATHS = [
    f"/apis/apps/v1/namespaces/default/{path}" for path in ["statefulsets/test-voter", "daemonsets/test-non-voter"]
]
VOTER_COUNT, FOLLOWER_COUNT = 5, 2
DAEMON_COUNT = VOTER_COUNT + len(ZONES_BY_NODE)
GUARD_NAME = f"test-voter-{VOTER_COUNT}"
MIN_READY_S = 2


def assert_failure(result: subprocess.CompletedProcess[str], expected_text: str) -> None:
    assert result.returncode != 0, f"{result.args} has succeeded"
    assert expected_text in result.stderr, result.stderr


class ChartCheck:
    def __init__(self, archive_path: Path, directory: Path) -> None:
        self.image, self.key_path = Image(archive_path, directory / "image"), directory / "cluster.key"
        self.api = ControlPlane(directory)
        for name, zone in ZONES_BY_NODE.items():
            self.api.add_node(name, zone)
        self.nodes = Nodes(self.api, self.image, directory)
        subprocess.run(
            [self.image.root / "usr/bin/ordercast", "keygen", self.key_path], check=True, capture_output=True
        )
        self.sent_count = 0

    def run_upgrade(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        values = [f"--set={component}.minReadySeconds={MIN_READY_S}" for component in ["voters", "nonVoters"]]
        values.append(f"--set-file=key={self.key_path}")
        return self.api.run_helm("upgrade", "--install", "test", CHART, *values, *arguments)

    def list_daemon_pods(self) -> list[Pod]:
        pods = [pod for pod in list(self.nodes.pods_by_uid.values()) if pod.name != GUARD_NAME]
        return [pod for pod in pods if pod.name.startswith("test-") and not pod.is_deleted.is_set()]

    def run_command(self, pod: Pod, *arguments: str) -> str:
        socket_path = os.path.relpath(pod.volumes["socket"] / "ordercast.sock")
        command = [self.image.root / "usr/bin/ordercast", *arguments, "--socket", socket_path]
        return subprocess.check_output(command, text=True)

    def deploy_settings(self, settings: str) -> None:
        """Returns once every pod has been replaced, and the cluster is complete."""
        previous_pods = self.list_daemon_pods()
        result = self.run_upgrade(f"--set-literal=settings=replica_count = {VOTER_COUNT + FOLLOWER_COUNT}\n{settings}")
        assert (result.returncode, result.stderr) == (0, ""), result.stderr
        self.wait_for_replacement(previous_pods)

    def wait_for_replacement(self, previous_pods: list[Pod]) -> None:
        def is_complete() -> bool:
            return sum(pod.is_ready and pod not in previous_pods for pod in self.list_daemon_pods()) == DAEMON_COUNT

        def is_available() -> bool:
            voters, non_voters = (self.api.send_request("GET", path)["status"] for path in WORKLOAD_PATHS)
            available_counts = (voters["availableReplicas"], non_voters.get("numberAvailable"))
            return available_counts == (voters["replicas"], len(ZONES_BY_NODE))

        wait_until("the readiness of every new pod", is_complete)
        # An update replaces the pods that are not yet available at once.
        wait_until("the availability of every pod", is_available)
        self.run_command(self.list_daemon_pods()[0], "wait", f"--daemons={DAEMON_COUNT}")

    def list_statuses(self) -> list[dict]:
        return [json.loads(self.run_command(pod, "status", "--json")) for pod in self.list_daemon_pods()]

    def check_dockerfile(self) -> None:
        lines = (CHART.parent.parent / "container/Dockerfile").read_text().split("FROM scratch\n")[1].splitlines()
        config = self.image.config
        assert lines[1:] == [
            f"USER {config['User']}",
            *(f"ENV {variable}" for variable in config["Env"]),
            f"EXPOSE {' '.join(config['ExposedPorts'])}",
            f"ENTRYPOINT {json.dumps(config['Entrypoint'])}",
            f"CMD {json.dumps(config['Cmd'])}",
        ], f"the Dockerfile differs from the image's {config}"

    def check_socket_directory(self) -> None:
        """A named volume inherits these. Another user who could write there could replace the socket."""
        status = (self.image.root / "run/ordercast").stat()
        assert (status.st_uid, status.st_gid, status.st_mode & 0o7777) == (65532, 0, 0o775), status

    def check_invalid_values(self) -> None:
        result = self.api.run_helm("lint", "--strict", CHART, "--set=keySecretName=existing")
        assert result.returncode == 0, result.stdout
        for value, expected_text in [
            ("key=", "keySecretName"),
            ("voters.count=2", "count"),
            ("voter.count=5", "voter"),
        ]:
            assert_failure(
                self.api.run_helm("install", "test", CHART, "--set=key=text", f"--set={value}"), expected_text
            )

    def check_rendering_without_a_cluster(self) -> None:
        """Such a renderer cannot tell whether the voters are ready, and 1.27 ignores their minReadySeconds."""
        result = self.api.run_helm("template", "test", CHART, "--set=key=text", "--kube-version=1.27.0")
        for line in [f"replicas: {VOTER_COUNT + 1}\n", "initialDelaySeconds: 30\n"]:
            assert line in result.stdout, f"expected {line!r} in {result.stdout}{result.stderr}"

    def check_voters_spread_without_zones(self) -> None:
        """The largest node attracts the pods. No pod of this namespace runs, and the taint repels the other release."""
        for index, cpu_count in enumerate([2, 2, 2, 2, 64]):
            self.api.add_node(f"bare-{index}", None, cpu_count, taint_key="bare")
            self.api.send_request("PATCH", f"/api/v1/nodes/bare-{index}", {"metadata": {"labels": {"bare": "yes"}}})
        values = "--set=key=text,voters.nodeSelector.bare=yes,voters.tolerations[0].operator=Exists"
        result = self.api.run_helm("install", "--namespace=kube-public", "spread", CHART, values)
        assert result.returncode == 0, result.stderr

        def list_voter_nodes() -> list[str]:
            path = "/api/v1/namespaces/kube-public/pods?labelSelector=app.kubernetes.io/component=voter"
            pods = self.api.send_request("GET", f"{path}&fieldSelector=spec.nodeName!=")["items"]
            return [pod["spec"]["nodeName"] for pod in pods]

        wait_until("the scheduling of every voter", lambda: len(list_voter_nodes()) == VOTER_COUNT)
        assert len(set(list_voter_nodes())) == VOTER_COUNT, f"the voters are on {list_voter_nodes()}"

    def check_guard_blocks_no_repair_of_the_last_voter(self) -> None:
        """Bug 4322. Every voter of the release `spread` is unready, and no kubelet replaces the status of its pod."""
        path = f"/api/v1/namespaces/kube-public/pods/spread-voter-{VOTER_COUNT - 1}/status"
        for phase, state, is_started in [
            ("Pending", None, False),
            ("Running", "waiting", False),
            ("Running", "terminated", False),
            ("Running", "running", False),
            ("Running", "running", True),
        ]:
            containers = [{"name": "daemon", "started": is_started, "state": {state: {}}}] if state else []
            self.api.send_request("PATCH", path, {"status": {"phase": phase, "containerStatuses": containers}})
            arguments = ["--namespace=kube-public", "--reuse-values", "--dry-run=server"]
            result = self.api.run_helm("upgrade", "spread", CHART, *arguments)
            line = f"replicas: {VOTER_COUNT + is_started}\n"
            assert line in result.stdout, f"expected {line!r} for {phase=}, {state=}, {is_started=}: {result.stderr}"

    def check_upgrade_keeps_the_earlier_file_and_version(self) -> None:
        """Bug 4742. Only a release from the chart of 0.3.0 has this ConfigMap."""
        owner = {"meta.helm.sh/release-name": "spread", "meta.helm.sh/release-namespace": "kube-public"}
        metadata = {"name": "spread-config", "annotations": owner, "labels": {"app.kubernetes.io/managed-by": "Helm"}}
        config_map = {"metadata": metadata, "data": {"ordercast.toml": "# the earlier file"}}
        self.api.send_request("POST", "/api/v1/namespaces/kube-public/configmaps", config_map)
        for settings, expected_version in [("# protocol_version = 9", "8"), ("mtu = 1400\nprotocol_version = 9", "9")]:
            arguments = ["--namespace=kube-public", "--reuse-values", "--dry-run=server"]
            result = self.api.run_helm("upgrade", "spread", CHART, *arguments, f"--set-literal=settings={settings}")
            assert "# the earlier file" in result.stdout, result.stderr
            assert re.findall(r"\\nprotocol_version = (\d)", result.stdout) == [expected_version] * 2, result.stdout

    def check_cold_start(self) -> None:
        self.deploy_settings("protocol_version = 8")
        assert not self.nodes.find_pod(GUARD_NAME), "the installation has a guard"
        for pod, status in zip(self.list_daemon_pods(), self.list_statuses(), strict=True):
            expected_domain = ZONES_BY_NODE[pod.spec["nodeName"]] if self.api.has_topology_labels else ""
            assert (status["failure_domain"], status["settings"]["protocol_version"]) == (expected_domain, 8), status
            assert status["name"] == (pod.name if "-non-voter" not in pod.name else pod.spec["nodeName"]), status
            assert "Uid:\t65532\t" in Path(f"/proc/{pod.get_process_id()}/status").read_text()
            assert pod.run_probe("livenessProbe")
        voter_nodes = [pod.spec["nodeName"] for pod in self.list_daemon_pods() if "-non-voter" not in pod.name]
        assert max(map(voter_nodes.count, ZONES_BY_NODE)) == 2, f"the voters are on {voter_nodes}"
        wait_until(
            "the followers",
            lambda: [status["role"] for status in self.list_statuses()].count("replica") == FOLLOWER_COUNT,
        )

    def start_client(self, name: str, node_name: str, *arguments: str) -> Pod:
        mount = {"name": "ordercast", "mountPath": "/run/ordercast", "readOnly": True}
        spec = {
            "nodeName": node_name,
            "securityContext": {"runAsUser": 1000, "runAsGroup": 1000, "supplementalGroups": [65532]},
            "containers": [{"name": name, "image": self.image.name, "args": arguments, "volumeMounts": [mount]}],
            "volumes": [
                {"name": "ordercast", "hostPath": {"path": "/run/ordercast-default-test", "type": "Directory"}}
            ],
        }
        self.api.send_request("POST", f"{NAMESPACE_PATH}/pods", {"metadata": {"name": name}, "spec": spec})
        return wait_until(f"the pod {name}", lambda: (pod := self.nodes.find_pod(name)) and pod.is_ready and pod)

    def send_lines(self, sender: Pod, is_done: threading.Event) -> None:
        with sender.process.stdin as pipe:
            while not is_done.wait(0.005):
                pipe.write(b"%d\n" % self.sent_count)
                pipe.flush()
                self.sent_count += 1

    def replace_crashed_pod(self, node_name: str) -> None:
        [pod] = [
            pod for pod in self.list_daemon_pods() if "-non-voter" in pod.name and pod.spec["nodeName"] == node_name
        ]
        pod.is_crash_expected = True
        os.kill(pod.get_process_id(), signal.SIGKILL)
        pod.is_deleted.set()
        self.wait_for_replacement([])

    def check_clients_survive_an_update_and_a_crash(self) -> None:
        listener = self.start_client("listener", "node-0", "listen", "--reconnect", "--json", "group")
        output_path = listener.directory / "stdout"
        wait_until("the listener's join", output_path.read_text)
        sender, is_done = self.start_client("sender", "node-1", "send", "--reconnect", "group"), threading.Event()
        threading.Thread(target=self.send_lines, args=(sender, is_done), daemon=True).start()
        [generation] = {status["generation"] for status in self.list_statuses()}
        # With this timeout, only the proof of its predecessor's end admits the replacement of the crashed pod.
        self.deploy_settings("removal_timeout_ms = 600000\nprotocol_version = 9")
        assert {status["settings"]["protocol_version"] for status in self.list_statuses()} == {9}
        self.replace_crashed_pod("node-0")
        is_done.set()
        assert sender.process.wait() == 0

        def list_payloads() -> list[int]:
            events = map(json.loads, output_path.read_text().split("\n")[:-1])
            return [int(event["payload"]) for event in events if event["type"] == "message"]

        wait_until("the last message", lambda: self.sent_count - 1 in list_payloads())
        assert list_payloads() == list(range(self.sent_count)), "the listener has missed or repeated a message"
        assert '"is_replayed":true' in output_path.read_text().replace(" ", ""), "no message was replayed"
        assert {status["generation"] for status in self.list_statuses()} == {generation}

    def find_voter(self, index: int) -> Pod:
        pod = self.nodes.find_pod(f"test-voter-{index}")
        assert pod
        return pod

    @contextmanager
    def disconnect_voters(self, count: int) -> Iterator[None]:
        pods = list(map(self.find_voter, range(count)))
        # An incomplete ring tolerates fewer failures.
        self.run_command(pods[0], "wait")
        for pod in pods:
            pod.set_link_state("down")
        wait_until("the unreadiness of the disconnected voters", lambda: not any(pod.is_ready for pod in pods))
        yield
        for pod in pods:
            pod.set_link_state("up")

    def check_non_voters_stay_ready_without_a_quorum(self) -> None:
        non_voters = [pod for pod in self.list_daemon_pods() if "-non-voter" in pod.name]
        with self.disconnect_voters(3):
            wait_until(
                "the loss of the quorum", lambda: all(each["state"] != "active" for each in self.list_statuses())
            )
            assert all(pod.run_probe("readinessProbe") for pod in non_voters), "an update would replace all at once"
            assert not self.find_voter(VOTER_COUNT - 1).run_probe("startupProbe"), "an inactive voter counts as started"
        self.wait_for_replacement([])

    def check_update_deletes_no_voter_that_the_quorum_needs(self) -> None:
        def assert_no_deletion(pod: Pod) -> None:
            assert not pod.is_deleted.wait(MIN_READY_S + 2), f"the update has deleted {pod.name}"

        [generation] = {status["generation"] for status in self.list_statuses()}
        next_voter, last_voter = map(self.find_voter, [VOTER_COUNT - 2, VOTER_COUNT - 1])
        with self.disconnect_voters(2):
            result = self.run_upgrade("--reuse-values", "--set=voters.resources.requests.cpu=2")
            assert result.returncode == 0, result.stderr
            assert_no_deletion(last_voter)
            self.nodes.unready_names.add(last_voter.name)
        wait_until("the last voter's successor", lambda: self.find_voter(VOTER_COUNT - 1) is not last_voter)
        successor = self.find_voter(VOTER_COUNT - 1)
        wait_until("the successor's admission", lambda: successor.run_probe("readinessProbe"))
        # This failure begins during the update.
        with self.disconnect_voters(2):
            wait_until("the successor's unreadiness", lambda: not successor.run_probe("readinessProbe"))
            self.nodes.unready_names.clear()
            assert_no_deletion(next_voter)
        assert json.loads(self.run_command(successor, "status", "--json"))["generation"] == generation
        wait_until("the continuation of the update", next_voter.is_deleted.is_set)

    def check_fixed_voter_count(self) -> None:
        assert_failure(self.run_upgrade("--set=voters.count=7"), f"expected {VOTER_COUNT}")

    def check_fixed_voter_count_without_lookup(self) -> None:
        """Bug 3212. It applies the first object of such a rendering, as Argo CD does."""
        text = self.api.run_helm("template", "test", CHART, "--set=key=text,voters.count=7").stdout
        [document] = [each for each in text.split("---\n") if 'sync-wave: "-1"' in each]
        assert "name: test-voter-count\n" in document, document
        assert 'count: "7"' in document, document
        status = 200
        try:
            self.api.send_request("PATCH", f"{NAMESPACE_PATH}/configmaps/test-voter-count", {"data": {"count": "7"}})
        except HTTPError as error:
            status = error.code
        assert status == 422, f"the API server has answered a new count with {status}"

    def check_new_settings_reach_only_new_pods(self) -> None:
        """Bug 3213. A new volume has the content that the kubelet would write to the mounted one."""
        pod = self.find_voter(0)
        expected_text = (pod.volumes["config"] / "ordercast.toml").read_text()
        result = self.run_upgrade("--reuse-values", "--set-literal=settings=# a later file")
        assert result.returncode == 0, result.stderr
        [volume] = [each for each in pod.spec["volumes"] if each["name"] == "config"]
        text = (pod.create_volume(volume | {"name": "updated-config"}) / "ordercast.toml").read_text()
        assert text == expected_text, f"{pod.name} would restart with {text!r}"


def exit_with_logs(directory: Path, error: BaseException | None) -> None:
    """The end of process 1 also ends every process that the check has started."""
    for path in sorted(directory.glob("**/*.log")):
        print(f"--- {path.relative_to(directory)}", *path.read_text().splitlines()[-12:], sep="\n", file=sys.stderr)
    traceback.print_exception(error)
    os._exit(1)


def run_checks(archive_path: Path) -> None:
    run_script("ip link set lo up; mount -t tmpfs tmpfs /run")
    directory = Path(tempfile.mkdtemp(dir="/run"))
    os.chdir(directory)
    threading.excepthook = lambda arguments: exit_with_logs(directory, arguments.exc_value)
    sys.excepthook = lambda _type, error, _traceback: exit_with_logs(directory, error)
    start_time, check = time.monotonic(), ChartCheck(archive_path, directory)
    for name in filter(lambda name: name.startswith("check_"), vars(ChartCheck)):
        getattr(check, name)()
        print(f"passed {name}, at {time.monotonic() - start_time:.0f} s", flush=True)
    os._exit(0)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    if os.getpid() != 1:
        options = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, sys.executable, "-B", *sys.argv])
    run_checks(Path(sys.argv[1]).resolve())
