"""stall.py PID SECONDS    Holds every thread of a node but its first, and each new one, so that it answers and computes nothing.

The kernel lets them go when this process ends.
"""

import ctypes
import sys
import time
from pathlib import Path

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207


def main(pid: int, seconds: float) -> None:
    ptrace, seen, held = ctypes.CDLL(None).ptrace, {pid}, 0
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        newcomers = {int(it.name) for it in Path(f"/proc/{pid}/task").iterdir()} - seen
        seen |= newcomers
        for thread in newcomers:
            held += not any(ptrace(step, thread, None, None) for step in (PTRACE_SEIZE, PTRACE_INTERRUPT))
        time.sleep(0.005)
    sys.exit(0 if held else "no thread could be held")


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
