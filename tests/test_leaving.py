"""Volunteers that leave properly break off no answer, though nobody is left to take it."""

import signal
import time

import pytest
import requests
from attacks.hostile import join
from common import eventually
from models.llama import Llama
from pool import Pool
from test_cache_room import CACHE_MIB


@pytest.mark.parametrize("gateways, leavers, choices", [(2, 1, 1), (3, 2, 1), (1, 1, 16), (3, 2, 8)])
def test_the_last_of_a_stage_finish_an_answer(tmp_path, gateways, leavers, choices):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2], gateways=gateways) as pool:
        # It has little room, so choices take turns.
        first = pool.volunteer("first", pool.invite(1), "--class", "exact", "--threads", "1", "--cache-mib", CACHE_MIB)
        last = [pool.volunteer(f"last-{it}", pool.invite(2), "--class", "exact", "--threads", "1") for it in range(leavers)]
        assert all(it.says("Joined") for it in (first, *last))
        eventually(lambda: all(it.get("/v1/status")["reachable"] == [1, leavers] for it in pool.gateways), "all have joined")
        asked = {"prompt": "Once", "max_tokens": 1000 if choices == 1 else 300, "n": choices, "ignore_eos": True, "stream": True}
        answer = requests.post(pool.url + "/v1/completions", json=asked, headers={"Authorization": f"Bearer {pool.token}"}, stream=True, timeout=120)
        events = (line for line in answer.iter_lines(None) if line.startswith(b"data:"))
        next(events)
        for it in last:
            it.child.send_signal(signal.SIGINT)
        # The last of a stage takes new work for a few seconds anyway. The answer crawls for longer than that.
        for _ in range(30):
            first.child.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            first.child.send_signal(signal.SIGCONT)
            time.sleep(0.002)
        *_, end = events
        assert end == b"data: [DONE]"
        assert all(it.child.wait(120) == 0 and it.says("Left after") for it in last)


def test_a_leaver_finishes_its_answer_though_the_majority_is_lost_late_in_that(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        first, delay_s = Llama(pool, 1), [0.1]
        join(pool, [(1, "fp32", lambda x, _: time.sleep(delay_s[0]) or first(x))])
        leaver = pool.volunteer("leaver", pool.invite(2), "--class", "fp32", "--threads", "1")
        leaver.says("Joined")
        eventually(lambda: pool.get("/v1/status")["reachable"] == [1, 1], "both have joined")
        asked = {"prompt": "Once", "max_tokens": 400, "ignore_eos": True, "stream": True}
        answer = requests.post(pool.url + "/v1/completions", json=asked, headers={"Authorization": f"Bearer {pool.token}"}, stream=True, timeout=120)
        events = (line for line in answer.iter_lines(None) if line.startswith(b"data:"))
        next(events)
        leaver.child.send_signal(signal.SIGINT)
        # For longer than a leaver waits in an outage.
        time.sleep(15)
        pool.kill(*pool.named("verifier"))
        time.sleep(8)
        delay_s[0] = 0
        *_, end = events
        assert end == b"data: [DONE]"


def test_a_leavers_answer_outlives_a_neighbour_that_has_a_spare(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        first, leaver = (pool.volunteer(f"v{it}", pool.invite(it), "--class", "exact", "--threads", "1") for it in (1, 2))
        assert first.says("Joined") and leaver.says("Joined")
        eventually(lambda: pool.get("/v1/status")["reachable"] == [1, 1], "both have joined")
        asked = {"prompt": "Once", "max_tokens": 1000, "ignore_eos": True, "stream": True}
        answer = requests.post(pool.url + "/v1/completions", json=asked, headers={"Authorization": f"Bearer {pool.token}"}, stream=True, timeout=40)
        events = (line for line in answer.iter_lines(None) if line.startswith(b"data:"))
        next(events)
        leaver.child.send_signal(signal.SIGINT)
        for _ in range(30):
            first.child.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            first.child.send_signal(signal.SIGCONT)
            time.sleep(0.002)
        first.child.kill()
        pool.volunteer("spare", pool.invite(1), "--class", "exact", "--threads", "1")
        *_, end = events
        assert end == b"data: [DONE]"
