"""Holds a record of streams to each promise. No I/O. A check that the run did not put to the test says so, and does not pass."""

import math
from collections import Counter, defaultdict

from checker import blame, detection, ledger, outages, right_answers
from checker.finding import Finding, answers, first_seen, when
from checker.timeline import GRACE_S, Timeline, within

# Honest fp32 moves a log-probability by about 1e-5. Two tokens that are closer than this may come in either order.
NOISE_NATS = 1e-3
LONG_EVIDENCE_BYTES = 256 << 10
# An audit or a full check may ask a volunteer for its work this long after the answer.
OPENED_WITHIN_S = 30
# A stream was surely open at its gateway if a token came this much later.
IN_FLIGHT_S = 1
# So many bad sessions in one outage count as a verdict earned.
HITS_ENOUGH = 9
VOUCHING = ("audited", "checked")


def count(record, promise, bad, among, remark=""):
    """Gives no finding if `among` is empty."""
    if among:
        moments = when(record, [each["sent"] for each in bad])
        yield Finding(promise, f"{len(bad)} of {len(among)} did not{moments}{remark and '; ' + remark}", not bad)


def is_right(record, request):
    """Token for token what the calm pool gave, up to a tie, or to where the stream was broken off."""
    right = record["right"][request["prompt"]]
    if right["end"] != "done" or len(request["tokens"]) != len(request["logprobs"]):
        return False
    if request["end"] == "done" and len(request["tokens"]) != len(right["tokens"]):
        return False
    for token, logprob, due, due_logprob, margin in zip(request["tokens"], request["logprobs"], right["tokens"], right["logprobs"], right["margins"]):
        if abs(logprob - due_logprob) > NOISE_NATS or token != due:
            return token != due and max(margin, abs(logprob - due_logprob)) <= NOISE_NATS
    return request["text"] == right["text"] if request["end"] == "done" else len(request["tokens"]) <= len(right["tokens"])


def histories(record):
    """Each request that has a receipt, with all that was said of it, and everybody known to have served it."""
    looks = defaultdict(list)
    for look in sorted(record["looks"], key=lambda look: look["done"]):
        looks[look["receipt"]].append(look)
    for request in record["requests"]:
        if request["ids"]:
            said = [look for look in looks[request["ids"][0]] if look["code"] == 200]
            yield request, said, set(request.get("route", [])).union(*(look["route"] for look in said))


def hit(record, names, start, end, kinds=None):
    """Whether a fault was on one of these nodes at some moment from `start` to `end`."""
    faults = (fault for fault in record["faults"] if kinds is None or fault["do"] in kinds)
    return any(set(fault["targets"]) & set(names) and fault["began"] < end and start < fault["undone"] for fault in faults)


def honest_at(record, route, moment):
    return not any(beyond and at_s < moment for name in route & record["cheaters"].keys() for at_s, beyond in record["cheaters"][name]["hops"])


def tokens(record):
    # A stream that died with its gateway may have had replacements that nobody can name.
    known = [(r, route) for r, said, route in histories(record) if r["end"] == "done" or any(s["route_complete"] and s["sent"] > r["done"] for s in said)]
    honest = [request for request, route in known if honest_at(record, route, request["done"])]
    remark = f"{sum(len(request['tokens']) for request in honest)} tokens"
    yield from count(record, "+ honest routes give the right tokens", [r for r in honest if not is_right(record, r)], honest, remark)


def survivors(record):
    """Honest streams that met a fault between two tokens, and got a replacement."""
    honest = [a for a in answers(record) if len(a["route"]) > record["stages"] and honest_at(record, set(a["route"]), a["done"])]
    return [a for a in honest if len(set(a["times"])) > 1 and hit(record, a["route"], a["times"][0], a["times"][-1])]


def replaced(record):
    met = survivors(record)
    pause_s = max((later - earlier for a in met for earlier, later in zip(a["times"], a["times"][1:])), default=0)
    yield from count(record, "+ a stream outlives its volunteers", [a for a in met if not is_right(record, a)], met, f"longest pause {pause_s:.1f} s")


def served(record):
    """Requests whose gateway did not die under them, nor in the 5 s before."""
    return [r for r in record["requests"] if not hit(record, [r["gateway"]], r["sent"] - GRACE_S, r["done"], ("kill", "wipe"))]


def endings(record):
    asked = served(record)
    yield from count(record, "+ one answer or one clear error", [r for r in asked if r["end"] == "cut"], asked)
    failed = [r["sent"] for r in asked if r["end"] in ("cut", "error")]
    if asked:
        yield Finding("+ at most 0.1% of requests fail", f"{len(failed)} of {len(asked)}{when(record, failed)}", len(failed) <= len(asked) / 1000)


def every_answer_has_a_receipt(record):
    uses = Counter(receipt for request in record["requests"] for receipt in request["ids"])
    found = {look["receipt"] for look in record["looks"] if look["code"] == 200 and look["sent"] >= record["closing"]}
    found -= {look["receipt"] for look in record["looks"] if look["code"] not in (200, 503, None)}

    def marks(r):
        return ("audited", "unverified") + (("checked", "tainted") if r["wishes"].get("check") else ())

    def has_one(r):
        is_marked = r["end"] != "done" or [r.get("receipt")] == r["ids"] and r.get("integrity") in marks(r)
        return is_marked and len(r["ids"]) == 1 and uses[r["ids"][0]] == 1 and r["ids"][0] in found

    begun = [r for r in record["requests"] if r["tokens"] or r["end"] == "done"]
    yield from count(record, "+ every answer has its own receipt", [r for r in begun if not has_one(r)], begun, f"{sum(r['end'] != 'done' for r in begun)} broken off")


def receipts_move_as_allowed(record, is_right=is_right):
    """By the table in docs/using.md. A gateway that crashed or could not be asked may fall back to `unverified`, and no further."""
    timeline, broken, looks = Timeline(record), defaultdict(list), []
    dark = {gateway: timeline.dark(gateway) + timeline.without_auditor(gateway) for gateway in timeline.gateways}
    for request, said, _ in histories(record):
        for look in said:
            status, before = look["status"], {other["status"] for other in said if other["done"] < look["sent"]}
            is_whole = look["route_complete"] and not hit(record, [request["gateway"]], request["sent"], look["done"], ("kill", "wipe"))
            faults = {
                "expired early": status not in (*VOUCHING, "unverified", "tainted"),
                "no longer tainted": "tainted" in before and (status in VOUCHING or status != "tainted" and is_whole and look["current"]),
                "no longer checked": "checked" in before and status not in ("checked", "tainted") and is_whole and look["current"],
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


def tainted_after_verdict(record):
    """Replacements count unless the receipt says that it may lack some."""
    seen, due = first_seen(record), []
    for request, said, _ in histories(record):
        for look in said:
            route = look["route"] + request.get("route", [])[: None if look["route_complete"] else record["stages"]]
            if look["current"] and any(seen.get(name, look["sent"]) < look["sent"] for name in route):
                due.append(look)
    yield from count(record, "+ tainted once the verdict is seen", [look for look in due if look["status"] != "tainted"], due)


def taints_outlive_a_disk(record):
    """A replacement counts too, unless its gateway had no majority to tell of it."""
    flagged = first_seen(record).keys()
    lost = [(r, said[-1]) for r, said, route in histories(record) if flagged & route and hit(record, [r["gateway"]], r["sent"], record["closing"], ("wipe",))]
    sound = {gateway: Timeline(record).sound(gateway) for gateway in {r["gateway"] for r, _ in lost}}
    could_tell = lambda r: within(sound[r["gateway"]], r["sent"], r["done"] + detection.ORDER_S)
    due = [(r, last) for r, last in lost if could_tell(r) or flagged & set(r.get("route", last["route"])[: record["stages"]])]
    fell = sum(last["status"] != "tainted" for _, last in lost)
    missed = [r for r, last in due if last["status"] != "tainted"]
    yield from count(record, "+ taints outlive a gateway's disk", missed, due, f"{fell - len(missed)} with a flagged replacement fell back")


def wrong_answers_end_tainted(record):
    """A lost disk may leave `unverified`."""
    wrong = [(r, said[-1]["status"]) for r, said, _ in histories(record) if said and not is_right(record, r)]
    lost = lambda r: hit(record, [r["gateway"]], r["sent"], record["closing"], ("kill", "wipe"))
    missed = [r for r, status in wrong if status != "tainted" and not (status == "unverified" and lost(r))]
    yield from count(record, "+ wrong answers end up distrusted", missed, wrong, f"{sum(status == 'tainted' for _, status in wrong)} tainted")


def tainted_for_cause(record):
    tainted = [(r, route) for r, said, route in histories(record) if any(look["status"] == "tainted" for look in said)]
    slandered = [r for r, route in tainted if not route & record["cheaters"].keys() and not hit(record, route, r["sent"], r["done"] + OPENED_WITHIN_S)]
    remark = f"{sum(not route & record['cheaters'].keys() for _, route in tainted)} had no cheater"
    yield from count(record, "+ tainted answers have a cause", slandered, tainted, remark)


def tainted_are_listed(record):
    """docs/using.md lets the list miss a gateway's last half second, and all of a disk that it lost."""
    flagged, listed = first_seen(record).keys(), set(record["tainted"])
    due = [a for a in answers(record) if flagged & set(a["route"]) and not hit(record, [a["gateway"]], a["sent"], record["closing"], ("wipe",))]
    due = [a for a in due if not hit(record, [a["gateway"]], a["sent"], a["done"] + 0.5, ("kill",))]
    yield from count(record, "+ past answers are listed as tainted", [a for a in due if a["ids"][0] not in listed], due)


def full_checks_decide(record):
    begun = [(r, said) for r, said, route in histories(record) if r.get("full_check") in (200, 202)]
    calm = [(r, said) for r, said in begun if not hit(record, [*record["trusted"], *r["route"]], r["sent"] - GRACE_S, r["done"] + GRACE_S)]
    calm = [(r, said) for r, said in calm if not hit(record, [r["gateway"]], r["sent"], record["closing"], ("wipe",))]
    yield from count(record, "+ a full check decides", [r for r, said in calm if not said or said[-1]["status"] not in ("checked", "tainted")], calm)


def streams_leave_the_flagged(record):
    seen = first_seen(record)
    open_then = [a for a in answers(record) if any(a["sent"] < seen[name] < a["done"] - detection.ORDER_S for name in seen.keys() & set(a["route"]))]
    # A stream's last chunk may wait for audits, so only later tokens show that a volunteer still worked.
    stayed = [a for a in open_then if len(a["route"]) == record["stages"] and len(set(a["times"][:-1])) > 1]
    stayed = [a for a in stayed if any(a["times"][-2] > seen[name] + detection.ORDER_S for name in seen.keys() & set(a["route"]))]
    yield from count(record, "+ open streams leave the flagged", stayed, open_then)


def all_cheaters_in_time(record):
    """The stand-in's check excuses a cheater that had too little work. Here that is no evidence."""
    yield from (found for found in detection.detection(record) if not found.held or record["cheaters"].keys() <= first_seen(record).keys())


def delayed_not_dropped(record):
    """A verdict was earned in the outage if the cheater's other bad sessions before it are too few to convict it, or if the outage alone had 93."""
    timeline, seen = Timeline(record), first_seen(record)
    dark = [timeline.dark(gateway) for gateway in timeline.gateways]

    def has_earned(name, hops):
        in_the_dark = [all(within(stretches, at_s, at_s) for stretches in dark) for at_s, beyond in hops if beyond and at_s < seen.get(name, math.inf)]
        others = in_the_dark.count(False)
        needed = detection.HITS_TO_CONVICT if others == 0 else HITS_ENOUGH if others < detection.HITS_TO_CONVICT else detection.ENOUGH_BAD_HOPS
        return sum(in_the_dark) >= needed

    if earned := {name for name, cheater in record["cheaters"].items() if has_earned(name, cheater["hops"])}:
        yield Finding("4 verdicts earned in an outage come", f"{len(earned - seen.keys())} of {len(earned)} dropped", earned <= seen.keys())


def lost_disks_catch_up(record):
    """Each before the next is lost, or the promise no longer binds."""
    losses = sorted((f for f in record["faults"] if f["do"] in ("wipe", "rollback") and f["targets"][0].startswith("verifier")), key=lambda f: f["began"])
    verdicts = max((read["verdicts"] or [] for read in record["reads"]), key=len)
    files = zip(verdicts, record["evidence"])
    long = [first_seen(record)[it["volunteer"]] for it, file in files if it["kind"] == "flagged" and file["bytes"] > LONG_EVIDENCE_BYTES]
    if losses and long and long[0] < losses[0]["began"]:
        waits = []
        for loss, limit in zip(losses, [later["began"] for later in losses[1:]] + [record["closing"]]):
            back = [r["done"] for r in record["reads"] if r["reader"] in loss["targets"] and r["verdicts"] and loss["undone"] < r["sent"] and r["done"] < limit]
            waits += [min(back) - loss["undone"]] if back else []
        sizes = ", ".join(f"{file['bytes'] / 1e6:.1f}" for file in record["evidence"])
        yield Finding("3 empty and old disks catch up", f"{len(waits)} of {len(losses)}, in at most {max(waits, default=0):.1f} s; evidence of {sizes} MB", len(waits) == len(losses))


def evidence_is_private(record):
    if codes := [code for file in record["evidence"] for code in file["strangers"]]:
        refused = sum(code in (401, 403) for code in codes)
        yield Finding("+ evidence needs an operator's token", f"{refused} of {len(codes)} refused", refused == len(codes))


def on_whole_requests(check):
    """A user who hung up got no mark, and no failure."""

    def narrowed(record):
        return check(record | dict(requests=[request for request in record["requests"] if request["end"] != "cancelled"]))

    narrowed.__name__ = check.__name__
    return narrowed


def honest_keep_their_share(record):
    late = [a for a in answers(record) if a["sent"] > record["ended"] - (record["ended"] - record["started"]) / 3]
    work, due = Counter(name for a in late for name in a["route"]), len(late) * record["stages"] / len(record["classes"])
    if due >= blame.LEAST_DUE:
        least, name = min((work[name] / due, name) for name in record["classes"] if name not in record["cheaters"])
        yield Finding("1 the honest keep their share of work", f"least {least:.2f} of its due ({name})", least >= blame.LEAST_SHARE)


CHECKS = [
    blame.no_false_blame,
    honest_keep_their_share,
    blame.seldom_in_quarantine,
    on_whole_requests(all_cheaters_in_time),
    ledger.saved_verdicts,
    ledger.streams_agree,
    lost_disks_catch_up,
    outages.marked_in_time,
    outages.never_guessed,
    on_whole_requests(outages.inference_goes_on),
    delayed_not_dropped,
    outages.audited_again,
    ledger.every_reader_recovers,
    tokens,
    replaced,
    endings,
    every_answer_has_a_receipt,
    receipts_move_as_allowed,
    tainted_after_verdict,
    taints_outlive_a_disk,
    wrong_answers_end_tainted,
    tainted_for_cause,
    tainted_are_listed,
    full_checks_decide,
    detection.no_work_after_verdict,
    streams_leave_the_flagged,
    ledger.evidence_stands_alone,
    evidence_is_private,
    right_answers.no_crashes,
]


def judge(record, checks):
    """Each check's findings."""
    return {check: list(check(record)) or [Finding(check.__name__.replace("_", " "), "the run did not test it", None)] for check in checks}
