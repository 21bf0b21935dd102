"""An auditor is ready only once the gateways count on it, so the next one may be stopped at once."""

import signal
import time
from pathlib import Path

from common import eventually, fetch
from pool import Pool

# Longer than a gateway leaves an auditor alone that has failed it, and then takes to ping it.
SLOWEST_GATEWAY_S = 3


def test_an_auditor_is_not_ready_while_a_gateway_may_yet_hear_of_it(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path) as pool:
        pool.kill("auditor:0")
        pool.signal("gateway:0", signal.SIGSTOP)
        began = time.monotonic()
        pool.start("auditor:0")
        eventually(lambda: fetch(pool.nodes["auditor:0"]["url"] + "/readyz"), "it gives the gateway up", 60)
        assert time.monotonic() - began > SLOWEST_GATEWAY_S
        pool.signal("gateway:0", signal.SIGCONT)
