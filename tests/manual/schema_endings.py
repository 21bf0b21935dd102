"""Counts how SmolLM2-135M's answers end under small schemas.

cd tests && python -m manual.schema_endings
"""

import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import Any

from common import ROOT
from models import small
from pool import Pool
from pool.gateway import Gateway

TEXT, WHOLE = {"type": "string"}, {"type": "integer"}
TASKS: list[tuple[str, dict[str, Any]]] = [
    ("Invent a person.", {"name": TEXT, "age": WHOLE}),
    ("Rate the film Jaws out of 10.", {"rating": {"type": "number", "minimum": 0, "maximum": 5}}),
    ("What does an apple cost?", {"item": TEXT, "price": WHOLE}),
    ("Name the capital of Peru.", {"city": TEXT}),
    ("Is 'I love it' positive?", {"sentiment": {"enum": ["positive", "negative"]}, "sure": {"type": "boolean"}}),
    ("List three colours.", {"colours": {"type": "array", "items": TEXT, "maxItems": 3}}),
    ("The shoes are 30% off.", {"discount": {"type": "number", "minimum": 0, "maximum": 1}}),
    ("When did Apollo 11 land?", {"event": TEXT, "date": {"type": "string", "format": "date"}}),
]
SEEDS = 8


def count(pool: Pool, hint: str, more: dict[str, Any]) -> Counter[str]:
    def one(asked: tuple[tuple[str, dict[str, Any]], int]) -> Counter[str]:
        (prompt, fields), seed = asked
        schema = {"type": "object", "properties": fields, "required": list(fields)} | more
        body = {
            "messages": [{"role": "user", "content": prompt + hint}],
            "response_format": {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}},
            "seed": seed,
            "max_tokens": 100,
        }
        reply = Gateway(pool.url, pool.token).call("POST", "/v1/chat/completions", json=body).json()
        if "error" in reply:
            return Counter([reply["error"]["code"]])
        print(ascii(reply["choices"][0]["message"]["content"]), file=sys.stderr)
        return Counter({reply["choices"][0]["finish_reason"]: 1, "tokens": reply["usage"]["completion_tokens"]})

    with ThreadPoolExecutor(8) as users:
        return sum(users.map(one, product(TASKS, range(SEEDS))), Counter())


if __name__ == "__main__":
    model = subprocess.check_output([ROOT / "scripts/fetch-models", "smol"], text=True).strip()
    with tempfile.TemporaryDirectory() as folder, Pool.up(Path(folder), small.scenario(model)) as pool:
        for hint, is_closed in product(["", " Answer in JSON."], [False, True]):
            found = count(pool, hint, {"additionalProperties": False} if is_closed else {})
            print(f"{hint!r}, {'closed' if is_closed else 'open'}: {dict(found)}", flush=True)
