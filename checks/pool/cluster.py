"""A running pool, as `cluster.json` describes it. Processes are signalled by handle, never by name."""

import contextlib
import json
import os
import select
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

START_TIMEOUT_S = 120


def get(url):
    """The JSON at a URL, or None if it gives none."""
    try:
        with urllib.request.urlopen(url, timeout=1) as response:
            return json.load(response)
    except OSError:
        return None


def wait_for(what, is_ready):
    deadline = time.monotonic() + START_TIMEOUT_S
    while not is_ready():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.1)


class Cluster:
    def __init__(self, folder):
        self.folder = Path(folder)
        described = json.loads((self.folder / "cluster.json").read_text())
        self.model, self.pool, self.token = (described[key] for key in ("model", "pool", "token"))
        self.nodes = {node["name"]: node for node in described["processes"]}
        self.handles = {name: os.pidfd_open(node["pid"]) for name, node in self.nodes.items() if is_running(node)}
        # Set where each node has a network namespace of its own.
        self.network = None

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def url(self, name):
        return self.nodes[name]["url"]

    def log(self, name, suffix):
        return self.folder / "logs" / f"{name.replace(':', '-')}.{suffix}"

    def start(self, name):
        node = self.nodes[name]
        entry = self.network.entry(node["host"]) if self.network else []
        with self.log(name, "log").open("a") as log:
            process = subprocess.Popen(entry + node["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        node["pid"], self.handles[name] = process.pid, os.pidfd_open(process.pid)

    def signal(self, name, number):
        try:
            signal.pidfd_send_signal(self.handles[name], number)
        except ProcessLookupError:
            pass

    def pin(self, name, cores):
        if not self.has_ended(name):
            for thread in Path(f"/proc/{self.nodes[name]['pid']}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

    def has_ended(self, name, within_s=0):
        # With a thousand requests waiting, a handle's number is too high for `select.select`.
        watch = select.poll()
        watch.register(self.handles[name], select.POLLIN)
        return bool(watch.poll(within_s * 1000))

    def kill(self, names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self.has_ended(name, within_s=10)

    def leader(self):
        """The verifier that leads in the highest term, or the first if none does."""
        states = {name: get(self.url(name) + "/v1/replica") or {} for name in self.named("verifier")}
        return max(states, key=lambda name: (states[name].get("phase") == "leading", states[name].get("term") or 0))


def is_running(node):
    return "pid" in node and Path(f"/proc/{node['pid']}").exists()
