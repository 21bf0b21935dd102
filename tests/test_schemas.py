"""No answer that ends well breaks its schema, as Python's `jsonschema` reads it.

The model's weights are random, and `logit_bias` pushes it toward each schema's edges, with and without `coerce`. For a long run, set SCHEMAS=5000.
"""

import collections
import decimal
import json
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor

import jsonschema
import pytest
from models import small
from pool import Pool
from pool.gateway import Gateway

# Enough to divide any number that an answer can hold.
decimal.DefaultContext.prec = 1000
END = 258
NUMBERS = [0, 0, 1, -1, 2, 7, 10, 99, -100, 0.01, 0.1, 0.5, -0.5, 1.25, 1e-7, 0.1234567890123456, 2**31, 2**53 - 1, 2**53 + 1, 2**63 - 1, 10**20 - 1]
TEXTS = ["", "a", "b", "ab", '"', "\\", "é", "a\nb", "\x7f", "🦙", "/"]
PATTERNS = ['^[^<>"&]{1,8}$', "^[ab]$", "^a", "b$", "^.{2}$", r"^[^\\]{1,3}$", r"^\d{1,3}$", r"^\w+$", "^(a|bb)*$", "^a|b$", r"^\S{1,4}$", '^["a]{2}$', "^2023-02-2"]
FORMATS = ["date", "time", "date-time", "uuid", "ipv4", "ipv6", "email", "duration", "hostname", "uri"]
PUSHES = ["0", "9", "0.", "-0", "09e", "1", "a", "ab", "\\", '\\"', "\\u0", "\\n", ",", "2"]
# Each was accepted and broken. With the characters to favour.
KNOWN = [
    ({"enum": [1234567890123456789, 1234567890123456799]}, ""),
    ({"const": [10**24 + 1]}, ""),
    ({"$ref": "#/properties/value/default", "default": {"const": 10**24 + 1}}, ""),
    ({"$ref": "#/properties/value/own/$defs", "own": {"$defs": {"const": 10**24 + 1}}}, ""),
    ({"type": "number", "exclusiveMinimum": 0, "maximum": 0.01}, "0}"),
    ({"type": "string", "pattern": PATTERNS[0]}, '\\"'),
    ({"type": "object", "patternProperties": {"^[ab]$": {"type": "null"}}, "additionalProperties": False, "minProperties": 2, "maxProperties": 2}, "a"),
    ({"type": "string", "format": "date", "pattern": "^0000"}, ""),
    ({"type": "string", "format": "date", "pattern": "^2023-02-2"}, "9"),
]


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    folder = tmp_path_factory.mktemp("schemas")
    with Pool.up(folder, small.scenario(small.write(folder / "model.gguf", context=8192))) as pool:
        yield pool


def draw(rng, depth=0):
    def some(**options):
        return {key: value for key, value in options.items() if rng.random() < 0.4}

    def inner():
        return draw(rng, depth + 1)

    number, low = lambda: rng.choice(NUMBERS), rng.randrange(3)
    match rng.choice(["number", "number", "string", "string", "enum"] + ["array", "object", "object", "of"] * (depth < 2)):
        case "number":
            least, most = sorted([number(), number()])
            bounds = {rng.choice(["minimum", "exclusiveMinimum"]): least, rng.choice(["maximum", "exclusiveMaximum"]): most}
            step = some(multipleOf=rng.choice([2, 3, 7, 0.1, 0.25])) if rng.random() < 0.5 else {}
            return {"type": rng.choice(["number", "integer"])} | rng.choice([bounds, some(**bounds)]) | step
        case "string":
            lengths = some(minLength=low, maxLength=low + rng.randrange(5))
            return {"type": "string"} | rng.choice([lengths, lengths | {"pattern": rng.choice(PATTERNS)}, {"format": rng.choice(FORMATS)}])
        case "enum":
            values = rng.sample(NUMBERS[1:] + TEXTS + [None, True, [1, "a"], {"a": 0.5}], 3)
            return rng.choice([{"enum": values}, {"const": values[0]}])
        case "array":
            return {"type": "array", "items": inner(), "maxItems": low + 1} | some(minItems=low, prefixItems=[inner()])
        case "object":
            names = rng.sample(TEXTS, rng.randrange(3))
            more = some(required=names[:low], patternProperties={rng.choice(PATTERNS): inner()}, **rng.choice([{}, {"minProperties": low, "maxProperties": 2}]))
            return {"type": "object", "properties": {it: inner() for it in names}, "additionalProperties": rng.choice([False, inner()])} | more
        case "of":
            return {rng.choice(["anyOf", "anyOf", "oneOf", "allOf"]): [inner(), inner()]}


def exactly(text):
    """In binary, 0.3 is no multiple of 0.1."""

    def number(written):
        # With so long an exponent it is 0 or infinite, for every reader.
        if len(written.lower().partition("e")[2].lstrip("+-0")) > 3:
            return float(written)
        exact = decimal.Decimal(written)
        return int(exact) if exact == int(exact) else exact

    return json.loads(text, parse_float=number)


def wrap(value):
    return {"type": "object", "properties": {"value": value}, "required": ["value"], "additionalProperties": False}


def finished(pool, schema, biases, as_call=False, coerce=True, **more):
    """The status, and the JSON of each answer or call that ended well, which has to fit."""
    asked = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 100, "temperature": 2, "logit_bias": biases, "hearthmesh": {"coerce": coerce}} | more
    if as_call:
        asked |= {"tools": [{"type": "function", "function": {"name": "f", "parameters": schema, "strict": True}}], "tool_choice": "required", "max_tokens": 160}
    else:
        asked["response_format"] = {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}
    reply = Gateway(pool.url, pool.token).call("POST", "/v1/chat/completions", json=asked)
    assert reply.ok or reply.json()["error"]["code"] == "invalid_schema", reply.text
    if reply.ok and more.get("stream"):
        events = [json.loads(line[6:]) for line in reply.text.split("\n") if line.startswith("data: {")]
        assert not any(it["finish_reason"] for event in events for it in event.get("choices", [])) and "error" in events[-1]
        return 400, []
    said = [it["message"] for it in reply.json().get("choices", []) if it["finish_reason"] != "length"]
    texts = [call["function"]["arguments"] for it in said for call in it["tool_calls"]] if as_call else [it["content"] for it in said]
    validator = jsonschema.Draft202012Validator(exactly(json.dumps(schema)), format_checker=jsonschema.Draft202012Validator.FORMAT_CHECKER)
    for text in texts:
        assert validator.is_valid(exactly(text)), f"{text} breaks {json.dumps(schema)}"
    return reply.status_code, texts


def favour(letters):
    return {ord(it): 20 for it in letters} | {END: 20}


@pytest.mark.parametrize("as_call", [False, True])
@pytest.mark.parametrize(("value", "favoured"), KNOWN)
def test_a_schema_that_the_grammar_keeps_only_nearly_is_not_broken(pool, value, favoured, as_call):
    finished(pool, wrap(value), favour(favoured), as_call, n=16, seed=1)


@pytest.mark.parametrize(
    "older",
    [
        {"$schema": "http://json-schema.org/draft-07/schema#"},
        {"$defs": {"unused": {"items": [{"type": "null"}]}}},
        {"$defs": {"unused": {"minimum": 0, "exclusiveMinimum": True}}},
        {"$defs": {"unused": {"$id": "#/unused"}}},
    ],
)
def test_the_forms_of_an_older_draft_switch_off_no_later_keyword(pool, older):
    date = KNOWN[-1][0]
    for value in [{"type": "array", "prefixItems": [date], "minItems": 1, "maxItems": 1}, {"$ref": "#/properties/value/$defs/text", "$defs": {"text": {"type": "string"}}} | date]:
        for last in "98":
            # An older draft's grammar knows no `prefixItems` either.
            status, _ = finished(pool, wrap(value) | older, favour(last) | {ord('"'): 10}, n=2, seed=1)
            assert status == (200 if last == "8" else 400) or "$schema" in older


@pytest.mark.parametrize("name", ["title", "description", "default", "$schema", "items"])
def test_a_property_that_is_named_like_a_keyword_keeps_its_dependants(pool, name):
    # The grammar of this draft passes over both keywords.
    schema = {"$schema": "http://json-schema.org/draft-07/schema#", "type": "object", "properties": {name: {"type": "null"}}, "required": [name], "additionalProperties": False}
    for needed, due in ("other", 400), (name, 200):
        for more in {"dependentRequired": {name: [needed]}}, {"dependentSchemas": {name: {"required": [needed]}}}:
            assert finished(pool, schema | more, favour(""), seed=1)[0] == due


@pytest.mark.parametrize(
    ("pattern", "text"),
    [(r"^\W$", "é"), (r"^[^\w-]$", "é"), (r"^\D$", "١"), (r"^\S$", "\x85"), (r"^[^\s]$", "\x1c"), (r"^[a\s]$", "\ufeff"), (r"^[\Wa]$", "²"),
     (r"^\W$", "€"), (r"^\D$", "²"), (r"^\S{1,500}$", "é"), (r"^[\wé-]{1,500}$", "é"), (r"^[é\w\-.]\w?$", "é"), (r"^[^$]$", "\n"), (r"^\\w|é$", "é"),
     (r"^a{1, 2}$", "a"), (r"^a{1,2} b$", "a b"), (r"(?i)^[^i]$", "ı"), (r"(?i)^[^a-z]+$", "İ"), (r"(?i)^[^a]+[^b]$", "ıı"), (r"(?x)^[^a b]$", " "), (r"^(?:[a b])$", " ")],
)
def test_an_answer_has_to_fit_a_pattern_as_python_reads_it_too(pool, pattern, text):
    def status(schema, **more):
        status, texts = finished(pool, wrap(schema), {END: 100}, seed=1, **more)
        assert texts or status == 400
        return status

    due = 200 if re.search(pattern, text) else 400
    for as_call in (False, True):
        assert status({"const": text, "pattern": pattern}, as_call=as_call) == due


@pytest.mark.parametrize(("pattern", "name", "due"), [(r"^\w$", "é", 400), ("a$", "a\n", 400), (r"^\d$", "é", 200)])
def test_so_does_a_property_that_only_python_takes_a_pattern_to_name(pool, pattern, name, due):
    schema = {"type": "object", "properties": {name: {"const": 1}}, "required": [name], "patternProperties": {pattern: {"const": 2}}, "additionalProperties": False}
    assert finished(pool, schema, favour("}"), seed=1)[0] == due


@pytest.mark.parametrize("as_call", [False, True])
def test_an_answer_is_validated_as_it_is_written_whatever_its_keys(pool, as_call):
    # `serde_json` takes an object with this key for the JSON in its string, which here would fit.
    names = "^([$]serde_json::private::RawValue|é)$"
    values = {"enum": ['{"é":"-"}', "-"], "pattern": r"^(-|[^-]+\W\W:.*)$"}
    schema = {"type": "object", "patternProperties": {names: values}, "additionalProperties": False, "minProperties": 1}
    assert finished(pool, wrap(schema), favour("${}"), as_call, seed=1)[0] == 400


def test_a_stream_that_broke_its_schema_ends_with_an_error(pool):
    # The grammar allows this one text, and the calendar does not, so no draw can make it fit.
    leap_day = {"type": "string", "format": "date", "pattern": "^2023-02-29"}
    assert finished(pool, wrap(leap_day), favour("9"), stream=True)[0] == 400


def test_a_template_that_knows_no_tools_is_given_examples_with_real_names_only(pool):
    tools = [{"type": "function", "function": {"name": it}} for it in ("go", "stay")]
    asked = {"messages": [{"role": "user", "content": "Hi"}], "tools": tools, "max_tokens": 1, "return_token_ids": True}
    tokens = pool.gateways[0].call("POST", "/v1/chat/completions", json=asked).json()["prompt_token_ids"]
    prompt = bytes(it for it in tokens if it < 256).decode()
    assert set(re.findall(r'"name": ?"([^"]*)", ?"arguments"', prompt)) == {"go", "stay"}


def test_schemas_as_clients_write_them_are_still_kept(pool):
    for value in [
        {"type": "integer", "minimum": -(2**53) + 1, "maximum": 2**53 - 1, "description": None, "default": 1e300},
        {"type": "array", "items": [{"type": "null"}], "additionalItems": False},
        {"type": "integer", "minimum": 0, "exclusiveMinimum": True, "maximum": 3},
    ]:
        asked = {"messages": [{"role": "user", "content": "Hi"}], "seed": 1, "response_format": {"type": "json_schema", "json_schema": {"name": "it", "schema": wrap(value)}}, "hearthmesh": {"coerce": True}}
        assert pool.gateways[0].call("POST", "/v1/chat/completions", json=asked).json()["choices"][0]["finish_reason"] == "stop"
    assert finished(pool, KNOWN[4][0], {END: 100, ord("1"): 20}, seed=1)[1], "a number goes on until it fits"


def test_random_schemas_are_kept_or_refused(pool):
    def one(seed):
        rng = random.Random(seed)
        as_call, schema = rng.random() < 0.2, draw(rng)
        biases = {ord(it): 6 for it in '"]}'} | {ord(it): rng.choice([6, 9, 20]) for it in rng.choice(PUSHES)} | {END: rng.choice([6, 20])}
        schema = wrap(schema) if as_call or rng.random() < 0.5 else schema
        finished(pool, schema, biases, as_call, coerce=False, seed=seed)
        status, texts = finished(pool, schema, biases, as_call, n=2, seed=seed)
        return collections.Counter({status: 1, "whole": len(texts)})

    count = int(os.environ.get("SCHEMAS", 200))
    with ThreadPoolExecutor(4) as users:
        seen = sum(users.map(one, range(count)), collections.Counter())
    print(seen)
    assert seen[200] > 0.6 * count and seen["whole"] > count / 2, seen


def test_no_schema_fails_a_tool_that_is_not_strict(pool):
    def one(seed):
        rng = random.Random(seed)
        value, favoured = KNOWN[seed] if seed < len(KNOWN) else (draw(rng), rng.choice(PUSHES))
        # The body's own limit on integers is not what is tried here.
        schema = json.loads(json.dumps(wrap(value)), parse_int=lambda it: min(int(it), 2**63 - 1))
        asked = {"messages": [{"role": "user", "content": "Hi"}], "tools": [{"type": "function", "function": {"name": "f", "parameters": schema}}], "tool_choice": "required"}
        biases = {ord(it): 6 for it in '"]}'} | favour(favoured)
        asked |= {"max_tokens": 120, "temperature": 2, "seed": seed, "logit_bias": biases}
        for coerce in False, True:
            reply = Gateway(pool.url, pool.token).call("POST", "/v1/chat/completions", json=asked | {"hearthmesh": {"coerce": coerce}})
            assert reply.ok, f"{schema}: {reply.text}"
        [choice] = reply.json()["choices"]
        return [json.loads(it["function"]["arguments"]) for it in choice["message"]["tool_calls"]] if choice["finish_reason"] == "tool_calls" else []

    count = int(os.environ.get("SCHEMAS", 30))
    with ThreadPoolExecutor(4) as users:
        made = sum(users.map(one, range(count)), [])
    assert len(made) > count / 3 and all(isinstance(it, dict) for it in made)
