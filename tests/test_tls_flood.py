"""A stranger replays one TLS hello from one address. Each costs the gateway a signature, and its sender nothing."""

import collections
import concurrent.futures
import contextlib
import multiprocessing
import resource
import socket
import ssl
import struct
import subprocess
import time

import pytest
import requests
from common import eventually
from pool import Pool, lay_out, own_loopback_address

FLOOD_S, RATE, OPEN_MAX = 30, 10_000, 15_000
GAP_S, PATIENCE_S = 0.2, 10
PORT = 8100
IP_BIND_ADDRESS_NO_PORT = 24


def flood(host, source, seconds=FLOOD_S, rate=RATE):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    sent, opened, began = ssl.MemoryBIO(), collections.deque(), time.monotonic()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="localhost").do_handshake()
    hello, number = sent.read(), 0
    while time.monotonic() < began + seconds:
        number += 1
        time.sleep(max(0, began + number / rate - time.monotonic()))
        one = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        one.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        one.setsockopt(socket.SOL_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        try:
            one.bind((source, 0))
            one.connect_ex((host, PORT))
            one.send(hello)
            opened.append(one)
        except OSError:
            one.close()
        if len(opened) > OPEN_MAX:
            opened.popleft().close()


@contextlib.contextmanager
def over_https(folder, hosts, options):
    """A pool's trusted nodes. Its gateways share one host and `folder/cert.pem`, which SSL_CERT_FILE has to name."""
    cert, key = folder / "cert.pem", folder / "key.pem"
    names = ["-subj", "/CN=pool", "-addext", f"subjectAltName=IP:{hosts['gateway'][0]}", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:4096", "-nodes", "-keyout", key, "-out", cert, *names], check=True, capture_output=True)
    lay_out(folder, hosts, ["--https", *options])
    with Pool(folder) as pool:
        for name in pool.named("gateway"):
            pool.nodes[name]["command"] += [f"--tls-cert={cert}", f"--tls-key={key}"]
        for name in pool.nodes:
            pool.start(name)
        eventually(lambda: pool.get("/v1/status").get("majority"), "the pool is up", 60)
        yield pool


@pytest.mark.parametrize("source", [
    pytest.param("127.0.0.66", id="another address"),
    pytest.param("127.0.0.1", id="the user's address", marks=pytest.mark.xfail(reason="bug 52: before a handshake nothing else tells them apart")),
])
@pytest.mark.own_cores
def test_replayed_hellos_cost_a_user_no_request(tmp_path, monkeypatch, source):
    host = own_loopback_address()
    monkeypatch.setenv("SSL_CERT_FILE", str(cert := tmp_path / "cert.pem"))
    with over_https(tmp_path, dict(verifier=[host], auditor=[host], gateway=[host]), ["--model", "tiny", "--stages", 2]) as pool:
        for stage in (1, 2):
            pool.volunteer(f"stage-{stage}", pool.invite(stage), "--class", "exact").says("Joined")

        def ask():
            """On a new connection."""
            asked, headers = {"prompt": "Hello", "max_tokens": 1}, {"Authorization": f"Bearer {pool.token}"}
            try:
                return requests.post(pool.url + "/v1/completions", json=asked, headers=headers, verify=cert, timeout=PATIENCE_S).status_code
            except requests.RequestException as error:
                return type(error).__name__

        eventually(lambda: ask() == 200, "the gateway answers")
        stranger, asked = multiprocessing.get_context("fork").Process(target=flood, args=[host, source]), []
        stranger.start()
        with concurrent.futures.ThreadPoolExecutor(100) as threads:
            while stranger.is_alive():
                asked.append(threads.submit(ask))
                time.sleep(GAP_S)
        assert stranger.exitcode == 0
        assert collections.Counter(it.result() for it in asked) == {200: len(asked)}
