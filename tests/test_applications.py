"""What applications ask of a gateway, through `openai`, LangChain and a browser. The faults come last.

The model's weights are random, so whatever is well formed here was made so by the gateway, which is asked to `coerce`.
"""

import concurrent.futures
import functools
import http.server
import json
import os
import re
import signal
import subprocess
import sys
import threading
from pathlib import Path
from typing import Literal

import gguf
import jsonschema
import numpy as np
import openai
import pytest
from common import ROOT, eventually, hearthmesh
from langchain_core.messages import HumanMessage
from langchain_core.tools import tool
from langchain_openai import ChatOpenAI
from pool import Pool
from pool.gateway import from_volunteers
from pydantic import BaseModel, Field
from test_dashboard import browser  # noqa: F401
from test_hostile_template import runs_templates
from test_language_files import HOSTS
from test_openai import ENDLESS, HELLO, TINY, client

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


class Trip(BaseModel):
    """A journey."""

    town: str = Field(max_length=12)
    days: int = Field(ge=1, le=30)
    by: Literal["rail", "sea"]


@tool
def weather(town: Literal["Oslo", "Lima"], days: Literal[1, 2, 3]) -> str:
    """The weather in a town."""
    return f"Rain in {town}"


def function(name, **properties):
    return {"type": "function", "function": {"name": name, "parameters": {"type": "object", "properties": properties, "required": list(properties)}}}


def in_format(schema):
    return {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}


TOOLS = [function("add", a={"type": "integer", "minimum": 0, "maximum": 99}), function("add_word", word={"type": "string", "maxLength": 9}), function("rest")]
TRIP = Trip.model_json_schema() | {"additionalProperties": False}
TRIPS = {"type": "array", "items": TRIP, "minItems": 24, "maxItems": 24}
END = "2"
COERCE = {"hearthmesh": {"coerce": True}}


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.up(tmp_path_factory.mktemp("applications"), TINY) as pool:
        yield connect(pool)


def connect(pool):
    pool.gateway = pool.gateways[0]
    pool.client = client(pool, pool.gateway.token)
    return pool


def chat(pool, through=None, **changes):
    return (through or pool.client).chat.completions.create(**{"model": "tiny", "messages": HELLO, "max_tokens": 2000, "seed": 1, "extra_body": COERCE} | changes)


def ids(pool, extra={}, **changes):
    return chat(pool, **{"max_tokens": 30, "temperature": 0} | changes, extra_body=ENDLESS | extra).choices[0].token_ids


def token(pool, text):
    return str(pool.client.completions.create(model="tiny", prompt=text, max_tokens=1, extra_body=ENDLESS).choices[0].prompt_token_ids[0])


def calls(choice):
    """Its calls, each of which has to fit its tool."""
    made = [(it.function.name, json.loads(it.function.arguments)) for it in choice.message.tool_calls]
    for name, arguments in made:
        [schema] = [it["function"]["parameters"] for it in TOOLS if it["function"]["name"] == name]
        jsonschema.validate(arguments, schema | {"additionalProperties": False})
    assert choice.finish_reason == "tool_calls" and len({it.id for it in choice.message.tool_calls}) == len(made)
    return made


def langchain(pool, **options):
    return ChatOpenAI(model="tiny", base_url=pool.gateway.url + "/v1", api_key=pool.gateway.token, seed=1, max_retries=0,
                      http_client=openai.DefaultHttpxClient(trust_env=False), **{"extra_body": COERCE} | options)


def test_a_request_can_wait_for_its_check_and_many_at_once_all_get_theirs(pool):
    def ask(index):
        answer = chat(pool, max_tokens=8, stream=index % 2 == 1, extra_body={"hearthmesh": {"check": True, "exact": False}})
        return (list(answer)[-1] if index % 2 else answer).hearthmesh

    with concurrent.futures.ThreadPoolExecutor(10) as threads:
        for about in threads.map(ask, range(30)):
            assert (about["integrity"], about["check"], pool.gateway.status(about)) == ("checked", None, "checked")


def test_a_page_on_another_origin_can_ask_and_read_the_receipt_and_the_errors(pool, browser, tmp_path):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        with browser.new_context() as context:
            page = context.new_page()
            page.goto(f"http://127.0.0.1:{site.server_port}/")
            seen = page.evaluate("""async ([url, token, messages]) => {
                const headers = {Authorization: `Bearer ${token}`, 'Content-Type': 'application/json', 'X-Stainless-Lang': 'js'};
                const body = JSON.stringify({messages, max_tokens: 3, stream: true});
                const answer = await fetch(`${url}/v1/chat/completions`, {method: 'POST', headers, body});
                const [receipt, events] = [answer.headers.get('Hearthmesh-Receipt'), await answer.text()];
                const known = await (await fetch(`${url}/v1/receipts/${receipt}`, {headers})).json();
                return [events.includes(`"id":"${receipt}"`), known.route.length >= 3 || known.served_by === "gateway", (await fetch(`${url}/v1/models`)).status];
            }""", [pool.gateway.url, pool.gateway.token, HELLO])
        site.shutdown()
    assert seen == [True, True, 401]


def test_an_answer_keeps_its_schema_streamed_or_not_whatever_the_stops(pool):
    for seed in range(5):
        choice = chat(pool, seed=seed, temperature=2, response_format=in_format(TRIP), stop=["a", '"']).choices[0]
        jsonschema.validate(json.loads(choice.message.content), TRIP)
        assert choice.finish_reason == "stop"
    asked = {"model": "tiny", "messages": HELLO, "seed": 1, "response_format": Trip, "extra_body": COERCE}
    with pool.client.chat.completions.stream(**asked) as stream:
        assert stream.get_final_completion().choices[0].message.parsed == pool.client.chat.completions.parse(**asked).choices[0].message.parsed
    soon = {token(pool, '"'): 9, token(pool, "}"): 9}
    assert isinstance(json.loads(chat(pool, response_format={"type": "json_object"}, logit_bias=soon).choices[0].message.content), dict)
    assert chat(pool, response_format=in_format(TRIP), max_tokens=3).choices[0].finish_reason == "length"


def test_tool_choice_says_whether_and_which_and_how_many(pool):
    endless = {token(pool, end): -100 for end in ("<|im_end|>", "<|endoftext|>")}
    made = [calls(it) for it in chat(pool, tools=TOOLS, tool_choice="required", n=6, temperature=2, parallel_tool_calls=False).choices]
    assert len({name for some in made for name, _ in some}) > 1
    assert len(chat(pool, tools=TOOLS, tool_choice="required", logit_bias=endless, max_tokens=300).choices[0].message.tool_calls) > 2
    for more in {token(pool, "\n"): 100}, endless:
        assert len(calls(chat(pool, tools=TOOLS, tool_choice="required", logit_bias=more, parallel_tool_calls=False).choices[0])) == 1
    for name in ("add", "add_word", "rest"):
        for more in {token(pool, "\n"): 100}, endless:
            choice = chat(pool, tools=TOOLS, tool_choice={"type": "function", "function": {"name": name}}, logit_bias=more).choices[0]
            assert [called for called, _ in calls(choice)] == [name] and choice.message.content is None
    assert ids(pool, tools=TOOLS, tool_choice="none") == ids(pool)

    free = chat(pool, tools=TOOLS, max_tokens=20).choices[0].message
    assert free.content and not free.tool_calls
    either = functools.partial(chat, pool, tools=TOOLS, response_format=in_format(TRIP), parallel_tool_calls=False)
    assert calls(either(logit_bias={token(pool, "<"): 100}).choices[0])
    Trip.model_validate_json(either(logit_bias={token(pool, "<"): -100}).choices[0].message.content)


def test_streamed_calls_add_up_to_the_same_calls(pool):
    asked = {"model": "tiny", "messages": HELLO, "seed": 3, "tools": TOOLS, "tool_choice": "required", "n": 4, "logit_bias": {END: 1}, "extra_body": COERCE}
    with pool.client.chat.completions.stream(**asked) as stream:
        streamed = [calls(it) for it in stream.get_final_completion().choices]
    assert streamed == [calls(it) for it in chat(pool, **asked).choices]


def test_langchain_calls_tools_reads_their_results_and_gets_structures(pool):
    model = langchain(pool, include_response_headers=True)
    question = HumanMessage("Will it rain?")
    for reply in (model.bind_tools([weather], tool_choice="weather").invoke([question]),
                  functools.reduce(lambda a, b: a + b, model.bind_tools([weather], tool_choice="weather").stream([question]))):
        [call] = reply.tool_calls
        result = weather.invoke(call)
        assert pool.gateway.status({"receipt": reply.response_metadata["headers"]["hearthmesh-receipt"]}) in ("audited", "checked")
    sizes = [model.bind_tools([weather], max_tokens=5).invoke(said).usage_metadata["input_tokens"] for said in ([question], [question, reply, result])]
    assert sizes[1] > sizes[0] + 60, "the call and its result are in the prompt"
    for method in ("json_schema", "function_calling"):
        assert isinstance(langchain(pool).with_structured_output(Trip, method=method).invoke("Plan a trip."), Trip)


def test_the_label_and_the_receipt_survive_langchains_invoke_and_stream(pool):
    asked = {"max_tokens": 5, "extra_body": {"hearthmesh": {"check": True}}}
    chats = langchain(pool, **asked)
    responses = ChatOpenAI(model="tiny", base_url=pool.gateway.url + "/v1", api_key=pool.gateway.token, use_responses_api=True,
                           http_client=openai.DefaultHttpxClient(trust_env=False), **asked)
    for ask in (lambda it: it.invoke("Hello"), lambda it: functools.reduce(lambda a, b: a + b, it.stream("Hello"))):
        integrity, receipt = ask(chats).response_metadata["system_fingerprint"].split(":")
        assert integrity == pool.gateway.status({"receipt": receipt}) == "checked"
        known = ask(responses).response_metadata
        assert known["metadata"]["hearthmesh_integrity"] == pool.gateway.status({"receipt": known["id"]}) == "checked"


def test_the_messages_that_openai_makes_can_be_sent_back_as_they_are(pool):
    completions = pool.client.chat.completions
    for more in {"response_format": Trip}, {"tools": [openai.pydantic_function_tool(Trip)], "tool_choice": "required", "parallel_tool_calls": False}:
        asked = {"model": "tiny", "messages": HELLO, "seed": 1, "extra_body": COERCE} | more
        with completions.stream(**asked) as stream:
            made = [it.choices[0].message for it in (stream.get_final_completion(), completions.parse(**asked))]
        for said in made:
            bare = said.model_dump(include={"role": True, "content": True, "tool_calls": {0: {"id": True, "function": {"name", "arguments"}}}})
            forms = [bare, said, said.model_dump(), said.to_dict(), said.model_dump() | {"annotations": []}]
            prompts = [chat(pool, messages=[*HELLO, it, *HELLO], max_tokens=1, extra_body=ENDLESS).prompt_token_ids for it in forms]
            assert prompts == prompts[:1] * len(forms)


def test_the_guides_examples_work_as_written(pool):
    examples = re.findall(r"```python\n(import os(?:, openai|\nfrom typing).*?)```", (ROOT / "docs" / "using.md").read_text(), re.S)
    given = {"GATEWAY": pool.gateway.url, "TOKEN": pool.gateway.token, "no_proxy": "*"}
    said = subprocess.check_output([sys.executable, "-c", "".join(examples)], env=os.environ | given, text=True)
    assert re.fullmatch(r"town='\w+'\n\[\{'name': 'Weather'.*\]\nmatches\n", said)


def test_each_way_of_sampling_has_its_effect(pool):
    greedy = ids(pool)
    assert greedy == ids(pool, {"top_k": 1}, temperature=2) == ids(pool, {"min_p": 1}, temperature=2) != ids(pool, {"top_k": -1}, temperature=2)
    assert set(ids(pool, logit_bias={"70": 100})) == {70} and greedy[0] not in ids(pool, logit_bias={str(greedy[0]): -100})
    variety = lambda **penalty: len(set(ids(pool, max_tokens=150, **penalty)))
    assert variety(frequency_penalty=-2) < variety() < min(variety(frequency_penalty=2), variety(presence_penalty=2))
    repeats = lambda **penalty: 150 - len(set(ids(pool, penalty, max_tokens=150)))
    assert repeats(repetition_penalty=2) == repeats(repeat_penalty=2) < repeats() == repeats(repeat_penalty=2, repeat_last_n=0)
    prompt = lambda **variables: chat(pool, max_tokens=1, extra_body=ENDLESS | {"chat_template_kwargs": variables}).prompt_token_ids
    assert len(prompt(add_generation_prompt=False)) < len(prompt(enable_thinking=False)) == len(prompt())


def test_choices_differ_and_one_receipt_covers_them_all(pool):
    answer = chat(pool, n=16, max_tokens=10, extra_body=ENDLESS | {"hearthmesh": {"check": True, "exact": False}})
    assert [it.index for it in answer.choices] == list(range(16)) and len({tuple(it.token_ids) for it in answer.choices}) == 16
    assert answer.usage.completion_tokens == 160 and answer.choices[0].token_ids == ids(pool, temperature=1, max_tokens=10)
    known = pool.gateway.get(f"/v1/receipts/{answer.id}")
    assert known["status"] == answer.hearthmesh["integrity"] == "checked"
    assert known["route"] == answer.hearthmesh["route"].split(",") and len(known["route"]) > 3


def test_a_prompt_that_is_refused_for_its_length_is_charged_and_mostly_unread(pool):
    limited = client(pool, pool.command("token", "wordy", "--rate", 0, "--tokens-per-min", 1000))
    ask = lambda: limited.completions.create(model="tiny", prompt="x " * 2_000_000)
    with pytest.raises(openai.BadRequestError, match=r"at least \d{5}:"):
        ask()
    with pytest.raises(openai.RateLimitError):
        ask()


def compare(pool, asked, token=..., **answer):
    path = "/v1/chat/comparisons" if "messages" in asked else "/v1/comparisons"
    return pool.gateway.call("POST", path, token, json=asked | {"answer": answer})


def test_an_answer_can_be_compared_with_the_reference_from_its_tokens_alone(pool):
    plain = {"model": "tiny", "messages": HELLO, "max_tokens": 40, "n": 2, "top_p": 0.8, "presence_penalty": 1, "logprobs": True}
    for asked in (plain | ENDLESS, plain | {"response_format": in_format(TRIP), "return_token_ids": True} | COERCE):
        answer = pool.gateway.call("POST", "/v1/chat/completions", json=asked).json()
        seeded, given = asked | {"seed": answer["hearthmesh"]["seed"]}, answer["choices"][1]["token_ids"]
        logprobs = [it["logprob"] for it in answer["choices"][1]["logprobs"]["content"]]
        found = compare(pool, seeded, token_ids=given, choice=1).json()
        assert (found["status"], found["first_difference"]) == ("matches", None)
        assert found["reference_logprobs"] == pytest.approx(logprobs, abs=0.01)
        another = 1 if given[9] != 1 else 70
        assert compare(pool, seeded, token_ids=given[:9] + [another] + given[10:], choice=1).json()["first_difference"] == 9
        assert compare(pool, asked, token_ids=given, logprobs=logprobs).json()["status"] == "matches"
        assert compare(pool, asked, token_ids=given, logprobs=logprobs[:-1] + [logprobs[-1] - 3]).json()["status"] == "differs"
        assert compare(pool, asked, token_ids=given).status_code == compare(pool, seeded, token_ids=[10**6]).status_code == 400
    assert pool.gateway.status(answer["hearthmesh"]) != "tainted" and not pool.gateway.get("/v1/verdicts")["verdicts"]
    thrifty = pool.command("token", "curious", "--rate", 0, "--tokens-per-min", 100)
    assert [compare(pool, {"prompt": [5] * 40, "seed": 1}, thrifty, token_ids=[5] * 9).status_code for _ in "ab"] == [200, 429]


def test_an_exact_answer_is_compared_bit_for_bit(pool):
    asked = {"prompt": "Once", "max_tokens": 40, "seed": 5, "logprobs": 0, "hearthmesh": {"exact": True}} | ENDLESS
    [choice] = pool.gateway.call("POST", "/v1/completions", json=asked).json()["choices"]
    logprobs = choice["logprobs"]["token_logprobs"]
    found = compare(pool, asked, token_ids=choice["token_ids"], logprobs=logprobs).json()
    assert (found["status"], found["tolerance"], found["reference_logprobs"]) == ("matches", 0, logprobs)
    logprobs[30] = float(np.nextafter(np.float32(logprobs[30]), np.float32(0)))
    assert compare(pool, asked, token_ids=choice["token_ids"], logprobs=logprobs).json()["first_difference"] == 30


HOSTILE = {
    "itself": {"$ref": "#"},
    "elsewhere": {"$ref": "http://127.0.0.1:9/schema"},
    "nothing": {"type": "integer", "minimum": 2, "maximum": 1},
    "unsupported": {"type": "array", "uniqueItems": True, "x-guidance": {"lenient": True}},
    "overflow": {"allOf": [{"type": "integer", "multipleOf": prime} for prime in (4294967291, 4294967279)]},
    "product": {"allOf": [{"anyOf": [{"properties": {f"{a}_{b}": {"const": 1}}} for b in range(9)]} for a in range(12)]},
}


@pytest.mark.parametrize("name", HOSTILE)
def test_a_hostile_schema_fails_its_own_request_only(pool, name):
    with concurrent.futures.ThreadPoolExecutor() as threads:
        hostile = threads.submit(chat, pool, client(pool, pool.new_token(name)), response_format=in_format(HOSTILE[name]), max_tokens=20)
        Trip.model_validate_json(chat(pool, response_format=in_format(TRIP)).choices[0].message.content)
        assert isinstance(hostile.exception(), openai.BadRequestError) and hostile.exception().code == "invalid_schema"


def test_a_costly_schema_is_charged(pool):
    # It is short enough to be shown to the model, and each pattern takes megabytes.
    costly = {"type": "string", "allOf": [{"pattern": rf"\p{{L}}{{{count}}}"} for count in range(60, 160)]}
    limited, other = (client(pool, pool.command("token", it, "--rate", 0, "--tokens-per-min", 1000)) for it in ("costly", "cheap"))
    # Its bytes alone cost less than that.
    with pytest.raises(openai.BadRequestError, match="no valid schema"):
        chat(pool, other, response_format=in_format(costly | {"type": "none"}), max_tokens=1)
    chat(pool, other, max_tokens=1)
    with pytest.raises(openai.BadRequestError, match="too much time or memory"):
        chat(pool, limited, response_format=in_format(costly), max_tokens=1)
    with pytest.raises(openai.RateLimitError):
        chat(pool, limited, max_tokens=1)


def test_a_schema_that_is_too_long_to_be_shown_fails_its_own_request_only(pool):
    deep = {"$defs": {f"d{at}": {"$ref": f"#/$defs/d{at + 1}"} for at in range(20_000)} | {"d20000": {"type": "integer"}}, "$ref": "#/$defs/d0"}
    with concurrent.futures.ThreadPoolExecutor() as threads:
        hostile = threads.submit(chat, pool, client(pool, pool.new_token("deep")), response_format=in_format(deep), max_tokens=20)
        Trip.model_validate_json(chat(pool, response_format=in_format(TRIP)).choices[0].message.content)
        assert isinstance(hostile.exception(), openai.BadRequestError) and hostile.exception().code == "context_length_exceeded"


def test_schemas_leave_no_process_behind_and_their_parent_is_started_again(pool):
    def children(pid):
        stats = (stat for path in Path("/proc").glob("[0-9]*/stat") if (stat := read(path)))
        return [int(stat.split()[0]) for stat in stats if stat.rsplit(")", 1)[1].split()[1] == str(pid)]

    def read(path):
        try:
            return path.read_text()
        except OSError:
            return None

    with chat(pool, response_format=in_format(TRIPS), n=3, stream=True) as stream:
        next(stream)
        [parent] = [it for it in children(pool.nodes["gateway:0"]["pid"]) if not runs_templates(it)]
    eventually(lambda: not children(parent), "they end with their answers")
    os.kill(parent, signal.SIGKILL)
    eventually(lambda: ") Z" in read(Path(f"/proc/{parent}/stat")), "it has ended")
    Trip.model_validate_json(chat(pool, response_format=in_format(TRIP)).choices[0].message.content)


def test_a_schema_is_kept_through_the_loss_of_a_volunteer(pool):
    def begin():
        # With the same key, it would follow a displaced try, and be displaced too.
        stream = chat(pool, response_format=in_format(TRIPS), stream=True, extra_body=COERCE | {"prompt_cache_key": os.urandom(8).hex()})
        return stream, [first := next(stream)], pool.gateway.get(f"/v1/receipts/{first.id}")

    stream, chunks, receipt = from_volunteers(begin, lambda it: it[2])
    lost = receipt["route"][1]
    os.kill(pool.nodes[lost]["pid"], signal.SIGKILL)
    chunks += stream
    jsonschema.validate(json.loads("".join(it.choices[0].delta.content for it in chunks)), TRIPS)
    assert {"s2-0", "s2-1"} <= set(chunks[-1].hearthmesh["route"].split(","))


def test_a_cheater_can_break_no_schema_and_taints_every_choice_and_the_check_says_so(tmp_path):
    with Pool.up(tmp_path, TINY + '[[cheater]]\nvolunteer = "s3-0"\nshare = 1.0\nattack = "skip"\n') as pool:
        abouts = []
        while not any(it["kind"] == "flagged" for it in connect(pool).gateway.get("/v1/verdicts")["verdicts"]):
            assert len(abouts) < 200, "it should long have been flagged"
            answer = chat(pool, n=8, seed=len(abouts), response_format=in_format(TRIP), extra_body={"hearthmesh": {"check": True, "exact": False, "coerce": True}})
            for choice in answer.choices:
                jsonschema.validate(json.loads(choice.message.content), TRIP)
            abouts.append(answer.hearthmesh)
        assert all(it["integrity"] == ("tainted" if "s3-0" in it["route"] else "checked") for it in abouts), abouts
        assert any("s3-0" in it["route"] for it in abouts)


def tiny_with(template, folder):
    """Puts the built-in model's parts together again, with another chat template."""
    hearthmesh("init", folder / "parts", "--model", "tiny", "--stages", 2, "--weights", "original", *HOSTS)
    parts = [gguf.GGUFReader(path) for path in sorted(folder.glob("parts/model/*.gguf"))]
    whole = gguf.GGUFWriter(folder / "it.gguf", "llama")
    for name, field in parts[0].fields.items():
        if not name.startswith(("GGUF.", "general.architecture")):
            whole.add_key_value(name, template if name == "tokenizer.chat_template" else field.contents(), *field.types)
    for first_layer, part in zip((0, 0, 8), parts):
        for tensor in part.tensors:
            name = re.sub(r"\d+", lambda layer: str(first_layer + int(layer[0])), tensor.name)
            whole.add_tensor(name, tensor.data, raw_dtype=tensor.tensor_type)
    whole.write_header_to_file(), whole.write_kv_data_to_file(), whole.write_tensors_to_file(), whole.close()
    return folder / "it.gguf"


def test_tools_go_through_a_template_that_knows_them(tmp_path):
    template = """{{ tools | tojson }}{% for m in messages %}({{ m.content }}{% if m.tool_calls -%}
        <|im_start|>{{ m.tool_calls | map(attribute='function') | list | tojson }}{% endif %}){% endfor %}"""
    with Pool.up(tmp_path, TINY.replace("tiny", tiny_with(template, tmp_path).name)) as pool:
        asked = {"tools": TOOLS[:1], "tool_choice": "required", "logprobs": True, "logit_bias": {"1": 100}, "parallel_tool_calls": False}
        [choice] = chat(connect(pool), **asked).choices
        written = "".join(it.token for it in choice.logprobs.content)
        assert written.startswith('<|im_start|>[{"name": "add", "arguments": {') and len(calls(choice)) == 1


def test_init_refuses_a_template_that_recurses(tmp_path):
    model = tiny_with("{% set n=namespace(s=1) %}{% set n.s=n %}{{n}}", tmp_path)
    assert "chat template" in hearthmesh("init", tmp_path / "pool", "--model", model, *HOSTS, expect=2).stderr
