"""Small pools of the tiny model, whose volunteers join as docs/volunteer.md says."""

from pathlib import Path

import requests
from common import BINARY, Process

from pool import Pool

JOINED = r"Joined as (s\d+-\d+)"
JOINED_AGAIN = r"(?s)Joined as.*" + JOINED


def tiny_pool(folder: Path, stages: int = 2, gateways: int = 1) -> Pool:
    return Pool.by_hand(folder, gateways=gateways, options=["--model", "tiny", "--stages", stages])


def by_link(pool: Pool, folder: str, link: str, *options: object) -> Process:
    return pool.run(folder, BINARY, "volunteer", "--join", link, "--threads", 1, "--device", "cpu", *options)


def by_word(pool: Pool, folder: str, stage: int, *options: object) -> Process:
    return by_link(pool, folder, pool.url, "--invitation", pool.invite(stage), *options)


def complete(pool: Pool, prompt: str | list[int] = "Once upon a time", tokens: int = 2) -> requests.Response:
    asked = {"prompt": prompt, "max_tokens": tokens, "ignore_eos": True}
    headers = {"Authorization": f"Bearer {pool.token}"}
    return requests.post(pool.url + "/v1/completions", json=asked, headers=headers, timeout=120)
