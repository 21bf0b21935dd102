"""The checks of what customers.py records, and of power cuts, with an error to plant for each."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from customers import BUDGET_REQUESTS
from rig import GATEWAYS

from checks import LOSSES, RESTARTS, SLACK_S, check

TOLD_WITHIN_S = 10
Findings = Iterator[Any]
# That of checks.py, whose attributes are the keys of its record.
History = Any
Json = dict[str, Any]
Plants = dict[Callable[..., Any], Callable[[Json], Any]]


def first_shown_tainted(h: History, answer: dict[str, Any]) -> float:
    return min((it["ended"] for it in h.said[answer["id"]] if it["status"] == "tainted"), default=math.inf)


@check("R17")
def a_stream_of_taints_tells_of_its_users_own_once_and_for_good(h: History) -> Findings:
    answers = {it["receipt"]: it for it in h.answers}
    for stream in h.taint_streams:
        counts = Counter(it["receipt"] for it in stream["events"])
        for event in stream["events"]:
            is_bad = event["status"] != "tainted" or counts[event["receipt"]] > 1
            if answer := answers.get(event["receipt"]):
                later = [it["status"] for it in h.said[answer["id"]] if it["began"] > event["at"]]
                is_bad = is_bad or answer["user"] != stream["user"] or set(later) - {"tainted"}
            yield is_bad and f"{stream['gateway']} told user {stream['user']} {event}"


@check("R17")
def a_stream_of_taints_misses_none(h: History) -> Findings:
    """That a look-up has shown, once no trusted node has been hurt for 10 s. A list's gaps (R12) are granted."""
    for stream in (it for it in h.taint_streams if it["code"] == 200):
        due = stream["ended"] - TOLD_WITHIN_S
        if due < stream["began"] or not h.is_calm(due - 5, stream["ended"]):
            continue
        told = {it["receipt"] for it in stream["events"]}
        for it in h.answers:
            if it["user"] == stream["user"] and first_shown_tainted(h, it) < due:
                if not h.hurt([it["gateway"]], it["began"], it["ended"] + 0.7, RESTARTS) and not h.lost_disk(it):
                    yield it["receipt"] not in told and f"{h.tell(it)} is not in the stream of {stream['began']:.1f} s"


@check("R16")
def a_looked_up_receipt_checks_offline_and_fails_once_changed(h: History) -> Findings:
    for it in h.signatures:
        is_replaced = h.hurt([it["gateway"]], it["began"] - 1, it["ended"], ("stolen",))
        yield (it["whole"] != 0 and not is_replaced or it["changed"] != 1) and f"{it}"


@check("S13")
def a_token_is_good_until_it_expires_and_no_longer(h: History) -> Findings:
    """Its expiry is in whole seconds."""
    for it in (it for it in h.expiries if it["code"] != 404):
        faults = h.around(it["began"], it["ended"])
        if it["began"] > it["latest"] + 1:
            yield it["code"] == 200 and f"{it}, faults {faults}"
        elif it["ended"] < it["earliest"] - 1:
            yield it["code"] == 401 and f"{it}, faults {faults}"


@check("S14")
def a_budget_is_overdrawn_only_as_published(h: History) -> Findings:
    """By a second of the other gateway's charges, by a second for each crash, and once more in a parting or without a disk."""
    calls = defaultdict(list)
    for it in h.spendings:
        calls[it["token"]].append(it)
    for token, its in calls.items():
        served = [it for it in its if it["code"] == 200]
        faults = h.hurt(GATEWAYS, its[0]["began"] - 5, served[-1]["ended"]) if served else []
        stops = sum(it["do"] in ("kill", "pause") for it in faults)
        allowed = BUDGET_REQUESTS * (1 + len(faults) - stops) + 4 * (1 + stops)
        yield len(served) > allowed and f"token {token} was served {len(served)} times, of {BUDGET_REQUESTS}"
        for at, it in enumerate(its):
            if it["is_spent"]:
                maybe_charged = sum(not other["is_spent"] for other in its[:at])
                yield maybe_charged < BUDGET_REQUESTS and f"token {token} was refused after {maybe_charged}: {it}"


@check("A24")
def each_api_gives_the_same_exact_answer_and_a_label(h: History) -> Findings:
    texts: dict[str, str] = {}
    for it in h.dialects:
        if it["code"] != 200:
            yield (it["code"] not in (0, 429, 503) or h.is_calm(it["began"] - 10, it["ended"], h.everybody)) and f"{it}"
        elif not it["about"] or not it["about"].get("exact") or not it["about"].get("receipt"):
            yield f"{it}"
        elif not set(it["about"]["route"].split(",")) & set(h.cheats_from):
            right = texts.setdefault(it["question"], it["text"])
            yield it["text"] != right and f"{it} differs from {right!r}"


@check("F19")
def a_stream_is_never_silent_for_15_s(h: History) -> Findings:
    """Not counting the time for which its gateway was paused, or the clients were late."""
    for it in (it for it in h.requests if it.get("silence")):
        began, ended = it["silence"]
        frozen = sum(f["undone"] - f["began"] for f in h.hurt([it["gateway"]], began, ended, ("pause",)))
        frozen += sum(b - a for a, b in h.lag if a <= ended and began <= b)
        yield ended - began - frozen > 15 + SLACK_S and f"{h.tell(it)} was silent for {ended - began:.1f} s"


@check("F20 R5")
def a_power_cut_taints_at_most_1_in_100_earlier_honest_answers(h: History) -> Findings:
    """Of those that ended `audited` in the 25 s before it."""
    for cut in (it for it in h.faults if it["do"] == "power"):
        earlier = [it for it in h.finished if cut["began"] - 25 < it["ended"] < cut["began"]]
        due = [it for it in earlier if it["integrity"] == "audited" and not it["route"] & set(h.cheats_from)]
        is_many = sum(it["last"] == "tainted" for it in due) > math.ceil(len(due) / 100)
        yield from (is_many and it["last"] == "tainted" and h.tell(it) for it in due)


@check("F20 H2")
def where_nobody_cheats_one_that_was_only_away_is_not_published_as_stopped(h: History) -> Findings:
    """Nor is one that has lost its hops only once."""
    if not h.cheats_from and "hostile" not in h.more:
        for name in h.volunteers:
            at = h.stopped.get(name)
            yield at is not None and len(h.hurt([name], 0, at, LOSSES)) < 2 and f"{name} was stopped at {at:.1f} s"


def customer_plants(h: History) -> Plants:
    """As in plants.py."""

    def one(r: dict[str, Any], key: str, test: Callable[[Any], Any] = bool) -> Any:
        return next(it for it in r[key] if test(it))

    def cut_power(r: dict[str, Any]) -> None:
        at, late = h.last_sent, h.closing + 100
        r["faults"].append(dict(do="power", targets=[], began=at, applied=at, undoing=at, undone=at))
        for it in h.finished:
            said = dict(gateway=it["gateway"], code=200, method="GET", status="tainted", route=[], route_complete=True)
            r["lookups"].append(said | dict(request=it["id"], began=late, ended=late))

    def stop(r: dict[str, Any]) -> None:
        name = next(it for it in h.volunteers if not h.hurt([it], 0, math.inf, LOSSES))
        r["faults"].append(dict(do=LOSSES[0], targets=[name], began=1, applied=1, undoing=1, undone=1))
        r["chains"].append([*h.chain, dict(index=len(h.chain) + 1, kind="stopped", volunteer=name)])
        r["reads"].append(r["reads"][-1] | dict(code=200, chain=len(h.chains)))

    return {
        a_stream_of_taints_tells_of_its_users_own_once_and_for_good: lambda r: [
            it.update(user=-1) for it in r["taint_streams"]
        ],
        a_stream_of_taints_misses_none: lambda r: [it.update(events=[]) for it in r["taint_streams"]],
        a_looked_up_receipt_checks_offline_and_fails_once_changed: lambda r: one(r, "signatures").update(changed=0),
        a_token_is_good_until_it_expires_and_no_longer: lambda r: one(
            r, "expiries", lambda it: it["code"] == 401 and it["began"] > it["latest"] + 1
        ).update(code=200),
        a_budget_is_overdrawn_only_as_published: lambda r: r["spendings"].extend(
            [one(r, "spendings") | dict(token=-1, code=200, is_spent=False)] * 1000
        ),
        each_api_gives_the_same_exact_answer_and_a_label: lambda r: one(
            r, "dialects", lambda it: it["code"] == 200
        ).update(about=None),
        a_stream_is_never_silent_for_15_s: lambda r: one(r, "requests", lambda it: it["stream"]).update(
            silence=[h.closing + 50, h.closing + 66]
        ),
        a_power_cut_taints_at_most_1_in_100_earlier_honest_answers: cut_power,
        where_nobody_cheats_one_that_was_only_away_is_not_published_as_stopped: stop,
    }
