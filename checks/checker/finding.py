"""What a check gives, a row of the final table, and the views of a record that several checks share."""

from typing import NamedTuple


class Finding(NamedTuple):
    promise: str
    seen: str
    held: bool


def answers(record):
    return [request for request in record["requests"] if request["status"] == 200]


def first_seen(record):
    """When some reader first had each flagged volunteer's verdict in hand."""
    seen = {}
    for read in sorted(record["reads"], key=lambda read: read["done"]):
        for verdict in read["verdicts"] or []:
            if verdict["kind"] == "flagged":
                seen.setdefault(verdict["volunteer"], read["done"])
    return seen


def harmed(record):
    """Every node that some fault was aimed at."""
    return {name for fault in record["faults"] for name in fault["targets"] + fault["apart_from"]}


def when(record, moments):
    """Where to look in the logs."""
    return f" (from {min(moments) - record['started']:.1f} s to {max(moments) - record['started']:.1f} s)" if moments else ""
