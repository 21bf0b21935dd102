"""A deleted response stays deleted, whichever gateway fails, and one that found no room can still be referred to."""

import secrets
from pathlib import Path

import pytest
from pool import Pool
from test_gateway_disks import OWNER, PEER, come_back
from test_kept_responses import TINY, after, respond, stored


def test_an_old_disk_brings_back_no_deleted_response_while_the_other_gateway_is_down(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY) as pool:
        owner = pool.gateways[0]
        response = stored(owner)
        pool.copy_disk(OWNER)
        assert owner.call("DELETE", f"/v1/responses/{response['id']}").status_code == 200
        pool.kill(PEER)
        come_back(pool, "old")
        assert respond(owner, **after(response)).status_code in (400, 503)


def test_a_conversation_goes_on_though_its_users_room_is_full(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HEARTHMESH_HISTORY_GIB", "0.0001")
    with Pool.up(tmp_path, TINY) as pool:
        *_, last = (respond(pool.gateways[0], input=secrets.token_urlsafe(750)).json() for _ in range(20))
        assert not last["store"]
        assert all(respond(it, **after(last)).ok for it in pool.gateways)
        assert pool.gateways[0].call("DELETE", f"/v1/responses/{last['id']}").ok
        assert respond(pool.gateways[0], **after(last)).status_code == 400
