"""docs/operating.md's pool on one public host. It has a network of its own, with only loopback, and Pebble for an authority."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import BINARY, ROOT, Process, eventually, hearthmesh
from pool.tls import trusted_context

AUTHORITY = "https://127.0.0.1:14000/dir"
VALID_S = 45
[STEPS] = re.findall(r"## On one public host.*?```console\n(.*?)```", (ROOT / "docs/operating.md").read_text(), re.S)
UNIT = (ROOT / "deploy/hearthmesh.service").read_text()


class Host(contextlib.ExitStack):
    """Runs programs in that network, until its `with` ends."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        holder = self.run("network", "unshare", "--net", "sh", "-c", "ip link set lo up && echo up && exec sleep 900")
        holder.says("up")
        self.enter = ["nsenter", f"--net=/proc/{holder.child.pid}/ns/net"]

    def run(self, name: str, *command: object) -> Process:
        process = Process(self.folder / name, *command)
        self.callback(process.stop)
        return process

    def shell(self, line: str) -> str:
        return subprocess.run([*self.enter, "bash", "-ec", line], capture_output=True, text=True, timeout=120).stdout

    def serial(self) -> str:
        """Of the gateway's certificate. Empty unless the authority has signed it for its name."""
        client = "openssl s_client -connect 127.0.0.1:8100 -verify_return_error -verify_hostname localhost -CAfile $SSL_CERT_FILE"
        return self.shell(f"shown=$({client} </dev/null); openssl x509 -noout -serial <<<$shown")


@pytest.fixture
def host(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Host]:
    trusted_context(tmp_path, monkeypatch)
    monkeypatch.setenv("PATH", f"{BINARY.parent}:{os.environ['PATH']}")
    monkeypatch.setenv("no_proxy", "*")
    with Host(tmp_path) as host:
        yield host


def start_pebble(host: Host) -> Process:
    own = {"certificate": str(host.folder / "loopback.pem"), "privateKey": str(host.folder / "loopback.key")}
    ports = {
        "listenAddress": "127.0.0.1:14000",
        "managementListenAddress": "127.0.0.1:15000",
        "httpPort": 80,
        "tlsPort": 443,
    }
    (config := host.folder / "pebble.json").write_text(
        json.dumps({"pebble": own | ports | {"certificateValidityPeriod": VALID_S}})
    )
    calm = "PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0"
    pebble = host.run("pebble", *host.enter, "env", *calm, "pebble", "-config", config)
    root = eventually(
        lambda: host.shell("curl -sf --cacert $SSL_CERT_FILE https://127.0.0.1:15000/roots/0"), "it is up"
    )
    with open(os.environ["SSL_CERT_FILE"], "a") as trusted:
        trusted.write(root)
    return pebble


def test_the_guides_commands_give_a_pool_whose_certificate_is_fetched_kept_and_renewed(host: Host) -> None:
    folder = host.folder / "pool"

    def here(text: str) -> str:
        text = re.sub(r"--acme \S+", f"--acme {AUTHORITY}", text).replace("pool.example.org", "localhost")
        return text.replace("/var/lib/hearthmesh-pool", str(folder)).replace("MODEL.gguf", "tiny --stages 2")

    steps = here(STEPS).replace("\\\n", "").splitlines()
    assert len(steps) <= 8
    init, invite, token = (it for it in steps if it.startswith("hearthmesh"))
    pebble = start_pebble(host)
    host.shell(init)
    link, token = host.shell(invite).strip(), host.shell(token).strip()
    for key in ("root.key", "issuer.key"):
        (folder / key).unlink()
    service = host.run("service", *host.enter, BINARY, *re.findall("^ExecStart=(.*)", here(UNIT), re.M)[0].split()[1:])
    first = eventually(host.serial, "it has a certificate", 60)
    for name in ("ada", "lin"):
        host.run(name, *host.enter, BINARY, "volunteer", "--join", link, "--device", "cpu", "--threads", 1)
    asked = """--json '{"prompt": "Hi", "max_tokens": 2}' https://localhost:8100/v1/completions"""
    eventually(
        lambda: host.shell(f"curl -sf --cacert $SSL_CERT_FILE --oauth2-bearer {token} {asked}"), "it answers", 120
    )

    eventually(lambda: host.serial() not in ("", first), "it is renewed", 2 * VALID_S)
    service.says("(?s)CertCacheStore.*CertCacheStore")
    pebble.stop()
    service.stop(signal.SIGTERM)
    service.start()
    service.says("DeployedCachedCert")


def test_acme_needs_a_name(tmp_path: Path) -> None:
    assert "DNS name" in hearthmesh("init", tmp_path, "--acme", AUTHORITY, expect=2).stderr


def test_every_link_in_the_tarballs_pages_leads_somewhere(tmp_path: Path) -> None:
    assert "scripts/gather-docs" in (ROOT / "scripts/release").read_text()
    subprocess.run([sys.executable, ROOT / "scripts/gather-docs", tmp_path], check=True)
    prose = {it: re.sub(r"(?s)```.*?```|`[^`\n]*`", "", it.read_text()) for it in tmp_path.rglob("*.md")}
    links = [(page, it) for page, text in prose.items() for it in re.findall(r"\]\(([^)#:]+)[#)]", text)]
    assert len(links) > 150
    assert [(page.name, it) for page, it in links if not (page.parent / it).exists()] == []
