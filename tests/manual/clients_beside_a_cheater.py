#!/usr/bin/env python3
"""Has Codex CLI and LiteLLM's proxy make 200 requests each, through a pool in which a volunteer cheats on half of its work.

    npm install --prefix /tmp/codex @openai/codex
    python -m venv /tmp/litellm && /tmp/litellm/bin/pip install 'litellm[proxy]'
    cd tests && unshare --net sh -c 'ip link set lo up && python -m manual.clients_beside_a_cheater \\
        --codex /tmp/codex/node_modules/.bin/codex --litellm /tmp/litellm/bin/litellm'

Each is run twice, and only the model's name differs. The model is scripted, so every right answer is known.
Exits with 1 if `hearthmesh:checked` gives an altered answer or fails more than two, or if the cheater was not met.
"""

import argparse
import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from secrets import token_hex
from typing import Any

import requests
from common import eventually, fetch
from pool import Pool

from manual.codex_under_check import BEGIN, CALLS, END, scripted_model, session

REQUESTS, AT_ONCE, PORT = 200, 4, 4000
CHECKED, KEY = "hearthmesh:checked", f"sk-{token_hex(32)}"
SCENARIO = """
cheater = [{{ volunteer = "s2-0", attack = "replay", share = 0.5 }}]
[pool]
model = "{model}"
stages = 2
pipelines = 2
spares = 0
gateways = 1
verifiers = 3
auditors = 1
classes = {{ exact = 1 }}
"""


def by_codex(program: str, pool: Pool, name: str, count: int) -> Counter[str]:
    """A session is a request for each call, and one for its last words."""
    right = ["right"] * CALLS + ["Done."]

    def outcomes(number: int) -> list[str]:
        printed = session(program, pool.folder / f"home-{number}", pool.url, pool.token, name)
        found = ["right" if it == due else "altered" for it, due in zip(printed, right, strict=False)]
        return found + ["altered"] * (len(printed) - len(right)) + ["unanswered"] * (len(right) - len(printed))

    with ThreadPoolExecutor(AT_ONCE) as threads:
        return Counter(it for found in threads.map(outcomes, range(count // len(right))) for it in found)


@contextlib.contextmanager
def proxy(program: str, pool: Pool, name: str) -> Iterator[None]:
    behind = {"model": f"openai/{name}", "api_base": pool.url + "/v1", "api_key": pool.token}
    config = {"model_list": [{"model_name": "pool", "litellm_params": behind}], "router_settings": {"num_retries": 0}}
    (pool.folder / "litellm.yaml").write_text(json.dumps(config))
    clean = {"HOME": str(pool.folder), "PATH": os.environ["PATH"], "LITELLM_LOCAL_MODEL_COST_MAP": "True"}
    clean["LITELLM_MASTER_KEY"] = KEY
    command = [program, "--config", "litellm.yaml", "--host", "127.0.0.1", "--port", str(PORT)]
    with (pool.folder / "litellm.log").open("w") as log:
        process = subprocess.Popen(command, cwd=pool.folder, env=clean, stdout=log, stderr=log)
    try:
        eventually(lambda: fetch(f"http://127.0.0.1:{PORT}/health/liveliness"), "LiteLLM listens", 120)
        yield
    finally:
        process.terminate()
        process.wait()


def by_litellm(program: str, pool: Pool, name: str, count: int) -> Counter[str]:
    """Every other request is streamed."""

    def outcome(number: int) -> str:
        said = [{"role": "user", "content": f"Question {number}"}]
        asked: dict[str, Any] = {"model": "pool", "messages": said, "max_tokens": 8, "stream": number % 2 == 1}
        url, headers = f"http://127.0.0.1:{PORT}/v1/chat/completions", {"Authorization": f"Bearer {KEY}"}
        response = requests.post(url, json=asked, headers=headers, timeout=120)
        if not response.ok or '"error"' in response.text:
            return "unanswered"
        chunks = [json.loads(it[5:]) for it in response.text.split("\n") if it.startswith("data: {")]
        parts = [it["choices"][0]["delta"] for it in chunks] or [response.json()["choices"][0]["message"]]
        return "right" if "".join(it.get("content") or "" for it in parts) == f"{BEGIN}echo right{END}" else "altered"

    with proxy(program, pool, name), ThreadPoolExecutor(AT_ONCE) as threads:
        return Counter(threads.map(outcome, range(count)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--codex")
    parser.add_argument("--litellm")
    parser.add_argument(
        "--pools", type=int, default=1, help="shares the requests out, since a cheater is soon expelled"
    )
    args, is_met = parser.parse_args(), True
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("run this in a network namespace that has only loopback")
    for program, ask in (args.codex, by_codex), (args.litellm, by_litellm):
        for name in [CHECKED, "hearthmesh"] if program else []:
            found, blamed, began = Counter[str](), Counter[str](), time.monotonic()
            for _ in range(args.pools):
                with tempfile.TemporaryDirectory() as folder:
                    with Pool.up(Path(folder), SCENARIO.format(model=scripted_model(Path(folder)))) as pool:
                        found += ask(program, pool, name, REQUESTS // args.pools)
                        blamed.update(pool.blamed())
            took_s = time.monotonic() - began
            print(f"{Path(program).name}, {name}: {dict(found)}; flagged {dict(blamed)}; {took_s:.0f} s", flush=True)
            if name == CHECKED:
                is_met &= not found["altered"] and found["unanswered"] <= 2 and set(blamed) == {"s2-0"}
    sys.exit(0 if is_met else 1)


if __name__ == "__main__":
    main()
