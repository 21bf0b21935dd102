"""Holds every kernel, with no dither, to the null of the test of direction: on probes, its odds average at most 1.

The sum of earlier errors is taken over half of all rows, which shows a steady bias better than any case could.
Unlike the judge, this weighs all channels alike; on normal rows they nearly are.

    cd checks && python -m faithful.probes [ROWS]
"""

import sys

import numpy as np

from . import KERNELS
from .files import draw_weights

WIDTH = 256
STORED_BITS = {"fp16": 11, "bf16": 8}


def rounded(values, bits):
    mantissa, exponent = np.frexp(values)
    return np.ldexp(np.round(mantissa * 2**bits) / 2**bits, exponent)


def unit(rows):
    return rows / np.maximum(np.linalg.norm(rows, axis=-1, keepdims=True), 1e-300)


def tamed(rows):
    for _ in range(2):
        limit = 2.5 * np.abs(rows).mean(axis=1, keepdims=True)
        rows = np.clip(rows, -limit, limit)
    return unit(rows)


def without(rows, others):
    return unit(rows - (rows * others).sum(axis=1, keepdims=True) * others)


def mean_odds(kernel, x, weights):
    gate, up, down = (w.astype("f8") for w in weights)
    n = x / np.sqrt((x**2).mean(axis=1, keepdims=True) + 1e-6)
    branch = (n @ gate / (1 + np.exp(-n @ gate)) * (n @ up)) @ down
    error = kernel(x.astype("f4"), *weights) - (x + branch)
    error = without(without(tamed(error), tamed(x)), without(tamed(branch), tamed(x)))
    earlier, later = np.array_split(error, 2)
    return (256 * np.maximum(later @ unit(earlier.sum(axis=0)), 0) ** 4).mean()


def main():
    rng, rows = np.random.default_rng(1), int(sys.argv[1]) if sys.argv[1:] else 2048
    weights = list(draw_weights(rng, WIDTH).values())
    worst = 0
    for name, kernel in KERNELS.items():
        x = rounded(rng.standard_normal((rows, WIDTH)), STORED_BITS.get(name[:4], 24))
        odds = mean_odds(kernel, x, weights)
        worst = max(worst, odds)
        print(f"{name}: {odds:.3f}", flush=True)
    return int(not worst < 1)


if __name__ == "__main__":
    sys.exit(main())
