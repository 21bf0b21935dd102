"""Measures what a token costs one gateway and its volunteers, on the tiny model in eight stages over home lines.

    cd tests && python -m manual.gateway_load FOLDER --cores 8 --streams 15000 --pipelines 68

The gateway has its default settings and the first `--cores` of this process. All other nodes and the users share the
rest. Each stream asks again when its answer ends, so the links' delay sets the rate: about two tokens a second each.
The whole load has 220 streams on each pipeline. It prints one line of JSON.
"""

import argparse
import asyncio
import json
import os
import random
import re
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from common import eventually
from pool import Pool

GATEWAY = "gateway:0"
STAGES = 8
PROMPT_TOKENS = 32
ANSWER_TOKENS = (128, 384)
STREAMS_FOR_A_PROCESS = 4_000
# Were they opened at once, busy uplinks would scatter them over other routes than their pipelines.
OPENING_S = 20
SETTLING_S = 5
SCENARIO = """
[pool]
model = "tiny"
weights = "w8"
pipelines = {pipelines}
spares = 0
gateways = 1
verifiers = 1
link_delay_ms = [{delay_ms}]
uplink_mbit = [{uplink_mbit}]
"""


@dataclass
class Load:
    """Times are those of `time.monotonic`."""

    url: str
    began: float
    measured_from: float
    measured_until: float


class Stream(asyncio.Protocol):
    """One user's connection. It counts tokens, gaps by their milliseconds, and how each answer ended."""

    def __init__(self, load: Load, token: str, counts: Counter[str | int]):
        self.load, self.token, self.counts = load, token, counts

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport
        # As if it had been found in the middle of an answer.
        self.ask(random.randint(1, random.randint(*ANSWER_TOKENS)))

    def ask(self, tokens: int) -> None:
        prompt = [random.randrange(10, 250) for _ in range(PROMPT_TOKENS)]
        asked = {"prompt": prompt, "max_tokens": tokens, "ignore_eos": True, "stream": True, "return_token_ids": True}
        body = json.dumps(asked)
        head = f"POST /v1/completions HTTP/1.1\r\nHost: pool\r\nAuthorization: Bearer {self.token}\r\n"
        self.transport.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        self.awaited, self.tail, self.last_token = tokens, b"", 0.0

    def data_received(self, data: bytes) -> None:
        now, tokens = time.monotonic(), data.count(b'"token_ids":[') - data.count(b'"token_ids":[]')
        if tokens and self.load.measured_from <= now < self.load.measured_until:
            self.counts["tokens"] += tokens
            if self.last_token:
                self.counts[round(1000 * (now - self.last_token))] += 1
        self.awaited, self.tail = self.awaited - tokens, self.tail[-1000:] + data
        self.last_token = now if tokens else self.last_token
        if data.endswith((b"0\r\n\r\n", b"}}")):
            ending = re.search(rb'"(?:integrity|message)":"([^"]*)', self.tail)
            self.counts[("" if self.awaited == 0 else "short: ") + (ending[1].decode() if ending else "no label")] += 1
            asyncio.get_running_loop().call_later(1 if self.awaited else 0, self.ask, random.randint(*ANSWER_TOKENS))

    def connection_lost(self, error: Exception | None) -> None:
        self.counts["closed"] += 1


def keep_asking(load: Load, tokens: list[str]) -> Counter[str | int]:
    counts: Counter[str | int] = Counter()
    address, ramp_s = urlsplit(load.url), load.measured_from - SETTLING_S - load.began

    async def run() -> None:
        for number, token in enumerate(tokens):
            await asyncio.sleep(load.began + ramp_s * number / len(tokens) - time.monotonic())
            stream = partial(Stream, load, token, counts)
            await asyncio.get_running_loop().create_connection(stream, address.hostname or "", address.port or 80)
        await asyncio.sleep(load.measured_until - time.monotonic())

    asyncio.run(run())
    return counts


def processor_s(pid: int) -> dict[str, float]:
    """What the process has used in all, in the kernel, and in each of its threads."""

    def times(stat: Path) -> list[float]:
        return [int(it) / os.sysconf("SC_CLK_TCK") for it in stat.read_text().rsplit(")")[-1].split()[11:13]]

    user_s, kernel_s = times(Path(f"/proc/{pid}/stat"))
    threads = {it.name: sum(times(it / "stat")) for it in Path(f"/proc/{pid}/task").iterdir()}
    return {"all": user_s + kernel_s, "kernel": kernel_s} | threads


def count_sleeps(pid: int) -> int:
    """How often its threads have gone to sleep."""
    texts = (it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/status"))
    return sum(int(it.split("\nvoluntary_ctxt_switches:")[1].split()[0]) for it in texts)


def resident_kib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 10


def measure(pool: Pool, args: argparse.Namespace) -> dict[str, object]:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        users = list(threads.map(lambda it: pool.new_token(f"user-{it}"), range(args.users or args.streams)))
    tokens = [users[number % len(users)] for number in range(args.streams)]
    pid, began, parts = pool.nodes[GATEWAY]["pid"], time.monotonic(), 1 + args.streams // STREAMS_FOR_A_PROCESS
    measured_from = began + OPENING_S + SETTLING_S
    volunteers = [pool.nodes[it]["pid"] for it in pool.named("volunteer")]
    idle_kib, volunteers_idle_kib = resident_kib(pid), sum(map(resident_kib, volunteers))
    load = Load(pool.url, began, measured_from, measured_from + args.seconds)
    with ProcessPoolExecutor(parts) as processes:
        results = [processes.submit(keep_asking, load, tokens[part::parts]) for part in range(parts)]
        time.sleep(measured_from - time.monotonic())
        print(f"measuring the gateway {pid} and the volunteers {','.join(map(str, volunteers))}", flush=True)
        volunteers_s = -sum(processor_s(it)["all"] for it in volunteers)
        before, slept = processor_s(pid), count_sleeps(pid)
        time.sleep(args.seconds)
        used = {name: now - before.get(name, 0) for name, now in processor_s(pid).items()}
        sleeps = count_sleeps(pid) - slept
        volunteers_s += sum(processor_s(it)["all"] for it in volunteers)
        kib, volunteers_kib = resident_kib(pid), sum(map(resident_kib, volunteers))
        counts: Counter[str | int] = sum((it.result() for it in results), Counter())
    gaps_ms = sorted(it for it in counts.elements() if isinstance(it, int))
    count = counts.pop("tokens")
    return {
        "tokens_per_s": round(count / args.seconds),
        "us_per_token": round(1e6 * used.pop("all") / count, 1),
        "in_kernel": round(1e6 * used.pop("kernel") / count, 1),
        "sleeps_per_token": round(sleeps / count, 2),
        "busiest_thread": round(max(used.values()) / args.seconds, 2),
        "kib_per_stream": round((kib - idle_kib) / args.streams, 1),
        "volunteer_us_per_token": round(1e6 * volunteers_s / count / STAGES, 1),
        "volunteer_kib_per_stream": round((volunteers_kib - volunteers_idle_kib) / args.streams / STAGES, 1),
        "gap_ms": {"p50": gaps_ms[len(gaps_ms) // 2], "p99": gaps_ms[len(gaps_ms) * 99 // 100], "most": gaps_ms[-1]},
        "answers": {ending: number for ending, number in counts.items() if isinstance(ending, str)},
        "verdicts": pool.verdicts(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--cores", type=int, default=8, help="of the gateway")
    parser.add_argument("--streams", type=int, default=15_000)
    parser.add_argument("--users", type=int, help="by default, one for each stream")
    parser.add_argument("--pipelines", type=int, default=68)
    parser.add_argument("--delay-ms", default="15, 35", help="the least and the most of a volunteer's line, one way")
    parser.add_argument("--uplink-mbit", default="20, 140", help="likewise")
    parser.add_argument("--seconds", type=int, default=20)
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[args.cores :])
    with Pool.up(args.folder, SCENARIO.format(**vars(args))) as pool:
        pool.kill(GATEWAY)
        pool.nodes[GATEWAY]["command"][:0] = ["taskset", "-c", ",".join(map(str, cores[: args.cores]))]
        pool.restart(GATEWAY)
        eventually(lambda: pool.get("/v1/status").get("auditing"), "the gateway audits")
        time.sleep(SETTLING_S)
        print(json.dumps(measure(pool, args)), flush=True)


if __name__ == "__main__":
    main()
