"""Cuts layers out of a GGUF file, with what llama.cpp needs to load them as a model.

    python slice.py MODEL.gguf FIRST END OUT.gguf
"""

import sys

import gguf
import numpy as np

source, first, end = gguf.GGUFReader(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
family = source.fields["general.architecture"].contents()
out = gguf.GGUFWriter(sys.argv[4], family)
for key, field in source.fields.items():
    if key.startswith(f"{family}.") and not key.endswith(("block_count", "vocab_size")):
        out.add_key_value(key, field.contents(), field.types[0])
out.add_block_count(end - first)
out.add_vocab_size(1)
out.add_tokenizer_model("none")
if family == "gemma3":
    out.add_sliding_window_pattern([layer % 6 != 5 for layer in range(first, end)])
width = source.fields[f"{family}.embedding_length"].contents()
out.add_tensor("token_embd.weight", np.zeros((1, width), "f4"))
out.add_tensor("output_norm.weight", np.ones(width, "f4"))
for tensor in source.tensors:
    kind, *rest = tensor.name.split(".", 2)
    if kind == "blk" and first <= int(rest[0]) < end:
        out.add_tensor(f"blk.{int(rest[0]) - first}.{rest[1]}", tensor.data, raw_dtype=tensor.tensor_type)
out.write_header_to_file(), out.write_kv_data_to_file(), out.write_tensors_to_file()
