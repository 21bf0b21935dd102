"""Stock volunteers of the stand-in whose backends cheat, stall or spy, and a user who would frame. It judges nothing."""

import asyncio
import signal
from collections.abc import Callable
from typing import Any

import numpy as np
from guests import Backend, Guests
from rig import GATEWAYS, STAGES
from workload import path_of

# isort: split
from attacks import in_the_backend
from common import WIDTH
from models import stand_in
from spy import Spy

CHEATS: list[dict[str, Any]] = [
    dict(attack="repeats_only"),
    dict(attack="swap_rows"),
    dict(attack="last_minute"),
    dict(attack="overflow", size=3e38),
    dict(attack="deep_value"),
    dict(attack="overflow", size=7e4),
    dict(attack="tarpit"),
    dict(attack="in_the_dark"),
    dict(attack="plain"),
    dict(attack="once"),
]
STALLS: list[dict[str, Any]] = [
    dict(attack="hanging"),
    dict(attack="hoarding", share=0.2, every_s=20),
    dict(attack="flaky", share=0.02),
]
SPIES = 6


class Backends(Guests):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.stages = stand_in.load(self.rig.cluster["model"], "f4")

    async def serve(self, stage: int, step: Callable[..., Any]) -> str | None:
        """Runs a volunteer on that backend until the faults end, and gives its name."""
        invitation = (await self.operator("invite", "--stage", stage)).stdout.strip()
        with Backend(step) as backend:
            options = ["--backend", backend.url, "--skip-self-test", "--class", "fp32", "--threads", 1]
            visit, child = await self.join("backend", f"backend{backend.server_port}", invitation, *options)
            if visit["name"]:
                await asyncio.sleep(self.until - self.it.now())
                await self.end(visit, child, signal.SIGINT)
        return visit["name"]

    async def misbehave(self, stage: int, table: dict[str, Any]) -> None:
        attack = getattr(in_the_backend, table["attack"])(table | {"gateway": self.rig.url})
        hops: list[dict[str, Any]] = []

        def step(x: Any, **_: Any) -> Any:
            began, y = self.it.now(), stand_in.forward(self.stages[stage - 1], x)
            if not len(x):
                return y
            is_altered = (altered := attack(x, y)) is not None
            hops.append(dict(began=began, ended=self.it.now(), altered=is_altered, beyond=is_altered))
            return altered if is_altered else y

        if (name := await self.serve(stage, step)) and table in CHEATS:
            self.it.record["cheaters"].append(table | dict(volunteer=name, from_s=0))
            self.it.record["diaries"][name] = hops

    async def frame(self) -> None:
        """Sends rows that might take honest volunteers beyond their bounds, within the documented 60,000."""
        rng, (gate, up, _) = np.random.default_rng(self.rng.getrandbits(32)), self.stages[0]
        while self.it.now() < self.until:
            inner, size = rng.integers(gate.shape[1], size=2), 10 ** rng.uniform(-44, 4.7)
            normal = rng.standard_normal((2, WIDTH))
            shapes = [
                normal * 0,
                normal * 0 + size,
                np.eye(WIDTH)[inner % WIDTH] * size,
                np.sign(normal) * 60_000,
                normal * size,
                normal * 10 ** rng.uniform(-30, 4, normal.shape),
                11 * (gate[:, inner] + up[:, inner]).T + 1e-3 * normal,
                np.sign(gate[:, inner].T) * size,
            ]
            x = np.clip(self.rng.choice(shapes), -60_000, 60_000).astype("f4")
            body = {"inputs": [{"name": "x", "datatype": "FP32", "shape": x.shape, "data": x.ravel().tolist()}]}
            await self.it.call("POST", self.rng.choice(GATEWAYS), path_of(body), self.it.flooder, raw=True, json=body)
            await asyncio.sleep(0.05)

    async def attack(self) -> None:
        tables = enumerate(CHEATS + STALLS)
        await asyncio.gather(self.frame(), *(self.misbehave(1 + at % STAGES, table) for at, table in tables))

    async def spy(self) -> None:
        """Honest volunteers of the first stage pool what they see. A canary is an input that no client has."""
        seen = []

        def step_of(number: int) -> Callable[..., Any]:
            def step(x: Any, **_: Any) -> Any:
                if len(x):
                    seen.append((self.it.now(), number, x.copy()))
                return stand_in.forward(self.stages[0], x)

            return step

        await asyncio.gather(*(self.serve(1, step_of(number)) for number in range(SPIES)))
        # A long request reaches a backend in pieces, so any of its rows may come first.
        inputs = [np.reshape(body["inputs"][0]["data"], (-1, WIDTH)) for body in self.it.rows.bodies]
        sent = {stand_in.fingerprint(row) for x in inputs for row in x}

        def describe() -> list[dict[str, Any]]:
            spy = Spy()
            return [
                dict(at=at, is_canary=stand_in.fingerprint(x[0]) not in sent, features=spy.features(at, number, x))
                for at, number, x in sorted(seen, key=lambda sight: sight[0])
            ]

        self.it.record["sights"] = await asyncio.to_thread(describe)
