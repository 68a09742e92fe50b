"""Usage: enter_container.py JSON

Process 1 of a container's namespaces: mounts its file system, gives up its privileges, and executes its command.
"""

import ctypes
import json
import os
import subprocess
import sys
from pathlib import Path

PR_CAPBSET_DROP, PR_SET_NO_NEW_PRIVS = 24, 38
CAPABILITY_NUMBERS = {"CHOWN": 0}


def run_mount(*arguments: str | Path) -> None:
    subprocess.run(["mount", *arguments], check=True)


def enter_container(parameters: dict) -> None:
    root, security = Path(parameters["root"]), parameters["security"]
    run_mount("--bind", "-o", "ro" if security.get("readOnlyRootFilesystem") else "rw", root, root)
    run_mount("-t", "proc", "proc", root / "proc")
    run_mount("-t", "tmpfs", "tmpfs", root / "dev/shm")
    for source, destination, is_read_only in parameters["mounts"]:
        run_mount("--bind", "-o", "ro" if is_read_only else "rw", source, f"{root}{destination}")
    libc, capabilities = ctypes.CDLL(None), security.get("capabilities", {})
    if capabilities.get("drop") == ["ALL"]:
        kept_numbers = {CAPABILITY_NUMBERS[name] for name in capabilities.get("add", [])}
        for number in set(range(int(Path("/proc/sys/kernel/cap_last_cap").read_text()) + 1)) - kept_numbers:
            assert libc.prctl(PR_CAPBSET_DROP, number, 0, 0, 0) == 0
    if security.get("allowPrivilegeEscalation") is False:
        assert libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
    os.chroot(root)
    os.chdir("/")
    os.setgroups(security.get("supplementalGroups", []) + ([security["fsGroup"]] if "fsGroup" in security else []))
    os.setgid(security["runAsGroup"])
    os.setuid(security["runAsUser"])
    os.execve(parameters["command"][0], parameters["command"], parameters["environment"])


if __name__ == "__main__":
    enter_container(json.loads(sys.argv[1]))
