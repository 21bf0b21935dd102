"""One user's prompts of 2,000 tokens on SmolLM2 leave every answer of another `audited` (bug 50).

    cd tests && python -m manual.long_prompts

It goes on for two minutes, and until eight have been answered.
"""

import collections
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import requests
from common import ROOT, eventually
from pool import Pool

SIZES = "classes = { q8 = 1 }\npipelines = 1\nspares = 0\ngateways = 4\nauditors = 1\nverifiers = 1\n"
PROMPTS, SECONDS, GAP_S = 8, 120, 1 / 8

model = subprocess.check_output([ROOT / "scripts" / "fetch-models", "smol"], text=True).strip()
with tempfile.TemporaryDirectory() as folder, Pool.up(Path(folder), f'[pool]\nmodel = "{model}"\n{SIZES}') as pool:
    hog, other, rng = pool.new_token("hog"), pool.new_token("other"), random.Random(1)

    def label(token, prompt, timeout_s):
        asked = {"prompt": prompt, "max_tokens": 1}
        reply = requests.post(pool.url + "/v1/completions", json=asked, headers={"Authorization": f"Bearer {token}"}, timeout=timeout_s)
        return reply.json()["hearthmesh"]["integrity"] if reply.ok else reply.status_code

    def send_long_ones():
        answered, deadline = 0, time.monotonic() + SECONDS
        while answered < PROMPTS or time.monotonic() < deadline:
            assert time.monotonic() < deadline + 5 * SECONDS, "too few long prompts were answered to prove anything"
            answered += isinstance(label(hog, [rng.randrange(1_000, 20_000) for _ in range(2_000)], 300), str)
        # For the last one's audit.
        time.sleep(30)
        return answered

    eventually(lambda: label(other, "Hello there", 30) == "audited", "answers are audited")
    with ThreadPoolExecutor(256) as threads:
        long_ones, asked = threads.submit(send_long_ones), []
        while not long_ones.done():
            asked.append(threads.submit(label, other, "Hello there", 30))
            time.sleep(GAP_S)
    labels = collections.Counter(it.result() for it in asked)
    print(f"{long_ones.result()} long prompts; the other user got {dict(labels)}")
    assert set(labels) == {"audited"}
