"""The outside checker excuses a failed check, and a lost response, only where the promises do."""

import importlib
from typing import Any

import pytest
from test_checker_excuses import checks, fault, history

agent_checks = importlib.import_module("agent_checks")
FAILED = '{"error": {"code": "check_failed", "receipt": "a"}}'
BOTH_AWAY = fault("kill", "auditor:0", "auditor:1")


@pytest.mark.parametrize(
    ("faults", "changes", "is_excused"),
    [
        ([BOTH_AWAY], {}, True),
        ([fault("cut", "gateway:0") | {"apart": ["auditor:0", "auditor:1"]}], {}, True),
        ([], {"cheaters": ["s1-0"]}, True),
        ([], {}, False),
        ([fault("kill", "auditor:0")], {}, False),
        ([fault("kill", *checks.VERIFIERS)], {}, False),
        ([fault("cut", "gateway:0") | {"apart": checks.VERIFIERS}], {}, False),
        ([BOTH_AWAY], {"check": False}, False),
        ([BOTH_AWAY], {"entry": 1}, False),
        ([BOTH_AWAY], {"error": '{"error": {"code": "check_failed"}}'}, False),
    ],
)
def test_only_a_call_that_no_auditor_can_check_or_that_a_cheater_served_may_fail_its_check(
    faults: list[dict[str, Any]], changes: dict[str, Any], is_excused: bool
) -> None:
    request = dict(entry=0, gateway="gateway:0", check=True, began=10, ended=11, error=FAILED, cheaters=[]) | changes
    made = history(*faults, more=[], catalogue=[{"body": {"tools": []}}, {"body": {}}])
    assert bool(checks.may_fail_its_check(made, request)) == is_excused


@pytest.mark.parametrize(
    ("second", "is_excused"),
    [
        (fault("empty", "gateway:1", began=12, undone=13), True),
        (fault("empty", "gateway:1", began=30, undone=31), False),
        (fault("empty", "gateway:0", began=12, undone=13), False),
        (fault("kill", "gateway:1", began=12, undone=13), False),
    ],
)
def test_a_stored_response_may_be_lost_only_with_two_disks_at_once(second: dict[str, Any], is_excused: bool) -> None:
    assert agent_checks.may_have_lost_both_copies(history(fault("empty", "gateway:0"), second), 0, 99) == is_excused


@pytest.mark.parametrize(
    ("faults", "changes", "is_excused"),
    [
        ([BOTH_AWAY], {}, True),
        ([BOTH_AWAY], {"end": "broke", "status": 200}, True),
        ([], {}, False),
        ([fault("kill", "auditor:0")], {}, False),
        ([fault("kill", *checks.VERIFIERS)], {}, False),
        ([BOTH_AWAY], {"private": False}, False),
        ([BOTH_AWAY], {"status": 500}, False),
        ([BOTH_AWAY], {"error": "the pool is busy"}, False),
    ],
)
def test_a_private_answer_may_fail_only_with_all_auditors(
    faults: list[dict[str, Any]], changes: dict[str, Any], is_excused: bool
) -> None:
    error = "no auditor can compute this private answer"
    request = dict(gateway="gateway:0", private=True, began=10, ended=11, end="refused", status=503, error=error)
    assert bool(checks.may_fail_in_private(history(*faults, more=[]), request | changes)) == is_excused
