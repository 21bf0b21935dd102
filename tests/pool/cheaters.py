"""A cheater that begins when it is told to. Two hits can flag one, which may be too soon for a test's first steps."""

import json
import random
import signal
from pathlib import Path

from common import eventually

from pool import Pool


def begin_to_cheat(pool: Pool, name: str, **plan: object) -> None:
    """Turns a scenario's honest volunteer, as the demo does. `plan` has the keys of a `[[cheater]]`."""
    order = Path(pool.nodes[name]["data_dir"]) / "cheat.json"
    order.write_text(json.dumps({"plan": plan | {"volunteer": name}, "secret": random.getrandbits(64), "victims": []}))
    pool.signal(name, signal.SIGUSR1)
    eventually(lambda: not order.exists(), f"{name} has begun to cheat", 60)
