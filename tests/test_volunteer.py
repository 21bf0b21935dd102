"""A volunteer's life, from the command line: join, crash, leave, come back, be turned away."""

import contextlib
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from common import BINARY, eventually, hearthmesh, normal
from models import stand_in
from pool import Pool, lay_out, own_loopback_address


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.by_hand(tmp_path_factory.mktemp("volunteers")) as pool:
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
        # The audit of a drawn one may end before it is handed over.
        assert {answer.result()[1]["integrity"] for answer in answers} - {"checked"} == {"audited"}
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
    assert copy.child.wait(timeout=30) == 2, "it is refused the files"
    copy = pool.run("copy with files", BINARY, "volunteer", "--pool", pool.cluster["pool"], "--invitation", invitation)
    copy.says("used with another key")
    assert copy.child.wait(timeout=30) == 1

    hosts = [f"--{role}=127.0.0.1" for role in ("gateways", "auditors", "verifiers")]
    hearthmesh("init", tmp_path, *hosts)
    foreign = hearthmesh("invite", "--stage", 2, cwd=tmp_path).stdout.strip()
    refused = hearthmesh("volunteer", "--join", pool.url, "--invitation", foreign, cwd=tmp_path, expect=2)
    assert "not from this pool" in refused.stderr


def test_a_folder_takes_one_volunteer_at_a_time_and_a_new_invitation_after_an_old_one(pool):
    old, new = pool.invite(4), pool.invite(4)
    volunteer = pool.volunteer("reused", old)
    name = volunteer.says(r"Joined as (s4-\d+)")
    refused = hearthmesh("volunteer", "--join", pool.url, "--invitation", new, cwd=volunteer.folder, expect=2)
    assert "another node is using volunteer-data" in refused.stderr
    for invitation in (new, old):
        volunteer.stop()
        volunteer = pool.volunteer("reused", invitation)
        assert (volunteer.says(r"Joined as (s4-\d+)") == name) == (invitation == old)
    volunteer.stop(signal.SIGTERM)


def test_a_joiner_says_what_it_waits_for_while_a_new_pool_lacks_a_verifier(tmp_path):
    host = own_loopback_address()
    lay_out(tmp_path, dict(verifier=[host] * 3, auditor=[host], gateway=[host]))
    with Pool(tmp_path) as pool:
        [pool.start(name) for name in pool.nodes if name != "verifier:2"]
        eventually(lambda: pool.get("/v1/status"), "the gateway is up")
        volunteer = pool.volunteer("early", pool.invite(1), "--class", "exact")
        volunteer.says("waiting to join, which takes most of the verifiers")
        pool.start("verifier:2")
        volunteer.says("Joined")


def test_a_volunteer_is_told_why_it_is_in_quarantine(pool):
    weights, errors = stand_in.load(pool.model, "f4")[5], []
    backend = pool.backend(lambda x, **_: stand_in.forward(weights, x) * (errors.pop() if errors and len(x) else 1))
    volunteer = pool.volunteer("faulty", pool.invite(6), "--backend", backend, "--class", "fp32", "--skip-self-test")
    name = volunteer.says(r"Joined as (s6-\d+)")
    volunteer.says("kbit/s up; serving")
    errors.append(1.5)
    while errors:
        answer = pool.infer(normal(1))[1]
    # The draw might miss the one bad hop, unless it was a canary's.
    pool.gateways[0].call("POST", f"/v1/receipts/{answer['receipt']}/check")
    volunteer.says("in quarantine, which is no blame: a result of its lay beyond the noise bound")
    volunteer.stop(signal.SIGTERM)


def test_a_backend_that_is_not_there_is_found_before_joining(pool):
    volunteer = pool.volunteer("no-backend", pool.invite(2), "--backend", "http://127.0.0.1:9")
    volunteer.says(re.escape("is the server at --backend up?"))
    assert volunteer.child.wait(timeout=30) == 2


@contextlib.contextmanager
def leaving_a_paused_gateway(folder):
    with Pool.up(folder, "pool = { stages = 2, pipelines = 1, spares = 0, gateways = 2, verifiers = 1, auditors = 1 }") as pool:
        volunteer = pool.volunteer("leaver", pool.invite(1))
        eventually(lambda: all(it.get("/v1/status")["reachable"] == [2, 1] for it in pool.gateways), "both gateways reach it")
        pool.signal("gateway:1", signal.SIGSTOP)
        # Its other threads run on until the one that takes the signal gets a core.
        status = Path(f"/proc/{pool.nodes['gateway:1']['pid']}/status")
        eventually(lambda: "T (stopped)" in status.read_text(), "the gateway has stopped")
        volunteer.child.send_signal(signal.SIGINT)
        volunteer.says("Leaving")
        yield pool, volunteer


def test_a_leaver_is_done_though_the_key_of_a_gateway_is_withdrawn_meanwhile(tmp_path):
    with leaving_a_paused_gateway(tmp_path) as (pool, volunteer):
        pool.command("rotate", "gateway-1")
        how = volunteer.says(r"(Left|Stopped) .*hops")
        pool.kill("gateway:1")
        assert how == "Left"


def test_a_leaver_is_done_though_a_gateway_dies_meanwhile_and_says_so(tmp_path):
    with leaving_a_paused_gateway(tmp_path) as (pool, volunteer):
        pool.kill("gateway:1")
        volunteer.says("gateway 1 is gone")
        volunteer.says("Left after")


def test_a_leaver_gives_up_on_a_gateway_that_hangs(tmp_path):
    with leaving_a_paused_gateway(tmp_path) as (pool, volunteer):
        try:
            assert volunteer.child.wait(90) == 0
        finally:
            pool.kill("gateway:1")
        volunteer.says("gateway 1 has not confirmed")
