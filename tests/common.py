"""What the whole harness shares: the programs under test, processes, and the clock."""

import ctypes
import http.client
import json
import os
import random
import re
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import numpy as np

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = Path(os.environ.get("HEARTHMESH_PROGRAMS") or ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release")
BINARY = PROGRAMS / "hearthmesh"
LAB = BINARY.with_name("hearthmesh-lab")
LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_PDEATHSIG = 1
JSON_LENGTH = "Inference-Header-Content-Length"
WIDTH = 256
COMMAND_TIMEOUT_S = 120
# A coarse volunteer's self-test takes half a minute on busy cores.
FIRST_JOIN_TIMEOUT_S = 180
NO_PROXY = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def hearthmesh(*args, cwd=None, expect=0, program=BINARY):
    """Runs a command to its end, and checks its exit code."""
    done = subprocess.run(
        [program, *map(str, args)], cwd=cwd, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
    )
    assert done.returncode == expect, done.stdout + done.stderr
    return done


def lab(*args, **options):
    """The same, for a command of `hearthmesh-lab`."""
    return hearthmesh(*args, program=LAB, **options)


def eventually(look, what, within_s=30):
    """The first value of `look` that is true."""
    deadline = time.monotonic() + within_s
    while not (value := look()):
        assert time.monotonic() < deadline, f"not within {within_s} s: {what}"
        time.sleep(0.1)
    return value


def fetch(url, timeout_s=1):
    """The body at a URL, or None if it refuses or does not answer."""
    try:
        with NO_PROXY.open(url, timeout=timeout_s) as response:
            return response.read()
    except (OSError, http.client.HTTPException):
        return None


def get(url, timeout_s=1):
    """The JSON at a URL. It is empty if there is none."""
    return json.loads(fetch(url, timeout_s) or "{}")


class Process:
    """Runs in `folder`, and logs there unless told otherwise. If the main thread starts it, it dies with this program."""

    def __init__(self, folder, *command, log=None):
        folder.mkdir(exist_ok=True)
        self.folder, self.command, self.log = folder, [str(part) for part in command], log or folder / "log"
        self.start()

    def start(self):
        # The kernel sends this signal when the starting thread ends, which for any other thread is too soon.
        tie = lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        is_main = threading.current_thread() is threading.main_thread()
        with open(self.log, "ab") as log:
            self.log_start = log.tell()
            self.child = subprocess.Popen(
                self.command, cwd=self.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                preexec_fn=tie if is_main else None,
            )

    def says(self, pattern, within_s=None):
        """Waits until it prints `pattern`, since it last started, and gives the last group."""
        is_first_join = "Joined" in pattern and b"Joined" not in self.log.read_bytes()
        within_s = within_s or (FIRST_JOIN_TIMEOUT_S if is_first_join else 60)

        def look():
            ended = self.child.poll() is not None
            said = self.log.read_bytes()[self.log_start :].decode(errors="replace")
            found = re.search(pattern, said)
            assert found or not ended, said
            return found

        found = eventually(look, f"{self.log} says {pattern}", within_s)
        return found[found.lastindex or 0]

    def stop(self, how=signal.SIGKILL):
        self.child.send_signal(how)
        return self.child.wait(timeout=60)


def normal(rows):
    return np.random.default_rng(random.getrandbits(64)).standard_normal((rows, WIDTH), "f4")
