"""Asks a plain pool and a troubled one the same random requests. Their `exact` answers must have the same bits.

    cd tests && python -m manual.same_answers [REQUESTS [SEED]]

The troubled pool has canaries, guesses, caches between turns, coarse volunteers, streams, and volunteers that are
killed. Each text is also made again from its tokens here, by the rules for stop strings and for characters.
"""

import codecs
import json
import os
import random
import sys
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import requests
from models import small
from pool import Pool
from test_schemas import draw, wrap

CONTEXT = 384
WORDS = ["é", "🦙", "ab", "aba", "\n\n", "<tool_call>", '\n{"name": "', "<tool", 'f", "arguments": ', "}\n</tool_call>", '":', '",']
BYTES = [bytes([it]) for it in range(256)] + [b"he"] + [it.encode() for it in WORDS] + [b"", b""]
END, CALL = len(BYTES) - 1, [257 + WORDS.index(it) for it in WORDS[5:10]]
ALPHABETS = [[97, 98, 259, 260], [0xC3, 0xA9, 0xF0, 0x9F, 0xA6, 0x99, 97, 257, 258], [10, 261, 97, 60, *CALL], [70, 71, 72], []]
STOPS = ["a", "ab", "aab", "bab", "abab", "é", "aé", "🦙a", "\n\n\n", "\n", "<", "a<tool", "FGF", "HHH", "\ufffd"]
TROUBLED = "pipelines = 2\nspares = 2\nverifiers = 1\ngateways = 1\nauditors = 1\nclasses = { exact = 1, fp32 = 1, bf16 = 1 }\n"


def invent(rng, said):
    """A request that goes on from what was `said`."""
    some = lambda **options: {key: value for key, value in options.items() if rng.random() < 0.3}
    letters = rng.choice(ALPHABETS)
    asked = dict(seed=rng.randrange(1 << 40), max_tokens=rng.choice([1, 2, 7, 30, 70]), return_token_ids=True, logprobs=True, top_logprobs=2)
    asked |= dict(logit_bias={it: 12 for it in letters} | {END: rng.choice([0, 6, 9])}, hearthmesh={"exact": True})
    asked |= some(temperature=rng.choice([0, 0.5, 2]), top_p=0.8, top_k=5, frequency_penalty=0.3, n=rng.choice([2, 3, 7]), stop=rng.sample(STOPS, 2))
    asked["messages"] = said + [{"role": "user", "content": "".join(rng.choices("abFGHé ", k=rng.choice([1, 20, 60])))}]
    if (kind := rng.random()) < 0.15:
        asked["response_format"] = {"type": "json_schema", "json_schema": {"name": "it", "schema": draw(rng)}}
    elif kind < 0.3:
        asked["tools"] = [{"type": "function", "function": {"name": "f", "parameters": wrap(draw(rng, 2))}}]
        asked |= some(tool_choice="required")
    elif kind < 0.5:
        # As far as the context's last row, if the prompt is long.
        del asked["max_tokens"]
        asked["ignore_eos"] = len(said) > 2
    return asked


def ask(pool, asked):
    """An error's code, or each choice as a whole, whether it was streamed or not. With the `hearthmesh` object."""
    headers = {"Authorization": f"Bearer {pool.token}"}
    reply = requests.post(pool.url + "/v1/chat/completions", json=asked, headers=headers, timeout=120)
    lines = reply.content.decode().split("\n")
    events = [json.loads(it[6:]) for it in lines if it.startswith("data: {")] or [reply.json()]
    if error := events[-1].get("error"):
        return error["code"] or error["type"], {}
    choices = [dict(text="", calls=[], tokens=[], logprobs=[]) for _ in range(asked.get("n", 1))]
    for part in (it for event in events for it in event["choices"]):
        choice, said = choices[part["index"]], part.get("message") or part["delta"]
        choice["text"] += said["content"] or ""
        choice["tokens"] += part["token_ids"]
        choice["logprobs"] += (part["logprobs"] or {}).get("content", [])
        choice["finish"] = part["finish_reason"]
        for call in said.get("tool_calls", []):
            choice["calls"] += [call["function"]["name"]] if "id" in call else []
            choice["calls"][-1] += call["function"]["arguments"]
    return choices, events[-1]["hearthmesh"]


def expected(asked, tokens):
    """The text, why it ended, and after how many tokens."""
    decoder, text = codecs.getincrementaldecoder("utf-8")("replace"), ""
    for count, token in enumerate(tokens, 1):
        text += decoder.decode(BYTES[token])
        # Python waits for the end of a surrogate, though that is no character.
        text += decoder.decode(b"", b"\xed\xa0" <= decoder.getstate()[0] <= b"\xed\xbf")
        if found := [(text.index(it) + len(it), text.index(it)) for it in asked.get("stop", []) if it in text]:
            return text[: min(found)[1]], "stop", count
        if token == END and not asked.get("ignore_eos"):
            return text, "stop", count
    return text, "length", asked.get("max_tokens", len(tokens))


def converse(plain, troubled, seed):
    rng, said, seen = random.Random(seed), [], Counter()
    for turn in range(4):
        asked = invent(rng, said)
        right, _ = ask(plain, asked | {"prompt_cache_key": f"{seed} {turn}"})
        if rng.random() < 0.2:
            ask(troubled, asked | {"hearthmesh": {}})
        got, about = ask(troubled, asked | {"stream": rng.random() < 0.5})
        seen.update([got if isinstance(got, str) else "answered", *(it for it in ("served_by", "cached_tokens") if about.get(it))])
        if got != right and got != "server_error":
            seen["WRONG"] += 1
            print(f"seed {seed}, turn {turn}: {asked}\n{right!r:.600}\n{got!r:.600}\n{about}", flush=True)
        if isinstance(right, str):
            continue
        for it in right if not {"tools", "response_format"} & set(asked) else []:
            if (due := expected(asked, it["tokens"])) != (it["text"], it["finish"], len(it["tokens"])):
                seen["WRONG"] += 1
                print(f"seed {seed}, turn {turn}: {asked}\n{due}\n{it['text']!r} {it['finish']} {it['tokens']}", flush=True)
        said = asked["messages"] + [{"role": "assistant", "content": rng.choice(right)["text"][:40]}]
    return seen


def kill_volunteers(pool, done):
    while not done.wait(3):
        pool.kill(name := random.choice(pool.named("volunteer")))
        done.wait(1)
        pool.start(name)


if __name__ == "__main__":
    count, first = (int(it) for it in sys.argv[1:] + ["400", "0"][len(sys.argv) - 1 :])
    with tempfile.TemporaryDirectory() as folder:
        folder, done = Path(folder), threading.Event()
        window = {"attention.sliding_window": 24, "attention.sliding_window_pattern": 2}
        how = dict(family="gemma3", keys=window, layers=4) if first % 2 else {}
        model = small.write(folder / "model.gguf", vocabulary=small.byte_vocabulary(WORDS), context=CONTEXT, **how)
        os.environ["HEARTHMESH_CANARY_SHARE"] = "0"
        with Pool.up(folder / "plain", small.scenario(model)) as plain:
            os.environ.update(HEARTHMESH_CANARY_SHARE="0.3", HEARTHMESH_GUESS_ABOVE_MS="0")
            with Pool.up(folder / "troubled", f'[pool]\nmodel = "{model}"\nstages = 2\n{TROUBLED}') as troubled:
                (killer := threading.Thread(target=kill_volunteers, args=(troubled, done), daemon=True)).start()
                with ThreadPoolExecutor(4) as users:
                    seen = sum(users.map(lambda it: converse(plain, troubled, it), range(first, first + count // 4)), Counter())
                done.set(), killer.join()
                metrics = requests.get(troubled.url + "/metrics", headers={"Authorization": f"Bearer {troubled.operator}"}).text
                print(dict(seen), *(it for it in metrics.split("\n") if "replays" in it and it[0] != "#"))
                sys.exit(bool(seen["WRONG"] or troubled.blamed()))
