"""Checks every promise from the outside, and exits with 1 if one fails. docs/outside-check.md says how.

It plays half an hour of traffic, three scenarios at a time, and all its traffic stays in network namespaces that it makes.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker.stand_in import judge
from checker.finding import Finding

HERE = Path(__file__).resolve().parent
RUNS_AT_ONCE = 3
WORDS = {True: "held     ", False: "FAILED   ", None: "undecided"}
# When the first process of a namespace ends, the kernel ends the rest: a run leaves nothing behind.
ISOLATED = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]


def judge_folder(folder):
    if not (folder / "record.json").exists():
        return f"{folder.name}: no record", [Finding("the run ends", f"see {folder}/logs", False)]
    record = json.loads((folder / "record.json").read_text())
    heading = (
        f"{folder.name}: {len(record['requests'])} requests, {len(record['faults'])} faults; "
        f"machine's load {record['machine_load']:.0f}, clients at most {record['client_lag_s']:.2f} s late"
    )
    return heading, judge(record)


def run(binary, scenario, folder):
    print(f"running {scenario.stem}", file=sys.stderr)
    command = [*ISOLATED, sys.executable, HERE / "one_run.py", binary, scenario, folder]
    subprocess.run(command, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"})
    shutil.rmtree(folder / "data", ignore_errors=True)
    for sights in folder.glob("logs/*.sights"):
        sights.unlink()
    return judge_folder(folder)


def show(results):
    """Prints the table, and gives the exit code."""
    for heading, findings in results:
        print("\n" + heading)
        for finding in findings:
            print(f"  {WORDS[finding.held]}  {finding.promise:45} {finding.seen.strip()}")
    outcomes = [finding.held for _, findings in results for finding in findings]
    print(f"\n{outcomes.count(True)} held, {outcomes.count(False)} failed")
    return 1 if False in outcomes else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, default=sorted(HERE.glob("scenarios/*.toml")))
    parser.add_argument("--binary", type=Path, default=HERE.parent / "target/release/hearthmesh")
    parser.add_argument("--dir", type=Path, help="where logs and records are kept [default: a new temporary folder]")
    parser.add_argument("--again", action="store_true", help="run nothing, and judge the records in --dir")
    args = parser.parse_args()
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="hearthmesh-checks-"))).resolve()
    longest_first = sorted(args.scenarios, key=lambda path: -tomllib.loads(path.read_text())["duration_s"])
    if args.again:
        return show([judge_folder(folder / path.stem) for path in longest_first])
    if any((folder / path.stem).exists() for path in longest_first):
        parser.error(f"{folder} holds an earlier run; name a new --dir")
    folder.mkdir(parents=True, exist_ok=True)
    # Nodes are restarted from this copy, so a build in the meantime changes nothing.
    binary = shutil.copy(args.binary, folder / "hearthmesh")
    with ThreadPoolExecutor(RUNS_AT_ONCE) as lanes:
        results = list(lanes.map(lambda path: run(binary, path.resolve(), folder / path.stem), longest_first))
    Path(binary).unlink()
    print(f"Logs and records are in {folder}")
    return show(results)


if __name__ == "__main__":
    sys.exit(main())
