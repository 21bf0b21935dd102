"""Renders random chats with each template, here and in `transformers`. Exits 1 if both give a text, and the two differ.

    pip install transformers jinja2 && pip install --no-deps trl      # trl has many models' templates in chat_templates/
    cargo build --release -p hearthmesh-text --example tokenize
    python tests/manual/template_fuzz.py MODEL.gguf CHATS TEMPLATE-FILE...
"""

import collections
import json
import os
import random
import struct
import subprocess
import sys
from pathlib import Path

from transformers.utils.chat_template_utils import _compile_jinja_template

OURS = os.environ.get("TOKENIZE", Path(__file__).resolve().parents[2] / "target/release/examples/tokenize")
PIECES = ["Hi", "a b", " ", "\n", "\n\n", "\r\n", "\t", "\x00", "\x0b", "\x1c", "\x1f", "\x7f", "\x85", "\xa0", "\xad", "\u200b", "\u2028", "\u3000", "\ufeff", "\ue000", "🦙", "e\u0301", "É", "é",
          "ß", "İ", "ΑΣ", "'", '"', "\\", "<&>", "{{ 1 }}", "%s", "<think>", "</think>", "<tool_response>", "</tool_response>", "/no_think", "/think", "1", "{}", '{"a": 1}']
KEYS = ["a", "B", "b", "Z", "_", "É", "é", "à", "ß", "st", "", "1", "10", "a b", "items", "keys", "values", "get", "type", "name", "description", "properties", "required"]
NUMBERS = [0, 1, -1, 2**53 + 1, 2**64 - 1, -(2**63), 0.0, -0.0, 1.0, 0.1, 1e-4, 1e-5, 1e-7, 1e15, 1e16, 1e300, 5e-324, 2**-25]
rng = random.Random(int(os.environ.get("SEED", 0)))


def text():
    return "".join(rng.choices(PIECES, k=rng.choice([0, 1, 1, 2, 3, 6])))


def some(make, most=3):
    return [make() for _ in range(rng.randint(0, most))]


def named(make):
    return dict(some(lambda: (rng.choice(KEYS), make()), 4))


def value(depth=2):
    any_float = lambda: struct.unpack("d", struct.pack("Q", rng.randrange(950 << 52, 1100 << 52)))[0]
    plain = [text, text, any_float, lambda: rng.choice(NUMBERS), lambda: rng.choice([None, True, False])]
    return rng.choice(plain + [lambda: some(lambda: value(depth - 1)), lambda: named(lambda: value(depth - 1))] * (depth > 0))()


def maybe(chance, **makers):
    return {key: make() for key, make in makers.items() if rng.random() < chance}


def schema(depth=2, kind=None):
    kind = kind or rng.choice(["string", "string", "integer", "number", "boolean", "null", ["string", "null"]] + ["array", "object"] * 2 * (depth > 0))
    inner = lambda: schema(depth - 1)
    made = maybe(0.97, type=lambda: kind) | maybe(0.85, description=text)
    made |= maybe(0.12, enum=lambda: some(value), default=value, minimum=lambda: rng.choice(NUMBERS), nullable=lambda: True, title=text, examples=lambda: some(value))
    if depth:
        made |= maybe(0.06, oneOf=lambda: some(inner), anyOf=lambda: some(inner), additionalProperties=lambda: rng.choice([True, False, inner()]))
    if kind == "array":
        made |= maybe(0.7, items=inner)
    if kind == "object":
        made |= maybe(0.9, properties=lambda: named(inner))
        made |= maybe(0.7, required=lambda: [it for it in made.get("properties", []) if rng.random() < 0.5])
    return made


def chat():
    say = lambda role, **more: {"role": role, "content": text()} | more
    messages, has_tools = [say("system")] * rng.randint(0, 1) + [say("user")], rng.random() < 0.7
    for _ in range(rng.randint(0, 2)):
        if has_tools and rng.random() < 0.7:
            calls = [{"id": f"abcdefgh{at}", "type": "function", "function": {"name": "f", "arguments": named(value) if rng.random() < 0.9 else value()}} for at in range(rng.choice([1, 1, 2]))]
            messages += [say("assistant", tool_calls=calls) | maybe(0.5, content=str), *(say("tool", tool_call_id=it["id"]) for it in calls)]
        else:
            messages += [say("assistant") | maybe(0.3, reasoning_content=text), say("user") | maybe(0.1, name=text)]
    tool = lambda: {"type": "function", "function": {"name": rng.choice("fg")} | maybe(0.9, description=text, parameters=lambda: schema(kind="object"))}
    variables = maybe(0.1, enable_thinking=lambda: rng.random() < 0.5, date_string=value, reasoning_effort=value, tools_in_user_message=value)
    return {"messages": messages} | ({"tools": [tool(), *some(tool, 1)]} if has_tools else {}) | variables


def theirs(source, variables):
    try:
        return _compile_jinja_template(source).render(dict(tools=None, documents=None, add_generation_prompt=True, bos_token="<s>", eos_token="</s>") | variables)
    except Exception:
        return None


if __name__ == "__main__":
    model, count, *files = sys.argv[1:]
    total = collections.Counter()
    for file in map(Path, files):
        chats, seen, shown = [chat() for _ in range(int(count))], collections.Counter(), []
        done = subprocess.run([OURS, model, file], input="".join(json.dumps(it) + "\n" for it in chats), text=True, capture_output=True)
        for line, variables in zip(done.stdout.split("\n")[:-1], chats):
            ours, due = json.loads(line)[0], theirs(file.read_bytes().decode(), variables)
            outcome = "same" if ours == due else "only we refuse" if ours is None else "only they refuse" if due is None else "differ"
            seen["both refuse" if ours is due is None else outcome] += 1
            if outcome == "differ":
                start = max(0, len(os.path.commonprefix([ours, due])) - 30)
                shown.append(f"\n  {ours[start:start + 80]!a}\n  {due[start:start + 80]!a}")
        print(file.name, dict(seen), done.stderr.strip()[:200], *shown[:2])
        total += seen
    print(dict(total))
    sys.exit(total["differ"] > 0)
