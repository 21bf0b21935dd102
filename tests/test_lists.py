"""Which answers a user's list and stream of taints name."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from common import eventually, hearthmesh
from pool import CHEATER, WITH_CHEATER, Pool
from pool.gateway import Gateway
from pool.wrong_answer import undrawn_wrong_answer
from test_gateway_disks import OWNER, PEER, POOL, come_back, first_word
from test_replacements import ASKED
from test_replacements import POOL as WITH_TINY_CHEATER
from test_signed_receipts import follow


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


@pytest.mark.parametrize(
    "gateways", [2, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="K9: only gateways keep copies"))]
)
def test_a_list_keeps_the_taints_of_a_gateway_that_has_lost_its_disk(tmp_path: Path, gateways: int) -> None:
    with Pool.up(tmp_path, POOL.replace("gateways = 2", f"gateways = {gateways}") + "pipelines = 1") as pool:
        gateway, spoilt = pool.gateways[0], undrawn_wrong_answer(pool)
        gateway.call("POST", f"/v1/receipts/{spoilt['receipt']}/check")
        eventually(lambda: first_word(gateway, spoilt)["status"] == "tainted", "its check finds the hit", 60)
        come_back(pool, "empty")
        first_word(gateway, spoilt)
        eventually(lambda: spoilt["receipt"] in (listed_at(gateway, pool.token) or []), "the list has it", 10)


def test_lists_and_streams_outlive_each_gateways_disk_in_turn_though_the_verdict_comes_after(tmp_path: Path) -> None:
    with Pool.up(tmp_path, WITH_CHEATER) as pool:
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
        pool.catch_cheater()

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

        def current_list() -> dict[str, object] | None:
            listed = gateway.call("GET", "/v1/tainted").json()
            return listed if listed.get("complete_from_ms") is not None else None

        listed = eventually(current_list, "the ledger is back", 60)
        assert not listed["complete"] and listed["complete_from_ms"] > time_ms
        for _ in range(2):
            pool.command("backup", backup)
