"""A deleted response stays deleted, whichever gateway fails."""

from pathlib import Path

import pytest
from pool import Pool
from test_gateway_disks import OWNER, PEER, come_back
from test_kept_responses import TINY, after, respond, stored


@pytest.mark.xfail(strict=False, reason="bug 3141: an old disk answers before it has heard from the other keeper")
def test_an_old_disk_brings_back_no_deleted_response_while_the_other_gateway_is_down(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY) as pool:
        owner = pool.gateways[0]
        response = stored(owner)
        pool.copy_disk(OWNER)
        assert owner.call("DELETE", f"/v1/responses/{response['id']}").status_code == 200
        pool.kill(PEER)
        come_back(pool, "old")
        assert respond(owner, **after(response)).status_code in (400, 503)
