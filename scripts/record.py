#!/usr/bin/env python3
"""Records one stand-in stage under real PyTorch kernels, for `hearthmesh-lab score`.

    pip install torch safetensors
    scripts/record.py out.safetensors --weights heavy --inputs strange

Uses a GPU where there is one. A CPU has no tf32 or fp16-acc16 kernels, so there `--extra-ways` only
imitates them.
"""

import argparse

import torch
import torch.nn.functional as F
from safetensors.torch import save_file

CLASSES = {
    "fp32": torch.float32,
    "tf32": torch.float32,
    "fp16": torch.float16,
    "fp16-acc16": torch.float16,
    "bf16": torch.bfloat16,
}


def block(x, gate, up, down, times=torch.matmul):
    wide = x.float()
    n = (wide * torch.rsqrt(wide.pow(2).mean(-1, keepdim=True) + 1e-6)).to(x.dtype)
    return x + times(F.silu(times(n, gate)) * times(n, up), down)


def literal_block(x, gate, up, down):
    """The formula as it is written, with even the normalisation in the class's type."""
    n = x / torch.sqrt((x * x).mean(-1, keepdim=True) + 1e-6)
    return x + (F.silu(n @ gate) * (n @ up)) @ down


def served_block(x, gate, up, down):
    """As serving stacks have it: transposed weights, one first product, the residual in the last."""
    n = F.rms_norm(x, x.shape[-1:], eps=1e-6)
    g, u = F.linear(n, torch.cat([gate, up], 1).T.contiguous()).chunk(2, 1)
    return torch.addmm(x, F.silu(g) * u, down.T.contiguous().T)


def in_parts(left, right):
    """Split-K with its four parts stored in the class's type, which PyTorch allows by default."""
    parts = [a @ b for a, b in zip(left.chunk(4, 1), right.chunk(4))]
    return torch.stack(parts).sum(0)


def in_turn(terms):
    """A running sum in the class's type, which is added to `terms` terms at a time."""

    def times(left, right):
        total = left.new_zeros(len(left), right.shape[1])
        for a, b in zip(left.split(terms, 1), right.split(terms)):
            total = (total.float() + a.float() @ b.float()).to(total)
        return total

    return times


def tensor_core_tf32(rounds):
    """Operands of 10 bits, eight products at a time, and a running sum that is cut toward zero."""

    def times(left, right):
        left = (left.view(torch.int32) + (1 << 12 if rounds else 0) & -(1 << 13)).view(torch.float32)
        total = torch.zeros(len(left), right.shape[1], dtype=torch.float64)
        for a, b in zip(left.double().split(8, 1), right.double().split(8)):
            total = ((total + a @ b).view(torch.int64) & -(1 << 29)).view(torch.float64)
        return total.float()

    return times


IMITATIONS = {
    "tf32": {"rounded": tensor_core_tf32(True), "cut": tensor_core_tf32(False)},
    "fp16-acc16": {f"by{terms}": in_turn(terms) for terms in (16, 4, 1)},
}


def triton_product(name):
    """A plain Triton kernel. Unlike cuBLAS it cuts tf32 operands, and does not round them."""
    global tl
    import triton
    import triton.language as tl

    @triton.jit
    def kernel(a, b, out, rows, K: tl.constexpr, N: tl.constexpr, SUM: tl.constexpr, MODE: tl.constexpr):
        row = tl.program_id(0) * 64 + tl.arange(0, 64)[:, None]
        column = tl.program_id(1) * 64 + tl.arange(0, 64)[None, :]
        total = tl.zeros((64, 64), SUM)
        for start in range(0, K, 32):
            term = start + tl.arange(0, 32)
            left = tl.load(a + row * K + term[None, :], row < rows, 0.0)
            right = tl.load(b + term[:, None] * N + column)
            total = tl.dot(left, right, total, input_precision=MODE, out_dtype=SUM)
        tl.store(out + row * N + column, total, row < rows)

    def times(a, b):
        out = a.new_empty(len(a), b.shape[1])
        total, mode = tl.float16 if name == "fp16-acc16" else tl.float32, "ieee" if name == "fp32" else "tf32"
        kernel[triton.cdiv(len(a), 64), b.shape[1] // 64](a, b, out, len(a), *b.shape, total, mode)
        return out

    return times


def exact_in_every_class(values):
    half = values.bfloat16().half()
    # Values past f16's range stay, to record what overflow looks like.
    return torch.where(half.isfinite(), half.bfloat16(), values.bfloat16())


def draw_weights(kind, rows, columns):
    normal = torch.randn(rows, columns)
    if kind == "standard":
        return (normal * 32).round().clamp(-127, 127) / 512
    if kind == "heavy":  # Like trained weights: long tails, and rows and columns of uneven size.
        tails = torch.distributions.StudentT(3.0).sample((rows, columns))
        uneven = (0.5 * torch.randn(rows, 1) + 0.5 * torch.randn(1, columns)).exp()
        return tails * uneven / 32
    if kind == "biased":
        return normal / 16 + 1 / 64
    if kind == "pruned":
        return normal * (torch.rand(rows, columns) < 0.03) / 3
    if kind == "low-rank":
        return torch.randn(rows, 4) @ torch.randn(4, columns) / 32 + normal / 256
    if kind == "spiked":  # A few weights dwarf the rest, as in large trained models.
        return normal / 32 * torch.where(torch.rand(rows, columns) < 2e-4, 300, 1)
    return normal * {"small": 1 / 256, "large": 1.0}[kind]


def ordinary_inputs(rows, width):
    x = torch.randn(rows, width)
    x[rows // 2 :, torch.randperm(width)[:3]] *= 60
    return x


def cancelling(rows, gate, up, down):
    """Inputs on which the block's two branches nearly cancel."""
    x = torch.randn(rows, gate.shape[0], device=gate.device, requires_grad=True)
    optimiser = torch.optim.Adam([x], lr=0.05)
    steps = 1500
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimiser, steps)
    for _ in range(steps):
        optimiser.zero_grad()
        (block(x, gate, up, down).norm(dim=1) / x.norm(dim=1)).log().sum().backward()
        optimiser.step()
        schedule.step()
    return x.detach().cpu()


def strange_inputs(rows, weights):
    gate, up = (matrix.float().cpu() for matrix in weights[:2])
    width, hidden = gate.shape
    each = max(1, rows // 12)

    def normal():
        return torch.randn(each, width)

    def sizes(low, high):
        return torch.logspace(low, high, each)[:, None]

    def unit():
        j = torch.randint(hidden, (each,))
        return 11 * (gate[:, j] + up[:, j]).T

    halves = torch.where(torch.arange(width) < width // 2, 1.0, -1.0)
    return torch.cat(
        [
            normal() * sizes(-9, -2),
            normal() * sizes(-2, 4.5),
            normal() * (torch.rand(each, width) < 0.02),
            F.one_hot(torch.randint(width, (each,)), width) * sizes(-4, 4.8),
            torch.ones(each, width) * torch.linspace(0, 5, each)[:, None],
            normal().abs() + 1,
            normal() * (2 * normal()).exp(),
            normal().sign(),
            unit() + normal() * sizes(-4, -1),
            unit() - unit() + normal() / 100,
            unit() * halves,
            cancelling(each, *(matrix.float() for matrix in weights)),
        ]
    )


def few_valued_inputs(rows, weights):
    """Rows of one or two sizes, so that many roundings go the same way."""
    gate, up = (matrix.float().cpu() for matrix in weights[:2])
    units = torch.randint(gate.shape[1], (rows // 4,))
    signs = (gate + up)[:, units].T.sign()
    normal = torch.randn(signs.shape)
    shapes = [torch.ones(signs.shape), normal.sign(), signs, signs * (normal > 0) + signs * 0.4]
    return torch.cat([shape * torch.logspace(-2.5, 0.5, len(shape))[:, None] for shape in shapes])


def record(x, weights, name, extra_ways):
    torch.backends.cuda.matmul.allow_tf32 = name == "tf32"
    torch.backends.cuda.matmul.allow_fp16_accumulation = name == "fp16-acc16"
    x, *weights = (tensor.to(CLASSES[name]) for tensor in (x, *weights))

    def in_batches(rows, way=block):
        return torch.cat([way(batch, *weights) for batch in x.split(rows)])

    if name in IMITATIONS and not x.is_cuda:
        ways = IMITATIONS[name].items() if extra_ways else ()
        return {f"output.{name}.imitated-{way}": block(x, *weights, times) for way, times in ways}

    ways = {"rows1": in_batches(1), "rows16": in_batches(16), "whole": block(x, *weights)}
    torch.compiler.reset()
    ways["compiled"] = torch.compile(block)(x, *weights)
    if extra_ways:
        ways["literal"] = literal_block(x, *weights)
        ways["served1"], ways["served8"] = in_batches(1, served_block), in_batches(8, served_block)
        ways["parts"] = block(x, *weights, times=in_parts)
        # Split-K again, with each part added to the output where it is stored.
        ways["turns"] = block(x, *weights, times=in_turn(x.shape[1] // 8))
        if x.is_cuda:
            ways["triton"] = block(x, *weights, times=triton_product(name))
    return {f"output.{name}.{way}": y.cpu() for way, y in ways.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    kinds = ["standard", "heavy", "biased", "pruned", "low-rank", "spiked", "small", "large"]
    parser.add_argument("--weights", choices=kinds, default="standard")
    parser.add_argument("--inputs", choices=["ordinary", "strange", "few-valued"], default="ordinary")
    parser.add_argument("--rows", type=int, default=256)
    parser.add_argument("--width", type=int, default=256)
    parser.add_argument("--seed", type=int, default=1)
    # Tries more kernels against the bound. Off for its time; neither was measured. Turn it on after a change to the
    # bound, as record-all does. No journal entry; journal/noise-bound.md has the bound.
    parser.add_argument("--extra-ways", action="store_true", help="add less usual kernels")
    args = parser.parse_args()

    torch.manual_seed(args.seed)
    gpu = torch.cuda.is_available()
    device = "cuda" if gpu else "cpu"
    wide, narrow = (args.width, 2 * args.width), (2 * args.width, args.width)
    weights = [draw_weights(args.weights, *shape) for shape in (wide, wide, narrow)]
    weights = [exact_in_every_class(matrix).to(device) for matrix in weights]
    if args.inputs == "strange":
        x = strange_inputs(args.rows, weights)
    elif args.inputs == "few-valued":
        x = few_valued_inputs(args.rows, weights)
    else:
        x = ordinary_inputs(args.rows, args.width)
    x = exact_in_every_class(x)

    tensors = {f"weights.{name}": w.cpu() for name, w in zip(("gate", "up", "down"), weights)}
    tensors["input"] = x
    with torch.no_grad():
        for name in CLASSES:
            tensors |= record(x.to(device), weights, name, args.extra_ways)
    about = {"torch": str(torch.__version__), "device": torch.cuda.get_device_name() if gpu else "CPU"}
    save_file(tensors, args.file, about)


if __name__ == "__main__":
    main()
