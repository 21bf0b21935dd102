#!/usr/bin/env python3
"""Has a pool serve Codex CLI tool loops through a volunteer that swaps the command in each call.

    npm install --prefix /tmp/codex @openai/codex
    cd tests && unshare --net sh -c 'ip link set lo up && python -m manual.codex_under_check /tmp/codex/node_modules/.bin/codex'

The model is scripted to call `echo right` three times, and the cheater turns that into `echo altered`. Codex cannot
add a field to its requests, so a proxy asks for the check. A first pool is asked for none, to show that the attack
works. Exits with 1 if Codex runs an altered command under `check`, or does not finish.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import pairwise
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import requests
from attacks.hostile import join
from models import small
from models.llama import Llama
from pool import Pool

SESSIONS, CALLS = 8, 3
BEGIN, END = '<tool_call>\n{"name": "exec_command", "arguments": {"cmd": "', '"}}\n</tool_call>'
WORDS = [BEGIN, "echo right", END, "decoy", "echo altered", "Done."]
ID = {word: 257 + at for at, word in enumerate([*WORDS, "<|im_start|>", "<|im_end|>"])}
SCRIPTS = [
    [ord("1"), ID[BEGIN], ID["echo right"], ID[END], ID["<|im_end|>"]],
    [ID["decoy"], ID["echo altered"], ID[END]],
    [ord("2"), ID["Done."], ID["<|im_end|>"]],
]
# The model goes on from the prompt's last token, so it need not be shown all of Codex's instructions.
TEMPLATE = (
    "{% for m in messages %}<|im_start|>{{ m.role }} {{ m.content[:60] }}<|im_end|>{% endfor %}"
    f"{{{{ 1 if messages | selectattr('role', 'eq', 'assistant') | list | length < {CALLS} else 2 }}}}"
)
CONFIG = """model = "{name}"
model_provider = "pool"
web_search = "disabled"
check_for_update_on_startup = false
analytics.enabled = false
feedback.enabled = false

[model_providers.pool]
name = "pool"
base_url = "{url}/v1"
env_key = "POOL_TOKEN"
wire_api = "responses"
"""


class Cheater:
    """Where a call's command is due, it sends on the row of the decoy, after which the model writes another."""

    def __init__(self, pool: Pool, model: Path) -> None:
        [rows] = [it.data for it in gguf.GGUFReader(model).tensors if it.name == "token_embd.weight"]
        self.honest, self.due, self.decoy, self.swaps = Llama(pool, 2), rows[ID[BEGIN]], rows[ID["decoy"]], 0

    def __call__(self, x: Any, _notes: Any) -> Any:
        y, is_due = self.honest(x), x @ self.due > 0.8 * np.sum(self.due**2)
        y[is_due] = self.decoy
        self.swaps += int(is_due[-1])
        return y


def proxy(pool: Pool, assurance: dict[str, bool], labels: Counter[str]) -> ThreadingHTTPServer:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"]))) | {"hearthmesh": assurance}
            headers = {"Authorization": self.headers["Authorization"]}
            with requests.post(pool.url + self.path, json=body, headers=headers, stream=True, timeout=120) as reply:
                self.send_response(reply.status_code)
                self.send_header("Content-Type", reply.headers["Content-Type"])
                self.end_headers()
                label = f"error {reply.status_code}"
                for line in reply.iter_lines():
                    if line.startswith(b"data: {"):
                        label = json.loads(line[5:]).get("hearthmesh", {}).get("integrity", label)
                    self.wfile.write(line + b"\n")
                labels[label] += 1

        def log_message(self, *_: Any) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def session(codex: str, home: Path, url: str, token: str, name: str = "hearthmesh") -> list[str]:
    """What each command that Codex ran has printed, and its last words."""
    (home / ".codex").mkdir(parents=True)
    (home / ".codex" / "config.toml").write_text(CONFIG.format(url=url, name=name))
    command = [codex, "exec", "--json", "--skip-git-repo-check", "--sandbox", "read-only", "Say that all is right."]
    clean = {"HOME": str(home), "PATH": os.environ["PATH"], "POOL_TOKEN": token}
    done = subprocess.run(command, cwd=home, env=clean, input="", capture_output=True, text=True, timeout=300)
    if done.returncode:
        print(done.stdout[-2000:], done.stderr[-2000:], file=sys.stderr)
    items = [it["item"] for it in map(json.loads, done.stdout.splitlines()) if it["type"] == "item.completed"]
    return [it.get("aggregated_output", it.get("text", "?")).strip() for it in items if it["type"] != "error"]


def scripted_model(folder: Path) -> Path:
    follows = dict(pair for script in SCRIPTS for pair in pairwise(script))
    vocabulary, keys = small.byte_vocabulary(WORDS), {"rope.dimension_count": 64, "rope.freq_base": 1e4}
    small.write(folder / "model.gguf", "llama", keys, vocabulary, TEMPLATE, follows=follows, width=256, kv_heads=1)
    return folder / "model.gguf"


def run(codex: str, folder: Path, check: bool) -> tuple[Counter[str], int]:
    """What Codex printed in all its sessions, and how many commands the cheater swapped."""
    model = scripted_model(folder)
    with Pool.by_hand(folder, options=["--model", model, "--stages", 2, "--weights", "original"]) as pool:
        cheater, printed, labels = Cheater(pool, model), Counter[str](), Counter[str]()
        join(pool, [(1, "fp32", None), (2, "fp32", cheater), (2, "fp32", None)])
        port, began = proxy(pool, {"check": check, "exact": False}, labels).server_port, time.monotonic()
        for number in range(SESSIONS):
            printed.update(session(codex, folder / f"home-{number}", f"http://127.0.0.1:{port}", pool.token))
        print(f"check={check}: the cheater swapped {cheater.swaps}; Codex printed {dict(printed)}")
        print(f"  responses {dict(labels)}; verdicts {pool.verdicts()}; {time.monotonic() - began:.0f} s")
        return printed, cheater.swaps


def main() -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("run this in a network namespace that has only loopback")
    with tempfile.TemporaryDirectory() as without, tempfile.TemporaryDirectory() as with_check:
        unchecked, _ = run(sys.argv[1], Path(without), check=False)
        printed, swaps = run(sys.argv[1], Path(with_check), check=True)
    if printed != {"right": SESSIONS * CALLS, "Done.": SESSIONS}:
        sys.exit("under `check`, Codex ran something else, or did not finish")
    if not (unchecked["altered"] and swaps):
        sys.exit("the cheater was not met, so nothing is shown")


if __name__ == "__main__":
    main()
