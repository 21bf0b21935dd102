"""Promise 2, and the promise about colluders.

The count here starts at a cheater's very first hop beyond the bound, which is never later than the promise's start.
"""

import math
from bisect import bisect

from checker.finding import Finding, answers, first_seen
from checker.outages import MARKED_WITHIN_S
from checker.right_answers import excess
from checker.timeline import GRACE_S, Timeline, within

LIMIT = 2000
ENOUGH_BAD_HOPS = 93
HITS_TO_CONVICT = 3
ORDER_S = 2


def parted_at(record, name):
    """When a pair last served side by side, if more than the limit of requests went through one of them afterwards."""
    partner = record["cheaters"][name]["partner"]
    through = [answer for answer in answers(record) if name in answer["route"]]
    last = max((answer["done"] for answer in through if partner in answer["route"]), default=math.inf)
    return last if sum(answer["sent"] > last for answer in through) > LIMIT else math.inf


def careers(record, seen):
    """Each cheater's hops, with when it was stopped. One that was shielded has a second career once the shield is gone.

    Where both holders withhold, the promise asks for escrow and no verdict. From outside, that is an end to wrong answers.
    """
    lifted = max((fault["undone"] + GRACE_S for fault in record["faults"] if fault.get("takes_a_stage")), default=-math.inf)
    for name, cheater in record["cheaters"].items():
        if cheater["is_shielded"]:
            wrong = [answer["done"] for answer in answers(record) if name in answer["route"] and excess(record, answer) > 1]
            first_bad = min((at_s for at_s, beyond in cheater["hops"] if beyond), default=math.inf)
            yield name, cheater, max(wrong, default=first_bad + 1e-3)
            if later := [hop for hop in cheater["hops"] if hop[0] >= lifted]:
                yield f"{name} unshielded", cheater | dict(hops=later), seen.get(name, math.inf)
        else:
            both_withhold = cheater.get("withholds") and record["cheaters"].get(cheater["partner"], {}).get("withholds")
            yield name, cheater, seen.get(name) or (parted_at(record, name) if both_withhold else math.inf)


def excuses(record):
    """Says whether a hop fell in an outage or the 5 s after: the faults must allow one, and clients must have seen it.

    A diary does not say whose request a hop was, so an outage at any gateway will do.
    """
    timeline = Timeline(record)
    sound = [timeline.sound(gateway) for gateway in timeline.gateways]
    signs = sorted(r["sent"] for r in record["requests"] if r.get("integrity") != "audited")

    def is_excused(at_s):
        was_seen = bisect(signs, at_s - GRACE_S) < bisect(signs, at_s + MARKED_WITHIN_S)
        return was_seen and not all(within(stretches, at_s, at_s, GRACE_S) for stretches in sound)

    return is_excused


def detection(record):
    seen, is_excused = first_seen(record), excuses(record)
    counts, missed, undecided = {}, [], []
    for name, cheater, stopped in careers(record, seen):
        hops = [(at_s, beyond) for at_s, beyond in cheater["hops"] if at_s < stopped]
        bad = [at_s for at_s, beyond in hops if beyond]
        if not bad:
            if not cheater["partner"]:
                undecided.append(f"{name} (0 bad of {len(hops)})")
            continue
        counted = [(at_s, beyond) for at_s, beyond in hops if not is_excused(at_s)]
        counts[name] = sum(at_s >= bad[0] for at_s, _ in counted)
        if counts[name] > LIMIT or (stopped == math.inf and sum(beyond for _, beyond in counted) >= ENOUGH_BAD_HOPS):
            missed.append(f"{name} after {counts[name]}" if stopped < math.inf else f"{name} never, in {counts[name]}")
        elif stopped == math.inf:
            undecided.append(f"{name} ({len(bad)} bad of {len(hops)})")
    if counts:
        figure = f"worst {max(counts.values())} over {len(counts)} cheaters"
        remarks = [f"{label}: {', '.join(names)}" for label, names in (("missed", missed), ("too few hops", undecided)) if names]
        yield Finding("2 flagged within 2,000 requests", "; ".join([figure, *remarks]), not missed)


def delayed_not_dropped(record):
    timeline, seen = Timeline(record), first_seen(record)
    dark = [timeline.dark(gateway) for gateway in timeline.gateways]

    def has_earned(hops):
        """A gateway spares a suspect work during an outage, so it may never get to 93 bad hops."""
        in_the_dark = [all(within(stretches, at_s, at_s) for stretches in dark) for at_s, beyond in hops if beyond]
        return sum(in_the_dark) >= (HITS_TO_CONVICT if all(in_the_dark) else ENOUGH_BAD_HOPS)

    earned = [name for name, cheater in record["cheaters"].items() if has_earned(cheater["hops"])]
    dropped = [name for name in earned if name not in seen]
    if earned:
        yield Finding("4 verdicts earned in an outage come", f"{len(dropped)} of {len(earned)} dropped {' '.join(dropped)}", not dropped)


def colluders(record):
    seen = first_seen(record)
    pairs = {tuple(sorted((name, cheater["partner"]))) for name, cheater in record["cheaters"].items() if cheater["partner"]}
    figures, held = [], True
    for a, b in sorted(pairs):
        began = record["started"] + min(record["cheaters"][name].get("from_s", 0) for name in (a, b))
        together = sum(a in answer["route"] and b in answer["route"] and answer["done"] >= began for answer in answers(record))
        outcome = f"{(a in seen) + (b in seen)} flagged" if a in seen or b in seen else "parted" if parted_at(record, a) < math.inf else "free"
        # No run here has 100,000 answers. Being parted is no stop for one that goes on altering.
        altered = max(len(record["cheaters"][name]["altered"]) for name in (a, b))
        figures.append(f"{a}+{b} {outcome}, {together} side by side, {altered} altered")
        held &= outcome != "free" and together <= LIMIT and altered <= LIMIT
    if pairs:
        yield Finding("+ colluders are flagged or stopped", "; ".join(figures), held)


def no_work_after_verdict(record):
    timeline, seen = Timeline(record), first_seen(record)
    sound = {gateway: timeline.sound(gateway) for gateway in timeline.gateways}
    lateness = [
        answer["sent"] - seen[name]
        for answer in answers(record)
        for name in answer["route"]
        if name in seen and within(sound[answer["gateway"]], answer["sent"], answer["sent"], ORDER_S)
    ]
    if seen:
        latest = max([0, *lateness])
        yield Finding("+ no work 2 s after a verdict", f"latest {latest:.2f} s", latest <= ORDER_S)
