"""Changes the model under volunteers who each have a slow line of their own, and times the gap in the answers.

    cd tests && unshare --net python -m manual.model_change FOLDER [--mirror]

The lines bring 1 to 8 Mbit/s, so a stage of 12 MB takes 12 to 100 s. Each of two gateways, and the mirror, sends 40 Mbit/s.
A user asks each gateway all the time, until every volunteer serves the new model.
"""

import argparse
import contextlib
import itertools
import re
import shutil
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

import requests
from common import BINARY, eventually
from models import small
from pool import Pool, lay_out
from pool.machines import JOINED
from test_nat import sh

GATEWAYS, MIRROR, OTHERS = ["10.9.0.1", "10.9.0.2"], "10.9.0.3", "10.9.0.4"
SERVERS = [*GATEWAYS, MIRROR]
LINES_MBIT = [8, 4, 2, 1]

parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("folder", type=Path)
parser.add_argument("--volunteers", type=int, default=32)
parser.add_argument("--mirror", action="store_true")
args = parser.parse_args()


def lay_network() -> None:
    sh("ip link set lo up; ip link add town type bridge; ip link set town up gso_max_size 1500")
    sh("tc qdisc add dev town root handle 1: htb")
    sh(f"ip addr add {OTHERS}/24 dev town")
    for number, host in enumerate(SERVERS, 1):
        sh(f"""ip addr add {host}/24 dev town
               tc class add dev town parent 1: classid 1:{number} htb rate 40mbit quantum 1500
               tc qdisc add dev town parent 1:{number} pfifo limit 100
               tc filter add dev town parent 1: protocol ip u32 match ip src {host} flowid 1:{number}""")


def home(pool: Pool, number: int) -> list[str]:
    """The words that run a program behind a line of its own."""
    holder = pool.run(f"line-{number}", "unshare", "--net", "sh", "-c", "echo up && exec sleep 9999")
    holder.says("up")
    enter, mbit = ["nsenter", f"--net=/proc/{holder.child.pid}/ns/net"], LINES_MBIT[number // 2 % len(LINES_MBIT)]
    sh(f"""ip link add line{number} type veth peer name eth0 netns {holder.child.pid}
           ip link set line{number} master town up
           tc qdisc add dev line{number} root tbf rate {mbit}mbit burst 16k latency 100ms
           {" ".join(enter)} sh -ec 'ip link set lo up; ip addr add 10.9.0.{100 + number}/24 dev eth0; ip link set eth0 up'""")
    return enter


def sent_mb() -> list[float]:
    """By each of the servers to the volunteers, with all that passes on their links."""
    shown = (sh(f"tc -s class show dev town classid 1:{it + 1}").stdout for it in range(len(SERVERS)))
    return [round(int(re.findall(r"Sent (\d+)", it)[0]) / 1e6, 1) for it in shown]


class User(threading.Thread):
    def __init__(self, url: str, token: str) -> None:
        super().__init__(daemon=True)
        self.url, self.token, self.is_done = url, token, False
        self.answers: list[tuple[float, tuple[int, ...], str]] = []
        self.start()

    def run(self) -> None:
        asked: dict[str, Any] = {
            "prompt": "Hello",
            "max_tokens": 4,
            "temperature": 0,
            "ignore_eos": True,
            "return_token_ids": True,
        }
        bearer = {"Authorization": f"Bearer {self.token}"}
        while not self.is_done:
            with contextlib.suppress(requests.RequestException):
                reply = requests.post(self.url + "/v1/completions", json=asked, headers=bearer, timeout=120)
                reply.raise_for_status()
                ids, label = reply.json()["choices"][0]["token_ids"], reply.json()["hearthmesh"]["integrity"]
                self.answers.append((time.monotonic(), tuple(ids), label))
            time.sleep(0.25)

    def report(self, began: float) -> None:
        self.is_done = True
        self.join()
        times = [began, *(it[0] for it in self.answers), time.monotonic()]
        gaps = [(round(a - began), round(b - a, 1)) for a, b in itertools.pairwise(times) if b - a > 3]
        print(f"{self.url}: gaps of over 3 s, as (at, for): {gaps}; {dict(Counter(it[2] for it in self.answers))}")
        in_turn = [ids for ids, _ in itertools.groupby(it[1] for it in self.answers)]
        assert len(in_turn) == 2, f"all answers are the old model's, and then the new one's: {in_turn}"


folder = args.folder.resolve()
(site := folder / "site").mkdir(parents=True)
lay_network()
old = small.write(folder / "old.gguf", width=256, hidden=256, heads=2, kv_heads=1)
new = small.write(folder / "new.gguf", width=1024, hidden=3200, heads=8, kv_heads=1)
options = ["--model", old, "--stages", 2, *(["--mirror", f"http://{MIRROR}:8000"] if args.mirror else [])]
lay_out(folder, {"verifier": [OTHERS] * 3, "auditor": [OTHERS], "gateway": GATEWAYS}, options, coarse=False)

with Pool(folder) as pool:
    shutil.copytree(pool.files / "model", site / "model")
    pool.run("site", sys.executable, "-m", "http.server", "--bind", MIRROR)
    for name, host in zip(pool.named("gateway"), GATEWAYS, strict=True):
        pool.nodes[name]["command"] += [f"--listen={host}:7100", f"--http={host}:8100"]
    for name in pool.nodes:
        pool.start(name)
    eventually(lambda: pool.get("/v1/status").get("auditing"), "the pool is up", 120)
    join = [BINARY, "volunteer", "--join", pool.command("invite", "--uses", args.volunteers), "--threads", 1]
    machines = [pool.run(f"pc-{it}", *home(pool, it), *join, "--device", "cpu") for it in range(args.volunteers)]
    for machine in machines:
        machine.says(JOINED)
    print(f"To join, the gateways and the mirror sent {sent_mb()} MB.")
    began, users = time.monotonic(), [User(it.url, pool.token) for it in pool.gateways]
    eventually(lambda: all(it.answers for it in users), "the old model answers", 60)

    pool.command("change-model", new)
    [made] = pool.files.glob("model-*")
    shutil.copytree(made, site / made.name)
    eventually(lambda: all(it.log.read_text().count("Joined as") > 1 for it in machines), "all have changed", 900)
    time.sleep(10)
    print(f"A stage has {(made / 'stage-2.int.gguf').stat().st_size / 1e6:.1f} MB.", end=" ")
    print(
        f"After {time.monotonic() - began:.0f} s all serve it, and the gateways and the mirror have sent {sent_mb()} MB."
    )
    for user in users:
        user.report(began)
