"""A node outlives damage to a database that it has open, and writes again what only that file had."""

import os
from pathlib import Path

from common import eventually
from pool import Pool
from test_outage import findings_on_disk, outbox

SCENARIO = """pool = { model = "tiny", stages = 2, pipelines = 1, spares = 0, verifiers = 1, gateways = 1, auditors = 1 }
cheater = [{ volunteer = "s2-0", share = 1.0, attack = "skip" }]"""
BLOCK_BYTES = 4096
GATEWAY = "gateway:0"


def test_a_gateway_writes_its_findings_again_once_their_file_is_damaged(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SCENARIO) as pool:
        file = outbox(pool, GATEWAY)

        def findings_after_a_hit() -> int:
            asked = {
                "prompt": [5 + it % 100 for it in os.urandom(1500)],
                "max_tokens": 1,
                "hearthmesh": {"check": True},
            }
            pool.gateways[0].call("POST", "/v1/completions", pool.new_token(os.urandom(4).hex()), json=asked)
            return findings_on_disk(pool, GATEWAY)

        pool.kill("verifier:0")
        eventually(lambda: findings_after_a_hit() >= 8, "more waits than is cached", 90)
        with file.open("r+b") as disk:
            disk.seek(BLOCK_BYTES)
            disk.write(bytes(file.stat().st_size - BLOCK_BYTES))
        eventually(lambda: findings_after_a_hit() >= 8 and file.with_suffix(".corrupt").exists(), "it is mended", 90)

        pool.kill("auditor:0", GATEWAY)
        pool.restart("verifier:0")
        pool.start(GATEWAY)
        eventually(lambda: pool.blamed() == {"s2-0"}, "the new file has the hits")
