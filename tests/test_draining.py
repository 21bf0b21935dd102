"""A trusted node that gets SIGTERM finishes its work first, so a restart loses nothing."""

import json
import signal
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import pytest
import requests
from attacks.hostile import join
from common import eventually
from pool import Pool
from pool.gateway import Gateway
from test_editions import desk_of, edit_and_publish

SCENARIO = """[pool]
model = "tiny"
stages = 2
pipelines = 1
spares = 0
verifiers = 3
classes = { exact = 1 }
link_delay_ms = [5, 5]
"""


@pytest.fixture(scope="module")
def shared_pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HEARTHMESH_CANARY_SHARE", "0.5")
        with Pool.up(tmp_path_factory.mktemp("draining"), SCENARIO) as pool:
            yield pool


@pytest.fixture
def pool(shared_pool: Pool) -> Pool:
    """With every node running again."""
    shared_pool.restart(*filter(shared_pool.has_ended, shared_pool.named("verifier", "auditor", "gateway")))

    def is_whole(gateway: Gateway) -> bool:
        status = gateway.get("/v1/status")
        return status["auditing"] and status["auditors"] == 2

    eventually(lambda: all(map(is_whole, shared_pool.gateways)), "the pool is whole")
    return shared_pool


def ask(gateway: Gateway, tokens: int) -> requests.Response:
    """Returns at the first token, or at a refusal."""
    asked = {"prompt": "Once", "max_tokens": tokens, "ignore_eos": True, "stream": True}
    headers = {"Authorization": f"Bearer {gateway.token}"}
    return requests.post(gateway.url + "/v1/completions", json=asked, headers=headers, stream=True, timeout=120)


def last_event(response: requests.Response) -> dict:
    *_, last = (line for line in response.iter_lines(None) if line.startswith(b"data: {"))
    return json.loads(last.removeprefix(b"data: "))


def stop(pool: Pool, name: str) -> None:
    """Returns once the node says that it is stopping."""
    pool.signal(name, signal.SIGTERM)
    url = pool.nodes[name]["url"] + "/readyz"
    eventually(lambda: "is stopping" in requests.get(url, timeout=30).text, "it turns unready")


def test_a_gateway_refuses_new_work_finishes_its_streams_and_keeps_their_labels(pool: Pool) -> None:
    gateway, other = pool.gateways
    endless, streams = ask(gateway, 4000), [ask(gateway, 60) for _ in range(8)]
    stop(pool, "gateway:0")
    refusal = ask(gateway, 1)
    assert refusal.status_code == 503 and "is stopping" in refusal.text and "Retry-After" in refusal.headers

    ends = [last_event(it) for it in streams]
    assert {it["choices"][0]["finish_reason"] for it in ends} == {"length"}
    assert not pool.has_ended("gateway:0")
    endless.close()
    assert pool.has_ended("gateway:0", within_s=60)
    pool.restart("gateway:0")
    assert {at.status(it["hearthmesh"]) for it in ends for at in (gateway, other)} <= {"audited", "checked"}


def test_a_stream_that_outlasts_the_limit_ends_with_a_clear_error(pool: Pool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HEARTHMESH_DRAIN_S", "0")
    pool.kill("gateway:1")
    pool.restart("gateway:1")
    endless = ask(pool.gateways[1], 4000)
    pool.signal("gateway:1", signal.SIGTERM)
    assert "is stopping; try again" in last_event(endless)["error"]["message"]
    assert pool.has_ended("gateway:1", within_s=60)


def test_a_second_signal_stops_a_gateway_at_once(pool: Pool) -> None:
    endless = ask(pool.gateways[0], 4000)
    stop(pool, "gateway:0")
    pool.signal("gateway:0", signal.SIGINT)
    with pytest.raises(requests.RequestException):
        last_event(endless)
    assert pool.has_ended("gateway:0", within_s=60)


def test_auditors_finish_their_displaced_answers(pool: Pool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HEARTHMESH_CANARY_SHARE", "1")
    pool.kill("gateway:1")
    pool.restart("gateway:1")
    gateway = pool.gateways[1]
    eventually(lambda: last_event(ask(gateway, 1))["hearthmesh"].get("served_by"), "answers are displaced")
    with ThreadPoolExecutor() as threads:
        streams = list(threads.map(lambda _: ask(gateway, 150), range(3)))
    for name in pool.named("auditor"):
        pool.signal(name, signal.SIGTERM)
    # If an auditor had left one unfinished, volunteers would have made the rest.
    assert [last_event(it)["hearthmesh"]["route"] for it in streams] == [""] * 3
    assert all(pool.has_ended(name, within_s=60) for name in pool.named("auditor"))


def test_a_leader_has_an_heir_before_it_exits(pool: Pool) -> None:
    leader = pool.leader()
    pool.signal(leader, signal.SIGTERM)
    assert pool.has_ended(leader, within_s=60)
    assert "another verifier leads now" in pool.log(leader).read_text()


@pytest.mark.no_canaries("volunteers have to compute the streams")
@pytest.mark.parametrize("has_successor", [False, True])
def test_a_gateway_that_is_given_another_port_finishes_its_streams_first(tmp_path: Path, has_successor: bool) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        join(pool, [(1, "exact", None), (2, "exact", None)])
        [gateway] = pool.gateways
        eventually(lambda: ask(gateway, 1).ok, "it serves")
        streams = [ask(gateway, tokens) for tokens in [3500] + 7 * [4000]]
        with ThreadPoolExecutor(len(streams)) as users:
            ends = users.map(last_event, streams)
            # As when its successor has been started already, on another machine.
            with socket.create_server((pool.nodes["gateway:0"]["host"], 7111)) if has_successor else nullcontext():
                edit_and_publish(desk_of(pool), ":7100", ":7111")
                first = next(ends)
            assert [it.get("error") for it in (first, *ends)] == [None] * len(streams)
        eventually(lambda: pool.log("gateway:0").read_text().count("serving HTTP") == 2, "it starts afresh", 90)
        eventually(lambda: ask(gateway, 1).ok, "its volunteers are back")


@pytest.mark.no_canaries("volunteers have to compute the streams")
@pytest.mark.parametrize("is_offline", [False, True], ids=["rotate", "publish"])
def test_a_routine_rotation_waits_for_the_gateways_streams(tmp_path: Path, is_offline: bool) -> None:
    with Pool.up(tmp_path, SCENARIO) as pool, ThreadPoolExecutor() as threads:
        gateway, other = pool.gateways
        assert gateway.call("PUT", "/v1/retire", data=Path(pool.cluster["pool"]).read_text()).status_code == 400
        endless, streams = ask(gateway, 4000), [ask(gateway, 60) for _ in range(3)]
        if is_offline:
            pool.command("rotate", "gateway-0", "--routine", "--offline")
        command = threads.submit(pool.command, *(["publish"] if is_offline else ["rotate", "gateway-0", "--routine"]))
        eventually(lambda: "is stopping" in requests.get(gateway.url + "/readyz", timeout=30).text, "it drains")
        assert ask(gateway, 1).status_code == 503

        ends = [last_event(it) for it in streams]
        assert {it["choices"][0]["finish_reason"] for it in ends} == {"length"} and not command.done()
        endless.close()
        assert "The ledger has saved it" in command.result()
        assert "with its new one" in requests.get(gateway.url + "/readyz", timeout=30).text
        pool.kill("gateway:0")
        gateway.session.close()
        pool.restart("gateway:0")
        assert {at.status(it["hearthmesh"]) for it in ends for at in (gateway, other)} <= {"audited", "checked"}
