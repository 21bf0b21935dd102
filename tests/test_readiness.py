"""What `/readyz` says of a verifier that cannot do its job."""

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
