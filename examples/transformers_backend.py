"""Serves stages of a language model with transformers, over the Open Inference Protocol.

    pip install torch transformers accelerate gguf
    python examples/transformers_backend.py volunteer-data/model/stage-3.gguf --dtype bf16 &
    hearthmesh volunteer --join URL --invitation WORD --backend http://127.0.0.1:8000
"""

import argparse
import sys
import threading
import time
from pathlib import Path

import gguf
import torch
import transformers
from torch_backend import DTYPES, server

# A volunteer that crashes never ends its sequences.
IDLE_S = 600


def configure(config, fields):
    """Sets what transformers does not read from a GGUF file."""
    family = fields["general.architecture"]
    keys = {key.removeprefix(f"{family}."): value for key, value in fields.items()}
    config.head_dim = keys.get("attention.key_length", config.hidden_size // config.num_attention_heads)
    rope = {"rope_type": "default", "rope_theta": keys.get("rope.freq_base", 1e4)}
    factor = keys.get("rope.scaling.factor", keys.get("rope.scale_linear"))
    if factor and keys.get("rope.scaling.type") != "none":
        rope |= {"rope_type": "linear", "factor": float(factor)}
    if family == "gemma3":
        first, period = keys["hearthmesh.first_layer"], keys.get("attention.sliding_window_pattern", 6)
        slides = [keys.get("attention.sliding_window") and (first + n + 1) % period for n in range(config.num_hidden_layers)]
        config.layer_types = ["sliding_attention" if it else "full_attention" for it in slides]
        local = {"rope_type": "default", "rope_theta": keys.get("rope.freq_base_swa", 1e4)}
        rope = {"full_attention": rope, "sliding_attention": local}
        is_27b = keys["hearthmesh.model_layers"] == 62
        config.query_pre_attn_scalar = config.hidden_size // config.num_attention_heads if is_27b else config.head_dim
    config.rope_parameters = rope


class Stage:
    """The layers in one stage's file, and a KV cache for each sequence."""

    def __init__(self, path, dtype, device, attention="sdpa", autocast=False):
        folder, file = path.parent, gguf.GGUFReader(path)
        config = transformers.AutoConfig.from_pretrained(folder, gguf_file=path.name)
        # The file has no embedding, and its layers are numbered from 0.
        config.vocab_size = 1
        config.pad_token_id = config.bos_token_id = config.eos_token_id = None
        configure(config, {key: field.contents() for key, field in file.fields.items()})
        self.model = transformers.AutoModel.from_pretrained(
            folder, gguf_file=path.name, config=config, dtype=DTYPES[dtype], attn_implementation=attention
        ).to(device)
        self.model.norm = torch.nn.Identity()
        for tensor in file.tensors:
            if tensor.name == "rope_freqs.weight":  # Llama 3's, which transformers does not read
                self.model.rotary_emb.inv_freq /= torch.tensor(tensor.data, device=device)
        self.sequences, self.lock, self.autocast = {}, threading.Lock(), autocast

    def __call__(self, x, sequence_id, position, sequence_start=False, sequence_end=False):
        with self.lock:
            now = time.monotonic()
            self.sequences = {key: it for key, it in self.sequences.items() if now - it[1] < IDLE_S}
            # Taken out while in use, so that a step that fails leaves no half-written cache.
            cache, _ = self.sequences.pop(sequence_id, (None, None))
            if cache is None or sequence_start:
                # Without a config it keeps rows beyond a layer's window, which rewinding needs.
                cache = transformers.DynamicCache()
            if len(x):
                held = cache.get_seq_length()
                if position > held:
                    raise ValueError(f"sequence {sequence_id} has {held} rows, not {position}")
                cache.crop(position - held)
                x = x.to(self.model.device, self.model.dtype)[None]
                with torch.autocast(x.device.type, torch.float16, self.autocast):
                    x = self.model(inputs_embeds=x, cache=cache, use_cache=True).last_hidden_state[0]
            if not sequence_end:
                self.sequences[sequence_id] = cache, now
            return x


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("stages", type=Path, nargs="+", help="a stage's file, such as model/stage-3.gguf")
    parser.add_argument("--dtype", choices=DTYPES, default="fp32")
    parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    parser.add_argument("--attention", choices=["sdpa", "eager"], default="sdpa")
    # Gives a kernel of mixed precision to try; no gain was measured. Off, since it is coarser than fp32. Turn it on to
    # see which class the self-test gives such a kernel. No journal entry.
    parser.add_argument("--autocast", action="store_true", help="with fp32: only the products are in fp16")
    parser.add_argument("--port", type=int, default=8000)
    args = parser.parse_args()
    transformers.logging.set_verbosity_error()
    how = args.dtype, args.device, args.attention, args.autocast
    # It listens at once, since a volunteer waits far longer for a server that does.
    with server(stages := {}, args.port) as http:
        for file in args.stages:
            if not file.exists():
                print(f"Waiting for the volunteer to download {file}", file=sys.stderr, flush=True)
            while not file.exists():
                time.sleep(0.2)
            stages[file.stem.replace("-", "")] = Stage(file, *how)
        print(f"Serving {args.dtype} on {args.device} at http://127.0.0.1:{http.server_port}", flush=True)
        http.serve_forever()
