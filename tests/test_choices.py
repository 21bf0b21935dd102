"""Requests with several choices."""

import time

import openai
import requests
from pool import Pool

SCENARIO = '[pool]\nmodel = "tiny"\nstages = 2\npipelines = {}\nspares = 0\ngateways = 1\nverifiers = 1\nauditors = 1\nclasses = {{ exact = 1 }}\n'


def test_the_stream_helper_of_openai_gathers_each_log_probability_once(tmp_path):
    with Pool.up(tmp_path, SCENARIO.format(2)) as pool:
        chats = openai.OpenAI(base_url=pool.url + "/v1", api_key=pool.new_token("ada"), max_retries=0).chat.completions
        tokens = lambda answer: [[it.token for it in choice.logprobs.content] for choice in answer.choices]
        for seed in range(30):
            asked = dict(model="hearthmesh", messages=[{"role": "user", "content": "Hi"}], n=3, seed=seed, logprobs=True, max_tokens=4)
            with chats.stream(**asked) as stream:
                gathered = tokens(stream.until_done().current_completion_snapshot)
            assert gathered == tokens(chats.create(**asked))


def test_choices_that_take_turns_do_not_each_wait_for_a_dead_stage(tmp_path):
    with Pool.up(tmp_path, SCENARIO.format(1)) as pool:
        asked = {"prompt": [5] * 300, "n": 16, "max_tokens": 200, "ignore_eos": True, "stream": True}
        response = requests.post(pool.url + "/v1/completions", json=asked, headers={"Authorization": f"Bearer {pool.token}"}, stream=True, timeout=120)
        events = (line for line in response.iter_lines(None) if line.startswith(b"data:"))
        next(events)
        pool.kill("s2-0")
        *_, (before, _), (after, last) = [(time.monotonic(), None), *((time.monotonic(), it) for it in events if b"[DONE]" not in it)]
        # The limit is 24 s. Choices that waited one after another took over a minute.
        assert b'"error"' in last and after - before < 35
