"""A released pool with two cells, links, later routes and a changed model opens whole on these programs."""

import json
from collections.abc import Iterator

import pytest
from common import eventually
from pool import Pool
from upgrade import cells, sample
from upgrade.sample import Json

from formats import FORMATS

# The pool, its notes, and what its own release showed of it.
Upgraded = tuple[Pool, Json, Json]


@pytest.fixture(scope="module", params=["2", "3"])
def upgraded(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Upgraded]:
    pinned = FORMATS / request.param
    with sample.unpacked(pinned / "cells.tar.xz", tmp_path_factory.mktemp("cells")) as (pool, notes):
        cells.start(pool, notes)
        yield pool, notes, json.loads((pinned / "cells.json").read_text())


def await_routes(pool: Pool, receipts: Json) -> None:
    """Those of the last outage were still in outboxes."""
    gateway = pool.gateways[0]
    eventually(
        lambda: all(sample.look_up(gateway, it, pool.token)["route"] == was["route"] for it, was in receipts.items()),
        "the ledger has every later route",
        60,
    )


def test_receipts_verdicts_and_members_read_the_same_in_both_cells(upgraded: Upgraded) -> None:
    pool, notes, before = upgraded
    on_several_routes = [it for it in before["receipts"].values() if len(it["route"]) > 2]
    assert {it["status"] for it in on_several_routes} >= {"audited", "tainted", "unverified"}
    await_routes(pool, before["receipts"])
    assert cells.read(pool, notes) == before


def test_evidence_about_the_former_model_can_be_rechecked(upgraded: Upgraded) -> None:
    pool, _, before = upgraded
    [index] = [it["index"] for it in before["verdicts"] if it["kind"] == "flagged"]
    file = pool.folder / "evidence"
    file.write_bytes(pool.gateways[0].call("GET", f"/v1/verdicts/{index}/evidence", pool.operator).content)
    assert "The verdict holds" in pool.command("evidence", "check", file)


def test_an_open_link_takes_a_newcomer_and_a_revoked_machine_stays_out(upgraded: Upgraded) -> None:
    pool, notes, before = upgraded
    name = cells.run_member(pool, "newcomer", ["--join", notes["open_link"]]).says(r"Joined as (s\d-\d+)")
    assert not any(name in roster for roster in before["volunteers"])
    revoked = cells.run_member(pool, "revoked", notes["revoked"]["options"])
    revoked.says("the operator withdrew the invitation")
    assert revoked.child.wait(60) == 1
    for cell in (0, 1):
        eventually(lambda it=cell: cells.ask(pool, it).get("integrity") == "audited", "new answers are audited")


def test_its_backup_is_restored_with_every_verdict_and_taint(upgraded: Upgraded) -> None:
    pool, notes, before = upgraded
    pool.kill(*pool.nodes)
    sample.restore_verifiers(pool, pool.folder / "ledger.backup")
    pool.restart(*pool.named("auditor"), *pool.named("gateway"))
    sample.await_service(pool)
    gateway = pool.gateways[0]
    assert gateway.get("/v1/verdicts")["verdicts"] == before["verdicts"]
    tainted = [it for it, was in before["receipts"].items() if was["status"] == "tainted"]
    assert {sample.look_up(gateway, it, notes["token"])["status"] for it in tainted} == {"tainted"}
    # Some are later than the backup, and format 2 had left them in no outbox. A verdict would miss those.
    await_routes(pool, before["receipts"])
