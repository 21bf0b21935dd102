"""A pool with a draft model, as an operator sets one up. The tiny model in integers drafts for its original."""

import time
from pathlib import Path
from typing import Any

import requests
from attacks.hostile import join
from common import eventually, get, hearthmesh
from models.llama import Llama
from pool import Pool

OTHER_TOKENIZER = Path(__file__).parent.parent / "crates/model/tests/convert/families/mixtral"
TOKENS = 120


class Stage:
    """The second stage, which counts its steps."""

    def __init__(self, pool: Pool) -> None:
        self.model, self.steps = Llama(pool, 2), 0

    def __call__(self, x: Any, notes: dict[str, Any]) -> Any:
        self.steps += 1
        # Drafts pay only on a trip that takes far longer than they do.
        time.sleep(0.03)
        return self.model(x)


def restart_gateway(pool: Pool, *options: str) -> None:
    pool.kill("gateway:0")
    pool.nodes["gateway:0"]["command"] += options
    pool.start("gateway:0")
    eventually(lambda: (get(pool.url + "/v1/status") or {}).get("auditing"), "the gateway is back", 60)
    eventually(lambda: requests.get(pool.url + "/readyz", timeout=60).ok, "and its volunteers", 60)


def steps_of_an_answer(pool: Pool, stage: Stage, tokens: int) -> int:
    before, headers = stage.steps, {"Authorization": f"Bearer {pool.token}"}
    asked = {"prompt": "Hello", "max_tokens": tokens, "ignore_eos": True, "seed": 1}
    asked["hearthmesh"] = {"check": True, "exact": False}
    answer = requests.post(pool.url + "/v1/completions", json=asked, headers=headers, timeout=120).json()
    assert (answer["usage"]["completion_tokens"], answer["hearthmesh"]["integrity"]) == (tokens, "checked")
    return steps_of_an_answer(pool, stage, tokens) if "served_by" in answer["hearthmesh"] else stage.steps - before


def test_a_coarse_route_gets_no_drafts_since_they_would_show_its_canaries(tmp_path: Path) -> None:
    options = ["--model", "tiny", "--stages", 2, "--weights", "original", "--draft-model", "tiny"]
    with Pool.by_hand(tmp_path, options=options) as pool:
        stage = Stage(pool)
        join(pool, [(1, "q8", None), (2, "fp32", stage)])
        restart_gateway(pool, "--guess-above-ms", "0")
        assert steps_of_an_answer(pool, stage, TOKENS) == TOKENS


def test_a_draft_model_needs_the_same_tokenizer_and_stays_with_its_model(tmp_path: Path) -> None:
    init = ["init", "pool", "--model", "tiny", "--stages", 2, "--weights", "original", "--draft-model"]
    refused = hearthmesh(*init, OTHER_TOKENIZER, cwd=tmp_path, expect=2)
    assert "must have the same tokenizer" in refused.stderr
    hearthmesh(*init, "tiny", cwd=tmp_path)
    change = ["change-model", "tiny", "--pool", "pool/pool.toml", "--offline"]
    hearthmesh(*change, cwd=tmp_path)
    assert len(list(tmp_path.glob("pool/*/draft/manifest.json"))) == 2
    change[1] = str(OTHER_TOKENIZER)
    assert "left behind" in hearthmesh(*change, cwd=tmp_path).stdout
    assert len(list(tmp_path.glob("pool/*/draft"))) == 2
    hearthmesh(*change, "--draft-model", OTHER_TOKENIZER, cwd=tmp_path)
    assert len(list(tmp_path.glob("pool/*/draft/manifest.json"))) == 3
