"""Writes a Hugging Face folder of SmolLM2 as a GGUF file in bf16, with llama.cpp's `gguf` package.

    pip install gguf safetensors torch
    python tests/manual/write_llama_gguf.py FOLDER MODEL.gguf

This is not llama.cpp's converter, which users should run. It stands in for it where that cannot be had, and writes
the keys that the converter is known to write for these models. See journal/converter-keys.md.
"""

import json
import sys
from pathlib import Path
from typing import Any

import gguf
from safetensors.torch import load_file


def write_shape(out: gguf.GGUFWriter, config: dict[str, Any]) -> None:
    head_size = config["hidden_size"] // config["num_attention_heads"]
    out.add_block_count(config["num_hidden_layers"])
    out.add_context_length(config["max_position_embeddings"])
    out.add_embedding_length(config["hidden_size"])
    out.add_feed_forward_length(config["intermediate_size"])
    out.add_head_count(config["num_attention_heads"])
    out.add_head_count_kv(config["num_key_value_heads"])
    out.add_rope_freq_base(config["rope_theta"])
    out.add_layer_norm_rms_eps(config["rms_norm_eps"])
    out.add_key_length(head_size)
    out.add_value_length(head_size)
    out.add_rope_dimension_count(head_size)
    out.add_vocab_size(config["vocab_size"])
    out.add_file_type(gguf.LlamaFileType.MOSTLY_BF16)
    out.add_quantization_version(gguf.GGML_QUANT_VERSION)


def write_vocabulary(out: gguf.GGUFWriter, folder: Path) -> None:
    tokenizer = json.loads((folder / "tokenizer.json").read_text())
    settings = json.loads((folder / "tokenizer_config.json").read_text())
    tokens = sorted(tokenizer["model"]["vocab"], key=tokenizer["model"]["vocab"].get)
    special = {it["content"] for it in tokenizer["added_tokens"] if it["special"]}
    out.add_tokenizer_model("gpt2")
    out.add_tokenizer_pre("smollm")
    out.add_token_list(tokens)
    out.add_token_types([gguf.TokenType.CONTROL if it in special else gguf.TokenType.NORMAL for it in tokens])
    gguf.SpecialVocab(folder, load_merges=True).add_to_gguf(out)
    out.add_add_space_prefix(settings["add_prefix_space"])
    out.add_bool("tokenizer.ggml.clean_spaces", settings["clean_up_tokenization_spaces"])


def write_weights(out: gguf.GGUFWriter, folder: Path, config: dict[str, Any]) -> None:
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    head_size = config["hidden_size"] // config["num_attention_heads"]
    for name, tensor in load_file(folder / "model.safetensors").items():
        values = tensor.float().numpy()
        if name.endswith(("q_proj.weight", "k_proj.weight")):
            # GGUF rotates neighbouring values together, and `transformers` the two halves of a head.
            values = values.reshape(-1, 2, head_size // 2, values.shape[1]).swapaxes(1, 2).reshape(values.shape)
        kind = gguf.GGMLQuantizationType.BF16 if values.ndim == 2 else gguf.GGMLQuantizationType.F32
        out.add_tensor(str(names.get_name(name, [".weight"])), gguf.quants.quantize(values, kind), raw_dtype=kind)


def main(folder: Path, path: Path) -> None:
    config, out = json.loads((folder / "config.json").read_text()), gguf.GGUFWriter(path, "llama")
    out.add_type(gguf.GGUFType.MODEL)
    gguf.Metadata.load(model_path=folder).set_gguf_meta_model(out)
    write_shape(out, config)
    write_vocabulary(out, folder)
    write_weights(out, folder, config)
    out.write_header_to_file()
    out.write_kv_data_to_file()
    out.write_tensors_to_file()
    out.close()


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
