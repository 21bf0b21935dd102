"""table.py COMMIT FOLDER... [COMMIT FOLDER...]...    Writes what kept records of those commits' programs show into journal/promise-record.md. Oldest first.

In place of a folder there may be a file from named.py. A test that is in no such file keeps the result and the commit that the page has for it.
"""
import gzip, json, re, sys
from collections import defaultdict
from pathlib import Path

from further_checks import judge
from named import COMMANDS, NAMED

PAGE, MARK = Path(__file__).parents[2] / "journal/promise-record.md", "<!-- table.py writes what follows -->\n"
LIST = Path(__file__).with_name("README.md").read_text()


def main(*words):
    page, _, tables = PAGE.read_text().partition(MARK)
    runs, passed = [], {name: (commit, result == "passed") for name, result, commit in re.findall(r"`(\S+)` \| \**(passed|failed)\** \| (\w+) \|$", tables, re.M)}
    for word in words:
        if Path(word).is_dir():
            runs.append((commit, word))
        elif Path(word).is_file():
            passed |= {name: (commit, it) for name, it in json.loads(Path(word).read_text()).items()}
        else:
            commit = word
    lines = ["", "| run | commit | `python tests/promises/record.py` | requests | faults |", "| --- | --- | --- | --- | --- |"]
    tested, broke = defaultdict(set), defaultdict(lambda: defaultdict(set))
    for run, (commit, folder) in enumerate(runs, 1):
        history, results = judge(json.load(gzip.open(Path(folder, "record.json.gz"))))
        lines.append(f"| {run} | {commit} | `{history.options}` | {len(history.requests):,} | {len(history.faults)} |")
        for name, (promises, count, wrong) in results.items():
            for promise in promises.split() if count else []:
                tested[promise].add(run)
                if wrong:
                    broke[promise][name].add(run)

    def listed(numbers): return ", ".join(map(str, sorted(numbers)))
    lines += ["", "| promise | latest result | commit | tested in runs | broke in runs |", "| --- | --- | --- | --- | --- |"]
    for promise, words in re.findall(r"^- \*\*([A-Z]\d+)\*\*(.*)", LIST, re.M):
        commit = runs[max(tested[promise]) - 1][0] if tested[promise] else ""
        failed = "; ".join(f"`{name}` in {listed(numbers)}" for name, numbers in broke[promise].items())
        is_broken = any(runs[run - 1][0] == commit for numbers in broke[promise].values() for run in numbers)
        result = "**broken**" if is_broken else "held" if commit else "see below" if promise in NAMED | COMMANDS else "not tested"
        result += ", but for a known issue" if result == "held" and "Known issue" in words else ""
        lines.append(f"| {promise} | {result} | {commit} | {listed(tested[promise])} | {failed} |")
    lines += ["", "| promise | test or command | latest result | commit |", "| --- | --- | --- | --- |"]
    for promise in sorted(NAMED | COMMANDS, key=lambda it: LIST.index(f"- **{it}**")):
        for name in NAMED.get(promise, "").split():
            commit, is_passed = passed.get(name, ("", None))
            lines.append(f"| {promise} | `{name}` | {'not run' if is_passed is None else 'passed' if is_passed else '**failed**'} | {commit} |")
        lines += [f"| {promise} | `{COMMANDS[promise]}` | not run | |"] if promise in COMMANDS else []
    PAGE.write_text(page + MARK + "\n".join(lines) + "\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
