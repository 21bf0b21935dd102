"""One invited volunteer that plays a trick on the wire costs the others nothing. `hearthmesh-lab hostile-volunteer` has the tricks."""

import collections
import concurrent.futures
import contextlib
import random
import re
import signal
import threading
import time
from pathlib import Path

import pytest
import requests
from attacks.hostile import complete
from common import LAB, eventually, hearthmesh, normal
from pool import Pool
from pool.gateway import INFER, request_for, with_routes

ALL_EXACT = "spares = 0, verifiers = 1, gateways = 1, auditors = 1, classes = { exact = 1 }"


def tiny(stages, pipelines, more=""):
    return f'pool = {{ model = "tiny", stages = {stages}, pipelines = {pipelines}, {ALL_EXACT} }}\n{more}'


def start(pool, stage, trick, invitation=None):
    return pool.run("hostile", LAB, "hostile-volunteer", pool.cluster["pool"], pool.model, invitation or pool.invite(stage), trick, "600")


def take_seat(pool, stage, trick):
    """Has the first founder of that stage leave, and gives the name of the hostile one that follows it."""
    founder = f"s{stage}-0"
    pool.signal(founder, signal.SIGTERM)
    eventually(lambda: pool.get(f"/v1/volunteers/{founder}").get("standing", "serving") != "serving", "the founder leaves")
    return start(pool, stage, trick).says(r"Joined as (s\d+-\d+)", within_s=60)


def prompt(rows):
    return random.choices(range(3, 300), k=rows)


def route(answer):
    return answer["route"].split(",") if isinstance(answer["route"], str) else answer["route"]


def traffic(pool, users, pause_s, rows, tokens, is_enough):
    """Each user asks one question after another, until `is_enough(answers, seconds)`. One that fails gives None."""
    answers, began = [], time.monotonic()

    def ask(token):
        while not is_enough(answers, time.monotonic() - began):
            answers.append(ask_as(pool, token, rows, tokens))
            time.sleep(pause_s)

    with concurrent.futures.ThreadPoolExecutor(users) as threads:
        list(threads.map(ask, [pool.new_token(f"user-{at}") for at in range(users)]))
    return answers


def ask_as(pool, token, rows, tokens):
    headers = {"Authorization": f"Bearer {token}"}
    return requests.post(pool.url + "/v1/completions", json=completion(rows, tokens)(), headers=headers, timeout=60).json().get("hearthmesh")


@pytest.mark.parametrize("stage, trick, rows", [(1, "refuse", 8), (2, "sit-and-dodge", 8), (2, "redial", 8), (1, "late-nan", 140)])
def test_one_that_fails_every_attempt_starves_nobody_in_its_pipeline(stage, trick, rows, tmp_path):
    with Pool.up(tmp_path, tiny(stages=4, pipelines=4)) as pool:
        take_seat(pool, stage, trick)
        answers = traffic(pool, 4, 0.1, rows, 2, lambda answers, seconds: seconds > 25 and len(answers) >= 240)
        assert all(answers), "a request failed"
        served = collections.Counter(name for answer in answers for name in route(answer))
        assert all(served[name] >= len(answers) / 4 / 3 for name in set(pool.named("volunteer")) - {f"s{stage}-0"}), served


def test_a_first_stage_that_refuses_beside_slow_ones_fails_no_request(tmp_path):
    slow = ", ".join(f'{{ volunteer = "s1-{it}", at_s = 0, change = "slow", step_ms = 200 }}' for it in range(2))
    with Pool.up(tmp_path, tiny(stages=2, pipelines=2, more=f"quirk = [{slow}]")) as pool:
        # By then the honest ones have said that they are behind.
        assert all(traffic(pool, 24, 0.5, 8, 1, lambda _, seconds: seconds > 5))
        start(pool, 1, "refuse").says("Joined")
        assert all(traffic(pool, 24, 0.5, 8, 1, lambda _, seconds: seconds > 20))


def test_one_that_drips_holds_no_answer_for_a_minute(tmp_path):
    with Pool.up(tmp_path, tiny(stages=2, pipelines=4)) as pool, concurrent.futures.ThreadPoolExecutor(40) as threads:
        take_seat(pool, 2, "drip")
        assert all(threads.map(lambda token: ask_as(pool, token, 8, 40), [pool.new_token(f"user-{at}") for at in range(40)]))


def test_a_second_link_strands_the_attempts_of_the_first(tmp_path):
    """Otherwise each would wait until it is late, which is 3 s at the least."""
    with Pool.up(tmp_path, tiny(stages=2, pipelines=2)) as pool:
        take_seat(pool, 2, "redial")
        redials = lambda: pool.log("gateway:0").read_text().count("a second link")

        def is_moved_at_once():
            before, began = redials(), time.monotonic()
            assert complete(pool, prompt(8), tokens=1), "a request failed"
            return time.monotonic() < began + 2.5 and redials() > before

        eventually(is_moved_at_once, "a request that meets it is not kept waiting", 60)


def test_a_nan_in_a_later_chunk_is_audited_though_its_refusal_overtakes_the_first(tmp_path):
    slow = ", ".join(f'{{ volunteer = "s3-{it}", at_s = 0, change = "slow", step_ms = 200 }}' for it in range(2))
    with Pool.up(tmp_path, tiny(stages=3, pipelines=2, more=f"quirk = [{slow}]")) as pool:
        cheater = take_seat(pool, 1, "late-nan")

        def ask():
            assert complete(pool, prompt(140), tokens=1), "a request failed"
            return pool.blamed()

        assert eventually(ask, "it is flagged", 120) == {cheater}


def test_a_request_that_waited_to_be_admitted_gets_its_error_no_later_for_that(tmp_path):
    with Pool.up(tmp_path, tiny(stages=2, pipelines=1)) as pool:
        start(pool, 2, "sit").says("Joined")
        pool.kill("s2-0")
        eventually(lambda: pool.get("/v1/status")["reachable"] == [1, 1], "it has the seat", 60)
        # Two prompts fill their user's share. The others are due their errors after 29 s, and used to wait for 48.
        body, headers = completion(256, 1)(), {"Authorization": f"Bearer {pool.token}"}
        ask = lambda _: requests.post(pool.url + "/v1/completions", json=body, headers=headers, timeout=38).status_code
        with concurrent.futures.ThreadPoolExecutor() as threads:
            assert set(threads.map(ask, range(4))) <= {429, 503}


def test_one_that_calls_and_does_not_read_loses_its_link(tmp_path):
    with Pool.up(tmp_path, tiny(stages=2, pipelines=1)) as pool:
        name = start(pool, 2, "deaf").says(r"Joined as (s\d+-\d+)")
        eventually(lambda: pool.get(f"/v1/volunteers/{name}").get("uptime_s", 0) is None, "its link is closed", 60)
        assert complete(pool, prompt(8))


def test_one_that_says_hello_again_and_again_loses_its_link(tmp_path):
    """Each costs a signature's check on the thread that serves everybody, where a member has no lane."""
    with Pool.up(tmp_path, tiny(stages=2, pipelines=1)) as pool:
        hostile = start(pool, 2, "hellos")
        assert all(int(hostile.says(rf"The {role} hung up after (\d+) hellos", within_s=20)) <= 1 for role in ("gateway", "auditor"))
        assert complete(pool, prompt(8))


def test_an_auditor_decodes_no_large_frame_of_a_volunteer(tmp_path):
    with Pool.by_hand(tmp_path, options=["--max-rows", 1 << 15]) as pool:
        status = Path(f"/proc/{pool.nodes['auditor:0']['pid']}/status")
        peak_mb = lambda: int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) / 1000
        before, hostile = peak_mb(), start(pool, 2, "large-frames")
        frame_mb = int(hostile.says(r"Each frame has (\d+) MB"))
        hostile.says("Knocked", within_s=60)
        # Four are on their way at once. Decoding one takes five times its size.
        assert frame_mb < peak_mb() - before < 7 * frame_mb


@pytest.mark.parametrize("is_revoked", [True, False])
def test_large_frames_at_the_auditors_leave_every_answer_audited(is_revoked, tmp_path):
    # With so many rows a frame has 167 MB, as on Gemma 3.
    with Pool.by_hand(tmp_path, options=["--stages", 2, "--max-rows", 81_600]) as pool:
        for stage in (1, 2):
            pool.volunteer(f"stage-{stage}", pool.invite(stage), "--class", "exact").says("Joined")
        pool.await_audits()
        invited = hearthmesh("invite", "--stage", 2, "--pool", pool.cluster["pool"])
        if is_revoked:
            serial = re.search(r"revoke invitation (\d+)", invited.stderr)[1]
            assert "is revoked" in pool.command("revoke", "invitation", serial)
        hostile, labels = start(pool, 2, "large-frames", invited.stdout.strip()), collections.Counter()
        assert int(hostile.says(r"Each frame has (\d+) MB")) >= 167

        def ask():
            labels[pool.infer(normal(1))[1]["integrity"]] += 1
            return labels.total() >= 50 and hostile.log.read_text().count("Knocked") >= 3

        eventually(ask, "it has knocked thrice", 120)
        assert set(labels) == {"audited"}


@contextlib.contextmanager
def asking(pool, path, tokens, bodies):
    """A user for each of `bodies` asks again and again. Gives a list that holds the answers once all have stopped."""
    answers, done = [], threading.Event()

    def ask(token, body):
        with requests.Session() as http:
            http.trust_env = False
            while not done.wait(0.12):
                reply = http.post(pool.url + path, json=body(), headers={"Authorization": f"Bearer {token}"}, timeout=240).json()
                answers.extend(reply[key] for key in ("parameters", "hearthmesh") if key in reply)

    users = [threading.Thread(target=ask, args=user) for user in zip(tokens, bodies)]
    [user.start() for user in users]
    try:
        yield answers
    finally:
        done.set()
        [user.join() for user in users]


def completion(rows, tokens):
    return lambda: {"model": "hearthmesh", "prompt": prompt(rows), "max_tokens": tokens, "ignore_eos": True}


HOARDS = {
    "hoard": (f"pool = {{ pipelines = 1, link_delay_ms = [20, 20], {ALL_EXACT} }}", INFER, [lambda: request_for(normal(1))] * 32),
    # One short request makes 12 attempts. Many more than 100 a second would leave the long answers unverified.
    "hoard-sessions": (tiny(stages=4, pipelines=1), "/v1/completions", [completion(40, 120)] * 40 + [completion(2, 1)]),
}


@pytest.mark.parametrize("trick", [
    "hoard",
    pytest.param("hoard-sessions", marks=pytest.mark.no_canaries("their audits would mostly catch it before it has played its trick")),
])
def test_one_that_delivers_old_tickets_behind_altered_hops_is_flagged_and_nobody_else_is_doubted(trick, tmp_path):
    """Now and then an early audit catches it before it has its tickets together. Such a run must hold too, but does not count."""
    assert any(has_delivered(trick, tmp_path / str(run)) for run in range(4))


def has_delivered(trick, folder):
    """It is the only first stage. Beside another, its refusals would leave it too few tickets to try."""
    scenario, path, bodies = HOARDS[trick]
    folder.mkdir()
    with Pool.up(folder, scenario) as pool:
        tokens = [pool.new_token(f"user-{at}") for at in range(len(bodies))]
        hostile = start(pool, 1, trick)
        cheater = hostile.says(r"Joined as (s\d+-\d+)")
        pool.kill("s1-0")

        def is_flagged():
            doubted = {case["volunteer"] for case in pool.gateways[0].get("/v1/cases", pool.operator)["cases"]}
            assert doubted <= {cheater}
            return pool.blamed() == {cheater}

        with asking(pool, path, tokens, bodies) as answers:
            eventually(is_flagged, "it is flagged", 180)
        hostile.says("Altered")
        statuses = lambda: {pool.gateways[0].status(it, pool.operator) for it in with_routes(answers)}
        eventually(lambda: statuses() <= {"tainted"}, "all its answers are tainted")
        # An audit that was under way at the verdict may have doubted somebody since.
        assert is_flagged()
        return trick == "hoard" or "Delivered" in hostile.log.read_text()
