"""Prints a pool's prompts for odd chats, one a line, so that two builds can be compared. With a template, also where Jinja differs.

    pip install jinja2
    cd tests && python -m manual.same_prompts smol|gemma|TEMPLATE-FILE
"""

import copy
import json
import random
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from common import ROOT
from jinja2.sandbox import ImmutableSandboxedEnvironment
from models import small
from pool import Pool

TEXTS = ["Hi", "", " a \n", "\x00", "\x1ca\x1f", "\x85a\xa0", "\ufeff\u2028", "🦙e\u0301", "<|im_end|>", "<bos><eos>", "<&'>", "\\u003c", '\\"', "{{ 1 }}", "\x7f\r\n"]
rng = random.Random(1)
FLOATS = [struct.unpack("d", struct.pack("Q", rng.randrange(1010 << 52, 1070 << 52)))[0] for _ in range(8)]
VALUES = TEXTS + [FLOATS, 1.0, -0.0, 1e-7, 1e16, 1e300, 2**53 + 1, 2**64 - 1, -(2**63), 2**64 + 1, 10**24 + 1, None, True, [], {}, {"z": 1, "a": [{"y": None, "b": 2}]}]


def chats():
    for text in TEXTS:
        yield {"messages": [{"role": "system", "content": text}, {"role": "user", "content": text}]}
    for value in VALUES:
        tool = {"type": "function", "function": {"name": "f", "description": "d", "parameters": {"type": "object", "properties": {"z": {"type": "string", "description": "z"}, "a": {"type": "string", "description": "a"}}}}}
        call = {"id": "abcdefghi", "type": "function", "function": {"name": "f", "arguments": json.dumps({"z": value, "a": 1})}}
        turns = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "", "tool_calls": [call]}, {"role": "tool", "content": "ok", "tool_call_id": "abcdefghi"}]
        yield {"messages": turns, "tools": [tool]}


def as_jinja(source, chat):
    jinja, chat = ImmutableSandboxedEnvironment(trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"]), copy.deepcopy(chat)
    jinja.filters["tojson"] = lambda it, **how: json.dumps(it, **{"ensure_ascii": False} | how)
    for call in (call for it in chat["messages"] for call in it.get("tool_calls", [])):
        call["function"]["arguments"] = json.loads(call["function"]["arguments"])
    usual = dict(tools=None, add_generation_prompt=True, bos_token="", eos_token="<|im_end|>", strftime_now=lambda it: time.strftime(it, time.gmtime()))
    return jinja.from_string(source).render(usual | chat)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        source = Path(sys.argv[1]).is_file() and Path(sys.argv[1]).read_text()
        file = small.write(Path(folder) / "model.gguf", template=source, context=8192) if source else subprocess.check_output([ROOT / "scripts/fetch-models", sys.argv[1]], text=True).strip()
        spelt = [bytes([it]) for it in range(256)] + [b"he", b"<|im_start|>", b"<|im_end|>"]
        with Pool.up(Path(folder), small.scenario(file)) as pool:
            for at, chat in enumerate(chats()):
                got = pool.gateways[0].call("POST", "/v1/chat/completions", json=chat | dict(max_tokens=1, return_token_ids=True)).json()
                print(at, got.get("prompt_token_ids") or got["error"]["message"], flush=True)
                if source and "error" not in got:
                    ours, due = b"".join(spelt[it] for it in got["prompt_token_ids"]).decode(), as_jinja(source, chat)
                    if ours != due:
                        start = max(0, next((at for at, (one, other) in enumerate(zip(ours, due)) if one != other), len(due)) - 20)
                        print(f"chat {at}: {ours[start:start + 60]!a}, and Jinja has {due[start:start + 60]!a}", file=sys.stderr)
