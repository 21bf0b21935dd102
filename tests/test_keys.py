"""Keys are replaced while a pool runs; invitations expire, and are bound and revoked at every door."""

import contextlib
import re
import shutil
import signal
import threading
import time
import tomllib

import pytest
import requests
from common import BINARY, eventually, hearthmesh
from pool import Pool, small
from pool.gateway import Gateway

FIRST, SECOND = "s1-0", "s2-0"
POOL = f"""pool = {{ stages = 2, pipelines = 3, spares = 0 }}
cheater = [{{ volunteer = "{FIRST}", share = 1 }}, {{ volunteer = "{SECOND}", share = 1 }}]
"""


@contextlib.contextmanager
def traffic(gateway):
    """Gives a list of what each request came to, which fills while the block runs."""
    outcomes, done, client = [], threading.Event(), Gateway(gateway.url, gateway.token)

    def send():
        while not done.wait(0.01):
            try:
                outcomes.append(client.answer()["integrity"])
            except (AssertionError, requests.RequestException) as error:
                outcomes.append(repr(error))

    thread = threading.Thread(target=send)
    thread.start()
    try:
        yield outcomes
    finally:
        done.set()
        thread.join()


def catch(pool, cheater, gateway):
    eventually(lambda: [gateway.answer() for _ in range(10)] and cheater in pool.blamed(), f"{cheater} is flagged")


def test_every_nodes_key_is_replaced_under_load_and_evidence_from_before_and_after_checks(tmp_path):
    with Pool.up(tmp_path, POOL) as pool:
        pool.kill(SECOND)
        catch(pool, FIRST, pool.gateways[0])
        joiner = pool.volunteer("joiner", pool.invite(2))
        joiner.says("Joined")
        shutil.copy(pool.cluster["pool"], tmp_path / "old.toml")

        def replace(name):
            pool.kill(name)
            pool.command("rotate", name.replace(":", "-"))
            pool.restart(name)
            # Whoever is next may be the only other one that has yet to hear of it.
            time.sleep(2.5 * name.startswith("auditor"))

        with traffic(pool.gateways[0]) as first:
            for name in [*pool.named("verifier", "auditor"), "gateway:1"]:
                replace(name)
        eventually(lambda: pool.gateways[1].get("/v1/status")["reachable"] == [2, 3], "all dial the new gateway")
        pool.gateways[1].session.close()
        with traffic(pool.gateways[1]) as second:
            replace("gateway:0")
        pool.gateways[0].session.close()
        assert len(first) > 100 and second and set(first + second) <= {"audited", "unverified"}

        pool.start(SECOND)
        catch(pool, SECOND, pool.gateways[0])
        assert pool.blamed() == {FIRST, SECOND}
        old, new = (tomllib.loads(file.read_text()) for file in (tmp_path / "old.toml", joiner.folder / "volunteer-data/pool.toml"))
        keys = lambda listed: {node["key"] for role in ("gateways", "auditors", "verifiers") for node in listed[role]}
        assert new["edition"] == 10 and not keys(old) & keys(new), "a volunteer saves each edition"
        for verdict in pool.ledger():
            (tmp_path / "evidence").write_bytes(pool.gateways[0].call("GET", f"/v1/verdicts/{verdict['index']}/evidence", pool.operator).content)
            for file in (tmp_path / "old.toml", pool.cluster["pool"]):
                hearthmesh("evidence", "check", tmp_path / "evidence", "--model", pool.model, "--pool", file)
        assert "has a later file" in hearthmesh("publish", "--pool", tmp_path / "old.toml", expect=2).stderr


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.by_hand(tmp_path_factory.mktemp("doors"), relay=True, options=["--stages", 2]) as pool:
        # Daily work needs no root key.
        (pool.files / "root.key").rename(pool.folder / "root.key")
        yield pool


def state_of(pool, name):
    return [re.split(r"\s{2,}", line)[-1] for line in pool.command("list").splitlines() if f" {name} " in line]


def metric(pool, node, name):
    page = pool.gateways[0].session.get(pool.nodes[node]["url"] + "/metrics", headers={"Authorization": f"Bearer {pool.operator}"})
    return int(re.search(rf"^hearthmesh_{name} (\d+)", page.text, re.M)[1])


def download(pool, invitation):
    return pool.gateways[0].call("GET", "/v1/join/model", invitation)


def with_own_files(pool, name, invitation, *options):
    return pool.run(name, BINARY, "volunteer", "--pool", pool.cluster["pool"], "--invitation", invitation, *options)


def is_refused_at_every_door(pool, name, invitation, why):
    assert why in download(pool, invitation).json()["error"]
    # Auditors and the relay ask the ledger every 2 s.
    time.sleep(2.5)
    behind_relay = with_own_files(pool, f"{name}-relayed", invitation)
    # With a port of its own it needs no relay, and so gets further. It ends as soon as a gateway refuses it.
    pool.signal("gateway:0", signal.SIGSTOP)
    direct = with_own_files(pool, f"{name}-direct", invitation, "--listen", f"{pool.nodes['gateway:0']['host']}:0")
    direct.says(f"auditor 0 says: .*{why}")
    pool.signal("gateway:0", signal.SIGCONT)
    direct.says(f"turned this volunteer away: .*{why}")
    behind_relay.says("the pool's relay is down, or refuses")


def test_an_invitation_expires_unless_it_was_used_and_is_then_good_for_that_key_alone(pool):
    used, unused = (pool.command("invite", "--stage", 1, "--name", name, "--days", 8 / 86400) for name in ("ann", "bob"))
    expired = time.time() + 9
    assert download(pool, unused).ok and state_of(pool, "bob") == ["unused, 0 hours left"]
    volunteer = pool.volunteer("ann", used, "--class", "exact")
    name = volunteer.says(r"Joined as (\S+)\.")
    volunteer.stop()
    is_refused_at_every_door(pool, "copy", used, "used with another key")
    time.sleep(max(0, expired - time.time()))
    is_refused_at_every_door(pool, "bob", unused, "has expired")
    assert state_of(pool, "ann") + state_of(pool, "bob") == [f"used by {name}", "expired"]

    (volunteer.folder / "volunteer-data/model.safetensors").unlink()
    volunteer.start()
    volunteer.says(f"Joined as {name}")
    pool.command("revoke", "invitation", name)
    volunteer.says("withdrew the invitation")
    assert volunteer.child.wait(timeout=30) == 1
    assert state_of(pool, "ann") == ["revoked"]
    (volunteer.folder / "volunteer-data/pool.toml").unlink()
    volunteer.start()
    volunteer.says("401.*withdrew the invitation")


def test_tokens_and_invitations_are_revoked_by_name(pool):
    tokens = [pool.new_token(name) for name in ("cy", "cy", "cyd")]
    invitation = pool.command("invite", "--stage", 2, "--name", "cy", "--days", 1.1)
    pool.command("revoke", "token", "cy")
    assert state_of(pool, "cy") + state_of(pool, "cyd") == ["revoked", "revoked", "unused, 26 hours left", "good"]
    statuses = lambda: [pool.gateways[0].call("GET", "/v1/tainted", token).status_code for token in tokens]
    eventually(lambda: statuses() == [401, 401, 200], "both of its tokens are refused", 5)
    assert download(pool, invitation).ok
    pool.command("revoke", "invitation", "cy")
    eventually(lambda: not download(pool, invitation).ok, "the gateway hears of it", 5)
    is_refused_at_every_door(pool, "cy", invitation, "withdrew")


def test_a_new_issuer_voids_tokens_and_unused_invitations_and_puts_no_volunteer_out(pool):
    token, unused = pool.new_token("dee"), pool.invite(2)
    volunteer = pool.volunteer("stays", pool.invite(2), "--class", "exact")
    name = volunteer.says(r"Joined as (\S+)\.")
    status = lambda token: pool.gateways[0].call("GET", "/v1/tainted", token).status_code
    assert status(token) == 200
    assert "give --root" in hearthmesh("rotate", "issuer", cwd=pool.files, expect=2).stderr
    pool.command("rotate", "issuer", "--root", pool.folder / "root.key", "--offline")
    pool.command("publish")
    eventually(lambda: status(token) == 401, "the old token is refused", 5)
    assert status(pool.new_token("dee")) == 200 and state_of(pool, "dee") == ["of an old issuer", "good"]
    assert not download(pool, unused).ok
    volunteer.stop()
    time.sleep(2.5)
    volunteer.start()
    volunteer.says(f"Joined as {name}")

    # An auditor that has yet to hear from the ledger must not send a member away.
    pool.kill("auditor:0")
    for verifier in pool.named("verifier"):
        pool.signal(verifier, signal.SIGSTOP)
    pool.restart("auditor:0")
    time.sleep(1)
    for verifier in pool.named("verifier"):
        pool.signal(verifier, signal.SIGCONT)
    pool.operator = pool.command("token", "grace", "--operator")
    eventually(lambda: metric(pool, "auditor:0", "auditor_volunteers") == 1, "it is back at the auditor", 15)
    eventually(lambda: pool.get("/v1/status")["majority"], "the ledger is back")


def test_a_stranger_cannot_make_verifiers_parse_or_write(pool):
    verifier = Gateway(pool.nodes[pool.leader()]["url"], None)
    put = lambda body: verifier.session.put(verifier.url + "/v1/pool.toml", body, timeout=10)
    assert put("a = [" + "{}," * 500_000).status_code == 413
    assert "did not sign" in put("a = [" + "{}," * 5_000).text
    pool.operator = pool.command("token", "grace", "--operator")
    entries = lambda: metric(pool, pool.leader(), "ledger_applied_entries")
    before = entries()
    assert all(put((pool.files / "pool.toml").read_bytes()).ok for _ in range(200))
    assert entries() - before < 20


def test_a_verifier_that_was_down_while_keys_were_replaced_rejoins_by_itself(tmp_path):
    with Pool.up(tmp_path, small(5)) as pool:
        pool.kill("verifier:0")
        # As on a machine of its own.
        own = shutil.copy(pool.cluster["pool"], pool.files / "own.toml")
        away = pool.nodes["verifier:0"]
        away["command"] = [word.replace(pool.cluster["pool"], str(own)) for word in away["command"]]
        assert any(str(own) in word for word in away["command"])
        for name in ("verifier:1", "verifier:2"):
            pool.kill(name)
            pool.command("rotate", name.replace(":", "-"))
            pool.restart(name)
        pool.restart("verifier:0")
        eventually(lambda: tomllib.loads(own.read_text())["edition"] == 3, "it saves the new file")


def test_a_relay_that_restarts_without_the_ledger_still_refuses_a_revoked_invitation(tmp_path):
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        good, revoked = (pool.command("invite", "--stage", 1, "--name", name) for name in ("ann", "bob"))
        admitted = with_own_files(pool, "ann", good)
        admitted.says("Joined")
        admitted.stop()
        pool.command("revoke", "invitation", "bob")
        eventually(lambda: (pool.files / "keys/relay.revoked").exists(), "the relay saves the revocation")
        for name in pool.named("verifier", "relay"):
            pool.kill(name)
        pool.start("relay")
        admitted.start()
        admitted.says("Joined")
        with_own_files(pool, "bob", revoked).says("the pool's relay is down, or refuses")
