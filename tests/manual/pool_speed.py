"""Times what users of a whole pool on this machine wait for: one stream, many streams, and a long prompt.

    hearthmesh init /tmp/once --model MODEL.gguf --weights w8
    cd tests && python -m manual.pool_speed /tmp/once/model FOLDER

Every node has its default settings, which variables such as HEARTHMESH_CANARY_SHARE change. Each request comes
from another user, with random tokens. It prints one line of JSON, which also says how full checks ended.
"""

import argparse
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import common
import requests
from common import BINARY, eventually
from pool import Pool, lay_out, own_loopback_address

STAGES = 8
LONG_S = 900
SHORT_PROMPT = 16


@dataclass
class Stream:
    """An answer, with the times at which its tokens came. A refused one has none."""

    began: float
    times: list[float]
    receipt: str | None


def stream(pool: Pool, token: str, rows: int, tokens: int) -> Stream:
    prompt = [random.randrange(100, 49_000) for _ in range(rows)]
    asked: dict[str, Any] = {"prompt": prompt, "max_tokens": tokens, "ignore_eos": True}
    asked |= {"stream": True, "return_token_ids": True}
    result, bearer = Stream(time.monotonic(), [], None), {"Authorization": f"Bearer {token}"}
    with requests.post(pool.url + "/v1/completions", json=asked, headers=bearer, stream=True, timeout=LONG_S) as answer:
        for line in answer.iter_lines(1 << 16):
            if line.startswith(b"data: {") and "error" not in (chunk := json.loads(line[6:])):
                result.times += [time.monotonic() for it in chunk["choices"] for _ in it.get("token_ids") or []]
                result.receipt = chunk["id"]
    return result


def check(pool: Pool, token: str, answer: Stream) -> str:
    """How its full check ends. That also lets the auditors catch up before the next timing."""
    gateway, path = pool.gateways[0], f"/v1/receipts/{answer.receipt}"

    def ending() -> str | None:
        status = gateway.get(path, token)["status"]
        return status if status in ("checked", "tainted") else None

    gateway.call("POST", path + "/check", token)
    return eventually(ending, "the check ends", LONG_S)


def measure(pool: Pool, tokens: int, streams: int, long_prompt: int) -> dict[str, object]:
    users = [pool.new_token(f"user-{number}") for number in range(streams)]
    eventually(lambda: stream(pool, users[0], SHORT_PROMPT, 2).times, "the pool answers", LONG_S)
    alone = stream(pool, users[0], SHORT_PROMPT, tokens)
    checks = [check(pool, users[0], alone)]

    began = time.monotonic()
    with ThreadPoolExecutor(streams) as threads:
        together = list(threads.map(lambda user: stream(pool, user, SHORT_PROMPT, tokens), users))
    took_s = time.monotonic() - began
    answered = [(user, it) for user, it in zip(users, together, strict=True) if len(it.times) == tokens]
    checks += [check(pool, *it) for it in answered[-2:]]

    long = stream(pool, users[0], long_prompt, 1)
    return {
        "one_stream_tokens_per_s": round((tokens - 1) / (alone.times[-1] - alone.times[0]), 2),
        "streams_tokens_per_s": round(len(answered) * tokens / took_s, 1),
        "streams_answered": len(answered),
        "long_prompt_first_token_s": round(long.times[0] - long.began, 1),
        "checks": checks,
        "verdicts": pool.verdicts(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model", type=Path, help="a pool's model folder, of eight stages")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--tokens", type=int, default=64, help="of each stream")
    parser.add_argument("--streams", type=int, default=32)
    parser.add_argument("--long-prompt", type=int, default=2_000)
    args = parser.parse_args()
    common.COMMAND_TIMEOUT_S = LONG_S
    hosts = [own_loopback_address()]
    lay_out(args.folder, {"verifier": hosts, "auditor": hosts, "gateway": hosts}, ["--model", args.model])
    with Pool(args.folder) as pool:
        for name in pool.nodes:
            pool.start(name)
        command = [BINARY, "volunteer", "--pool", pool.cluster["pool"], "--invitation"]
        volunteers = [pool.run(f"s{stage}", *command, pool.invite(stage)) for stage in range(1, STAGES + 1)]
        for volunteer in volunteers:
            volunteer.says("Joined as", LONG_S)
        eventually(lambda: pool.get("/v1/status").get("auditing"), "the pool audits", LONG_S)
        print(json.dumps(measure(pool, args.tokens, args.streams, args.long_prompt)), flush=True)


if __name__ == "__main__":
    main()
