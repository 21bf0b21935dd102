"""What a node says of itself when it cannot do its job."""

import itertools
import json
import signal
import socket
import time
from urllib.parse import urlsplit

from common import eventually, fetch
from pool import Pool, ailments, small


def test_a_follower_of_a_leader_without_a_majority_is_not_ready(tmp_path):
    with Pool.up(tmp_path, small(5)) as pool:
        leader = pool.leader()
        follower, *others = (name for name in pool.named("verifier") if name != leader)
        pool.kill(*others)
        time.sleep(5)
        for _ in range(20):
            assert fetch(pool.nodes[follower]["url"] + "/readyz", 10) is None
            time.sleep(0.25)


def test_a_gateway_that_wakes_to_no_auditor_calls_no_answer_audited(tmp_path):
    with Pool.up(tmp_path, small(1)) as pool:
        pool.await_audits()
        for name in ("gateway:0", "auditor:0"):
            pool.signal(name, signal.SIGSTOP)
        time.sleep(3)
        pool.signal("gateway:0", signal.SIGCONT)
        labels = {pool.gateways[0].answer()["integrity"] for _ in range(100)}
        pool.signal("auditor:0", signal.SIGCONT)
        assert "audited" not in labels


def test_an_answer_that_ended_before_an_outage_is_not_handed_over_as_audited_in_it(tmp_path):
    """A reader that lags holds the answer between its end and its hand-over. Its stream is larger than the sockets' buffers."""
    with Pool.up(tmp_path, small(1).replace("{", '{ model = "tiny",')) as pool, socket.socket() as slow:
        gateway, address = pool.gateways[0], urlsplit(pool.gateways[0].url)
        ailments.restart_with(pool, "gateway:0", ailments.SMALL_BUFFERS)
        eventually(lambda: (it := gateway.get("/v1/status"))["auditing"] and all(it["reachable"]), "the volunteers are back")
        # Sessions of a length that no other user has may all be audited, which would make the answer `checked`.
        for user in ("ann", "bob", "cy"):
            asked = {"messages": [{"role": "user", "content": "Hello"}], "n": 2, "max_tokens": 400, "ignore_eos": True}
            assert gateway.call("POST", "/v1/chat/completions", pool.new_token(user), json=asked).status_code == 200
        computed = lambda: [it for it in gateway.call("GET", "/metrics", pool.operator).text.splitlines() if "answer_tokens_total" in it]
        before = computed()
        body = json.dumps({"messages": [{"role": "user", "content": "Hello"}], "n": 12, "max_tokens": 400, "ignore_eos": True, "stream": True, "logprobs": True, "top_logprobs": 20})
        slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        slow.settimeout(60)
        slow.connect((address.hostname, address.port))
        slow.sendall(f"POST /v1/chat/completions HTTP/1.0\r\nAuthorization: Bearer {gateway.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        chunks = (json.loads(line[6:]) for line in slow.makefile("rb") if line.startswith(b"data: {"))
        answer = {"receipt": next(chunks)["id"]}
        sipped = time.monotonic()

        def sip():
            """A gateway drops a reader that takes nothing for 20 s, and on a busy machine the answer takes longer.
            Each sip empties the sockets' buffers, and all together take under half of the stream."""
            nonlocal sipped
            if time.monotonic() > sipped + 5:
                list(itertools.islice(chunks, 60))
                sipped = time.monotonic()
            return True

        eventually(lambda: sip() and computed() != before, "it is computed, and unread", 120)
        # It settles, so that the outage does not write it off.
        time.sleep(2)
        unread = gateway.get(f"/v1/receipts/{answer['receipt']}")
        assert (unread["status"], unread["ended"]) == ("unverified", False)
        pool.kill("verifier:0")
        eventually(lambda: sip() and not gateway.get("/v1/status")["auditing"], "the outage begins")
        assert [*chunks][-1]["hearthmesh"]["integrity"] == "unverified"
        pool.restart("verifier:0")
        said = eventually(lambda: gateway.call("GET", f"/v1/receipts/{answer['receipt']}"), "the outage ends")
        assert said.json()["status"] == "unverified"
