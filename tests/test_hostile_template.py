"""A chat template comes with a downloaded file."""

import os
import resource
import signal
from pathlib import Path

from models import small
from pool import Pool

LONG_LIST = '{% set many = ["x" * 100000 ~ messages|length] * 100000 %}'
BOMBS = {
    "format": '{{ "{:9000000000}".format(messages|length) }}',
    **{name: LONG_LIST + "{{ many|" + name + " }}" for name in ("join", "tojson")},
}


def runs_templates(pid):
    return Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0templates\0")


def test_a_template_cannot_take_all_of_a_gateways_memory(tmp_path):
    bombs = "".join(f'{{% if messages[0].content == "{name}" %}}{bomb}{{% endif %}}' for name, bomb in BOMBS.items())
    with Pool.up(tmp_path, small.scenario(small.write(tmp_path / "model.gguf", template=bombs + small.CHATML))) as pool:
        gateway = pool.nodes["gateway:0"]["pid"]
        say = lambda text: pool.gateways[0].call("POST", "/v1/chat/completions", json=dict(messages=[dict(role="user", content=text)], max_tokens=1))
        # So that it takes nobody else's.
        resource.prlimit(gateway, resource.RLIMIT_DATA, (3 << 30, 3 << 30))
        for name in BOMBS:
            refused = say(name)
            assert refused.status_code == 400 and "too much time or memory" in refused.text, name
            assert say("Hello").status_code == 200
        [child] = {int(it) for file in Path(f"/proc/{gateway}/task").glob("*/children") for it in file.read_text().split()}
        assert runs_templates(child)
        os.kill(child, signal.SIGKILL)
        assert say("Hello").status_code == 200
