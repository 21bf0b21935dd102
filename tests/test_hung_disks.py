"""A node whose disk hangs says so, and leaves no request without a reply."""

import os
import shutil
from pathlib import Path

import pytest
import requests
from common import eventually, fetch
from pool import Pool

TINY = 'pool = { model = "tiny", stages = 2, pipelines = 1, spares = 0, verifiers = 1, gateways = 1, auditors = 1 }\n'


def hang_on(file: Path) -> None:
    """Opening it for reading will not return."""
    file.unlink(missing_ok=True)
    os.mkfifo(file)


def readiness(pool: Pool, node: str = "gateway:0") -> str:
    try:
        return requests.get(pool.nodes[node]["url"] + "/readyz", timeout=30).text
    except requests.ConnectionError:
        return ""


@pytest.mark.parametrize("node", ["gateway:0", "auditor:0", "verifier:0"])
def test_a_node_that_starts_on_a_hung_disk_refuses_until_that_answers(tmp_path: Path, node: str) -> None:
    with Pool.up(tmp_path, TINY) as pool:
        pool.kill(node)
        file = (
            pool.files / "keys/verifier-0.revoked"
            if node == "verifier:0"
            else Path(pool.nodes[node]["data_dir"]) / "revoked"
        )
        hang_on(file)
        pool.start(node)
        assert "still reading its disk" in eventually(lambda: readiness(pool, node), "it replies")
        with file.open("w"):
            file.unlink()
        eventually(lambda: fetch(pool.nodes[node]["url"] + "/readyz"), "it serves")


@pytest.mark.no_canaries("the cheater has to compute the answer")
def test_a_request_is_answered_though_its_hit_cannot_be_confirmed(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY + 'cheater = [{ volunteer = "s2-0", share = 1.0, attack = "skip" }]') as pool:
        asked = {"prompt": "Hello", "max_tokens": 2, "hearthmesh": {"check": True}}
        pool.kill("gateway:0")
        own_model = shutil.copytree(pool.files / "model", tmp_path / "model")
        pool.nodes["gateway:0"]["command"] += ["--model", own_model]
        pool.restart("gateway:0")
        eventually(lambda: pool.get("/v1/status").get("auditing"), "it audits")
        hang_on(next(own_model.glob("stage-2*")))

        reply = pool.gateways[0].call("POST", "/v1/completions", json=asked)
        assert reply.ok, reply.text
        assert reply.json()["hearthmesh"]["integrity"] in ("unverified", "tainted")
        assert "hangs" in readiness(pool)
        cases = eventually(lambda: pool.gateways[0].get("/v1/cases", pool.operator)["cases"], "it is in quarantine")
        assert [it["volunteer"] for it in cases] == ["s2-0"]
        assert not pool.ledger()


@pytest.mark.no_canaries("only draws are to find the cheater")
def test_a_drawn_hit_that_cannot_be_confirmed_starts_a_term_too(tmp_path: Path) -> None:
    """Its attempt has turned `unverified` by the time that the read is given up."""
    with Pool.up(tmp_path, TINY + 'cheater = [{ volunteer = "s2-0", share = 1.0, attack = "skip" }]') as pool:
        pool.kill("gateway:0")
        own_model = shutil.copytree(pool.files / "model", tmp_path / "model")
        pool.nodes["gateway:0"]["command"] += ["--model", own_model]
        pool.restart("gateway:0")
        eventually(lambda: (it := pool.get("/v1/status")).get("auditing") and 0 not in it["reachable"], "it audits")
        hang_on(next(own_model.glob("stage-2*")))
        # That none of them is drawn has a chance of one in a million.
        for _ in range(60):
            pool.gateways[0].call("POST", "/v1/completions", json={"prompt": "Hello", "max_tokens": 1})
        cases = eventually(lambda: pool.gateways[0].get("/v1/cases", pool.operator)["cases"], "it is in quarantine", 90)
        assert [it["volunteer"] for it in cases] == ["s2-0"]
