"""A user's full check of a displaced answer gives its canary away to nobody."""

import re
from pathlib import Path

import pytest
import requests
from common import eventually
from pool import Pool
from test_power_cuts import ALL, POOL, complete


def hops_recomputed(pool: Pool) -> int:
    headers = {"Authorization": f"Bearer {pool.operator}"}
    metrics = requests.get(pool.nodes["auditor:0"]["url"] + "/metrics", headers=headers, timeout=30).text
    return sum(map(int, re.findall(r"^\w*auditor_hops_total\w* (\d+)", metrics, re.MULTILINE)))


def test_the_canary_of_a_checked_answer_is_opened_before_its_user_can_go_on(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The draw alone opens one in five."""
    monkeypatch.setenv("HEARTHMESH_CANARY_SHARE", "1")
    with Pool.up(tmp_path, POOL % "q8") as pool:
        eventually(lambda: complete(pool)["served_by"] == "gateway", "answers are displaced")
        for _ in range(10):
            before = hops_recomputed(pool)
            answer = complete(pool, hearthmesh={"check": True, "exact": False})
            assert hops_recomputed(pool) >= before + len(ALL)
            assert answer["integrity"] == "checked"
