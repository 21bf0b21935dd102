"""Every role follows `change-model`, in any order and however it was started. It drains first, and nobody exits."""

import shutil
import signal
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
import requests
from common import BINARY, Process, eventually, get, hearthmesh
from pool import Pool, lay_out, own_loopback_address
from test_draining import ask, last_event
from test_exact import checked_answer
from test_experts import MODEL as MIXTURE
from upgrade.sample import restore_verifiers

TINY = ["--model", "tiny", "--stages", 2]
TO_ORIGINAL = ["change-model", "tiny", "--weights", "original", "--max-rows", 1000]


def staff(pool: Pool, *options: object) -> list[Process]:
    join = BINARY, "volunteer", "--join", pool.url, *options
    volunteers = [pool.run(f"stage-{stage}", *join, "--invitation", pool.invite(stage)) for stage in (1, 2)]
    for gateway in pool.gateways:
        eventually(lambda it=gateway: it.get("/v1/status")["reachable"] == [1, 1], "both have joined", 60)
    return volunteers


def desk_of(pool: Pool) -> Path:
    """The operator's own machine, whose folders no node sees."""
    return shutil.copytree(pool.files, pool.folder / "desk")


def copy_new_model(desk: Path, to: Path) -> None:
    [folder] = desk.glob("model-*")
    shutil.copytree(folder, to / folder.name)


def await_new_model(url: str) -> None:
    eventually(lambda: get(url + "/v1/status").get("max_rows") == 1000, "the gateway follows", 60)


def await_draining(pool: Pool) -> None:
    eventually(lambda: "is stopping" in requests.get(pool.url + "/readyz", timeout=30).text, "it drains")


def test_a_model_is_converted_from_the_pools_own_folder(tmp_path: Path) -> None:
    hearthmesh("init", tmp_path, *TINY, "--weights", "original")
    assert "Converted" in hearthmesh("change-model", "tiny", "--offline", cwd=tmp_path).stdout


def test_a_pool_that_changes_to_a_mixture_takes_only_exact(tmp_path: Path) -> None:
    hearthmesh("init", tmp_path, *TINY, "--coarse")
    hearthmesh("change-model", MIXTURE, "--offline", "--pool", tmp_path / "pool.toml")
    assert tomllib.loads((tmp_path / "pool.toml").read_text())["exact"]


def test_a_pool_that_run_serves_takes_a_new_model_and_a_new_issuer(tmp_path: Path) -> None:
    host = own_loopback_address()
    lay_out(tmp_path, {"verifier": [host], "auditor": [host], "gateway": [host]}, TINY)
    with Pool(tmp_path) as pool:
        run = pool.run("run", BINARY, "run", pool.files)
        run.says("Ctrl-C stops it")
        pool.command(*TO_ORIGINAL)
        await_new_model(pool.url)
        checked_answer(pool)

        pool.command("rotate", "issuer")
        assert run.stop(signal.SIGTERM) == 0
        run.start()
        token = run.says(r"API_KEY=(\S+)\n")
        assert pool.gateways[0].call("GET", "/v1/models", token).ok


@pytest.mark.no_canaries("auditors would compute the long prompt")
def test_volunteers_take_a_longer_context(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=[*TINY, "--max-rows", 100]) as pool:
        volunteers = staff(pool)
        pool.command("change-model", "tiny", "--max-rows", 1000)
        await_new_model(pool.url)
        # The weights are the same, so the gateway uses the only auditor until that restarts too.
        auditor = pool.log("auditor:0")
        eventually(lambda: "serving HTTP" in auditor.read_text().partition("afresh")[2], "the auditor follows", 60)
        for volunteer in volunteers:
            volunteer.says(r"(?s)Joined as.*Joined as", 30)
        checked_answer(pool)
        reply = pool.gateways[0].call("POST", "/v1/completions", json={"prompt": [5] * 300, "max_tokens": 1})
        assert reply.ok, reply.text


def test_a_volunteer_waits_for_the_new_model_and_takes_it_from_any_gateway(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=TINY, gateways=2) as pool:
        desk, volunteers = desk_of(pool), staff(pool)
        hearthmesh(*TO_ORIGINAL, cwd=desk)
        held = volunteers[0].folder / "volunteer-data/pool.toml"
        eventually(lambda: held.read_text() == (desk / "pool.toml").read_text(), "it has the new edition")
        volunteers[0].stop()
        volunteers[0].start()
        volunteers[0].says("has yet to take the pool's new model")

        pool.kill("gateway:0")
        copy_new_model(desk, pool.files)
        other = pool.gateways[1]
        await_new_model(other.url)
        eventually(lambda: get(other.url + "/v1/status").get("reachable") == [1, 1], "both serve it", 60)


@pytest.mark.no_canaries("slow volunteers have to hold the stream open")
@pytest.mark.parametrize("is_signalled", [False, True], ids=["restart", "sigterm"])
def test_a_gateway_finishes_its_streams_first_and_remembers_a_signal(tmp_path: Path, is_signalled: bool) -> None:
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        desk = desk_of(pool)
        staff(pool, "--upload-kbit", 200)
        checked_answer(pool)
        hearthmesh(*TO_ORIGINAL, cwd=desk)
        endless, stream = ask(pool.gateways[0], 2000), ask(pool.gateways[0], 100)
        if is_signalled:
            pool.signal("gateway:0", signal.SIGTERM)
        copy_new_model(desk, pool.files)
        await_draining(pool)
        assert last_event(stream)["hearthmesh"]["integrity"] in ("audited", "checked")
        endless.close()
        if is_signalled:
            assert pool.has_ended("gateway:0", within_s=60)
        else:
            await_new_model(pool.url)


def test_a_node_follows_though_it_could_not_save_the_pool_file_at_first(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        desk, obstacle = desk_of(pool), pool.files / "pool.toml.partial"
        obstacle.mkdir()
        hearthmesh(*TO_ORIGINAL, cwd=desk)
        for name in pool.nodes:
            eventually(lambda it=name: "cannot save the pool file" in pool.log(it).read_text(), "it has tried")
        obstacle.rmdir()
        copy_new_model(desk, pool.files)
        await_new_model(pool.url)


def test_guarded_volunteers_follow_to_a_model_that_is_not_converted(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        volunteers = staff(pool, "--guard", "on")
        pool.command(*TO_ORIGINAL)
        await_new_model(pool.url)
        for volunteer in volunteers:
            volunteer.says("(?s)Joined.*Joined", 120)
        checked_answer(pool)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2864: newcomers are given only the ledger's pool file")
def test_a_newcomer_joins_before_a_restored_ledger_has_the_new_model_again(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        file, backup, verifiers = Path(pool.cluster["pool"]), tmp_path / "ledger.backup", pool.named("verifier")
        old = str(shutil.copy(file, pool.files / "old.toml"))
        pool.command("backup", backup)
        pool.command(*TO_ORIGINAL)
        await_new_model(pool.url)
        pool.kill(*pool.nodes)
        for name in verifiers:
            pool.nodes[name]["command"] = [word.replace(str(file), old) for word in pool.nodes[name]["command"]]
        restore_verifiers(pool, backup)
        pool.start("gateway:0")
        eventually(lambda: get(pool.url + "/v1/status").get("majority"), "it has heard the ledger", 60)
        passed_on = pool.url + "/v1/pool.toml?for_node=true"
        # A fix may never pass that file on, and only the newcomer is to decide this test.
        with suppress(AssertionError):
            eventually(lambda: requests.get(passed_on, timeout=30).text == Path(old).read_text(), "its pool file", 60)
        newcomer = pool.volunteer("newcomer", pool.invite(1))
        assert newcomer.says("Fetching|has yet to take") == "Fetching"
