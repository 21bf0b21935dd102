"""other_system.py COMMAND...    Volunteers that are built for another system give the same bits, and serve a pool.

COMMAND runs that program, such as `wine hearthmesh.exe`. The trusted nodes are this machine's.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from common import BINARY, Process, eventually
from pool import Pool
from test_exact import checked_answer

STAGES = 2


def output(program: list[str], *words: object, cwd: Path | None = None) -> str:
    return subprocess.check_output([*program, *map(str, words)], cwd=cwd, text=True, timeout=300)


def self_test(program: list[str], pool: Pool, stage: int) -> Any:
    return json.loads(output(program, "self-test", "--model", pool.files / "model", "--stage", stage, "--json"))


def join(program: list[str], pool: Pool, owner: str) -> list[Process]:
    """One machine for each stage."""
    machines = []
    for stage in range(STAGES):
        machines.append(pool.run(f"{owner}-{stage}", *program, "volunteer", "--join", pool.command("invite")))
        machines[-1].says("Joined as")
    return machines


def pause(program: list[str], machines: list[Process]) -> None:
    for machine in machines:
        output(program, "pause", cwd=machine.folder)
        machine.says("Paused")


def main(other: list[str], folder: Path) -> None:
    native = [str(BINARY)]
    with Pool.by_hand(folder, relay=True, options=["--model", "tiny", "--stages", STAGES]) as pool:
        for stage in range(1, STAGES + 1):
            theirs = self_test(other, pool, stage)
            assert theirs["sha256"] == self_test(native, pool, stage)["sha256"]
            print(f"stage {stage} has this machine's hash: {theirs}")

        machines = join(native, pool, "native")
        expected = checked_answer(pool)["choices"]
        pause(native, machines)

        machines = join(other, pool, "other")
        assert all(checked_answer(pool)["choices"] == expected for _ in range(10))
        standing = ("standing", "--json")
        eventually(
            lambda: all(json.loads(output(other, *standing, cwd=it.folder))["tokens"] for it in machines),
            "each has served",
        )
        print("its checked answers are those of this machine's volunteers")

        pause(other, machines)
        for machine in machines:
            output(other, "resume", cwd=machine.folder)
        assert checked_answer(pool)["choices"] == expected
        machines[0].stop()
        machines[0].start()
        assert checked_answer(pool)["choices"] == expected
        assert pool.blamed() == set()
        print("so they are after a pause and after a kill, and nobody is flagged")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        main(sys.argv[1:], Path(temporary))
