"""As tests/test_schemas.py, with schemas that mix any keywords, refer to each other, and use keywords as names.

    pip install 'jsonschema[format]'
    cd tests && python -m manual.odd_schemas [COUNT [SEED]]
"""

import json
import random
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from models import small
from pool import Pool
from test_schemas import FORMATS, PATTERNS, finished, wrap

NAMES = ["a", "b", "", "title", "default", "items", "const", "properties", "$schema", "é", "\n", "a/b"]
NUMBERS = [0, -0.0, 1, 1.0, -1, 3, 10, 0.1, 0.3, 1.1, 1e-9, 1e-20, 1e15, 0.30000000000000004, 999999999999999.9, 2**32, 2**53 - 1, 2**63, -(2**63)]
STEPS = [1, 2, 5, 1000, 0.1, 0.01, 0.3, 1.5, 1e-8, 2**31]
OTHER_PATTERNS = [r"^\s$", r"^\W$", r"^\D{2}$", r"^[^\w]$", r"^[^\s]+$", "^.$", "^[^a]$", "^é{2}$", "^$", r"^\d+\.\d$", "(?i)^k$", r"^[\u0080-\u00ff]$", r"a\b", "^(a$|b)"]
PUSHES = [b"0", b"9", b"-0.", b"1e", b"9e-", b"E+3", b".09", b"a", b"\\u", b"\\ud8c0", b"\\u001cf", b"\\nr", b"\xc2\x85\xa0", b"\xe2\x80\xa8\x84\xaa", b"\xef\xbb\xbf", b"\xd9\xa1",
          b"\xf0\x9f", b"\xcc\x81", b"-.", b"xn-", b":0", b"60", b"29", b"%[", b"@.", b"tz", b"PTW", b","]

# Each is one token, so the model says it whole wherever the grammar lets it.
TEXTS = [*"aké\u212a\u0661\x1c\x85\xa0\u2028\ufeff\r\n\0🦙", "e\u0301", "a\n", "\n\n", "éé", "1.5", "1900-02-29", "2000-02-29", "2023-04-31", "0001-01-01", "23:59:60Z", "24:00:00Z", "00:00:00z",
         "00:00:00+23:59", "00:00:00.1234567890Z", "2000-01-01t00:00:00z", "9999-12-31T23:59:59-23:59", "01.1.1.1", "1.1.1.256", "::", "::1.1.1.1", "1:2:3:4:5:6:7::", "::01.1.1.1", "1::2:3:4:5:6:7:8",
         "a@b", "a@[1.1.1.1]", "P1W", "PT1S", "P1Y1D", "PT1H1S", "P0D", "P" + "9" * 30 + "D", "xn--a", "a--b", "ab--c", "a.", "1", "1.1", "a." + "b" * 64, ".".join(["a" * 63] * 4), "a:", "a:%zz", "a://[::]", "a://[v1.a]", "a://[V1.a]", "a://b:99999", "a:#?",
         "00000000-0000-0000-0000-00000000000A"]
EDGES = [json.dumps(it, ensure_ascii=escapes) for it in TEXTS for escapes in (False, True)] + [json.dumps(it) for it in NUMBERS]
EDGES += "-0 -0.0 0.0 1.00 1e0 1E1 1e-1 1e-400 1e400 -1e400 0e9 0.10000000000000000001 0.09999999999999999999 0.99999999999999999999 1.0000000000000000001 9007199254740993 9007199254740992.5".split()
EDGES += "9223372036854775809 -9223372036854775809 18446744073709551617 4294967296.0000001 1000000000000000.01 0.6 0.9 3.3 4.5 0.00000001 0.00000000000000000001 [1,1.0] [0,-0] {} []".split()
EDGES += [r'"\ud800"', r'"\u0061"', r'"\u0061":', r'"\u000a":', r'"\n":', r'"a\/b":', r'"\u00e9":', r'"\u00E9":', '{"a":1,"a":"b"}', '{"a":null,"a":null}']
EDGES = list(dict.fromkeys(it for it in EDGES if len(it) > 1))
END = 257 + len(EDGES) + 1


def draw(rng, depth=0):
    inner = lambda: draw(rng, depth + 1) if rng.random() < 0.9 else rng.random() < 0.7
    few = lambda make, least=1: [make() for _ in range(rng.randint(least, 3))]
    pick = lambda options: lambda: rng.choice(options)
    count, number, name, pattern = pick([0, 1, 1, 2, 3]), pick(NUMBERS), pick(NAMES), pick(PATTERNS + OTHER_PATTERNS)
    value = lambda: rng.choice([number, name, pick([None, True, False]), lambda: [number()], lambda: {name(): number()}])()
    named = lambda: dict(few(lambda: (name(), inner())))
    keywords = {
        "number": dict(minimum=number, maximum=number, exclusiveMinimum=number, exclusiveMaximum=number, multipleOf=pick(STEPS)),
        "string": dict(minLength=count, maxLength=pick([1, 2, 3, 12, 30]), pattern=pattern, format=pick(FORMATS)),
        "array": dict(items=inner, prefixItems=lambda: few(inner), minItems=count, maxItems=count),
        "object": dict(properties=named, required=lambda: list({*few(name)}), additionalProperties=inner, patternProperties=lambda: {pattern(): inner()}, minProperties=count, maxProperties=count),
    }
    keywords["integer"] = keywords["number"]
    kinds = rng.sample(["number", "integer", "string"] + ["array", "object"] * (depth < 2), rng.choice([1, 1, 1, 2]))
    schema = {key: make() for kind in kinds for key, make in keywords[kind].items() if rng.random() < 0.4}
    schema |= {"type": kinds if kinds[1:] else kinds[0]} if rng.random() < 0.9 else {}
    rare = dict(enum=lambda: few(value) + few(value), const=value, title=name, default=value, nullable=pick([True]), uniqueItems=pick([True]))
    if depth < 2:
        rare |= {key: lambda: few(inner) for key in ("anyOf", "oneOf", "allOf")} | {"$ref": pick(["#/$defs/title", "#/$defs/const"])}
    return schema | {key: make() for key, make in rare.items() if rng.random() < 0.04}


def one(pool, seed):
    rng = random.Random(seed)
    as_call, schema = rng.random() < 0.2, draw(rng)
    schema = (wrap(schema) if as_call or rng.random() < 0.5 else schema) | {"$defs": {"title": draw(rng, 2), "const": draw(rng, 2)}}
    biases = {it: 6 for it in b'"]}'} | {it: rng.choice([6, 9, 14]) for it in b"".join(rng.sample(PUSHES, 2))} | {END: rng.choice([6, 20])}
    biases |= {257 + at: 40 for at in rng.sample(range(len(EDGES)), rng.choice([0, 30, 100]))}
    biases |= {it: 45 for it in [END, *b"]}"] if len(biases) > 30}
    try:
        status, texts = finished(pool, schema, biases, as_call, n=2, seed=seed)
    except AssertionError as why:
        print(f"seed {seed}: {ascii(str(why)):.700}", flush=True)
        return Counter(BROKEN=1)
    except TypeError:
        # `multipleOf` cannot divide such a number as 1e-4000 here.
        return Counter(unread=1)
    return Counter({status: 1, "whole": len(texts)})


if __name__ == "__main__":
    count, first = (int(it) for it in sys.argv[1:] + ["3000", "0"][len(sys.argv) - 1 :])
    with tempfile.TemporaryDirectory() as folder:
        model = small.write(Path(folder) / "model.gguf", vocabulary=small.byte_vocabulary(EDGES), context=8192)
        with Pool.up(Path(folder), small.scenario(model)) as pool, ThreadPoolExecutor(4) as users:
            seen = sum(users.map(lambda seed: one(pool, seed), range(first, first + count)), Counter())
    print(dict(seen))
    sys.exit(bool(seen["BROKEN"]))
