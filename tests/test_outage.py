"""Promise 4 on real processes: delayed is not dropped."""

import random
import re
import shutil
import signal
import time
import tomllib
from pathlib import Path

import pytest
import requests
from common import eventually, fetch, get, normal
from pool import CHEATER, HONEST, Pool, ailments

MAJORITY = ("verifier:0", "verifier:1")
ALWAYS_CHEATS = HONEST + f'[[cheater]]\nvolunteer = "{CHEATER}"\nshare = 1.0\n'
TINY = '[pool]\nmodel = "tiny"\nstages = 2\nspares = 0\nverifiers = 1\ngateways = 1\n'


def signal_all(pool, names, number):
    for name in names:
        pool.signal(name, number)


def metric(pool, name):
    lines = pool.gateways[0].call("GET", "/metrics", pool.operator).text.splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"hearthmesh_{name} "))


def findings_on_disk(pool, node):
    text = requests.get(pool.nodes[node]["url"] + "/metrics", headers={"Authorization": f"Bearer {pool.operator}"}, timeout=30).text
    return int(re.search(r"^hearthmesh_findings_waiting (\d+)", text, re.M)[1])


def has_copied(pool, carrier):
    """Whether the disk of `carrier` has as many findings as the first gateway's, and some."""
    return findings_on_disk(pool, carrier) >= findings_on_disk(pool, "gateway:0") > 0


def outbox(pool, node):
    return Path(pool.nodes[node]["data_dir"], "outbox.redb")


def test_a_verdict_that_was_earned_without_a_majority_comes_with_no_further_request(tmp_path):
    with Pool.up(tmp_path, ALWAYS_CHEATS) as pool:
        gateway = pool.gateways[0]
        pool.kill(*MAJORITY)
        eventually(lambda: not gateway.get("/v1/status")["majority"], "the loss is seen")
        for _ in range(500):
            gateway.answer()
        pool.restart(*MAJORITY)
        eventually(lambda: pool.blamed() == {CHEATER}, "the cheater is flagged")


@pytest.mark.parametrize("model, knows_first", [("stand-in", "verifier"), ("tiny", "gateway")])
def test_a_verdict_that_was_earned_without_a_majority_outlives_the_key_of_its_auditor(tmp_path, model, knows_first):
    """The ledger never takes the old key's word, so it does not matter how long the hits have waited. A language model's have attachments."""
    cheater = "s2-0" if model == "tiny" else CHEATER
    plan = TINY + f'pipelines = 2\nauditors = 1\n[[cheater]]\nvolunteer = "{cheater}"\nshare = 1.0\n' if model == "tiny" else ALWAYS_CHEATS
    with Pool.up(tmp_path, plan) as pool:
        verifiers, file = pool.named("verifier"), Path(pool.cluster["pool"])
        pool.kill(*verifiers)
        eventually(lambda: not pool.get("/v1/status")["majority"], "the loss is seen")
        for _ in range(500):
            complete(pool, 200) if model == "tiny" else pool.infer(normal(1))
        pool.kill(cheater, "auditor:0", "gateway:0")
        for name in ["gateway:0"] if knows_first == "verifier" else verifiers:
            own = shutil.copy(file, file.with_name(f"{name}.toml"))
            pool.nodes[name]["command"] = [word.replace(str(file), str(own)) for word in pool.nodes[name]["command"]]
        [auditor] = tomllib.loads(file.read_text())["auditors"]
        pool.command("rotate", "auditor-0", "--offline")
        assert tomllib.loads(file.read_text())["former_auditors"] == [auditor["key"]]
        pool.restart(*verifiers)
        pool.start("gateway:0")
        eventually(lambda: pool.get("/v1/status").get("majority"), "the gateway is back")
        assert pool.blamed() == set()
        pool.start("auditor:0")
        eventually(lambda: pool.blamed() == {cheater}, "the cheater is flagged")
        eventually(lambda: metric(pool, "batches_waiting") == 0, "all is saved")


def earn_a_verdict_without_a_majority(pool):
    pool.kill(*pool.named("verifier"))
    eventually(lambda: not pool.get("/v1/status")["majority"], "the loss is seen")
    for _ in range(500):
        pool.infer(normal(1))
    pool.kill(CHEATER)


def test_hits_that_wait_outlive_the_keys_of_both_auditors_that_have_to_sign(tmp_path):
    with Pool.up(tmp_path, ALWAYS_CHEATS.replace("auditors = 1", "auditors = 2\ntwo_auditors = true")) as pool:
        earn_a_verdict_without_a_majority(pool)
        pool.kill("auditor:0", "auditor:1")
        for whose in "auditor-0", "auditor-1":
            pool.command("rotate", whose, "--offline")
        pool.restart(*pool.named("verifier"))
        pool.start("auditor:1")
        eventually(lambda: (it := pool.get("/v1/status"))["majority"] and it["auditors"] == 1, "one auditor is back")
        assert pool.blamed() == set()
        pool.start("auditor:0")
        eventually(lambda: pool.blamed() == {CHEATER}, "the cheater is flagged")
        eventually(lambda: metric(pool, "batches_waiting") == 0, "all is saved")


def test_hits_with_one_signature_get_a_second_once_the_pool_asks_for_two(tmp_path):
    """The ledger asks for two at once, also of the hits that were made before."""
    with Pool.up(tmp_path, ALWAYS_CHEATS.replace("auditors = 1", "auditors = 2")) as pool:
        file = Path(pool.cluster["pool"])
        pool.kill("auditor:1")
        earn_a_verdict_without_a_majority(pool)
        file.write_text(file.read_text().replace("two_auditors = false", "two_auditors = true"))
        pool.command("publish", "--offline")
        pool.restart(*pool.named("verifier"))
        eventually(lambda: "two_auditors = true" in pool.gateways[0].call("GET", "/v1/pool.toml").text, "the gateway knows")
        assert pool.blamed() == set()
        pool.start("auditor:1")
        eventually(lambda: pool.blamed() == {CHEATER}, "the cheater is flagged")
        eventually(lambda: metric(pool, "batches_waiting") == 0, "all is saved")


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_hits_that_were_found_while_the_verifiers_are_silent_outlive_their_gateway(tmp_path, how):
    with Pool.up(tmp_path, ALWAYS_CHEATS) as pool:
        signal_all(pool, pool.named("verifier"), signal.SIGSTOP)
        eventually(lambda: not pool.get("/v1/status")["majority"], "the loss is seen")
        for _ in range(300):
            pool.infer(normal(1))
        pool.signal("gateway:0", how)
        assert pool.has_ended("gateway:0", within_s=30)
        pool.kill(CHEATER)
        pool.start("gateway:0")
        signal_all(pool, pool.named("verifier"), signal.SIGCONT)
        eventually(lambda: pool.blamed() == {CHEATER}, "the cheater is flagged")


def test_hits_that_were_found_without_a_majority_outlive_the_disk_of_their_gateway(tmp_path):
    with Pool.up(tmp_path, ALWAYS_CHEATS) as pool:
        pool.kill(*pool.named("verifier"), "gateway:1")
        eventually(lambda: not pool.get("/v1/status")["majority"], "the loss is seen")
        for _ in range(300):
            pool.infer(normal(1))
        pool.kill(CHEATER)
        pool.kill("gateway:0")
        shutil.rmtree(pool.nodes["gateway:0"]["data_dir"])
        pool.restart(*pool.named("verifier"), "gateway:0")
        eventually(lambda: pool.blamed() == {CHEATER}, "the cheater is flagged", 3)


@pytest.mark.parametrize("model, keeper", [("stand-in", "gateway:1"), ("tiny", "auditor:0")])
def test_hits_outlive_a_stop_of_every_node_if_one_other_disk_is_left(tmp_path, model, keeper):
    """A language model's hits take several pieces each."""
    cheater = "s2-0" if model == "tiny" else CHEATER
    plan = TINY + f'pipelines = 2\nauditors = 1\n[[cheater]]\nvolunteer = "{cheater}"\nshare = 1.0\n' if model == "tiny" else ALWAYS_CHEATS
    with Pool.up(tmp_path, plan) as pool:
        holders = pool.named("gateway") + pool.named("auditor")
        pool.kill(*pool.named("verifier"))
        eventually(lambda: not pool.get("/v1/status")["majority"], "the loss is seen")
        for _ in range(500):
            complete(pool, 200) if model == "tiny" else pool.infer(normal(1))
        pool.kill(cheater)
        time.sleep(5)
        eventually(lambda: has_copied(pool, keeper), "the copies are on disk")
        pool.kill(*holders)
        for name in set(holders) - {keeper}:
            shutil.rmtree(pool.nodes[name]["data_dir"])
        [pool.start(name) for name in holders]
        pool.restart(*pool.named("verifier"))
        eventually(lambda: pool.blamed() == {cheater}, "the cheater is flagged")
        eventually(lambda: findings_on_disk(pool, keeper) == 0, "the copies are gone")


LOGS_HITS = ["env", "HEARTHMESH_LOG=info,hearthmesh_gateway::core::auditing=debug"]


def hits_found(pool):
    return len(set(re.findall(r"a hit is confirmed.*", pool.log("gateway:0").read_text())))


def find_one_more_hit(pool):
    """The cheater serves just once. After its first hit, an answer waits for its audit, and is then made again elsewhere."""
    gateway, before = pool.gateways[0], hits_found(pool)
    while hits_found(pool) == before:
        if CHEATER in (answer := gateway.answer())["route"].split(","):
            gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check")
            eventually(lambda: hits_found(pool) > before and gateway.warns_of(answer), "its hop is a hit")
    assert hits_found(pool) == before + 1


@pytest.mark.no_canaries("their audits would add to the two hits that it counts")
def test_each_hit_counts_once_though_several_nodes_give_it_back(tmp_path):
    """No disk has taken the hits."""
    with Pool.up(tmp_path, ALWAYS_CHEATS) as pool:
        pool.nodes["gateway:0"]["command"][:0] = LOGS_HITS
        switches = [ailments.restart_with(pool, name, ailments.HUNG_OUTBOX) for name in ("auditor:0", "gateway:1", "gateway:0")]
        pool.kill(*pool.named("verifier"))
        eventually(lambda: not (it := pool.get("/v1/status"))["majority"] and it["auditors"] and it["reachable"][2] > 1, "only the ledger is away")
        [switch.touch() for switch in switches]
        # A third would bring a verdict, which ends the count.
        find_one_more_hit(pool)
        find_one_more_hit(pool)
        pool.kill(CHEATER)
        time.sleep(5)
        pool.kill("gateway:0")
        switches[-1].unlink()
        pool.restart(*pool.named("verifier"), "gateway:0")
        saved = lambda: (pool.gateways[0].call("GET", f"/v1/cases/{CHEATER}", pool.operator).json() or {}).get("hits")
        eventually(lambda: saved() == 2 and metric(pool, "batches_waiting") == 0, "the ledger has each")
        time.sleep(1)
        assert saved() == hits_found(pool) == 2


def test_hits_count_though_their_gateway_never_comes_back_and_their_carriers_file_was_damaged(tmp_path):
    with Pool.up(tmp_path, ALWAYS_CHEATS) as pool:
        pool.kill("auditor:0", "gateway:1")
        outbox(pool, "auditor:0").write_bytes(b"damage")
        pool.restart("auditor:0")
        pool.await_audits()
        earn_a_verdict_without_a_majority(pool)
        eventually(lambda: findings_on_disk(pool, "auditor:0") >= 3, "enough copies are on disk")
        pool.kill("gateway:0", "auditor:0")
        pool.restart(*pool.named("verifier"), "auditor:0")
        verdicts = lambda: get(pool.nodes["verifier:0"]["url"] + "/v1/verdicts").get("verdicts")
        assert [(it["kind"], it["volunteer"]) for it in eventually(verdicts, "the verdict is saved")] == [("flagged", CHEATER)]


def test_nothing_but_recomputed_hits_is_reported_of_what_a_replaced_key_has_signed(tmp_path):
    """The copies stand for a thief's, which are signed alike. Forged ones are played in crates/lab/tests/pools/thieves.rs."""
    with Pool.up(tmp_path, ALWAYS_CHEATS) as pool:
        earn_a_verdict_without_a_majority(pool)
        eventually(lambda: has_copied(pool, "auditor:0"), "the copies are on disk")
        pool.kill("gateway:0", "gateway:1", "auditor:0")
        copies = outbox(pool, "auditor:0")
        kept_back = copies.rename(tmp_path / "kept-back")
        [shutil.rmtree(pool.nodes[name]["data_dir"]) for name in ("gateway:0", "gateway:1")]
        pool.command("rotate", "gateway-0", "--offline")
        pool.restart(*pool.named("verifier"), "auditor:0", "gateway:0", "gateway:1")
        eventually(lambda: pool.get("/v1/status").get("auditing"), "the new key serves")
        pool.kill("gateway:0", "auditor:0")
        kept_back.rename(copies)
        pool.restart("auditor:0", "gateway:0")
        eventually(pool.blamed, "the copies come back")
        assert pool.blamed() == {CHEATER}
        steps = pool.gateways[0].get("/v1/verdicts/1", pool.operator)["steps"]
        # The copies also give each hit's route and cause, which nobody can recompute.
        told = {(step["is_canary"], *(hop["volunteer"] for hop in step["route"])) for step in steps}
        assert told == {(False, CHEATER)}, "the old key's word was taken"


def test_a_key_file_of_two_lines_will_do_but_a_folder_from_before_the_first_release_is_left_alone(tmp_path):
    with Pool.up(tmp_path, HONEST) as pool:
        for name in "verifier:0", "gateway:0":
            pool.kill(name)
            key, folder = pool.files / f"keys/{name.replace(':', '-')}.key", Path(pool.nodes[name]["data_dir"])
            key.write_text("\n".join(key.read_text().split()[:2]))
            [mark] = folder.glob("format-*")
            old = mark.rename(folder / "version-1")
            before = (contents := lambda: {it: it.is_file() and it.read_bytes() for it in folder.rglob("*")})()
            pool.start(name)
            assert pool.has_ended(name, within_s=60) and "cannot be upgraded" in pool.log(name).read_text()
            assert contents() == before
            old.rename(mark)
            pool.restart(name)
        pool.await_audits()


def test_a_gateway_whose_outbox_hangs_says_so_and_goes_on_reporting(tmp_path):
    with Pool.up(tmp_path, ALWAYS_CHEATS) as pool:
        switch = ailments.restart_with(pool, "gateway:0", ailments.HUNG_OUTBOX)
        eventually(lambda: pool.get("/v1/status")["reachable"][2] > 1, "the cheater is back")
        signal_all(pool, MAJORITY, signal.SIGSTOP)
        switch.touch()
        for _ in range(300):
            pool.infer(normal(1))
        eventually(lambda: metric(pool, "disk_failing"), "it says so")
        assert pool.get("/v1/status")["disk_failing"] and not fetch(pool.url + "/readyz", 10)
        signal_all(pool, MAJORITY, signal.SIGCONT)
        eventually(lambda: pool.blamed() == {CHEATER}, "the cheater is flagged")
        pool.await_audits()
        switch.unlink()
        eventually(lambda: not metric(pool, "disk_failing") and not metric(pool, "findings_waiting"), "no finding waits")
        eventually(lambda: fetch(pool.url + "/readyz", 10), "it is ready again")


def test_a_gateway_is_ready_again_once_the_ledger_has_what_its_full_outbox_refused(tmp_path):
    with Pool.up(tmp_path, ALWAYS_CHEATS) as pool:
        switch = ailments.restart_with(pool, "gateway:0", ailments.FULL_OUTBOX)
        eventually(lambda: pool.get("/v1/status")["reachable"][2] > 1, "the cheater is back")
        signal_all(pool, MAJORITY, signal.SIGSTOP)
        switch.touch()
        eventually(lambda: [pool.infer(normal(1)) for _ in range(300)] and pool.get("/v1/status")["disk_failing"], "it says so", 60)
        signal_all(pool, MAJORITY, signal.SIGCONT)
        eventually(lambda: pool.blamed() == {CHEATER} and metric(pool, "batches_waiting") == 0, "all is saved")
        # Any later batch would be written, and so hide the fault.
        time.sleep(3)
        switch.unlink()
        eventually(lambda: fetch(pool.url + "/readyz", 10), "it is ready again")


def complete(pool, tokens=28):
    body = dict(model="hearthmesh", prompt=[random.randrange(3, 200) for _ in range(tokens)], max_tokens=1)
    return pool.gateways[0].call("POST", "/v1/completions", json=body).json().get("hearthmesh", {})


def test_a_great_many_hits_at_once_get_through_a_slow_line(tmp_path):
    cheater = '[[cheater]]\nvolunteer = "s2-0"\nattack = "one-row"\nshare = 1.0\nstrength = 4\n'
    with Pool.up(tmp_path, TINY + "pipelines = 2\nauditors = 1\nclasses = { fp32 = 1 }\n" + cheater) as pool:
        # With no auditor, the cheater's hops wait for a look-back, whose hits come all at once.
        pool.kill("auditor:0")
        line = ailments.line_to_verifier(pool, "gateway:0")
        eventually(lambda: pool.get("/v1/status")["reachable"] == [2, 2], "the volunteers are back")
        for _ in range(150):
            complete(pool)
        line.rate = 150_000
        pool.signal("verifier:0", signal.SIGSTOP)
        pool.restart("auditor:0")
        eventually(lambda: complete(pool) and metric(pool, "hops_recomputed_total") > 60, "the look-back is made")
        pool.signal("verifier:0", signal.SIGCONT)
        eventually(lambda: metric(pool, "batches_waiting") == 0, "all is saved", 60)
        assert pool.blamed() == {"s2-0"}
        eventually(lambda: complete(pool).get("integrity") == "audited", "answers are audited again")


def test_a_gateway_that_gives_up_on_the_leader_s_answers_costs_another_no_audit(tmp_path):
    with Pool.up(tmp_path, "[pool]\nstages = 3\npipelines = 1\nverifiers = 1\ngateways = 2\nauditors = 1\n") as pool:
        line = ailments.line_to_verifier(pool, "gateway:1")
        eventually(lambda: pool.gateways[1].get("/v1/status")["auditing"], "it is back")
        line.delay_s = 0.6
        eventually(lambda: not pool.gateways[1].get("/v1/status")["auditing"], "it has lost its lease")
        labels = [pool.infer(normal(1))[1]["integrity"] for _ in range(1000)]
        # A drawn answer may have passed its audit by the time it is handed over.
        assert "audited" in labels and set(labels) <= {"audited", "checked"}


def test_a_volunteer_that_joined_just_before_an_outage_gets_work_from_every_gateway(tmp_path):
    with Pool.up(tmp_path, "[pool]\nstages = 2\npipelines = 1\nspares = 0\nverifiers = 1\ngateways = 2\nauditors = 1\n") as pool:
        # The pause stands for the quarter of a second between two of its calls for the roster.
        pool.signal("gateway:1", signal.SIGSTOP)
        name = pool.volunteer("newcomer", pool.invite(2), "--class", "exact").says(r"Joined as (s2-\d+)")
        pool.kill("verifier:0")
        pool.signal("gateway:1", signal.SIGCONT)
        for gateway in pool.gateways:
            eventually(lambda: name in gateway.answer()["route"].split(","), f"{gateway.url} gives it work", 10)


def test_an_auditor_that_answers_pings_and_ends_no_audit_loses_its_work_to_another(tmp_path):
    with Pool.up(tmp_path, TINY + "pipelines = 1\nauditors = 2\n") as pool:
        pool.kill("auditor:1")
        ailments.restart_hung(pool, "auditor:0")
        eventually(lambda: pool.get("/v1/status")["auditing"], "it is ready")
        eventually(lambda: [complete(pool) for _ in range(40)] and not pool.get("/v1/status")["auditing"], "the gateway owns up", 60)
        pool.restart("auditor:1")
        eventually(lambda: metric(pool, "audit_lag_seconds") < 1, "the audits are made", 60)
        eventually(lambda: complete(pool).get("integrity") == "audited", "answers are audited again")


def test_a_gateway_that_is_held_up_keeps_few_tensors(tmp_path):
    with Pool.up(tmp_path, "[pool]\nstages = 2\npipelines = 1\nverifiers = 1\ngateways = 1\nauditors = 1\n") as pool:
        ailments.restart_hung(pool, "auditor:0")
        x, status = normal(256), Path(f"/proc/{pool.nodes['gateway:0']['pid']}/status")
        eventually(lambda: pool.get("/v1/status")["auditing"], "it is ready")
        eventually(lambda: "unverified" in [pool.infer(x)[1]["integrity"] for _ in range(50)], "nothing settles", 60)
        # Each has half a megabyte.
        for _ in range(1000):
            pool.infer(x)
        assert int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) < 450_000


def test_a_hit_waits_for_no_second_opinion_from_an_auditor_that_hangs(tmp_path):
    cheater = '[[cheater]]\nvolunteer = "s2-0"\nshare = 1.0\n'
    with Pool.up(tmp_path, TINY + "pipelines = 2\nauditors = 2\n" + cheater) as pool:
        ailments.restart_hung(pool, "auditor:1")
        eventually(lambda: [complete(pool) for _ in range(5)] and pool.blamed() == {"s2-0"}, "the cheater is flagged", 90)


def test_audits_that_hang_are_given_up_though_small_ones_go_on(tmp_path):
    with Pool.up(tmp_path, "[pool]\nstages = 2\npipelines = 1\nverifiers = 1\ngateways = 1\nauditors = 2\n") as pool:
        pool.kill("auditor:1")
        ailments.restart_hung(pool, "auditor:0")
        # They come first, so that they are the usual size and wait in no user's share.
        eventually(lambda: pool.infer(normal(256))[1]["integrity"] == "audited", "it is ready")
        for _ in range(100):
            pool.infer(normal(256))
        # The audit of one row needs no thread.
        is_seen = lambda: "ends no audit" in pool.log("gateway:0").read_text()
        eventually(lambda: [pool.infer(normal(1)) for _ in range(10)] and is_seen(), "the hang is seen", 90)
        pool.restart("auditor:1")
        eventually(lambda: metric(pool, "audit_lag_seconds") < 1, "nothing waits for it", 60)
        pool.await_audits()


@pytest.mark.no_canaries("the auditor is to have nothing but a long session")
def test_a_hang_is_seen_though_the_auditor_has_only_a_long_session(tmp_path):
    with Pool.up(tmp_path, "[pool]\nstages = 2\npipelines = 1\nverifiers = 1\ngateways = 1\nauditors = 1\n") as pool:
        for _ in range(200):
            pool.infer(normal(1))
        eventually(lambda: metric(pool, "audit_lag_seconds") == 0, "their audits have ended")
        ailments.restart_hung(pool, "auditor:0")
        long = lambda: pool.infer(normal(256))[1]
        answers = [eventually(lambda: (it := long())["integrity"] == "audited" and it, "it is ready"), long(), long()]
        status = lambda: {pool.gateways[0].status(it, pool.operator) for it in answers}
        eventually(lambda: status() == {"unverified"}, "they are no longer vouched for", 90)


@pytest.mark.parametrize("fault", ["hung", "cut off"])
def test_no_answer_is_audited_while_the_only_auditor_is_known_to_end_no_audit(tmp_path, fault):
    with Pool.up(tmp_path, TINY + "pipelines = 1\nauditors = 1\nclasses = { fp32 = 1 }\n") as pool:
        if fault == "hung":
            switches = [ailments.restart_hung(pool, "auditor:0")]
            # An auditor whose own probe hangs first is sent no audit, so the gateway's watch of 15 s then has nothing to see.
            watched_until = time.monotonic() + 25
            says_so = lambda: time.monotonic() > watched_until and fetch(pool.nodes["auditor:0"]["url"] + "/readyz", 10) is None
            is_known = lambda: "ends no audit" in pool.log("gateway:0").read_text() or says_so()
        else:
            switches = ailments.cut_volunteers_off_from_auditor(pool)
            [switch.touch() for switch in switches]
            pool.kill("auditor:0")
            pool.restart("auditor:0")
            is_known = lambda: fetch(pool.nodes["auditor:0"]["url"] + "/readyz", 10) is None
        eventually(lambda: complete(pool) and is_known() and not pool.get("/v1/status")["auditing"], "an audit has failed", 60)
        until = time.monotonic() + 4
        while time.monotonic() < until:
            assert complete(pool).get("integrity") != "audited"
        [switch.unlink() for switch in switches]
        eventually(lambda: complete(pool).get("integrity") == "audited" and metric(pool, "hops_recomputed_total"), "audits resume unaided")


def test_a_gateway_on_a_slow_line_follows_a_large_change_of_the_roster(tmp_path):
    with Pool.up(tmp_path, "[pool]\nstages = 2\npipelines = 1\nverifiers = 1\ngateways = 1\nauditors = 1\n") as pool:
        line, file = ailments.line_to_verifier(pool, "gateway:0"), Path(pool.cluster["pool"])
        pool.await_audits()
        line.rate = 200_000
        pool.signal("gateway:0", signal.SIGSTOP)
        # Together these editions are as large as some thousands of newcomers.
        for more in 15_000, 30_000, 60_000, 5_000, 5_000, 5_000:
            file.write_text(re.sub(r'(\[\[auditors\]\][^[]*url = "[^"]*)', lambda it: it[1] + "/" + "x" * more, file.read_text()))
            pool.command("publish")
        pool.signal("gateway:0", signal.SIGCONT)
        eventually(lambda: len(pool.gateways[0].call("GET", "/v1/pool.toml").text) > 120_000, "it has the last", 60)
        pool.await_audits()
