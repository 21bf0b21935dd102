"""What somebody sees who taps the operator's line, copies a node's folder or reads the public pages."""

import contextlib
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
from pool import WITH_CHEATER, Pool
from pool.gateway import INFER, Gateway, request_for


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
    with Pool.up(tmp_path, WITH_CHEATER) as pool:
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
        evidence = fetch(pool.url + "/v1/verdicts/1/evidence", 10)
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


@pytest.mark.xfail(strict=True, reason="the rest of K46: a client that asks in plain HTTP is answered in it")
def test_no_backup_is_ever_sent_in_the_clear(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path) as pool:
        url, headers = pool.nodes[pool.leader()]["url"], {"Authorization": f"Bearer {pool.operator}"}
        assert requests.get(url + "/v1/backup", headers=headers, timeout=30).status_code == 403
