#!/usr/bin/env python3
"""Usage: print_licenses.py [PACKAGE]

Prints the license notices of the third-party crates in PACKAGE, by default `ordercast-cli`, and of their C code.
"""

import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
NOTICE_PATTERN = re.compile(r"licen[cs]e|copying|copyright|notice", re.IGNORECASE)


def run_cargo(*arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments, "--locked"], cwd=REPOSITORY, encoding="utf-8")


def print_licenses(package_name: str = "ordercast-cli") -> None:
    tree = run_cargo("tree", f"--package={package_name}", "--edges=normal,no-proc-macro", "--prefix=none")
    linked_crates = {" ".join(line.split()[:2]) for line in tree.splitlines()}
    crates_by_notice: defaultdict[str, list[str]] = defaultdict(list)
    print("This Ordercast package contains these crates. Their license notices follow the list.\n")
    for package in json.loads(run_cargo("metadata", "--format-version=1"))["packages"]:
        crate = f"{package['name']} v{package['version']}"
        if crate in linked_crates and package["source"] is not None:
            print(f"{crate}: {package['license']}, {package['repository']}")
            for path in sorted(Path(package["manifest_path"]).parent.rglob("*")):
                if path.is_file() and NOTICE_PATTERN.match(path.name):
                    crates_by_notice[path.read_text("utf-8", "replace").strip()].append(crate)
    for notice, crates in crates_by_notice.items():
        print(f"\n{'=' * 80}\n{', '.join(crates)}\n\n{notice}")


if __name__ == "__main__":
    print_licenses(*sys.argv[1:])
