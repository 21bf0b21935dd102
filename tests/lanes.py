"""A plugin of pytest: gives each worker its cores and each test its seed, starts the longest first, and times them."""

import collections
import os
import random
import resource
import time
from collections.abc import Generator
from pathlib import Path

import pytest

LANE_CORES = 4
RECORDED = Path(__file__).with_name("times.txt")
# Workers inherit it, so that one number repeats a whole run's inputs.
SEED = os.environ.setdefault("HEARTHMESH_TEST_SEED", str(random.getrandbits(32)))


def name_of(item: pytest.Item) -> str:
    return f"{item.path.name}::{item.name}"


def shares_a_fixture(item: pytest.Function) -> bool:
    fixtures = item._fixtureinfo.name2fixturedefs
    return any(fixtures[name][-1].scope == "module" for name in fixtures.keys() - {"canaries_of_a_file"})


def processor_s() -> float:
    """That of a pool's processes is counted once they have ended."""
    return sum(
        it.ru_utime + it.ru_stime for it in map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    )


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line(
        "markers", "own_cores: it holds a pool to a time or a rate, so no other test shares its cores"
    )
    if hasattr(config, "workerinput"):
        cores = sorted(os.sched_getaffinity(0))
        lane = int(config.workerinput["workerid"].removeprefix("gw")) % max(1, len(cores) // LANE_CORES)
        os.sched_setaffinity(0, cores[lane * LANE_CORES :][:LANE_CORES])


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    """Tests that share a fixture of their file stay with one worker, in order. The others go to whichever is free."""
    if not hasattr(config, "workerinput"):
        return
    recorded = {
        name: float(wall) for wall, _, name in (it.split(maxsplit=2) for it in RECORDED.read_text().splitlines())
    }
    groups = {item: item.path.stem if shares_a_fixture(item) else name_of(item) for item in items}
    takes_s = collections.defaultdict[str, float](float)
    for item, group in groups.items():
        takes_s[group] += recorded.get(name_of(item), 2)
        if shares_a_fixture(item):
            item.add_marker(pytest.mark.xdist_group(group))
    items.sort(key=lambda item: (-takes_s[groups[item]], groups[item]))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    random.seed(f"{SEED} {name_of(item)}")
    item.add_report_section("setup", "seed", f"HEARTHMESH_TEST_SEED={SEED}")
    began, used = time.monotonic(), processor_s()
    outcome = yield
    if path := os.environ.get("HEARTHMESH_TEST_TIMES"):
        with open(path, "a") as file:
            print(f"{time.monotonic() - began:.1f} {processor_s() - used:.1f} {name_of(item)}", file=file)
    return outcome
