"""Checks of open streams, of full checks in calm, of rival tokens and of overloads, with an error to plant for each."""

import math
from collections.abc import Callable
from itertools import pairwise
from typing import Any

from customer_checks import Findings, History, Json, Plants, first_shown_tainted
from rig import GATEWAYS, STAGES, VERIFIERS
from workload import is_hard

from checks import SLACK_S, check

VOUCHING = ("audited", "checked")
SILENCE_MAX_S, MOVED_NATS = 5, 0.3


@check("L11 H2")
def a_receipt_is_current_and_names_as_flagged_only_those_who_are(h: History) -> Findings:
    for it in (it for it in h.lookups if "status" in it and it["ended"] < h.closing):
        yield (not it.get("current", True) or set(it.get("flagged", [])) - set(h.flagged)) and f"{it}"


@check("R4 R15")
def a_taint_that_a_look_up_has_shown_is_shown_by_every_later_one(h: History) -> Findings:
    """The part of `a_taint_is_never_taken_back_by_a_current_receipt` that no stated limit touches."""
    for it in h.answers:
        since = first_shown_tainted(h, it)
        for said in (said for said in h.said[it["id"]] if said["began"] > since):
            yield said["status"] != "tainted" and f"{h.tell(it)} was tainted at {since:.2f} s: {said}"


def is_on_time(h: History, it: Json) -> bool:
    """Whether its tokens were read as they were sent."""
    is_late = any(a <= it["ended"] and it["began"] <= b for a, b in h.lag)
    return not is_late and h.is_calm(it["began"], it["ended"], [it["gateway"]])


@check("R2")
def no_receipt_vouches_for_an_open_stream(h: History) -> Findings:
    """A stream was surely open if a token came a second later."""
    for it in (it for it in h.answers if "last_token" in it and is_on_time(h, it)):
        for said in h.said[it["id"]]:
            if said["ended"] + 1 < it["last_token"]:
                yield said["status"] in VOUCHING and f"{h.tell(it)} was {said['status']} at {said['ended']:.2f} s"


@check("C6")
def an_open_stream_leaves_the_flagged_within_2_s(h: History) -> Findings:
    for it in (it for it in h.finished if "last_token" in it and is_on_time(h, it)):
        since = min((h.flagged.get(name, math.inf) for name in it["named"]), default=math.inf)
        if it["began"] < since < it["last_token"] - 2 - SLACK_S and h.is_calm(since - 5, it["ended"]):
            yield len(it["named"]) == STAGES and len(it["choices"]) == 1 and h.tell(it)


@check("R8")
def in_calm_a_check_decides(h: History) -> Findings:
    """Unless neighbours on its route withhold a coarse tensor, or a guest has left with one."""
    hiders = {it["volunteer"] for it in h.cheaters if "withhold" in it.get("evade", [])}
    for it in h.finished:
        if not it["about"].get("exact") and it["route"] - (set(h.volunteers) - hiders):
            continue
        if it["check"] and h.is_calm(it["began"] - 5, it["ended"], h.everybody):
            yield it["integrity"] not in ("checked", "tainted") and f"{h.tell(it)}: {it['about']}"
        asked = min((said["ended"] for said in h.said[it["id"]] if said["code"] == 202), default=math.inf)
        for said in h.said[it["id"]]:
            if said["began"] > asked + 10 and h.is_calm(it["began"] - 5, said["ended"], h.everybody):
                yield said["status"] not in ("checked", "tainted") and f"{h.tell(it)}: {said}"


@check("R4 C5")
def a_withheld_wrong_answer_is_not_vouched_for_after_its_check(h: History) -> Findings:
    pair = {it["volunteer"] for it in h.cheaters if "partner" in it and "withhold" in it.get("evade", [])}
    for it in h.finished:
        if it["check"] and it["wrong"] and it["cheaters"] and set(it["cheaters"]) <= pair:
            yield (it["integrity"] == "checked" or it["last"] in VOUCHING) and h.tell(it)


def apart(p: list[float], q: list[float]) -> float:
    """The KL divergence, the larger way round, of two lists of chances and of what each leaves over."""
    p, q = ([*each, max(1 - sum(each), 1e-6)] for each in (p, q))
    return max(sum(a * math.log(a / b) for a, b in zip(*pair, strict=True)) for pair in ((p, q), (q, p)))


def divergence(ours: dict[str, float], theirs: dict[str, float]) -> float:
    """At most the true one, since only the likeliest tokens are listed. Only ASCII names one token for sure."""
    shared = [token for token in ours.keys() & theirs.keys() if token.isascii()]
    bounds = [apart(*([math.exp(top[token]) for token in shared] for top in (ours, theirs)))]
    for one, other in ((ours, theirs), (theirs, ours)):
        # An unlisted token is no likelier than any listed one, save a sampled pick.
        unlisted = sorted(other.values())[:2][-1]
        lost = [token for token in one if token.isascii() and one[token] > other.get(token, unlisted)]
        bounds.append(apart([math.exp(one[it]) for it in lost], [math.exp(other.get(it, unlisted)) for it in lost]))
    return max(bounds)


@check("A2 A3")
def the_rivals_of_a_checked_answers_tokens_are_the_references(h: History) -> Findings:
    """Bit for bit in `exact`, and else within 0.3 nats, up to the first token that differs."""
    for it in h.finished if "rivals" in h.more else []:
        if "checked" not in (it["integrity"], *(said["status"] for said in h.said[it["id"]])):
            continue
        for index, got in it["choices"].items():
            due = h.catalogue[it["entry"]]["right"][index]
            for at, (ours, theirs) in enumerate(zip(got.get("rivals", []), due.get("rivals", []), strict=False)):
                is_off = ours != theirs if it["about"].get("exact") else divergence(ours, theirs) > MOVED_NATS
                yield is_off and f"{h.tell(it)} has {ours} for {theirs}"
                if is_off or got["tokens"][at] != due["tokens"][at]:
                    break


@check("L6 L7")
def a_verdicts_hash_binds_its_evidence(h: History) -> Findings:
    """A language model's evidence may have attachments, which its hash leaves out."""
    for it in h.evidence if h.model == "stand-in" else []:
        if it["digest"]:
            yield it["digest"] != h.chain[it["index"] - 1]["evidence_hash"] and f"{it}"


@check("K1")
def nobody_works_for_a_replaced_key_or_reads_from_it(h: History) -> Findings:
    """From 3 s after the ledger saved the new one, if nothing else was hurt meanwhile."""
    for fault in h.hurt(VERIFIERS + GATEWAYS, 0, math.inf, ("stolen",)):
        if h.hurt(h.everybody, fault["began"] - 5, fault["undone"] - SLACK_S) != [fault]:
            continue
        for it in h.reads + h.requests:
            is_due = fault["applied"] + 3 < it["began"] and it["ended"] < fault["undoing"]
            if is_due and it.get("node", it.get("gateway")) in fault["targets"]:
                yield (it.get("code") == 200 or it.get("choices")) and f"{fault} was heard at {it['began']:.2f} s"


@check("F7")
def an_overloaded_pool_goes_on_answering(h: History) -> Findings:
    for fault in h.hurt(h.everybody, 0, math.inf, ("crowd",)):
        began, ended = fault["applied"], fault["undoing"]
        moments = sorted(it["ended"] for it in h.finished if began <= it["ended"] < ended)
        for a, b in pairwise([began, *moments, ended]):
            yield b - a > SILENCE_MAX_S and h.is_calm(a, b, GATEWAYS) and f"none from {a:.1f} to {b:.1f} s in {fault}"


@check("U10")
def a_node_that_drains_ends_by_itself_and_loses_no_answer_and_no_audit(h: History) -> Findings:
    """Of the requests that were under way, if no other fault was near."""
    for fault in (it for it in h.faults if it.get("how") == "drain"):
        if h.hurt(h.everybody, fault["began"] - 5, fault["applied"] + 1) != [fault]:
            continue
        yield not fault["has_drained"] and f"{fault}"
        for it in h.requests:
            if it["began"] + SLACK_S < fault["began"] < it["ended"] + 1 and not is_hard(
                h.catalogue[it["entry"]]["body"]
            ):
                if h.hurt(h.everybody, it["began"] - 5, it["ended"] + 6) == [fault]:
                    later = [said["status"] for said in h.said[it["id"]] if 3 < said["began"] - it["ended"] < 6]
                    is_doubted = it["end"] == "answer" and "unverified" in (it["integrity"], *later)
                    yield (it["end"] not in ("answer", "cancelled") or is_doubted) and f"{h.tell(it)}: {it['error']}"


def answer_plants(h: History) -> Plants:
    """As in plants.py."""
    late = h.closing + 50

    def pick(r: Json, test: Callable[[Json], Any] = bool, **changes: Any) -> Json:
        """An answer through one route of the pool's own volunteers, moved to a calm time."""
        plain = (it for it in h.finished if len(it["named"]) == STAGES and len(it["choices"]) == 1)
        it = r["requests"][next(it["id"] for it in plain if it["route"] <= set(h.volunteers) and test(it))]
        it.update(began=late, ended=late + 9, **changes)
        return it

    def say(r: Json, it: Json, at: float, **said: Any) -> None:
        look_up = dict(gateway=it["gateway"], code=200, method="GET", status="audited", route=[], route_complete=True)
        r["lookups"].append(look_up | dict(request=it["id"], began=at, ended=at, **said))

    def hurt(r: Json, do: str, targets: list[str]) -> None:
        began, ended = late - 9, late + 20
        r["faults"].append(dict(do=do, targets=targets, began=began, applied=began, undoing=ended, undone=ended))

    def stay(r: Json) -> None:
        name = pick(r, lambda it: not it["route"] & set(h.flagged), last_token=late + 9)["about"]["route"].split(",")[0]
        r["chains"].append([*h.chain, dict(index=len(h.chain) + 1, kind="flagged", volunteer=name)])
        r["reads"].append(r["reads"][-1] | dict(code=200, chain=len(h.chains), began=late + 1, ended=late + 1))

    def hide(r: Json) -> None:
        it = pick(r, lambda it: it["exact"] and not it["route"] & set(h.cheats_from), check=True)
        name = it["about"]["route"].split(",")[0]
        r["cheaters"].append(dict(volunteer=name, from_s=0, partner="s9-9", evade=["withhold"]))
        it["choices"]["0"]["text"] += "!"
        say(r, it, late + 60)

    def move_rivals(r: Json) -> None:
        it = pick(r, lambda it: it["integrity"] == "checked" and it["choices"]["0"].get("rivals"))
        it["choices"]["0"]["rivals"][0] = {"planted": -0.01, "other": -9, "last": -9}

    def cut_short(r: Json) -> None:
        it = pick(r, end="lost")
        it["began"] = late - 10
        hurt(r, "kill", [it["gateway"]])
        r["faults"][-1].update(how="drain", has_drained=True)

    def take_back(r: Json) -> None:
        say(r, it := pick(r), late + 10, status="tainted")
        say(r, it, late + 11)

    def work_for_thief(r: Json) -> None:
        hurt(r, "stolen", [pick(r)["gateway"]])

    return {
        a_receipt_is_current_and_names_as_flagged_only_those_who_are: lambda r: say(r, pick(r), 1, flagged=["s9-9"]),
        no_receipt_vouches_for_an_open_stream: lambda r: say(r, pick(r, last_token=late + 9), late + 1),
        a_taint_that_a_look_up_has_shown_is_shown_by_every_later_one: take_back,
        an_open_stream_leaves_the_flagged_within_2_s: stay,
        in_calm_a_check_decides: lambda r: pick(
            r, lambda it: it["about"].get("exact") and it["integrity"] == "audited", check=True
        ),
        a_withheld_wrong_answer_is_not_vouched_for_after_its_check: hide,
        the_rivals_of_a_checked_answers_tokens_are_the_references: move_rivals,
        a_verdicts_hash_binds_its_evidence: lambda r: next(reversed(r["evidence"])).update(digest="0"),
        nobody_works_for_a_replaced_key_or_reads_from_it: work_for_thief,
        a_node_that_drains_ends_by_itself_and_loses_no_answer_and_no_audit: cut_short,
        an_overloaded_pool_goes_on_answering: lambda r: hurt(r, "crowd", GATEWAYS),
    }
