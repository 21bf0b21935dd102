"""Links that become slow are no overload, so a pool with room goes on refusing nothing."""

import asyncio
import itertools
import time
import tomllib
from collections import Counter
from pathlib import Path

import aiohttp
import pytest
from common import eventually
from pool import Pool, ailments
from test_hangs import SMALL, LateLines

USERS, TOKENS, FURTHER_REQUESTS = 80, 400, 4


async def ask(http: aiohttp.ClientSession, token: str, tokens: int, has_begun: asyncio.Event | None = None) -> int:
    asked = dict(prompt="Once upon a time", max_tokens=tokens, ignore_eos=True, stream=has_begun is not None)
    async with http.post("/v1/completions", json=asked, headers={"Authorization": f"Bearer {token}"}) as reply:
        async for line in reply.content:
            if has_begun and line.startswith(b"data: {"):
                has_begun.set()
        return reply.status


async def use(pool: Pool, lines: LateLines, tokens: list[str], delays_s: list[float]) -> Counter[int]:
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(pool.url, connector=connector, timeout=aiohttp.ClientTimeout(600)) as http:
        begun = [asyncio.Event() for _ in tokens]
        assert await ask(http, tokens[0], 20) == 200
        lines.delay_s = 0.05
        streams = [asyncio.create_task(ask(http, token, TOKENS, it)) for token, it in zip(tokens, begun, strict=True)]
        for it in begun:
            await it.wait()
        statuses, end = Counter[int](), time.monotonic() + 40

        async def vary() -> None:
            for delay_s in itertools.takewhile(lambda _: time.monotonic() < end, itertools.cycle(delays_s)):
                lines.delay_s = delay_s
                await asyncio.sleep(3)

        async def go_on_asking(token: str) -> None:
            await asyncio.sleep(10)
            while time.monotonic() < end:
                statuses[await ask(http, token, 4)] += 1

        await asyncio.gather(vary(), *(go_on_asking(token) for token in tokens[:20] * FURTHER_REQUESTS))
        assert not any(it.done() for it in streams)
        for it in streams:
            it.cancel()
        return statuses


@pytest.mark.parametrize("delays_s", [[0.4], [0.35, 0.5]], ids=["steady", "varying"])
def test_eighty_users_further_requests_are_served_once_links_are_slower(tmp_path: Path, delays_s: list[float]) -> None:
    with Pool.up(tmp_path, SMALL) as pool, LateLines() as lines:
        [gateway] = tomllib.loads(Path(pool.cluster["pool"]).read_text())["gateways"]
        detour = ailments.detours({gateway["address"]: lines.port_to(gateway["address"])})
        for name in pool.named("volunteer"):
            ailments.restart_with(pool, name, detour, awaits=False)
        tokens = [pool.command("token", f"user-{it}", "--rate", 0, "--tokens-per-min", 0) for it in range(USERS)]
        asked = dict(prompt="Once", max_tokens=2)
        eventually(lambda: pool.gateways[0].call("POST", "/v1/completions", json=asked).ok, "the volunteers are back")
        statuses = asyncio.run(use(pool, lines, tokens, delays_s))
    assert set(statuses) == {200}, statuses
