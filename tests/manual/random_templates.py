"""Renders random templates, here and in `transformers`. Exits 1 if both give a text, and the two differ.

    pip install transformers jinja2
    cargo build --release -p hearthmesh-text --example tokenize
    SEED=1 python tests/manual/random_templates.py MODEL.gguf COUNT
"""

import collections
import copy
import json
import subprocess
import sys
import warnings

from template_fuzz import OURS, rng, theirs

GIVEN = {"a": "Given", "n": 2, "s": " ǆß\x1cé ΑΣ-x'y ", "big": 2**64 - 1, "l": [3, 1, 2], "w": ["b", "A", "a", ""], "d": {"b": 1, "items": [], "pop": 2, "a": None, "1": 0},
         "ms": [{"role": "user", "k": 1}, {"role": "Tool", "title": "t"}, {"role": "user", "k": 0}]}
ATOMS = [*GIVEN, *"no tools 0 1 2 -1 -3 1.0 2.5 -0.5 1e20 true false none '' 'a' 'b' 'items' 'real' '1' '07' '1.5' '1_0' [] {} () (1,2) [1,2] [[1],[0,2]] {1:2} range(3) d.keys() d.items()".split(),
         "' 3 '", "'a b'", "'%s %d'", "'{} {}'", "'{!r:3}'", "'%5.1f'", "[1, 'a', none]", "[true, 1, 1.0]"]
NAMES = "a b k role items title pop update real start count index fromkeys mapping close append __class__ _a".split()
FILTERS = """abs batch capitalize center count d default dictsort e first float format indent int items join last length lines list lower max min reject replace reverse round safe
    select slice sort split string sum title tojson trim unique upper""".split()
TESTS = "boolean callable defined divisibleby eq escaped even false filter float ge gt in integer iterable le lower lt mapping ne none number odd sameas sequence string true undefined upper".split()
METHODS = """capitalize count endswith find format get isalnum isalpha isascii isdigit islower isspace isupper items join keys lower lstrip replace rfind rstrip split splitlines
    startswith strip title upper values""".split()
KEYWORDS = "attribute default reverse case_sensitive indent sort_keys ensure_ascii by boolean sep maxsplit width first count d".split()
OPERATORS = [*"+ + - * / // % ~ == != < <= > >= and or in".split(), "not in"]
SPACES = ["", "", " ", "\n", "\n", "\t", "  \n", "\r\n", "\x0b", "\x0c", "\xa0", "\x85", "\u2028", "x", "{", "}", "#"]
pick = rng.choice


def arguments(depth):
    named = [f"{pick(KEYWORDS)}={pick([expression(0), repr(pick(NAMES))])}"] * (rng.random() < 0.15)
    return ", ".join([expression(depth) for _ in range(pick([0, 0, 1, 1, 2]))] + named)


def expression(depth):
    if depth <= 0:
        return pick(ATOMS)
    one, args = lambda: f"({expression(depth - pick([1, 1, 2]))})", lambda: arguments(depth - 2)
    bound, more = lambda: pick(["", "", "0", "1", "-1", "-2", "5", "-9", "none", "true", "no"]), lambda: pick(["", f", {expression(0)}"])
    return pick([
        lambda: f"{one()} {pick(OPERATORS)} {one()}",
        lambda: f"{expression(depth - 1)} {pick(OPERATORS)} {expression(depth - 1)}",
        lambda: f"{one()} | {pick(FILTERS)}{pick(['', f'({args()})'])}",
        lambda: f"{one()} | {pick(FILTERS)}({args()}) | list",
        lambda: f"{one()} is {pick(TESTS)}{pick(['', f'({expression(0)})'])}",
        lambda: f"{one()}.{pick(METHODS)}({args()})",
        lambda: f"{one()}{pick([f'.{pick(NAMES)}', f'[{pick(NAMES)!r}]', f'[{one()}]'])}{pick(['', ' is defined'])}",
        lambda: f"{one()}[{bound()}:{bound()}{pick(['', ':' + bound()])}]",
        lambda: f"{one()} | " + pick([f"map({pick(FILTERS)!r}{more()})", f"map(attribute={pick(NAMES)!r})", f"select({pick(TESTS)!r}{more()})", f"rejectattr({pick(NAMES)!r})",
                                      f"selectattr({pick(NAMES)!r}, {pick(TESTS)!r}{more()})"]) + " | list",
        lambda: pick([f"not {one()}", f"-{one()}", f"{one()} if {one()}", f"[{one()}, {one()}]", f"{{{one()}: {one()}, {one()}: 1}}", f"range({args()})", f"dict({args()})", f"{one()} ** {pick('012')}"]),
    ])()


def statements(depth, is_in_loop=False):
    name, body = lambda: pick("aabn"), lambda inner=is_in_loop: statements(depth - 1, inner)
    value = lambda: pick([name(), name(), f"{name()} ~ 1", f"({name()} ~ 2)[1:]", str(rng.randrange(9)), "ns.k", "ns", "m()", f"m({name()})", "g | first", "g | select | first", "g | list"]
                         + ["loop.index", "loop.last", "loop.nextitem", "loop.previtem", "loop.length"] * is_in_loop)
    plain = [lambda: f"{{{{ {value()} }}}},"] * 3 + [lambda: f"{{% set {pick([name(), name(), 'ns.k'])} = {value()} %}}"] * 2
    plain += [lambda: f"{{% if {value()} %}}{{% {pick(['break', 'continue'])} %}}{{% endif %}}"] * is_in_loop
    nested = [
        lambda: f"{{% if {value()} %}}{body()}{pick(['', '{% else %}' + body(), '{% elif b %}' + body()])}{{% endif %}}",
        lambda: f"{{% for {pick(['a', 'b', 'i', 'ns'])} in {pick(['l', 'l', '[]', 'g', 'd'])}{pick(['', '', ' if ' + value()])} %}}{body(True)}{{% endfor %}}",
        lambda: f"{{% for i in l %}}{body(True)}{pick([''] * 5 + ['{% else %}E'])}{{% endfor %}}",
        lambda: f"{{% set {name()} %}}{body()}{{% endset %}}",
        lambda: pick(["{%% generation %%}%s{%% endgeneration %%}", "{%% with %%}%s{%% endwith %%}"]) % body(),
    ] + [lambda: f"{{% macro m({pick(['a', 'b=7', 'i', 'a, b=a'])}) %}}{body(False)}{{% endmacro %}}"] * (depth > 1) * 2
    return "".join(pick(plain + nested * (depth > 0))() for _ in range(rng.randint(1, 3)))


def spacing():
    space, sign = lambda: "".join(rng.choices(SPACES, k=rng.randint(0, 3))), lambda: pick(["", "", "-", "+"])
    tag = lambda it: f"{space()}{{%{sign()} {it} {sign()}%}}{space()}"
    literal = lambda: "".join(rng.choices(["\\", "\\", "\n", "é", "}}", *"nrtbfxu0178dN/+ \"", "ud83e", "u00e9"], k=rng.randint(0, 4)))
    return "".join(pick([
        lambda: tag("if 1") + tag("endif"), lambda: tag("set a") + tag("endset") + "{{ a }}", lambda: tag("generation") + tag("endgeneration"), lambda: tag("raw") + tag("endraw"),
        lambda: f"{space()}{{#{sign()}{space()}{sign()}#}}{space()}", lambda: f"{space()}{{{{{sign()} '{literal()}' {pick(['', '-'])}}}}}{space()}",
    ])() for _ in range(rng.randint(1, 2)))


def template():
    start = "{% set ns = namespace(k=1) %}{% set g = l | select %}{% macro m(i) %}M{% endmacro %}"
    return pick([lambda: "{{ %s }}" % expression(pick([1, 1, 2, 2, 3]))] * 4 + [lambda: start + statements(2) + statements(2), spacing])()


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    model, count = sys.argv[1:]
    sources, seen, wrong = list(dict.fromkeys(template() for _ in range(int(count)))), collections.Counter(), []
    done = subprocess.run([OURS, model], input="".join(json.dumps([it, GIVEN]) + "\n" for it in sources), text=True, stdout=subprocess.PIPE)
    for line, source in zip(done.stdout.split("\n")[:-1], sources, strict=True):
        ours = json.loads(line).get("Ok")
        due = None if ours is None else theirs(source, copy.deepcopy(GIVEN))
        outcome = "we refuse" if ours is None else "only they refuse" if due is None else "same" if ours == due else "differ"
        seen[outcome] += 1
        wrong += [(source, ours, due)] * (outcome == "differ")
    for source, ours, due in sorted(wrong, key=lambda it: len(it[0]))[:60]:
        print(f"{source!a}: {ours[:60]!a}, and Jinja has {due[:60]!a}")
    print(dict(seen))
    sys.exit(len(wrong) > 0)
