"""One request with many choices takes no more of the volunteers' KV caches than its user's share."""

import itertools
import json
import time

import pytest
import requests
from common import eventually
from models import small
from pool import Pool

CHOICES, TOKENS = 16, 24
STEP_DEADLINE_S = 24
# With 256 MiB, of which half is for its checks, a volunteer holds 8 sessions, and keeps 2 of those for replacements.
CACHE_MIB, ROOM = 256, 6


def test_choices_that_do_not_fit_take_turns_and_leave_room_for_others(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        for stage in (1, 2):
            pool.volunteer(f"small-{stage}", pool.invite(stage), "--class", "fp32", "--cache-mib", CACHE_MIB).says("Joined")
        asked = {"prompt": "Once upon a time", "max_tokens": TOKENS, "ignore_eos": True, "return_token_ids": True}
        headers = {"Authorization": f"Bearer {pool.token}"}
        ask = lambda **more: requests.post(pool.url + "/v1/completions", json=asked | more, headers=headers, timeout=120)
        eventually(ask, "the gateway has heard of both")

        *events, done, _ = ask(n=CHOICES, stream=True).text.split("\n\n")
        assert done == "data: [DONE]"
        choices = [json.loads(event.removeprefix("data: "))["choices"][0] for event in events]
        tokens = [choice["index"] for choice in choices for _ in choice["token_ids"]]
        assert sorted(tokens) == sorted(list(range(CHOICES)) * TOKENS)
        # A choice holds a cache from its first token to its last.
        change = lambda at: (tokens[at] not in tokens[:at]) - (tokens[at] not in tokens[at + 1 :])
        assert 1 < max(itertools.accumulate(map(change, range(len(tokens))))) <= ROOM * 4 // 5


def test_a_choice_may_wait_for_its_siblings_far_longer_than_a_step_may_take(tmp_path):
    """A volunteer in `fp32` has room for 4 sessions of this model. The links make each choice last over 13.5 s, however fast the machine is."""
    model = small.write(tmp_path / "model.gguf", layers=8, heads=32, kv_heads=32, head_size=128, context=4096)
    with Pool.up(tmp_path, small.scenario(model).replace("exact", "fp32") + "link_delay_ms = [150, 150]\n") as pool:
        began = time.monotonic()
        asked = {"prompt": "hi", "n": CHOICES, "max_tokens": 30, "ignore_eos": True}
        reply = requests.post(pool.url + "/v1/completions", json=asked, headers={"Authorization": f"Bearer {pool.token}"}, timeout=400)
        assert reply.status_code == 200, reply.text
        assert reply.json()["usage"]["completion_tokens"] == CHOICES * 30
        assert time.monotonic() - began > 2 * STEP_DEADLINE_S, "or no choice had to wait long"
