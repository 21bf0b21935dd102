"""What a gateway has begun is seen through after it has gone, and its restart costs nobody a label."""

import random
import signal
from pathlib import Path

import pytest
from common import eventually
from pool import Pool
from test_moved_turns import cached, words
from test_power_cuts import POOL, cases, complete, route, stream, undrawn

TWO_PIPELINES = POOL.replace("pipelines = 1", "pipelines = 2")


@pytest.mark.no_canaries("a canary would catch the cheater first")
def test_a_recheck_that_finds_a_hit_after_a_restart_taints_its_answer_and_counts(tmp_path: Path) -> None:
    cheater = 'cheater = [{ volunteer = "s2-0", class = "fp32", share = 1.0, strength = 50 }]'
    with Pool.up(tmp_path, cheater + POOL.replace("[1, 1]", "[5, 5]") % "fp32") as pool:
        gateway, pair = pool.gateways[0], ("s1-0", "s2-0")
        with stream(pool) as answer:
            for name in pair:
                pool.signal(name, signal.SIGSTOP)
            for stage in 1, 2:
                pool.volunteer(f"spare-{stage}", pool.invite(stage))
            eventually(lambda: cases(pool) >= set(pair), "both are in quarantine", 60)
        eventually(lambda: "findings_waiting 0" in gateway.call("GET", "/metrics", pool.operator).text, "all is saved")
        pool.kill("gateway:0")
        pool.restart("gateway:0")
        for name in pair:
            pool.signal(name, signal.SIGCONT)
        eventually(lambda: gateway.status(answer) == "tainted", "the answer is tainted", 60)
        eventually(lambda: pool.blamed() or gateway.get("/v1/cases/s2-0", pool.operator)["hits"], "the hit counts")
        assert "stopped" not in [it["kind"] for it in pool.ledger()]


def test_a_restart_does_not_doubt_the_past_of_a_pair_that_then_shows_its_hops(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_PIPELINES % "q8") as pool:
        eventually(lambda: complete(pool)["integrity"] == "audited", "it audits")
        gateway, earlier = pool.gateways[0], undrawn(pool, 30)
        with stream(pool) as answer:
            pair = route(pool, answer)[:2]
            for name in pair:
                pool.signal(name, signal.SIGSTOP)
            eventually(lambda: cases(pool) >= set(pair), "both are in quarantine", 60)
        eventually(lambda: "findings_waiting 0" in gateway.call("GET", "/metrics", pool.operator).text, "all is saved")
        theirs = [it for it in earlier if set(pair) & set(route(pool, it))]
        pool.kill("gateway:0")
        pool.restart("gateway:0")
        for name in pair:
            pool.signal(name, signal.SIGCONT)
        eventually(lambda: not cases(pool), "their terms are undone", 60)
        assert set(map(gateway.status, theirs)) - {"checked"} == {"audited"}


@pytest.mark.no_canaries("a canary would catch the cheater first")
def test_a_taint_reaches_a_later_turn_whose_gateway_has_restarted(tmp_path: Path) -> None:
    cheater = 'cheater = [{ volunteer = "s2-0", class = "fp32", share = 1.0, strength = 50 }]'
    scenario = cheater + POOL.replace("gateways = 1", "gateways = 2") % "fp32"

    def moves_before_either_is_drawn() -> bool:
        with Pool.up(tmp_path / str(random.random()), scenario) as pool:
            giver, taker = pool.gateways
            prompt = words(61)
            reply = giver.call("POST", "/v1/completions", json={"prompt": prompt, "max_tokens": 8, "ignore_eos": True})
            # It fails if the cheater is caught at once.
            if not reply.ok:
                return False
            first = reply.json()["hearthmesh"]
            # A look-up at the other gateway waits for the answer's end, and so for its prompt to be announced.
            taker.status(first)
            later = taker.call("POST", "/v1/completions", json={"prompt": [*prompt, 30], "max_tokens": 8}).json()
            pool.signal("gateway:1", signal.SIGTERM)
            assert pool.has_ended("gateway:1", 60)
            if "error" in later or not cached(later) or cases(pool) or giver.status(later["hearthmesh"]) == "tainted":
                return False
            pool.restart("gateway:1")
            assert giver.call("POST", f"/v1/receipts/{first['receipt']}/check").ok
            eventually(lambda: giver.status(later["hearthmesh"]) == "tainted", "the later turn is tainted", 60)
            assert pool.ledger() == []
            return True

    # Each turn is drawn one time in five.
    assert any(moves_before_either_is_drawn() for _ in range(20))
