"""One user's answers that together outgrow the volunteers' caches take turns, and each is whole."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import requests
from models import small
from pool import Pool
from test_canaries import await_volunteers, metric, restart

ANSWERS, TOKENS, CACHE_MIB = 3, 1900, 2
END = small.byte_vocabulary()["eos_token_id"]


def answer(pool: Pool, seed: int) -> tuple[list[int], str]:
    """Odd seeds are streamed. Only a bias keeps the end away, so the gateway cannot know that it will be long."""
    asked = {"prompt": f"tale {seed}", "seed": seed, "max_tokens": TOKENS, "logit_bias": {END: -100}}
    asked |= {"return_token_ids": True, "stream": seed % 2 == 1}
    headers = {"Authorization": f"Bearer {pool.token}"}
    reply = requests.post(pool.url + "/v1/completions", json=asked, headers=headers, timeout=300)
    lines = reply.content.split(b"\n")
    parts: list[Any] = [json.loads(it[6:]) for it in lines if it.startswith(b"data: {")] or [reply.json()]
    assert "error" not in parts[-1], parts[-1]
    assert parts[-1]["hearthmesh"]["integrity"] in ("audited", "checked")
    choices = [it for part in parts for it in part["choices"]]
    return [token for it in choices for token in it["token_ids"]], "".join(it["text"] for it in choices)


@pytest.mark.parametrize("canary_share", ["0", "1"])
def test_answers_that_outgrow_the_caches_together_are_the_same_as_alone(tmp_path: Path, canary_share: str) -> None:
    model = small.write(tmp_path / "model.gguf", kv_heads=4, head_size=32)
    with Pool.by_hand(tmp_path / "pool", options=["--model", model, "--stages", 2]) as pool:
        restart(pool, 0, "--canary-share", canary_share)
        for stage in (1, 2):
            pool.volunteer(f"v{stage}", pool.invite(stage), "--class", "exact", "--cache-mib", CACHE_MIB).says("Joined")
        await_volunteers(pool)

        with ThreadPoolExecutor(ANSWERS) as threads:
            together = list(threads.map(lambda seed: answer(pool, seed), range(ANSWERS)))
        assert [len(tokens) for tokens, _ in together] == [TOKENS] * ANSWERS
        assert metric(pool, pool.gateways[0], "attempts") > ANSWERS, "or none had to wait"
        assert together == [answer(pool, seed) for seed in range(ANSWERS)]
        assert pool.ledger() == []
