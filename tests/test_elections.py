"""What it costs users if the ledger's leader is lost, or its links are slow."""

import time
import tomllib
from pathlib import Path

import pytest
from common import eventually
from pool import Pool, ailments, small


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


def test_the_look_up_of_an_id_that_a_gateway_cannot_read_waits_out_an_election(tmp_path: Path) -> None:
    """To a gateway, an id that was made with a secret that it has yet to get looks like one that is mistyped."""
    with Pool.up(tmp_path, small(3)) as pool:
        gateway = pool.gateways[0]
        path = "/v1/receipts/" + gateway.answer()["receipt"][::-1]
        pool.await_audits()
        assert gateway.call("GET", path).status_code == 404
        # An election that never ends shows for how long it would wait, which is as long as for any other id.
        lost, majority = time.monotonic(), pool.named("verifier")[:2]
        for name in majority:
            pool.kill(name)
        eventually(lambda: gateway.call("GET", path).status_code == 503, "it gives up", 60)
        assert time.monotonic() - lost > 2.9
        for name in majority:
            pool.start(name)
        eventually(lambda: gateway.call("GET", path).status_code == 404, "it can say", 60)


def lines_to_the_verifiers(pool: Pool) -> dict[tuple[str, str], ailments.Line]:
    """One for each caller and each verifier."""
    verifiers, lines = tomllib.loads((pool.files / "pool.toml").read_text())["verifiers"], {}
    for name in pool.named("verifier", "gateway"):
        ports = {}
        for seat, verifier in enumerate(verifiers):
            host, port = verifier["address"].rsplit(":", 1)
            line = lines[name, f"verifier:{seat}"] = pool.enter_context(ailments.Line((host, int(port))))
            ports[verifier["address"]] = line.port
        ailments.restart_with(pool, name, ailments.detours(ports))
    eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "the volunteers are back")
    return lines


@pytest.mark.xfail(strict=False, reason="bug 2250: it stays the leader, unless an election happens to come")
def test_look_ups_are_answered_though_the_leaders_links_are_slow(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(3)) as pool:
        gateway, lines = pool.gateways[0], lines_to_the_verifiers(pool)
        pool.await_audits()
        answer, leader = gateway.answer(), pool.leader()
        # Too slow for leases, and too quick for the others to replace it.
        for ends, line in lines.items():
            line.delay_s = 0.23 * (leader in ends)
        time.sleep(8)
        until = time.monotonic() + 6
        while time.monotonic() < until:
            assert gateway.status(answer) in ("audited", "checked", "unverified")
            time.sleep(0.1)
        pool.await_audits()
