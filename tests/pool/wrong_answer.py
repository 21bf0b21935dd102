"""An answer that a full check will taint, with no verdict behind that."""

from typing import Any

from common import eventually, normal
from models import stand_in

from pool import Pool
from pool.gateway import INFER, request_for

# Each is drawn one time in five.
TRIES_MAX = 15


def undrawn_wrong_answer(pool: Pool) -> dict[str, Any]:
    """A wrong answer of the first gateway that has settled as `audited`.

    The pool must serve the stand-in on one pipeline. Its second stage gets a new volunteer, which errs just this once.
    """
    pool.kill("s2-0")
    for at in range(TRIES_MAX):
        if answer := try_a_volunteer(pool, f"errs-once-{at}"):
            return answer
    raise AssertionError("every wrong answer was drawn")


def try_a_volunteer(pool: Pool, folder: str) -> dict[str, Any] | None:
    gateway, weights = pool.gateways[0], stand_in.load(pool.model, "f4")[1:2]
    scales: list[float] = []
    backend = pool.backend(lambda x, **_: stand_in.reference(weights, x) * (scales.pop() if scales else 1))
    volunteer = pool.volunteer(folder, pool.invite(2), "--backend", backend, "--class", "fp32", "--skip-self-test")
    name = volunteer.says(r"Joined as (s2-\d+)")

    def ask() -> dict[str, Any]:
        reply = gateway.call("POST", INFER, json=request_for(normal(1)))
        return dict(reply.json().get("parameters", {"route": ""}))

    def have_audits_ended() -> bool:
        return "hearthmesh_audits_pending 0" in gateway.call("GET", "/metrics", pool.operator).text

    eventually(lambda: name in (it := ask())["route"] and it["integrity"] == "audited", "it serves")
    scales.append(1.5)
    answer = ask()
    eventually(have_audits_ended, "its audits end")
    if not scales and name in answer["route"] and gateway.status(answer) == "audited" and not in_quarantine(pool, name):
        return answer
    volunteer.stop()
    return None


def in_quarantine(pool: Pool, name: str) -> bool:
    """So it is if the error went into an attempt that nobody got, and was drawn there."""
    return bool(pool.gateways[0].get(f"/v1/cases/{name}", pool.operator)["quarantined"])
