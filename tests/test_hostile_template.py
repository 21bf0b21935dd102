"""A chat template comes with a downloaded file."""

import contextlib
import resource

import pytest
import requests
from models import small
from pool import Pool


@pytest.mark.xfail(reason="bug 379: some of a template's operations take memory before they are charged for it", strict=True)
def test_a_template_cannot_take_all_of_a_gateways_memory(tmp_path):
    bomb = '{% if messages[0].content == "now" %}{{ "{:9000000000}".format(messages|length) }}{% endif %}'
    with Pool.up(tmp_path, small.scenario(small.write(tmp_path / "model.gguf", template=bomb + small.CHATML))) as pool:
        # So that it takes nobody else's.
        resource.prlimit(pool.nodes["gateway:0"]["pid"], resource.RLIMIT_DATA, (3 << 30, 3 << 30))
        with contextlib.suppress(requests.ConnectionError):
            pool.gateways[0].call("POST", "/v1/chat/completions", json=dict(messages=[dict(role="user", content="now")], max_tokens=1))
        assert not pool.has_ended("gateway:0", within_s=10)
