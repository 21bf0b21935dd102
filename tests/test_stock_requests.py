"""Requests as stock clients make them with their defaults."""

from collections.abc import Iterator
from itertools import pairwise

import anthropic
import openai
import pytest
from models import small
from pool import Pool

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
