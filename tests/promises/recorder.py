"""The clients, the faults, and what the clients saw. It judges nothing."""
import asyncio, itertools, contextlib, json, math, os, random, shutil, sys, time
from collections import Counter
from pathlib import Path

import aiohttp
from blake3 import blake3

from agent_errands import KEYS as AGENT_KEYS, Agents
from backends import Backends
from customers import KEYS as CUSTOMER_KEYS, Customers
from diaries import read_diary
from errands import KEYS, Errands
from guests import Guests
from mishaps import KEYS as MISHAP_KEYS, Mishaps
from oddities import Oddities
from private_errands import KEYS as PRIVATE_KEYS, PRIVATE_MODEL, Private, is_private, tap_first_stage
from rig import AUDITORS, GATEWAYS, STAGES, SWAPS, VERIFIERS, Rig, eventually, run, unproved, use_cells
from rows import Rows
from wary_errands import CHECKED_MODEL, KEYS as WARY_KEYS, Wary
from workload import CASTS, SHARED_PREFIX, ask_quiet_pool, blank, coercing, chat_prompts, draw_faults, floods, model_key, path_of, scenario, score_coarse, take

LOST = (aiohttp.ClientError, OSError)
# A process that only sleeps. When it is late, the machine has stalled, and not just the clients.
SLEEPER = """import time
now = time.monotonic()
while not time.sleep(.1):
    before, now = now, time.monotonic()
    if now - before > .25:
        print(before, now, flush=True)"""


class Recorder:
    CALM_S, PATIENCE_S, USERS, RUSH = 35, 120, 12, 15

    def __init__(self, rig, zero, rng, catalogue, rate, rows, more):
        self.rig, self.zero, self.rng, self.catalogue, self.rate = rig, zero, rng, catalogue, rate
        self.unix_zero = time.time() - time.monotonic() + zero
        self.rows, self.flooder, self.floods, self.free_bytes = rows, rig.new_token("flooder"), floods(), 1 << 62
        self.rights = ["--private"] * ("private" in more)
        self.tokens = [[rig.new_token(f"user{user}", *self.rights) for _ in range(2)] for user in range(self.USERS)]
        self.operator = rig.new_token("watcher", "--operator")
        self.record = {key: [] for key in "requests lookups lists reads chains evidence faults crashes revocations probes strangers doors states lag stuck streams restores visits cheaters".split() + KEYS + MISHAP_KEYS + CUSTOMER_KEYS + AGENT_KEYS + WARY_KEYS + PRIVATE_KEYS} | {"diaries": {}}
        self.more, self.errands = more, Errands(self, random.Random(rng.random())) if "errands" in more else None
        self.wary = Wary(self, random.Random(rng.random())) if "wary" in more else None
        self.private = Private(self, random.Random(rng.random())) if "private" in more else None
        # The stand-in has no /v1/models, and says so to any token.
        self.needs_token = "/v1/tainted" if rows else "/v1/models"
        # Every other key of a gateway is replaced as a routine. No dice are thrown, so a seed keeps its faults.
        self.routines = itertools.cycle([True, False])
        self.tasks, self.suspects, self.by_receipt, self.busy = set(), [], {}, Counter()
        self.hurt, self.dead, self.cuts, self.cutting, self.stateless = set(), set(), {"cut": [], "slow": []}, asyncio.Lock(), None
        self.verdicts, self.is_over, self.operating, self.ailments = [], False, asyncio.Lock(), 0

    def now(self):
        return round(time.monotonic() - self.zero, 4)

    def spawn(self, work):
        self.tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(lambda it: it.exception() or self.tasks.discard(it))
        return task

    async def call(self, method, node, path, token=None, raw=False, **how):
        """[began, ended, status, body]. The status is 0 for a lost connection, and -1 for silence."""
        began, headers = self.now(), {"Authorization": f"Bearer {token}"} if token else {}
        try:
            async with asyncio.timeout(60), self.http.request(method, self.rig.nodes[node]["url"] + path, headers=headers, **how) as reply:
                status, body = reply.status, await (reply.read() if raw else reply.json(content_type=None))
        except TimeoutError:
            status, body = -1, None
        except LOST:
            status, body = 0, None
        return began, self.now(), status, body

    async def every(self, seconds, work):
        while not self.is_over:
            await work()
            await asyncio.sleep(seconds * self.rng.uniform(.5, 1.5))

    # Users

    async def converse(self, entry, user, wishes):
        while entry is not None:
            request = await self.ask(entry, user, **wishes)
            entry = self.catalogue[entry]["next"] if request["end"] == "answer" and not self.is_over else None
            wishes = wishes | {"gateway": self.rng.choice(GATEWAYS)} if "roaming" in self.more else wishes

    async def ask(self, entry, user, gateway, stream, exact, check, cancel_after, cancel_s, plain, unsaid):
        """With `unsaid`, a check does not say whether it is to be `exact`."""
        unsaid = unsaid and check and not exact and not self.rows
        body = self.catalogue[entry]["body"] | {"stream": stream, "hearthmesh": {"exact": exact, "check": check} | coercing(self.catalogue[entry]["body"])}
        if plain and exact:
            body.pop("logprobs", None), body.pop("top_logprobs", None)
        if unsaid:
            del body["hearthmesh"]["exact"]
        by = self.wary.rng.choice(["name", "token", None]) if self.wary and check and (exact or unsaid) else None
        if by:
            body |= {"hearthmesh": coercing(body)} | ({"model": CHECKED_MODEL} if by == "name" else {})
        if private := bool(self.private) and is_private(body):
            body["model"] = body["model"].replace("hearthmesh", PRIVATE_MODEL)
        if stream:
            body["stream_options"] = {"include_usage": True}
        if self.rows:
            body, stream, check = self.rows.bodies[entry] | {"parameters": {"exact": exact}}, False, False
        seen = blank() | dict(id=len(self.record["requests"]), entry=entry, user=user, gateway=gateway, stream=stream, exact=exact, check=check, unsaid=unsaid, by=by, private=private,
                              began=self.now(), first=None, pauses=[], status=None, error=None, end="hang", receipt=None)
        self.record["requests"].append(seen)
        token, got = self.wary.tokens[user] if by == "token" else self.tokens[user][0], bytearray()
        url, headers = self.rig.nodes[gateway]["url"] + path_of(body), {"Authorization": f"Bearer {token}"}
        try:
            async with asyncio.timeout(cancel_s or self.PATIENCE_S), self.http.post(url, json=body, headers=headers) as reply:
                seen["status"], seen["receipt"], seen["first"] = reply.status, reply.headers.get("Hearthmesh-Receipt"), self.now()
                if reply.status != 200:
                    seen["end"], seen["error"], seen["retry_after"] = "refused", await reply.text(), reply.headers.get("Retry-After")
                elif self.rows:
                    self.rows.take(seen, await reply.json(), self.rig)
                    seen["end"] = "answer"
                elif not stream:
                    got += await reply.read()
                    take(seen, json.loads(got))
                    seen["end"] = "answer"
                else:
                    await self.follow(reply, seen, cancel_after, got)
        except TimeoutError:
            seen["end"] = "cancelled" if cancel_s else "hang"
        except LOST as error:
            seen["end"], seen["error"] = "lost", repr(error)[:100]
        seen["ended"] = self.now()
        if self.wary and seen["end"] == "answer":
            self.wary.exchanges[seen["id"]] = body, got
        if seen["receipt"]:
            self.by_receipt[seen["receipt"]] = seen
            self.spawn(self.look_after(seen))
        return seen

    async def follow(self, reply, seen, cancel_after, got):
        last, ends = self.now(), []
        seen["first"] = seen["first"] if seen["receipt"] else None
        heard, seen["silence"] = last, [seen["began"], last]
        async for line in reply.content:
            got += line
            seen["silence"], heard = max(seen["silence"], [heard, self.now()], key=lambda it: it[1] - it[0]), self.now()
            if not line.startswith(b"data:"):
                continue
            if self.now() - last > 1:
                seen["pauses"].append([last, self.now(), sum(len(it["tokens"]) for it in seen["choices"].values())])
            last, data = self.now(), line[5:].strip()
            part = {} if data == b"[DONE]" else json.loads(data)
            if not seen["receipt"]:
                # Its head came early, so only now does it begin or is it refused.
                seen["first"], seen["receipt"], seen["pauses"] = self.now(), part.get("id"), []
                if error := part.get("error"):
                    seen |= dict(status=error["status"], end="refused", error=json.dumps(part), retry_after=str(error.get("retry_after")))
                    return
            if not part or "error" in part:
                ends.append("broke" if part else "answer")
                seen["error"] = json.dumps(part) if part else seen["error"]
                continue
            ends += ["more"] if ends else []
            take(seen, part)
            if any(it.get("token_ids") for it in part["choices"]):
                if "last_token" not in seen and self.catalogue[seen["entry"]]["body"]["max_tokens"] > 100:
                    self.spawn(self.look_up(seen, seen["gateway"]))
                seen["last_token"] = self.now()
            if cancel_after and not seen["about"] and sum(len(it["tokens"]) for it in seen["choices"].values()) >= cancel_after:
                seen["end"] = "cancelled"
                return reply.close()
        seen["end"] = ends[0] if len(ends) == 1 else "garbled"

    async def traffic(self, rng, until, times=1):
        openers = [index for index, it in enumerate(self.catalogue) if it["turn"] == 0]
        openers.sort(key=lambda index: self.catalogue[index]["body"]["seed"])
        due = self.now()
        while (due := due + rng.expovariate(self.rate * times)) < until:
            await asyncio.sleep(due - self.now())
            stream = rng.random() < .65
            wishes = dict(gateway=rng.choice(GATEWAYS), stream=stream, exact=rng.random() < .6, check=rng.random() < .15, plain=rng.random() < .15,
                          cancel_after=rng.randint(1, 12) if rng.random() < .1 and stream else None,
                          cancel_s=rng.uniform(.005, .3) if rng.random() < .03 else None, unsaid=rng.random() < .4)
            self.spawn(self.converse(rng.choice(openers), rng.randrange(self.USERS), wishes))

    # Receipts

    async def look_up(self, request, gateway, method="GET"):
        if self.busy[gateway] > 150:
            return
        self.busy[gateway] += 1
        path = f"/v1/receipts/{request['receipt']}" + ("/check" if method == "POST" else "")
        began, ended, code, body = await self.call(method, gateway, path, self.tokens[request["user"]][1])
        self.busy[gateway] -= 1
        self.note_look_up(request, dict(gateway=gateway, began=began, ended=ended, code=code, method=method), body)

    def note_look_up(self, request, call, body):
        code = call["code"]
        said = {key: body[key] for key in ("status", "current", "route", "route_complete", "check", "flagged") if key in body} if code in (200, 202) else {}
        if code == 503 and isinstance(body, dict):
            said = dict(warning=body.get("warning"), is_blunt=str(body.get("error")).startswith(("Do not trust this answer", "Do not trust the answers")))
        self.record["lookups"].append(dict(request=request["id"], **call, **said))
        if "tainted" in (said.get("status"), said.get("warning")):
            self.suspect(request)

    def suspect(self, request):
        if not request.get("suspect"):
            request["suspect"] = True
            self.suspects.append(request)

    async def look_after(self, request):
        right = self.catalogue[request["entry"]]["right"]
        if request["exact"] and any(it["tokens"] != right[index]["tokens"][:len(it["tokens"])] for index, it in request["choices"].items()):
            self.suspect(request)
        for turn, wait in enumerate([0, 1, 3, 9, 25]):
            await asyncio.sleep(wait)
            if self.is_over:
                return
            for gateway in GATEWAYS if turn < 2 else [self.rng.choice(GATEWAYS)]:
                self.spawn(self.look_up(request, gateway))
            if turn == 1 and self.rng.random() < (.3 if request.get("suspect") else .04):
                self.spawn(self.look_up(request, self.rng.choice(GATEWAYS), "POST"))
            if turn == 1 and self.rng.random() < .03:
                stranger = self.tokens[(request["user"] + 1) % self.USERS][0]
                gateway = self.rng.choice(GATEWAYS)
                began, ended, code, _ = await self.call("GET", gateway, f"/v1/receipts/{request['receipt']}", stranger)
                self.record["strangers"].append(dict(gateway=gateway, began=began, ended=ended, code=code))

    async def watch_suspects(self):
        recent = self.suspects[-30:]
        for request in self.rng.sample(self.suspects, min(4, len(self.suspects))) + self.rng.sample(recent, min(3, len(recent))):
            self.spawn(self.look_up(request, self.rng.choice(GATEWAYS)))

    async def list_tainted(self, user, gateway):
        began, found, complete, since_ms, from_ms = self.now(), [], True, 0, 0
        for _ in range(20):
            _, ended, code, body = await self.call("GET", gateway, f"/v1/tainted?from_ms={from_ms}", self.tokens[user][0])
            if code != 200:
                return
            found, complete, from_ms = found + body["answers"], complete and body["complete"], body["next_from_ms"]
            since_ms = max(since_ms, 0 if body["complete"] else body.get("complete_from_ms") or 1 << 62)
            if from_ms is None:
                known = [it["receipt"] for it in found]
                return self.record["lists"].append(dict(user=user, gateway=gateway, began=began, ended=ended, complete=complete, complete_from_ms=since_ms, requests=known))
            await asyncio.sleep(1.1)

    # The ledger

    async def read_verdicts(self, node):
        began, ended, code, body = await self.call("GET", node, "/v1/verdicts?after=0")
        chains, chain = self.record["chains"], body["verdicts"] if code == 200 else None
        if code == 200 and chain not in chains:
            chains.append(chain)
        self.record["reads"].append(dict(node=node, began=began, ended=ended, code=code, chain=chains.index(chain) if code == 200 else None))
        for verdict in (chain or [])[len(self.verdicts):]:
            self.verdicts.append(verdict)
            served = [it for it in self.by_receipt.values() if verdict["volunteer"] in ((it["about"] or {}).get("route") or "").split(",")]
            for request in served[-15:]:
                for gateway in GATEWAYS:
                    self.spawn(self.look_up(request, gateway))

    async def follow_verdicts(self):
        """From some index on, for two seconds."""
        node, after, events = self.rng.choice(VERIFIERS + GATEWAYS), self.rng.randint(0, len(self.verdicts)), []
        how = self.rng.choice([dict(params={"after": after}), dict(params={"after": 0}, headers={"Last-Event-ID": str(after)})])
        note = dict(node=node, after=after, began=self.now(), code=None, events=events)
        with contextlib.suppress(*LOST):
            async with asyncio.timeout(2), self.http.get(self.rig.nodes[node]["url"] + "/v1/verdicts/stream", **how) as reply:
                note["code"] = reply.status
                async for line in reply.content:
                    events += [json.loads(line[5:])] if line.startswith(b"data:") else []
        self.record["streams"].append(note | dict(ended=self.now()))

    async def read_evidence(self, node, index):
        began, ended, code, body = await self.call("GET", node, f"/v1/verdicts/{index}/evidence", self.operator, raw=True)
        digest = blake3(body).hexdigest() if code == 200 else None
        self.record["evidence"].append(dict(node=node, index=index, began=began, ended=ended, code=code, digest=digest))
        return body if code == 200 else None

    async def sample_evidence(self):
        if self.verdicts:
            self.spawn(self.read_evidence(self.rng.choice(VERIFIERS + GATEWAYS), self.rng.randint(1, len(self.verdicts))))

    async def revoke(self):
        """Revocations are writes that the ledger confirms, and that a client can read back."""
        token = await asyncio.to_thread(self.rig.new_token, user := f"leaver{self.now() * 1000:.0f}")
        done = await asyncio.to_thread(run, "revoke", "token", user, "--pool", self.rig.cluster["pool"])
        if not done.returncode:
            self.record["revocations"].append(dict(token=token, saved=self.now(), is_confirmed="has not confirmed" not in done.stderr))

    async def try_revoked(self, gateway):
        if saved := self.record["revocations"]:
            which = self.rng.choice([len(saved) - 1, self.rng.randrange(len(saved))])
            began, ended, code, _ = await self.call("GET", gateway, self.needs_token, saved[which]["token"])
            self.record["probes"].append(dict(revocation=which, gateway=gateway, began=began, ended=ended, code=code))

    async def try_door(self):
        """A call that has to be refused."""
        user, node, short = self.tokens[0][0], self.rng.choice(GATEWAYS), {"model": "hearthmesh", "prompt": "the", "max_tokens": 1}
        path = path_of(self.rows.bodies[0] if self.rows else short)
        forged = user[:-9] + ("1" if user[-9] == "0" else "0") + user[-8:]
        doors = [("POST", path, token, short, [401]) for token in (None, forged)]
        doors += [("GET", it, token, None, [401, 403]) for it in ("/metrics", "/v1/cases") for token in (None, user)]
        if not self.rows:
            doors += [("POST", path, user, short | it, [400]) for it in ({"n": 0}, {"temperature": -1}, {"best_of": 3}, {"prompt": [1 << 30]})]
            doors += [("POST", path, user, short | {"user": json.loads("[" * 65 + "]" * 65)}, [400, 413])]
        doors += [("GET", "/v1/verdicts/1/evidence", token, None, [401, 403]) for token in (None, user) if self.verdicts]
        method, path, token, body, due = self.rng.choice(doors)
        began, ended, code, _ = await self.call(method, node, path, token, raw=True, json=body)
        self.record["doors"].append(dict(gateway=node, path=path, body=body, has_token=token == user, due=due, began=began, ended=ended, code=code))

    async def note_state(self, node):
        """A node's own word. It helps to explain a record, and the checker does not use it."""
        _, ended, _, body = await self.call("GET", node, "/v1/status" if node in GATEWAYS else "/v1/replica")
        state = {key: body[key] for key in ("auditing", "majority", "auditors", "reachable", "phase") if key in (body or {})}
        if self.states.get(node) != state:
            self.record["states"].append([ended, node, state])
        self.states[node] = state

    async def note_lag(self):
        """It rests nowhere else, so that no stall of the clients goes unseen."""
        before = self.now()
        await asyncio.sleep(.1)
        if self.now() - before > .25:
            self.record["lag"].append([before, self.now()])

    async def note_health(self):
        self.free_bytes = min(self.free_bytes, shutil.disk_usage(self.rig.folder).free)
        for name in set(self.rig.nodes) - self.dead:
            if not self.rig.alive(name):
                self.dead.add(name)
                self.record["crashes"].append([self.now(), name])

    # Faults

    async def injure(self, do, targets, at_s, for_s, apart=None, after=0, how=None, off_s=1):
        await asyncio.sleep(at_s - self.now())
        leaders = [name for name in VERIFIERS if self.states.get(name, {}).get("phase") == "leading" and name not in self.hurt]
        targets = [(leaders or VERIFIERS)[0] if name == "leader" else name for name in targets]
        targets = list(dict.fromkeys(it for name in targets for it in self.rig.machine_of(name)))
        note = dict(do=do, began=self.now(), leader=bool(set(leaders) & set(targets)))
        if do in ("rotate", "restore"):
            async with self.operating:
                return await (self.rotate(targets, for_s, how or "kill") if do == "rotate" else self.restore(targets, for_s))
        if do in ("hang", "full", "clock", "flood", "crowd"):
            note |= dict(targets=targets, how=off_s if do == "clock" else how, applied=self.now())
            await (self.flood(*targets, how, for_s) if do == "flood" else self.crowd(targets, how, for_s) if do == "crowd" else self.switch(targets[0], do, off_s, for_s))
            return self.record["faults"].append(note | dict(undoing=self.now(), undone=self.now()))
        if do in ("cut", "slow"):
            pairs = [(a, b) for a in targets for b in apart or self.rig.nodes if b not in self.rig.machine_of(a)]
            await self.set_cuts(do, lambda: self.cuts[do].append(pairs))
            note |= dict(targets=targets, how=how, apart=apart, applied=self.now())
            await asyncio.sleep(for_s)
            note["undoing"] = self.now()
            await self.set_cuts(do, lambda: self.cuts[do].remove(pairs))
            return self.record["faults"].append(note | dict(undone=self.now()))
        targets = [name for name in targets if name not in self.hurt]
        loses_ledger = do in (*SWAPS, "damaged") and targets and targets[0] in VERIFIERS
        if loses_ledger and self.stateless:
            # The promise covers one replica with lost state at a time.
            do, loses_ledger = "kill", False
        self.stateless = targets[0] if loses_ledger else self.stateless
        self.hurt.update(targets)
        if do == "copy":
            for name in targets:
                await asyncio.to_thread(self.rig.copy_disk, name)
        elif do == "pause":
            list(map(self.rig.pause, targets))
        elif do == "stall":
            stalls = [self.rig.spawn([sys.executable, Path(__file__).with_name("stall.py"), str(self.rig.nodes[name]["pid"]), str(for_s + .3)], "stall") for name in targets]
            await asyncio.sleep(.3)
        else:
            self.dead.update(targets)
            if how == "drain":
                note |= dict(has_drained=await asyncio.to_thread(self.rig.drain, *targets))
            await asyncio.to_thread(self.rig.kill, *targets)
        note |= dict(do=do, how=how, targets=targets, applied=self.now())
        await asyncio.sleep(for_s)
        for name in targets if do in SWAPS else []:
            await asyncio.to_thread(self.rig.swap_disk, name, do)
        for name in self.rig.hosts(targets) if do == "damaged" else []:
            await asyncio.to_thread(self.rig.damage_disk, name, self.rng)
        note["undoing"] = self.now()
        if do == "pause":
            list(map(self.rig.resume, targets))
        elif do == "stall":
            if any([await asyncio.to_thread(it.wait) for it in stalls]):
                raise RuntimeError(f"the threads of {targets} could not be held")
        elif do != "copy":
            await asyncio.to_thread(self.rig.start, *targets)
            self.dead.difference_update(targets)
        self.hurt.difference_update(targets)
        self.record["faults"] += [note | dict(undone=self.now())] if targets else []
        while loses_ledger and self.now() < note["undoing"] + 120:
            if ((await self.call("GET", targets[0], "/v1/replica"))[3] or {}).get("phase") in ("following", "leading"):
                self.stateless, loses_ledger = None, False
            await asyncio.sleep(.1)
        if loses_ledger:
            self.record["stuck"].append(dict(what=f"{targets[0]} did not catch up", began=note["undoing"], ended=self.now()))

    async def switch(self, name, what, value, for_s):
        self.rig.switch(name, what, value)
        self.ailments += 1
        await asyncio.sleep(for_s)
        self.ailments -= 1
        self.rig.switch(name, what, 0)

    async def crowd(self, names, loops, for_s):
        """The nodes share one core with so many busy loops. In a `rush` the users send more instead."""
        if loops == "rush":
            return await self.traffic(random.Random(self.rng.random()), self.now() + for_s, self.RUSH)
        cores = os.sched_getaffinity(0)
        busy = [self.rig.spawn(["taskset", "-c", str(max(cores)), "sh", "-c", "while :; do :; done"], "crowd") for _ in range(loops)]
        self.rig.pin(names, {max(cores)})
        await asyncio.sleep(for_s)
        for loop in busy:
            loop.kill()
        self.rig.pin(names, cores)

    async def flood(self, gateway, how, for_s):
        has_token, body, encoding, lanes = self.floods[how]
        url = self.rig.nodes[gateway]["url"] + path_of(self.rows.bodies[0] if self.rows else {"messages": []} if how == "junk" else {})
        headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {self.flooder}"} if has_token else {}) | ({"Content-Encoding": encoding} if encoding else {})

        async def lane():
            while True:
                try:
                    async with self.http.post(url, data=body, headers=headers) as reply:
                        await reply.read()
                except LOST:
                    pass
                await asyncio.sleep(.05)
        tasks = [asyncio.ensure_future(lane()) for _ in range(lanes)]
        await asyncio.sleep(for_s)
        for task in tasks:
            task.cancel()

    async def until(self, is_time):
        """Whether that came within two minutes."""
        deadline = self.now() + 120
        while not is_time() and self.now() < deadline:
            await asyncio.sleep(.1)
        return is_time()

    async def rotate(self, targets, for_s, then):
        """The node runs on with its old key for 5 s, as a thief's would, and then comes back with the new one."""
        if not await self.until(lambda: not self.hurt & set(targets)):
            return
        self.hurt.update(targets)
        note = dict(do="stolen", targets=targets, began=self.now(), leader=False)
        note["routine"] = targets[0] in GATEWAYS and next(self.routines)
        is_saved = await asyncio.to_thread(self.rig.operate, "rotate", targets[0].replace(":", "-"), *["--routine"] * note["routine"])
        while not is_saved:
            if self.now() > note["began"] + 120:
                self.record["stuck"].append(dict(what=f"the new key of {targets[0]} could not be published", began=note["began"], ended=self.now()))
                break
            await asyncio.sleep(1)
            is_saved = await asyncio.to_thread(self.rig.operate, "publish")
        note["applied"] = self.now()
        await asyncio.sleep(5)
        self.record["faults"].append(note | dict(undoing=self.now(), undone=self.now()))
        self.hurt.difference_update(targets)
        await self.injure(then, targets, self.now() - 1, for_s)

    async def restore(self, lost, for_s):
        """The runbook's steps, from a backup that is 4 s old. The two disks that survive have had a second to catch up."""
        backup, nodes = self.rig.folder / f"backup-{self.now()}", VERIFIERS + GATEWAYS
        if not await asyncio.to_thread(eventually, lambda: self.rig.operate("backup", backup), 120):
            return self.record["stuck"].append(dict(what="no backup could be taken", began=self.now() - 120, ended=self.now()))
        await asyncio.sleep(4)
        if not await self.until(lambda: not (self.hurt & set(nodes) or self.stateless or self.ailments or any(self.cuts.values()))):
            return
        self.hurt.update(nodes)
        notes, self.stateless, pin = [], lost[0], self.rig.folder / "reader.pin"
        def is_shown(): return eventually(lambda: self.rig.operate("verdicts", "--pin", pin), 60)
        if not await asyncio.to_thread(is_shown):
            self.hurt.difference_update(nodes)
            self.stateless = None
            return self.record["stuck"].append(dict(what="no reader's pin could be taken", began=self.now() - 60, ended=self.now()))
        for names, rest_s in (GATEWAYS, 1), (VERIFIERS, for_s):
            self.dead.update(names)
            began = self.now()
            await asyncio.to_thread(self.rig.kill, *names)
            notes.append(dict(do="kill", how="restore", targets=names, began=began, applied=self.now(), leader=True))
            await asyncio.sleep(rest_s)
        for name in lost:
            self.rig.swap_disk(name, "empty")
            await asyncio.to_thread(run, "restore", backup, "--data-dir", self.rig.nodes[name]["data_dir"], check=True)

        async def start(note):
            note["undoing"] = self.now()
            await asyncio.to_thread(self.rig.start, *note["targets"])
            self.dead.difference_update(note["targets"])
            self.record["faults"].append(note | dict(undone=self.now()))
        await start(notes[1])
        # Step 5 gives verdicts up. The survivors hold them all, so coming to it is a break.
        self.record["restores"].append(dict(lost=lost, began=self.now(), shown=await asyncio.to_thread(is_shown), ended=self.now()))
        await start(notes[0])
        self.hurt.difference_update(nodes)
        self.stateless = None

    async def set_cuts(self, how, change):
        async with self.cutting:
            change()
            await asyncio.to_thread(self.rig.cut, [pair for pairs in self.cuts[how] for pair in pairs], how)

    async def play(self, faults, duration, traffic_rng):
        self.states, start = {}, self.now()
        for name in self.rig.nodes:
            self.rig.copy_disk(name)
        # An old disk is one from 3 to 40 s before, or from the start.
        copies = [dict(do="copy", targets=[name], at_s=it["at_s"] - self.rng.uniform(3, 40), for_s=0)
                  for it in faults if it["do"] in ("old", "past") for name in (VERIFIERS if it["targets"] == ["leader"] else it["targets"])]
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=3), timeout=aiohttp.ClientTimeout(), read_bufsize=1 << 20) as self.http:
            loops = [(0, self.note_lag), (.2, self.note_health), (.1, self.watch_suspects), (.5, self.sample_evidence), (1, self.follow_verdicts), (3, self.revoke), (.3, self.try_door)]
            loops += [(.25, lambda it=it: self.read_verdicts(it)) for it in (VERIFIERS + GATEWAYS) * 2]
            loops += [(.25, lambda it=it: self.note_state(it)) for it in VERIFIERS + GATEWAYS]
            loops += [(.1, lambda it=it: self.try_revoked(it)) for it in GATEWAYS]
            loops += [(8, lambda it=it: self.list_tainted(it, self.rng.choice(GATEWAYS))) for it in range(self.USERS)]
            loops += Customers(self, random.Random(self.rng.random())).loops() if "customers" in self.more else []
            self.agents = Agents(self, random.Random(self.rng.random())) if "agents" in self.more else None
            loops += self.agents.loops() if self.agents else []
            loops += self.wary.loops() if self.wary else []
            loops += [(2, self.private.trespass)] if self.private else []
            for loop in loops + (self.errands.loops() if self.errands else []):
                self.spawn(self.every(*loop))
            injuries = [self.spawn(self.injure(**it | {"at_s": start + it["at_s"]})) for it in faults + copies if it["at_s"] > 0]
            if {"guests", "hostile"} & set(self.more):
                guests = Guests(self, random.Random(self.rng.random()), start + duration)
                visitors = [guests.careers(0), guests.careers(1), guests.misfits(), guests.comebacks()] if "guests" in self.more else []
                injuries += map(self.spawn, visitors + ([guests.hostiles()] if "hostile" in self.more else []))
            if "oddities" in self.more:
                injuries.append(self.spawn(Oddities(self, random.Random(self.rng.random()), start + duration).come()))
            for name, work in ("backends", Backends.attack), ("spies", Backends.spy):
                if name in self.more:
                    injuries.append(self.spawn(work(Backends(self, random.Random(self.rng.random()), start + duration))))
            self.mishaps = Mishaps(self, random.Random(self.rng.random()), start + duration) if "mishaps" in self.more else None
            injuries += [self.spawn(self.mishaps.come())] if self.mishaps else []
            await self.traffic(traffic_rng, start + duration + self.CALM_S - 10)
            await asyncio.gather(*injuries)
            await asyncio.sleep(10)
            self.is_over = True
            for _ in range(10 * self.PATIENCE_S):
                if all("ended" in it for it in self.record["requests"]):
                    break
                await asyncio.sleep(.1)
            await self.close()
            for task in list(self.tasks):
                if task.done():
                    task.result()
            await asyncio.gather(*self.tasks)
        # Only now is every receipt known: a list may have an answer that is still being given.
        for listed in self.record["lists"]:
            listed["requests"] = [self.by_receipt[it]["id"] for it in listed["requests"] if it in self.by_receipt]
        return self.record | dict(start=start, free_bytes=self.free_bytes)

    async def close(self):
        """Reads everything once more, from every node."""
        self.record["closing"] = self.now()
        await asyncio.gather(*map(self.read_verdicts, VERIFIERS + GATEWAYS))
        self.record["roster"] = [it["name"] for it in ((await self.call("GET", GATEWAYS[0], "/v1/volunteers"))[3] or {}).get("volunteers", [])]
        self.record["closing_verdicts"] = len(self.verdicts)
        todo = [(request, gateway) for request in self.by_receipt.values() for gateway in GATEWAYS]

        async def sweep():
            while todo:
                await self.look_up(*todo.pop())
        await asyncio.gather(*(sweep() for _ in range(16)))
        await self.read_verdicts(GATEWAYS[0])
        await asyncio.sleep(1.1)
        await asyncio.gather(*(self.list_tainted(user, GATEWAYS[user % len(GATEWAYS)]) for user in range(self.USERS)))
        self.record["rechecks"], file = [], self.rig.folder / "evidence"
        for verdict in list(self.verdicts):
            files = [await self.read_evidence(node, verdict["index"]) for node in VERIFIERS + GATEWAYS]
            file.write_bytes(next(filter(None, files), b""))
            for edition in self.rig.cluster["pool"], self.rig.folder / "first-edition.toml":
                checked = await asyncio.to_thread(run, "evidence", "check", file, "--model", self.rig.cluster["model"], "--pool", edition)
                self.record["rechecks"].append([verdict["index"], checked.returncode, checked.stderr[-200:]])
        if self.mishaps:
            await self.mishaps.back_up("backup")
        for more in filter(None, (self.private, self.agents, self.errands, self.mishaps)):
            await more.close()


def record(seed, duration, model, rate, decks, logs=None, rarer=1, pace=1, cast="mixed", more=()):
    """Plays one run, and gives its record. The seed decides requests, cheaters and faults; the pool's secrets are its own."""
    per_stage, scale, count = (6, 1, 250) if model in ("tiny", "stand-in") else (4, .25, 40)
    if "cells" in more:
        use_cells(2)
        per_stage += 2
    classes = {"tiny": "q8 = 3, fp32 = 1, exact = 1", "stand-in": "bf16 = 2, fp16 = 2, fp32 = 1, exact = 1"}.get(model, "q8 = 2, exact = 1")
    classes = "exact = 1" if "exact" in more else classes
    rngs = [random.Random(f"{seed} {use}") for use in ("requests", "cheaters", "faults", "traffic", "readers")]
    faults = [it | {key: it[key] / pace for key in ("at_s", "for_s")} for it in draw_faults(rngs[2], duration * pace or math.inf, per_stage, decks)]
    duration = duration or max(it["at_s"] + it["for_s"] for it in faults) + 8
    cheaters = CASTS[cast](rngs[1], duration, per_stage)
    cheaters = [it | {"share": it["share"] / rarer} for it in cheaters]
    if model == "stand-in":
        for it in cheaters:
            it |= {"class": "bf16"} if "class" in it else {"attack": "replay", "evade": []} if it["attack"] == "skip-layer" else {}
            it |= {"attack": "steer"} if it["attack"] == "choose-words" else {"evade": []} if "hang-up" in it.get("evade", []) else {}
    if "exact" in more:
        cheaters = [{key: it[key] for key in it.keys() - {"class"}} | {"evade": [how for how in it.get("evade", []) if how != "behave-when-exact"]} for it in cheaters]
    if "prefixes" in more and cheaters:
        cheaters[-1] = dict(attack="spoil-prefix", share=.3 / rarer, volunteer=cheaters[-1]["volunteer"], from_s=round(duration / 3))
    if "rekeying" in more:
        cheaters = [it | {"evade": [*it.get("evade", []), "new-identity"]} for it in cheaters]
    calm = f'seed = {seed}\npool = {{ {model_key(model)}stages = {STAGES}, pipelines = 1, spares = 0, verifiers = 1, gateways = 1, auditors = 1, classes = {{ exact = 1 }} }}'
    with Rig(calm) as quiet:
        rows = Rows(quiet, seed, count) if model == "stand-in" else None
        catalogue = rows.catalogue if rows else asyncio.run(ask_quiet_pool(quiet, rngs[0], count, scale, "prefixes" in more, "rivals" in more, "private" in more))
        with Rig(scenario(seed, model, per_stage, cheaters, classes, more)) as rig:
            if any(len({name in {it["volunteer"] for it in cheaters} for name in machine}) > 1 for machine in rig.machines):
                unproved("a machine would cheat at only one of its stages, which the checks do not allow for")
            zero = time.monotonic()
            shutil.copy(rig.cluster["pool"], rig.folder / "first-edition.toml")
            rig.nodes[GATEWAYS[0]]["command"] += ["--canary-share", "0.2"] * ("canaries" in more)
            rig.nodes[GATEWAYS[1]]["command"] += ["--guess-above-ms", "0"] * ("guesses" in more)
            rig.nodes[GATEWAYS[1]]["command"] += ["--threads", "3"] * ("threads" in more)
            (rig.folder / "prefix.txt").write_text(SHARED_PREFIX)
            for gateway in GATEWAYS:
                rig.nodes[gateway]["command"] += ["--shared-prefix", str(rig.folder / "prefix.txt")] * ("prefixes" in more)
            for auditor, stages in zip(AUDITORS, ("1,2", "3,4")):
                rig.nodes[auditor]["command"] += ["--stages", stages] * ("parts" in more)
            if "private" in more:
                tap_first_stage(rig.folder)
            rig.wire()
            if "strict" in more:
                rig.take_only_exact()
            rig.spawn([sys.executable, "-c", SLEEPER], "stalls")
            busy = [cpu_times()]
            made = asyncio.run(Recorder(rig, zero, rngs[4], catalogue, rate, rows, more).play(faults, duration, rngs[3]))
            busy.append(cpu_times())
            made["stalls"] = [[float(at) - zero for at in line.split()] for line in (rig.folder / "stalls.log").read_text().splitlines()]
            panics = [f"{log.stem}: {line}" for log in rig.folder.glob("*.log") for line in log.read_text(errors="replace").splitlines() if "panicked" in line]
            made |= dict(more=more, seed=seed, model=model, catalogue=catalogue, cheaters=cheaters + made["cheaters"], volunteers=rig.role("volunteer"), machines=rig.machines, panics=panics, unix_zero=time.time() - time.monotonic() + zero,
                         idle_share=(busy[1][0] - busy[0][0]) / (busy[1][1] - busy[0][1]))
            made["diaries"] |= {it["volunteer"]: read_diary(rig.folder / f"pool/logs/{it['volunteer']}.diary", made["unix_zero"]) for it in cheaters}
            if logs:
                shutil.copytree(rig.folder, logs, dirs_exist_ok=True, ignore=shutil.ignore_patterns("data", "model", "evidence", "taps", "backup-*", "guests"))
        if not rows:
            made |= chat_prompts(quiet, made)
            if "prefixes" in more:
                take(seen := blank(), quiet.call("POST", "/v1/completions", json={"model": "hearthmesh", "prompt": SHARED_PREFIX, "max_tokens": 1, "return_token_ids": True}).json())
                made["shared_prefix"] = seen["prompt_ids"]
            asyncio.run(score_coarse(quiet, made, 20 + duration / 10))
    return made


def cpu_times():
    """Idle and total time of the cores that this process may use."""
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [list(map(int, row[1:9])) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in mine]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))
