"""Records pools under load while nodes cheat and fail, and holds each record to the promises. docs/outside-check.md says how.

It exits with 1 if a promise is broken, and otherwise with 3 if a check lacks evidence. All its traffic stays in network
namespaces that it makes.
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

import conftest  # noqa: F401
from checker import judge, planted, suite_for
from checker.finding import Finding
from common import BINARY, LAB, PROGRAMS

HERE = Path(__file__).resolve().parent
WORDS = {True: "held", False: "BROKEN", None: "NO EVIDENCE"}
# When the first process of a namespace ends, the kernel ends the rest: a run leaves nothing behind.
ISOLATED = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]


def run(programs, scenario, folder):
    print(f"running {scenario.stem}", file=sys.stderr)
    folder.mkdir()
    subprocess.run([*ISOLATED, sys.executable, "-m", "recorder", scenario, folder], cwd=HERE, env=os.environ | {"HEARTHMESH_PROGRAMS": programs})
    for disks in ("data", "pool/data", "calm/pool/data"):
        shutil.rmtree(folder / disks, ignore_errors=True)
    for sights in folder.glob("pool/logs/*.sights"):
        sights.unlink()


def judge_folder(folder):
    """A heading, the findings, and the checks that this scenario leaves to others."""
    if not (folder / "record.json").exists():
        return f"{folder.name}: no record", [Finding("the run ends", f"see {folder}/pool/logs", False)], []
    record = json.loads((folder / "record.json").read_text())
    heading = (
        f"{folder.name}: {len(record['requests'])} requests, {len(record['faults'])} faults; "
        f"machine's load {record['machine_load']:.0f}, clients at most {record['client_lag_s']:.2f} s late"
    )
    by_check = judge(record)
    findings = sorted(sum(by_check.values(), []), key=lambda finding: (not finding.promise[0].isdigit(), finding.promise[0]))
    if faults := suite_for(record).planted:
        missed = planted.missed_faults(record, by_check, faults)
        figure = "; ".join([f"{len(faults) - len(missed)} of {len(faults)}", *(f"missed {name}" for name in missed)])
        findings.append(Finding("the checker finds planted faults", figure, None if missed else True))
    return heading, findings, [check.__name__.replace("_", " ") for check, found in by_check.items() if not found]


def show(results):
    """Prints the table, and gives the exit code."""
    outcomes = []
    for heading, findings, untested in results:
        print("\n" + heading)
        for finding in findings:
            print(f"  {WORDS[finding.held]:11}  {finding.promise:45} {finding.seen.strip()}")
            outcomes.append(finding.held)
        if untested:
            print("  Not put to the test here:", "; ".join(untested))
    print("\n" + ", ".join(f"{outcomes.count(outcome)} {word.lower()}" for outcome, word in WORDS.items()))
    return 1 if False in outcomes else 3 if None in outcomes else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, default=sorted(HERE.glob("scenarios/*.toml")), help="[default: tests/scenarios/*.toml]")
    parser.add_argument("--programs", type=Path, default=PROGRAMS, help="the folder of hearthmesh and hearthmesh-lab [default: the release build's]")
    parser.add_argument("--dir", type=Path, help="where logs and records are kept [default: a new temporary folder]")
    parser.add_argument("--jobs", type=int, default=3, help="how many scenarios run at once [default: 3]")
    # Saves running the pool; not measured. Off, since it needs earlier records. Turn it on after changing a check. See
    # journal/independent-check.md.
    parser.add_argument("--again", action="store_true", help="run nothing, and judge the records in --dir")
    args = parser.parse_args()
    folder = (args.dir or Path(tempfile.mkdtemp(prefix="hearthmesh-checks-"))).resolve()
    longest_first = sorted(args.scenarios, key=lambda path: -tomllib.loads(path.read_text())["duration_s"])
    if not args.again:
        if any((folder / path.stem).exists() for path in longest_first):
            parser.error(f"{folder} holds an earlier run; name a new --dir")
        folder.mkdir(parents=True, exist_ok=True)
        print(f"Logs and records go to {folder}", flush=True)
        # Nodes are restarted from these copies, so a build in the meantime changes nothing.
        with tempfile.TemporaryDirectory(dir=folder) as copies, ThreadPoolExecutor(args.jobs) as jobs:
            for program in (BINARY, LAB):
                shutil.copy(args.programs / program.name, copies)
            list(jobs.map(lambda path: run(copies, path.resolve(), folder / path.stem), longest_first))
    return show(judge_folder(folder / path.stem) for path in longest_first)


if __name__ == "__main__":
    sys.exit(main())
