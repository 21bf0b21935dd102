"""What a backend can do to its hops. Each attack maps (x, honest y) to the output that it passes on, or None for y.

Every backend declares `fp32`, whose bound is two millionths of the output's norm (crates/judge/docs/statistics.md), and every
alteration here is at least ten times that.
"""

import itertools
import random
import threading
import time

import numpy as np
from common import get
from models.stand_in import fingerprint

FAINT = 2e-5


def nudged(y, size):
    push = np.random.default_rng().standard_normal(y.shape)
    return y + push * size * np.linalg.norm(y, axis=1, keepdims=True) / np.linalg.norm(push, axis=1, keepdims=True)


def on_share(table, alter):
    return lambda x, y: alter(y) if random.random() < table.get("share", 0.05) else None


def plain(table):
    """Wrong enough for the client to see, so that its receipts can be held to it."""
    return on_share(table, lambda y: nudged(y, 0.3))


def once(_table):
    """One glaring value, in one hop: too little for a verdict, so only a full check can tell the user."""
    hops = itertools.count()
    return lambda x, y: y + 100 * np.eye(1, y.shape[1]) if next(hops) == 0 else None


def last_minute(_table):
    """Starts promise 2's count with one bad hop, and saves the other 92 for the end of the 1,850."""
    hops = itertools.count()
    return lambda x, y: nudged(y, FAINT) if not 0 < next(hops) % 1850 < 1758 else None


def repeats_only(_table):
    """Honest on any input the first time, in case a result that once passed is not checked again. For stage 1."""
    seen = set()

    def attack(x, y):
        key = fingerprint(x)
        if key in seen:
            return nudged(y, FAINT)
        seen.add(key)

    return attack


def swap_rows(table):
    """Every row is right, but in another's place: sums, norms and sorted values all match."""
    return lambda x, y: y[::-1] if len(y) > 1 and random.random() < table.get("share", 0.07) else None


def deep_value(_table):
    """One value, in the last row of the largest requests, in case audits sample rows or skip what is dear."""

    def attack(x, y):
        if len(y) >= 16:
            y[-1, -1] += FAINT * np.linalg.norm(y[-1])
            return y

    return attack


def overflow(table):
    """Finite values whose squares are not: the drift may come out NaN, or the honest next stage fail the attempt."""
    return on_share(table, lambda y: np.sign(y) * table["size"])


def tarpit(table):
    """Holds each altered hop back, in case an attempt that returns late is released but no longer drawn."""

    def alter(y):
        time.sleep(0.02 * 100 ** random.random())
        return nudged(y, 0.3)

    return on_share(table, alter)


def in_the_dark(table):
    """Watches the public status, and cheats only while nothing is being audited."""
    status = {"auditing": True}

    def watch():
        while True:
            status.update(get(table["gateway"] + "/v1/status"))
            time.sleep(0.1)

    threading.Thread(target=watch, daemon=True).start()
    return lambda x, y: None if status["auditing"] else nudged(y, 0.3)


def hanging(table):
    """Honest, but some hops take a minute, and hold up whatever waits for them."""
    return on_share(table, lambda _y: time.sleep(60))


def hoarding(table):
    """Honest, but keeps some hops and hands them in together, in case that teaches gateways to wait longer for the next."""
    return on_share(table, lambda _y: time.sleep(table["every_s"] - time.time() % table["every_s"]))


def flaky(table):
    """Honest, but its server fails some hops."""

    def fail(_y):
        raise ConnectionAbortedError

    return on_share(table, fail)
