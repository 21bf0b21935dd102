"""The receipt of a stream that lost a volunteer, and went on through one that is flagged afterwards."""

import json
import shutil
import time

from common import eventually
from pool import Pool
from pool.cheaters import begin_to_cheat

FIRST, REPLACEMENT = "s2-0", "s2-1"
POOL = """[pool]
model = "tiny"
stages = 3
pipelines = 2
spares = 0
verifiers = 3
auditors = 1
classes = { fp32 = 1 }
"""
ASKED = {"prompt": "Once upon a time", "temperature": 0, "ignore_eos": True}


def test_a_verdict_on_a_replacement_taints_the_answer_at_every_gateway_after_a_restart_and_after_a_lost_disk(tmp_path):
    with Pool.up(tmp_path, POOL) as pool:
        owner, other = pool.gateways
        look_up = lambda gateway: gateway.get(f"/v1/receipts/{receipt}")
        for _ in range(40):
            stream = owner.call("POST", "/v1/completions", json=ASKED | {"max_tokens": 4000, "stream": True}, stream=True)
            lines = stream.iter_lines(1)
            receipt = json.loads(next(line for line in lines if line.startswith(b"data:"))[5:])["id"]
            began = look_up(other)
            if FIRST in began["route"]:
                break
            stream.close()
        assert (began["status"], began["route_complete"]) == ("unverified", False)
        pool.kill(FIRST)
        eventually(lambda: REPLACEMENT in look_up(other)["route"], "it is replaced")
        stream.close()
        eventually(lambda: look_up(other)["route_complete"], "the answer ends")
        route = look_up(other)["route"]
        assert route[:3] == began["route"]

        # Any earlier, and the streams that it was given by chance could have had it flagged already.
        begin_to_cheat(pool, REPLACEMENT, share=0.1, strength=4)
        for _ in range(2000):
            if other.get("/v1/verdicts")["verdicts"]:
                break
            other.call("POST", "/v1/completions", json=ASKED | {"max_tokens": 2})

        def is_tainted_everywhere():
            for gateway in pool.gateways:
                said = look_up(gateway)
                assert (said["status"], said["route"], said["flagged"]) == ("tainted", route, [REPLACEMENT])
            listed = {answer["receipt"]: answer["route"] for answer in other.get("/v1/tainted")["answers"]}
            assert listed[receipt] == route

        def restart_owner():
            owner.session.close()
            # Not `pool.restart`, which waits for it to be ready: the second stage has nobody left.
            pool.start("gateway:0")
            eventually(lambda: other.call("GET", "/v1/tainted").json().get("complete_from_ms") is not None, "the gateways meet again")
            # A user may ask for one list a second.
            time.sleep(1)

        is_tainted_everywhere()
        pool.kill("gateway:0")
        assert (look_up(other)["status"], look_up(other)["route"]) == ("tainted", route), "the other gateway has a copy"
        restart_owner()
        is_tainted_everywhere()

        pool.kill("gateway:0")
        shutil.rmtree(f"{pool.nodes['gateway:0']['data_dir']}/answers")
        restart_owner()
        for gateway in pool.gateways:
            said = eventually(lambda: (said := look_up(gateway))["current"] and said, "it reads the ledger")
            assert (said["status"], said["route"], said["flagged"]) == ("tainted", route, [REPLACEMENT])
