"""A schema leaves a model's values alone: its user gets them, or an error that names one.

The model goes on from its last token: the prompt's picks one of its scripts.
"""

import json
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import pytest
from models import small
from pool import Pool

CALL = '<tool_call>\n{"name": "go", "arguments": '
SCRIPTS = {
    "A": ['{"a": ', "9.", "51", " }"],
    "B": ['{"b": ', "25", "e-", "08", "  }"],
    "C": ['{"c": [', "15", ".5e2", ", 70", ".00", "]}"],
    "D": ['{"id"', ": 7", ', "age"', ": 31}"],
    "E": ['{"years"', ": 31", "   }"],
    "F": [CALL, '{"to"', ": 1}", "}\n</tool_call>"],
    "G": ["one ", "ST", "OP two"],
    "H": [CALL + "{}}\n</tool_call>", "\nThanks."],
    "I": [CALL + "{ }}\n</tool_call>", "\n<tool_", "response>"],
    "J": ['{"to": "read', '", ', '"b": 2}'],
    "K": ['{"to": "PT1H30', 'S"}'],
    "L": ['{"to": "2024-05-06T09:30:00', '" }'],
    "M": [CALL + '{"at": "2024-05-06T09:30', '", "cc":', " null", ', "only"', ': ["read"]}}\n</tool_call>'],
}
# For a second model, since one with more scripts is less sure of each.
SLIPS = {
    "N": ['<tool_call>{"name', '":"', 'go","arguments":', '{"q"', ": 3}}</tool_call>"],
    "O": ['<tool_call>\n{"name": "', "delete_f", "ile", '", "arguments": ', '{"path": "/a"}}\n</tool_call>'],
    "T": ['<tool_call>\n{"name": "set", "arguments": {"mode": "', "Fast"],
    "U": ['fast"', '}}\n</tool_call>\n<tool_call>\n{"name": "', "delete_f"],
    "V": ["<tool_call>", '\n{"name": "go", "arguments": ', '{"q"'],
    "P": ['{"to": "Hello', "!!", '"}'],
    "Q": ['{"to": "Price 1.500', ", ", 'or less"}'],
    "R": ['{"ids": [', ' "'],
    "S": ["17", '], "to": 4}'],
}
WORDS = [word for script in SCRIPTS.values() for word in script] + [',"']
ID = {word: 257 + at for at, word in enumerate([*WORDS, "<|im_start|>", "<|im_end|>"])}
SLIP_WORDS = list(dict.fromkeys(word for script in SLIPS.values() for word in script))
SLIP_ID = {word: 257 + at for at, word in enumerate([*SLIP_WORDS, "<|im_start|>", "<|im_end|>"])}
# It shows only the tools' names, so that large schemas make no long prompt.
TEMPLATE = """{% for t in tools or [] %}{{ t.function.name }} {% endfor %}{% for m in messages %}{{ m.content }}
{%- for c in m.tool_calls or [] %}<tool_call>\n{{ c.function | tojson }}\n</tool_call>{% endfor %}{% endfor %}"""
# What the model likes best once it is off its script.
OTHERWISE = {ord("}"): 30, ord('"'): 25, ord("4"): 20, ord(":"): 20}
COERCE = {"hearthmesh": {"coerce": True}}
INTEGER = {"type": "integer"}


def serving(
    tmp_path_factory: pytest.TempPathFactory,
    scripts: dict[str, list[str]],
    known: list[str],
    ids: dict[str, int],
    template: str = TEMPLATE,
) -> Iterator[Pool]:
    folder = tmp_path_factory.mktemp("own")
    # One that ends with a word of another script goes on as that does.
    chains = [[ord(first), *(ids[it] for it in [*words, "<|im_end|>"])] for first, words in scripts.items()][::-1]
    model = small.write(
        folder / "model.gguf",
        vocabulary=small.byte_vocabulary(known),
        template=template,
        follows=dict(pair for chain in chains for pair in pairwise(chain)),
        width=256,
        sureness=0.2,
    )
    with Pool.up(folder, small.scenario(model)) as pool:
        yield pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    yield from serving(tmp_path_factory, SCRIPTS, WORDS, ID)


@pytest.fixture(scope="module")
def slipping(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    yield from serving(tmp_path_factory, SLIPS, SLIP_WORDS, SLIP_ID)


def asking(said: str, **required: Any) -> dict[str, Any]:
    schema = {"type": "object", "properties": required, "required": list(required)}
    return {
        "messages": [{"role": "user", "content": said}],
        "temperature": 0,
        "max_tokens": 80,
        "logit_bias": OTHERWISE,
        "return_token_ids": True,
    } | (
        {"response_format": {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}}
        if required
        else {}
    )


def chat(pool: Pool, asked: dict[str, Any]) -> Any:
    reply = pool.gateways[0].call("POST", "/v1/chat/completions", json=asked)
    assert reply.ok, reply.text
    return reply


def streamed(pool: Pool, asked: dict[str, Any]) -> tuple[str, Any]:
    """A stream's text, and its last event."""
    lines = chat(pool, asked | {"stream": True}).text.split("\n")
    events = [json.loads(line[6:]) for line in lines if line.startswith("data: {")]
    return "".join(it["delta"].get("content") or "" for event in events for it in event.get("choices", [])), events[-1]


def refusal(pool: Pool, asked: dict[str, Any]) -> tuple[str, Any]:
    """The path and the value that its error names, streamed or not."""
    reply = pool.gateways[0].call("POST", "/v1/chat/completions", json=asked)
    assert reply.status_code == 400, reply.text
    whole, last = reply.json()["error"], streamed(pool, asked)[1]["error"]
    assert [whole[it] for it in ("code", "path", "value")] == ["invalid_schema", last["path"], last["value"]]
    return whole["path"], whole["value"]


def coerced_answer(pool: Pool, asked: dict[str, Any]) -> tuple[str, list[str]]:
    """Its text, and the paths at which a mask chose."""
    answer = chat(pool, asked | COERCE).json()
    return answer["choices"][0]["message"]["content"], answer["hearthmesh"]["coerced"]


def compared(pool: Pool, asked: dict[str, Any], tokens: list[int]) -> Any:
    given = asked | {"answer": {"token_ids": tokens, "exact": True}}
    return pool.gateways[0].call("POST", "/v1/chat/comparisons", json=given).json()["status"]


def closed(asked: dict[str, Any]) -> dict[str, Any]:
    asked["response_format"]["json_schema"]["schema"]["additionalProperties"] = False
    return asked


@pytest.mark.parametrize(
    ("script", "required", "wanted"),
    [
        ("A", {"a": {"type": "number", "maximum": 10}}, '{"a": 9.51 }'),
        ("B", {"b": {"type": "number", "maximum": 1}}, '{"b": 25e-08  }'),
        ("C", {"c": {"type": "array", "items": {"type": "integer"}}}, '{"c": [1550, 70]}'),
        ("D", {"age": {"type": "integer"}}, '{"id": 7, "age": 31}'),
    ],
)
def test_what_fits_is_kept(pool: Pool, script: str, required: dict[str, Any], wanted: str) -> None:
    assert_always_gives(pool, script, required, wanted, {})


@pytest.mark.parametrize(
    ("script", "required", "wanted"),
    [
        ("A", {"a": {"type": "number", "maximum": 10}}, '{"a": 9.51 }'),
        ("A", {"a": {"type": "number", "maximum": 5}}, '{"a": 4}'),
        ("E", {"age": INTEGER}, '{"age":4}'),
    ],
)
def test_what_a_coercing_mask_bans_leaves_no_trace(
    pool: Pool, script: str, required: dict[str, Any], wanted: str
) -> None:
    assert_always_gives(pool, script, required, wanted, {"coerce": True})


def assert_always_gives(pool: Pool, script: str, required: dict[str, Any], wanted: str, how: dict[str, bool]) -> None:
    # Some of these sessions are canaries, and the longer ones leave their caches to the next.
    for padding in range(0, 240, 30):
        asked = asking(str(padding)[-2:] * padding + script, **required) | {"hearthmesh": how}
        answer = chat(pool, asked | {"n": 2, "hearthmesh": how | {"check": True}}).json()
        assert [(it["message"]["content"], it["finish_reason"]) for it in answer["choices"]] == [(wanted, "stop")] * 2
        tokens = answer["choices"][0]["token_ids"]
        assert (answer["hearthmesh"]["integrity"], answer["usage"]["completion_tokens"]) == ("checked", 2 * len(tokens))
        assert streamed(pool, asked)[0] == wanted
    assert compared(pool, asked, tokens) == "matches"


@pytest.mark.parametrize(("script", "schema"), [("B", {"b": {"maximum": 1}}), ("D", {"age": {"type": "integer"}})])
def test_an_answer_that_is_cut_short_while_it_is_held_has_the_models_own_tokens(
    pool: Pool, script: str, schema: Any
) -> None:
    for count in range(1, len(SCRIPTS[script])):
        [answer] = chat(pool, asking(script, **schema) | {"max_tokens": count}).json()["choices"]
        assert (answer["message"]["content"], answer["finish_reason"]) == ("".join(SCRIPTS[script][:count]), "length")


SMALL = {"type": "object", "properties": {"a": {"type": "number", "maximum": 5}}, "required": ["a"]}
FORMAT = {"type": "json_schema", "schema": SMALL}
APIS: dict[str, Any] = {
    "chat/completions": asking("A", a=SMALL["properties"]["a"]),  # type: ignore[index]
    "responses": {"input": "A", "text": {"format": FORMAT | {"name": "it"}}},
    "messages": {"messages": [{"role": "user", "content": "A"}], "max_tokens": 80, "output_config": {"format": FORMAT}},
}


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("api", APIS)
def test_a_value_that_breaks_its_schema_is_given_or_refused_and_never_changed(
    pool: Pool, api: str, streams: bool
) -> None:
    gateway = pool.gateways[0]
    # Some of these sessions are canaries.
    for _ in range(8):
        reply = gateway.call("POST", f"/v1/{api}", json=APIS[api] | {"temperature": 0, "stream": streams})
        assert reply.status_code == (200 if streams else 400)
        *before, last = [json.loads(it[6:]) for it in reply.text.split("\n") if it.startswith("data: {")] or [
            reply.json()
        ]
        error = next(it["error"] for it in [*before, last] if "error" in it)
        assert (error["path"], error["value"]) == ("/a", 9.51)
        assert "`/a`, 9.51 is greater than the maximum of 5" in error["message"] and "coerce" in error["message"]
        assert error["receipt"] == reply.headers["Hearthmesh-Receipt"] and error["receipt"] in error["message"]
        assert gateway.status(error) in ("audited", "checked")
        assert not any("9." in json.dumps(it.get("delta") or it.get("choices")) for it in before)


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("api", APIS)
def test_a_coerced_answer_fits_and_says_where_a_mask_chose(pool: Pool, api: str, streams: bool) -> None:
    for most, coerced in (5, ["/a"]), (10, []):
        asked = json.loads(json.dumps(APIS[api]).replace('"maximum": 5', f'"maximum": {most}'))
        asked |= {"temperature": 0, "stream": streams, "logit_bias": OTHERWISE} | COERCE
        reply = pool.gateways[0].call("POST", f"/v1/{api}", json=asked)
        assert reply.ok and f'"coerced":{json.dumps(coerced)}' in reply.text, reply.text


@pytest.mark.parametrize(
    ("script", "required", "wanted"),
    [
        ("B", {"b": {"type": "number", "maximum": 1}}, {"b": 25e-08}),
        ("C", {"c": {"type": "array", "items": INTEGER}}, {"c": [1550, 70]}),
        ("D", {"age": INTEGER}, {"id": 7, "age": 31}),
        ("K", {"to": {"type": "string", "format": "duration"}}, {"to": "PT1H30S"}),
    ],
)
def test_a_mask_that_bans_a_valid_spelling_says_so(pool: Pool, script: str, required: Any, wanted: Any) -> None:
    said, coerced = coerced_answer(pool, asking(script, **required))
    assert any(path.startswith(f"/{key}") for path in coerced for key in required) or json.loads(said) == wanted


def test_a_coerced_answer_is_the_same_as_a_canary_and_matches_the_reference(pool: Pool) -> None:
    asked = APIS["chat/completions"] | {"hearthmesh": {"coerce": True, "check": True}, "logprobs": True}
    for _ in range(12):
        answer = chat(pool, asked).json()
        [choice], about = answer["choices"], answer["hearthmesh"]
        assert (choice["message"]["content"], about["coerced"], about["integrity"]) == ('{"a": 4}', ["/a"], "checked")
    assert compared(pool, asked, choice["token_ids"]) == "matches"
    assert compared(pool, asked | {"hearthmesh": {}}, choice["token_ids"]) == "differs"


def test_a_key_that_is_missing_is_named(pool: Pool) -> None:
    assert refusal(pool, asking("E", age=INTEGER)) == ("", {"years": 31})


def test_the_model_is_shown_the_schema_on_each_api(pool: Pool) -> None:
    asked = asking("B", b={"maximum": 1})
    schema = json.dumps(asked["response_format"]["json_schema"]["schema"], separators=(",", ":"))
    for before in [], [{"role": "system", "content": "Be brief."}]:
        prompt = bytes(
            it
            for it in chat(pool, asked | {"messages": before + asked["messages"]}).json()["prompt_token_ids"]
            if it < 256
        )
        assert prompt.startswith(b"Be brief.\n\nAnswer in JSON" if before else b"Answer in JSON")
    counted = {"messages": "messages/count_tokens", "responses": "responses/input_tokens"}
    counts = {
        pool.gateways[0].call("POST", f"/v1/{path}", json=APIS[api]).json()["input_tokens"]
        for api, path in counted.items()
    }
    assert len(counts) == 1 and counts.pop() > len(schema)


def test_the_model_is_told_the_keys_of_an_object_that_has_no_others(pool: Pool) -> None:
    prompt = bytes(it for it in chat(pool, closed(asking("B", b={}))).json()["prompt_token_ids"] if it < 256)
    assert b' keys "b". ' in prompt and b"additionalProperties" not in prompt


@pytest.mark.parametrize("choice", ["auto", "required"])
def test_a_call_that_does_not_fit_is_the_models_own_unless_its_tool_is_strict(pool: Pool, choice: str) -> None:
    parameters = {"type": "object", "properties": {"to": {"type": "string"}, "cc": {}}, "required": ["to", "cc"]}
    asked = asking("F") | {"tools": offering("go", parameters=parameters), "tool_choice": choice}
    [call] = chat(pool, asked).json()["choices"][0]["message"]["tool_calls"]
    assert call["function"]["arguments"] == '{"to": 1}'
    del parameters["required"]
    assert refusal(pool, asked | {"tools": offering("go", parameters=parameters, strict=True)}) == ("/to", 1)


@pytest.mark.parametrize("choice", ["auto", "required"])
@pytest.mark.parametrize("script", "HI")
def test_words_after_a_call_are_not_turned_into_another(pool: Pool, script: str, choice: str) -> None:
    more = {"tools": [{"type": "function", "function": {"name": "go"}}], "tool_choice": choice}
    [answer] = chat(pool, asking(script) | more | {"logit_bias": {ord("<"): 30, ord("\n"): 20}}).json()["choices"]
    assert (len(answer["message"]["tool_calls"]), answer["finish_reason"]) == (1, "tool_calls")


@pytest.mark.parametrize(
    ("script", "schema", "wanted"),
    [
        ("J", {"type": "string", "maxLength": 9}, "read"),
        ("J", {"enum": ["read", "read-write"]}, "read"),
        ("K", {"type": "string", "format": "duration"}, "PT1H30S"),
    ],
)
def test_a_string_keeps_the_value_that_the_model_gave_it(pool: Pool, script: str, schema: Any, wanted: str) -> None:
    more = {"b": 2} if script == "J" else {}
    asked = closed(asking(script, to=schema, **dict.fromkeys(more, INTEGER)))
    asked |= {"logit_bias": {ord("-"): 30, ord("}"): 25, ID[',"']: 20}}
    assert json.loads(chat(pool, asked).json()["choices"][0]["message"]["content"]) == {"to": wanted} | more


def test_a_time_is_given_no_zone(pool: Pool) -> None:
    assert refusal(pool, asking("L", to={"type": "string", "format": "date-time"})) == ("/to", "2024-05-06T09:30:00")


def test_a_string_is_not_cut_to_its_pattern_or_its_length(slipping: Pool) -> None:
    assert refusal(slipping, asking("P", to={"type": "string", "pattern": "^[A-Za-z ]*$"})) == ("/to", "Hello!!")
    assert refusal(slipping, asking("Q", to={"type": "string", "maxLength": 11})) == ("/to", "Price 1.500, or less")


def test_a_pattern_that_could_spell_a_time_zone_is_not_led_to_one(slipping: Pool) -> None:
    asked = asking("P", to={"type": "string", "pattern": "^[A-Za-z0-9 .,:+-]*$"})
    assert refusal(slipping, asked) == ("/to", "Hello!!")
    assert coerced_answer(slipping, asked) == ('{"to": "Hello"}', ["/to"])


def test_a_number_in_a_string_counts_in_full_towards_its_length(slipping: Pool) -> None:
    asked = asking("Q", to={"type": "string", "maxLength": 11})
    assert coerced_answer(slipping, asked) == ('{"to": "Price 1.500"}', ["/to"])


@pytest.mark.parametrize("schema", [{"type": "string", "maxLength": 9}, {"enum": ["read", "read-write"]}])
def test_a_coerced_string_keeps_its_value_though_the_next_key_is_banned(pool: Pool, schema: Any) -> None:
    asked = closed(asking("J", to=schema)) | {"logit_bias": {ord("-"): 30, ord("}"): 25, ID[',"']: 20}}
    assert coerced_answer(pool, asked)[0] == '{"to": "read"}'


@pytest.mark.parametrize(
    ("script", "parameters", "more", "arguments"),
    [
        ("F", {"type": "object"}, {}, {"to": 1}),
        ("F", {"type": "object"}, COERCE, {"to": 1}),
        ("G", {"type": "object", "properties": {}}, COERCE, {}),
    ],
)
def test_a_tool_that_lists_nothing_gets_the_models_arguments_or_none_if_it_takes_none(
    pool: Pool, script: str, parameters: Any, more: dict[str, Any], arguments: Any
) -> None:
    forced = {"tools": offering("go", parameters=parameters), "tool_choice": "required", "parallel_tool_calls": False}
    asked = asking(script) | forced | more | {"logit_bias": {ord('"'): 30}}
    [call] = chat(pool, asked).json()["choices"][0]["message"]["tool_calls"]
    assert json.loads(call["function"]["arguments"]) == arguments


def test_a_forced_call_that_lacks_the_templates_blanks_has_the_models_own_tokens(slipping: Pool) -> None:
    tools = [{"type": "function", "function": {"name": "go", "parameters": {"type": "object"}}}]
    [answer] = chat(slipping, asking("N") | {"tools": tools, "tool_choice": "required"}).json()["choices"]
    assert answer["token_ids"] == [SLIP_ID[it] for it in [*SLIPS["N"], "<|im_end|>"]]
    assert [json.loads(it["function"]["arguments"]) for it in answer["message"]["tool_calls"]] == [{"q": 3}]


def offering(*names: str, **more: Any) -> list[dict[str, Any]]:
    return [{"type": "function", "function": {"name": it, "parameters": {"type": "object"}} | more} for it in names]


def after_a_call_to(name: str, said: str) -> list[dict[str, Any]]:
    call = {"id": "a", "type": "function", "function": {"name": name, "arguments": "{}"}}
    return [
        {"role": "user", "content": "Hi"},
        {"role": "assistant", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "a", "content": "Done"},
        {"role": "user", "content": said},
    ]


def only(name: str, mode: str) -> dict[str, Any]:
    return {"type": "allowed_tools", "allowed_tools": {"mode": mode, "tools": offering(name)}}


@pytest.mark.parametrize(
    ("script", "more", "called"),
    [
        ("O", {}, "delete_file"),
        ("O", {"tools": offering("delete_folder", strict=True)}, None),
        ("O", {"tools": offering("delete_folder", "go"), "tool_choice": "required"}, None),
        ("O", {"tool_choice": "required", "messages": after_a_call_to("delete_file", "O")}, None),
        ("O", {"tools": offering("delete_file", "delete_folder"), "tool_choice": only("delete_folder", "auto")}, None),
        # These ask for a call to that tool, whatever the model would do.
        ("O", {"tool_choice": {"type": "function", "function": {"name": "delete_folder"}}}, "delete_folder"),
        ("O", {"tool_choice": only("delete_folder", "required")}, "delete_folder"),
        ("O", {"tool_choice": "required"}, "delete_folder"),
        ("O", {"tool_choice": "required", "messages": after_a_call_to("delete_folder", "O")}, "delete_folder"),
        ("P", {"tool_choice": "required"}, "delete_folder"),
    ],
)
def test_a_call_to_a_tool_that_is_not_on_offer_keeps_its_name_or_is_refused_by_it(
    slipping: Pool, script: str, more: dict[str, Any], called: str | None
) -> None:
    asked = asking(script) | {"tools": offering("delete_folder"), "max_tokens": 120} | more
    reply = slipping.gateways[0].call("POST", "/v1/chat/completions", json=asked)
    if called:
        [answer] = reply.json()["choices"]
        assert [it["function"]["name"] for it in answer["message"]["tool_calls"]] == [called]
        assert answer["finish_reason"] == "tool_calls"
        return
    assert (reply.status_code, reply.json()["error"]["code"]) == (400, "invalid_schema")
    last = chat(slipping, asked | {"stream": True}).text.split("data: ")[-1]
    assert all("`delete_file`" in it["error"]["message"] for it in (reply.json(), json.loads(last)))


@pytest.mark.parametrize("choice", ["required", "allowed_tools"])
def test_a_later_call_keeps_its_name_though_a_value_of_the_first_was_led(slipping: Pool, choice: str) -> None:
    tools = offering("delete_folder") + offering("set", parameters={"properties": {"mode": {"enum": ["fast"]}}})
    among = {"type": choice, choice: {"mode": "required", "tools": tools}}
    more = {"tools": tools, "tool_choice": choice if choice == "required" else among}
    asked = asking("T") | more | COERCE | {"logit_bias": OTHERWISE | {SLIP_ID['fast"']: 35}}
    reply = slipping.gateways[0].call("POST", "/v1/chat/completions", json=asked)
    assert reply.status_code == 400 and "`delete_file`" in reply.text


def test_no_part_of_a_barred_call_is_given_out(slipping: Pool) -> None:
    more = {"tools": offering("delete_file", "delete_folder"), "tool_choice": only("delete_folder", "auto")}
    [cut] = chat(slipping, asking("O") | more | {"max_tokens": len(SLIPS["O"]) - 1}).json()["choices"]
    assert (cut["finish_reason"], cut["message"].get("tool_calls")) == ("length", None)
    assert "tool_calls" not in chat(slipping, asking("O") | more | {"stream": True}).text
    whole = asking("O") | more | {"max_tokens": len(SLIPS["O"])}
    reply = slipping.gateways[0].call("POST", "/v1/chat/completions", json=whole)
    assert reply.status_code == 400 and "/a" not in reply.json()["error"]["message"]
    assert "tool_calls" not in chat(slipping, whole | {"stream": True}).text


@pytest.mark.parametrize("opening", [SLIP_ID["<tool_call>"], ord("<")])
def test_a_model_that_is_led_from_words_to_a_call_keeps_its_arguments(slipping: Pool, opening: int) -> None:
    more = {"tools": offering("go"), "tool_choice": "required", "parallel_tool_calls": False}
    biases = {opening: 40, SLIP_ID['{"q"']: 35, ord("}"): 20}
    answer = chat(slipping, asking("P") | more | {"logit_bias": biases}).json()
    assert json.loads(answer["choices"][0]["message"]["tool_calls"][0]["function"]["arguments"]) == {"q": 3}


def test_a_list_is_not_closed_because_the_model_would_quote_its_numbers(slipping: Pool) -> None:
    asked = asking("R", ids={"type": "array", "items": {"type": "integer"}}, to={"type": "integer"})
    answer = chat(slipping, asked | {"logit_bias": {SLIP_ID["17"]: 30}} | COERCE).json()
    assert json.loads(answer["choices"][0]["message"]["content"]) == {"ids": [17], "to": 4}


@pytest.mark.parametrize("more", [{}, COERCE])
def test_a_tool_that_is_not_strict_is_read_as_its_author_meant_it(pool: Pool, more: dict[str, Any]) -> None:
    fields = {
        "at": {"type": "string", "format": "date-time"},
        "cc": {"type": "string", "nullable": True},
        "only": {"type": "array", "items": {"type": "string"}, "enum": ["read", "write"]},
    }
    tools = [{"type": "function", "function": {"name": "go", "parameters": {"properties": fields}}}]
    [call] = chat(pool, asking("M") | {"tools": tools} | more).json()["choices"][0]["message"]["tool_calls"]
    assert json.loads(call["function"]["arguments"]) == {"at": "2024-05-06T09:30", "cc": None, "only": ["read"]}


@pytest.mark.parametrize(("least", "wanted"), [(1, "one "), (2, "one "), (3, "one STOP two")])
def test_a_stop_string_counts_if_it_ends_after_min_tokens(pool: Pool, least: int, wanted: str) -> None:
    answer = chat(pool, asking("G") | {"stop": ["STOP", "TOP two and"], "min_tokens": least}).json()
    assert answer["choices"][0]["message"]["content"] == wanted


@pytest.mark.parametrize("is_strict", [False, True])
def test_each_of_very_many_large_tools_keeps_its_schema(pool: Pool, is_strict: bool) -> None:
    def field(at: int) -> dict[str, Any]:
        kinds: list[dict[str, Any]] = [
            {"type": "number", "minimum": -at / 100, "maximum": at * 1.25},
            {"type": "integer", "minimum": at, "maximum": 1000 * at},
            {"type": "string", "format": ["email", "uri", "date-time"][at % 3], "maxLength": 100 + at},
            {"type": "string", "pattern": f"^[a-z]{{2,8}}-{at}$"},
        ]
        return kinds[at % 4]

    def tool(name: str, number: int) -> dict[str, Any]:
        fields = {f"f{at}": field(at) for at in range(24 * number, 24 * number + 24)} | {"to": {"const": 4}}
        schema = {"type": "object", "properties": fields, "required": ["to"]}
        return {"type": "function", "function": {"name": name, "parameters": schema, "strict": is_strict}}

    tools = [tool(f"t{number}", number) for number in range(127)] + [tool("go", 127)]
    asked = asking("F") | {"tools": tools, "tool_choice": "required", "parallel_tool_calls": False}
    if is_strict:
        assert refusal(pool, asked) == ("/to", 1)
    answer = chat(pool, asked | COERCE).json()
    assert json.loads(answer["choices"][0]["message"]["tool_calls"][0]["function"]["arguments"]) == {"to": 4}


def test_a_schema_that_overflows_the_stack_is_charged_and_fails_only_its_own_request(pool: Pool) -> None:
    links: dict[str, Any] = {f"d{at}": {"$ref": f"#/$defs/d{at + 1}"} for at in range(20_000)}
    deep = {"$defs": links | {"d20000": INTEGER}, "properties": {"to": {"$ref": "#/$defs/d0"}}}
    asked = asking("F") | {"tools": offering("go", parameters=deep, strict=True)}
    # Its refusal alone costs a context of 2,048 tokens.
    limited = pool.command("token", "costly", "--rate", 0, "--tokens-per-min", 2300)
    error = pool.gateways[0].call("POST", "/v1/chat/completions", limited, json=asked).json()["error"]
    assert pool.gateways[0].call("POST", "/v1/chat/completions", limited, json=asking("F")).status_code == 429
    assert error["code"] == "invalid_schema" and "too much time or memory" in error["message"]
    [answer] = chat(pool, asking("F") | {"tools": offering("go", parameters=deep)} | COERCE).json()["choices"]
    assert answer["message"]["tool_calls"][0]["function"]["arguments"] == '{"to": 1}'


@pytest.fixture(scope="module")
def bare(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    """Its calls have no mark, as those of Llama 3.1."""
    scripts = {
        "W": ['{"name": "', "Bob", '", ', '"age": 31}'],
        "X": ['{"name":"', "Eve", '","arguments":', "{}}"],
    }
    words = [word for script in scripts.values() for word in script]
    ids = {word: 257 + at for at, word in enumerate([*words, "<|im_start|>", "<|im_end|>"])}
    template = TEMPLATE.replace("<tool_call>\n", "").replace("\n</tool_call>", "")
    yield from serving(tmp_path_factory, scripts, words, ids, template)


def test_a_name_in_plain_json_is_no_call_to_a_tool_of_that_name(bare: Pool) -> None:
    more = {"tools": offering("Person", "Pet"), "tool_choice": "required", "parallel_tool_calls": False}
    asked = asking("W") | more | {"logit_bias": OTHERWISE | {ord("r"): 20}}
    reply = bare.gateways[0].call("POST", "/v1/chat/completions", json=asked)
    assert reply.status_code == 400 and "`Bob`" in reply.text
    assert "`Eve`" in bare.gateways[0].call("POST", "/v1/chat/completions", json=asking("X") | more).text


GROUPED = {
    "a": ['{"a": 8', "5,", "0", "00", "}"],
    "b": ['{"a": 2,', "450", ".75", " }"],
    "c": ['{"a": 1', "_", "250,", "300", ",\n", '"b": 7}'],
    "d": ['{"a":  19', ",99", "  }"],
    "e": ['{"a":31', ",", ' "b": 2}'],
    "f": ['{"a": [100', ",200", ",300", "]}"],
    "g": ['{"a":6,', "01", " or so"],
    "h": [CALL + '{"a": 54,', "074", "}}\n</tool_call>"],
    # It has to be led to its JSON.
    "i": ["Everest"],
    '"': ['a":', " 8,", "849", "\n}"],
}


def ids_of(scripts: dict[str, list[str]]) -> dict[str, int]:
    words = dict.fromkeys(word for script in scripts.values() for word in script)
    return {word: 257 + at for at, word in enumerate([*words, "<|im_start|>", "<|im_end|>"])}


@pytest.fixture(scope="module")
def grouping(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    """It writes numbers with separators, as it has read them."""
    yield from serving(tmp_path_factory, GROUPED, list(ids_of(GROUPED))[:-2], ids_of(GROUPED))


@pytest.mark.parametrize(
    ("script", "required", "written"),
    [
        ("a", {"a": INTEGER}, "85,000"),
        ("a", {"a": INTEGER, "b": INTEGER}, "85,000"),
        ("b", {"a": {"type": "number"}}, "2,450.75"),
        ("b", {"a": {"type": "number"}, "b": INTEGER}, "2,450.75"),
        ("c", {"a": INTEGER, "b": INTEGER}, "1_250,300"),
        ("d", {"a": {"type": "number"}}, "19,99"),
        ("d", {"a": {"type": "number"}, "b": INTEGER}, "19,99"),
        ("g", {"a": INTEGER, "b": INTEGER}, "6,01 or so"),
        ("c", {"a": INTEGER}, "1_250,300"),
        ("i", {"a": INTEGER}, "8,849"),
    ],
)
def test_a_number_is_not_cut_at_a_separator(
    grouping: Pool, script: str, required: dict[str, Any], written: str
) -> None:
    asked = closed(asking(script, **required))
    assert refusal(grouping, asked) == ("/a", written)
    assert not any(it.isdigit() for it in streamed(grouping, asked)[0])


def test_a_list_is_not_cut_to_its_length(grouping: Pool) -> None:
    assert refusal(grouping, asking("f", a={"type": "array", "maxItems": 2})) == ("/a", [100, 200, 300])


def test_a_model_is_led_to_no_optional_key(grouping: Pool) -> None:
    asked = closed(asking("e", a=INTEGER))
    assert refusal(grouping, asked) == ("", {"a": 31, "b": 2})
    asked["response_format"]["json_schema"]["schema"]["properties"]["phone"] = {"const": 4}
    assert refusal(grouping, asked) == ("", {"a": 31, "b": 2})


def test_a_calls_number_keeps_its_thousands(grouping: Pool) -> None:
    assert refusal(grouping, asking("h") | {"tools": offering("go", strict=True)}) == ("/a", "54,074")
    [answer] = chat(grouping, asking("h") | {"tools": offering("go")}).json()["choices"]
    assert [it["function"]["arguments"] for it in answer["message"]["tool_calls"]] == ['{"a": 54,074}']
    asked = {"messages": asking("h")["messages"], "max_tokens": 20, "tools": [{"name": "go", "input_schema": {}}]}
    [block] = grouping.gateways[0].call("POST", "/v1/messages", json=asked | {"temperature": 0}).json()["content"]
    assert block["input"] == {"INVALID_JSON": '{"a": 54,074}'}


def test_an_answer_that_is_cut_short_at_a_comma_has_that_comma(grouping: Pool) -> None:
    for count, wanted in enumerate(['{"a": 8', '{"a": 85,', '{"a": 85,0', '{"a": 85,000'], start=1):
        [answer] = chat(grouping, asking("a", a=INTEGER) | {"max_tokens": count}).json()["choices"]
        assert (answer["message"]["content"], answer["finish_reason"]) == (wanted, "length")


OVERSHOOTING = {
    "k": ['<tool_call>\n{"name": "set", "arguments": {"v": [', "99", " ]"],
    "l": ["3", ", ", "99"],
    "m": ["]}", "}\n</tool_call>\n" + CALL, '{"path"', ': "/a"}}\n</tool_call>'],
}


@pytest.fixture(scope="module")
def overshooting(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    """It writes 99 for each item of a list."""
    yield from serving(tmp_path_factory, OVERSHOOTING, list(ids_of(OVERSHOOTING))[:-2], ids_of(OVERSHOOTING))


def test_a_call_keeps_its_arguments_after_any_number_of_values_were_coerced(overshooting: Pool) -> None:
    values = {"type": "array", "items": {"type": "integer", "maximum": 5}, "minItems": 10, "maxItems": 10}
    tools = offering("go") + offering("set", parameters={"properties": {"v": values}})
    seconds = {ids_of(OVERSHOOTING)[OVERSHOOTING[it][0]]: 35 for it in "lm"}
    asked = asking("k") | {"tools": tools, "logit_bias": OTHERWISE | seconds} | COERCE
    [answer] = chat(overshooting, asked).json()["choices"]
    arguments = [json.loads(it["function"]["arguments"]) for it in answer["message"]["tool_calls"]]
    assert arguments == [{"v": [3] * 10}, {"path": "/a"}]


LED = {
    "r": ["Sure"],
    "{": ["age"],
    '"': ["years", '":', ' "-', '3"', "\n}"],
    ",": ['"days":', " 4", " }"],
    ":": [' "-'],
}


@pytest.fixture(scope="module")
def led(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    """It begins with words, has keys of its own, puts a number in quotation marks, and would end after that."""
    yield from serving(tmp_path_factory, LED, list(ids_of(LED))[:-2], ids_of(LED))


@pytest.mark.parametrize("wanted", [{"years": -3}, {"days": 4, "years": -3}])
def test_a_model_is_led_as_far_as_its_keys_and_names_them_itself(led: Pool, wanted: dict[str, int]) -> None:
    asked = closed(asking("r", **dict.fromkeys(wanted, INTEGER))) | {"logit_bias": {}, "logprobs": True}
    # Some of these sessions are canaries.
    for _ in range(8):
        [answer] = chat(led, asked).json()["choices"]
        assert json.loads(answer["message"]["content"]) == wanted
        assert streamed(led, asked)[0] == answer["message"]["content"]
    assert compared(led, asked, answer["token_ids"]) == "matches"


@pytest.mark.parametrize(
    ("listed", "required", "wanted"),
    [
        ("min max", "max min", "min max"),
        ("winner loser", "winner loser", "winner loser"),
        ("mix more all max", "mix all max", "mix all max"),
    ],
)
def test_a_coerced_model_whose_own_key_is_banned_is_led_in_the_schemas_order(
    pool: Pool, listed: str, required: str, wanted: str
) -> None:
    # Its own is always `~`. Of the others, it likes those of the later keys best.
    likes = {ord(it): 45 - at for at, it in enumerate('~,}":4alm')}
    asked = closed(asking("Z", **{it: {"const": 4} for it in listed.split()})) | {"logit_bias": likes} | COERCE
    asked["response_format"]["json_schema"]["schema"]["required"] = required.split()
    answer = chat(pool, asked).json()
    [choice] = answer["choices"]
    assert list(json.loads(choice["message"]["content"])) == wanted.split()
    assert answer["hearthmesh"]["coerced"] == [f"/{it}" for it in wanted.split()]
    assert compared(pool, asked, choice["token_ids"]) == "matches"


INDENTING = {
    "n": ['{"a": [\n   ', " {"],
    "o": ['{"a":[\n', "   ", " {"],
    "p": ['{"a":  [', " {"],
    "q": [" -", "12]}"],
    " ": ["250]}"],
}


@pytest.fixture(scope="module")
def indenting(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    """It would begin a list with an object. As in real vocabularies, a space is part of ` -`, and of no digit."""
    yield from serving(tmp_path_factory, INDENTING, list(ids_of(INDENTING))[:-2], ids_of(INDENTING))


@pytest.mark.parametrize("script", "nop")
@pytest.mark.parametrize(("space", "wanted"), [(35, 250), (25, -12)])
def test_a_model_that_is_led_to_a_number_chooses_its_sign(
    indenting: Pool, script: str, space: int, wanted: int
) -> None:
    asked = asking(script, a={"type": "array", "items": INTEGER})
    answer = chat(indenting, asked | {"logit_bias": {ord(" "): space, ids_of(INDENTING)[" -"]: 30}} | COERCE).json()
    assert json.loads(answer["choices"][0]["message"]["content"]) == {"a": [wanted]}


UNMET = {
    "s": ['{"a": "red"', ', "blue"', " }"],
    "t": ["85", " 000"],
    "u": [CALL + '{"a": "', '4"}}\n</tool_call>'],
    "v": ['{"a": [1, 2]}'],
    "w": ['{"a": {"x": 1}}'],
    "x": ['{"a": "a@b.org"}'],
    "y": ['{"a": "123e4567-e89b-42d3-a456-426614174000"}'],
}


@pytest.fixture(scope="module")
def unmet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    """It writes what the stock grammar has no way for."""
    yield from serving(tmp_path_factory, UNMET, list(ids_of(UNMET))[:-2], ids_of(UNMET))


@pytest.mark.parametrize(
    ("script", "schema"),
    [
        ("v", {"type": "array", "uniqueItems": True}),
        ("w", {"type": "object", "propertyNames": {"type": "string"}}),
        ("x", {"type": "string", "format": "email", "pattern": r"^(?!\.)[a-z.]+@[a-z.]+$"}),
        ("y", {"type": "string", "format": "uuid4"}),
    ],
)
def test_a_schema_that_only_the_validator_can_follow_is_served(unmet: Pool, script: str, schema: Any) -> None:
    assert chat(unmet, asking(script, a=schema)).json()["choices"][0]["message"]["content"] == UNMET[script][0]


def test_a_value_in_two_strings_is_not_cut_to_its_first(unmet: Pool) -> None:
    reply = unmet.gateways[0].call("POST", "/v1/chat/completions", json=closed(asking("s", a={"type": "string"})))
    assert not reply.ok or "blue" in reply.json()["choices"][0]["message"]["content"]


@pytest.mark.parametrize(
    "root",
    [
        {"properties": {"a": INTEGER}},
        {"$ref": "#/$defs/node", "$defs": {"node": {"properties": {"a": INTEGER}}}},
    ],
)
def test_a_strict_tools_number_loses_its_quotation_marks(unmet: Pool, root: dict[str, Any]) -> None:
    [answer] = chat(unmet, asking("u") | {"tools": offering("go", parameters=root, strict=True)}).json()["choices"]
    assert [it["function"]["arguments"] for it in answer["message"]["tool_calls"]] == ['{"a": 4}']


def test_a_bare_number_that_a_mask_has_cut_at_a_blank_is_listed(unmet: Pool) -> None:
    form = {"type": "json_schema", "json_schema": {"name": "it", "schema": INTEGER}}
    answer = chat(unmet, asking("t") | {"response_format": form} | COERCE).json()
    assert answer["choices"][0]["message"]["content"] == "85000" or answer["hearthmesh"]["coerced"] == [""]


def test_a_value_that_was_meant_for_another_key_is_not_given_in_silence(led: Pool) -> None:
    asked = closed(asking("r", price=INTEGER)) | {"logit_bias": {}}
    assert refusal(led, asked) == ("", {"years": "-3"})
