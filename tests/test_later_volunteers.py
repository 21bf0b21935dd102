"""A receipt holds only an answer's first route. The ledger has to learn the rest, or a verdict would miss it."""

from pathlib import Path
from typing import Any

from common import eventually
from pool import Pool
from test_gateway_disks import MAJORITY, OWNER, lose_majority, records_at
from test_restore import restore

POOL = "pool = { model = 'tiny', stages = 2, pipelines = 2, spares = 0, gateways = 2, auditors = 1, verifiers = 3 }"


def answer_by_two_routes(pool: Pool) -> tuple[str, set[str]]:
    """Its receipt, and all who served it."""

    def ask() -> Any:
        asked = {"prompt": "Once", "max_tokens": 2, "n": 4}
        answer = pool.gateways[0].call("POST", "/v1/completions", json=asked).json()
        route = set(answer.get("hearthmesh", {}).get("route", "").split(","))
        return len(route) > 2 and (answer["id"], route)

    return eventually(ask, "the choices of one request take two routes")


def await_at_the_other_gateway(pool: Pool, receipt: str, route: set[str]) -> None:
    def is_known() -> bool:
        return set(pool.gateways[1].call("GET", f"/v1/receipts/{receipt}").json().get("route", [])) == route

    eventually(is_known, "the ledger has the whole route", 60)


def test_they_outlive_a_restore_and_the_loss_of_their_gateway_in_an_outage(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL) as pool:
        pool.command("backup", tmp_path / "backup")
        answer = answer_by_two_routes(pool)
        await_at_the_other_gateway(pool, *answer)
        restore(pool, tmp_path / "backup")
        await_at_the_other_gateway(pool, *answer)

        eventually(lambda: pool.get("/v1/status").get("reachable") == [2, 2], "the gateway is back", 60)
        await_at_the_other_gateway(pool, *answer_by_two_routes(pool))
        lose_majority(pool)
        before = records_at(pool, OWNER)
        receipt, route = answer_by_two_routes(pool)

        def is_copied() -> bool:
            return bool(records_at(pool, OWNER) - before) and bool(records_at(pool, "auditor:0") - before)

        eventually(is_copied, "another node has a copy")
        pool.kill(OWNER)
        pool.restart(*MAJORITY)
        await_at_the_other_gateway(pool, receipt, route)
