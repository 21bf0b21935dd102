"""What users and the operator do beside asking: comparisons, limits, quotas, cases and disputes. It judges nothing."""
import asyncio, json, shutil, subprocess
from pathlib import Path

from rig import AUDITORS, GATEWAYS, VERIFIERS, run
from workload import path_of

KEYS = "comparisons volleys quotas readiness cases forgeries disputes hoards keyed issuers ruins downgrades".split()
RATE, VOLLEY = 2, 12


class Errands:
    def __init__(self, recorder, rng):
        self.it, self.rig, self.rng, self.record = recorder, recorder.rig, rng, recorder.record
        self.hasty, self.doubter, self.victim = self.rig.new_token("hasty", rate=RATE), self.rig.new_token("doubter"), self.rig.new_token("victim")
        self.comparer = self.rig.new_token("comparer")
        self.short = min(recorder.rows.bodies, key=lambda it: len(str(it))) if recorder.rows else {"model": "hearthmesh", "prompt": "the river", "max_tokens": 1}

    def loops(self):
        loops = [(12, self.volley), (.7, self.doubt), (1, self.note_cases), (20, self.forge)] + [(2, self.compare), (45, self.hoard), (5, self.keep_apart)] * (not self.it.rows)
        return loops + [(1, lambda it=it: self.note_readiness(it)) for it in VERIFIERS + GATEWAYS]

    async def compare(self):
        """The right answer, or the right answer with one token changed."""
        entry = self.rng.choice([it for it in self.it.catalogue if len(it["prompt_ids"]) + it["body"]["max_tokens"] < 300])
        index, gateway, body = self.rng.choice(sorted(entry["right"])), self.rng.choice(GATEWAYS), entry["body"] | {"hearthmesh": {"exact": True}}
        tokens = list(entry["right"][index]["tokens"])
        changed = self.rng.randrange(len(tokens)) if self.rng.random() < .5 else None
        if changed is not None:
            tokens[changed] = 40 + (tokens[changed] == 40)
        path = path_of(body).replace("completions", "comparisons")
        began, ended, code, said = await self.it.call("POST", gateway, path, self.comparer, json=body | {"answer": {"token_ids": tokens, "choice": int(index)}})
        found = [said["status"], said["first_difference"]] if code == 200 else said
        self.record["comparisons"].append(dict(gateway=gateway, began=began, ended=ended, code=code, changed=changed, found=found))

    async def volley(self):
        gateway = self.rng.choice(GATEWAYS)
        replies = await asyncio.gather(*(self.it.call("POST", gateway, path_of(self.short), self.hasty, json=self.short) for _ in range(VOLLEY)))
        self.record["volleys"].append(dict(gateway=gateway, began=min(it[0] for it in replies), ended=max(it[1] for it in replies), rate=RATE,
                                           codes=[it[2] for it in replies], words=sorted({json.dumps(it[3]) for it in replies if it[2] == 429})))

    async def doubt(self):
        """Asks one gateway for an answer, and either one for its check."""
        owner = self.rng.choice(GATEWAYS)
        began, _, code, body = await self.it.call("POST", owner, path_of(self.short), self.doubter, json=self.short)
        if code == 200:
            receipt = (body.get("hearthmesh") or body["parameters"])["receipt"]
            _, ended, code, body = await self.it.call("POST", self.rng.choice(GATEWAYS), f"/v1/receipts/{receipt}/check", self.doubter)
            self.record["quotas"].append(dict(gateway=owner, began=began, ended=ended, code=code, is_spent="quota" in json.dumps(body)))

    async def hoard(self):
        """One user sends 48 prompts, and then the last of them again. Another sends one prompt before that, and again after."""
        hoarder, other = [await asyncio.to_thread(self.rig.new_token, f"{name}{len(self.record['hoards'])}") for name in ("hoarder", "bystander")]
        prompts, began, cached, routes = [self.rng.choices(range(40, 120), k=34) for _ in range(48)], self.it.now(), [], []
        for token, prompt in [(other, prompts[0]), *((hoarder, it) for it in [*prompts, prompts[-1]]), (other, prompts[0])]:
            _, ended, code, body = await self.it.call("POST", GATEWAYS[1], "/v1/completions", token, json=self.short | {"prompt": prompt, "user": "ada"})
            if code != 200:
                return
            cached.append(body["usage"]["prompt_tokens_details"]["cached_tokens"])
            routes.append(body["hearthmesh"]["route"].split(","))
        self.record["hoards"].append(dict(began=began, ended=ended, route=routes[0], last=cached[-2], first=cached[-1]))

    async def keep_apart(self):
        """One prompt under one `prompt_cache_key`, then under another, and again under that."""
        gateway, prompt, cached = self.rng.choice(GATEWAYS), self.rng.choices(range(40, 120), k=40), []
        for key in "abb":
            _, _, code, body = await self.it.call("POST", gateway, "/v1/completions", self.comparer, json=self.short | {"prompt": prompt, "prompt_cache_key": key})
            if code != 200:
                return
            cached.append(body["usage"]["prompt_tokens_details"]["cached_tokens"])
        self.record["keyed"].append(dict(gateway=gateway, other=cached[1], same=cached[2]))

    async def note_readiness(self, node):
        began, ended, code, _ = await self.it.call("GET", node, "/readyz", raw=True)
        self.record["readiness"].append(dict(node=node, began=began, ended=ended, code=code))

    async def note_cases(self):
        """Who is in quarantine or due there, which of those are in it, and which in `exact`."""
        gateway = self.rng.choice(GATEWAYS)
        began, ended, code, body = await self.it.call("GET", gateway, "/v1/cases", self.it.operator)
        if code == 200:
            due = [it["volunteer"] for it in body["cases"]]
            pages = await asyncio.gather(*(self.it.call("GET", gateway, f"/v1/cases/{name}", self.it.operator) for name in due))
            held = [name for name, page in zip(due, pages) if '"quarantined": true' in json.dumps(page[3])]
            exact = [it["volunteer"] for it in body["cases"] if it["exact"]]
            self.record["cases"].append(dict(began=began, ended=ended, due=due, held=held, exact=exact))

    async def forge(self):
        """A node's key stands in for the issuer's."""
        key = self.rig.folder / "thief/issuer.key"
        key.parent.mkdir(exist_ok=True)
        shutil.copy(self.rig.folder / f"pool/keys/{self.rng.choice(['gateway', 'auditor', 'verifier'])}-0.key", key)
        made = await asyncio.to_thread(run, "token", "thief", "--issuer", key, "--pool", self.rig.cluster["pool"])
        await asyncio.to_thread(self.rig.operate, "revoke", "token", self.victim, "--issuer", key)
        codes = [(await self.it.call("GET", self.rng.choice(GATEWAYS), "/v1/tainted", token))[2] for token in (made.stdout.strip(), self.victim)]
        self.record["forgeries"].append(dict(at=self.it.now(), forged=codes[0], victim=codes[1]))

    def dispute(self, index):
        """From an empty folder, as the runbook has it; and then with one bit of the evidence changed."""
        folder = self.rig.folder / "dispute"
        folder.mkdir()
        fetched = run("evidence", "fetch", index, "--from", self.rig.url, "--token", self.it.operator, cwd=folder)
        note = dict(index=index, fetched=fetched.returncode, words=fetched.stderr[-200:], whole=None, changed=None)
        if not fetched.returncode:
            check = fetched.stdout.splitlines()[-1].split()[1:]
            note["whole"], file = run(*check, cwd=folder).returncode, folder / check[2]
            spoilt = bytearray(file.read_bytes())
            spoilt[(at := self.rng.randrange(len(spoilt)))] ^= 1 << self.rng.randrange(8)
            file.write_bytes(spoilt)
            note |= dict(changed=run(*check, cwd=folder).returncode, at=at)
        shutil.rmtree(folder)
        self.record["disputes"].append(note)

    async def replace_issuer(self):
        async def codes(method, path, token, **how): return [(await self.it.call(method, gateway, path, token, raw=True, **how))[2] for gateway in GATEWAYS]
        async def serving(): return (await self.it.call("GET", GATEWAYS[0], "/v1/status"))[3]["reachable"]
        unused, before = run("invite", "--stage", 1, "--pool", self.rig.cluster["pool"]).stdout.strip(), await serving()
        if await asyncio.to_thread(self.rig.operate, "rotate", "issuer"):
            await asyncio.sleep(3)
            self.record["issuers"].append(dict(old=await codes("GET", "/v1/tainted", self.victim) + await codes("GET", "/v1/join/pool", unused), before=before, after=await serving(),
                                               new=await codes("POST", path_of(self.short), self.rig.new_token("newcomer"), json=self.short)))

    async def ruin(self):
        """Three verifiers lose their disks at once, and nobody restores them."""
        await asyncio.to_thread(self.rig.kill, *VERIFIERS)
        for name in self.rng.sample(VERIFIERS, 3):
            self.rig.swap_disk(name, "empty")
        self.rig.start(*VERIFIERS)
        for _ in range(6):
            await asyncio.sleep(1)
            replies = await asyncio.gather(*(self.it.call("GET", node, "/v1/verdicts") for node in VERIFIERS + GATEWAYS))
            self.record["ruins"] += [dict(code=code, chain=body["verdicts"] if code == 200 else None) for _, _, code, body in replies]

    def downgrade(self, name):
        """Starts a node on its folder, marked as a later version would leave it."""
        def files(): return {str(it): it.read_bytes() for it in disk.rglob("*") if it.is_file()}
        self.rig.kill(name)
        mark = next((disk := Path(self.rig.nodes[name]["data_dir"])).glob("format-*"), None)
        if mark:
            mark.rename(disk / f"format-{int(mark.name[7:]) + 1}")
            before = files()
            code = subprocess.run(["timeout", "20", *self.rig.nodes[name]["command"]], capture_output=True).returncode
            self.record["downgrades"].append(dict(node=name, code=code, is_untouched=files() == before))

    async def close(self):
        for verdict in list(self.it.verdicts):
            await asyncio.to_thread(self.dispute, verdict["index"])
        await self.replace_issuer()
        await self.ruin()
        for name in GATEWAYS[0], AUDITORS[0], self.rng.choice(VERIFIERS), "s1-2":
            await asyncio.to_thread(self.downgrade, name)
