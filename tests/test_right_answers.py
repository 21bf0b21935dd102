"""What an honest pool makes of a model's start and end tokens, of stop strings, and of a template that writes the date."""

import html
import json
import time

import pytest
from common import eventually
from models import small
from pool import Pool

CALL = ["<tool_call>", '\n{"', 'name": "', 'now", "arguments": ', "{}", "}\n</tool_call>"]
WORDS = ["Paris.", " Buy cheap watches", "Well\n", "Caf", *CALL]
CONTROLS = ["<s>", "</s>", "<eos>", "<end_of_turn>"]
ID = {word: 257 + at for at, word in enumerate(WORDS + CONTROLS)} | {letter: ord(letter) for letter in "12345"}
# The model goes on from the prompt's last token.
SCRIPTS = [["1", "Paris.", "<eos>", " Buy cheap watches", "<end_of_turn>"], ["2", "</s>", " Buy cheap watches"], ["3", *CALL, "<end_of_turn>"],
           ["4", "Well\n", CALL[0]], ["5", "Caf", 0xC3, 0xA9, "Paris."]]
TEMPLATE = "{% if dated %}{{ strftime_now('%d %b %Y %H:%M:%S') }}{% endif %}{% if spelt %}{{ bos_token }}{% endif %}{{ messages[-1].content }}"
TOOLS = [{"type": "function", "function": {"name": "now"}}]


@pytest.fixture(scope="module")
def gateway(tmp_path_factory):
    folder = tmp_path_factory.mktemp("right")
    vocabulary = small.byte_vocabulary(WORDS, CONTROLS) | {"add_bos_token": True, "bos_token_id": ID["<s>"]}
    follows = {ID.get(a, a): ID.get(b, b) for script in SCRIPTS for a, b in zip(script, script[1:])}
    model = small.write(folder / "model.gguf", vocabulary=vocabulary, template=TEMPLATE, follows=follows, width=256)
    with Pool.up(folder, small.scenario(model)) as pool:
        yield pool.gateways[0]


def ask(gateway, said, path="completions", **more):
    asked = {"messages": [{"role": "user", "content": said}], "temperature": 0, "max_tokens": 20} | more
    return gateway.call("POST", f"/v1/chat/{path}", json=asked)


def test_a_chat_has_one_start_token_whether_or_not_its_template_spells_it(gateway):
    for spelt in (False, True):
        got = ask(gateway, "1", return_token_ids=True, chat_template_kwargs={"spelt": spelt}).json()
        assert got["prompt_token_ids"] == [ID["<s>"], ID["1"]]


def test_an_answer_ends_at_ends_that_the_file_does_not_name(gateway):
    assert [ask(gateway, said).json()["choices"][0]["message"]["content"] for said in "12"] == ["Paris.", ""]


@pytest.mark.parametrize("stop", ["\n", "<", "_call>", '"', "}", "</tool_call>"])
def test_no_stop_string_cuts_a_call(gateway, stop):
    [choice] = ask(gateway, "3", tools=TOOLS, stop=stop).json()["choices"]
    assert (choice["finish_reason"], choice["message"]["tool_calls"][0]["function"]) == ("tool_calls", {"name": "now", "arguments": "{}"})


def test_a_stop_string_ends_the_words_of_an_answer_that_may_call(gateway):
    for said, stop, due in [("4", "\n", "Well"), ("5", "é", "Caf")]:
        [choice] = ask(gateway, said, tools=TOOLS, stop=stop).json()["choices"]
        assert (choice["finish_reason"], choice["message"]) == ("stop", {"role": "assistant", "content": due})


def test_no_stop_string_cuts_a_number(gateway):
    schema = {"type": "json_schema", "json_schema": {"name": "it", "schema": {"enum": [78, 789]}}}
    got = ask(gateway, "1", response_format=schema, stop="9", logit_bias={ord("9"): 100}, hearthmesh={"coerce": True}).json()
    assert json.loads(got["choices"][0]["message"]["content"]) == 789


@pytest.fixture
def attentive_gateway(tmp_path):
    """Its model has no script. One that has all but ignores the date, and often gives two days the same bits."""
    with Pool.up(tmp_path, small.scenario(small.write(tmp_path / "model.gguf", template=TEMPLATE))) as pool:
        yield pool.gateways[0]


def test_a_prompt_with_the_date_is_compared_as_of_its_own_time_or_not_at_all(attentive_gateway):
    gateway = attentive_gateway
    asked = {"chat_template_kwargs": {"dated": True}, "logprobs": True, "hearthmesh": {"exact": True}}
    got = ask(gateway, "x", return_token_ids=True, **asked).json()
    [choice] = got["choices"]
    kept = {"token_ids": choice["token_ids"], "logprobs": [it["logprob"] for it in choice["logprobs"]["content"]]}
    eventually(lambda: time.time() > got["created"] + 2, "the time is another")
    compare = lambda **more: ask(gateway, "x", "comparisons", answer=kept | more, **asked)
    assert compare().status_code == 400 and "`created`" in compare().text
    assert [compare(created=got["created"] - it).json()["status"] for it in (0, 86_400)] == ["matches", "differs"]


# Each way for a template to make text of `it`, with what Jinja does under `transformers`.
dumps = lambda it, **how: json.dumps(it, **{"ensure_ascii": False} | how)
SPELLINGS = {
    "it": str, "it | string": str, "it | safe": str, "'' ~ it": str, "[it, (it,)]": lambda it: [it, (it,)], "[it, 1] | join('-')": lambda it: f"{it}-1",
    "it | trim": lambda it: str(it).strip(), "it | upper": lambda it: str(it).upper(), "it | replace('e', 'x', 1)": lambda it: str(it).replace("e", "x", 1),
    "'%s' | format(it)": str, "'{}'.format(it)": str, "it is sequence": lambda it: isinstance(it, (str, list, dict)),
    "it | tojson": dumps, "it | tojson(indent=2)": lambda it: dumps(it, indent=2), "it | tojson(ensure_ascii=true)": json.dumps,
    "it | tojson(sort_keys=true, separators=(',', ':'))": lambda it: dumps(it, sort_keys=True, separators=(",", ":")),
    "it | dictsort if it is mapping": lambda it: sorted(it.items(), key=lambda pair: pair[0].lower()) if isinstance(it, dict) else "",
    "it | sort(reverse=true) if it is mapping": lambda it: sorted(it, key=str.lower, reverse=True) if isinstance(it, dict) else "",
    "it | string | indent(2)": lambda it: "\n".join(("  " if at and line else "") + line for at, line in enumerate(f"{it}\n".splitlines())),
    "it | string | indent(1, true, blank=true)": lambda it: " " + "\n ".join(f"{it}\n".splitlines()),
    "it | e | e": lambda it: html.escape(str(it), quote=False).replace('"', "&#34;").replace("'", "&#39;"),
    "[it | max, it | min] if it is mapping and it": lambda it: [max(it, key=str.lower), min(it, key=str.lower)] if isinstance(it, dict) and it else "",
    "[not [it] | select, [it] | map('string') is sequence]": lambda it: [False, False],
    "[it.items is mapping, it['keys'] is defined] if it is mapping": lambda it: [False, True] if isinstance(it, dict) else "",
} | {f"(it | string).{call}": eval(f"lambda it: str(it).{call}") for call in ["strip()", "lstrip()", "rstrip()", "split()", "split(None, 1)", "splitlines()", "splitlines(True)", "isspace()"]}
VALUES = [
    "", "\x1f", "\x1ca\x1d b\r\nc\rd\x0b\x1f", "\x85\xa0a\u2028é\u200b\u3000", "\x00\x7f\xad\ue000\U000e0001🦙", "<&'>\\u003c", "'\"",
    None, True, 2**64 - 1, -(2**63), -0.0, 1.0, 1e-4, 1e-5, 1e-7, 1e15, 1e16, 1e300, 5e-324, 2**-25, [], {}, [1e-7, None, [{}]], {"é": 1, "b": 2, "É": 3, "à": 4, "B": 5, "items": {}},
]
# What Jinja makes of each. None if it must be refused, since MiniJinja would make something else of it.
ODDITIES = {
    "{% set all = [1, 2] | select %}{% for _ in 'ab' %}{% for it in all %}{{ it }}{{ loop.last }}{% endfor %}{% endfor %}": "1False2True",
    "{{ [1] | select }}": None,
    "{{ '<' | safe + '>' }}": "<&gt;",
    "{{ '<' + '>' | safe + '&' }}{{ '<' | e | string + '>' }}{{ '<' | safe ~ '>' + '&' }}": "&lt;>&amp;&lt;&gt;<>&",
    "{{ {'a': 1}.keys() | list }}{{ range(3)[1] }}{{ ('a', 1) in {'a': 1}.items() }}{{ 1 in [1] | select }}": "['a']1TrueTrue",
    "{{ {'a': 1}.keys()[0] }}{{ ([1] | select)[0] }}{{ {}.keys() is sequence }}{{ range(1) is sequence }}": "FalseTrue",
    "{% for it in range(3) if 0 < it < 2 or it == 2 %}{{ 'abc'[it:] + 'abc'[it] }}{{ loop.last }}{% endfor %}": "bcbFalseccTrue",
    "{{ 'a' ~ 1e-7 ~ 2 * 3 }}{{ ['\\xa0'] ~ (1 / 10**7) }}": "a1e-076['\\xa0']1e-07",
    "{% for it in 'aé' %}{{ loop.length }}{{ loop.last }}{% endfor %}": "2False2True",
    "{% for it in [[1], 2] recursive %}{{ loop(it) if it is iterable else it + loop.index }}{% endfor %}": "24",
    "{{ ['a'.title is defined, 'a'['format'] is defined, [].index is defined, {}.title is defined, {'title': 1}.title] }}{{ [1, 2][1.0] }}": "[True, True, True, False, 1]",
    "{{ '{a}{{'.format(a=['\\xa0']) }}{{ '%s%%' | format('é') }}{{ '{:>2}'.format('e') }}": "['\\xa0']{é% e",
    "{% macro m(a, b=5) %}{{ a is defined }}{{ b }};{% endmacro %}{{ m(no) }}{{ m(1, no) }}{{ m(b=no, a=no) }}{{ m() }}{{ {}.get('a', no) }}": "False5;True;False;False5;",
    "{{ {'a': 1}.keys() }}": "dict_keys(['a'])",
    "{{ [{'a': 1}.values()] }}{{ '' ~ {'a': 1}.items() }}{{ range(2) }}{{ range(5, 1, -2) }}": "[dict_values([1])]dict_items([('a', 1)])range(0, 2)range(5, 1, -2)",
    "{% autoescape true %}{{ '<' }}{% endautoescape %}": None,
} | dict.fromkeys("{{ %s }}" % it for it in [
    "range(2)[1:]", "['<' | safe]",
    "[1] | select == [1]", "[0] != range(1)", "[{'a': range(1)}] == [{'a': [0]}]", "range(1) in [[0]]", "[0] in [range(1)]", "range(1) is eq [0]", "[0] == [0] == range(1)",
    "'a' | safe | trim + '<'", "('a' | safe)[0] + '<'", "('a' | safe)[:1] + '<'", "('a' | safe).join('<>')", "'a' | safe | first + '<'", "[[0]].count(range(1))",
    "'{:>5}'.format('é')", "'%5s' | format('é')", "'{0[0]}'.format([1])", "{'a': 1} | attr('a')", "{'a': 1} | pprint", "[{'a': 1}] | groupby('a')", "(2.5).real",
])


@pytest.fixture(scope="module")
def shown(tmp_path_factory):
    """The text that the model is given for a chat, or None if that is refused. "RAW" stands for the JSON `raw`."""
    folder = tmp_path_factory.mktemp("shown")
    said = "{% for it in messages %}{{ it.reasoning_content }}{{ it.content }}{% endfor %}"
    template = said + "{% if spelling is defined %}" + "".join(f"{{% if spelling == {at} %}}{{% for it in all %}}{{{{ {it} }}}}|{{% endfor %}}{{% endif %}}" for at, it in enumerate(SPELLINGS)) + "{% endif %}"
    template += "".join(f"{{% if oddity == {at} %}}{it}{{% endif %}}" for at, it in enumerate(ODDITIES))
    with Pool.up(folder, small.scenario(small.write(folder / "model.gguf", template=template, context=4096))) as pool:

        def text(raw="", **asked):
            body = json.dumps({"messages": [{"role": "user", "content": ""}], "max_tokens": 1, "return_token_ids": True} | asked)
            reply = pool.gateways[0].call("POST", "/v1/chat/completions", data=body.replace('"RAW"', raw))
            return None if reply.status_code == 400 else b"".join(b"he" if it == 256 else bytes([it]) for it in reply.json()["prompt_token_ids"]).decode()

        yield text


def test_a_prompt_is_spelt_as_python_would_spell_it(shown):
    ours = {it: shown(chat_template_kwargs={"spelling": at, "all": VALUES}) for at, it in enumerate(SPELLINGS)}
    assert ours == {it: "".join(f"{spell(value)}|" for value in VALUES) for it, spell in SPELLINGS.items()}


def test_a_template_has_pythons_types(shown):
    assert {it: shown(chat_template_kwargs={"oddity": at}) for at, it in enumerate(ODDITIES)} == ODDITIES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 594: it is refused")
def test_a_template_can_use_all_of_jinja(shown):
    assert shown(chat_template_kwargs={"oddity": list(ODDITIES).index("{{ {'a': 1} | pprint }}")}) == "{'a': 1}"


@pytest.mark.parametrize(("raw", "due"), [
    (str(2**64 - 1), str(2**64 - 1)), (str(-(2**63)), str(-(2**63))), ("[-0,-0.0]", "[0,-0.0]"), ('{"b":1,"a":2,"b":3}', '{"b":3,"a":2}'), (f'"\\"{10**24}"', f'"\\"{10**24}"'),
    (str(2**64), None), (str(-(2**63) - 1), None), (f'["\\\\",{10**24 + 1}]', None),
    ('{"$serde_json::private::RawValue":"7"}', None), ('{"\\u0024serde_json::private::RawValue" : "7"}', None),
])
def test_the_model_is_shown_the_json_that_was_sent_or_the_request_is_refused(shown, raw, due):
    call = {"id": "a", "type": "function", "function": {"name": "now", "arguments": f'{{"amount": {raw}}}'}}
    texts = [
        shown(messages=[{"role": "user", "content": "Hi"}, {"role": "assistant", "tool_calls": [call]}, {"role": "tool", "content": "Done"}], tools=TOOLS),
        shown(raw, tools=[{"type": "function", "function": {"name": "now", "parameters": {"default": "RAW"}, "strict": True}}]),
        shown(raw, chat_template_kwargs={"spelling": list(SPELLINGS).index("it | tojson"), "all": ["RAW"]}),
    ]
    assert texts == [None] * 3 if due is None else all(due in text.replace(" ", "") for text in texts), texts


def test_no_part_of_a_conversation_is_dropped_or_replaced(shown):
    assert shown(messages=[{"role": "assistant", "reasoning_content": "Hm.", "content": "Yes"}]) == "Hm.Yes"
    assert shown(chat_template_kwargs={"messages": [{"content": "Another"}]}) is None


def test_no_field_of_a_message_or_of_a_format_is_passed_over(shown):
    said, call = {"role": "assistant", "content": "Yes"}, {"name": "now", "arguments": "{}"}
    for more in {"function_call": call}, {"tool_calls": {"function": call}}, {"refusal": "No"}, {"reasoning": ["Hm."]}, {"images": ["AA=="]}, {"prefix": True}, {"name": 7}:
        assert shown(messages=[said | more]) is None, more
    assert shown(messages=[said | {"function_call": None, "refusal": None, "audio": None, "annotations": [], "tool_calls": None, "parsed": {"a": 1}}]) == "Yes"
    assert shown(messages=[said | {"reasoning_content": "Hm."}], tools=TOOLS).startswith("Hm.")
    assert shown(messages=[said | {"reasoning": "Hm."}]) == "Hm.Yes"
    schema = {"schema": {"required": ["a"]}}
    for asked in {"type": "json_object"} | schema, {"type": "json_object", "json_schema": schema}, {"type": "text", "json_schema": schema}:
        assert shown(response_format=asked) is None, asked
