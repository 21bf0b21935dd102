#!/usr/bin/env python3
"""Adds to the folder `families`: small random models with the keys of their published configurations, what
`transformers` gives for each in f32, and the file that llama.cpp's converter makes of each.

Usage: make_later_families.py LLAMA_CPP_SOURCE [NAME...]. It needs `torch` and `transformers`."""

import importlib
import json
import shutil
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import torch
import transformers
from make_families import BLANKS, HERE, LEAD, QWEN, SIGNS, SUFFIX, TEXT, TOKENS, of_bytes, of_pieces, trained
from safetensors.torch import load_file, save_file
from tokenizers import decoders, normalizers, pre_tokenizers, processors

LLAMA_3 = "|".join([SUFFIX, LEAD + r"\p{L}+", r"\p{N}{1,3}", SIGNS + r"[\r\n]*", BLANKS])
QWEN_3_5 = "|".join([SUFFIX, LEAD + r"[\p{L}\p{M}]+", r"\p{N}", r" ?[^\s\p{L}\p{M}\p{N}]+[\r\n]*", BLANKS])
USUAL: dict[str, Any] = {
    **{"vocab_size": TOKENS, "hidden_size": 32, "intermediate_size": 32, "head_dim": 16, "num_hidden_layers": 2},
    **{"num_attention_heads": 4, "num_key_value_heads": 2, "max_position_embeddings": 1024},
    **{"tie_word_embeddings": True, "bos_token_id": 0, "eos_token_id": 0, "pad_token_id": 0},
}
CHATS = "{% for it in messages %}{{ it.role }}: {{ it.content }}</s>{% endfor %}assistant:"


@dataclass
class Family:
    model: Any
    tokenizer: Any
    # llama.cpp's name for how it splits text. With None, no GGUF file is made.
    splitter: str | None
    # What published configurations have, and `transformers` does not write.
    keys: dict[str, Any] = field(default_factory=dict)
    # The mean of the stored gains.
    gain: float = 1
    # Changes the saved tensors, and the model alike.
    edit: Callable[[Any, dict[str, Any]], None] = lambda _model, _tensors: None


def causal(config: Any) -> Any:
    return transformers.AutoModelForCausalLM.from_config(config)


def smollm3() -> Family:
    config = transformers.SmolLM3Config(**USUAL | {"num_hidden_layers": 4}, rope_theta=5e3, max_window_layers=28)
    return Family(causal(config), of_bytes(LLAMA_3, ["</s>"]), "smaug-bpe", {"pretraining_tp": 2})


def qwen3_5(has_experts: bool) -> Family:
    rope = {"rope_theta": 1e3, "partial_rotary_factor": 0.25, "mrope_interleaved": True, "mrope_section": [2, 1, 1]}
    text = USUAL | {"num_hidden_layers": 4, "head_dim": 32, "num_attention_heads": 2, "num_key_value_heads": 1}
    text |= {"linear_key_head_dim": 32, "linear_value_head_dim": 32, "linear_num_key_heads": 2}
    text |= {"linear_num_value_heads": 4, "rope_parameters": rope | {"rope_type": "default"}}
    eyes = {"depth": 1, "hidden_size": 8, "intermediate_size": 8, "num_heads": 1, "patch_size": 2}
    eyes |= {"out_hidden_size": 32, "num_position_embeddings": 4}
    keys = {"attn_output_gate": True, "full_attention_interval": 4, "mamba_ssm_dtype": "float32"}
    keys |= {"mlp_only_layers": [], "mtp_num_hidden_layers": 1, "mtp_use_dedicated_embeddings": False}
    name = "Qwen3_5Moe" if has_experts else "Qwen3_5"
    if has_experts:
        del text["intermediate_size"]
        text |= {"num_experts": 4, "num_experts_per_tok": 2}
        text |= {"moe_intermediate_size": 32, "shared_expert_intermediate_size": 32}

    def add_drafting_layer(model: Any, tensors: dict[str, Any]) -> None:
        # Some are published with one tensor for all experts, and some with one for each.
        for stem in [f"model.language_model.layers.{layer}.mlp.experts." for layer in (0, 1) if has_experts]:
            for old in [it for it in tensors if it.startswith(stem)]:
                del tensors[old]
            tensors |= {stem + it: model.get_parameter(stem + it).bfloat16() for it in ["gate_up_proj", "down_proj"]}
        last = "model.language_model.layers.3."
        tensors |= {it.replace(last, "mtp.layers.0."): tensors[it].clone() for it in tensors if it.startswith(last)}
        tensors["mtp.fc.weight"] = torch.zeros(32, 64).bfloat16()
        for norm in ["norm", "pre_fc_norm_embedding", "pre_fc_norm_hidden"]:
            tensors[f"mtp.{norm}.weight"] = torch.zeros(32).bfloat16()

    config = getattr(transformers, f"{name}Config")(text_config=text, vision_config=eyes, tie_word_embeddings=True)
    model = getattr(transformers, f"{name}ForConditionalGeneration")(config)
    tokenizer = of_bytes(QWEN_3_5, ["</s>", "<|endoftext|>"])
    tokenizer.model.ignore_merges, tokenizer.normalizer = False, normalizers.NFC()
    return Family(model, tokenizer, "qwen35", keys | {"output_gate_type": "swish"}, 0, add_drafting_layer)


def of_gemma() -> Any:
    tokenizer = of_pieces()
    tokenizer.normalizer = normalizers.Replace(" ", "▁")
    tokenizer.pre_tokenizer = pre_tokenizers.Split(" ", "merged_with_previous")
    tokenizer.post_processor = processors.TemplateProcessing(single="<s> $A", special_tokens=[("<s>", 1)])
    tokenizer.decoder = decoders.Sequence([decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse()])
    return tokenizer


def gemma3() -> Family:
    text = USUAL | {"num_hidden_layers": 3, "sliding_window": 9, "sliding_window_pattern": 3}
    text |= {"query_pre_attn_scalar": 24, "rope_scaling": {"rope_type": "linear", "factor": 8.0}}
    text |= {"rope_local_base_freq": 500.0}
    eyes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
    eyes |= {"patch_size": 2, "image_size": 4}
    config = transformers.Gemma3Config(text_config=text, vision_config=eyes, mm_tokens_per_image=4)
    return Family(transformers.Gemma3ForConditionalGeneration(config), of_gemma(), None, gain=0)


def gemma4(has_experts: bool) -> Family:
    """The dense one is of the kind that has no towers for pictures and sound."""
    text = USUAL | {"num_hidden_layers": 4, "layer_types": ["sliding_attention", "full_attention"] * 2}
    text |= {"sliding_window": 9, "attention_k_eq_v": True, "num_kv_shared_layers": 0}
    text |= {"final_logit_softcapping": 3.0, "use_bidirectional_attention": "vision"}
    keys = {"global_head_dim": 32, "num_global_key_value_heads": 1}
    if has_experts:
        text |= {"hidden_size_per_layer_input": 0, "enable_moe_block": True, "intermediate_size": 64}
        text |= {"num_experts": 4, "top_k_experts": 2, "moe_intermediate_size": 32}
    name = "Gemma4" if has_experts else "Gemma4Unified"
    config = getattr(transformers, f"{name}Config")(text_config=text | keys)
    model = getattr(transformers, f"{name}ForConditionalGeneration")(config)
    for layer in model.model.language_model.layers:
        layer.layer_scalar.uniform_(0.4, 1.2)
    return Family(model, of_gemma(), "gemma4", keys if has_experts else {})


def granite() -> Family:
    scales = {"attention_multiplier": 0.125, "embedding_multiplier": 3.0, "residual_multiplier": 0.6}
    sizes = {key: it for key, it in USUAL.items() if key != "head_dim"} | {"hidden_size": 64}
    splitter, alphabet = pre_tokenizers.ByteLevel(add_prefix_space=False), pre_tokenizers.ByteLevel.alphabet()
    tokenizer = trained(splitter, TOKENS, False, initial_alphabet=alphabet, special_tokens=["</s>"])
    return Family(causal(transformers.GraniteConfig(**sizes, **scales, logits_scaling=1.5)), tokenizer, "gpt-2")


def glm4() -> Family:
    tokenizer = of_bytes(LLAMA_3, ["</s>", "<|endoftext|>", "<|user|>"])
    return Family(causal(transformers.Glm4Config(**USUAL)), tokenizer, "glm4")


def phi3() -> Family:
    sizes = {key: it for key, it in USUAL.items() if key != "head_dim"} | {"hidden_size": 64}
    rope = {"type": "longrope", "short_factor": [1.0, 1.1, 1.3, 1.7, 2.0, 2.5], "long_factor": [4.0] * 6}
    config = transformers.Phi3Config(
        **sizes, partial_rotary_factor=0.75, rope_scaling=rope, original_max_position_embeddings=256
    )
    keys = {"full_attn_mod": 1, "interpolate_factor": 1, "lm_head_bias": False, "sliding_window": 2048}
    tokenizer = of_bytes(LLAMA_3, ["</s>"])
    tokenizer.model.ignore_merges = False
    return Family(causal(config), tokenizer, "dbrx", keys)


def fp8() -> Family:
    """Its matrices have a scale for each block, for each row, or just one, as different makers' have."""

    def quantise(model: Any, tensors: dict[str, Any]) -> None:
        for number, name in enumerate(sorted(it for it in tensors if it.endswith("_proj.weight"))):
            rows, columns = tensors[name].shape
            block, shape = [((24, 24), (-(-rows // 24), -(-columns // 24))), ((1, 99), (rows, 1)), ((99, 99), ())][
                number % 3
            ]
            scales = (torch.rand(shape) + 1) / 300
            each = torch.atleast_2d(scales).repeat_interleave(block[0], 0).repeat_interleave(block[1], 1)
            tensors[name] = (tensors[name] / each[:rows, :columns]).to(torch.float8_e4m3fn)
            tensors[name + ["_scale_inv", "_scale", "_scale_inv"][number % 3]] = scales
            tensors[name.replace("weight", "activation_scale")] = torch.tensor(0.1)
            model.get_parameter(name).copy_(tensors[name].float() * each[:rows, :columns])

    how = {"quant_method": "fp8", "fmt": "e4m3", "activation_scheme": "static", "weight_block_size": [24, 24]}
    model = causal(transformers.Qwen3Config(**USUAL))
    return Family(model, of_bytes(QWEN, ["</s>"]), None, {"quantization_config": how}, edit=quantise)


def write(folder: Path, family: Family) -> None:
    for name, weights in family.model.named_parameters():
        if "norm" in name:
            weights.normal_(1 if "linear_attn" in name else family.gain, 0.2)
            # Gemma 4 leaves it to these gains to keep its scores small.
            weights *= 0.25 if folder.name.startswith("gemma4") and "k_norm" in name else 1
        elif name.endswith("scale"):
            weights.normal_(1 if "expert" in name else 6, 0.3)
        elif name.endswith("A_log"):
            weights.copy_(torch.tensor([-4.0, -1.0, 0.5, -2.5]))
        else:
            weights.normal_(0, weights.shape[-1] ** -0.5 if weights.dim() > 1 else 0.2)
            # At full size, three random recurrences in a row multiply any error of rounding several times.
            weights *= 0.25 if "linear_attn.out_proj" in name else 1
    shutil.rmtree(folder, ignore_errors=True)
    family.model.bfloat16().save_pretrained(folder)
    # A fresh load, since the cast has rounded the rotation's frequencies too.
    model = type(family.model).from_pretrained(folder, dtype=torch.float32, attn_implementation="eager")
    tensors = load_file(folder / "model.safetensors")
    family.edit(model, tensors)
    save_file(tensors, folder / "model.safetensors")
    config = json.loads((folder / "config.json").read_text())
    config.get("text_config", config).update(family.keys)
    if "global_head_dim" in family.keys:
        del config["text_config"]["per_layer_config"]
    (folder / "config.json").write_text(json.dumps(config, indent=2, sort_keys=True) + "\n")
    (folder / "generation_config.json").unlink()
    settings = {"eos_token": "</s>", "chat_template": CHATS, "tokenizer_class": "PreTrainedTokenizerFast"}
    settings |= {"bos_token": "<s>"} if family.tokenizer.token_to_id("<s>") else {}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings) + "\n")
    family.tokenizer.save(str(folder / "tokenizer.json"), pretty=False)

    tokens = family.tokenizer.encode(TEXT).ids
    best = model(input_ids=torch.tensor([tokens])).logits[0].log_softmax(-1).max(-1)
    likeliest = list(zip(best.indices.tolist(), best.values.double().round(decimals=5).tolist(), strict=True))
    (folder / "recorded.json").write_text(json.dumps({"text": TEXT, "tokens": tokens, "likeliest": likeliest}) + "\n")


def write_gguf(folder: Path, splitter: str) -> None:
    # The converter knows only published tokenizers.
    base = importlib.import_module("conversion.base")
    base.TextModel.get_vocab_base_pre = lambda *_: splitter
    phi = importlib.import_module("conversion.phi")
    phi.Phi3MiniModel.set_vocab = base.TextModel._set_vocab_gpt2
    sys.argv = ["convert", str(folder), "--outtype", "bf16", "--outfile", f"{folder}.gguf"]
    importlib.import_module("convert_hf_to_gguf").main()


def main(llama_cpp: str, *names: str) -> None:
    sys.path[:0] = [llama_cpp, f"{llama_cpp}/gguf-py"]
    torch.set_grad_enabled(False)
    makers: dict[str, Callable[[], Family]] = {"qwen3.5": lambda: qwen3_5(False), "qwen3.5-moe": lambda: qwen3_5(True)}
    makers |= {it.__name__: it for it in [smollm3, gemma3, granite, glm4, phi3, fp8]}
    makers |= {"gemma4": lambda: gemma4(False), "gemma4-moe": lambda: gemma4(True)}
    for name in names or makers:
        torch.manual_seed(1)
        folder, family = HERE / "families" / name, makers[name]()
        write(folder, family)
        if family.splitter:
            write_gguf(folder, family.splitter)


if __name__ == "__main__":
    main(*sys.argv[1:])
