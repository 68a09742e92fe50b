import json
import os
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

from implementations import FEATURES, IMPLEMENTATION_FEATURES, MANIFESTS, build_driver
from samples import SAMPLES
from support import Client, Cluster, Replica

DIRECTORY = Path(__file__).parent


def pytest_configure(config):
    config.addinivalue_line("markers", "requires(*features): the test exists only for implementations with these")
    config.addinivalue_line("markers", "requires_any(*features): the same, for implementations with one of these")


def pytest_collection_modifyitems(items):
    def is_applicable(item):
        requirements = [{feature} for marker in item.iter_markers("requires") for feature in marker.args]
        requirements += [set(marker.args) for marker in item.iter_markers("requires_any")]
        assert FEATURES.issuperset(set().union(*requirements)), f"{item.nodeid} requires an unknown feature"
        name = item.callspec.params.get("implementation") if hasattr(item, "callspec") else None
        return name is None or all(choices & IMPLEMENTATION_FEATURES[name] for choices in requirements)

    items[:] = filter(is_applicable, items)


def pytest_terminal_summary(terminalreporter):
    for manifest in MANIFESTS:
        if tools := manifest.list_missing_tools():
            terminalreporter.write_line(f"Skipped clients/{manifest.path.parent.name}, which needs {', '.join(tools)}.")


@pytest.fixture(scope="session")
def artifacts():
    """Builds the daemon, the Rust driver and two Rust examples, and returns Cargo's message for each artifact."""
    # Another selection of packages or features would compile everything again after `cargo test --all-features`.
    examples = [f"--example={name}" for name in ("conformance_driver", "dispatch_table", "reconnect")]
    targets = ["--all-features", "--bin", "ordercast", *examples]
    command = ["cargo", "build", "--message-format", "json-render-diagnostics", *targets]
    lines = subprocess.run(command, cwd=DIRECTORY.parents[1], stdout=subprocess.PIPE, check=True).stdout.splitlines()
    return [entry for entry in map(json.loads, lines) if entry["reason"] == "compiler-artifact"]


@pytest.fixture(scope="session")
def executables(artifacts):
    return {entry["target"]["name"]: entry["executable"] for entry in artifacts if entry["executable"]}


@pytest.fixture
def socket_parent():
    """The parent of the clusters' directories. `None` selects the default for temporary files."""


@pytest.fixture
def start_cluster(executables, socket_parent):
    """Returns a function that starts daemons with extra TOML `settings`.

    A founding delays every election by `max_lease` seconds. `None` selects the daemon's default.
    """
    clusters = []
    # The path of a Unix socket is limited to 107 bytes, which tmp_path can exceed.
    with tempfile.TemporaryDirectory(dir=socket_parent) as directory:

        def start_daemons(daemon_count=1, settings="", max_lease=0.5):
            if max_lease is not None:
                settings = f"max_lease_ms = {round(1000 * max_lease)}\n{settings}"
            clusters.append(Cluster(executables["ordercast"], Path(directory), daemon_count, settings))
            clusters[-1].wait_until_formed()
            return clusters[-1]

        yield start_daemons
        for cluster in clusters:
            cluster.kill_daemons()


@pytest.fixture(params=list(IMPLEMENTATION_FEATURES))
def implementation(request):
    return request.param


@pytest.fixture
def features(implementation):
    return IMPLEMENTATION_FEATURES[implementation]


@pytest.fixture
def connect_client(executables, implementation):
    """Returns a function that starts a driver, by default of the implementation under test, and connects it."""
    if not implementation.startswith(("rust", "python")):
        # A build within the test would consume its timeouts.
        build_driver(implementation)
    clients = []

    def start_driver(socket_path, implementation=implementation, command="connect", command_prefix=(), **options):
        language, _, variant = implementation.partition("-")
        if language == "rust":
            driver_command = [executables["conformance_driver"], variant]
        elif language == "python":
            driver_command = [sys.executable, DIRECTORY / "python_driver.py", variant]
        else:
            driver_command = build_driver(implementation)
        clients.append(Client([*command_prefix, *driver_command]))
        clients[-1].connect(socket_path, command=command, **options)
        return clients[-1]

    yield start_driver
    for client in clients:
        client.kill_process()


@pytest.fixture(params=["rust", "python"])
def start_replica(executables, request):
    """Returns a function that starts the dispatch table example, by default in the language under test."""
    programs = {
        "rust": [executables["dispatch_table"]],
        "python": [sys.executable, DIRECTORY.parent / "python/examples/dispatch_table.py"],
    }
    replicas = []

    def start_process(socket_path, replica_count, language=request.param):
        replicas.append(Replica([*programs[language], str(replica_count), socket_path]))
        return replicas[-1]

    yield start_process
    for replica in replicas:
        replica.kill_process()


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


@pytest.fixture
def samples(request):
    """The blocks of the manual that name this test."""
    return [sample for sample in SAMPLES if sample.runner_name == request.node.originalname]


@pytest.fixture
def start_sample(artifacts, executables, tmp_path):
    """Returns a function that starts a sample, by default on the first daemon of `cluster`.

    The process's attribute `output` is the path of its standard output.
    """
    processes = []

    def build_command(sample):
        if sample.language != "rust":
            return [*{"python": [sys.executable, "-c"], "sh": ["sh", "-ec"]}[sample.language], sample.code]
        paths = (Path(path) for entry in artifacts for path in entry["filenames"])
        library = next(path for path in paths if path.match("libordercast-*.rlib"))
        executable = tmp_path / f"sample-{len(processes)}"
        options = ["--edition=2024", "--deny=warnings", f"--extern=ordercast={library}", "-L", library.parent]
        subprocess.run(["rustc", *options, "-o", executable, "-"], input=sample.code, text=True, check=True)
        return [executable]

    def start_process(sample, *arguments, cluster=None, prefix=()):
        path = f"{Path(executables['ordercast']).parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
        environment = {**os.environ, "PATH": path, "PYTHONUNBUFFERED": "1"}
        if cluster:
            environment["ORDERCAST_SOCKET"] = cluster.socket_paths[0]
        command = [*prefix, *build_command(sample), *arguments]
        output_path = tmp_path / f"output-{len(processes)}"
        with output_path.open("a") as output:
            process = subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=output, start_new_session=True)
        process.output = output_path
        processes.append(process)
        return process

    yield start_process
    for process in processes:
        # The process group includes a shell's background jobs.
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
