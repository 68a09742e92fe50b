#!/usr/bin/env python3
"""Usage: stage_documents.py OUTPUT_DIRECTORY

Copies the documentation, and every file that it links to, with the repository's layout, so that the links still work.
"""

import re
import shutil
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
ROOT_NAMES = ["README.md", "CHANGELOG.md", "LICENSE-APACHE", "LICENSE-MIT", "docs", "workloads"]
# The path of a Markdown link that has no URL scheme, without its fragment.
LINK_PATTERN = re.compile(r"\]\(([\w./-]+)[#)]")


def stage_documents(output_directory: Path) -> None:
    pending_paths = [REPOSITORY / name for name in ROOT_NAMES]
    while pending_paths:
        path = pending_paths.pop().resolve()
        destination = output_directory / path.relative_to(REPOSITORY)
        if path.is_dir():
            pending_paths += (child for child in path.iterdir() if child.name != "__pycache__")
        elif not path.exists():
            print(f"warning: a link refers to {path}, which does not exist", file=sys.stderr)
        elif not destination.exists():
            destination.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(path, destination)
            if path.suffix == ".md":
                pending_paths += (path.parent / link for link in LINK_PATTERN.findall(path.read_text("utf-8")))


if __name__ == "__main__":
    stage_documents(Path(sys.argv[1]))
