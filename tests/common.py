"""What the tests of the outside of the program share."""

import os
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BINARY = (ROOT / os.environ.get("CARGO_TARGET_DIR", "target")) / "release" / "hearthmesh"


def hearthmesh(*args, cwd=None, expect=0):
    """Runs a command to its end, and checks its exit code."""
    done = subprocess.run(
        [BINARY, *map(str, args)], cwd=cwd, capture_output=True, text=True, timeout=120
    )
    assert done.returncode == expect, done.stdout + done.stderr
    return done


def eventually(probe, what, within_s=30):
    """The first value of `probe` that is true."""
    deadline = time.monotonic() + within_s
    while not (value := probe()):
        assert time.monotonic() < deadline, f"not within {within_s} s: {what}"
        time.sleep(0.1)
    return value
