"""Promise 3, and the promise that evidence stands alone."""

from bisect import bisect_left
from itertools import accumulate

from checker.finding import Finding, when


def saved_verdicts(record):
    reads = sorted((read for read in record["reads"] if read["verdicts"] is not None), key=lambda read: read["done"])
    whole = max((read["verdicts"] for read in reads), key=len, default=[])
    if not whole:
        return
    ends = [read["done"] for read in reads]
    most_shown = [0, *accumulate((len(read["verdicts"]) for read in reads), max)]
    stale = [read["sent"] for read in reads if len(read["verdicts"]) < most_shown[bisect_left(ends, read["sent"])]]
    forked = [read["sent"] for read in reads if read["verdicts"] != whole[: len(read["verdicts"])]]
    is_numbered = [verdict["index"] for verdict in whole] == list(range(1, len(whole) + 1))
    figure = f"{len(stale)} stale, {len(forked)} forked in {len(reads)} reads of {len(whole)} verdicts"
    yield Finding("3 saved verdicts stay, in one order", figure + when(record, stale + forked), is_numbered and not stale + forked)


def every_reader_recovers(record):
    last = {read["reader"]: read for read in sorted(record["reads"], key=lambda read: read["sent"])}
    refusing = sorted(reader for reader, read in last.items() if read["verdicts"] is None)
    yield Finding("4 every reader resumes unaided", f"{len(refusing)} of {len(last)} refuse at the end {' '.join(refusing)}", not refusing)


def evidence_stands_alone(record):
    files = record["evidence"]
    good = [file for file in files if file["is_same_everywhere"] and file["exit"] == 0 and file["exit_changed"] != 0]
    if files:
        figure = f"{len(good)} of {len(files)} pass, match on all readers, and fail with a bit changed"
        yield Finding("+ evidence stands alone", figure, good == files)
