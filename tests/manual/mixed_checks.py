"""How often an honest answer fails a full check, in a converted pool of mixed classes.

    checks/greedy.py prompts 1 32 | (cd tests && python -m manual.mixed_checks tiny)

Exits with 1 unless under one in 1,000 fails.
"""

import json
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import requests
from pool import Pool

SIZES = "stages = 3, pipelines = 6, spares = 0, verifiers = 1, gateways = 1, classes = { exact = 1, q8 = 3, fp32 = 1 }"


def outcome(pool: Pool, prompt: str) -> tuple[str, str]:
    """The kind of the answer's route, and what its check found."""
    asked = {"prompt": prompt, "max_tokens": 16, "temperature": 0, "hearthmesh": {"check": True, "exact": False}}
    headers = {"Authorization": f"Bearer {pool.token}"}
    reply = requests.post(pool.url + "/v1/completions", data=json.dumps(asked), headers=headers, timeout=600)
    reply.raise_for_status()
    about = reply.json()["hearthmesh"]
    return "exact" if about.get("exact") else "coarse", about["integrity"]


def main(model: str) -> bool:
    prompts = [json.loads(line) for line in sys.stdin]
    scenario = f'pool = {{ model = "{model}", {SIZES} }}'
    with tempfile.TemporaryDirectory() as folder, Pool.up(Path(folder), scenario) as pool:
        with ThreadPoolExecutor(8) as users:
            found = Counter(users.map(lambda prompt: outcome(pool, prompt), prompts))
        print(dict(found), "verdicts:", pool.ledger())
    failed = sum(count for (_, integrity), count in found.items() if integrity != "checked")
    return 1000 * failed < len(prompts)


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1]))
