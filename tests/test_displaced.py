"""Auditors compute the answers that canaries displace, and volunteers finish those whose auditor fails."""

import json
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import requests
from common import eventually, normal
from pool import Pool, ailments
from test_canaries import assert_displaced, await_volunteers, complete, is_up, restart, tokens

ASKED = {"prompt": tokens(30), "seed": 5, "max_tokens": 1500, "ignore_eos": True, "return_token_ids": True}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    options = ["--model", "tiny", "--stages", 2]
    with Pool.by_hand(tmp_path_factory.mktemp("displaced"), options=options) as pool:
        restart(pool, 0, "--canary-share", "1")
        for stage in (1, 2):
            pool.volunteer(f"stage-{stage}", pool.invite(stage), "--class", "exact").says("Joined")
        yield pool


def await_canaries(pool: Pool) -> None:
    await_volunteers(pool)
    eventually(lambda: "served_by" in complete(pool.gateways[0], prompt=tokens(9))["hearthmesh"], "canaries are sent")


def stream(pool: Pool) -> Iterator[Any]:
    headers = {"Authorization": f"Bearer {pool.token}"}
    url, asked = pool.url + "/v1/completions", ASKED | {"stream": True}
    with requests.post(url, json=asked, headers=headers, stream=True, timeout=60) as response:
        yield from (json.loads(line[5:]) for line in response.iter_lines() if line.startswith(b"data: {"))


def test_a_later_turn_says_how_much_of_it_was_cached(pool: Pool) -> None:
    await_canaries(pool)

    def reuses_a_turn() -> bool:
        prompt = tokens(100)
        first, second = (complete(pool.gateways[0], prompt=it, user="ada") for it in (prompt, prompt + prompt))
        cached = [it["usage"]["prompt_tokens_details"]["cached_tokens"] for it in (first, second)]
        return "served_by" in second["hearthmesh"] and cached[0] == 0 and cached[1] >= len(prompt)

    eventually(reuses_a_turn, "a displaced turn tells of its cache")


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "freezes"])
def test_an_answer_is_the_same_if_its_auditor_fails_in_the_middle(pool: Pool, how: int) -> None:
    await_canaries(pool)
    whole = complete(pool.gateways[0], **ASKED)
    assert_displaced(pool.gateways[0], whole["hearthmesh"])

    chunks = []
    for chunk in stream(pool):
        chunks.append(chunk)
        if len(chunks) == 10:
            pool.signal("auditor:0", how)
    choices, about = [it for chunk in chunks for it in chunk["choices"]], chunks[-1]["hearthmesh"]
    assert [token for it in choices for token in it["token_ids"]] == whole["choices"][0]["token_ids"]
    assert "".join(it["text"] for it in choices) == whole["choices"][0]["text"]
    assert (about["served_by"], about["route"], about["integrity"]) == ("gateway", "s1-0,s2-0", "unverified")

    eventually(lambda: not is_up(pool.gateways[0], "auditing"), "the loss is noticed")
    assert "served_by" not in complete(pool.gateways[0], prompt=tokens(9))["hearthmesh"]
    pool.kill("auditor:0")
    pool.restart("auditor:0")
    await_canaries(pool)
    assert pool.ledger() == []


@pytest.mark.parametrize("more", [{}, {"echo": True, "logprobs": 1}, {"n": 2}], ids=["plain", "scored", "two"])
def test_each_turn_of_a_displaced_conversation_passes_its_check(pool: Pool, more: dict[str, object]) -> None:
    await_canaries(pool)
    prompt, asked = tokens(300), {"max_tokens": 9, "user": "ada", "hearthmesh": {"check": True}} | more
    for turn in prompt, prompt + tokens(150):
        about = complete(pool.gateways[0], prompt=turn, **asked)["hearthmesh"]
        assert (about["served_by"], about["integrity"]) == ("gateway", "checked")


# Stands for a flipped bit: while the switch exists, each thread that wakes or reads the clock rounds upwards.
MISROUNDING = """
#include <errno.h>
#include <fenv.h>
#include <time.h>
static void follow() { if (getenv("SWITCH")) fesetround(access(getenv("SWITCH"), F_OK) ? FE_TONEAREST : FE_UPWARD); }
static long own_syscall(long number, long a, long b, long c, long d, long e, long f) {
    static auto real = (long (*)(long, ...))dlsym(RTLD_NEXT, "syscall");
    long result = real(number, a, b, c, d, e, f);
    int error = errno;
    if (number == SYS_futex) follow();
    return errno = error, result;
}
extern "C" long hooked(long, long, long, long, long, long, long) asm("syscall");
long hooked(long number, long a, long b, long c, long d, long e, long f) {
    return own_syscall(number, a, b, c, d, e, f);
}
extern "C" int clock_gettime(clockid_t clock, timespec *time) noexcept {
    follow();
    return own_syscall(SYS_clock_gettime, clock, (long)time, 0, 0, 0, 0);
}
"""


@pytest.mark.parametrize("model", ["tiny", "stand-in"])
def test_a_check_finds_a_displaced_answer_that_was_computed_wrongly(tmp_path: Path, model: str) -> None:
    options = ["--stages", 2, *(["--model", model] if model == "tiny" else [])]
    with Pool.by_hand(tmp_path, options=options) as pool:
        restart(pool, 0, "--canary-share", "1")
        computer = "auditor:0" if model == "tiny" else "gateway:0"
        fault = ailments.restart_with(pool, computer, MISROUNDING, awaits=False)
        for stage in (1, 2):
            pool.volunteer(f"stage-{stage}", pool.invite(stage), "--class", "exact").says("Joined")
        gateway, prompt, rows = pool.gateways[0], tokens(30), normal(4)
        gateway.session.close()
        await_volunteers(pool)

        def ask() -> tuple[object, dict[str, Any]]:
            if model == "stand-in":
                output, about = pool.infer(rows)
                return output.tolist(), about
            reply = complete(gateway, prompt=prompt, max_tokens=8, echo=True, logprobs=1, seed=1)
            return reply["choices"][0]["logprobs"], reply["hearthmesh"]

        def displaced() -> tuple[object, dict[str, Any]] | None:
            said = ask()
            return said if "served_by" in said[1] and not said[1]["route"] else None

        truth, right = eventually(displaced, "canaries are sent")
        # An audit that met the fault would find false hits, and hold the next request up.
        eventually(lambda: "audits_pending 0" in gateway.call("GET", "/metrics", pool.operator).text, "audits end")
        fault.touch()
        output, wrong = ask()
        fault.unlink()
        assert output != truth, "the fault did not take hold"

        def checked(about: dict[str, Any]) -> str:
            path = f"/v1/receipts/{about['receipt']}"
            eventually(lambda: gateway.call("POST", path + "/check").ok, "the check is taken")
            decided = ("checked", "tainted")
            return str(eventually(lambda: (it := gateway.status(about)) in decided and it, "it ends", 60))

        assert [checked(it) for it in (right, wrong)] == ["checked", "tainted"]
