"""The client implementations under test, with their features and drivers. README.md specifies the manifests."""

import fcntl
import json
import shlex
import shutil
import subprocess
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

CLIENTS_DIRECTORY = Path(__file__).parents[1]
BACKLOG_FEATURES = frozenset({"backlog_file", "spare_descriptor", "private_descriptor_table"})
PYTHON_FEATURES = frozenset({"queued_flush", "getters_after_close", "mutable_environment"})
TRANSPORT_FEATURES = frozenset({"socket", "shared_memory", "read_ahead"})
FEATURES = BACKLOG_FEATURES | PYTHON_FEATURES | TRANSPORT_FEATURES | {"cursors", "elections", "resumption"}


@dataclass(frozen=True)
class Manifest:
    """The contents of a library's `conformance.json`."""

    path: Path
    programs: list[str]
    build: list[str]
    implementations: dict[str, list[str]]
    libraries: list[str] = field(default_factory=list)

    def list_missing_tools(self) -> list[str]:
        missing_programs = [program for program in self.programs if shutil.which(program) is None]
        return missing_programs or [
            name for name in self.libraries if subprocess.call(["pkg-config", "--exists", name])
        ]


MANIFESTS = [
    Manifest(path, **json.loads(path.read_text())) for path in sorted(CLIENTS_DIRECTORY.glob("*/conformance.json"))
]


def collect_features() -> dict[str, frozenset[str]]:
    """Returns the features of each implementation whose tools are installed."""
    features = {
        name: BACKLOG_FEATURES
        | ({"cursors", "elections", "resumption", "shared_memory" if "shared-memory" in name else "socket"})
        | (PYTHON_FEATURES if name.startswith("python") else set())
        for name in (
            "rust-shared-memory",
            "rust-socket",
            "rust-tokio-shared-memory",
            "rust-tokio-socket",
            "python-blocking",
            "python-asyncio",
        )
    }
    for manifest in MANIFESTS:
        for name, declared_features in manifest.implementations.items():
            if unknown_features := set(declared_features) - FEATURES:
                raise ValueError(f"{manifest.path} declares {sorted(unknown_features)}, expected {sorted(FEATURES)}")
            if not manifest.list_missing_tools():
                features[name] = frozenset(declared_features)
    return features


IMPLEMENTATION_FEATURES = collect_features()


@cache
def build_driver(implementation: str) -> list[str]:
    """Runs the `build` command of the manifest that lists `implementation`, and returns the driver's command."""
    manifest = next(manifest for manifest in MANIFESTS if implementation in manifest.implementations)
    with manifest.path.open() as lock_file:
        # Each worker of pytest-xdist builds the driver.
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        output = subprocess.check_output(manifest.build, cwd=manifest.path.parent, text=True)
    return [*shlex.split(output.splitlines()[-1]), implementation]
