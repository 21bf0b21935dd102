"""Requests as programs send them to vLLM and OpenRouter, what they are charged, and proof of what was said. One pool."""

import json
import subprocess
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from secrets import token_hex
from typing import Any

import pytest
import requests
from common import BINARY, eventually
from models import small
from pool import Pool
from test_checked_calls import ending

Json = dict[str, Any]
WORDS = ["Seven", " grey", " herons"]
SEVEN, GREY, HERONS, END = 257, 258, 259, 261
CHAT, TEXT, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/completions", "/v1/responses", "/v1/messages"
SAID = [{"role": "user", "content": "Which birds?"}]
BODIES = {
    CHAT: {"messages": SAID},
    TEXT: {"prompt": "Which birds?\n"},
    RESPONSES: {"input": SAID},
    MESSAGES: {"messages": SAID},
}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    folder, follows = tmp_path_factory.mktemp("everyday"), dict(pairwise([ord("\n"), SEVEN, GREY, HERONS, END]))
    model = small.write(folder / "model.gguf", vocabulary=small.byte_vocabulary(WORDS), follows=follows)
    with Pool.up(folder, small.scenario(model)) as pool:
        yield pool


def post(pool: Pool, path: str, token: Any = ..., **body: Any) -> requests.Response:
    return pool.gateways[0].call("POST", path, token, json=body)


def ask(pool: Pool, path: str, token: Any = ..., **more: Any) -> Json:
    response = post(pool, path, token, **BODIES[path] | {"temperature": 0} | more)
    assert response.status_code == 200, response.text
    return ending(response)


def used(pool: Pool, token: str) -> int:
    return sum(it["tokens"] for it in pool.gateways[0].get("/v1/usage", token)["users"])


def test_the_checked_name_is_listed_and_gives_exact_checked_answers_in_each_api(pool: Pool) -> None:
    name, checked = (it["id"] for it in pool.gateways[0].get("/v1/models")["data"])
    assert checked == pool.gateways[0].get(f"/v1/models/{checked}")["id"] == "hearthmesh:checked"
    token = pool.command("token", "ada", "--check")
    for path in BODIES:
        for answer in ask(pool, path, model=f"{name}:checked", stream=True), ask(pool, path, token, model=name):
            assert (answer["hearthmesh"]["integrity"], answer["hearthmesh"]["exact"]) == ("checked", True)
    for other in "hearthmesh:checked:private", "other:checked", "hearthmesh:Checked":
        assert post(pool, CHAT, messages=SAID, model=other).json()["error"]["code"] == "model_not_found"


def test_the_response_says_that_a_tools_picture_was_left_out(pool: Pool) -> None:
    call = {"type": "function_call", "call_id": "a", "name": "look", "arguments": "{}"}
    result = {
        "type": "function_call_output",
        "call_id": "a",
        "output": [{"type": "input_image", "image_url": "data:,"}],
    }
    assert ask(pool, RESPONSES, input=[*SAID, call, result], stream=True)["hearthmesh"]["left_out"] == 1
    assert "left_out" not in ask(pool, RESPONSES)["hearthmesh"]


def test_a_stop_token_ends_an_answer_unseen_but_not_before_its_least_length(pool: Pool) -> None:
    [choice] = ask(pool, TEXT, stop_token_ids=[GREY], return_token_ids=True)["choices"]
    assert (choice["text"], choice["token_ids"], choice["finish_reason"]) == ("Seven", [SEVEN, GREY], "stop")
    [choice] = ask(pool, TEXT, stop_token_ids=[GREY], min_tokens=3, max_tokens=3, return_token_ids=True)["choices"]
    assert len(choice["token_ids"]) == 3 and GREY not in choice["token_ids"]


def test_text_becomes_the_tokens_that_a_prompt_has_and_comes_back(pool: Pool) -> None:
    text = "Grüße, 🐦 <|im_end|>\r\n the end "
    tokens = post(pool, "/tokenize", prompt=text).json()["tokens"]
    assert tokens == ask(pool, TEXT, prompt=text, return_token_ids=True)["choices"][0]["prompt_token_ids"]
    assert post(pool, "/detokenize", tokens=tokens).json() == {"prompt": text}
    of_chat = post(pool, "/tokenize", messages=SAID, add_generation_prompt=True).json()
    assert of_chat["tokens"] == ask(pool, CHAT, return_token_ids=True)["prompt_token_ids"]
    info = pool.gateways[0].get("/tokenizer_info")
    assert info["chat_template"] == small.CHATML
    assert post(pool, "/tokenize", prompt=info["eos_token"], add_special_tokens=False).json()["tokens"] == [END]
    assert post(pool, "/tokenize", prompt="").json()["count"] == 0
    for path, body, why in [
        ("/tokenize", {}, "`prompt` is required"),
        ("/tokenize", {"prompt": "a" * 300_000}, "at most 262144 tokens"),
        ("/tokenize", {"prompt": "a", "model": "other"}, "does not exist"),
        ("/detokenize", {"tokens": [END + 1]}, "there is no token"),
        ("/detokenize", {"tokens": [-1]}, "tokens"),
    ]:
        assert why in post(pool, path, **body).json()["error"]["message"]


def test_an_evaluation_tokenizes_far_more_texts_than_its_token_has_requests(pool: Pool) -> None:
    token = pool.new_token("eve", rate=1)
    assert [post(pool, "/tokenize", token, prompt="a").status_code for _ in range(30)] == [200] * 30


@pytest.mark.no_canaries("a canary's conversation may have nothing to take over")
def test_reused_tokens_count_a_tenth_and_a_salt_parts_even_one_persons_caches(pool: Pool) -> None:
    token, prompt = pool.command("token", "cy", "--one-person", "--rate", 0), token_hex(300)

    def turn(salt: str) -> tuple[int, int, int]:
        before = used(pool, token)
        usage = ask(pool, TEXT, token, prompt=prompt, max_tokens=2, cache_salt=salt)["usage"]
        return usage["prompt_tokens_details"]["cached_tokens"], usage["total_tokens"], used(pool, token) - before

    cached, total, charged = turn("a")
    assert (cached, charged) == (0, total)
    cached, total, charged = eventually(lambda: (it := turn("a"))[0] and it, "the prompt is reused")
    assert cached > 500 and charged == total - cached + (cached + 9) // 10
    assert turn("b")[0] == 0


def check(
    pool: Pool, folder: Path, receipt: str, request: Json, response: str, encoding: str = "utf-8"
) -> tuple[int, str]:
    texts = {"receipt": receipt, "request": json.dumps(request, indent=1, sort_keys=True), "response": response}
    for name, text in texts.items():
        (folder / name).write_text(text, encoding=encoding)
    files = ["receipt", "--request", "request", "--response", "response", "--pool", pool.cluster["pool"]]
    ended = subprocess.run([BINARY, "receipt", "check", *files], cwd=folder, capture_output=True, text=True)
    return ended.returncode, ended.stdout + ended.stderr


def exchange(pool: Pool, path: str, request: Json) -> tuple[str, str]:
    """Its receipt and its response, as they came."""
    response = post(pool, path, **request)
    where = f"/v1/receipts/{ending(response)['hearthmesh']['receipt']}"
    return eventually(lambda: pool.gateways[0].call("GET", where), "it has a label").text, response.text


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("path", BODIES)
def test_a_receipt_is_of_one_request_and_one_response(pool: Pool, tmp_path: Path, path: str, stream: bool) -> None:
    request = BODIES[path] | {"model": "hearthmesh", "temperature": 0}
    receipt, response = exchange(pool, path, request | {"stream": stream})
    code, said = check(pool, tmp_path, receipt, request, response)
    assert code == 0 and "the pool's model" in said, said
    assert check(pool, tmp_path, receipt, request, response.replace("\n", "\r\n"), "utf-16")[0] == 0

    another = json.loads(json.dumps(request).replace("birds", "cards"))
    for forged in [
        (receipt, request, response.replace("grey", "pink")),
        (receipt, another, response),
        (receipt, request | {"logit_bias": {"1": 5}}, response),
        (exchange(pool, path, request)[0], request, response),
    ]:
        code, said = check(pool, tmp_path, *forged)
        assert code == 1 and "not of this request and this response" in said, said


def test_a_receipt_alone_has_nothing_of_its_texts_and_bad_files_are_named(pool: Pool, tmp_path: Path) -> None:
    request = BODIES[CHAT] | {"temperature": 0}
    receipt, response = exchange(pool, CHAT, request)
    whole = json.loads(response)
    assert "proof" not in receipt and whole["hearthmesh"]["proof"]["signature"] not in receipt
    whole["hearthmesh"]["proof"]["model"] = "00" * 32
    assert check(pool, tmp_path, receipt, request, json.dumps(whole))[0] == 1
    for text, code, why in [
        (json.dumps(whole | {"hearthmesh": {}}), 1, "no `hearthmesh.proof`"),
        (json.dumps(whole | {"hearthmesh": None}), 1, "no `hearthmesh` object"),
        (response[:-9], 2, "neither JSON nor a stream"),
        ("Seven grey herons", 2, "neither JSON nor a stream"),
        ("", 2, "neither JSON nor a stream"),
    ]:
        found = check(pool, tmp_path, receipt, request, text)
        assert found[0] == code and why in found[1], found
