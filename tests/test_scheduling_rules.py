"""Rules that hold however a gateway schedules its sessions. crates/gateway/docs/invariants.md lists them all."""

import contextlib
import json
import os
import random
import re
import signal
import socket
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import requests
from attacks.hostile import begin
from common import eventually
from pool import Pool
from pool.machines import complete
from test_applications import COERCE, TRIPS, in_format
from test_canaries import first_news
from test_hostile_template import children_of, runs_templates
from test_openai import ENDLESS, HELLO, TINY

# A displaced answer gives its room back once it is written, which is long before its stream ends. The second gateway is
# 100 ms from the only auditor and back, so there 4,000 tokens hold their room for 400 s, on any machine.
FAR = """
[pool]
model = "tiny"
stages = 2
pipelines = 10
verifiers = 1
gateways = 2
auditors = 1
link_delay_ms = [20, 20]
regions = 2
region_delay_ms = 50
"""
WAVE = 24


def test_once_displaced_answers_fill_a_users_room_it_is_refused_whatever_the_coin_would_say(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """If only would-be canaries were refused, volunteers would know every session of that time for real."""
    # At this share the room is full long before the smallest window of sessions is.
    monkeypatch.setenv("HEARTHMESH_CANARY_SHARE", "0.75")
    with Pool.up(tmp_path, FAR) as pool, contextlib.ExitStack() as streams:

        def served_of_a_wave() -> int:
            asked = [begin(pool.gateways[1], random.choices(range(40, 120), k=9), 4000) for _ in range(WAVE)]
            news = [first_news(streams.enter_context(contextlib.closing(it))) for it in asked]
            assert set(news) <= {200, 429, 503}
            return news.count(200)

        served = [served_of_a_wave()]
        while served[-1] == WAVE:
            assert len(served) < 10, "its room never fills"
            served.append(served_of_a_wave())
        assert served[0] == WAVE
        # The room may have filled in the middle of that wave.
        assert served[-1] == 0 or served_of_a_wave() == 0


def test_a_grammar_that_stalls_holds_up_only_its_own_answer(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY) as pool:

        def ask(trips: int, tokens: int, stream: bool) -> requests.Response:
            form = in_format(TRIPS | {"minItems": trips, "maxItems": trips})
            asked = {"messages": HELLO, "response_format": form, "max_tokens": tokens, "stream": stream} | COERCE
            headers = {"Authorization": f"Bearer {pool.token}"}
            return requests.post(
                pool.url + "/v1/chat/completions", json=asked, headers=headers, stream=stream, timeout=60
            )

        with ask(900, 2000, stream=True) as stalled:
            lines = (it for it in stalled.iter_lines() if it.startswith(b"data: {"))
            next(lines)
            [parent] = [it for it in children_of(pool.nodes["gateway:0"]["pid"]) if not runs_templates(it)]
            [grammar] = children_of(parent)
            os.kill(grammar, signal.SIGSTOP)
            try:
                # Enough to meet it on every pipeline.
                for _ in range(10):
                    assert complete(pool, tokens=20).json()["usage"]["completion_tokens"] == 20
                    assert ask(900, 20, stream=False).json()["usage"]["completion_tokens"] == 20
            finally:
                os.kill(grammar, signal.SIGCONT)
            *_, last = lines
        assert json.loads(last[5:])["choices"][0]["finish_reason"] == "length"


def ended(pool: Pool) -> float:
    metrics = pool.gateways[0].call("GET", "/metrics", pool.operator).text
    return sum(
        map(float, re.findall(r'^hearthmesh_requests_total\{outcome="(?:audited|unverified)"\} (\S+)', metrics, re.M))
    )


def test_a_reader_that_stalls_behind_full_buffers_holds_up_no_session(tmp_path: Path) -> None:
    """Its answer has megabytes, so that the gateway's own writer has to wait."""
    choices, tokens = 8, 500
    asked = {
        "messages": HELLO,
        "max_tokens": tokens,
        "n": choices,
        "stream": True,
        "logprobs": True,
        "top_logprobs": 20,
    }
    body = json.dumps(asked | ENDLESS)
    with Pool.up(tmp_path, TINY) as pool, socket.socket() as slow:
        address, before = urlsplit(pool.url), ended(pool)
        slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        slow.settimeout(120)
        slow.connect((address.hostname, address.port))
        head = (
            f"POST /v1/chat/completions HTTP/1.0\r\nAuthorization: Bearer {pool.token}\r\nContent-Length: {len(body)}"
        )
        slow.sendall(f"{head}\r\n\r\n{body}".encode())
        eventually(lambda: ended(pool) > before, "its sessions end with nothing read", 120)
        assert complete(pool, tokens=20).json()["usage"]["completion_tokens"] == 20
        events = slow.makefile("rb").read()
    assert len(events) > 4 << 20 and events.count(b'"top_logprobs"') == choices * tokens
