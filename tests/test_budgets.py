"""Tokens expire and run out, users are told what they have left, and the operator sees who used what."""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import openai
import pytest
import requests
from common import eventually, hearthmesh, normal
from pool import Pool, small
from pool.gateway import INFER, request_for

GATEWAYS = ("gateway:0", "gateway:1")
SCENARIO = """
[pool]
model = "tiny"
stages = 2
pipelines = 1
spares = 0
gateways = 2
verifiers = 1
auditors = 1
classes = { exact = 1 }
"""
# Every answer costs the same. A sampled one now and then ends early.
ASKED = {"model": "hearthmesh", "prompt": "Hello there", "max_tokens": 4, "temperature": 0}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("budgets"), SCENARIO) as pool:
        yield pool


def ask(pool: Pool, token: str, gateway: int = 0) -> requests.Response:
    return pool.gateways[gateway].call("POST", "/v1/completions", token, json=ASKED)


def usage(pool: Pool, user: str, gateway: int = 0) -> dict:
    users = pool.gateways[gateway].get("/v1/usage", pool.operator)["users"]
    return next((it for it in users if it["user"] == user), {})


def restart(pool: Pool, *names: str) -> None:
    for gateway in pool.gateways:
        gateway.session.close()
    pool.restart(*names)


def test_a_token_expires_on_its_date(pool: Pool) -> None:
    lasting, brief = (pool.command("token", "eve", "--days", days) for days in (2, 0.00001))
    assert "expired" in eventually(lambda: (it := ask(pool, brief)).status_code == 401 and it.text, "it is refused")
    assert ask(pool, lasting).status_code == 200
    states = [line.split(maxsplit=4)[4] for line in pool.command("list").splitlines() if " eve " in line]
    assert states == ["good, 47 hours left", "expired"]
    for option in "--days", "--budget":
        assert option in hearthmesh("token", "eve", option, 0, "--pool", pool.cluster["pool"], expect=2).stderr


@pytest.mark.parametrize("stream", [False, True])
def test_responses_say_what_is_left_in_openais_headers(pool: Pool, stream: bool) -> None:
    token = pool.command("token", f"ada-{stream}", "--rate", 1, "--tokens-per-min", 60)
    client = openai.OpenAI(base_url=pool.url + "/v1", api_key=token)
    with client.completions.with_streaming_response.create(**ASKED, stream=stream) as response:
        said = {name.removeprefix("x-ratelimit-"): value for name, value in response.headers.items()}
    assert (said["limit-requests"], said["limit-tokens"]) == ("2", "60")
    assert 0 < int(said["remaining-tokens"]) < 60 and said["reset-tokens"].endswith("s")
    refusal = eventually(lambda: [it for it in [ask(pool, token)] if it.status_code == 429], "it is too fast")[0]
    assert "Retry-After" in refusal.headers and "x-ratelimit-remaining-requests" in refusal.headers
    for other in pool.new_token("free"), token[:-4]:
        assert not any("ratelimit" in name for name in ask(pool, other).headers)


def test_a_budget_holds_across_gateways_restarts_and_a_lost_disk(pool: Pool) -> None:
    token = pool.command("token", "bob", "--rate", 0, "--budget", 100)
    left = [int(ask(pool, token).headers["hearthmesh-budget-remaining"])]
    while (response := ask(pool, token)).status_code == 200:
        left.append(int(response.headers["hearthmesh-budget-remaining"]))
        assert len(left) < 100
    spent = usage(pool, "bob")
    assert left[-1] == 0 and spent["requests"] == len(left) and 100 <= spent["tokens"] < 100 + (100 - left[0])

    def check_that_it_is_spent(gateway: int) -> None:
        client = openai.OpenAI(base_url=pool.gateways[gateway].url + "/v1", api_key=token)
        with pytest.raises(openai.RateLimitError) as refusal:
            client.completions.create(**ASKED)
        assert refusal.value.code == "insufficient_quota"
        assert refusal.value.response.request.headers["x-stainless-retry-count"] == "0"
        assert usage(pool, "bob", gateway) == spent

    eventually(lambda: usage(pool, "bob", 1) == spent, "the other gateway has heard")
    check_that_it_is_spent(1)

    disks = [Path(pool.nodes[name]["data_dir"]) for name in GATEWAYS]
    pool.kill(GATEWAYS[0])
    shutil.rmtree(disks[0])
    restart(pool, GATEWAYS[0])
    check_that_it_is_spent(0)

    # Rows are saved in the order of their last changes.
    assert eventually(lambda: ask(pool, pool.new_token("last-of-all"), 1), "it serves")
    eventually(lambda: b"last-of-all" in (disks[1] / "usage.redb").read_bytes(), "the disk has all")
    pool.kill(*GATEWAYS)
    restart(pool, GATEWAYS[1])
    check_that_it_is_spent(1)
    assert "has not been heard" in hearthmesh("usage", "--pool", pool.cluster["pool"]).stderr
    restart(pool, GATEWAYS[0])
    assert ask(pool, pool.command("token", "bob", "--budget", 100)).status_code == 200


def test_only_an_operator_sees_others_usage_which_adds_up_a_users_tokens_and_gateways(pool: Pool) -> None:
    tokens = [pool.new_token("cy"), pool.command("token", "cy", "--budget", 5000)]
    told = [eventually(lambda at=at: ask(pool, tokens[at], at), "it serves").json()["usage"] for at in (0, 1)]
    eventually(lambda: usage(pool, "cy").get("requests") == 2, "both are counted")
    report = json.loads(pool.command("usage", "--json"))
    [cy] = [it for it in report["users"] if it["user"] == "cy"]
    assert cy["tokens"] == sum(it["total_tokens"] for it in told)
    assert {it["serial"]: it["budget"] for it in cy["keys"]} == {
        tokens[0].split(".")[3]: None,
        tokens[1].split(".")[3]: 5000,
    }
    [line] = [it for it in pool.command("usage").splitlines() if it.startswith("cy ")]
    assert line.split() == ["cy", "2", str(cy["tokens"]), "0", str(told[1]["total_tokens"]), "of", "5000"]
    assert ask(pool, pool.new_token("dan")).ok and pool.gateways[0].get("/v1/usage", tokens[0])["users"] == [cy]
    assert pool.gateways[0].get("/v1/usage", pool.new_token("new"))["users"] == []
    scraper = pool.command("token", "cy", "--metrics")
    assert [pool.gateways[0].call("GET", "/v1/usage", it).status_code for it in (scraper, None)] == [403, 401]


def test_on_the_stand_in_a_budget_counts_requests(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        token = pool.command("token", "dee", "--budget", 3)
        calls = [pool.gateways[0].call("POST", INFER, token, json=request_for(normal(1))) for _ in range(4)]
        assert [it.status_code for it in calls] == [200, 200, 200, 429]


def test_usage_outlives_a_lone_gateways_disk_and_before_that_the_disk_that_has_its_copy(tmp_path: Path) -> None:
    scenario = SCENARIO.replace("gateways = 2", "gateways = 1").replace("verifiers = 1", "verifiers = 3")
    with Pool.up(tmp_path, scenario) as pool:
        token = pool.command("token", "frugal", "--budget", 1)
        copies = Path(pool.nodes["verifier:2"]["data_dir"], "copies")
        assert ask(pool, token).ok
        spent, copy = usage(pool, "frugal"), copies / "usage.redb"
        for lost, folder in ("verifier:2", copies), (GATEWAYS[0], Path(pool.nodes[GATEWAYS[0]]["data_dir"])):
            eventually(lambda: copy.exists() and b"frugal" in copy.read_bytes(), "a verifier has it")
            pool.kill(lost)
            shutil.rmtree(folder)
            restart(pool, lost)
        eventually(lambda: pool.gateways[0].get("/v1/usage", pool.operator)["complete"], "the copy is read")
        assert usage(pool, "frugal") == spent and ask(pool, token).status_code == 429
