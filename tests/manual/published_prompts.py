"""Holds a running pool's prompts against those that `transformers` makes with the model's own template.

Usage: OPENAI_BASE_URL=... OPENAI_API_KEY=... python tests/manual/published_prompts.py MODEL

It needs `openai`, `transformers` and `jinja2`, and a template that lists tools, as SmolLM3's does. Keep the time zone at UTC.
"""

import sys
from typing import Any

import openai
import transformers

HELLO = {"role": "user", "content": "Say 🦙 and 你好, naïve café.\n"}
BRIEF = {"role": "system", "content": "Be brief."}
LATER = [HELLO, {"role": "assistant", "content": "Hello!"}, {"role": "user", "content": "  What is 1,204 + 17?"}]
SCHEMA = {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]}
TOOL = {"type": "function", "function": {"name": "weather", "description": "It's <now>.", "parameters": SCHEMA}}


def main(model: str) -> None:
    tokenizer, client = transformers.AutoTokenizer.from_pretrained(model), openai.OpenAI(timeout=3600)
    chats: list[Any] = [[HELLO], [BRIEF, HELLO], LATER, [{"role": "system", "content": "/no_think"}, *LATER]]
    switches: list[dict[str, Any]] = [{}, {"enable_thinking": True}, {"enable_thinking": False}]
    offers: list[dict[str, Any]] = [{}, {"tools": [TOOL]}]
    cases = [(chat, switch, offer) for chat in chats for switch in switches for offer in offers]
    for chat, switch, offer in cases:
        more = {"return_token_ids": True, "chat_template_kwargs": switch}
        answer = client.chat.completions.create(
            model="hearthmesh", messages=chat, max_tokens=1, extra_body=more | offer
        )
        ours = answer.to_dict()["prompt_token_ids"]
        theirs = tokenizer.apply_chat_template(chat, add_generation_prompt=True, **switch, **offer)["input_ids"]
        assert ours == theirs, (tokenizer.decode(ours), tokenizer.decode(theirs))
    print(f"All {len(cases)} prompts are the same.")


if __name__ == "__main__":
    main(sys.argv[1])
