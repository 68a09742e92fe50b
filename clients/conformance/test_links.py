"""Checks the links of every Markdown file, and the paths of the manual in every other file."""

import re
import subprocess
from functools import cache

import pytest

from samples import REPOSITORY

LINK_PATTERN = re.compile(r"\]\(([\w./-]*)(?:#([\w-]+))?\)")
# Comments, alerts and packages name a page by its path in the repository or under /usr/share/doc/ordercast.
PATH_PATTERN = re.compile(r"\b((?:docs|journal)/[\w/-]+\.md)(?:#([\w-]+))?")


def remove_code_blocks(text):
    return re.sub(r"^ *```.*?^ *```", "", text, flags=re.DOTALL | re.MULTILINE)


@cache
def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", remove_code_blocks(path.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.skipif(not (REPOSITORY / ".git").exists(), reason="it needs Git's list of the files")
def test_every_link_has_a_target():
    broken_links = []
    for name in subprocess.check_output(["git", "ls-files"], cwd=REPOSITORY, text=True).splitlines():
        path = REPOSITORY / name
        text = path.read_text(errors="replace")
        links = [(REPOSITORY / target, anchor) for target, anchor in PATH_PATTERN.findall(text)]
        if path.suffix == ".md":
            matches = LINK_PATTERN.findall(remove_code_blocks(text))
            links += [(path.parent / target if target else path, anchor) for target, anchor in matches]
        broken_links += [
            f"{name}: {target}#{anchor}"
            for target, anchor in links
            if not target.exists() or (anchor and anchor not in list_anchors(target))
        ]
    assert not broken_links, "\n".join(broken_links)
