#!/usr/bin/env python3
"""Writes this folder: a small random model of each family, by the `gguf` package, and what
`transformers` in f32 makes of it. The same for each GGUF file that is named on the command line."""

import json
import sys
from pathlib import Path

import gguf
import numpy as np
import torch
from transformers import AutoConfig, AutoModelForCausalLM

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parents[4] / "tests"))
import ggufs  # noqa: E402

WIDTH, HIDDEN, HEADS, KV_HEADS, TOKENS = 32, 32, 4, 2, 48
LLAMA_3 = {"rope_type": "llama3", "rope_theta": 5e4, "factor": 8.0, "low_freq_factor": 1.0}
LLAMA_3 |= {"high_freq_factor": 4.0, "original_max_position_embeddings": 64}


def write(path, family):
    rng, file = np.random.default_rng(1), gguf.GGUFWriter(path, family)
    layers, size = (7 if family == "gemma3" else 3), (16 if family[-1] == "3" else WIDTH // HEADS)
    file.add_block_count(layers), file.add_context_length(512), file.add_vocab_size(TOKENS)
    file.add_embedding_length(WIDTH), file.add_feed_forward_length(HIDDEN)
    file.add_head_count(HEADS), file.add_head_count_kv(KV_HEADS)
    file.add_key_length(size), file.add_value_length(size)
    file.add_layer_norm_rms_eps(1e-5), file.add_rope_freq_base(5e4)
    file.add_tokenizer_model("gpt2"), file.add_token_list([f"t{n}" for n in range(TOKENS)])

    def vector(name, count, mean=1.0):
        file.add_tensor(name, rng.normal(mean, 0.2, count).astype(np.float32))

    def matrix(name, rows, width, stored=gguf.GGMLQuantizationType.Q8_0):
        values = rng.normal(0, 1.5 / width**0.5, (rows, width)).astype(np.float32)
        file.add_tensor(f"{name}.weight", gguf.quants.quantize(values, stored), raw_dtype=stored)

    matrix("token_embd", TOKENS, WIDTH), vector("output_norm.weight", WIDTH)
    if family in ("llama", "qwen2"):
        matrix("output", TOKENS, WIDTH, gguf.GGMLQuantizationType.Q5_1)
    if family == "llama":
        wavelengths = 2 * np.pi * 5e4 ** (np.arange(0, size, 2) / size)
        smooth = np.clip((64 / wavelengths - 1) / (4 - 1), 0, 1)
        file.add_tensor("rope_freqs.weight", (1 / ((1 - smooth) / 8 + smooth)).astype(np.float32))
    norms = {"attn_norm": WIDTH, "ffn_norm": WIDTH}
    if family in ("qwen3", "gemma3"):
        norms |= {"attn_q_norm": size, "attn_k_norm": size}
    if family == "gemma3":
        norms |= {"post_attention_norm": WIDTH, "post_ffw_norm": WIDTH}
        file.add_sliding_window(9)
        file.add_rope_scaling_type(gguf.RopeScalingType.LINEAR), file.add_rope_scaling_factor(8.0)
    for layer in (f"blk.{n}" for n in range(layers)):
        for name, count in norms.items():
            vector(f"{layer}.{name}.weight", count)
        for name, heads in (("q", HEADS), ("k", KV_HEADS), ("v", KV_HEADS)):
            matrix(f"{layer}.attn_{name}", heads * size, WIDTH)
            if family == "qwen2":
                vector(f"{layer}.attn_{name}.bias", heads * size, 0.0)
        matrix(f"{layer}.attn_output", WIDTH, HEADS * size)
        matrix(f"{layer}.ffn_gate", HIDDEN, WIDTH), matrix(f"{layer}.ffn_up", HIDDEN, WIDTH)
        matrix(f"{layer}.ffn_down", WIDTH, HIDDEN)
    file.write_header_to_file(), file.write_kv_data_to_file(), file.write_tensors_to_file()

    # What `transformers` does not read from a GGUF file, as the published configurations have it.
    config = AutoConfig.from_pretrained(HERE, gguf_file=path.name)
    config.head_dim, config.pad_token_id = size, None
    if family == "llama":
        config.rope_parameters = LLAMA_3
    if family == "gemma3":
        config.query_pre_attn_scalar = size
        config.rope_parameters["full_attention"] |= {"rope_type": "linear", "factor": 8.0}
    return {"config": config}


@torch.no_grad()
def record(path, rows, **options):
    where = {"gguf_file": path.name, "dtype": torch.float32}
    model = AutoModelForCausalLM.from_pretrained(path.parent, **where, **options)
    tokens = [(2 + 37 * row + row * row) % min(model.config.vocab_size, 5000) for row in range(rows)]
    chosen = [0, 1, rows // 2, rows - 1]
    top = model(torch.tensor([tokens]), logits_to_keep=torch.tensor(chosen)).logits[0].log_softmax(-1).topk(5)
    each = zip(chosen, top.indices.tolist(), top.values.double().round(decimals=5).tolist())
    found = {"tokens": tokens, "likeliest": [[row, list(zip(*top))] for row, *top in each]}
    (HERE / f"{path.stem}.json").write_text(json.dumps(found, separators=(",", ":")) + "\n")


def write_blocks(path, names):
    """Random blocks of each type, beside the values that the `gguf` package reads in them."""
    rng, file = np.random.default_rng(1), gguf.GGUFWriter(path, "blocks")
    for name in names:
        kind, values = ggufs.number(name), np.array(np.nan)
        size, block_bytes = gguf.GGML_QUANT_SIZES[kind]
        while not np.isfinite(values).all():
            blocks = rng.integers(0, 256, (2, max(32, size) // size * block_bytes), np.uint8)
            values = ggufs.unpack(blocks, name)
        file.add_tensor(name, blocks, raw_dtype=kind), file.add_tensor(f"{name}.values", values)
    file.write_header_to_file(), file.write_kv_data_to_file(), file.write_tensors_to_file()


write_blocks(HERE / "blocks.gguf", ggufs.KINDS[1:13])
write_blocks(HERE / "rare-blocks.gguf", ggufs.KINDS[13:])
for family in ("llama", "qwen2", "qwen3", "gemma3"):
    path = HERE / f"{family}.gguf"
    record(path, 100, **write(path, family))
for path in sys.argv[1:]:
    record(Path(path), 700)
