"""Promise 1: nobody honest is flagged, quietly starved of work, or often in quarantine."""

from bisect import bisect
from collections import Counter

from checker.finding import Finding, answers, first_seen
from checker.timeline import GRACE_S

# The promise gives no figure for "its share"; docs/drills.md says half of its due.
LEAST_SHARE = 0.5
LEAST_DUE = 200
# Two first terms of quarantine, in hops. An excess of less may be one false alarm in a short run.
TOO_FEW_HOPS = 4300


def no_false_blame(record):
    def had_cheated(name, by):
        cheater = record["cheaters"].get(name)
        return cheater and any(beyond and at_s < by for at_s, beyond in cheater["hops"])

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


def seldom_in_quarantine(record):
    """Under 1% of honest hops. A hostile volunteer may raise that, so with cheaters a larger share is reported and decides nothing."""
    if listed := record["quarantined"]:
        times = [at_s for at_s, _ in listed]
        names_at = lambda at_s: listed[max(bisect(times, at_s) - 1, 0)][1]
        hops = [name in names_at(answer["done"]) for answer in answers(record) for name in answer["route"] if name not in record["cheaters"]]
        excess = sum(hops) - len(hops) / 100
        held = True if excess < 0 else False if excess > TOO_FEW_HOPS and not record["cheaters"] else None
        yield Finding("1 under 1% of honest hops in quarantine", f"{sum(hops)} of {len(hops)}", held)
