"""Measures the processor time of a pool's trusted nodes, as a share of what serving the same chats alone takes.

    cargo build --release --workspace --bins --example serve_alone
    hearthmesh init /tmp/once --model SmolLM2-1.7B-Instruct
    cd tests && python -m manual.trusted_cost /tmp/once/model FOLDER --turns 2.5

Sizes are drawn from data/azure-conv.csv. The pool has eight stages, one gateway, one auditor and three verifiers, with
default settings, which variables such as HEARTHMESH_CANARY_SHARE change. The rival is the example `serve_alone`.
It is given just what the pool has served. An answer that is hung up on is always audited, so users stop asking well
before the last of them hang up.

It prints one line of JSON. `share` is as measured. In a short run the luck of the draw moves that by a fifth, so
`share_at_usual_draw` scales the auditor's time to the rows that these conversations have audited on average.
"""

import argparse
import csv
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import common
import requests
from common import BINARY, eventually
from pool import Pool, lay_out, own_loopback_address

STAGES = 8
LONG_S = 1800
RAMP_S = 50
ROLES = ("gateway", "auditor", "verifier")
CORES_MIN = 16
CORES = {"auditor": slice(5), "gateway": slice(5, 7), "verifier": slice(5, 7), "volunteer": slice(7, None)}
TRACE = Path(__file__).parents[2] / "data" / "azure-conv.csv"
ROWS_MAX = 4096
PAGE_ROWS = 64
# The draw, and the canaries among the rest.
AUDITED_SHARE = 0.208 + 0.792 * float(os.environ.get("HEARTHMESH_CANARY_SHARE", "0.02"))
# Each turn's new prompt tokens, and the tokens of its answer.
Conversation = list[tuple[int, int]]
# What a pool has served, and its figures.
Served = tuple[list[Conversation], dict[str, Any]]


def draw_conversations(mean_turns: float, rng: random.Random) -> Iterator[Conversation]:
    """A turn adds a part of a prompt, so that whole prompts are about the trace's."""
    with TRACE.open() as file:
        sizes = [(int(row["ContextTokens"]), int(row["GeneratedTokens"])) for row in csv.DictReader(file)]
    while True:
        turns: Conversation = []
        while not turns or rng.random() > 1 / mean_turns:
            prompt, answer = rng.choice(sizes)
            turns.append((max(1, round(prompt / mean_turns)), answer))
        while sum(map(sum, turns)) > ROWS_MAX:
            turns.pop()
        if turns:
            yield turns


def usually_audited_rows(turns: Conversation) -> float:
    """Each audit computes the rows since the last whole page of the conversation's audit before it."""
    rows, cached, audited = 0, 0.0, 0.0
    for prompt, answer in turns:
        rows += prompt + answer
        audited += AUDITED_SHARE * (rows - cached)
        cached += AUDITED_SHARE * (rows // PAGE_ROWS * PAGE_ROWS - cached)
    return audited


def answer(pool: Pool, token: str, prompt: list[int], length: int, until: float) -> list[int]:
    """The tokens that come by then. A request that is refused has none."""
    asked: dict[str, Any] = {"prompt": prompt, "max_tokens": length, "ignore_eos": True}
    asked |= {"stream": True, "return_token_ids": True}
    tokens: list[int] = []
    url, bearer = pool.url + "/v1/completions", {"Authorization": f"Bearer {token}"}
    with requests.post(url, json=asked, headers=bearer, stream=True, timeout=LONG_S) as response:
        for line in response.iter_lines(1 << 16):
            if line.startswith(b"data: {") and "error" not in (chunk := json.loads(line[6:])):
                tokens += [it for choice in chunk["choices"] for it in choice.get("token_ids") or []]
            if time.monotonic() > until:
                break
    return tokens


def converse(pool: Pool, token: str, turns: Conversation, asks_until: float, until: float) -> tuple[Conversation, str]:
    """What was served of these `turns` by then, and how the last of those ended."""
    history: list[int] = []
    served: Conversation = []
    for prompt, length in turns:
        history += [random.randrange(100, 49_000) for _ in range(prompt)]
        tokens = answer(pool, token, history, length, until)
        history += tokens
        served += [(prompt, len(tokens))] if tokens else []
        if len(tokens) < length:
            if time.monotonic() > until:
                return served, "hung_up"
            time.sleep(2)
            return served, "failed"
        if time.monotonic() > asks_until:
            break
    return served, "whole"


def processor_s(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def metric(pool: Pool, node: str, name: str) -> float:
    bearer = {"Authorization": f"Bearer {pool.operator}"}
    lines = requests.get(pool.nodes[node]["url"] + "/metrics", headers=bearer, timeout=LONG_S).text.splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(f"hearthmesh_{name} "))


def serve_in_pool(pool: Pool, pids: dict[str, list[int]], args: argparse.Namespace) -> Served:
    before = {role: sum(map(processor_s, each)) for role, each in pids.items()}
    began, places = time.monotonic(), threading.Semaphore(args.streams)
    drawn, until = draw_conversations(args.turns, random.Random(args.seed)), began + args.seconds
    running: list[Future[tuple[Conversation, str]]] = []
    with ThreadPoolExecutor(args.streams) as threads:
        while places.acquire() and time.monotonic() < until:
            token = pool.new_token(f"user-{len(running)}")
            running.append(threads.submit(converse, pool, token, next(drawn), until, until + args.patience))
            running[-1].add_done_callback(lambda _: places.release())
            # Users do not all come in the same second.
            time.sleep(RAMP_S / args.streams * (len(running) < args.streams))
    talks = [served for served, _ in map(Future.result, running) if served]
    eventually(lambda: metric(pool, "gateway:0", "audits_pending") == 0, "the audits end", LONG_S)
    assert not pool.verdicts() and not pool.gateways[0].get("/v1/cases", pool.operator)["cases"]
    return talks, {
        "conversations": len(talks),
        "requests": sum(map(len, talks)),
        **{end: sum(it.result()[1] == end for it in running) for end in ("failed", "hung_up")},
        "unverified": metric(pool, "gateway:0", 'requests_total{outcome="unverified"}'),
        "canaries": metric(pool, "gateway:0", "canaries_total"),
        "long_audits": metric(pool, "gateway:0", "long_audits_total"),
        "attempts": metric(pool, "gateway:0", "attempts_total"),
        "audits": metric(pool, "gateway:0", "hops_recomputed_total") / STAGES,
        "audited_rows": metric(pool, "auditor:0", "auditor_rows_total") / STAGES,
        "cached_rows": metric(pool, "auditor:0", "auditor_cached_rows_total") / STAGES,
        "wall_s": round(time.monotonic() - began),
        "processor_s": {role: round(sum(map(processor_s, each)) - before[role], 1) for role, each in pids.items()},
    }


@contextmanager
def on_cores(role: str) -> Iterator[None]:
    """What starts meanwhile has the cores of that `role`, as on machines of their own, if there are enough."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) >= CORES_MIN:
        os.sched_setaffinity(0, cores[CORES[role]])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def measure_pool(args: argparse.Namespace) -> Served:
    host = own_loopback_address()
    options = ["--model", args.model, *(["--draft-model", args.draft_model] if args.draft_model else [])]
    lay_out(args.folder, {"verifier": [host] * 3, "auditor": [host], "gateway": [host]}, options)
    with Pool(args.folder) as pool:
        pids, volunteers = {}, []
        for role in ROLES:
            with on_cores(role):
                pids[role] = [pool.start(name).child.pid for name in pool.named(role)]
        command = [BINARY, "volunteer", "--pool", pool.cluster["pool"], *args.volunteer_options.split(), "--invitation"]
        for stage in range(1, STAGES + 1):
            with on_cores("volunteer"):
                volunteers.append(pool.run(f"s{stage}", *command, pool.invite(stage)))
        for volunteer in volunteers:
            volunteer.says("Joined as", LONG_S)
        eventually(lambda: pool.get("/v1/status").get("auditing"), "the pool audits", LONG_S)
        return serve_in_pool(pool, pids | {"volunteer": [it.child.pid for it in volunteers]}, args)


def measure_alone(args: argparse.Namespace, talks: list[Conversation]) -> dict[str, float]:
    """With as many threads as the auditor had."""
    with on_cores("auditor"):
        threads = len(os.sched_getaffinity(0))
    command = [BINARY.parent / "examples" / "serve_alone", args.model, str(threads), str(args.batch)]
    printed = subprocess.run(command, input=json.dumps(talks), stdout=subprocess.PIPE, text=True, check=True).stdout
    return {part: round(seconds, 1) for part, seconds in json.loads(printed).items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model", type=Path, help="a pool's model folder, of eight stages in integers")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=int, default=300, help="after which no request begins")
    parser.add_argument("--patience", type=int, default=300, help="the seconds from then until users hang up")
    parser.add_argument("--turns", type=float, default=1, help="of a conversation, on average")
    parser.add_argument("--streams", type=int, default=16, help="conversations at a time in the pool")
    parser.add_argument("--batch", type=int, default=64, help="conversations at a time when serving alone")
    parser.add_argument("--seed", type=int, default=1, help="of the sizes")
    parser.add_argument("--draft-model", type=Path, help="links have no delay, so set HEARTHMESH_GUESS_ABOVE_MS=0 too")
    parser.add_argument("--volunteer-options", default="", help="such as less memory for their caches")
    args = parser.parse_args()
    common.COMMAND_TIMEOUT_S = LONG_S
    talks, result = measure_pool(args)
    print("The pool:", result, file=sys.stderr, flush=True)
    result["alone_s"] = measure_alone(args, talks)

    used, alone_s = result["processor_s"], sum(result["alone_s"].values())
    trusted_s, usual_rows = sum(used[role] for role in ROLES), sum(map(usually_audited_rows, talks))
    luck_s = used["auditor"] * (1 - usual_rows / result["audited_rows"]) if result["audited_rows"] else 0
    result |= {
        "prompt_tokens": sum(prompt for turns in talks for prompt, _ in turns),
        "answer_tokens": sum(answer for turns in talks for _, answer in turns),
        "usually_audited_rows": round(usual_rows),
        "share": round(trusted_s / alone_s, 3),
        "share_at_usual_draw": round((trusted_s - luck_s) / alone_s, 3),
    }
    print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
