"""Four SDKs as they are, each with text, tools, streams and typed output.

The model's weights are random, so whatever is well formed here was made so by the gateway, which is asked to `coerce`.
Such a model never calls a tool of its own accord, so each test insists on the first call. All else is as the SDK has it
by default.
"""

import asyncio
import json
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import agents
import anthropic
import pydantic_ai
import pytest
from common import ROOT
from pool import Pool
from pydantic import BaseModel
from test_openai import TINY

Town = Literal["Oslo", "Lima"]
# This model's answers have any length, and without a seed one is now and then too long to be sent back.
SEEDED = {"seed": 1}
COERCE = {"hearthmesh": {"coerce": True}} | SEEDED
FORECASTS = {"Rain in Oslo", "Rain in Lima"}


class Trip(BaseModel):
    """A journey."""

    town: Town
    by: Literal["rail", "sea"]


def weather(town: Town) -> str:
    """The weather in a town."""
    return f"Rain in {town}"


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("sdks"), TINY) as pool, pytest.MonkeyPatch.context() as patch:
        gateway = pool.gateways[0]
        patch.setenv("OPENAI_BASE_URL", gateway.url + "/v1")
        patch.setenv("OPENAI_API_KEY", gateway.token)
        patch.setenv("ANTHROPIC_BASE_URL", gateway.url)
        patch.setenv("ANTHROPIC_API_KEY", gateway.token)
        patch.delenv("ANTHROPIC_AUTH_TOKEN", raising=False)
        patch.setenv("no_proxy", "*")
        # It would send each run's trace to OpenAI.
        agents.set_tracing_disabled(True)
        yield pool


@pytest.fixture
def ai_sdk(tmp_path: Path) -> Path:
    """A script beside its installed packages."""
    folder = shutil.copytree(ROOT / "tests" / "ai_sdk", tmp_path / "it", ignore=shutil.ignore_patterns("node_modules"))
    quiet = ["--ignore-scripts", "--no-audit", "--no-fund", "--no-update-notifier", "--prefer-offline"]
    subprocess.run(["npm", "ci", *quiet], cwd=folder, check=True)
    return folder / "ask.js"


def are_receipts(pool: Pool, ids: Iterable[str]) -> bool:
    statuses = {pool.gateways[0].status({"receipt": it}) for it in ids}
    return bool(statuses) and statuses <= {"audited", "checked"}


def test_the_openai_agents_sdk(pool: Pool) -> None:
    async def streamed(agent: agents.Agent, question: str | list) -> agents.RunResultStreaming:
        result, text = agents.Runner.run_streamed(agent, question), ""
        async for event in result.stream_events():
            if event.type == "raw_response_event" and event.data.type == "response.output_text.delta":
                text += event.data.delta
        assert text == agents.ItemHelpers.text_message_outputs(result.new_items)
        return result

    async def ask_all() -> None:
        seeded = agents.ModelSettings(extra_body=SEEDED)
        plain = agents.Agent("Guide", instructions="Be brief.", model="hearthmesh", model_settings=seeded)
        insistent = agents.ModelSettings(tool_choice="required", extra_body=COERCE)
        caller = plain.clone(tools=[agents.function_tool(weather)], model_settings=insistent)
        for run in (agents.Runner.run, streamed):
            first = await run(plain, "Hello")
            second = await run(plain, [*first.to_input_list(), {"role": "user", "content": "Hello"}])
            called = await run(caller, "Will it rain?")
            typed = await run(
                plain.clone(output_type=Trip, model_settings=agents.ModelSettings(extra_body=COERCE)), "Plan a trip."
            )
            results = {it.output for it in called.new_items if it.type == "tool_call_output_item"}
            assert isinstance(first.final_output, str) and isinstance(typed.final_output, Trip)
            assert results and results <= FORECASTS and len(called.raw_responses) == 2
            runs = (first, second, called, typed)
            assert are_receipts(pool, (it.response_id for run in runs for it in run.raw_responses))

    asyncio.run(ask_all())


def test_pydantic_ai(pool: Pool) -> None:
    def insist_at_first(context: pydantic_ai.RunContext) -> pydantic_ai.ModelSettings:
        return {"tool_choice": ["weather"], "extra_body": COERCE} if context.run_step == 1 else {"extra_body": SEEDED}

    async def whole(agent: pydantic_ai.Agent, question: str, **more: list) -> tuple[object, list]:
        result = await agent.run(question, **more)
        return result.output, result.all_messages()

    async def streamed(agent: pydantic_ai.Agent, question: str, **more: list) -> tuple[object, list]:
        async with agent.run_stream(question, **more) as result:
            return await result.get_output(), result.all_messages()

    async def ask_all() -> None:
        model = "openai:hearthmesh"
        plain = pydantic_ai.Agent(model, instructions="Be brief.", model_settings={"extra_body": SEEDED})
        for run in (whole, streamed):
            text, history = await run(plain, "Hello")
            _, history = await run(plain, "Hello", message_history=history)
            _, called = await run(pydantic_ai.Agent(model, tools=[weather], model_settings=insist_at_first), "Rain?")
            results = {it.content for said in called for it in said.parts if it.part_kind == "tool-return"}
            assert isinstance(text, str) and results and results <= FORECASTS
            for output_type in (Trip, pydantic_ai.NativeOutput(Trip)):
                typed = pydantic_ai.Agent(model, output_type=output_type, model_settings={"extra_body": COERCE})
                trip, _ = await run(typed, "Plan a trip.")
                assert isinstance(trip, Trip)
            assert are_receipts(pool, (it.provider_response_id for it in history + called if it.kind == "response"))

    asyncio.run(ask_all())


def test_vercels_ai_sdk(pool: Pool, ai_sdk: Path) -> None:
    whole, streamed = json.loads(subprocess.check_output(["node", ai_sdk, json.dumps(COERCE)], timeout=120))
    for seen in (whole, streamed):
        first, second, before_call, after_call, _ = seen["promptTokens"]
        # No token of this model has more than a few letters.
        assert second - first > len(seen["text"]) / 4, "the first answer is in the second prompt"
        assert seen["results"] and set(seen["results"]) <= FORECASTS and after_call > before_call + 60
        assert seen["typed"]["town"] in ("Oslo", "Lima") and are_receipts(pool, seen["receipts"])


def test_anthropics_sdk(pool: Pool) -> None:
    client = anthropic.Anthropic()
    asked = {"model": "hearthmesh", "max_tokens": 4096, "system": "Be brief.", "extra_body": COERCE}
    question = {"role": "user", "content": "Hello"}
    tools = [anthropic.beta_tool(weather).to_dict()]

    def streamed(**more: object) -> anthropic.types.Message:
        with client.messages.stream(**more) as stream:
            text, message = "".join(stream.text_stream), stream.get_final_message()
        assert text == "".join(it.text for it in message.content if it.type == "text")
        return message

    for create, parse in ((client.messages.create, client.messages.parse), (streamed, streamed)):
        first = create(**asked, messages=[question])
        assert (first.content[0].type, first.stop_reason) == ("text", "end_turn")
        calls = create(**asked, messages=[question], tools=tools, tool_choice={"type": "any"})
        results = [
            {"type": "tool_result", "tool_use_id": it.id, "content": weather(**it.input)} for it in calls.content
        ]
        assert calls.stop_reason == "tool_use" and {it["content"] for it in results} <= FORECASTS
        history = [question, {"role": "assistant", "content": calls.content}, {"role": "user", "content": results}]
        last = create(**asked, messages=history, tools=tools)
        counted = client.messages.count_tokens(model="hearthmesh", system="Be brief.", messages=history, tools=tools)
        assert counted.input_tokens == last.usage.input_tokens + last.usage.cache_read_input_tokens
        typed = parse(**asked, messages=[question], output_format=Trip)
        assert isinstance(typed.parsed_output, Trip)
        assert are_receipts(pool, (it.id for it in (first, calls, last, typed)))

    assert [it.display_name for it in client.models.list()] == ["tiny", "hearthmesh:checked"]
    with pytest.raises(anthropic.AuthenticationError, match="authentication_error"):
        anthropic.Anthropic(api_key="nothing").messages.create(**asked, messages=[question])
    with pytest.raises(anthropic.BadRequestError, match=r"prompt is too long: \d+ tokens > 4096 maximum"):
        client.messages.create(**asked, messages=[{"role": "user", "content": "x " * 9000}])
