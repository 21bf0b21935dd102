"""The operator's own folder may be an old copy, in use twice at once, or on a full disk."""

import re
import resource
import shutil
import subprocess
import tomllib

import pytest
import requests
from common import BINARY, eventually, fetch, hearthmesh
from pool import Pool


@pytest.fixture
def pool(tmp_path):
    with Pool.by_hand(tmp_path, gateways=2) as pool:
        yield pool


def copy_of_folder(pool, name):
    (copy := pool.folder / name).mkdir()
    for file in ("pool.toml", "root.key", "issuer.key"):
        shutil.copy(pool.files / file, copy)
    return copy


def listed(pool):
    return tomllib.loads(requests.get(pool.url + "/v1/pool.toml", timeout=30).text)


def test_an_old_copy_brings_no_replaced_key_back(pool):
    old, stolen = copy_of_folder(pool, "old"), listed(pool)["gateways"][1]["key"]
    before = [(old / name).read_bytes() for name in ("pool.toml", "issuer.key")]
    pool.command("rotate", "gateway-1")
    for _ in range(2):
        assert "the pool has a later file" in hearthmesh("rotate", "issuer", cwd=old, expect=2).stderr
    assert [(old / name).read_bytes() for name in ("pool.toml", "issuer.key")] == before
    for whose in ("issuer", "auditor-0"):
        hearthmesh("rotate", whose, "--offline", cwd=old)
    refusal = hearthmesh("publish", cwd=old, expect=2).stderr
    for name in pool.named("verifier"):
        assert requests.put(pool.nodes[name]["url"] + "/v1/pool.toml", (old / "pool.toml").read_bytes(), timeout=30).status_code == 400

    (old / "pool.toml").write_text(requests.get(re.search(r"put (\S+)", refusal)[1], timeout=30).text)
    hearthmesh("rotate", "issuer", cwd=old)
    issuer = tomllib.loads((old / "pool.toml").read_text())["issuer"]
    eventually(lambda: listed(pool)["issuer"] == issuer, "the gateway has the new edition")
    assert listed(pool)["gateways"][1]["key"] != stolen


def test_keys_that_are_replaced_at_once_are_all_replaced(pool):
    own, first = copy_of_folder(pool, "own"), listed(pool)
    commands = [subprocess.Popen([BINARY, "rotate", whose], cwd=own) for whose in ["issuer", "gateway-1"] * 3]
    assert [it.wait() for it in commands] == [0] * 6
    eventually(lambda: listed(pool)["edition"] == first["edition"] + 6, "each made an edition of its own")
    assert listed(pool) == tomllib.loads((own / "pool.toml").read_text())
    hearthmesh("list", cwd=own)


def test_a_line_that_a_full_disk_cut_short_hides_no_token_from_revoke(pool):
    size = (pool.files / "issued.jsonl").stat().st_size + 40
    full = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))
    assert subprocess.run([BINARY, "token", "bob"], cwd=pool.files, capture_output=True, preexec_fn=full).returncode == 2
    tokens = [pool.new_token("eve") for _ in range(2)]
    pool.command("revoke", "token", "eve")
    assert [pool.gateways[0].call("GET", "/v1/tainted", it).status_code for it in tokens] == [401, 401]


def test_in_an_outage_gateways_hear_of_all_of_a_names_tokens(pool):
    tokens = [pool.new_token("eve") for _ in range(2)]
    pool.kill(*pool.named("verifier"))
    pool.command("revoke", "token", "eve", expect=2)
    assert [gateway.call("GET", "/v1/tainted", it).status_code for it in tokens for gateway in pool.gateways] == [401] * 4


def test_the_ledgers_pool_file_beats_one_that_it_never_saved(pool):
    own, old, apart = (copy_of_folder(pool, name) for name in ("own", "old", "apart"))
    *others, away = pool.named("verifier")
    held = lambda: (fetch(pool.nodes[away]["url"] + "/v1/pool.toml", 10) or b"").decode()
    pool.kill(away)
    pool.nodes[away]["command"] = [re.sub("^--pool=.*", f"--pool={apart}/pool.toml", str(it)) for it in pool.nodes[away]["command"]]
    (apart / "model.safetensors").symlink_to(pool.model)
    hearthmesh("rotate", "gateway-1", cwd=own)
    pool.kill(*others, *pool.named("gateway", "auditor"))
    for _ in range(2):
        hearthmesh("rotate", "issuer", "--offline", cwd=old)
    pool.start(away)
    eventually(held, "it is back")
    hearthmesh("publish", cwd=old, expect=2)
    assert held() == (old / "pool.toml").read_text()
    pool.restart(*others)
    eventually(lambda: held() == (apart / "pool.toml").read_text() == (own / "pool.toml").read_text(), "it has the ledger's, and has saved it")


def test_volunteers_refuse_a_stray_pool_file_and_give_one_up_for_the_ledgers(pool):
    own, old, misled = (copy_of_folder(pool, name) for name in ("own", "old", "misled"))
    sound, invitation = pool.volunteer("sound", pool.invite(1)), pool.invite(2)
    sound.says("Joined")
    has_own = lambda folder: next(folder.rglob("pool.toml")).read_text() == (own / "pool.toml").read_text()
    hearthmesh("rotate", "gateway-1", cwd=own)
    eventually(lambda: has_own(sound.folder), "the volunteer has the new edition")
    pool.kill(*pool.named("verifier", "auditor", "gateway"))
    for _ in range(2):
        hearthmesh("rotate", "gateway-0", "--offline", cwd=old)
    shutil.copy(old / "pool.toml", misled)
    auditor = pool.nodes["auditor:0"]
    auditor["command"] = [re.sub("^--pool=.*", f"--pool={old}/pool.toml", str(it)) for it in auditor["command"]] + [f"--model={pool.model}"]
    pool.start("auditor:0")
    options = ("--pool", misled / "pool.toml", "--model", pool.model, "--listen", f"{auditor['host']}:0")
    pool.run("second", BINARY, "volunteer", "--invitation", invitation, *options)
    metrics = lambda: requests.get(auditor["url"] + "/metrics", headers={"Authorization": f"Bearer {pool.operator}"}, timeout=30).text
    eventually(lambda: fetch(auditor["url"] + "/healthz") and "\nhearthmesh_auditor_volunteers 2" in metrics(), "both have heard the auditor", 60)
    pool.restart(*pool.named("verifier"))
    eventually(lambda: has_own(misled), "the ledger's file holds", 60)
    assert has_own(sound.folder)
