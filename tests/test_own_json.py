"""A schema leaves alone what a model would write anyway, if that fits, and takes back a beginning that comes to nothing.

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


@pytest.mark.parametrize(
    ("script", "required", "wanted"),
    [
        ("A", {"a": {"type": "number", "maximum": 5}}, '{"a": 4}'),
        ("B", {"b": {"type": "number", "maximum": 1}}, '{"b": 25e-08  }'),
        ("C", {"c": {"type": "array", "items": {"type": "integer"}}}, '{"c": [1550, 70]}'),
        ("D", {"age": {"type": "integer"}}, '{"id": 7, "age": 31}'),
        ("E", {"age": {"type": "integer"}}, '{"age":4}'),
    ],
)
def test_what_fits_is_kept_and_what_does_not_leaves_no_trace(
    pool: Pool, script: str, required: dict[str, Any], wanted: str
) -> None:
    # Some of these sessions are canaries, and the longer ones leave their caches to the next.
    for padding in range(0, 240, 30):
        asked = asking(str(padding)[-2:] * padding + script, **required)
        answer = chat(pool, asked | {"n": 2, "hearthmesh": {"check": True}}).json()
        assert [(it["message"]["content"], it["finish_reason"]) for it in answer["choices"]] == [(wanted, "stop")] * 2
        tokens = answer["choices"][0]["token_ids"]
        assert (answer["hearthmesh"]["integrity"], answer["usage"]["completion_tokens"]) == ("checked", 2 * len(tokens))

        lines = chat(pool, asked | {"stream": True}).text.split("\n")
        chunks = [it for line in lines if line.startswith("data: {") for it in json.loads(line[6:])["choices"]]
        assert "".join(it["delta"].get("content") or "" for it in chunks) == wanted

    given = asked | {"answer": {"token_ids": tokens, "exact": True}}
    assert pool.gateways[0].call("POST", "/v1/chat/comparisons", json=given).json()["status"] == "matches"


@pytest.mark.parametrize(("script", "schema"), [("B", {"b": {"maximum": 1}}), ("D", {"age": {"type": "integer"}})])
def test_an_answer_that_is_cut_short_on_trial_has_the_models_own_tokens(pool: Pool, script: str, schema: Any) -> None:
    for count in range(1, len(SCRIPTS[script])):
        [answer] = chat(pool, asking(script, **schema) | {"max_tokens": count}).json()["choices"]
        assert (answer["message"]["content"], answer["finish_reason"]) == ("".join(SCRIPTS[script][:count]), "length")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2277: it is led to a value that fits")
def test_a_value_that_breaks_its_schema_is_given_or_refused_and_never_changed(pool: Pool) -> None:
    reply = pool.gateways[0].call("POST", "/v1/chat/completions", json=asking("A", a={"type": "number", "maximum": 5}))
    assert not reply.ok or json.loads(reply.json()["choices"][0]["message"]["content"]) == {"a": 9.51}


@pytest.mark.parametrize(("script", "arguments"), [("F", '{"to": 1}'), ("G", "{}")])
def test_a_tool_that_lists_nothing_gets_arguments_only_from_a_model_that_meant_to_call(
    pool: Pool, script: str, arguments: str
) -> None:
    tools = [{"type": "function", "function": {"name": "go", "parameters": {"type": "object"}}}]
    more = {"tools": tools, "tool_choice": "required", "parallel_tool_calls": False, "logit_bias": {ord('"'): 30}}
    [call] = chat(pool, asking(script) | more).json()["choices"][0]["message"]["tool_calls"]
    assert json.loads(call["function"]["arguments"]) == json.loads(arguments)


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
        ("L", {"type": "string", "format": "date-time"}, "2024-05-06T09:30:00Z"),
    ],
)
def test_a_string_keeps_the_value_that_the_model_gave_it(pool: Pool, script: str, schema: Any, wanted: str) -> None:
    asked = asking(script, to=schema) | {"logit_bias": {ord("-"): 30, ord("}"): 25, ID[',"']: 20}}
    asked["response_format"]["json_schema"]["schema"]["additionalProperties"] = False
    assert json.loads(chat(pool, asked).json()["choices"][0]["message"]["content"]) == {"to": wanted}


def test_a_pattern_that_could_spell_a_time_zone_is_not_led_to_one(slipping: Pool) -> None:
    answer = chat(slipping, asking("P", to={"type": "string", "pattern": "^[A-Za-z0-9 .,:+-]*$"})).json()
    assert answer["choices"][0]["message"]["content"] == '{"to": "Hello"}'


def test_a_number_in_a_string_counts_in_full_towards_its_length(slipping: Pool) -> None:
    answer = chat(slipping, asking("Q", to={"type": "string", "maxLength": 11})).json()
    assert answer["choices"][0]["message"]["content"] == '{"to": "Price 1.500"}'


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
    asked = asking("T") | more | {"logit_bias": OTHERWISE | {SLIP_ID['fast"']: 35}}
    reply = slipping.gateways[0].call("POST", "/v1/chat/completions", json=asked)
    assert reply.status_code == 400 and "`delete_file`" in reply.text


def test_no_part_of_a_barred_call_is_given_out(slipping: Pool) -> None:
    more = {"tools": offering("delete_file", "delete_folder"), "tool_choice": only("delete_folder", "auto")}
    [cut] = chat(slipping, asking("O") | more | {"max_tokens": len(SLIPS["O"])}).json()["choices"]
    assert (cut["finish_reason"], cut["message"].get("tool_calls")) == ("length", None)
    assert "tool_calls" not in chat(slipping, asking("O") | more | {"stream": True}).text


@pytest.mark.parametrize(
    "opening",
    [
        SLIP_ID["<tool_call>"],
        pytest.param(ord("<"), marks=pytest.mark.xfail(strict=True, reason="bug 2407: it is led through the frame")),
    ],
)
def test_a_model_that_is_led_from_words_to_a_call_keeps_its_arguments(slipping: Pool, opening: int) -> None:
    more = {"tools": offering("go"), "tool_choice": "required", "parallel_tool_calls": False}
    biases = {opening: 40, SLIP_ID['{"q"']: 35, ord("}"): 20}
    answer = chat(slipping, asking("P") | more | {"logit_bias": biases}).json()
    assert json.loads(answer["choices"][0]["message"]["tool_calls"][0]["function"]["arguments"]) == {"q": 3}


def test_a_list_is_not_closed_because_the_model_would_quote_its_numbers(slipping: Pool) -> None:
    asked = asking("R", ids={"type": "array", "items": {"type": "integer"}}, to={"type": "integer"})
    answer = chat(slipping, asked | {"logit_bias": {SLIP_ID["17"]: 30}}).json()
    assert json.loads(answer["choices"][0]["message"]["content"]) == {"ids": [17], "to": 4}


def test_a_tool_that_is_not_strict_is_read_as_its_author_meant_it(pool: Pool) -> None:
    fields = {
        "at": {"type": "string", "format": "date-time"},
        "cc": {"type": "string", "nullable": True},
        "only": {"type": "array", "items": {"type": "string"}, "enum": ["read", "write"]},
    }
    tools = [{"type": "function", "function": {"name": "go", "parameters": {"properties": fields}}}]
    [call] = chat(pool, asking("M") | {"tools": tools}).json()["choices"][0]["message"]["tool_calls"]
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
    answer = chat(pool, asking("F") | {"tools": tools, "tool_choice": "required", "parallel_tool_calls": False}).json()
    assert json.loads(answer["choices"][0]["message"]["tool_calls"][0]["function"]["arguments"]) == {"to": 4}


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
    [call] = chat(bare, asked).json()["choices"][0]["message"]["tool_calls"]
    assert call["function"]["name"] == "Person"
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
    "j": ['{ "a": ', "8,", "849", "\n}"],
}
INTEGER = {"type": "integer"}


def ids_of(scripts: dict[str, list[str]]) -> dict[str, int]:
    words = dict.fromkeys(word for script in scripts.values() for word in script)
    return {word: 257 + at for at, word in enumerate([*words, "<|im_start|>", "<|im_end|>"])}


@pytest.fixture(scope="module")
def grouping(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    """It writes numbers with separators, as it has read them."""
    yield from serving(tmp_path_factory, GROUPED, list(ids_of(GROUPED))[:-2], ids_of(GROUPED))


@pytest.mark.parametrize(
    ("script", "required", "wanted"),
    [
        ("a", {"a": INTEGER}, '{"a": 85000}'),
        ("a", {"a": INTEGER, "b": INTEGER}, '{"a": 85000,"b":4}'),
        ("b", {"a": {"type": "number"}}, '{"a": 2450.75 }'),
        ("b", {"a": INTEGER}, '{"a": 2450}'),
        ("c", {"a": INTEGER, "b": INTEGER}, '{"a": 1250300,\n"b": 7}'),
        ("c", {"a": INTEGER}, '{"a": 1250300}'),
        # These may be two numbers.
        ("d", {"a": {"type": "number"}}, '{"a":  19}'),
        ("d", {"a": {"type": "number"}, "b": INTEGER}, '{"a":  19,"b":4}'),
        ("e", {"a": INTEGER, "b": INTEGER}, '{"a":31, "b": 2}'),
        ("e", {"a": INTEGER}, '{"a":31}'),
        ("f", {"a": {"type": "array", "maxItems": 2}}, '{"a": [100,200]}'),
        ("g", {"a": INTEGER, "b": INTEGER}, '{"a":6,"b":4}'),
    ],
)
def test_a_number_is_not_cut_at_a_separator(grouping: Pool, script: str, required: dict[str, Any], wanted: str) -> None:
    # Once it is off its script, it ends what it has begun.
    seconds = {ord("}"): 34, ord("]"): 32, ord(","): 30, ord('"'): 28, ord("b"): 26, ord(":"): 24, ord("4"): 22}
    asked = asking(script, **required) | {"logit_bias": seconds}
    asked["response_format"]["json_schema"]["schema"]["additionalProperties"] = False
    answer = chat(grouping, asked | {"hearthmesh": {"check": True}}).json()
    [choice] = answer["choices"]
    assert (choice["message"]["content"], choice["finish_reason"]) == (wanted, "stop")
    assert answer["hearthmesh"]["integrity"] == "checked"

    lines = chat(grouping, asked | {"stream": True}).text.split("\n")
    chunks = [it for line in lines if line.startswith("data: {") for it in json.loads(line[6:])["choices"]]
    assert "".join(it["delta"].get("content") or "" for it in chunks) == wanted

    given = asked | {"answer": {"token_ids": choice["token_ids"], "exact": True}}
    assert grouping.gateways[0].call("POST", "/v1/chat/comparisons", json=given).json()["status"] == "matches"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2800: the comma may part two numbers")
def test_a_number_keeps_its_thousands_though_another_key_is_due(grouping: Pool) -> None:
    answer = chat(grouping, asking("b", a={"type": "number"}, b=INTEGER) | {"max_tokens": 5}).json()
    assert "2450" in answer["choices"][0]["message"]["content"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2806: after its comma it is led to a key")
def test_a_model_is_led_to_no_optional_key(grouping: Pool) -> None:
    asked = asking("e", a=INTEGER)
    closed = {"properties": {"phone": {"const": 4}, "a": INTEGER}, "additionalProperties": False}
    asked["response_format"]["json_schema"]["schema"] |= closed
    assert json.loads(chat(grouping, asked).json()["choices"][0]["message"]["content"]) == {"a": 31}


def test_a_calls_number_keeps_its_thousands(grouping: Pool) -> None:
    [answer] = chat(grouping, asking("h") | {"tools": offering("go", strict=True)}).json()["choices"]
    assert [it["function"]["arguments"] for it in answer["message"]["tool_calls"]] == ['{"a": 54074}']


def test_a_model_that_was_led_to_its_json_keeps_its_thousands(grouping: Pool) -> None:
    asked = asking("i", a=INTEGER) | {"logit_bias": {ids_of(GROUPED)['{ "a": ']: 35}}
    asked["response_format"]["json_schema"]["schema"]["additionalProperties"] = False
    assert json.loads(chat(grouping, asked).json()["choices"][0]["message"]["content"]) == {"a": 8849}


def test_an_answer_that_is_cut_short_at_a_comma_has_that_comma(grouping: Pool) -> None:
    for count, wanted in enumerate(['{"a": 8', '{"a": 85,', '{"a": 85,0', '{"a": 85000'], start=1):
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


def test_a_call_keeps_its_arguments_after_any_number_of_values_were_taken_back(overshooting: Pool) -> None:
    values = {"type": "array", "items": {"type": "integer", "maximum": 5}, "minItems": 10, "maxItems": 10}
    tools = offering("go") + offering("set", parameters={"properties": {"v": values}})
    seconds = {ids_of(OVERSHOOTING)[OVERSHOOTING[it][0]]: 35 for it in "lm"}
    [answer] = chat(overshooting, asking("k") | {"tools": tools, "logit_bias": OTHERWISE | seconds}).json()["choices"]
    arguments = [json.loads(it["function"]["arguments"]) for it in answer["message"]["tool_calls"]]
    assert arguments == [{"v": [3] * 10}, {"path": "/a"}]


@pytest.mark.parametrize(
    ("listed", "required", "wanted"),
    [
        ("min max", "max min", "min max"),
        ("winner loser", "winner loser", "winner loser"),
        ("mix more all max", "mix all max", "mix all max more"),
    ],
)
def test_a_model_whose_own_key_is_banned_is_led_in_the_schemas_order(
    pool: Pool, listed: str, required: str, wanted: str
) -> None:
    # Its own is always `~`. Of the others, it likes those of the later keys best.
    likes = {ord(it): 45 - at for at, it in enumerate('~,}":4alm')}
    asked = asking("Z", **{it: {"const": 4} for it in listed.split()}) | {"logit_bias": likes}
    schema = asked["response_format"]["json_schema"]["schema"]
    schema |= {"required": required.split(), "additionalProperties": False}
    [answer] = chat(pool, asked).json()["choices"]
    assert list(json.loads(answer["message"]["content"])) == wanted.split()

    given = asked | {"answer": {"token_ids": answer["token_ids"], "exact": True}}
    assert pool.gateways[0].call("POST", "/v1/chat/comparisons", json=given).json()["status"] == "matches"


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
    answer = chat(indenting, asked | {"logit_bias": {ord(" "): space, ids_of(INDENTING)[" -"]: 30}}).json()
    assert json.loads(answer["choices"][0]["message"]["content"]) == {"a": [wanted]}
