"""A gateway's date is two hours off for some seconds, as with a wrong time zone in its hardware clock."""

import contextlib
import shutil
import signal
import time

from common import eventually, hearthmesh
from pool import Pool
from pool.date import Date
from pool.gateway import from_volunteers
from pool.wrong_answer import undrawn_wrong_answer

CHEATER = "s2-0"
POOL = "pool = { stages = 2, pipelines = 2, gateways = 1, verifiers = 3, auditors = 1 }\n"
OFF_S = 2 * 3600


@contextlib.contextmanager
def pool_with_a_date(folder, scenario):
    """The pool, and a function that sets how far its gateway's date is off."""
    date = Date(folder)
    with Pool.up(folder, scenario) as pool:
        pool.nodes["gateway:0"]["command"][:0] = date.prefix
        restart(pool)
        yield pool, date.set_off


def restart(pool, *losing):
    pool.kill("gateway:0")
    if "disk" in losing:
        shutil.rmtree(pool.nodes["gateway:0"]["data_dir"])
    pool.gateways[0].session.close()
    pool.restart("gateway:0")
    eventually(lambda: pool.get("/v1/status").get("auditing"), "the gateway audits")


def test_a_date_that_was_ahead_costs_no_receipt(tmp_path):
    with pool_with_a_date(tmp_path, POOL) as (pool, step):
        [gateway] = pool.gateways
        answer = from_volunteers(gateway.answer)
        gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check")
        eventually(lambda: gateway.status(answer) == "checked", "the answer is checked")
        said = []
        # The book is tidied every 10 s.
        for off_s, for_s in (OFF_S, 12), (0, 0):
            step(off_s)
            time.sleep(for_s)
            said.append(gateway.status(answer))
        restart(pool)
        assert [*said, gateway.status(answer)] == ["checked"] * 3


def test_a_tainted_answer_of_a_time_when_the_date_was_behind_is_listed(tmp_path):
    with pool_with_a_date(tmp_path, POOL + f'cheater = [{{ volunteer = "{CHEATER}", share = 0.05 }}]') as (pool, step):
        [gateway] = pool.gateways
        time.sleep(1)
        began_ms = int(time.time() * 1000)
        step(-OFF_S)
        answer = eventually(lambda: next((it for it in [gateway.answer()] if CHEATER in it["route"]), None), "the cheater serves")
        step(0)
        pool.catch_cheater()
        eventually(lambda: gateway.status(answer) == "tainted", "the answer is tainted")
        listed = gateway.get(f"/v1/tainted?from_ms={began_ms}")
        assert not listed["complete"] or answer["receipt"] in [it["receipt"] for it in listed["answers"]]


def test_a_start_with_a_date_that_is_ahead_expires_nothing_and_takes_back_no_taint(tmp_path):
    with pool_with_a_date(tmp_path, POOL.replace("stages = 2, pipelines = 2", "pipelines = 1, spares = 0")) as (pool, step):
        [gateway] = pool.gateways
        checked = from_volunteers(gateway.answer)
        gateway.call("POST", f"/v1/receipts/{checked['receipt']}/check")
        eventually(lambda: gateway.status(checked) == "checked", "the answer is checked")
        spoilt = undrawn_wrong_answer(pool)
        assert gateway.call("POST", f"/v1/receipts/{spoilt['receipt']}/check").status_code == 202
        eventually(lambda: gateway.status(spoilt) == "tainted", "its check finds the hit", 60)
        said = lambda it: eventually(lambda: gateway.call("GET", f"/v1/receipts/{it['receipt']}") or None, "it says something").json()["status"]

        step(2 * OFF_S)
        restart(pool)
        assert [said(checked), said(spoilt)] == ["checked", "tainted"]
        restart(pool, "disk")
        said(spoilt)
        step(0)
        assert said(spoilt) == "tainted"


def test_a_start_with_a_date_that_is_behind_calls_no_list_complete_that_lacks_an_answer(tmp_path):
    with pool_with_a_date(tmp_path, POOL) as (pool, step):
        [gateway] = pool.gateways
        began_ms = int(time.time() * 1000)
        from_volunteers(gateway.answer)
        step(-OFF_S)
        restart(pool, "disk")
        for off_s in -OFF_S, 0:
            step(off_s)
            assert not gateway.get(f"/v1/tainted?from_ms={began_ms}")["complete"], off_s
            # A user may ask for one list a second.
            time.sleep(1)


def test_a_date_that_leaps_two_days_does_not_cut_off_a_leaver(tmp_path):
    with pool_with_a_date(tmp_path, POOL) as (pool, step):
        volunteer = pool.volunteer("leaver", pool.invite(1))
        name = volunteer.says(r"Joined as ([\w-]+)")
        [gateway] = pool.gateways
        is_away = lambda: "away" in hearthmesh("standing", cwd=volunteer.folder).stdout
        # Its last hop cannot be settled at once.
        eventually(lambda: name in gateway.answer()["route"], "it serves")
        pool.signal("auditor:0", signal.SIGSTOP)
        volunteer.child.send_signal(signal.SIGINT)
        eventually(is_away, "the ledger knows that it leaves")
        step(2 * 86_400)
        # Any batch carries the date to the ledger.
        pool.volunteer("newcomer", pool.invite(2)).says("Joined")
        pool.signal("auditor:0", signal.SIGCONT)
        assert volunteer.says(r"(Left|Stopped) .*hops") == "Left"
        assert is_away(), "the pool has not forgotten it"


def test_a_gateway_whose_date_is_behind_lets_no_expired_invitation_in(tmp_path):
    with pool_with_a_date(tmp_path, POOL) as (pool, step):
        late = pool.command("invite", "--stage", 1, "--days", 2 / 86400)
        time.sleep(5)
        step(-90)
        assert pool.volunteer("late", late).says('(Joined|the invitation has expired; ask the operator for a new one"})') != "Joined"


def test_a_gateway_whose_date_is_ahead_turns_no_good_invitation_away(tmp_path):
    with pool_with_a_date(tmp_path, POOL) as (pool, step):
        good = pool.command("invite", "--stage", 1, "--days", 1 / 24)
        step(OFF_S)
        assert pool.volunteer("good", good).says("(Joined|has expired)") == "Joined"
