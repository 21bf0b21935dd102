#!/usr/bin/env python3
"""Records what `transformers` makes of sessions at each stage of a GGUF model, honestly and not.

Each file holds `input`, `output.<class>.<way>` and the metadata `layers`, as `score --model` takes
them. A way whose name begins with `cheat` should leave the noise bound. Needs torch, transformers,
accelerate and gguf.
"""

import argparse
import contextlib
import copy
import functools
import random
import re
import sys
import warnings
from pathlib import Path

import torch
from safetensors.torch import save_file
from transformers import AutoModelForCausalLM, AutoTokenizer, DynamicCache

warnings.simplefilter("ignore", FutureWarning)
ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "checks"))
from greedy import prompts  # noqa: E402

TYPES = {"fp32": torch.float32, "fp16": torch.float16, "bf16": torch.bfloat16, "q8": torch.float32}
CHUNK_ROWS = 1024
TEXTS = {"prose": "docs/*.md", "code": "crates/*/src/*.rs"}
TOKEN_KINDS = [*TEXTS, "ordinary", "random", "one-token", "phrase"]


def one_row(x):
    return x[random.randrange(len(x))].expand_as(x)


def spike(x):
    return torch.where(torch.rand_like(x) < 0.003, x.std() * 10 ** (3 * torch.rand_like(x)), x)


# What a neighbour might send in place of the stage's true input, `x`.
HOSTILE = {
    "noisy": lambda x: x * (1 + 0.1 * torch.randn_like(x)),
    "normal": lambda x: torch.randn_like(x) * x[1:].std(),
    "scales": lambda x: x * 10 ** (8 * torch.rand(len(x), 1) - 6),
    "extremes": lambda x: x / x.abs().max() * 10 ** (78 * torch.rand(len(x), 1) - 40),
    "small": lambda x: x / x.abs().amax(1, keepdim=True) * 10 ** random.uniform(-8, -2),
    "sparse": lambda x: x * (torch.rand_like(x) < 0.02),
    "spikes": spike,
    "same-row": one_row,
    "near-row": lambda x: one_row(x) * (1 + 0.01 * torch.randn_like(x)),
    "flat": lambda x: torch.full_like(x, 10 ** random.uniform(-2, 3)),
    "shuffled": lambda x: x[torch.randperm(len(x))],
    "sinks": lambda x: x + x[0] * torch.randn(len(x), 1) * 10 ** (-2 * torch.rand(len(x), 1)),
}


def load(path):
    where = {"pretrained_model_name_or_path": path.parent, "gguf_file": path.name}
    return AutoModelForCausalLM.from_pretrained(**where, dtype=torch.float32).eval(), where


def stage_of(model, layers, dtype=torch.float32, attention="eager"):
    """The stock model, cut down to `layers`, with no embedding and no final norm."""
    whole = model.model
    dropped = {id(whole.embed_tokens): None, id(whole.norm): torch.nn.Identity()}
    dropped[id(whole.layers)] = torch.nn.ModuleList()
    stage = copy.deepcopy(whole, dropped)
    stage.layers.extend(copy.deepcopy(whole.layers[at], dropped).to(dtype) for at in layers)
    for index, layer in enumerate(stage.layers):
        layer.layer_idx = layer.self_attn.layer_idx = index
    stage.config.num_hidden_layers = len(layers)
    if getattr(stage.config, "layer_types", None):
        stage.config.layer_types = [whole.config.layer_types[at] for at in layers]
    stage.config._attn_implementation = attention
    return stage


def run(stage, x, step=None):
    x, cache = x.to(stage.layers[0].mlp.up_proj.weight.dtype), DynamicCache(config=stage.config)
    steps = [stage(inputs_embeds=rows[None], past_key_values=cache) for rows in x.split(step or CHUNK_ROWS)]
    return torch.cat([it.last_hidden_state[0] for it in steps])


def last_bit(x, dtype):
    return torch.ldexp(torch.full_like(x, torch.finfo(dtype).eps / 2), x.frexp().exponent)


def dithered(stage, x, name):
    """As a volunteer does it: an eighth of the values, but none that dominates its row, move by a last bit, which is taken back."""
    x = x.to(TYPES[name]).float()
    coins = (x != 0) * (torch.rand_like(x) < 1 / 8) * torch.randn_like(x).sign()
    is_small = x.abs().log2().floor().exp2().square() <= x.square().sum(-1, keepdim=True) / 8
    moves = is_small * coins * last_bit(x, TYPES["bf16" if name == "q8" else name])
    return (run(stage, x + moves).float() - moves).to(TYPES[name])


def in_blocks(values, bits):
    blocks = values.float().reshape(-1, 32)
    step = (blocks.abs().amax(1, keepdim=True) / (2 ** (bits - 1) - 1)).clamp(min=1e-37)
    return ((blocks / step).round() * step).reshape(values.shape).to(values.dtype)


def matrices(stage):
    return [module for module in stage.modules() if isinstance(module, torch.nn.Linear)]


def as_q8(stage):
    for matrix in matrices(stage):
        matrix.register_forward_pre_hook(lambda _, rows: in_blocks(rows[0], 8))
    return stage


def stepping_angles(stage):
    """As llama.cpp makes them: each pair's angle is the one before it, times a constant."""

    def turns(rotary, arguments, named, _):
        x, positions, *kind = (*arguments, *named.values())
        frequencies = getattr(rotary, "_".join([*kind, "inv_freq"]))
        parameters = rotary.config.rope_parameters
        base = (parameters[kind[0]] if kind else parameters)["rope_theta"]
        ratio = torch.tensor(base ** (-1 / len(frequencies)))
        angles = [positions * frequencies[0]]
        for _ in frequencies[1:]:
            angles.append(angles[-1] * ratio)
        angles = torch.stack(angles * 2, -1)
        return angles.cos().to(x.dtype), angles.sin().to(x.dtype)

    stage.rotary_emb.register_forward_hook(turns, with_kwargs=True)
    return stage


def cheaper(stage, bits):
    for matrix in matrices(stage):
        matrix.weight.copy_(in_blocks(matrix.weight, bits))
    return stage


def forgetting(stage):
    def hide(_, arguments, named):
        at = torch.arange(named["hidden_states"].shape[1])
        hidden = (at[None] >= 4) & (at[None] <= at[:, None] - 64)
        named["attention_mask"] = named["attention_mask"].masked_fill(hidden, -torch.inf)
        return arguments, named

    for layer in stage.layers:
        layer.self_attn.register_forward_pre_hook(hide, with_kwargs=True)
    return stage


@contextlib.contextmanager
def small_cache():
    update = DynamicCache.update
    squeeze = lambda it: it.clamp(-448, 448).to(torch.float8_e4m3fn).to(it.dtype)
    DynamicCache.update = lambda it, k, v, *a, **b: update(it, squeeze(k), squeeze(v), *a, **b)
    yield
    DynamicCache.update = update


def ways(model, layers, cheats):
    """Each way's name, and how it computes an output."""
    found = {}
    for name, dtype in TYPES.items():

        def make(attention="eager", layers=layers, dtype=dtype, name=name):
            stage = stage_of(model, layers, dtype, attention)
            return as_q8(stage) if name == "q8" else stage

        eager, fused = make(), make("sdpa")
        found[f"{name}.eager"] = lambda x, it=eager: run(it, x)
        found[f"{name}.dithered"] = lambda x, it=fused, name=name: dithered(it, x, name)
        if name != "q8":
            found[f"{name}.sdpa"] = lambda x, it=fused: run(it, x)
            found[f"{name}.eager-steps"] = lambda x, it=eager: run(it, x, 1 + len(x) // 256)
            found[f"{name}.sdpa-steps"] = lambda x, it=fused: run(it, x, 1 + len(x) // 256)
        if name == "fp32":
            found["fp32.stepping-angles"] = lambda x, it=stepping_angles(make("sdpa")): run(it, x)
        if cheats:
            stages = {f"{bits}-bit": cheaper(make(), bits) for bits in (4, 6, 8)}
            stages["forget"] = forgetting(make())
            if len(layers) > 1:
                skipped = layers[len(layers) // 2]
                stages["skip-layer"] = make(layers=[at for at in layers if at != skipped])
            for cheat, stage in stages.items():
                found[f"{name}.cheat-{cheat}"] = lambda x, it=stage: run(it, x)
            found[f"{name}.cheat-small-cache"] = small_cache()(lambda x, it=eager: run(it, x))
    return found


@functools.cache
def ordinary_prompts():
    """Those of `checks/greedy.py`, less its repeated words."""
    made = [prompt for seed in range(8) for prompt in prompts(random.Random(seed))]
    return [prompt for prompt in made if len(set(prompt.split())) > 1]


def tokens_of(kind, rows, tokenizer):
    anything = lambda count: [random.randrange(len(tokenizer)) for _ in range(count)]
    if kind in ("random", "one-token", "phrase"):
        tokens = anything({"random": rows, "one-token": 1, "phrase": 7}[kind]) * rows
    elif kind == "ordinary":
        tokens = []
        while len(tokens) < rows:
            tokens += tokenizer.encode(random.choice(ordinary_prompts()), add_special_tokens=False)
    else:
        files = sorted(ROOT.glob(TEXTS.get(kind, TEXTS["prose"])))
        text = "".join(file.read_text() for file in files)
        start = random.randrange(len(text) - 8 * rows)
        tokens = tokenizer.encode(text[start : start + 8 * rows], add_special_tokens=False)
    return [tokenizer.bos_token_id or 0, *tokens][:rows]


@torch.no_grad()
def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--stages", type=int, default=8)
    parser.add_argument("--only", type=int, nargs="+", help="the stages to record, from 1")
    parser.add_argument("--rows", type=int, default=96)
    parser.add_argument("--kinds", nargs="+", default=[*TOKEN_KINDS, *HOSTILE])
    parser.add_argument("--each", type=int, default=1, help="sessions of each kind")
    # Adds ways that should leave the bound. Off, so that a recording is all honest. Turn it on to see that the bound is
    # tight. No measured gain. No journal entry.
    parser.add_argument("--cheats", action="store_true")
    parser.add_argument("--ways", default="", help="a pattern for the `<class>.<way>` to record")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    random.seed(args.seed), torch.manual_seed(args.seed)
    args.folder.mkdir(parents=True, exist_ok=True)
    model, where = load(args.model)
    tokenizer = AutoTokenizer.from_pretrained(**where)
    embed = lambda kind: model.model.embed_tokens(torch.tensor(tokens_of(kind, args.rows, tokenizer)))
    sessions = {(kind, n): embed(kind) for kind in args.kinds for n in range(args.each)}

    each, extra = divmod(len(model.model.layers), args.stages)
    firsts = [at * each + min(at, extra) for at in range(args.stages + 1)]
    for number, layers in enumerate(map(range, firsts, firsts[1:]), 1):
        if number in (args.only or [number]):
            machines = ways(model, layers, args.cheats).items()
            machines = {way: it for way, it in machines if re.search(args.ways, way)}
            for (kind, n), x in sessions.items():
                x = HOSTILE.get(kind, lambda x: x)(x).contiguous()
                tensors = {f"output.{way}": compute(x) for way, compute in machines.items()}
                file = args.folder / f"{kind}.{args.rows}.{args.seed}-{n}.stage{number}.safetensors"
                save_file({"input": x, **tensors}, file, {"layers": f"{layers.start}..{layers.stop}"})
        if number == max(args.only or [args.stages]):
            break
        exact = stage_of(model, layers, attention="sdpa")
        sessions = {key: run(exact, x) for key, x in sessions.items()}


if __name__ == "__main__":
    main()
