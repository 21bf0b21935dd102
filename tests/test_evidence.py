"""Who can fetch a language model's evidence, and that what they get is enough to recheck it."""

import pytest
from common import eventually, hearthmesh
from pool import Pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.by_hand(tmp_path_factory.mktemp("evidence"), options=["--model", "tiny", "--stages", 2]) as pool:
        pool.invitations = {"honest": pool.invite(1), "accused": pool.invite(2)}
        pool.volunteer("honest", pool.invitations["honest"], "--class", "q8").says("Joined")
        skipping = ["--backend", pool.backend(lambda x, **_: x), "--class", "fp32", "--skip-self-test"]
        pool.volunteer("accused", pool.invitations["accused"], *skipping).says("Joined")

        def is_flagged():
            pool.gateways[0].call("POST", "/v1/completions", json={"prompt": "Hello", "max_tokens": 2, "hearthmesh": {"check": True, "exact": False}})
            return pool.get("/v1/verdicts")["verdicts"]

        assert eventually(is_flagged, "the one who skips its stage is flagged", 90)[0]["kind"] == "flagged"
        yield pool


def fetch(pool, folder, *options, expect=0):
    return hearthmesh("evidence", "fetch", 1, "--from", pool.url, *options, cwd=folder, expect=expect)


def as_volunteer(pool, invited, key_of):
    return "--invitation", pool.invitations[invited], "--key", pool.folder / key_of / "volunteer.key"


@pytest.mark.parametrize("who", ["accused", "operator"])
def test_an_empty_folder_is_enough_to_fetch_and_recheck_a_verdict(pool, tmp_path, who):
    options = as_volunteer(pool, who, who) if who == "accused" else ("--token", pool.operator)
    _, *command = fetch(pool, tmp_path, *options).stdout.splitlines()[-1].split()
    assert "The verdict holds" in hearthmesh(*command, cwd=tmp_path).stdout
    assert [file.name for file in tmp_path.glob("*/model/*.gguf")] == ["stage-2.int.gguf"]


def test_nobody_else_gets_the_evidence_or_the_weights(pool, tmp_path):
    assert "another volunteer" in fetch(pool, tmp_path, *as_volunteer(pool, "honest", "honest"), expect=2).stderr
    assert "401" in fetch(pool, tmp_path, *as_volunteer(pool, "accused", "honest"), expect=2).stderr
    for word, status in [(pool.invitations["accused"], 401), (pool.invite(2), 401), (pool.token, 403)]:
        for part in ("evidence", "pool", "model"):
            reply = pool.gateways[0].session.get(f"{pool.url}/v1/verdicts/1/{part}", headers={"Authorization": f"Bearer {word}"})
            assert reply.status_code == status
