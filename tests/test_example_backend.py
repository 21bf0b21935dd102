"""A volunteer waits for its backend, and examples/transformers_backend.py computes what a file's keys say."""

import json
import socket
import sys
from collections.abc import Iterator

import pytest
from backend import Backend
from common import BINARY, ROOT, Process, hearthmesh
from models import small
from test_language_files import HOSTS

GEMMA = {"family": "gemma3", "tied": True, "head_size": 256, "layers": 12}
WINDOW, SCALED = {"attention.sliding_window": 24, "rope.freq_base": 1e6}, {"rope.scaling.type": "linear", "rope.scaling.factor": 8.0}
MODELS = {
    "Gemma 3 4B": GEMMA | {"keys": WINDOW | SCALED},
    "Gemma 3 27B": GEMMA | {"keys": WINDOW | SCALED, "layers": 62, "head_size": 128, "width": 672},
    "other windows": GEMMA | {"keys": WINDOW | {"attention.sliding_window_pattern": 2, "rope.freq_base_swa": 500.0}},
    "a stretched Llama": {"keys": {"rope.scale_linear": 4.0}},
}
SLIDES, FULL = "sliding_attention", "full_attention"
USUAL, BY_8 = {"rope_type": "default", "rope_theta": 1e4}, {"rope_type": "linear", "rope_theta": 1e6, "factor": 8.0}
# What `transformers` has to be told of their second stages. The first two are as in Google's published configurations.
CONFIGS = {
    "Gemma 3 4B": dict(head_dim=256, query_pre_attn_scalar=256, rope_parameters={FULL: BY_8, SLIDES: USUAL}),
    "Gemma 3 27B": dict(head_dim=128, query_pre_attn_scalar=168, rope_parameters={FULL: BY_8, SLIDES: USUAL}),
    "other windows": dict(layer_types=[SLIDES, FULL] * 2, rope_parameters={FULL: USUAL | {"rope_theta": 1e6}, SLIDES: USUAL | {"rope_theta": 500}}),
    "a stretched Llama": dict(head_dim=16, rope_parameters=USUAL | {"rope_type": "linear", "factor": 4.0}),
}
CONFIGS["Gemma 3 4B"]["layer_types"] = [SLIDES, FULL, SLIDES, SLIDES]
# Runs the example without PyTorch. In place of `transformers` is one that reads only a file's sizes, and prints what it is to build.
WITHOUT_TORCH = """
import json, runpy, sys, types, unittest.mock, gguf
def read(folder, gguf_file):
    fields = gguf.GGUFReader(folder / gguf_file).fields
    size = lambda key: fields[fields["general.architecture"].contents() + "." + key].contents()
    return types.SimpleNamespace(hidden_size=size("embedding_length"), num_attention_heads=size("attention.head_count"), num_hidden_layers=size("block_count"))
def build(folder, config, **_):
    print("Config:", json.dumps(vars(config)), flush=True)
    return fake
fake = unittest.mock.MagicMock(**{"AutoConfig.from_pretrained": read, "AutoModel.from_pretrained": build, "nn.Module": object})
sys.modules |= dict.fromkeys(["torch", "torch.nn", "torch.nn.functional", "safetensors", "safetensors.torch", "transformers"], fake)
sys.path.append(sys.argv.pop(1))
runpy.run_module("transformers_backend", run_name="__main__")
"""


def split(folder, **model):
    stages = max(2, model.get("layers", 2) // 4)
    hearthmesh("init", folder / "pool", "--model", small.write(folder / "model.gguf", **model), "--stages", stages, *HOSTS)


@pytest.fixture
def port() -> Iterator[int]:
    """One at which nothing listens, and which the system gives to nobody else."""
    with socket.socket() as held:
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        yield held.getsockname()[1]


def self_test(folder, port, **model):
    """Starts one of a backend that is not at its port yet."""
    split(folder, **model)
    words = ["--model", folder / "pool/model", "--stage", 2, "--backend", f"http://127.0.0.1:{port}", "--test-rows", 400]
    return Process(folder, BINARY, "self-test", *map(str, words))


def test_the_self_test_waits_for_a_backend_that_starts_after_it(tmp_path, port):
    test = self_test(tmp_path, port)
    try:
        test.says("Waiting for the server")
        with Backend(lambda x, **_: x, port):
            test.says("would be flagged|cannot serve stage")
    finally:
        test.stop()


@pytest.mark.parametrize("name", MODELS)
def test_the_example_waits_for_its_file_and_tells_transformers_what_the_keys_say(tmp_path, name):
    example = Process(tmp_path, sys.executable, "-B", "-c", WITHOUT_TORCH, ROOT / "examples", "stage-2.gguf", "--port", 0)
    try:
        example.says("Waiting for the volunteer")
        split(tmp_path, **MODELS[name])
        hearthmesh("export", "--model", tmp_path / "pool/model", "--stage", 2)
        (tmp_path / "pool/model/stage-2.gguf").rename(tmp_path / "stage-2.gguf")
        config = json.loads(example.says("Config: (.*)\n"))
        assert config | CONFIGS[name] == config
        example.says("Serving")
    finally:
        example.stop()


@pytest.mark.parametrize("name", MODELS)
def test_the_example_suits(tmp_path, port, name):
    pytest.importorskip("transformers", reason="pip install torch transformers accelerate")
    test = self_test(tmp_path, port, **MODELS[name])
    example = Process(tmp_path, sys.executable, ROOT / "examples/transformers_backend.py", "pool/model/stage-2.gguf", "--port", str(port), log=tmp_path / "example.log")
    try:
        test.says("This machine's class is", 600)
    finally:
        test.stop(), example.stop()
