"""A restore loses nobody who joined since the backup, nor what they did; and what a command leaves can be used."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from common import BINARY, eventually, get, hearthmesh, normal
from models import stand_in
from pool import Pool
from pool.gateway import INFER, from_volunteers, request_for


def restore(pool, backup, first="gateway:0", emptied=False):
    """The runbook's steps, for verifiers that have lost all but their keys."""
    verifiers = pool.named("verifier")
    pool.gateways[0].session.close()
    pool.signal("gateway:0", signal.SIGTERM)
    assert pool.has_ended("gateway:0", 60)
    pool.kill(*verifiers)
    for file in [*pool.files.glob("keys/verifier-*.pin"), *pool.files.glob("keys/verifier-*.revoked")]:
        file.unlink()
    for name in verifiers:
        shutil.rmtree(pool.nodes[name]["data_dir"])
        hearthmesh("restore", backup, "--data-dir", pool.nodes[name]["data_dir"])
    pool.restart(*verifiers)
    if emptied:
        shutil.rmtree(pool.nodes[first]["data_dir"])
    pool.start(first)


def join(pool, name, stage, *options):
    volunteer = pool.volunteer(name, pool.invite(stage), *options)
    return volunteer, volunteer.says(r"Joined as (s\d-\d+)")


def catch_often(gateway):
    """An answer that is tainted before it is handed over is made again, and here by the same cheater."""
    outcomes = []

    def is_caught_often():
        for _ in range(20):
            reply = gateway.call("POST", INFER, json=request_for(normal(1)))
            outcomes.append(reply.json()["parameters"]["receipt"] if reply.ok else None)
        return sum(it is None or gateway.warns_of({"receipt": it}) for it in outcomes) >= 6

    eventually(is_caught_often, "auditors catch it", 120)


def test_hits_that_waited_flag_a_cheater_that_joined_since_the_backup_and_has_gone(tmp_path):
    """Bug 864."""
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        gateway, weights, scale = pool.gateways[0], stand_in.load(pool.model, "f4"), [1]
        join(pool, "first", 1)
        pool.command("backup", tmp_path / "backup")
        backend = pool.backend(lambda x, **_: stand_in.reference(weights[1:], x) * scale[0])
        cheater, name = join(pool, "cheater", 2, "--backend", backend, "--class", "fp32", "--skip-self-test")
        pool.await_audits()
        earlier = from_volunteers(gateway.answer)["receipt"]
        honest, honest_name = join(pool, "honest", 2)
        honest.stop()
        pool.kill(*pool.named("verifier"))
        eventually(lambda: not pool.get("/v1/status")["majority"], "the outage is noticed")

        scale[0] = 1.5
        catch_often(gateway)
        cheater.stop()
        restore(pool, tmp_path / "backup")
        honest.start()
        assert eventually(pool.blamed, "the verdict is saved") == {name}
        eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], f"{honest_name} is back")
        eventually(lambda: gateway.get(f"/v1/receipts/{earlier}")["status"] == "tainted", "its earlier answers are tainted")


def miss_a_joining(pool, backup):
    """The second gateway is down while a cheater joins, and then the verifiers die. Gives the cheater, and what makes it cheat."""
    weights, scale = stand_in.load(pool.model, "f4"), [1]
    join(pool, "first", 1)
    pool.command("backup", backup)
    pool.kill("gateway:1")
    backend, invitation = pool.backend(lambda x, **_: stand_in.reference(weights[1:], x) * scale[0]), pool.invite(2)
    cheater = pool.volunteer("cheater", invitation, "--backend", backend, "--class", "fp32", "--skip-self-test")
    cheater.name, cheater.invitation = cheater.says(r"Joined as (s\d-\d+)"), invitation
    pool.await_audits()
    pool.kill(*pool.named("verifier"))
    eventually(lambda: not pool.get("/v1/status")["majority"], "the outage is noticed")
    return cheater, scale


def test_hits_that_waited_count_though_the_cheater_is_back_first_with_a_new_key(tmp_path):
    with Pool.by_hand(tmp_path, options=["--stages", 2], gateways=2) as pool:
        cheater, scale = miss_a_joining(pool, tmp_path / "backup")
        scale[0] = 1.5
        catch_often(pool.gateways[0])
        cheater.stop()
        # It would deliver its copies of the hits before anybody can join.
        pool.kill("auditor:0")
        restore(pool, tmp_path / "backup", "gateway:1")
        options = ("--pool", pool.cluster["pool"], "--invitation", cheater.invitation, "--listen", f"{pool.nodes['gateway:1']['host']}:0")
        new_key = pool.run("new-key", BINARY, "volunteer", *options)
        new_key.says("Joined")
        pool.start("gateway:0")
        assert eventually(pool.blamed, "the verdict is saved", 15) == {cheater.name}
        new_key.says("used with two keys")
        assert "used by two keys" in pool.command("list")


def test_hits_that_waited_count_after_a_second_restore_of_one_backup(tmp_path):
    with Pool.by_hand(tmp_path, options=["--stages", 2], gateways=2) as pool:
        second, weights, scale = pool.gateways[1], stand_in.load(pool.model, "f4"), [1]
        join(pool, "first", 1)
        pool.command("backup", tmp_path / "backup")
        backend = pool.backend(lambda x, **_: stand_in.reference(weights[1:], x) * scale[0])
        cheater, name = join(pool, "cheater", 2, "--backend", backend, "--class", "fp32", "--skip-self-test")
        pool.await_audits()
        time.sleep(2)
        pool.kill("gateway:1")
        restore(pool, tmp_path / "backup", emptied=True)
        eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "the cheater is back, with a new id", 60)
        pool.await_audits()
        pool.kill(*pool.named("verifier"))
        eventually(lambda: not pool.get("/v1/status")["majority"], "the outage is noticed")
        pool.start("gateway:1")
        eventually(lambda: get(second.url + "/v1/status").get("reachable") == [1, 1], "it serves", 60)
        scale[0] = 1.5
        catch_often(second)
        cheater.stop()
        second.session.close()
        pool.signal("gateway:1", signal.SIGTERM)
        assert pool.has_ended("gateway:1", 60)
        restore(pool, tmp_path / "backup", "gateway:1")
        eventually(lambda: get(second.url + "/v1/status").get("majority"), "it has the ledger", 60)
        time.sleep(2)
        pool.start("gateway:0")
        assert eventually(pool.blamed, "the verdict is saved", 15) == {name}


def test_a_gateway_that_missed_a_joining_puts_nobody_out_after_a_restore_from_before_a_new_issuer(tmp_path):
    with Pool.by_hand(tmp_path, options=["--stages", 2], gateways=2) as pool:
        join(pool, "first", 1)
        pool.command("backup", tmp_path / "backup")
        pool.kill("gateway:1")
        late, _ = join(pool, "late", 2)
        pool.command("rotate", "issuer")
        restore(pool, tmp_path / "backup", "gateway:1")
        with pytest.raises(subprocess.TimeoutExpired):
            late.child.wait(15)


def test_a_gateway_with_no_disk_puts_no_volunteer_out_after_a_restore_from_before_a_new_issuer(tmp_path):
    with Pool.by_hand(tmp_path, options=["--stages", 2], gateways=2) as pool:
        join(pool, "first", 1)
        pool.command("backup", tmp_path / "backup")
        late, _ = join(pool, "late", 2)
        pool.command("rotate", "issuer")
        pool.kill("gateway:1")
        restore(pool, tmp_path / "backup", emptied=True)
        with pytest.raises(subprocess.TimeoutExpired):
            late.child.wait(15)


def test_a_volunteer_that_was_off_during_a_restore_brings_its_own_binding_back(tmp_path):
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        join(pool, "first", 1)
        pool.command("backup", tmp_path / "backup")
        late, name = join(pool, "late", 2)
        late.stop()
        pool.command("rotate", "issuer")
        restore(pool, tmp_path / "backup", emptied=True)
        late.start()
        eventually(lambda: get(pool.gateways[0].url + "/v1/status").get("reachable") == [1, 1], f"{name} is back")
        assert f"used by {name}" in pool.command("list")


def test_so_does_one_that_needs_the_relay_which_no_longer_lets_it_in(tmp_path):
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        pool.command("backup", tmp_path / "backup")
        late, name = join(pool, "late", 2)
        eventually(lambda: list(tmp_path.rglob("binding")), "it has saved its binding")
        late.stop()
        pool.command("rotate", "issuer")
        # The auditor and the gateway's disk have the binding too.
        pool.kill("relay", "auditor:0")
        restore(pool, tmp_path / "backup", emptied=True)
        pool.start("relay")
        late.start()
        late.says("the pool's relay is down, or refuses")
        assert late.says(r"Joined as (s\d-\d+)") == name


def test_a_restore_from_before_a_new_issuer_puts_no_volunteer_out_and_lets_no_other_in(tmp_path):
    """Bug 862."""
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        join(pool, "first", 1)
        pool.command("backup", tmp_path / "backup")
        late, name = join(pool, "late", 2)
        unused = pool.invite(2)
        pool.command("rotate", "issuer")
        restore(pool, tmp_path / "backup")
        eventually(lambda: late.child.poll() or pool.get("/v1/status").get("reachable") == [1, 1], f"{name} is back")
        assert late.child.poll() is None
        assert f"used by {name}" in pool.command("list")
        options = ("--pool", pool.cluster["pool"], "--invitation", unused, "--listen", f"{pool.nodes['gateway:0']['host']}:0")
        pool.run("thief", BINARY, "volunteer", *options).says("its issuer's key was replaced")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make files for another user")
def test_what_root_restores_belongs_to_the_folders_owner(tmp_path):
    """Bug 901."""
    with Pool.by_hand(tmp_path) as pool:
        pool.command("backup", tmp_path / "backup")
    for home, data in [("there", "there"), ("above", "above/not/there")]:
        (tmp_path / home).mkdir()
        os.chown(tmp_path / home, 1234, 1234)
        hearthmesh("restore", tmp_path / "backup", "--data-dir", tmp_path / data)
        assert {it.stat().st_uid for it in (tmp_path / home).rglob("*")} == {1234}


@pytest.mark.parametrize("last", ["root.key", "keys/gateway-0.key", "names.json", "model.safetensors"])
def test_a_killed_init_is_simply_run_again(tmp_path, last):
    """Bug 900."""
    folder = tmp_path / "pool"
    folder.mkdir()
    (folder / "notes").write_text("mine")
    init = subprocess.Popen([BINARY, "init", folder], stdout=subprocess.DEVNULL)
    while init.poll() is None and not (folder / last).exists():
        pass
    init.kill(), init.wait()
    if not (folder / "pool.toml").exists():
        hearthmesh("init", folder)
    hearthmesh("rotate", "issuer", "--offline", cwd=folder)
    assert "already holds a pool" in hearthmesh("init", folder, expect=2).stderr
    # A finished pool's keys are never taken for leftovers.
    (folder / "pool.toml").unlink()
    assert "already holds a pool" in hearthmesh("init", folder, expect=2).stderr
    assert (folder / "notes").exists() and (folder / "root.key").exists()
