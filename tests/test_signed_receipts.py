"""A program follows its taints as a stream, and a looked-up receipt can be checked offline. One pool, in order."""

import json
import queue
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from common import BINARY, eventually
from pool import CHEATER, WITH_CHEATER, Pool
from pool.gateway import Gateway

EVENTS = {"Accept": "text/event-stream"}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("signed"), WITH_CHEATER) as pool:
        yield pool


def follow(gateway: Gateway, token: str) -> queue.Queue[dict[str, Any] | None]:
    """The receipts of a stream's events, and None at its end."""
    stream = Gateway(gateway.url, token).call("GET", "/v1/tainted", headers=EVENTS, stream=True)
    assert stream.headers["Content-Type"] == "text/event-stream"
    events: queue.Queue[dict[str, Any] | None] = queue.Queue()

    def read() -> None:
        for line in stream.iter_lines(None):
            if line.startswith(b"data:"):
                events.put(json.loads(line[5:]))
        events.put(None)

    threading.Thread(target=read, daemon=True).start()
    return events


def check(folder: Path, text: str, pool_file: Path | str, encoding: str = "utf-8") -> tuple[int, str]:
    (folder / "receipt.json").write_text(text, encoding=encoding)
    command = [BINARY, "receipt", "check", folder / "receipt.json", "--pool", pool_file]
    ended = subprocess.run(command, capture_output=True, text=True)
    return ended.returncode, ended.stdout + ended.stderr


def test_a_stream_tells_once_of_each_taint_of_its_user_alone_and_ends_with_its_token(
    pool: Pool, tmp_path: Path
) -> None:
    ada, eve = pool.new_token("ada"), pool.new_token("eve")
    early, strangers = follow(pool.gateways[1], ada), follow(pool.gateways[0], eve)
    answers = pool.catch_cheater(ada)
    bad = sorted(it["receipt"] for it in answers if CHEATER in it["route"].split(","))
    late = follow(pool.gateways[0], ada)
    for events in early, late:
        told = [events.get(timeout=30) or {} for _ in bad]
        assert sorted(it["receipt"] for it in told) == bad
        assert {(it["status"], it["current"]) for it in told} == {("tainted", True)}
        assert check(tmp_path, json.dumps(told[-1]), pool.cluster["pool"])[0] == 0
    for token in ada, eve:
        pool.command("revoke", "token", token)
    assert [it.get(timeout=30) for it in (early, late, strangers)] == [None] * 3


def test_a_saved_receipt_holds_however_it_is_written_and_not_once_it_is_changed(pool: Pool, tmp_path: Path) -> None:
    answer, pool_file = pool.gateways[0].answer(), pool.cluster["pool"]
    text = pool.gateways[1].call("GET", f"/v1/receipts/{answer['receipt']}").text
    receipt = json.loads(text)
    code, said = check(tmp_path, text, pool_file)
    assert code == 0 and "gateway 1" in said and receipt["status"] in said and answer["receipt"] in said
    tidied = {name: value for name, value in json.loads(text, parse_int=float).items() if value is not None}
    for encoding in "utf-8", "utf-8-sig", "utf-16":
        assert check(tmp_path, json.dumps(tidied, indent=2, sort_keys=True), pool_file, encoding)[0] == 0

    code, said = check(tmp_path, json.dumps(receipt | {"status": "checked", "exact": True}), pool_file)
    assert code == 1 and "changed after it was signed" in said
    code, said = check(tmp_path, text[:-1], pool_file)
    assert code == 2 and "not JSON" in said
    edited = tmp_path / "edited.toml"
    edited.write_text(Path(pool_file).read_text().replace("edition = 1", "edition = 7"))
    assert check(tmp_path, text, edited)[0] == 2


def test_a_saved_receipt_outlives_its_gateways_key_unless_that_was_stolen(pool: Pool, tmp_path: Path) -> None:
    path, pool_file, first_file = (
        f"/v1/receipts/{pool.gateways[0].answer()['receipt']}",
        pool.cluster["pool"],
        tmp_path / "first.toml",
    )
    first_file.write_text(Path(pool_file).read_text())
    retired, stolen = (json.dumps(it.get(path)) for it in pool.gateways)
    pool.command("rotate", "gateway-0", "--routine")
    pool.command("rotate", "gateway-1")
    code, said = check(tmp_path, retired, pool_file)
    assert code == 0 and "as a routine" in said
    code, said = check(tmp_path, stolen, pool_file)
    assert code == 1 and "stolen" in said

    pool.kill("gateway:0")
    pool.gateways[0].session.close()
    pool.restart("gateway:0")
    fresh = eventually(lambda: pool.gateways[0].call("GET", path), "its new key signs").text
    assert check(tmp_path, fresh, pool_file)[0] == 0
    code, said = check(tmp_path, fresh, first_file)
    assert code == 1 and "fetch the pool file again" in said
