"""A user's full check ends in `checked` or `tainted`, or says why it could not, whatever volunteers do."""

import time

import numpy as np
import pytest
from common import eventually, normal
from pool import Pool
from pool.gateway import INFER, request_for, with_routes

POOL = "[pool]\npipelines = 1\nspares = 0\ngateways = 1\nauditors = 1\nverifiers = 1\nclasses = { fp32 = 1 }\n"


def check(gateway, answer):
    return gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check")


def settle(gateway, answers):
    """Those of volunteers that no draw has checked or tainted, once the gateway's own audits are over."""
    time.sleep(1.5)
    return [answer for answer in with_routes(answers) if gateway.status(answer) == "audited"]


@pytest.mark.parametrize("cheater", ["s1-0", "s8-0"])
def test_a_cheater_at_either_end_cannot_veto_a_check_by_showing_nothing(tmp_path, cheater):
    plan = f'[[cheater]]\nvolunteer = "{cheater}"\nattack = "skip"\nevade = ["withhold"]\n'
    with Pool.up(tmp_path, POOL + plan) as pool:
        gateway = pool.gateways[0]
        # Now and then a draw comes first, and no wrong answer ever gets out.
        while not any(it["kind"] == "flagged" for it in gateway.get("/v1/verdicts")["verdicts"]):
            x = normal(1)
            response = gateway.call("POST", INFER, json=request_for(x))
            if response.status_code == 503:
                # Only if the stage's one volunteer is in quarantine by now, and about to be flagged.
                assert any(why in response.text for why in ("no volunteer", "every route")), response.text
                eventually(lambda: pool.verdicts() == {cheater: "flagged"}, "it is flagged", 10)
                return
            answer = response.json()
            if not np.allclose(answer["outputs"][0]["data"], pool.reference(x).ravel(), atol=1e-2):
                for spoilt in settle(gateway, [answer["parameters"]]):
                    assert check(gateway, spoilt).status_code == 202
                eventually(lambda: gateway.status(answer["parameters"]) == "tainted", "it is tainted", 10)
                return


def test_a_check_ends_however_much_is_lost(tmp_path):
    with Pool.up(tmp_path, POOL) as pool:
        gateway = pool.gateways[0]
        old, *_ = settle(gateway, [gateway.answer() for _ in range(10)])
        answers = [gateway.answer() for _ in range(700)]
        eventually(lambda: "audits_pending 0" in gateway.call("GET", "/metrics", pool.operator).text, "their audits end", 60)
        first, second, *_ = settle(gateway, answers[-20:])

        assert check(gateway, old).status_code == 202
        note = lambda answer: gateway.get(f"/v1/receipts/{answer['receipt']}")["check"]
        eventually(lambda: note(old)["state"] == "failed", "the check of an old answer fails", 10)
        again = check(gateway, old)
        assert (again.status_code, again.json()["error"]) == (410, note(old)["reason"])
        assert gateway.status(old) == "audited"

        pool.kill("s1-0", "s8-0")
        assert check(gateway, first).status_code == 202
        eventually(lambda: gateway.status(first) == "checked", "the gateway's own tensors are enough", 10)

        pool.kill("auditor:0")
        check(gateway, second)
        eventually(lambda: "no auditor" in note(second).get("reason", ""), "the receipt says why not", 10)
        assert check(gateway, second).status_code == 503
