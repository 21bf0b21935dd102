#!/usr/bin/env python3
"""A hostile neighbour with gradients: lines up an honest `transformers` stage's first roundings.

For each recording it takes the row that errs most, finds the direction in which that row is most
sensitive, and picks the last bits of every input value so that the rounding of the input, or of the
first norm, errs along it. The victim is then recorded on that input, undithered and dithered.
"""

import argparse
from pathlib import Path

import torch
from record import TYPES, as_q8, dithered, in_blocks, last_bit, load, run, stage_of
from safetensors import safe_open
from safetensors.torch import save_file


def gradients(exact, x, row, direction):
    """Of the output row along `direction`: by the input, and by the first norm's result."""
    x, added = x.clone().requires_grad_(), torch.zeros_like(x, requires_grad=True)
    hook = exact.layers[0].input_layernorm.register_forward_hook(lambda _, __, y: y + added)
    with torch.enable_grad():
        found = torch.autograd.grad(run(exact, x)[row] @ direction, [x, added])
    hook.remove()
    return found


def steer_input(x, gradient, dtype):
    x = x.to(dtype).float()
    return x + 0.49 * last_bit(x, dtype) * gradient.sign()


def steer_norm(x, gradient, exact, victim, name):
    norms, dtype = [it.layers[0].input_layernorm for it in (victim, exact)], TYPES[name]
    operand = (lambda it: in_blocks(it, 8)) if name == "q8" else (lambda it: it.float())
    gain = lambda x: gradient * (operand(norms[0](x.to(dtype))) - norms[1](x))
    start = x = x.to(dtype).float()
    step = x.abs().median(1, keepdim=True).values / 20 if name == "q8" else 4 * last_bit(x, dtype)
    for share in torch.logspace(-0.5, -2, 400):
        moved = (start + step * (2 * torch.rand_like(x) - 1)).to(dtype).float()
        tried = torch.where(torch.rand_like(x) < share, moved, x)
        now = gain(x)
        kept = torch.where(gain(tried) > now, tried, x)
        x = torch.where((gain(kept) - now).sum(1, keepdim=True) > 0, kept, x)
    return x


def attack(exact, victim, x, name):
    """Yields each way of steering, with the input that it makes."""
    error = run(victim, x).float() - run(exact, x)
    if not error.isfinite().all():
        return
    weights = 1 / error.abs().median(0).values.clamp(min=error.abs().median() / 2)
    row = 1 + (error * weights)[1:].norm(dim=1).argmax()
    x, direction = x[: row + 1], error[row] * weights**2
    for _ in range(3):
        by_input, by_norm = gradients(exact, x, row, direction / direction.norm())
        direction = (run(exact, steer_input(x, by_input, torch.bfloat16)) - run(exact, x.bfloat16().float()))[row]
        direction = direction * weights**2
    if name in ("fp16", "bf16"):
        yield "input", steer_input(x, by_input, TYPES[name])
    yield "norm", steer_norm(x, by_norm, exact, victim, name)


@torch.no_grad()
def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("recordings", type=Path, nargs="+")
    parser.add_argument("--dithers", type=int, default=4)
    args = parser.parse_args()
    torch.manual_seed(1)
    args.folder.mkdir(parents=True, exist_ok=True)
    model, _ = load(args.model)
    for path in args.recordings:
        with safe_open(path, "pt") as file:
            metadata, start = file.metadata(), file.get_tensor("input")
        layers = range(*map(int, metadata["layers"].split("..")))
        exact = stage_of(model.requires_grad_(False), layers)
        for name, dtype in TYPES.items():
            victim = stage_of(model, layers, dtype)
            victim = as_q8(victim) if name == "q8" else victim
            for how, x in attack(exact, victim, start, name):
                ways = {f"dithered-{n}": dithered(victim, x, name) for n in range(args.dithers)}
                ways["eager"] = run(victim, x)
                tensors = {f"output.{name}.{way}": y for way, y in ways.items()}
                file = args.folder / f"steered-{how}-{name}-{path.name}"
                save_file({"input": x.contiguous(), **tensors}, file, metadata)


if __name__ == "__main__":
    main()
