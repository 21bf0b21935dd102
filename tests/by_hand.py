"""A pool set up as people would: one command for each node, and volunteers who bring no files."""

import contextlib
import json
import random
import urllib.request
from pathlib import Path

import numpy as np
from common import BINARY, JSON_LENGTH, Process, eventually, hearthmesh, normal

RELAY_PORT = 7400


def own_loopback_address():
    """On which the usual ports are free."""
    return "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))


class Pool(contextlib.ExitStack):
    """The trusted nodes, all on `host`: by default a loopback address of their own."""

    def __init__(self, folder, host=None, relay=False, options=()):
        super().__init__()
        host = host or own_loopback_address()
        self.folder, self.files, self.url = folder, folder / "pool", f"http://{host}:8100"
        hosts = ["--gateways", host, "--auditors", host, "--verifiers", ",".join([host] * 3)]
        hearthmesh("init", self.files, *hosts, *options, *(["--relay", f"{host}:{RELAY_PORT}"] if relay else []))
        self.pool_file = ["--pool", self.files / "pool.toml"]
        self.token = hearthmesh("token", "ada", "--rate", 0, *self.pool_file).stdout.strip()
        for key in (self.files / "keys").iterdir():
            role = key.stem.split("-")[0]
            disk = [] if role == "relay" else ["--data-dir", "data"]
            self.run(key.stem, BINARY, role, *self.pool_file, "--key", key, *disk)
        eventually(lambda: self.get("/v1/status").get("majority"), "the pool is up", 60)

    def run(self, name, *command):
        process = Process(self.folder / name, *command)
        self.callback(process.stop)
        return process

    def invite(self, stage):
        return hearthmesh("invite", "--stage", stage, *self.pool_file).stdout.strip()

    def volunteer(self, name, invitation, *options):
        """With no options it would declare `exact`, and these tests are of coarse classes."""
        join = ["--join", self.url, "--invitation", invitation]
        if not {"--class", "--backend"} & set(options):
            options += ("--class", "q8" if (self.files / "model").is_dir() else "fp32")
        return self.run(name, BINARY, "volunteer", *join, *options)

    def get(self, path):
        """Empty if the gateway does not answer."""
        with contextlib.suppress(OSError), urllib.request.urlopen(self.url + path, timeout=10) as answer:
            return json.load(answer)
        return {}

    def infer(self, x):
        """The output, and the answer's parameters."""
        given = {"name": "x", "datatype": "FP32", "shape": x.shape}
        given["parameters"] = {"binary_data_size": x.nbytes}
        head = json.dumps({"inputs": [given], "parameters": {"binary_data_output": True}}).encode()
        headers = {"Authorization": f"Bearer {self.token}", JSON_LENGTH: len(head)}
        url = self.url + "/v2/models/hearthmesh/infer"
        with urllib.request.urlopen(urllib.request.Request(url, head + x.tobytes(), headers), timeout=60) as answer:
            body, cut = answer.read(), int(answer.headers[JSON_LENGTH])
        return np.frombuffer(body[cut:], "<f4").reshape(x.shape), json.loads(body[:cut])["parameters"]

    def await_audits(self):
        audited = lambda: self.infer(normal(1))[1]["integrity"] == "audited"
        eventually(audited, "answers are audited")

    def reference(self, x):
        return reference(self.files / "model.safetensors", x)


def reference(model_file, x):
    """All eight stages, in double precision."""
    file = Path(model_file).read_bytes()
    start = 8 + int.from_bytes(file[:8], "little")
    header = json.loads(file[8:start])

    def weights(name):
        first, last = header[name]["data_offsets"]
        return np.frombuffer(file[start + first : start + last], "<f4").reshape(header[name]["shape"])

    x = x.astype("f8")
    for stage in range(1, 9):
        gate, up, down = (weights(f"stage{stage}.{part}") for part in ("gate", "up", "down"))
        n = x / np.sqrt((x * x).mean(axis=1, keepdims=True) + 1e-6)
        gated = n @ gate
        x = x + (gated / (1 + np.exp(-gated)) * (n @ up)) @ down
    return x
