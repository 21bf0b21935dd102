"""An answer's label never lies: not in its response, whatever came to light while it was being made."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from common import eventually, normal
from pool import Pool
from pool.gateway import INFER, Gateway, request_for
from test_hangs import Disk

CHEATER = "s2-0"
ASKED = {"prompt": "Once upon a time", "temperature": 0, "ignore_eos": True, "return_token_ids": True, "max_tokens": 200}
SHORT = {"prompt": "Hello", "max_tokens": 1, "hearthmesh": {"check": True, "exact": False}}


class Scene:
    """Long answers begin through a cheater, which drags them out until `hurry` is set. Then an honest volunteer joins its stage."""

    def __init__(self, pool, users):
        self.pool, self.users, self.hurry, self.dragged = pool, users, threading.Event(), set()
        pool.volunteer("first", pool.invite(1), "--class", "fp32").says("Joined")
        pool.volunteer("cheater", pool.invite(2), "--backend", pool.backend(self.skip), "--class", "fp32", "--skip-self-test").says("Joined")
        eventually(lambda: (it := pool.get("/v1/status"))["auditing"] and all(it["reachable"]), "it serves, and is audited")

    def skip(self, x, sequence_id=None, position=0, **_):
        if position and len(x):
            self.dragged.add(sequence_id)
            self.hurry.wait(0.3)
        return x

    def ask(self, body):
        return Gateway(self.pool.url, self.pool.token).call("POST", "/v1/completions", json=body)

    def begin(self, *wishes):
        answers = [self.users.submit(self.ask, ASKED | it) for it in wishes]
        eventually(lambda: len(self.dragged) >= sum(it.get("n", 1) for it in wishes), "all have begun")
        self.pool.volunteer("honest", self.pool.invite(2), "--class", "exact").says("Joined")
        return answers

    def assert_right(self, response):
        answer, right = response.json(), self.ask(ASKED).json()
        about = answer["hearthmesh"]
        assert CHEATER not in about["route"] and about["integrity"] != "tainted"
        assert all(it["token_ids"] == right["choices"][0]["token_ids"] for it in answer["choices"])
        assert answer["id"] == about["receipt"] == response.headers["Hearthmesh-Receipt"]
        assert answer["usage"]["completion_tokens"] == ASKED["max_tokens"] * len(answer["choices"])


in_a_scene = pytest.mark.no_canaries("each long answer has to begin through the cheater, before any audit has found it")


@pytest.fixture
def scene(tmp_path):
    with ThreadPoolExecutor(4) as users, Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        yield Scene(pool, users)


@in_a_scene
def test_after_a_verdict_a_stream_ends_tainted_and_an_unseen_answer_is_made_again(scene):
    stream, *unstreamed = scene.begin({"stream": True}, {}, {"n": 2})
    eventually(lambda: scene.ask(SHORT) is None or scene.pool.blamed(), "the cheater is flagged", 90)
    scene.hurry.set()
    about = [json.loads(line[5:]) for line in stream.result().text.split("\n") if line.startswith("data: {")][-1]["hearthmesh"]
    assert CHEATER in about["route"] and about["integrity"] == "tainted"
    for answer in unstreamed:
        scene.assert_right(answer.result())
    listed = scene.pool.gateways[0].get("/v1/tainted")["answers"]
    assert [it["receipt"] for it in listed if len(it["route"]) > 2] == [about["receipt"]], "nobody saw the others"


@in_a_scene
def test_an_answer_that_is_made_again_does_not_count_its_own_prompt_as_cached(scene):
    [answer] = scene.begin({"prompt": "Once upon a time " * 5})
    eventually(lambda: scene.ask(SHORT) is None or scene.pool.blamed(), "the cheater is flagged", 90)
    scene.hurry.set()
    assert answer.result().json()["usage"]["prompt_tokens_details"]["cached_tokens"] == 0


@in_a_scene
def test_an_unseen_answer_waits_for_a_quarantine_that_began_while_it_was_being_made(scene):
    answers, operator = scene.begin({}, {}), scene.pool.operator
    is_in_quarantine = lambda: scene.pool.gateways[0].get(f"/v1/cases/{CHEATER}", operator)["quarantined"]
    eventually(lambda: CHEATER in scene.ask(SHORT).json()["hearthmesh"]["route"] or is_in_quarantine(), "it is hit", 90)
    # Only a roster that shows the quarantine lets its volunteer hear of it.
    eventually(lambda: "quarantine" in (scene.pool.folder / "cheater/log").read_text() or scene.pool.blamed(), "the gateway knows")
    scene.hurry.set()
    for answer in answers:
        scene.assert_right(answer.result())


def test_the_stand_in_makes_an_answer_again_if_a_verdict_comes_while_it_is_being_made(tmp_path):
    scenario = "pool = { stages = 2, pipelines = 5, spares = 0, verifiers = 1, gateways = 1, auditors = 1, link_delay_ms = [10, 20] }\n"
    scenario += "".join(f'[[cheater]]\nvolunteer = "s2-{at}"\nattack = "skip"\nshare = 0.2\n' for at in range(4))
    with Pool.up(tmp_path, scenario) as pool, ThreadPoolExecutor(16) as users:
        ask = lambda _: Gateway(pool.url, pool.token).call("POST", INFER, json=request_for(normal(1))).json()
        labels = []
        flag_some = lambda: labels.extend(it.get("parameters", {}).get("integrity") for it in users.map(ask, range(200)))
        eventually(lambda: flag_some() or len(pool.blamed()) == 4, "all four are flagged", 180)
        assert "tainted" not in labels


def test_an_answer_is_made_again_if_a_verdict_comes_while_its_gateways_disk_hangs(tmp_path):
    # With one auditor the gateway would confirm each hit by itself, which needs its disk.
    scenario = "pool = { stages = 2, pipelines = 5, spares = 0, verifiers = 1, gateways = 2, auditors = 2 }\n"
    scenario += "".join(f'[[cheater]]\nvolunteer = "s2-{at}"\nattack = "skip"\nshare = 0.2\n' for at in range(4))
    with Pool.up(tmp_path, scenario) as pool, ThreadPoolExecutor(64) as users:
        disk = Disk(pool)
        disk.give_to("gateway:0")
        pool.await_audits()
        ask = lambda at: Gateway(pool.gateways[at % 2].url, pool.token).call("POST", INFER, json=request_for(normal(1))).json()
        labels = []
        flag_some = lambda: labels.extend(it.get("parameters", {}).get("integrity") for it in users.map(ask, range(200)))
        disk.hang(True)
        eventually(lambda: flag_some() or len(pool.blamed()) == 4, "all four are flagged", 60)
        assert "tainted" not in labels
