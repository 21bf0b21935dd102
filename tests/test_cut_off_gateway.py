"""One gateway loses the verifiers, and the other keeps them."""

import tomllib
from pathlib import Path

import pytest
from common import eventually
from pool import Pool
from pool.ailments import NO_WAY, restart_with
from pool.machines import JOINED

POOL = "pool = { stages = 2, pipelines = 1, spares = 0, verifiers = 1, gateways = 2, auditors = 1 }"


@pytest.mark.parametrize("has_theft", [False, True])
def test_it_gives_a_newcomer_work_and_finds_its_way_back(tmp_path: Path, has_theft: bool) -> None:
    with Pool.up(tmp_path, POOL) as pool:
        [verifier] = tomllib.loads(Path(pool.cluster["pool"]).read_text())["verifiers"]
        switch = restart_with(pool, "gateway:1", NO_WAY.replace("PORT", verifier["address"].rsplit(":", 1)[1]))

        def await_majority(*wanted: bool) -> None:
            eventually(
                lambda: tuple(it.get("/v1/status")["majority"] for it in pool.gateways) == wanted,
                f"the gateways' reach is {wanted}",
                60,
            )

        await_majority(True, True)
        eventually(lambda: pool.gateways[1].call("GET", "/v1/tainted").ok, "it has caught up")
        eventually(lambda: pool.gateways[1].get("/v1/status")["reachable"] == [1, 1], "its volunteers are back")
        switch.touch()
        pool.kill("verifier:0")
        pool.restart("verifier:0")
        await_majority(True, False)
        if has_theft:
            # So that the other gateway has news under the old key of evidence, and then under the new one.
            pool.volunteer("earlier", pool.invite(1), "--class", "exact").says(JOINED)
            pool.kill("verifier:0")
            pool.command("rotate", "verifier-0", "--offline")
            pool.restart("verifier:0")
            pool.command("publish")
            await_majority(True, False)
        name = pool.volunteer("newcomer", pool.invite(2), "--class", "exact").says(JOINED)
        eventually(lambda: name in pool.gateways[1].answer()["route"].split(","), "the newcomer gets work")
        switch.unlink()
        await_majority(True, True)
