"""A canary takes a real request's place: volunteers see the same sessions either way, and users get the same answers."""

import contextlib
import json
import os
import random
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import requests
from attacks.hostile import begin, join
from browsing import browser, look, page  # noqa: F401
from common import LAB, ROOT, eventually, normal
from models import stand_in
from models.llama import Llama
from playwright.sync_api import expect
from pool import Pool
from pool.gateway import Gateway


def restart(pool, number, *options):
    name = f"gateway:{number}"
    pool.kill(name)
    pool.nodes[name]["command"] += options
    pool.start(name)
    eventually(lambda: is_up(pool.gateways[number], "majority"), "the gateway is back")


def is_up(gateway, key):
    with contextlib.suppress(OSError, AssertionError):
        return gateway.get("/v1/status")[key]


def await_volunteers(pool):
    eventually(lambda: all(is_up(it, "auditing") and all(is_up(it, "reachable") or [0]) for it in pool.gateways), "all serve at every gateway")


def metric(pool, gateway, name):
    return int(re.search(rf"^hearthmesh_{name}_total (\d+)", gateway.call("GET", "/metrics", pool.operator).text, re.M)[1])


def assert_displaced(gateway, about):
    assert (about["served_by"], about["route"], about["exact"]) == ("gateway", "", True)
    receipt = gateway.get(f"/v1/receipts/{about['receipt']}")
    assert (receipt["served_by"], receipt["route"], receipt["route_complete"], receipt["flagged"]) == ("gateway", [], True, [])
    assert receipt["status"] == about["integrity"]


class FirstStage:
    """Of the stand-in. It keeps what it is given, and skips its work when told to."""

    def __init__(self, pool):
        self.weights, self.seen, self.skips = stand_in.load(pool.model, "f8")[:1], [], False

    def __call__(self, x, **_):
        self.seen += [x.copy()] * bool(len(x))
        return x if self.skips else stand_in.reference(self.weights, x)


def serve_stand_in(pool):
    stage = FirstStage(pool)
    first = pool.volunteer("first", pool.invite(1), "--backend", pool.backend(stage), "--class", "fp32", "--skip-self-test")
    pool.volunteer("second", pool.invite(2), "--class", "exact").says("Joined")
    stage.name = first.says(r"Joined as (s\d+-\d+)")
    await_volunteers(pool)
    stage.seen.clear()
    return stage


def assert_right(pool, x, y):
    assert np.abs(y - stand_in.reference(pool.weights, x)).max() < 1e-3


def test_volunteers_see_the_sizes_that_users_send_and_no_more_and_one_in_fifty_is_made_up(tmp_path, monkeypatch):
    monkeypatch.delenv("HEARTHMESH_CANARY_SHARE", raising=False)
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        pool.weights, stage, displaced = stand_in.load(pool.model, "f8"), serve_stand_in(pool), 0
        for _ in range(1200):
            x, before = normal(random.randrange(1, 9)), len(stage.seen)
            y, about = pool.infer(x)
            assert_right(pool, x, y)
            # A slow attempt may be tried again, and this backend may get it after the answer.
            known = stage.seen[max(before - 20, 0):before]
            new = [it for it in stage.seen[before:] if not any(is_alike(it, old) for old in known)]
            assert new and all(is_alike(it, new[0]) for it in new) and new[0].shape == x.shape
            assert is_alike(new[0], x) != (about.get("served_by") == "gateway")
            displaced += not about["route"]
        assert 4 <= displaced == metric(pool, pool.gateways[0], "canaries") <= 55


def is_alike(a, b):
    return a.shape == b.shape and np.abs(a - b).max() < 0.01


@pytest.mark.own_cores
def test_the_stand_ins_user_waits_as_long_for_a_real_answer_as_for_a_displaced_one(tmp_path):
    """Or the request after a canary would come later."""
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        restart(pool, 0, "--canary-share", "0.5")
        serve_stand_in(pool)
        waits = {True: [], False: []}
        for _ in range(300):
            x, began = normal(256), time.monotonic()
            about = pool.infer(x)[1]
            waits["served_by" in about].append(time.monotonic() - began)
        # The fastest are those that a busy machine did not delay.
        assert np.quantile(waits[True], 0.05) < 1.2 * np.quantile(waits[False], 0.05)


@pytest.mark.xfail(strict=False, reason="bug 531: the hold does not follow the gateway's load")
@pytest.mark.own_cores
def test_the_stand_ins_user_waits_as_long_for_either_if_the_gateway_alone_is_busy(tmp_path):
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool, contextlib.ExitStack() as rivals:
        restart(pool, 0, "--canary-share", "0.5")
        serve_stand_in(pool)
        core = {max(os.sched_getaffinity(0))}
        rival = rivals.enter_context(subprocess.Popen([sys.executable, "-c", "import time\nwhile time.process_time() < 30: pass"]))
        rivals.callback(rival.kill)
        os.sched_setaffinity(rival.pid, core)
        pool.pin("gateway:0", core)
        for thread in map(int, os.listdir(f"/proc/{pool.nodes['gateway:0']['pid']}/task")):
            with contextlib.suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, thread, 10)
        waits, end = {True: [], False: []}, time.monotonic() + 8
        while time.monotonic() < end:
            x, began = normal(256), time.monotonic()
            about = pool.infer(x)[1]
            waits["served_by" in about].append(time.monotonic() - began)
        assert np.quantile(waits[True], 0.05) < 1.2 * np.quantile(waits[False], 0.05)


def test_a_displaced_answer_is_right_and_its_receipt_true_whatever_becomes_of_the_canary(tmp_path):
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        restart(pool, 0, "--canary-share", "1")
        pool.weights, stage, [gateway], abouts = stand_in.load(pool.model, "f8"), serve_stand_in(pool), pool.gateways, []

        def ask(rows):
            y, about = pool.infer(x := normal(rows))
            assert_right(pool, x, y)
            assert_displaced(gateway, about)
            return abouts.append(about) or about

        assert [ask(rows)["integrity"] for rows in (1, 48, 49, 200)] == ["audited"] * 4
        assert gateway.call("POST", f"/v1/receipts/{abouts[0]['receipt']}/check").status_code == 202
        eventually(lambda: gateway.status(abouts[0]) == "checked", "it is checked")

        pool.volunteer("spare", pool.invite(1), "--class", "exact").says("Joined")
        stage.skips = True
        while not pool.blamed():
            assert len(abouts) < 2000
            y, about = pool.infer(x := normal(2))
            assert_right(pool, x, y)
            abouts.append(about)
        assert pool.blamed() == {stage.name}
        assert "tainted" not in map(gateway.status, abouts[:100]) and gateway.get("/v1/tainted")["answers"] == []

        pool.kill(*pool.named("verifier"))
        eventually(lambda: not is_up(gateway, "majority"), "the outage is noticed")
        y, about = pool.infer(x := normal(1))
        assert_right(pool, x, y)
        look_up = lambda: gateway.call("GET", f"/v1/receipts/{about['receipt']}").status_code
        assert (about["integrity"], look_up()) == ("unverified", 503)
        for name in pool.named("verifier"):
            pool.start(name)
        eventually(lambda: look_up() == 200, "the majority is back")
        assert_displaced(gateway, about)


def test_users_who_book_all_the_references_room_shut_nobody_else_out(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool, contextlib.ExitStack() as streams:
        restart(pool, 0, "--canary-share", "1")
        join(pool, [(1, "exact", None), (2, "exact", None)])
        await_volunteers(pool)
        [gateway], users = pool.gateways, [pool.new_token(f"user-{number}") for number in range(18)]
        for token in users[1:] * 2:
            assert first_news(streams.enter_context(contextlib.closing(begin(pool, tokens(9), 4000, token)))) == 200
        complete(Gateway(gateway.url, users[0]), prompt=tokens(9), max_tokens=2)


@pytest.mark.own_cores
def test_users_who_keep_displaced_answers_open_suspend_no_canary(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool, contextlib.ExitStack() as streams:
        restart(pool, 0, "--canary-share", "1")
        for stage in (1, 2):
            pool.volunteer(f"roomy-{stage}", pool.invite(stage), "--class", "exact", "--cache-mib", "8192").says("Joined")
        await_volunteers(pool)
        [gateway], users = pool.gateways, [pool.new_token(f"user-{number}") for number in range(41)]
        # All at once: after some seconds of them the auditor is overloaded, and a newcomer may be refused for that.
        kept = [streams.enter_context(contextlib.closing(begin(pool, tokens(9), 4000, token))) for token in users[1:] * 2]
        assert [first_news(it) for it in kept] == [200] * 80
        last = Gateway(gateway.url, users[0])
        assert_displaced(last, complete(last, prompt=tokens(9), max_tokens=2)["hearthmesh"])
        assert metric(pool, gateway, "canaries") == 81


def first_news(connection, by=None, silence_max=600):
    """200 once a stream has a token, or else its refusal's status. A head that comes early says neither."""
    link = connection.sock
    until = by or time.monotonic() + (link.gettimeout() or 600)
    hurry = lambda: link.settimeout(min(max(until - time.monotonic(), 0.1), silence_max))
    hurry()
    response = connection.getresponse()
    while line := response.readline():
        if response.status != 200:
            return response.status
        if line.startswith(b"data:"):
            return json.loads(line[5:]).get("error", {}).get("status", 200)
        hurry()
    pytest.fail("it ended with no news")


class Steps:
    """The tiny model's second stage, which notes the rows that it has at each step."""

    def __init__(self, pool):
        self.model, self.seen, self.last = Llama(pool, 2), [], None

    def __call__(self, x, notes):
        self.seen.append((bool(notes), len(x)))
        notes["has_begun"], self.last = True, x.copy()
        return self.model(x)


@contextlib.contextmanager
def watched_pool(folder, *options):
    """Its first gateway displaces every answer, its second none, and its third half."""
    with Pool.by_hand(folder, options=["--model", "tiny", "--stages", 2, *options], gateways=3) as pool:
        for number, share in enumerate(["1", "0", "0.5"]):
            restart(pool, number, "--canary-share", share, "--guess-above-ms", "0")
        pool.stage = Steps(pool)
        join(pool, [(1, "fp32", None), (2, "fp32", pool.stage)])
        await_volunteers(pool)
        yield pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with watched_pool(tmp_path_factory.mktemp("canaries")) as pool:
        yield pool


@pytest.fixture
def unconverted_pool(tmp_path):
    """Only here does a route that a backend can watch give the very tokens that a displaced answer has."""
    with watched_pool(tmp_path, "--weights", "original") as pool:
        yield pool


def tokens(count):
    return [random.randrange(40, 120) for _ in range(count)]


def complete(gateway, path="/v1/completions", **asked):
    response = Gateway(gateway.url, gateway.token).call("POST", path, json={"return_token_ids": True, "max_tokens": 40} | asked)
    assert response.status_code == 200, response.text
    if not asked.get("stream"):
        return response.json()
    chunks = [json.loads(line[5:]) for line in response.content.decode().split("\n") if line.startswith("data: {")]
    return chunks[-1] | {"choices": [choice for it in chunks for choice in it["choices"]]}


WAYS = {"type": "array", "items": {"enum": ["north", "north-east"]}, "minItems": 2, "maxItems": 4}
SCHEMA = {"type": "json_schema", "json_schema": {"name": "ways", "schema": {"type": "object", "properties": {"ways": WAYS}, "required": ["ways"], "additionalProperties": False}}}
# Held to three tokens the model repeats itself, so some guesses are right and many wrong.
FEW = {"logit_bias": {str(token): 50 for token in (70, 71, 72)}, "temperature": 2}
WISHES = {
    "greedy": {"temperature": 0},
    "one token": {"max_tokens": 1},
    "a long prompt": {"prompt": tokens(700)},
    "to its own end": {"temperature": 2, "max_tokens": 2000},
    "streamed": {"stream": True, "top_p": 0.9, "frequency_penalty": 0.5},
    "a stop": FEW | {"stop": "DD", "max_tokens": 200},
    "choices": {"n": 8},
    "a schema": {"path": "/v1/chat/completions", "messages": [{"role": "user", "content": "Which way?"}], "response_format": SCHEMA, "logprobs": True, "max_tokens": 200, "hearthmesh": {"exact": True, "coerce": True}},
}


@pytest.mark.parametrize("wish", WISHES)
def test_an_exact_answer_is_the_same_whoever_computes_it(pool, wish):
    asked = {"seed": 3, "hearthmesh": {"exact": True}} | ({} if "path" in WISHES[wish] else {"prompt": tokens(20), "logprobs": 2}) | WISHES[wish]
    displaced, plain, either = (complete(gateway, **asked) for gateway in pool.gateways)
    assert displaced["choices"] == plain["choices"] == either["choices"]
    assert displaced["hearthmesh"]["integrity"] == "audited" and "served_by" not in plain["hearthmesh"]
    assert_displaced(pool.gateways[0], displaced["hearthmesh"])


def test_a_receipt_names_the_volunteers_of_the_choices_that_were_not_displaced(pool):
    gateway, asked = pool.gateways[2], {"prompt": tokens(9), "n": 16, "max_tokens": 3, "hearthmesh": {"check": True}}
    is_mixed = lambda about: about["route"] and "served_by" in about and about
    for _ in range(8):
        about = eventually(lambda: is_mixed(complete(gateway, **asked)["hearthmesh"]), "some choices are displaced")
        receipt = gateway.get(f"/v1/receipts/{about['receipt']}")
        assert (receipt["served_by"], receipt["route"], receipt["status"]) == ("gateway", ["s1-0", "s2-0"], "checked")
    assert complete(pool.gateways[0], **asked)["hearthmesh"]["integrity"] == "checked"


def test_the_chat_page_says_that_the_gateway_computed_an_answer(pool, page):
    page.goto(pool.gateways[0].url)
    page.get_by_label("Your token").fill(pool.gateways[0].token)
    # The tiny model would go on for a thousand tokens.
    page.evaluate("import('/web/chat.js').then((chat) => (chat.setup.maxTokens = 12))")
    page.get_by_label("Your question").fill("Hello")
    page.keyboard.press("Enter")
    reply = page.locator(".reply").first
    expect(reply.get_by_text("The gateway computed this answer itself")).to_be_visible()
    expect(reply.locator(".mark")).to_be_visible()
    expect(reply.locator(".pipeline li")).to_have_count(0)
    reply.get_by_role("button", name="Check this answer").click()
    expect(reply).to_have_attribute("data-status", "checked")
    look(page, "chat-displaced")


def converse(pool, gateway, first, more):
    """The steps that the second stage saw of three turns and a regeneration, and its last input. None if any was tried again."""
    prompt, attempts = first, metric(pool, gateway, "attempts")
    pool.stage.seen.clear()
    has_whole_prompts = True
    for added in [[], more, more[:3], []]:
        # A gateway guesses for no session while its audits are 15 s behind, and the two gateways' need not be alike in that.
        eventually(lambda: float(re.search(r"^hearthmesh_audit_lag_seconds (.+)", gateway.call("GET", "/metrics", pool.operator).text, re.M)[1]) < 5, "its audits keep up", 120)
        before = len(pool.stage.seen)
        answer = complete(gateway, prompt=prompt + added, seed=1, max_tokens=25, stop="DDD", user="ada", **FEW)["choices"][0]["token_ids"]
        has_whole_prompts &= (True, len(prompt + added)) in pool.stage.seen[before:before + 2]
        prompt = prompt + added + answer[:-1] * (len(added) != 3)
    if metric(pool, gateway, "attempts") != attempts + 4:
        return None
    # No guess changes these.
    assert has_whole_prompts, pool.stage.seen
    assert sum(not goes_on for goes_on, _ in pool.stage.seen) == 1, "every later turn took over a cache"
    return pool.stage.seen.copy(), pool.stage.last


@pytest.mark.own_cores
def test_a_canary_has_the_steps_guesses_ending_and_later_turns_of_the_session_that_it_displaced(unconverted_pool):
    """A route whose steps queue gets no guesses, whatever the coin. So the same conversation is held again, with a new token, until neither met that."""
    pool, first, more, tries = unconverted_pool, tokens(140), tokens(20), []

    def both():
        token = pool.new_token(f"try-{len(tries)}")
        tries.append(seen := [converse(pool, Gateway(gateway.url, token), first, more) for gateway in pool.gateways[:2]])
        return all(seen) and seen[0][0] == seen[1][0] and seen

    (_, its_rows), (_, users_rows) = eventually(both, "both have the same steps, and nothing is tried again", 120)
    assert np.mean([is_alike(*rows) for rows in zip(its_rows, users_rows)]) < 0.05


def test_a_later_turn_waits_for_its_new_rows_only_and_its_displaced_answer_is_the_same(pool):
    displacing, plain, _ = pool.gateways
    asked = {"seed": 3, "max_tokens": 4, "ignore_eos": True, "logprobs": 2, "hearthmesh": {"exact": True}}

    def timed(prompt):
        began = time.monotonic()
        return complete(displacing, prompt=prompt, **asked)["choices"], time.monotonic() - began

    prompt = tokens(2000)
    choices, first_s = timed(prompt)
    later_s = []
    # It goes on twice, and then goes back to before the last two answers.
    for kept in [2004, 2020, 2010]:
        prompt = (prompt + choices[0]["token_ids"])[:kept] + tokens(12)
        choices, took_s = timed(prompt)
        later_s.append(took_s)
        assert choices == complete(plain, prompt=prompt, **asked)["choices"]
    assert min(later_s) < first_s / 3, (first_s, later_s)


def test_a_user_cannot_keep_a_displaced_conversation_going(pool):
    gateway, kinds = pool.gateways[2], []
    for _ in range(40):
        prompt = tokens(32)
        for _ in range(17):
            about = complete(gateway, prompt=(prompt := prompt + tokens(2)), max_tokens=1, user="ada")["hearthmesh"]
            kinds.append("served_by" in about)
        if kinds[-17] and not kinds[-1]:
            return
    pytest.fail("the seventeenth turn was never tossed for anew")


def test_prompts_of_one_token_are_displaced_however_many_come_and_their_later_turns_too(pool):
    gateway, asked = pool.gateways[0], {"prompt": [50], "ignore_eos": True}
    before = metric(pool, gateway, "canaries")
    for _ in range(20):
        assert_displaced(gateway, complete(gateway, **asked, n=16, max_tokens=1)["hearthmesh"])
    assert metric(pool, gateway, "canaries") == before + 320

    def goes_on():
        first = complete(gateway, **asked)["choices"][0]["token_ids"]
        attempts = metric(pool, gateway, "attempts")
        pool.stage.seen.clear()
        later = complete(gateway, **asked | {"prompt": [50] + first + tokens(3)})
        assert_displaced(gateway, later["hearthmesh"])
        return metric(pool, gateway, "attempts") == attempts + 1 and pool.stage.seen[0][0]

    eventually(goes_on, "a later turn takes over the cache, and is not tried again")
    assert not pool.blamed()


def test_users_who_hang_up_before_or_after_their_first_token_leave_the_reference_free(pool):
    gateway = pool.gateways[0]

    def hang_up(number):
        with contextlib.closing(begin(pool, tokens(600 if number % 2 else 9), 3000)) as connection:
            number % 2 or first_news(connection)

    with ThreadPoolExecutor(8) as users:
        list(users.map(hang_up, range(200)))
    assert_displaced(gateway, complete(gateway, prompt=tokens(9))["hearthmesh"])
    assert not pool.blamed()


def test_no_canary_is_late_when_many_long_prompts_are_displaced_at_once(pool):
    """Once K covers how busy this machine is. With an auditor at its best speed, crates/dispatch/tests/floor demands it of the first burst."""
    gateway = pool.gateways[0]

    def are_on_time():
        before = metric(pool, gateway, "late_canaries")
        complete(gateway, prompt=tokens(600), n=16, max_tokens=1, hearthmesh={"exact": True})
        return metric(pool, gateway, "late_canaries") == before

    eventually(are_on_time, "all sixteen are on time", 180)


@pytest.mark.own_cores
def test_an_overloaded_pace_answers_or_refuses_within_thirty_seconds(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool, contextlib.ExitStack() as streams:
        restart(pool, 0, "--canary-share", "1")
        join(pool, [(1, "exact", None), (2, "exact", None)])
        await_volunteers(pool)
        users = [pool.new_token(f"user-{number}") for number in range(100)]
        asked = [(streams.enter_context(contextlib.closing(begin(pool, tokens(4000), 2, it))), time.monotonic()) for it in users]
        for connection, began in asked:
            assert first_news(connection, by=began + 30)


@pytest.mark.own_cores
def test_a_crowd_of_long_prompts_at_slow_volunteers_is_served_and_no_stream_is_silent_meanwhile(tmp_path):
    """Their steps take turns, so all are half done after 30 s. Only one that has got nowhere may be refused, and by then."""
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool, contextlib.ExitStack() as streams:
        restart(pool, 0, "--canary-share", "1")
        stage, alone, is_slow = Llama(pool, 2), threading.Lock(), threading.Event()

        def slowly(x, notes):
            with alone:
                time.sleep(is_slow.is_set() * 0.5)
            return stage(x)

        join(pool, [(1, "fp32", None), (2, "fp32", slowly)])
        await_volunteers(pool)
        users = [pool.new_token(f"user-{number}") for number in range(16)]
        # From the first step on, or the gateway would size its window by a speed that the volunteer does not keep.
        is_slow.set()
        # The crowd begins once a later token has shown the route to be near. Its own first ones come barely before its patience ends.
        streams.enter_context(contextlib.closing(begin(pool, tokens(9), 2)))
        asked = [(streams.enter_context(contextlib.closing(begin(pool, tokens(1000), 2, it))), time.monotonic()) for it in users]

        def follow(one):
            connection, began = one
            return first_news(connection, by=began + 300, silence_max=15), time.monotonic() - began

        with ThreadPoolExecutor(len(asked)) as readers:
            news = list(readers.map(follow, asked))
        assert all(status == 200 or status == 503 and waited < 30 for status, waited in news), news
        assert sum(status == 200 for status, _ in news) > len(news) / 2, news
        assert not pool.blamed()


@contextlib.contextmanager
def crowded(count, *pids):
    """Those processes share one core with so many that never rest."""
    core = {min(os.sched_getaffinity(0))}
    others = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(count)]
    try:
        for task in [it.pid for it in others] + [int(it) for pid in pids for it in os.listdir(f"/proc/{pid}/task")]:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(task, core)
        yield
    finally:
        for it in others:
            it.kill(), it.wait()


@pytest.mark.own_cores
def test_on_a_machine_that_has_become_busy_the_floor_rises_with_no_canary_and_canaries_are_then_on_time(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2], gateways=2) as pool:
        for number, share in enumerate(["1", "1e-12"]):
            restart(pool, number, "--canary-share", share)
        join(pool, [(1, "exact", None), (2, "exact", None)])
        await_volunteers(pool)
        displacing, plain = pool.gateways

        def has_risen():
            complete(plain, prompt=tokens(100), max_tokens=1)
            return float(re.search(r"^hearthmesh_floor_multiple (.+)", plain.call("GET", "/metrics", pool.operator).text, re.M)[1]) > 2

        def are_on_time():
            late = metric(pool, displacing, "late_canaries")
            answers = [complete(displacing, prompt=tokens(1000), max_tokens=1)["hearthmesh"] for _ in range(3)]
            return all("served_by" in it for it in answers) and metric(pool, displacing, "late_canaries") == late

        with crowded(5, *(pool.nodes[it]["pid"] for it in pool.named("gateway", "auditor"))):
            eventually(has_risen, "made-up answers raise the floor", 120)
            eventually(are_on_time, "three canaries in a row are on time", 120)
        assert metric(pool, plain, "canaries") == 0


@pytest.mark.own_cores
def test_a_gateway_on_a_busy_machine_serves_a_users_long_prompts_late_and_refuses_none(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        restart(pool, 0, "--canary-share", "0.02")
        join(pool, [(1, "exact", None), (2, "exact", None)])
        await_volunteers(pool)
        [gateway], asked = pool.gateways, {"prompt": tokens(4000), "max_tokens": 1}
        ask = lambda: requests.post(f"{gateway.url}/v1/completions", json=asked, headers={"Authorization": f"Bearer {gateway.token}"}, timeout=600)
        with ThreadPoolExecutor(2) as user:
            # Until the time at which an overload would refuse them.
            with crowded(20, *(pool.nodes[it]["pid"] for it in pool.named("gateway", "auditor"))):
                time.sleep(2)
                answers = [user.submit(ask) for _ in range(2)]
                time.sleep(26)
            assert [it.result().status_code for it in answers] == [200, 200]


@pytest.mark.xfail(run=False, reason="bug 731: on a busy machine a gateway refuses some of a burst while the auditors are down")
def test_a_gateways_death_in_a_burst_costs_no_request():
    subprocess.run([LAB, "drill", ROOT / "scenarios/canaries/short-faults.toml"], check=True)
