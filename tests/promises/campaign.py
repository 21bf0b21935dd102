"""Random faults on real processes under load. No verdict, hit or revocation may be lost, and the pool has to resume unaided.

    campaign.py [--seeds 1 2 ..] [--jobs N]    each seed is a pool of its own and 210 faults; the five usual ones take 10 minutes
    campaign.py --plant outbox|past|cut         proves the checks: it must exit with 1

A round is ten faults that overlap: kills and pauses; cut, slow and late links; and hung, full, old, empty and damaged disks. They hit
volunteers, auditors, gateways and any number of verifiers. Only one verifier loses its state in a round, as promise 3 has it. Then
nobody touches the pool, and within a minute all this has to hold:
    resumes      every node runs, is ready and reads the ledger, that takes a write, and each gateway gives an `audited` answer
    verdicts     every node shows every verdict that anybody has shown, with the same evidence; nor did any read show less meanwhile
    revocations  the ledger lists every token whose revocation it confirmed, and every node refuses it; nor did a gateway take it meanwhile
    hits         a volunteer that is not flagged has in the ledger as many hits as the gateways have logged, and no fewer than before
The load rests while hits are counted, or new ones would make up for those that are lost.
Until the ledger has a hit, it is on its gateway's disk, and the other gateway and the auditors have copies. It is *exposed* if faults may have destroyed or prevented
them all; such hits are counted apart, and may be lost. Odd seeds serve the stand-in, and even ones a tiny language model. It needs what record.py does,
and /dev/net/tun. Start it under `setsid` if its shell may end first: that would hang up on the nodes that are paused.
"""
import argparse, asyncio, contextlib, fcntl, hashlib, json, os, random, re, shutil, struct, subprocess, sys, time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import aiohttp

from rig import AUDITORS, GATEWAYS, VERIFIERS, Rig, broken, held, isolate, run, unproved

TRUSTED, PER_STAGE, CHEATERS_PER_STAGE = VERIFIERS + GATEWAYS + AUDITORS, 12, 8
FAULTS_PER_ROUND, ROUND_S, RESUME_S, WRITE_S, ONE_WAY_S, RATE = 10, 13, 60, .5, .35, 80
LOST_DISKS = ("old", "empty", "damaged")
# How often each is drawn, and how long it lasts at most.
KINDS = dict(kill=(4, 4), pause=(2, 4), cut=(2, 5), slow=(2, 7), late=(2, 7), hang=(4, 9), full=(2, 6), old=(1, 2), empty=(1, 2), damaged=(1, 2))


def scenario(seed, rounds, rng):
    """Cheaters begin one after another, and alter so little that each has hits for some rounds before its verdict."""
    names = rng.sample([f"s{stage}-{index}" for stage in (1, 2) for index in range(CHEATERS_PER_STAGE)], 2 * CHEATERS_PER_STAGE)
    pool = f'stages = 2, pipelines = {PER_STAGE - 1}, spares = 1, link_delay_ms = [1, 4], ' + ("classes = { bf16 = 1 }" if seed % 2 else 'classes = { q8 = 1 }, model = "tiny"')
    begins = [int(.5 * rounds * ROUND_S * max(0, place - 4) / len(names)) for place in range(len(names))]
    return f"seed = {seed}\nduration_s = 100000\npool = {{ {pool} }}\n" + "".join(
        f'[[cheater]]\nvolunteer = "{name}"\nshare = 0.012\nstrength = 4\nfrom_s = {from_s}\n' for name, from_s in zip(names, begins))


def draw_round(rng, volunteers):
    faults, has_lost_state = [], False
    while len(faults) < FAULTS_PER_ROUND:
        do = rng.choices(list(KINDS), [weight for weight, _ in KINDS.values()])[0]
        choices = [["leader"], rng.sample(VERIFIERS, 1), rng.sample(VERIFIERS, 3), VERIFIERS, rng.sample(GATEWAYS, 1), GATEWAYS, rng.sample(AUDITORS, 1), AUDITORS, rng.sample(volunteers, 1)]
        targets = rng.choices(choices, [4, 3, 3, 1, 6, 1, 1, 1, 3])[0]
        if do in LOST_DISKS and targets[0] in ["leader", *VERIFIERS]:
            if has_lost_state or len(targets) > 1:
                continue
            has_lost_state = True
        apart = rng.choice([None, None, VERIFIERS, GATEWAYS])
        faults.append(dict(do=do, targets=targets, apart=apart, at_s=rng.uniform(0, 7), for_s=rng.uniform(.3, KINDS[do][1])))
    return faults


class LateLinks:
    """Packets between some pairs of nodes go by way of a TUN device, which hands them back `ONE_WAY_S` later."""

    def __init__(self, rig):
        self.rig, self.device = rig, os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        tunsetiff, tun_without_header = 0x400454CA, 0x1001
        fcntl.ioctl(self.device, tunsetiff, struct.pack("16sH22x", b"late", tun_without_header))
        for setting in "route_localnet=1", "accept_local=1", "rp_filter=0":
            for link in "all", "late":
                Path(f"/proc/sys/net/ipv4/conf/{link}/{setting[:-2]}").write_text(setting[-1])
        words = "link set late up mtu 65000 txqueuelen 10000\nrule add pref 20 table local\nrule del pref 0\nrule add pref 10 fwmark 7 table 7\nroute add default dev late table 7"
        subprocess.run(["ip", "-batch", "-"], input=words, text=True, check=True)
        rig.nft("""table ip late {
            set pairs { type mark . ipv4_addr . inet_service; }
            chain sent { type route hook output priority 10; ct mark . ip daddr . tcp dport @pairs meta mark set 7; ct mark . ip saddr . tcp sport @pairs meta mark set 7; }
        }""")
        self.carried, loop = 0, asyncio.get_running_loop()
        loop.add_reader(self.device, lambda: loop.call_later(ONE_WAY_S, self.hand_back, os.read(self.device, 1 << 16)))

    def hand_back(self, packet):
        self.carried += 1
        os.write(self.device, packet)

    def set(self, pairs):
        both = {(a, b) for pair in pairs for a, b in (pair, pair[::-1])}
        elements = ", ".join(f"{self.rig.groups[a]} . {port}" for a, b in both for port in self.rig.ports[b])
        self.rig.nft("flush set ip late pairs" + (f"\nadd element ip late pairs {{ {elements} }}" if elements else ""))


class Campaign:
    def __init__(self, rig, seed, plant):
        self.rig, self.seed, self.plant, self.rng = rig, seed, plant, random.Random(f"{seed} clients")
        self.operator, self.user = rig.new_token("watcher", "--operator"), rig.new_token("ada")
        self.counts, self.breaks, self.waits, self.tasks, self.is_resting = Counter(), [], [], set(), False
        self.chain, self.evidence, self.revoked, self.saved_hits = [], {}, [], Counter()
        # Hits by volunteer and request, with each gateway that logged it and when; and what each node and link has been through.
        self.found, self.log_ends, self.history, self.given_up = {}, Counter(), defaultdict(list), Counter()
        self.links, self.switches, self.wiring = dict(cut=[], slow=[], late=[]), Counter(), asyncio.Lock()
        self.turns = {name: asyncio.Lock() for name in rig.nodes}

    def spawn(self, work):
        self.tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(lambda it: not it.cancelled() and it.exception() or self.tasks.discard(it))

    async def call(self, node, path, token=None, body=None):
        """The status, or None if there is no answer, and the body."""
        how = dict(headers={"Authorization": f"Bearer {token}"} if token else {}, json=body, timeout=aiohttp.ClientTimeout(8))
        try:
            async with self.http.request("POST" if body else "GET", self.rig.nodes[node]["url"] + path, **how) as reply:
                return reply.status, await reply.read()
        except (aiohttp.ClientError, OSError):
            return None, None

    async def get(self, node, path, token=None, body=None):
        code, body = await self.call(node, path, token, body)
        return json.loads(body) if code == 200 else None

    async def every(self, seconds, work, awaits=True):
        while True:
            await work() if awaits else self.spawn(work())
            await asyncio.sleep(self.rng.expovariate(1 / seconds))

    def flagged(self):
        return {it["volunteer"] for it in self.chain if it["kind"] == "flagged"}

    # Clients

    async def load(self):
        if not self.is_resting:
            await self.ask()

    async def ask(self, gateway=None):
        if self.seed % 2:
            path, key, body = "/v2/models/hearthmesh/infer", "parameters", {"inputs": [{"name": "x", "datatype": "FP32", "shape": [1, 256], "data": [self.rng.randint(-9, 9) for _ in range(256)]}]}
        else:
            path, key, body = "/v1/completions", "hearthmesh", {"prompt": [self.rng.randrange(3, 200) for _ in range(12)], "max_tokens": 2}
        answer = await self.get(gateway or self.rng.choice(GATEWAYS), path, self.user, body)
        self.counts["requests"] += 1
        self.counts["answers"] += bool(answer)
        return answer and answer[key]["integrity"]

    async def read(self, node):
        before, shown = self.chain, await self.get(node, "/v1/verdicts")
        if shown is None:
            return False
        self.counts["reads of verdicts"] += 1
        shown, common = shown["verdicts"], min(len(shown["verdicts"]), len(self.chain))
        if len(shown) < len(before) or shown[:common] != self.chain[:common]:
            self.breaks.append(f"verdicts: {node} shows {[it['volunteer'] for it in shown]} after {[it['volunteer'] for it in before]}")
        self.chain = max(self.chain, shown, key=len)
        return True

    async def revoke(self):
        token = await asyncio.to_thread(self.rig.new_token, user := f"leaver{time.time_ns()}", "--operator")
        done = await asyncio.to_thread(run, "revoke", "token", user, "--pool", self.rig.cluster["pool"])
        if not done.returncode:
            self.revoked.append(dict(user=user, token=token, is_at_gateways="has not confirmed" not in done.stderr))
        return not done.returncode

    async def try_revoked(self, gateway):
        if tokens := [it for it in self.revoked if it["is_at_gateways"]]:
            tried = self.rng.choice([tokens[-1], self.rng.choice(tokens)])
            if (await self.call(gateway, "/metrics", tried["token"]))[0] == 200:
                self.breaks.append(f"revocations: {gateway} took the token of {tried['user']}")

    # Faults

    async def injure(self, do, targets, apart, at_s, for_s):
        await asyncio.sleep(at_s)
        if targets == ["leader"]:
            targets = [self.leader]
        self.counts[f"faults: {do}"] += 1
        if do in self.links:
            self.links[do].append(pairs := [(a, b) for a in targets for b in (self.rig.nodes if apart in (None, targets) else apart) if a != b])
            with contextlib.ExitStack() as notes:
                for pair in set(map(frozenset, pairs)):
                    notes.enter_context(self.noted(pair, do))
                await self.rewire(do)
                await asyncio.sleep(for_s)
                self.links[do].remove(pairs)
                return await self.rewire(do)
        await asyncio.gather(*(self.ail(name, do, for_s) if do in ("hang", "full") else self.stop(name, do, for_s) for name in targets))

    async def rewire(self, how):
        async with self.wiring:
            pairs = [pair for pairs in self.links[how] for pair in pairs]
            await (asyncio.to_thread(self.late.set, pairs) if how == "late" else asyncio.to_thread(self.rig.cut, pairs, how))

    @contextlib.contextmanager
    def noted(self, name, do):
        self.history[name].append(note := dict(do=do, began=time.time(), ended=float("inf")))
        yield
        note["ended"] = time.time()

    async def ail(self, name, do, for_s):
        with self.noted(name, do):
            for change, wait_s in (1, for_s), (-1, 0):
                self.switches[name, do] += change
                self.rig.switch(name, do, self.switches[name, do])
                await asyncio.sleep(wait_s)

    async def stop(self, name, do, for_s):
        async with self.turns[name]:
            with self.noted(name, do):
                if not self.rig.alive(name):
                    return
                await asyncio.to_thread(self.rig.pause if do == "pause" else self.rig.kill, name)
                await asyncio.sleep(for_s)
                if do in LOST_DISKS:
                    await (asyncio.to_thread(self.rig.damage_disk, name, self.rng) if do == "damaged" else asyncio.to_thread(self.rig.swap_disk, name, do))
                self.rig.resume(name) if do == "pause" else self.rig.start(name)

    async def follow_leader(self):
        name = self.rng.choice(VERIFIERS)
        if (await self.get(name, "/v1/replica") or {}).get("phase") == "leading":
            self.leader = name

    # What has to hold after each round

    def read_logs(self):
        for gateway in GATEWAYS:
            with open(self.rig.folder / f"{gateway.replace(':', '-')}.log", "rb") as log:
                log.seek(self.log_ends[gateway])
                text = log.read().rpartition(b"\n")[0]
            self.log_ends[gateway] += len(text)
            for date, key, request in re.findall(r"(\S+) +DEBUG .*a hit is confirmed key=(\w+) request=(\w+)", text.decode()):
                self.found.setdefault((self.names[key], request), []).append((gateway, datetime.fromisoformat(date).timestamp()))

    def is_safe(self, gateway, found):
        """Whether a hit that was found at that time, in this round, must have kept a copy."""
        return self.is_on_disk(gateway, found) or any(self.is_kept_by(it, gateway, found) for it in GATEWAYS + AUDITORS if it != gateway)

    def is_kept_by(self, keeper, gateway, found):
        notes = [it for name in (keeper, gateway, frozenset((keeper, gateway))) for it in self.history[name] if it["do"] not in ("hang", "full")]
        is_copied = not any(it["began"] < found + 2 * WRITE_S and it["ended"] > found - 3 for it in notes)
        return is_copied and self.is_on_disk(keeper, found + WRITE_S)

    def is_on_disk(self, gateway, found):
        later = [it for it in self.history[gateway] if it["ended"] > found]
        killed = min((it["began"] for it in later if it["do"] == "kill" and it["began"] > found - WRITE_S and it["ended"] > found + .1), default=None)
        spells = [it for it in later if it["do"] != "kill"]
        begins = [found, *(it["ended"] for it in spells)]
        is_written = killed is None or any(at + WRITE_S <= killed and not any(it["began"] < at + WRITE_S and it["ended"] > at for it in spells) for at in begins)
        return is_written and not any(it["do"] in LOST_DISKS for it in later)

    async def not_resumed(self):
        for name in TRUSTED:
            if (said := await self.call(name, "/readyz"))[0] != 200:
                return f"resumes: {name} says {said}"
        for name in VERIFIERS + GATEWAYS:
            if not await self.read(name):
                return f"resumes: {name} shows no verdicts"
        if not await self.revoke():
            return "resumes: the ledger takes no revocation"
        flagged = self.flagged()
        for name in GATEWAYS:
            status = await self.get(name, "/v1/status")
            if not status or sum(status["reachable"]) < 2 * PER_STAGE - len(flagged) or await self.ask(name) != "audited":
                return f"resumes: {name} gives no audited answer, or lacks a volunteer: {status}"

    async def lost_verdict(self):
        for name in VERIFIERS + GATEWAYS:
            if not await self.read(name):
                return f"verdicts: {name} shows none"
            for index in {*range(len(self.evidence) + 1, len(self.chain) + 1), *self.rng.sample(list(self.evidence), min(2, len(self.evidence)))}:
                code, file = await self.call(name, f"/v1/verdicts/{index}/evidence", self.operator)
                if code != 200 or self.evidence.setdefault(index, digest := hashlib.sha256(file).digest()) != digest:
                    return f"verdicts: {name} lacks the evidence of verdict {index}, or has another"

    async def lost_revocation(self, revoked):
        listed = (await asyncio.to_thread(run, "list", "--pool", self.rig.cluster["pool"])).stdout
        for it in revoked:
            if not re.search(it["user"] + ".*revoked", listed):
                return f"revocations: the ledger lacks that of {it['user']}"
            codes = [code for code, _ in await asyncio.gather(*(self.call(name, "/metrics", it["token"]) for name in TRUSTED))]
            if set(codes) != {401}:
                return f"revocations: the token of {it['user']} gets {dict(zip(TRUSTED, codes))}"

    async def count_hits(self):
        """Each volunteer's that were found in this round, those of them that were exposed, and how many of all the ledger lacks."""
        self.read_logs()
        fresh = {hit: finds for hit, finds in self.found.items() if hit not in self.counted}
        exposed = Counter(name for (name, _), finds in fresh.items() if not any(self.is_safe(*it) for it in finds))
        found, missing = Counter(name for name, _ in self.found) - self.given_up, {}
        for name in found:
            profile = await self.get(self.rng.choice(GATEWAYS), f"/v1/cases/{name}", self.operator)
            if profile and profile["hits"] < self.saved_hits[name]:
                self.breaks.append(f"hits: the ledger has {profile['hits']} of {name}, and had {self.saved_hits[name]}")
            self.saved_hits[name] = profile["hits"] if profile else self.saved_hits[name]
            if name not in self.flagged():
                missing[name] = max(0, found[name] - (profile or {}).get("hits", 0))
        return Counter(name for name, _ in fresh), exposed, missing

    async def lost_hit(self, excuses=True):
        _, exposed, missing = await self.count_hits()
        if lost := Counter(missing) - (exposed if excuses else Counter()):
            return f"hits: the ledger lacks {dict(lost)}"

    async def within(self, seconds, *checks):
        """What one of them still complains of after so long."""
        deadline = time.monotonic() + seconds
        for check in checks:
            while complaint := await check():
                self.waited_for = complaint
                if time.monotonic() > deadline:
                    yield complaint
                    break
                await asyncio.sleep(.2)

    async def settle(self):
        began, revoked, self.waited_for = time.monotonic(), list(self.revoked), "one slow call"
        self.breaks += [it async for it in self.within(RESUME_S, self.not_resumed)]
        self.waits.append(round(time.monotonic() - began, 1))
        if self.waits[-1] > 5:
            print(f"seed {self.seed} waited longest for this: {self.waited_for}", file=sys.stderr)
        self.is_resting = True
        self.breaks += [it async for it in self.within(RESUME_S - self.waits[-1], self.lost_verdict, lambda: self.lost_revocation(revoked), self.lost_hit)]
        # Those that were exposed get a moment to come too, and are then not asked for again.
        [it async for it in self.within(3, lambda: self.lost_hit(excuses=False))]
        fresh, exposed, missing = await self.count_hits()
        for name, count in fresh.items():
            if name not in missing:
                self.counts["hits of volunteers that were flagged by then"] += count
                continue
            self.given_up[name] += (lost := min(exposed[name], missing[name]))
            self.counts.update({"hits seen in the ledger": count - missing[name], "hits exposed": exposed[name], "hits exposed and lost": lost})
        self.counted, self.is_resting = set(self.found), False
        codes = {child.pid: child.poll() for child in self.rig.children}
        self.breaks += [f"resumes: {name} has ended with {codes[node['pid']]}" for name, node in self.rig.nodes.items() if not self.rig.alive(name)]

    # Planted faults, which no note excuses

    async def plant_cut(self):
        self.links["cut"].append([(GATEWAYS[0], name) for name in VERIFIERS])
        await self.rewire("cut")
        await asyncio.sleep(3)

    async def plant_outbox(self):
        """As if hits and their copies were kept in memory alone."""
        self.rig.kill(*VERIFIERS)
        while not self.found:
            await asyncio.sleep(1)
            self.read_logs()
        self.rig.kill(*GATEWAYS, *AUDITORS)
        for name in GATEWAYS + AUDITORS:
            Path(self.rig.nodes[name]["data_dir"], "outbox.redb").unlink(missing_ok=True)
        self.rig.start(*TRUSTED)

    async def plant_past(self):
        """All trusted machines go back to the start, with the files beside their keys."""
        while not self.chain or not any(self.saved_hits[it] for it in set(self.saved_hits) - self.flagged()):
            await asyncio.gather(asyncio.sleep(1), self.count_hits())
        self.rig.kill(*TRUSTED)
        for name in TRUSTED:
            self.rig.swap_disk(name, "old")
        for file in [*self.rig.folder.glob("pool/keys/*.pin"), *self.rig.folder.glob("pool/keys/*.revoked")]:
            file.unlink()
        self.rig.start(*TRUSTED)

    async def play(self, rounds):
        rng, volunteers = random.Random(f"{self.seed} faults"), self.rig.role("volunteer")
        self.late, self.leader, self.counted = LateLinks(self.rig), VERIFIERS[0], set()
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=3)) as self.http:
            self.names = {(await self.get(GATEWAYS[0], f"/v1/volunteers/{name}"))["key"]: name for name in volunteers}
            loops = [(1 / RATE, self.load, False), (.05, self.follow_leader, False), (3, self.revoke)]
            loops += [(.3, lambda it=it: self.read(it)) for it in VERIFIERS + GATEWAYS] + [(.2, lambda it=it: self.try_revoked(it)) for it in GATEWAYS]
            for loop in loops:
                self.spawn(self.every(*loop))
            for number in range(rounds):
                for name in self.rig.nodes if number == 0 else rng.sample(TRUSTED, 3):
                    with self.noted(name, "pause"):
                        await asyncio.to_thread(self.rig.copy_disk, name)
                faults = draw_round(rng, volunteers)
                await asyncio.gather(*([getattr(self, f"plant_{self.plant}")()] if self.plant else (self.injure(**it) for it in faults)))
                await self.settle()
                told = "; ".join(f"{it['at_s']:.1f}+{it['for_s']:.1f} s {it['do']} {','.join(it['targets'])}" for it in sorted(faults, key=lambda it: it["at_s"]))
                print(f"seed {self.seed}, round {number + 1}, until {datetime.now():%T}: resumed in {self.waits[-1]} s after {told}", file=sys.stderr, flush=True)
                if self.breaks or self.plant:
                    break
            for task in list(self.tasks):
                task.result() if task.done() else task.cancel()
        self.counts.update({"verdicts": len(self.chain), "revocations": len(self.revoked), "rounds": len(self.waits), "packets made late": self.late.carried})


def one_pool(seed, rounds, plant):
    isolate()
    os.environ["HEARTHMESH_LOG"] = "warn,hearthmesh=info,openraft=error,tk_encode=error,hearthmesh_gateway::core::auditing=debug"
    with Rig(scenario(seed, rounds, random.Random(seed))) as rig:
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", rig.folder / "hung_disk.so", Path(__file__).with_name("hung_disk.c"), "-ldl"], check=True)
        rig.environment = {"LD_PRELOAD": f"{rig.folder}/hung_disk.so:{rig.folder}/machine.so", "MACHINE_DISK": str(rig.folder)}
        rig.wire()
        asyncio.run((campaign := Campaign(rig, seed, plant)).play(rounds))
        if campaign.breaks and not plant:
            os.environ["KEEP"] = "1"
            campaign.breaks.append(f"the pool is kept in {rig.folder}")
    print(json.dumps(dict(counts=campaign.counts, waits=campaign.waits, breaks=list(dict.fromkeys(campaign.breaks)))))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 6))
    parser.add_argument("--rounds", type=int, default=21)
    parser.add_argument("--jobs", type=int, default=3, help="pools at once; each takes about one core")
    # Shows that the checks can fail: each of the three faults was found. Off, since the run then has to fail. Turn it
    # on after changing a check. See journal/fault-campaign.md.
    parser.add_argument("--plant", choices=["outbox", "past", "cut"])
    parser.add_argument("--one", type=int, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.one:
        return one_pool(args.one, args.rounds, args.plant)

    def play(seed):
        done = subprocess.run([sys.executable, *sys.argv, "--one", str(seed)], stdout=subprocess.PIPE, text=True)
        print(f"seed {seed}: {done.stdout.strip()[:2000]}", flush=True)
        return None if done.returncode else json.loads(done.stdout)
    with ThreadPoolExecutor(args.jobs) as jobs:
        played = list(jobs.map(play, [1] if args.plant else args.seeds))
    results = list(filter(None, played))
    counts, waits = sum((Counter(it["counts"]) for it in results), Counter()), sorted(wait for it in results for wait in it["waits"])
    print(*(f"{count:>8} {name}" for name, count in sorted(counts.items())), sep="\n")
    if breaks := [words for it in results for words in it["breaks"]]:
        broken("\n".join(words for kind in ("resumes", "verdicts", "revocations", "hits", "the pool") for words in [it for it in breaks if it.startswith(kind)][:3]))
    if None in played or not all(counts[it] for it in ("hits seen in the ledger", "verdicts", "revocations", "packets made late")):
        unproved("a run failed, or had nothing to lose")
    faults = sum(count for name, count in counts.items() if name.startswith("faults"))
    held(f"{faults} faults; the pool resumed in {waits[len(waits) // 2]} s at the median, and {waits[-1]} s at most")


if __name__ == "__main__":
    main()
