"""Volunteers that come and go while nodes fail: stock ones, from the command line, and hostile ones. It judges nothing.

Each visit is one run of the program. It notes why it came, the name that it got, and how it ended. Their links are never cut.
"""
import asyncio, datetime, math, re, shutil, signal, subprocess, sys
from pathlib import Path

from rig import GATEWAYS, STAGES, command, run

sys.path.append(str(Path(__file__).parents[1]))
from backend import Backend, with_sessions

MEMORY_MIB, JOINING_S = 400, 90
# These alter what they pass on. The others only fail, stall or flood.
ALTERING = ["nan", "late-nan", "hoard", "hoard-sessions"]
TRICKS = ["refuse", "sit-and-dodge", "redial", "drip", "deaf", "hellos", "large-frames"]


class Guests:
    def __init__(self, recorder, rng, until):
        self.it, self.rig, self.rng, self.until, self.visits = recorder, recorder.rig, rng, until, recorder.record["visits"]

    async def operator(self, *words):
        return await asyncio.to_thread(run, *words, "--pool", self.rig.cluster["pool"])

    async def invite(self, *more):
        return (await self.operator("invite", *more, *["--stage", self.rng.randint(1, STAGES)] * ("--back" not in more))).stdout.strip()

    async def start(self, why, home, words, **more):
        """Gives the visit and its process, once it has joined or ended, or after JOINING_S."""
        visit, folder = dict(why=why, began=self.it.now(), name=None, ended=None, **more), self.rig.folder / f"guests/{home}"
        folder.mkdir(parents=True, exist_ok=True)
        self.visits.append(visit)
        log = self.rig.folder / f"visit-{len(self.visits)}.log"
        self.rig.children.append(child := subprocess.Popen(words, cwd=folder, stdin=subprocess.DEVNULL, stdout=open(log, "w"), stderr=subprocess.STDOUT))
        child.log, child.folder = log, folder
        while not visit["name"] and child.poll() is None and self.it.now() < visit["began"] + JOINING_S and not self.it.is_over:
            await asyncio.sleep(.05)
            visit["name"] = next(iter(re.findall(r"Joined as (s\d+-\d+)", log.read_text())), None)
        visit["joined"] = self.it.now()
        return visit, child

    async def end(self, visit, child, how=signal.SIGKILL, within_s=120):
        """With no signal, it waits for the program to end by itself."""
        visit |= dict(leaving=self.it.now(), how=None if child.poll() is not None or not how else how.name)
        if child.poll() is None:
            visit["peak_mib"] = int([*re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{child.pid}/status").read_text()), 0][0]) >> 10
            visit["hops_modes"] = [it.stat().st_mode & 0o777 for it in map(child.folder.joinpath, ("volunteer-data/hops", "volunteer-data/hops/ram")) if it.exists()]
            how and child.send_signal(how)
        while child.poll() is None and self.it.now() < visit["leaving"] + within_s:
            await asyncio.sleep(.05)
        visit |= dict(code=child.poll(), ended=self.it.now(), words=child.log.read_text()[-400:])
        child.kill()
        await asyncio.to_thread(child.wait)
        if visit["name"] and visit["code"] != 0:
            self.it.record["faults"].append(dict(do="kill", targets=[visit["name"]], began=visit["leaving"], applied=visit["ended"], undoing=visit["ended"] + 30, undone=visit["ended"] + 30, leader=False))

    async def join(self, why, home, invitation, *options, **more):
        """A person tries again if the gateway was down."""
        for _ in range(20):
            url = self.rig.nodes[gateway := self.rng.choice(GATEWAYS)]["url"]
            visit, child = await self.start(why, home, command("volunteer", "--join", url, "--invitation", invitation, *options), gateway=gateway, **more)
            if visit["name"]:
                break
            await self.end(visit, child)
            if visit["code"] != 2 or re.search(r"\b40[13]\b|self-test|suits", visit["words"]) or self.it.is_over:
                break
            visit["why"] = "unserved"
            await asyncio.sleep(2)
        return visit, child

    async def refused(self, why, home, invitation, *options):
        visit, child = await self.join(why, home, invitation, *options)
        if visit["name"]:
            await self.end(visit, child, signal.SIGINT)

    async def career(self, home):
        """It leaves on Ctrl-C, comes back, crashes and loses its folder, comes back, is revoked, and is invited anew."""
        coarse = ["--class", "q8"] if self.rng.random() < .6 and not self.it.rows else []
        invitation, name, options = await self.invite("--name", home), None, ["--threads", 1, "--memory-mib", MEMORY_MIB, *coarse]
        for ending in ("Ctrl-C", "crash", "revocation", "Ctrl-C"):
            visit, child = await self.join("invited", home, invitation, *options, home_of=home, formerly=name, cap_mib=MEMORY_MIB, invitation_of=invitation[-8:])
            if not (name := visit["name"]):
                return
            await asyncio.sleep(self.rng.uniform(8, 20))
            visit["standing"] = (await asyncio.to_thread(run, "standing", cwd=child.folder)).stdout
            if ending == "revocation":
                await self.refused("copy", f"{home}-copy", invitation)
                visit["listed"] = [it for it in (await self.operator("list")).stdout.splitlines() if f" {home} " in it]
                while not await asyncio.to_thread(self.rig.operate, "revoke", "invitation", home):
                    await asyncio.sleep(1)
                visit["revoked"] = self.it.now()
                await self.end(visit, child, None, 30)
                await self.refused("revoked", home, invitation, *options)
                invitation = await self.invite("--name", f"{home}-anew")
            else:
                await self.end(visit, child, signal.SIGINT if ending == "Ctrl-C" else signal.SIGKILL)
            if ending == "crash":
                shutil.rmtree(child.folder / "volunteer-data")
            if self.it.now() > self.until:
                return

    async def careers(self, lane):
        while self.it.now() < self.until:
            await self.career(f"guest{lane}at{self.it.now():.0f}")

    async def misfits(self):
        """An invitation that has expired, a backend that skips its stage, and one that serves for 20 s a day."""
        while self.it.now() < self.until - 40:
            home, late = f"misfit{self.it.now():.0f}", await self.invite("--days", 2 / 86400)
            await asyncio.sleep(5)
            await self.refused("expired", f"{home}-late", late)
            with Backend((lambda x, **_: x) if self.it.rows else with_sessions(lambda x, _: x)) as backend:
                await self.refused("unfit", f"{home}-unfit", await self.invite(), "--backend", backend.url)
            closes, invitation = self.it.now() + 20, await self.invite()
            hours = "-".join((datetime.datetime.now() + datetime.timedelta(seconds=it)).strftime("%H:%M:%S") for it in (-5, closes - self.it.now()))
            url = self.rig.nodes[self.rng.choice(GATEWAYS)]["url"]
            visit, child = await self.start("hours", home, command("volunteer", "--join", url, "--invitation", invitation, "--hours", hours), closes=closes)
            await asyncio.sleep(closes + 20 - self.it.now())
            await self.end(visit, child, signal.SIGINT)

    async def comebacks(self):
        """Everybody who is flagged is invited back twice."""
        done = 0
        while self.it.now() < self.until:
            await asyncio.sleep(1)
            for verdict in self.it.verdicts[done:][:1]:
                done += 1
                for turn in range(2 * (verdict["kind"] == "flagged")):
                    invitation = await self.invite("--back", verdict["volunteer"])
                    visit, child = await self.join("back", f"back{done}-{turn}", invitation, "--class", "exact", "--threads", 1, of=verdict["volunteer"], grounds=verdict["grounds"])
                    if visit["name"]:
                        await asyncio.sleep(5)
                        await self.end(visit, child, signal.SIGINT)

    async def hostiles(self):
        """One at a time, each with a new invitation."""
        hand = []
        while self.it.now() < self.until - 10:
            hand = hand or self.rng.sample(tricks := TRICKS + (["hoard"] if self.it.rows else ["nan", "late-nan", "hoard-sessions"]), len(tricks))
            trick = hand.pop()
            invitation = (await self.operator("invite", "--stage", 1 if "hoard" in trick else self.rng.randint(1, STAGES))).stdout.strip()
            words = command("hostile-volunteer", self.rig.cluster["pool"], self.rig.cluster["model"], invitation, trick, 25)
            visit, child = await self.start("hostile", "hostile", words, trick=trick)
            await self.end(visit, child, None, 30)
            if visit["name"]:
                self.it.record["faults"].append(dict(do="hostile", how=trick, targets=[visit["name"]], began=visit["began"], applied=visit["joined"], undoing=math.inf, undone=math.inf, leader=False))
