"""Checks of what `--more private` adds to a record, with an error to plant for each."""

from customer_checks import Findings, History, Json, Plants
from rig import GATEWAYS

from checks import check


@check("A29")
def no_volunteer_computes_a_row_of_a_private_prompt(h: History) -> Findings:
    """Every route begins at a tapped volunteer. The taps have to show the same text once it is sent in the open."""
    yield from (it["seen"] and f"{it}" for it in h.taps)
    if "private" in h.more:
        yield not any(it["controls"] for it in h.taps) and f"no tap showed the text that was sent in the open: {h.taps}"


@check("A29 A11")
def a_private_answer_is_the_quiet_pools_and_has_no_route(h: History) -> Findings:
    for it in (it for it in h.answers if it.get("private")):
        about = it["about"] or {"served_by": "gateway", "exact": True}
        is_bad = it["wrong"] or it["route"] or it["cached"] or "tainted" in (it["integrity"], it["last"])
        is_bad = is_bad or about.get("served_by") != "gateway" or not about.get("exact")
        yield is_bad and f"{h.tell(it)} differs in {it['wrong']}, through {it['route']}: {it['about']}"


@check("A29 S1")
def only_a_token_that_was_made_for_it_gets_a_private_answer(h: History) -> Findings:
    for it in h.trespasses:
        gateway, began, ended = it["gateway"], it["began"], it["ended"]
        may_fail = h.hurt([gateway], began - 5, ended) or h.may_refuse(gateway, began, ended)
        yield it["code"] != 403 and not (it["code"] in (0, 503) and may_fail) and f"{it}"


def private_plants(h: History) -> Plants:
    """As in plants.py."""

    def route(r: Json) -> None:
        r["requests"][next(it["id"] for it in h.finished if it["named"] and not it["wrong"])]["private"] = True

    call = dict(gateway=GATEWAYS[0], began=h.closing + 80, ended=h.closing + 80, code=200)
    return {
        no_volunteer_computes_a_row_of_a_private_prompt: lambda r: r["taps"].append(dict(seen=1, controls=1)),
        a_private_answer_is_the_quiet_pools_and_has_no_route: route,
        only_a_token_that_was_made_for_it_gets_a_private_answer: lambda r: r["trespasses"].append(call),
    }
