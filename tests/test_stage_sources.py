"""A volunteer takes its stage from a copy, a mirror or a gateway, and the next model's while it serves the old one."""

import contextlib
import functools
import http.server
import shutil
import threading
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import Process, eventually, hearthmesh
from models import ggufs
from pool import Pool
from pool.machines import JOINED, JOINED_AGAIN, by_link, by_word, complete, tiny_pool

TINY = ["--model", "tiny", "--stages", 2]
TO_ORIGINAL = ["change-model", "tiny", "--weights", "original", "--max-rows", 1000]
# Longer than a gateway waits when nobody is fetching.
PATIENCE_S = 15


class Mirror(http.server.ThreadingHTTPServer):
    def __init__(self, folder: Path) -> None:
        super().__init__(("127.0.0.1", 0), functools.partial(Noting, directory=folder))
        self.folder, self.url = folder, f"http://127.0.0.1:{self.server_address[1]}/"
        self.heads: list[str] = []


class Noting(http.server.SimpleHTTPRequestHandler):
    server: Mirror

    def log_message(self, *_: object) -> None:
        self.server.heads.append(f"{self.path}\n{self.headers}")


@pytest.fixture
def mirror(tmp_path: Path) -> Iterator[Mirror]:
    with Mirror(tmp_path / "site") as server, contextlib.ExitStack() as stack:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        yield server


def contents(folder: Path) -> dict[str, bytes]:
    return {it.name: it.read_bytes() for it in folder.iterdir()}


def damage(file: Path) -> None:
    file.write_bytes(file.read_bytes()[::-1])


def staff(pool: Pool) -> list[Process]:
    volunteers = [by_word(pool, f"stage-{stage}", stage) for stage in (1, 2)]
    eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "both have joined", 60)
    return volunteers


def test_a_copy_saves_the_download_and_stays_as_it_is(tmp_path: Path) -> None:
    with tiny_pool(tmp_path) as pool:
        stick = shutil.copytree(pool.files / "model", tmp_path / "stick")
        own = shutil.copytree(stick, tmp_path / "copied/volunteer-data/model")
        machines = [
            by_link(pool, "named", pool.command("invite"), "--model", stick),
            by_link(pool, "copied", pool.command("invite")),
        ]
        for machine in machines:
            machine.says(JOINED)
            assert "Fetching" not in machine.log.read_text()
        assert contents(stick) == contents(own) == contents(pool.files / "model")

        spoilt = shutil.copytree(stick, tmp_path / "spoilt")
        damage(spoilt / "stage-2.int.gguf")
        before = contents(spoilt)
        by_word(pool, "misled", 2, "--model", spoilt).says("(?s)Fetching stage-2.*Joined")
        assert contents(spoilt) == before


def test_a_mirror_sends_the_stages_and_is_shown_nothing(tmp_path: Path, mirror: Mirror) -> None:
    with Pool.by_hand(tmp_path, options=[*TINY, "--mirror", mirror.url]) as pool:
        shutil.copytree(pool.files / "model", mirror.folder / "model")
        for volunteer in staff(pool):
            assert "asking the gateways" not in volunteer.log.read_text()
        assert complete(pool).ok
        paths = {it.split()[0] for it in mirror.heads}
        assert paths >= {f"/model/{it}" for it in ("stage-1.int.gguf", "stage-2.int.gguf", "ends.gguf")}
        assert not any("authorization" in it.lower() or "?" in it for it in mirror.heads)

        damage(mirror.folder / "model/stage-2.int.gguf")
        by_word(pool, "misled", 2).says("(?s)hash; asking the gateways.*Joined")


@pytest.mark.parametrize("url", ["example.org/files", "https://me:secret@example.org", "https://example.org/?key=1"])
def test_a_mirrors_address_is_a_public_one(tmp_path: Path, url: str) -> None:
    assert "invalid value" in hearthmesh("init", tmp_path, *TINY, "--mirror", url, expect=2).stderr


def test_volunteers_fetch_the_next_model_before_gateways_change(tmp_path: Path) -> None:
    with tiny_pool(tmp_path, gateways=2) as pool:
        volunteers = staff(pool)
        pool.command(*TO_ORIGINAL)
        for volunteer in volunteers:
            volunteer.says(JOINED_AGAIN, 120)
            before, _, after = volunteer.log.read_text().partition("Leaving")
            assert "has its stage of the pool's next model" in before and "Fetching" not in after
            assert not (volunteer.folder / "volunteer-data/next-model").exists()
        eventually(lambda: complete(pool).ok, "the new model answers", 60)


def test_the_old_model_serves_and_is_audited_until_the_new_one_can_be_had(tmp_path: Path, mirror: Mirror) -> None:
    with Pool.by_hand(tmp_path, options=[*TINY, "--mirror", mirror.url]) as pool:
        shutil.copytree(pool.files / "model", mirror.folder / "model")
        volunteers, old = staff(pool), pool.get("/v1/status")["manifest"]
        assert f"to {mirror.url}model-" in pool.command(*TO_ORIGINAL)
        for volunteer in volunteers:
            volunteer.says("next model yet: the mirror")
        time.sleep(PATIENCE_S)
        assert pool.get("/v1/status")["manifest"] == old
        eventually(lambda: complete(pool).json()["hearthmesh"]["integrity"] != "unverified", "it is audited")

        [folder] = pool.files.glob("model-*")
        shutil.copytree(folder, tmp_path / folder.name).rename(mirror.folder / folder.name)
        for volunteer in volunteers:
            volunteer.says(JOINED_AGAIN, 120)
            assert "asking the gateways" not in volunteer.log.read_text()
        eventually(lambda: complete(pool).ok, "the new model answers", 60)
        assert pool.get("/v1/status")["manifest"] != old


@pytest.mark.parametrize(
    ("limit", "context", "kept"), [(["--max-rows", 48], 256, 48), (["--max-rows", 48], 32, 32), ([], 256, 256)]
)
def test_a_change_keeps_the_pools_settings(tmp_path: Path, limit: list[object], context: int, kept: int) -> None:
    old, new = (
        ggufs.write(tmp_path / "old.gguf", ["F16"]),
        ggufs.write(tmp_path / "new.gguf", ["Q8_0"], context=context),
    )
    pool = tmp_path / "pool"
    hearthmesh(
        "init", pool, "--model", old, "--stages", 2, "--draft-model", old, "--mirror", "https://example.org", *limit
    )
    hearthmesh("change-model", new, "--offline", cwd=pool)
    settings, [folder] = tomllib.loads((pool / "pool.toml").read_text()), pool.glob("model-*")
    assert (settings["max_rows"], settings["mirror"]) == (kept, "https://example.org")
    assert contents(folder / "draft") == contents(pool / "model/draft")
