"""A language model's users, who ask for completions over OpenAI's API."""

import asyncio
import contextlib
import json
import random
import tomllib
from pydoc_data.topics import topics

import aiohttp
from common import now

from recorder.clients import NO_REPLY, at_most, bearing

# Longer than the minute for which a request may queue.
SILENCE = aiohttp.ClientTimeout(sock_connect=70, sock_read=70)
GREEDY = dict(model="hearthmesh", temperature=0, ignore_eos=True, return_token_ids=True, logprobs=2)
# A user has 20 full checks at each gateway, and a few are kept for the end.
FULL_CHECK_ONE_IN = 300
FIELDS = dict(town=dict(enum=["Oslo", "Lima"]), rain=dict(type="boolean"))
SCHEMA = dict(type="object", properties=FIELDS, required=list(FIELDS), additionalProperties=False)


class Completions:
    is_private, drain_s, connections = True, 10, dict(force_close=True)

    def __init__(self, scenario):
        self.scenario, self.rng = scenario, random.Random(scenario["traffic"]["seed"])
        self.prompts = make_prompts(scenario["traffic"], self.rng)
        if shares := scenario["traffic"].get("wishes"):
            add_wishes(self.prompts, shares, self.rng)

    async def learn_right_answers(self, clients):
        """From a pool with no cheater and no fault. Where users have wishes, in `exact` and checked."""
        surely = dict(hearthmesh=dict(exact=True, check=True)) if self.scenario["traffic"].get("wishes") else {}
        asking = (self.ask(clients, "gateway:0", number, prompt | surely, is_stream=False) for number, prompt in enumerate(self.prompts))
        self.right = await at_most(24, asking)
        self.schedule = list(self.requests(clients.gateways))

    def requests(self, gateways):
        """When each is due, and the arguments of `ask`. Arrivals are Poisson."""
        traffic, rng, due_s = self.scenario["traffic"], self.rng, 0
        while (due_s := due_s + rng.expovariate(traffic["rate"])) < self.scenario["duration_s"]:
            number = rng.randrange(len(self.prompts))
            is_stream = rng.random() >= traffic["whole_share"]
            cancel_after = rng.randint(1, self.prompts[number]["max_tokens"]) if rng.random() < traffic["cancel_share"] else None
            yield due_s, rng.choice(gateways), number, self.prompts[number], is_stream, cancel_after

    async def ask(self, clients, gateway, number, prompt, is_stream=True, cancel_after=None):
        """`end` is `done`, `cancelled`, `error` (a clear one) or `cut`. `status` is 200 only for a whole answer."""
        note = dict(gateway=gateway, prompt=number, sent=now(), status=None, end="cut", tokens=[], logprobs=[], margins=[], times=[], text="", ids=[])
        note |= dict(wishes=prompt.get("hearthmesh", {}), choices={})
        clients.requests.append(note)
        url = clients.url(gateway, "/v1/chat/completions" if "messages" in prompt else "/v1/completions")
        try:
            asked = GREEDY | prompt | dict(stream=is_stream)
            async with await clients.post(url, json=asked, timeout=SILENCE) as response:
                if response.status != 200:
                    note.update(status=response.status, error=await response.text(), end="error")
                elif is_stream:
                    await take_stream(note, response, cancel_after)
                else:
                    take(note, json.loads(await response.read()))
                    note.update(end="done", status=200)
        except NO_REPLY as error:
            note["error"] = repr(error)
        note["done"] = now()
        if note["ids"]:
            await clients.look(note, random.choice(clients.gateways))
        if note["end"] == "done" and random.randrange(FULL_CHECK_ONE_IN) == 0:
            await clients.ask_for_full_check(note)
        return note

    def bystanders(self, clients):
        """Users who look up receipts all along, recent ones and old ones; and an operator."""

        async def keep_looking(gateway, among_last):
            while True:
                await asyncio.sleep(0.03)
                if notes := [note for note in clients.requests[-among_last:] if note["ids"]]:
                    await clients.look(random.choice(notes), gateway)

        looking = [keep_looking(gateway, among) for gateway in clients.gateways for among in (100, 10**6)]
        return [clients.keep_watching_cases(), *looking, *self.greedy_connections(clients)]

    def greedy_connections(self, clients):
        """Another user's, which are not recorded. Each reads nothing of its answer for a while, or hangs up after a few tokens."""
        if not (greedy := self.scenario.get("greedy")):
            return []
        rng, token = random.Random(self.scenario["traffic"]["seed"] + 1), clients.pool.new_token("greedy")
        prompts, until = make_prompts(greedy | dict(prompts=100), rng), now() + self.scenario["duration_s"]

        async def keep_asking():
            while now() < until:
                url, asked = clients.url(rng.choice(clients.gateways), "/v1/completions"), GREEDY | rng.choice(prompts) | dict(stream=True)
                with contextlib.suppress(*NO_REPLY):
                    async with clients.session.post(url, json=asked, headers=bearing(token), timeout=SILENCE, read_bufsize=1024) as response:
                        if response.status == 200 and rng.random() < greedy["unread_share"]:
                            await asyncio.sleep(rng.uniform(0, greedy["hold_s"]))
                        else:
                            await response.content.read(rng.randrange(1, 1024))
                        response.close()
                await asyncio.sleep(0.05)

        return [keep_asking() for _ in range(greedy["connections"])]

    async def wind_down(self, clients):
        for note in sorted((r for r in clients.requests if r["end"] == "done"), key=lambda r: r["done"])[-6:]:
            await clients.ask_for_full_check(note)

    async def close(self, clients, _flagged):
        await at_most(8, (clients.look_finally(request) for request in clients.requests if request["ids"]))
        stages = tomllib.loads(self.scenario["pool"])["pool"]["stages"]
        return dict(model="language", stages=stages, prompts=self.prompts, right=self.right, has_greedy_user="greedy" in self.scenario)


def make_prompts(traffic, rng):
    """One in ten has the longest prompt, and one in twenty the longest answer. The rest are about the usual size."""
    prose = " ".join(" ".join(topics.values()).split())

    def size(key, is_longest):
        usual, longest = traffic[key]
        return longest if is_longest else min(longest, 1 + int(usual * rng.lognormvariate(0, 0.8)))

    cuts = [(rng.randrange(len(prose) // 2), size("characters", n % 10 == 0)) for n in range(traffic["prompts"])]
    return [dict(prompt=prose[at : at + count], max_tokens=size("tokens", n % 20 == 1)) for n, (at, count) in enumerate(cuts)]


def add_wishes(prompts, shares, rng):
    """Some ask for `exact`, for a check, for several sampled choices, or for a schema."""
    for number, prompt in enumerate(prompts):
        wanted = {wish: rng.random() < share for wish, share in shares.items()}
        prompt.update(logprobs=8, hearthmesh=dict(exact=wanted["exact"], check=wanted["check"]))
        if wanted["choices"]:
            prompt.update(n=3, temperature=1, seed=number)
        if wanted["schema"]:
            prompt.update(messages=[dict(role="user", content=prompt.pop("prompt"))], logprobs=True, top_logprobs=8)
            prompt.update(ignore_eos=False, max_tokens=80, response_format=dict(type="json_schema", json_schema=dict(name="weather", schema=SCHEMA)))


async def take_stream(note, response, cancel_after):
    async for line in response.content:
        if line.strip() == b"data: [DONE]":
            note.update(end="done", status=200)
        elif line.startswith(b"data:") and line.endswith(b"\n"):
            take(note, json.loads(line[5:]))
            if cancel_after and len(note["tokens"]) >= cancel_after:
                note["end"] = "cancelled"
                return response.close()


def take(note, chunk):
    if "error" in chunk:
        note.update(end="error", error=json.dumps(chunk))
        if not note["ids"]:
            # A refusal that came after the stream's head.
            note["status"] = chunk["error"]["status"]
        return
    if chunk["id"] not in note["ids"]:
        note["ids"].append(chunk["id"])
    if usage := chunk.get("usage"):
        note["cached"] = usage["prompt_tokens_details"]["cached_tokens"]
    if about := chunk.get("hearthmesh"):
        note.update(about, route=[name for name in about["route"].split(",") if name])
    for choice in chunk["choices"]:
        choice = choice if "text" in choice else as_text(choice)
        if note["wishes"]:
            take_choice(note, choice)
        note["text"] += choice["text"]
        note["tokens"] += choice["token_ids"]
        note["times"] += [now()] * len(choice["token_ids"])
        if chances := choice["logprobs"]:
            note["logprobs"] += chances["token_logprobs"]
            note["margins"] += [max(top.values()) - min(top.values()) for top in chances["top_logprobs"]]


def take_choice(note, choice):
    kept = note["choices"].setdefault(str(choice["index"]), dict(tokens=[], logprobs=[], tops=[], text=""))
    chances = choice["logprobs"] or {}
    kept["tokens"] += choice["token_ids"]
    kept["logprobs"] += chances.get("token_logprobs", [])
    kept["tops"] += chances.get("top_logprobs", [])
    kept.update(text=kept["text"] + choice["text"], finish=choice["finish_reason"] or kept.get("finish"))


def as_text(choice):
    """A chat's choice, in the form of a text's."""
    picks = (choice["logprobs"] or {}).get("content", [])
    tops = [{rival["token"]: rival["logprob"] for rival in reversed(pick["top_logprobs"])} for pick in picks]
    said = choice.get("message") or choice["delta"]
    chances = dict(token_logprobs=[pick["logprob"] for pick in picks], top_logprobs=tops)
    return choice | dict(text=said.get("content") or "", token_ids=choice.get("token_ids", []), logprobs=chances)
