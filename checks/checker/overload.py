"""Past its capacity a pool may refuse requests, with 429 or 503. It must go on answering, and keep every other promise."""

from itertools import pairwise

from checker.finding import Finding, answers
from checker.timeline import GRACE_S, within

REFUSALS = (429, 503)
LONGEST_SILENCE_S = 5


def overloads(record):
    return [fault for fault in record["faults"] if fault["do"] == "crowd"]


def without_fair_refusals(record, requests):
    stretches = [(fault["began"], fault["undone"] + GRACE_S) for fault in overloads(record)]
    return [r for r in requests if not (r["status"] in REFUSALS and within(stretches, r["sent"], r["sent"]))]


def no_collapse(record):
    """An overload in which nothing was refused was none, and gives no finding."""
    for fault in overloads(record):
        start, end = fault["applied"], fault["undoing"]
        sent = [request for request in record["requests"] if start <= request["sent"] < end]
        if refused := sum(request["status"] in REFUSALS for request in sent):
            moments = sorted(answer["done"] for answer in answers(record) if start <= answer["done"] < end)
            silence_s = max(later - earlier for earlier, later in pairwise([start, *moments, end]))
            figure = f"{refused} of {len(sent)} refused from {start - record['started']:.0f} s; at most {silence_s:.1f} s between answers"
            yield Finding("+ an overloaded pool goes on answering", figure, silence_s <= LONGEST_SILENCE_S)
