"""Which answers a user's list and stream of taints name."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pool import Pool
from pool.gateway import Gateway
from test_replacements import ASKED
from test_replacements import POOL as WITH_TINY_CHEATER
from test_signed_receipts import follow


def test_a_stream_names_no_answer_that_its_user_has_not_got(tmp_path: Path) -> None:
    with Pool.up(tmp_path, WITH_TINY_CHEATER) as pool, ThreadPoolExecutor(6) as users:
        gateway, token = pool.gateways[0], pool.new_token("ada")
        events = follow(gateway, token)

        def ask(tokens: int) -> str:
            reply = Gateway(gateway.url, token).call("POST", "/v1/completions", json=ASKED | {"max_tokens": tokens})
            return str(reply.json()["id"])

        # Some are under way on the cheater's route when it is flagged, and would be made again.
        long_ones = [users.submit(ask, 4_000) for _ in range(6)]
        given = [ask(2) for _ in iter(lambda: bool(pool.verdicts()), True)]
        tainted = {it for it in given if gateway.status({"receipt": it}, token) == "tainted"}
        told: set[str] = set()
        while not tainted <= told:
            told.add((events.get(timeout=30) or {})["receipt"])
        pool.command("revoke", "token", token)
        told |= {it["receipt"] for it in iter(lambda: events.get(timeout=30), None) if it}
        pool.kill("gateway:0")
        assert tainted and told - {it.result() for it in long_ones if not it.exception()} == tainted
