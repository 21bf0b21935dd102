"""A language model, through the `openai` package as it is. One pool; the faults come last."""

import concurrent.futures
import json
import math
import os
import re
import socket
import subprocess
import sys
from urllib.parse import urlsplit

import openai
import pytest
from common import ROOT, eventually
from pool import Pool
from pool.gateway import INFER, SPEC, from_volunteers

# The package would like everybody to chat.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

TINY = """[pool]
model = "tiny"
stages = 3
pipelines = 2
spares = 0
gateways = 1
verifiers = 3
auditors = 1
classes = { exact = 1 }
"""
HELLO = [{"role": "user", "content": "Hello"}]
ENDLESS = {"ignore_eos": True, "return_token_ids": True}


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.up(tmp_path_factory.mktemp("openai"), TINY) as pool:
        pool.gateway = pool.gateways[0]
        pool.client = client(pool, pool.gateway.token)
        yield pool


def client(pool, token):
    return openai.OpenAI(base_url=pool.gateways[0].url + "/v1", api_key=token, max_retries=0, timeout=60,
                         http_client=openai.DefaultHttpxClient(trust_env=False))


def complete(pool, **changes):
    asked = {"model": "hearthmesh", "prompt": "Once upon a time", "max_tokens": 40, "temperature": 0, "extra_body": ENDLESS}
    return pool.client.completions.create(**asked | changes)


def chat(pool, **changes):
    asked = {"model": "tiny", "messages": HELLO, "max_completion_tokens": 40, "temperature": 0, "extra_body": ENDLESS}
    return pool.client.chat.completions.create(**asked | changes)


def metric(pool, name):
    text = pool.gateway.call("GET", "/metrics", pool.operator).text
    return float(re.search(rf"^hearthmesh_{re.escape(name)} (\S+)", text, re.M)[1])


def ended(pool):
    return sum(metric(pool, f'requests_total{{outcome="{how}"}}') for how in ("audited", "unverified"))


def test_the_model_is_listed_and_the_stand_ins_call_says_where_to_go(pool):
    assert [model.id for model in pool.client.models.list()] == ["tiny", "hearthmesh:checked"]
    assert pool.client.models.retrieve("hearthmesh").id == "tiny"
    refused = pool.gateway.call("POST", INFER, json={})
    assert refused.status_code == 404 and "/v1/chat/completions" in refused.json()["error"]


def test_an_answer_has_a_receipt_its_route_its_ids_and_its_usage(pool):
    answer = from_volunteers(lambda: complete(pool), lambda it: it.hearthmesh)
    choice, about = answer.choices[0], answer.hearthmesh
    assert (about["integrity"], about["receipt"]) == ("audited", answer.id)
    assert sorted({name[:2] for name in about["route"].split(",")}) == ["s1", "s2", "s3"]
    assert pool.gateway.status(about) in ("audited", "checked")
    assert (choice.finish_reason, len(choice.token_ids), answer.usage.completion_tokens) == ("length", 40, 40)
    assert answer.usage.total_tokens == 40 + len(choice.prompt_token_ids)
    assert complete(pool, prompt=choice.prompt_token_ids).choices[0].token_ids == choice.token_ids
    # The answer so far, as a prompt, leads to the rest of it.
    longer = complete(pool, prompt=[choice.prompt_token_ids + choice.token_ids[:25]], max_tokens=15)
    assert longer.choices[0].token_ids == choice.token_ids[25:]


@pytest.mark.parametrize("usage", [False, True])
def test_a_stream_is_the_same_answer_in_chunks(pool, usage):
    whole = chat(pool, logprobs=True, top_logprobs=2)
    parts = [{"role": "user", "content": [{"type": "text", "text": "Hello"}]}]
    chunks = list(chat(pool, messages=parts, logprobs=True, stream=True, stream_options={"include_usage": usage}))
    choices = [choice for chunk in chunks for choice in chunk.choices]
    assert choices[0].delta.role == "assistant"
    assert "".join(it.delta.content for it in choices) == whole.choices[0].message.content
    assert [id for it in choices for id in it.token_ids] == whole.choices[0].token_ids
    assert [it.finish_reason for it in choices] == [None] * 40 + ["length"]
    assert {chunk.id for chunk in chunks} == {chunks[-1].hearthmesh["receipt"]}
    assert chunks[-1].usage == (whole.usage if usage else None)
    assert pool.gateway.status(chunks[-1].hearthmesh) in ("audited", "checked")
    for streamed, given in zip(choices, whole.choices[0].logprobs.content):
        assert streamed.logprobs.content[0].logprob == pytest.approx(given.logprob, abs=0.01)


def test_streamed_text_is_whole_characters_of_the_tokens_bytes(pool):
    chunks = chat(pool, temperature=2, seed=3, max_completion_tokens=300, logprobs=True, stream=True)
    choices = [chunk.choices[0] for chunk in chunks]
    tokens = [it.logprobs.content[0] for it in choices[:-1]]
    spelt = b"".join(bytes(it.bytes) for it in tokens if not it.token.startswith("<|")).decode(errors="replace")
    text = "".join(it.delta.content for it in choices)
    assert spelt in (text, text + "\ufffd"), "half a character at the end is left out"
    assert any(letter > "\x7f" and letter != "\ufffd" for letter in text), "some character spanned tokens"


def test_a_seed_repeats_an_answer(pool):
    ids = lambda **options: complete(pool, temperature=1, max_tokens=20, **options).choices[0].token_ids
    assert ids(seed=-5) == ids(seed=-5) != ids(seed=6)
    assert ids() != ids()
    assert ids(top_p=1e-6) == complete(pool, max_tokens=20).choices[0].token_ids


def test_the_models_end_stops_an_answer_unless_it_is_too_soon(pool):
    asked = {"temperature": 2, "seed": 1, "max_tokens": 3000}
    choice = complete(pool, **asked, extra_body={"return_token_ids": True}).choices[0]
    assert choice.finish_reason == "stop" and choice.token_ids[-1] in (0, 2) and "<|" not in choice.text
    least = len(choice.token_ids) + 3
    assert complete(pool, **asked | {"max_tokens": least}, extra_body={"min_tokens": least}).usage.completion_tokens == least


@pytest.mark.parametrize("stream", [False, True])
def test_a_stop_string_is_never_shown_though_it_spans_tokens(pool, stream):
    asked = {"temperature": 1, "seed": 2}
    text = complete(pool, **asked).choices[0].text
    stop = text[12:19]
    answer = complete(pool, **asked, stop=[text[3:6] + "never", stop], stream=stream)
    choices = [chunk.choices[0] for chunk in answer] if stream else answer.choices
    assert ("".join(it.text for it in choices), choices[-1].finish_reason) == (text[: text.index(stop)], "stop")


def test_logprobs_come_in_the_shape_of_each_call(pool):
    old = complete(pool, logprobs=5).choices[0].logprobs
    assert len(old.tokens) == len(old.text_offset) == 40 and old.text_offset == sorted(old.text_offset)
    for token, logprob, top in zip(old.tokens, old.token_logprobs, old.top_logprobs):
        assert len(top) == 5 and top[token] == logprob == max(top.values())
        assert sum(map(math.exp, top.values())) <= 1.001
    for entry in chat(pool, logprobs=True, top_logprobs=20).choices[0].logprobs.content:
        assert len(entry.top_logprobs) == 20 and entry.top_logprobs[0].bytes == entry.bytes


def test_parameters_that_do_nothing_are_taken(pool):
    neutral = {"n": 1, "frequency_penalty": 0.0, "presence_penalty": 0, "logit_bias": {}, "tools": [], "stop": None, "user": "ada"}
    assert chat(pool, **neutral, response_format={"type": "text"}).choices[0].token_ids == chat(pool).choices[0].token_ids


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("call, changes, status, code, param", [
    (complete, {"model": "gpt-4"}, 404, "model_not_found", "model"),
    (complete, {"prompt": "x " * 200_000}, 400, "context_length_exceeded", "prompt"),
    (complete, {"prompt": "x " * 3_000_000}, 413, "context_length_exceeded", None),
    (chat, {"messages": [{"role": "user", "content": "x " * 4090}]}, 400, "context_length_exceeded", "messages"),
    (complete, {"prompt": [1, 10**6]}, 400, "invalid_value", "prompt"),
    (complete, {"prompt": [-1]}, 400, "invalid_value", "prompt"),
    (complete, {"prompt": ""}, 400, "invalid_value", "prompt"),
    (complete, {"prompt": ["a", 5]}, 400, "invalid_value", "prompt"),
    (complete, {"max_tokens": 0}, 400, "invalid_value", "max_tokens"),
    (complete, {"temperature": 2.5}, 400, "invalid_value", "temperature"),
    (chat, {"extra_body": {"echo": True}}, 400, "unsupported_parameter", "echo"),
    (chat, {"n": 17}, 400, "invalid_value", "n"),
    (chat, {"extra_body": {"best_of": 2}}, 400, "unsupported_parameter", "best_of"),
    (chat, {"extra_body": {"min_tokens": 41}}, 400, "invalid_value", "min_tokens"),
    (chat, {"logit_bias": {"99999": 1}}, 400, "invalid_value", "logit_bias"),
    (chat, {"tool_choice": "required"}, 400, "invalid_value", "tool_choice"),
    (chat, {"tools": [{"type": "function", "function": {"name": 'a"b'}}]}, 400, "invalid_value", "tools[0]"),
    (chat, {"response_format": {"type": "json_object"}}, 400, "invalid_value", "ignore_eos"),
    (chat, {"extra_body": {"hearthmesh": {"chek": True}}}, 400, "invalid_value", "hearthmesh"),
    (chat, {"extra_body": {"wings": 2}}, 400, "unsupported_parameter", "wings"),
    (chat, {"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}, 400, "invalid_value", "messages[0]"),
], ids=lambda value: value if isinstance(value, str) else "")
def test_a_bad_request_is_an_http_error_that_says_why(pool, stream, call, changes, status, code, param):
    with pytest.raises(openai.APIStatusError) as refusal:
        call(pool, **changes, stream=stream)
    assert (refusal.value.status_code, refusal.value.code, refusal.value.param) == (status, code, param)
    assert refusal.value.type == "invalid_request_error"


def test_a_key_is_needed_and_its_rate_counts_tokens(pool):
    with pytest.raises(openai.AuthenticationError) as refusal:
        client(pool, "sk-nothing").models.list()
    assert refusal.value.code == "invalid_api_key"
    limited = client(pool, pool.command("token", "thrifty", "--rate", 0, "--tokens-per-min", 100))
    ask = lambda prompt, answer: limited.completions.create(model="tiny", prompt=[5] * prompt, max_tokens=answer, extra_body=ENDLESS)
    ask(1, 1), ask(1, 1), ask(45, 45)
    for prompt, answer in [(90, 1), (1, 90)]:
        with pytest.raises(openai.RateLimitError, match="100 tokens a minute") as refusal:
            ask(prompt, answer)
        assert 1 < int(refusal.value.response.headers["Retry-After"]) <= 60
    complete(pool)


def test_a_generous_max_tokens_does_not_use_up_a_key_s_minute(pool):
    limited = client(pool, pool.command("token", "hopeful", "--rate", 0, "--tokens-per-min", 2000))
    before = ended(pool)
    # A key that owes nothing may ask for any amount, so this one first spends 24 seconds' worth.
    limited.completions.create(model="tiny", prompt=[5] * 800, max_tokens=1)
    with limited.completions.create(model="tiny", prompt=[5], max_tokens=4000, stream=True, extra_body=ENDLESS) as stream:
        assert next(stream).choices
    eventually(lambda: ended(pool) >= before + 2, "both sessions end")


def test_hanging_up_ends_the_session_and_leaves_a_receipt(pool):
    before, tokens = ended(pool), metric(pool, "answer_tokens_total")
    with complete(pool, max_tokens=4000, stream=True) as stream:
        receipt = next(stream).id
    eventually(lambda: ended(pool) == before + 1, "the session ends")
    assert metric(pool, "answer_tokens_total") - tokens < 1000
    assert pool.gateway.status({"receipt": receipt}) in ("audited", "checked")


def test_a_reader_that_stalls_holds_up_neither_its_session_nor_others_and_loses_nothing(pool):
    body = json.dumps({"messages": HELLO, "max_tokens": 400, "stream": True, "logprobs": True, "top_logprobs": 20} | ENDLESS)
    address, before = urlsplit(pool.gateway.url), ended(pool)
    with socket.socket() as slow:
        slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        slow.settimeout(60)
        slow.connect((address.hostname, address.port))
        head = f"POST /v1/chat/completions HTTP/1.0\r\nAuthorization: Bearer {pool.gateway.token}\r\nContent-Length: {len(body)}"
        slow.sendall(f"{head}\r\n\r\n{body}".encode())
        complete(pool)
        eventually(lambda: ended(pool) == before + 2, "its session ends with nothing read", 60)
        events = slow.makefile(encoding="utf-8", newline="\n").read().split("\n\n")
    assert len(events) == 400 + 3 and events[-2] == "data: [DONE]"


def test_many_streams_at_once_are_each_their_own_and_bring_canaries(pool):
    def ask(index):
        chunks = complete(pool, prompt=f"Story {index % 8}:", max_tokens=4 + index % 8, stream=True)
        return index % 8, tuple(id for chunk in chunks for id in chunk.choices[0].token_ids)

    before = metric(pool, "canaries_total")
    with concurrent.futures.ThreadPoolExecutor(32) as threads:
        answers = set(threads.map(ask, range(1000)))
    assert sorted((kind, len(ids)) for kind, ids in answers) == [(kind, 4 + kind) for kind in range(8)]
    assert 5 <= metric(pool, "canaries_total") - before <= 45


def test_evidence_is_for_operators_at_gateways_and_verifiers(pool):
    for url in (pool.gateway.url, pool.nodes["verifier:0"]["url"]):
        for token, status in [(None, 401), (pool.gateway.token, 403), (pool.operator, 404)]:
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            assert pool.gateway.session.get(url + "/v1/verdicts/1/evidence", headers=headers).status_code == status


def test_the_openapi_document_and_the_guide_are_true(pool):
    gateway = pool.gateway
    for token in (..., None):
        gateway.call("GET", "/v1/models", token), gateway.call("GET", "/v1/models/tiny", token)
        gateway.call("POST", "/v1/completions", token, json={"prompt": "Hi", "logprobs": 1} | ENDLESS)
        gateway.call("POST", "/v1/chat/completions", token, json={"messages": HELLO, "max_tokens": 3, "logprobs": True})
        response = gateway.call("POST", "/v1/responses", token, json={"input": "Hi", "max_output_tokens": 3})
        gateway.call("DELETE", f"/v1/responses/{response.json().get('id')}", token)
        gateway.call("GET", "/tokenizer_info", token)
        gateway.call("POST", "/tokenize", token, json={"prompt": "Hi"}), gateway.call("POST", "/detokenize", token, json={"tokens": [5]})
        gateway.call("POST", "/v1/responses/input_tokens", token, json={"input": "Hi"})
        for path in ("/v1/messages", "/v1/messages/count_tokens"):
            gateway.call("POST", path, token, json={"messages": HELLO, "max_tokens": 3})
        gateway.call("POST", "/v1/comparisons", token, json={"prompt": "Hi", "seed": 1, "answer": {"token_ids": [5]}})
        gateway.call("POST", "/v1/chat/comparisons", token, json={"messages": HELLO, "seed": 1, "answer": {"token_ids": [5]}})
    ends = gateway.call("GET", "/v1/join/embedding", pool.command("invite", "--stage", 1))
    assert ends.content.startswith(b"GGUF")
    # No change of model is under way. test_stage_sources.py has one.
    invitation = pool.command("invite", "--stage", 1)
    assert gateway.call("GET", "/v1/join/next", invitation).status_code == 404
    assert gateway.call("PUT", "/v1/join/next", invitation, data=b"nonsense").status_code == 400
    assert gateway.called >= {(method, path) for path, calls in SPEC["paths"].items() for method in calls if "tags" in calls[method]}
    [code] = re.findall(r"```python\n(import os\nfrom openai.*?)```", (ROOT / "docs" / "using.md").read_text(), re.S)
    given = {"GATEWAY": gateway.url, "TOKEN": gateway.token, "no_proxy": "*"}
    assert re.search(b"audited (s1-|gateway)", subprocess.check_output([sys.executable, "-c", code], env=os.environ | given))


def test_a_stream_that_cannot_go_on_ends_in_an_error_and_later_requests_are_refused(pool):
    stream = complete(pool, max_tokens=4000, stream=True)
    next(stream)
    response = pool.client.responses.create(model="tiny", input="Hello", stream=True, extra_body={"ignore_eos": True})
    message = pool.gateway.call("POST", "/v1/messages", json={"messages": HELLO, "ignore_eos": True, "stream": True}, stream=True)
    for name in ("s2-0", "s2-1"):
        os.kill(pool.nodes[name]["pid"], 9)
    for each in (stream, response):
        with pytest.raises(openai.APIError, match="the answer broke off"):
            list(each)
    assert message.text.split("\n\n")[-2].startswith('event: error\ndata: {"type":"error","error":{"type":"overloaded_error"')
    with pytest.raises(openai.InternalServerError) as refusal:
        complete(pool, stream=True)
    assert (refusal.value.status_code, refusal.value.type) == (503, "server_error")
