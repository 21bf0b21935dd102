"""A chat template comes with a downloaded file."""

import contextlib
import os
import resource
import signal
import subprocess
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from common import PROGRAMS, eventually
from models import small
from pool import Pool
from pool.gateway import Gateway

LONG_LIST = '{% set many = ["x" * 100000 ~ messages|length] * 100000 %}'
BOMBS = {
    "format": '{{ "{:9000000000}".format(messages|length) }}',
    **{name: LONG_LIST + "{{ many|" + name + " }}" for name in ("join", "tojson")},
}


def children_of(pid: int) -> set[int]:
    while True:
        # A thread may end meanwhile, and leaves its children to another.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return {int(it) for file in Path(f"/proc/{pid}/task").glob("*/children") for it in file.read_text().split()}


def runs_templates(pid):
    return Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0templates\0")


def test_a_template_cannot_take_all_of_a_gateways_memory(tmp_path):
    bombs = "".join(f'{{% if messages[0].content == "{name}" %}}{bomb}{{% endif %}}' for name, bomb in BOMBS.items())
    with Pool.up(tmp_path, small.scenario(small.write(tmp_path / "model.gguf", template=bombs + small.CHATML))) as pool:
        gateway = pool.nodes["gateway:0"]["pid"]
        say = lambda text: pool.gateways[0].call("POST", "/v1/chat/completions", json=dict(messages=[dict(role="user", content=text)], max_tokens=1))
        # So that it takes nobody else's.
        resource.prlimit(gateway, resource.RLIMIT_DATA, (3 << 30, 3 << 30))
        at_first = len(children_of(gateway))
        for name in BOMBS:
            refused = say(name)
            assert refused.status_code == 400 and "too much time or memory" in refused.text, name
            assert say("Hello").status_code == 200
        assert 1 <= len(children_of(gateway)) <= max(2, at_first)
        for child in children_of(gateway):
            assert runs_templates(child)
            os.kill(child, signal.SIGKILL)
        assert say("Hello").status_code == 200


def test_a_chat_whose_template_does_not_end_holds_up_nobody_elses(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small.scenario(small.write(tmp_path / "model.gguf"))) as pool, ThreadPoolExecutor() as threads:
        tokens = [pool.new_token(it) for it in ("eve", "bob")]

        def say(user: int) -> int:
            chat = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1}
            return pool.gateways[0].call("POST", "/v1/chat/completions", json=chat, token=tokens[user]).status_code

        def work_done() -> dict[int, str]:
            assert say(0) == 200
            return {it: Path(f"/proc/{it}/status").read_text().split("\nvoluntary")[1] for it in children_of(pool.nodes["gateway:0"]["pid"])}

        def alone_at_work() -> int | None:
            busy = dict(work_done().items() - work_done().items())
            return min(busy) if len(busy) == 1 else None

        child = eventually(alone_at_work, "one process renders the chats")
        os.kill(child, signal.SIGSTOP)
        try:
            both = [threads.submit(say, user) for user in (0, 1)]
            eventually(lambda: any(it.done() for it in both), "the other chat is answered")
            assert [it.result() for it in both if it.done()] == [200]
        finally:
            os.kill(child, signal.SIGCONT)
        assert [it.result() for it in both] == [200, 200]


def test_nor_do_the_chats_of_two_users(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small.scenario(small.write(tmp_path / "model.gguf"))) as pool, ThreadPoolExecutor() as threads:

        def say(user: str) -> Future[int]:
            gateway, chat = Gateway(pool.url, pool.new_token(user)), {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1}
            return threads.submit(lambda: gateway.call("POST", "/v1/chat/completions", json=chat).status_code)

        def tell_templates(how: signal.Signals) -> None:
            for child in children_of(pool.nodes["gateway:0"]["pid"]):
                os.kill(child, how)

        def one_is_answered(users: list[str], within_s: float) -> bool:
            """One of their chats gets a process that has just been stopped."""
            tell_templates(signal.SIGSTOP)
            return 200 in [it.result() for it in wait(list(map(say, users)), within_s, FIRST_COMPLETED).done]

        tell_templates(signal.SIGKILL)
        assert say("ada").result() == 200
        try:
            assert one_is_answered(["eve", "bob"], 50)
            assert one_is_answered(["mallory", "cy"], 50), "everybody is held up"
        finally:
            tell_templates(signal.SIGCONT)


def test_nor_can_a_template_take_the_memory_of_init(tmp_path: Path) -> None:
    model = small.write(tmp_path / "model.gguf", template=BOMBS["format"] + small.CHATML)
    command = ["prlimit", f"--data={3 << 30}", PROGRAMS / "hearthmesh", "init", tmp_path / "pool", "--model", model, "--stages", "2"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 2 and "too much time or memory" in done.stderr, done.stderr
