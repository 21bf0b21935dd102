"""A new release is installed, and the gateway waits for its turn to be restarted."""

import subprocess

from common import BINARY, eventually
from pool import Pool


def test_a_gateway_follows_schemas_after_its_program_was_replaced(tmp_path):
    program = tmp_path / "hearthmesh"
    install = lambda: subprocess.run(["install", BINARY, program], check=True)
    install()
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        for stage in (1, 2):
            pool.volunteer(f"stage-{stage}", pool.invite(stage), "--class", "exact").says("Joined")
        pool.kill("gateway:0")
        pool.nodes["gateway:0"]["command"][0] = program
        pool.restart("gateway:0")
        eventually(lambda: pool.gateways[0].call("POST", "/v1/completions", json={"prompt": "Once"}).ok, "the pool answers")
        install()
        asked = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 5, "response_format": {"type": "json_object"}, "hearthmesh": {"coerce": True}}
        answer = pool.gateways[0].call("POST", "/v1/chat/completions", json=asked)
        assert answer.ok, answer.text
    program.unlink()
