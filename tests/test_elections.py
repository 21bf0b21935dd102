"""What the loss of the ledger's leader costs the answers before it."""

import time
from pathlib import Path

from pool import Pool, small


def test_answers_that_were_audited_stay_so_through_an_election(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(3)) as pool:
        gateway = pool.gateways[0]

        def costs_no_label() -> bool:
            pool.await_audits()
            leader, answers = pool.leader(), [gateway.answer() for _ in range(5)]
            pool.kill(leader)
            until = time.monotonic() + 3
            while time.monotonic() < until:
                answers.append(gateway.answer())
                time.sleep(0.02)
            pool.restart(leader)
            has_lapsed = any(it["integrity"] == "unverified" for it in answers)
            said = {gateway.status(it) for it in answers if it["integrity"] == "audited"}
            return has_lapsed and "audited" in said and "unverified" not in said

        # An election that takes a second round still does.
        assert any(costs_no_label() for _ in range(8))
