"""What an honest pool makes of a model's start and end tokens, of stop strings, and of a template that writes the date."""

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
    got = ask(gateway, "1", response_format=schema, stop="9", logit_bias={ord("9"): 100}).json()
    assert json.loads(got["choices"][0]["message"]["content"]) == 789


def test_a_prompt_with_the_date_is_compared_as_of_its_own_time_or_not_at_all(gateway):
    asked = {"chat_template_kwargs": {"dated": True}, "logprobs": True, "hearthmesh": {"exact": True}}
    got = ask(gateway, "x", return_token_ids=True, **asked).json()
    [choice] = got["choices"]
    kept = {"token_ids": choice["token_ids"], "logprobs": [it["logprob"] for it in choice["logprobs"]["content"]]}
    eventually(lambda: time.time() > got["created"] + 2, "the time is another")
    compare = lambda **more: ask(gateway, "x", "comparisons", answer=kept | more, **asked)
    assert compare().status_code == 400 and "`created`" in compare().text
    assert [compare(created=got["created"] - it).json()["status"] for it in (0, 86_400)] == ["matches", "differs"]


@pytest.fixture(scope="module")
def shown(tmp_path_factory):
    """The text that the model is given for a chat, or None if that is refused."""
    folder = tmp_path_factory.mktemp("shown")
    template = "{% for it in messages %}{{ it.content | trim }}{% endfor %}{{ more | default('') | tojson }}"
    with Pool.up(folder, small.scenario(small.write(folder / "model.gguf", template=template))) as pool:

        def text(**asked):
            reply = ask(pool.gateways[0], "Hi", max_tokens=1, return_token_ids=True, **asked)
            return None if reply.status_code == 400 else b"".join(b"he" if it == 256 else bytes([it]) for it in reply.json()["prompt_token_ids"]).decode()

        yield text


@pytest.mark.parametrize("number", [2**64 - 1, pytest.param(10**24 + 1, marks=pytest.mark.xfail(reason="bug 490: an integer beyond 64 bits is read as a float"))])
def test_the_model_is_shown_every_digit_of_an_earlier_call(shown, number):
    call = {"id": "a", "type": "function", "function": {"name": "now", "arguments": json.dumps({"amount": number})}}
    text = shown(messages=[{"role": "user", "content": "Hi"}, {"role": "assistant", "tool_calls": [call]}, {"role": "tool", "content": "Done"}], tools=TOOLS)
    assert text is None or str(number) in text


@pytest.mark.xfail(reason="bug 491: `trim` and `tojson` are not quite Python's")
@pytest.mark.parametrize(("said", "more"), [("\x1ca\x1f", 1), ("a", 1e-7)])
def test_a_prompt_is_spelt_as_python_would_spell_it(shown, said, more):
    assert shown(messages=[{"role": "user", "content": said}], chat_template_kwargs={"more": more}) == said.strip() + json.dumps(more)
