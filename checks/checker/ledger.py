"""Promise 3, and the promise that evidence stands alone."""

import json
from bisect import bisect_left
from itertools import accumulate

from checker.finding import Finding, first_seen, when


def longest_read(record):
    return max((read["verdicts"] or [] for read in record["reads"]), key=len, default=[])


def saved_verdicts(record):
    reads = sorted((read for read in record["reads"] if read["verdicts"] is not None), key=lambda read: read["done"])
    whole = longest_read(record)
    if not whole:
        return
    ends = [read["done"] for read in reads]
    most_shown = [0, *accumulate((len(read["verdicts"]) for read in reads), max)]
    stale = [read["sent"] for read in reads if len(read["verdicts"]) < most_shown[bisect_left(ends, read["sent"])]]
    forked = [read["sent"] for read in reads if read["verdicts"] != whole[: len(read["verdicts"])]]
    is_numbered = [verdict["index"] for verdict in whole] == list(range(1, len(whole) + 1))
    figure = f"{len(stale)} stale, {len(forked)} forked in {len(reads)} reads of {len(whole)} verdicts"
    yield Finding("3 saved verdicts stay, in one order", figure + when(record, stale + forked), is_numbered and not stale + forked)


def link(hash_before, verdict, evidence_hash):
    """A verdict's hash, by the recipe in docs/ledger.md."""
    from blake3 import blake3

    said = json.dumps({key: verdict[key] for key in ("kind", "volunteer", "time_ms", "grounds", "formerly") if key in verdict}, separators=(",", ":"))
    parts = bytes.fromhex(hash_before) + verdict["index"].to_bytes(8, "little") + bytes.fromhex(evidence_hash) + said.encode()
    return blake3(parts, derive_key_context="hearthmesh verdict chain v1").hexdigest()


def chain_binds_evidence(record):
    if whole := longest_read(record):
        before = ["00" * 32] + [verdict["hash"] for verdict in whole]
        good = sum(link(*each, file["hash"]) == each[1]["hash"] for *each, file in zip(before, whole, record["evidence"]))
        yield Finding("3 the chain binds verdicts and evidence", f"{good} of {len(whole)} hashes recomputed", good == len(whole))


def streams_agree(record):
    if whole := longest_read(record):
        off = [gateway for gateway, stream in record["streams"].items() if stream[: len(whole)] != whole]
        yield Finding("3 streams give the same verdicts", f"{len(off)} of {len(record['streams'])} differ {' '.join(off)}", not off)


def flagged_stay_out(record):
    if tried := first_seen(record).keys() & record["rekeyed"]:
        yield Finding("+ the flagged get no new name", f"{len(record['newcomers'])} newcomers; {len(tried)} tried", not record["newcomers"])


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
