"""Replaces the kubelets and the DNS server: runs each scheduled pod's command lines and files in namespaces.

It applies the environment, volumes, users, capabilities and probes of a pod, but neither its resources nor seccomp.
"""

import base64
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from control_plane import ControlPlane, wait_until

NAMESPACE_PATH = "/api/v1/namespaces/default"
SLICES_PATH = "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices"
SERVICE_LABEL = "kubernetes.io/service-name"
DOMAIN = "default.svc.cluster.local"
HOSTS_FILE_BYTES = 4096


def run_script(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def format_current_time() -> str:
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


class Pod:
    def __init__(self, nodes: "Nodes", manifest: dict, number: int) -> None:
        self.nodes, self.manifest, self.spec = nodes, manifest, manifest["spec"]
        self.name, self.number, self.ip = manifest["metadata"]["name"], number, f"10.244.0.{number}"
        self.path = f"{NAMESPACE_PATH}/pods/{self.name}"
        self.directory = nodes.directory / f"pod-{number}-{self.name}"
        self.directory.mkdir()
        self.volumes = {volume["name"]: self.create_volume(volume) for volume in self.spec["volumes"]}
        (self.directory / "hosts").touch()
        self.started_at, self.is_started = 0.0, False
        self.process: subprocess.Popen[bytes] | None = None
        self.is_ready, self.is_deleted, self.is_crash_expected = False, threading.Event(), False

    def create_volume(self, volume: dict) -> Path:
        if "hostPath" in volume:
            path = Path(f"{self.nodes.directory}/{self.spec['nodeName']}{volume['hostPath']['path']}")
            path.mkdir(parents=True, exist_ok=True)
            return path
        path = self.directory / volume["name"]
        path.mkdir()
        group_id = self.spec["securityContext"].get("fsGroup", 0)
        if "emptyDir" in volume:
            path.chmod(0o1777)
            return path
        if "downwardAPI" in volume:
            for item in volume["downwardAPI"]["items"]:
                (path / item["path"]).write_text(self.get_field(item["fieldRef"]["fieldPath"]))
                (path / item["path"]).chmod(volume["downwardAPI"]["defaultMode"])
            return path
        source = volume.get("secret") or volume["configMap"]
        resource = f"secrets/{source['secretName']}" if "secret" in volume else f"configmaps/{source['name']}"
        for name, text in self.nodes.api.send_request("GET", f"{NAMESPACE_PATH}/{resource}")["data"].items():
            (path / name).write_bytes(base64.b64decode(text) if "secret" in volume else text.encode())
            (path / name).chmod(source["defaultMode"] | (0o440 if group_id else 0))
            os.chown(path / name, 0, group_id)
        return path

    def write_records(self, records: str) -> None:
        """Overwrites the file in one write, because it is mounted and a truncation would hide every record."""
        if "subdomain" in self.spec:
            records = f"{self.ip} {self.spec['hostname']}.{self.spec['subdomain']}.{DOMAIN}\n{records}"
        with (self.directory / "hosts").open("r+") as file:
            file.write(records.ljust(HOSTS_FILE_BYTES - 1) + "\n")

    def get_field(self, path: str) -> str:
        fields = {"metadata.name": self.name, "spec.nodeName": self.spec["nodeName"], "status.podIP": self.ip}
        if path in fields:
            return fields[path]
        map_name, key = path.removeprefix("metadata.").removesuffix("']").split("['")
        return self.manifest["metadata"].get(map_name, {}).get(key, "")

    def start_container(self, container: dict) -> subprocess.Popen[bytes]:
        image = self.nodes.images[container["image"]]
        config, root = image.config, self.directory / f"root-{container['name']}"
        shutil.copytree(image.root, root, copy_function=os.link)
        mounts = [
            (str(self.volumes[each["name"]]), each["mountPath"], each.get("readOnly"))
            for each in container["volumeMounts"]
        ]
        for path in ["/proc", "/dev/shm", *(destination for _, destination, _ in mounts)]:
            Path(f"{root}{path}").mkdir(parents=True, exist_ok=True)
        (root / "etc/hosts").touch()
        user_id, group_id = map(int, config["User"].split(":"))
        security = (
            {"runAsUser": user_id, "runAsGroup": group_id}
            | self.spec["securityContext"]
            | container.get("securityContext", {})
        )
        assert security["runAsUser"] != 0 or not security.get("runAsNonRoot")
        environment = dict(variable.split("=", 1) for variable in config["Env"])
        environment |= {
            each["name"]: self.get_field(each["valueFrom"]["fieldRef"]["fieldPath"])
            for each in container.get("env", [])
        }
        parameters = {
            "root": str(root),
            "mounts": [*mounts, (str(self.directory / "hosts"), "/etc/hosts", True)],
            "security": security,
            "environment": environment,
            "command": container.get("command") or config["Entrypoint"] + container.get("args", config["Cmd"]),
        }
        command = ["nsenter", f"--net=/run/netns/pod{self.number}", "unshare", "--mount", "--pid", "--ipc", "--fork"]
        command += [sys.executable, str(Path(__file__).with_name("enter_container.py")), json.dumps(parameters)]
        with (
            (self.directory / "stdout").open("a") as output_file,
            (self.directory / "stderr.log").open("a") as log_file,
        ):
            return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output_file, stderr=log_file)

    def set_link_state(self, state: str) -> None:
        run_script(f"ip link set pod{self.number} {state}")

    def get_process_id(self) -> int:
        assert self.process
        return int(Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text())

    def run_probe(self, kind: str) -> bool:
        container = self.spec["containers"][0]
        if kind not in container:
            return True
        if time.monotonic() < self.started_at + container[kind].get("initialDelaySeconds", 0):
            return False
        request = container[kind]["httpGet"]
        port = next(port["containerPort"] for port in container["ports"] if port["name"] == request["port"])
        connection = http.client.HTTPConnection(self.ip, port, timeout=container[kind]["timeoutSeconds"])
        with suppress(OSError):
            connection.request("GET", request["path"])
            return connection.getresponse().status == 200
        return False

    def report_status(self, is_ready: bool) -> None:
        condition = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": format_current_time()}
        status = {"phase": "Running", "podIP": self.ip, "podIPs": [{"ip": self.ip}], "conditions": [condition]}
        container = {key: self.spec["containers"][0][key] for key in ["name", "image"]}
        status["containerStatuses"] = [container | {"started": self.is_started, "state": {"running": {}}}]
        self.nodes.api.send_request("PATCH", f"{self.path}/status", {"status": status})
        self.is_ready = is_ready

    def run_lifecycle(self) -> None:
        namespace = f"pod{self.number}"
        run_script(f"""
            ip netns add {namespace}
            ip link add {namespace} master pods up type veth peer name eth0 netns {namespace}
            ip -netns {namespace} address add {self.ip}/24 dev eth0
            ip -netns {namespace} link set eth0 up
            ip -netns {namespace} link set lo up""")
        self.report_status(False)
        for container in self.spec.get("initContainers", []):
            assert self.start_container(container).wait() == 0, f"an init container of {self.name} has failed"
        self.started_at, self.process = time.monotonic(), self.start_container(self.spec["containers"][0])
        wait_until(
            f"the startup probe of {self.name}",
            lambda: self.run_probe("startupProbe") or self.process.poll() or self.is_deleted.is_set(),
        )
        self.is_started = not self.is_deleted.is_set()
        self.report_status(False)
        while self.process.poll() is None and not self.is_deleted.wait(0.5):
            is_ready = self.name not in self.nodes.unready_names and self.run_probe("readinessProbe")
            if is_ready != self.is_ready:
                self.report_status(is_ready)
        if self.process.poll() is None:
            os.kill(self.get_process_id(), signal.SIGTERM)
        exit_code = self.process.wait(self.spec["terminationGracePeriodSeconds"])
        assert exit_code == 0 or self.is_crash_expected, f"{self.name} has exited with status {exit_code}"
        self.is_ready = False
        run_script(f"ip link delete {namespace}; ip netns delete {namespace}")
        self.nodes.api.send_request("DELETE", self.path, {"gracePeriodSeconds": 0})


class Image:
    """An unpacked OCI archive."""

    def __init__(self, archive_path: Path, directory: Path) -> None:
        layout = directory / "layout"
        shutil.unpack_archive(archive_path, layout, "tar")
        [descriptor] = json.loads((layout / "index.json").read_text())["manifests"]

        def read_blob(descriptor: dict) -> Any:
            return json.loads((layout / "blobs" / descriptor["digest"].replace(":", "/")).read_text())

        self.name = descriptor["annotations"]["org.opencontainers.image.ref.name"]
        self.config, self.root = read_blob(read_blob(descriptor)["config"])["config"], directory / "root"
        subprocess.run(["umoci", "raw", "unpack", "--image", f"{layout}:{self.name}", self.root], check=True)


class Nodes:
    def __init__(self, api: ControlPlane, image: Image, directory: Path) -> None:
        self.api, self.images, self.directory = api, {image.name: image}, directory
        self.pods_by_uid: dict[str, Pod] = {}
        # These pods are reported as unready, whatever their probe returns.
        self.unready_names: set[str] = set()
        run_script("ip link add pods address 02:00:00:00:00:01 up type bridge; ip address add 10.244.0.254/24 dev pods")
        threading.Thread(target=self.synchronize_pods, daemon=True).start()

    def find_pod(self, name: str) -> Pod | None:
        """Returns the latest pod with `name`."""
        return next((pod for pod in reversed(list(self.pods_by_uid.values())) if pod.name == name), None)

    def format_records(self) -> str:
        return "".join(
            f"{endpoint['addresses'][0]} {endpoint['hostname']}.{item['metadata']['labels'][SERVICE_LABEL]}.{DOMAIN}\n"
            for item in self.api.send_request("GET", SLICES_PATH)["items"]
            for endpoint in item["endpoints"] or []
            if endpoint["conditions"]["ready"] and "hostname" in endpoint
        )

    def synchronize_pods(self) -> None:
        while True:
            records = self.format_records()
            for manifest in self.api.send_request("GET", f"{NAMESPACE_PATH}/pods?fieldSelector=spec.nodeName!=")[
                "items"
            ]:
                uid = manifest["metadata"]["uid"]
                if is_new := uid not in self.pods_by_uid:
                    self.pods_by_uid[uid] = Pod(self, manifest, len(self.pods_by_uid) + 1)
                pod = self.pods_by_uid[uid]
                pod.write_records(records)
                if is_new:
                    threading.Thread(target=pod.run_lifecycle, daemon=True).start()
                if "deletionTimestamp" in manifest["metadata"]:
                    pod.is_deleted.set()
            time.sleep(0.3)
