"""The stand-in's users choose their own rows, and `f16` cannot hold them all."""

from pathlib import Path

import numpy as np
import pytest
from common import normal
from pool import Pool

POOL = "pool = { pipelines = 1, spares = 0, verifiers = 1, gateways = 1, auditors = 1, classes = { fp16 = 1 } }"


@pytest.mark.xfail(strict=True, reason="K29: fp16 hops underflow on a tiny row")
def test_an_honest_fp16_route_answers_tiny_rows_rightly(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL) as pool:
        for channel in range(20):
            x = np.zeros_like(normal(1))
            x[0, channel] = 3.56e-6
            right = pool.reference(x)
            assert np.linalg.norm(pool.infer(x)[0] - right) < 0.03 * np.linalg.norm(right)
