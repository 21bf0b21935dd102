"""`--memory-mib` holds with the guard, and a link gives only a stage that fits within it."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import Process
from pool import Pool
from pool.machines import JOINED, by_link, by_word, complete, tiny_pool

SETUPS = {"plain": [], "guarded": ["--guard", "on"], "q8": ["--class", "q8"], "fp32": ["--class", "fp32"]}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with tiny_pool(tmp_path_factory.mktemp("memory")) as pool:
        yield pool


def own_mib(machine: Process) -> float:
    status = Path(f"/proc/{machine.child.pid}/status").read_text()
    return int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) / 1024


@pytest.mark.parametrize("setup", SETUPS)
def test_a_link_says_before_any_download_just_what_memory_it_takes(pool: Pool, setup: str) -> None:
    link, options = pool.command("invite"), SETUPS[setup]
    mib = int(by_link(pool, f"{setup}-tiny", link, *options, "--memory-mib", 1).says(r"needs over (\d+) MiB"))
    short = by_link(pool, f"{setup}-short", link, *options, "--memory-mib", mib)
    assert short.child.wait(60) == 2 and "Fetching" not in short.log.read_text()
    enough = by_link(pool, f"{setup}-enough", link, *options, "--memory-mib", mib + 1)
    enough.says(JOINED, within_s=180)
    enough.stop()


def test_a_link_says_before_any_download_that_the_cache_is_too_small(pool: Pool) -> None:
    link = pool.command("invite")
    short = by_link(pool, "cache-short", link, "--cache-mib", 1)
    mib = short.says(r"needs at least (\d+) MiB")
    assert "Fetching" not in short.log.read_text()
    by_link(pool, "cache-enough", link, "--cache-mib", mib).says(JOINED)


def test_the_memory_that_a_link_names_is_enough_for_several_guarded_stages(tmp_path: Path) -> None:
    with tiny_pool(tmp_path, stages=3) as pool:
        link, options = pool.command("invite", "--uses", 3), ["--stages", 3, "--guard", "on"]
        mib = int(by_link(pool, "tiny", link, *options, "--memory-mib", 3).says(r"needs over (\d+) MiB"))
        by_link(pool, "enough", link, *options, "--memory-mib", mib + 1).says(JOINED)


@pytest.mark.no_canaries("they would only slow the filling of its caches")
def test_the_guards_second_copy_of_the_caches_is_within_the_cap(tmp_path: Path) -> None:
    cap_mib = 220
    with tiny_pool(tmp_path) as pool:
        by_word(pool, "first", 1).says(JOINED)
        capped = by_word(pool, "capped", 2, "--memory-mib", cap_mib, "--guard", "on")
        capped.says(JOINED)
        # Each user may park only so many caches.
        for user in range(30):
            pool.token = pool.new_token(f"user-{user}")
            for turn in range(12):
                assert complete(pool, [10 + user, 10 + turn] * 155).ok
        assert cap_mib / 2 < own_mib(capped) < cap_mib
