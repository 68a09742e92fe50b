"""Runs the unit tests of each library that has a manifest."""

import subprocess

import pytest

from implementations import MANIFESTS, build_driver


@pytest.mark.parametrize(
    "manifest",
    [manifest for manifest in MANIFESTS if not manifest.list_missing_tools()],
    ids=lambda manifest: manifest.path.parent.name,
)
def test_unit_tests_pass(manifest):
    # This build takes the lock, so the step finds its files up to date.
    build_driver(next(iter(manifest.implementations)))
    command = [manifest.path.with_name("check"), "run_unit_tests"]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    assert result.returncode == 0, result.stdout
    if skip_lines := [line for line in result.stdout.splitlines() if line.startswith("Skipped")]:
        pytest.skip(" ".join(skip_lines))
