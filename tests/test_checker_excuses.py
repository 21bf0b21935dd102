"""The outside checker excuses only what a fault can cause."""

import importlib
import sys
from typing import Any

import pytest
from common import ROOT

sys.path.append(str(ROOT / "tests/promises"))
checks, cheater_checks, customer_checks = map(importlib.import_module, ["checks", "cheater_checks", "customer_checks"])


def fault(kind: str, *targets: str, began: float = 10, undone: float = 11) -> dict[str, Any]:
    return {"do": kind, "targets": list(targets), "began": began, "undone": undone}


def history(*faults: dict[str, Any], **facts: Any) -> Any:
    made = object.__new__(checks.History)
    made.__dict__ |= {"faults": faults, "stalls": [], "cheats_from": {}, "tell": str} | facts
    return made


def test_a_gateway_that_has_served_since_its_start_may_not_refuse_in_an_outage() -> None:
    outage = fault("kill", *checks.VERIFIERS, began=0, undone=99)
    faults = outage, fault("kill", "gateway:0"), fault("kill", "gateway:1", began=30, undone=99)
    for served_at, may_refuse in (5, True), (20, False):
        served = [{"gateway": "gateway:0", "began": served_at, "ended": served_at + 1}]
        assert history(*faults, finished=served).may_refuse("gateway:0", 40, 41) == may_refuse


@pytest.mark.parametrize("kind", ["kill", "pause", "cut"])
def test_neighbours_that_lost_their_hops_excuse_no_taint(kind: str) -> None:
    pair = "s1-0", "s2-0"
    answer = dict(route=set(pair), route_known=True, exact=False, last="tainted", integrity=None, began=9, ended=10)
    made = history(fault(kind, *pair), fault("empty", *pair, began=200, undone=201), answers=[answer] * 2)
    assert any(checks.honest_answers_are_not_tainted(made))


@pytest.mark.parametrize(
    ("attack", "has_other", "is_tainted", "held", "is_excused"),
    [
        ("skip", False, False, [False, True], False),
        ("skip", True, False, [False, True], True),
        ("noise", False, False, [False, True], True),
        ("noise", True, True, [False, True], False),
        ("noise", True, False, [False, True, False, True], False),
    ],
)
def test_only_a_first_stop_with_no_proof_may_go_unpublished(
    attack: str, has_other: bool, is_tainted: bool, held: list[bool], is_excused: bool
) -> None:
    cases = [dict(began=10 + at, held=["s2-0"] * is_held, due=[]) for at, is_held in enumerate(held)]
    answer = dict(wrong="words", last="tainted", ended=9, cheaters=["s2-0"], route={"s1-1", "s2-0", "s3-0"})
    cheats_from = dict.fromkeys(["s2-0", "s3-0"] + ["s1-0"] * has_other, 0)
    cheaters = [dict(volunteer="s2-0", partner="s3-0", attack=attack)]
    made = history(cheaters=cheaters, cheats_from=cheats_from, cases=cases, answers=[answer] * is_tainted, flagged={})
    assert checks.may_go_unpublished(made, "s2-0") == is_excused


@pytest.mark.parametrize(
    ("other", "flagged_at", "is_undone", "is_excused"),
    [
        ("s1-0", 99, False, True),
        ("s1-0", 99, True, False),
        ("s1-0", 9, False, False),
        ("s2-1", 99, False, False),
        ("s3-1", 99, False, False),
    ],
)
def test_neither_an_undone_term_nor_a_cheater_on_other_routes_excuses_a_pair(
    other: str, flagged_at: float, is_undone: bool, is_excused: bool
) -> None:
    cases = [dict(began=100, held=["s2-0"], due=[]), dict(began=105, held=["s2-0"] * (not is_undone), due=[])]
    cheaters, cheats_from = [dict(volunteer="s2-0", partner="s3-0", attack="skip")], {"s2-0": 0, "s3-0": 0, other: 0}
    made = history(cheaters=cheaters, cheats_from=cheats_from, cases=cases, answers=[], flagged={other: flagged_at})
    assert checks.may_go_unpublished(made, "s2-0") == is_excused


@pytest.mark.parametrize(("kind", "is_excused"), [("cut", True), ("empty", True), ("pause", False), ("kill", False)])
def test_only_a_parting_or_a_lost_disk_excuses_a_second_budget(kind: str, is_excused: bool) -> None:
    served = dict(token=0, code=200, is_spent=False, began=9, ended=12)
    made = history(fault(kind, "gateway:0"), spendings=[served] * 2 * customer_checks.BUDGET_REQUESTS)
    assert any(customer_checks.a_budget_is_overdrawn_only_as_published(made)) != is_excused


@pytest.mark.parametrize(("killed_at", "findings"), [(1, 1), (10, 0), (30, 1)])
def test_a_diary_that_a_kill_cut_short_shows_nothing_either_way(killed_at: float, findings: int) -> None:
    kill = fault("kill", "s1-0", began=killed_at, undone=killed_at + 1)
    made = history(kill, cheats_from={"s1-0": 8}, flagged={"s1-0": 20}, diaries={"s1-0": []})
    found = list(cheater_checks.nobody_is_flagged_before_a_hop_of_its_own_is_beyond_the_bound(made))
    assert len(found) == findings and all(found)
