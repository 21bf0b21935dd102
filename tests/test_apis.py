"""Responses, messages, lists of prompts and scores, as they are on the wire."""

import concurrent.futures
import json
import os
import signal
import time
from collections.abc import Iterator

import pytest
import requests
from openai.types.responses import Response, ResponseStreamEvent
from pool import Pool
from pydantic import TypeAdapter
from test_hostile_template import children_of, runs_templates
from test_openai import ENDLESS, HELLO, TINY

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

EXACT = {"temperature": 1, "seed": 1, "ignore_eos": True, "hearthmesh": {"exact": True}}
CALLS = {
    "/v1/chat/completions": {"messages": HELLO, "max_tokens": 20},
    "/v1/responses": {"input": "Hello", "max_output_tokens": 20},
    "/v1/messages": {"messages": HELLO, "max_tokens": 20},
}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HEARTHMESH_CANARY_SHARE", "0.05")
        with Pool.up(tmp_path_factory.mktemp("apis"), TINY) as pool:
            yield pool


def post(pool: Pool, path: str, body: dict, status: int = 200, token: str = ...) -> dict:
    response = pool.gateways[0].call("POST", path, token, json=body)
    assert response.status_code == status, response.text
    return response.json()


def open_stream(pool: Pool, path: str, body: dict) -> requests.Response:
    """Gives up on 15 s of silence."""
    gateway = pool.gateways[0]
    headers, body = {"x-api-key": gateway.token}, body | {"stream": True}
    return gateway.session.post(gateway.url + path, json=body, headers=headers, stream=True, timeout=15)


def events(response: requests.Response) -> list[dict]:
    assert response.status_code == 200, response.text
    lines = response.content.split(b"\n")
    return [json.loads(it[5:]) for it in lines if it.startswith(b"data:") and it != b"data: [DONE]"]


def test_each_api_gives_the_same_answer_with_a_receipt_and_waits_for_its_check(pool: Pool) -> None:
    chat, response, message = (post(pool, path, body | EXACT) for path, body in CALLS.items())
    text = chat["choices"][0]["message"]["content"]
    assert Response.model_validate(response).output_text == message["content"][0]["text"] == text
    assert (response["status"], message["stop_reason"]) == ("incomplete", "max_tokens")
    assert response["usage"]["input_tokens"] == chat["usage"]["prompt_tokens"]
    for path, body in CALLS.items():
        body = body | {"hearthmesh": {"check": True}}
        whole, stream = post(pool, path, body), open_stream(pool, path, body)
        for receipt, about in (
            (whole["id"], whole["hearthmesh"]),
            (stream.headers["Hearthmesh-Receipt"], events(stream)[-1]["hearthmesh"]),
        ):
            assert about["receipt"] == receipt and about["exact"]
            assert about["integrity"] == pool.gateways[0].status(about) == "checked"


def test_a_responses_events_are_those_of_openais_own_types(pool: Pool) -> None:
    tool = {"type": "function", "name": "rest", "parameters": {}, "strict": False}
    for more in (
        {},
        {"tools": [tool], "tool_choice": {"type": "function", "name": "rest"}, "hearthmesh": {"coerce": True}},
    ):
        seen = events(open_stream(pool, "/v1/responses", {"input": "Hello", "seed": 1} | more))
        typed = TypeAdapter(list[ResponseStreamEvent]).validate_python(seen)
        assert [it.sequence_number for it in typed] == list(range(len(seen)))
        assert seen[-1]["type"] == "response.completed" and seen[-1]["response"]["output"] == [seen[-2]["item"]]


def test_an_earlier_response_can_be_referred_to_by_its_own_user_if_it_was_stored(pool: Pool) -> None:
    def ask(status: int = 200, token: str = ..., **more: object) -> dict:
        return post(pool, "/v1/responses", CALLS["/v1/responses"] | EXACT | more, status, token)

    first = ask(instructions="These are not carried over.")
    [item] = first["output"]
    reference = {"type": "item_reference", "id": item["id"]}
    later = [
        ask(input=[*HELLO, item, *HELLO]),
        ask(input=[*HELLO, reference, *HELLO]),
        ask(previous_response_id=first["id"]),
    ]
    assert len({(it["usage"]["input_tokens"], it["output"][0]["content"][0]["text"]) for it in later}) == 1
    assert later[0]["usage"]["input_tokens"] > ask(input=[*HELLO, *HELLO])["usage"]["input_tokens"]
    stranger = pool.new_token("stranger")
    assert ask(400, stranger, input=[reference])["error"]["param"] == "input[0]"
    for token, response in ((stranger, first), (..., ask(store=False))):
        assert ask(400, token, previous_response_id=response["id"])["error"]["code"] == "previous_response_not_found"


def test_a_message_names_its_stop_string_and_goes_on_from_the_assistants_last_words(pool: Pool) -> None:
    asked = {"messages": HELLO, "max_tokens": 40} | EXACT
    text = post(pool, "/v1/messages", asked)["content"][0]["text"]
    stop = text[12:17]
    stopped = post(pool, "/v1/messages", asked | {"stop_sequences": ["never", stop]})
    assert (stopped["stop_reason"], stopped["stop_sequence"]) == ("stop_sequence", stop)
    assert stopped["content"][0]["text"] == text[: text.index(stop)]

    prompt = post(pool, "/v1/chat/completions", asked | ENDLESS)["prompt_token_ids"]
    prompt += post(pool, "/v1/completions", {"prompt": "Yes,"} | ENDLESS)["choices"][0]["prompt_token_ids"]
    plain = post(pool, "/v1/completions", {"prompt": prompt, "max_tokens": 40} | EXACT)
    went_on = post(pool, "/v1/messages", asked | {"messages": [*HELLO, {"role": "assistant", "content": "Yes,"}]})
    assert went_on["content"][0]["text"] == plain["choices"][0]["text"]


@pytest.mark.parametrize("limit", [-1, 32_000, 2**53 - 1, 1e30])
def test_a_huge_max_tokens_means_to_the_end_of_the_context(pool: Pool, limit: float) -> None:
    answer = post(pool, "/v1/completions", {"prompt": [5] * 4090, "max_tokens": limit} | ENDLESS)
    assert (answer["usage"]["total_tokens"], answer["choices"][0]["finish_reason"]) == (4096, "length")


def test_each_prompt_of_a_list_gets_the_answers_that_it_would_get_alone(pool: Pool) -> None:
    asked, prompts = {"max_tokens": 6, "n": 2} | EXACT | ENDLESS, [f"Story {'!' * at}" for at in range(20)]
    alone = [post(pool, "/v1/completions", asked | {"prompt": it}) for it in prompts]
    wanted = [choice["token_ids"] for it in alone for choice in it["choices"]]
    together = post(pool, "/v1/completions", asked | {"prompt": prompts, "hearthmesh": {"check": True}})
    assert [(it["index"], it["token_ids"]) for it in together["choices"]] == list(enumerate(wanted))
    assert together["usage"]["total_tokens"] == sum(it["usage"]["total_tokens"] for it in alone)
    assert together["hearthmesh"]["integrity"] == "checked"
    streamed = [[] for _ in wanted]
    ids = [it["choices"][0]["prompt_token_ids"] for it in alone]
    for chunk in events(open_stream(pool, "/v1/completions", asked | {"prompt": ids})):
        streamed[chunk["choices"][0]["index"]] += chunk["choices"][0]["token_ids"]
    assert streamed == wanted


def test_an_echoed_prompt_has_the_scores_that_its_tokens_had_as_an_answer(pool: Pool) -> None:
    """It takes several steps, and is asked often enough to be reused and to be displaced by a canary."""
    asked = {"prompt": [5], "max_tokens": 300, "logprobs": 2} | EXACT | ENDLESS
    [made] = post(pool, "/v1/completions", asked)["choices"]
    scoring = {"prompt": [[5, *made["token_ids"][:-1]]], "echo": True, "logprobs": 2, "max_tokens": 1, "temperature": 0}
    scoring["user"] = "ada"
    for _ in range(2):
        answer = post(pool, "/v1/completions", scoring)
        scores = answer["choices"][0]["logprobs"]
        assert len(scores["tokens"]) == answer["usage"]["total_tokens"] == 301 and answer["hearthmesh"]["exact"]
        for name in ("token_logprobs", "top_logprobs"):
            assert scores[name][:-1] == [None, *made["logprobs"][name][:-1]]
    assert answer["hearthmesh"]["cached_tokens"] > 0 or answer["hearthmesh"].get("served_by")

    short = scoring | {"prompt": [[5, *made["token_ids"][:3]]] * 100, "max_tokens": 0}
    for _ in range(10):
        answer = post(pool, "/v1/completions", short)
        for choice in answer["choices"]:
            assert choice["logprobs"]["token_logprobs"] == [None, *made["logprobs"]["token_logprobs"][:3]]
        if answer["hearthmesh"].get("served_by"):
            return
    pytest.fail("no canary took the place of any")


def test_an_echo_comes_first_whole_or_streamed_and_its_offsets_point_at_its_tokens(pool: Pool) -> None:
    asked = {"prompt": "Snow is white", "max_tokens": 5, "logprobs": 0} | EXACT
    [plain] = post(pool, "/v1/completions", asked)["choices"]
    [echoed] = post(pool, "/v1/completions", asked | {"echo": True})["choices"]
    chunks = [it["choices"][0] for it in events(open_stream(pool, "/v1/completions", asked | {"echo": True}))]
    assert echoed["text"] == "Snow is white" + plain["text"] == "".join(it["text"] for it in chunks)
    for name, whole in echoed["logprobs"].items():
        assert [value for it in chunks[:-1] for value in it["logprobs"][name]] == whole
    tokens, offsets = echoed["logprobs"]["tokens"][:-5], echoed["logprobs"]["text_offset"]
    assert all(echoed["text"].startswith(*it) for it in zip(tokens, offsets, strict=False))
    alone = post(pool, "/v1/completions", {"prompt": "Snow is white", "echo": True, "max_tokens": 0})
    assert (alone["choices"][0]["text"], alone["usage"]["completion_tokens"]) == ("Snow is white", 0)


def test_a_stream_that_waits_is_not_silent_and_is_told_of_a_late_refusal(pool: Pool) -> None:
    """The first request waits for the paused process that runs templates, and the others for their turn behind it."""
    post(pool, "/v1/messages/count_tokens", {"messages": HELLO})
    runners = list(filter(runs_templates, children_of(pool.nodes["gateway:0"]["pid"])))
    assert runners
    with concurrent.futures.ThreadPoolExecutor(7) as threads:
        for runner in runners:
            os.kill(runner, signal.SIGSTOP)
        try:
            waiting = [threads.submit(open_stream, pool, *it) for it in CALLS.items()]
            whole = threads.submit(post, pool, "/v1/responses", CALLS["/v1/responses"])
            # Nothing shows that a request has joined its user's queue.
            time.sleep(2)
            waiting += [threads.submit(open_stream, pool, path, body | {"wings": 2}) for path, body in CALLS.items()]
            streams = [it.result() for it in waiting]
        finally:
            for runner in runners:
                os.kill(runner, signal.SIGCONT)
        lasts = [events(it)[-1] for it in streams]
        assert all(it["hearthmesh"]["receipt"] for it in [*lasts[:3], whole.result()])
        assert all(it["error"]["status"] == 400 and "wings" in it["error"]["message"] for it in lasts[3:])
