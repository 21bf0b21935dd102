"""The stand-in's users choose their own rows, as cheaters do, and `f16` cannot hold them all."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from attacks.hostile import complete, join
from common import WIDTH, eventually, normal
from models.llama import Llama
from pool import Pool

POOL = "pool = { pipelines = 1, spares = 0, verifiers = 1, gateways = 1, auditors = 1, classes = { fp16 = 1 } }"


def test_an_honest_fp16_route_answers_tiny_rows_rightly(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL) as pool:
        for channel in range(20):
            x = np.zeros_like(normal(1))
            x[0, channel] = 3.56e-6
            right = pool.reference(x)
            assert np.linalg.norm(pool.infer(x)[0] - right) < 0.03 * np.linalg.norm(right)


def test_only_a_request_with_a_tiny_row_is_served_in_exact_and_the_least_other_rows_are_right(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL) as pool:
        x = np.concatenate([np.eye(WIDTH, dtype="f4")[:60] / 1024, np.zeros_like(normal(1))])
        right, (y, about) = pool.reference(x), pool.infer(x)
        assert (np.linalg.norm(y - right, axis=1) <= 0.03 * np.linalg.norm(right, axis=1)).all()
        assert pool.gateways[0].get(f"/v1/receipts/{about['receipt']}")["exact"] == (not about["route"])
        x[0] *= 0.99
        assert pool.gateways[0].get(f"/v1/receipts/{pool.infer(x)[1]['receipt']}")["exact"]


@pytest.mark.parametrize(("last", "too_large"), [("fp16", 1e7), ("bf16", 3.4e38)])
def test_one_whose_rows_overflow_two_stages_later_is_flagged(tmp_path: Path, last: str, too_large: float) -> None:
    """No attempt through it comes back whole, so the draw never meets one."""
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 3]) as pool:
        stage, spike = Llama(pool, 1), 0.0

        def cheat(x: Any, _: Any) -> Any:
            y = stage(x)
            y[:, 0] += spike
            return y

        cheater, *_ = join(pool, [(1, "fp32", cheat), (2, "fp32", None), (3, last, None)])
        spike = too_large

        def is_flagged() -> bool:
            complete(pool, [5, 6, 7])
            return bool(pool.blamed())

        eventually(is_flagged, "it is flagged", 60)
        assert pool.blamed() == {cheater}
