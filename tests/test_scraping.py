"""A scraper with the settings that we ship sends its token only over TLS, and only to the pool's own nodes."""

import http.client
import socket
import ssl
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
import yaml
from common import ROOT, eventually
from pool import Pool
from test_relays import RELAY_PORT

JOBS = yaml.safe_load((ROOT / "deploy/prometheus.yml").read_text())["scrape_configs"]


def scrape(url: str, settings: dict[str, Any], certificates: str, token: str) -> int | None:
    """None while nobody listens."""
    target, trust = urlsplit(url), ssl.create_default_context(cadata=certificates)
    connection = http.client.HTTPConnection(target.netloc)
    try:
        plain = socket.create_connection((target.hostname, target.port), timeout=30)
    except ConnectionRefusedError:
        return None
    with plain, trust.wrap_socket(plain, server_hostname=settings["server_name"]) as connection.sock:
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status


def test_the_scrapers_settings_send_no_token_in_the_clear() -> None:
    assert {it.get("scheme") for it in JOBS} == {"https"}
    assert not any(it.get("tls_config", {}).get("insecure_skip_verify") for it in JOBS)


def test_each_node_proves_its_key_to_a_scraper(tmp_path: Path) -> None:
    settings = {it["job_name"]: it.get("tls_config") for it in JOBS}
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        host = pool.nodes["relay"]["host"]
        token, certificates = pool.command("token", "prometheus", "--metrics"), pool.command("certificates")
        urls = {role: pool.nodes[f"{role}:0"]["url"] for role in ("auditor", "verifier")}
        each = [it + "-----END CERTIFICATE-----" for it in certificates.split("-----END CERTIFICATE-----")[:-1]]
        for role, url in (urls | {"relay": f"http://{host}:{RELAY_PORT + 1000}"}).items():
            asked = url, settings[f"hearthmesh-{role}"]
            eventually(lambda it=asked: scrape(*it, certificates, token) == 200, f"the {role} is scraped", 60)
            # The first is a gateway's.
            with pytest.raises(ssl.SSLCertVerificationError):
                scrape(*asked, each[0], token)
