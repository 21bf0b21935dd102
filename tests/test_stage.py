"""A volunteer of a language model fetches its own stage, over a link that breaks or lies."""

import contextlib
import re
import socket
import subprocess
import threading
import time

import pytest
import requests
from common import BINARY, ROOT, eventually, hearthmesh
from pool import Pool
from pool.tls import trusted_context


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.by_hand(tmp_path_factory.mktemp("stages"), options=["--model", "tiny", "--stages", 2]) as pool:
        yield pool


@contextlib.contextmanager
def link(pool, carry, takes_ranges=True):
    """A way to the gateway, and the bytes asked for on it. `carry(path, answer, socket)` sends each answer on."""
    asked, host = [], re.search("//(.*):", pool.url)[1]

    def serve(listener):
        while True:
            try:
                client, _ = listener.accept()
            except OSError:
                return
            with contextlib.suppress(OSError), client, socket.create_connection((host, 8100)) as gateway:
                request = b""
                while not request.endswith(b"\r\n\r\n") and (more := client.recv(4096)):
                    request += more
                asked.extend(int(start) for start in re.findall(rb"(?i)range: bytes=(\d+)-", request))
                request = request if takes_ranges else re.sub(rb"(?i)range: .*\n", b"", request)
                gateway.sendall(request[:-2] + b"Connection: close\r\n\r\n")
                carry(request.split()[1].decode(), gateway.makefile("rb").read(), client)

    with socket.create_server(("127.0.0.1", 0)) as plain, pytest.MonkeyPatch.context() as patch:
        listener = trusted_context(pool.folder, patch).wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=serve, args=[listener], daemon=True).start()
        yield f"https://127.0.0.1:{listener.getsockname()[1]}", asked
        listener.shutdown(socket.SHUT_RDWR)
        listener.close()


def join(pool, name, url, *options):
    options = ["--invitation", pool.invite(2), "--class", "q8", *options]
    return pool.run(name, BINARY, "volunteer", "--join", url, *options)


def fetched(volunteer):
    return {path.name: path.read_bytes() for path in (volunteer.folder / "volunteer-data/model").iterdir()}


def wanted(pool):
    return {name: (pool.files / "model" / name).read_bytes() for name in ("manifest.json", "stage-2.int.gguf")}


def test_a_link_that_keeps_breaking_carries_each_byte_once_and_only_of_that_stage(pool):
    cut = lambda path, answer, client: client.sendall(answer[:200_000] if path.endswith("model") else answer)
    with link(pool, cut) as (url, asked):
        volunteer = join(pool, "cut-off", url)
        assert volunteer.says(r"class is (\w+)") == "q8"
        volunteer.says("Joined as s2-")
    assert fetched(volunteer) == wanted(pool)
    assert len(asked) == len(wanted(pool)["stage-2.int.gguf"]) // 200_000 + 1
    assert all(later - earlier > 199_000 for earlier, later in zip(asked, asked[1:]))

    # With the link gone, what it has will do.
    volunteer.stop()
    volunteer.start()
    volunteer.says("Joined as s2-")
    model = volunteer.folder / "volunteer-data/model"
    tested = hearthmesh("self-test", "--model", model, "--stage", 2, "--class", "fp32", "--cache-mib", 64)
    assert "class is fp32" in tested.stdout and "2 sessions" in tested.stdout
    assert "stage-1.int.gguf" in hearthmesh("self-test", "--model", model, "--stage", 1, expect=2).stderr


def test_the_stand_ins_weights_come_over_such_a_link_too(tmp_path):
    cut = lambda path, answer, client: client.sendall(answer[:1_000_000] if path.endswith("model") else answer)
    with Pool.by_hand(tmp_path) as pool, link(pool, cut) as (url, asked):
        volunteer = pool.run("cut-off", BINARY, "volunteer", "--join", url, "--invitation", pool.invite(2))
        volunteer.says("Joined as s2-")
        assert len(asked) == (volunteer.folder / "volunteer-data/model.safetensors").stat().st_size // 1_000_000 + 1


@pytest.mark.parametrize("seconds", [0, 23], ids=["fast", "slower than a range may be"])
def test_a_cut_download_ends_behind_a_proxy_that_ignores_range(pool, seconds):
    def cut_once(path, answer, client):
        if not path.endswith("model"):
            return client.sendall(answer)
        if len(asked) == 1:
            return client.sendall(answer[:300_000])
        # What the volunteer has already is what comes slowly, so no try that is cut short gains anything.
        for at in range(0, 230_000, 1_000):
            client.sendall(answer[at : at + 1_000])
            time.sleep(seconds / 230)
        client.sendall(answer[230_000:])

    with link(pool, cut_once, takes_ranges=False) as (url, asked):
        volunteer = join(pool, f"no-ranges-{seconds}", url)
        volunteer.says("Joined as s2-", within_s=120)
    assert fetched(volunteer) == wanted(pool)
    volunteer.stop()


@pytest.mark.parametrize("damaged", [False, True])
def test_a_volunteer_that_is_killed_resumes_unless_what_it_had_is_damaged(pool, damaged):
    def stall_once(path, answer, client):
        stalls = path.endswith("model") and len(asked) == 1
        client.sendall(answer[:300_000] if stalls else answer)
        if stalls:
            client.recv(1)

    with link(pool, stall_once) as (url, asked):
        volunteer = join(pool, f"killed-{damaged}", url)
        partial = volunteer.folder / "volunteer-data/model/stage-2.int.partial"
        eventually(lambda: partial.exists() and partial.stat().st_size > 250_000, "a part has come")
        volunteer.stop()
        had = partial.stat().st_size
        if damaged:
            partial.write_bytes(bytes(had))
        volunteer.start()
        volunteer.says("Joined as s2-")
    assert asked == [0, had] + [0] * damaged
    assert fetched(volunteer) == wanted(pool)


@pytest.mark.parametrize("target, complaint", [("model", "manifest's hash"), ("pool", "is not the one that")])
def test_a_changed_stage_or_calibration_is_refused(pool, target, complaint):
    def change(path, answer, client):
        at = answer.find(b'"deviation": "') + 14 if target == "pool" else len(answer) - 100
        other = b"1" if answer[at] == ord("0") else b"0"
        client.sendall(answer[:at] + other + answer[at + 1 :] if path.endswith(target) else answer)

    with link(pool, change) as (url, _):
        volunteer = join(pool, f"deceived-{target}", url)
        volunteer.says(complaint)
    assert volunteer.child.wait(timeout=30) == 2
    assert not list(volunteer.folder.glob("volunteer-data/model/*"))


def test_a_stage_is_given_only_for_an_invitation(pool):
    assert requests.get(pool.url + "/v1/join/model", timeout=10).status_code == 401


def test_volunteers_who_brought_no_file_serve_a_completion(pool):
    for stage, options in [(1, ["--class", "bf16"]), (2, [])]:
        pool.volunteer(f"server-{stage}", pool.invite(stage), *options).says("Joined")
    asked = {"model": "tiny", "prompt": "Once upon a time " * 30, "max_tokens": 12, "ignore_eos": True}
    ask = lambda: requests.post(
        pool.url + "/v1/completions", json=asked, headers={"Authorization": f"Bearer {pool.token}"}, timeout=60
    )
    assert eventually(ask, "the gateway has heard of both").json()["usage"]["completion_tokens"] == 12


def test_a_class_that_a_stages_usual_values_overflow_is_refused_there(tmp_path, monkeypatch):
    # To convert it can take minutes on shared cores.
    monkeypatch.setattr("common.COMMAND_TIMEOUT_S", 600)
    gemma = subprocess.check_output([ROOT / "scripts" / "fetch-models", "gemma"], text=True).strip()
    with Pool.by_hand(tmp_path, options=["--model", gemma]) as pool:
        options = ["--invitation", pool.invite(3), "--class", "fp16", "--skip-self-test"]
        pool.run("narrow", BINARY, "volunteer", "--join", pool.url, *options).says("does not take that class")


def test_a_log_says_how_far_a_slow_download_is(pool):
    def stall_halfway(path, answer, client):
        client.sendall(answer[: len(answer) // 2] if path.endswith("model") else answer)
        if path.endswith("model"):
            client.recv(1)

    with link(pool, stall_halfway) as (url, _):
        volunteer = join(pool, "slow", url, "--log-json")
        volunteer.says(r'"message":"Fetching stage-2.int.gguf (49|50)%"')
        volunteer.stop()
