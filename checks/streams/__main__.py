"""Checks a language model's pool from the outside, in under five minutes. docs/outside-check.md says how.

    python checks/streams BINARY

It exits with 1 if a promise is broken or lacks evidence. It needs only Python itself, and all its traffic stays in a network
namespace that it makes.
"""

import argparse
import gc
import json
import resource
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[0] = str(HERE.parent)

from streams import planted, promises, wishes  # noqa: E402
from streams.recording import record  # noqa: E402

# When the first process of a namespace ends, the kernel ends the rest: a run leaves nothing behind.
ISOLATED = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
WORDS = {True: "held", False: "BROKEN", None: "NO EVIDENCE"}


def play(binary, scenario, folder):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # Nodes are restarted from this copy, so a build in the meantime changes nothing.
    made = record(shutil.copy(binary, folder / "hearthmesh"), tomllib.loads(scenario.read_text()), folder)
    (folder / "record.json").write_text(json.dumps(made))


def show(made):
    print(f"{len(made['requests'])} requests, {len(made['faults'])} faults; load {made['machine_load']:.0f}, clients at most {made['client_lag_s']:.2f} s late")
    has_wishes = any(request["wishes"] for request in made["requests"])
    checks, faults = (wishes.CHECKS, wishes.PLANTED) if has_wishes else (promises.CHECKS, planted.PLANTED)
    by_check = promises.judge(made, checks)
    findings = sum(by_check.values(), [])
    for finding in findings:
        print(f"  {WORDS[finding.held]:11}  {finding.promise:45} {finding.seen.strip()}")
    tried, missed = planted.missed_faults(made, by_check, faults)
    print(", ".join(f"{sum(finding.held is outcome for finding in findings)} {word.lower()}" for outcome, word in WORDS.items()))
    print(f"Of {tried} faults planted in copies of this record, the checker missed {len(missed)}", *missed, sep="\n  ")
    return 0 if all(finding.held for finding in findings) and not missed else 1


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path, nargs="?", default=HERE.parents[1] / "target/release/hearthmesh", help="the program that has `up`")
    parser.add_argument("--scenario", type=Path, default=HERE / "tiny.toml")
    parser.add_argument("--dir", type=Path, help="a new folder for the logs and the record [default: a temporary one]")
    parser.add_argument("--again", action="store_true", help="run nothing, and judge the record in --dir")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    # A collection would stop the clients' clock.
    gc.disable()
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="hearthmesh-streams-"), "run")).resolve()
    if args.inside:
        return play(args.binary, args.scenario, folder)
    if not args.again:
        folder.mkdir(parents=True)
        print(f"Logs and the record go to {folder}", flush=True)
        subprocess.run([*ISOLATED, sys.executable, HERE, args.binary, "--scenario", args.scenario, "--dir", folder, "--inside"], check=True)
        (folder / "hearthmesh").unlink()
        for disks in folder.glob("*/data"):
            shutil.rmtree(disks)
    return show(json.loads((folder / "record.json").read_text()))


sys.exit(main())
