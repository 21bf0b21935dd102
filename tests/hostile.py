"""What attacks through `volunteer --backend` share: a server, a stage in numpy, and a reader of the ledger."""

import contextlib
import http.client
import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import gguf
import numpy as np
import requests
from common import JSON_LENGTH, eventually

# Promise 2's.
REQUESTS_MAX, SHARE = 2000, 0.05


class Llama:
    """A stage of the tiny model, written from the architecture alone. It takes a whole session's rows."""

    def __init__(self, pool, stage):
        file = gguf.GGUFReader(pool.files / f"model/stage-{stage}.gguf")
        self.field = {key.removeprefix("llama."): it.contents() for key, it in file.fields.items()}
        self.weights = {it.name: np.array(gguf.dequantize(it.data, it.tensor_type)).T for it in file.tensors}

    def __call__(self, x):
        rows, size = len(x), self.field["rope.dimension_count"]
        angles = np.arange(rows)[:, None] * self.field["rope.freq_base"] ** (-np.arange(0, size, 2) / size)
        turns, mask = np.exp(1j * angles).astype("c8"), np.triu(np.full((rows, rows), -np.inf, "f4"), 1)
        heads = lambda x: x.reshape(rows, -1, size).transpose(1, 0, 2)
        rotated = lambda x: (heads(x).view("c8") * turns).view("f4")
        epsilon = self.field["attention.layer_norm_rms_epsilon"]
        normal = lambda x: x / np.sqrt((x * x).sum(axis=1, keepdims=True) / x.shape[1] + epsilon)
        for layer in range(self.field["block_count"]):
            w = lambda name: self.weights[f"blk.{layer}.{name}.weight"]
            n = normal(x) * w("attn_norm")
            # All heads share one key and one value.
            scores = rotated(n @ w("attn_q")) @ rotated(n @ w("attn_k"))[0].T / size**0.5 + mask
            odds = np.exp(scores - scores.max(axis=2, keepdims=True))
            mixed = odds / odds.sum(axis=2, keepdims=True) @ (n @ w("attn_v"))
            x = x + mixed.transpose(1, 0, 2).reshape(rows, -1) @ w("attn_output")
            n = normal(x) * w("ffn_norm")
            gate = n @ w("ffn_gate")
            x = x + (gate * (1 + np.tanh(gate / 2)) / 2 * (n @ w("ffn_up"))) @ w("ffn_down")
        return x


def embeddings(pool):
    [table] = [it for it in gguf.GGUFReader(pool.files / "model/ends.gguf").tensors if it.name == "token_embd.weight"]
    return np.array(gguf.dequantize(table.data, table.tensor_type))


def usual_errors(pool, stage):
    """For each class, the error of each channel of that stage's output. The manifest has them in `bf16`."""
    written = json.loads((pool.files / "model/manifest.json").read_text())["calibration"][stage - 1]["usual_error"]
    return {name: (np.frombuffer(bytes.fromhex(it), "<u2").astype("u4") << 16).view("f4") for name, it in written.items()}


def distance(x, reference, units=1):
    """Of each row, as docs/audits.md defines it for `near`."""
    return np.linalg.norm((x - reference) / units, axis=1) / np.linalg.norm(reference / units, axis=1)


def serve(pool, compute):
    """Gives the URL of a backend that answers with `compute(rows, notes)`.

    That gets all of a session's rows so far, and a dict that lasts as long as the session. To decline, it gives None.
    """
    sessions = {}

    def step(x, sequence_id=None, position=0, sequence_end=False, **_):
        held, notes = sessions.pop(sequence_id, (x[:0], {}))
        if not len(x):
            return x
        rows = np.concatenate([held[:position], x])
        y = compute(rows, notes) if position <= len(held) else None
        if y is None:
            return None
        if sequence_id is not None and not sequence_end:
            sessions[sequence_id] = rows, notes
        return y[position:].astype("<f4")

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True
        wbufsize = -1

        def do_GET(self):
            self.answer(200, {"extensions": ["binary_tensor_data"]})

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            cut = int(self.headers.get(JSON_LENGTH, len(body)))
            asked = json.loads(body[:cut])
            x = np.frombuffer(body[cut:], "<f4").reshape(asked["inputs"][0]["shape"])
            if (y := step(x, **asked.get("parameters", {}))) is None:
                return self.answer(400, {"error": "declined"})
            output = {"name": "y", "datatype": "FP32", "shape": y.shape, "parameters": {"binary_data_size": y.nbytes}}
            self.answer(200, {"outputs": [output]}, y.tobytes())

        def answer(self, status, described, raw=b""):
            head = json.dumps(described).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", len(head) + len(raw))
            self.send_header(JSON_LENGTH, len(head))
            self.end_headers()
            self.wfile.write(head + raw)

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

        def handle_error(self, request, address):
            if not isinstance(sys.exc_info()[1], ConnectionError):
                super().handle_error(request, address)

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
    pool.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


def join(pool, members):
    """Starts a volunteer for each (stage, class, what its backend computes or None), and gives their names."""
    volunteers = []
    for number, (stage, declared, compute) in enumerate(members):
        options = ["--backend", serve(pool, compute)] if compute else []
        options += ["--class", declared, "--skip-self-test", "--threads", "1"]
        volunteers.append(pool.volunteer(f"volunteer-{number}", pool.invite(stage), *options))
    names = [volunteer.says(r"Joined as (s\d+-\d+)", within_s=300) for volunteer in volunteers]
    is_linked = lambda name: pool.get(f"/v1/volunteers/{name}").get("uptime_s") is not None
    eventually(lambda: all(map(is_linked, names)) and pool.get("/v1/status").get("auditing"), "all serve", 60)
    return names


def begin(pool, prompt, tokens, token=None):
    """Asks for a stream, and gives its connection unread."""
    asked = {"model": "hearthmesh", "prompt": prompt, "max_tokens": tokens, "ignore_eos": True, "stream": True}
    headers = {"Authorization": f"Bearer {token or pool.token}", "Content-Type": "application/json"}
    connection = http.client.HTTPConnection(pool.url.removeprefix("http://"), timeout=120)
    connection.request("POST", "/v1/completions", json.dumps(asked).encode(), headers)
    return connection


def complete(pool, prompt, tokens=2):
    """What the last chunk of a stream says of it, or None if it fails. No quarantine holds such a stream back."""
    with contextlib.closing(begin(pool, prompt, tokens)) as connection:
        chunks = [json.loads(line[5:]) for line in connection.getresponse() if line.startswith(b"data: {")]
    return chunks[-1].get("hearthmesh") if chunks else None


def status(pool, answer):
    headers = {"Authorization": f"Bearer {pool.token}"}
    return requests.get(f"{pool.url}/v1/receipts/{answer['receipt']}", headers=headers, timeout=60).json()["status"]


def verdicts(pool):
    """Each volunteer's latest."""
    read = eventually(lambda: pool.get("/v1/verdicts"), "the ledger answers")
    return {it["volunteer"]: it["kind"] for it in read["verdicts"]}


def blamed(pool):
    return {name for name, kind in verdicts(pool).items() if kind == "flagged"}
