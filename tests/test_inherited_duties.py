"""What a gateway has begun is seen through after it has gone, and its restart costs nobody a label."""

import json
import random
import shutil
import signal
import tomllib
from pathlib import Path

import pytest
from common import eventually, normal
from pool import Pool, ailments
from test_hung_disks import hang_on
from test_moved_turns import cached, words
from test_power_cuts import (
    POOL,
    await_rechecks,
    await_stop,
    cases,
    change_class,
    complete,
    has_none,
    lose_hops,
    route,
    stream,
    undrawn,
)

TWO_PIPELINES = POOL.replace("pipelines = 1", "pipelines = 2")
ADA = {"user": "ada"}
PAIR = ("s1-0", "s2-0")
HIDER = """
[[cheater]]
volunteer = "%s"
partner = "%s"
class = "fp32"
attack = "skip"
share = 1.0
evade = ["withhold", "behave-when-exact"]
"""
HIDERS = HIDER % PAIR + HIDER % PAIR[::-1]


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
            reply = giver.call(
                "POST", "/v1/completions", json=ADA | {"prompt": prompt, "max_tokens": 8, "ignore_eos": True}
            )
            # It fails if the cheater is caught at once.
            if not reply.ok:
                return False
            first = reply.json()["hearthmesh"]
            # A look-up at the other gateway waits for the answer's end, and so for its prompt to be announced.
            taker.status(first)
            later = taker.call("POST", "/v1/completions", json=ADA | {"prompt": [*prompt, 30], "max_tokens": 8}).json()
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


def test_a_tensor_that_is_withheld_after_a_restart_taints_no_right_answer(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_PIPELINES.replace("[1, 1]", "[5, 5]") % "q8") as pool:
        eventually(lambda: complete(pool)["integrity"] == "audited", "it audits")
        gateway, earlier = pool.gateways[0], undrawn(pool, 30)
        with stream(pool) as answer:
            pair = route(pool, answer)[:2]
            pool.kill(*pair)
            eventually(lambda: cases(pool) >= set(pair), "both are in quarantine", 60)
        eventually(lambda: "findings_waiting 0" in gateway.call("GET", "/metrics", pool.operator).text, "all is saved")
        pool.kill("gateway:0")
        pool.restart("gateway:0")
        lose_hops(pool, *pair)
        for name in pair:
            change_class(pool, name, "q8", "bf16")
            pool.start(name)
        await_stop(pool, pair, earlier)
        assert gateway.status(answer) == "unverified" and not pool.ledger()


def restart_while_the_hiders_are_paused(pool: Pool) -> None:
    for stage in 1, 2:
        pool.volunteer(f"spare-{stage}", pool.invite(stage))
    eventually(lambda: cases(pool) >= set(PAIR), "both are in quarantine", 90)
    eventually(lambda: has_none(pool, "findings_waiting"), "all is saved")
    assert not pool.ledger()
    pool.kill("gateway:0")
    pool.restart("gateway:0")
    for name in PAIR:
        pool.signal(name, signal.SIGCONT)


@pytest.mark.no_canaries("a canary would catch the pair first")
def test_a_pair_that_spoilt_an_answer_is_published_though_it_withholds_only_after_a_restart(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL.replace("[1, 1]", "[5, 5]") % "fp32" + HIDERS) as pool:
        with stream(pool) as answer:
            for name in PAIR:
                pool.signal(name, signal.SIGSTOP)
            restart_while_the_hiders_are_paused(pool)
        eventually(lambda: pool.verdicts() == dict.fromkeys(PAIR, "stopped"), "both are published", 90)
        assert pool.gateways[0].status(answer) == "tainted"


@pytest.mark.no_canaries("a canary would catch the pair first")
def test_the_heir_of_a_recheck_tests_the_stand_ins_answer_and_taints_a_wrong_one(tmp_path: Path) -> None:
    def first_is_not_drawn() -> bool:
        with Pool.up(tmp_path / str(random.random()), POOL.replace('model = "tiny"\n', "") % "fp32" + HIDERS) as pool:
            gateway = pool.gateways[0]
            answer = pool.infer(normal(1))[1]
            await_rechecks(pool, [1] * 3)
            if cases(pool) or gateway.status(answer) != "audited":
                return False
            for name in PAIR:
                pool.signal(name, signal.SIGSTOP)
            assert gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check").ok
            restart_while_the_hiders_are_paused(pool)
            eventually(lambda: gateway.status(answer) == "tainted", "the answer is tainted", 60)
            return True

    assert any(first_is_not_drawn() for _ in range(20))


@pytest.mark.no_canaries("only draws are to find the cheater")
@pytest.mark.parametrize("kind", ["exact", "fp32"])
def test_the_hit_of_a_draw_that_is_taken_over_counts(tmp_path: Path, kind: str) -> None:
    cheater = f'cheater = [{{ volunteer = "s2-0", class = "{kind}", share = 1.0, attack = "skip" }}]'
    with Pool.up(tmp_path, cheater + POOL.replace("gateways = 1", "gateways = 2") % kind) as pool:
        pool.kill("gateway:0")
        own_model = shutil.copytree(pool.files / "model", tmp_path / "model")
        pool.nodes["gateway:0"]["command"] += ["--model", own_model]
        pool.restart("gateway:0")
        eventually(lambda: (it := pool.get("/v1/status"))["auditing"] and it["reachable"] == [1] * 3, "it audits")
        # So it can confirm no hit, and its draws stay open. One of so many is drawn but for one time in 10,000.
        hang_on(next(own_model.glob("stage-2*")))
        answers = [complete(pool, 1) for _ in range(45)]
        pool.gateways[1].status(answers[-1])
        pool.kill("gateway:0")
        heir = pool.gateways[1]

        def has_a_hit() -> bool:
            case = heir.call("GET", "/v1/cases/s2-0", pool.operator).json() or {}
            return bool(case.get("hits") or heir.get("/v1/verdicts")["verdicts"])

        eventually(has_a_hit, "the hit counts")


def lines_between_gateways(pool: Pool) -> list[ailments.Line]:
    lines = []
    for seat, gateway in enumerate(tomllib.loads((pool.files / "pool.toml").read_text())["gateways"]):
        host, port = gateway["address"].rsplit(":", 1)
        lines.append(pool.enter_context(ailments.Line((host, int(port)))))
        ailments.restart_with(pool, f"gateway:{1 - seat}", ailments.detours({gateway["address"]: lines[-1].port}))

    def are_both_back() -> bool:
        states = [it.get("/v1/status") for it in pool.gateways]
        return all(it["auditing"] and it["reachable"] == [1] * 3 for it in states)

    eventually(are_both_back, "both audit")
    return lines


@pytest.mark.no_canaries("a canary would catch the cheater first")
def test_a_taint_reaches_a_later_turn_though_the_gateways_lose_their_link_during_it(tmp_path: Path) -> None:
    cheater = 'cheater = [{ volunteer = "s2-0", class = "fp32", share = 1.0, strength = 50 }]'
    scenario = cheater + POOL.replace("gateways = 1", "gateways = 2").replace("[1, 1]", "[5, 5]") % "fp32"

    def moves_before_either_is_drawn() -> bool:
        with Pool.up(tmp_path / str(random.random()), scenario) as pool:
            (giver, taker), lines, prompt = pool.gateways, lines_between_gateways(pool), words(61)
            reply = giver.call(
                "POST", "/v1/completions", json=ADA | {"prompt": prompt, "max_tokens": 8, "ignore_eos": True}
            )
            if not reply.ok:
                return False
            first = reply.json()["hearthmesh"]
            taker.status(first)
            asked = ADA | {"prompt": [*prompt, 30], "max_tokens": 50, "ignore_eos": True, "stream": True}
            asked["stream_options"] = {"include_usage": True}
            chunks = []
            with taker.call("POST", "/v1/completions", json=asked, stream=True) as response:
                for chunk in response.iter_lines(chunk_size=None):
                    if chunk.startswith(b"data: {"):
                        chunks.append(json.loads(chunk[5:]))
                        for line in lines:
                            line.rate = 0.01
            if not chunks or "error" in chunks[-1] or not cached(chunks[-1]):
                return False
            later = {"receipt": chunks[0]["id"]}
            pool.signal("gateway:1", signal.SIGTERM)
            assert pool.has_ended("gateway:1", 60)
            if cases(pool) or giver.status(later) != "audited":
                return False
            assert giver.call("POST", f"/v1/receipts/{first['receipt']}/check").ok
            eventually(lambda: giver.status(later) == "tainted", "the later turn is tainted")
            assert pool.ledger() == []
            return True

    assert any(moves_before_either_is_drawn() for _ in range(20))
