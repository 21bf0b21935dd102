"""Both grounds of a verdict on real processes, and who may come back after one."""

import pytest
from pool import Pool

SCENARIO = """
cheater = [
    { volunteer = "s1-0", share = 0.3, evade = ["behave-when-exact"] },
    { volunteer = "s2-0", attack = "steer", share = 1, strength = 0.5 },
]
pool = { stages = 2, pipelines = 2, verifiers = 1, gateways = 1, auditors = 1 }
"""


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.up(tmp_path_factory.mktemp("kinds"), SCENARIO) as pool:
        for _ in range(600):
            if len(verdicts(pool)) == 2:
                break
            for _ in range(10):
                pool.gateways[0].answer()
        yield pool


def verdicts(pool):
    return {it["volunteer"]: it for it in pool.gateways[0].get("/v1/verdicts")["verdicts"]}


def come_back(pool, name, *options):
    return pool.volunteer("-".join([name, *options]), pool.command("invite", "--back", name), *options)


def recheck(pool, verdict):
    file = pool.folder / "evidence"
    file.write_bytes(pool.gateways[0].call("GET", f"/v1/verdicts/{verdict['index']}/evidence", pool.operator).content)
    return pool.command("evidence", "check", file, "--model", pool.cluster["model"])


@pytest.mark.parametrize("name, grounds, deed", [("s1-0", "drift", "beyond the noise bound"), ("s2-0", "exact", "in `exact`")])
def test_a_verdict_names_its_grounds_and_its_evidence_holds(pool, name, grounds, deed):
    verdict = verdicts(pool)[name]
    assert (verdict["kind"], verdict["grounds"]) == ("flagged", grounds)
    assert deed in recheck(pool, verdict)


def test_only_one_flagged_on_drift_comes_back_and_only_in_exact(pool):
    come_back(pool, "s2-0", "--class", "exact").says("is back already, or that the ledger has not flagged on drift alone")
    come_back(pool, "s1-0", "--class", "fp32").says("does not take that class")
    name = come_back(pool, "s1-0", "--class", "exact").says(r"Joined as (s1-\d+)")
    verdict = verdicts(pool)[name]
    assert (verdict["kind"], verdict["formerly"]) == ("readmitted", "s1-0")
    assert "blames nobody" in recheck(pool, verdict)

    answers = (pool.gateways[0].answer() for _ in range(2000))
    served = next(answer for answer in answers if name in answer["route"].split(","))
    assert pool.gateways[0].status(served) != "tainted"
