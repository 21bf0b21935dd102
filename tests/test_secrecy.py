"""What somebody sees who taps the operator's line, copies a node's folder or reads the public pages."""

import contextlib
import re
import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import requests
from common import eventually, fetch, hearthmesh, normal
from pool import WITH_CHEATER, Pool, lay_out, own_loopback_address
from pool.gateway import INFER, Gateway, request_for
from pool.machines import JOINED, by_link, tiny_pool


@contextlib.contextmanager
def tap(url: str) -> Iterator[tuple[str, bytearray]]:
    """Another URL that leads to `url`, and all that passes there, either way."""
    seen, target = bytearray(), urlsplit(url)

    class Forward(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection((target.hostname, target.port or 80)) as far:
                other = {self.request: far, far: self.request}
                while data := (end := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                    seen.extend(data)
                    other[end].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Forward) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}", seen
        finally:
            server.shutdown()


def reaching(pool: Pool, node: str, url: str) -> Path:
    """A pool file in which `node` has this `url`."""
    file = pool.files / "tapped.toml"
    file.write_text(Path(pool.cluster["pool"]).read_text().replace(pool.nodes[node]["url"], url))
    return file


@pytest.mark.parametrize(
    ("node", "command"), [("verifier:0", "backup file"), ("verifier:0", "list"), ("gateway:0", "usage")]
)
def test_no_command_sends_its_token_or_gets_a_backup_in_the_clear(tmp_path: Path, node: str, command: str) -> None:
    with Pool.by_hand(tmp_path) as pool, tap(pool.nodes[node]["url"]) as (url, seen):
        eventually(lambda: fetch(pool.nodes["verifier:0"]["url"] + "/v1/verdicts"), "the first verifier can read")
        done = hearthmesh(*command.split(), "--pool", reaching(pool, node, url), cwd=tmp_path)
        assert seen and url not in done.stderr
        assert not any(it in seen for it in (b"hm1.operator", b"HTTP/1.1"))


def test_a_node_with_another_key_is_sent_no_token(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, gateways=2) as pool:
        done = hearthmesh("usage", "--pool", reaching(pool, "gateway:0", pool.gateways[1].url))
        assert "has not proved the key" in done.stderr


def test_a_scrapers_token_reads_only_metrics(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path) as pool:
        token = pool.command("token", "prometheus", "--metrics")

        def status(node: str, path: str) -> int:
            headers = {"Authorization": f"Bearer {token}"}
            return requests.get(pool.nodes[node]["url"] + path, headers=headers, timeout=30).status_code

        assert {status(node, "/metrics") for node in pool.nodes} == {200}
        assert {status("verifier:0", "/v1/backup"), status("gateway:0", "/v1/tainted")} == {403}


def findings_waiting(pool: Pool, node: str) -> int:
    metrics = Gateway(pool.nodes[node]["url"], pool.operator).call("GET", "/metrics").text
    return int(metrics.split("\nhearthmesh_findings_waiting ")[1].split()[0])


def test_no_outbox_shows_the_rows_of_a_hit_that_waits(tmp_path: Path) -> None:
    # Only one hop in five is drawn. One who altered a tenth of them could go unseen for all of the wait.
    with Pool.up(tmp_path, WITH_CHEATER.replace("share = 0.1", "share = 1.0")) as pool:
        pool.kill(*pool.named("verifier"))

        def ask_and_count() -> bool:
            pool.gateways[0].answer()
            return findings_waiting(pool, "gateway:1") >= 2

        eventually(ask_and_count, "the other gateway carries hits", 90)
        outboxes = [Path(pool.nodes[it]["data_dir"], "outbox.redb") for it in pool.named("gateway", "auditor")]
        disks = b"".join(it.read_bytes() for it in outboxes)
        pool.restart(*pool.named("verifier"))

        def ask_and_look() -> set[str]:
            pool.gateways[0].call("POST", INFER, json=request_for(normal(1)))
            return set(pool.blamed())

        eventually(ask_and_look, "the cheater is flagged", 90)
        evidence = pool.evidence(1)
        pieces = [evidence[at : at + 200] for at in range(0, len(evidence) - 200, 200)]
        rows = [it for it in pieces if len(set(it)) > 60]
        assert rows and not any(it in disks for it in rows)


def test_only_an_operators_summary_of_a_verdict_names_canaries_and_audited_neighbours(tmp_path: Path) -> None:
    with Pool.up(tmp_path, WITH_CHEATER) as pool:
        pool.catch_cheater()
        whole = pool.gateways[0].get("/v1/verdicts/1", pool.operator)["steps"]
        assert whole and all("is_canary" in it for it in whole)
        for public in pool.get("/v1/verdicts/1")["steps"], pool.gateways[0].get("/v1/verdicts/1")["steps"]:
            assert len(public) == len(whole) and not any({"is_canary", "request"} & set(it) for it in public)
            assert {hop["level"] for it in public for hop in it["route"]} == {None}


def test_no_backup_is_ever_sent_in_the_clear(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path) as pool:
        url, headers = pool.nodes[pool.leader()]["url"], {"Authorization": f"Bearer {pool.operator}"}
        assert requests.get(url + "/v1/backup", headers=headers, timeout=30).status_code == 403


def test_a_verifier_on_a_network_takes_only_a_scrapers_token_in_the_clear(tmp_path: Path) -> None:
    host = own_loopback_address()
    lay_out(tmp_path, {"verifier": [host], "auditor": [host], "gateway": [host]})
    with Pool(tmp_path) as pool:
        # Nobody dials that name: the verifier has no peer, and listens on loopback.
        file, url = Path(pool.cluster["pool"]), pool.nodes["verifier:0"]["url"]
        file.write_text(file.read_text().replace(url, "http://verifier.example:8300"))
        pool.command("publish", "--offline")
        pool.nodes["verifier:0"]["command"] += ["--http", f"{host}:8300"]
        pool.restart("verifier:0")

        def status(path: str, token: str) -> int:
            return requests.get(url + path, headers={"Authorization": f"Bearer {token}"}, timeout=30).status_code

        assert {status(it, pool.operator) for it in ("/metrics", "/v1/register", "/v1/verdicts/1/evidence")} == {403}
        assert status("/metrics", pool.command("token", "prometheus", "--metrics")) == 200


def plain_paths(seen: bytearray) -> set[str]:
    return {it.decode() for it in re.findall(rb"[A-Z]{3} (/\S*) HTTP/1.1", seen)}


@pytest.mark.parametrize("way", ["link", "word"])
def test_a_volunteer_sends_no_invitation_in_the_clear(tmp_path: Path, way: str) -> None:
    with tiny_pool(tmp_path) as pool, tap(pool.url) as (url, seen):
        # Its count of what it has given goes to the gateway of the pool file.
        file = Path(pool.cluster["pool"])
        pool.kill("gateway:0")
        file.write_text(file.read_text().replace(pool.url, url))
        pool.command("publish")
        pool.nodes["gateway:0"]["command"] += ["--http", pool.url.removeprefix("http://")]
        pool.start("gateway:0")
        eventually(lambda: pool.get("/v1/status").get("majority"), "the gateway is back", 60)
        seen.clear()
        invited = [pool.command("invite")] if way == "link" else [url, "--invitation", pool.invite(1)]
        machine = by_link(pool, "machine", *invited)
        name = machine.says(JOINED)
        eventually(lambda: "hours" in pool.get(f"/v1/volunteers/{name}"), "it has told its count", 90)
        machine.stop()
        assert len(seen) > 100_000, "the weights came this way"
        assert {it.partition("?")[0] for it in plain_paths(seen)} <= {"/v1/status", "/v1/pool.toml"}
        assert b"bearer" not in seen.lower()


FIRST_STAGE_CHEATS = """[pool]
stages = 2
pipelines = 1
spares = 0
verifiers = 1
auditors = 1
gateways = 1
classes = { exact = 1 }
[[cheater]]
volunteer = "s1-0"
share = 1.0
"""


@pytest.fixture(scope="module")
def caught(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Pool, list[bytes]]]:
    """A pool of the stand-in whose first verdict is on the stage that reads users' inputs, and those inputs."""
    with pytest.MonkeyPatch.context() as patch:
        # Or the evidence might hold only canaries.
        patch.setenv("HEARTHMESH_CANARY_SHARE", "0")
        pool = Pool.up(tmp_path_factory.mktemp("caught"), FIRST_STAGE_CHEATS)
    with pool:
        inputs = []

        def ask_and_look() -> set[str]:
            x = normal(1)
            inputs.append(x.tobytes())
            pool.gateways[0].call("POST", INFER, json=request_for(x))
            return set(pool.blamed())

        eventually(ask_and_look, "the cheater is flagged", 90)
        yield pool, inputs


def test_public_evidence_has_no_users_row(caught: tuple[Pool, list[bytes]]) -> None:
    pool, inputs = caught
    assert any(it in pool.evidence(1) for it in inputs), "there is something to give away"
    for node in "gateway:0", "verifier:0":
        for token, status in (None, 401), (pool.token, 403):
            reply = Gateway(pool.nodes[node]["url"], token).call("GET", "/v1/verdicts/1/evidence")
            assert reply.status_code == status and not any(it in reply.content for it in inputs)
    assert {pool.gateways[0].session.get(f"{pool.url}/v1/verdicts/1/{it}").status_code for it in ("pool", "model")} == {
        401
    }


def test_evidence_is_not_fetched_in_the_clear(caught: tuple[Pool, list[bytes]], tmp_path: Path) -> None:
    pool, _ = caught
    with tap(pool.url) as (url, seen):
        hearthmesh("evidence", "fetch", 1, "--from", url, "--token", pool.operator, cwd=tmp_path)
    evidence = (tmp_path / "verdict-1/evidence").read_bytes()
    assert evidence == pool.evidence(1) and evidence[:500] not in seen
    assert plain_paths(seen) == {"/v1/pool.toml"} and pool.operator.encode() not in seen


def test_a_token_goes_to_no_gateway_that_nothing_vouches_for(caught: tuple[Pool, list[bytes]], tmp_path: Path) -> None:
    pool, _ = caught
    fetch_from = ["evidence", "fetch", 1, "--token", pool.operator, "--from"]
    hearthmesh("init", tmp_path / "other")
    with tap(pool.nodes["verifier:0"]["url"]) as (url, _seen):
        assert "has not proved the key" in hearthmesh(*fetch_from, url, cwd=tmp_path, expect=2).stderr
    said = hearthmesh(*fetch_from, pool.url, cwd=tmp_path / "other", expect=2).stderr
    assert "not from this pool" in said
