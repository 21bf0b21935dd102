"""Serves kernels over the Open Inference Protocol, for `volunteer --backend`."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np

JSON_LENGTH = "Inference-Header-Content-Length"


def serve(kernel, weights):
    """Starts a server on a thread of its own, and gives its URL."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self):
            self.answer({"extensions": ["binary_tensor_data"]})

        def do_POST(self):
            body, cut = self.rfile.read(int(self.headers["Content-Length"])), int(self.headers[JSON_LENGTH])
            x = np.frombuffer(body[cut:], "<f4").reshape(-1, len(weights[0]))
            y = kernel(x, *weights).astype("<f4")
            output = {"name": "y", "datatype": "FP32", "parameters": {"binary_data_size": y.nbytes}}
            self.answer({"outputs": [output]}, y.tobytes())

        def answer(self, described, raw=b""):
            head = json.dumps(described).encode()
            self.send_response_only(200)
            self.send_header("Content-Length", len(head) + len(raw))
            self.send_header(JSON_LENGTH, len(head))
            self.end_headers()
            self.wfile.write(head + raw)

    http = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=http.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{http.server_port}"
