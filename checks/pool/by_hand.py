"""Sets a pool up as docs/operating.md says, with the commands that operators and volunteers run."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

from pool.cluster import get, wait_for

TRUSTED = {"verifier": 5, "auditor": 2, "gateway": 2}
CLASSES = ["fp32", "fp32", "bf16", "fp16", "tf32", "fp32", "fp16-acc16"]
FIRST_BACKEND_PORT = 9000


def trusted_names():
    return [f"{role}:{index}" for role, count in TRUSTED.items() for index in range(count)]


def volunteer_names(scenario):
    return [f"s{stage}-{index}" for index in range(scenario["pool"]["pipelines"]) for stage in range(1, 9)]


def lay_out(binary, scenario, folder, hosts):
    """Makes the pool's files, and a `cluster.json` that says what each of `hosts` (by node's name) runs."""

    def hearthmesh(*arguments):
        return subprocess.run([binary, *arguments], cwd=folder, check=True, capture_output=True, text=True).stdout.strip()

    (folder / "logs").mkdir(parents=True)
    placed = [f"--{role}s=" + ",".join(hosts[f"{role}:{i}"] for i in range(count)) for role, count in TRUSTED.items()]
    hearthmesh("init", ".", *placed)
    pool = folder / "pool.toml"
    listed = tomllib.loads(pool.read_text())
    backends = {table["volunteer"]: table for table in scenario["backend"]}
    processes = []
    for number, name in enumerate(trusted_names() + volunteer_names(scenario)):
        role, _, index = name.partition(":") if ":" in name else ("volunteer", "", "")
        stem = name.replace(":", "-")
        data_dir = str(folder / "data" / stem)
        command = [binary, role, f"--pool={pool}", f"--key={folder}/keys/{stem}.key", f"--data-dir={data_dir}"]
        if role == "volunteer":
            command.append("--invitation=" + hearthmesh("invite", "--stage", name[1]))
            if name in backends:
                port = FIRST_BACKEND_PORT + number
                processes.append(backend(backends[name], folder, hosts[name], port, listed["gateways"][0]["url"]))
                command += ["--class=fp32", f"--backend=http://127.0.0.1:{port}"]
            else:
                command.append("--class=" + CLASSES[number % len(CLASSES)])
        url = listed[role + "s"][int(index)]["url"] if index else None
        processes.append(dict(name=name, role=role, host=hosts[name], url=url, data_dir=data_dir, command=command))
    token = hearthmesh("token", "checker", "--rate", "0")
    described = dict(model=str(folder / "model.safetensors"), pool=str(pool), token=token, processes=processes)
    (folder / "cluster.json").write_text(json.dumps(described, indent=1))


def backend(table, folder, host, port, gateway):
    program = Path(__file__).parent.parent / "backend.py"
    command = [sys.executable, str(program), str(folder), str(port), gateway, json.dumps(table)]
    return dict(name="backend:" + table["volunteer"], role="backend", host=host, url=None, command=command)


def start(cluster, names):
    """Starts those nodes. The pool names volunteers in the order of joining, so each waits for the one before it."""
    volunteers = [name for name in names if name in cluster.named("volunteer")]
    backends = [name for name in names if name in cluster.named("backend")]
    for name in names:
        if name not in volunteers:
            cluster.start(name)
    for name in backends:
        wait_for(name, lambda: "listening" in cluster.log(name, "log").read_text())
    for name in volunteers:
        stage, index = name.split("-")
        if index != "0":
            before = f"{cluster.url('gateway:0')}/v1/volunteers/{stage}-{int(index) - 1}"
            wait_for(f"the volunteer before {name}", lambda: get(before))
        cluster.start(name)


def wait_until_audited(cluster):
    def is_ready(gateway):
        status = get(cluster.url(gateway) + "/v1/status")
        return status and status["auditing"] and sum(status["reachable"]) >= len(cluster.named("volunteer"))

    wait_for("a whole, audited pool", lambda: all(map(is_ready, cluster.named("gateway"))))
