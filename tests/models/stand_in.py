"""The stand-in block, written from its formula alone."""

import json
from pathlib import Path

import numpy as np


def load(path, dtype):
    """Each stage's (gate, up, down)."""
    raw = Path(path).read_bytes()
    start = 8 + int.from_bytes(raw[:8], "little")
    header = json.loads(raw[8:start])

    def tensor(name):
        begin, end = header[name]["data_offsets"]
        return np.frombuffer(raw[start + begin : start + end], "<f4").reshape(header[name]["shape"]).astype(dtype)

    stages = sum(name.endswith(".gate") for name in header)
    return [[tensor(f"stage{stage}.{part}") for part in ("gate", "up", "down")] for stage in range(1, stages + 1)]


def forward(stage, x):
    gate, up, down = stage
    with np.errstate(all="ignore"):
        n = x / np.sqrt(np.mean(x * x, axis=1, keepdims=True) + 1e-6)
        g = n @ gate
        return x + (g / (1 + np.exp(-g)) * (n @ up)) @ down


def reference(stages, x):
    """The whole model, in double precision."""
    x = x.astype("f8")
    for stage in stages:
        x = forward(stage, x)
    return x


def binary_request(x):
    """A request's body in the Open Inference Protocol, and the length of its JSON part, as a header's value."""
    given = {"name": "x", "datatype": "FP32", "shape": x.shape, "parameters": {"binary_data_size": x.nbytes}}
    head = json.dumps({"inputs": [given], "parameters": {"binary_data_output": True}}).encode()
    return head + x.tobytes(), str(len(head))


def fingerprint(x):
    """Knows an input again behind a volunteer's dither, which moves last bits and changes no sign."""
    return hash(np.sign(x).astype("i1").tobytes())
