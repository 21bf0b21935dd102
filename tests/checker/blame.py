"""Promise 1: nobody honest is flagged, quietly starved of work, or often in quarantine."""

import math
from bisect import bisect
from collections import Counter

from checker.finding import Finding
from checker.timeline import GRACE_S
from checker.views import allowance, answers, first_seen, longest_read, revoked

# The promise gives no figure for "its share"; crates/lab/docs/drills.md says half of its due.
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
    was_read = any(read["verdicts"] is not None for read in record["reads"])
    held = False if wronged else True if was_read and answers(record) else None
    yield Finding("1 no honest volunteer is flagged", f"{len(wronged)} of {honest} {' '.join(wronged)}", held)


def no_quiet_expulsion(record):
    """Over the last third of the run, so that whatever happened to a volunteer earlier has had its effect."""
    since = record["ended"] - (record["ended"] - record["started"]) / 3
    late = [answer for answer in answers(record) if answer["sent"] >= since and answer["route"]]
    served = Counter(name for answer in late for name in answer["route"])
    ailing = {name for fault in record["faults"] if fault["undone"] + GRACE_S > since for name in fault["targets"]}
    excused = (ailing if allowance(record).excuses_ailing else set()) | set(record["cheaters"]) | set(record["flaky"]) | revoked(record)
    due = len(late) * record["stages"] / len(record["classes"])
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


def grounds_are_true(record):
    """Only blame has grounds. They are `exact` only if the volunteer ever cheats there, and `drift` only if it left a coarse bound."""

    def is_true(verdict):
        table = record["cheaters"].get(verdict["volunteer"], {}).get("table", {})
        if verdict["kind"] != "flagged":
            return "grounds" not in verdict
        could = dict(exact="behave-when-exact" not in table.get("evade", []), drift=table.get("strength", math.inf) > 1)
        return could.get(verdict.get("grounds"), False)

    if verdicts := longest_read(record):
        said = ", ".join(f"{verdict['volunteer']} {verdict.get('grounds', verdict['kind'])}" for verdict in verdicts)
        yield Finding("+ a verdict's grounds are true", said, all(map(is_true, verdicts)))


def only_stopped(record):
    return {verdict["volunteer"] for verdict in longest_read(record) if verdict["kind"] == "stopped"} - first_seen(record).keys()


def blameless(record):
    return only_stopped(record) | {name for a in answers(record) for name in a["route"]} - record["cheaters"].keys()


def a_stop_is_no_blame(record):
    """No receipt names as flagged anybody who is honest or only stopped, and the stopped still get work at the end."""
    if innocent := blameless(record):
        named = {name for look in record["looks"] for name in look.get("flagged", [])}
        working = {name for a in answers(record) if a["sent"] > record["ended"] - 20 for name in a["route"]}
        wronged = innocent & named | only_stopped(record) - working
        yield Finding("+ no receipt blames the innocent", f"{len(wronged)} of {len(innocent)} {' '.join(wronged)}", not wronged)
