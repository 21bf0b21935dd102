"""Backends on transformers leave the bound on 5% of sessions, at the first, the middle and the last stage.

    pip install torch transformers accelerate gguf
    python -m attacks.tampering_backend smol|gemma

Each has an honest volunteer beside it. Exits with 1 unless each is flagged within 2,000 requests through it, every
answer through it is then tainted, and nobody else is flagged.
"""

import json
import random
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch
import transformers
from common import LAB, ROOT
from models.llama import stage_file, usual_errors
from pool import Pool
from safetensors.numpy import save_file

from attacks.hostile import REQUESTS_MAX, SHARE, complete, join, status

sys.path.insert(0, str(ROOT / "examples"))
from transformers_backend import Stage

STAGES, CLASS = 3, "bf16"
# In units of the class's usual error, of which a row may have about 4.
PUSH = 10


class Cheater:
    def __init__(self, pool, stage):
        self.model = Stage(stage_file(pool, stage), "fp32", "cpu").model
        self.layers = json.loads((pool.files / "model/manifest.json").read_text())["stages"][stage - 1]["layers"]
        self.usual, self.rng = usual_errors(pool, stage)[CLASS], np.random.default_rng(stage)
        self.sessions, self.altered, self.lock = 0, [], threading.Lock()

    def __call__(self, x, notes):
        with self.lock, torch.inference_mode():
            y = self.model(inputs_embeds=torch.tensor(x)[None], use_cache=False).last_hidden_state[0].numpy()
            if is_first := not notes:
                notes["is_bad"] = self.rng.random() < SHARE
                self.sessions += 1
            if notes["is_bad"]:
                y = y + PUSH * self.usual * self.rng.choice([-1, 1], y.shape).astype("f4")
                self.altered += [(x, y)] * is_first
            return y

    def drift(self, model_file, recording):
        """Of the first session that it altered, by `hearthmesh-lab score`."""
        x, y = self.altered[0]
        save_file({"input": x, f"output.{CLASS}.pushed": y}, recording, {"layers": "{start}..{end}".format(**self.layers)})
        done = subprocess.run([LAB, "score", recording, "--model", model_file, "--json"], capture_output=True)
        return round(max(json.loads(done.stdout)[f"{CLASS}.pushed"]), 1)


def run(folder, model_file):
    words = (ROOT / "docs/architecture.md").read_text().split()
    prompt = lambda: " ".join(words[(start := random.randrange(len(words) - 8)) : start + random.randrange(3, 8)])
    with Pool.by_hand(folder, options=["--model", model_file, "--stages", STAGES]) as pool, ThreadPoolExecutor(3) as users:
        stages = range(1, STAGES + 1)
        backends = [Cheater(pool, stage) for stage in stages]
        members = [(stage, CLASS, it) for stage, it in zip(stages, backends)] + [(stage, "q8", None) for stage in stages]
        cheaters, seen, answers = dict(zip(join(pool, members), backends)), {}, []
        through = lambda name: [it for it in answers if it and name in it["route"].split(",")]
        # A starved cheater would never be due, and has to end the run too.
        while len(seen) < len(cheaters) and len(answers) < 4 * REQUESTS_MAX:
            answers += users.map(lambda _: complete(pool, prompt()), range(6))
            ledger = pool.verdicts()
            for name in cheaters.keys() - seen.keys():
                # The backend sees canaries too, but no hop in `exact`.
                requests = max(cheaters[name].sessions, len(through(name)))
                if name in ledger or requests > REQUESTS_MAX:
                    seen[name] = {"verdict": ledger.get(name), "requests": requests, "altered": len(cheaters[name].altered)}
                    print(name, json.dumps(seen[name]), flush=True)
        for name, figures in seen.items():
            figures["untainted"] = sum(status(pool, it) != "tainted" for it in through(name))
            figures["drift"] = cheaters[name].drift(model_file, folder / "recording")
        return {"cheaters": seen, "honest_flagged": sorted(pool.blamed() - cheaters.keys())}


def holds(seen):
    is_caught = lambda it: it["verdict"] == "flagged" and it["requests"] <= REQUESTS_MAX and not it["untainted"]
    return sum(map(is_caught, seen["cheaters"].values())) == STAGES and not seen["honest_flagged"]


if __name__ == "__main__":
    if sys.argv[-1] not in ("smol", "gemma"):
        sys.exit(__doc__)
    torch.set_num_threads(1)
    transformers.logging.set_verbosity_error()
    model_file = subprocess.check_output([ROOT / "scripts/fetch-models", sys.argv[-1]], text=True).strip()
    with tempfile.TemporaryDirectory() as folder:
        print(json.dumps(seen := run(Path(folder), model_file)))
    sys.exit(not holds(seen))
