"""Far inputs, diluted hits and long conversations shelter no cheater. The longer runs are commands in tests/attacks."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from attacks import dilution, far_inputs
from attacks.hostile import complete, join, status
from common import eventually, normal
from models.llama import Llama, distance, embeddings
from pool import Pool, ailments


def test_a_cheater_behind_a_user_s_far_inputs_is_flagged_and_all_that_it_altered_is_tainted(tmp_path):
    seen = far_inputs.run(tmp_path, far_inputs.User, requests_after=100)
    assert far_inputs.holds(seen), seen
    # The draw may have found every bad answer. That it can miss any is why the rest are tainted too.
    assert seen["others_tainted"] > 0, seen


def test_a_stage_s_only_volunteer_that_fails_most_attempts_is_flagged(tmp_path):
    seen = dilution.run(tmp_path, "failing", 3)
    assert dilution.holds(seen), seen


@pytest.mark.no_canaries("each wrecked request has to be the one that is checked")
def test_a_cheater_that_fails_170_attempts_for_each_request_is_flagged_and_not_only_stopped(tmp_path):
    """It wrecks every 20th request, which is checked in full, and then fails 3,400 attempts."""
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool, ThreadPoolExecutor(8) as users:
        stage, state = Llama(pool, 1), dict(does="work", failed=0)

        def cheat(x, _):
            if state["does"] == "fail":
                state["failed"] += 1
                return None
            return stage(x) + (state["does"] == "wreck")

        def ask(**wishes):
            asked = dict(model="hearthmesh", prompt=[5, 6, 7], max_tokens=2, ignore_eos=True, stream=True, hearthmesh=wishes)
            headers = {"Authorization": f"Bearer {pool.token}"}
            return requests.post(pool.url + "/v1/completions", json=asked, headers=headers, timeout=120).text

        def fail_until(count):
            while state["failed"] < count and not pool.verdicts():
                ask()

        cheater, _ = join(pool, [(1, "bf16", cheat), (2, "fp32", None)])
        for done in range(1, 94):
            state["does"] = "work"
            assert all('"integrity"' in ask() for _ in range(19))
            state["does"] = "wreck"
            # A checked answer is `exact` unless it says otherwise, and that would pass the backend by.
            assert '"tainted"' in ask(check=True, exact=False) or pool.verdicts()
            state["does"] = "fail"
            list(users.map(fail_until, [done * 3_400] * 8))
            if pool.verdicts():
                break
        assert pool.verdicts() == {cheater: "flagged"}


@pytest.mark.no_canaries("the conversation has to reach the cheater while the auditor is paused")
def test_a_cheater_that_keeps_its_bad_hops_to_the_turns_of_one_conversation_is_flagged(tmp_path):
    """All hits on one KV cache count as one. It alters 93 turns at most, the first of them before any is audited."""
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        stage, mark = Llama(pool, 1), embeddings(pool)[[dilution.SIGNAL]]
        cheat = lambda x, _: stage(x) + (distance(x[:1], mark)[0] < 0.05)
        cheater, _ = join(pool, [(1, "bf16", cheat), (2, "fp32", None)])
        prompt = [dilution.SIGNAL] + [5] * 40
        # Too briefly for answers to be unverified.
        pool.signal("auditor:0", signal.SIGSTOP)
        threading.Timer(0.6, pool.signal, ["auditor:0", signal.SIGCONT]).start()
        for _ in range(93):
            prompt += [6, 7]
            complete(pool, prompt, tokens=1)
            if pool.verdicts():
                break
        eventually(pool.verdicts, "there is a verdict")
        assert pool.verdicts() == {cheater: "flagged"}


@pytest.mark.no_canaries("a displaced answer would show the gateway that the auditor is held")
def test_a_cheater_whose_hits_go_down_with_their_gateway_has_every_later_hop_checked(tmp_path):
    """No verifier is up to take the hits, and the gateway dies before it hears of them. Only the auditor is left to tell."""
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        stage, push = Llama(pool, 1), 0
        cheater, _ = join(pool, [(1, "fp32", lambda x, _: stage(x) + push), (2, "fp32", None)])
        verifiers, hang = pool.named("verifier"), ailments.restart_hung(pool, "auditor:0")
        pool.kill(*verifiers)
        eventually(lambda: not (it := pool.get("/v1/status"))["majority"] and it["auditors"], "only the ledger is away")
        push = 1
        # That none of them is drawn has a chance of two in a million.
        [complete(pool, [5, 6, 7]) for _ in range(60)]
        push = 0
        pool.kill("gateway:0")
        hang.unlink()
        [pool.start(it) for it in [*verifiers, "gateway:0"]]
        profile = lambda: pool.gateways[0].get(f"/v1/cases/{cheater}", pool.operator)
        eventually(lambda: pool.get("/v1/status").get("auditing") and complete(pool, [5, 6, 7]), "it audits again", 60)
        before = profile()["clean_hops"]
        assert all(complete(pool, [5, 6, 7]) for _ in range(100))
        eventually(lambda: profile()["clean_hops"] >= before + 100, "every hop is checked", 30)
        assert profile()["hits"] == 0 and not profile()["quarantined"] and not pool.ledger()


def test_a_draw_outlives_its_gateway_and_its_auditor_and_costs_nothing_if_that_can_vouch_for_it(tmp_path):
    """The auditor never gets to the audit, and every verifier dies too, so only the log is left to tell."""
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        name, other = join(pool, [(1, "exact", None), (2, "exact", None)])
        gateway = pool.gateways[0]
        is_idle = lambda: "hearthmesh_audits_pending 0" in gateway.call("GET", "/metrics", pool.operator).text
        clean_hops = lambda: eventually(lambda: gateway.get(f"/v1/cases/{name}", pool.operator), "the ledger answers")["clean_hops"]

        def checked_of_200():
            """The first 200 cannot all settle until every draw of the earlier gateway is decided."""
            eventually(lambda: all(pool.get(f"/v1/volunteers/{it}").get("uptime_s") is not None for it in (name, other)), "both are back", 60)
            pool.await_audits()
            for _ in range(2):
                eventually(is_idle, "the audits end")
                before = clean_hops()
                [pool.infer(normal(1)) for _ in range(200)]
            eventually(is_idle, "the audits end")
            return clean_hops() - before

        checked_of_200()
        pool.kill("gateway:0")
        pool.start("gateway:0")
        assert checked_of_200() < 150

        def lose_a_draw():
            pool.signal("auditor:0", signal.SIGSTOP)
            eventually(lambda: [pool.infer(normal(1)) for _ in range(20)][-1][1]["integrity"] == "unverified", "the auditor is missed")
            time.sleep(3)
            was_drawn = not is_idle()
            pool.kill("gateway:0", "auditor:0", *pool.named("verifier"))
            [pool.start(it) for it in [*pool.named("verifier"), "auditor:0", "gateway:0"]]
            checked = checked_of_200()
            return [checked] if was_drawn else None

        assert eventually(lose_a_draw, "one is drawn", 180)[0] >= 190
