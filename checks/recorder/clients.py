"""Users and readers. Each notes what it sent and got, by one clock, and judges nothing."""

import asyncio
import json
import random

import aiohttp
import numpy as np

from clock import now

JSON_LENGTH = "Inference-Header-Content-Length"
ANSWER_TIMEOUT = aiohttp.ClientTimeout(total=40)
READ_TIMEOUT = aiohttp.ClientTimeout(total=3)
READ_GAP_S = 0.1
NO_REPLY = (aiohttp.ClientError, TimeoutError, OSError)


class Clients:
    def __init__(self, cluster, session):
        self.cluster, self.session = cluster, session
        self.authorization = {"Authorization": "Bearer " + cluster.token}
        self.requests, self.reads, self.lags_s = [], [], []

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
        else:
            note["error"] = described.get("error")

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

    async def keep_reading(self, reader):
        while True:
            await self.read(reader)
            await asyncio.sleep(READ_GAP_S)
