"""Serves the stand-in's stages with PyTorch, over the Open Inference Protocol.

    pip install torch safetensors numpy
    python examples/torch_backend.py model.safetensors --dtype bf16
    hearthmesh volunteer --join URL --invitation WORD --backend http://127.0.0.1:8000
"""

import argparse
import json
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import torch
import torch.nn.functional as F
from safetensors.torch import load_file

DTYPES = {"fp32": torch.float32, "fp16": torch.float16, "bf16": torch.bfloat16}
JSON_LENGTH = "Inference-Header-Content-Length"

# Left on, these let a GPU keep partial sums in 16 bits, which is another, noisier class.
torch.backends.cuda.matmul.allow_fp16_reduced_precision_reduction = False
torch.backends.cuda.matmul.allow_bf16_reduced_precision_reduction = False


class Stage(torch.nn.Module):
    def __init__(self, weights, name):
        super().__init__()
        for part in ("gate", "up", "down"):
            self.register_buffer(part, weights[f"{name}.{part}"])

    def forward(self, x):
        x = x.to(self.gate)
        n = F.rms_norm(x.float(), x.shape[-1:], eps=1e-6).to(x)
        return x + (F.silu(n @ self.gate) * (n @ self.up)) @ self.down


def load(path, dtype):
    """Every stage by name, on a GPU if there is one."""
    weights, device = load_file(path), "cuda" if torch.cuda.is_available() else "cpu"
    names = {key.split(".")[0] for key in weights}
    return {name: Stage(weights, name).to(device, DTYPES[dtype]) for name in names}


def server(stages, port):
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self):
            self.answer(200, {"name": "torch", "extensions": ["binary_tensor_data"]})

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            stage = stages.get(self.path.removeprefix("/v2/models/").removesuffix("/infer"))
            if stage is None:
                return self.answer(404, {"error": f"the models are {sorted(stages)}"})
            cut = int(self.headers.get(JSON_LENGTH, len(body)))
            request, raw = json.loads(body[:cut]), body[cut:]
            [given], parameters = request["inputs"], request.get("parameters", {})
            x = np.frombuffer(raw, "<f4") if raw else np.array(given["data"], "<f4")
            try:
                with torch.inference_mode():
                    y = stage(torch.tensor(x).reshape(given["shape"]), **parameters).float().cpu().numpy()
            except (ValueError, torch.OutOfMemoryError) as error:
                return self.answer(400, {"error": str(error)})
            output = {"name": "y", "datatype": "FP32", "shape": y.shape}
            if raw:
                output["parameters"] = {"binary_data_size": y.nbytes}
            else:
                output["data"] = y.ravel().tolist()
            self.answer(200, {"outputs": [output]}, y.tobytes() if raw else b"")

        def answer(self, status, described, raw=b""):
            head = json.dumps(described).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", len(head) + len(raw))
            self.send_header(JSON_LENGTH, len(head))
            self.end_headers()
            self.wfile.write(head + raw)

    class Server(ThreadingHTTPServer):
        request_queue_size = 128  # the steps of a batch come all at once

    return Server(("127.0.0.1", port), Handler)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("model", help="the pool's model.safetensors")
    parser.add_argument("--dtype", choices=DTYPES, default="fp32")
    parser.add_argument("--port", type=int, default=8000)
    args = parser.parse_args()
    stages = load(args.model, args.dtype)
    with server(stages, args.port) as http:
        device = stages["stage1"].gate.device
        print(f"Serving {args.dtype} on {device} at http://127.0.0.1:{http.server_port}", flush=True)
        http.serve_forever()
