"""Proves the checker: a faultless record passes, and each fault planted in it fails the promise that it breaks.

The record has 100 requests a second for 100 s. Three verifiers are dead from 40 s to 50 s, and the auditor from 70 s to 75 s.
`s3-0` cheats from 10 s and is seen flagged at 15 s; `s5-0` cheats in the outage alone; `s7-0` and `s8-0` are parted at 10 s.
"""

import numpy as np
import pytest
from checker import distrust, judge
from checker.ledger import link
from checker.timeline import Timeline

VERIFIERS = [f"verifier:{i}" for i in range(5)]
FLAGGED_AT = {"s3-0": 15, "s5-0": 52}
EVIDENCE_HASH = "ab" * 32


def chain(names):
    last = "00" * 32
    for index, name in enumerate(names, 1):
        verdict = dict(index=index, kind="flagged", volunteer=name, time_ms=0, grounds="drift")
        last = link(last, verdict, EVIDENCE_HASH)
        yield verdict | dict(hash=last)


VERDICTS = list(chain(FLAGGED_AT))


def fault(do, targets, start, end, apart_from=()):
    return dict(do=do, targets=targets, apart_from=list(apart_from), began=start - 0.01, applied=start, undoing=end, undone=end + 0.01)


def answer(number):
    sent = number / 100
    route = [f"s{stage}-{number % 2}" for stage in range(1, 9)]
    route = [name[:3] + "1" if sent >= FLAGGED_AT.get(name, 100) else name for name in route]
    route[7] = f"s8-{(number + (sent >= 10)) % 2}"
    integrity = "unverified" if 41 <= sent < 53 or 71 <= sent < 76 else "audited"
    final = "tainted" if FLAGGED_AT.keys() & set(route) else integrity
    about = dict(integrity=integrity, route=route, receipt=str(number), ids=[str(number)], final=final, off_by=1e-6)
    return dict(gateway="gateway:0", kind="normal", sent=sent, done=sent + 0.005, status=200, **about)


def read(reader, sent):
    verdicts = None if 39.9 < sent < 52 else [v for v in VERDICTS if sent >= FLAGGED_AT[v["volunteer"]]]
    return dict(reader=reader, sent=sent, done=sent + 0.001, verdicts=verdicts)


def sights(count, one_in):
    random = np.random.default_rng(1)
    return [dict(is_canary=n % one_in == 0, features=dict(repeats=0, gap=random.random())) for n in range(count)]


@pytest.fixture
def record():
    requests = [answer(number) for number in range(10_000)]
    requests[3001].update(full_check=202, final="checked")

    def cheater(name, is_bad, partner=None):
        return dict(partner=partner, altered=[], is_shielded=False, hops=[(r["sent"], is_bad(r["sent"])) for r in requests if name in r["route"]])

    return dict(
        started=0,
        ended=100,
        closing=105,
        model="stand-in",
        stages=8,
        looks=[dict(receipt="4100", asked="gateway:0", code=503, warning=None, sent=45, done=45.001)],
        trusted=[*VERIFIERS, "gateway:0", "auditor:0"],
        classes={f"s{stage}-{index}": "fp32" for stage in range(1, 9) for index in range(2)},
        requests=requests,
        reads=[read(reader, tick / 2) for tick in range(200) for reader in [*VERIFIERS, "gateway:0"]],
        faults=[fault("kill", VERIFIERS[:3], 40, 50), fault("kill", ["auditor:0"], 70, 75)],
        cheaters={
            "s3-0": cheater("s3-0", lambda at_s: at_s >= 10),
            "s5-0": cheater("s5-0", lambda at_s: 42 <= at_s < 48),
            "s7-0": cheater("s7-0", lambda at_s: False, "s8-0"),
            "s8-0": cheater("s8-0", lambda at_s: False, "s7-0"),
        },
        sights=sights(20_000, one_in=50),
        tainted=[r["receipt"] for r in requests if r["final"] == "tainted"],
        evidence=[dict(hash=EVIDENCE_HASH, is_same_everywhere=True, exit=0, exit_changed=1) for _ in VERDICTS],
        streams={"gateway:0": VERDICTS},
        first_looks=[dict(current=True, status="tainted"), dict(current=False, status="audited")],
        quarantined=[(0, []), (98, ["s2-0"])],
        rekeyed=["s3-0"],
        newcomers=[],
        flaky=[],
        reclassed=[],
        has_ended={"gateway:0": False},
    )


def between(notes, start, end):
    return [note for note in notes if start <= note["sent"] < end]


def change(sort, start, end, **values):
    return lambda record: [note.update(values) for note in between(record[sort], start, end)]


def reroute(start, end, old, new):
    return lambda record: [r.update(route=[new if n == old else n for n in r["route"]]) for r in between(record["requests"], start, end)]


def hops_before_verdict(count):
    return lambda record: record["cheaters"]["s3-0"].update(hops=[(10 + i / 1000, i % 20 == 0) for i in range(count)])


def drop_verdicts_from(index):
    return lambda record: [r.update(verdicts=r["verdicts"][: index - 1]) for r in record["reads"] if r["verdicts"]]


def mark_canaries(feature, value):
    return lambda record: [s["features"].update({feature: value}) for s in record["sights"][::150]]


def shield(until_s, wrong_at_s):
    def plant(record):
        record["cheaters"]["s2-0"] = dict(partner=None, is_shielded=True, hops=[(n / 50, n % 20 == 0) for n in range(5000)])
        record["faults"].append(fault("partition", ["s2-0", "s3-0", "s3-1"], 0, until_s, ["auditor:0"]) | dict(takes_a_stage=True))
        change("requests", wrong_at_s, wrong_at_s + 0.005, off_by=0.3)(record)

    return plant


def overload(*plants):
    """From 10 s to 20 s, with a second of refusals."""

    def plant(record):
        record["faults"].append(fault("crowd", ["gateway:0"], 10, 20))
        for each in (change("requests", 11, 12, status=503, error="busy"), *plants):
            each(record)

    return plant


def hinder(remark, is_tainted):
    """Two neighbours are cut from the auditor, and an answer that went through both is listed as tainted, or none is."""

    def plant(record):
        record["faults"].append(fault("partition", ["s1-1", "s2-1"], 1, 2, ["auditor:0"]) | {remark: True})
        record["requests"][101].update(route=["s1-1", "s2-1"] * 4)
        record["tainted"] += ["101"] * is_tainted

    return plant


def drop_a_short_career(record):
    record["cheaters"]["s5-0"].update(hops=[(at_s, True) for at_s in (43, 44, 45)])
    drop_verdicts_from(2)(record)


def drop_a_career_begun_before(record):
    record["cheaters"]["s5-0"].update(hops=[(39, True)] + [(43 + n / 10, True) for n in range(9)])
    drop_verdicts_from(2)(record)


def drop_a_career_that_outlasts_the_outage(record):
    record["cheaters"]["s5-0"].update(hops=[(45 + n / 2, True) for n in range(20)])
    drop_verdicts_from(2)(record)


def unlist_long_before_a_crash(record):
    record["faults"].append(fault("kill", ["gateway:0"], 90, 91))
    record["tainted"].pop(0)


def keep_together(record):
    for request in record["requests"]:
        request["route"][7] = "s8" + request["route"][6][2:]


def push_side_by_side(from_s):
    """Neighbours until 51 s, at 50 answers a second, and parted then."""

    def plant(record):
        for request in between(record["requests"], 0, 51):
            request["route"][7] = "s8" + request["route"][6][2:]
        for name in ("s7-0", "s8-0"):
            record["cheaters"][name]["from_s"] = from_s

    return plant


PLANTED = {
    "an honest volunteer is flagged": ("1 no honest", lambda record: record["cheaters"].pop("s3-0")),
    "a verdict comes before the first bad hop": ("1 no honest", lambda record: record["cheaters"]["s3-0"].update(hops=[(16, True)])),
    "a volunteer is starved": ("1 the honest keep", reroute(70, 100, "s2-0", "s2-1")),
    "a verdict is one request late": ("2 flagged within", hops_before_verdict(2001)),
    "a cheater is never flagged": ("2 flagged within", drop_verdicts_from(1)),
    "a withholding pair is not held in quarantine": ("2 flagged within", shield(until_s=100, wrong_at_s=90)),
    "a cheater goes free after its shield is gone": ("2 flagged within", shield(until_s=20, wrong_at_s=1)),
    "a read forgets a verdict": ("3 saved", change("reads", 60, 60.1, verdicts=VERDICTS[:1])),
    "a read has another order": ("3 saved", change("reads", 60, 60.1, verdicts=VERDICTS[::-1])),
    "a verdict changes": ("3 saved", change("reads", 20, 20.1, verdicts=[VERDICTS[0] | dict(hash="ff" * 32)])),
    "evidence is swapped": ("3 the chain", lambda record: record["evidence"][1].update(hash="cd" * 32)),
    "a stream skips a verdict": ("3 streams", lambda record: record["streams"].update({"gateway:0": VERDICTS[1:]})),
    "a stream repeats a verdict": ("3 streams", lambda record: record["streams"].update({"gateway:0": VERDICTS[:1] + VERDICTS})),
    "an answer is audited 2.005 s into an outage": ("4 unverified 2 s", change("requests", 42, 42.005, integrity="audited")),
    "an answer is audited with no auditor": ("+ unverified 2 s", change("requests", 73, 73.005, integrity="audited")),
    "a label is shown in an outage": ("4 no label", change("looks", 45, 46, code=200, status="unverified", current=True, route=[], route_complete=False)),
    "a read succeeds in an outage": ("4 no read", change("reads", 40.5, 40.6, verdicts=VERDICTS[:1])),
    "requests fail in an outage": ("4 inference goes on", change("requests", 45, 45.02, status=503, error="busy")),
    "a verdict earned in an outage is dropped": ("4 verdicts earned", drop_verdicts_from(2)),
    "so is one of a cheater that was given no more work": ("4 verdicts earned", drop_a_short_career),
    "and one of a cheater with a single bad hop before": ("4 verdicts earned", drop_a_career_begun_before),
    "and one of a cheater that went on afterwards": ("4 verdicts earned", drop_a_career_that_outlasts_the_outage),
    "auditing resumes after 5.1 s": ("4 99.9%", change("requests", 53, 55.1, integrity="unverified")),
    "a reader never recovers": ("4 every reader", change("reads", 99, 100, verdicts=None)),
    "a third of canaries come on a tick": ("5 canaries", mark_canaries("gap", 0)),
    "a third of canaries are replays": ("5 no canary", mark_canaries("repeats", 1)),
    "an honest route is wrong": ("+ honest routes", change("requests", 1.01, 1.015, off_by=1e-4)),
    "a route is wrong before its cheater began": ("+ honest routes", change("requests", 30.01, 30.015, off_by=1e-4, route=["s5-0"] * 8)),
    "two answers share a receipt": ("+ honest routes", change("requests", 1.01, 1.015, receipt="0")),
    "a request hangs": ("+ one answer", change("requests", 30, 30.005, status=None, error="timeout")),
    "a refusal takes 31 s": ("+ one answer", change("requests", 30, 30.005, status=503, error="busy", done=61)),
    "an overload silences the pool": ("+ an overloaded", overload(change("requests", 12, 16.1, status=503, error="busy"))),
    "an overload gives other errors": ("+ at most 0.1%", overload(change("requests", 13, 13.2, status=500, error="oops"))),
    "refusals outlast an overload": ("+ at most 0.1%", overload(change("requests", 25.1, 25.3, status=503, error="busy"))),
    "an overload ends the audits": ("4 99.9%", overload(change("requests", 13, 13.2, integrity="unverified"))),
    "a slow pair taints an answer": ("+ the honest and the slow", hinder("only_slows", is_tainted=True)),
    "a withholding pair taints none": ("2 withheld", hinder("withholds", is_tainted=False)),
    "0.2% of requests fail": ("+ at most 0.1%", change("requests", 30, 30.2, status=503, error="busy")),
    "a flagged route stays audited": ("+ receipts", change("requests", 2, 2.005, final="audited")),
    "an honest route is tainted": ("+ receipts", change("requests", 1.01, 1.015, final="tainted")),
    "a wrong answer is checked": ("+ receipts", change("requests", 90, 90.005, final="checked", off_by=0.3)),
    "an honest route's response is tainted": ("+ receipts say", change("requests", 1.01, 1.015, integrity="tainted")),
    "a wrong response is checked": ("+ receipts say", change("requests", 90, 90.005, integrity="checked", off_by=0.3)),
    "a receipt turns late": ("+ receipts turn", lambda record: record["first_looks"][1].update(current=True)),
    "a full check comes to nothing": ("+ a full check", lambda record: record["requests"][3001].update(final="audited")),
    "a full check passes a wrong answer": ("+ a full check", lambda record: record["requests"][3001].update(off_by=0.3)),
    "a flagged volunteer gets a new name": ("+ the flagged", lambda record: record["newcomers"].append("s3-2")),
    "the list misses an answer": ("+ past answers", lambda record: record["tainted"].pop()),
    "it misses one from long before a crash": ("+ past answers", unlist_long_before_a_crash),
    "work goes on 2.1 s after a verdict": ("+ no work", reroute(17.1, 17.105, "s3-1", "s3-0")),
    "evidence is refused": ("+ evidence", lambda record: record["evidence"][0].update(exit=1)),
    "changed evidence passes": ("+ evidence", lambda record: record["evidence"][0].update(exit_changed=0)),
    "a replica lacks the evidence": ("+ evidence", lambda record: record["evidence"][0].update(is_same_everywhere=False)),
    "colluders stay side by side": ("+ colluders", keep_together),
    "colluders who start late are flagged late": ("+ colluders", push_side_by_side(from_s=10)),
    "a colluder is parted and goes on": ("+ colluders", lambda record: record["cheaters"]["s7-0"].update(altered=list(range(2001)))),
    "a parted partner stays beyond its bound": ("2 flagged within", lambda record: record["cheaters"]["s7-0"].update(hops=[(n / 50, True) for n in range(5000)])),
    "two honest volunteers live in quarantine": ("1 under 1%", lambda record: record.update(cheaters={}, quarantined=[(0, ["s2-0", "s2-1"])])),
    "a node crashes": ("+ no process", lambda record: record["has_ended"].update({"gateway:0": True})),
}


def findings(record):
    return sum(judge(record).values(), [])


def failures(record):
    """A check that lacks evidence has not passed either."""
    return [finding.promise for finding in findings(record) if not finding.held]


def outcome(record, promise):
    [held] = [finding.held for finding in findings(record) if finding.promise.startswith(promise)]
    return held


def test_a_faultless_record_passes_every_check_with_the_limits_just_met(record):
    record["sights"] = sights(30_000, one_in=3)
    hops_before_verdict(2000)(record)
    change("requests", 41, 41.99, integrity="audited")(record)
    change("requests", 53, 55, integrity="unverified")(record)
    overload(change("requests", 12, 15.9, status=429, error="slow down"), hinder("withholds", is_tainted=True))(record)
    assert failures(record) == []
    made = findings(record)
    assert all(any(f.promise.startswith(promise) for f in made) for promise, _ in PLANTED.values())


@pytest.mark.parametrize("name", PLANTED)
def test_a_planted_fault_is_found(record, name):
    promise, plant = PLANTED[name]
    plant(record)
    assert any(finding.promise.startswith(promise) and finding.held is False for finding in findings(record))


@pytest.mark.parametrize("count", [0, 5_000, 20_000, 60_000])
def test_too_few_canaries_are_no_evidence(record, count):
    record["sights"] = sights(count, one_in=50)
    assert outcome(record, "5 canaries") is None


def test_no_canaries_are_no_evidence_that_none_is_replayed(record):
    record["sights"] = [sight for sight in record["sights"] if not sight["is_canary"]]
    assert outcome(record, "5 no canary") is None


@pytest.mark.parametrize("promise, lack", [
    ("1 no honest", change("reads", 0, 100, verdicts=None)),
    ("2 flagged within", lambda record: record.update(cheaters={"s1-0": dict(partner=None, is_shielded=False, altered=[], hops=[(1, True)])})),
    ("+ receipts say", lambda record: [(request.pop("final"), request.pop("full_check", None)) for request in record["requests"]]),
])
def test_a_check_that_saw_nothing_does_not_pass(record, promise, lack):
    lack(record)
    assert outcome(record, promise) is None


def test_a_faint_sign_of_canaries_is_found_among_enough_of_them(record):
    record["sights"] = sights(30_000, one_in=3)
    for sight in record["sights"][::36]:
        sight["features"]["gap"] = 0
    assert outcome(record, "5 canaries") is False


def test_quarantine_is_enough_while_both_holders_withhold(record):
    shield(until_s=100, wrong_at_s=1)(record)
    assert not any(failed.startswith("2 flagged within") for failed in failures(record))


def test_answers_from_before_colluders_began_do_not_count(record):
    push_side_by_side(from_s=11.01)(record)
    assert not any(failed.startswith("+ colluders") for failed in failures(record))


def test_a_refusal_has_to_warn_of_a_taint_that_its_gateway_has_shown_and_cannot_have_forgotten(record):
    record["requests"] = [request := record["requests"][0] | dict(times=[])]
    look = dict(receipt="0", asked="gateway:0", warning=None)
    shown = look | dict(code=200, status="tainted", current=True, route=request["route"], route_complete=True, sent=20, done=20.1)

    def holds(**refusal):
        record["looks"] = [shown, look | dict(code=503, sent=45, done=45.1) | refusal]
        return all(finding.held for finding in distrust.receipts_move_as_allowed(record))

    assert holds(warning="tainted") and not holds()
    record["faults"].append(fault("kill", ["gateway:0"], 41, 42))
    assert holds()


def test_withholding_excuses_no_wrong_answer_in_exact(record):
    for name in ("s7-0", "s8-0"):
        record["cheaters"][name]["withholds"] = True
    is_excused = lambda **wishes: distrust.is_hidden(record, dict(wishes=wishes), ["s7-0", "s8-0"])
    assert is_excused() and not is_excused(exact=True)


def test_a_restarted_verifier_needs_three_peers(record):
    record["faults"] = [fault("kill", VERIFIERS[:2], 10, 40), fault("kill", VERIFIERS[2:3], 20, 21)]
    assert [start for start, _ in Timeline(record).sound("gateway:0")][1:] == [10, 40.01]


def test_a_partition_darkens_only_the_smaller_side(record):
    record["faults"] = [fault("partition", [*VERIFIERS[:2], "gateway:0"], 10, 20, VERIFIERS[2:])]
    assert [Timeline(record).dark(node) for node in ("gateway:0", "verifier:1", "verifier:2")] == [[(10, 20)], [(10, 20)], []]
