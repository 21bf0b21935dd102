"""Far more is asked of a pool than it computes, and then it loses a fifth of its volunteers."""

import asyncio
import json
import math
import os
import random
import resource
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import pytest
from pool import Pool

SCENARIO = """[pool]
model = "tiny"
stages = 4
pipelines = 5
spares = 0
verifiers = 1
gateways = 1
classes = { exact = 1 }
link_delay_ms = [2, 8]
"""
# One idle core can carry 100 of these a second.
USERS, REQUESTS_A_SECOND, TOKENS = 40, 200, 40
LOSS_AT_S, DURATION_S = 25, 45
A_FIFTH = ["s1-0", "s2-1", "s3-2", "s4-3"]


@dataclass
class Request:
    user: int
    began: float = field(default_factory=time.monotonic)
    first_word_s: float | None = None
    tokens: int = 0
    refusal: int | None = None
    ended: float = math.inf


async def ask(http: aiohttp.ClientSession, user: int, token: str) -> Request:
    request = Request(user)
    asked = dict(prompt="Once upon a time", max_tokens=TOKENS, ignore_eos=True, stream=True, return_token_ids=True)
    async with http.post("/v1/completions", json=asked, headers={"Authorization": f"Bearer {token}"}) as reply:
        if not reply.ok:
            request.refusal, request.first_word_s = reply.status, time.monotonic() - request.began
        async for line in reply.content:
            if line.startswith(b"data: {"):
                event = json.loads(line.removeprefix(b"data: "))
                request.first_word_s = request.first_word_s or time.monotonic() - request.began
                request.refusal = event.get("error", {}).get("status")
                request.tokens += sum(len(it.get("token_ids") or []) for it in event.get("choices", []))
    request.ended = time.monotonic()
    return request


async def overload(pool: Pool, tokens: list[str]) -> list[Request]:
    rng, began, asked = random.Random(1), time.monotonic(), []
    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    async with aiohttp.ClientSession(pool.url, connector=connector, timeout=aiohttp.ClientTimeout(600)) as http:
        for number in range(DURATION_S * REQUESTS_A_SECOND):
            await asyncio.sleep(began + number / REQUESTS_A_SECOND - time.monotonic())
            if number == LOSS_AT_S * REQUESTS_A_SECOND:
                await asyncio.to_thread(pool.kill, *A_FIFTH)
            [user] = rng.choices(range(USERS), [1 / (it + 1) for it in range(USERS)])
            asked.append(asyncio.create_task(ask(http, user, tokens[user])))
        return await asyncio.gather(*asked)


def starves(user: int, requests: list[Request]) -> bool:
    """Whether all that it asks after the loss is refused, and some of that while it has no stream left.

    On a slow host the busiest user's first streams fill its share until the end.
    """
    later = [it for it in requests[LOSS_AT_S * REQUESTS_A_SECOND :] if it.user == user]
    streams_until = max((it.ended for it in requests if it.user == user and it.tokens), default=-math.inf)
    return not any(it.tokens for it in later) and any(it.ended > streams_until for it in later)


@pytest.mark.own_cores
def test_each_request_gets_a_whole_answer_or_a_timely_refusal_and_no_user_starves(tmp_path: Path) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # The one core is shared out by threads, and a gateway has as many of those as it is started with cores.
    lane = os.sched_getaffinity(0)
    os.sched_setaffinity(0, range(os.cpu_count()))
    try:
        started = Pool.up(tmp_path, SCENARIO)
    finally:
        os.sched_setaffinity(0, lane)
    with started as pool:
        tokens = [pool.command("token", f"user-{it}", "--rate", 0, "--tokens-per-min", 0) for it in range(USERS)]
        core = random.choice(sorted(os.sched_getaffinity(0)))
        for name in pool.named("gateway", "volunteer"):
            pool.pin(name, {core})
        requests = asyncio.run(overload(pool, tokens))

    outcomes = {(it.tokens, it.refusal) for it in requests}
    assert {(TOKENS, None)} < outcomes <= {(TOKENS, None), (0, 429), (0, 503)}
    assert max(it.first_word_s for it in requests) < 30
    later = requests[LOSS_AT_S * REQUESTS_A_SECOND :]
    held = Counter(it.user for it in requests[: -len(later)] if it.tokens and it.ended > later[0].began)
    unserved = set(range(USERS)) - {it.user for it in later if it.tokens}
    assert unserved <= {user for user, _ in held.most_common(1)}
    assert all(it.refusal == 429 for it in later if it.user in unserved)
    assert not any(starves(user, requests) for user in unserved)


@pytest.mark.own_cores
def test_nor_does_one_with_answers_twice_as_long(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(globals(), "TOKENS", 2 * TOKENS)
    monkeypatch.setitem(globals(), "REQUESTS_A_SECOND", 100)
    test_each_request_gets_a_whole_answer_or_a_timely_refusal_and_no_user_starves(tmp_path)
