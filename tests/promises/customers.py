"""Users who follow their taints, keep signed receipts, speak other APIs, or have tokens with limits. It judges nothing."""

import asyncio
import contextlib
import json
import random
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import aiohttp
from rig import GATEWAYS, run
from workload import path_of

KEYS = ["taint_streams", "signatures", "expiries", "spendings", "dialects"]
FOLLOWERS, FOLLOW_S = 4, 40
LIFE_S, BUDGET_REQUESTS = 9, 12
QUESTIONS = ["Where is the river?", "Tell me of the harbour.", "Why is it winter?"]


class Customers:
    def __init__(self, recorder: Any, rng: random.Random) -> None:
        self.it, self.rig, self.rng, self.record = recorder, recorder.rig, rng, recorder.record
        self.short = recorder.errands.short
        self.linguist = self.rig.new_token("linguist")
        self.mortals: list[tuple[str, float, float]] = []
        self.spenders: list[str] = []
        self.cost = 1

    def loops(self) -> list[tuple[float, Callable[[], Awaitable[None]]]]:
        loops: list[tuple[float, Callable[[], Awaitable[None]]]] = [
            (1, self.keep_receipt),
            (15, self.issue),
            (0.3, self.try_mortal),
            (0.5, self.spend),
        ]
        loops += [(2, partial(self.follow_taints, user)) for user in range(FOLLOWERS)]
        return loops if self.it.rows else [*loops, (1, self.speak)]

    async def follow_taints(self, user: int) -> None:
        gateway = self.rng.choice(GATEWAYS)
        note = dict(user=user, gateway=gateway, began=self.it.now(), code=None, events=[])
        url = self.rig.nodes[gateway]["url"] + "/v1/tainted"
        headers = {"Authorization": f"Bearer {self.it.tokens[user][1]}", "Accept": "text/event-stream"}
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(FOLLOW_S), self.it.http.get(url, headers=headers) as reply:
                note["code"] = reply.status
                async for line in reply.content:
                    if line.startswith(b"data:"):
                        told = json.loads(line[5:])
                        event = {key: told.get(key) for key in ("receipt", "status", "current")}
                        note["events"].append(event | {"at": self.it.now()})
                    if self.it.is_over:
                        break
        self.record["taint_streams"].append(note | {"ended": self.it.now()})

    async def keep_receipt(self) -> None:
        """Checks a look-up offline as it came, and with another status."""
        if not self.it.by_receipt:
            return
        request, gateway = self.rng.choice(list(self.it.by_receipt.values())), self.rng.choice(GATEWAYS)
        path, token = f"/v1/receipts/{request['receipt']}", self.it.tokens[request["user"]][0]
        began, _, code, body = await self.it.call("GET", gateway, path, token)
        if code != 200:
            return
        codes, file = [], self.rig.folder / "receipt.json"
        for status in body["status"], "tainted" if body["status"] == "checked" else "checked":
            file.write_text(json.dumps(body | {"status": status}))
            done = await asyncio.to_thread(run, "receipt", "check", file, "--pool", self.rig.cluster["pool"])
            codes.append(done.returncode)
        note = dict(gateway=gateway, began=began, ended=self.it.now(), whole=codes[0], changed=codes[1])
        self.record["signatures"].append(note)

    async def issue(self) -> None:
        """One more token that expires, and one more with a budget."""
        number, began = len(self.mortals), self.it.now()
        token = await asyncio.to_thread(self.rig.new_token, f"mortal{number}", "--days", (LIFE_S - 0.5) / 86400)
        self.mortals.append((token, began + LIFE_S, self.it.now() + LIFE_S))
        if not self.it.rows and self.cost == 1:
            _, _, code, body = await self.it.call(
                "POST", GATEWAYS[0], "/v1/completions", self.linguist, json=self.short
            )
            if code != 200:
                return
            self.cost = body["usage"]["total_tokens"]
        budget = self.cost * BUDGET_REQUESTS
        self.spenders.append(await asyncio.to_thread(self.rig.new_token, f"spender{number}", "--budget", budget))

    async def try_mortal(self) -> None:
        if self.mortals:
            (token, earliest, latest), gateway = self.rng.choice(self.mortals[-2:]), self.rng.choice(GATEWAYS)
            began, ended, code, _ = await self.it.call("GET", gateway, self.it.needs_token, token)
            note = dict(gateway=gateway, began=began, ended=ended, code=code, earliest=earliest, latest=latest)
            self.record["expiries"].append(note)

    async def spend(self) -> None:
        """One request at a time, mostly with the newest token."""
        if self.spenders:
            newest = len(self.spenders) - 1
            number = newest if self.rng.random() < 0.75 else self.rng.randint(0, newest)
            gateway, token = self.rng.choice(GATEWAYS), self.spenders[number]
            began, ended, code, body = await self.it.call("POST", gateway, path_of(self.short), token, json=self.short)
            is_spent = code == 429 and ("insufficient_quota" in str(body) or "budget" in str(body))
            note = dict(token=number, gateway=gateway, began=began, ended=ended, code=code, is_spent=is_spent)
            self.record["spendings"].append(note)

    async def speak(self) -> None:
        """One of a few questions, greedy and `exact`, through any of the three APIs."""
        question, gateway = self.rng.choice(QUESTIONS), self.rng.choice(GATEWAYS)
        messages = [{"role": "user", "content": question}]
        path, asked = self.rng.choice(
            [
                ("/v1/chat/completions", {"messages": messages, "max_tokens": 16}),
                ("/v1/responses", {"input": messages, "max_output_tokens": 16}),
                ("/v1/messages", {"messages": messages, "max_tokens": 16}),
            ]
        )
        asked |= {"model": "hearthmesh", "temperature": 0, "hearthmesh": {"exact": True}}
        began, ended, code, body = await self.it.call("POST", gateway, path, self.linguist, json=asked)
        note = dict(question=question, path=path, gateway=gateway, began=began, ended=ended, code=code)
        if code == 200:
            parts = body.get("content") or [part for item in body.get("output", []) for part in item.get("content", [])]
            text = (
                body["choices"][0]["message"]["content"] if "choices" in body else "".join(it["text"] for it in parts)
            )
            note |= dict(text=text or "", about=body.get("hearthmesh"))
        self.record["dialects"].append(note)
