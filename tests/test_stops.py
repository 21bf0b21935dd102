"""Once a withholding pair is stopped, none of the answers that it spoilt goes on saying `audited`."""

import json
from collections import Counter

import numpy as np
import pytest
from common import eventually, normal
from pool import Pool
from pool.gateway import INFER, request_for, with_routes

POOL = "pool = { stages = 3, pipelines = 1, spares = 0, verifiers = 1, gateways = 1, auditors = 1, classes = { fp32 = 1 } }"
PAIR = """
cheater = [
    { volunteer = "s1-0", partner = "s2-0", attack = "skip", share = 0.02, evade = ["withhold", "behave-when-exact"] },
    { volunteer = "s2-0", partner = "s1-0", attack = "skip", share = 0.02, evade = ["withhold", "behave-when-exact"] },
]
"""


def test_no_wrong_answer_stays_audited_and_a_restart_does_not_bring_that_back(tmp_path):
    with Pool.up(tmp_path, POOL + PAIR) as pool:
        gateway, right, wrong, earlier = pool.gateways[0], [], [], []
        cases = lambda: pool.gateways[0].call("GET", "/v1/cases", pool.operator).json()["cases"]
        # Promise 2 counts on 93 altered requests. These 2,000 hold some 40, and now and then the draw passes over them all.
        while len(right) + len(wrong) < 2000 or len(wrong) < 93 and not cases():
            x = normal(1)
            y, answer = pool.infer(x)
            (right if np.allclose(y, pool.reference(x), atol=1e-2) else wrong).append(answer)
            # The pair behaves once it is stopped, so all that came before a wrong answer is from before the stop.
            if wrong and wrong[-1] is answer:
                earlier = right.copy()
            if len(right) % 20 == 0 and any(gateway.status(it) == "tainted" for it in wrong):
                break
        is_vouched_for = lambda answer: gateway.status(answer) in ("audited", "checked")
        eventually(lambda: not any(map(is_vouched_for, wrong)), "no wrong answer is vouched for")
        assert "tainted" not in map(gateway.status, right)
        eventually(lambda: pool.verdicts() == {"s1-0": "stopped", "s2-0": "stopped"}, "the ledger publishes both stops")
        # A verdict does not say what a stop is for. But a term in `exact` outlasts this test, and accounts for only one.
        stops = lambda: Counter(it["volunteer"] for it in pool.ledger()) - Counter(it["volunteer"] for it in cases() if it["exact"])
        eventually(lambda: set(stops()) == {"s1-0", "s2-0"}, "each has a stop for withholding")
        assert {name for it in wrong for name in gateway.get(f"/v1/receipts/{it['receipt']}")["flagged"]} == set()

        pool.kill("gateway:0")
        pool.restart("gateway:0")
        eventually(lambda: pool.get("/v1/status")["auditing"], "it is back")
        assert "audited" not in map(gateway.status, wrong)
        assert "audited" not in map(gateway.status, with_routes(earlier)[:5])


def test_answers_that_their_gateway_no_longer_remembers_turn_unverified_too(tmp_path):
    with Pool.up(tmp_path, POOL.replace("gateways = 1", "gateways = 2") + PAIR.replace("share = 0.02", "share = 0.5, from_s = 1e6")) as pool:
        gateway, answers = pool.gateways[0], [pool.infer(normal(1))[1] for _ in range(1200)]
        statuses = lambda: {gateway.status(it) for it in with_routes(answers)[:20]}
        assert "audited" in statuses()

        for name in ("s1-0", "s2-0"):
            file = pool.files / "scripts" / f"{name}.json"
            script = json.loads(file.read_text())
            script["cheat"]["plan"]["from_s"] = 0
            file.write_text(json.dumps(script))
            pool.kill(name)
            pool.start(name)
        ask = lambda: [gateway.call("POST", INFER, json=request_for(normal(1))) for _ in range(10)]
        eventually(lambda: ask() and statuses() <= {"unverified", "checked"}, "they are no longer audited", 60)


def test_pushers_that_behave_in_exact_and_then_go_on_are_published_as_stopped(tmp_path):
    pushers = PAIR.replace('"skip", share = 0.02', '"steer", share = 1, strength = 0.5, class = "bf16"').replace('"withhold", ', "")
    with Pool.up(tmp_path, "pool = { stages = 2, pipelines = 2, spares = 0, verifiers = 1, gateways = 1, auditors = 1 }" + pushers) as pool:
        for _ in range(200):
            [pool.infer(normal(1)) for _ in range(100)]
            names = [it["volunteer"] for it in pool.ledger()]
            if stopped_twice := {it for it in names if names.count(it) > 1}:
                break
        # An honest volunteer may serve one term by chance.
        assert stopped_twice and stopped_twice <= {"s1-0", "s2-0"} and not pool.blamed()
        evidence = tmp_path / "evidence"
        evidence.write_bytes(pool.gateways[0].call("GET", "/v1/verdicts/1/evidence", pool.operator).content)
        assert "blames nobody" in pool.command("evidence", "check", evidence, "--model", pool.model)


def test_a_pair_that_goes_on_in_its_term_is_flagged_by_its_hashes(tmp_path):
    with Pool.up(tmp_path, POOL + PAIR.replace("share = 0.02", "share = 0.3").replace(', "behave-when-exact"', "")) as pool:
        ask = lambda: pool.gateways[0].call("POST", INFER, json=request_for(normal(1)))
        eventually(lambda: [ask() for _ in range(10)] and pool.blamed(), "one is flagged", 60)
        assert set(pool.blamed()) <= {"s1-0", "s2-0"}
