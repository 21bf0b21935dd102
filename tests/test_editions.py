"""A new edition of the pool file is refused with the reason, or the running pool follows it."""

import json
import re
import shutil
import signal
import time
import tomllib
from pathlib import Path
from typing import Any

import pytest
from common import BINARY, eventually, fetch, get, hearthmesh, normal
from pool import Pool, lay_out, own_loopback_address, small
from pool.gateway import INFER, Gateway, request_for
from pool.machines import JOINED, JOINED_AGAIN, by_word, tiny_pool
from test_added_nodes import list_another, start_second

TWO_GATEWAYS = small(1).replace("gateways = 1", "gateways = 2")


def desk_of(pool: Pool) -> Path:
    """A copy of the operator's files that no node writes to."""
    desk = pool.folder / "desk"
    desk.mkdir()
    for name in ("pool.toml", "root.key"):
        shutil.copy(pool.files / name, desk)
    return desk


def without_gateway(text: str, seat: int) -> str:
    tables = re.split(r"(?=^\[\[)", text, flags=re.MULTILINE)
    tables.remove([it for it in tables if it.startswith("[[gateways]]")][seat])
    return "".join(tables)


def held_by(pool: Pool, name: str) -> dict[str, Any]:
    text = eventually(lambda: fetch(pool.nodes[name]["url"] + "/v1/pool.toml", 10), f"{name} answers")
    return tomllib.loads(text.decode())


def test_only_the_last_gateway_can_be_taken_out(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_GATEWAYS) as pool:
        desk = desk_of(pool)
        first = (desk / "pool.toml").read_text()
        (desk / "pool.toml").write_text(without_gateway(first, 0))
        assert "gateway-1 must keep its place" in hearthmesh("publish", cwd=desk, expect=2).stderr

        pool.kill("gateway:1")
        (desk / "pool.toml").write_text(without_gateway(first, 1))
        hearthmesh("publish", cwd=desk)
        eventually(lambda: len(held_by(pool, "gateway:0")["gateways"]) == 1, "the other follows")
        pool.await_audits()
        eventually(lambda: json.loads(pool.command("usage", "--json"))["complete"], "nobody waits for it")


def test_nodes_that_start_from_a_refused_file_go_back_to_the_ledgers(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_GATEWAYS) as pool:
        file = Path(pool.cluster["pool"])
        pool.kill(*pool.named("gateway", "verifier"))
        file.write_text(without_gateway(file.read_text(), 0))
        pool.command("publish", "--offline")
        pool.restart("verifier:0")
        eventually(lambda: len(held_by(pool, "verifier:0")["gateways"]) == 2, "it gives the file up")


def test_so_does_a_gateway_to_which_that_file_gave_another_seat(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_GATEWAYS) as pool:
        file, url = Path(pool.cluster["pool"]), pool.gateways[1].url
        pool.kill(*pool.named("gateway"))
        file.write_text(without_gateway(file.read_text(), 0))
        pool.command("publish", "--offline")
        pool.start("gateway:1").says("must keep its place", 30)
        eventually(lambda: get(url + "/v1/status").get("auditing"), "it serves in its own seat", 90)


def test_an_edition_that_a_gateway_was_started_from_spreads_only_once_it_is_published(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TWO_GATEWAYS) as pool:
        desk, early = desk_of(pool), pool.nodes["gateway:1"]
        eventually(lambda: fetch(pool.nodes["verifier:0"]["url"] + "/readyz"), "the ledger is up")
        hearthmesh("rotate", "issuer", "--offline", cwd=desk)
        others = [name for name in pool.nodes if name not in ("gateway:1", "verifier:0")]
        pool.kill("gateway:1")
        # None of them asks it before it has heard the ledger.
        for name in others:
            pool.signal(name, signal.SIGSTOP)
        own = str(shutil.copy(desk / "pool.toml", pool.files / "own.toml"))
        early["command"] = [word.replace(pool.cluster["pool"], own) for word in early["command"]]
        pool.start("gateway:1")
        eventually(lambda: get(early["url"] + "/v1/status").get("majority"), "it has heard the ledger", 60)
        for name in others:
            pool.signal(name, signal.SIGCONT)
        eventually(
            lambda: get(early["url"] + "/v1/status").get("reachable") == [1, 1], "it has welcomed volunteers", 60
        )

        def takers() -> list[str]:
            return [name for name in others if "new edition" in pool.log(name).read_text()]

        # In an outage every node asks the gateways, every 2 s.
        pool.kill("verifier:0")
        time.sleep(12)
        assert takers() == []
        assert held_by(pool, "gateway:1")["edition"] == 2
        pool.restart("verifier:0")
        hearthmesh("publish", cwd=desk)
        eventually(lambda: takers() == others, "all have it", 60)


def test_nor_does_it_spread_from_an_auditor_that_volunteers_dial_as_it_starts(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(3).replace("pipelines = 1", "pipelines = 4")) as pool:
        desk, early = desk_of(pool), pool.nodes["auditor:0"]
        hearthmesh("rotate", "gateway-0", "--offline", cwd=desk)
        own = str(shutil.copy(desk / "pool.toml", pool.files / "own.toml"))
        early["command"] = [word.replace(pool.cluster["pool"], own) for word in early["command"]]
        # It asks this one first, and waits some seconds for it.
        pool.signal("verifier:0", signal.SIGSTOP)
        eventually(lambda: fetch(pool.nodes["verifier:1"]["url"] + "/v1/verdicts", 10), "the others lead", 60)
        pool.kill("auditor:0")
        pool.start("auditor:0").says("serving HTTP")
        time.sleep(12)
        assert not [name for name in pool.named("volunteer") if "new edition" in pool.log(name).read_text()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest of 2704: it cannot know what the ledger has")
def test_nor_does_it_spread_from_a_gateway_that_starts_in_an_outage(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        pool.kill("verifier:0", "gateway:0")
        pool.command("rotate", "issuer", "--offline")
        pool.start("gateway:0")
        given = eventually(lambda: fetch(pool.url + "/v1/pool.toml?for_node=true", 30), "it answers a node", 60)
        assert tomllib.loads(given.decode())["edition"] == 1


def test_no_gateway_takes_an_edit_that_the_ledger_has_not_saved(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        file = desk_of(pool) / "pool.toml"
        pool.kill("verifier:0")
        file.write_text(file.read_text() + "\n")
        hearthmesh("publish", "--pool", file, expect=2)
        assert held_by(pool, "gateway:0")["edition"] == 1


def test_a_freed_seat_gives_no_cell_the_auditor_of_another(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1).replace("auditors = 1", "auditors = 2")) as pool:
        desk, host = desk_of(pool), own_loopback_address()
        pool.kill(*pool.named("auditor"))
        eventually(lambda: pool.get("/v1/status")["auditors"] == 0, "both are missed")
        last = re.findall(r"\[\[auditors\]\][^[]*", (desk / "pool.toml").read_text())[-1]
        edit_and_publish(desk, last, "")
        hearthmesh("add-cell", "--gateways", host, "--auditors", host, cwd=desk)
        pool.run("desk", BINARY, "auditor", "--key=keys/auditor-1.key", "--model", pool.model, "--data-dir=data")
        eventually(lambda: fetch(f"http://{host}:8200/healthz"), "the new cell's is up")
        for _ in range(25):
            assert not pool.get("/v1/status").get("auditors")
            time.sleep(0.2)


def test_nor_does_a_gateway_in_such_a_seat_turn_the_old_cells_volunteers_away(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--stages", 2], gateways=2) as pool:
        desk, host = desk_of(pool), own_loopback_address()
        volunteers = [pool.volunteer(f"stage-{it}", pool.invite(it), "--class", "exact") for it in (1, 2)]
        eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "both have joined", 60)
        pool.kill("gateway:1")
        (desk / "pool.toml").write_text(without_gateway((desk / "pool.toml").read_text(), 1))
        hearthmesh("publish", cwd=desk)
        hearthmesh("add-cell", "--gateways", host, "--auditors", host, cwd=desk)
        pool.run("desk", BINARY, "gateway", "--key=keys/gateway-1.key", "--model", pool.model, "--data-dir=data")
        for volunteer in volunteers:
            volunteer.says(r"(?s)Joined as.*Joined as", 120)
            assert "the invitation is to cell 0" not in volunteer.log.read_text()
        assert "edition=1" not in pool.log("verifier:0").read_text(), "replaying its log brings no old keys back"


def test_a_running_gateway_asks_those_of_an_added_cell(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        host, old = own_loopback_address(), pool.gateways[0]
        pool.command("add-cell", "--gateways", host, "--auditors", host)
        files = f"--pool={pool.cluster['pool']}", f"--model={pool.model}"
        for role in ("auditor", "gateway"):
            pool.run(role, BINARY, role, *files, f"--key={pool.files}/keys/{role}-1.key", "--data-dir=data")
        for stage in (1, 2):
            invitation = pool.command("invite", "--stage", stage, "--cell", 1)
            pool.run(f"stage-{stage}", BINARY, "volunteer", *files, "--invitation", invitation)
        new = Gateway(f"http://{host}:8100", pool.command("token", "cy", "--rate", 0, "--budget", 1))
        eventually(lambda: get(new.url + "/v1/status").get("reachable") == [1, 1], "the cell serves", 60)
        new.answer()

        def is_charged() -> bool:
            return any(it["user"] == "cy" for it in old.get("/v1/usage", pool.operator)["users"])

        eventually(is_charged, "the old gateway hears of the charge")
        assert old.call("POST", INFER, new.token, json=request_for(normal(1))).status_code == 429
        eventually(lambda: old.call("GET", "/v1/tainted").json().get("complete_from_ms"), "its lists take in the cell")


def edit_and_publish(desk: Path, before: str, after: str, *options: str) -> None:
    file = desk / "pool.toml"
    assert before in file.read_text()
    file.write_text(file.read_text().replace(before, after))
    hearthmesh("publish", *options, cwd=desk)


def test_a_gateway_follows_two_auditors(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1).replace("auditors = 1", "auditors = 2")) as pool:
        pool.kill("auditor:1")
        edit_and_publish(desk_of(pool), "two_auditors = false", "two_auditors = true")
        lacks_one = {"majority": True, "auditors": 1, "auditing": False}
        eventually(lambda: lacks_one.items() <= pool.get("/v1/status").items(), "it asks for two", 60)


def test_a_coarse_member_serves_on_in_exact_once_its_pool_takes_nothing_else(tmp_path: Path) -> None:
    with tiny_pool(tmp_path) as pool:
        coarse = by_word(pool, "coarse", 1, "--class", "q8")
        name = coarse.says(JOINED)
        eventually((coarse.folder / "volunteer-data/joined.json").exists, "it has noted its name")
        edit_and_publish(desk_of(pool), "exact = false", "exact = true")
        assert coarse.says(JOINED_AGAIN) == name
        eventually(lambda: pool.get(f"/v1/volunteers/{name}").get("class") == "exact", "the pool has its class")


def test_a_gateway_takes_its_new_port(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path) as pool:
        edit_and_publish(desk_of(pool), ":8100", ":8111")
        eventually(lambda: get(pool.url.replace(":8100", ":8111") + "/v1/status"), "it has moved", 60)


def test_a_further_gateway_serves_with_no_restart_by_hand(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        for stage in (1, 2):
            pool.volunteer(f"stage-{stage}", pool.invite(stage), "--class", "exact").says("Joined")
        url = list_another(pool, "gateway")
        pool.command("rotate", "gateway-1")
        start_second(pool, "gateway")
        serving = {"auditing": True, "reachable": [1, 1]}
        eventually(lambda: serving.items() <= get(url + "/v1/status").items(), "all know of it", 90)


@pytest.mark.parametrize("publishes_again", [True, False])
def test_the_only_verifier_can_move(tmp_path: Path, publishes_again: bool) -> None:
    host, first_home, new_home = (own_loopback_address() for _ in range(3))
    lay_out(tmp_path, {"verifier": [first_home], "auditor": [host], "gateway": [host]})
    with Pool(tmp_path) as pool:
        desk = desk_of(pool)
        for name in ("auditor:0", "gateway:0"):
            pool.start(name).says("serving HTTP")
        edit_and_publish(desk, f"{first_home}:", f"{new_home}:", "--offline")
        key = pool.files / "keys/verifier-0.key"
        pool.run("desk", BINARY, "verifier", "--key", key, "--model", pool.model, "--data-dir", "data")
        eventually(lambda: fetch(f"http://{new_home}:8300/readyz"), "it is up")
        if publishes_again:
            hearthmesh("publish", cwd=desk)
        eventually(lambda: pool.get("/v1/status").get("majority"), "the gateway finds it")
        eventually(lambda: "new edition" in pool.log("auditor:0").read_text(), "so does the auditor")


def test_the_verifier_that_leads_can_move(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path) as pool:
        desk, url = desk_of(pool), pool.nodes[pool.leader()]["url"]
        moved = url.rsplit(":", 1)[0] + ":8311"
        edit_and_publish(desk, url, moved)
        eventually(lambda: fetch(moved + "/readyz") is not None, "it is at its new port")
        hearthmesh("rotate", "gateway-0", cwd=desk)


def test_volunteers_follow_a_relay_that_moves(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        volunteers = [pool.volunteer(f"stage-{it}", pool.invite(it), "--class", "exact") for it in (1, 2)]
        eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "both have joined", 60)
        edit_and_publish(desk_of(pool), ":7400", ":7411")
        for volunteer in volunteers:
            volunteer.says(r"(?s)Joined as.*Joined as")
        pool.await_audits()


def test_a_reader_raises_no_alarm_at_a_verifiers_new_key(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        reader = desk_of(pool)
        pool.kill("verifier:0")
        pool.command("rotate", "verifier-0", "--routine", "--offline")
        pool.restart("verifier:0")
        hearthmesh("verdicts", cwd=reader)


def test_gateways_hear_of_a_new_issuer_in_an_outage(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        desk = desk_of(pool)
        pool.kill("verifier:0")
        hearthmesh("rotate", "issuer", cwd=desk, expect=2)
        assert pool.gateways[0].call("POST", INFER, json=request_for(normal(1))).status_code == 401


def test_add_cell_is_safe_to_repeat_after_it_has_failed(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        desk, host = desk_of(pool), own_loopback_address()
        add_cell = "add-cell", "--gateways", host, "--auditors", host
        pool.kill("verifier:0")
        hearthmesh(*add_cell, cwd=desk, expect=2)
        pool.restart("verifier:0")
        hearthmesh(*add_cell, cwd=desk)
        assert len(held_by(pool, "verifier:0")["gateways"]) == 2


def test_an_old_copy_undoes_no_change_of_model(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        old_copy = desk_of(pool)
        pool.command("change-model", "tiny", "--weights", "original")
        for _ in range(2):
            hearthmesh("rotate", "issuer", "--offline", cwd=old_copy)
        assert "the pool has a later file" in hearthmesh("publish", cwd=old_copy, expect=2).stderr


def test_no_node_saves_its_pool_file_over_an_edit_that_is_half_written(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path) as pool:
        desk, shared = desk_of(pool), Path(pool.cluster["pool"])
        with shared.open("w") as editor:
            hearthmesh("rotate", "issuer", cwd=desk)
            log = pool.log("verifier:0")
            eventually(lambda: shared.read_text() or "cannot save the pool file" in log.read_text(), "a node has tried")
            edited = (desk / "pool.toml").read_text() + "# edited\n"
            editor.write(edited)
        assert shared.read_text() == edited


def test_an_old_copy_undoes_no_edit_of_an_address(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path) as pool:
        old_copy = desk_of(pool)
        edit_and_publish(pool.files, ":8200", ":8211")
        for _ in range(2):
            hearthmesh("rotate", "issuer", "--offline", cwd=old_copy)
        assert "the pool has a later file" in hearthmesh("publish", cwd=old_copy, expect=2).stderr
