"""Conversations through the `openai` package as it is. Their pool has a `--backend` for its second stage."""

import contextlib
import random

import openai
import pytest
from attacks.hostile import join
from common import eventually
from models.llama import Llama
from pool import Pool
from pool.gateway import all_from_volunteers, from_volunteers

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


class Stage:
    """Honest, but for the rows that it is told to spoil or to forget."""

    def __init__(self, pool):
        self.model, self.spoils, self.era = Llama(pool, 2), None, 0

    def __call__(self, x, notes):
        if notes.setdefault("era", self.era) != self.era:
            return None
        y = self.model(x)
        if len(x) == self.spoils:
            y[10] *= 1.5
        return y


@contextlib.contextmanager
def new_pool(tmp_path_factory):
    with Pool.by_hand(tmp_path_factory.mktemp("turns"), options=["--model", "tiny", "--stages", 2]) as pool:
        pool.stage = Stage(pool)
        join(pool, [(1, "q8", None), (2, "fp32", pool.stage)])
        pool.client = client(pool, pool.token)
        yield pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with new_pool(tmp_path_factory) as pool:
        yield pool


def client(pool, token):
    return openai.OpenAI(base_url=pool.url + "/v1", api_key=token, max_retries=0, timeout=60,
                         http_client=openai.DefaultHttpxClient(trust_env=False))


def tokens(count):
    return [random.randrange(40, 120) for _ in range(count)]


def about(answer):
    return answer.hearthmesh


def cached_with_keys(pool, keys):
    """How many tokens were cached of one new prompt, sent with each of these cache keys in turn."""

    def ask_all():
        asked = dict(model="hearthmesh", prompt=tokens(100), max_tokens=1)
        return [pool.client.completions.create(**asked, extra_body={"prompt_cache_key": key}) for key in keys]

    return [it.usage.prompt_tokens_details.cached_tokens for it in all_from_volunteers(ask_all, about)]


def ask(client, prompt, **assurance):
    """How many tokens were cached, those of the answer with their log-probabilities, and its mark."""
    asked = dict(model="hearthmesh", prompt=prompt, max_tokens=5, temperature=0, logprobs=0, user="ada",
                 extra_body={"ignore_eos": True, "return_token_ids": True, "hearthmesh": assurance})
    answer = from_volunteers(lambda: client.completions.create(**asked), about)
    choice = answer.choices[0]
    return answer.usage.prompt_tokens_details.cached_tokens, choice.token_ids, choice.logprobs.token_logprobs, answer.hearthmesh


def test_a_chat_that_is_sent_again_with_one_more_message_reuses_its_earlier_turns(pool):
    messages, earlier = [], 0
    for text in ["Tell me all about the sea, and why it is salty.", "Why?", "And the rivers?"]:
        messages.append({"role": "user", "content": text})
        asked = dict(model="hearthmesh", messages=messages, max_tokens=4, stream=True, stream_options={"include_usage": True})
        # One answer in a hundred would be blank, and to repeat that shows nobody that the chat is one's own.
        asked["logit_bias"] = {letter: 100 for letter in range(40, 60)}
        chunks = from_volunteers(lambda: list(pool.client.chat.completions.create(**asked)), lambda it: about(it[-1]))
        messages.append({"role": "assistant", "content": "".join(it.choices[0].delta.content or "" for it in chunks if it.choices)})
        usage = chunks[-1].usage
        assert earlier <= usage.prompt_tokens_details.cached_tokens <= earlier + 3 * bool(earlier)
        earlier = usage.prompt_tokens


def test_only_requests_with_the_same_cache_key_share_a_cache_and_so_a_route(pool):
    assert cached_with_keys(pool, "abca") == [0, 0, 0, 99]


def test_two_cache_keys_that_are_made_to_collide_share_no_cache(pool):
    # These have the same FxHash.
    keys = ["N\u05ddc=jXQ" * 2, "\u066cN\u56ca~f" * 2]
    assert cached_with_keys(pool, keys) == [0, 0]


def test_a_reply_a_regeneration_and_an_edit_reuse_what_they_can_and_pass_a_full_check(pool):
    prompt = tokens(150)
    cached, answer, *_ = ask(pool.client, prompt)
    assert cached == 0
    reply = prompt + answer + tokens(20)
    for asked, common in [(reply, 154), (reply, 174), (reply[:160] + [30] + tokens(9), 160)]:
        cached, _, _, mark = ask(pool.client, asked, check=True, exact=False)
        assert (cached, mark["integrity"]) == (common, "checked")


def test_another_user_gets_nothing_of_it_and_takes_nothing_away(pool):
    prompt = tokens(60)
    ask(pool.client, prompt)
    other = client(pool, pool.new_token("eve"))
    assert ask(other, prompt)[0] == 0
    for _ in range(40):
        ask(other, tokens(32))
    assert ask(pool.client, prompt)[0] == 59


def test_an_exact_answer_has_the_same_bits_with_a_cache_and_takes_over_no_coarse_rows(pool):
    prompt, more = tokens(70), tokens(7)
    ask(pool.client, prompt)
    cached, answer, *_ = ask(pool.client, prompt, exact=True)
    assert cached == 0
    warm = ask(pool.client, prompt + answer + more, exact=True, check=True)
    cold = ask(client(pool, pool.new_token("bob")), prompt + answer + more, exact=True)
    assert (warm[0], cold[0], warm[1:3], warm[3]["integrity"]) == (74, 0, cold[1:3], "checked")


def test_a_backend_that_has_lost_its_caches_costs_a_replay(pool):
    prompt = tokens(50)
    ask(pool.client, prompt)
    pool.stage.era += 1
    cached, _, _, mark = ask(pool.client, prompt, check=True, exact=False)
    assert (cached, mark["integrity"]) == (0, "checked")
    assert ask(pool.client, prompt)[0] == 49


@pytest.mark.no_canaries("a spoilt canary would put the cheater in quarantine before any later turn")
def test_a_row_that_was_spoilt_in_one_turn_is_found_by_the_audit_of_the_next(tmp_path_factory):
    # The first turn is drawn one time in five, and then leaves nothing for the next to find.
    for _ in range(10):
        with new_pool(tmp_path_factory) as pool:
            gateway, prompt, pool.stage.spoils = pool.gateways[0], tokens(41), 41
            _, answer, _, first = ask(pool.client, prompt)
            eventually(lambda: "hearthmesh_audits_pending 0" in gateway.call("GET", "/metrics", pool.operator).text, "no audit is left")
            if gateway.status(first) == "tainted":
                continue
            cached, _, _, second = ask(pool.client, prompt + answer + tokens(3), check=True, exact=False)
            assert (cached, second["integrity"]) == (45, "tainted")
            eventually(lambda: gateway.status(first) == "tainted", "the look-back reaches the first turn")
            return
    pytest.fail("every first turn was drawn")
