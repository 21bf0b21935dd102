"""What users and readers do on any model. Each notes what it sent and got, by one clock, and judges nothing."""

import asyncio
import contextlib
import json
import random
import re
import subprocess

import aiohttp
from blake3 import blake3
from common import BINARY, now

READ_TIMEOUT_S = 3
STREAM_TIMEOUT = aiohttp.ClientTimeout(sock_connect=3, sock_read=30)
READ_GAP_S = 0.1
NO_REPLY = (aiohttp.ClientError, TimeoutError, OSError)
IN_QUARANTINE = re.compile(r'^hearthmesh_quarantine_speed\{volunteer="([^"]+)"', re.M)


def bearing(token):
    return {"Authorization": "Bearer " + token} if token else {}


async def at_most(count, jobs):
    """The results of the coroutines, of which only so many run at once."""
    room = asyncio.Semaphore(count)

    async def run(job):
        async with room:
            return await job

    return await asyncio.gather(*map(run, jobs))


class Clients:
    """`is_private`: evidence holds users' conversations, so it is large and needs an operator's token."""

    def __init__(self, pool, session, is_private):
        self.pool, self.session, self.is_private, self.gateways = pool, session, is_private, pool.named("gateway")
        self.readers = pool.named("verifier", "gateway")
        self.requests, self.reads, self.looks, self.quarantined, self.in_exact = [], [], [], [], []
        self.streams, self.first_looks, self.first_evidence = {}, {}, {}
        self.probes = []
        self.long_timeout_s = 10 if is_private else READ_TIMEOUT_S

    def url(self, node, path):
        return self.pool.nodes[node]["url"] + path

    async def post(self, url, **options):
        """While the issuer is being replaced, a user whose new token is refused tries the old one, and then the new one again."""
        for token in [self.pool.token, self.pool.old_token] if self.pool.old_token else []:
            if (response := await self.session.post(url, headers=bearing(token), **options)).status != 401:
                return response
            response.release()
        return await self.session.post(url, headers=bearing(self.pool.token), **options)

    async def fetch(self, node, path, token, timeout_s=READ_TIMEOUT_S):
        """The status and the body. After a 429 it waits a second and asks again, as docs/using.md says."""
        while True:
            try:
                async with self.session.get(self.url(node, path), headers=bearing(token), timeout=aiohttp.ClientTimeout(timeout_s)) as response:
                    if response.status != 429:
                        return response.status, await response.read()
            except NO_REPLY:
                return None, b""
            await asyncio.sleep(1)

    # Receipts.

    async def ask_for_full_check(self, answer):
        url = self.url(answer["gateway"], f"/v1/receipts/{answer['ids'][0]}/check")
        with contextlib.suppress(*NO_REPLY):
            async with self.session.post(url, headers=bearing(self.pool.token), timeout=aiohttp.ClientTimeout(READ_TIMEOUT_S)) as response:
                answer["full_check"] = response.status

    async def look(self, request, gateway):
        """What the gateway says of the request's receipt; empty if it says nothing."""
        sent = now()
        code, body = await self.fetch(gateway, "/v1/receipts/" + request["ids"][0], self.pool.token)
        if code == 401 and self.pool.old_token:
            return {}
        said = json.loads(body) if code == 200 else {}
        warning = json.loads(body).get("warning") if code == 503 else None
        self.looks.append(said | dict(warning=warning, receipt=request["ids"][0], asked=gateway, code=code, sent=sent, done=now()))
        return said

    async def look_finally(self, request):
        request["final"] = (await self.look(request, random.choice(self.gateways))).get("status")

    async def look_back(self, flagged):
        """What each gateway says of the latest answer through a volunteer, as soon as its verdict has been seen."""
        latest = next((note for note in reversed(self.requests) if flagged in note.get("route", [])), None)
        return list(filter(None, await asyncio.gather(*(self.look(latest, gateway) for gateway in self.gateways if latest))))

    async def list_tainted(self):
        receipts, from_ms = set(), 0
        while from_ms is not None:
            code, body = await self.fetch("gateway:0", f"/v1/tainted?from_ms={from_ms}", self.pool.token, self.long_timeout_s)
            page = json.loads(body) if code == 200 else dict(answers=[], next_from_ms=None)
            receipts |= {answer["receipt"] for answer in page["answers"]}
            from_ms = page["next_from_ms"]
        return sorted(receipts)

    async def keep_probing(self, user, token, gateway):
        """Whether a token is still taken."""
        while True:
            sent = now()
            code, _ = await self.fetch(gateway, f"/v1/tainted?from_ms={int(sent * 1000)}", token)
            self.probes.append(dict(user=user, gateway=gateway, sent=sent, code=code))
            await asyncio.sleep(READ_GAP_S)

    # Verdicts.

    async def read(self, reader):
        """Verdicts are public. The stand-in's readers show a token all the same, since its scenarios besiege those who have none."""
        sent = now()
        code, body = await self.fetch(reader, "/v1/verdicts?after=0", None if self.is_private else self.pool.token)
        verdicts = json.loads(body)["verdicts"] if code == 200 else None
        self.reads.append(dict(reader=reader, sent=sent, done=now(), verdicts=verdicts))
        for verdict in verdicts or []:
            if verdict["kind"] == "flagged" and verdict["volunteer"] not in self.first_looks:
                self.first_looks[verdict["volunteer"]] = asyncio.create_task(self.look_back(verdict["volunteer"]))
        for index in (verdict["index"] for verdict in verdicts or []):
            if index not in self.first_evidence and (file := await self.evidence(reader, index)):
                self.first_evidence.setdefault(index, file)

    async def keep_reading(self, reader):
        while True:
            await self.read(reader)
            await asyncio.sleep(READ_GAP_S)

    async def follow(self, gateway):
        """Takes verdicts as server-sent events, and resumes after a break as a browser would."""
        got = self.streams[gateway] = []
        url = self.url(gateway, "/v1/verdicts/stream")
        while True:
            resume = {"Last-Event-ID": str(got[-1]["index"])} if got else {}
            with contextlib.suppress(*NO_REPLY):
                async with self.session.get(url, headers=resume, timeout=STREAM_TIMEOUT) as response:
                    async for line in response.content:
                        if line.startswith(b"data:") and line.endswith(b"\n"):
                            got.append(json.loads(line.removeprefix(b"data:")))
            await asyncio.sleep(READ_GAP_S)

    async def evidence(self, reader, index):
        token = self.pool.operator if self.is_private else self.pool.token
        code, body = await self.fetch(reader, f"/v1/verdicts/{index}/evidence", token, self.long_timeout_s)
        return body if code == 200 else b""

    async def recheck_evidence(self, index):
        """Fetches a verdict's evidence from every reader, and checks it offline: as it is, and with one bit changed."""
        copies = [await self.evidence(reader, index) for reader in self.readers]

        def exit_code(evidence):
            path = self.pool.folder / "verdict.evidence"
            path.write_bytes(evidence)
            command = [BINARY, "evidence", "check", path, "--model", self.pool.model, "--pool", self.pool.cluster["pool"]]
            return subprocess.run(command, capture_output=True).returncode

        evidence = copies[0] or b"missing"
        changed = bytearray(evidence)
        changed[random.randrange(len(changed))] ^= 1 << random.randrange(8)
        strangers = [(reader, token) for reader in self.readers for token in (None, self.pool.token) if self.is_private]
        return dict(
            index=index,
            hash=blake3(evidence).hexdigest(),
            bytes=len(evidence),
            is_same_everywhere=set(copies) == {self.first_evidence.get(index)},
            strangers=[(await self.fetch(reader, f"/v1/verdicts/{index}/evidence", token))[0] for reader, token in strangers],
            exit=await asyncio.to_thread(exit_code, evidence),
            exit_changed=await asyncio.to_thread(exit_code, changed),
        )

    # What no user can see, with an operator's token.

    async def keep_watching_quarantine(self):
        while True:
            await asyncio.sleep(1)
            for gateway in self.gateways:
                code, body = await self.fetch(gateway, "/metrics", self.pool.operator, timeout_s=1)
                if code == 200:
                    self.quarantined.append((now(), IN_QUARANTINE.findall(body.decode())))
                    break

    async def keep_watching_cases(self):
        while True:
            await asyncio.sleep(0.5)
            code, body = await self.fetch(self.gateways[-1], "/v1/cases", self.pool.operator)
            if code == 200:
                self.in_exact.append((now(), [case["volunteer"] for case in json.loads(body)["cases"] if case["exact"]]))
