"""A pool of real processes, as its `cluster.json` describes it. Every test and attack starts one here.

    with Pool.up(folder, scenario) as pool:    # a scenario's nodes, cheaters included, from `hearthmesh-lab up`
    with Pool.by_hand(folder) as pool:         # the trusted nodes, as docs/operating.md starts them; then `pool.volunteer`

The pool's own files are in `folder/pool`. Processes are signalled by handle, never by name.
"""

import contextlib
import functools
import json
import os
import random
import select
import shutil
import signal
import time
import tomllib
import urllib.request
from pathlib import Path

import numpy as np
from backend import Backend
from common import BINARY, JSON_LENGTH, LAB, NO_PROXY, Process, eventually, fetch, get, hearthmesh, normal
from models import stand_in

from pool.gateway import INFER, Gateway

START_TIMEOUT_S = 120
RELAY_PORT = 7400
CHEATER = "s3-0"
HONEST = "[pool]\npipelines = 2\nverifiers = 3\nauditors = 1\n"
WITH_CHEATER = HONEST + f'[[cheater]]\nvolunteer = "{CHEATER}"\nshare = 0.1\n'


def small(verifiers):
    return f"pool = {{ stages = 2, pipelines = 1, spares = 0, verifiers = {verifiers}, gateways = 1, auditors = 1 }}"


def own_loopback_address():
    """On which the usual ports are free."""
    return "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))


@functools.cache
def init_takes(option):
    """Earlier releases found pools too, to record their formats. They did unasked what these options ask for."""
    return option in hearthmesh("init", "--help").stdout


def lay_out(folder, hosts, options=(), relay=None, coarse=True):
    """Makes a pool's files with the operator's commands, and starts nothing. `hosts` has a list of addresses for each trusted role.

    Promises must hold with coarse volunteers, so it asks for a pool that takes them. With `coarse=False` the pool is `init`'s default.
    """
    needs = {
        "--coarse": coarse and not {"--exact", "--coarse"} & set(options),
        "--plain-http": not {"--https", "--plain-http"} & set(options) and not all(it.startswith("127.") for it in hosts["gateway"]),
    }
    options = [*options, *(option for option, is_needed in needs.items() if is_needed and init_takes(option))]
    files = folder / "pool"
    placed = [f"--{role}s=" + ",".join(addresses) for role, addresses in hosts.items()]
    hearthmesh("init", files, *placed, *options, *(["--relay", f"{relay}:{RELAY_PORT}"] if relay else []))
    (files / "logs").mkdir()
    listed = tomllib.loads((files / "pool.toml").read_text())
    nodes = [
        describe(folder, f"{role}:{index}", role, host) | dict(url=listed[role + "s"][index].get("url"))
        for role, addresses in hosts.items()
        for index, host in enumerate(addresses)
    ]
    if relay:
        [key] = files.glob("keys/relay*")
        command = [str(BINARY), "relay", f"--pool={files}/pool.toml", f"--key={key}"]
        nodes.append(dict(name="relay", role="relay", host=relay, url=None, command=command))
    token = lambda *args: hearthmesh("token", *args, cwd=files).stdout.strip()
    model = files / "model" if (files / "model").is_dir() else files / "model.safetensors"
    described = dict(model=str(model), pool=str(files / "pool.toml"), processes=nodes)
    described |= dict(token=token("ada", "--rate", 0), operator_token=token("operator", "--operator"))
    (files / "cluster.json").write_text(json.dumps(described, indent=1))


def describe(folder, name, role, host):
    """A node's entry in `cluster.json`."""
    stem = name.replace(":", "-")
    data_dir = str(folder / "data" / stem)
    command = [str(BINARY), role, f"--pool={folder}/pool/pool.toml", f"--key={folder}/pool/keys/{stem}.key", f"--data-dir={data_dir}"]
    return dict(name=name, role=role, host=host, url=None, data_dir=data_dir, command=command)


def has_stopped(pid):
    """Once one thread has, the others do nothing more of their own."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        states = (it.read_text().rpartition(")")[2].split()[0] for it in Path(f"/proc/{pid}/task").glob("*/stat"))
        return "T" in states
    return False


class Pool(contextlib.ExitStack):
    """Whatever it starts ends with its `with`."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.files = folder, folder / "pool"
        self.cluster = json.loads((self.files / "cluster.json").read_text())
        self.model, self.token, self.operator = (self.cluster[key] for key in ("model", "token", "operator_token"))
        self.nodes = {node["name"]: node for node in self.cluster["processes"]}
        self.gateways = [Gateway(self.nodes[name]["url"], self.token) for name in self.named("gateway")]
        self.url = self.gateways[0].url
        self.handles = {}
        for name, node in self.nodes.items():
            if "pid" in node:
                with contextlib.suppress(ProcessLookupError):
                    self.take_handle(name)

    @classmethod
    def up(cls, folder, scenario):
        folder.mkdir(exist_ok=True)
        (folder / "scenario.toml").write_text(scenario)
        up = Process(folder, LAB, "up", "scenario.toml", "--dir", folder / "pool")
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(up.stop, signal.SIGTERM)
            up.says("The pool is up", START_TIMEOUT_S)
            pool = cls(folder)
            for gateway in pool.gateways:
                eventually(lambda: gateway.get("/v1/status")["auditing"], "each gateway audits")
                # Or a test's first fault or count could meet the audit of a request that warmed the pool up.
                metrics = urllib.request.Request(gateway.url + "/metrics", headers={"Authorization": f"Bearer {pool.operator}"})
                eventually(lambda: b"hearthmesh_audits_pending 0" in (fetch(metrics, 10) or b""), "the first audits end", START_TIMEOUT_S)
            pool.enter_context(on_failure.pop_all())
        return pool

    @classmethod
    def by_hand(cls, folder, host=None, relay=False, options=(), gateways=1, coarse=True):
        """All on `host`: by default a loopback address of their own. `options` are for `init`."""
        host = host or own_loopback_address()
        lay_out(folder, dict(verifier=[host] * 3, auditor=[host], gateway=[host] * gateways), options, relay and host, coarse)
        with contextlib.ExitStack() as on_failure:
            pool = on_failure.enter_context(cls(folder))
            for name in pool.nodes:
                pool.start(name)
            for gateway in pool.gateways:
                # So it has heard from a majority, and from the auditor.
                eventually(lambda: get(gateway.url + "/v1/status", 10).get("auditing"), "each gateway audits", START_TIMEOUT_S)
            on_failure.pop_all()
        return pool

    # Its nodes.

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def log(self, name, suffix="log"):
        return self.files / "logs" / f"{name.replace(':', '-')}.{suffix}"

    def take_handle(self, name):
        self.handles[name] = os.pidfd_open(self.nodes[name]["pid"])
        self.callback(os.close, self.handles[name])

    def start(self, name):
        node = self.nodes[name]
        process = Process(self.files, *node["command"], log=self.log(name))
        self.callback(process.stop)
        node["pid"] = process.child.pid
        self.take_handle(name)
        return process

    def restart(self, *names):
        """Starts nodes that were killed, and waits until they are ready."""
        for name in names:
            self.start(name)
        for name in names:
            eventually(lambda: fetch(self.nodes[name]["url"] + "/readyz", 10) is not None, f"{name} is ready")

    def signal(self, name, number):
        """After SIGSTOP it waits: all threads run on until the one that takes the signal gets a core."""
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.handles[name], number)
        deadline = time.monotonic() + 30
        while number == signal.SIGSTOP and not (has_stopped(self.nodes[name]["pid"]) or self.has_ended(name)):
            assert time.monotonic() < deadline, f"{name} does not stop"
            time.sleep(0.001)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            assert self.has_ended(name, within_s=30), f"{name} is still there"

    def has_ended(self, name, within_s=0):
        # With a thousand requests waiting, a handle's number is too high for `select.select`.
        watch = select.poll()
        watch.register(self.handles[name], select.POLLIN)
        return bool(watch.poll(within_s * 1000))

    def pin(self, name, cores):
        if not self.has_ended(name):
            for thread in Path(f"/proc/{self.nodes[name]['pid']}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

    def copy_disk(self, name):
        """Keeps a trusted node's disk as it is at this moment, in a folder beside it whose name ends in `.old`."""
        self.signal(name, signal.SIGSTOP)
        # Calls to the kernel that had begun take a moment to end.
        time.sleep(0.02)
        shutil.copytree(disk := self.nodes[name]["data_dir"], f"{disk}.old")
        self.signal(name, signal.SIGCONT)

    def leader(self):
        """The verifier that leads in the highest term, or the first if none does."""
        states = {name: get(self.nodes[name]["url"] + "/v1/replica") for name in self.named("verifier")}
        return max(states, key=lambda name: (states[name].get("phase") == "leading", states[name].get("term") or 0))

    # What operators and volunteers do.

    def command(self, *args, **options):
        return hearthmesh(*args, "--pool", self.cluster["pool"], **options).stdout.strip()

    def new_token(self, user, rate=0):
        return self.command("token", user, "--rate", rate)

    def invite(self, stage):
        return self.command("invite", "--stage", stage)

    def run(self, name, *command):
        """Any other process, in a folder of its own."""
        process = Process(self.folder / name, *command)
        self.callback(process.stop)
        return process

    def volunteer(self, name, invitation, *options):
        """One who brings no files. With no options it would declare `exact`, and these tests are of coarse classes."""
        if not {"--class", "--backend"} & set(options):
            options += ("--class", "q8" if (self.files / "model").is_dir() else "fp32")
        return self.run(name, BINARY, "volunteer", "--join", self.url, "--invitation", invitation, *options)

    def backend(self, step):
        """The URL of a server for `--backend`."""
        return self.enter_context(Backend(step)).url

    # What users and readers do, at the first gateway.

    def get(self, path):
        """Empty if the gateway does not answer."""
        return get(self.url + path, 10)

    def infer(self, x):
        """The output, and the answer's parameters."""
        body, length = stand_in.binary_request(x)
        request = urllib.request.Request(self.url + INFER, body, {"Authorization": f"Bearer {self.token}", JSON_LENGTH: length})
        with NO_PROXY.open(request, timeout=60) as answer:
            body, cut = answer.read(), int(answer.headers[JSON_LENGTH])
        return np.frombuffer(body[cut:], "<f4").reshape(x.shape), json.loads(body[:cut])["parameters"]

    def reference(self, x):
        return stand_in.reference(stand_in.load(self.model, "f8"), x)

    def await_audits(self):
        eventually(lambda: self.infer(normal(1))[1]["integrity"] == "audited", "answers are audited")

    def verdicts(self):
        """The kind of each volunteer's latest."""
        return {it["volunteer"]: it["kind"] for it in self.ledger()}

    def blamed(self):
        return {it["volunteer"] for it in self.ledger() if it["kind"] == "flagged"}

    def ledger(self):
        return eventually(lambda: self.get("/v1/verdicts"), "the ledger answers")["verdicts"]

    def evidence(self, index, node="gateway:0"):
        """A verdict's, as an operator gets it, or None if that node does not give it."""
        url = f"{self.nodes[node]['url']}/v1/verdicts/{index}/evidence"
        return fetch(urllib.request.Request(url, headers={"Authorization": f"Bearer {self.operator}"}), 10)

    def catch_cheater(self, token=...):
        """Sends requests through every gateway until somebody is flagged, and gives their answers."""
        answers = []
        while not any(it["kind"] == "flagged" for it in self.gateways[0].get("/v1/verdicts")["verdicts"]):
            assert len(answers) < 8000, "the cheater should long have been flagged"
            answers += [gateway.answer(token) for gateway in self.gateways]
        return answers
