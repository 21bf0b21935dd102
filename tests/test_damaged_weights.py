"""Weights that go bad under a running node, in its file or in its memory, give no wrong answer and blame nobody."""

import contextlib
import json
import os
import re
import resource
import shutil
from pathlib import Path

import numpy as np
import pytest
import requests
from attacks.hostile import complete, join
from common import eventually
from gguf import GGUFReader
from models import small
from models.llama import Llama
from pool import Pool
from pool.gateway import from_volunteers
from test_checks_of_canaries import hops_recomputed

SCENARIO = """
[pool]
model = "tiny"
stages = 2
pipelines = 2
spares = 0
gateways = 2
verifiers = 1
auditors = 2
classes = { exact = 1 }
"""
VICTIMS = {"gateway:1": "head", "auditor:0": "stage", "s2-0": "stage"}
# By the pool's weights: a file, a tensor of it, and a byte of that whose second highest bit matters.
TENSORS = {
    "w8": {"head": ("ends.gguf", "head.scales", 3), "stage": ("stage-2.int.gguf", "blk.0.down.scales", 3)},
    "original": {"head": ("ends.gguf", "output.weight", 34 * 400 + 1), "stage": ("stage-2.gguf", "blk.0.ffn_down.weight", 3)},
}
# The processor's kernels lay a converted tensor out anew, and keep only so many bytes together.
STRIP_BYTES = 256
DAMAGED = "weights are damaged|memory is faulty|Damaged"
PROMPTS = [f"question {number}" for number in range(8)]


@pytest.fixture(scope="module", params=TENSORS)
def pool(request, tmp_path_factory):
    with Pool.up(tmp_path_factory.mktemp("damaged"), f'{SCENARIO}weights = "{request.param}"') as pool:
        pool.tensors = TENSORS[request.param]
        pool.right = [ask(pool, "gateway:0", prompt) for prompt in PROMPTS]
        yield pool


def ask(pool, gateway, prompt):
    asked = dict(model="hearthmesh", prompt=prompt, max_tokens=16, temperature=0, ignore_eos=True, return_token_ids=True)
    asked["hearthmesh"] = dict(exact=True, check=True)
    headers = {"Authorization": f"Bearer {pool.token}"}
    reply = requests.post(pool.nodes[gateway]["url"] + "/v1/completions", json=asked, headers=headers, timeout=120)
    reply.raise_for_status()
    assert reply.json()["hearthmesh"]["integrity"] != "tainted"
    return reply.json()["choices"][0]["token_ids"]


def all_is_right(pool, gateway):
    assert [ask(pool, gateway, prompt) for prompt in PROMPTS] == pool.right
    assert not pool.ledger()


def tensor_in(file, name):
    return next(it for it in GGUFReader(file).tensors if it.name == name)


def flip_in_memory(pid, values, at):
    """In every copy of `values` that the process has."""
    flipped = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            with contextlib.suppress(OSError, OverflowError):
                held, found = os.pread(memory.fileno(), end - start, start) if line.split()[1][0] == "r" else b"", -1
                while (found := held.find(values, found + 1)) >= 0:
                    flipped += os.pwrite(memory.fileno(), bytes([values[at] ^ 64]), start + found + at)
    assert flipped


@pytest.mark.parametrize("cut", [False, True], ids=["flipped", "cut off"])
def test_a_damaged_file_changes_nothing(pool, tmp_path, cut):
    shutil.copytree(pool.files / "model", tmp_path / "sound")
    try:
        for file, name, at in pool.tensors.values():
            at += int(tensor_in(tmp_path / "sound" / file, name).data_offset)
            flip(pool.files / "model" / file, at)
            if cut:
                os.truncate(pool.files / "model" / file, 0)
        all_is_right(pool, "gateway:1")
        assert not any(map(pool.has_ended, pool.nodes))
    finally:
        shutil.copytree(tmp_path / "sound", pool.files / "model", dirs_exist_ok=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may write another process's memory")
@pytest.mark.parametrize("victim", VICTIMS)
def test_a_bit_that_flips_in_memory_stops_that_node_alone(pool, victim):
    file, name, at = pool.tensors[VICTIMS[victim]]
    values = tensor_in(pool.files / "model" / file, name).data.tobytes()
    flip_in_memory(pool.nodes[victim]["pid"], values[:STRIP_BYTES] if name.endswith("scales") else values, at)

    def has_stopped():
        with contextlib.suppress(requests.ConnectionError):
            all_is_right(pool, "gateway:1")
        return pool.has_ended(victim)

    eventually(has_stopped, f"{victim} stops", 120)
    assert re.search(DAMAGED, pool.log(victim).read_text())
    all_is_right(pool, "gateway:0")
    assert [it for it in pool.nodes if pool.has_ended(it)] == [victim]
    pool.start(victim) if victim.startswith("s") else pool.restart(victim)


def usual_errors_in_memory(pool):
    written = json.loads((pool.files / "model/manifest.json").read_text())["calibration"][1]["usual_error"]["q8"]
    return (np.frombuffer(bytes.fromhex(written), "<u2").astype("<u4") << 16).tobytes(), 3


def rotary_frequencies_in_memory(pool):
    """The first two, of which the second is damaged."""
    fields = GGUFReader(pool.files / "model/stage-2.int.gguf").fields
    base, size = (fields[f"llama.rope.{key}"].contents() for key in ("freq_base", "dimension_count"))
    return np.array([1, base ** (-2 / size)], "<f8").tobytes(), 14


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may write another process's memory")
@pytest.mark.parametrize("numbers", [usual_errors_in_memory, rotary_frequencies_in_memory])
@pytest.mark.parametrize("victim", ["auditor:0", "s2-0"])
def test_a_bit_that_flips_in_the_calibration_or_the_rotary_frequencies_stops_that_node_alone(tmp_path, victim, numbers):
    is_coarse = numbers is usual_errors_in_memory
    with Pool.up(tmp_path, SCENARIO.replace("exact", "q8") if is_coarse else SCENARIO) as pool:
        asked = dict(prompt="Hello there", max_tokens=8, ignore_eos=True, hearthmesh=dict(exact=not is_coarse, check=True))

        def has_stopped():
            assert pool.gateways[0].call("POST", "/v1/completions", json=asked).json()["hearthmesh"]["integrity"] != "tainted"
            return pool.has_ended(victim)

        assert not has_stopped()
        flip_in_memory(pool.nodes[victim]["pid"], *numbers(pool))
        eventually(has_stopped, f"{victim} stops", 60)
        assert re.search(DAMAGED, pool.log(victim).read_text())
        assert [it for it in pool.nodes if pool.has_ended(it)] == [victim] and not pool.ledger()


def flip(path, at):
    with open(path, "r+b") as it:
        os.pwrite(it.fileno(), bytes([os.pread(it.fileno(), 1, at)[0] ^ 64]), at)


def refuses_to_start(pool, node, why):
    started = pool.start(node)
    assert started.child.wait(timeout=60) == 2
    started.says(why)


@pytest.fixture
def one_auditor(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        yield pool


@pytest.mark.parametrize("node", ["auditor:0", "gateway:0"])
def test_no_node_starts_with_a_damaged_calibration(one_auditor, node):
    manifest = one_auditor.files / "model/manifest.json"
    read = json.loads(manifest.read_text())
    # One digit of an exponent, and one channel may err far more or far less.
    usual = read["calibration"][1]["usual_error"]
    usual["q8"] = usual["q8"][:2] + "2" + usual["q8"][3:]
    manifest.write_text(json.dumps(read, indent=2))
    one_auditor.kill(node)
    refuses_to_start(one_auditor, node, "manifest.json is damaged")


def have_the_auditor_read_its_files(pool):
    """It shares them with the gateway here, and reads them again for its first coarse audit."""
    asked = dict(prompt="Hello", max_tokens=2, hearthmesh=dict(check=True, exact=False))
    assert from_volunteers(lambda: pool.gateways[0].call("POST", "/v1/completions", json=asked).json()["hearthmesh"])["integrity"] == "checked"


def has_bad_file(pool: Pool, node: str) -> bool:
    reply = requests.get(pool.nodes[node]["url"] + "/readyz", timeout=30)
    return reply.status_code == 503 and "damaged or unreadable" in reply.text


@pytest.mark.parametrize("is_lost", [False, True], ids=["flipped", "lost"])
def test_an_auditor_whose_file_is_bad_at_its_first_coarse_audit_is_unready_until_that_is_mended(one_auditor: Pool, tmp_path: Path, is_lost: bool) -> None:
    pool, asked = one_auditor, dict(prompt="Hello", max_tokens=2, hearthmesh=dict(check=True, exact=False))
    file = shutil.copytree(pool.files / "model", tmp_path / "own") / "stage-2.int.gguf"
    pool.kill("auditor:0")
    pool.nodes["auditor:0"]["command"] += ["--model", file.parent]
    pool.restart("auditor:0")
    file.unlink() if is_lost else flip(file, file.stat().st_size // 2)
    join(pool, [(1, "q8", None), (2, "q8", None)])

    def label() -> str:
        return from_volunteers(lambda: pool.gateways[0].call("POST", "/v1/completions", json=asked).json()["hearthmesh"])["integrity"]

    eventually(lambda: label() == "unverified" and has_bad_file(pool, "auditor:0"), "the auditor is not ready", 60)
    assert file.name in pool.log("auditor:0").read_text()
    shutil.copy(pool.files / "model" / file.name, file)
    eventually(lambda: label() == "checked", "it audits again", 60)
    assert not pool.has_ended("auditor:0") and not pool.ledger()


@pytest.mark.parametrize("restarts", [False, True], ids=["runs on", "restarts"])
def test_a_gateway_that_cannot_read_a_stage_is_unready_sooner_than_call_a_hit_false(one_auditor, restarts):
    pool, stage, gain = one_auditor, Llama(one_auditor, 2), 1
    _, cheater = join(pool, [(1, "q8", None), (2, "fp32", lambda x, notes: gain * stage(x))])
    have_the_auditor_read_its_files(pool)
    file = pool.files / "model/stage-2.int.gguf"
    flip(file, file.stat().st_size // 2)
    # Only now, or a canary's hit could have made the gateway read the file while it was sound.
    gain = 1.5

    def is_unready():
        assert pool.gateways[0].call("POST", "/v1/completions", json=dict(prompt="Hello", max_tokens=2, hearthmesh=dict(check=True, exact=False))).ok
        assert "hit is false" not in pool.log("gateway:0").read_text()
        return has_bad_file(pool, "gateway:0")

    eventually(is_unready, "the gateway is not ready", 60)
    assert "stage-2.int.gguf is not the file" in pool.log("gateway:0").read_text()
    assert not pool.get("/v1/status")["auditing"]
    if restarts:
        pool.kill("gateway:0")
        refuses_to_start(pool, "gateway:0", "stage-2.int.gguf is not the file")
    flip(file, file.stat().st_size // 2)
    if restarts:
        pool.start("gateway:0")
    eventually(lambda: pool.get("/v1/status").get("auditing"), "the gateway is back", 60)

    def blamed():
        complete(pool, "Hello")
        return pool.blamed()

    assert eventually(blamed, "the cheater is flagged", 120) == {cheater}


def test_a_gateway_whose_stage_is_there_but_never_readable_is_unready_and_says_so(one_auditor):
    pool, stage, gain = one_auditor, Llama(one_auditor, 2), 1
    join(pool, [(1, "q8", None), (2, "fp32", lambda x, notes: gain * stage(x))])
    have_the_auditor_read_its_files(pool)
    # Root may read any file, but not a link to itself.
    file = pool.files / "model/stage-2.int.gguf"
    file.unlink()
    file.symlink_to(file.name)
    gain = 1.5

    def is_unready():
        pool.gateways[0].call("POST", "/v1/completions", json=dict(prompt="Hello", max_tokens=2))
        return has_bad_file(pool, "gateway:0")

    eventually(is_unready, "the gateway is not ready", 90)
    log = pool.log("gateway:0").read_text()
    assert "hit is false" not in log and "stage-2.int.gguf: Too many levels" in log.rpartition("a hit waits")[2].partition("\n")[2]


def test_a_gateway_that_is_out_of_open_files_keeps_a_hit_until_it_has_one(one_auditor):
    """Strangers' connections can do that to it, where its limit is low."""
    pool, stage, gain = one_auditor, Llama(one_auditor, 2), 1
    has_run_out = False

    def step(x, notes):
        # Anybody's next connection costs the user its own, so the files run out only once it has asked.
        nonlocal has_run_out
        if gain > 1 and not has_run_out:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            has_run_out = True
        return gain * stage(x)

    _, cheater = join(pool, [(1, "q8", None), (2, "fp32", step)])
    [gateway], pid = pool.gateways, pool.nodes["gateway:0"]["pid"]
    eventually(lambda: gateway.get("/v1/status").get("auditing"), "it audits")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    gain = 1.5

    def is_drawn():
        """A volunteer's report can cost the user its connection before any session is drawn. It then needs another."""
        nonlocal has_run_out
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        has_run_out = False
        with contextlib.suppress(requests.RequestException):
            gateway.call("POST", "/v1/completions", json=dict(prompt=["Hello"] * 4, n=16, max_tokens=2))
        with contextlib.suppress(AssertionError):
            return eventually(lambda: hops_recomputed(pool), "the auditor has had a session", 20)

    def waits():
        assert not pool.has_ended("gateway:0")
        return "a hit waits" in pool.log("gateway:0").read_text()

    eventually(is_drawn, "a session is drawn while the gateway has no file to spare", 120)
    eventually(waits, "the gateway has a hit to confirm", 120)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

    def blamed():
        complete(pool, "Hello")
        return pool.blamed()

    assert eventually(blamed, "the cheater is flagged", 120) == {cheater}


def test_a_node_that_is_given_the_whole_model_file_keeps_a_copy_too(tmp_path):
    whole = small.write(tmp_path / "whole.gguf")
    with Pool.up(tmp_path, small.scenario(whole)) as pool:
        right = [ask(pool, "gateway:0", prompt) for prompt in PROMPTS]
        for node in "auditor:0", "gateway:0":
            pool.kill(node)
            pool.nodes[node]["command"] += ["--model", whole]
            pool.restart(node)
        eventually(lambda: pool.get("/v1/status")["auditing"], "it audits")
        head = tensor_in(whole, "output.weight")
        with open(whole, "r+b") as it:
            os.pwrite(it.fileno(), bytes(int(head.n_bytes)), int(head.data_offset))
        assert [ask(pool, "gateway:0", prompt) for prompt in PROMPTS] == right
