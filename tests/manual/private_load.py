"""What a flood of private requests does to canaries, audits and other users, and what those requests take themselves.

    cd tests && python -m manual.private_load MODEL SECONDS PAIRS LONGEST

Two users ask volunteers throughout, and 30% of their answers are displaced. In every other period, twelve more
ask for private answers without a pause, with prompts of 20 to LONGEST tokens. Some of those are asked again
under the plain name, and it exits with 1 if any differs.
"""

import os
import random
import re
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

import requests
from attacks.hostile import join
from pool import Pool

PUBLIC_USERS, PRIVATE_USERS, TOKENS = 2, 12, 16
PUBLIC_LONGEST = 300


@dataclass
class Answer:
    prompt: list[int]
    took_s: float
    # Its label, or the status of its refusal.
    outcome: str
    tokens: list[int]


def ask(pool: Pool, token: str, model: str, prompt: list[int]) -> Answer:
    asked: dict[str, Any] = {"model": model, "prompt": prompt, "max_tokens": TOKENS, "ignore_eos": True}
    began, headers = time.monotonic(), {"Authorization": f"Bearer {token}"}
    asked |= {"temperature": 0, "return_token_ids": True}
    response = requests.post(f"{pool.url}/v1/completions", json=asked, headers=headers, timeout=300)
    took_s, said = time.monotonic() - began, response.json()
    if not response.ok:
        return Answer(prompt, took_s, str(response.status_code), [])
    return Answer(prompt, took_s, said["hearthmesh"]["integrity"], said["choices"][0]["token_ids"])


def metrics(pool: Pool) -> dict[str, float]:
    text = pool.gateways[0].call("GET", "/metrics", pool.operator).text
    return {name: float(value) for name, value in re.findall(r"^hearthmesh_(\w+) (\S+)$", text, re.M)}


def describe(answers: list[Answer]) -> str:
    times = [it.took_s for it in answers if it.tokens] or [0]
    return f"{dict(Counter(it.outcome for it in answers))}, median {median(times):.2f} s, most {max(times):.2f} s"


def period(pool: Pool, seconds: float, private_users: int, longest: int) -> list[Answer]:
    """Gives the private answers."""
    models = ["hearthmesh"] * PUBLIC_USERS + ["hearthmesh:private"] * private_users
    tokens = [pool.command("token", f"user-{at}", "--private", "--rate", 0) for at in range(len(models))]
    before, end, looks = metrics(pool), time.monotonic() + seconds, []

    def converse(token: str, model: str) -> list[Answer]:
        answers, spread = [], (PUBLIC_LONGEST if model == "hearthmesh" else longest) / 20
        while time.monotonic() < end:
            prompt = [random.randrange(100, 9000) for _ in range(round(20 * spread ** random.random()))]
            answers.append(ask(pool, token, model, prompt))
        return answers

    with ThreadPoolExecutor(len(models)) as threads:
        users = [threads.submit(converse, *it) for it in zip(tokens, models, strict=True)]
        while not all(it.done() for it in users):
            looks.append(metrics(pool))
            time.sleep(0.5)
    public, private = (
        [answer for user in some for answer in user.result()] for some in (users[:PUBLIC_USERS], users[PUBLIC_USERS:])
    )
    canaries, late = (looks[-1][it] - before[it] for it in ("canaries_total", "late_canaries_total"))
    most = {name: max(it[name] for it in looks) for name in before if re.search("audit_lag|^floor", name)}
    print(f"{private_users} private users: {late:.0f} of {canaries:.0f} canaries late; at most {most}")
    print(f"  public {describe(public)}\n  private {describe(private)}", flush=True)
    return private


def main(model: str, seconds: str, pairs: str, longest: str) -> None:
    os.environ["HEARTHMESH_CANARY_SHARE"] = "0.3"
    with tempfile.TemporaryDirectory() as folder:
        with Pool.by_hand(Path(folder), options=["--model", model, "--stages", 2], coarse=False) as pool:
            join(pool, [(1, "exact", None), (2, "exact", None)])
            users = [0, PRIVATE_USERS] * int(pairs)
            given = [it for count in users for it in period(pool, float(seconds), count, int(longest)) if it.tokens]
            some = random.sample(given, min(20, len(given)))
            same = sum(ask(pool, pool.token, "hearthmesh", it.prompt).tokens == it.tokens for it in some)
            print(f"{same} of {len(some)} private answers are those of the plain name")
            sys.exit(same != len(some))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) == 5 else sys.exit(__doc__)
