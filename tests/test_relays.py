"""A relay that dies shows, and a pool that has two goes on."""

import re
from functools import partial
from pathlib import Path

import requests
from common import BINARY, Process, eventually, get
from pool import RELAY_PORT, Pool, own_loopback_address
from pool.machines import JOINED


def metrics(pool: Pool, url: str) -> str:
    return requests.get(f"{url}/metrics", headers={"Authorization": f"Bearer {pool.operator}"}, timeout=10).text


def staff(pool: Pool) -> list[Process]:
    volunteers = [pool.volunteer(f"stage-{it}", pool.invite(it), "--class", "exact") for it in (1, 2)]
    eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "both have joined", 60)
    pool.await_audits()
    return volunteers


def test_a_dead_relay_shows_in_a_gateways_metrics_and_log_and_in_volunteers_lines(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        host = pool.nodes["relay"]["host"]
        own, up = f"http://{host}:{RELAY_PORT + 1000}", f'hearthmesh_relay_up{{relay="{host}:{RELAY_PORT}"}} '
        staying, restarted = staff(pool)
        eventually(lambda: get(f"{own}/healthz") and get(f"{own}/readyz"), "it has heard from the verifiers")
        assert "hearthmesh_relay_volunteers 2" in metrics(pool, own)
        assert requests.get(f"{own}/metrics", timeout=10).status_code == 401
        eventually(lambda: up + "1" in metrics(pool, pool.url), "the gateway sees it")

        pool.kill("relay")
        restarted.stop()
        restarted.start()
        eventually(lambda: "hearthmesh_relays_down 1" in metrics(pool, pool.url), "the gateway misses it")
        assert f"the relay at {host}:{RELAY_PORT} is down" in pool.log("gateway:0").read_text()
        restarted.says("kbit/s up; the pool's relay cannot be reached")
        staying.says("serving, but the pool's relay cannot be reached")

        pool.start("relay")
        restarted.says(JOINED)
        eventually(lambda: up + "1" in metrics(pool, pool.url), "the gateway sees it again")


def test_a_pool_with_two_relays_takes_volunteers_while_either_is_down(tmp_path: Path) -> None:
    host, ports = own_loopback_address(), [RELAY_PORT, RELAY_PORT + 1]
    options = ["--stages", 2, "--relay", ",".join(f"{host}:{port}" for port in ports)]
    with Pool.by_hand(tmp_path, host, options=options) as pool:
        relays = {}
        for port in ports:
            relays[port] = pool.run(f"relay-{port}", BINARY, "relay", "--pool", pool.files / "pool.toml")
            relays[port].says(f"relaying on {host}:{port}")
        staying, restarted = staff(pool)
        for port, relay in relays.items():
            relay.stop()
            # Only a relay can bring the two together, whichever each of them had chosen.
            restarted.stop()
            restarted.start()
            restarted.says(JOINED)
            pool.await_audits()
            assert pool.gateways[0].answer()
            relay.start()
            eventually(partial(get, f"http://{host}:{port + 1000}/readyz"), "it is back")
        assert len(re.findall(JOINED, staying.log.read_text())) == 1
