"""Tries examples/transformers_backend.py on a real model: in the self-test, then in a pool.

    pip install torch transformers accelerate gguf openai
    cd tests && python -m manual.transformers_pool smol|gemma

Not part of scripts/test, since PyTorch is several gigabytes. Takes a few minutes.
"""

import random
import subprocess
import sys
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
import torch
import transformers
from common import BINARY, ROOT, eventually
from models.llama import stage_file
from pool import Pool

sys.path.insert(0, str(ROOT / "examples"))
from transformers_backend import DTYPES, Stage, server

STAGES, REQUESTS, TOKENS, NATS_MAX = 3, 60, 24, 0.05


def serve(pool, stage, dtype, attention="sdpa"):
    backend = Stage(stage_file(pool, stage), dtype, "cpu", attention)
    http = server({f"stage{stage}": backend}, 0)
    threading.Thread(target=http.serve_forever, daemon=True).start()
    pool.callback(http.shutdown)
    return backend, f"http://127.0.0.1:{http.server_port}"


def self_tests(pool, overflows):
    for stage in range(1, STAGES + 1):
        for dtype in DTYPES:
            backend, url = serve(pool, stage, dtype, "eager" if stage == 2 else "sdpa")
            command = [BINARY, "self-test", "--model", pool.files / "model", "--stage", str(stage), "--backend", url]
            done = subprocess.run(command, capture_output=True, text=True)
            said = done.stdout.splitlines()[1:] + done.stderr.splitlines()
            print(f"stage {stage} in {dtype}:", " | ".join(" ".join(line.split()) for line in said), flush=True)
            assert f"class is {dtype}." in done.stdout or dtype == "fp16" and overflows and done.returncode
            assert not backend.sequences


def traffic(pool, model_file, overflows):
    classes, backends = {}, []
    for stage in range(1, STAGES + 1):
        kinds = [("transformers", "fp32"), ("built-in", "fp32")]
        kinds += [[("transformers", "bf16"), ("built-in", "q8")], [], [] if overflows else [("transformers", "fp16")]][stage - 1]
        for engine, dtype in kinds:
            options = ["--class", dtype]
            if engine == "transformers":
                backend, url = serve(pool, stage, dtype)
                backends.append(backend)
                options = ["--backend", url]
            volunteer = pool.volunteer(f"{stage}-{engine}-{dtype}", pool.invite(stage), *options)
            classes[volunteer.says(r"Joined as (s\d+-\d+)", 300)] = engine, dtype
    client = openai.OpenAI(base_url=pool.url + "/v1", api_key=pool.token, max_retries=0)
    words = (ROOT / "docs/architecture.md").read_text().split()

    def complete(number):
        rng, choices = random.Random(number), []
        start = rng.randrange(len(words) // 2)
        prompt = " ".join(words[start : start + (500 if number % 20 == 7 else rng.randrange(3, 60))])
        extra = {"ignore_eos": True, "return_token_ids": True}
        asked = {"prompt": prompt, "max_tokens": TOKENS, "temperature": 0, "stream": True, "extra_body": extra}
        for chunk in client.completions.create(model="hearthmesh", **asked):
            choices += chunk.to_dict()["choices"]
            if number % 10 == 5 and len(choices) == 3:  # as if a server had restarted
                backend = rng.choice(backends)
                with backend.lock:
                    backend.sequences.clear()
        ids = lambda key: [token for choice in choices for token in choice.get(key) or []]
        return ids("prompt_token_ids"), ids("token_ids"), chunk.hearthmesh

    with ThreadPoolExecutor(4) as users:
        answers = list(users.map(complete, range(REQUESTS)))
    eventually(lambda: not any(backend.sequences for backend in backends), "every sequence is ended", 60)

    outside = transformers.AutoModelForCausalLM.from_pretrained(
        model_file.parent, gguf_file=model_file.name, dtype=torch.float32
    )
    worst, served, replaced = Counter(), Counter(), 0
    for prompt, tokens, about in answers:
        assert len(tokens) == TOKENS
        with torch.inference_mode():
            logits = outside(torch.tensor([prompt + tokens[:-1]]), logits_to_keep=TOKENS).logits[0]
        nats = (logits.max(dim=1).values - logits[range(TOKENS), tokens]).max().item()
        route = [classes[name] for name in about["route"].split(",")]
        kind = "fp32" if all(dtype == "fp32" for _, dtype in route) else "mixed"
        worst[kind] = max(worst[kind], nats)
        served.update([kind, *set(route)])
        replaced += len(route) > STAGES
    print(f"answers: {dict(served)}; {replaced} changed route; the worst token, in nats: {dict(worst)}")
    assert served["fp32"] and replaced and all(served[kind] for kind in classes.values())
    assert worst["fp32"] <= NATS_MAX
    assert not pool.blamed()


if __name__ == "__main__":
    name = sys.argv[1]
    transformers.logging.set_verbosity_error()
    model_file = Path(subprocess.check_output([ROOT / "scripts/fetch-models", name], text=True).strip())
    with tempfile.TemporaryDirectory() as folder:
        with Pool.by_hand(Path(folder), options=["--model", model_file, "--stages", STAGES]) as pool:
            self_tests(pool, overflows=name == "gemma")
            traffic(pool, model_file, overflows=name == "gemma")
    print("Every check passed.")
