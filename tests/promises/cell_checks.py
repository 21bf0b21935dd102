"""Checks of cells, and of many volunteers that fail together, with an error to plant for each."""

import math
from typing import Any

from customer_checks import Findings, History, Json, Plants
from rig import AUDITORS, GATEWAYS, VERIFIERS, cell_of, in_cell
from workload import is_hard

from checks import check


def nodes_of(h: History, cell: int) -> list[str]:
    return in_cell(GATEWAYS + AUDITORS + h.volunteers, cell)


def losses(h: History, requests: list[Json]) -> Findings:
    """Any that failed, and those that are `unverified` if they are more than promise 4 grants."""
    due = [it for it in requests if not is_hard(h.catalogue[it["entry"]]["body"])]
    is_many = sum(it["integrity"] == "unverified" for it in due) > math.ceil(len(due) / 1000)
    for it in due:
        is_lost = it["end"] not in ("answer", "cancelled") or is_many and it["integrity"] == "unverified"
        yield is_lost and f"{h.tell(it)}: {it['error']}"


@check("F22")
def no_volunteer_works_for_another_cell(h: History) -> Findings:
    for it in h.answers if "cells" in h.more else []:
        strangers = [name for name in it["route"] & set(h.volunteers) if cell_of(name) != cell_of(it["gateway"])]
        yield strangers and f"{h.tell(it)} came through {strangers}"


@check("F22")
def faults_in_one_cell_cost_another_no_answer_and_no_audit(h: History) -> Findings:
    def is_due(it: Json) -> bool:
        began, ended, cell = it["began"] - 5, it["ended"], cell_of(it["gateway"])
        is_spared = began > h.start and h.is_calm(began, ended, VERIFIERS + nodes_of(h, cell))
        return is_spared and bool(h.hurt(nodes_of(h, 1 - cell), began, ended))

    return losses(h, list(filter(is_due, h.requests)) if "cells" in h.more else [])


@check("F22 R1")
def at_the_end_every_gateway_gives_a_receipt_the_same_label(h: History) -> Findings:
    """Unless a verdict came, or a check was under way, while they were being asked."""
    if h.seen_at and h.seen_at[-1] > h.closing:
        return
    for it in (it for it in h.answers if it["ended"] < h.closing - 30):
        labels = {said["gateway"]: said["status"] for said in h.said[it["id"]] if said["began"] > h.closing}
        if len(set(map(cell_of, labels))) > 1:
            yield len(set(labels.values())) > 1 and f"{h.tell(it)}: {labels}"


@check("F21")
def the_streams_of_a_lost_region_move_and_stay_audited(h: History) -> Findings:
    """Those that went through it, and met no other fault."""
    due = []
    for fault in (it for it in h.faults if it.get("how") == "region"):
        met = [it for it in h.requests if it["stream"] and it["began"] < fault["undoing"]]
        met = [it for it in met if fault["applied"] < it["ended"] and it["route"] & set(fault["targets"])]
        due += [it for it in met if h.hurt(h.everybody, it["began"] - 5, it["ended"]) == [fault]]
    return losses(h, due)


@check("C16")
def in_exact_no_fault_gives_the_honest_a_term_or_a_taint(h: History) -> Findings:
    """Where nobody cheats, whatever is lost."""
    if "exact" in h.more and not h.cheats_from and not h.visits:
        yield from (it["due"] and f"{it}" for it in h.cases)
        yield from ("tainted" in (it["integrity"], it["last"]) and h.tell(it) for it in h.answers)
        yield from (f"{it}" for it in h.chain)


def cell_plants(h: History) -> Plants:
    """As in plants.py."""
    late = h.closing + 50

    def pick(r: Json) -> Json:
        plain = (it for it in h.finished if it["named"] and not is_hard(h.catalogue[it["entry"]]["body"]))
        return r["requests"][next(it["id"] for it in plain if it["stream"] and it["gateway"] == GATEWAYS[0])]

    def break_beside(r: Json, targets: list[str], **more: Any) -> None:
        pick(r).update(began=late, ended=late + 2, end="broke")
        times = dict(began=late + 1, applied=late + 1, undoing=late + 9, undone=late + 9)
        r["faults"].append(dict(do="kill", targets=targets, **times, **more))

    def disagree(r: Json) -> None:
        r["lookups"].append(h.said[pick(r)["id"]][-1] | dict(began=late, ended=late, status="expired"))

    return {
        no_volunteer_works_for_another_cell: lambda r: pick(r)["about"].update(route="s1-1"),
        faults_in_one_cell_cost_another_no_answer_and_no_audit: lambda r: break_beside(r, GATEWAYS[1:2]),
        at_the_end_every_gateway_gives_a_receipt_the_same_label: disagree,
        the_streams_of_a_lost_region_move_and_stay_audited: lambda r: break_beside(r, h.volunteers, how="region"),
        in_exact_no_fault_gives_the_honest_a_term_or_a_taint: lambda r: pick(r)["about"].update(integrity="tainted"),
    }
