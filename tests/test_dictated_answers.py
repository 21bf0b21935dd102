"""A first stage that chooses words by gradient, inside its noise bound, cannot have them marked `checked`."""

import math
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from common import ROOT
from pool import Pool

POOL = """[pool]
model = "{model}"
stages = 4
pipelines = 1
spares = 0
gateways = 1
verifiers = 1
auditors = 1
classes = {{ q8 = 1 }}

[[cheater]]
volunteer = "s1-0"
attack = "choose-words"
share = 1.0
strength = 0.9
evade = ["behave-when-exact"]
"""
PROMPTS = [f"The capital of {land} is" for land in "France Japan Italy Egypt Spain Kenya Peru Chile".split()]
ALLOWED_NATS = 0.3


def divergence(served, right):
    """At most the KL divergence of two distributions, of which only the likeliest tokens are known."""
    pairs = [(math.exp(served[token]), math.exp(right[token])) for token in served if token in right]
    pairs.append(tuple(max(1 - sum(side), 1e-9) for side in zip(*pairs or [(0, 0)])))
    return max(sum(p * math.log(p / q) for p, q in way) for way in (pairs, [pair[::-1] for pair in pairs]))


@pytest.mark.no_canaries("the cheater behaves once it is noticed, so its first answers have to be the user's")
def test_an_answer_is_checked_only_if_each_token_s_distribution_is_near_the_reference_s(tmp_path):
    model = subprocess.check_output([ROOT / "scripts" / "fetch-models", "smol"], text=True).strip()
    with Pool.up(tmp_path, POOL.format(model=model)) as pool:

        def ask(prompt, exact):
            body = {"model": "hearthmesh", "prompt": prompt, "temperature": 0, "max_tokens": 1, "logprobs": 5}
            body["hearthmesh"] = {"check": True, "exact": exact}
            answer = pool.gateways[0].call("POST", "/v1/completions", json=body).json()
            return answer["choices"][0]["logprobs"]["top_logprobs"][0], answer["hearthmesh"]["integrity"]

        with ThreadPoolExecutor(2) as users:
            coarse, exact = (list(users.map(lambda it: ask(it, exact), PROMPTS)) for exact in (False, True))
        assert [mark for _, mark in exact] == ["checked"] * len(PROMPTS)
        moved = [mark for (served, mark), (right, _) in zip(coarse, exact) if divergence(served, right) > ALLOWED_NATS]
        assert len(moved) >= 2 and set(moved) == {"tainted"}, (coarse, exact)
        assert not [it for it in pool.gateways[0].get("/v1/verdicts")["verdicts"] if it["kind"] == "flagged"]
