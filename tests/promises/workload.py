"""What a seed draws: the requests with their right answers, the cheaters and the faults."""
import asyncio, gzip, json, math, time, zlib

import aiohttp
from gguf import GGUFReader

from private_errands import SECRET, with_secret
from rig import AUDITORS, GATEWAYS, STAGES, VERIFIERS, cell_count, in_cell, unproved

# ---- What is asked

WORDS = """the a of river stone why how village winter bread light harbour seven quickly under garden letter mountain tell me about
copper engine song market old new child travels keeps opens between because morning salt window story north""".split()
SCHEMA = {"type": "object", "additionalProperties": False, "required": ["town", "days"],
          "properties": {"town": {"enum": ["Oslo", "Lima", "Pune"]}, "days": {"type": "array", "maxItems": 6, "items": {"type": "boolean"}}}}

TOOLS = [{"type": "function", "function": {"name": "trip", "parameters": SCHEMA}},
         {"type": "function", "function": {"name": "count", "parameters": {"type": "object", "additionalProperties": False, "required": ["to"],
                                                                           "properties": {"to": {"type": "integer", "minimum": -3, "maximum": 120}}}}}]
# Values that are hard to keep to, each with the characters that lead astray. A pool may refuse these, but not break them.
HARD = [({"enum": [1234567890123456789, 1234567890123456799]}, ""), ({"type": "number", "exclusiveMinimum": 0, "maximum": .01}, "0}"),
        ({"type": "string", "pattern": '^[^<>"&]{1,8}$'}, '\\"'),
        ({"type": "object", "patternProperties": {"^[ab]$": {"type": "null"}}, "additionalProperties": False, "minProperties": 2, "maxProperties": 2}, "a")]


SHARED_PREFIX = " ".join(WORDS) + "\n"


def is_hard(body):
    return body.get("response_format", {}).get("json_schema", {}).get("name") == "hard"


def coercing(body):
    """What its `hearthmesh` object needs beside the rest, since a model with random weights fits no schema by itself."""
    return {"coerce": True} if "response_format" in body or "tools" in body else {}


def as_shown(body):
    """Its messages, with its schema where the manual says that the model is shown it."""
    if "response_format" not in body:
        return body["messages"]
    schema, before, after = dict(body["response_format"]["json_schema"]["schema"]), "Answer in JSON that fits", ""
    listed = schema.get("properties", {})
    if listed and schema.get("type") == "object" and schema.get("additionalProperties") is False and set(listed) <= set(schema.get("required", [])):
        del schema["additionalProperties"]
        keys = [json.dumps(it, ensure_ascii=False) for it in listed]
        before, after = f"Answer with a JSON object that has the keys {', '.join(keys)}. It has to fit", f" Begin with {{{keys[0]}:"
    schema = json.dumps(schema, separators=(",", ":"), ensure_ascii=False)
    words = f"{before} this JSON Schema:\n{schema}\nWrite dates as YYYY-MM-DD and numbers with no separators. If you were not given a value, write null.{after}"
    first, *rest = body["messages"]
    return [first | {"content": f"{first['content']}\n\n{words}"}, *rest] if first["role"] == "system" else [{"role": "system", "content": words}, first, *rest]


def draw_body(rng, scale):
    def text(count): return " ".join(rng.choices(WORDS, k=max(2, int(count))))
    kind = rng.choices(["plain", "long answer", "long prompt", "choices", "many choices", "schema", "tools", "hard"], [62, 12, 3, 9, 1, 5, 5, 3])[0]
    prompt = text(rng.uniform(300, 900) * scale if kind == "long prompt" else rng.lognormvariate(2.3, .8) * min(1, 2 * scale))
    tokens = rng.randint(150, 400) if kind == "long answer" else rng.choice([1, 2, *[rng.randint(8, 70)] * 12])
    body = {"model": "hearthmesh", "max_tokens": max(1, int(tokens * scale)), "seed": rng.randrange(1 << 30), "return_token_ids": True,
            "temperature": rng.choice([0, .7, 1, 1]), "n": {"choices": rng.randint(2, 4), "many choices": 16}.get(kind, 1)}
    if kind in ("schema", "tools", "hard") or rng.random() < .5:
        body |= {"messages": [{"role": "user", "content": prompt}], "logprobs": True}
    else:
        body |= {"prompt": prompt, "logprobs": 0}
    if kind == "schema":
        return body | {"max_tokens": 60, "response_format": {"type": "json_schema", "json_schema": {"name": "trip", "schema": SCHEMA}}}
    if kind == "tools":
        choice = rng.choice(["required", {"type": "function", "function": {"name": "count"}}])
        return body | {"max_tokens": 120, "n": rng.choice([1, 2]), "tools": TOOLS, "tool_choice": choice, "parallel_tool_calls": False} | rng.choice([{}, {"stop": ["\n", '"']}])
    if kind == "hard":
        value, favoured = rng.choice(HARD)
        schema = {"type": "object", "properties": {"value": value}, "required": ["value"], "additionalProperties": False}
        return body | {"max_tokens": 60, "logit_bias": {str(ord(it)): 20 for it in favoured}, "response_format": {"type": "json_schema", "json_schema": {"name": "hard", "schema": schema}}}
    extras = [{"ignore_eos": True}, {"top_p": .9}, {"top_k": 20}, {"frequency_penalty": .7, "presence_penalty": .3}, {"stop": ["ing", "the", "er "]}]
    for extra, chance in zip(extras, [.7, .2, .1, .2, .12]):
        body |= extra if rng.random() < chance else {}
    return body


def with_prefix(body, rng):
    """Two fifths begin with the operator's prefix, and some with one of two that their token declares."""
    how, own = rng.choice(["operator", "operator", "key", "mark", None]), " ".join(sorted(WORDS, reverse=rng.random() < .5)) + "\n"
    if how is None:
        return body
    start = SHARED_PREFIX if how == "operator" else own
    body = body | ({"prompt_cache_key": "shop"} if how == "key" else {})
    if "prompt" in body:
        return body | {"prompt": start + body["prompt"]}
    return body | {"messages": [{"role": "system", "content": start}, *body["messages"]]} | ({"cache_control": {"type": "ephemeral"}} if how == "mark" else {})


def path_of(body):
    return "/v2/models/hearthmesh/infer" if "inputs" in body else "/v1/chat/completions" if "messages" in body else "/v1/completions"


def take(seen, part):
    """Adds a response, or one chunk of a stream, to what has been seen of an answer."""
    seen["ids"] = sorted({*seen["ids"], part["id"]})
    seen["about"] = part.get("hearthmesh") or seen["about"]
    seen["prompt_ids"] = part.get("prompt_token_ids") or seen["prompt_ids"]
    seen["cached"] = ((part.get("usage") or {}).get("prompt_tokens_details") or {}).get("cached_tokens", seen["cached"])
    for given in part["choices"]:
        choice = seen["choices"].setdefault(str(given["index"]), {"tokens": [], "logprobs": [], "rivals": [], "text": "", "ends": [], "calls": []})
        logprobs = given.get("logprobs") or {}
        choice["tokens"] += given.get("token_ids") or []
        choice["logprobs"] += logprobs.get("token_logprobs") or [it["logprob"] for it in logprobs.get("content") or []]
        rivals = logprobs.get("top_logprobs") or [{top["token"]: top["logprob"] for top in it["top_logprobs"]} for it in logprobs.get("content") or []]
        choice["rivals"] += filter(None, rivals)
        choice["text"] += given.get("text") or (given.get("message") or given.get("delta") or {}).get("content") or ""
        for at, call in enumerate((given.get("message") or given.get("delta") or {}).get("tool_calls") or []):
            at = call.get("index", at)
            choice["calls"] += [["", ""]] * (at == len(choice["calls"]))
            choice["calls"][at] = [so_far + (call["function"].get(key) or "") for so_far, key in zip(choice["calls"][at], ("name", "arguments"))]
        choice["ends"] += [given["finish_reason"]] if given.get("finish_reason") else []
        seen["prompt_ids"] = given.get("prompt_token_ids") or seen["prompt_ids"]


def blank():
    return {"ids": [], "about": None, "prompt_ids": None, "cached": None, "choices": {}}


async def ask_quiet_pool(quiet, rng, count, scale, prefixes=False, rivals=False, secrets=False):
    """Draws the requests, and gets each one's right answer: `exact` and `checked`, from a pool with no cheater and no fault."""
    catalogue, room = [], asyncio.Semaphore(4)

    async def conversation(body, turns):
        before = None
        for turn in range(turns):
            # With a key of its own, the right answer owes nothing to any cache.
            afresh = {key: it for key, it in body.items() if key != "cache_control"} | {"prompt_cache_key": str(body["seed"])}
            async with room, http.post(quiet.url + path_of(body), json=afresh | {"hearthmesh": {"exact": True, "check": True} | coercing(body)}) as reply:
                got = await reply.json()
            if reply.status != 200 and is_hard(body):
                return
            if reply.status != 200 or got["hearthmesh"]["integrity"] != "checked":
                unproved(f"the quiet pool gave no checked answer: {str(got)[-400:]}")
            take(right := blank(), got)
            catalogue.append({"body": body, "right": right["choices"], "prompt_ids": right["prompt_ids"], "next": None, "turn": turn})
            if before is not None:
                catalogue[before]["next"] = len(catalogue) - 1
            before = len(catalogue) - 1
            if turn + 1 < turns:
                said = [{"role": "assistant", "content": right["choices"]["0"]["text"]}, {"role": "user", "content": "And then?" + SECRET * (secrets and body["seed"] % 5 == 0)}]
                body = body | {"messages": body["messages"] + said, "seed": body["seed"] + 1}

    bodies = [draw_body(rng, scale) for _ in range(count)]
    turns = [rng.choice([1, 1, 3, 5]) if "messages" in it and it["max_tokens"] < 80 * scale and len(str(it)) < 700 else 1 for it in bodies]
    bodies = [with_prefix(it, rng) for it in bodies] if prefixes else bodies
    bodies = [it | ({"top_logprobs": 5} if "messages" in it else {"logprobs": 5}) for it in bodies] if rivals else bodies
    bodies = [with_secret(it, rng) for it in bodies] if secrets else bodies
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {quiet.token}"}) as http:
        await asyncio.gather(*map(conversation, bodies, turns))
    return catalogue


def chat_prompts(quiet, record):
    """The text of each chat without tools, and the bytes of the prompts' tokens, in hex. Both models have ChatML and byte-level BPE."""
    fields = GGUFReader(quiet.folder / "pool/model/ends.gguf").fields
    system = [{"role": "system", "content": "You are a helpful AI assistant named SmolLM, trained by Hugging Face"}] * (record["model"] == "smol")
    tokens, printable = fields["tokenizer.ggml.tokens"].contents(), [*range(33, 127), *range(161, 173), *range(174, 256)]
    byte_of = {chr(it): it for it in printable} | {chr(256 + at): it for at, it in enumerate(sorted(set(range(256)) - set(printable)))}
    chats = {str(at): "".join(f"<|im_start|>{said['role']}\n{said['content']}<|im_end|>\n" for said in system * (as_shown(body)[0]["role"] != "system") + as_shown(body)) + "<|im_start|>assistant\n"
             for at, it in enumerate(record["catalogue"]) if "messages" in (body := it["body"]) and "tools" not in body}
    used = {token for it in record["requests"] for token in it["prompt_ids"] or []}
    return dict(chats=chats, spellings={str(it): bytes(map(byte_of.get, tokens[it])).hex() for it in used})


async def score_coarse(quiet, record, seconds):
    """A coarse answer may rightly leave the exact one. Gets the reference's log-probabilities along its own tokens."""
    todo, deadline = [], time.monotonic() + seconds
    for request in record["requests"]:
        entry = record["catalogue"][request["entry"]]
        for index, choice in request["choices"].items():
            if not request["exact"] and choice["tokens"] != entry["right"][index]["tokens"][:len(choice["tokens"])]:
                todo.append((len(((request["about"] or {}).get("route") or "").split(",")) != STAGES, entry, choice))
    todo.sort(key=lambda it: it[0])

    async with aiohttp.ClientSession() as http:
        async def lane(number):
            headers = {"Authorization": f"Bearer {quiet.new_token(f'scorer{number}')}"}
            while todo and time.monotonic() < deadline:
                _, entry, choice = todo.pop()
                body = {"model": "hearthmesh", "prompt": entry["prompt_ids"], "max_tokens": len(choice["tokens"]), "temperature": 0,
                        "answer": {"token_ids": choice["tokens"]}}
                async with http.post(quiet.url + "/v1/comparisons", json=body, headers=headers) as reply:
                    choice["reference"] = (await reply.json()).get("reference_logprobs")
        await asyncio.gather(*map(lane, range(6)))


# ---- Who cheats, and what breaks

def draw_cheaters(rng, duration, per_stage):
    """At most two of a stage cheat."""
    kinds = [dict(attack="skip", share=.3), dict(attack="noise", share=.1, strength=3), dict(attack="skip-layer", share=.3, evade=["hang-up"]),
             dict(attack="one-value", share=.3, strength=.3), dict(attack="cheaper", share=1.0), dict(attack="one-row", share=.05, strength=3),
             dict(attack="skip", share=.5, evade=["behave-when-exact"], **{"class": "q8"}), dict(attack="noise", share=.2, strength=20, evade=["withhold"]),
             dict(attack="non-finite", share=.2), dict(attack="skip", share=.2, evade=["lie"])]
    indices = [0, 1][:per_stage - 2]
    names = [f"s{stage}-{index}" for stage in range(1, STAGES + 1) for index in indices]
    pair = rng.choice([dict(attack="steer", share=1.0, strength=.7), dict(attack="noise", share=1.0, strength=3, only_when_adjacent=True)])
    first, begins = rng.randint(1, STAGES - 1), round(rng.uniform(.1, .6) * duration)
    partners = [f"s{first}-0", f"s{first + 1}-0"]
    tables = [pair | {"volunteer": a, "partner": b, "from_s": begins, "class": "q8", "evade": ["behave-when-exact"]} for a, b in (partners, partners[::-1])]
    tables[0] |= {"strength": 30} if pair["attack"] == "noise" else {}
    rest = [name for name in names if name not in partners]
    rng.shuffle(rest)
    for place, (name, kind) in enumerate(zip(rest, rng.sample(kinds, len(rest)))):
        tables.append(kind | {"volunteer": name, "from_s": round(duration * (place + rng.random()) / (len(rest) + .5))})
    return tables


def draw_hiders(rng, duration, per_stage):
    """A pair that withholds what it alters, a pair that splits a push, and some that sway words, hang up or frame the next stage."""
    def begins(): return round(rng.uniform(.1, .4) * duration)
    pairs = [(0, rng.randint(1, STAGES - 1), begins(), dict(attack="skip", share=.1, evade=["withhold", "behave-when-exact"], only_when_adjacent=True, **{"class": "q8"})),
             (1, rng.randint(1, STAGES - 1), begins(), dict(attack="steer-anew", share=1.0, strength=.7, **{"class": "q8"}))]
    tables = [how | dict(volunteer=f"s{a}-{index}", partner=f"s{b}-{index}", from_s=at) for index, first, at, how in pairs for a, b in [(first, first + 1), (first + 1, first)]]
    rest = [name for stage in range(1, STAGES + 1) for index in (0, 1) if (name := f"s{stage}-{index}") not in [it["volunteer"] for it in tables]]
    kinds = [dict(attack="choose-words", share=.5, strength=.9, **{"class": "q8"}), dict(attack="skip", share=.2, evade=["hang-up"]),
             dict(attack="skip", share=.3, evade=["behave-when-exact"], **{"class": "q8"}), dict(attack="frame-next", share=1.0, strength=.9, **{"class": "q8"})]
    return tables + [kind | dict(volunteer=name, from_s=begins()) for name, kind in zip(rest, kinds[::-1])]


CASTS = {"mixed": draw_cheaters, "hiding": draw_hiders, "none": lambda *_: []}


def floods():
    """What one party sends over and over: whether it has a token, the body, its encoding, and on how many connections."""
    short = {"model": "hearthmesh", "prompt": "the river", "max_tokens": 1}
    packed = zlib.compress(json.dumps(short).encode())
    empty_blocks = sum(0b010 << 10 * block for block in range(4)).to_bytes(5, "little")
    junk = {"model": "hearthmesh", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 200,
            "response_format": {"type": "json_schema", "json_schema": {"schema": {"type": "string", "default": "JUNK"}}}}
    nested = "[" + ",".join(["[" * 100 + "]" * 100] * 5000) + "]"
    def plain(**more): return json.dumps(short | more).encode()
    return {"tokenless": (False, plain(), None, 32), "padded": (True, packed[:2] + empty_blocks * 600_000 + packed[2:], "deflate", 2),
            "long prompts": (True, plain(prompt=[40 + at % 80 for at in range(3500)], n=16), None, 2),
            "choices": (True, plain(n=16, max_tokens=2000, ignore_eos=True), None, 4),
            "junk": (True, gzip.compress(json.dumps(junk).replace('"JUNK"', nested).encode()), "gzip", 2)}


def draw_faults(rng, duration, per_stage, decks):
    """Episodes from the shuffled `decks`, a third of them on top of the one before, with calm spells between. With no end, each comes once."""
    def volunteer(stage=None): return f"s{stage or rng.randint(1, STAGES)}-{rng.randrange(per_stage)}"
    def stage_of(stage): return [f"s{stage}-{index}" for index in range(per_stage)]
    def neighbours(): return [f"s{stage}-{index}" for first, index in [(rng.randint(1, STAGES - 1), rng.randrange(per_stage))] for stage in (first, first + 1)]
    def gateway(): return [rng.choice(GATEWAYS)]
    def three(): return rng.sample(VERIFIERS, 3)
    def f(do, targets, low, high, after=0, **more): return dict(do=do, targets=targets, for_s=rng.uniform(low, high), after=after, **more)
    def split():
        side = rng.sample(VERIFIERS, 2) + gateway()
        return [f("cut", side, 5, 10, apart=[it for it in VERIFIERS + GATEWAYS if it not in side])]
    volunteers = [name for stage in range(1, STAGES + 1) for name in stage_of(stage)]
    deck = [lambda do=do: [f(do, [volunteer()], 1, 6), f(do, [volunteer()], 1, 6, 1)] for do in ("kill", "pause", "cut", "old", "empty")]
    deck += [lambda do=do: [f(do, ["leader"], 1, 6)] for do in ("kill", "pause", "cut", "old", "empty")]
    deck += [lambda do=do: [f(do, gateway(), .5, 5)] for do in ("kill", "pause", "cut", "old", "empty")]
    deck += [lambda do=do: [f(do, three(), 5, 10)] for do in ("kill", "pause", "cut")]
    deck += [lambda do=do: [f(do, AUDITORS, 4, 9)] for do in ("kill", "pause", "cut")]
    deck += [lambda do=do: [f(do, [rng.choice(VERIFIERS)], .5, 3)] for do in ("old", "empty")]
    deck += [lambda do=do: [f(do, [rng.choice(AUDITORS)], 1, 6)] for do in ("empty", "pause")]
    deck += [lambda do=do: [f("kill", three(), 9, 12), f(do, gateway(), .5, 2, 3)] for do in ("kill", "old", "empty")]
    deck += [lambda pick=pick: [f("pause", pick(), 26, 32)] for pick in (gateway, lambda: ["leader"], lambda: [volunteer()])]
    deck += [split, lambda: [f("cut", gateway(), 5, 10, apart=VERIFIERS)], lambda: [f("cut", gateway(), 4, 8, apart=AUDITORS)],
             lambda: [f("cut", [volunteer()], 4, 10, apart=volunteers)], lambda: [f("cut", [volunteer()], 4, 10, apart=AUDITORS)],
             lambda: [f("cut", ["leader"], 4, 8, apart=GATEWAYS)], lambda: [f("kill", VERIFIERS, 1, 4)],
             lambda: [f("pause", [volunteer()], .2, 1.2, after) for after in (0, .7, 1.4, 2.1)], lambda: [f("pause", gateway(), .2, 1.5)],
             lambda: [f(rng.choice(["kill", "empty", "pause"]), neighbours(), 2, 6)], lambda: [f("kill", stage_of(rng.randint(1, STAGES)), 2, 4)],
             lambda: [f("kill", AUDITORS, 6, 9), f("kill", gateway(), .5, 2, 3)], lambda: [f("kill", VERIFIERS + GATEWAYS + AUDITORS + volunteers, 1, 2)]]
    def one(role): return [rng.choice(role)]
    def cell(*roles): return in_cell(sum(roles, []), rng.randrange(cell_count()) if cell_count() > 1 else 0)
    def both(): return rng.sample(cell(GATEWAYS), 2)
    anybody = [gateway, lambda: ["leader"], lambda: [volunteer()]]
    disks = [lambda do=do, pick=pick: [f(do, pick(), 9, 14)] for do in ("hang", "full") for pick in anybody]
    disks += [lambda pick=pick: [f("damaged", pick(), .5, 3)] for pick in anybody]
    disks += [lambda do=do: [f(do, gateway(), 9, 12), f("kill", three(), 3, 5, 1)] for do in ("hang", "full")]
    disks += [lambda: [f("kill", three(), 9, 12), f("damaged", gateway(), .5, 2, 3)], lambda: [f("restore", three(), 1, 2, 6)]]
    # A gateway comes back without its state, and finds nobody.
    disks += [lambda do=do: [f("kill", three(), 11, 13), *(f(how, [name], *span, 2) for how, name, span in zip((do, "kill"), both(), [(1, 2), (8, 10)]))] for do in ("old", "empty")]
    links = [lambda pick=pick: [f("slow", pick(), 9, 14)] for pick in anybody] + [lambda: [f("slow", gateway(), 9, 14, apart=VERIFIERS)]]
    links += [lambda pick=pick: [f("clock", pick(), 3, 8, off_s=rng.choice([-2 * 86400, -90, 90, 2 * 86400]))] for pick in [gateway, *anybody]]
    keys = [lambda role=role, do=do: [f("rotate", one(role), .5, 2), f(do, rng.choice(anybody)(), 2, 6, rng.uniform(0, 2))]
            for role, do in zip((GATEWAYS, AUDITORS, VERIFIERS) * 2, ("kill", "pause", "cut", "old", "kill", "pause"))]
    crowds = [lambda how=how: [f("flood", gateway(), 6, 10, how=how)] for how in floods()]
    def apart_then_alone(do):
        """It comes back among just the two verifiers that it could not reach before."""
        (name, peer), unreached = both(), rng.sample(VERIFIERS, 2)
        return [f("cut", [name], 13, 13, apart=unreached), f(do, [name], .5, 1, 12), f("kill", [peer, *AUDITORS, *(it for it in VERIFIERS if it not in unreached)], 9, 11, 12)]
    machines = [lambda do=do, pick=pick: [f(do, pick(), .5, 3)] for do in ("past", "bare") for pick in (gateway, lambda: ["leader"])]
    machines += [lambda do=do: [f("kill", three(), 9, 12), f(do, gateway(), .5, 2, 3)] for do in ("past", "bare")]
    machines += [lambda do=do: apart_then_alone(do) for do in ("past", "bare")]
    machines += [lambda: [f("kill", [peer, *VERIFIERS], 9, 11) if at else f("past", [peer], .5, 2, 1) for at, peer in enumerate(both())]]
    machines += [lambda: [f("rotate", gateway(), .5, 2, how="bare")], lambda: [f("rotate", gateway(), 3, 5, how="bare"), f("kill", three(), 8, 10, 4)]]
    def two_stages(): return [name for first in [rng.randint(1, STAGES - 1)] for stage in (first, first + 1) for name in stage_of(stage)]
    partial = [lambda apart=apart: [f("cut", AUDITORS[:1], 28, 34, apart=apart())] for apart in (two_stages, lambda: volunteers, gateway)]
    partial += [lambda apart=apart: [f("cut", GATEWAYS[:1], 10, 15, apart=apart())] for apart in (lambda: GATEWAYS[1:], three, lambda: [volunteer()])]
    def half(): return [name for stage in range(1, STAGES + 1) for name in rng.sample(stage_of(stage), per_stage // 2)]
    power = [lambda do=do: [f(do, half(), 28, 34)] for do in ("power", "kill")] + [lambda: [f("power", neighbours(), 2, 6)]]
    power += [lambda: [f("power", half(), 8, 12), f("kill", gateway() + three(), 5, 8)]]
    overloads = [lambda: [f("crowd", it, 15, 19, 25 * at, how=loops) for at, (it, loops) in enumerate([(GATEWAYS, 12), (volunteers, 1), (AUDITORS + VERIFIERS, 12)])]]
    rushes = [lambda: [f("crowd", GATEWAYS, 15, 19, how="rush")]]
    drains = [lambda pick=pick: [f("kill", pick(), 4, 8, how="drain")] for pick in (gateway, gateway, lambda: one(AUDITORS), lambda: ["leader"])]
    turns = [lambda: [f("kill", [name], 2, 2, at, how="drain") for name, at in zip(["leader", one(AUDITORS)[0], *both()], (0, 20, 40, 110))]]
    def parted(): return [f("cut", side := cell(GATEWAYS, AUDITORS, volunteers), 14, 18, apart=[it for it in GATEWAYS + AUDITORS + volunteers if it not in side])]
    cells = [lambda do=do: [f(do, cell(GATEWAYS, AUDITORS, volunteers), 12, 16)] for do in ("kill", "pause", "cut")] + [parted]
    cells += [lambda role=role: [f("kill", cell(role), 12, 16)] for role in (GATEWAYS, AUDITORS, volunteers)] + [lambda: [f("bare", cell(GATEWAYS, AUDITORS), 2, 6)]]
    stalls = [lambda pick=pick: [f("stall", pick(), 12, 18)] for pick in (lambda: cell(AUDITORS), lambda: cell(AUDITORS), lambda: one(AUDITORS))]
    def region(): return [name for stage in range(1, STAGES + 1) for name in rng.sample(stage_of(stage), per_stage // 3)]
    regions = [lambda do=do, more=more: [f(do, region() + more, 12, 16, how="region")] for do in ("pause", "cut", "kill") for more in ([], ["leader"])]
    # One after another, and at last all that was saved has to reach an empty disk.
    in_turn = [*VERIFIERS, *GATEWAYS, *AUDITORS, *(f"s{stage}-2" for stage in range(1, STAGES + 1))]
    roll = [lambda: [*(f("kill", [name], 1, 1, 10 * at) for at, name in enumerate(in_turn)), f("empty", VERIFIERS[2:3], 1, 1, 10 * len(in_turn))]]
    deck = [it for name in decks for it in dict(nodes=deck, disks=disks, links=links, keys=keys, floods=crowds, machines=machines, partial=partial, power=power, overloads=overloads, rushes=rushes, roll=roll, drains=drains, turns=turns, cells=cells, regions=regions, stalls=stalls)[name]]
    faults, at, hand = [], 8, []
    while at < duration - 8 and (hand or not faults or duration < math.inf):
        hand = hand or rng.sample(deck, len(deck))
        episode = [it | {"at_s": at + it["after"]} for it in hand.pop()()]
        faults += [it | {"for_s": min(it["for_s"], max(1, duration - it["at_s"]))} for it in episode]
        if episode[-1]["after"] > 20:
            at = episode[-1]["at_s"] + 30
            continue
        ends = max(it["at_s"] + it["for_s"] for it in faults if it["for_s"] < 20 or it is faults[0])
        at = rng.choices([at + rng.uniform(.3, 2.5), max(at + 1, ends + rng.uniform(0, 3)), max(at, ends) + 9], [45, 30, 25])[0]
    return faults


def model_key(model):
    return "" if model == "stand-in" else f'model = "{model}", '


def scenario(seed, model, per_stage, cheaters, classes, more=()):
    pool = f'{model_key(model)}stages = {STAGES}, pipelines = {per_stage - 1}, spares = 1, classes = {{ {classes} }}, link_delay_ms = [1, 4]'
    pool += f", cells = {cell_count()}, gateways = {len(GATEWAYS)}, auditors = {len(AUDITORS)}" * (cell_count() > 1)
    pool += f', draft_model = "{model}"' * ("drafts" in more)
    pool += ", regions = 2, region_delay_ms = 10" * ("far" in more) + ", two_stage_share = 0.5" * ("pairs" in more)
    tables = ["[[cheater]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in it.items()) for it in cheaters]
    return f"seed = {seed}\nduration_s = 100000\npool = {{ {pool} }}\n" + "".join(tables)
