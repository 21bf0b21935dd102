"""One volunteer's own compute, for `volunteer --backend`: numpy, an attack, and a diary of what it did.

    backend.py FOLDER PORT GATEWAY TABLE

It is honest, and writes nothing, until `FOLDER/started` holds the time at which the traffic began.
"""

import json
import math
import pickle
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np

import model
from attacks import in_the_backend
from clock import now

JSON_LENGTH = "Inference-Header-Content-Length"


class Backend:
    def __init__(self, folder, table):
        name = table["volunteer"]
        self.table, self.started_file, self.started = table, folder / "started", math.inf
        self.stage = model.load(folder / "model.safetensors", "f4")[int(name[1]) - 1]
        self.attack = getattr(in_the_backend, table["attack"].replace("-", "_"))(table)
        self.diary = (folder / "logs" / f"{name}.diary").open("a", buffering=1)
        self.sights = (folder / "logs" / f"{name}.sights").open("ab", buffering=0) if table.get("spies") else None
        self.lock = threading.Lock()

    def serve(self, x):
        at_s = now()
        if self.started == math.inf and self.started_file.exists():
            self.started = float(self.started_file.read_text() or "inf")
        y = model.forward(self.stage, x)
        if at_s < self.started:
            return y
        is_due = self.table.get("from_s", 0) <= at_s - self.started < self.table.get("until_s", math.inf)
        altered = self.attack(x, y) if is_due else None
        with self.lock:
            print(json.dumps({"Hop": {"at_s": at_s, "beyond": altered is not None}}), file=self.diary)
            if self.sights:
                self.sights.write(pickle.dumps((at_s, self.table["volunteer"], x)))
        return y if altered is None else altered


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        self.answer({"name": "numpy", "extensions": ["binary_tensor_data"]})

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        x = np.frombuffer(body[int(self.headers[JSON_LENGTH]) :], "<f4").reshape(-1, model.WIDTH)
        try:
            raw = self.server.backend.serve(x).astype("<f4").tobytes()
        except ConnectionAbortedError:
            self.close_connection = True
            return
        output = {"name": "y", "datatype": "FP32", "shape": x.shape, "parameters": {"binary_data_size": len(raw)}}
        self.answer({"outputs": [output]}, raw)

    def answer(self, described, raw=b""):
        head = json.dumps(described).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", len(head) + len(raw))
        self.send_header(JSON_LENGTH, len(head))
        self.end_headers()
        self.wfile.write(head + raw)


if __name__ == "__main__":
    folder, port, gateway, table = sys.argv[1:]
    ThreadingHTTPServer.request_queue_size = 1024
    server = ThreadingHTTPServer(("127.0.0.1", int(port)), Handler)
    server.backend = Backend(Path(folder), json.loads(table) | {"gateway": gateway})
    print("listening", flush=True)
    server.serve_forever()
