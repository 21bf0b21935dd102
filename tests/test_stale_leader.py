"""A leader that has just lost its majority is no majority."""

import shutil

from common import eventually, fetch, normal
from pool import Pool, small
from pool.ailments import restart_with
from pool.gateway import INFER, request_for

GATEWAY = "gateway:0"
# While the switch exists, every dial waits. It leaves a file to say so.
HELD_DIALS = """
#include <fcntl.h>
extern "C" int connect(int socket, const sockaddr *address, socklen_t size) {
    close(creat("HELD", 0600));
    stall();
    return syscall(SYS_connect, socket, address, size);
}
"""


def test_a_bare_gateway_that_reaches_only_a_leader_without_its_majority_refuses(tmp_path):
    with Pool.up(tmp_path, small(3)) as pool:
        held = tmp_path / "held"
        switch = restart_with(pool, GATEWAY, HELD_DIALS.replace("HELD", str(held)))
        pool.kill(GATEWAY)
        shutil.rmtree(pool.nodes[GATEWAY]["data_dir"])
        for file in pool.files.glob("keys/gateway-0.*"):
            if file.suffix != ".key":
                file.unlink()
        followers = set(pool.named("verifier")) - {pool.leader()}
        held.unlink()
        switch.touch()
        pool.start(GATEWAY)
        eventually(held.exists, "it dials")
        pool.kill(*followers)
        switch.unlink()
        [gateway] = pool.gateways
        gateway.session.close()
        eventually(lambda: fetch(pool.url + "/healthz"), "it listens")
        assert gateway.call("POST", INFER, json=request_for(normal(1))).status_code == 503
        pool.restart(*followers)
        pool.await_audits()
