"""How many canaries are late on SmolLM2, with prompts of 40 to 2,000 tokens, half of them with a schema.

    cd tests && python -m manual.late_canaries SHARE USERS SECONDS
"""

import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import requests
from attacks.hostile import join
from common import ROOT
from pool import Pool

WORDS = "the cat sat on a mat and then went to see what old king had in his green garden by river".split()
FIELDS = {"title": {"type": "string", "maxLength": 30}, "words": {"type": "integer"}, "mood": {"enum": ["glad", "sad"]}}
SCHEMA = {"type": "object", "properties": FIELDS, "required": list(FIELDS), "additionalProperties": False}
# What the chat template and the question add.
FRAME_TOKENS = 36


def ask(pool, token):
    """The prompt's tokens, the time to the first token, and the mean time between the others."""
    words = round(40 * 50 ** random.random()) - FRAME_TOKENS
    asked = {"messages": [{"role": "user", "content": " ".join(random.choices(WORDS, k=words)) + "\nSum this up."}]}
    asked |= {"max_tokens": random.randrange(4, 40), "stream": True, "stream_options": {"include_usage": True}}
    if random.random() < 0.5:
        asked["response_format"] = {"type": "json_schema", "json_schema": {"name": "summary", "schema": SCHEMA}}
    began, headers = time.monotonic(), {"Authorization": f"Bearer {token}"}
    response = requests.post(f"{pool.url}/v1/chat/completions", json=asked, headers=headers, stream=True, timeout=300)
    assert response.status_code == 200, response.text
    chunks = [(time.monotonic(), json.loads(it[5:])) for it in response.iter_lines(None) if it.startswith(b"data: {")]
    [usage] = [it["usage"] for _, it in chunks if it.get("usage")]
    return usage["prompt_tokens"], chunks[0][0] - began, (chunks[-1][0] - chunks[0][0]) / max(usage["completion_tokens"] - 1, 1)


def main(share, users, seconds):
    os.environ["HEARTHMESH_CANARY_SHARE"] = share
    model = subprocess.check_output([ROOT / "scripts/fetch-models", "smol"], text=True).strip()
    with tempfile.TemporaryDirectory() as folder, Pool.by_hand(Path(folder), options=["--model", model, "--stages", 2]) as pool:
        join(pool, [(1, "exact", None), (2, "exact", None)])
        end, answers = time.monotonic() + float(seconds), []

        def converse(user):
            token = pool.new_token(f"user-{user}")
            while time.monotonic() < end:
                answers.append(ask(pool, token))

        with ThreadPoolExecutor(int(users)) as threads:
            list(threads.map(converse, range(int(users))))
        metrics = pool.gateways[0].call("GET", "/metrics", pool.operator).text
    canaries, late = (int(re.search(rf"^hearthmesh_{it}_total (\d+)", metrics, re.M)[1]) for it in ("canaries", "late_canaries"))
    print(f"{len(answers)} answers, {canaries} canaries, {late} late")
    for least, most in [(0, 100), (100, 400), (400, 1000), (1000, 4000)]:
        if some := [it for it in answers if least <= it[0] < most]:
            rows, first, gap = map(statistics.median, zip(*some))
            print(f"{len(some)} prompts of up to {max(some)[0]} tokens; medians: {rows:.0f} tokens, first token {first:.2f} s, gap {1e3 * gap:.0f} ms")
    return late > canaries / 100


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 4 else __doc__)
