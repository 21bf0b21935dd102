"""A volunteer's life, from the command line: join, crash, leave, come back, be turned away."""

import re
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from by_hand import Pool
from common import eventually, hearthmesh, normal


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("volunteers")) as pool:
        first = [pool.volunteer(f"first-{stage}", pool.invite(stage)) for stage in range(1, 9)]
        for volunteer in first:
            volunteer.says("Joined")
        pool.await_audits()
        yield pool


def standing(volunteer):
    return hearthmesh("standing", cwd=volunteer.folder).stdout


def serves(pool, name):
    return eventually(lambda: name in pool.infer(normal(1))[1]["route"].split(","), f"{name} serves")


def test_one_command_joins_and_the_same_name_comes_back_after_a_crash(pool):
    volunteer = pool.volunteer("crasher", pool.invite(3), "--class", "bf16")
    assert volunteer.says(r"class is (\w+)") == "bf16"
    name = volunteer.says(r"Joined as (s3-\d+)")
    serves(pool, name)
    volunteer.stop()
    volunteer.start()
    assert volunteer.says(r"Joined as (s3-\d+)") == name
    serves(pool, name)
    assert standing(volunteer) == f"{name} is serving\n"
    volunteer.stop(signal.SIGTERM)


def test_leaving_under_load_fails_no_request_and_is_undone_by_starting_again(pool):
    volunteer = pool.volunteer("leaver", pool.invite(5))
    name = volunteer.says(r"Joined as (s5-\d+)")
    serves(pool, name)
    with ThreadPoolExecutor(4) as users:
        answers = [users.submit(pool.infer, normal(16)) for _ in range(600)]
        answers[100].result()
        assert volunteer.stop(signal.SIGINT) == 0
        assert all(answer.result()[1]["integrity"] == "audited" for answer in answers)
    assert int(volunteer.says(r"Left after (\d+) hops")) > 0
    eventually(lambda: "is away" in standing(volunteer), "it is away")

    volunteer.start()
    serves(pool, name)
    x = normal(4)
    np.testing.assert_allclose(pool.infer(x)[0], pool.reference(x), atol=1e-2)
    volunteer.stop(signal.SIGTERM)


def test_an_invitation_is_good_for_one_key_and_one_pool(pool, tmp_path):
    invitation = pool.invite(2)
    pool.volunteer("owner", invitation).says("Joined")
    copy = pool.volunteer("copy", invitation)
    copy.says("used with another key")
    assert copy.child.wait(timeout=30) == 1

    hosts = [f"--{role}=127.0.0.1" for role in ("gateways", "auditors", "verifiers")]
    hearthmesh("init", tmp_path, *hosts)
    foreign = hearthmesh("invite", "--stage", 2, cwd=tmp_path).stdout.strip()
    refused = hearthmesh("volunteer", "--join", pool.url, "--invitation", foreign, cwd=tmp_path, expect=2)
    assert "not from this pool" in refused.stderr


def test_a_backend_that_is_not_there_is_found_before_joining(pool):
    volunteer = pool.volunteer("no-backend", pool.invite(2), "--backend", "http://127.0.0.1:9")
    volunteer.says(re.escape("is the server at --backend up?"))
    assert volunteer.child.wait(timeout=30) == 2
