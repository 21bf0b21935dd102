"""An old disk brings no revoked token back, and a flipped bit raises no label: on a language model, from outside."""

import re
import time
from pathlib import Path

from common import eventually
from pool import Pool
from test_gateway_disks import OWNER, come_back, copy_disk, first_word

TINY = '[pool]\nmodel = "tiny"\nstages = 2\npipelines = 1\nclasses = { exact = 1 }\n'
# In a row of the book: no later route, the date of the answer's end, and that it is unverified.
UNVERIFIED_ROW = re.compile(rb"\x00\x01([\x80-\xff]{5}[\x00-\x7f])\x02")


def complete(pool, token=...):
    return pool.gateways[0].call("POST", "/v1/completions", token, json={"prompt": "Hello", "max_tokens": 2})


def test_an_old_disk_in_an_outage_lets_no_revoked_user_or_operator_in(tmp_path):
    with Pool.up(tmp_path, TINY + "gateways = 2\nverifiers = 5\n") as pool:
        user, operator = pool.new_token("leaver"), pool.command("token", "sacked", "--operator")
        codes = lambda: (complete(pool, user).status_code, pool.gateways[0].call("GET", "/metrics", operator).status_code)
        assert codes() == (200, 200)
        copy_disk(pool)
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


def test_a_flipped_bit_in_each_answers_state_raises_no_label(tmp_path):
    with Pool.up(tmp_path, TINY + "spares = 0\ngateways = 1\nverifiers = 1\nauditors = 1\n") as pool:
        gateway, book = pool.gateways[0], Path(pool.nodes[OWNER]["data_dir"], "answers/book.redb")
        pool.kill("auditor:0")
        eventually(lambda: complete(pool).json()["hearthmesh"]["integrity"] == "unverified", "nothing is sampled")
        # These would make it `checked`, and as good as new.
        for bit in 1, 2:
            answers = [eventually(lambda: complete(pool), "it serves").json()["hearthmesh"] for _ in range(10)]
            assert {gateway.status(it) for it in answers} == {"unverified"}
            # A list is made only once the book is saved.
            gateway.get("/v1/tainted")
            pool.kill(OWNER)
            pages, now_ms = bytearray(book.read_bytes()), time.time() * 1000
            date_ms = lambda row: sum((byte & 127) << 7 * at for at, byte in enumerate(row[1]))
            states = [row.end() - 1 for row in UNVERIFIED_ROW.finditer(bytes(pages)) if abs(date_ms(row) - now_ms) < 600_000]
            assert len(states) >= len(answers), "the book's rows have another form now"
            for at in states:
                pages[at] ^= bit
            book.write_bytes(pages)
            come_back(pool, "same")
            assert {first_word(gateway, it)["status"] for it in answers} == {"unverified"}
