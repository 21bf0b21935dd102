"""Who is a member after a restore, a revocation or a new issuer, whether it joined by a word or by a link."""

import shutil
import signal
import struct
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import BINARY, ROOT, Process, eventually, hearthmesh
from pool import Pool, own_loopback_address
from pool.ailments import NO_WAY, restart_with
from test_editions import without_gateway
from test_secrecy import findings_waiting

JOINED = r"Joined as (s\d-\d+)"
REFUSED = "turned this volunteer away"
JOINED_OR_REFUSED = f"Joined as|{REFUSED}"


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    """One with no volunteer yet, and a backup of that."""
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        pool.command("backup", tmp_path / "backup")
        yield pool


def start(pool: Pool, folder: str, invitation: str, *options: object) -> Process:
    how = [invitation] if "#" in invitation else [pool.url, "--invitation", invitation]
    return pool.run(folder, BINARY, "volunteer", "--join", *how, *options)


def join_and_switch_off(pool: Pool, folder: str, invitation: str) -> tuple[Process, str]:
    machine = start(pool, folder, invitation)
    name = machine.says(JOINED)
    eventually((machine.folder / "volunteer-data/binding").exists, "it has saved its binding")
    key = bytes.fromhex(pool.get(f"/v1/volunteers/{name}")["key"])
    outbox = Path(pool.nodes["auditor:0"]["data_dir"], "outbox.redb")
    eventually(lambda: outbox.exists() and key in outbox.read_bytes(), "the auditor has its binding too")
    machine.stop()
    return machine, name


def restore(pool: Pool, *also_lost: str) -> None:
    """All verifiers have lost their disks, and so have these nodes."""
    verifiers = pool.named("verifier")
    pool.kill(*pool.nodes)
    for file in [*pool.files.glob("keys/*.pin"), *pool.files.glob("keys/*.revoked")]:
        file.unlink()
    for name in [*verifiers, *also_lost]:
        shutil.rmtree(pool.nodes[name]["data_dir"])
    for name in verifiers:
        hearthmesh("restore", pool.folder / "backup", "--data-dir", pool.nodes[name]["data_dir"])
    for name in pool.nodes:
        pool.start(name)
    eventually(lambda: pool.get("/v1/status").get("majority"), "the pool is back", 60)


def test_a_restore_gives_a_used_invitation_to_no_other_key(pool: Pool) -> None:
    word = pool.invite(1)
    honest, name = join_and_switch_off(pool, "honest", word)
    restore(pool)
    eventually(lambda: pool.get(f"/v1/volunteers/{name}"), "the ledger has the binding again")
    start(pool, "second", word).says("used with another key")
    honest.start()
    assert honest.says(JOINED) == name


def test_two_keys_of_one_invitation_stay_out_after_a_second_restore(pool: Pool) -> None:
    word, disk = pool.invite(1), Path(pool.nodes["auditor:0"]["data_dir"])
    join_and_switch_off(pool, "first", word)
    pool.signal("auditor:0", signal.SIGTERM)
    assert pool.has_ended("auditor:0", 60)
    shutil.copytree(disk, disk.with_suffix(".old"))
    restore(pool, "gateway:0", "auditor:0")
    twin, _ = join_and_switch_off(pool, "twin", word)
    pool.kill("auditor:0")
    shutil.rmtree(disk)
    disk.with_suffix(".old").rename(disk)
    pool.start("auditor:0")
    eventually(lambda: "used by two keys" in pool.command("list"), "the first key's binding is back")
    restore(pool)
    twin.start()
    twin.says("used with two keys")


def test_list_names_the_members_of_a_closed_link(pool: Pool) -> None:
    name = start(pool, "member", pool.command("invite", "--uses", 9, "--name", "forum")).says(JOINED)
    pool.command("revoke", "invitation", "forum")
    assert f"revoked for newcomers, used by {name}" in pool.command("list")
    pool.command("revoke", "invitation", name)
    assert f"{name} (revoked)" in pool.command("list")


def test_a_relay_whose_date_is_ahead_turns_no_good_invitation_away(tmp_path: Path) -> None:
    library, switches = tmp_path / "machine.so", tmp_path / "switches"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests/promises/machine.c", "-ldl"], check=True)
    switches.write_bytes(struct.pack("3q", 0, 0, 7_200))
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        pool.kill("relay")
        pool.nodes["relay"]["command"][:0] = ["env", f"LD_PRELOAD={library}", f"MACHINE_SWITCHES={switches}"]
        pool.start("relay")
        # Until it has heard from the ledger, it takes no invitation for expired.
        pool.command("revoke", "token", "ada")
        eventually((pool.files / "keys/relay.revoked").exists, "the relay follows the ledger")
        start(pool, "newcomer", pool.command("invite", "--days", 1 / 24)).says(JOINED)


def test_a_revocation_by_a_former_issuer_outlasts_a_restore(pool: Pool) -> None:
    _, name = join_and_switch_off(pool, "unwanted", pool.invite(1))
    pool.command("backup", pool.folder / "backup")
    pool.command("revoke", "invitation", name)
    pool.command("rotate", "issuer")
    restore(pool)
    eventually(lambda: pool.get(f"/v1/volunteers/{name}").get("standing") == "revoked", "the ledger has it again")


def test_the_accused_fetches_its_evidence_by_its_link_even_once_it_is_revoked(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        pool.volunteer("honest", pool.invite(1)).says(JOINED)
        link, skipping = pool.command("invite"), pool.backend(lambda x, **_: x)
        accused = start(pool, "accused", link, "--backend", skipping, "--class", "fp32", "--skip-self-test")
        name = accused.says(JOINED)
        prompts = (f"Question {number}" for number in range(10_000))

        def ask_and_look() -> set[str]:
            asked = {"prompt": next(prompts), "max_tokens": 2, "hearthmesh": {"check": True, "exact": False}}
            pool.gateways[0].call("POST", "/v1/completions", json=asked)
            return set(pool.blamed())

        assert eventually(ask_and_look, "it is flagged", 90) == {name}
        pool.command("revoke", "invitation", name)
        index = next(it["index"] for it in pool.ledger() if it["kind"] == "flagged")
        hearthmesh("evidence", "fetch", index, "--from", pool.url, "--invitation", link, cwd=accused.folder)
        checked = hearthmesh("evidence", "check", "evidence", cwd=accused.folder / f"verdict-{index}")
        assert "The verdict holds" in checked.stdout


def test_revoke_from_an_older_folder_confirms_nothing_for_a_gateway_that_it_lacks(pool: Pool) -> None:
    older = shutil.copytree(pool.files, pool.folder / "older", ignore=shutil.ignore_patterns("keys", "logs"))
    host = own_loopback_address()
    pool.command("add-cell", "--gateways", host, "--auditors", host)
    revoked = hearthmesh("revoke", "token", "ada", cwd=older)
    assert "No gateway will take it again" not in revoked.stdout
    assert "A gateway has not confirmed it" in revoked.stderr and host in revoked.stderr


def test_after_a_new_issuer_a_machine_returns_without_its_folder_and_the_link_admits_no_other(pool: Pool) -> None:
    link = pool.command("invite", "--uses", 9)
    member = start(pool, "member", link)
    name = member.says(JOINED)
    member.stop()
    shutil.rmtree(member.folder / "volunteer-data")
    pool.command("rotate", "issuer")
    eventually(lambda: pool.gateways[0].call("GET", "/v1/tainted").status_code == 401, "the gateway follows")
    start(pool, "stranger", link).says("its issuer's key was replaced")
    member.start()
    assert member.says(JOINED) == name


@pytest.mark.parametrize("since", ["closed", "used up"])
def test_a_links_machine_comes_back_by_its_own_binding_under_its_name(pool: Pool, since: str) -> None:
    link = pool.command("invite", "--uses", 2, "--name", "forum")
    member, name = join_and_switch_off(pool, "member", link)
    restore(pool, "gateway:0", "auditor:0")
    if since == "closed":
        pool.command("revoke", "invitation", "forum")
    else:
        for stranger in "first", "second":
            assert start(pool, stranger, link).says(JOINED) != name
    member.start()
    assert member.says(JOINED).split("-")[1] == name.split("-")[1], "a move changes only the stage"
    assert name in pool.command("list")


def test_the_verifiers_signature_alone_admits_nobody(pool: Pool) -> None:
    """Their key's thief can sign any binding, and no invitation."""
    word = pool.invite(1)
    join_and_switch_off(pool, "thief", word)
    restore(pool, "gateway:0", "auditor:0")
    unsigned = word[:-128] + "0" * 128
    thief = start(pool, "thief", unsigned)
    assert thief.says(JOINED_OR_REFUSED) == REFUSED


def replace_issuer_as_format_2_did(pool: Pool) -> None:
    file = Path(pool.cluster["pool"])
    old = tomllib.loads(file.read_text())["issuer"]
    file.write_text(file.read_text().replace(f'issuer = "{old}"', f'issuer = "{"7" * 64}"\nformer_keys = ["{old}"]'))


def test_a_restore_keeps_the_volunteers_of_an_issuer_that_the_file_does_not_name(pool: Pool) -> None:
    """Format 2 noted a stolen issuer's key only among the former keys of all roles."""
    pool.command("publish")
    pool.command("backup", pool.folder / "backup")
    member, name = join_and_switch_off(pool, "member", pool.invite(1))
    replace_issuer_as_format_2_did(pool)
    pool.command("publish")
    restore(pool, "gateway:0", "auditor:0")
    member.start()
    assert member.says(JOINED_OR_REFUSED) != REFUSED
    assert member.says(JOINED) == name


def test_a_revocation_by_an_issuer_that_the_file_does_not_name_outlasts_a_restore(pool: Pool) -> None:
    _, name = join_and_switch_off(pool, "unwanted", pool.invite(1))
    pool.command("backup", pool.folder / "backup")
    pool.command("revoke", "invitation", name)
    replace_issuer_as_format_2_did(pool)
    pool.command("publish")
    restore(pool)
    eventually(lambda: pool.get(f"/v1/volunteers/{name}").get("standing") == "revoked", "the ledger has it again")


@pytest.mark.parametrize("is_saved", [True, False])
def test_a_gateway_that_starts_empty_in_an_outage_heeds_such_a_revocation(tmp_path: Path, is_saved: bool) -> None:
    with Pool.by_hand(tmp_path, options=["--stages", 2], gateways=2) as pool:
        word = pool.invite(1)
        machines = [start(pool, "unwanted", word), start(pool, "member", pool.invite(1))]
        names, peer = [it.says(JOINED) for it in machines], pool.gateways[1]

        def standings(volunteers: list[dict[str, str]]) -> list[str]:
            return [it["standing"] for name in names for it in volunteers if it["name"] == name]

        if is_saved:
            pool.command("revoke", "invitation", word)
        known = ["revoked" if is_saved else "serving", "serving"]
        eventually(lambda: standings(peer.get("/v1/volunteers")["volunteers"]) == known, "the other gateway follows")
        pool.kill(*pool.named("verifier"), "auditor:0", "gateway:0")
        if not is_saved:
            pool.command("revoke", "invitation", word, expect=2)
        replace_issuer_as_format_2_did(pool)
        pool.command("publish", "--offline")
        shutil.rmtree(pool.nodes["gateway:0"]["data_dir"])
        pool.start("gateway:0")
        shown = eventually(lambda: pool.get("/v1/volunteers"), "it has caught up from the other", 60)
        assert standings(shown["volunteers"]) == ["revoked", "serving"]


def test_a_restore_revives_no_issuer_though_a_freed_seat_has_gone_to_another_cell(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--stages", 2], gateways=2) as pool:
        pool.command("publish")
        pool.command("backup", tmp_path / "backup")
        file, host = Path(pool.cluster["pool"]), own_loopback_address()
        pool.kill("gateway:1")
        del pool.nodes["gateway:1"]
        file.write_text(without_gateway(file.read_text(), 1))
        pool.command("publish")
        pool.command("add-cell", "--gateways", host, "--auditors", host)
        pool.command("rotate", "issuer")
        restore(pool)
        pool.command("publish")
        assert pool.gateways[0].call("GET", "/v1/tainted").status_code == 401


@pytest.mark.parametrize("loses_disk", [False, True])
def test_in_an_outage_a_restarted_relay_knows_the_volunteers_of_a_former_issuer(
    tmp_path: Path, loses_disk: bool
) -> None:
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        member, unused = start(pool, "member", pool.invite(1)), pool.invite(2)
        name = member.says(JOINED)
        pool.command("rotate", "issuer")
        eventually(lambda: "new edition" in pool.log("relay").read_text(), "the relay follows")
        thief = pool.run("thief", BINARY, "volunteer", "--pool", pool.cluster["pool"], "--invitation", unused)
        thief.says("refuses this invitation")
        pool.kill(*pool.named("verifier", "relay"))
        member.stop()
        if loses_disk:
            (pool.files / "keys/relay.members").unlink(missing_ok=True)
            pool.start("relay")
        else:
            [gateway] = tomllib.loads(Path(pool.cluster["pool"]).read_text())["gateways"]
            no_way = NO_WAY.replace("PORT", gateway["address"].rsplit(":", 1)[1])
            restart_with(pool, "relay", no_way, awaits=False, is_on=True)
        member.start()
        assert member.says(JOINED) == name
        thief.stop()
        thief.start()
        thief.says("refuses this invitation")


def test_after_a_restore_the_relay_keeps_out_no_volunteer_of_a_former_issuer(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        pool.command("backup", tmp_path / "backup")
        member, name = join_and_switch_off(pool, "member", pool.invite(1))
        pool.command("rotate", "issuer")
        (pool.files / "keys/relay.members").unlink(missing_ok=True)
        restore(pool, "gateway:0", "auditor:0")
        member.start()
        assert member.says(JOINED) == name


def test_a_machine_that_has_moved_since_the_backup_is_soon_back(pool: Pool) -> None:
    mover = start(pool, "mover", pool.command("invite"))
    first = mover.says(JOINED)
    pool.command("backup", pool.folder / "backup")
    start(pool, "stays", pool.invite(int(first[1]))).says(JOINED)
    second = mover.says(r"(?s)Joined as.*" + JOINED, 120)
    verifiers = pool.named("verifier")
    pool.kill(*verifiers)
    eventually(lambda: pool.get("/v1/status").get("majority") is False, "the gateway misses them")
    for name in verifiers:
        shutil.rmtree(pool.nodes[name]["data_dir"])
        hearthmesh("restore", pool.folder / "backup", "--data-dir", pool.nodes[name]["data_dir"])
    pool.restart(*verifiers)
    eventually(lambda: pool.get("/v1/status").get("majority"), "the pool is back", 60)
    # Its old seat would be freed for absence only after 45 s.
    eventually(lambda: pool.get(f"/v1/volunteers/{second}").get("standing") == "serving", "it serves", 35)


@pytest.mark.parametrize("node", ["gateway:0", "auditor:0"])
def test_a_start_by_mistake_takes_no_folder_of_format_2_from_its_pool(pool: Pool, node: str) -> None:
    pool.kill(node)
    disk = Path(pool.nodes[node]["data_dir"])
    next(disk.glob("format-*")).rename(disk / "format-2")
    for mark in disk.glob("of-pool-*"):
        mark.unlink()
    (pool.folder / "other").mkdir()
    with Pool.by_hand(pool.folder / "other") as other:
        other.kill(node)
        other.nodes[node]["command"][-1] = f"--data-dir={disk}"
        other.start(node)
        other.command("revoke", "token", "ada")
        eventually((disk / "revoked").exists, "it follows the other pool's ledger")
        other.signal(node, signal.SIGTERM)
        assert other.has_ended(node, 60)
    pool.start(node).says("serving HTTP")


@pytest.mark.xfail(strict=True, reason="the rest of 2232: a folder of format 2 does not say whose it is")
def test_a_gateway_refuses_another_pools_folder_of_format_2(pool: Pool) -> None:
    pool.kill("gateway:0")
    disk = Path(pool.nodes["gateway:0"]["data_dir"])
    next(disk.glob("format-*")).rename(disk / "format-2")
    for mark in disk.glob("of-pool-*"):
        mark.unlink()
    (pool.folder / "other").mkdir()
    with Pool.by_hand(pool.folder / "other") as other:
        other.kill("gateway:0")
        other.nodes["gateway:0"]["command"][-1] = f"--data-dir={disk}"
        other.start("gateway:0")
        assert other.has_ended("gateway:0", 5)


def test_a_flagged_volunteers_twin_stays_out_after_a_second_restore(tmp_path: Path) -> None:
    """Its hits wait in an outage, and reach the restored ledger only once a second key has its invitation."""
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2], gateways=2) as pool:
        verifiers, holders, other = pool.named("verifier"), ["gateway:0", "auditor:0"], pool.gateways[1].url
        pool.volunteer("honest", pool.invite(1)).says(JOINED)
        pool.command("backup", tmp_path / "backup")
        word, skipping = pool.invite(2), pool.backend(lambda x, **_: x)
        cheater = start(pool, "cheater", word, "--backend", skipping, "--class", "fp32", "--skip-self-test")
        name = cheater.says(JOINED)
        serving = {"auditing": True, "reachable": [1, 1]}
        eventually(lambda: serving.items() <= pool.get("/v1/status").items(), "the first gateway audits")
        pool.kill(*verifiers, "gateway:1")
        prompts = (f"Question {number}" for number in range(10_000))

        def ask_and_count() -> bool:
            asked = {"prompt": next(prompts), "max_tokens": 2, "hearthmesh": {"check": True, "exact": False}}
            pool.gateways[0].call("POST", "/v1/completions", json=asked)
            return findings_waiting(pool, "gateway:0") >= 10

        eventually(ask_and_count, "enough hits wait", 180)
        pool.kill(*holders)
        cheater.stop()
        for node in [*verifiers, "gateway:1"]:
            shutil.rmtree(pool.nodes[node]["data_dir"])
        for node in verifiers:
            hearthmesh("restore", tmp_path / "backup", "--data-dir", pool.nodes[node]["data_dir"])
        for node in [*verifiers, "gateway:1"]:
            pool.start(node)
        twin = pool.run("twin", BINARY, "volunteer", "--join", other, "--invitation", word)
        twin.says(JOINED, 120)
        for node in holders:
            pool.start(node)
        assert eventually(pool.blamed, "the hits count", 90) == {name}
        twin.says(REFUSED)
        twin.stop()
        restore(pool)
        twin.start()
        assert twin.says(JOINED_OR_REFUSED) == REFUSED
