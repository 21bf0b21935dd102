"""A volunteer is asked for what it will use, and a card gets what it has room for. No real card is used."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import BINARY, Process, eventually
from models import small
from pool import Pool
from pool.cards import Cards
from pool.gateway import from_volunteers
from pool.machines import JOINED, by_link, by_word, complete, tiny_pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with tiny_pool(tmp_path_factory.mktemp("fit")) as pool:
        yield pool


def peak_mib(machine: Process) -> float:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{machine.child.pid}/status").read_text())[0]) / 1024


def on_cards(pool: Pool, name: str, cards: Cards, *options: object) -> Process:
    return pool.run(
        name, *cards.prefix, BINARY, "volunteer", "--join", pool.command("invite"), "--device", "vulkan", *options
    )


@pytest.mark.no_canaries("one would take the place of the turn that is measured")
def test_a_long_context_asks_for_no_more_than_half_again_of_what_is_used(tmp_path: Path) -> None:
    model = small.write(tmp_path / "wide.gguf", width=2048, hidden=2048, heads=16, context=131072)
    with Pool.by_hand(tmp_path, options=["--model", model, "--stages", 2], coarse=False) as pool:
        link = pool.command("invite", "--uses", 2)
        by_word(pool, "first", 1).says(JOINED)
        mib = int(by_link(pool, "tiny", link, "--memory-mib", 1).says(r"needs over (\d+) MiB")) + 1
        machine = by_link(pool, "enough", link, "--memory-mib", mib)
        machine.says(JOINED)
        # A second turn takes over the first one's rows, which is when a session takes most.
        for prompt in ([65] * 1900, [65] * 1900 + [66] * 100):
            asked = {"prompt": prompt, "max_tokens": 2, "user": "ada"}
            assert pool.gateways[0].call("POST", "/v1/completions", json=asked).ok
        assert mib / 1.5 < peak_mib(machine) < mib


def test_a_first_stage_is_asked_for_what_a_large_vocabulary_takes(tmp_path: Path) -> None:
    vocabulary = small.byte_vocabulary([f"w{it}" for it in range(128_000)])
    model = small.write(tmp_path / "wordy.gguf", vocabulary=vocabulary, width=1024, tied=True)
    with Pool.by_hand(tmp_path, options=["--model", model, "--stages", 2], coarse=False) as pool:
        mib = int(by_word(pool, "tiny", 1, "--memory-mib", 1).says(r"with the smallest (\d+)"))
        machine = by_word(pool, "enough", 1, "--memory-mib", mib)
        machine.says(JOINED)
        assert mib / 1.5 < peak_mib(machine) < mib


@pytest.mark.parametrize("others_mib", [None, 300], ids=["driver-tells-nothing", "driver-tells-a-budget"])
def test_under_a_large_cap_a_stage_stays_on_a_small_card(pool: Pool, tmp_path: Path, others_mib: int | None) -> None:
    cards = Cards(tmp_path, 500, others_mib=others_mib)
    machine = on_cards(pool, f"capped-{others_mib}", cards, "--memory-mib", 8000)
    machine.says(JOINED, 300)
    free_mib = 500 - (others_mib or 0)
    assert free_mib / 2 < cards.used_mib()[0] < free_mib * 0.95, "its owner keeps some"
    machine.stop()


def test_a_card_that_is_too_full_is_told_so_before_any_download_and_joins_once_it_is_free(tmp_path: Path) -> None:
    model = small.write(tmp_path / "deep.gguf", layers=16, heads=8, kv_heads=8, head_size=256, follows={65: 66})
    with Pool.by_hand(tmp_path, options=["--model", model, "--stages", 2], coarse=False) as pool:
        cards = Cards(tmp_path, 300, others_mib=170)
        machine = on_cards(pool, "full", cards)
        assert 130 < int(machine.says(r"needs (\d+) MiB on a card", 300)) < 260
        assert "Fetching" not in machine.log.read_text()
        cards.give_others(0)
        machine.says(JOINED, 300)


def test_an_auditor_spreads_its_stages_over_its_cards(tmp_path: Path) -> None:
    cards = Cards(tmp_path, count=2)
    with tiny_pool(tmp_path) as pool:
        [name] = pool.named("auditor")
        pool.kill(name)
        pool.nodes[name]["command"] = [*cards.prefix, *pool.nodes[name]["command"], "--device", "vulkan"]
        pool.start(name).says("Computing on vulkan .* and vulkan", 300)
        for stage in (1, 2):
            by_word(pool, f"stage-{stage}", stage).says(JOINED)
        # A short one, since these cards are far slower than the processor.
        eventually(lambda: complete(pool).ok and pool.get("/v1/status").get("auditing"), "it audits", 120)
        asked = {"prompt": "Once upon a time", "max_tokens": 2, "hearthmesh": {"check": True}}
        answer = from_volunteers(
            lambda: pool.gateways[0].call("POST", "/v1/completions", json=asked).json(), lambda it: it["hearthmesh"]
        )
        assert answer["hearthmesh"]["integrity"] == "checked"
        assert pool.gateways[0].get(f"/v1/receipts/{answer['id']}")["exact"] == answer["hearthmesh"].get("exact", False)
        first, second = cards.used_mib()
        assert first == pytest.approx(second, rel=0.1)


def test_two_cards_get_adjacent_stages_unasked_and_take_one_use_of_the_link(tmp_path: Path) -> None:
    model = small.write(tmp_path / "deep.gguf", layers=4, heads=8, kv_heads=8, head_size=256, follows={65: 66})
    with Pool.by_hand(tmp_path, options=["--model", model, "--stages", 4], coarse=False) as pool:
        # A stage with a fair cache takes some 130 MiB under the guard.
        link, cards = pool.command("invite", "--uses", 2), Cards(tmp_path, 256, count=2, others_mib=0)
        large = pool.run("large", *cards.prefix, BINARY, "volunteer", "--join", link, "--device", "vulkan")
        large.says("(?s)Joined.*Joined", 300)
        assert sorted(re.findall(r"Joined as s(\d)", large.log.read_text())) == ["1", "2"]
        assert min(cards.used_mib()) > 120
        by_link(pool, "small", link, "--stages", 2).says("(?s)Joined.*Joined")
        eventually(lambda: complete(pool).ok, "the two serve all four stages", 60)
        by_link(pool, "late", link).says("this link is used up")
