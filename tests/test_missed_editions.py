"""A node that was away while every key that it could link to was replaced comes back by itself."""

import signal
from pathlib import Path

from common import eventually
from pool.machines import JOINED, by_word, tiny_pool


def test_a_volunteer_that_slept_through_the_rotations_serves_again(tmp_path: Path) -> None:
    with tiny_pool(tmp_path) as pool:
        sleeper, nodes = by_word(pool, "sleeper", 1), pool.named("gateway", "auditor")
        name = sleeper.says(JOINED)
        sleeper.child.send_signal(signal.SIGSTOP)
        pool.kill(*nodes)
        for node in nodes:
            pool.command("rotate", node.replace(":", "-"), "--routine")
        for node in nodes:
            pool.start(node)
        sleeper.child.send_signal(signal.SIGCONT)
        eventually(lambda: pool.get(f"/v1/volunteers/{name}").get("online"), "it is back", 60)
