"""One call says which of a thousand answers to redo. One pool, in order."""

import json
from collections.abc import Iterator
from itertools import cycle, islice
from pathlib import Path
from typing import Any

import pytest
import requests
from common import eventually
from pool import CHEATER, WITH_CHEATER, Pool
from test_signed_receipts import check


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("many"), WITH_CHEATER) as pool:
        pool.ada = pool.new_token("ada")
        answers = pool.catch_cheater(pool.ada)
        pool.bad = {it["receipt"] for it in answers if CHEATER in it["route"].split(",")}
        good = [it["receipt"] for it in answers if it["receipt"] not in pool.bad]
        pool.ids = list(islice(cycle([*islice(pool.bad, 300), *good]), 1000))
        yield pool


def look_up(pool: Pool, ids: Any, token: str | None = None) -> requests.Response:
    return pool.gateways[0].call("POST", "/v1/receipts", token or pool.ada, json={"ids": ids})


def labelled(pool: Pool, ids: list[str], token: str | None = None) -> list[dict[str, Any]]:
    def entries() -> Any:
        response = look_up(pool, ids, token)
        return response.ok and "ask again" not in response.text and "shown yet" not in response.text and response.json()

    return eventually(entries, "the ledger has saved all that is known")["receipts"]


def test_a_thousand_come_in_order_and_signed_and_count_as_one_request(pool: Pool, tmp_path: Path) -> None:
    slow = pool.new_token("ada", rate=1)
    found = labelled(pool, pool.ids, slow)
    assert [it["receipt"] for it in found] == pool.ids
    assert [it["status"] == "tainted" for it in found] == [it in pool.bad for it in pool.ids]
    assert check(tmp_path, json.dumps(found[-1]), pool.cluster["pool"])[0] == 0


def test_an_id_that_is_unknown_or_anothers_fails_only_its_own_entry(pool: Pool) -> None:
    bad, others = pool.ids[0], pool.gateways[0].answer(pool.new_token("eve"))["receipt"]
    *unknown, own = labelled(pool, [others, bad[:-3], "", f" {bad}\r"])
    assert own["status"] == "tainted" and [sorted(it) for it in unknown] == [["error", "receipt"]] * 3
    assert len({it["error"] for it in unknown}) == 1
    assert labelled(pool, []) == [] and labelled(pool, [bad], pool.operator)[0]["status"] == "tainted"
    for ids, why in ([bad] * 1001, "at most 1000"), (bad, '{"ids": ['), ([7], "expected a string"):
        refusal = look_up(pool, ids)
        assert refusal.status_code == 400 and why in refusal.json()["error"]


def test_without_a_majority_it_gives_no_label_but_names_the_known_taints(pool: Pool) -> None:
    labelled(pool, pool.ids)
    pool.kill(*pool.named("verifier")[1:])
    refusal = eventually(lambda: (it := look_up(pool, pool.ids)).status_code == 503 and it.json(), "it is refused")
    assert refusal["warning"] == "tainted" and refusal["tainted"] == [it for it in pool.ids if it in pool.bad]
