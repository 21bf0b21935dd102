"""What users and operators learn after the fact. One pool, with a cheater; the faults come last."""

import json
import os
import re
import shutil
import subprocess
import sys
import time

import openapi_spec_validator
import pytest
from common import BINARY, ROOT, eventually
from pool import CHEATER, WITH_CHEATER, Pool
from pool.gateway import INFER, SPEC


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.up(tmp_path_factory.mktemp("answers"), WITH_CHEATER) as pool:
        pool.ada = pool.new_token("ada")
        pool.answers = pool.catch_cheater(pool.ada)
        pool.bad = [answer for answer in pool.answers if CHEATER in answer["route"].split(",")]
        # Asked at once, of the gateway that did not show the verdict, before its roster has news.
        pool.said_at_once = pool.gateways[1].status(pool.bad[0], pool.ada)
        for gateway in pool.gateways:
            idle = lambda: gateway.get(f"/v1/volunteers/{CHEATER}")["standing"] == "flagged"
            eventually(idle, "the cheater gets no more work")
        yield pool


def tainted(gateway, token, complete=True):
    receipts, from_ms = [], 0
    while from_ms is not None:
        page = gateway.get(f"/v1/tainted?from_ms={from_ms}", token)
        assert page["complete"] == complete
        receipts, from_ms = receipts + [answer["receipt"] for answer in page["answers"]], page["next_from_ms"]
    return receipts


def test_exactly_the_answers_through_the_cheater_are_tainted_at_every_gateway(pool):
    assert pool.said_at_once == "tainted"
    for gateway in pool.gateways:
        for answer in pool.answers[:50] + pool.answers[-50:]:
            assert (gateway.status(answer, pool.ada) == "tainted") == (answer in pool.bad)
        assert sorted(tainted(gateway, pool.ada)) == sorted(answer["receipt"] for answer in pool.bad)


def test_nobody_else_can_read_a_receipt(pool):
    gateway, receipt, eve = pool.gateways[0], pool.bad[0]["receipt"], pool.new_token("eve")
    assert gateway.call("GET", f"/v1/receipts/{receipt}", eve).status_code == 404
    assert gateway.call("POST", f"/v1/receipts/{receipt}/check", eve).status_code == 404
    assert gateway.call("GET", f"/v1/receipts/{receipt}", None).status_code == 401
    assert gateway.call("GET", f"/v1/receipts/{receipt.swapcase()}", pool.ada).status_code == 404
    assert tainted(gateway, eve) == []


def test_an_answer_is_checked_in_full_on_request_within_a_quota(pool):
    token, statuses = pool.new_token("doubter"), []
    while 429 not in statuses:
        assert len(statuses) < 200
        answer = pool.gateways[0].answer(token)
        statuses.append(pool.gateways[1].call("POST", f"/v1/receipts/{answer['receipt']}/check", token).status_code)
        if statuses[-1] == 202:
            eventually(lambda: pool.gateways[0].status(answer, token) == "checked", "it is checked", 10)
    assert statuses.count(202) == 20


def test_the_stream_resumes_where_its_reader_left_off(pool):
    def first_line(**options):
        with pool.gateways[1].call("GET", "/v1/verdicts/stream", None, stream=True, **options) as stream:
            lines = (line.decode() for line in stream.iter_lines(1))
            return next(line for line in lines if line.startswith(("data:", ":")))

    [verdict] = pool.gateways[0].get("/v1/verdicts")["verdicts"]
    assert json.loads(first_line().removeprefix("data:")) == verdict
    assert first_line(headers={"Last-Event-ID": "1"}) == ":", "nothing but the keep-alive"


def test_secrets_are_for_operators_only(pool):
    for path in ["/v1/cases", "/metrics"]:
        statuses = [pool.gateways[0].call("GET", path, token).status_code for token in (None, pool.ada, pool.operator)]
        assert statuses == [401, 403, 200]
    assert pool.gateways[0].session.get(pool.nodes["verifier:0"]["url"] + "/v1/register", headers={"Authorization": f"Bearer {pool.ada}"}).status_code == 403
    assert pool.gateways[0].session.get(pool.nodes["verifier:0"]["url"] + "/v1/cases").status_code == 404


def test_the_server_does_all_that_its_openapi_document_says(pool):
    gateway = pool.gateways[0]
    assert gateway.session.get(gateway.url + "/openapi.json").json() == SPEC
    openapi_spec_validator.validate(SPEC)
    samples = {"id": pool.bad[0]["receipt"], "index": 1, "name": CHEATER}
    tokens = {"user": pool.ada, "operator": pool.operator, "invitation": pool.command("invite", "--stage", 1)}
    gateway.answer()
    gateway.call("POST", "/v1/receipts", pool.ada, json={"ids": [samples["id"]]})
    # Tagged calls are a language model's, and test_openai.py makes those.
    paths = {path: calls for path, calls in SPEC["paths"].items() if not any("tags" in call for call in calls.values())}
    for template, operations in paths.items():
        for method, operation in operations.items():
            if "requestBody" not in operation:
                token = next((tokens[kind] for need in operation.get("security", []) for kind in need), None)
                with gateway.call(method.upper(), template.format(**samples), token, stream=True) as response:
                    assert response.status_code == 200, template
    # Volunteers make these calls in earnest in test_joining.py.
    for path in ("/v1/join/place", "/v1/join/stages", "/v1/join/given", "/v1/retire"):
        assert gateway.call("PUT", path, None, data=b"nonsense").status_code == 400
    assert gateway.called == {(method, path) for path in paths for method in paths[path]}
    assert INFER in gateway.call("POST", "/v1/completions", json={}).json()["error"]["message"]
    assert gateway.call("GET", "/v1/verdicts/2").status_code == 404
    assert gateway.call("GET", "/v1/verdicts?after=x").status_code == 400


def test_the_users_guide_works_as_written(pool, tmp_path):
    given = {"GATEWAY": pool.gateways[0].url, "TOKEN": pool.ada, "OPERATOR_TOKEN": pool.operator, "no_proxy": "*"}
    given |= {"RECEIPT": pool.bad[0]["receipt"], "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    said = ""
    for language, code in re.findall(r"```(\w+)\n(.*?)```", (ROOT / "docs" / "using.md").read_text(), re.S):
        if "openai" in code.lower():
            continue
        program = {"python": [sys.executable, "-c"], "sh": ["bash", "-ec"]}[language]
        said += subprocess.check_output([*program, code], cwd=tmp_path, env=os.environ | given, text=True)
    assert '"error"' not in said
    assert re.search("audited (s1-|gateway)", said)
    assert all(words in said for words in ['"status":"tainted"', "flagged", "The verdict holds"])


def test_a_crash_and_a_lost_disk_keep_what_was_settled_and_every_taint(pool):
    own, other = pool.gateways
    fine, bad = own.answer(pool.ada), pool.bad[0]
    time.sleep(4)
    before = own.status(fine, pool.ada)
    assert before in ("audited", "checked")

    pool.kill("gateway:0")
    assert other.status(bad, pool.ada) == "tainted"
    assert other.status(fine, pool.ada) == before
    assert not other.get("/v1/tainted", pool.ada)["complete"]
    pool.restart("gateway:0")
    assert [own.status(answer, pool.ada) for answer in (fine, bad)] == [before, "tainted"]
    assert len(tainted(own, pool.ada, complete=False)) == len(pool.bad), "a crash can lose the last half second"

    pool.kill("gateway:0")
    shutil.rmtree(pool.nodes["gateway:0"]["data_dir"])
    pool.restart("gateway:0")
    assert [own.status(answer, pool.ada) for answer in (fine, bad)] == [before, "tainted"]
    # It must not say that it has all: the last answers before the crash may not have been copied.
    assert sorted(tainted(other, pool.ada, complete=False)) == sorted(it["receipt"] for it in pool.bad)
    assert {own.status(answer, pool.ada) for answer in pool.bad} == {"tainted"}
    whole_ms = other.get("/v1/tainted", pool.ada)["complete_from_ms"]
    assert whole_ms > own.get(f"/v1/receipts/{fine['receipt']}", pool.ada)["time_ms"]
    assert other.get(f"/v1/tainted?from_ms={whole_ms}", pool.ada)["complete"]


def test_without_a_majority_look_ups_are_refused_with_a_warning_of_each_taint_and_new_answers_are_unverified(pool):
    checked = pool.gateways[0].answer()
    look = lambda gateway, answer: gateway.call("GET", f"/v1/receipts/{answer['receipt']}", pool.operator)
    assert pool.gateways[0].call("POST", f"/v1/receipts/{checked['receipt']}/check").ok
    eventually(lambda: pool.gateways[0].status(checked) == "checked", "it is checked")
    pool.kill("verifier:0", "verifier:1")
    for gateway in pool.gateways:
        eventually(lambda: not gateway.get("/v1/status")["majority"], "the loss is seen", within_s=5)
    for gateway in pool.gateways:
        assert gateway.call("GET", "/v1/verdicts").status_code == 503
        answer = gateway.answer()
        assert answer["integrity"] == "unverified"
        for asked in pool.gateways:
            assert [look(asked, it).status_code for it in (pool.bad[-1], answer, checked)] == [503] * 3
            assert [asked.warns_of(it, pool.operator) for it in (pool.bad[-1], answer, checked)] == [True, False, False]
    listed = pool.gateways[1].get("/v1/tainted", pool.ada)
    assert not listed["complete"] and {it["current"] for it in listed["answers"]} == {False}
    pool.restart("verifier:0", "verifier:1")
    said = [eventually(lambda: look(pool.gateways[0], it), "it resumes unaided").json()["status"] for it in (pool.bad[-1], answer, checked)]
    # The outage's answer may have been drawn, and its passed check is committed now. It is never `audited`.
    assert said in (["tainted", "unverified", "checked"], ["tainted", "checked", "checked"])
