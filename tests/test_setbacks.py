"""A volunteer exits only on a final refusal or a wrong option, and stops at once when its owner insists."""

import contextlib
import signal
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from common import BINARY, eventually, hearthmesh
from pool import Pool
from pool.machines import JOINED, JOINED_AGAIN, by_link, tiny_pool
from pool.tls import trusted_context

FAULTS = {
    "hangs-up": b"",
    "bad-gateway": b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n",
}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with tiny_pool(tmp_path_factory.mktemp("setbacks")) as pool:
        yield pool


@contextlib.contextmanager
def proxy(pool: Pool, answer_to: Callable[[str], bytes | None]) -> Iterator[str]:
    """The URL of a way to the gateway, which answers in its place wherever `answer_to` a path gives bytes."""
    address = urlsplit(pool.url)

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            head, length = b"", 0
            while (line := self.rfile.readline()).strip():
                head += line
                if line.lower().startswith(b"content-length:"):
                    length = int(line.split(b":")[1])
            body = self.rfile.read(length)
            answer = answer_to(head.split()[1].decode()) if head else b""
            with contextlib.suppress(OSError):
                if answer is None:
                    with socket.create_connection((address.hostname, address.port or 80)) as gateway:
                        gateway.sendall(head + b"Connection: close\r\n\r\n" + body)
                        answer = gateway.makefile("rb").read()
                self.wfile.write(answer)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server, pytest.MonkeyPatch.context() as patch:
        tls = trusted_context(pool.folder, patch)
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"https://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("way", ["link", "word"])
def test_it_joins_though_each_step_fails_once(pool: Pool, way: str, fault: str) -> None:
    failed: set[str] = set()

    def fail_once(path: str) -> bytes | None:
        is_first = path not in failed
        failed.add(path)
        return FAULTS[fault] if is_first else None

    with proxy(pool, fail_once) as url:
        if way == "link":
            machine = by_link(pool, f"link-{fault}", pool.command("invite").replace(pool.url, url))
        else:
            machine = by_link(pool, f"word-{fault}", url, "--invitation", pool.invite(1))
        machine.says(f"(?s)cannot join through {url}.*still trying.*Joined", within_s=120)
        machine.stop()
    own_step = "/v1/join/place" if way == "link" else "/v1/join/embedding"
    assert failed >= {"/v1/status", "/v1/join/pool", "/v1/join/model", own_step}


def test_an_address_of_something_else_is_a_wrong_option(pool: Pool, tmp_path: Path) -> None:
    with proxy(pool, lambda _: b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n") as url:
        link, word = pool.command("invite").replace(pool.url, url), ["--invitation", pool.invite(1)]
        for options in ([link], [url, *word], [url.removeprefix("https://"), *word]):
            hearthmesh("volunteer", "--join", *options, cwd=tmp_path, expect=2)


def test_a_machine_whose_use_is_given_away_while_it_downloads_takes_another(tmp_path: Path) -> None:
    is_downloading, is_overtaken = threading.Event(), threading.Event()

    def hold_the_model(path: str) -> None:
        if path.endswith("/model"):
            is_downloading.set()
        if is_downloading.is_set():
            is_overtaken.wait(120)

    with tiny_pool(tmp_path) as pool, proxy(pool, hold_the_model) as url:
        link = pool.command("invite", "--uses", 100)
        slow = by_link(pool, "slow", link.replace(pool.url, url))
        assert is_downloading.wait(60)
        pool.kill("gateway:0")
        pool.start("gateway:0")
        eventually(lambda: pool.get("/v1/status").get("majority"), "the gateway is back", 60)
        quick_name = by_link(pool, "quick", link).says(JOINED)
        is_overtaken.set()
        assert slow.says(JOINED, within_s=120) != quick_name


def test_a_links_machine_resumes_on_a_full_disk(tmp_path: Path) -> None:
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        pytest.skip("mounting a small disk takes root")
    on_a_small_disk = 'mkdir volunteer-data && mount -t tmpfs -o size=8m tmpfs volunteer-data && exec "$@"'
    with tiny_pool(tmp_path) as pool:
        command = [BINARY, "volunteer", "--join", pool.command("invite"), "--device", "cpu"]
        machine = pool.run("machine", "unshare", "--mount", "sh", "-c", on_a_small_disk, "sh", *command)
        name, disk = machine.says(JOINED), Path(f"/proc/{machine.child.pid}/cwd/volunteer-data")
        hearthmesh("pause", "--data-dir", disk)
        with pytest.raises(OSError, match="No space left"):
            (disk / "other-files").write_bytes(bytes(9 << 20))
        hearthmesh("resume", "--data-dir", disk)
        assert machine.says(JOINED_AGAIN) == name


def test_a_second_ctrl_c_waits_for_no_gateway_that_hangs(tmp_path: Path) -> None:
    is_hung, is_asking = threading.Event(), threading.Event()

    def note(path: str) -> None:
        if is_hung.is_set() and path.endswith("/place"):
            is_asking.set()

    with tiny_pool(tmp_path) as pool, proxy(pool, note) as url:
        machine = by_link(pool, "machine", pool.command("invite").replace(pool.url, url))
        machine.says(JOINED)
        pool.signal("gateway:0", signal.SIGSTOP)
        is_hung.set()
        assert is_asking.wait(60)
        machine.child.send_signal(signal.SIGINT)
        machine.says("Leaving")
        began = time.monotonic()
        assert machine.stop(signal.SIGINT) == 0
        assert time.monotonic() - began < 5, "its question has 12 s to run"
