"""A disk that hangs, or a gateway on a slow line, holds up nothing that does not need it."""

import asyncio
import contextlib
import re
import signal
import struct
import subprocess
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
from attacks import hostile
from common import BINARY, ROOT, eventually, fetch, normal
from pool import Pool, ailments
from pool.cheaters import begin_to_cheat
from pool.gateway import Gateway

TINY = '[pool]\nmodel = "tiny"\nstages = 2\ngateways = 1\nauditors = 1\nclasses = { exact = 1 }\n'
SMALL = TINY + "pipelines = 1\nspares = 0\nverifiers = 1\n"


class Disk:
    """All of the pool's folder, logs included, as the processes see it whose commands begin with `words`."""

    def __init__(self, pool):
        self.pool, self.switches, libraries = pool, pool.folder / "switches", []
        self.switches.write_bytes(bytes(24))
        for name in "hung_disk", "machine":
            libraries.append(f"{pool.folder}/{name}.so")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", libraries[-1], ROOT / f"tests/promises/{name}.c", "-ldl"], check=True)
        self.words = ["env", "LD_PRELOAD=" + ":".join(libraries), f"MACHINE_SWITCHES={self.switches}", f"MACHINE_DISK={pool.folder}"]
        pool.callback(self.hang, False)

    def give_to(self, name, *variables):
        self.pool.kill(name)
        self.pool.nodes[name]["command"][:0] = [*self.words, *variables]
        self.pool.restart(name)
        everyone = len(self.pool.named("volunteer"))
        eventually(lambda: (it := self.pool.get("/v1/status"))["auditing"] and sum(it["reachable"]) == everyone, "all is back")
        return self

    def hang(self, on=True):
        with self.switches.open("r+b") as file:
            file.write(struct.pack("q", on))


def ask(pool, method, path, token, timeout_s, **options):
    """None if the user gives up."""
    with contextlib.suppress(requests.RequestException), Gateway(None, None).session as session:
        return session.request(method, pool.url + path, headers={"Authorization": f"Bearer {token}"}, timeout=timeout_s, **options)


def complete(pool, prompt="hello", timeout_s=40):
    reply = ask(pool, "POST", "/v1/completions", pool.token, timeout_s, json=dict(prompt=prompt, max_tokens=2, temperature=0, ignore_eos=True))
    return reply.json()["hearthmesh"] if reply else {}


def test_a_gateway_answers_through_900_abandoned_look_ups_on_a_hung_disk_and_says_what_is_wrong(tmp_path):
    with Pool.up(tmp_path, TINY + "pipelines = 2\nspares = 1\nverifiers = 3\n") as pool:
        disk, answers = Disk(pool).give_to("gateway:0"), []
        # Two canaries could have it flagged before any user has met it.
        eventually(lambda: answers.append(complete(pool)) or "s1-0" in answers[-1].get("route", ""), "it serves")
        begin_to_cheat(pool, "s1-0", share=1.0, strength=50)
        # Streams, since any other answer would be made again once a canary has brought the cheater into quarantine.
        eventually(lambda: answers.append(hostile.complete(pool, f"hello {len(answers)}") or {}) or pool.blamed(), "the cheater is flagged", 60)
        receipt = next(it["receipt"] for it in answers if "s1-0" in it.get("route", ""))
        time.sleep(3)
        disk.hang()
        with ThreadPoolExecutor(40) as users:
            for _ in range(45):
                assert complete(pool, "are you there", 10)
                for _ in range(20):
                    users.submit(ask, pool, "GET", f"/v1/receipts/{receipt}", pool.token, 1)
                    time.sleep(0.05)
        assert pool.get("/v1/status")["disk_failing"] and pool.gateways[0].call("GET", "/readyz").status_code == 503
        disk.hang(False)
        eventually(lambda: fetch(pool.url + "/readyz") and not pool.get("/v1/status")["disk_failing"], "it is well again")


def test_downloads_from_a_hung_disk_stop_no_completion(tmp_path):
    with Pool.up(tmp_path, SMALL) as pool:
        disk, invitation = Disk(pool).give_to("gateway:0"), pool.invite(1)
        download = lambda timeout_s: ask(pool, "GET", "/v1/join/model", invitation, timeout_s)
        whole = download(30).content
        disk.hang()
        # More than there are threads.
        with ThreadPoolExecutor(50) as volunteers:
            assert not any(volunteers.map(download, [0.25] * 800))
        assert complete(pool)
        assert download(30).status_code == 503
        disk.hang(False)
        assert eventually(lambda: download(30), "downloads work again").content == whole


@pytest.mark.parametrize("name", ["gateway:0", "auditor:0"])
def test_a_node_serves_and_ends_though_its_log_is_on_a_hung_disk(tmp_path, name):
    with Pool.up(tmp_path, SMALL) as pool:
        disk = Disk(pool).give_to(name, "HEARTHMESH_LOG=debug")
        disk.hang()
        # Each has something to log.
        file = Path(pool.cluster["pool"])
        file.write_text(re.sub(r'(\[\[auditors\]\][^[]*url = "[^"]*)', r"\1/moved", file.read_text()))
        pool.command("publish")
        pool.kill("verifier:0")
        pool.restart("verifier:0")
        has_edition = lambda: b"/moved" in (fetch(pool.url + "/v1/pool.toml") or b"")
        eventually(lambda: has_edition() and complete(pool, timeout_s=5).get("integrity") == "audited", "answers are audited")
        pool.command("revoke", "token", token := pool.command("token", "mallory", "--operator"))
        refuses = lambda: requests.get(pool.nodes[name]["url"] + "/metrics", headers={"Authorization": f"Bearer {token}"}, timeout=30).status_code == 401
        eventually(refuses, "it follows the ledger")
        disk.hang(False)
        eventually(lambda: "the pool file has a new edition" in pool.log(name).read_text(), "what waited is written")
        disk.hang()
        pool.signal(name, signal.SIGTERM)
        assert pool.has_ended(name, within_s=60)


def test_a_volunteer_whose_disk_hangs_serves_and_leaves(tmp_path):
    with Pool.up(tmp_path, SMALL) as pool:
        disk, home = Disk(pool), tmp_path / "guest/data"
        # The first stage stores no hops.
        guest = pool.run("guest", *disk.words, BINARY, "volunteer", "--join", pool.url, "--invitation", pool.invite(2), "--data-dir", home)
        name = guest.says(r"Joined as (s2-\d+)")
        serves = lambda: eventually(lambda: name in complete(pool).get("route", "").split(","), "it gets work", 20)
        serves()
        eventually(lambda: [*home.glob("hops/*.hops"), *home.glob("hops/ram/*.hops")], "it keeps hops")
        memory = (home / "hops/ram").resolve()
        pool.callback(subprocess.run, ["rm", "-rf", memory])
        disk.hang()
        serves()
        assert guest.stop(signal.SIGTERM) == 0


class LateLines(contextlib.AbstractContextManager):
    """Proxies that deliver all `delay_s` late, each way, however much is under way."""

    def __init__(self):
        self.delay_s, self.loop = 0, asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def __exit__(self, *_):
        self.loop.call_soon_threadsafe(self.loop.stop)

    def port_to(self, address):
        async def connect(reader, writer):
            far_reader, far_writer = await asyncio.open_connection(*address.rsplit(":", 1))
            await asyncio.gather(self.carry(reader, far_writer), self.carry(far_reader, writer))

        return asyncio.run_coroutine_threadsafe(asyncio.start_server(connect, "127.0.0.1", 0), self.loop).result().sockets[0].getsockname()[1]

    async def carry(self, reader, writer):
        with contextlib.suppress(OSError):
            while piece := await reader.read(1 << 16):
                self.loop.call_later(self.delay_s, writer.write, piece)
        self.loop.call_later(self.delay_s, writer.close)


def test_an_idle_gateway_700_ms_from_three_verifiers_costs_a_busy_one_no_audits(tmp_path):
    plan = "pool = { stages = 3, pipelines = 1, verifiers = 3, gateways = 2, auditors = 1, classes = { fp32 = 1 } }"
    with Pool.up(tmp_path, plan) as pool, LateLines() as lines:

        def load(seconds):
            marks, end = Counter(), time.monotonic() + seconds
            while time.monotonic() < end:
                marks[pool.infer(normal(64))[1]["integrity"]] += 1
                time.sleep(0.01)
            return marks

        addresses = [it["address"] for it in tomllib.loads(Path(pool.cluster["pool"]).read_text())["verifiers"]]
        ailments.restart_with(pool, "gateway:1", ailments.detours({it: lines.port_to(it) for it in addresses}))
        eventually(lambda: pool.gateways[1].get("/v1/status")["auditing"], "the second gateway is back")
        pool.await_audits()
        before = load(10)
        assert before["audited"] >= 0.99 * before.total()
        lines.delay_s = 0.35
        load(8)
        assert not pool.gateways[1].get("/v1/status")["auditing"], "the line is slow enough"
        during = load(20)
        assert during["audited"] >= 0.95 * during.total()
