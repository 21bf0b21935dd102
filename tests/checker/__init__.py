"""Holds a record to each promise, with one file for each. No I/O. A check that the run did not put to the test yields nothing."""

from typing import NamedTuple

from checker import availability, blame, canaries, colluders, detection, distrust, evidence, keys, ledger, outages, planted, right_answers, turns, words
from checker.finding import Finding


class Suite(NamedTuple):
    """The checks for one kind of traffic."""

    checks: list
    # Whether one scenario is meant to put every check to the test. The stand-in's share that work between them.
    is_whole: bool
    planted: list


EVERYWHERE = [
    blame.no_false_blame,
    blame.no_quiet_expulsion,
    ledger.saved_verdicts,
    ledger.streams_agree,
    outages.marked_in_time,
    outages.never_guessed,
    outages.no_label_is_guessed,
    outages.inference_goes_on,
    outages.audited_again,
    outages.every_reader_recovers,
    right_answers.answer_or_clear_error,
    availability.few_requests_fail,
    availability.no_crashes,
    distrust.tainted_for_cause,
    distrust.tainted_are_listed,
    distrust.no_work_after_verdict,
    evidence.evidence_stands_alone,
]
LANGUAGE = [
    distrust.every_answer_has_a_receipt,
    distrust.receipts_move_as_allowed,
    distrust.tainted_after_verdict,
    distrust.taints_outlive_a_disk,
    evidence.evidence_is_private,
]
TENSORS = [
    blame.seldom_in_quarantine,
    detection.detection,
    detection.withholding_taints,
    detection.flagged_stay_out,
    # A language model's evidence may have attachments, which its hash leaves out.
    ledger.chain_binds_evidence,
    outages.delayed_not_dropped,
    canaries.canary_secrecy,
    right_answers.right_tensors,
    availability.no_collapse,
    distrust.receipts_tell,
    distrust.tainted_at_once,
    distrust.full_checks_decide,
    colluders.colluders,
]
STREAMS = [
    blame.seldom_in_quarantine,
    detection.every_cheater_is_flagged,
    ledger.lost_disks_catch_up,
    outages.delayed_not_dropped,
    right_answers.right_tokens,
    right_answers.streams_outlive_volunteers,
    distrust.wrong_answers_end_tainted,
    distrust.full_checks_decide,
    distrust.streams_leave_the_flagged,
]
WISHES = [
    blame.grounds_are_true,
    blame.a_stop_is_no_blame,
    detection.cheaters_are_flagged_or_held,
    right_answers.schemas_hold,
    right_answers.every_choice_comes,
    distrust.every_taint_outlives_a_disk,
    words.reference_is_checked,
    words.checked_exact,
    words.exact_from_the_honest,
    words.checked_is_near,
    words.checks_decide,
    words.honest_pass_their_check,
]
TURNS = [turns.reference_reuses_nothing, turns.later_turns_are_right, turns.guesses_were_made]
KEYS = [keys.void_tokens_are_refused, keys.the_revoked_get_no_work, keys.old_keys_are_not_heard]


def suite_for(record):
    if record["model"] == "stand-in":
        return Suite(EVERYWHERE + TENSORS, is_whole=False, planted=[])
    if record.get("has_greedy_user"):
        return Suite(EVERYWHERE + LANGUAGE + STREAMS, is_whole=False, planted=[])
    has_wishes = any(request["wishes"] for request in record["requests"])
    if record.get("has_turns"):
        extras = [(True, TURNS, planted.IN_TURNS), (record["probes"], KEYS, planted.IN_KEYS), (len(record["audit_parts"]) > 1, [], planted.IN_PARTS)]
        checks, faults = (sum((extra[column] for extra in extras if extra[0]), []) for column in (1, 2))
        return Suite(EVERYWHERE + LANGUAGE + (WISHES if has_wishes else STREAMS) + checks, is_whole=False, planted=faults)
    if has_wishes:
        return Suite(EVERYWHERE + LANGUAGE + WISHES, is_whole=True, planted=planted.IN_WISHES)
    return Suite(EVERYWHERE + LANGUAGE + STREAMS, is_whole=True, planted=planted.IN_STREAMS)


def judge(record):
    """Each check's findings."""
    suite = suite_for(record)
    untested = lambda check: [Finding(check.__name__.replace("_", " "), "the run did not test it", None)] * suite.is_whole
    return {check: list(check(record)) or untested(check) for check in suite.checks}
