"""What a stolen key file is still good for once `rotate` has replaced it, and what its heirs keep."""

import shutil
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from common import BINARY, eventually, fetch, get, hearthmesh
from pool import CHEATER, WITH_CHEATER, Pool, small
from pool.gateway import Gateway
from test_admission import JOINED, JOINED_OR_REFUSED, REFUSED, join_and_switch_off, restore

TWO_GATEWAYS = small(3).replace("gateways = 1", "gateways = 2")


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        pool.command("publish")
        pool.command("backup", tmp_path / "backup")
        yield pool


def replace(pool: Pool, node: str) -> None:
    pool.kill(node)
    pool.command("rotate", node.replace(":", "-"))
    pool.restart(node)


@pytest.mark.parametrize("role", ["gateway", "auditor", "verifier"])
def test_a_new_key_file_has_no_secret_of_the_stolen_one(pool: Pool, role: str) -> None:
    file = pool.files / f"keys/{role}-0.key"
    stolen = set(file.read_text().split()[:2])
    pool.command("rotate", f"{role}-0")
    assert not stolen & set(file.read_text().split())


def test_every_gateway_reads_old_and_new_receipts_and_the_thief_only_old_ones(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_GATEWAYS) as pool:
        stays, replaced = pool.gateways
        old = stays.answer()["receipt"]
        pool.command("rotate", "gateway-1")
        files = [it.url + "/v1/pool.toml" for it in pool.gateways]
        eventually(lambda: all(b"edition = 2" in fetch(it, 10) for it in files), "even the thief has the new file")
        new = stays.answer()["receipt"]

        def unread_by_thief() -> list[bool]:
            return ["unknown here" in replaced.call("GET", f"/v1/receipts/{it}").text for it in (old, new)]

        eventually(lambda: unread_by_thief() == [False, True], "the old key reads only the old id")
        pool.kill("gateway:1")
        pool.restart("gateway:1")
        for gateway in pool.gateways:
            assert [gateway.get(f"/v1/receipts/{it}")["receipt"] for it in (old, new)] == [old, new]


def test_a_gateway_whose_key_was_just_replaced_calls_no_receipt_unknown(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_GATEWAYS) as pool:
        stays, replaced = pool.gateways
        pool.command("rotate", "gateway-1")

        def look_up(receipt: str) -> int:
            return int(Gateway(replaced.url, pool.token).call("GET", f"/v1/receipts/{receipt}").status_code)

        # One look-up can outlast its lease, so they do not wait for each other.
        with ThreadPoolExecutor(40) as users:
            receipts = (time.sleep(0.05) or stays.answer()["receipt"] for _ in range(40))
            assert 404 not in set(users.map(look_up, receipts))


def test_cheaters_are_caught_and_evidence_holds_across_new_secrets(tmp_path: Path) -> None:
    with Pool.up(tmp_path, WITH_CHEATER.replace("auditors = 1", "auditors = 2")) as pool:
        file = Path(pool.cluster["pool"])
        first = tomllib.loads(file.read_text())["evidence"]
        replace(pool, "verifier:0")
        replace(pool, "auditor:0")
        pool.await_audits()
        pool.catch_cheater()
        replace(pool, "verifier:1")
        assert tomllib.loads(file.read_text())["former_evidence"][0] == first

        def evidence_at(node: str) -> bytes:
            return bytes(eventually(lambda: pool.evidence(1, node), node))

        [evidence] = set(map(evidence_at, pool.named("verifier", "gateway")))
        (tmp_path / "evidence").write_bytes(evidence)
        checked = hearthmesh("evidence", "check", tmp_path / "evidence", "--pool", file, "--model", pool.model)
        assert "The verdict holds" in checked.stdout and "replaced as stolen" in checked.stdout


@pytest.mark.parametrize("theft", ["before the restore", "after it"])
def test_a_replaced_evidence_key_admits_only_whom_a_later_restore_may_have_lost(pool: Pool, theft: str) -> None:
    """A signed binding and an invitation that is no longer good are what the key's thief would show too."""
    member, name = join_and_switch_off(pool, "member", pool.invite(1))
    pool.command("rotate", "issuer")
    if theft == "before the restore":
        replace(pool, "verifier:0")
    restore(pool, "gateway:0", "auditor:0")
    join_and_switch_off(pool, "newcomer", pool.invite(2))
    if theft == "after it":
        replace(pool, "verifier:0")
    member.start()
    if theft == "after it":
        assert member.says(JOINED_OR_REFUSED) == REFUSED
    else:
        assert member.says(JOINED) == name


def test_a_gateway_that_was_down_while_all_verifiers_got_new_keys_finds_them(pool: Pool) -> None:
    gateway, latest, own = pool.nodes["gateway:0"], pool.cluster["pool"], pool.files / "own.toml"
    pool.kill("gateway:0")
    shutil.copy(latest, own)
    gateway["command"] = [word.replace(latest, str(own)) for word in gateway["command"]]
    for verifier in pool.named("verifier"):
        replace(pool, verifier)
    pool.start("gateway:0")
    eventually(lambda: get(pool.url + "/v1/status").get("majority"), "it reaches them", 60)


def test_a_volunteer_with_a_pool_file_from_before_a_theft_shows_its_binding_after_a_restore(pool: Pool) -> None:
    old = (pool.files / "pool.toml").read_text()
    replace(pool, "verifier:0")
    word = pool.invite(1)
    member, name = join_and_switch_off(pool, "member", word)
    pool.command("rotate", "issuer")
    restore(pool, "gateway:0", "auditor:0")
    # Unlike `--join`, files that were brought by hand are not fetched again.
    (member.folder / "pool.toml").write_text(old)
    again = pool.run("member", BINARY, "volunteer", "--invitation", word, "--model", pool.model, "--class", "exact")
    assert again.says(JOINED_OR_REFUSED) != REFUSED and again.says(JOINED) == name


def test_a_gateway_that_missed_a_verifiers_theft_believes_its_peer_in_an_outage(tmp_path: Path) -> None:
    with Pool.up(tmp_path, WITH_CHEATER.replace("auditors = 1", "auditors = 1\ngateways = 2")) as pool:
        late, latest, own = pool.nodes["gateway:1"], pool.cluster["pool"], pool.files / "own.toml"
        pool.kill("gateway:1")
        shutil.copy(latest, own)
        late["command"] = [word.replace(latest, str(own)) for word in late["command"]]
        replace(pool, "verifier:0")
        second = pool.gateways.pop()
        pool.catch_cheater()
        eventually(lambda: pool.get(f"/v1/volunteers/{CHEATER}")["standing"] == "flagged", "the peer has the flag")
        pool.kill(*pool.named("verifier"))
        pool.start("gateway:1")
        eventually(
            lambda: fetch(late["url"] + "/v1/pool.toml") and second.call("GET", "/v1/usage").status_code != 503,
            "it has caught up",
        )
        assert "replace its key" not in pool.log("gateway:1").read_text()


def test_a_gateway_that_missed_its_peers_rotation_catches_up_at_its_first_try_in_an_outage(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_GATEWAYS.replace("verifiers = 3", "verifiers = 5")) as pool:
        late, latest, own = pool.nodes["gateway:1"], pool.cluster["pool"], pool.files / "own.toml"
        late["command"] = [word.replace(latest, str(own)) for word in late["command"]]
        pool.kill("gateway:1")
        old = Path(latest).read_text()
        replace(pool, "gateway:0")
        pool.kill(*pool.named("verifier"))
        # So that a lucky choice of whom to ask does not pass.
        for _ in range(3):
            own.write_text(old)
            pool.start("gateway:1").says("serving HTTP")
            eventually(lambda: own.read_text() != old, "it has the new file", 5)
            pool.kill("gateway:1")
