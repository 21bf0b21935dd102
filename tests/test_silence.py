"""A tensor that cannot be had taints an answer only if somebody withholds it."""

import shutil
import signal
import time
import tomllib
from pathlib import Path

import numpy as np
import pytest
from common import eventually, normal
from pool import Pool
from pool.ailments import NO_WAY, restart_with
from pool.gateway import INFER, request_for, with_routes
from test_power_cuts import change_class

POOL = "pool = { stages = 4, pipelines = %d, spares = 0, verifiers = 1, gateways = 1, auditors = %d, classes = { %s = 1 } }"


def checked(gateway, answers):
    """How a full check of each ends: its status, or why it has failed."""
    for it in answers:
        assert gateway.call("POST", f"/v1/receipts/{it['receipt']}/check").ok

    def ending(answer):
        receipt = gateway.get(f"/v1/receipts/{answer['receipt']}")
        return receipt["check"].get("reason") if receipt["check"] else receipt["status"]

    return {eventually(lambda: ending(it), "its check ends", 120) for it in answers}


@pytest.mark.parametrize(
    "kind, gone, how, later",
    [("fp32", "s4-0", signal.SIGKILL, 260), ("exact", "s1-0", signal.SIGTERM, 260), ("fp32", "s2-0 s3-0", signal.SIGTERM, 0)],
)
def test_a_check_says_that_a_volunteer_has_gone_and_taints_nothing(tmp_path, kind, gone, how, later):
    with Pool.up(tmp_path, POOL % (1, 1, kind)) as pool:
        gateway, answers = pool.gateways[0], [pool.infer(normal(1))[1] for _ in range(20)]
        # The gateway drops its own copies of the first and the last tensor to make room for these, once half of them have settled.
        for _ in range(later):
            pool.infer(normal(128))
        for name in gone.split():
            pool.signal(name, how)
            assert pool.has_ended(name, 60)
        eventually(lambda: sum(gateway.get("/v1/status")["reachable"]) == 4 - len(gone.split()), "the gateway has noticed")
        answers = [it for it in with_routes(answers) if gateway.status(it) == "audited"][:4]
        [ending] = checked(gateway, answers) - {"checked"}
        assert "has gone" in ending

        for name in gone.split():
            pool.start(name)
        eventually(lambda: gateway.get("/v1/status")["reachable"] == [1] * 4, "all are back")
        assert checked(gateway, answers) == {"checked"}


@pytest.mark.parametrize("returns_as", ["fp32", "bf16"])
def test_a_check_taints_nothing_after_the_last_stage_has_lost_its_disk(tmp_path, returns_as):
    """In its former class it computes the hop again. In another it cannot."""
    with Pool.up(tmp_path, POOL % (1, 1, "fp32")) as pool:
        gateway, answers = pool.gateways[0], [pool.infer(normal(1))[1] for _ in range(20)]
        for _ in range(260):
            pool.infer(normal(128))
        pool.signal("s4-0", signal.SIGTERM)
        assert pool.has_ended("s4-0", 60)
        shutil.rmtree(pool.nodes["s4-0"]["data_dir"])
        change_class(pool, "s4-0", "fp32", returns_as)
        pool.start("s4-0")
        eventually(lambda: gateway.get("/v1/status")["reachable"] == [1] * 4, "it is back")
        answers = [it for it in with_routes(answers) if gateway.status(it) == "audited"][:4]
        if returns_as == "fp32":
            checked(gateway, answers)
            eventually(lambda: set(map(gateway.status, answers)) == {"checked"}, "their rechecks pass")
            eventually(lambda: not gateway.get("/v1/cases", pool.operator)["cases"], "its term is undone")
            return
        [ending] = checked(gateway, answers) - {"checked"}
        assert "has not shown" in ending and set(map(gateway.status, answers)) - {"checked"} == {"unverified"}
        eventually(lambda: [it["volunteer"] for it in gateway.get("/v1/cases", pool.operator)["cases"]] == ["s4-0"], "it serves a term")
        assert not pool.verdicts()


def cut_an_auditor_off_from_two_stages(pool):
    gateway, auditor = pool.gateways[0], tomllib.loads(Path(pool.cluster["pool"]).read_text())["auditors"][0]
    for name in ("s2-0", "s2-1", "s3-0", "s3-1"):
        restart_with(pool, name, NO_WAY.replace("PORT", auditor["address"].rsplit(":", 1)[1]), awaits=False).touch()
    pool.kill("auditor:0")
    pool.restart("auditor:0")
    eventually(lambda: [gateway.get("/v1/status")[it] for it in ("reachable", "auditors")] == [[2] * 4, 2], "all are back")
    pool.await_audits()
    return gateway


def test_an_auditor_that_is_cut_off_from_two_stages_puts_nobody_in_quarantine(tmp_path):
    with Pool.up(tmp_path, POOL % (2, 2, "fp32")) as pool:
        gateway = cut_an_auditor_off_from_two_stages(pool)
        for _ in range(300):
            pool.infer(normal(1))
            time.sleep(0.05)
            assert not gateway.get("/v1/cases", pool.operator)["cases"]


def cut_off_from_both_auditors(pool, names):
    """From the second only while the switches exist that this gives. So a pair is reported, and can then be cleared."""
    auditors = tomllib.loads(Path(pool.cluster["pool"]).read_text())["auditors"]
    first, second = (it["address"].rsplit(":", 1)[1] for it in auditors)
    source = NO_WAY.replace("htons(PORT) &&", f"htons({first}) || ((sockaddr_in *)address)->sin_port == htons({second}) &&")
    return [restart_with(pool, name, source, awaits=False, is_on=True) for name in names]


def test_an_auditor_that_is_cut_off_from_two_stages_taints_nothing_and_stops_nobody(tmp_path):
    with Pool.up(tmp_path, POOL % (2, 2, "fp32")) as pool:
        gateway, switches = pool.gateways[0], cut_off_from_both_auditors(pool, ("s2-0", "s2-1", "s3-0", "s3-1"))
        eventually(lambda: gateway.get("/v1/status")["reachable"] == [2] * 4, "all are back")
        pool.await_audits()
        answers, cases = [], lambda: gateway.get("/v1/cases", pool.operator)["cases"]
        # The switches have to go within the recheck's 20 s, and ten more answers can take that long.
        is_reported = lambda: answers.append(pool.infer(normal(1))[1]) or cases()
        eventually(lambda: any(is_reported() for _ in range(10)), "a pair is reported", 60)
        for switch in switches:
            switch.unlink()
        answers.extend(pool.infer(normal(1))[1] for _ in range(-len(answers) % 10))
        assert checked(gateway, [it for it in with_routes(answers) if gateway.status(it) == "audited"][:6]) == {"checked"}
        eventually(lambda: pool.verdicts() or not cases(), "its recheck ends", 120)
        assert not pool.verdicts() and "tainted" not in map(gateway.status, answers)


def test_nor_does_one_that_shares_the_stages_with_the_only_other(tmp_path):
    with Pool.up(tmp_path, POOL % (2, 2, "fp32")) as pool:
        gateway, switches = pool.gateways[0], cut_off_from_both_auditors(pool, ("s1-0", "s1-1", "s2-0", "s2-1"))
        for name, stages in zip(pool.named("auditor"), ("1,2", "3,4")):
            pool.kill(name)
            pool.nodes[name]["command"] += ["--stages", stages]
            pool.restart(name)
        eventually(lambda: gateway.get("/v1/status")["reachable"] == [2] * 4, "all are back")
        pool.await_audits()

        answers, cases = [], lambda: gateway.get("/v1/cases", pool.operator)["cases"]

        def is_reported():
            response = gateway.call("POST", INFER, json=request_for(normal(1)))
            answers.extend([response.json()["parameters"]] if response.ok else [])
            return cases()

        eventually(is_reported, "a pair is reported", 120)
        for switch in switches:
            switch.unlink()
        eventually(lambda: pool.verdicts() or not cases(), "its recheck ends", 120)
        assert not pool.verdicts() and "tainted" not in map(gateway.status, answers)


def test_a_pair_that_withholds_from_both_auditors_is_stopped(tmp_path):
    plan = '\n[[cheater]]\nvolunteer = "%s"\npartner = "%s"\nattack = "skip"\nshare = 0.5\nevade = ["withhold", "behave-when-exact"]'
    with Pool.up(tmp_path, POOL % (1, 2, "fp32") + plan % ("s2-0", "s3-0") + plan % ("s3-0", "s2-0")) as pool:
        gateway, wrong = pool.gateways[0], []

        def is_stopped():
            response = gateway.call("POST", INFER, json=request_for(x := normal(1)))
            if response.ok and not np.allclose(response.json()["outputs"][0]["data"], pool.reference(x).ravel(), atol=1e-2):
                wrong.append(response.json()["parameters"])
            return pool.verdicts() == {"s2-0": "stopped", "s3-0": "stopped"}

        eventually(is_stopped, "both are stopped", 120)
        eventually(lambda: set(map(gateway.status, wrong)) <= {"tainted", "unverified"}, "no wrong answer is vouched for")
