"""Holds an `exact` pool's chats against `transformers`: each prompt's tokens, and each answer's log-probabilities and text.

    pip install torch transformers accelerate gguf
    cd tests && python -m manual.real_chats smol|gemma
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import torch
import transformers
from common import ROOT
from models import small
from pool import Pool

NATS_MAX = 2e-3
# What a model without a template is given.
TRANSCRIPT = "{{ bos_token }}{% for it in messages %}{{ it.role | capitalize }}: {{ it.content }}\n\n{% endfor %}Assistant:"
CHATS = [
    [("user", "What is the capital of Peru? One word.")],
    [("system", "Be brief."), ("user", "  Say 🦙 and 你好, naïve café.\n")],
    [("user", "Hi"), ("assistant", "Hello!"), ("user", "Write <b>2 & 2</b> in Greek.")],
    # From a GGUF file, `transformers` does not learn that SmolLM2 cuts digits off the whitespace before them.
    [("user", "Sum this up:\n" + re.sub(r"\d", "", (ROOT / "docs/architecture.md").read_text()[:2600]))],
]

if __name__ == "__main__":
    file = Path(subprocess.check_output([ROOT / "scripts/fetch-models", sys.argv[1]], text=True).strip())
    tokenizer = transformers.AutoTokenizer.from_pretrained(file.parent, gguf_file=file.name)
    outside = transformers.AutoModelForCausalLM.from_pretrained(file.parent, gguf_file=file.name, dtype=torch.float32)
    with tempfile.TemporaryDirectory() as folder, Pool.up(Path(folder), small.scenario(file)) as pool:
        for chat in CHATS:
            messages = [{"role": role, "content": content} for role, content in chat]
            asked = dict(messages=messages, temperature=0, max_tokens=30, logprobs=True, return_token_ids=True)
            got = pool.gateways[0].call("POST", "/v1/chat/completions", json=asked).json()
            prompt, [choice] = got["prompt_token_ids"], got["choices"]
            tokens, ours = choice["token_ids"], torch.tensor([it["logprob"] for it in choice["logprobs"]["content"]])
            with torch.inference_mode():
                theirs = outside(torch.tensor([prompt + tokens[:-1]]), logits_to_keep=len(tokens)).logits[0].log_softmax(-1)
            nats = (theirs[range(len(tokens)), tokens] - ours).abs().max().item()
            print(f"{len(prompt)} + {len(tokens)} tokens, off by {nats:.1e} nats: {choice['message']['content']!r}", flush=True)
            due = tokenizer.apply_chat_template(messages, chat_template=tokenizer.chat_template or TRANSCRIPT, add_generation_prompt=True)["input_ids"]
            assert prompt == due
            assert nats < NATS_MAX and theirs.argmax(-1).tolist() == tokens
            said = tokenizer.decode(tokens, skip_special_tokens=True)
            assert choice["message"]["content"] == re.split("\n\n(?:User|Assistant):", said)[0], said
    print("Every check passed.")
