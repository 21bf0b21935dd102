"""What the tests of the outside of the program share."""

import ctypes
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import numpy as np

ROOT = Path(__file__).resolve().parent.parent
BINARY = (ROOT / os.environ.get("CARGO_TARGET_DIR", "target")) / "release" / "hearthmesh"
LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_PDEATHSIG = 1
JSON_LENGTH = "Inference-Header-Content-Length"
WIDTH = 256


def hearthmesh(*args, cwd=None, expect=0):
    """Runs a command to its end, and checks its exit code."""
    done = subprocess.run(
        [BINARY, *map(str, args)], cwd=cwd, capture_output=True, text=True, timeout=120
    )
    assert done.returncode == expect, done.stdout + done.stderr
    return done


def eventually(look, what, within_s=30):
    """The first value of `look` that is true."""
    deadline = time.monotonic() + within_s
    while not (value := look()):
        assert time.monotonic() < deadline, f"not within {within_s} s: {what}"
        time.sleep(0.1)
    return value


class Process:
    """Runs in `folder` and logs there. It dies with the thread that started it."""

    def __init__(self, folder, *command):
        folder.mkdir(exist_ok=True)
        self.folder, self.command, self.log = folder, [str(part) for part in command], folder / "log"
        self.start()

    def start(self):
        with open(self.log, "w") as log:
            self.child = subprocess.Popen(
                self.command, cwd=self.folder, stdout=log, stderr=log,
                preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
            )

    def says(self, pattern, within_s=60):
        """Waits until it prints `pattern`, and gives the last group."""

        def look():
            ended = self.child.poll() is not None
            found = re.search(pattern, self.log.read_text())
            assert found or not ended, self.log.read_text()
            return found

        found = eventually(look, f"{self.log} says {pattern}", within_s)
        return found[found.lastindex or 0]

    def stop(self, how=signal.SIGKILL):
        self.child.send_signal(how)
        return self.child.wait(timeout=60)


def normal(rows):
    return np.random.default_rng().standard_normal((rows, WIDTH), "f4")
