"""The outside checker finds what it is meant to find, and passes nothing on too little evidence."""

import subprocess
import sys
from typing import Any

import numpy as np
import pytest
from common import ROOT, WIDTH
from faithful.files import draw_weights
from models import stand_in

CHECKER = ROOT / "tests/promises"
sys.path.append(str(CHECKER))

from classifier import classify  # noqa: E402
from rows import Reference  # noqa: E402


def judge_the_sample(*options: str) -> list[list[str]]:
    """The words of each line that it prints. The sample is a real record, cut down and mended in one request."""
    command = [sys.executable, CHECKER / "record.py", "--again", CHECKER / "sample", *options]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return [line.split() for line in done.stdout.splitlines()]


def test_a_faultless_record_passes_but_for_the_checks_that_saw_nothing() -> None:
    outcomes = {" ".join(line[line.index("of") + 2 :]): line[0] for line in judge_the_sample()[1:-1]}
    assert outcomes["nobody honest is flagged"] == outcomes["verdicts keep one order and never shrink"] == "held"
    assert outcomes["no canary is replayed"] == "untested"


def test_each_error_that_is_planted_in_it_is_found() -> None:
    assert sum(line[0] == "found" for line in judge_the_sample("--plant")) >= 120


def sights(count: int, one_in: int) -> list[dict[str, Any]]:
    random = np.random.default_rng(1)
    return [dict(is_canary=at % one_in == 0, features=dict(gap=random.random())) for at in range(count)]


@pytest.mark.parametrize("count", [0, 5_000, 20_000, 60_000])
def test_too_few_canaries_are_no_evidence(count: int) -> None:
    assert classify(sights(count, one_in=50))[1] is None


def test_a_faint_sign_of_canaries_is_found_among_enough_of_them() -> None:
    seen = sights(30_000, one_in=3)
    assert classify(seen)[1] is True
    for sight in seen[::36]:
        sight["features"]["gap"] = 0
    assert classify(seen)[1] is False


def test_underflow_is_not_excused() -> None:
    """The weights are fixed, since they decide how much an error in that row grows."""
    rng = np.random.default_rng(1)
    stages = [[it.astype("f8") for it in draw_weights(rng, WIDTH).values()] for _ in range(8)]
    x = np.stack([np.ones(WIDTH, "f4"), np.eye(WIDTH, dtype="f4")[223] * np.float32(-3.56e-5)])
    honest = x
    for stage in stages:
        honest = stand_in.forward(stage, honest).astype("f2").astype("f8")
    gate, up, down = (it.astype("f2") for it in stages[0])
    n = (x[1:] / np.sqrt(np.mean(x[1:] ** 2) + 1e-6)).astype("f2")
    g = n @ gate
    honest[1:] = stand_in.reference(stages[1:], x[1:].astype("f2") + (g / (1 + np.exp(-g)) * (n @ up)) @ down)
    reference = Reference(stages, x, rng)

    def passes(y: Any, declared: str) -> bool:
        return reference.excess(y, [declared] * len(stages)) <= 1

    assert not passes(honest, "fp16")
    honest[1] = reference.right[1]
    assert passes(honest, "fp16")
    assert not passes(honest * [[1.03], [1]], "fp16") and not passes(honest * [[1], [1.5]], "fp16")
