"""Every attack that once stopped a pool, together, while another user keeps asking.

    cd tests && python -m manual.all_attacks FOLDER [--seconds 600] [--model FILE]

Each attack over HTTP has a user of its own, with an ordinary token, and is repeated to the end. Each trick of
`hearthmesh-lab hostile-volunteer` has a volunteer, which is invited anew every minute if it has been thrown out.
It fails if the other user loses over 0.1% of its requests, or gets over 0.1% `unverified`; if a node of the pool
ends; or if one's memory is still growing in the last third. The samples are kept in FOLDER/memory.json.
It needs four idle cores, and `openssl`.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import gzip
import http.client
import itertools
import json
import multiprocessing
import os
import random
import resource
import socket
import ssl
import statistics
import sys
import threading
import time
import zlib
from pathlib import Path

import conftest  # noqa: F401
from common import LAB, eventually
from pool import own_loopback_address
from test_http_limits import CHAT, JUNK, MIB, PLACES, memory
from test_tls_flood import PORT, flood, over_https

STAGES, HONEST_EACH = 4, 4
TRICKS = {"refuse": 1, "late-nan": 1, "sit-and-dodge": 2, "deaf": 2, "redial": 3, "hellos": 3, "drip": 4, "large-frames": 4}
REQUESTS_A_SECOND, CHECKED_SHARE, PATIENCE_S = 10, 0.05, 30
HELLOS_A_SECOND, CROWD = 1_000, 500
LOSS_MAX = 0.001
# A volunteer parks KV caches for ten minutes while it has room. So little fills early, and is the harder case for users.
CACHE_MIB = 64
# What the last third's median may have over the middle third's.
GROWTH_MAX, GROWTH_FREE = 0.1, 16 * MIB
COMPLETIONS, HELLO = "/v1/completions", [{"role": "user", "content": "Hello"}]


def prompt(rows):
    return random.choices(range(3, 300), k=rows)


def post(host, context, token, path, body, headers=(), timeout=PATIENCE_S):
    """On a new connection, which it gives unread."""
    connection = http.client.HTTPSConnection(host, PORT, context=context, timeout=timeout)
    body = body if isinstance(body, bytes) else json.dumps(body).encode()
    connection.request("POST", path, body, {"Authorization": f"Bearer {token}", **dict(headers)})
    return connection


def attacks(context_rows):
    """For each, how many are sent at once, and what gives one's path, body and headers."""
    empty = sum(0b010 << 10 * block for block in range(4)).to_bytes(5, "little")
    packed = zlib.compress(json.dumps({"messages": HELLO, "max_tokens": 1}).encode())
    padded = packed[:2] + empty * 800_000 + packed[2:]
    chats = (json.dumps({"messages": HELLO, "max_tokens": 1} | place) for place in PLACES.values())
    trees = [chat.replace('"JUNK"', junk).replace('"QUOTED"', json.dumps(junk)) for chat in chats for junk in JUNK.values()]
    trees = [gzip.compress(tree.encode()) for tree in trees]
    schema = {"type": "json_schema", "json_schema": {"schema": {"type": "string", "minLength": 3_000}}}
    endless = {"n": 16, "max_tokens": context_rows // 2, "ignore_eos": True}
    return {
        "46, empty blocks": (6, lambda: (CHAT, padded, {"Content-Encoding": "deflate"})),
        "47, trees": (3, lambda: (CHAT, random.choice(trees), {"Content-Encoding": "gzip"})),
        "47, grammars": (4, lambda: (CHAT, {"messages": HELLO, "max_tokens": 2_000, "stream": True, "response_format": schema})),
        "47, log-probabilities": (1, lambda: (CHAT, {"messages": HELLO, "logprobs": True, "top_logprobs": 20} | endless | {"max_tokens": 400})),
        "48, a long prompt's choices": (1, lambda: (COMPLETIONS, {"prompt": prompt(context_rows * 7 // 8), "n": 16, "max_tokens": 1})),
        "49, long choices": (4, lambda: (COMPLETIONS, {"prompt": "Hello", "stream": True} | endless)),
        "50, long prompts": (1, lambda: (COMPLETIONS, {"prompt": prompt(context_rows // 2), "max_tokens": 1})),
        "51, comparisons": (2, lambda: ("/v1/comparisons", {"prompt": prompt(context_rows - 8), "seed": 1, "answer": {"token_ids": [5]}})),
    }


def as_users(host, tokens, context_rows, until):
    context, outcomes = ssl.create_default_context(), collections.defaultdict(collections.Counter)

    def repeat(name, request):
        while time.monotonic() < until:
            try:
                with contextlib.closing(post(host, context, tokens[name], *request(), timeout=120)) as connection:
                    reply = connection.getresponse()
                    outcomes[name][reply.status] += 1
                    while reply.read1(1 << 16) and time.monotonic() < until:
                        pass
            except (OSError, http.client.HTTPException) as error:
                outcomes[name][type(error).__name__] += 1
            time.sleep(1)

    for name, (count, request) in attacks(context_rows).items():
        for _ in range(count):
            threading.Thread(target=repeat, args=[name, request], daemon=True).start()
    time.sleep(until - time.monotonic())
    for name, counts in sorted(outcomes.items()):
        print(f"Bug {name}: {dict(counts)}", flush=True)


def as_a_crowd(host, until):
    """Strangers who send long heads, and read nothing."""
    context, crowd = ssl.create_default_context(), collections.deque(maxlen=CROWD)
    long_head = b"GET /readyz HTTP/1.1\r\nHost: x\r\nJunk: " + b"x" * 30_000 + b"\r\n\r\n"
    while time.monotonic() < until:
        with contextlib.suppress(OSError):
            plain = socket.create_connection((host, PORT), 5, source_address=("127.0.0.67", 0))
            crowd.append(context.wrap_socket(plain, server_hostname=host))
            crowd[-1].sendall(long_head * 4 + b"GET /v1/verdicts/stream HTTP/1.1\r\nHost: x\r\n\r\n" + long_head)
        time.sleep(0.05)


class Tricksters:
    def __init__(self, pool):
        self.pool, self.numbers, self.each = pool, itertools.count(), {}

    def renew(self):
        """Starts those that do not serve, for whatever reason."""
        pool = self.pool
        for trick, stage in TRICKS.items():
            if process := self.each.get(trick):
                joined = process.log.read_text().partition("Joined as ")[2].partition(".")[0]
                is_there = pool.get(f"/v1/volunteers/{joined}").get("uptime_s") is not None if joined else trick == "large-frames"
                if is_there and process.child.poll() is None:
                    continue
                process.stop()
            words = [LAB, "hostile-volunteer", pool.cluster["pool"], pool.model, pool.invite(stage), trick, "86400"]
            self.each[trick] = pool.run(f"{trick}-{next(self.numbers)}", *words)


def ask(host, context, token):
    """The other user's request. Gives what came of it, and the seconds that it took."""
    began, asked = time.monotonic(), {"prompt": prompt(8), "max_tokens": 4, "ignore_eos": True}
    asked |= {"hearthmesh": {"check": True}} if random.random() < CHECKED_SHARE else {}
    try:
        with contextlib.closing(post(host, context, token, COMPLETIONS, asked)) as connection:
            reply = connection.getresponse()
            body = json.load(reply)
            outcome = body["hearthmesh"]["integrity"] if reply.status == 200 else f"lost: {reply.status}, {body['error']['message']}"
    except (OSError, http.client.HTTPException) as error:
        outcome = f"lost: {type(error).__name__}"
    return outcome, time.monotonic() - began


def still_growing(samples):
    """The nodes whose memory has not levelled off."""
    print("MiB in each third, and at most:")
    for name, sizes in samples.items():
        third = len(sizes) // 3
        first, middle, last = (statistics.median(sizes[at * third :][:third]) for at in range(3))
        print(f"  {name:12} {first / MIB:6.0f} {middle / MIB:6.0f} {last / MIB:6.0f} {max(sizes) / MIB:6.0f}")
        if last > middle + max(GROWTH_FREE, GROWTH_MAX * middle):
            yield name


def main(folder, seconds, model, cache_mib):
    folder.mkdir()
    os.environ["SSL_CERT_FILE"], host = str(folder / "cert.pem"), own_loopback_address()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with over_https(folder, dict(verifier=[host] * 3, auditor=[host] * 2, gateway=[host] * 2), ["--model", model, "--stages", STAGES]) as pool:
        seats = itertools.product(range(1, STAGES + 1), range(HONEST_EACH))
        options = ["--class", "exact", "--threads", "1", "--cache-mib", cache_mib]
        honest = [pool.volunteer(f"honest-{stage}-{at}", pool.invite(stage), *options) for stage, at in seats]
        children = {it.says(r"Joined as (s\d+-\d+)", within_s=300): it.child for it in honest}
        pids = {name: node["pid"] for name, node in pool.nodes.items()} | {name: child.pid for name, child in children.items()}
        context, token = ssl.create_default_context(), pool.new_token("other")
        eventually(lambda: ask(host, context, token)[0] == "audited", "answers are audited", 60)
        context_rows = json.loads((Path(pool.model) / "manifest.json").read_text())["context_length"]
        tokens = {name: pool.command("token", f"mallory-{at}") for at, name in enumerate(attacks(context_rows))}

        began = time.monotonic()
        works = [(as_users, host, tokens, context_rows, began + seconds), (as_a_crowd, host, began + seconds)]
        works += [(flood, host, "127.0.0.66", seconds, HELLOS_A_SECOND)]
        attackers = [multiprocessing.get_context("fork").Process(target=work, args=args, daemon=True) for work, *args in works]
        [it.start() for it in attackers]
        asked, samples, tricksters = [], collections.defaultdict(list), Tricksters(pool)
        ended = lambda: [name for name in pool.nodes if pool.has_ended(name)] + [name for name, it in children.items() if it.poll() is not None]
        outcomes = lambda: collections.Counter(it.result()[0] for it in asked[:] if it.done())

        def keep_asking():
            with concurrent.futures.ThreadPoolExecutor(REQUESTS_A_SECOND * PATIENCE_S) as threads:
                for number in range(seconds * REQUESTS_A_SECOND):
                    time.sleep(max(0, began + number / REQUESTS_A_SECOND - time.monotonic()))
                    asked.append(threads.submit(ask, host, context, token))

        (other := threading.Thread(target=keep_asking, daemon=True)).start()
        for second in range(0, seconds, 5):
            time.sleep(max(0, began + second - time.monotonic()))
            assert not ended(), f"{ended()} ended after {second} s"
            for name, pid in pids.items():
                samples[name].append(memory(pid, "RssAnon"))
            if second % 60 == 0:
                tricksters.renew()
                print(f"After {second} s: {dict(outcomes())}", flush=True)
        [it.join() for it in [other, *attackers]]
        assert not any(it.exitcode for it in attackers), "an attack broke down"

        (folder / "memory.json").write_text(json.dumps(samples))
        counts, took = outcomes(), sorted(it.result()[1] for it in asked)
        print(f"The other user got {dict(counts)}; the median in {took[len(took) // 2]:.1f} s, and the slowest in {took[-1]:.1f} s.")
        lost = sum(count for outcome, count in counts.items() if outcome.startswith("lost"))
        faults = [f"{count} of {len(asked)} {what}" for count, what in [(lost, "lost"), (counts["unverified"], "unverified")] if count > LOSS_MAX * len(asked)]
        faults += [f"{name} ended" for name in ended()] + [f"{name} still grows" for name in still_growing(samples)]
        faults += [f"{name} is flagged" for name in pool.blamed() & set(children)]
    print("; ".join(faults) or "It held.")
    return bool(faults)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--model", default="tiny")
    parser.add_argument("--cache-mib", type=int, default=CACHE_MIB, help="of each honest volunteer")
    given = parser.parse_args()
    sys.exit(main(given.folder.resolve(), given.seconds, given.model, given.cache_mib))
