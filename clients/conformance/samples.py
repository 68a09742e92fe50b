"""The code blocks of the user manual. The word after a block's language names the test or CI step that runs it."""

import re
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).parents[2]
PAGES = [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md")), REPOSITORY / "clients/python/README.md"]


class Sample(NamedTuple):
    page: Path
    language: str
    runner_name: str
    code: str


SAMPLES = [
    Sample(page, *match)
    for page in PAGES
    for match in re.findall(r"^```(\w*) ?(\w*)\n(.*?)^```$", page.read_text(), re.DOTALL | re.MULTILINE)
]


def list_samples(runner_name: str) -> list[Sample]:
    return [sample for sample in SAMPLES if sample.runner_name == runner_name]
