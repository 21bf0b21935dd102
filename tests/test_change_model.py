"""A running pool is given another model, and a pool of format 1 has its own converted."""

import json
from pathlib import Path

from common import BINARY, eventually, get, hearthmesh
from pool import Pool
from test_canaries import restart
from test_exact import checked_answer
from upgrade import sample

from formats import FORMATS


def test_a_running_pool_takes_a_new_model_and_volunteers_fetch_it(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2, "--weights", "original"]) as pool:
        for stage in (1, 2):
            pool.run(f"stage-{stage}", BINARY, "volunteer", "--join", pool.url, "--invitation", pool.invite(stage))
        before = checked_answer(pool)
        assert "The ledger has saved it" in pool.command("change-model", "tiny", "--max-rows", 1000)
        eventually(lambda: (get(pool.url + "/v1/status") or {}).get("max_rows") == 1000, "the gateway follows", 60)
        checked_answer(pool)
        assert all(standing == "serving" for standing in standings(pool))
        assert pool.gateways[0].get(f"/v1/receipts/{before['id']}")["status"] == "checked"
        assert pool.ledger() == []
        assert "already" in pool.command("change-model", "tiny", "--max-rows", 1000)


def standings(pool: Pool) -> list[str]:
    return [pool.get(f"/v1/volunteers/{name}")["standing"] for name in ("s1-0", "s2-0")]


def test_a_pool_of_format_1_is_converted_and_loses_nothing(tmp_path: Path) -> None:
    before = json.loads((FORMATS / "1" / "language.json").read_text())
    with sample.unpacked(FORMATS / "1" / "language.tar.xz", tmp_path) as (pool, notes):
        assert "Converted to w8" in pool.command("change-model", "tiny")
        sample.start(pool, notes)
        eventually(lambda: sample.hits(pool, notes) == before["hits"], "hits on the old model still count")
        after = sample.read(pool, notes)
        assert all(after[key] == before[key] for key in ("receipts", "volunteers", "revoked_token"))
        assert after["verdicts"][:-1] == before["verdicts"][:-1]
        gateway = pool.gateways[0]
        eventually(lambda: (sample.ask(pool, gateway, notes["token"]) or {}).get("integrity") == "audited", "audited")

        flags = [it["index"] for it in after["verdicts"] if it["kind"] == "flagged"]
        assert len(flags) > 1
        for index in flags:
            hearthmesh("evidence", "fetch", index, "--from", gateway.url, "--token", pool.operator, cwd=tmp_path)
            file, fetched = tmp_path / f"verdict-{index}" / "evidence", tmp_path / f"verdict-{index}" / "pool.toml"
            assert "The verdict holds" in hearthmesh("evidence", "check", file, "--pool", fetched).stdout
            assert "The verdict holds" in pool.command("evidence", "check", file)


def test_options_for_integers_do_not_stop_a_gateway_whose_new_model_is_not_converted(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        (tmp_path / "prefix").write_text("Be brief. " * 40)
        restart(pool, 0, "--shared-prefix", str(tmp_path / "prefix"), "--guard")
        pool.command("change-model", "tiny", "--weights", "original", "--max-rows", 1000)
        eventually(lambda: (get(pool.url + "/v1/status") or {}).get("max_rows") == 1000, "the gateway follows", 60)
