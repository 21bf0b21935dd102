"""The chat page says of an answer only what the pool still says of it."""

import re

import pytest
from attacks.hostile import join
from browsing import browser, look, page, stream_from_volunteers  # noqa: F401
from common import eventually, hearthmesh
from models.llama import Llama
from playwright.sync_api import expect
from pool import Pool

PATIENCE_MS = 60_000


@pytest.fixture
def pool(tmp_path, monkeypatch, request):
    monkeypatch.setenv("HEARTHMESH_RETENTION_S", str(getattr(request, "param", 3600)))
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        stage, pool.cheats = Llama(pool, 2), False
        join(pool, [(1, "fp32", None), (2, "fp32", lambda x, _: stage(x) * (2 if pool.cheats else 1))])
        eventually(lambda: ask(pool) and ask(pool).json().get("hearthmesh", {}).get("integrity") == "audited", "answers are audited")
        yield pool


def ask(pool):
    return pool.gateways[0].call("POST", "/v1/completions", json={"prompt": "Hi", "max_tokens": 4})


def chat(page, pool, token):
    # A model with random weights seldom ends its turn.
    page.route("**/chat/completions", lambda it: it.fulfill(response=stream_from_volunteers(it, it.request.post_data_json | {"max_tokens": 4})))
    page.goto(pool.url)
    page.get_by_label("Your token").fill(token)
    page.get_by_label("Your question").fill("Hello")
    page.keyboard.press("Enter")
    reply = page.locator(".reply")
    becomes(reply, "audited|checked|unverified|expired")
    return reply


def becomes(reply, statuses):
    expect(reply).to_have_attribute("data-status", re.compile(statuses), timeout=PATIENCE_MS)


def flag_the_second_stage(pool):
    pool.cheats = True
    eventually(lambda: (ask(pool), pool.blamed())[1], "the cheater is flagged", 120)


def test_a_verdict_taints_an_answer_whose_token_is_revoked(pool, page):
    made = hearthmesh("token", "ada", "--pool", pool.cluster["pool"])
    reply = chat(page, pool, made.stdout.strip())
    pool.command("revoke", "token", re.search(r"revoke token (\d+)", made.stderr)[1])
    becomes(reply, "unknown")
    flag_the_second_stage(pool)
    becomes(reply, "tainted")
    expect(reply).to_contain_text("since caught cheating")


@pytest.mark.parametrize("pool", [5], indirect=True)
def test_a_verdict_taints_an_answer_that_has_expired(pool, page):
    reply = chat(page, pool, pool.token)
    becomes(reply, "expired")
    flag_the_second_stage(pool)
    becomes(reply, "tainted")


def test_an_answer_is_not_vouched_for_while_its_receipt_cannot_be_looked_up(pool, page):
    reply = chat(page, pool, pool.token)
    pool.kill("gateway:0")
    becomes(reply, "unknown")
    expect(reply).to_contain_text("the gateway does not answer")
    look(page, "chat-unknown")
    pool.restart("gateway:0")
    becomes(reply, "audited|checked|unverified")
