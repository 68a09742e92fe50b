"""A real Kubernetes control plane on loopback: etcd, the API server, the scheduler and four controllers."""

import json
import secrets
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

SERVER_URL = "https://127.0.0.1:6443"
TIMEOUT_S = 180


def wait_until(description: str, get_value: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout while waiting for {description}"
        time.sleep(0.1)
    return value


class ControlPlane:
    def __init__(self, directory: Path) -> None:
        self.directory, self.token = directory, secrets.token_hex()
        self.certificate_path = directory / "certificates/apiserver.crt"
        self.config_path = directory / "kubeconfig"
        (directory / "tokens.csv").write_text(f"{self.token},admin,admin,system:masters\n")
        subprocess.run(["openssl", "genrsa", "-out", directory / "account.key"], check=True, capture_output=True)
        help_text = subprocess.check_output(["kube-apiserver", "--help"], text=True)
        self.has_topology_labels = "PodTopologyLabelsAdmission" in help_text
        self.start_process(
            "etcd",
            "--data-dir=etcd",
            "--listen-peer-urls=http://127.0.0.1:2380",
            "--listen-client-urls=http://127.0.0.1:2379",
            "--advertise-client-urls=http://127.0.0.1:2379",
        )
        self.start_process(
            "kube-apiserver",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            "--etcd-servers=http://127.0.0.1:2379",
            "--cert-dir=certificates",
            "--token-auth-file=tokens.csv",
            "--service-account-issuer=test",
            "--service-account-key-file=account.key",
            "--service-account-signing-key-file=account.key",
            "--service-cluster-ip-range=10.96.0.0/24",
            "--disable-admission-plugins=TaintNodesByCondition,ServiceAccount",
            *(["--feature-gates=PodTopologyLabelsAdmission=true"] if self.has_topology_labels else []),
        )
        wait_until("the API server", self.is_ready)
        cluster = {"server": SERVER_URL, "certificate-authority": str(self.certificate_path)}
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        self.config_path.write_text(json.dumps(config))
        options = ["--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"]
        self.start_process("kube-scheduler", *options)
        self.start_process(
            "kube-controller-manager", *options, "--controllers=statefulset,daemonset,endpointslice,disruption"
        )

    def start_process(self, name: str, *arguments: str) -> None:
        with (self.directory / f"{name}.log").open("w") as log_file:
            subprocess.Popen([name, *arguments], cwd=self.directory, stdout=log_file, stderr=log_file)

    def is_ready(self) -> bool:
        with suppress(OSError):
            return bool(self.send_request("GET", "/api/v1/namespaces/default"))
        return False

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": content_type}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(SERVER_URL + path, data, headers, method=method)
        context = ssl.create_default_context(cafile=self.certificate_path)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        with opener.open(request, timeout=TIMEOUT_S) as response:
            return json.load(response)

    def add_node(self, name: str, zone: str | None, cpu_count: int = 8, taint_key: str | None = None) -> None:
        labels = {"kubernetes.io/hostname": name} | ({"topology.kubernetes.io/zone": zone} if zone else {})
        spec = {"taints": [{"key": taint_key, "effect": "NoSchedule"}] if taint_key else []}
        resources = {"cpu": str(cpu_count), "memory": "16Gi", "pods": "110"}
        status = {"capacity": resources, "allocatable": resources, "conditions": [{"type": "Ready", "status": "True"}]}
        metadata = {"name": name, "labels": labels}
        self.send_request("POST", "/api/v1/nodes", {"metadata": metadata, "spec": spec, "status": status})

    def run_helm(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = ["helm", f"--kubeconfig={self.config_path}", *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)
