"""A stalled client must not make another client's cursor expire in their leaf's restart, at protocol version 8."""

from functools import partial

from harness import run_script
from leaf_restart import check_leaf_restart

run_script(partial(check_leaf_restart, 8))
