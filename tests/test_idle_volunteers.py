"""How a volunteer that gets no work is shown."""

import signal
from pathlib import Path

from common import eventually, get
from pool import Pool, small


def test_a_volunteer_that_hangs_while_idle_is_not_shown_online(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        pool.signal("s1-0", signal.SIGSTOP)
        eventually(lambda: not get(pool.url + "/v1/volunteers/s1-0", 10)["online"], "it is shown as away", 60)
        pool.signal("s1-0", signal.SIGCONT)
        eventually(lambda: get(pool.url + "/v1/volunteers/s1-0", 10)["online"], "it is shown again")
