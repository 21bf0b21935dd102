"""Which answers a user's list and stream of taints name."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from common import eventually, hearthmesh
from pool import CHEATER, HONEST, WITH_CHEATER, Pool
from pool.cheaters import begin_to_cheat
from pool.gateway import Gateway
from pool.wrong_answer import undrawn_wrong_answer
from test_gateway_disks import OWNER, PEER, POOL, come_back, first_word
from test_replacements import ASKED
from test_replacements import POOL as TINY
from test_signed_receipts import follow

WITH_TINY_CHEATER = TINY + '[[cheater]]\nvolunteer = "s2-1"\nshare = 0.1\nstrength = 4\n'


def test_a_stream_names_no_answer_that_its_user_has_not_got(tmp_path: Path) -> None:
    with Pool.up(tmp_path, WITH_TINY_CHEATER) as pool, ThreadPoolExecutor(6) as users:
        gateway, token = pool.gateways[0], pool.new_token("ada")
        events = follow(gateway, token)

        def ask(tokens: int) -> str:
            reply = Gateway(gateway.url, token).call("POST", "/v1/completions", json=ASKED | {"max_tokens": tokens})
            return str(reply.json()["id"])

        # Some are under way on the cheater's route when it is flagged, and would be made again.
        long_ones = [users.submit(ask, 4_000) for _ in range(6)]
        given = [ask(2) for _ in iter(lambda: bool(pool.verdicts()), True)]
        tainted = {it for it in given if gateway.status({"receipt": it}, token) == "tainted"}
        told: set[str] = set()
        while not tainted <= told:
            told.add((events.get(timeout=30) or {})["receipt"])
        pool.command("revoke", "token", token)
        told |= {it["receipt"] for it in iter(lambda: events.get(timeout=30), None) if it}
        pool.kill("gateway:0")
        assert tainted and told - {it.result() for it in long_ones if not it.exception()} == tainted


def listed_at(gateway: Gateway, token: str) -> list[str] | None:
    """None if it is refused, as a second list within a second is."""
    reply = gateway.call("GET", "/v1/tainted", token)
    return sorted(it["receipt"] for it in reply.json()["answers"]) if reply.ok else None


@pytest.mark.parametrize("gateways", [2, 1])
def test_a_list_keeps_the_taints_of_a_gateway_that_has_lost_its_disk(tmp_path: Path, gateways: int) -> None:
    with Pool.up(tmp_path, POOL.replace("gateways = 2", f"gateways = {gateways}") + "pipelines = 1") as pool:
        gateway, spoilt = pool.gateways[0], undrawn_wrong_answer(pool)
        gateway.call("POST", f"/v1/receipts/{spoilt['receipt']}/check")
        eventually(lambda: first_word(gateway, spoilt)["status"] == "tainted", "its check finds the hit", 60)
        come_back(pool, "empty")
        first_word(gateway, spoilt)
        eventually(lambda: spoilt["receipt"] in (listed_at(gateway, pool.token) or []), "the list has it", 10)


def turn_and_catch(pool: Pool) -> None:
    """One that cheated from the start could be flagged before it had served the answers that a test needs."""
    begin_to_cheat(pool, CHEATER, share=0.1)
    pool.catch_cheater()


def test_lists_and_streams_outlive_each_gateways_disk_in_turn_though_the_verdict_comes_after(tmp_path: Path) -> None:
    with Pool.up(tmp_path, HONEST) as pool:
        ada, answers = pool.new_token("ada"), []
        while sum(CHEATER in it["route"].split(",") for it in answers) < 4:
            answers += [it.answer(ada) for it in pool.gateways]
        bad = sorted(it["receipt"] for it in answers if CHEATER in it["route"].split(","))
        # Nothing shows a copy until its answer is tainted. It takes a tenth of a second.
        time.sleep(3)
        come_back(pool, "empty")
        eventually(lambda: pool.gateways[0].call("GET", "/readyz").ok, "it serves again", 60)
        # It may have caught up from its peer alone.
        eventually(lambda: pool.get("/v1/status")["majority"], "it reaches the ledger")
        turn_and_catch(pool)

        def lose_once_the_other_has_all(lost: str, how: str) -> None:
            left = pool.gateways[lost == OWNER]

            def has_all_alone() -> bool:
                eventually(lambda: listed_at(left, ada) == bad, "the list has each once")
                pool.kill(lost)
                time.sleep(1)
                has_all = listed_at(left, ada) == bad
                come_back(pool, how if has_all else "same", lost)
                return has_all

            eventually(has_all_alone, "one gateway has all", 60)

        for lost, how in (PEER, "damaged"), (OWNER, "empty"), (PEER, "empty"):
            lose_once_the_other_has_all(lost, how)
        events = follow(pool.gateways[0], ada)
        assert sorted((events.get(timeout=30) or {})["receipt"] for _ in bad) == bad
        eventually(lambda: pool.gateways[1].call("GET", "/readyz").ok, "the other has them too", 60)
        time.sleep(3)
        pool.command("revoke", "token", ada)
        assert events.get(timeout=30) is None


def test_a_list_is_not_complete_after_the_restore_of_a_backup_from_before_any_volunteer(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        backup, gateway, verifiers = tmp_path / "backup", pool.gateways[0], pool.named("verifier")
        pool.command("backup", backup)
        for stage in 1, 2:
            pool.volunteer(f"v{stage}", pool.invite(stage))
        eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "they join", 60)
        time_ms = first_word(gateway, gateway.answer())["time_ms"]
        pool.kill(OWNER, *verifiers)
        for pin in pool.files.rglob("*.pin"):
            pin.unlink()
        for name in verifiers:
            shutil.rmtree(pool.nodes[name]["data_dir"])
            hearthmesh("restore", backup, "--data-dir", pool.nodes[name]["data_dir"])
        come_back(pool, "empty")
        pool.restart(*verifiers)
        eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "they are back", 120)
        listed = current_list(gateway, pool.token)
        assert not listed["complete"] and listed["complete_from_ms"] > time_ms
        for _ in range(2):
            pool.command("backup", backup)


def current_list(gateway: Gateway, token: str, from_ms: int = 0) -> dict[str, Any]:
    def attempt() -> dict[str, Any] | None:
        listed: dict[str, Any] = gateway.call("GET", f"/v1/tainted?from_ms={from_ms}", token).json()
        return listed if listed.get("complete_from_ms") is not None else None

    listed: dict[str, Any] = eventually(attempt, "the ledger and every gateway are heard", 60)
    return listed


def answers_through_the_cheater(pool: Pool, token: str) -> list[str]:
    answers: list[dict[str, Any]] = []
    while len(answers) < 4:
        answers += [it for it in [pool.gateways[0].answer(token)] if CHEATER in it["route"].split(",")]
    return sorted(it["receipt"] for it in answers)


def test_a_verdict_that_comes_long_after_the_window_is_listed_and_streamed_even_from_a_verifiers_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HEARTHMESH_RETENTION_S", "1")
    with Pool.up(tmp_path, HONEST + "gateways = 1") as pool:
        gateway, ada = pool.gateways[0], pool.new_token("ada")
        events, bad = follow(gateway, ada), answers_through_the_cheater(pool, ada)
        # The gateway moves old receipts to its archive every 10 s.
        time.sleep(13)
        turn_and_catch(pool)
        listed = current_list(gateway, ada)
        assert listed["complete"] and sorted(it["receipt"] for it in listed["answers"]) == bad
        assert sorted((events.get(timeout=30) or {})["receipt"] for _ in bad) == bad
        pool.command("revoke", "token", ada)
        assert events.get(timeout=30) is None
        come_back(pool, "empty")
        ada = pool.new_token("ada")
        eventually(lambda: listed_at(gateway, ada) == bad, "they come back", 60)


def test_a_list_that_has_run_out_of_room_says_from_when_it_is_complete(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HEARTHMESH_RETENTION_S", "1")
    monkeypatch.setenv("HEARTHMESH_HISTORY_GIB", "0")
    with Pool.up(tmp_path, HONEST) as pool:
        gateway, ada = pool.gateways[0], pool.new_token("ada")
        bad = answers_through_the_cheater(pool, ada)
        times = [gateway.get(f"/v1/receipts/{it}", ada)["time_ms"] for it in bad]
        turn_and_catch(pool)
        eventually(lambda: listed_at(gateway, ada) == [], "they are dropped", 60)
        listed = current_list(gateway, ada)
        assert not listed["complete"] and listed["complete_from_ms"] > max(times)
        from_ms = listed["complete_from_ms"]
        # If the clock has passed into the archive's next ten minutes, those may be dropped just now.
        if (again := current_list(gateway, ada, from_ms))["complete_from_ms"] == from_ms + 600_000:
            again = current_list(gateway, ada, from_ms + 600_000)
        assert again["complete"]


def test_a_ninth_stream_of_taints_ends_its_users_oldest_and_no_other(tmp_path: Path) -> None:
    with Pool.up(tmp_path, WITH_CHEATER) as pool:
        gateway, ada, eve = pool.gateways[0], pool.new_token("ada"), pool.new_token("eve")
        strangers, streams = follow(gateway, eve), []
        for _ in range(9):
            streams.append(follow(gateway, ada))
            # A user may ask once a second.
            time.sleep(1.1)
        assert streams[0].get(timeout=30) is None
        pool.catch_cheater(ada)
        assert all(it.get(timeout=30) for it in streams[1:]) and strangers.empty()
        for token in ada, eve:
            pool.command("revoke", "token", token)
        for events in strangers, *streams[1:]:
            while events.get(timeout=30):
                pass
