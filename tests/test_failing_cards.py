"""Volunteers whose GPU's driver fails on purpose. No real card is used."""

from pathlib import Path

import pytest
from common import BINARY, eventually
from pool import Pool
from pool.cards import Cards, nvidia_stub
from test_exact import checked_answer

TINY = ["--model", "tiny", "--stages", 2]


# This card is the processor. On shared cores its prompt takes about as long as a step may.
@pytest.mark.own_cores
def test_a_volunteer_whose_card_is_reset_serves_again_unaided(tmp_path: Path) -> None:
    cards = Cards(tmp_path)
    reset = cards.reset
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        join = [BINARY, "volunteer", "--join", pool.url, "--invitation"]
        first = pool.run("first", *cards.prefix, *join, pool.invite(1), "--device", "vulkan")
        pool.run("second", *join, pool.invite(2)).says("Joined")
        first.says("Joined", 300)
        before = checked_answer(pool)

        def is_served() -> bool:
            asked = {"prompt": "Hello", "max_tokens": 2}
            return pool.gateways[0].call("POST", "/v1/completions", json=asked).status_code == 200

        reset.touch()
        eventually(lambda: is_served() and not reset.exists(), "it serves after the reset", 300)
        first.says("(?s)the device is lost.*Joined", 300)
        assert checked_answer(pool)["choices"] == before["choices"]


def test_an_error_that_only_a_newer_cuda_driver_has_is_named(tmp_path: Path) -> None:
    driver = "int cuDriverGetVersion(int *it) { *it = 12080; return 0; } int cuInit(int flags) { return 226; }"
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        join = [BINARY, "volunteer", "--join", pool.url, "--invitation", pool.invite(1), "--device", "cuda"]
        pool.run("first", *nvidia_stub(tmp_path, driver), *join).says("CUDA_ERROR_CONTAINED")


def test_a_volunteer_with_no_option_says_why_it_leaves_its_card_unused(tmp_path: Path) -> None:
    driver = "int cuDriverGetVersion(int *it) { *it = 11080; return 0; }"
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        machine = pool.run("old", *nvidia_stub(tmp_path, driver), BINARY, "volunteer", "--join", pool.command("invite"))
        machine.says("(?s)NVIDIA's driver is older than.*Computing on cpu.*Joined")
