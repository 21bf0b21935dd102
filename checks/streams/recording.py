"""Plays a scenario against a pool, and makes the record: all that the checker is given."""

import contextlib
import hashlib
import json
import os
import random
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pydoc_data.topics import topics

from clock import now
from pool.cluster import Cluster, get, wait_for
from pool.faults import Faults, sleep_until
from recorder import quarantine
from streams.clients import Clients, spawn

DRAIN_S = 10
FIELDS = dict(town=dict(enum=["Oslo", "Lima"]), rain=dict(type="boolean"))
SCHEMA = dict(type="object", properties=FIELDS, required=list(FIELDS), additionalProperties=False)


@contextlib.contextmanager
def pool(binary, text, folder):
    path = folder.with_suffix(".toml")
    path.write_text(text)
    up = subprocess.Popen([binary, "up", path, "--dir", folder], stdout=subprocess.DEVNULL)
    wait_for("hearthmesh up", lambda: (folder / "cluster.json").exists() or up.poll() is not None)
    yield Cluster(folder)
    up.terminate()
    up.wait()


def make_prompts(traffic, rng):
    """One in ten has the longest prompt, and one in twenty the longest answer. The rest are about the usual size."""
    prose = " ".join(" ".join(topics.values()).split())

    def size(key, is_longest):
        usual, longest = traffic[key]
        return longest if is_longest else min(longest, 1 + int(usual * rng.lognormvariate(0, 0.8)))

    cuts = [(rng.randrange(len(prose) // 2), size("characters", n % 10 == 0)) for n in range(traffic["prompts"])]
    return [dict(prompt=prose[at : at + count], max_tokens=size("tokens", n % 20 == 1)) for n, (at, count) in enumerate(cuts)]


def add_wishes(prompts, shares, rng):
    """Some ask for `exact`, for a check, for several sampled choices, or for a schema."""
    for number, prompt in enumerate(prompts):
        wanted = {wish: rng.random() < share for wish, share in shares.items()}
        prompt.update(logprobs=8, hearthmesh=dict(exact=wanted["exact"], check=wanted["check"]))
        if wanted["choices"]:
            prompt.update(n=3, temperature=1, seed=number)
        if wanted["schema"]:
            prompt.update(messages=[dict(role="user", content=prompt.pop("prompt"))], logprobs=True, top_logprobs=8)
            prompt.update(ignore_eos=False, max_tokens=80, response_format=dict(type="json_schema", json_schema=dict(name="weather", schema=SCHEMA)))


def send_all(clients, scenario, prompts, rng, started):
    """Open loop: no request waits for another, and none is sent twice. Gives how late the latest was sent."""
    traffic, users, due, lag_s = scenario["traffic"], [], started, 0
    while (due := due + rng.expovariate(traffic["rate"])) < started + scenario["duration_s"]:
        number = rng.randrange(len(prompts))
        is_stream = rng.random() >= traffic["whole_share"]
        cancel_after = rng.randint(1, prompts[number]["max_tokens"]) if rng.random() < traffic["cancel_share"] else None
        sleep_until(due)
        lag_s = max(lag_s, now() - due)
        users.append(spawn(clients.ask, rng.choice(clients.gateways), number, prompts[number], is_stream, cancel_after))
    for user in users:
        user.join()
    return lag_s


def recheck_evidence(clients, binary, index):
    """Fetches a verdict's evidence from every reader, and checks it offline: as it is, and with one bit changed."""
    cluster, readers = clients.cluster, clients.cluster.named("verifier", "gateway")
    copies = [clients.evidence(reader, index) for reader in readers]

    def exit_code(evidence):
        path = cluster.folder / "verdict.evidence"
        path.write_bytes(evidence)
        return subprocess.run([binary, "evidence", "check", path, "--model", cluster.model, "--pool", cluster.pool], capture_output=True).returncode

    evidence = copies[0] or b"missing"
    changed = bytearray(evidence)
    changed[random.randrange(len(changed))] ^= 1 << random.randrange(8)
    digests = {hashlib.sha256(copy).hexdigest() for copy in copies}
    strangers = [clients.fetch(reader, f"/v1/verdicts/{index}/evidence", token)[0] for reader in readers for token in (None, cluster.token)]
    exits = dict(exit=exit_code(evidence), exit_changed=exit_code(changed))
    return dict(bytes=len(evidence), is_same_everywhere=digests == {clients.first_evidence.get(index)}, strangers=strangers, **exits)


def diary(cluster, table):
    """A cheater's own account: the only witness of canaries, and of which sessions went beyond the bound."""
    entries = [json.loads(line) for line in cluster.log(table["volunteer"], "diary").read_text().splitlines(keepends=True) if line.endswith("\n")]
    inside = {entry.get("Inside") for entry in entries}
    hops = [entry["Hop"] for entry in entries if "Hop" in entry]
    beyond = sorted((hop["at_s"], hop["beyond"] and hop["at_s"] not in inside) for hop in hops)
    return dict(partner=None, is_shielded=False, hops=beyond, altered=[hop["at_s"] for hop in hops if hop["altered"]], table=table)


def record(binary, scenario, folder):
    rng = random.Random(scenario["traffic"]["seed"])
    prompts = make_prompts(scenario["traffic"], rng)
    if shares := scenario["traffic"].get("wishes"):
        add_wishes(prompts, shares, rng)
    surely = dict(hearthmesh=dict(exact=True, check=True)) if shares else {}
    with pool(binary, scenario["pool"], folder / "calm") as calm, ThreadPoolExecutor(24) as threads:
        asker = Clients(calm)
        right = list(threads.map(lambda n: asker.ask("gateway:0", n, prompts[n] | surely, is_stream=False), range(len(prompts))))
    with pool(binary, scenario["pool"] + "\n" + scenario["cheaters"], folder / "pool") as cluster, ThreadPoolExecutor(8) as threads:
        clients, readers = Clients(cluster), cluster.named("verifier", "gateway")
        classes = {each["name"]: each["class"] for each in get(cluster.url("gateway:0") + "/v1/volunteers")["volunteers"]}
        started = now()
        (cluster.folder / "started").write_text(str(started))
        faults = Faults(cluster, scenario["fault"], started)
        for reader in readers:
            spawn(clients.keep_reading, reader)
        for gateway in clients.gateways:
            spawn(clients.follow, gateway)
            for among_last in (100, 10**6):
                spawn(clients.keep_looking, gateway, among_last)
        spawn(clients.keep_watching_cases, clients.gateways[-1])
        quarantined, stop_watching = quarantine.watch(cluster)
        lag_s = send_all(clients, scenario, prompts, rng, started)
        stop_watching()
        machine_load, notes = os.getloadavg()[0], faults.notes()
        for note in sorted((r for r in clients.requests if r["end"] == "done"), key=lambda r: r["done"])[-6:]:
            clients.ask_for_full_check(note)
        time.sleep(DRAIN_S)
        clients.over.set()
        list(threads.map(clients.read, readers))
        closing = now()
        list(threads.map(lambda note: clients.look(note, random.choice(clients.gateways)), [r for r in clients.requests if r["ids"]]))
        verdicts = max((read["verdicts"] or [] for read in clients.reads), key=len)
        return dict(
            started=started,
            ended=started + scenario["duration_s"],
            closing=closing,
            stages=tomllib.loads(scenario["pool"])["pool"]["stages"],
            trusted=cluster.named("verifier", "gateway", "auditor"),
            classes=classes,
            cheaters={table["volunteer"]: diary(cluster, table) for table in tomllib.loads(scenario["cheaters"])["cheater"]},
            prompts=prompts,
            right=right,
            requests=clients.requests,
            reads=clients.reads,
            looks=clients.looks,
            streams=clients.streams,
            faults=notes,
            quarantined=quarantined,
            in_exact=clients.in_exact,
            tainted=clients.list_tainted("gateway:0"),
            evidence=[recheck_evidence(clients, binary, verdict["index"]) for verdict in verdicts],
            has_ended={name: cluster.has_ended(name) for name in cluster.handles},
            machine_load=machine_load,
            client_lag_s=lag_s,
        )
