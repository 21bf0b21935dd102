"""A pool that an earlier release ran through a flag, a restore, a rotation and outages opens whole on these programs."""

import json
import os
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import pytest
from common import eventually, fetch, hearthmesh
from pool import Pool
from test_editions import desk_of, held_by
from upgrade import sample
from upgrade.sample import Json

from formats import FORMATS

# upgrade/under_load.py records larger ones.
SAMPLES = Path(os.environ.get("HEARTHMESH_SAMPLES", FORMATS))
RELEASED = [f"{version}/{model}" for version in [1, 2, 3] for model in sample.MODELS]


class Upgraded(NamedTuple):
    pool: Pool
    notes: Json
    before: Json
    after: Json


@pytest.fixture(scope="module", params=RELEASED)
def upgraded(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Upgraded]:
    before = json.loads((SAMPLES / f"{request.param}.json").read_text())
    with sample.unpacked(SAMPLES / f"{request.param}.tar.xz", tmp_path_factory.mktemp("upgrade")) as (pool, notes):
        sample.start(pool, notes)
        eventually(lambda: sample.hits(pool, notes) == before["hits"], "each hit that waited counts once")
        yield Upgraded(pool, notes, before, sample.read(pool, notes))


def test_every_receipt_reads_the_same(upgraded: Upgraded) -> None:
    before, after = upgraded.before["receipts"], upgraded.after["receipts"]
    assert {it["status"] for it in before.values()} == {"audited", "checked", "tainted", "unverified"}
    changed = [
        (period, before[it], after[it]) for it, period in upgraded.notes["receipts"].items() if before[it] != after[it]
    ]
    assert not changed
    assert upgraded.after["listed_as_tainted"] == upgraded.before["listed_as_tainted"]


def test_saved_verdicts_stay_and_the_hits_that_waited_give_the_same_one(upgraded: Upgraded) -> None:
    (*saved, waited), (*kept, given) = upgraded.before["verdicts"], upgraded.after["verdicts"]
    assert saved and kept == saved
    assert all(given[key] == waited[key] for key in ("index", "kind", "volunteer", "grounds"))


def test_all_evidence_can_be_rechecked(upgraded: Upgraded) -> None:
    pool = upgraded.pool
    for index in (it["index"] for it in upgraded.after["verdicts"]):
        file = pool.folder / f"evidence-{index}"
        file.write_bytes(pool.gateways[0].call("GET", f"/v1/verdicts/{index}/evidence", pool.operator).content)
        pool.command("evidence", "check", file, "--model", pool.model)


def test_volunteers_keep_their_names_and_a_revoked_token_stays_revoked(upgraded: Upgraded) -> None:
    assert upgraded.after["volunteers"] == upgraded.before["volunteers"]
    assert upgraded.after["revoked_token"] == upgraded.before["revoked_token"] == 401


def test_an_old_token_gets_audited_answers_and_an_old_invitation_can_be_used(upgraded: Upgraded) -> None:
    pool, notes = upgraded.pool, upgraded.notes
    pool.volunteer("newcomer", notes["unused_invitation"], "--class", "exact").says("Joined as s2-")
    for gateway in pool.gateways:
        eventually(
            lambda it=gateway: (sample.ask(pool, it, notes["token"]) or {}).get("integrity") == "audited", "audited"
        )


def test_all_reads_the_same_after_another_restart(upgraded: Upgraded) -> None:
    pool = upgraded.pool
    pool.kill(*pool.nodes)
    sample.start_trusted_nodes(pool)
    sample.await_service(pool)
    again = sample.read(pool, upgraded.notes)
    assert all(again[key] == upgraded.after[key] for key in ("receipts", "verdicts", "hits", "revoked_token"))


def test_an_old_backup_is_restored(upgraded: Upgraded) -> None:
    pool, verifiers = upgraded.pool, upgraded.pool.named("verifier")
    pool.kill(*pool.nodes)
    sample.restore_verifiers(pool, pool.folder / "ledger.backup")
    read = eventually(lambda: fetch(pool.nodes[verifiers[0]]["url"] + "/v1/verdicts", 10), "the ledger answers")
    assert json.loads(read)["verdicts"] == upgraded.before["verdicts"][:-1]
    assert hearthmesh("list", "--pool", pool.cluster["pool"]).stdout.count("revoked") == 1


def test_a_number_that_is_raised_by_hand_makes_no_file_a_later_one(upgraded: Upgraded) -> None:
    pool = upgraded.pool
    copy = pool.files / "copy.toml"
    copy.write_text(Path(pool.cluster["pool"]).read_text().replace("\nedition = ", "\nedition = 9"))
    assert "the pool has no edition 9" in hearthmesh("publish", "--pool", copy, expect=2).stderr
    hearthmesh("publish", "--pool", copy, "--offline")
    assert "the pool has no edition 9" in hearthmesh("publish", "--pool", copy, expect=2).stderr


def test_a_restored_ledger_takes_a_published_file_though_it_lacks_editions_of_the_release(upgraded: Upgraded) -> None:
    pool, verifiers = upgraded.pool, upgraded.pool.named("verifier")
    shared, desk = Path(pool.cluster["pool"]), desk_of(pool)
    at_the_backup, own = shared.read_text(), desk / "pool.toml"
    # The raised number stands for editions that the release signed after the backup.
    own.write_text(at_the_backup.replace("\nedition = ", "\nedition = 9"))
    hearthmesh("publish", "--offline", cwd=desk)
    for text in own.read_text(), at_the_backup:
        pool.kill(*verifiers)
        shared.write_text(text)
        sample.restore_verifiers(pool, pool.folder / "ledger.backup")
        assert held_by(pool, verifiers[0]) == tomllib.loads(text)
        hearthmesh("publish", cwd=desk)
    eventually(lambda: held_by(pool, verifiers[0]) == tomllib.loads(own.read_text()), "the ledger has it again")
