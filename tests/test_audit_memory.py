"""A gateway keeps no more for audits than its memory and the auditors' allow, and only the user that has its share waits."""

import signal
import statistics
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from common import eventually, normal
from pool import Pool
from pool.gateway import INFER, Gateway, request_for

SCENARIO = "[pool]\nstages = 2\npipelines = 1\nspares = 0\nverifiers = 1\ngateways = 1\nauditors = 1\nclasses = { exact = 1 }\n"
HOG_THREADS, SAMPLES = 48, 30


def leave_no_memory(pool, short, tmp_path):
    (meminfo := tmp_path / "meminfo").write_text("MemAvailable: 1 kB\n")
    pool.kill(short)
    pool.nodes[short]["command"][:0] = ["unshare", "--mount", "sh", "-c", f'mount --bind {meminfo} /proc/meminfo && exec "$@"', "sh"]
    pool.restart(short)


@pytest.mark.parametrize("short", ["gateway:0", "auditor:0"])
def test_a_user_that_waits_for_its_own_audits_keeps_nobody_behind_it(tmp_path, short):
    """With no memory to spare, each user has one answer at a time unsettled."""
    with Pool.up(tmp_path, SCENARIO) as pool:
        leave_no_memory(pool, short, tmp_path)
        eventually(lambda: pool.get("/v1/status")["auditing"], "it is back")
        hog, others = pool.new_token("hog"), [pool.new_token(f"user-{at}") for at in range(SAMPLES)]
        served, done = [], threading.Event()

        def ask(token):
            with Gateway(None, None).session as http:
                return http.post(pool.url + INFER, json=request_for(normal(1)), headers={"Authorization": f"Bearer {token}"}, timeout=60).ok

        def flood():
            while not done.is_set():
                served.append(ask(hog))

        def overtakers(token):
            before = len(served)
            assert ask(token)
            return len(served) - before

        with ThreadPoolExecutor(HOG_THREADS) as threads:
            floods = [threads.submit(flood) for _ in range(HOG_THREADS)]
            try:
                eventually(lambda: len(served) > 2 * HOG_THREADS, "the hog is served", 120)
                counts = list(map(overtakers, others))
            finally:
                done.set()
        [it.result() for it in floods]
        assert statistics.median(counts) < HOG_THREADS / 8, counts


def test_a_small_auditor_that_is_away_limits_nobody(tmp_path):
    """Nothing settles while the verifier is paused, so under that limit a user gets one `audited` answer at most."""
    with Pool.up(tmp_path, SCENARIO.replace("auditors = 1", "auditors = 2")) as pool:
        leave_no_memory(pool, "auditor:1", tmp_path)
        eventually(lambda: pool.get("/v1/status")["auditors"] == 2, "it is back")
        pool.kill("auditor:1")

        def are_all_audited():
            eventually(lambda: pool.get("/v1/status")["auditing"], "the ledger is heard")
            pool.signal("verifier:0", signal.SIGSTOP)
            try:
                return all(pool.gateways[0].answer()["integrity"] == "audited" for _ in range(4))
            finally:
                pool.signal("verifier:0", signal.SIGCONT)

        eventually(are_all_audited, "one user has several answers unsettled")
