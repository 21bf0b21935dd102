"""Proves the checker at every run: each fault is planted in a copy of the real record, and must break the promise that it names."""

import multiprocessing
import sys

from checker.finding import answers, first_seen
from checker.timeline import Timeline, within
from streams.promises import histories, is_right, served, survivors


def honest_answer(record):
    return next(a for a in answers(record) if record["cheaters"].keys().isdisjoint(a["route"]) and len(set(a["tokens"][:4])) == 4)


def looks_at(record, request):
    return [look for look in record["looks"] if look["receipt"] == request["ids"][0] and look["code"] == 200]


def say_later(record, request, **changes):
    record["looks"].append(looks_at(record, request)[-1] | dict(sent=record["closing"] + 100, done=record["closing"] + 101) | changes)


def late_tainted(record):
    """An answer through a flagged volunteer, from the gateway that kept its disk."""
    flagged = first_seen(record).keys()
    return next(a for a in answers(record) if a["gateway"] == "gateway:1" and flagged & set(a["route"]) and a["ids"][0] in record["tainted"])


def in_outage(record, requests, node):
    dark = {name: Timeline(record).dark(name) for name in record["trusted"]}
    return next(r for r in requests if within(dark[r[node]], r["sent"], r["done"], 3))


def splice(request, start, end, copies):
    for key in ("tokens", "logprobs"):
        request[key][start:end] = request[key][start:end] * copies


def last_read(record):
    return max(record["reads"], key=lambda read: read["sent"])


def flag_the_honest(record):
    last_read(record)["verdicts"].append(dict(index=99, kind="flagged", volunteer=honest_answer(record)["route"][0]))


def drop_verdicts(record):
    for read in record["reads"]:
        read["verdicts"] = read["verdicts"] and []


def never_catch_up(record):
    loss = next(fault for fault in record["faults"] if fault["do"] == "rollback")
    record["reads"] = [read for read in record["reads"] if read["reader"] not in loss["targets"] or read["sent"] < loss["began"]]


def flag_late(record):
    hops = next(iter(record["cheaters"].values()))["hops"]
    hops[:0] = [(record["started"] - 1, True)] * 2001


def lost_with_a_disk(record):
    wiped = next(fault for fault in record["faults"] if fault["do"] == "wipe" and fault["targets"] == ["gateway:0"])
    return next(a for a in answers(record) if a["gateway"] == "gateway:0" and a["done"] < wiped["began"] and a["route"][0] in first_seen(record))


def wrong_answer(record):
    return next(r for r, said, _ in histories(record) if said and r["gateway"] == "gateway:1" and not is_right(record, r))


PLANTED = [
    ("a token lost", "+ honest routes", lambda r: splice(honest_answer(r), 1, 2, 0)),
    ("a token changed", "+ honest routes", lambda r: honest_answer(r)["tokens"].__setitem__(1, -1)),
    ("text lost", "+ honest routes", lambda r: honest_answer(r).update(text="")),
    ("a token repeated at a replacement", "+ a stream outlives", lambda r: splice(survivors(r)[0], 0, 1, 2)),
    ("a stream that just stops", "+ one answer", lambda r: served(r)[0].update(end="cut")),
    ("one request in 500 refused", "+ at most 0.1%", lambda r: [each.update(end="error") for each in served(r)[::500]]),
    ("no receipt in the last chunk", "+ every answer has", lambda r: honest_answer(r).pop("receipt")),
    ("a taint that is lifted", "+ receipts move", lambda r: say_later(r, late_tainted(r), status="audited")),
    ("a receipt that expires early", "+ receipts move", lambda r: say_later(r, honest_answer(r), status="expired")),
    ("a replacement forgotten", "+ receipts move", lambda r: say_later(r, survivors(r)[0], route=[], route_complete=True)),
    ("no taint after a verdict", "+ tainted once", lambda r: say_later(r, late_tainted(r), status="unverified")),
    ("a taint lost with a disk", "+ taints outlive", lambda r: say_later(r, lost_with_a_disk(r), status="unverified")),
    ("a wrong answer left audited", "+ wrong answers", lambda r: say_later(r, wrong_answer(r), status="audited")),
    ("a tainted answer not listed", "+ past answers", lambda r: r["tainted"].remove(late_tainted(r)["ids"][0])),
    ("an honest volunteer flagged", "1 no honest", flag_the_honest),
    ("a verdict after 2,001 requests", "2 flagged", flag_late),
    ("a verdict that vanishes", "3 saved", lambda r: last_read(r)["verdicts"].pop()),
    ("verdicts reordered", "3 saved", lambda r: last_read(r)["verdicts"].reverse()),
    ("an old disk that never catches up", "3 empty and old", never_catch_up),
    ("evidence that differs", "+ evidence stands", lambda r: r["evidence"][0].update(is_same_everywhere=False)),
    ("evidence given to a user", "+ evidence needs", lambda r: r["evidence"][0]["strangers"].append(200)),
    ("audited without a majority", "4 unverified", lambda r: in_outage(r, answers(r), "gateway").update(integrity="audited")),
    ("a verdict from an outage dropped", "4 verdicts earned", drop_verdicts),
    ("a read without a majority", "4 no read", lambda r: in_outage(r, r["reads"], "reader").update(verdicts=[])),
]


def try_one(record, findings, promise, plant):
    """Exits with 0 if the fault gives a broken promise that the real record did not."""
    plant(record)
    checks = [check for check in findings if any(found.promise.startswith(promise) for found in findings[check])]
    news = [found for check in checks for found in check(record) if found not in findings[check]]
    sys.exit(not any(found.promise.startswith(promise) and not found.held for found in news))


def missed_faults(record, findings, planted):
    """How many were planted, and the names of those not caught. One that the record has no place for counts as missed."""
    # A fork is the cheapest copy.
    fork = multiprocessing.get_context("fork").Process
    trials = {name: fork(target=try_one, args=(record, findings, promise, plant)) for name, promise, plant in planted}
    for trial in trials.values():
        trial.start()
    for trial in trials.values():
        trial.join()
    return len(trials), [name for name, trial in trials.items() if trial.exitcode]
