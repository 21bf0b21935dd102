"""Streams that do not fit their volunteers' KV caches together take turns, and each ends whole."""

import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import requests
from pool import Pool
from test_canaries import await_volunteers

# That is room for about 4,800 rows. Each answer books 1,088 as it begins, and all come to need 6,600.
USERS, TOKENS, CACHE_MIB = 3, 2200, 5


def stream(url: str, token: str, seed: int, tokens: int = TOKENS) -> list[int]:
    asked = {"prompt": f"tale {seed}", "seed": seed, "max_tokens": tokens, "ignore_eos": True}
    asked |= {"return_token_ids": True, "stream": True}
    headers = {"Authorization": f"Bearer {token}"}
    reply = requests.post(url + "/v1/completions", json=asked, headers=headers, timeout=300)
    assert reply.ok, reply.text
    events: list[Any] = [json.loads(it[6:]) for it in reply.content.split(b"\n") if it.startswith(b"data: {")]
    assert "error" not in events[-1], f"after {len(events)} events: {events[-1]}"
    return [token_id for event in events for choice in event["choices"] for token_id in choice["token_ids"]]


@pytest.mark.parametrize("gateways", [1, 3])
def test_answers_that_outgrow_the_caches_together_are_the_same_as_alone(tmp_path: Path, gateways: int) -> None:
    """One gateway sees the shortage coming. Several hear of it only from the volunteers."""
    with Pool.by_hand(tmp_path / "pool", options=["--model", "tiny", "--stages", 2], gateways=gateways) as pool:
        for stage in (1, 2):
            pool.volunteer(f"v{stage}", pool.invite(stage), "--class", "exact", "--cache-mib", CACHE_MIB).says("Joined")
        await_volunteers(pool)
        urls = [pool.gateways[user % gateways].url for user in range(USERS)]
        tokens = [pool.new_token(f"user{user}") for user in range(USERS)]

        with ThreadPoolExecutor(USERS) as threads:
            together = list(threads.map(stream, urls, tokens, [7] * USERS))
        alone = stream(urls[0], tokens[0], 7)
        assert len(alone) == TOKENS
        assert together == [alone] * USERS
        assert pool.ledger() == []


def test_a_stream_that_needs_most_of_a_cache_ends_though_another_gateway_is_kept_busy(tmp_path: Path) -> None:
    has_ended = threading.Event()

    def keep_asking(url: str, token: str) -> None:
        asked = {"prompt": list(range(40, 240)) * 2, "max_tokens": 100, "ignore_eos": True}
        for number in itertools.takewhile(lambda _: not has_ended.is_set(), itertools.count()):
            body, headers = asked | {"prompt_cache_key": str(number)}, {"Authorization": f"Bearer {token}"}
            reply = requests.post(url + "/v1/completions", json=body, headers=headers, timeout=300)
            assert reply.status_code in (200, 503)

    with Pool.by_hand(tmp_path / "pool", options=["--model", "tiny", "--stages", 2], gateways=2) as pool:
        for stage in (1, 2):
            pool.volunteer(f"v{stage}", pool.invite(stage), "--class", "exact", "--cache-mib", CACHE_MIB).says("Joined")
        await_volunteers(pool)
        with ThreadPoolExecutor(9) as threads:
            try:
                long = threads.submit(stream, pool.gateways[0].url, pool.new_token("long"), 7, 4000)
                url = pool.gateways[1].url
                others = [threads.submit(keep_asking, url, pool.new_token(f"user{it}")) for it in range(8)]
                assert len(long.result(480)) == 4000
            finally:
                has_ended.set()
        for it in others:
            it.result()
