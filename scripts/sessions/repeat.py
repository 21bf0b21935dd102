#!/usr/bin/env python3
"""Records `transformers` on the inputs of recordings again and again, with fresh dither each time."""

import argparse
from pathlib import Path

import torch
from record import TYPES, as_q8, dithered, load, stage_of
from safetensors import safe_open
from safetensors.torch import save_file


@torch.no_grad()
def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("dithers", type=int)
    parser.add_argument("recordings", type=Path, nargs="+")
    args = parser.parse_args()
    torch.seed()
    args.folder.mkdir(parents=True, exist_ok=True)
    model, _ = load(args.model)
    for path in args.recordings:
        with safe_open(path, "pt") as file:
            metadata, tensors = file.metadata(), {"input": file.get_tensor("input")}
            classes = {key.split(".")[1] for key in file.keys() if key != "input"}
        for name in classes:
            victim = stage_of(model, range(*map(int, metadata["layers"].split(".."))), TYPES[name])
            victim = as_q8(victim) if name == "q8" else victim
            for n in range(args.dithers):
                tensors[f"output.{name}.dithered-{n}"] = dithered(victim, tensors["input"], name)
        save_file(tensors, args.folder / path.name, metadata)


if __name__ == "__main__":
    main()
