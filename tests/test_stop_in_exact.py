"""A stop doubts no stream that is open on a route in `exact`."""

import json
from pathlib import Path

import requests
from common import eventually
from pool import Pool
from test_power_cuts import await_stop, cases, undrawn

# The pair alters only the requests that both carry, and the second hides those.
SCENARIO = """
pool = { model = "tiny", weights = "w8", stages = 2, pipelines = 2, spares = 0, link_delay_ms = [10, 10] }
cheater = [
    { volunteer = "s1-0", partner = "s2-0", only_when_adjacent = true, share = 1, evade = ["withhold"] },
    { volunteer = "s2-0", partner = "s1-0", only_when_adjacent = true, share = 1, evade = ["withhold"] },
]
"""


def open_stream(pool: Pool, tokens: int) -> requests.Response:
    asked = {"prompt": "a river", "max_tokens": tokens, "ignore_eos": True, "stream": True}
    headers = {"Authorization": f"Bearer {pool.token}"}
    return requests.post(pool.url + "/v1/completions", json=asked, headers=headers, stream=True, timeout=60)


def test_a_stop_leaves_open_streams_audited_whose_audits_need_no_volunteer(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SCENARIO) as pool:
        pool.kill("s1-0", "s2-1")
        eventually(lambda: pool.get("/v1/status")["reachable"] == [1, 1], "one route is left")
        earlier = undrawn(pool, 10)
        streams = [open_stream(pool, 600) for _ in range(8)]
        pool.start("s1-0")
        eventually(lambda: open_stream(pool, 2).content and "s2-0" in cases(pool), "the second serves a term", 60)
        await_stop(pool, ["s2-0"], earlier)
        assert "s2-0" not in pool.blamed()

        labels = []
        for stream in streams:
            events = [json.loads(line[6:]) for line in stream.iter_lines() if line.startswith(b"data: {")]
            labels += [it["hearthmesh"] for it in events if "hearthmesh" in it][-1:]
        unaltered = [it["integrity"] for it in labels if it["route"] == "s1-1,s2-0"]
        assert unaltered
        assert set(unaltered) <= {"audited", "checked"}, unaltered
