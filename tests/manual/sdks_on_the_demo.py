"""The guide's examples, and each SDK's tool loop and typed output, against a running pool with a trained model.

Each is tried so many times as the SDK has it by default, once at a temperature of 0, and so many times with `coerce`.
A loop insists on its first call.

    cd tests && OPENAI_BASE_URL=... OPENAI_API_KEY=... python -m manual.sdks_on_the_demo [TIMES]
"""

import asyncio
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import agents
import anthropic
import pydantic_ai
from common import ROOT
from test_sdks import FORECASTS, Trip, weather

RAIN = "Will it rain in Oslo?"
TRIP = "Plan a trip to Lima by sea."
# A small model can ramble to the end of its context.
TOKENS_MAX = 200
# The SDKs keep their connections from one run to the next.
LOOP = asyncio.Runner()
More = dict[str, Any]


def agents_loop(more: More) -> None:
    settings = agents.ModelSettings(tool_choice="required", max_tokens=TOKENS_MAX, extra_body=more)
    agent = agents.Agent("Guide", model="hearthmesh", tools=[agents.function_tool(weather)], model_settings=settings)
    items = LOOP.run(agents.Runner.run(agent, RAIN)).new_items
    results = {it.output for it in items if it.type == "tool_call_output_item"}
    assert results & FORECASTS, results


def agents_output(more: More) -> None:
    settings = agents.ModelSettings(max_tokens=TOKENS_MAX, extra_body=more)
    agent = agents.Agent("Guide", model="hearthmesh", output_type=Trip, model_settings=settings)
    LOOP.run(agents.Runner.run(agent, TRIP))


def pydantic_ais_loop(more: More) -> None:
    def settings(context: pydantic_ai.RunContext) -> pydantic_ai.ModelSettings:
        usual: pydantic_ai.ModelSettings = {"max_tokens": TOKENS_MAX, "extra_body": more}
        return usual | {"tool_choice": ["weather"]} if context.run_step == 1 else usual

    agent = pydantic_ai.Agent("openai:hearthmesh", tools=[weather], model_settings=settings)
    said = LOOP.run(agent.run(RAIN)).all_messages()
    results = {str(it.content) for message in said for it in message.parts if it.part_kind == "tool-return"}
    assert results & FORECASTS, results


def pydantic_ais_output(more: More) -> None:
    settings: pydantic_ai.ModelSettings = {"max_tokens": TOKENS_MAX, "extra_body": more}
    LOOP.run(pydantic_ai.Agent("openai:hearthmesh", output_type=Trip, model_settings=settings).run(TRIP))


def anthropics_loop(more: More) -> None:
    usual: More = {"model": "hearthmesh", "max_tokens": TOKENS_MAX, "extra_body": more}
    usual["tools"] = [anthropic.beta_tool(weather).to_dict()]
    turns: list[Any] = [{"role": "user", "content": RAIN}]
    create = anthropic.Anthropic().messages.create
    first = create(messages=turns, tool_choice={"type": "any"}, **usual)
    calls = [it for it in first.content if it.type == "tool_use"]
    assert calls and all(it.input in ({"town": "Oslo"}, {"town": "Lima"}) for it in calls), [it.input for it in calls]
    results = [{"type": "tool_result", "tool_use_id": it.id, "content": "Rain"} for it in calls]
    turns += [{"role": "assistant", "content": first.content}, {"role": "user", "content": results}]
    create(messages=turns, **usual)


def anthropics_output(more: More) -> None:
    usual: More = {"model": "hearthmesh", "max_tokens": TOKENS_MAX, "extra_body": more, "output_format": Trip}
    assert anthropic.Anthropic().messages.parse(messages=[{"role": "user", "content": TRIP}], **usual).parsed_output


def output_of(*command: str | Path) -> str:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, re.findall(r".*Error\]?: .*", done.stderr)[-1:]
    return done.stdout


def vercels_all(script: Path, more: More) -> None:
    """Text, a loop and typed output, whole and streamed."""
    for seen in json.loads(output_of("node", script, json.dumps(more | {"max_output_tokens": TOKENS_MAX}))):
        assert set(seen["results"]) & FORECASTS, "no call fitted"


def count(name: str, attempt: Callable[[], object], times: int) -> None:
    failures: Counter[str] = Counter()
    for _ in range(times):
        try:
            attempt()
        except Exception as error:
            failures[f"{type(error).__name__}: {error}"[:240]] += 1
    print(f"{name}: {times - failures.total()} of {times}", *failures.most_common(3), sep="\n    ", flush=True)


def main(times: int) -> None:
    gateway, token = os.environ["OPENAI_BASE_URL"].removesuffix("/v1"), os.environ["OPENAI_API_KEY"]
    os.environ.update(GATEWAY=gateway, TOKEN=token, ANTHROPIC_BASE_URL=gateway, ANTHROPIC_API_KEY=token)
    # It would send each run's trace to OpenAI.
    agents.set_tracing_disabled(True)
    examples = re.findall(r"```python\n(.*?)```", (ROOT / "docs/using.md").read_text(), re.DOTALL)
    for number, code in enumerate((it for it in examples if "triton" not in it), start=1):
        count(f"the guide's example {number}", partial(output_of, sys.executable, "-c", code), times)
        if (plain := code.replace(", extra_body=coerce", "")) != code:
            count("the same, not coerced", partial(output_of, sys.executable, "-c", plain), times)
    with tempfile.TemporaryDirectory() as scratch:
        folder = shutil.copytree(ROOT / "tests/ai_sdk", Path(scratch) / "it")
        subprocess.run(["npm", "ci", "--silent", "--ignore-scripts"], cwd=folder, check=True)
        own = [agents_loop, agents_output, pydantic_ais_loop, pydantic_ais_output, anthropics_loop, anthropics_output]
        tries: dict[str, Callable[[More], None]] = {it.__name__: it for it in own}
        for name, attempt in (tries | {"vercels_all": partial(vercels_all, folder / "ask.js")}).items():
            count(name, partial(attempt, {}), times)
            count(f"{name}, greedy", partial(attempt, {"temperature": 0}), 1)
            count(f"{name}, coerced", partial(attempt, {"hearthmesh": {"coerce": True}}), times)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 10)
