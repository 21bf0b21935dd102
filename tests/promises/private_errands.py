"""Prompts that hold a secret, and what the first stage's volunteers were given of it. It judges nothing."""

import asyncio
import json
import random
import re
from pathlib import Path
from typing import Any

from rig import GATEWAYS

KEYS = ["taps", "trespasses"]
PRIVATE_MODEL = "hearthmesh:private"
# Two tokens in turn, so that the hashes of their rows stand out in a tap.
SECRET = "~^" * 12
TWO_ROWS_IN_TURN = re.compile(rb"((?:[\x80-\xff]{2,4}[\x00-\x7f]){2})\1{5}")
CONTROLS = 24
Json = dict[str, Any]


def is_private(body: Json) -> bool:
    return SECRET in json.dumps(body)


def with_secret(body: Json, rng: random.Random) -> Json:
    """One in six has it. At the start it is part of a declared prefix, and at the end it follows one."""
    place = rng.choice([0, -1, *[None] * 10])
    if place is None:
        return body

    def marked(text: str) -> str:
        return SECRET + text if place == 0 else text + SECRET

    if "prompt" in body:
        return body | {"prompt": marked(body["prompt"])}
    messages = [dict(it) for it in body["messages"]]
    messages[place]["content"] = marked(messages[place]["content"])
    return body | {"messages": messages}


def tap_first_stage(folder: Path) -> None:
    """From their next start, its volunteers write down a hash of each row that they compute."""
    for script in folder.glob("pool/scripts/s1-*.json"):
        script.write_text(json.dumps(json.loads(script.read_text()) | {"tapped": True}))


class Private:
    def __init__(self, recorder: Any, rng: random.Random) -> None:
        self.it, self.rng, self.record = recorder, rng, recorder.record
        self.token = recorder.rig.new_token("outsider")

    async def ask(self, model: str, **more: Any) -> Json:
        gateway, body = self.rng.choice(GATEWAYS), {"model": model, "prompt": SECRET, "max_tokens": 1} | more
        began, ended, code, _ = await self.it.call("POST", gateway, "/v1/completions", self.token, json=body)
        return dict(gateway=gateway, began=began, ended=ended, code=code)

    async def trespass(self) -> None:
        """With a token that was not made for it."""
        self.record["trespasses"].append(await self.ask(PRIVATE_MODEL))

    async def read_taps(self) -> dict[str, bytes]:
        await asyncio.sleep(1)
        return {it.stem: it.read_bytes() for it in self.it.rig.folder.glob("pool/taps/*.tap")}

    async def close(self) -> None:
        """Sends the secret in the open, to learn how a tap shows it. Then looks for that in all that came before."""
        before = await self.read_taps()
        ways = [dict(prompt_cache_key=str(at), hearthmesh={"exact": at % 2 == 0}) for at in range(CONTROLS)]
        await asyncio.gather(*(self.ask("hearthmesh", **way) for way in ways))
        added = {name: tap[len(before.get(name, b"")) :] for name, tap in (await self.read_taps()).items()}
        signs = {3 * found for tap in added.values() for found in TWO_ROWS_IN_TURN.findall(tap)}
        for name, tap in before.items():
            seen, controls = (sum(it.count(sign) for sign in signs) for it in (tap, added[name]))
            self.record["taps"].append(dict(volunteer=name, bytes=len(tap), seen=seen, controls=controls))
