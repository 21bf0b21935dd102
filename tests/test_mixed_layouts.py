"""Options for large pools work together: cells that grow, and two auditors' signatures where each holds some stages."""

import tomllib
from pathlib import Path

import pytest
from common import eventually, get
from pool import Pool, describe
from pool.gateway import Gateway
from pool.wrong_answer import try_a_volunteer
from test_added_nodes import list_another


def test_a_gateway_that_is_added_to_one_cell_is_heard_in_the_others(tmp_path: Path) -> None:
    plan = "pool = { stages = 2, pipelines = 2, spares = 0, verifiers = 1, gateways = 2, auditors = 2, cells = 2 }"
    with Pool.up(tmp_path, plan) as pool:
        url = list_another(pool, "gateway")
        pool.command("rotate", "gateway-2")
        pool.kill("verifier:0")
        pool.restart("verifier:0")
        host = url.removeprefix("http://").split(":")[0]
        pool.run("new", *describe(pool.folder, "gateway:2", "gateway", host)["command"])
        eventually(lambda: get(url + "/v1/status").get("majority"), "it has a lease", 60)
        newcomer = Gateway(url, pool.token)

        def passes_a_check_on() -> bool:
            answer = pool.gateways[1].answer()
            return bool(newcomer.call("POST", f"/v1/receipts/{answer['receipt']}/check").status_code == 202)

        with newcomer.session:
            eventually(passes_a_check_on, "the other cell's gateway takes its check")


@pytest.mark.no_canaries("the volunteer errs just once")
def test_an_auditor_that_did_another_part_of_an_audit_confirms_its_hit(tmp_path: Path) -> None:
    plan = "[pool]\nstages = 3\npipelines = 1\nspares = 0\nverifiers = 1\ngateways = 1\nauditors = 3\nclasses = { fp32 = 1 }"
    with Pool.up(tmp_path, plan) as pool:
        file = pool.files / "pool.toml"
        text = file.read_text().replace("two_auditors = false\n", "")
        file.write_text(text.replace("\nstages = ", "\ntwo_auditors = true\nstages = ", 1))
        pool.command("publish")
        assert tomllib.loads(file.read_text())["two_auditors"]
        # About one audit in three is made by just the two that hold the second stage.
        for name, stages in zip(pool.named("auditor"), ["1,2", "2,3", "1,3"], strict=True):
            pool.kill(name)
            pool.nodes[name]["command"] += ["--stages", stages]
            pool.restart(name)
        pool.kill("s2-0")
        gateway = pool.gateways[0]

        def await_taint(answer: dict[str, object]) -> None:
            eventually(lambda: gateway.status(answer) == "tainted", "its check finds the hit")

        for at in range(10):
            if answer := try_a_volunteer(pool, f"errs-once-{at}"):
                assert gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check").ok
                await_taint(answer)
