"""Interrupts long answers far more often than record.py does, and holds each to a quiet pool's.

    interruptions.py nodes SEED    half of all answers are displaced, while auditors, gateways and volunteers fail
    interruptions.py resumed SEED  all are displaced, and one or both auditors are killed every few seconds
    interruptions.py placed SEED   volunteers of a shared link take over, and are killed or paused so that others move
    interruptions.py model SEED [MODEL WEIGHTS]
                                   just as a volunteer has begun to cheat, the pool changes to that model, and back

The answers have prefixes, later turns at either gateway, schemas, stop strings, penalties and several choices.
It needs root, exits as record.py does, and takes about three minutes on four cores.
"""

import asyncio
import json
import os
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import Any

import aiohttp
from rig import AUDITORS, GATEWAYS, Rig, broken, command, eventually, held, isolate, run, unproved
from workload import SHARED_PREFIX, WORDS, blank, coercing, path_of, take, with_prefix

Json = dict[str, Any]
LONG_SCHEMA = {"type": "array", "minItems": 25, "maxItems": 100, "items": {"enum": ["Oslo", "Lima", "Pune", "東京"]}}
KINDS: list[Json] = [
    {
        "response_format": {"type": "json_schema", "json_schema": {"name": "towns", "schema": LONG_SCHEMA}},
        "logit_bias": {str(ord(",")): 8},
    },
    {"stop": ["abbab a", "bb  ab"], "logit_bias": {str(ord(it)): 30 for it in "ab "}},
    {"frequency_penalty": 0.7, "presence_penalty": 0.5, "ignore_eos": True},
    {"ignore_eos": True},
]
CHEATER, USERS = "s2-0", 8


def scenario(size: int, more: str = "", model: str = "tiny", weights: str = "w8") -> str:
    nodes = f"stages = 2, pipelines = {size}, spares = {size - 1}, verifiers = 1, gateways = {size}, auditors = {size}"
    pool = f'model = "{model}", weights = "{weights}", {nodes}, classes = {{ exact = 1 }}'
    return f"duration_s = 100000\npool = {{ {pool} }}\n{more}"


def cheater(share: float, from_s: int) -> str:
    return f'[[cheater]]\nvolunteer = "{CHEATER}"\nattack = "skip"\nshare = {share}\nfrom_s = {from_s}\n'


def right_answer(quiet: Rig, body: Json) -> Json:
    afresh = {key: it for key, it in body.items() if key != "cache_control"}
    reply = quiet.call("POST", path_of(body), json=afresh | {"prompt_cache_key": os.urandom(8).hex()})
    if not reply.ok:
        unproved(f"the quiet pool said {reply.text}")
    take(seen := blank(), reply.json())
    return seen["choices"]


def draw_conversations(quiet: Rig, rng: random.Random, is_long: bool) -> list[list[Json]]:
    """An auditor writes ahead of its user, so only a long answer is likely to be in its hands when it dies."""
    conversations: list[list[Json]] = []
    for kind in KINDS * 5:
        body = kind | {"messages": [{"role": "user", "content": " ".join(rng.choices(WORDS, k=9))}], "logprobs": True}
        body |= {"max_tokens": 200, "n": rng.choice([1, 1, 3]), "seed": rng.randrange(9999), "return_token_ids": True}
        body = with_prefix(body, rng) | ({"max_tokens": 800, "n": 1} if is_long else {})
        conversations.append([])
        for _ in range(2 if is_long else 3):
            right = right_answer(quiet, body)
            conversations[-1].append({"body": body, "rights": [right]})
            said = [{"role": "assistant", "content": right["0"]["text"]}, {"role": "user", "content": "And then?"}]
            body = body | {"messages": body["messages"] + said}
    return conversations


async def ask(http: aiohttp.ClientSession, url: str, turn: Json, rng: random.Random) -> Json:
    check = rng.random() < 0.25
    body = turn["body"] | {
        "stream": True,
        "stream_options": {"include_usage": True},
        "hearthmesh": {"check": check} | coercing(turn["body"]),
    }
    seen = blank() | {"turn": turn, "check": check, "error": None, "url": url, "began": time.monotonic()}
    try:
        async with http.post(url + path_of(body), json=body) as reply:
            if reply.status != 200:
                seen["error"] = f"{reply.status} {await reply.text()}"
            async for line in reply.content:
                if line.startswith(b"data: {") and "error" in (part := json.loads(line[5:])):
                    seen["error"] = f"in the stream: {part['error']['message']}"
                elif line.startswith(b"data: {"):
                    take(seen, part)
    except TimeoutError:
        seen["error"] = "silence"
    except (aiohttp.ClientError, OSError):
        seen["error"] = "lost connection"
    return seen | {"ended": time.monotonic()}


async def under_load(
    rig: Rig, conversations: list[list[Json]], rng: random.Random, trouble: Callable[..., Awaitable[None]]
) -> list[Json]:
    answers, troubled = [], asyncio.ensure_future(trouble(rig, random.Random(rng.random())))

    async def user(token: str) -> None:
        headers, patience = {"Authorization": f"Bearer {token}"}, aiohttp.ClientTimeout(sock_read=60)
        async with aiohttp.ClientSession(headers=headers, timeout=patience, read_bufsize=1 << 20) as http:
            while not troubled.done():
                for turn in rng.choice(conversations):
                    seen = await ask(http, rig.nodes[rng.choice(GATEWAYS)]["url"], turn, rng)
                    answers.append(seen | {"token": token})
                    await asyncio.sleep(0.3 if seen["error"] else 0)

    await asyncio.gather(troubled, *(user(rig.new_token(f"user{it}")) for it in range(USERS)))
    return answers


async def fail_nodes(rig: Rig, rng: random.Random) -> None:
    for _ in range(30):
        name = rng.choice(rng.choice([AUDITORS] * 4 + [GATEWAYS, rig.role("volunteer")]))
        fail, mend = rng.choice([(rig.kill, rig.start)] * 2 + [(rig.pause, rig.resume)])
        await asyncio.to_thread(fail, name)
        await asyncio.sleep(rng.uniform(0.2, 2.5))
        mend(name)
        await asyncio.sleep(rng.uniform(1, 4))


async def kill_auditors(rig: Rig, rng: random.Random) -> None:
    for _ in range(25):
        names = rng.sample(AUDITORS, rng.randint(1, 2))
        await asyncio.to_thread(rig.kill, *names)
        rig.start(*names)
        await asyncio.sleep(rng.uniform(4, 8))


async def unsettle_placed(rig: Rig, rng: random.Random) -> None:
    link = run("invite", "--uses", 9, "--pool", rig.cluster["pool"], check=True).stdout.strip()

    def join(at: int) -> subprocess.Popen[bytes]:
        files = "--data-dir", rig.folder / f"stock{at}", "--key", rig.folder / f"stock{at}.key"
        return rig.spawn(command("volunteer", "--join", link, *files, *["--stages", 2] * (at == 0)), f"stock{at}")

    async def tell(order: str, machines: list[int]) -> None:
        for at in machines:
            await asyncio.to_thread(run, order, "--data-dir", rig.folder / f"stock{at}", check=True, timeout=90)

    machines = {at: join(at) for at in range(4)}
    await asyncio.sleep(10)
    await asyncio.to_thread(rig.kill, *rig.role("volunteer"))
    for is_killed in True, False, True, False:
        away = [0, rng.randint(1, 3)]
        for at in away * is_killed:
            machines[at].kill()
        await tell("pause", away * (not is_killed))
        await asyncio.sleep(22)
        machines |= {at: join(at) for at in away * is_killed}
        await tell("resume", away * (not is_killed))
        await asyncio.sleep(10)


async def change_model(other: tuple[str, str], rig: Rig, _: random.Random) -> None:
    for model, weights in other, ("tiny", "w8"):
        await asyncio.sleep(25)
        words = "change-model", model, "--weights", weights, "--pool", rig.cluster["pool"]
        await asyncio.to_thread(run, *words, check=True)
        print(f"changed to {weights} at {time.monotonic():.1f}")
    await asyncio.sleep(25)


def add_labels(rig: Rig, answers: list[Json], rng: random.Random) -> None:
    """Asks for checks of all wrong answers and some others, and then reads each receipt at both gateways."""
    for it in answers:
        if it["choices"] not in it["turn"]["rights"] or rng.random() < 0.2:
            rig.call("POST", f"/v1/receipts/{it['about']['receipt']}/check", token=it["token"])
    time.sleep(35)
    for it in answers:
        path = f"/v1/receipts/{it['about']['receipt']}"
        it["receipts"] = [rig.call("GET", path, gateway, it["token"]).json() for gateway in GATEWAYS]
        it["labels"] = (it["about"]["integrity"], *(receipt.get("status") for receipt in it["receipts"]))


def breaks(answers: list[Json], verdicts: list[Json]) -> Iterator[str]:
    flagged = {it["volunteer"] for it in verdicts if it["kind"] == "flagged"}
    yield from (f"{name} is honest, and was flagged" for name in flagged - {CHEATER})
    for it in answers:
        told = f"{it['began']:.1f} to {it['ended']:.1f}, {it['about']}, {it.get('receipts', [None])[0]}"
        if it["error"] == "silence" or not (it["error"] or it["about"]):
            yield f"neither an answer nor an error: {told}"
        if "labels" not in it:
            continue
        is_wrong, met_cheater = it["choices"] not in it["turn"]["rights"], CHEATER in it["about"]["route"].split(",")
        if is_wrong and (not met_cheater or "checked" in it["labels"]):
            yield f"wrong, though honest or checked: {list(it['turn']['body'])} {told}"
        if "tainted" in it["labels"] and not met_cheater:
            yield f"honest, and tainted: {told}"
        if met_cheater and CHEATER in flagged and set(it["labels"][1:]) != {"tainted"}:
            yield f"through the flagged, and not tainted: {told}"
        if it["labels"][0] == "checked" and set(it["labels"]) - {"checked", "tainted"}:
            yield f"no longer checked: {told}"
        if it["labels"][0] == "unverified" and "audited" in it["labels"]:
            yield f"unverified, and then audited: {told}"
        if it["check"] and it["labels"][0] not in ("checked", "tainted") and not it["about"].get("check"):
            yield f"not checked, with no reason: {told}"


def describe(it: Json) -> str:
    if it["error"] or not it["about"]:
        return str(it["error"])[:160]
    way = "volunteers" if "served_by" not in it["about"] else "both" if it["about"]["route"] else "displaced"
    way = "resumed" if way == "both" and len(it["choices"]) == 1 else way
    rights = it["turn"]["rights"]
    right = f"right for model {rights.index(it['choices'])}" if it["choices"] in rights else "WRONG"
    return f"{way}, {right}, {'/'.join(map(str, it['labels']))}, {it['receipts'][0].get('check') or ''}"


def main(what: str, seed: str, model: str = "tiny", weights: str = "original") -> None:
    isolate()
    rng = random.Random(seed)
    os.environ["HEARTHMESH_CANARY_SHARE"] = "0"
    with Rig(scenario(1)) as quiet:
        conversations = draw_conversations(quiet, rng, what == "resumed")
    if what == "model":
        with Rig(scenario(1, model=model, weights=weights)) as quiet:
            for turn in (turn for it in conversations for turn in it):
                turn["rights"].append(right_answer(quiet, turn["body"]))
    os.environ["HEARTHMESH_CANARY_SHARE"] = {"nodes": "0.5", "resumed": "1", "placed": "0.1", "model": "0.1"}[what]
    with Rig(scenario(2, cheater(0.5, 27 if what == "model" else 90))) as rig:
        (rig.folder / "prefix.txt").write_text(SHARED_PREFIX)
        for name in GATEWAYS:
            rig.nodes[name]["command"] += ["--shared-prefix", str(rig.folder / "prefix.txt")]
        rig.wire()
        # Only stock volunteers follow a change of model.
        for at, stage in enumerate([1, 2, 1, 2] * (what == "model")):
            word = run("invite", "--stage", stage, "--pool", rig.cluster["pool"], check=True).stdout.strip()
            joining = "--join", rig.url, "--invitation", word, "--data-dir", rig.folder / f"stock{at}"
            rig.spawn(command("volunteer", *joining, "--key", rig.folder / f"stock{at}.key"), f"stock{at}")
            if not eventually(lambda at=at: "Joined" in (rig.folder / f"stock{at}.log").read_text()):
                unproved("a stock volunteer did not join")
        troubles: dict[str, Callable[..., Awaitable[None]]] = {
            "nodes": fail_nodes,
            "resumed": kill_auditors,
            "placed": unsettle_placed,
            "model": partial(change_model, (model, weights)),
        }
        answers = asyncio.run(under_load(rig, conversations, rng, troubles[what]))
        if ended := [name for name in GATEWAYS + AUDITORS if not rig.alive(name)]:
            broken(f"{ended} ended unasked")
        whole = [it for it in answers if it["about"] and not it["error"]]
        add_labels(rig, whole, rng)
        verdicts = rig.call("GET", "/v1/verdicts").json()["verdicts"]
        (rig.folder / "answers.json").write_text(json.dumps(answers))
        wrong = [*breaks(answers, verdicts)]
        wrong += [f"{log.stem} panicked" for log in rig.folder.glob("*.log") if b"panicked" in log.read_bytes()]
    print(f"{len(answers)} requests, {sum(bool(it['cached']) for it in whole)} with cached tokens")
    print("verdicts:", [(it["kind"], it["volunteer"]) for it in verdicts])
    for words, count in sorted(Counter(map(describe, answers)).items()):
        print(f"{count:6} {words}")
    if wrong:
        broken(f"{dict(Counter(it.split(':')[0] for it in wrong))}\n" + "\n".join(wrong[:: 1 + len(wrong) // 10]))
    if len(whole) < 100 or all(it["error"] for it in answers[-20:]):
        unproved("too few were answered, or none at the end")
    held(f"{len(whole)} answers")


if __name__ == "__main__":
    main(*sys.argv[1:])
