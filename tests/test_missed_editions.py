"""A node that was away while every key that it could link to was replaced comes back by itself."""

import shutil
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


def test_an_auditor_that_was_down_while_all_verifiers_got_new_keys_finds_them(tmp_path: Path) -> None:
    with tiny_pool(tmp_path) as pool:
        auditor, latest, own = pool.nodes["auditor:0"], Path(pool.cluster["pool"]), pool.files / "own.toml"
        pool.kill("auditor:0")
        # As on a machine of its own.
        shutil.copy(latest, own)
        auditor["command"] = [word.replace(str(latest), str(own)) for word in auditor["command"]]
        for verifier in pool.named("verifier"):
            pool.kill(verifier)
            pool.command("rotate", verifier.replace(":", "-"), "--routine")
            pool.restart(verifier)
        pool.start("auditor:0")
        eventually(lambda: own.read_text() == latest.read_text(), "it has the latest edition", 60)
