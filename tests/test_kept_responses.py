"""A response that says that it is stored can be referred to, whatever becomes of one gateway."""

import json
import secrets
import shutil
import signal
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from common import eventually, hearthmesh
from pool import Pool
from pool.gateway import Gateway
from test_gateway_disks import OWNER, PEER, come_back, hanging_disks

TINY = "pool = { model = 'tiny', stages = 2, pipelines = 1, spares = 0, gateways = 2, verifiers = 1, auditors = 1 }"
QUESTION = "Tell me all about the sea, and why it is salty."


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    with Pool.up(tmp_path, TINY) as pool:
        yield pool


def respond(gateway: Gateway, token: Any = ..., **body: Any) -> Any:
    return gateway.call("POST", "/v1/responses", token, json={"max_output_tokens": 4} | body)


def disk(pool: Pool, node: str = OWNER) -> bytes:
    return Path(pool.nodes[node]["data_dir"], "responses.redb").read_bytes()


def shows(file: bytes, word: bytes) -> bool:
    """Whether it has that word, as it is or deflated."""
    for at in (at for at, byte in enumerate(file) if byte not in (0, 255)):
        with suppress(zlib.error):
            if word in zlib.decompressobj(-zlib.MAX_WBITS).decompress(file[at : at + 1024]):
                return True
    return word in file


def stored(gateway: Gateway, **body: Any) -> dict[str, Any]:
    """The first response that says so. None can while a gateway is away."""

    def attempt() -> dict[str, Any] | None:
        response: dict[str, Any] = respond(gateway, **{"input": QUESTION, "ignore_eos": True} | body).json()
        return response if response.get("store") else None

    response: dict[str, Any] = eventually(attempt, "a response is stored", 60)
    return response


def after(response: dict[str, Any]) -> dict[str, Any]:
    return {"previous_response_id": response["id"], "input": "Why?", "store": False}


def store(pool: Pool) -> dict[str, Any]:
    """Has the first gateway store a response, and gives a request that refers to it."""
    return after(stored(pool.gateways[0]))


def first_status(gateway: Gateway, **body: Any) -> int:
    """The first that is not a 503."""
    [status] = eventually(lambda: {respond(gateway, **body).status_code} - {503}, "it can say", 60)
    return int(status)


def replace(pool: Pool, node: str, *options: str) -> None:
    pool.kill(node)
    pool.command("rotate", node.replace(":", "-"), *options)
    pool.restart(node)


def test_a_response_outlives_its_gateways_process_sealed_and_for_its_own_user_alone(pool: Pool) -> None:
    later = store(pool)
    tokens = respond(pool.gateways[0], **later).json()["usage"]["input_tokens"]
    assert shows(disk(pool) + zlib.compress(QUESTION.encode()), b"salty")
    assert not any(shows(disk(pool, it), b"salty") for it in (OWNER, PEER))
    pool.kill("gateway:0")
    pool.restart("gateway:0")
    for gateway in pool.gateways:
        assert respond(gateway, **later).json()["usage"]["input_tokens"] == tokens
        assert respond(gateway, pool.new_token("eve"), **later).status_code == 400


@pytest.mark.parametrize("options", [["--routine"], []])
def test_responses_outlive_their_gateways_key_after_anothers_was_stolen(pool: Pool, options: list[str]) -> None:
    before = store(pool)
    replace(pool, "gateway:1")
    after = store(pool)
    replace(pool, "gateway:0", *options)
    assert [respond(pool.gateways[0], **it).status_code for it in (before, after)] == [200, 200]


def test_a_theft_has_responses_sealed_anew_and_a_start_from_an_old_pool_file_loses_none(pool: Pool) -> None:
    gateway, latest, old = pool.nodes["gateway:0"], pool.cluster["pool"], pool.files / "old.toml"
    later = after(stored(pool.gateways[0], input=secrets.token_urlsafe(900)))
    # Nothing else in the file is as varied as sealed text.
    sealed = disk(pool)
    open_to_the_thief = [it for at in range(0, len(sealed), 256) if len(set(it := sealed[at : at + 256])) > 140]
    assert open_to_the_thief
    shutil.copy(latest, old)
    replace(pool, "gateway:1")
    eventually(lambda: not any(map(disk(pool).__contains__, open_to_the_thief)), "nothing is as it was", 20)
    pool.kill("gateway:0")
    gateway["command"] = [word.replace(latest, str(old)) for word in gateway["command"]]
    pool.start("gateway:0")
    deadline = time.monotonic() + 60
    while (status := respond(pool.gateways[1], **later).status_code) == 503:
        assert time.monotonic() < deadline
    assert status == 200 and respond(pool.gateways[0], **later).ok


def test_a_start_from_an_edition_that_is_then_dropped_loses_no_response(pool: Pool) -> None:
    later, gateway = store(pool), pool.nodes["gateway:0"]
    pool.kill("gateway:0")
    desk = shutil.copytree(pool.files, pool.folder / "desk", ignore=shutil.ignore_patterns("logs"))
    hearthmesh("rotate", "gateway-0", "--offline", cwd=desk)
    stray = pool.run(
        "desk", *(word.replace(str(pool.files), str(desk)) for word in gateway["command"][:-1]), gateway["command"][-1]
    )
    stray.says("serving HTTP")
    time.sleep(2)
    stray.stop()
    pool.restart("gateway:0")
    assert respond(pool.gateways[0], **later).status_code == 200


def test_a_client_is_told_to_try_again_only_while_the_responses_gateway_is_away(pool: Pool) -> None:
    later, other = store(pool), pool.gateways[1]
    unkept = after(respond(pool.gateways[0], input=QUESTION, store=False).json())
    pool.kill(OWNER, PEER)
    come_back(pool, "empty", PEER)
    assert first_status(other, input="Hi", store=False) == 200
    refusal = respond(other, **later)
    assert refusal.status_code == 503 and "Retry-After" in refusal.headers
    assert respond(other, pool.new_token("eve"), **later).status_code == 400
    pool.start(OWNER)
    assert [first_status(other, **it) for it in (later, unkept)] == [200, 400]


def test_a_response_can_be_referred_to_while_its_gateway_is_down(pool: Pool) -> None:
    first = stored(pool.gateways[0])
    pool.kill(OWNER)
    item = {"type": "item_reference", "id": first["output"][0]["id"]}
    assert respond(pool.gateways[1], **after(first)).status_code == 200
    assert respond(pool.gateways[1], input=[item, {"role": "user", "content": "Why?"}]).status_code == 200


def test_a_response_that_says_store_true_is_kept(pool: Pool) -> None:
    """Both gateways are killed the moment that it has come, and either one's disk is enough."""
    for lost in OWNER, PEER, OWNER, PEER:
        later = store(pool)
        pool.kill(OWNER, PEER)
        for name in OWNER, PEER:
            come_back(pool, "empty" if name == lost else "same", name)
        assert [first_status(it, **later) for it in pool.gateways] == [200, 200], lost


def test_a_response_says_store_false_unless_both_disks_have_it_and_is_kept_if_it_can_be(pool: Pool) -> None:
    owner, hang = pool.gateways[0], hanging_disks(pool)
    stored(owner)
    hang(True)
    unsynced = [respond(it, input=QUESTION).json() for it in pool.gateways]
    pool.signal(OWNER, signal.SIGTERM)
    assert pool.has_ended(OWNER, 60)
    hang(False)
    unsynced.append(respond(pool.gateways[1], input=QUESTION).json())
    assert [it["store"] for it in unsynced] == [False] * 3
    assert [first_status(pool.gateways[1], **after(it)) for it in unsynced] == [200] * 3


def test_a_lone_gateway_says_store_true_only_in_a_streams_last_event_and_a_kill_loses_nothing(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY.replace("gateways = 2", "gateways = 1")) as pool:
        gateway = pool.gateways[0]
        for _ in range(3):
            stored(gateway)
            lines = respond(gateway, input=QUESTION, stream=True).text.split("\n")
            come_back(pool, "same")
            events = [json.loads(it[5:]) for it in lines if it.startswith("data:")]
            responses = [it["response"] for it in events if "response" in it]
            assert [it["store"] for it in responses] == [False, False, True]
            assert first_status(gateway, **after(responses[-1])) == 200
        assert not list(Path(pool.nodes["verifier:0"]["data_dir"]).rglob("responses*"))


def test_only_its_user_deletes_a_response_and_no_old_disk_brings_it_or_its_items_back(pool: Pool) -> None:
    (owner, peer), first = pool.gateways, stored(pool.gateways[0])
    second, path = stored(owner, previous_response_id=first["id"]), f"/v1/responses/{first['id']}"
    pool.copy_disk(OWNER)
    assert peer.call("DELETE", path, pool.new_token("eve")).status_code == 404
    assert respond(peer, **after(first)).ok
    assert peer.call("DELETE", path).json() == {"id": first["id"], "object": "response", "deleted": True}
    assert owner.call("DELETE", path).status_code == 404
    come_back(pool, "old")
    item = {"input": [{"id": first["output"][0]["id"]}], "store": False}
    bodies = after(first), item, after(second)
    eventually(
        lambda: [first_status(it, **body) for it in pool.gateways for body in bodies] == [400, 400, 200] * 2,
        "the old disk has caught up",
    )
