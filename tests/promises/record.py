"""Records what clients send and get while nodes cheat and fail, and holds that record to each promise that a client can see.

    record.py [--seed N] [--duration S] [--model tiny|smol|stand-in] [--faults DECKS] [--rate R] [--keep FOLDER]    one run, of S + 80 s
    record.py --again FOLDER [--plant] [--show N]                                                                  judges a kept record

Every node is a process of its own: 2 gateways, 2 auditors, 5 verifiers and 24 volunteers, of which 8 begin to cheat at different times.
They are killed, paused, cut off, and restarted with the same, an old or an empty disk, often several at once. The right answer to
each request comes from a second, quiet pool. An `exact` answer must equal it in every token and log-probability; a coarse one must be
within 1 nat of the reference along its own tokens. Ids such as R4 are those of README.md, beside this file.
The stand-in's coarse answers are held to a reference in NumPy, within the noise of their route's classes.
`--faults` names the decks to draw from, with commas between; the first five by default:
    nodes    kills, pauses, cuts, and old and empty disks
    disks    hung, full and damaged disks, a restore, and a gateway that has lost its state and finds nobody
    links    slow links, and dates that step
    keys     a node's key is replaced while another node fails
    floods   one user, or clients with no token
    machines a node's whole machine goes back or is lost, pins and all, and a gateway's key is replaced with it
    partial  the first auditor or gateway loses only some of its links, the auditor for longer than a silent volunteer is waited for
    power    half of the volunteers lose power and their hops, or are only away
    overloads the gateways, the volunteers or the other nodes share one core with busy loops
    rushes   the users send 15 times as many requests
    drains   a gateway, an auditor or the leader gets SIGTERM, and is started again once it has ended
    turns    the same, but far enough apart for each to be judged alone
    cells    with `--more cells`: a whole cell, or all of one role in it, is lost, or it is cut off from the other
    regions  a third of each stage falls silent at once, with or without the leader
    stalls   the threads of one auditor, or of all in a cell, hang while it goes on answering
    roll     each trusted node and some volunteers are restarted in turn, as in scripts/roll-upgrade
`--more` adds to that, with commas between; nothing by default:
    errands  comparisons, a token's rate, the quota of checks, readiness, open cases, forged tokens, and at the end disputes, a new issuer and three lost disks
    customers with errands: streams of taints, signed receipts, tokens that expire or have a budget, and Responses and Messages
    agents   with a language model: checked calls, stored responses, recent lists, schemas with no coercion, pasted marks and guesses at a message
    wary     with a language model: `hearthmesh:checked` and `token --check`, many receipts at once, proofs of exchanges, and tokenizing
    private  with the tiny model: a sixth of the prompts and some later turns hold a secret, and name `hearthmesh:private`; the first stage is tapped
    far      the nodes are in two regions, 10 ms apart; not with cells
    pairs    half of the volunteers' machines serve two stages, and fail whole; a machine's stages both cheat, or neither
    guests   stock volunteers that join, leave, crash, are revoked, keep hours, are invited back, or have no right to join
    oddities stock volunteers behind a link that breaks or lies, with a cap on their upload, or with a backend that gives no finite result
    mishaps  weights that are damaged in memory, a second Ctrl-C, daily backups, and requests that cannot be honoured
    hostile  one hostile volunteer after another, with the tricks of `hearthmesh-lab hostile-volunteer`
    guesses  the second gateway sends guesses on every route
    drafts   with guesses: the pool has its own model as its draft model
    canaries the first gateway displaces a fifth of its answers
    exact    every volunteer is in class `exact`
    strict   with exact: the pool takes no other class, like a new one
    cells    two cells, each with 2 gateways, 2 auditors and 16 volunteers; not with guests or parts
    prefixes most prompts begin with a prefix that the operator or their token declares, and one cheater spoils it
    roaming  each later turn goes to either gateway
    threads  the second gateway has three threads for requests
    parts    each auditor holds half of the stages
    rivals   requests ask for the five likeliest tokens at each place
    rekeying cheaters that are flagged apply again under a new key
    backends on the stand-in: stock volunteers whose backends cheat in odd ways or stall, and a user who sends extreme rows
    spies    on the stand-in: volunteers of the first stage try to tell canaries, which takes about 6,000 of those
`--cheaters hiding` has withholding and splitting pairs, and some that sway words, hang up or frame. With `--cheaters none` all are honest.
With `--rarer 20` cheaters alter a twentieth as much, so that taints stand for longer with no verdict behind them.
With `--duration 0` the run lasts until each fault of those decks has come once.
With `--pace 4` there are four times as many faults, each a quarter as long.
`--plant` proves the checker: it puts one error for each check into the record, and each must be found.
It exits with 0 if all held, 1 if a promise broke, and 2 if it proved nothing. HEARTHMESH_PROGRAMS names the programs' folder, if not target/release.
It needs root, cc, nft and ss. All traffic stays in a network namespace that it makes. It takes about four cores.
Start it under `setsid` if its shell may end first: that would hang up on the nodes that are paused.
"""
import argparse, gzip, json
from collections import Counter
from pathlib import Path

from further_checks import judge
from plants import prove
from recorder import record
from rig import STAGES, broken, held, isolate, unproved


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    # Off by default: `--more` and the decks `machines` and `partial`, since they add load, and faults that show known
    # issues. Turn them on for a full record: `machines` showed bugs 560 and 563, and `partial` bug 821. `--keep` takes
    # disk; turn it on to judge a run `--again`, whose saving was not measured. See journal/promise-record.md.
    for name, kind, default in [("seed", int, 1), ("duration", int, 90), ("model", str, "tiny"), ("faults", str, "nodes,disks,links,keys,floods"), ("rate", float, None), ("rarer", float, 1), ("pace", float, 1), ("cheaters", str, "mixed"), ("more", str, ""), ("keep", Path, None), ("again", Path, None), ("show", int, 3)]:
        parser.add_argument("--" + name, type=kind, default=default)
    # Shows that each check can fail; it once showed a check of H3 that missed its error. Off, since it judges the
    # checks and not the pool. Turn it on after adding or changing a check. See journal/promise-record.md.
    parser.add_argument("--plant", action="store_true")
    args = parser.parse_args()
    if args.again:
        made = json.load(gzip.open(args.again / "record.json.gz"))
    else:
        isolate()
        made = record(args.seed, args.duration, args.model, args.rate or {"tiny": 20, "stand-in": 60}.get(args.model, 3), args.faults.split(","), args.keep, args.rarer, args.pace, args.cheaters, args.more.split(","))
        made["options"] = " ".join(f"--{name} {value}" for name, value in vars(args).items() if name != "keep" and value != parser.get_default(name) or name == "seed")
        if args.keep:
            (args.keep / "record.json.gz").write_bytes(gzip.compress(json.dumps(made).encode(), 3))
    history, results = judge(made)
    if args.plant:
        return prove(made, history, results)
    h = history
    print(f"seed {h.seed}, {h.model}: {len(h.requests)} requests {dict(Counter(it['end'] for it in h.requests))}, {sum(bool(it['wrong']) for it in h.requests)} wrong, "
          f"{sum(len(it['route']) > STAGES * h.catalogue[it['entry']]['body']['n'] for it in h.answers)} moved to other volunteers; {len(h.faults)} faults; "
          f"{len(h.flagged)} flagged and {len(h.stopped)} stopped of {len(h.cheaters)} cheaters; cores {h.idle_share:.0%} idle, "
          f"clients at most {max((b - a - .1 for a, b in h.lag), default=.15):.2f} s late, and the machine {max((b - a - .1 for a, b in h.stalls), default=.15):.2f} s")
    for name, (promise, count, wrong) in results.items():
        print(f"{'BROKEN' if wrong else 'held' if count else 'untested':9}{promise:13}{len(wrong):>5} of {count:<7}{name.replace('_', ' ')}")
        for words in wrong[::max(1, len(wrong) // args.show)][:args.show] if args.show else []:
            print(" " * 12 + words[:450])
    if made.get("free_bytes", 1 << 62) < 100 << 20:
        unproved("the machine's own disk ran full, which is a fault that the record does not hold")
    if failed := [name for name, (_, _, wrong) in results.items() if wrong]:
        broken(", ".join(failed))
    if len(h.finished) < len(h.requests) / 4:
        unproved("under a quarter of the requests were answered")
    if not any(it["code"] == 401 for it in h.probes):
        unproved("no revoked token was seen to be refused")
    held(f"{sum(count > 0 for _, count, _ in results.values())} checks")


if __name__ == "__main__":
    main()
