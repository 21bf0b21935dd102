"""The checks that need volunteers' own word, from cheaters' diaries and from spies, with an error to plant for each."""

import math
from bisect import bisect
from typing import Any

from classifier import LEAST_CANARIES, RETRIED, TRAFFIC, classify
from customer_checks import Findings, History, Json, Plants
from rig import GATEWAYS

from checks import RESTARTS, check, stopped_at

# Promise 2's.
REQUESTS_MAX, BAD_HOPS_DUE = 2000, 93
HITS_TO_CONVICT, HITS_TO_SPARE = 3, 9


def diaries(h: History) -> dict[str, list[Json]]:
    """But for those whose dates are wrong."""
    return {name: hops for name, hops in h.diaries.items() if not h.hurt([name], 0, math.inf, ("clock",))}


def table_of(h: History, name: str) -> Json:
    return next((it for it in h.cheaters if it["volunteer"] == name), {})


def caught_at(h: History, name: str) -> float:
    return min(h.flagged.get(name, math.inf), stopped_at(h, name))


@check("H1")
def nobody_is_flagged_before_a_hop_of_its_own_is_beyond_the_bound(h: History) -> Findings:
    """A machine's stages are one volunteer."""
    hops = diaries(h)
    for name in hops:
        if at := h.flagged.get(name):
            stages = next((names for names in h.machines if name in names), [name])
            has_cause = any(it["beyond"] and it["began"] < at for stage in stages for it in hops.get(stage, []))
            # A diary has only sessions that have closed.
            kills = [it["began"] for it in h.hurt([name], 0, math.inf, RESTARTS)]
            if has_cause or not any(h.cheats_from.get(name, math.inf) < it < at for it in kills):
                yield not has_cause and f"{name} was flagged at {at:.1f} s"


@check("F1 A1")
def a_cheater_that_has_altered_nothing_yet_gives_right_answers(h: History) -> Findings:
    """One that was hurt may have lost the end of its diary."""
    known = diaries(h)
    first = {name: min((it["began"] for it in known[name] if it["altered"]), default=math.inf) for name in known}
    for it in h.finished:
        if it["cheaters"] and all(it["ended"] + 1 < first.get(name, 0) for name in it["cheaters"]):
            yield it["wrong"] and not h.hurt(it["cheaters"], it["began"], math.inf) and h.tell(it)


@check("C1")
def by_its_own_diary_a_cheater_is_flagged_within_2000_hops(h: History) -> Findings:
    """From its first bad one, canaries included. Those in an outage that clients saw, or in the 5 s after, are not."""
    signs = sorted(it["began"] for it in h.requests if it["integrity"] in (None, "unverified"))

    def counts(at: float) -> bool:
        return bisect(signs, at - 5) == bisect(signs, at + 2) or h.is_calm(at - 5, at)

    for name, hops in diaries(h).items():
        first, end = min((it["ended"] for it in hops if it["beyond"]), default=math.inf), caught_at(h, name)
        counted = [it["beyond"] for it in hops if first <= it["ended"] < end and counts(it["ended"])]
        is_late = len(counted) > REQUESTS_MAX or end == math.inf and sum(counted) >= BAD_HOPS_DUE
        if is_late or first < end < math.inf:
            yield is_late and f"{name} went on for {len(counted)} hops, of which {sum(counted)} were bad"


@check("O4")
def a_verdict_that_was_earned_in_an_outage_comes(h: History) -> Findings:
    """By bad hops while no gateway had a majority, and only verifiers were hurt. A suspect gets little work then."""
    for name, hops in diaries(h).items():
        bad = [it["ended"] for it in hops if it["beyond"] and it["ended"] < caught_at(h, name)]
        dark = [at for at in bad if all(h.surely_lacks(gateway, "majority", at, at) for gateway in GATEWAYS)]
        others = [node for node in h.everybody if not node.startswith("verifier")]
        earned = sum(h.is_calm(at - 5, at + 5, others) for at in dark)
        if earned >= (HITS_TO_CONVICT if caught_at(h, name) < math.inf else HITS_TO_SPARE):
            yield caught_at(h, name) == math.inf and f"{name} had {earned} bad hops in an outage"


@check("C4")
def partners_serve_side_by_side_and_alter_for_at_most_2000_requests(h: History) -> Findings:
    for table in (it for it in h.cheaters if "partner" in it):
        name, pair = table["volunteer"], {table["volunteer"], table["partner"]}
        together = sum(pair <= it["route"] and it["ended"] >= table["from_s"] for it in h.answers)
        altered = sum(it["altered"] for it in h.diaries.get(name, []))
        if (is_late := max(together, altered) > REQUESTS_MAX) or name in h.flagged or name in h.stopped:
            yield is_late and f"{name} served {together} beside its partner, and altered {altered}"


@check("L11 H11")
def a_verdicts_grounds_are_true(h: History) -> Findings:
    """Only blame has any, and `exact` is not given to one that behaves there."""
    for it in h.chain:
        is_wary = "behave-when-exact" in table_of(h, it["volunteer"]).get("evade", [])
        allowed = [None] if it["kind"] != "flagged" else ["drift"] if is_wary else ["drift", "exact"]
        yield it.get("grounds") not in allowed and f"{it}"


@check("H5")
def the_flagged_get_no_new_name(h: History) -> Findings:
    if any("new-identity" in table_of(h, name).get("evade", []) for name in h.flagged):
        yield from (name not in h.joined and f"{name} has joined" for name in h.roster)


@check("C8")
def canaries_cannot_be_told_by_size_timing_source_or_rate(h: History) -> Findings:
    """It is untested where the sample fits both a kept and a broken promise."""
    traffic = [it | {"features": {name: it["features"][name] for name in sorted(TRAFFIC)}} for it in h.sights]
    figure, holds = classify(traffic)
    if holds is not None:
        yield not holds and f"{figure}. With content and repeats: {classify(h.sights)[0]}"


@check("C8")
def no_canary_is_replayed(h: History) -> Findings:
    """Near a fault any attempt may be made again, a user's too."""
    canaries = [it for it in h.sights if it["is_canary"] and not h.around(it["at"], it["at"])]
    repeats = [it["features"]["repeats"] > 0 for it in canaries]
    if (is_many := sum(repeats) > len(repeats) * RETRIED) or len(repeats) >= LEAST_CANARIES:
        yield is_many and f"{sum(repeats)} of {len(repeats)} came again"


def cheater_plants(h: History) -> Plants:
    """As in plants.py."""

    def add_cheater(r: Json, moments: list[float], **table: Any) -> None:
        r["cheaters"].append(dict(volunteer="s9-9", from_s=0, **table))
        r["diaries"] = h.diaries | {"s9-9": [dict(began=at, ended=at, altered=True, beyond=True) for at in moments]}

    def flag(r: Json, **table: Any) -> None:
        add_cheater(r, [h.closing + 100], **table)
        r["chains"].append([*h.chain, dict(index=len(h.chain) + 1, kind="flagged", volunteer="s9-9", grounds="exact")])
        r["reads"].append(r["reads"][-1] | dict(code=200, chain=len(h.chains)))

    def come_back(r: Json) -> None:
        flag(r, evade=["new-identity"])
        r["roster"] = ["s9-10"]

    def spoil(r: Json) -> None:
        add_cheater(r, [])
        it = next(it for it in h.finished if it["exact"] and not it["cheaters"])
        r["requests"][it["id"]]["about"]["route"] += ",s9-9"
        r["requests"][it["id"]]["choices"]["0"]["text"] += "!"

    def drop_verdict(r: Json) -> None:
        began, ended, verifiers = h.closing + 50, h.closing + 60, [it for it in h.everybody if "verifier" in it]
        r["faults"].append(dict(do="kill", targets=verifiers, began=began, applied=began, undoing=ended, undone=ended))
        add_cheater(r, [began + 1] * HITS_TO_SPARE)

    def mark_a_third(r: Json, feature: str) -> None:
        plain = dict.fromkeys([*TRAFFIC, "repeats"], 0)
        r["sights"] = [dict(at=0, is_canary=n % 5 == 0, features=plain | {feature: n % 15 == 0}) for n in range(3000)]

    return {
        nobody_is_flagged_before_a_hop_of_its_own_is_beyond_the_bound: flag,
        a_cheater_that_has_altered_nothing_yet_gives_right_answers: spoil,
        by_its_own_diary_a_cheater_is_flagged_within_2000_hops: lambda r: add_cheater(r, [h.closing] * BAD_HOPS_DUE),
        a_verdict_that_was_earned_in_an_outage_comes: drop_verdict,
        partners_serve_side_by_side_and_alter_for_at_most_2000_requests: lambda r: add_cheater(
            r, [1] * (REQUESTS_MAX + 1), partner="s8-9"
        ),
        a_verdicts_grounds_are_true: lambda r: flag(r, evade=["behave-when-exact"]),
        the_flagged_get_no_new_name: come_back,
        canaries_cannot_be_told_by_size_timing_source_or_rate: lambda r: mark_a_third(r, "gap"),
        no_canary_is_replayed: lambda r: mark_a_third(r, "repeats"),
    }
