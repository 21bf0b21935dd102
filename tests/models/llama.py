"""The tiny model in numpy, and what a pool's files say of a language model's stages."""

import json
from pathlib import Path

import gguf
import numpy as np
from common import hearthmesh


def stage_file(pool, stage):
    """The weights that a backend of that stage must have."""
    return Path(hearthmesh("export", "--model", pool.files / "model", "--stage", stage).stdout.strip())


class Llama:
    """A stage of the tiny model, written from the architecture alone. It takes a whole session's rows."""

    def __init__(self, pool, stage):
        file = gguf.GGUFReader(stage_file(pool, stage))
        self.field = {key.removeprefix("llama."): it.contents() for key, it in file.fields.items()}
        self.weights = {it.name: np.array(gguf.dequantize(it.data, it.tensor_type)).T for it in file.tensors}

    def __call__(self, x):
        rows, size = len(x), self.field["rope.dimension_count"]
        angles = np.arange(rows)[:, None] * self.field["rope.freq_base"] ** (-np.arange(0, size, 2) / size)
        turns, mask = np.exp(1j * angles).astype("c8"), np.triu(np.full((rows, rows), -np.inf, "f4"), 1)
        heads = lambda x: x.reshape(rows, -1, size).transpose(1, 0, 2)
        rotated = lambda x: (heads(x).view("c8") * turns).view("f4")
        epsilon = self.field["attention.layer_norm_rms_epsilon"]
        normal = lambda x: x / np.sqrt((x * x).sum(axis=1, keepdims=True) / x.shape[1] + epsilon)
        for layer in range(self.field["block_count"]):
            w = lambda name: self.weights[f"blk.{layer}.{name}.weight"]
            n = normal(x) * w("attn_norm")
            # All heads share one key and one value.
            scores = rotated(n @ w("attn_q")) @ rotated(n @ w("attn_k"))[0].T / size**0.5 + mask
            odds = np.exp(scores - scores.max(axis=2, keepdims=True))
            mixed = odds / odds.sum(axis=2, keepdims=True) @ (n @ w("attn_v"))
            x = x + mixed.transpose(1, 0, 2).reshape(rows, -1) @ w("attn_output")
            n = normal(x) * w("ffn_norm")
            gate = n @ w("ffn_gate")
            x = x + (gate * (1 + np.tanh(gate / 2)) / 2 * (n @ w("ffn_up"))) @ w("ffn_down")
        return x


def embeddings(pool):
    """A value is its byte's square, with its sign, times the scale of its block of 32."""
    tensors = {it.name: np.array(it.data) for it in gguf.GGUFReader(pool.files / "model/ends.gguf").tensors}
    values = tensors["embedding.values.bytes"].view("i1").astype("f4")
    scales = (tensors["embedding.scales.bytes"].view("<u2").astype("u4") << 16).view("f4")
    return values * np.abs(values) * np.repeat(scales.reshape(len(values), -1), 32, axis=1)


def usual_errors(pool, stage):
    """For each class, the error of each channel of that stage's output. The manifest has them in `bf16`."""
    written = json.loads((pool.files / "model/manifest.json").read_text())["calibration"][stage - 1]["usual_error"]
    return {name: (np.frombuffer(bytes.fromhex(it), "<u2").astype("u4") << 16).view("f4") for name, it in written.items()}


def distance(x, reference, units=1):
    """Of each row, as crates/auditor/docs/audits.md defines it for `near`."""
    return np.linalg.norm((x - reference) / units, axis=1) / np.linalg.norm(reference / units, axis=1)
