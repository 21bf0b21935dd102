"""An old disk brings no revoked token back, and a flipped bit raises no label: on a language model, from outside."""

import time
from pathlib import Path

from common import eventually
from pool import Pool
from test_gateway_disks import OWNER, come_back, first_word

TINY = '[pool]\nmodel = "tiny"\nstages = 2\npipelines = 1\nclasses = { exact = 1 }\n'


def complete(pool, token=...):
    return pool.gateways[0].call("POST", "/v1/completions", token, json={"prompt": "Hello", "max_tokens": 2})


def test_an_old_disk_in_an_outage_lets_no_revoked_user_or_operator_in(tmp_path):
    with Pool.up(tmp_path, TINY + "gateways = 2\nverifiers = 5\n") as pool:
        user, operator = pool.new_token("leaver"), pool.command("token", "sacked", "--operator")
        codes = lambda: (complete(pool, user).status_code, pool.gateways[0].call("GET", "/metrics", operator).status_code)
        assert codes() == (200, 200)
        pool.copy_disk(OWNER)
        for token in user, operator:
            pool.command("revoke", "token", token)
        eventually(lambda: codes() == (401, 401), "both are revoked")
        pool.kill(*pool.named("verifier")[:3], OWNER)
        eventually(lambda: not pool.gateways[1].get("/v1/status")["majority"], "no leader hands out rosters")
        come_back(pool, "old")
        seen, until = [], time.monotonic() + 4
        while time.monotonic() < until or 503 in seen[-1]:
            assert time.monotonic() < until + 60, "it does not catch up"
            seen.append(codes())
        assert {code for both in seen for code in both} <= {401, 503} and seen[-1] == (401, 401)
        eventually(lambda: complete(pool), "it serves the others")


def test_flipped_bits_all_over_a_gateways_index_raise_no_label(tmp_path):
    with Pool.up(tmp_path, TINY + "spares = 0\ngateways = 1\nverifiers = 1\nauditors = 1\n") as pool:
        gateway, index = pool.gateways[0], Path(pool.nodes[OWNER]["data_dir"], "answers/index.redb")
        pool.kill("auditor:0")
        eventually(lambda: complete(pool).json()["hearthmesh"]["integrity"] == "unverified", "nothing is sampled")
        for bit in 1, 2:
            empty = index.read_bytes()
            answers = [eventually(lambda: complete(pool), "it serves").json()["hearthmesh"] for _ in range(10)]
            assert {gateway.status(it) for it in answers} == {"unverified"}
            eventually(lambda: index.read_bytes() != empty, "the index is saved")
            pool.kill(OWNER)
            index.write_bytes(bytes(byte ^ bit * (at % 97 == 96) for at, byte in enumerate(index.read_bytes())))
            come_back(pool, "same")
            assert {first_word(gateway, it)["status"] for it in answers} == {"unverified"}
            assert gateway.get("/v1/tainted")["answers"] == []
