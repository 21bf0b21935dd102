"""Promise 1: nobody honest is flagged, or quietly starved of work."""

from collections import Counter

from checker.finding import Finding, answers, first_seen
from checker.timeline import GRACE_S

# The promise gives no figure for "its share"; docs/drills.md says a quarter of its due.
LEAST_SHARE = 0.25
LEAST_DUE = 200


def no_false_blame(record):
    def had_cheated(name, by):
        cheater = record["cheaters"].get(name)
        # Colluders may be flagged for pushes inside the bound.
        return cheater and (cheater["partner"] or any(beyond and at_s < by for at_s, beyond in cheater["hops"]))

    wronged = [name for name, seen in first_seen(record).items() if not had_cheated(name, seen)]
    honest = len(record["classes"]) - len(record["cheaters"])
    yield Finding("1 no honest volunteer is flagged", f"{len(wronged)} of {honest} {' '.join(wronged)}", not wronged)


def no_quiet_expulsion(record):
    """Over the last third of the run, so that whatever happened to a volunteer earlier has had its effect."""
    since = record["ended"] - (record["ended"] - record["started"]) / 3
    late = [answer for answer in answers(record) if answer["sent"] >= since]
    served = Counter(name for answer in late for name in answer["route"])
    ailing = {name for fault in record["faults"] if fault["undone"] + GRACE_S > since for name in fault["targets"]}
    excused = ailing | set(record["cheaters"]) | set(record["flaky"])
    due = len(late) * 8 / len(record["classes"])
    shares = [(served[name] / due, name) for name in record["classes"] if name not in excused and due >= LEAST_DUE]
    if shares:
        least, name = min(shares)
        yield Finding("1 the honest keep their share of work", f"least {least:.2f} of its due ({name})", least >= LEAST_SHARE)
