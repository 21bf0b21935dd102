"""Small GGUF files of any family, with random weights or ones that say a script."""

import gguf
import numpy as np

CHATML = ("{% for m in messages %}{{ '<|im_start|>' + m.role + '\n' + m.content + '<|im_end|>\n' }}{% endfor %}"
          "{% if add_generation_prompt %}{{ '<|im_start|>assistant\n' }}{% endif %}")
PRINTED = [*range(33, 127), *range(161, 173), *range(174, 256)]
LETTERS = {byte: chr(byte) for byte in PRINTED}
LETTERS |= {byte: chr(256 + at) for at, byte in enumerate(byte for byte in range(256) if byte not in PRINTED)}


def byte_vocabulary(words=(), controls=("<|im_start|>", "<|im_end|>")):
    """Token n is byte n. Then come "he", `words` and `controls`, the last of which ends an answer."""
    tokens = [*(LETTERS[byte] for byte in range(256)), "he", *("".join(map(LETTERS.get, word.encode())) for word in words)]
    return {"model": "gpt2", "pre": "smollm", "merges": ["h e"], "tokens": tokens + list(controls), "add_bos_token": False,
            "token_type": [1] * len(tokens) + [3] * len(controls), "eos_token_id": len(tokens) + len(controls) - 1}


def put(file, key, value):
    kinds = {bool: file.add_bool, int: file.add_uint32, float: file.add_float32, str: file.add_string, list: file.add_array}
    kinds[type(value)](key, value)


def write(path, family="llama", keys={}, vocabulary=None, template=CHATML, layers=2, width=64, heads=4, kv_heads=2,
                head_size=None, hidden=64, context=2048, tied=False, follows=None, sureness=1):
    """`keys` are the family's, unless they begin with a dot.

    With `follows`, a map from token to token, the model all but surely writes each after the other: its logit is `sureness` times `width`."""
    rng, vocabulary = np.random.default_rng(1), vocabulary or byte_vocabulary()
    file, size, count = gguf.GGUFWriter(path, family), head_size or width // heads, len(vocabulary["tokens"])
    usual = {"block_count": layers, "context_length": context, "embedding_length": width, "feed_forward_length": hidden,
             "attention.head_count": heads, "attention.head_count_kv": kv_heads, "attention.layer_norm_rms_epsilon": 1e-5}
    if head_size:
        usual |= {"attention.key_length": size, "attention.value_length": size}
    for key, value in (usual | keys).items():
        put(file, key[1:] if key[0] == "." else f"{family}.{key}", value)
    for key, value in vocabulary.items():
        put(file, f"tokenizer.ggml.{key}", value)
    if template:
        put(file, "tokenizer.chat_template", template)

    def matrix(rows, columns, gain): return rng.normal(0, gain / columns**0.5, (rows, columns)).astype("f4")
    def vector(length): return rng.normal(1, 0 if follows else 0.2, length).astype("f4")

    made = {"token_embd.weight": matrix(count, width, 2.5 if tied else width**0.5), "output_norm.weight": vector(width)}
    if not tied:
        made["output.weight"] = matrix(count, width, 0.01 if follows else 2.5)
    for before, after in (follows or {}).items():
        made["output.weight"][after] += sureness * made["token_embd.weight"][before]
    norms, gain = {"attn_norm": width, "ffn_norm": width}, 0.05 if follows else 1.5
    if family in ("qwen3", "gemma3"):
        norms |= {"attn_q_norm": size, "attn_k_norm": size}
    if family == "gemma3":
        norms |= {"post_attention_norm": width, "post_ffw_norm": width}
    shapes = {"attn_q": (heads * size, width), "attn_k": (kv_heads * size, width), "attn_v": (kv_heads * size, width),
              "attn_output": (width, heads * size), "ffn_gate": (hidden, width), "ffn_up": (hidden, width), "ffn_down": (width, hidden)}
    for layer in range(layers):
        made |= {f"blk.{layer}.{part}.weight": vector(length) for part, length in norms.items()}
        made |= {f"blk.{layer}.{part}.weight": matrix(*shape, gain) for part, shape in shapes.items()}
    for part, values in made.items():
        file.add_tensor(part, values)
    file.write_header_to_file(), file.write_kv_data_to_file(), file.write_tensors_to_file(), file.close()
    return path


def scenario(model):
    """The smallest pool that serves it."""
    sizes = "stages = 2\npipelines = 1\nspares = 0\nverifiers = 1\ngateways = 1\nauditors = 1"
    return f'[pool]\nmodel = "{model}"\n{sizes}\nclasses = {{ exact = 1 }}\n'
