"""Users learn which answers to distrust, past ones too; and the flagged get no more work."""

from collections import Counter, defaultdict

from checker.finding import Finding, count
from checker.reference import is_right
from checker.right_answers import plain_answers
from checker.timeline import GRACE_S, STOPS, Timeline, within
from checker.views import ORDER_S, allowance, answers, disturbed, first_seen, histories, wants

# A stream was surely open at its gateway if a token came this much later.
IN_FLIGHT_S = 1
VOUCHING = ("audited", "checked")
LOSE_A_DISK = ("wipe", "rollback", "corrupt", "power-cut")


def harmed(faults):
    """Every node that one of them was aimed at."""
    return {name for fault in faults for name in fault["targets"] + fault["apart_from"]}


def every_answer_has_a_receipt(record):
    uses = Counter(receipt for request in record["requests"] for receipt in request["ids"])
    found = {look["receipt"] for look in record["looks"] if look["code"] == 200 and look["sent"] >= record["closing"]}
    found -= {look["receipt"] for look in record["looks"] if look["code"] not in (200, 503, None)}

    def has_one(r):
        is_marked = r["end"] != "done" or [r.get("receipt")] == r["ids"] and r.get("integrity") in (*VOUCHING, "unverified", "tainted")
        return is_marked and len(r["ids"]) == 1 and uses[r["ids"][0]] == 1 and r["ids"][0] in found

    begun = [r for r in record["requests"] if r["tokens"] or r["end"] == "done"]
    yield from count(record, "+ every answer has its own receipt", [r for r in begun if not has_one(r)], begun, f"{sum(r['end'] != 'done' for r in begun)} broken off")


def refusals_that_hide_a_taint(record, request, said, refusals):
    """An answer's own gateway that has told of its taint, and has run ever since, warns of it in each 503."""
    own = request["gateway"]
    told = [it for it in said + refusals if it["asked"] == own and "tainted" in (it.get("status"), it.get("warning"))]
    knows = lambda look: any(it["done"] < look["sent"] and not disturbed(record, [own], it["sent"], look["done"], STOPS) for it in told)
    return [look for look in refusals if look["asked"] == own and look.get("warning") != "tainted" and knows(look)]


def receipts_move_as_allowed(record):
    """By the table in docs/using.md. A taint that a look-up has shown stays. After a crash, one that was only in a response or a warning may fall back to `unverified`, and no further."""
    timeline, broken, looks = Timeline(record), defaultdict(list), []
    dark = {gateway: timeline.dark(gateway) + timeline.without_auditor(gateway) for gateway in timeline.gateways}
    refusals = defaultdict(list)
    for look in record["looks"]:
        refusals[look["receipt"]] += [look] * (look["code"] == 503)
    for request, said, _ in histories(record):
        if unwarned := refusals_that_hide_a_taint(record, request, said, refusals[request["ids"][0]]):
            broken["refused with no warning"] += unwarned
        for look in said:
            status, before = look["status"], {other["status"] for other in said if other["done"] < look["sent"]}
            shown = set(before)
            before |= {it.get("warning") for it in refusals[look["receipt"]] if it["done"] < look["sent"]}
            before |= {request.get("integrity")} if request["done"] < look["sent"] else set()
            is_whole = look["route_complete"] and not disturbed(record, [request["gateway"]], request["sent"], look["done"], ("kill", "wipe"))
            faults = {
                "expired early": status not in (*VOUCHING, "unverified", "tainted"),
                "no longer tainted": status != "tainted" and ("tainted" in shown or "tainted" in before and (status in VOUCHING or is_whole)),
                "no longer checked": "checked" in before and status not in ("checked", "tainted") and is_whole,
                "not current": not look["current"],
                "vouches for part of a route": status in VOUCHING and not look["route_complete"],
                "vouches for an open stream": status in VOUCHING and request["times"] and look["done"] + IN_FLIGHT_S < request["times"][-1],
                "audited in an outage": status == "audited" and within(dark[request["gateway"]], request["sent"], request["done"], 2),
                "checked but wrong": status == "checked" and not is_right(record, request),
                "another route": look["route_complete"] and look["sent"] > request["done"] and look["route"] != request.get("route", look["route"]),
            }
            looks.append(look)
            for fault in filter(faults.get, faults):
                broken[fault].append(look)
    remark = ", ".join(f"{len(them)} {what}" for what, them in broken.items()) or str(dict(Counter(look["status"] for look in looks)))
    yield from count(record, "+ receipts move only as allowed", sum(broken.values(), []), looks, remark)


def receipts_tell(record):
    flagged, suspect = set(first_seen(record)), harmed(record["faults"]) | set(record["cheaters"])
    looked_up = [answer for answer in answers(record) if "final" in answer]
    untainted = [a for a in looked_up if flagged & set(a["route"]) and a["final"] != "tainted"]
    # A response's own mark is held to the same.
    slandered = [a for a in answers(record) if not suspect & set(a["route"]) and (a.get("final", "") in ("tainted", None) or a["integrity"] == "tainted")]
    vouched = [a for a in plain_answers(record) if "checked" in (a.get("final"), a["integrity"]) and not is_right(record, a)]
    figure = f"of {len(looked_up)}: {len(untainted)} not tainted, {len(slandered)} wrongly so, {len(vouched)} wrong but `checked`"
    yield Finding("+ receipts say what to distrust", figure, not untainted + slandered + vouched if looked_up else None)


def tainted_at_once(record):
    """docs/using.md: from the moment that anyone can see the verdict, unless the gateway says that it is not current."""
    if current := [receipt for receipt in record["first_looks"] if receipt["current"]]:
        late = sum(receipt["status"] != "tainted" for receipt in current)
        yield Finding("+ receipts turn as the verdict is seen", f"{late} of {len(current)} did not", not late)


def tainted_after_verdict(record):
    """Replacements count unless the receipt says that it may lack some."""
    seen, due = first_seen(record), []
    for request, said, _ in histories(record):
        for look in said:
            route = look["route"] + request.get("route", [])[: None if look["route_complete"] else in_its_id(record, request)]
            if any(seen.get(name, look["sent"]) < look["sent"] for name in route):
                due.append(look)
    yield from count(record, "+ tainted once the verdict is seen", [look for look in due if look["status"] != "tainted"], due)


def in_its_id(record, answer):
    """How many of a route's first names are surely in the receipt's id. It has none if the first token was the gateway's own."""
    return 0 if answer.get("served_by") else record["stages"]


def taints_outlive_a_disk(record):
    """A replacement counts too, unless its gateway had no majority to tell of it."""
    flagged = first_seen(record).keys()
    lost = [(r, said[-1]) for r, said, route in histories(record) if flagged & route and disturbed(record, [r["gateway"]], r["sent"], record["closing"], ("wipe",))]
    sound = {gateway: Timeline(record).sound(gateway) for gateway in {r["gateway"] for r, _ in lost}}
    could_tell = lambda r: within(sound[r["gateway"]], r["sent"], r["done"] + ORDER_S)
    due = [(r, last) for r, last in lost if could_tell(r) or flagged & set(r.get("route", last["route"])[: in_its_id(record, r | last)])]
    fell = sum(last["status"] != "tainted" for _, last in lost)
    missed = [r for r, last in due if last["status"] != "tainted"]
    yield from count(record, "+ taints outlive a gateway's disk", missed, due, f"{fell - len(missed)} with a flagged replacement fell back")


def tainted_before_a_wipe(record):
    """Whatever the cause, if the gateway had the time and a majority to tell the ledger."""
    timeline = Timeline(record)
    sound = {gateway: timeline.sound(gateway) for gateway in timeline.gateways}
    for request, said, route in histories(record):
        told = [look["done"] for look in said if look["status"] == "tainted" and within(sound[request["gateway"]], look["done"], look["done"] + ORDER_S)]
        if told and disturbed(record, [request["gateway"]], told[0] + ORDER_S, record["closing"], ("wipe",)):
            yield request, said[-1], route


def every_taint_outlives_a_disk(record):
    due = list(tainted_before_a_wipe(record))
    remark = f"{sum(route.isdisjoint(first_seen(record)) for _, _, route in due)} had nobody flagged"
    yield from count(record, "+ every taint outlives a gateway's disk", [r for r, last, _ in due if last["status"] != "tainted"], due, remark)


def is_hidden(record, request, route):
    """Whether neighbours on it withhold what they alter, so that no check can show it to be wrong. In `exact` their hashes do."""
    if wants(request, "exact"):
        return False
    hiders = {name for name, it in record["cheaters"].items() if it.get("withholds")} - first_seen(record).keys()
    return any(name in hiders and record["cheaters"][name]["partner"] in hiders & set(route) for name in route)


def wrong_answers_end_tainted(record):
    """A lost disk may leave `unverified`, and so may a pair that withholds."""
    wrong = [(r, said[-1]["status"], route) for r, said, route in histories(record) if said and not is_right(record, r)]
    lost = lambda r: disturbed(record, [r["gateway"]], r["sent"], record["closing"], ("kill", "wipe"))
    missed = [r for r, status, route in wrong if status != "tainted" and not (status == "unverified" and (lost(r) or is_hidden(record, r, route)))]
    yield from count(record, "+ wrong answers end up distrusted", missed, wrong, f"{sum(status == 'tainted' for _, status, _ in wrong)} tainted")


def tainted_for_cause(record):
    """Being slow taints no answer. A cheater does, and so do holders that cannot show a tensor, with no verdict."""
    listed, allowed = set(record["tainted"]), allowance(record)
    faults = [fault for fault in record["faults"] if not fault.get("only_slows")]

    def met_a_fault(request, route):
        start, end = request["sent"] - allowed.taint_after_s, request["done"] + allowed.taint_before_s
        return route & harmed(fault for fault in faults if fault["began"] < end and start < fault["undone"])

    tainted = [(r, route) for r, said, route in histories(record) if r["ids"][0] in listed or any(look["status"] == "tainted" for look in said)]
    no_cheater = [(r, route) for r, route in tainted if route.isdisjoint(record["cheaters"])]
    slandered = [r for r, route in no_cheater if not met_a_fault(r, route)]
    yield from count(record, "+ the honest and the slow taint nothing", slandered, tainted, f"{len(no_cheater)} had no cheater")


def tainted_are_listed(record):
    """docs/using.md lets the list miss a gateway's last half second, and all of a disk that it lost."""
    flagged, listed = first_seen(record).keys(), set(record["tainted"])
    due = [a for a in answers(record) if flagged & set(a["route"]) and not disturbed(record, [a["gateway"]], a["sent"], record["closing"], LOSE_A_DISK)]
    due = [a for a in due if not disturbed(record, [a["gateway"]], a["sent"], a["done"] + 0.5, ("kill",))]
    yield from count(record, "+ past answers are listed as tainted", [a for a in due if a["ids"][0] not in listed], due)


def full_checks_decide(record):
    """A check needs the trusted nodes and the route's disks, so one that was begun near a fault of theirs may come to nothing."""

    def is_calm(a):
        near = disturbed(record, [*record["trusted"], *a["route"]], a["sent"] - GRACE_S, a["done"] + GRACE_S)
        return not near and not disturbed(record, [a["gateway"]], a["sent"], record["closing"], allowance(record).forgetting)

    begun = [a for a in answers(record) if a.get("full_check") in (200, 202) and is_calm(a)]
    wrong = [a for a in begun if not is_right(record, a)]
    missed = [a for a in begun if a["final"] not in (["tainted"] if a in wrong else ["tainted", "checked"])]
    missed = [a for a in missed if not (a in wrong and a["final"] == "unverified" and is_hidden(record, a, a["route"]))]
    yield from count(record, "+ a full check decides", missed, begun, f"{len(wrong)} were of wrong answers")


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


def streams_leave_the_flagged(record):
    seen = first_seen(record)
    open_then = [a for a in answers(record) if any(a["sent"] < seen[name] < a["done"] - ORDER_S for name in seen.keys() & set(a["route"]))]
    # A stream's last chunk may wait for audits, so only later tokens show that a volunteer still worked.
    stayed = [a for a in open_then if len(a["route"]) == record["stages"] and len(set(a["times"][:-1])) > 1]
    stayed = [a for a in stayed if any(a["times"][-2] > seen[name] + ORDER_S for name in seen.keys() & set(a["route"]))]
    yield from count(record, "+ open streams leave the flagged", stayed, open_then)
