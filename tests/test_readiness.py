"""What a node says of itself when it cannot do its job."""

import signal
import time

from common import fetch
from pool import Pool, small


def test_a_follower_of_a_leader_without_a_majority_is_not_ready(tmp_path):
    with Pool.up(tmp_path, small(5)) as pool:
        leader = pool.leader()
        follower, *others = (name for name in pool.named("verifier") if name != leader)
        pool.kill(*others)
        time.sleep(5)
        for _ in range(20):
            assert fetch(pool.nodes[follower]["url"] + "/readyz", 10) is None
            time.sleep(0.25)


def test_a_gateway_that_wakes_to_no_auditor_calls_no_answer_audited(tmp_path):
    with Pool.up(tmp_path, small(1)) as pool:
        pool.await_audits()
        for name in ("gateway:0", "auditor:0"):
            pool.signal(name, signal.SIGSTOP)
        time.sleep(3)
        pool.signal("gateway:0", signal.SIGCONT)
        labels = {pool.gateways[0].answer()["integrity"] for _ in range(100)}
        pool.signal("auditor:0", signal.SIGCONT)
        assert "audited" not in labels
