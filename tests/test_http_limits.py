"""What one user or stranger can make a gateway do or hold, with little effort of their own."""

import concurrent.futures
import contextlib
import gzip
import json
import random
import re
import resource
import signal
import socket
import time
import zlib
from pathlib import Path
from urllib.parse import urlparse

import numpy as np
import pytest
from backend import with_sessions
from common import BINARY, eventually
from models.llama import Llama
from pool import Pool
from pool.tls import trusted_context
from test_applications import TRIPS, in_format
from test_hostile_template import children_of, runs_templates
from test_openai import ENDLESS, HELLO, TINY

CHAT = "/v1/chat/completions"
MIB = 1 << 20


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.up(tmp_path_factory.mktemp("http-limits"), TINY) as pool:
        yield pool


def memory(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


@contextlib.contextmanager
def growing_by_less_than(pool, limit):
    pid = pool.nodes["gateway:0"]["pid"]
    # This starts the peak anew.
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    before = memory(pid, "VmRSS")
    yield
    assert (memory(pid, "VmHWM") - before) // MIB < limit // MIB


@contextlib.contextmanager
def strangers(pool, count, sent):
    """So many connections, each of which sends these bytes and reads nothing."""
    url, hard_limit = urlparse(pool.url), resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(socket.create_connection((url.hostname, url.port), 60)) for _ in range(count)]
        for connection in crowd:
            connection.sendall(sent)
        yield crowd


def test_strangers_who_send_much_and_read_nothing_hold_little(pool):
    stream = b"GET /v1/verdicts/stream HTTP/1.1\r\nHost: x\r\n\r\n"
    long_head = b"GET /readyz HTTP/1.1\r\nHost: x\r\nJunk: " + b"x" * 30_000 + b"\r\n\r\n"
    with growing_by_less_than(pool, 1_000 * (110 << 10)), strangers(pool, 1_000, long_head * 12 + stream + long_head * 5) as crowd:
        for connection in crowd:
            assert any(b"text/event-stream" in line for line in connection.makefile("rb"))


def test_a_gateway_gives_back_the_memory_of_conversations_that_are_too_old_to_go_on(tmp_path):
    with Pool.up(tmp_path, TINY) as pool, concurrent.futures.ThreadPoolExecutor(4) as threads:
        users, pid = [pool.new_token(f"user-{at}") for at in range(16)], pool.nodes["gateway:0"]["pid"]

        def each_asks(count, rows):
            asked = lambda: {"prompt": random.choices(range(3, 300), k=rows), "max_tokens": 1}
            ask = lambda user: pool.gateways[0].call("POST", "/v1/completions", user, json=asked()).status_code
            assert set(threads.map(ask, users * count)) == {200}

        # The gateway remembers 2,048 attempts, and their records are no part of this.
        each_asks(130, 1)
        before = memory(pid, "RssAnon")
        each_asks(32, 800)
        assert memory(pid, "RssAnon") > before + 40 * MIB
        each_asks(140, 1)
        # An old conversation's tokens stay, so that a canary's goes on as one. This is what the gateway books for them.
        kept = len(users) * 32 * ((16 << 10) + 8 * 800)
        eventually(lambda: memory(pid, "RssAnon") < before + kept + 14 * MIB, "it is back where it was", 30)


@pytest.mark.parametrize("node, path", [("verifier:0", "/v1/pool.toml"), ("verifier:0", "/v1/register"), ("gateway:0", "/v1/register")])
def test_a_call_that_takes_no_token_takes_no_large_body(pool, node, path):
    url = urlparse(pool.nodes[node]["url"])
    with socket.create_connection((url.hostname, url.port), 20) as connection:
        connection.sendall(f"PUT {path} HTTP/1.1\r\nHost: x\r\nContent-Length: 2000000\r\n\r\n".encode() + bytes(64 << 10))
        assert connection.recv(12) == b"HTTP/1.1 413"


def test_log_probabilities_are_written_as_they_are_read(pool):
    asked = {"messages": HELLO, "n": 16, "max_tokens": 400, "seed": 1, "logprobs": True, "top_logprobs": 20} | ENDLESS
    with growing_by_less_than(pool, 80 * MIB):
        choices = pool.gateways[0].call("POST", CHAT, json=asked).json()["choices"]
    assert [len(choice["logprobs"]["content"]) for choice in choices] == [400] * 16


@pytest.mark.parametrize("path, asked", [
    (CHAT, {"messages": HELLO, "logprobs": True, "top_logprobs": 20}),
    ("/v1/completions", {"prompt": "Once", "logprobs": 20}),
])
def test_log_probabilities_are_the_same_streamed_or_whole(pool, path, asked):
    asked = asked | {"max_tokens": 60, "seed": 1, "hearthmesh": {"exact": True}} | ENDLESS
    [whole] = pool.gateways[0].call("POST", path, json=asked).json()["choices"]
    events = pool.gateways[0].call("POST", path, json=asked | {"stream": True}).content.decode().split("\n\n")[:-3]
    parts = [json.loads(event.removeprefix("data: "))["choices"][0]["logprobs"] for event in events]
    assert whole["logprobs"] == {name: [item for part in parts for item in part[name]] for name in parts[0]}


def test_a_steady_slow_reader_gets_its_whole_answer(pool):
    """It is more than the kernels hold, and for longer than a stranger would be waited for, too little is read for them to show it."""
    asked = {"messages": HELLO, "n": 8, "max_tokens": 500, "logprobs": True, "top_logprobs": 20, "stream": True} | ENDLESS
    with pool.gateways[0].session.post(pool.url + CHAT, json=asked, headers={"Authorization": f"Bearer {pool.token}"}, stream=True, timeout=60) as stream:
        url, lines = urlparse(pool.url), stream.iter_lines()
        # The gateway's end, whose queue stops growing once its writes block.
        queued = lambda: [it.split()[4] for it in Path("/proc/net/tcp").read_text().splitlines() if ends(it) == (url.port, own_port)]
        ends = lambda line: tuple(int(it.split(":")[1], 16) for it in line.split()[1:3] if ":" in it)
        own_port, seen, since = stream.raw.connection.sock.getsockname()[1], None, time.monotonic()
        while time.monotonic() < since + 25:
            next(lines)
            time.sleep(1)
            if (now := queued()) > (seen or []):
                seen, since = now, time.monotonic()
        assert [it for it in lines if it][-1] == b"data: [DONE]"


def test_a_body_of_empty_blocks_is_refused(pool):
    # Four blocks, each: not the last, fixed codes, end of block.
    empty = sum(0b010 << 10 * block for block in range(4)).to_bytes(5, "little")
    packed = zlib.compress(json.dumps({"messages": HELLO, "max_tokens": 1}).encode())
    send = lambda count: pool.gateways[0].call("POST", CHAT, data=packed[:2] + empty * count + packed[2:], headers={"Content-Encoding": "deflate"})
    assert send(10).status_code == 200
    assert "too long to decompress" in send(800_000).text


JUNK = {
    "nested lists": "[" + ",".join(["[" * 50 + "]" * 50] * 30_000) + "]",
    "objects": "[" + ",".join(['{"":0}'] * 400_000) + "]",
    "numbers": "[" * 50 + ",".join("0" * 1_900_000) + "]" * 50,
}
PLACES = {
    "a schema": {"response_format": in_format({"type": "string", "default": "JUNK"})},
    "a tool": {"tools": [{"type": "function", "function": {"name": "f", "parameters": {"default": "JUNK"}}}]},
    "a call": {"messages": [*HELLO, {"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": "QUOTED"}}]}]},
    "the template's variables": {"chat_template_kwargs": {"a": "JUNK"}},
}


@pytest.mark.parametrize("place", PLACES)
def test_a_small_body_does_not_become_a_large_tree(pool, place):
    for junk in JUNK.values():
        body = json.dumps({"messages": HELLO, "max_tokens": 1} | PLACES[place]).replace('"JUNK"', junk).replace('"QUOTED"', json.dumps(junk))
        with growing_by_less_than(pool, 80 * MIB):
            refused = pool.gateways[0].call("POST", CHAT, data=gzip.compress(body.encode()), headers={"Content-Encoding": "gzip"})
        assert refused.status_code == 400 and " may have " in refused.text


def test_a_grammar_s_process_is_held_to_what_was_booked_for_it(pool):
    asked = {"messages": HELLO, "response_format": in_format(TRIPS | {"minItems": 900, "maxItems": 900}), "n": 3, "stream": True, "hearthmesh": {"coerce": True}}
    headers = {"Authorization": f"Bearer {pool.token}"}
    with pool.gateways[0].session.post(pool.url + CHAT, json=asked, headers=headers, stream=True) as stream:
        assert stream.status_code == 200
        [parent] = [it for it in children_of(pool.nodes["gateway:0"]["pid"]) if not runs_templates(it)]
        limits = [re.search(r"Max data size\s+(\d+)", Path(f"/proc/{pid}/limits").read_text())[1] for pid in children_of(parent)]
    assert len(limits) == 3 and all(int(limit) <= memory(parent, "VmData") + 65 * MIB for limit in limits)


def pass_of(pool, name, invitation):
    """What a volunteer shows a gateway, as `evidence fetch` sends it."""
    with socket.create_server(("127.0.0.1", 0)) as server, pytest.MonkeyPatch.context() as patch:
        tls = trusted_context(pool.folder, patch)
        server.settimeout(60)
        url = f"https://127.0.0.1:{server.getsockname()[1]}"
        pool.run("fetch", BINARY, "evidence", "fetch", 1, "--from", url, "--invitation", invitation, "--key", pool.folder / name / "volunteer.key")
        while True:
            with tls.wrap_socket(server.accept()[0], server_side=True) as client:
                if found := re.search(r"(?i)bearer (\w+)", client.recv(9_999).decode()):
                    return found[1]
                client.sendall(b'HTTP/1.0 200 OK\r\nContent-Length: 21\r\n\r\n{"volunteer": "s2-0"}')


def test_a_crowd_that_downloads_large_evidence_shares_its_reads_and_the_accused_cannot_be_one(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        # Only its late rows are wrong, and a row is shown with all before it.
        stage, invitation = Llama(pool, 2), pool.invite(2)
        late = with_sessions(lambda x, _: stage(x) * (1 + (np.arange(len(x)) > 180))[:, None])
        cheating = ["--backend", pool.backend(late), "--class", "fp32", "--skip-self-test"]
        pool.volunteer("honest", pool.invite(1), "--class", "q8").says("Joined")
        pool.volunteer("accused", invitation, *cheating).says("Joined")
        ask = lambda: pool.gateways[0].call("POST", "/v1/completions", json={
            "prompt": random.choices(range(5, 200), k=200), "max_tokens": 2, "hearthmesh": {"check": True, "exact": False},
        })
        eventually(lambda: (ask(), pool.get("/v1/verdicts").get("verdicts"))[1], "it is flagged", 90)
        whole = pool.gateways[0].call("GET", "/v1/verdicts/1/evidence", pool.operator).content
        assert len(whole) > 100_000, "it has attachments"

        def download(word, count):
            with strangers(pool, count, b"") as crowd:
                pool.signal("gateway:0", signal.SIGSTOP)
                for connection in crowd:
                    connection.sendall(f"GET /v1/verdicts/1/evidence HTTP/1.0\r\nAuthorization: Bearer {word}\r\n\r\n".encode())
                pool.signal("gateway:0", signal.SIGCONT)
                replies = (connection.makefile("rb").read() for connection in crowd)
                return {"whole" if reply.endswith(whole) else reply.split()[1].decode() for reply in replies}

        metrics = lambda: pool.gateways[0].call("GET", "/metrics", pool.operator).text
        received = lambda: float(re.search(r"^hearthmesh_link_bytes_received_total (\S+)", metrics(), re.M)[1])
        before = received()
        assert download(pool.operator, 300) == {"whole"}
        assert received() - before < 150 * len(whole)
        assert download(pass_of(pool, "accused", invitation), 300) == {"whole", "429"}
