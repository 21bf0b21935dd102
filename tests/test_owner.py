"""The machine's owner comes first: `pause` stops a download, and `--when-idle` gives way. No real card or keyboard is used."""

import contextlib
import os
import select
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from common import BINARY, Process, eventually, hearthmesh
from pool import Pool
from pool.cards import Cards
from pool.machines import JOINED, by_link, tiny_pool

QUIET_S = 5
BACK = r"(?s)Resting until the machine is idle.*" + JOINED
# The volunteer sees a /proc/stat and terminals that only the test changes, since other tests share the real ones.
ALONE = 'mount --bind stat /proc/stat && mount --bind terminals /dev/pts && exec "$@"'


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with tiny_pool(tmp_path_factory.mktemp("owner")) as pool:
        yield pool


class SlowLine(socketserver.ThreadingTCPServer):
    """Stands before a gateway, and lets through 50 kB a second until it is `opened`."""

    daemon_threads = True

    def __init__(self, pool: Pool) -> None:
        super().__init__(("127.0.0.1", 0), Passer)
        self.target, self.url = urlsplit(pool.url), f"http://127.0.0.1:{self.server_address[1]}"
        self.opened = threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Passer(socketserver.BaseRequestHandler):
    server: SlowLine

    def handle(self) -> None:
        target = self.server.target
        with contextlib.suppress(OSError), socket.create_connection((target.hostname, target.port or 80)) as gateway:
            while True:
                for source in select.select([gateway, self.request], [], [])[0]:
                    if not (piece := source.recv(1024)):
                        return
                    (self.request if source is gateway else gateway).sendall(piece)
                    self.server.opened.wait(0.02)


class Machine:
    """What a volunteer with `--when-idle` sees of its machine."""

    def __init__(self, pool: Pool, name: str, *prefix: str) -> None:
        self.folder, self.is_busy, self.ticks = pool.folder / name, False, [0, 0]
        (self.folder / "terminals").mkdir(parents=True)
        self.stat = os.open(self.folder / "stat", os.O_CREAT | os.O_WRONLY)
        self.tick()
        options = ["--join", pool.command("invite"), "--device", "cpu", "--threads", 1, "--when-idle", QUIET_S]
        self.volunteer: Process = pool.run(
            name, "unshare", "--mount", "sh", "-c", ALONE, "sh", *prefix, BINARY, "volunteer", *options
        )
        threading.Thread(target=self.keep_time, daemon=True).start()

    def tick(self) -> None:
        self.ticks[self.is_busy] += 1000
        idle, busy = self.ticks
        lines = (f"cpu{it} {busy:12} 0 0 {idle:12} 0 0 0 0 0 0\n" for it in sorted(os.sched_getaffinity(0)))
        os.pwrite(self.stat, "".join(lines).encode(), 0)

    def keep_time(self) -> None:
        while self.volunteer.child.poll() is None:
            self.tick()
            time.sleep(0.1)

    def stays_away(self) -> None:
        self.volunteer.says("(?s)Left after.*Resting until the machine is idle")
        time.sleep(2 * QUIET_S)
        assert self.volunteer.log.read_text().count("Joined as") == 1


def test_pause_ends_a_download_and_resume_goes_on_from_there(pool: Pool) -> None:
    with SlowLine(pool) as line:
        machine = by_link(pool, "fetching", pool.command("invite").replace(pool.url, line.url))
        eventually(lambda: any(it.stat().st_size for it in machine.folder.rglob("stage-*.partial")), "it fetches", 60)
        hearthmesh("pause", cwd=machine.folder)
        [partial] = machine.folder.rglob("stage-*.partial")
        fetched = partial.stat().st_size
        line.opened.set()
        machine.says("Paused")
        hearthmesh("resume", cwd=machine.folder)
        machine.says(f"(?s)from byte {fetched}.*Joined")
        machine.stop()
        line.shutdown()


def test_when_idle_gives_way_to_another_program_and_comes_back(pool: Pool) -> None:
    machine = Machine(pool, "busy")
    name = machine.volunteer.says(JOINED)
    machine.is_busy = True
    machine.volunteer.says("Giving the machine back: another program is using the processor")
    machine.stays_away()
    machine.is_busy = False
    assert machine.volunteer.says(BACK) == name
    machine.volunteer.stop()


def test_when_idle_gives_way_to_somebody_who_types(pool: Pool) -> None:
    machine = Machine(pool, "typed-on")
    machine.volunteer.says(JOINED)
    typist = pool.run("typist", "sh", "-c", f"while touch {machine.folder}/terminals/0; do sleep 0.5; done")
    machine.volunteer.says("Giving the machine back: somebody is using this machine")
    machine.stays_away()
    typist.stop()
    machine.volunteer.says(BACK)
    machine.volunteer.stop()


def test_when_idle_gives_way_to_a_program_that_fills_the_card(pool: Pool, tmp_path: Path) -> None:
    cards = Cards(tmp_path, 1000, others_mib=100)
    machine = Machine(pool, "played-on", *cards.prefix)
    machine.volunteer.says(f"(?s){JOINED}.*kbit/s up")
    cards.give_others(600)
    machine.volunteer.says("Giving the machine back: another program is using the llvmpipe")
    machine.stays_away()
    cards.give_others(100)
    machine.volunteer.says(BACK)
    machine.volunteer.stop()
