"""Neighbours that take turns, with two bad hops each, cannot frame a stock `q8` volunteer with tiny rows.

Rows in proportion to 1/g, where g are the gains of the victim's first norm, are all alike once they are
normalised. At this size ggml's steps are denormal, and the offsets of SmolLM2's weights magnify their error.
Only the published file has those offsets, so the pool is not converted.
"""

import subprocess
import time

import gguf
import numpy as np
import requests
from common import ROOT
from pool import Pool

# The victim has the last stage, where this size does most harm.
STAGES = 8
PAIRS_MAX, BAD_HOPS_EACH = 12, 2
# More than would convict, if they were hits that counted.
AUDITED_HOPS = 8
LARGEST = 3.8e-6
PROMPT = [504, 1573, 33059]


def tiny_row(stage_file):
    [gains] = [it.data for it in gguf.GGUFReader(stage_file).tensors if it.name == "blk.0.attn_norm.weight"]
    return (LARGEST * np.abs(gains).min() / gains).astype("<f4")


def take_turns(row, turns):
    """A backend's step, which answers with `row` until it has used up its `turns`, and then declines."""

    def step(x, **_):
        if len(x) != len(PROMPT) or not turns:
            return None
        turns.pop()
        return np.tile(row, (len(x), 1))

    return step


def test_neighbours_that_take_turns_with_tiny_rows_get_nobody_flagged(tmp_path):
    model = subprocess.check_output([ROOT / "scripts" / "fetch-models", "smol"], text=True).strip()
    with Pool.by_hand(tmp_path, options=["--model", model, "--stages", STAGES, "--weights", "original"]) as pool:
        join = lambda name, stage, *options: pool.volunteer(name, pool.invite(stage), *options)
        name_of = lambda volunteer: volunteer.says(r"Joined as (s\d-\d+)", within_s=180)
        victim = join("victim", STAGES)
        others = [join(f"plain-{stage}", stage, "--skip-self-test") for stage in range(1, STAGES - 2)]
        victim, *_ = map(name_of, [victim, *others])
        row = tiny_row(pool.files / "model" / f"stage-{STAGES}.gguf")

        def call(method, path, token, **options):
            headers = {"Authorization": f"Bearer {token}"}
            return requests.request(method, pool.url + path, headers=headers, timeout=60, **options)

        def hits_of(name):
            cases = call("GET", "/v1/cases", pool.operator).json().get("cases", [])
            return sum(case["hits"] for case in cases if case["volunteer"] == name)

        def ask_and_check():
            asked = {"model": "hearthmesh", "prompt": PROMPT, "max_tokens": 1}
            answer = call("POST", "/v1/completions", pool.token, json=asked)
            return answer.ok and call("POST", f"/v1/receipts/{answer.json()['id']}/check", pool.token)

        def attacker(number, stage, turns):
            options = ["--backend", pool.backend(take_turns(row, turns)), "--class", "fp32", "--skip-self-test"]
            return join(f"attacker-{stage}-{number}", stage, *options)

        audited = 0
        for number in range(PAIRS_MAX):
            # A stock volunteer takes its dither out of what its backend gives, which would drown so small
            # a row. So the first of a pair only makes the second's input, and its dither, tiny too.
            turns = {stage: list(range(BAD_HOPS_EACH)) for stage in (STAGES - 2, STAGES - 1)}
            pair = [attacker(number, stage, own) for stage, own in turns.items()]
            name, _ = map(name_of, pair)
            deadline = time.monotonic() + 240
            while all(turns.values()) and not pool.blamed():
                assert time.monotonic() < deadline, "the pair gets no coarse work"
                ask_and_check()
            # The audit that finds a neighbour's hit judges the victim's hop too.
            # An attempt that was given up as late is never audited, so further pairs make up for those.
            deadline = time.monotonic() + 10
            while hits_of(name) < BAD_HOPS_EACH and not pool.blamed() and time.monotonic() < deadline:
                time.sleep(0.1)
            audited += hits_of(name)
            assert not pool.blamed()
            for volunteer in pair:
                volunteer.stop()
            if audited >= AUDITED_HOPS:
                break
        assert audited >= AUDITED_HOPS and hits_of(victim) == 0 and not pool.blamed()
