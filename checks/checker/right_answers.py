"""The promises about answers: they are right, they come, and users learn which to distrust."""

import math
from itertools import pairwise

from checker.finding import Finding, answers, first_seen, harmed, when
from checker.overload import without_fair_refusals
from checker.timeline import GRACE_S, Timeline, within

# What one hop may be off by, as a share of its output's norm: at most stage 1's bounds in docs/statistics.md, section 8.
NOISE = {"fp32": 2e-6, "tf32": 0.0031, "fp16": 0.0013, "fp16-acc16": 0.01, "bf16": 0.01}
# By stage, what is left of that in the answer. The bound falls to 0.55 of it by stage 8, while the stages that follow
# enlarge an error by 1.8, 1.6, 1.4, 1.3, 1.2, 1.1, 1.06 and 1 (medians, in the reference, on normal inputs).
CARRIED = [1.8, 1.44, 1.18, 1.0, 0.85, 0.73, 0.64, 0.55]
MOST_FAILED = 0.001
REPLY_WITHIN_S = 30
SPARE_THE_DISK = ("pause", "stutter", "crowd", "partition", "full-disk")


def excess(record, answer):
    """The answer's error as a multiple of its route's noise. Those who may have changed class get the widest."""
    classes = ["fp16-acc16" if name in record["reclassed"] else record["classes"].get(name, "fp16-acc16") for name in answer["route"]]
    return answer["off_by"] / sum(NOISE[name] * carried for name, carried in zip(classes, CARRIED))


def plain_answers(record):
    """On a hostile input the noise may be any multiple of the output."""
    return [answer for answer in answers(record) if answer["kind"] != "hostile"]


def honest_until(cheater):
    """A second before its first bad hop, since its clock may not be the clients'. A colluder needs no bad hop."""
    return -math.inf if cheater["partner"] else min((at_s - 1 for at_s, beyond in cheater["hops"] if beyond), default=-math.inf)


def right_answers(record):
    until = {name: honest_until(cheater) for name, cheater in record["cheaters"].items()}
    excesses = [excess(record, a) for a in plain_answers(record) if all(a["done"] < until.get(name, math.inf) for name in a["route"])]
    wrong = sum(each > 1 for each in excesses)
    shared = len(answers(record)) - len({answer["receipt"] for answer in answers(record)})
    figure = f"{wrong} wrong of {len(excesses)}, worst {max(excesses, default=0):.2f} of the noise; {shared} share a receipt"
    yield Finding("+ honest routes give right answers", figure, bool(excesses) and not wrong and not shared)


def answer_or_clear_error(record):
    timeline = Timeline(record)
    running = {gateway: timeline.running(gateway) for gateway in timeline.gateways}
    asked = [r for r in record["requests"] if within(running[r["gateway"]], r["sent"], r["done"], GRACE_S)]
    unclear = [r["sent"] for r in asked if r["done"] - r["sent"] > REPLY_WITHIN_S or r["status"] != 200 and not (r["status"] and r["error"])]
    slowest_s = max(r["done"] - r["sent"] for r in asked)
    figure = f"{len(unclear)} of {len(asked)} got neither{when(record, unclear)}, slowest {slowest_s:.1f} s"
    yield Finding("+ one answer or one clear error in 30 s", figure, not unclear)
    # docs/drills.md promises this much, while every stage has somebody to serve it.
    no_stage = [(fault["began"], fault["undone"] + GRACE_S) for fault in record["faults"] if fault.get("takes_a_stage")]
    asked = [r for r in without_fair_refusals(record, asked) if not within(no_stage, r["sent"], r["sent"])]
    failed = [r["sent"] for r in asked if r["status"] != 200 and r["kind"] != "hostile"]
    figure = f"{len(failed)} of {len(asked)}{when(record, failed)}"
    yield Finding("+ at most 0.1% of requests fail", figure, len(failed) <= MOST_FAILED * len(asked))


def receipts_tell(record):
    flagged, suspect = set(first_seen(record)), harmed(record) | set(record["cheaters"])
    looked_up = [answer for answer in answers(record) if "final" in answer]
    untainted = [a for a in looked_up if flagged & set(a["route"]) and a["final"] != "tainted"]
    slandered = [a for a in looked_up if not suspect & set(a["route"]) and a["final"] in ("tainted", None)]
    vouched = [a for a in plain_answers(record) if a.get("final") == "checked" and excess(record, a) > 1]
    figure = f"of {len(looked_up)}: {len(untainted)} not tainted, {len(slandered)} wrongly so, {len(vouched)} wrong but `checked`"
    yield Finding("+ receipts say what to distrust", figure, not untainted + slandered + vouched)


def tainted_at_once(record):
    """docs/using.md: from the moment that anyone can see the verdict, unless the gateway says that it is not current."""
    if current := [receipt for receipt in record["first_looks"] if receipt["current"]]:
        late = sum(receipt["status"] != "tainted" for receipt in current)
        yield Finding("+ receipts turn as the verdict is seen", f"{late} of {len(current)} did not", not late)


def full_checks_decide(record):
    """A check needs every volunteer's disk, so one that was begun during a fault, or near one, may come to nothing."""
    troubled = [(fault["began"] - GRACE_S, fault["undone"] + GRACE_S) for fault in record["faults"]]
    begun = [a for a in answers(record) if a.get("full_check") in (200, 202) and not within(troubled, a["done"], a["done"])]
    wrong = [a for a in begun if excess(record, a) > 1]
    missed = [a["sent"] for a in begun if a["final"] not in (["tainted"] if a in wrong else ["tainted", "checked"])]
    if begun:
        figure = f"{len(missed)} of {len(begun)} did not{when(record, missed)}; {len(wrong)} were of wrong answers"
        yield Finding("+ a full check decides", figure, not missed)


def tainted_are_listed(record):
    """docs/using.md lets the list miss answers of a gateway that crashed."""
    flagged, listed = set(first_seen(record)), set(record["tainted"])
    crashed = {name for fault in record["faults"] if fault["do"] not in SPARE_THE_DISK for name in fault["targets"]}
    due = [a for a in answers(record) if flagged & set(a["route"]) and a["gateway"] not in crashed]
    missing = [answer["sent"] for answer in due if answer["receipt"] not in listed]
    if due:
        yield Finding("+ past answers are listed as tainted", f"{len(missing)} of {len(due)} missing{when(record, missing)}", not missing)


def tainted_for_cause(record):
    """Being slow taints no answer. Both holders withholding a tensor does, with no verdict."""
    listed, flagged = set(record["tainted"]), set(first_seen(record))
    unexplained = [a for a in answers(record) if a["receipt"] in listed and flagged.isdisjoint(a["route"])]
    suspect = harmed(dict(faults=[fault for fault in record["faults"] if not fault.get("only_slows")])) | set(record["cheaters"])
    slandered = [answer["sent"] for answer in unexplained if suspect.isdisjoint(answer["route"])]
    figure = f"{len(slandered)} of {len(listed)} listed have no cause{when(record, slandered)}"
    yield Finding("+ the honest and the slow taint nothing", figure, not slandered)
    if holders := {name for fault in record["faults"] if fault.get("withholds") for name in fault["targets"]}:
        count = sum(a in holders and b in holders for answer in unexplained for a, b in pairwise(answer["route"]))
        yield Finding("2 withheld tensors taint answers", f"{count} are listed with no verdict", count > 0)


def no_crashes(record):
    """The recorder can watch only the processes of its own machine."""
    ended = [name for name, has_ended in record["has_ended"].items() if has_ended and name not in record["cheaters"]]
    if record["has_ended"]:
        yield Finding("+ no process ends unasked", f"{len(ended)} {' '.join(ended)}", not ended)
