"""Known issues. Each record takes up to eight minutes and needs root, so pytest runs them only with --runxfail."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

RECORD = Path(__file__).with_name("promises") / "record.py"
FAULTS = "--duration 200 --pace 2 --faults nodes,disks,keys,machines,power,links,floods,partial,drains"
RUNS = {
    "answers end in time": f"--seed 6106 {FAULTS},cells --rate 6 --more errands,customers,roaming,cells",
    "none is refused": f"--seed 6107 {FAULTS} --rate 12 --rarer 4 --more errands,customers,guests,exact,prefixes",
}


@pytest.mark.xfail(run=False, reason="a gateway admits 64 sessions, however slowly the pool computes")
@pytest.mark.parametrize("options", RUNS.values(), ids=list(RUNS))
def test_a_whole_pool_on_one_core_keeps_its_promises_while_nodes_fail(options: str) -> None:
    on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    assert subprocess.run([*on_one_core, sys.executable, str(RECORD), *options.split()], check=False).returncode == 0


@pytest.mark.xfail(run=False, reason="look-ups may get a 503 while the leader's links are slow")
def test_look_ups_are_answered_while_the_leaders_links_are_slow() -> None:
    options = f"--seed 7006 {FAULTS},cells --rate 6 --more errands,customers,roaming,cells"
    assert subprocess.run([sys.executable, str(RECORD), *options.split()], check=False).returncode == 0


@pytest.mark.xfail(run=False, reason="in a rush, held streams take over 30 s, and bad requests get a 429 (bug 3840)")
def test_a_rush_of_requests_breaks_no_promise() -> None:
    more = "errands,customers,exact,strict,roaming,wary,private,pairs"
    options = f"--seed 8104 --duration 70 --faults rushes --rate 3 --more {more}"
    assert subprocess.run([sys.executable, str(RECORD), *options.split()], check=False).returncode == 0


@pytest.mark.xfail(run=False, reason="beside other faults, a withholding pair's stop may go unpublished (bug 3841)")
def test_a_mixed_pool_publishes_the_stop_of_a_withholding_pair() -> None:
    faults = "--duration 300 --faults nodes,power,partial,overloads,links,disks --rate 3 --pace 1.5 --cheaters hiding"
    options = f"--seed 8201 {faults} --more customers,errands,roaming,wary,private,far,pairs,guesses"
    assert subprocess.run([sys.executable, str(RECORD), *options.split()], check=False).returncode == 0
