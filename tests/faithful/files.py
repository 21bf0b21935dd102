"""Weights, and the safetensors files that hold them."""

import json
from pathlib import Path


def draw_weights(rng, width):
    """Like the stand-in's: exact in every class."""
    shapes = {"gate": (width, 2 * width), "up": (width, 2 * width), "down": (2 * width, width)}
    draw = lambda shape: (rng.standard_normal(shape) * 512 / width**0.5).round().clip(-127, 127) / 512
    return {name: draw(shape).astype("f4") for name, shape in shapes.items()}


def save(path, tensors, metadata=None):
    header, at = {"__metadata__": metadata} if metadata else {}, 0
    for name, values in tensors.items():
        header[name] = {"dtype": "F32", "shape": values.shape, "data_offsets": [at, at := at + 4 * values.size]}
    head = json.dumps(header).encode()
    head += b" " * (-len(head) % 8)
    body = b"".join(values.astype("<f4").tobytes() for values in tensors.values())
    Path(path).write_bytes(len(head).to_bytes(8, "little") + head + body)
