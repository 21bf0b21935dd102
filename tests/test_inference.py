"""The Open Inference Protocol, with the real client and with hostile ones."""

import contextlib
import gzip
import json
import os
import resource
import select
import signal
import socket
import time
from urllib.parse import urlparse

import numpy as np
import pytest
import tritonclient.http as triton
from common import JSON_LENGTH, WIDTH, eventually, get, hearthmesh, normal
from pool import HONEST, Pool
from pool.gateway import INFER, Gateway, request_for
from tritonclient.utils import InferenceServerException


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    # All fp32, so that an answer differs from the reference by far less than any mix-up would.
    with Pool.up(tmp_path_factory.mktemp("inference"), HONEST + "classes = { fp32 = 1 }\n") as pool:
        yield pool


@pytest.fixture
def client(pool):
    with triton.InferenceServerClient(urlparse(pool.gateways[0].url).netloc) as client:
        yield client


def infer(pool, client, x, binary_in=True, binary_out=None, token=None, **options):
    given = triton.InferInput("x", list(x.shape), "FP32").set_data_from_numpy(x, binary_in)
    wanted = None if binary_out is None else [triton.InferRequestedOutput("y", binary_out)]
    headers = {"Authorization": f"Bearer {token or pool.cluster['token']}"}
    return client.infer("hearthmesh", [given], outputs=wanted, headers=headers, **options)


def assert_right(pool, x, y):
    expected = pool.reference(x)
    assert y.dtype == np.float32 and y.shape == x.shape
    assert np.abs(y - expected).max() < 1e-4 * np.abs(expected).max()


@pytest.mark.parametrize("rows", [1, 256])
@pytest.mark.parametrize("binary_out", [False, True, None])
@pytest.mark.parametrize("binary_in", [False, True])
def test_tritonclient_gets_right_answers(pool, client, rows, binary_in, binary_out):
    x = normal(rows)
    result = infer(pool, client, x, binary_in, binary_out, request_id='say "data":[1]')
    assert_right(pool, x, result.as_numpy("y"))
    response = result.get_response()
    assert response["id"] == 'say "data":[1]'
    assert ("data" in response["outputs"][0]) == (binary_out is False)
    stages = [""] if response["parameters"].get("served_by") == "gateway" else [f"s{n}-" for n in range(1, 9)]
    assert [name[:3] for name in response["parameters"]["route"].split(",")] == stages
    assert pool.gateways[1].status(response["parameters"]) in ("audited", "checked")


@pytest.mark.parametrize("algorithm", ["gzip", "deflate"])
def test_tritonclient_may_compress_and_name_the_version(pool, client, algorithm):
    x = normal(9)
    options = {"request_compression_algorithm": algorithm, "response_compression_algorithm": algorithm}
    assert_right(pool, x, infer(pool, client, x, model_version="1", **options).as_numpy("y"))


def test_tritonclient_reads_metadata_and_errors(pool, client):
    assert client.is_server_live() and client.is_server_ready() and client.is_model_ready("hearthmesh", "1")
    assert not client.is_model_ready("llama")
    assert "binary_tensor_data" in client.get_server_metadata()["extensions"]
    assert client.get_model_metadata("hearthmesh")["inputs"] == [{"name": "x", "datatype": "FP32", "shape": [-1, WIDTH]}]
    with pytest.raises(InferenceServerException, match="401.*not one of this pool's"):
        infer(pool, client, normal(256), binary_in=False, token="guess")


def test_data_may_come_by_rows_and_indented(pool):
    x = normal(3)
    body = json.dumps(request_for(x, data=x.tolist()), indent=2, sort_keys=True)
    y = pool.gateways[0].call("POST", INFER, data=body).json()["outputs"][0]["data"]
    assert_right(pool, x, np.array(y, "f4").reshape(x.shape))


def with_value(value):
    x = normal(2)
    x[1, 7] = value
    return x


def text(x, **changes):
    return {"data": json.dumps(request_for(x, **changes))}


def binary(x, cut=0):
    head = request_for(x, parameters={"binary_data_size": x.nbytes})
    del head["inputs"][0]["data"]
    head = json.dumps(head).encode()
    return {"data": head + x.tobytes()[cut:], "headers": {JSON_LENGTH: str(len(head))}}


WRONG = {
    "width": (text(normal(1)[:, :255]), 400, "must be [rows, 256]"),
    "no rows": (text(normal(0)), 400, "1 to 256 rows"),
    "too many rows": (binary(normal(257)), 400, "1 to 256 rows"),
    "negative rows": (text(normal(1), shape=[-1, WIDTH]), 400, "not [-1, 256]"),
    "rank": (text(normal(1), shape=[1, 1, WIDTH]), 400, "not [1, 1, 256]"),
    "count": (text(normal(1), shape=[2, WIDTH]), 400, "512 values, but `data` has 256"),
    "type": (text(normal(1), datatype="FP16"), 400, "must be FP32"),
    "name": (text(normal(1), name="z"), 400, "named `x`"),
    "strings": (text(normal(1), data=["1"] * WIDTH), 400, "number"),
    "NaN as text": (text(with_value(np.nan)), 400, "x[1, 7] is NaN"),
    "infinity as text": (text(with_value(-np.inf)), 400, "x[1, 7] is -inf"),
    "beyond f32": (text(normal(1), data=[1e39] * WIDTH), 400, "finite"),
    "NaN as bytes": (binary(with_value(np.nan)), 400, "x[1, 7] is NaN"),
    "beyond fp16": (binary(with_value(60001)), 400, "within ±60,000"),
    "short bytes": (binary(normal(1), cut=4), 400, "1020 follow"),
    "header length": (text(normal(1)) | {"headers": {JSON_LENGTH: "99999999"}}, 400, JSON_LENGTH),
    "no body": ({}, 400, "not an inference request"),
    "deep": ({"data": '{"inputs":[{"data":' + "[" * 100_000}, 400, ""),
    "huge": ({"data": b" " * 20_000_000}, 413, "larger than"),
    "bomb": ({"data": gzip.compress(b" " * 50_000_000), "headers": {"Content-Encoding": "gzip"}}, 413, "larger than"),
    "encoding": (text(normal(1)) | {"headers": {"Content-Encoding": "br"}}, 415, "gzip or deflate"),
    "no token": (text(normal(1)) | {"token": None}, 401, "Authorization: Bearer"),
}


@pytest.mark.parametrize("case", WRONG)
def test_a_wrong_request_is_told_what_is_wrong_and_harms_nothing(pool, case):
    request, status, words = WRONG[case]
    response = pool.gateways[0].call("POST", INFER, **request)
    assert response.status_code == status and words in response.json()["error"]
    pool.gateways[0].answer()


def test_an_endless_body_is_cut_off(pool):
    pieces = (b" " * 65536 for _ in range(200))
    assert pool.gateways[0].call("POST", INFER, data=pieces).status_code == 413


def test_a_flood_is_held_to_its_rate_and_others_are_not(pool):
    gateway, token, began = pool.gateways[0], pool.new_token("flooder", rate=1), time.monotonic()
    statuses = [gateway.call("POST", INFER, token, json=request_for(normal(1))).status_code for _ in range(60)]
    assert set(statuses) == {200, 429}
    assert 2 <= statuses.count(200) <= 3 + time.monotonic() - began
    gateway.answer(pool.new_token("bystander", rate=1))


def test_a_revoked_token_works_at_no_gateway(pool):
    old, new = pool.new_token("ada"), pool.new_token("ada")
    answer = pool.gateways[0].answer(old)
    pool.command("revoke", "token", old)
    for gateway in pool.gateways:
        refused = lambda: gateway.call("POST", INFER, old, json=request_for(normal(1))).status_code == 401
        eventually(refused, "the token is refused", within_s=5)
        assert gateway.status(answer, new) in ("audited", "checked")


def test_only_what_was_issued_can_be_revoked(pool):
    made = {"token": ["token", "ada"], "invitation": ["invite", "--stage", 1]}
    serials = {kind: int(hearthmesh(*args, "--pool", pool.cluster["pool"]).stderr.split()[-1]) for kind, args in made.items()}
    for kind, other in zip(serials, reversed(serials)):
        for wrong in [12345, serials[kind] + 1, serials[kind] // 10, serials[other]]:
            refused = hearthmesh("revoke", kind, wrong, "--pool", pool.cluster["pool"], expect=2)
            assert "never issued" in refused.stderr and not refused.stdout
        assert "is revoked" in pool.command("revoke", kind, serials[kind])


@contextlib.contextmanager
def connections(gateway, count):
    url, hard_limit = urlparse(gateway.url), resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(socket.create_connection((url.hostname, url.port), 5)) for _ in range(count)]


def leave_room_for_8192_connections(pool, gateway):
    """How many a gateway takes follows its limit on open files."""
    pool.kill(gateway)
    pool.nodes[gateway]["command"][:0] = ["prlimit", "--nofile=9300"]
    pool.restart(gateway)
    eventually(lambda: get(pool.nodes[gateway]["url"] + "/v1/status").get("auditing"), "it audits again")


def test_idle_connections_cannot_keep_a_client_out(pool):
    leave_room_for_8192_connections(pool, "gateway:1")
    with connections(pool.gateways[1], 9000) as (first, *_):
        Gateway(pool.gateways[1].url, pool.cluster["token"]).answer()
        assert first.recv(1) == b"", "the idlest made room"


def test_a_request_that_waits_for_the_pool_is_not_closed_to_make_room(tmp_path):
    with Pool.up(tmp_path, HONEST) as pool:
        leave_room_for_8192_connections(pool, "gateway:0")
        (waiting,) = pool.enter_context(connections(pool.gateways[0], 1))
        body = json.dumps(request_for(normal(1)))
        head = f"POST {INFER} HTTP/1.0\r\nAuthorization: Bearer {pool.cluster['token']}\r\nContent-Length: {len(body)}"
        first_stage = [node["pid"] for name, node in pool.nodes.items() if name.startswith("s1-")]
        for pid in first_stage:
            os.kill(pid, signal.SIGSTOP)
        waiting.sendall(f"{head}\r\n\r\n{body}".encode())
        with connections(pool.gateways[0], 9000) as (first, *_):
            assert first.recv(1) == b"", "the idlest made room"
        for pid in first_stage:
            os.kill(pid, signal.SIGCONT)
        waiting.settimeout(60)
        assert waiting.makefile("rb").readline().startswith(b"HTTP/1.0 200")


def test_stalled_clients_are_dropped_and_hold_nobody_up(pool):
    url = urlparse(pool.gateways[0].url)
    head = f"POST {INFER} HTTP/1.1\r\nAuthorization: Bearer {pool.cluster['token']}\r\n"
    stalled = []
    for sent in ["", head, head + "Content-Length: 9000\r\n\r\n{"] * 100:
        stalled.append(socket.create_connection((url.hostname, url.port), timeout=45))
        stalled[-1].sendall(sent.encode())
    pool.gateways[0].answer()
    replies = [connection.makefile("rb").read() for connection in stalled]
    assert all(reply.startswith(b"HTTP/1.1 408") for reply in replies[2::3])


def test_overload_gives_503_and_what_was_let_in_is_served(tmp_path):
    with Pool.up(tmp_path, HONEST) as pool, connections(pool.gateways[0], 3000) as crowd:
        body = json.dumps(request_for(normal(1)))
        head = f"POST {INFER} HTTP/1.0\r\nAuthorization: Bearer {pool.cluster['token']}\r\nContent-Length: {len(body)}"
        # With the first stage frozen, requests pile up however quick the machine is.
        first_stage = [node["pid"] for name, node in pool.nodes.items() if name.startswith("s1-")]
        for pid in first_stage:
            os.kill(pid, signal.SIGSTOP)
        any_reply = select.poll()
        for connection in crowd:
            connection.settimeout(60)
            connection.sendall(f"{head}\r\n\r\n{body}".encode())
            any_reply.register(connection, select.POLLIN)
        assert any_reply.poll(60_000)
        for pid in first_stage:
            os.kill(pid, signal.SIGCONT)

        replies = [connection.makefile("rb").read() for connection in crowd]
        assert {reply.split()[1] for reply in replies} == {b"200", b"503"}
        assert any(b"overloaded" in reply for reply in replies)
        eventually(lambda: pool.gateways[0].answer()["integrity"] == "audited", "answers are audited again")


def test_a_refusal_that_leaves_the_body_unread_says_that_the_connection_ends(pool):
    url = urlparse(pool.gateways[0].url)

    def head_of_answer(token, body):
        with socket.create_connection((url.hostname, url.port), 20) as connection:
            connection.sendall(f"POST {INFER} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: 4\r\n\r\n{body}".encode())
            return connection.recv(9999).split(b"\r\n\r\n")[0].lower()

    unread, read = head_of_answer("wrong", "xx"), head_of_answer(pool.cluster["token"], "xxxx")
    assert b" 401 " in unread and b"connection: close" in unread
    assert b" 400 " in read and b"connection: close" not in read
