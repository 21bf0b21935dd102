"""Users and readers. Each notes what it sent and got, by one clock, and judges nothing."""

import asyncio
import contextlib
import json
import random

import aiohttp
import numpy as np

from clock import now

JSON_LENGTH = "Inference-Header-Content-Length"
ANSWER_TIMEOUT = aiohttp.ClientTimeout(total=40)
READ_TIMEOUT = aiohttp.ClientTimeout(total=3)
STREAM_TIMEOUT = aiohttp.ClientTimeout(sock_connect=3, sock_read=30)
READ_GAP_S = 0.1
# No honest answer to a normal input has so large a value.
ODD_VALUE = 50
NO_REPLY = (aiohttp.ClientError, TimeoutError, OSError)


class Clients:
    def __init__(self, cluster, session, doubt_one_in):
        self.cluster, self.session, self.doubt_one_in = cluster, session, doubt_one_in
        self.authorization = {"Authorization": "Bearer " + cluster.token}
        self.requests, self.reads, self.lags_s = [], [], []
        self.streams, self.first_looks = {}, {}

    async def send_all(self, traffic, started):
        """Open loop: no request waits for another, and none is sent twice."""
        async with asyncio.TaskGroup() as group:
            for due_s, kind, x in traffic:
                await asyncio.sleep(started + due_s - now())
                self.lags_s.append(now() - started - due_s)
                group.create_task(self.ask(random.choice(self.cluster.named("gateway")), kind, x))

    async def ask(self, gateway, kind, x):
        tensor = {"name": "x", "datatype": "FP32", "shape": x.shape, "parameters": {"binary_data_size": x.nbytes}}
        head = json.dumps({"inputs": [tensor], "parameters": {"binary_data_output": True}}).encode()
        url = self.cluster.url(gateway) + "/v2/models/hearthmesh/infer"
        headers = self.authorization | {JSON_LENGTH: str(len(head))}
        note = dict(gateway=gateway, kind=kind, x=x, sent=now(), status=None)
        self.requests.append(note)
        try:
            async with self.session.post(url, data=head + x.tobytes(), headers=headers, timeout=ANSWER_TIMEOUT) as response:
                body = await response.read()
        except NO_REPLY as error:
            note.update(done=now(), error=repr(error))
            return
        note.update(done=now(), status=response.status)
        cut = int(response.headers.get(JSON_LENGTH, len(body)))
        described = json.loads(body[:cut])
        if response.status == 200:
            about = described["parameters"]
            note.update(integrity=about["integrity"], route=about["route"].split(","), receipt=about["receipt"])
            note["y"] = np.frombuffer(body[cut:], "<f4")
            if self.doubt_one_in and (np.abs(note["y"]).max() > ODD_VALUE or random.randrange(self.doubt_one_in) == 0):
                await self.ask_for_full_check(note)
        else:
            note["error"] = described.get("error")

    async def ask_for_full_check(self, answer):
        url = f"{self.cluster.url(answer['gateway'])}/v1/receipts/{answer['receipt']}/check"
        with contextlib.suppress(*NO_REPLY):
            async with self.session.post(url, headers=self.authorization, timeout=READ_TIMEOUT) as response:
                answer["full_check"] = response.status

    async def fetch(self, node, path):
        """The body of a 200, or None. After a 429 it waits a second and asks again, as docs/using.md says."""
        try:
            async with self.session.get(self.cluster.url(node) + path, headers=self.authorization, timeout=READ_TIMEOUT) as response:
                if response.status != 429:
                    return await response.read() if response.status == 200 else None
        except NO_REPLY:
            return None
        await asyncio.sleep(1)
        return await self.fetch(node, path)

    async def read(self, reader):
        sent = now()
        body = await self.fetch(reader, "/v1/verdicts?after=0")
        self.reads.append(dict(reader=reader, sent=sent, done=now(), verdicts=body and json.loads(body)["verdicts"]))
        for verdict in self.reads[-1]["verdicts"] or []:
            if verdict["kind"] == "flagged" and verdict["volunteer"] not in self.first_looks:
                self.first_looks[verdict["volunteer"]] = asyncio.create_task(self.look_back(verdict["volunteer"]))

    async def look_back(self, flagged):
        """What each gateway says of the latest answer through a volunteer, as soon as its verdict has been seen."""
        latest = next((note for note in reversed(self.requests) if flagged in note.get("route", [])), None)
        gateways = self.cluster.named("gateway") if latest else []
        bodies = await asyncio.gather(*(self.fetch(gateway, "/v1/receipts/" + latest["receipt"]) for gateway in gateways))
        return [json.loads(body) for body in bodies if body]

    async def follow(self, gateway):
        """Takes verdicts as server-sent events, and resumes after a break as a browser would."""
        got = self.streams[gateway] = []
        url = self.cluster.url(gateway) + "/v1/verdicts/stream"
        while True:
            resume = {"Last-Event-ID": str(got[-1]["index"])} if got else {}
            with contextlib.suppress(*NO_REPLY):
                async with self.session.get(url, headers=resume, timeout=STREAM_TIMEOUT) as response:
                    async for line in response.content:
                        if line.startswith(b"data:") and line.endswith(b"\n"):
                            got.append(json.loads(line.removeprefix(b"data:")))
            await asyncio.sleep(READ_GAP_S)

    async def keep_reading(self, reader):
        while True:
            await self.read(reader)
            await asyncio.sleep(READ_GAP_S)
