"""What a volunteer shows of its work, its caps, and how it leaves in the middle of a stream."""

import contextlib
import datetime
import json
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from common import BINARY, eventually
from pool import Pool
from pool.date import Date

pytestmark = pytest.mark.no_canaries("the pace that hides them, and not a volunteer's cap, would limit what it sends")

# Outlasts the two seconds for which the last volunteer of a stage still takes new work.
LONG = 4000
STATUS = r"(\d+) sessions, (\d+) tokens/s, (\d+) kbit/s up; "


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.by_hand(tmp_path_factory.mktemp("limits"), options=["--model", "tiny", "--stages", 2]) as pool:
        join(pool, "first", 1)
        yield pool


def join(pool, folder, stage, *options):
    volunteer = pool.volunteer(folder, pool.invite(stage), "--class", "exact", *options)
    volunteer.name = volunteer.says(r"Joined as (s\d-\d+)")
    return volunteer


@pytest.fixture
def join_second_stage(pool):
    """For one test. Were they to outlive one that fails, they would take the next one's work."""
    joined = []
    yield lambda folder, *options: joined.append(join(pool, folder, 2, *options)) or joined[-1]
    for volunteer in joined:
        volunteer.stop()


def ask(pool, tokens, **more):
    asked = {"prompt": "Once upon a time", "max_tokens": tokens, "ignore_eos": True, "temperature": 0, "return_token_ids": True}
    headers = {"Authorization": f"Bearer {pool.token}"}
    return requests.post(pool.url + "/v1/completions", json=asked | more, headers=headers, stream=True, timeout=120)


def chunks(pool, tokens):
    lines = ask(pool, tokens, stream=True).iter_lines(1)
    return (json.loads(line[5:]) for line in lines if line.startswith(b"data: {"))


def tokens_of(chunks):
    return [token for chunk in chunks for token in chunk["choices"][0]["token_ids"]]


@contextlib.contextmanager
def load(pool, tokens):
    """Gives the statuses of the requests so far."""
    done, statuses = threading.Event(), []

    def user():
        while not done.is_set():
            with ask(pool, tokens) as answer:
                statuses.append(answer.status_code)

    with ThreadPoolExecutor(2) as users:
        running = [users.submit(user) for _ in range(2)]
        try:
            yield statuses
        finally:
            done.set()
    [it.result() for it in running]


def test_ctrl_c_finishes_or_hands_over_a_stream_and_a_second_one_stops_at_once(pool):
    last = join(pool, "last", 2)
    eventually(lambda: ask(pool, 1).ok, "the pool answers")
    stream = chunks(pool, LONG)
    first = next(stream)
    last.child.send_signal(signal.SIGINT)
    with ThreadPoolExecutor(1) as reader:
        rest = reader.submit(list, stream)
        eventually(lambda: not pool.get("/v1/status")["reachable"][1], "it gets no new work")
        assert not rest.done(), "the stream was too short to show anything"
    whole = [first, *rest.result()]
    assert len(tokens_of(whole)) == LONG and whole[-1]["hearthmesh"]["route"] == f"s1-0,{last.name}"
    assert last.child.wait(120) == 0 and last.says("Left after")

    last.start()
    last.says("Joined")
    both = {it.name: it for it in (last, join(pool, "other", 2))}
    stream = chunks(pool, 1500)
    first = next(stream)
    leaver = both.pop(pool.gateways[0].get(f"/v1/receipts/{first['id']}")["route"][1])
    [heir] = both.values()
    leaver.child.send_signal(signal.SIGINT)
    moved = [first, *stream]
    assert tokens_of(moved) == tokens_of(whole)[:1500]
    assert moved[-1]["hearthmesh"]["route"] == f"s1-0,{leaver.name},{heir.name}"
    assert moved[-1]["hearthmesh"]["integrity"] == "audited"
    assert leaver.child.wait(120) == 0 and leaver.says("Left after")
    assert pool.gateways[0].get("/v1/cases", pool.operator)["cases"] == []

    stream = chunks(pool, LONG)
    next(stream)
    heir.child.send_signal(signal.SIGINT)
    heir.says("Leaving")
    assert heir.stop(signal.SIGINT) == 0 and heir.says("Stopped with work unfinished")


@pytest.mark.own_cores
def test_upload_is_capped_without_failing_a_request_and_the_status_says_so(pool, join_second_stage):
    cap_kbit = 400
    free, capped = join_second_stage("free"), join_second_stage("capped", "--upload-kbit", cap_kbit)
    lines = lambda volunteer: [tuple(map(int, it)) for it in re.findall(STATUS + "serving", volunteer.log.read_text())]
    with load(pool, 16) as statuses:
        # A line tells of the seconds before it, so the next one too is partly from before the load.
        early = {it: len(lines(it)) + 1 for it in (free, capped)}
        seen = lambda volunteer: lines(volunteer)[early[volunteer] :]
        eventually(lambda: min(len(seen(capped)), len(seen(free))) >= 3, "three lines of status", 60)
    assert set(statuses) == {200}
    mean = lambda volunteer, column: sum(it[column] for it in seen(volunteer)[:3]) / 3
    assert cap_kbit / 4 < mean(capped, 2) < cap_kbit * 1.25 < mean(free, 2), (seen(capped), seen(free))
    assert 0 < mean(capped, 1) < mean(free, 1)


def test_the_only_volunteer_of_a_stage_holds_its_cap_under_long_prompts_and_the_pool_goes_on(pool, join_second_stage):
    cap_kbit, capped = 500, join_second_stage("alone", "--upload-kbit", 500)
    prompts = [[10 + user] * 500 for user in range(8)]
    with ThreadPoolExecutor(len(prompts)) as users:
        assert set(users.map(lambda prompt: ask(pool, 40, prompt=prompt).status_code, prompts)) == {200}
    assert ask(pool, 2).status_code == 200
    capped.says(r"[1-9]\d* kbit/s")
    sent_kbit = [int(kbit) for *_, kbit in re.findall(STATUS, capped.log.read_text())]
    assert cap_kbit / 2 < max(sent_kbit) <= cap_kbit, sent_kbit


def test_it_serves_only_in_its_hours_by_its_own_time_zone(pool, tmp_path):
    zone = datetime.timezone(datetime.timedelta(hours=5, minutes=30))
    at = lambda seconds: (datetime.datetime.now(zone) + datetime.timedelta(seconds=seconds)).strftime("%H:%M:%S")
    options = ["--join", pool.url, "--invitation", pool.invite(1), "--hours", f"{at(0)}-{at(600)}"]
    date, began = Date(tmp_path), time.time()
    date.set_off(-600)
    volunteer = pool.run("evenings", *date.prefix, "TZ=IST-5:30", BINARY, "volunteer", *options)
    volunteer.says("Resting")
    # Its date is put just short of each end of its hours, which it then passes by itself.
    date.set_off(round(began - 4 - time.time()))
    volunteer.says("Joined as")
    date.set_off(round(began + 596 - time.time()))
    name = volunteer.says(r"(?s)Resting.*Joined as (s1-\d+).*Left after.*Resting")
    eventually(lambda: pool.get(f"/v1/volunteers/{name}")["standing"] == "away", "it is away")


def test_too_little_memory_is_refused_with_what_it_takes(pool):
    volunteer = pool.volunteer("small", pool.invite(1), "--class", "exact", "--memory-mib", 20)
    assert int(volunteer.says(r"without caches it takes (\d+) MiB")) > 20
