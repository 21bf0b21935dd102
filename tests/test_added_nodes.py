"""The operator adds a node to a running pool, as the runbook says."""

import subprocess
import time
from pathlib import Path

from common import BINARY, eventually, fetch, get, normal
from pool import Pool, own_loopback_address
from pool.gateway import from_volunteers

POOL = "pool = { stages = 2, pipelines = 2, spares = 0, verifiers = 1, gateways = 1, auditors = 1, classes = { fp32 = 1 } }"
STAND_IN_KEY = "650627d1a59963ca1213232012281f5704699cf588a5f3c6c2a5b13e8f43b00e"


def list_another(pool, role):
    """Gives its URL."""
    host = own_loopback_address()
    with open(pool.cluster["pool"], "a") as file:
        file.write(f'\n[[{role}s]]\nkey = "{STAND_IN_KEY}"\naddress = "{host}:7100"\nurl = "http://{host}:8100"\n')
    return f"http://{host}:8100"


def start_second(pool, role):
    files = f"--pool={pool.cluster['pool']}", f"--key={pool.files}/keys/{role}-1.key", f"--model={pool.model}"
    pool.run("new", BINARY, role, *files, f"--data-dir={pool.folder}/new/data")


def test_running_volunteers_open_their_hops_to_a_new_auditor(tmp_path):
    with Pool.up(tmp_path, POOL) as pool:
        gateway, url = pool.gateways[0], list_another(pool, "auditor")
        pool.command("rotate", "auditor-1")
        start_second(pool, "auditor")
        eventually(lambda: fetch(url + "/healthz"), "it is up")
        metrics = lambda: gateway.session.get(url + "/metrics", headers={"Authorization": f"Bearer {pool.operator}"}, timeout=30).text
        eventually(lambda: "\nhearthmesh_auditor_volunteers 4" in metrics(), "every volunteer dials it")

        pool.kill("gateway:0", "auditor:0")
        pool.restart("gateway:0")
        eventually(lambda: [gateway.get("/v1/status")[it] for it in ("reachable", "auditing")] == [[2, 2], True], "it audits alone")
        answers = [from_volunteers(lambda: pool.infer(normal(1))[1]) for _ in range(8)]
        for it in answers:
            gateway.call("POST", f"/v1/receipts/{it['receipt']}/check")
        eventually(lambda: set(map(gateway.status, answers)) == {"checked"}, "it is shown every hop")
        assert not pool.verdicts()


def test_a_list_is_not_complete_at_a_gateway_that_cannot_ask_a_new_one(tmp_path):
    with Pool.up(tmp_path, POOL) as pool:
        old, url = pool.gateways[0], list_another(pool, "gateway")

        def is_complete():
            time.sleep(1.1)
            return old.get(f"/v1/tainted?from_ms={int(time.time() * 1000)}")["complete"]

        eventually(is_complete, "it is the only one")
        pool.command("rotate", "gateway-1")
        assert not is_complete()

        for name in pool.named("verifier", "auditor", "gateway"):
            pool.kill(name)
            pool.start(name)
        start_second(pool, "gateway")
        eventually(lambda: all(get(it + "/v1/status").get("auditing") for it in (old.url, url)), "both are up")
        eventually(is_complete, "it has restarted")


def test_a_verifier_cannot_be_added(tmp_path):
    with Pool.up(tmp_path, POOL) as pool:
        file = Path(pool.cluster["pool"])
        before, _ = file.read_bytes(), list_another(pool, "verifier")
        run = lambda *args: subprocess.run([BINARY, *args, "--pool", file], capture_output=True, text=True)
        for refused in run("rotate", "verifier-1"), run("publish"):
            assert refused.returncode and "number of verifiers cannot change" in refused.stderr
        assert not (pool.files / "keys/verifier-1.key").exists()

        # Nor does a verifier take it from anybody else.
        pool.command("publish", "--offline")
        verifier = pool.nodes["verifier:0"]["url"] + "/v1/pool.toml"
        assert not pool.gateways[0].session.put(verifier, file.read_bytes(), timeout=30).ok
        assert fetch(verifier) == before


def test_the_runbooks_stand_in_for_a_key_serves_for_every_added_node(tmp_path):
    with Pool.by_hand(tmp_path) as pool:
        for name in ("auditor-1", "auditor-2", "gateway-1", "gateway-2"):
            list_another(pool, name.split("-")[0])
            assert "The ledger has saved it" in pool.command("rotate", name)
