"""Requests as stock clients make them with their defaults."""

import secrets
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import anthropic
import openai
import pytest
from models import small
from pool import Pool
from pool.gateway import all_from_volunteers

CALL = ['<tool_call>\n{"name": "', 'weather", "arguments": ', '{"town": "Oslo"}', "}\n</tool_call>"]
FIRST, END = 257, 257 + len(CALL) + 1
# After any token of `CALL` the model writes the next. After any other, all tokens are alike to it.
ONLY_BYTES = {str(token): -100 for token in range(FIRST, END + 1)}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    folder = tmp_path_factory.mktemp("stock")
    follows = dict(pairwise([*range(FIRST, FIRST + len(CALL)), END]))
    model = small.write(folder / "model.gguf", vocabulary=small.byte_vocabulary(CALL), follows=follows, width=256)
    with Pool.up(folder, small.scenario(model)) as pool:
        yield pool


@pytest.mark.parametrize("seed", [None, -1])
def test_with_no_seed_each_prompt_of_a_list_has_its_own_draw(pool: Pool, seed: int | None) -> None:
    client = openai.OpenAI(base_url=f"{pool.url}/v1", api_key=pool.token, max_retries=0)
    asked = {"max_tokens": 12, "logit_bias": ONLY_BYTES, "return_token_ids": True}
    got = client.completions.create(model="hearthmesh", prompt=["Once"] * 4, n=2, seed=seed, extra_body=asked)
    fields = got.model_dump()
    tokens = [it["token_ids"] for it in fields["choices"]]
    assert len(set(map(tuple, tokens))) == 8

    answer = {"token_ids": tokens[5], "choice": 5, "exact": True}
    kept = asked | {"prompt": "Once", "seed": fields["hearthmesh"]["seed"], "answer": answer}
    assert pool.gateways[0].call("POST", "/v1/comparisons", json=kept).json()["status"] == "matches"


def test_the_seed_that_a_list_reports_repeats_all_of_its_answers(pool: Pool) -> None:
    def ask(**more: Any) -> Any:
        asked = {"prompt": ["Once", "Once", "Twice"], "n": 2, "max_tokens": 12, "logit_bias": ONLY_BYTES}
        return pool.gateways[0].call("POST", "/v1/completions", json=asked | more).json()

    first = ask()
    seed = first["hearthmesh"]["seed"]
    assert ask(seed=seed)["choices"] == first["choices"]
    assert ask(prompt="Twice", n=1, seed=seed[5])["choices"][0]["text"] == first["choices"][5]["text"]
    assert ask(seed=seed[:5])["error"]["param"] == "seed"


def test_the_tokens_of_a_request_for_a_response_are_counted(pool: Pool) -> None:
    responses = openai.OpenAI(base_url=f"{pool.url}/v1", api_key=pool.token, max_retries=0).responses
    earlier = responses.create(model="hearthmesh", input="Hello", max_output_tokens=3)
    asked: Any = {
        "model": "hearthmesh",
        "input": "Go on",
        "instructions": "Be brief.",
        "previous_response_id": earlier.id,
    }
    counted, usage = responses.input_tokens.count(**asked), responses.create(**asked, max_output_tokens=1).usage
    assert usage and (counted.object, counted.input_tokens) == ("response.input_tokens", usage.input_tokens)


@pytest.mark.parametrize("field", ["user", "safety_identifier", "metadata"])
def test_an_applications_users_cannot_test_guesses_at_each_others_prompts(pool: Pool, field: str) -> None:
    def ask_as_each() -> list[Any]:
        asked = {"prompt": secrets.token_hex(100), "max_tokens": 1}
        ids = [{"user_id": it} if field == "metadata" else it for it in ("ada", "eve", "ada")]
        return [pool.gateways[0].call("POST", "/v1/completions", json=asked | {field: it}).json() for it in ids]

    answers = all_from_volunteers(ask_as_each, lambda it: it["hearthmesh"])
    assert [it["usage"]["prompt_tokens_details"]["cached_tokens"] > 0 for it in answers] == [False, False, True]


def test_anthropics_tool_runner_goes_on_without_a_thread(pool: Pool) -> None:
    @anthropic.beta_tool
    def weather(town: str) -> str:
        """The weather in a town."""
        return f"Snow in {town}"

    client = anthropic.Anthropic(base_url=pool.url, api_key=pool.token, max_retries=0)
    rounds = client.beta.messages.tool_runner(
        model="hearthmesh",
        max_tokens=20,
        max_iterations=2,
        tools=[weather],
        messages=[{"role": "user", "content": "Oslo?"}],
        extra_body={"logit_bias": {FIRST: 100}, "temperature": 0},
    )
    assert [it.stop_reason for it in rounds] == ["tool_use", "tool_use"]
