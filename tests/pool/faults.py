"""Does what a scenario's `[[fault]]` tables say, and notes when.

A fault is surely in force from `applied` to `undoing`, and surely not before `began` or after `undone`.
"""

import contextlib
import fnmatch
import functools
import math
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import now

from pool import on_the_wire

# What a table says of its fault for the checker's sake: a stage may be left with nobody, the targets cannot show their
# tensors at all, or they are only slow to.
REMARKS = ("takes_a_stage", "withholds", "only_slows")
USER = "ada"


def sleep_until(moment):
    time.sleep(max(0, moment - now()))


class Faults:
    def __init__(self, pool, tables, started):
        self.pool, self.started = pool, started
        self.network_lock = threading.Lock()
        self.threads = ThreadPoolExecutor(max(1, len(tables)))
        self.running = [self.threads.submit(self.cause, table) for table in tables]

    def notes(self):
        """Waits for the last fault to be undone."""
        return [fault.result() for fault in self.running]

    def cause(self, table):
        due = self.started + table["at_s"]
        if table["do"] == "rollback":
            sleep_until(due - table.get("age_s", 30))
            self.copy_disk(table["target"])
        sleep_until(due)
        leader = self.pool.leader() if "leader" in str(table) or "follower" in str(table) else None
        targets = self.resolve(table["target"], leader)
        apart_from = [name for name in self.resolve(table.get("from", []), leader) if name not in targets]
        note = dict(do=table["do"], targets=targets, apart_from=apart_from, began=now()) | {key: table.get(key) for key in REMARKS}
        with getattr(self, table["do"].replace("-", "_"))(table, targets, apart_from) as more:
            note |= more if isinstance(more, dict) else {}
            note["applied"] = now()
            time.sleep(table["for_s"])
            note["undoing"] = now()
        return note | dict(undone=now())

    def resolve(self, wanted, leader):
        """Names as crates/lab/docs/scenarios.md has them, and also `follower:N`, patterns and lists."""
        if isinstance(wanted, list):
            return [name for each in wanted for name in self.resolve(each, leader)]
        role, _, which = wanted.partition(":")
        followers = [name for name in self.pool.named("verifier") if name != leader]
        if role == "leader":
            return [leader]
        if role == "follower":
            return [followers[int(which)]]
        if which == "majority":
            return followers[:3]
        if which == "all":
            return self.pool.named(role.removesuffix("s"))
        if which.endswith("%"):
            return self.pool.named("volunteer")[:: -math.ceil(100 / float(which[:-1]))]
        return fnmatch.filter(self.pool.nodes, wanted)

    def disk(self, name):
        return Path(self.pool.nodes[name]["data_dir"])

    def copy_disk(self, name):
        with self.pause(None, [name], None):
            # A signal takes a moment to stop every thread.
            time.sleep(0.02)
            shutil.copytree(self.disk(name), f"{self.disk(name)}.old", ignore=shutil.ignore_patterns("ram"))
            for path in on_the_wire.hops_in_memory(self.disk(name)):
                shutil.copy(path, f"{self.disk(name)}.old/hops")

    @contextlib.contextmanager
    def pause(self, _table, targets, _apart_from):
        for name in targets:
            self.pool.signal(name, signal.SIGSTOP)
        yield
        for name in targets:
            self.pool.signal(name, signal.SIGCONT)

    def stutter(self, table, targets, apart_from):
        """Frozen for `stall_s` at a time, with a moment to work in between."""

        def stall():
            with self.pause(table, targets, apart_from):
                time.sleep(table["stall_s"])
            time.sleep(0.05)

        return on_the_wire.repeating(stall)

    @contextlib.contextmanager
    def crowd(self, table, targets, _apart_from):
        """The targets share one core with `loops` busy loops, so that a client on the same machine can overload them."""
        cores = os.sched_getaffinity(0)
        loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(table["loops"])]
        for loop in loops:
            os.sched_setaffinity(loop.pid, {max(cores)})
        for name in targets:
            self.pool.pin(name, {max(cores)})
        yield
        for loop in loops:
            loop.kill()
        for name in targets:
            self.pool.pin(name, cores)

    @contextlib.contextmanager
    def kill(self, table, targets, _apart_from):
        """With `class`, a volunteer comes back declaring that one, untested."""
        self.pool.kill(*targets)
        yield
        for name in targets:
            if "class" in table:
                node = self.pool.nodes[name]
                kept = [word for word in node["command"] if not word.startswith("--class")]
                node["command"] = [*kept, f"--class={table['class']}", "--skip-self-test"]
            self.pool.start(name)

    @contextlib.contextmanager
    def wipe(self, table, targets, apart_from):
        with self.kill(table, targets, apart_from):
            yield
            for name in targets:
                shutil.rmtree(self.disk(name))

    @contextlib.contextmanager
    def rollback(self, table, targets, apart_from):
        with self.kill(table, targets, apart_from):
            yield
            for name in targets:
                shutil.rmtree(self.disk(name))
                shutil.move(f"{self.disk(name)}.old", self.disk(name))

    @contextlib.contextmanager
    def corrupt(self, table, targets, apart_from):
        with self.kill(table, targets, apart_from):
            yield
            for path in (path for name in targets for path in {*self.disk(name).rglob("*"), *on_the_wire.hops_in_memory(self.disk(name))} if path.is_file()):
                spoiled = bytearray(path.read_bytes())
                spoiled[5000::3000] = bytes(byte ^ 0x10 for byte in spoiled[5000::3000])
                path.write_bytes(spoiled)

    @contextlib.contextmanager
    def full_disk(self, _table, targets, _apart_from):
        """For nodes in the scenario's `small_disks`. Room that a node frees is taken at once."""
        fillers = [self.disk(name) / "filler" for name in targets]
        assert all(filler.parent.is_mount() for filler in fillers), "this would fill the machine's own disk"

        def fill(filler):
            with filler.open("ab", buffering=0) as file:
                while file.write(bytes(1 << 20)):
                    pass

        with on_the_wire.repeating(*(functools.partial(fill, filler) for filler in fillers)):
            yield
        for filler in fillers:
            filler.unlink()

    @contextlib.contextmanager
    def new_key(self, table, targets, apart_from):
        """A volunteer comes back with its old invitation, and nothing else."""
        with self.wipe(table, targets, apart_from):
            yield
            for name in targets:
                (self.pool.files / "keys" / f"{name}.key").unlink()

    @contextlib.contextmanager
    def rotate(self, table, targets, apart_from):
        """A node runs on with its old key for `stolen_s`, as a thief's would. Then it is killed, and comes back with the new one."""
        for name in targets:
            self.pool.command("rotate", name.replace(":", "-"))
        withdrawn = now()
        time.sleep(table["stolen_s"])
        with self.kill(table, targets, apart_from):
            yield dict(do="kill", stolen=targets, withdrawn=withdrawn)

    @contextlib.contextmanager
    def revoke(self, table, targets, _apart_from):
        """The targets' invitations, and the tokens of `users`."""
        for what, names in (("invitation", targets), ("token", table.get("users", []))):
            for name in names:
                self.pool.command("revoke", what, name)
        yield dict(revoked=targets, users=table.get("users"), withdrawn=now())

    @contextlib.contextmanager
    def new_issuer(self, table, _targets, _apart_from):
        """The recorded user has both tokens for `for_s`. `users` get no new one."""
        pool = self.pool
        pool.command("rotate", "issuer", "--offline")
        pool.old_token, pool.token, pool.operator = pool.token, pool.new_token(USER), pool.command("token", "grace", "--operator")
        pool.command("publish")
        yield dict(users=table["users"], withdrawn=now())
        pool.old_token = None

    @contextlib.contextmanager
    def partition(self, table, targets, apart_from):
        """With `one_way`, only what the targets send is lost."""
        nodes = self.pool.nodes
        pairs = [(nodes[a]["host"], nodes[b]["host"]) for a in targets for b in apart_from]
        pairs += [] if table.get("one_way") else [(b, a) for a, b in pairs]
        with self.network_lock:
            self.pool.network.cut(pairs)
        yield
        with self.network_lock:
            self.pool.network.heal(pairs)

    def rot(self, _table, targets, _apart_from):
        return on_the_wire.rot([self.disk(name) for name in targets])

    def twin(self, _table, targets, _apart_from):
        return on_the_wire.twin(self.pool, *targets)

    def siege(self, _table, _targets, _apart_from):
        return on_the_wire.siege(self.pool)
