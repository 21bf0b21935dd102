"""Stock volunteers in odd places: behind a link that breaks or lies, under a cap on their upload, and on a backend that gives no finite result."""
import asyncio, contextlib, re, signal, subprocess

import numpy as np
from aiohttp import ClientError, web

from guests import Backend, Guests
from rig import GATEWAYS, command

CAP_KBIT, CAPPED_S = 50, 30


class Oddities(Guests):
    async def come(self):
        while True:
            for visit in self.cut_off, self.lied_to, self.not_finite, self.capped:
                if self.it.now() > self.until:
                    return
                await visit(f"oddity{self.it.now():.1f}")

    async def behind(self, why, home, carry, seen):
        """Joins through a proxy. `carry` gives what is to be passed on of a download of the weights."""
        async def relay(request):
            url, headers = self.rig.nodes[gateway]["url"] + request.path_qs, {key: value for key, value in request.headers.items() if key != "Host"}
            try:
                async with self.it.http.get(url, headers=headers, auto_decompress=False) as reply:
                    body, passed = await reply.read(), web.StreamResponse(status=reply.status, headers=reply.headers)
            except (ClientError, OSError):
                return web.Response(status=502)
            part = carry(body) if request.path.endswith("model") and reply.ok else body
            with contextlib.suppress(ClientError, OSError):
                await passed.prepare(request)
                await passed.write(part)
            if len(part) < len(body) and request.transport:
                request.transport.close()
            return passed
        gateway, proxy = self.rng.choice(GATEWAYS), web.ServerRunner(web.Server(relay))
        await proxy.setup()
        await web.TCPSite(proxy, "127.0.0.1", 0).start()
        words = command("volunteer", "--join", f"http://127.0.0.1:{proxy.addresses[0][1]}", "--invitation", await self.invite(), "--threads", 1)
        visit, child = await self.start(why, home, words)
        await self.end(visit, child, signal.SIGINT)
        await proxy.cleanup()
        visit |= seen

    async def cut_off(self, home):
        """Each download breaks after 40% of the whole."""
        def carry(body):
            seen["size"] = max(seen["size"], len(body))
            part = body[:seen["size"] * 2 // 5]
            seen.update(cuts=seen["cuts"] + (len(part) < len(body)), carried=seen["carried"] + len(part))
            return part
        await self.behind("cut off", home, carry, seen := dict(size=0, cuts=0, carried=0))

    async def lied_to(self, home):
        """One bit of each download is changed."""
        def carry(body):
            seen["spoilt"], at = True, self.rng.randrange(len(body))
            return body[:at] + bytes([body[at] ^ 1]) + body[at + 1:]
        await self.behind("lied to", home, carry, seen := dict(spoilt=False))

    async def not_finite(self, home):
        def step(x, **_):
            steps.append(len(x))
            return np.full_like(x, [np.nan, np.inf][len(steps) % 2])
        steps = []
        with Backend(step) as backend:
            visit, child = await self.join("not finite", home, await self.invite(), "--backend", backend.url, "--skip-self-test", "--class", "bf16", "--threads", 1, steps=0)
            if visit["name"]:
                await asyncio.sleep(15)
                visit["steps"] = sum(map(bool, steps))
                await self.end(visit, child, signal.SIGINT)

    async def capped(self, home):
        visit, child = await self.join("capped", home, await self.invite(), "--upload-kbit", CAP_KBIT, "--threads", 1, cap_kbit=CAP_KBIT)
        if visit["name"]:
            sent, visit["sent"] = {}, []
            while self.it.now() < visit["joined"] + CAPPED_S:
                await asyncio.sleep(1)
                listed = (await asyncio.to_thread(subprocess.run, ["ss", "-HtipO"], capture_output=True, text=True)).stdout
                sent |= {(a, b): int(count) for a, b, count in re.findall(rf"(\S+) +(\S+) +users:.*pid={child.pid},.* bytes_acked:(\d+)", listed)}
                visit["sent"].append([self.it.now(), sum(sent.values()) * 8 / 1000])
            await self.end(visit, child, signal.SIGINT)
