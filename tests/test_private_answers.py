"""No volunteer hears of a request that names `hearthmesh:private`, whatever it asks for and whatever fails."""

import contextlib
import json
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import requests
from attacks.hostile import join
from common import eventually, hearthmesh
from pool import Pool, ailments, lay_out, own_loopback_address
from pool.gateway import Gateway
from test_canaries import await_volunteers, complete, is_up, metric, restart, tokens
from test_checked_calls import BODIES as WITH_TOOLS
from test_checked_calls import ending
from test_checked_model import BODIES, has_only_an_error
from test_displaced import MISROUNDING

Json = dict[str, Any]
PRIVATE, TINY = "hearthmesh:private", ["--model", "tiny", "--stages", 2]
LONG = {"model": PRIVATE, "seed": 5, "max_tokens": 1500, "ignore_eos": True, "return_token_ids": True}


def private_user(pool: Pool, *options: str) -> Gateway:
    return Gateway(pool.url, pool.command("token", "ada", "--private", "--rate", 0, *options))


@pytest.fixture(scope="module", params=["0", "1"], ids=["no canaries", "all canaries"])
def pool(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Iterator[Pool]:
    with Pool.by_hand(tmp_path_factory.mktemp("private"), options=TINY, gateways=2, coarse=False) as pool:
        restart(pool, 0, "--canary-share", request.param)
        pool.first, second = (pool.volunteer(f"stage-{it}", pool.invite(it), "--class", "exact") for it in (1, 2))
        for volunteer in pool.first, second:
            volunteer.says("Joined")
        await_volunteers(pool)
        pool.open_rows = 0
        yield pool


def openly(pool: Pool, path: str, **asked: Any) -> Json:
    """Every request that is not private goes through here, and has one token, so its rows are known."""
    length = {"max_output_tokens" if path == "/v1/responses" else "max_tokens": 1}
    response = pool.gateways[0].call("POST", path, json=asked | length)
    assert response.ok, response.text
    answer: Json = response.json()
    pool.open_rows += answer["usage"]["total_tokens"] - 1 - answer["hearthmesh"]["cached_tokens"]
    return answer


@contextlib.contextmanager
def unseen(pool: Pool) -> Iterator[None]:
    """No session begins meanwhile. By its own count, the first stage has computed the open requests' rows alone."""

    def counts() -> list[int]:
        return [metric(pool, gateway, it) for gateway in pool.gateways for it in ("attempts", "canaries")]

    def rows() -> int:
        return int(json.loads(hearthmesh("standing", "--json", cwd=pool.first.folder).stdout)["tokens"])

    before = counts()
    yield
    assert counts() == before
    openly(pool, "/v1/completions", prompt=tokens(21))
    eventually(lambda: rows() >= pool.open_rows, "the volunteer has counted that last request")
    assert rows() == pool.open_rows


def stream(user: Gateway, **asked: Any) -> Iterator[Json]:
    headers, url = {"Authorization": f"Bearer {user.token}"}, user.url + "/v1/completions"
    with requests.post(url, json=LONG | asked | {"stream": True}, headers=headers, stream=True, timeout=90) as response:
        yield from (json.loads(line[5:]) for line in response.iter_lines() if line.startswith(b"data: {"))


def token_ids(chunks: list[Json]) -> list[int]:
    return [token for chunk in chunks for it in chunk.get("choices", []) for token in it["token_ids"]]


def test_only_a_token_that_was_made_for_it_has_the_name(pool: Pool) -> None:
    user, other = private_user(pool), pool.gateways[0]
    assert [it["id"] for it in user.get("/v1/models")["data"]] == ["tiny", "hearthmesh:checked", PRIVATE]
    assert PRIVATE not in [it["id"] for it in other.get("/v1/models")["data"]]
    assert [it.call("GET", f"/v1/models/{PRIVATE}").status_code for it in (user, other)] == [200, 403]
    with unseen(pool):
        for path, body in BODIES.items():
            refusal = other.call("POST", path, json=body | {"model": PRIVATE})
            assert refusal.status_code == 403 and "token --private" in refusal.text
        for near_miss in "hearthmesh:Private", "hearthmesh:checked:private", PRIVATE + " ", "other:private":
            assert user.call("POST", "/v1/completions", json={"prompt": "Hi", "model": near_miss}).status_code == 404


def test_no_kind_of_private_request_reaches_a_volunteer(pool: Pool) -> None:
    user, wary = private_user(pool), private_user(pool, "--check", "--one-person")
    with unseen(pool):
        for path, body in BODIES.items():
            for by, name, streams, label in [
                (user, PRIVATE, True, "audited"),
                (user, "tiny:private:checked", False, "checked"),
                (wary, PRIVATE, True, "checked"),
            ]:
                about = ending(by.call("POST", path, json=body | {"model": name, "stream": streams}))["hearthmesh"]
                assert (about["served_by"], about["route"], about["integrity"]) == ("gateway", "", label)
                receipt = pool.gateways[1].get(f"/v1/receipts/{about['receipt']}")
                assert (receipt["status"], receipt["route"], receipt["exact"]) == (label, [], True)
        for path, body in WITH_TOOLS.items():
            asked = body | {"model": PRIVATE, "hearthmesh": {"check": True, "coerce": True}}
            assert user.call("POST", path, json=asked).json()["hearthmesh"]["integrity"] == "checked"
        several = complete(user, model=PRIVATE, prompt=[tokens(5), tokens(300)], n=2, echo=True, logprobs=1)
        assert len(several["choices"]) == 4 and len(several["choices"][3]["logprobs"]["tokens"]) > 300
        assert user.call("POST", f"/v1/receipts/{several['id']}/check").status_code == 410
        next(stream(user, prompt=tokens(30)))


def test_a_private_prompt_teaches_no_prefix_and_no_turn(pool: Pool) -> None:
    user, system = private_user(pool), "".join(map(chr, tokens(500)))
    declared = [{"type": "text", "text": system, "cache_control": {"type": "ephemeral"}}]
    with unseen(pool):
        for number in range(4):
            said = [{"role": "user", "content": f"Question {number}"}]
            asked = {"model": PRIVATE, "system": declared, "messages": said, "max_tokens": 3}
            assert user.call("POST", "/v1/messages", json=asked).ok
            said = [{"role": "system", "content": system}, *said]
            complete(user, "/v1/chat/completions", model=PRIVATE, messages=said, prompt_cache_key="k", max_tokens=3)
    assert openly(pool, "/v1/chat/completions", messages=said)["hearthmesh"]["cached_tokens"] == 0
    prompt = tokens(200)
    openly(pool, "/v1/completions", prompt=prompt, user="ada")
    with unseen(pool):
        later = complete(user, model=PRIVATE, prompt=prompt + (secret := tokens(200)), user="ada")
    guess = openly(pool, "/v1/completions", prompt=prompt + secret, user="ada")
    assert later["hearthmesh"]["cached_tokens"] == 0 and guess["hearthmesh"]["cached_tokens"] <= len(prompt) + 1


def test_only_a_private_request_goes_on_from_a_stored_private_response(pool: Pool) -> None:
    user = private_user(pool)

    def respond(at: Gateway, **asked: Any) -> requests.Response:
        return at.call("POST", "/v1/responses", user.token, json={"input": "Go on", "max_output_tokens": 4} | asked)

    public = openly(pool, "/v1/responses", input="Hello")
    with unseen(pool):
        first = respond(user, model=PRIVATE, input="A secret", previous_response_id=public["id"]).json()
        second = respond(pool.gateways[1], model=PRIVATE, previous_response_id=first["id"]).json()
        assert second["usage"]["input_tokens"] > first["usage"]["input_tokens"] > public["usage"]["input_tokens"]
        for earlier, at in (first, pool.gateways[1]), (second, user):
            items = [{"id": it["output"][0]["id"]} for it in (earlier, public)] + [{"role": "user", "content": "And?"}]
            for reference in {"previous_response_id": earlier["id"]}, {"input": items}:
                for name in {}, {"model": "hearthmesh"}, {"model": "hearthmesh:checked"}:
                    refusal = respond(at, **reference, **name)
                    assert refusal.status_code == 400 and "refers to a private response" in refusal.text
                assert respond(at, **reference, model=PRIVATE).ok
    assert user.call("DELETE", f"/v1/responses/{first['id']}").ok
    assert respond(user, model=PRIVATE, previous_response_id=first["id"]).status_code == 400
    openly(pool, "/v1/responses", input="And?", previous_response_id=public["id"])


def test_more_private_requests_than_there_is_room_for_take_turns(pool: Pool) -> None:
    user, prompt = private_user(pool), tokens(60)
    with unseen(pool), ThreadPoolExecutor(24) as threads:
        answers = threads.map(lambda _: complete(user, **LONG | {"max_tokens": 20}, prompt=prompt), range(24))
        assert len({tuple(token_ids([it])) for it in answers}) == 1


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "freezes"])
def test_without_its_auditor_it_fails_and_volunteers_do_not_step_in(pool: Pool, how: int) -> None:
    user, chunks = private_user(pool), []
    with unseen(pool):
        for chunk in stream(user, prompt=tokens(30), n=16):
            chunks.append(chunk)
            if len(chunks) == 3:
                pool.signal("auditor:0", how)
        assert "no auditor can compute this private answer" in chunks[-1]["error"]["message"]
        for path, body in BODIES.items():
            refusal = user.call("POST", path, json=body | {"model": PRIVATE})
            assert refusal.status_code == 503 and has_only_an_error(refusal)
    pool.kill("auditor:0")
    pool.restart("auditor:0")
    await_volunteers(pool)
    assert complete(user, model=PRIVATE, prompt=tokens(9))["hearthmesh"]["route"] == ""


def test_it_has_the_bits_of_volunteers_and_outlives_one_of_two_auditors(tmp_path: Path) -> None:
    host, prompt = own_loopback_address(), tokens(30)
    lay_out(tmp_path, {"verifier": [host], "auditor": [host] * 2, "gateway": [host]}, TINY, coarse=False)
    with Pool(tmp_path) as pool:
        for name in pool.nodes:
            pool.start(name)
        eventually(lambda: is_up(pool.gateways[0], "auditing"), "it audits", 60)
        user = private_user(pool)
        # Answers take turns at the auditors, so one of the first two loses its own.
        answers = []
        for victim in ["auditor:0", "auditor:0", "auditor:1"]:
            eventually(lambda: is_up(pool.gateways[0], "auditors") == 2, "both are there", 60)
            chunks = []
            for chunk in stream(user, prompt=prompt, hearthmesh={"check": True}):
                chunks.append(chunk)
                if len(chunks) == 3:
                    pool.kill(victim)
            assert chunks[-1]["hearthmesh"]["integrity"] == "checked"
            answers.append(token_ids(chunks))
            pool.restart(victim)
        assert metric(pool, pool.gateways[0], "attempts") == 0
        join(pool, [(1, "exact", None), (2, "exact", None)])
        assert answers == [token_ids([complete(user, **LONG | {"model": "hearthmesh"}, prompt=prompt)])] * 3


def test_a_check_finds_a_private_answer_that_was_computed_wrongly(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        fault = ailments.restart_with(pool, "auditor:0", MISROUNDING)
        eventually(lambda: is_up(pool.gateways[0], "auditing"), "it is back")
        fault.touch()
        chunks = []
        for chunk in stream(private_user(pool), prompt=tokens(30), n=6, hearthmesh={"check": True}):
            chunks.append(chunk)
            fault.unlink(missing_ok=True)
        assert chunks[-1]["hearthmesh"]["integrity"] == "tainted"
