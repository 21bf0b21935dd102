"""Weights that are damaged in memory, a second Ctrl-C, daily backups, and requests that the pool cannot honour. It judges nothing."""
import asyncio, contextlib, hashlib, os, re, shutil, signal
from pathlib import Path

from gguf import GGUFReader

from guests import Guests
from rig import AUDITORS, GATEWAYS, STAGES, VERIFIERS, eventually, run

KEYS = ["flips", "backups", "refusals"]
FLIPPED_S = 12
# The kernels lay a tensor out anew, and keep only so many bytes together.
STRIP_BYTES = 256


def flip_in_memory(pid, values):
    """One bit in every copy of `values` that the process has. Gives their number."""
    flipped = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for span, rights, *_ in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(it, 16) for it in span.split("-"))
            with contextlib.suppress(OSError, OverflowError):
                held, found = os.pread(memory.fileno(), end - start, start) if rights[0] == "r" else b"", -1
                while (found := held.find(values, found + 1)) >= 0:
                    flipped += os.pwrite(memory.fileno(), bytes([values[3] ^ 64]), start + found + 3)
    return flipped


class Mishaps(Guests):
    async def come(self):
        self.daily = self.rig.folder / "backup-daily"
        await asyncio.to_thread(self.rig.operate, "backup", self.rig.folder / "backup-first")
        chores = [(3, self.back_up), (10, self.interrupt_twice)] + [(15, self.flip), (1, self.ask_too_much)] * (not self.it.rows)
        await asyncio.gather(*(self.repeat(*it) for it in chores))

    async def repeat(self, seconds, chore):
        while self.it.now() < self.until - FLIPPED_S:
            await chore()
            await asyncio.sleep(seconds * self.rng.uniform(.5, 1.5))

    async def flip(self):
        """In an honest volunteer or an auditor. It counts as a kill from then on, and is one after FLIPPED_S."""
        stage = self.rng.randint(1, STAGES)
        name = self.rng.choice([f"s{stage}-2", f"s{stage}-3", self.rng.choice(AUDITORS)])
        if name in self.it.hurt | self.it.dead:
            return
        self.it.hurt.add(name), self.it.dead.add(name)
        tensors = GGUFReader(self.rig.folder / f"pool/model/stage-{stage}.int.gguf").tensors
        values, began = next(it for it in tensors if it.name == "blk.0.down.scales").data.tobytes()[:STRIP_BYTES], self.it.now()
        logged = (log := self.rig.folder / f"{name.replace(':', '-')}.log").stat().st_size
        copies = await asyncio.to_thread(flip_in_memory, self.rig.nodes[name]["pid"], values)
        flipped = self.it.now()
        has_stopped = bool(await asyncio.to_thread(eventually, lambda: not self.rig.alive(name), FLIPPED_S))
        await asyncio.to_thread(self.rig.kill, name)
        words, applied = log.read_bytes()[logged:].decode(errors="replace"), self.it.now()
        stops = [f"{log.stem}: {line}" for line in re.findall(r"(.*panicked.*)\n.*memory is faulty", words)]
        self.it.record["flips"].append(dict(node=name, copies=copies, began=flipped, ended=applied, has_stopped=has_stopped, stops=stops, words=words[:300]))
        await asyncio.to_thread(self.rig.start, name)
        self.it.record["faults"].append(dict(do="kill", how="flip", targets=[name], began=began, applied=applied, undoing=applied, undone=self.it.now(), leader=False))
        self.it.hurt.discard(name), self.it.dead.discard(name)

    async def interrupt_twice(self):
        visit, child = await self.join("impatient", f"impatient{self.it.now():.0f}", await self.invite(), "--threads", 1)
        if visit["name"]:
            await asyncio.sleep(self.rng.uniform(3, 8))
            child.send_signal(signal.SIGINT)
            first = self.it.now()
            while child.poll() is None and "Leaving" not in child.log.read_text() and self.it.now() < first + 2:
                await asyncio.sleep(.01)
            await self.end(visit, child, signal.SIGINT, 30)
            if visit["how"] and visit["code"] == 0:
                self.it.record["faults"].append(dict(do="kill", targets=[visit["name"]], began=first, applied=visit["ended"], undoing=visit["ended"] + 30, undone=visit["ended"] + 30, leader=False))

    async def back_up(self, onto=None):
        """Onto the last backup, or now and then onto a file that is none."""
        onto = onto or self.rng.choices(["backup", "other"], [4, 1])[0]
        file = self.daily.with_name("backup-other") if onto == "other" else self.daily
        if onto == "other":
            shutil.copy(self.rig.cluster["pool"], file)
        def digest(): return file.exists() and hashlib.sha256(file.read_bytes()).digest()
        before, began = digest(), self.it.now()
        done = await self.operator("backup", file)
        self.it.record["backups"].append(dict(onto=onto, began=began, ended=self.it.now(), code=done.returncode, is_kept=digest() == before, words=done.stderr[-200:]))

    async def ask_too_much(self):
        chat, large = {"model": "hearthmesh", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1}, 1 << 70
        tool = {"type": "function", "function": {"name": "count", "strict": True, "parameters": {"type": "object", "properties": {"to": {"type": "integer", "default": large}}}}}
        more, word = self.rng.choice([
            ({"messages": [chat["messages"][0] | {"mood": "calm"}]}, "mood"), ({"best_of": 3}, "best_of"), ({"chat_template_kwargs": {"id": large}}, ""), ({"tools": [tool]}, ""),
            ({"response_format": {"type": "json_schema", "json_schema": {"name": "id", "schema": {"enum": [1 << 53]}}}}, "")])
        gateway = self.rng.choice(GATEWAYS)
        began, ended, code, body = await self.it.call("POST", gateway, "/v1/chat/completions", self.it.tokens[0][0], json=chat | more)
        self.it.record["refusals"].append(dict(gateway=gateway, began=began, ended=ended, asked=list(more), code=code, is_named=word in str(body)))

    async def close(self):
        """All verifiers go back to the first backup, pins and all, and the last one is to be replaced."""
        if not self.it.verdicts or not self.rig.folder.joinpath("backup-first").exists():
            return
        await asyncio.to_thread(self.rig.kill, *VERIFIERS)
        for name in VERIFIERS:
            self.rig.swap_disk(name, "bare")
            await asyncio.to_thread(run, "restore", self.rig.folder / "backup-first", "--data-dir", self.rig.nodes[name]["data_dir"], check=True)
        self.rig.start(*VERIFIERS)
        shown = await asyncio.to_thread(eventually, lambda: self.rig.call("GET", "/v1/verdicts", VERIFIERS[0]), 30)
        if shown and shown.json()["verdicts"][:len(self.it.verdicts)] != self.it.verdicts:
            await self.back_up("fuller backup")
