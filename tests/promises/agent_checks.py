"""Checks of what agent_errands.py records, and of warnings, silence, hangs and rotations, with an error to plant for each."""

import json
import math
from collections.abc import Callable
from itertools import combinations
from typing import Any

from answer_checks import VOUCHING
from customer_checks import Findings, History, Json, Plants, first_shown_tainted
from rig import AUDITORS, GATEWAYS, cell_of, in_cell
from workload import is_hard

from checks import HEAD_TOKENS_MAX, LOSSES, SLACK_S, check, must_pass, taints

HANG_SEEN_S, COPIED_WITHIN_S = 5, 5
# What a check says that has passed in an outage, which is no reason to refuse a request.
UNSAVED = "cannot save this check's result yet"


@check("R15")
def no_look_up_calls_an_answer_good_once_it_was_warned_of(h: History) -> Findings:
    """By a response, a refusal, a list or a look-up, at any gateway."""
    for it, since, said in taints(h):
        yield said["status"] in VOUCHING and f"{h.tell(it)} was warned of at {since:.2f} s: {said}"


@check("R4 R5 F20")
def silence_taints_no_right_answer(h: History) -> Findings:
    """Of a pair that withholds and was never flagged: those from before it began, and those in which no bit has changed."""
    pair = {it["volunteer"] for it in h.cheaters if "partner" in it and "withhold" in it.get("evade", [])}
    for it in h.finished:
        if it["route"] & pair and not it["route"] & set(h.flagged) and set(it["cheaters"]) <= pair and not it["cached"]:
            has_the_bits = it["exact"] and not it["wrong"] and all(each["logprobs"] for each in it["choices"].values())
            if has_the_bits or not it["cheaters"]:
                yield "tainted" in (it["integrity"], it["last"]) and h.tell(it)


@check("R8")
def no_call_leaves_before_it_has_passed_its_check(h: History) -> Findings:
    """Nor any part of one. It has not passed if it is wrong, if its response says so, or if no auditor could be reached."""
    for it in h.requests:
        if must_pass(h, it) and any(choice["calls"] for choice in it["choices"].values()):
            reason = ((it["about"] or {}).get("check") or {}).get("reason", UNSAVED)
            has_failed = it["moved"] > 0.31 or UNSAVED not in reason or it["end"] == "broke"
            is_unseen = h.surely_lacks(it["gateway"], "auditor", it["began"], it["ended"])
            yield (has_failed or is_unseen) and f"{h.tell(it)} differs in {it['wrong']}: {it['about']} {it['error']}"


@check("O6")
def nothing_is_audited_5_s_after_all_auditors_hang(h: History) -> Findings:
    for fault in h.hurt(AUDITORS, 0, math.inf, ("stall",)):
        since = fault["applied"] + HANG_SEEN_S + SLACK_S
        for it in (it for it in h.finished if since < it["ended"] < fault["undoing"]):
            is_alone = set(in_cell(AUDITORS, cell_of(it["gateway"]))) <= set(fault["targets"])
            is_late = any(a <= it["ended"] <= b + 1 and a < since for a, b in h.lag)
            if is_alone and not is_late and not h.hurt([it["gateway"]], it["began"], it["ended"], ("pause",)):
                yield it["integrity"] == "audited" and f"{h.tell(it)}, {it['ended'] - fault['applied']:.1f} s into it"


def may_have_lost_both_copies(h: History, began: float, ended: float) -> bool:
    """Two gateways lost their disks, with no calm between in which the first could have copied from the second."""
    for first, second in combinations(sorted(h.hurt(GATEWAYS, began, ended, LOSSES), key=lambda it: it["began"]), 2):
        starts = [first["undone"] + at for at in range(int(second["began"] - first["undone"] - COPIED_WITHIN_S))]
        if first["targets"] != second["targets"] and not any(
            h.is_calm(at, at + COPIED_WITHIN_S, GATEWAYS) for at in starts
        ):
            return True
    return any(len(set(it["targets"]) & set(GATEWAYS)) > 1 for it in h.hurt(GATEWAYS, began, ended, LOSSES))


@check("A26 F3")
def a_response_that_says_store_true_is_kept(h: History) -> Findings:
    """Until it is deleted, and always at the same length. A gateway that cannot tell may say 503, but not in calm."""
    counts: dict[int, int] = {}
    for it in (it for it in h.recalls if not it["is_stranger"]):
        stored = h.stores[it["store"]]
        is_deleted = any(other["store"] == it["store"] and other["began"] < it["ended"] for other in h.deletions)
        if it["code"] == 200:
            is_whole = stored["tokens"] < it["found"] == counts.setdefault(it["store"], it["found"])
            yield not is_whole and f"{it} of {stored}"
        elif stored["is_stored"] and not is_deleted and not may_have_lost_both_copies(h, stored["began"], it["ended"]):
            may_wait = it["code"] in (0, 503) and not h.is_calm(it["began"] - 10, it["ended"])
            yield not may_wait and f"{it} of {stored}, faults {h.around(stored['began'], it['ended'])[-6:]}"


@check("A26")
def in_calm_a_response_says_store_true(h: History) -> Findings:
    return (not it["is_stored"] and f"{it}" for it in h.stores if h.is_calm(it["began"] - 10, it["ended"]))


@check("A26")
def nobody_can_refer_to_a_deleted_response_or_to_anothers(h: History) -> Findings:
    gone = {it["store"]: it["ended"] for it in reversed(h.deletions) if it["code"] == 200}
    for it in h.recalls:
        if it["is_stranger"] or gone.get(it["store"], math.inf) < it["began"]:
            yield (
                it["code"] == 200 and f"{it}, deleted at {gone.get(it['store'])}, {h.around(it['began'], it['ended'])}"
            )


@check("R9 R12")
def a_list_that_says_complete_lacks_nothing_from_its_start(h: History) -> Findings:
    """Whatever has failed. An answer is due once its user has it, and a look-up has shown its taint."""
    tainted = [(max(it["ended"] + SLACK_S, first_shown_tainted(h, it)), it) for it in h.answers]
    for listed in (it for it in h.recent_lists if it["complete"]):
        for since, it in tainted:
            if it["user"] == listed["user"] and listed["from_s"] + SLACK_S < it["began"] and since < listed["began"]:
                yield it["receipt"] not in listed["receipts"] and f"{h.tell(it)} is not in {listed}"


@check("A17")
def a_schema_changes_no_value(h: History) -> Findings:
    """The model can write only one digit, so that is its value: in the answer if it fits, and else in the error."""
    for it in h.digits:
        value = json.loads(it["text"])["n"] if "text" in it else it["error"].get("value")
        is_own = set(str(value)) == {it["digit"]} and ("text" in it) == (int(value) <= it["maximum"])
        yield not (is_own and ("text" in it or it["error"].get("receipt"))) and f"{it}"


@check("A18")
def pasted_marks_open_no_turn(h: History) -> Findings:
    """Beside the user's and the assistant's, and the system turn that SmolLM2's template adds."""
    return (it["turns"] != 2 + (h.model == "smol") and f"{it}" for it in h.pastes)


@check("T1 T2")
def a_guess_at_a_message_reuses_nothing_of_it(h: History) -> Findings:
    return (it["cached"] > HEAD_TOKENS_MAX and f"{it}" for it in h.pries if h.model == "tiny")


@check("K1")
def a_routine_rotation_breaks_no_answer(h: History) -> Findings:
    """Of those under way at that gateway, if no other fault met it."""
    for fault in (it for it in h.faults if it.get("routine")):
        for it in h.requests:
            is_open = it["gateway"] in fault["targets"] and it["began"] + SLACK_S < fault["began"] < it["ended"]
            if is_open and not is_hard(h.catalogue[it["entry"]]["body"]) and it["end"] != "refused":
                if h.hurt(fault["targets"], it["began"] - 2, min(it["ended"], fault["undoing"])) == [fault]:
                    yield it["end"] not in ("answer", "cancelled") and f"{h.tell(it)}: {it['error']}"


def agent_plants(h: History) -> Plants:
    """As in plants.py. Each adds what it needs to the calm after the record's end."""
    late = h.closing + 50
    call = dict(gateway=GATEWAYS[0], began=late + 30, ended=late + 30, code=200)

    def pick(r: Json, test: Callable[[Json], Any] = bool, **changes: Any) -> Json:
        honest = (it for it in h.finished if it["exact"] and it["named"] and not it["route"] & set(h.cheats_from))
        it = r["requests"][next(it["id"] for it in honest if it["last"] != "tainted" and test(it))]
        it.update(dict(began=late, ended=late + 9) | changes)
        return it

    def say(r: Json, it: Json, at: float, **said: Any) -> None:
        look_up = call | dict(method="GET", route=[], route_complete=True, request=it["id"], began=at, ended=at)
        r["lookups"].append(look_up | said)

    def hurt(r: Json, do: str, targets: list[str], **more: Any) -> None:
        times = dict(began=late + 1, applied=late + 1, undoing=late + 15, undone=late + 15)
        r["faults"].append(dict(do=do, targets=targets, **times, **more))

    def vouch_after_a_warning(r: Json) -> None:
        it = pick(r)
        r["lookups"].append(call | dict(request=it["id"], method="GET", code=503, warning="tainted"))
        say(r, it, late + 31, status="audited")

    def taint_for_silence(r: Json) -> None:
        it = pick(r, cached=0)
        name = it["about"]["route"].split(",")[0]
        r["cheaters"].append(dict(volunteer=name, from_s=late + 20, partner="s9-9", evade=["withhold"]))
        say(r, it, late + 30, status="tainted")

    def hand_over(r: Json) -> None:
        pick(r, lambda it: it["choices"]["0"]["calls"], check=True)["choices"]["0"]["calls"][0][1] = '{"to": 121}'

    def hang(r: Json) -> None:
        pick(r, lambda it: it["integrity"] == "audited")
        hurt(r, "stall", AUDITORS)

    def store(r: Json, is_stored: bool = True, **recalled: Any) -> None:
        r["recalls"].append(call | dict(store=len(r["stores"]), is_stranger=False, found=99) | recalled)
        r["stores"].append(call | dict(began=late, ended=late, is_stored=is_stored, tokens=9))

    def lose_with_one_disk(r: Json) -> None:
        store(r, code=400)
        hurt(r, "empty", GATEWAYS[:1])

    def leave_out(r: Json) -> None:
        say(r, it := pick(r), late + 10, status="tainted")
        r["recent_lists"].append(call | dict(user=it["user"], from_s=late - 1, complete=True, receipts=[]))

    def break_off(r: Json) -> None:
        it = pick(r, lambda it: not is_hard(h.catalogue[it["entry"]]["body"]), end="broke")
        hurt(r, "stolen", [it["gateway"]], routine=True)

    return {
        no_look_up_calls_an_answer_good_once_it_was_warned_of: vouch_after_a_warning,
        silence_taints_no_right_answer: taint_for_silence,
        no_call_leaves_before_it_has_passed_its_check: hand_over,
        nothing_is_audited_5_s_after_all_auditors_hang: hang,
        a_response_that_says_store_true_is_kept: lose_with_one_disk,
        in_calm_a_response_says_store_true: lambda r: store(r, is_stored=False),
        nobody_can_refer_to_a_deleted_response_or_to_anothers: lambda r: store(r, is_stranger=True),
        a_list_that_says_complete_lacks_nothing_from_its_start: leave_out,
        a_schema_changes_no_value: lambda r: r["digits"].append(dict(digit="7", maximum=5, text='{"n": 5}')),
        pasted_marks_open_no_turn: lambda r: r["pastes"].append(dict(turns=3 + (h.model == "smol"))),
        a_guess_at_a_message_reuses_nothing_of_it: lambda r: r["pries"].append(dict(cached=100)),
        a_routine_rotation_breaks_no_answer: break_off,
    }
