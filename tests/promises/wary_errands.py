"""Users who look up many receipts at once, keep proof of an exchange, and count tokens. It judges nothing."""

import asyncio
import json
import random
from collections.abc import Awaitable, Callable
from typing import Any

from rig import GATEWAYS, run

KEYS = ["proofs", "tokenizings"]
CHECKED_MODEL = "hearthmesh:checked"
Json = dict[str, Any]


class Wary:
    def __init__(self, recorder: Any, rng: random.Random) -> None:
        self.it, self.rig, self.rng, self.record = recorder, recorder.rig, rng, recorder.record
        self.tokens = [self.rig.new_token(f"user{user}", "--check", *recorder.rights) for user in range(recorder.USERS)]
        self.counter = self.rig.new_token("counter")
        # What the latest answers' users sent and got, by the number of the request.
        self.exchanges: dict[int, tuple[Json, bytearray]] = {}

    def loops(self) -> list[tuple[float, Callable[[], Awaitable[None]]]]:
        return [(1, self.look_up_many), (1, self.prove), (1, self.tokenize)]

    async def look_up_many(self) -> None:
        """Each entry is recorded as a look-up, so that every check of labels holds for it."""
        user, gateway = self.rng.randrange(self.it.USERS), self.rng.choice(GATEWAYS)
        own = [it for it in self.it.by_receipt.values() if it["user"] == user][-60:]
        others = [it for it in self.it.by_receipt.values() if it["user"] != user][-1:]
        ids = [it["receipt"] for it in own + others]
        token = self.it.tokens[user][1]
        began, ended, code, body = await self.it.call("POST", gateway, "/v1/receipts", token, json={"ids": ids})
        call = dict(gateway=gateway, began=began, ended=ended)
        for at, request in enumerate(own + others):
            if code == 200:
                entry = body["receipts"][at]
                own_code = 200 if "status" in entry else 404 if "no answer of yours" in entry["error"] else 503
                own_code = own_code if entry["receipt"] == request["receipt"] else 500
            else:
                entry, own_code = body if request["receipt"] in (body or {}).get("tainted", []) else {}, code
            if request["user"] == user:
                self.it.note_look_up(request, call | dict(code=own_code, method="GET", is_bulk=True), entry)
            elif code == 200 or entry:
                self.record["strangers"].append(call | dict(code=200 if "warning" in entry else own_code))

    async def prove(self) -> None:
        """Checks an exchange offline as it was, and with another seed."""
        if not self.exchanges:
            return
        number = self.rng.choice(list(self.exchanges))
        request, (body, response) = self.record["requests"][number], self.exchanges[number]
        self.exchanges.clear()
        path, token = f"/v1/receipts/{request['receipt']}", self.it.tokens[request["user"]][0]
        gateway = self.rng.choice(GATEWAYS)
        _, _, code, receipt = await self.it.call("GET", gateway, path, token)
        if code != 200:
            return
        files = {name: self.rig.folder / f"proof-{name}" for name in ("receipt", "request", "response")}
        files["receipt"].write_text(json.dumps(receipt))
        files["response"].write_bytes(response)
        words = [files["receipt"], "--request", files["request"], "--response", files["response"]]
        outcomes = []
        for asked in body, body | {"seed": body["seed"] + 1}:
            files["request"].write_text(json.dumps(asked))
            outcomes.append(
                await asyncio.to_thread(run, "receipt", "check", *words, "--pool", self.rig.cluster["pool"])
            )
        whole, changed = outcomes
        note = dict(request=number, gateway=gateway, ended=self.it.now(), said=whole.stderr[-200:])
        self.record["proofs"].append(note | dict(whole=whole.returncode, changed=changed.returncode))

    async def tokenize(self) -> None:
        """A plain prompt, and back."""
        entry = self.rng.choice([at for at, it in enumerate(self.it.catalogue) if "prompt" in it["body"]])
        gateway, prompt = self.rng.choice(GATEWAYS), self.it.catalogue[entry]["body"]["prompt"]
        began, ended, code, body = await self.it.call(
            "POST", gateway, "/tokenize", self.counter, json={"prompt": prompt}
        )
        found = {"tokens": body["tokens"]} if code == 200 else {}
        if found:
            _, ended, code, body = await self.it.call("POST", gateway, "/detokenize", self.counter, json=found)
            found |= {"text": body["prompt"]} if code == 200 else {}
        self.record["tokenizings"].append(
            dict(entry=entry, gateway=gateway, began=began, ended=ended, code=code) | found
        )
