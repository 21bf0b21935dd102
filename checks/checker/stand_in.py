"""Holds a record to each promise. No I/O; a check that the run did not put to the test yields nothing."""

from checker import blame, canaries, detection, ledger, outages, overload, right_answers

CHECKS = [
    blame.no_false_blame,
    blame.no_quiet_expulsion,
    blame.seldom_in_quarantine,
    detection.detection,
    ledger.saved_verdicts,
    ledger.chain_binds_evidence,
    ledger.streams_agree,
    outages.marked_in_time,
    outages.never_guessed,
    outages.inference_goes_on,
    detection.delayed_not_dropped,
    outages.audited_again,
    ledger.every_reader_recovers,
    canaries.canary_secrecy,
    right_answers.right_answers,
    right_answers.answer_or_clear_error,
    overload.no_collapse,
    right_answers.receipts_tell,
    right_answers.tainted_for_cause,
    right_answers.tainted_at_once,
    right_answers.full_checks_decide,
    right_answers.tainted_are_listed,
    detection.no_work_after_verdict,
    ledger.flagged_stay_out,
    ledger.evidence_stands_alone,
    detection.colluders,
    right_answers.no_crashes,
]


def judge(record):
    return [finding for check in CHECKS for finding in check(record)]
