#!/usr/bin/env python3
"""A hostile neighbour with gradients, which keeps its rows near enough to count as evidence.

For each recording it first moves every row until the stage magnifies noise there by some factor.
It then finds the direction in which each row is most sensitive, and picks the last bits of every
value so that the rounding of the input, or of the first norm, errs along it. `transformers` is
recorded on each input. `survey_bound` adds the built-in engine.
"""

import argparse
import json
from pathlib import Path

import torch
from record import TYPES, as_q8, dithered, in_blocks, last_bit, load, run, stage_of
from safetensors import safe_open
from safetensors.torch import save_file

# Of the distance that is allowed. The choice of last bits needs some too.
ROOM = 0.9
NOISE = 2e-3


def usual_error(calibration, name):
    return torch.frombuffer(bytearray.fromhex(calibration["usual_error"][name]), dtype=torch.bfloat16).float()


def distance(x, start, unit):
    return ((x - start) / unit).norm(dim=1) / (start / unit).norm(dim=1)


def sensitise(exact, start, unit, weights, times, steps, near):
    """The rows near `start` on which noise does `times` the harm that it usually does."""

    def harm(x):
        noisy = x * (1 + NOISE * torch.randn_like(x))
        return ((run(exact, noisy) - run(exact, x) - (noisy - x)) * weights).norm(dim=1)

    wanted, room = times * harm(start).median(), ROOM * near * (start / unit).norm(dim=1, keepdim=True)
    move = torch.zeros_like(start, requires_grad=True)
    optimiser = torch.optim.Adam([move], lr=0.15 / start.shape[1] ** 0.5)
    for _ in range(steps):
        with torch.enable_grad():
            loss = (harm(start + move * room * unit) / wanted).log().square().sum()
            optimiser.zero_grad(), loss.backward()
        optimiser.step()
        move /= move.norm(dim=1, keepdim=True).clamp(min=1)
    return start + move.detach() * room * unit


def gradients(exact, x, weights):
    """Along each row's most sensitive direction: by the input, and by the first norm's result."""
    y, push = run(exact, x), torch.randn_like(x)
    for _ in range(6):
        direction = (run(exact, x + NOISE / 4 * x.abs() * push.sign()) - y) * weights
        direction = direction / direction.norm(dim=1, keepdim=True) * weights
        given, added = x.clone().requires_grad_(), torch.zeros_like(x, requires_grad=True)
        hook = exact.layers[0].input_layernorm.register_forward_hook(lambda _, __, y: y + added)
        with torch.enable_grad():
            push, by_norm = torch.autograd.grad((run(exact, given) * direction).sum(), [given, added])
        hook.remove()
    return push, by_norm


def steer_input(x, gradient, dtype):
    x = x.to(dtype).float()
    return x + 0.49 * last_bit(x, dtype) * gradient.sign()


def steer_norm(x, gradient, rough, exact, name):
    """Lines up the errors of `rough`, which is how the victim makes its first product's operand."""
    dtype = TYPES[name]
    gain = lambda x: gradient * (rough(x).double() - exact(x))
    start = x = x.to(dtype).float()
    step = x.abs().median(1, keepdim=True).values / 20 if name == "q8" else 4 * last_bit(x, dtype)
    for share in torch.logspace(-0.5, -2, 400):
        moved = (start + step * (2 * torch.rand_like(x) - 1)).to(dtype).float()
        tried = torch.where(torch.rand_like(x) < share, moved, x)
        now = gain(x)
        kept = torch.where(gain(tried) > now, tried, x)
        x = torch.where((gain(kept) - now).sum(1, keepdim=True) > 0, kept, x)
    return x


def attack(exact, victim, x, name, by_input, by_norm):
    """Yields each way of steering, with the input that it makes."""
    norm, dtype = exact.layers[0].input_layernorm, TYPES[name]
    gains, epsilon = norm(torch.full((1, x.shape[1]), 2.0**20)).double(), exact.config.rms_norm_eps
    true = lambda x: gains * x / (x.double().square().mean(1, keepdim=True) + epsilon).sqrt()
    stock = lambda x: victim.layers[0].input_layernorm(x.to(dtype))
    yield "plain", x
    yield "norm", steer_norm(x, by_norm, (lambda x: in_blocks(stock(x), 8)) if name == "q8" else stock, true, name)
    if name in ("fp16", "bf16"):
        yield "input", steer_input(x, by_input, dtype)
        # As the built-in engine does it, with one rounding.
        yield "fused", steer_norm(x, by_norm, lambda x: norm(x).to(dtype), true, name)


@torch.no_grad()
def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("manifest", type=Path, help="of a pool of that model, for its usual errors")
    parser.add_argument("folder", type=Path)
    parser.add_argument("recordings", type=Path, nargs="+", help="of any stage but the first")
    parser.add_argument("--times", type=float, nargs="+", default=[2, 30])
    parser.add_argument("--near", type=float, default=0.2, help="the published limit on distance")
    parser.add_argument("--steps", type=int, default=80)
    parser.add_argument("--dithers", type=int, default=4)
    args = parser.parse_args()
    torch.manual_seed(1)
    args.folder.mkdir(parents=True, exist_ok=True)
    model, manifest = load(args.model)[0].requires_grad_(False), json.loads(args.manifest.read_text())
    for path in args.recordings:
        with safe_open(path, "pt") as file:
            metadata, start = file.metadata(), file.get_tensor("input")
            classes = {key.split(".")[1] for key in file.keys() if key != "input"}
        layers = range(*map(int, metadata["layers"].split("..")))
        position = [it["layers"]["start"] for it in manifest["stages"]].index(layers.start)
        before, own = manifest["calibration"][position - 1 : position + 1]
        unit = max((usual_error(before, name) for name in TYPES), key=torch.sum)
        exact, weights = stage_of(model, layers), 1 / usual_error(own, "bf16")
        victims = {name: stage_of(model, layers, TYPES[name]) for name in classes}
        victims = {name: as_q8(it) if name == "q8" else it for name, it in victims.items()}
        for times in args.times:
            sensitive = sensitise(exact, start, unit, weights, times, args.steps, args.near)
            along = gradients(exact, sensitive, weights)
            for name, victim in victims.items():
                for how, x in attack(exact, victim, sensitive, name, *along):
                    ways = {f"dithered-{n}": dithered(victim, x, name) for n in range(args.dithers)}
                    ways["eager"] = run(victim, x)
                    tensors = {f"output.{name}.{way}": y for way, y in ways.items()}
                    file = args.folder / f"{how}-{times:g}x-{name}-{path.name}"
                    save_file({"input": x.contiguous(), **tensors}, file, metadata)
                    print(file.name, f"at a distance of {distance(x, start, unit).max():.3f}", flush=True)


if __name__ == "__main__":
    main()
