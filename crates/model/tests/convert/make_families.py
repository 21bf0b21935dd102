#!/usr/bin/env python3
"""Writes the folder `families`: small random models as their makers publish them, each with the tokens and
log-probabilities that `transformers` gives in f32. It needs `torch` and `transformers`."""

import json
import sys
from pathlib import Path
from typing import Any

import tokenizers
import torch
import transformers
from safetensors.torch import load_file, save_file
from tokenizers import pre_tokenizers
from transformers.integrations.mxfp4 import convert_moe_packed_tensors

HERE = Path(__file__).resolve().parent
TRAINING = HERE.parents[2] / "text/src/calibration/calibration.txt"
TEXT = "The ferry's  horn sounded at 07:45, and THEY'RE late again.\n\tnaïveBayes(x) / 12345 isn't the answer. " * 2
TOKENS = 320
UPPER, LOWER = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]"
LEAD, SUFFIX, BLANKS = r"[^\r\n\p{L}\p{N}]?", "(?i:'s|'t|'re|'ve|'m|'ll|'d)", r"\s*[\r\n]+|\s+(?!\S)|\s+"
SIGNS = r" ?[^\s\p{L}\p{N}]+"
QWEN = "|".join([SUFFIX, LEAD + r"\p{L}+", r"\p{N}", SIGNS + r"[\r\n]*", BLANKS])
WORDS = [f"{LEAD}{UPPER}*{LOWER}+", f"{LEAD}{UPPER}+{LOWER}*"]
TEKKEN = "|".join([*WORDS, r"\p{N}", SIGNS + r"[\r\n/]*", BLANKS])
GPT_4O = "|".join([*(f"{word}{SUFFIX}?" for word in WORDS), r"\p{N}{1,3}", SIGNS + r"[\r\n/]*", BLANKS])
CHANNELS = ["<|return|>", "<|start|>", "<|end|>", "<|channel|>", "<|message|>", "<|constrain|>", "<|call|>"]
CHANNELS_TEMPLATE = (
    "{% if tools %}<|start|>developer<|message|>{{ tools | tojson }}<|end|>{% endif %}"
    "{% for it in messages %}<|start|>{{ it.role }}"
    "{{ '<|channel|>final<|message|>' if it.role == 'assistant' else '<|message|>' }}{{ it.content }}<|end|>"
    "{% endfor %}<|start|>assistant"
)


def trained(splitter: Any, count: int, skips_merges: bool, **options: Any) -> Any:
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(ignore_merges=skips_merges))
    tokenizer.pre_tokenizer = splitter
    tokenizer.train([str(TRAINING)], tokenizers.trainers.BpeTrainer(vocab_size=count, show_progress=False, **options))
    return tokenizer


def of_bytes(pattern: str, special: list[str]) -> Any:
    split = pre_tokenizers.Split(tokenizers.Regex(pattern), "isolated")
    splitter = pre_tokenizers.Sequence([split, pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)])
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    return trained(splitter, TOKENS, pattern != QWEN, initial_alphabet=alphabet, special_tokens=special)


def of_pieces() -> Any:
    special = ["<unk>", "<s>", "</s>"]
    first = special + [f"<0x{byte:02X}>" for byte in range(256)]
    model = json.loads(trained(pre_tokenizers.Metaspace(), TOKENS - len(first), False, limit_alphabet=20).to_str())
    vocabulary = {token: number for number, token in enumerate(first + list(model["model"]["vocab"]))}
    merges = [tuple(pair) for pair in model["model"]["merges"]]
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, merges, unk_token="<unk>", byte_fallback=True))
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first", split=False)
    tokenizer.add_special_tokens(special)
    return tokenizer


def pack_experts(model: Any, folder: Path) -> None:
    """Gives the first layer's experts random MXFP4 weights. The second's stay in `bf16`, as a fine-tune's are."""
    tensors = load_file(folder / "model.safetensors")
    for matrix in ["gate_up_proj", "down_proj"]:
        name = f"model.layers.0.mlp.experts.{matrix}"
        experts, inputs, results = tensors.pop(name).shape
        scales = torch.randint(123, 126, (experts, results, inputs // 32), dtype=torch.uint8)
        scales -= 4 * (matrix == "down_proj")
        blocks = torch.randint(256, (*scales.shape, 16), dtype=torch.uint8)
        tensors |= {f"{name}_blocks": blocks, f"{name}_scales": scales}
        model.get_parameter(name).copy_(convert_moe_packed_tensors(blocks, scales))
    save_file(tensors, folder / "model.safetensors")


def write(folder: Path, model: Any, tokenizer: Any) -> None:
    for name, weights in model.named_parameters():
        if "norm" in name:
            weights.normal_(1, 0.2)
        else:
            weights.normal_(0, 1 if "sinks" in name else weights.shape[-1] ** -0.5 if weights.dim() > 1 else 0.2)
    model.bfloat16().save_pretrained(folder)
    # A fresh load, since the cast has rounded the rotation's frequencies too.
    model = type(model).from_pretrained(folder, dtype=torch.float32, attn_implementation="eager")
    settings = {"eos_token": "</s>"}
    if folder.name == "gpt-oss":
        pack_experts(model, folder)
        settings = {"eos_token": CHANNELS[0], "chat_template": CHANNELS_TEMPLATE}
    (folder / "generation_config.json").unlink()
    (folder / "tokenizer_config.json").write_text(json.dumps(settings) + "\n")
    tokenizer.save(str(folder / "tokenizer.json"), pretty=False)

    tokens = tokenizer.encode(TEXT).ids
    best = model(input_ids=torch.tensor([tokens])).logits[0].log_softmax(-1).max(-1)
    likeliest = list(zip(best.indices.tolist(), best.values.double().round(decimals=5).tolist(), strict=True))
    (folder / "recorded.json").write_text(json.dumps({"text": TEXT, "tokens": tokens, "likeliest": likeliest}) + "\n")


def main(to: Path, width: int) -> None:
    torch.manual_seed(1)
    torch.set_grad_enabled(False)
    usual: dict[str, Any] = {"vocab_size": TOKENS, "hidden_size": width, "intermediate_size": width, "head_dim": 16}
    usual |= {"num_hidden_layers": 2, "num_attention_heads": 4, "num_key_value_heads": 2}
    usual |= {"max_position_embeddings": 1024, "tie_word_embeddings": True}
    experts = usual | {"num_experts_per_tok": 2}
    yarn = {"rope_type": "yarn", "rope_theta": 1e4, "factor": 4.0, "original_max_position_embeddings": 256}
    make = transformers.AutoModelForCausalLM.from_config

    write(to / "mixtral", make(transformers.MixtralConfig(**experts, num_local_experts=4)), of_pieces())
    config = transformers.Qwen3MoeConfig(
        **experts | {"intermediate_size": 3 * width, "moe_intermediate_size": width, "norm_topk_prob": True},
        num_experts=4,
        rope_parameters=yarn | {"beta_fast": 8.0},
    )
    write(to / "qwen3-moe", make(config), of_bytes(QWEN, ["</s>"]))
    rope = yarn | {"truncate": False}
    config = transformers.GptOssConfig(**experts, num_local_experts=4, sliding_window=9, rope_parameters=rope)
    write(to / "gpt-oss", make(config), of_bytes(GPT_4O, CHANNELS))
    rope = yarn | {"mscale": 1.0, "mscale_all_dim": 1.0, "llama_4_scaling_beta": 0.1}
    eyes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1, "patch_size": 2}
    text = transformers.Ministral3Config(**usual, rope_parameters=rope)
    config = transformers.Mistral3Config(text_config=text, vision_config=eyes | {"image_size": 8})
    write(to / "mistral3", transformers.Mistral3ForConditionalGeneration(config), of_bytes(TEKKEN, ["</s>"]))


if __name__ == "__main__":
    # A folder and a width may be given: llama.cpp's K-quantisations need rows of 256.
    main(Path(sys.argv[1]), int(sys.argv[2])) if sys.argv[1:] else main(HERE / "families", 32)
