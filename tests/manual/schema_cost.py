"""Prints what a schema costs at the first token and for each later one, on a pool whose model takes next to no time.

The model has SmolLM2's vocabulary, and repeats one cycle of tokens, so that the same answer comes with and without
a schema. HEARTHMESH_PROGRAMS names another release's programs.

    cd tests && python -m manual.schema_cost [coerce]
"""

import json
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

from common import ROOT
from gguf import GGUFReader
from models import small
from pool import Pool

ROUNDS, TOKENS = 9, 400
OPENING, CYCLE = ["Go", '["'], ["the", "Ġriver", "Ġruns", "Ġthrough", "Ġa", "Ġvalley", '",', 'Ġ"']
# It writes no calls, so tools are spelt out in the prompt, and their cost includes its length.
TEMPLATE = (
    "{% for t in tools or [] %}{{ t.function.name }}{% endfor %}{% for m in messages %}{{ m.content }}{% endfor %}"
)
WORDS = {"type": "array", "items": {"type": "string", "maxLength": 80}}


def record(at: int) -> dict[str, Any]:
    kinds = [{"type": "integer", "minimum": at}, {"type": "string", "pattern": f"^[a-z]+{at}$"}, WORDS]
    fields = {f"f{at}_{it}": kinds[it % 3] for it in range(12)}
    return {"type": "object", "properties": fields, "required": list(fields), "additionalProperties": False}


def in_format(schema: dict[str, Any]) -> dict[str, Any]:
    return {"response_format": {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}}


def with_tools(is_strict: bool) -> dict[str, Any]:
    functions = [{"name": f"t{at}", "parameters": record(at), "strict": is_strict} for at in range(40)]
    return {"tools": [{"type": "function", "function": it} for it in functions]}


FORMS = {
    "none": {},
    "a small schema": in_format(WORDS),
    "a schema of 120 fields": in_format({"anyOf": [WORDS, *map(record, range(10))]}),
    "40 tools": with_tools(False),
    "40 strict tools": with_tools(True),
}


def write_model(path: Path) -> Path:
    smol = subprocess.check_output([ROOT / "scripts" / "fetch-models", "smol"], text=True).strip()
    fields = GGUFReader(smol).fields.items()
    vocabulary = {key.rsplit(".", 1)[1]: it.contents() for key, it in fields if key.startswith("tokenizer.ggml.")}
    chain = [vocabulary["tokens"].index(it) for it in [*OPENING, *CYCLE, CYCLE[0]]]
    return small.write(path, vocabulary=vocabulary, template=TEMPLATE, follows=dict(pairwise(chain)), context=16384)


def times_ms(pool: Pool, form: dict[str, Any]) -> tuple[float, float]:
    """That of an answer of one token, and what each further token adds."""
    asked = {"messages": [{"role": "user", "content": "\nGo"}], "temperature": 0} | form
    took = []
    for count in 1, TOKENS + 1:
        began = time.perf_counter()
        reply = pool.gateways[0].call("POST", "/v1/chat/completions", json=asked | {"max_tokens": count})
        took.append(1000 * (time.perf_counter() - began))
        assert reply.ok and reply.json()["usage"]["completion_tokens"] == count, reply.text
    assert "a valley" in json.dumps(reply.json()["choices"])
    return took[0], (took[1] - took[0]) / TOKENS


if __name__ == "__main__":
    more = {"hearthmesh": {"coerce": True}} if "coerce" in sys.argv else {}
    with tempfile.TemporaryDirectory() as folder:
        scenario = small.scenario(write_model(Path(folder, "model.gguf")))
        with Pool.up(Path(folder), scenario) as pool:
            rounds = [[times_ms(pool, it | more) for it in FORMS.values()] for _ in range(ROUNDS)]
    for name, times in zip(FORMS, zip(*rounds, strict=True), strict=True):
        first, later = (median(it) for it in zip(*times, strict=True))
        print(f"{name:24}{first:7.1f} ms for the first token, {later:5.2f} ms for each later one")
