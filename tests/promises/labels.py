"""Tries to make a label go back: `python tests/promises/labels.py SEED SECONDS`, as root.

In each round a gateway is cut off from some trusted nodes, its disk may hang or fill, and a check passes or taints an answer. The moment
that is shown, the gateway is killed, and its disk is hurt. It starts among other nodes than before. All the while every
receipt is read at both gateways. It exits with 0 if all held, 1 if a label went back or stayed away, and 2 if it proved nothing.
"""
import contextlib, random, sys, time
from collections import Counter
from pathlib import Path

import requests
from rig import GATEWAYS, Rig, broken, eventually, held, isolate, unproved

WIDTH = 64
POOL = f"pool = {{ stages = 4, width = {WIDTH}, pipelines = 3, spares = 0, gateways = 2, auditors = 2, verifiers = 3, classes = {{ fp32 = 1 }} }}"
MAY_FOLLOW = {"tainted": {"tainted"}, "checked": {"checked", "tainted"}, "unverified": {"unverified", "checked", "tainted"}}


class Hunt:
    def __init__(self, rig, dice):
        self.rig, self.dice, self.said, self.lies, self.counts = rig, dice, {}, [], Counter()
        self.warned = set()
        self.trusted = rig.role("gateway") + rig.role("auditor") + rig.role("verifier")

    def call(self, *words, **how):
        with contextlib.suppress(requests.RequestException):
            return self.rig.call(*words, timeout=15, **how).json()
        return {}

    def ask(self, gateway):
        x = {"name": "x", "datatype": "FP32", "shape": [1, WIDTH], "data": [random.gauss(0, 1) for _ in range(WIDTH)]}
        answer = self.call("POST", "/v2/models/hearthmesh/infer", gateway, json={"inputs": [x]}).get("parameters")
        if answer and not answer.get("served_by"):
            self.note(answer["receipt"], answer["integrity"], "its response")
            return answer

    def note(self, receipt, status, where):
        before = self.said.get(receipt)
        self.counts[status] += 1
        if status not in MAY_FOLLOW.get(before, {status}) or receipt in self.warned and status in ("audited", "checked"):
            self.lies.append(f"{before} became {status} at {where}")
            print("LIE:", self.lies[-1], flush=True)
        self.said[receipt] = status

    def look(self, receipt, gateway):
        view = self.call("GET", f"/v1/receipts/{receipt}", gateway)
        if isinstance(status := view.get("status"), str):
            if view["ended"] or status != "unverified":
                self.note(receipt, status, gateway)
            return status
        self.counts["refused"] += 1
        if view.get("warning") == "tainted":
            self.warned.add(receipt)
            return "tainted"

    def some(self, names, share):
        return [it for it in names if self.dice.random() < share]

    def hurt(self, owner, disk):
        folder = Path(self.rig.nodes[owner]["data_dir"])
        book = folder / "answers/index.redb"
        if disk in ("old", "empty"):
            self.rig.swap_disk(owner, disk)
        elif disk != "same":
            pages = bytearray(book.read_bytes())
            for at in self.dice.sample([at for at, byte in enumerate(pages) if byte], 40):
                pages[at] ^= 1 << self.dice.randrange(8)
            book.write_bytes(pages if disk == "flipped" else pages[:len(pages) // 3])

    def round(self):
        rig, dice = self.rig, self.dice
        owner = dice.choice(GATEWAYS)
        others = [it for it in self.trusted if it != owner]
        answers = [it for it in (self.ask(owner) for _ in range(12)) if it]
        if len(answers) < 3:
            return
        time.sleep(2)
        rig.copy_disk(owner)
        answer, wanted = answers[0], dice.choice(["tainted", "tainted", "checked"])
        # One auditor has to make the check, and so can take a copy.
        auditor = dice.choice(rig.role("auditor"))
        unreached = self.some([it for it in others if it != auditor], dice.choice([0, .5, 1]))
        fault = dice.choice([None, None, "hang", "full"]) if wanted == "tainted" else None
        disk = dice.choice(["same", "old", "empty", "flipped", "cut short"])
        away, is_cut = self.some(others, dice.choice([.3, .7])), dice.random() < .5
        silent = answer["route"].split(",")[1:3] if wanted == "tainted" else []
        rig.cut([(owner, it) for it in unreached], "cut")
        fault and rig.switch(owner, fault, 1)
        rig.kill(*silent)
        eventually(lambda: "check" in self.call("POST", f"/v1/receipts/{answer['receipt']}/check", owner), 10)
        is_shown = eventually(lambda: self.look(answer["receipt"], owner) == wanted, 40)
        if not is_shown:
            print("instead:", self.call("GET", f"/v1/receipts/{answer['receipt']}", owner), flush=True)
        rig.kill(owner, *([] if is_cut else away))
        print(f"{wanted} {'' if is_shown else 'not '}shown without {unreached}, disk {fault}; back with disk {disk}, without {away}", flush=True)
        self.counts[f"rounds with {wanted}"] += bool(is_shown)
        fault and rig.switch(owner, fault, 0)
        self.hurt(owner, disk)
        rig.cut([(owner, it) for it in away if is_cut], "cut")
        rig.start(owner)
        receipts, until = [it["receipt"] for it in answers[:3]], time.monotonic() + 5
        while time.monotonic() < until:
            for gateway in filter(rig.alive, GATEWAYS):
                self.look(receipts[0], gateway), self.look(dice.choice(list(self.said)), gateway)
            time.sleep(.05)
        rig.cut([], "cut")
        rig.start(*silent, *([] if is_cut else away))
        eventually(rig.is_whole, 60) or unproved("the pool did not come back")
        for receipt in receipts + random.sample(list(self.said), 3):
            for gateway in GATEWAYS:
                if not eventually(lambda: self.look(receipt, gateway), 30):
                    self.lies.append(f"{gateway} refuses a receipt though all is well")


def main(seed, seconds):
    isolate()
    with Rig(POOL) as rig:
        rig.wire()
        hunt, until = Hunt(rig, random.Random(seed)), time.monotonic() + seconds
        while time.monotonic() < until:
            hunt.round()
    if hunt.lies:
        broken(dict(Counter(hunt.lies)))
    (held if hunt.counts["rounds with tainted"] else unproved)(dict(hunt.counts))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
