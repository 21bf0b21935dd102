"""A tool loop with thinking on each chat API, against a running pool with a trained model.

Usage: OPENAI_BASE_URL=... OPENAI_API_KEY=... python tests/manual/tool_loops.py
"""

import json
import os
from typing import Any

import anthropic
import openai

ASKED = "What is the temperature in Oslo now? Use the tool. Think briefly."
RESULT = '{"celsius": -17}'
TOOL: dict[str, Any] = {"name": "get_temperature", "description": "The temperature in a city now."}
SCHEMA = {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]}
# The thinking before the call, the call's arguments, and the answer after its result.
Loop = tuple[str, Any, str]


def chat(client: Any, model: str) -> Loop:
    messages: list[Any] = [{"role": "user", "content": ASKED}]
    tools = [{"type": "function", "function": TOOL | {"parameters": SCHEMA}}]

    def ask() -> Any:
        answer = client.chat.completions.create(
            model=model, messages=messages, tools=tools, temperature=0, max_tokens=800
        )
        return answer.choices[0].message

    first = ask()
    [call] = first.tool_calls
    messages += [first, {"role": "tool", "tool_call_id": call.id, "content": RESULT}]
    return getattr(first, "reasoning_content", ""), json.loads(call.function.arguments), ask().content


def responses(client: Any, model: str) -> Loop:
    usual = {"model": model, "tools": [TOOL | {"type": "function", "parameters": SCHEMA}], "temperature": 0}
    first = client.responses.create(input=ASKED, max_output_tokens=800, **usual)
    [call] = [it for it in first.output if it.type == "function_call"]
    result = {"type": "function_call_output", "call_id": call.call_id, "output": RESULT}
    second = client.responses.create(input=[result], previous_response_id=first.id, max_output_tokens=800, **usual)
    thought = "".join(part.text for it in first.output if it.type == "reasoning" for part in it.content or it.summary)
    return thought, json.loads(call.arguments), second.output_text


def messages(client: Any, model: str) -> Loop:
    turns: list[Any] = [{"role": "user", "content": ASKED}]
    usual = {"model": model, "tools": [TOOL | {"input_schema": SCHEMA}], "max_tokens": 2000}
    usual |= {"thinking": {"type": "enabled", "budget_tokens": 1024}, "extra_body": {"temperature": 0}}
    first = client.messages.create(messages=turns, **usual).content
    [call] = [it for it in first if it.type == "tool_use"]
    result = {"type": "tool_result", "tool_use_id": call.id, "content": RESULT}
    turns += [{"role": "assistant", "content": first}, {"role": "user", "content": [result]}]
    said = "".join(it.text for it in client.messages.create(messages=turns, **usual).content if it.type == "text")
    return "".join(it.thinking for it in first if it.type == "thinking"), call.input, said


def main() -> None:
    client = openai.OpenAI(timeout=3600)
    address = os.environ["OPENAI_BASE_URL"].removesuffix("/v1")
    other = anthropic.Anthropic(base_url=address, api_key=client.api_key, timeout=3600)
    model = client.models.list().data[0].id
    for loop, own in [(chat, client), (responses, client), (messages, other)]:
        thought, arguments, said = loop(own, model)
        print(f"{loop.__name__}: thought {thought!r}, called with {arguments}, and said {said!r}", flush=True)
        assert thought.strip() and arguments == {"city": "Oslo"} and "17" in said and "think>" not in said


if __name__ == "__main__":
    main()
