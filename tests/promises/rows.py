"""The stand-in's requests. An answer is recorded as one token, its digest, beside its distance from a reference in NumPy."""
import hashlib, sys
from pathlib import Path

import numpy as np

from rig import STAGES, unproved
from workload import path_of

sys.path.append(str(Path(__file__).parents[1]))
from models import stand_in

# What one hop may be off by, as a share of its output's norm: stage 1's bounds in crates/judge/docs/statistics.md. The reference itself sums in fp32.
NOISE = {"exact": 2e-6, "fp32": 2e-6, "tf32": .0031, "fp16": .0013, "fp16-acc16": .01, "bf16": .01}
# One direction can be enlarged far less than most are.
DIRECTIONS = 8


def norms(rows):
    return np.linalg.norm(rows, axis=1) + 1e-30


def gains(stages, x, rng):
    """For each stage and row, how many times the later stages enlarge an error there: one along the row, or the worst of some in random directions."""
    found = []
    for at, stage in enumerate(stages):
        x = stand_in.forward(stage, x)
        y, asides = stand_in.reference(stages[at + 1:], x), rng.standard_normal((DIRECTIONS, *x.shape))
        errors = [x, *(aside * (norms(x) / norms(aside))[:, None] for aside in asides)]
        found.append(np.max([norms(stand_in.reference(stages[at + 1:], x + 1e-6 * it) - y) / norms(y) / 1e-6 for it in errors], axis=0))
    return np.array(found)


def draw_rows(rng, width):
    x = rng.standard_normal((min(64, 1 + int(rng.lognormal(1, 1))), width))
    ways = [1, 1, 1, np.where(np.arange(width) % 100 == 7, 60, 1), 10 ** rng.uniform(-5, 2, (len(x), 1)), rng.random(x.shape) < .02]
    return (x * ways[rng.integers(len(ways))]).astype("f4")


def output_of(reply):
    return np.array(reply["outputs"][0]["data"], "f4").reshape(reply["outputs"][0]["shape"])


def choice_of(y):
    return {"tokens": [hashlib.sha256(y.tobytes()).hexdigest()[:16]], "logprobs": [], "text": "", "ends": ["stop"], "calls": []}


class Reference:
    """The right answer to `x`, and how far from it honest hops may end."""

    def __init__(self, stages, x, rng):
        self.right = stand_in.reference(stages, x)
        self.gains = gains(stages, x.astype("f8"), rng)

    def excess(self, y, classes):
        """The worst row's error, as a multiple of what honest hops of those classes allow."""
        right = self.right
        if y.shape != right.shape or not np.isfinite(y).all():
            return float("inf")
        allowed = np.array([NOISE[it] for it in classes]) @ np.maximum(self.gains, 1)
        return float(np.max(np.linalg.norm(y - right, axis=1) / norms(right) / allowed))


class Rows:
    def __init__(self, quiet, seed, count):
        stages, rng = stand_in.load(quiet.cluster["model"], "f8"), np.random.default_rng(seed)
        self.catalogue, self.bodies, self.references = [], [], []
        for number in range(count):
            x = draw_rows(rng, len(stages[0][0]))
            body = {"inputs": [{"name": "x", "datatype": "FP32", "shape": x.shape, "data": x.ravel().tolist()}]}
            reply = quiet.call("POST", path_of(body), json=body | {"parameters": {"exact": True}})
            self.bodies.append(body)
            self.references.append(Reference(stages, x, rng))
            if not reply.ok or self.references[number].excess(output_of(reply.json()), ["exact"] * len(stages)) > 1:
                unproved(f"the quiet pool's answer {number} is not the reference's: {reply.text[:200]}")
            self.catalogue.append({"body": {"n": 1, "max_tokens": 1, "seed": number}, "right": {"0": choice_of(output_of(reply.json()))}, "prompt_ids": None, "next": None, "turn": 0})

    def take(self, seen, reply, rig):
        about, y = reply["parameters"], output_of(reply)
        route = [name for name in about["route"].split(",") if name in rig.nodes]
        classes = [max(["exact", *(rig.class_of(name) for name in route if name.startswith(f"s{stage + 1}-"))], key=NOISE.get) for stage in range(STAGES)]
        # The stand-in's receipt is in no header, and its response does not repeat a wish.
        seen |= dict(about={"exact": seen["exact"]} | about, receipt=about["receipt"], ids=[about["receipt"]])
        seen["choices"]["0"] = choice_of(y) | {"excess": self.references[seen["entry"]].excess(y, classes)}
