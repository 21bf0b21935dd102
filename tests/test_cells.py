"""The operator adds a cell to a running pool. It has volunteers of its own, and shares the ledger."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from common import BINARY, eventually, get
from pool import Pool, describe, own_loopback_address
from pool.gateway import Gateway, from_volunteers

CHEATER = "s2-1"
# Pipelines 0 and 2 are in cell 0, and pipelines 1 and 3 in cell 1.
SCENARIO = f"""
pool = {{ stages = 2, pipelines = 4, spares = 0, verifiers = 1, gateways = 2, auditors = 2, cells = 2 }}
cheater = [{{ volunteer = "{CHEATER}", share = 0.5 }}]
"""


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("cells"), SCENARIO) as pool:
        yield pool


def members(gateway: Gateway) -> set[str]:
    return {it["name"] for it in gateway.get("/v1/volunteers")["volunteers"]}


def test_each_cell_serves_through_its_own_volunteers_and_all_see_one_ledger(pool: Pool) -> None:
    first, second = pool.gateways
    assert members(first) == {"s1-0", "s2-0", "s1-2", "s2-2"}
    assert members(second) == {"s1-1", "s2-1", "s1-3", "s2-3"}
    for gateway in pool.gateways:
        routes = [from_volunteers(gateway.answer)["route"] for _ in range(10)]
        assert {name for route in routes for name in route.split(",")} <= members(gateway)

    answers = pool.catch_cheater()
    assert pool.blamed() == {CHEATER}
    assert first.get(f"/v1/volunteers/{CHEATER}")["cell"] == 1
    for answer in answers:
        expected = CHEATER in answer["route"].split(",")
        assert [gateway.warns_of(answer) for gateway in pool.gateways] == [expected, expected]


def test_shared_links_lead_to_each_cell_in_turn(pool: Pool) -> None:
    links = [pool.command("invite", "--uses", 2) for _ in pool.gateways]
    assert all(link.startswith(gateway.url) for link, gateway in zip(links, pool.gateways, strict=True))


def test_a_cell_is_added_with_no_restart_and_its_receipts_are_known_in_the_others(pool: Pool) -> None:
    host = own_loopback_address()
    pool.command("add-cell", "--gateways", host, "--auditors", host)
    for role in ("auditor", "gateway"):
        pool.run(f"new-{role}", *describe(pool.folder, f"{role}:2", role, host)["command"])
    url = f"http://{host}:8100"
    eventually(lambda: get(url + "/v1/status").get("majority"), "the running verifier takes the new gateway")

    link = pool.command("invite", "--cell", 2, "--uses", 2)
    assert link.startswith(url)
    lost = pool.run("lost", BINARY, "volunteer", "--join", link.replace(url, pool.url))
    for number in range(2):
        pool.run(f"machine-{number}", BINARY, "volunteer", "--join", link)
    lost.says("the invitation is to cell 2")
    new = Gateway(url, pool.token)
    eventually(lambda: new.get("/v1/status")["reachable"] == [1, 1], "its volunteers have joined")

    def audited_answer() -> dict[str, str] | None:
        answer = from_volunteers(new.answer)
        return answer if answer["integrity"] in ("audited", "checked") else None

    answer = eventually(audited_answer, "the new cell audits")
    assert set(answer["route"].split(",")) == members(new)
    eventually(lambda: pool.gateways[0].status(answer) in ("audited", "checked"), "another cell vouches for it")

    def volunteers_at(auditor: str) -> str:
        reply = new.session.get(auditor + "/metrics", headers={"Authorization": f"Bearer {pool.operator}"}, timeout=30)
        return reply.text.split("\nhearthmesh_auditor_volunteers ")[1].split()[0]

    auditors = [pool.nodes["auditor:0"]["url"], f"http://{host}:8200"]
    eventually(lambda: list(map(volunteers_at, auditors)) == ["4", "2"], "volunteers dial only their own auditors")


@pytest.mark.xfail(strict=True, reason="the rest of K73: a volunteer works only for the cell of its invitation")
def test_the_volunteers_of_a_cell_with_no_gateway_serve_another(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SCENARIO.split("cheater")[0]) as pool:
        pool.kill("gateway:1")
        eventually(lambda: pool.get("/v1/status")["reachable"] == [4, 4], "the first gateway has them all", 20)
