"""Records a pool that a released program has run under load and faults, and upgrades it. It takes a few minutes.

    cd tests
    HEARTHMESH_PROGRAMS=OLD python -m upgrade.under_load FOLDER [SEED]
    HEARTHMESH_SAMPLES=FOLDER python -m pytest test_upgrade.py

The history is that of record.py, with users asking all the while, and nodes killed and paused at random.
"""

import contextlib
import os
import random
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import requests
from pool import Pool
from pool.gateway import Gateway

from upgrade import record, sample

USERS = 8
# Each receipt is later looked up at both gateways, three times over.
ASK_EVERY_S = 0.05
FAULTS_PER_PERIOD = 5


class LoadedHistory(record.History):
    def __init__(self, pool: Pool) -> None:
        super().__init__(pool)
        self.users = ThreadPoolExecutor(USERS)
        self.is_loaded, self.is_over = False, threading.Event()
        pool.callback(self.is_over.set)

    def keep_asking(self, url: str) -> None:
        gateway = Gateway(url, self.notes["token"])
        while not self.is_over.wait(ASK_EVERY_S):
            with contextlib.suppress(requests.RequestException):
                if answer := sample.ask(self.pool, gateway, gateway.token):
                    self.notes["receipts"][answer["receipt"]] = "under load"

    def hurt_a_node(self) -> None:
        pool = self.pool
        name = random.choice(pool.named("gateway", "auditor", "verifier"))
        if random.random() < 0.5:
            pool.kill(name)
            time.sleep(random.uniform(0, 2))
            pool.restart(name)
        else:
            pool.signal(name, signal.SIGSTOP)
            time.sleep(random.uniform(0.5, 3))
            pool.signal(name, signal.SIGCONT)
        sample.await_service(pool)
        time.sleep(1)

    def serve(self, period: str) -> None:
        if not self.is_loaded:
            self.is_loaded = True
            for user in range(USERS):
                self.users.submit(self.keep_asking, self.pool.gateways[user % 2].url)
        super().serve(period)
        for _ in range(FAULTS_PER_PERIOD):
            self.hurt_a_node()

    def leave_hits_waiting(self) -> None:
        """That step counts its hits one by one."""
        self.is_over.set()
        self.users.shutdown()
        super().leave_hits_waiting()


def main(folder: str, seed: str = "0") -> None:
    os.environ["HEARTHMESH_CANARY_SHARE"] = record.CANARY_SHARE
    random.seed(seed)
    samples = Path(folder, "1")
    samples.mkdir(parents=True, exist_ok=True)
    for kind in sample.MODELS:
        with tempfile.TemporaryDirectory() as scratch:
            record.record(kind, Path(scratch), samples, LoadedHistory)


if __name__ == "__main__":
    main(*sys.argv[1:])
