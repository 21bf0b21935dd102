"""A gateway that guesses rows, through the `openai` package. Its second stage is a `--backend`; the faults come last."""

import contextlib
import json
import random

import openai
import pytest
import requests
from attacks.hostile import join
from common import eventually
from models.llama import Llama
from pool import Pool
from pool.gateway import from_volunteers

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

CONTEXT = 512
# The model's weights are random. Held to three tokens it repeats itself, so some guesses are right and many wrong.
FEW = {"logit_bias": {str(token): 50 for token in (70, 71, 72)}, "temperature": 2}


class Stage:
    """Counts what it is asked. When told to, it spoils the last of eight guesses, which is nearly always rewound."""

    def __init__(self, pool):
        self.model, self.rewinds, self.sessions, self.spoils = Llama(pool, 2), 0, [], False

    def __call__(self, x, notes):
        if not notes:
            self.sessions.append(notes)
        before, y = notes.get("x", x[:0]), self.model(x)
        self.rewinds += x[: len(before)].tobytes() != before.tobytes()
        if self.spoils and len(before) and len(x) - len(before) > 5:
            y[-1] *= 1.5
        notes.update(x=x.copy(), steps=notes.get("steps", 0) + 1)
        return y


def start(folder, *gateway_options):
    pool = Pool.by_hand(folder, options=["--model", "tiny", "--stages", 2, "--max-rows", CONTEXT])
    pool.kill("gateway:0")
    pool.nodes["gateway:0"]["command"] += gateway_options
    pool.start("gateway:0")
    eventually(lambda: pool.get("/v1/status").get("majority"), "the gateway is back")
    pool.stage = Stage(pool)
    pool.names = join(pool, [(1, "q8", None), (2, "fp32", pool.stage)])
    http = openai.DefaultHttpxClient(trust_env=False)
    pool.client = openai.OpenAI(base_url=pool.url + "/v1", api_key=pool.token, max_retries=0, timeout=120, http_client=http)
    return pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with start(tmp_path_factory.mktemp("guesses"), "--guess-above-ms", "0") as pool:
        yield pool


@pytest.fixture(scope="module")
def near(tmp_path_factory):
    """Its round trips are too quick for guesses."""
    with start(tmp_path_factory.mktemp("near"), "--guess-above-ms", "60000") as pool:
        yield pool


def tokens(count):
    return [random.randrange(40, 120) for _ in range(count)]


def ask(pool, prompt, max_tokens=60, assurance={"check": True, "exact": False}, **fields):
    extra = {"ignore_eos": True, "return_token_ids": True, "hearthmesh": assurance}

    def ask_once():
        pool.stage.rewinds, pool.stage.sessions = 0, []
        return pool.client.completions.create(model="hearthmesh", prompt=prompt, max_tokens=max_tokens, extra_body=extra, **FEW | fields)

    return from_volunteers(ask_once, lambda it: it.hearthmesh)


@pytest.mark.own_cores
def test_guesses_save_round_trips_where_those_are_slow_and_pass_a_full_check(pool, near):
    for each in pool, near:
        answer = ask(each, tokens(20), 90, seed=1)
        assert (len(answer.choices[0].token_ids), answer.hearthmesh["integrity"]) == (90, "checked")
    assert 0 < pool.stage.rewinds < pool.stage.sessions[0]["steps"] < 80
    assert (near.stage.rewinds, near.stage.sessions[0]["steps"]) == (0, 90)


@pytest.mark.parametrize("fields", [{}, {"temperature": 0}, {"frequency_penalty": 0.2, "top_p": 0.9}, {"stop": "CDCE"}], ids=str)
def test_an_exact_answer_has_the_same_tokens_and_bits_as_without_guesses(pool, near, fields):
    prompt = tokens(20)
    if "stop" in fields:
        # From late in its own text, so that it falls among guesses.
        fields = {"stop": ask(near, prompt, assurance={"exact": True}, seed=7).choices[0].text[-9:-2]}
    answers = [ask(it, prompt, assurance={"exact": True, "check": True}, seed=7, logprobs=3, **fields) for it in (pool, near)]
    assert answers[0].choices == answers[1].choices
    assert answers[0].choices[0].finish_reason == ("stop" if "stop" in fields else "length")
    assert answers[0].hearthmesh["integrity"] == "checked"


def test_so_has_a_stream_that_follows_a_schema(pool, near):
    schema = {"type": "array", "items": {"enum": ["north", "north-east"]}, "minItems": 9, "maxItems": 9}
    schema = {"type": "object", "properties": {"ways": schema}, "required": ["ways"], "additionalProperties": False}
    asked = {"model": "hearthmesh", "messages": [{"role": "user", "content": "Which way?"}], "seed": 3, "stream": True}
    asked |= {"response_format": {"type": "json_schema", "json_schema": {"name": "ways", "schema": schema}}}
    streams = (it.client.chat.completions.create(**asked, extra_body={"hearthmesh": {"exact": True, "coerce": True}}) for it in (pool, near))
    guessed, plain = ("".join(it.choices[0].delta.content or "" for it in stream if it.choices) for stream in streams)
    assert guessed == plain and len(json.loads(guessed)["ways"]) == 9


def test_a_later_turn_takes_over_only_rows_that_were_never_rewound(pool):
    prompt = tokens(40)
    later = ask(pool, prompt + ask(pool, prompt).choices[0].token_ids + tokens(5))
    assert 40 <= later.usage.prompt_tokens_details.cached_tokens < 90
    assert later.hearthmesh["integrity"] == "checked"


def test_an_answer_can_fill_the_context_though_wrong_guesses_took_some_of_its_room(pool):
    answer = ask(pool, tokens(300), CONTEXT - 300)
    assert (len(answer.choices[0].token_ids), answer.hearthmesh["integrity"]) == (CONTEXT - 300, "checked")


def test_a_volunteer_that_spoils_only_guessed_rows_is_flagged_on_evidence_that_stands_alone(pool):
    assert not pool.blamed()
    pool.stage.spoils = True
    for _ in range(200):
        if pool.blamed():
            break
        with contextlib.suppress(openai.APIStatusError):
            ask(pool, tokens(8), 40, temperature=0)
    verdict = eventually(lambda: [it for it in pool.ledger() if it["kind"] == "flagged"], "a verdict")[0]
    assert verdict["volunteer"] == pool.names[1]
    headers = {"Authorization": f"Bearer {pool.operator}"}
    evidence = pool.folder / "evidence"
    evidence.write_bytes(requests.get(f"{pool.url}/v1/verdicts/{verdict['index']}/evidence", headers=headers, timeout=60).content)
    pool.command("evidence", "check", evidence, "--model", pool.files / "model")
