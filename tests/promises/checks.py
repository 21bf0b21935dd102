"""Holds a record to each promise that a client can see. Ids such as R4 are those of README.md, beside this file."""
import bisect, json, math, os
from collections import Counter, defaultdict
from itertools import pairwise, product

import jsonschema
from blake3 import blake3

from agent_errands import KEYS as AGENT_KEYS
from customers import KEYS as CUSTOMER_KEYS
from errands import KEYS
from guests import ALTERING
from mishaps import KEYS as MISHAP_KEYS
from private_errands import KEYS as PRIVATE_KEYS
from rig import AUDITORS, GATEWAYS, STAGES, SWAPS, VERIFIERS, cell_of, in_cell, use_cells
from wary_errands import KEYS as WARY_KEYS
from workload import is_hard

TICK, PAGE_ROWS, HEAD_TOKENS_MAX = .05, 64, 10
# What a client's clock may add to a promised time, and what a process needs to start.
SLACK_S, START_S = .2, 2
LOSSES = (*SWAPS, "damaged")
RESTARTS = ("kill", *LOSSES)
# The node runs, and may or may not get its work done. A wrong date and a flood are not among these: they excuse nothing.
AILMENTS = ("hang", "full", "slow", "stolen", "hostile", "stall")
CHECKS = []


def check(promise):
    """A check yields, for each thing that it tests, a false value if that is fine, and otherwise words on what is wrong."""
    return lambda it: CHECKS.append((promise, it)) or it


def divergence(a, b):
    """A lower bound on the KL divergence, either way round, of two distributions that give one token these log-probabilities."""
    p, q = (min(max(math.exp(it), 1e-30), 1 - 1e-7) for it in (a, b))
    return max(x * math.log(x / y) + (1 - x) * math.log((1 - x) / (1 - y)) for x, y in ((p, q), (q, p)))


class History:
    """A record, with what follows from it."""
    machines = ()

    def __init__(self, record):
        self.__dict__ |= {key: [] for key in ("restores", "visits", "more", "stalls", "stuck", "streams", "chats", "shared_prefix", "roster", "sights", *WARY_KEYS, *PRIVATE_KEYS, *KEYS, *MISHAP_KEYS, *CUSTOMER_KEYS, *AGENT_KEYS)} | {"diaries": {}} | record
        use_cells(2 if "cells" in self.more else 1)
        self.faults = [it for it in self.faults if it["do"] != "copy"]
        self.crashes = [(at, name) for at, name in self.crashes if not self.hurt([name], at, at, ("stolen",))]
        for at, name in self.crashes:
            # It counts once, under F9, and then as a kill until the node is next started.
            back = min((it["undone"] for it in self.faults if name in it["targets"] and it["do"] in RESTARTS and it["began"] > at), default=math.inf)
            self.faults.append(dict(do="kill", targets=[name], began=at - 1, applied=at, undoing=back, undone=back, leader=False))
        self.cheats_from = {it["volunteer"]: it["from_s"] for it in self.cheaters}
        self.cheats_from |= {it["name"]: 0 for it in self.visits if it["name"] and it.get("trick") in ALTERING}
        self.joined = {*self.volunteers, *(it["name"] for it in self.visits)}
        self.everybody = self.volunteers + VERIFIERS + GATEWAYS + AUDITORS
        self.chain = max(self.chains, key=len)
        self.seen_at = [min(it["ended"] for it in self.reads if it["code"] == 200 and len(self.chains[it["chain"]]) > at) for at in range(len(self.chain))]
        self.flagged, self.stopped = ({it["volunteer"]: self.seen_at[it["index"] - 1] for it in reversed(self.chain) if it["kind"] == kind} for kind in ("flagged", "stopped"))
        # A machine with two stages is one node: it cheats from when either does, and a flag falls on both.
        self.guilty_from = dict(self.cheats_from)
        for names, times in product(self.machines, (self.guilty_from, self.flagged)):
            if known := [times[name] for name in names if name in times]:
                times |= dict.fromkeys(names, min(known))
        self.said = defaultdict(list)
        for lookup in sorted(self.lookups, key=lambda it: it["ended"]):
            if "status" in lookup:
                self.said[lookup["request"]].append(lookup)
        self.refused = defaultdict(list)
        for lookup in self.lookups:
            if lookup["code"] == 503 and lookup["method"] == "GET":
                self.refused[lookup["request"]].append(lookup)
        self.listed = defaultdict(list)
        for listed in self.lists:
            for number in listed["requests"]:
                self.listed[number].append(listed)
        self.good_reads = {name: sorted((it for it in self.reads if it["node"] == name and it["code"] == 200), key=lambda it: it["began"]) for name in GATEWAYS}
        self.requests = [dict(it) for it in self.requests]
        for request in self.requests:
            self.derive(request)
        self.last_sent = max(it["began"] for it in self.requests if not self.catalogue[it["entry"]]["turn"])
        self.answers = [it for it in self.requests if it["receipt"]]
        self.finished = [it for it in self.requests if it["end"] == "answer" and it["about"]]
        ticks = [at * TICK for at in range(int((self.closing + 200) / TICK))]
        states = [frozenset(i for i, it in enumerate(self.faults) if it["applied"] <= at and at + TICK <= it["undoing"]) for at in ticks]
        reach = {state: self.reach([self.faults[i] for i in state]) for state in set(states)}
        self.reachable = [reach[state] for state in states]

    def derive(self, request):
        about, said = request["about"] or {}, self.said[request["id"]]
        request["named"] = [name for name in about["route"].split(",") if name] if about else []
        request["route"] = {*request["named"], *(name for it in said for name in it["route"])}
        request["route_known"] = bool(about) or any(it["route_complete"] for it in said)
        request["integrity"] = about.get("integrity")
        request["last"] = said[-1]["status"] if said else None
        request["cheaters"] = [name for name in request["route"] if self.cheats_from.get(name, math.inf) < request["ended"] + 1]
        request["wrong"], request["moved"], request["scored"] = None, 0, True
        for index, choice in request["choices"].items():
            right, tokens, logprobs = self.catalogue[request["entry"]]["right"][index], choice["tokens"], choice["logprobs"]
            if request["exact"] or about.get("exact"):
                whole = {key: right[key] for key in ("tokens", "text", "ends", "calls")} if request["end"] == "answer" else {"tokens": right["tokens"][:len(tokens)]}
                differing = [key for key in whole if whole[key] != choice[key]] + ["logprobs"] * (logprobs != right["logprobs"][:len(logprobs)])
                request["wrong"] = request["wrong"] or ", ".join(differing) or None
                request["moved"] = math.inf if request["wrong"] else 0
                continue
            if "excess" in choice:
                request["wrong"] = f"an error of {choice['excess']:.2f} times its route's noise" if choice["excess"] > 1 else None
                request["moved"] = math.inf if request["wrong"] else 0
                continue
            shared = next((at for at, pair in enumerate(zip(tokens, right["tokens"])) if pair[0] != pair[1]), len(tokens))
            request["scored"] &= bool(choice.get("reference")) or shared == len(tokens)
            for got, due in zip(logprobs, choice.get("reference") or right["logprobs"][:shared]):
                request["moved"] = max(request["moved"], divergence(got, due))
                request["wrong"] = f"a log-probability of {got:.2f} for {due:.2f}" if abs(got - due) > 1 and divergence(got, due) > .3 else request["wrong"]

    def reach(self, faults):
        """Who may reach a majority, and which gateways an auditor, while these faults are surely in force."""
        down = {name for it in faults if it["do"] in (*RESTARTS, "pause") for name in it["targets"]}
        def cut(a, b): return any(it["do"] == "cut" and a in it["targets"] and (not it["apart"] or b in it["apart"]) for it in faults)
        def talk(a, b): return not {a, b} & down and (a == b or not cut(a, b) and not cut(b, a))
        leaders = [a for a in VERIFIERS if sum(talk(a, b) for b in VERIFIERS) >= 3]
        enough = all if "parts" in self.more else any
        served = [a for a in VERIFIERS if any(talk(a, leader) for leader in leaders)]
        return {"majority": {*served, *(a for a, b in product(GATEWAYS, served) if talk(a, b))}, "auditor": {a for a in GATEWAYS if enough(talk(a, b) for b in in_cell(AUDITORS, cell_of(a)))}}

    def surely_lacks(self, node, what, began, ended):
        return not any(node in it[what] for it in self.reachable[max(0, int(began / TICK)):int(ended / TICK) + 1])

    def hurt(self, nodes, began, ended, kinds=(*RESTARTS, *AILMENTS, "pause", "cut")):
        """The faults of those kinds that may have been on any of `nodes` at some moment of that time."""
        return [it for it in self.faults if it["do"] in kinds and it["began"] <= ended and began <= it["undone"] + START_S * (it["do"] in RESTARTS)
                and set(nodes) & set(it["targets"])]

    def is_calm(self, began, ended, nodes=None):
        """A stall of the whole machine is a pause of every node. One of the clients alone excuses nothing."""
        nodes = VERIFIERS + GATEWAYS + AUDITORS if nodes is None else nodes
        return not self.hurt(nodes, began, ended) and not any(a <= ended and began <= b and b - a > 1 for a, b in self.stalls)

    def lost_disk(self, request):
        return bool(self.hurt([request["gateway"]], request["began"] + START_S, math.inf, LOSSES))

    def is_unsure(self, gateway, began, ended):
        """Whether it had restarted, and the faults may have kept it from the ledger for all but 5 s at a time since."""
        for start in self.hurt([gateway], 0, ended, RESTARTS):
            moments = [start["undone"] + START_S + at / 2 for at in range(int(2 * (began - 5 - start["undone"] - START_S)))]
            if not any(self.is_calm(at, at + 5, [gateway]) and len({name for f in self.hurt(VERIFIERS, at, at + 5) for name in f["targets"]} & set(VERIFIERS)) <= 1 for at in moments):
                return True
        return False

    def may_lack_a_majority(self, began, ended):
        """Three verifiers may have been failing or catching up, or cut off in any way, or two beside one that lost its disk."""
        faults = self.hurt(VERIFIERS, began, ended)
        count = len({name for it in faults for name in it["targets"]} & set(VERIFIERS))
        return count >= 3 or count == 2 and any(it["do"] in (*LOSSES, "cut") for it in faults)

    def was_stolen(self, request, ended):
        """Whether the key that gave it, or the one under which it was first shown as `checked`, had been replaced by then, and not as a routine."""
        shown = [] if request["integrity"] == "checked" else [it for it in self.said[request["id"]] if it["status"] == "checked"][:1]
        return any(it["began"] < ended and not it.get("routine") for call in [request, *shown] for it in self.ends_of_key(request["gateway"], call))

    def was_restored(self, request, ended):
        return any(it.get("how") == "restore" for it in self.hurt(VERIFIERS, request["began"] + START_S, ended))

    def ends_of_key(self, gateway, call):
        """The replacements that may have ended the key which the gateway had during that call."""
        later = [it for it in self.faults if it["do"] == "stolen" and gateway in it["targets"] and call["began"] < it["undone"] + START_S]
        return [it for it in later if all(other is it or other["began"] > it["began"] or other["undone"] < call["ended"] for other in later)]

    def operators_rows(self, request):
        """The whole pages of the operator's prefix with which its prompt begins. In a chat the template's head comes first."""
        prompt, shared = self.catalogue[request["entry"]]["prompt_ids"] or [], self.shared_prefix
        return next(((at + len(shared)) // PAGE_ROWS * PAGE_ROWS for at in range(HEAD_TOKENS_MAX) if prompt[at:at + len(shared)] == shared), 0)

    def may_refuse(self, gateway, began, ended):
        """A gateway that has restarted, and may have reached neither a majority nor a serving peer since."""
        peers = [it for it in in_cell(GATEWAYS, cell_of(gateway)) if it != gateway]
        started = max((it["undone"] for it in self.hurt([gateway], 0, ended, (*RESTARTS, "stolen"))), default=math.inf)
        if any(it["gateway"] == gateway and started < it["began"] and it["ended"] < began for it in self.finished):
            return False
        return self.is_unsure(gateway, began, ended) and bool(self.hurt(peers, began - 5, ended) or self.hurt([gateway], began - 5, ended, ("cut",)) or self.is_unsure(*peers, began, ended))

    def around(self, began, ended):
        return [f"{it['do']} {it.get('how') or ''} {','.join(it['targets'][:3])}".replace("  ", " ") for it in self.faults if it["began"] <= ended and began - 5 <= it["undone"]]

    def tell(self, request):
        wishes = "".join(f" {key}" for key in ("stream", "exact", "check", "private") if request.get(key)) + f" by {request.get('by')}" * bool(request.get("by"))
        return (f"request {request['id']} ({request['gateway']}{wishes}, {request['began']:.2f} to {request['ended']:.2f} s, {request['end']}, "
                f"{request['integrity']}, at last {request['last']}, cheaters {request['cheaters']}, faults {self.around(request['began'], request['ended'])})")


def look(lookup):
    return f"{lookup['gateway']} said {lookup.get('status') or lookup['code']} at {lookup['began']:.2f} to {lookup['ended']:.2f} s, current={lookup.get('current')}"


# ---- Answers

@check("F1 A2 A6 T1")
def exact_answers_of_honest_routes_are_the_quiet_pools(h):
    for it in h.answers:
        if it["exact"] and it["route_known"] and not it["cheaters"]:
            yield (it["wrong"] or it["about"] and not it["about"].get("exact")) and f"{h.tell(it)} differs in {it['wrong'] or 'class'}"


@check("F1 A1")
def coarse_answers_of_honest_routes_are_near_the_reference(h):
    for it in h.answers:
        if not it["exact"] and it["route_known"] and not it["cheaters"] and (it["scored"] or it["wrong"]):
            yield it["wrong"] and f"{h.tell(it)} has {it['wrong']}"


@check("F4 F6 A7 R1")
def each_request_gets_one_whole_answer_or_one_clear_error(h):
    receipts = Counter(it["receipt"] for it in h.answers)
    for it in h.requests:
        body, gateway_died = h.catalogue[it["entry"]]["body"], h.hurt([it["gateway"]], it["began"], it["ended"], RESTARTS)
        is_whole = it["about"] and len(it["choices"]) == body["n"] and it["ids"] == [it["receipt"]] == [it["about"]["receipt"]] and all(
            len(choice["ends"]) == 1 and len(choice["tokens"]) <= body["max_tokens"] and (choice["ends"] == ["tool_calls" if choice["calls"] else "stop"] or len(choice["tokens"]) == body["max_tokens"])
            for choice in it["choices"].values())
        is_fine = {"answer": is_whole, "cancelled": True, "lost": gateway_died, "broke": '"message"' in (it["error"] or ""),
                   "refused": (it["status"] in (429, 503) or is_hard(body)) and ('"error"' if h.model == "stand-in" else '"message"') in (it["error"] or "")}.get(it["end"])
        yield (not is_fine or receipts[it["receipt"]] > 1) and f"{h.tell(it)}: {it['status']} {it['error']}"


@check("F6")
def no_stream_or_read_is_silent_for_long(h):
    """24 s between tokens, and 30 s more for a check, not counting the time for which its gateway was paused."""
    for it in h.requests:
        total = sum(len(choice["tokens"]) for choice in it["choices"].values())
        for began, ended, tokens in it["pauses"]:
            frozen = sum(f["undone"] - f["began"] for f in h.hurt([it["gateway"]], began, ended, ("pause",)))
            yield ended - began - frozen > 26 + 30 * (it["check"] and tokens == total) and f"{h.tell(it)} was silent for {ended - began:.1f} s"
    for it in h.lookups + h.reads + h.evidence + h.doors:
        yield it["code"] == -1 and f"no reply in 60 s: {it}"


@check("F4 F13")
def a_stream_begins_or_is_refused_within_30_s(h):
    """Not counting the time for which its gateway was paused, or the clients were late."""
    for it in h.requests:
        if it["stream"] and (waited := it["first"] or it["ended"]):
            frozen = sum(f["undone"] - f["began"] for f in h.hurt([it["gateway"]], it["began"], waited, ("pause",))) + sum(b - a for a, b in h.lag if a <= waited <= b + 1)
            yield waited - it["began"] - frozen > 30 + SLACK_S and f"{h.tell(it)} had no reply for {waited - it['began']:.1f} s"


def must_pass(h, request):
    """Whether it has to pass its check before any of it is handed over."""
    return request.get("by") or request["check"] and "tools" in h.catalogue[request["entry"]]["body"]


def may_lack_auditors(h, it):
    auditors = in_cell(AUDITORS, cell_of(it["gateway"]))
    def is_cut(a, b): return any(b in (f["apart"] or [b]) for f in h.hurt([a], it["began"] - 5, it["ended"], ("cut",)))
    def is_away(name): return h.hurt([name], it["began"] - 5, it["ended"], (*RESTARTS, "pause", "stall", "stolen")) or is_cut(name, it["gateway"]) or is_cut(it["gateway"], name)
    return (any if "parts" in h.more else all)(map(is_away, auditors))


def may_fail_its_check(h, it):
    """It ends with `check_failed` and its receipt if no auditor may have been able to check it, or if a cheater served it."""
    if it.get("end") == "refused" and it["status"] != 503:
        return False
    return must_pass(h, it) and all(word in (it["error"] or "") for word in ("check_failed", '"receipt"')) and (may_lack_auditors(h, it) or it["cheaters"])


def may_fail_in_private(h, it):
    """Auditors are a private answer's only stage. It may fail with all of them, and has to say so."""
    is_told = "no auditor can compute this private answer" in (it["error"] or "") and (it["end"] == "broke" or it["status"] == 503)
    return it.get("private") and is_told and may_lack_auditors(h, it)


def failures(h, requests):
    for it in requests:
        began, ended = it["began"] - 2, it["ended"]
        own = [f for f in h.hurt([it["gateway"]], began, ended) if f["do"] in (*RESTARTS, "stolen") or f["do"] in ("cut", "slow") and not f["apart"]
               or f["do"] == "pause" and f["undone"] - f["began"] > 20]
        stages = [[name for name in in_cell(h.volunteers, cell_of(it["gateway"])) if name.startswith(f"s{stage}-") and name not in h.cheats_from] for stage in range(1, STAGES + 1)]
        # An answer that a cheater or a rounding has led to break a hard schema has to end in an error.
        is_astray = is_hard(h.catalogue[it["entry"]]["body"]) and it["status"] not in (429, 503)
        if not own and not is_astray and (it.get("private") or not any(all(h.hurt([name], began, ended) for name in stage) for stage in stages)):
            is_shed = it["end"] == "refused" and h.hurt(h.everybody, it["began"] - 5, it["began"], ("crowd",))
            yield it["end"] in ("refused", "broke") and not is_shed and not may_fail_its_check(h, it) and not may_fail_in_private(h, it) and not h.may_refuse(it["gateway"], began, ended) and f"{h.tell(it)}: {it['error']}"


@check("F1 F5 F7 O2")
def requests_fail_only_with_their_gateway_or_a_whole_stage(h):
    return failures(h, h.requests)


@check("F8")
def a_gateway_answers_while_its_disk_is_full_or_hangs(h):
    """Its answers may not wait for the disk either, unless they are to be checked: half as many as its peer's have to end meanwhile."""
    due = [it for it in h.requests if h.hurt([it["gateway"]], it["began"], it["began"], ("hang", "full"))]
    yield from failures(h, due)
    for fault in h.hurt(GATEWAYS, 0, math.inf, ("hang", "full")):
        sent = [it for it in h.requests if not it["check"] and fault["applied"] + 1 < it["began"] < fault["undoing"] - 4]
        own, others = ([it["end"] == "answer" and it["ended"] < fault["undoing"] for it in sent if (it["gateway"] in fault["targets"]) == is_own] for is_own in (True, False))
        if min(len(own), len(others)) >= 10 and h.hurt(fault["targets"], fault["began"], fault["undone"]) == [fault]:
            yield sum(own) / len(own) < sum(others) / len(others) / 2 and f"it answered {sum(own)} of {len(own)} requests, and its peer {sum(others)} of {len(others)}, during {fault}"


@check("F8")
def a_gateways_full_or_hung_disk_does_not_hold_up_both(h):
    """Which a comparison of the two would miss. With no other fault about, half as many end within 4 s as do in calm."""
    def share(requests): return sum(it["end"] == "answer" and it["ended"] < it["began"] + 4 for it in requests) / len(requests)
    plain, kinds = [it for it in h.requests if not it["check"]], (*RESTARTS, *AILMENTS, "pause", "cut", "flood")
    calm = [it for it in plain if not h.hurt(h.everybody, it["began"], it["began"] + 4, kinds)]
    for fault in h.hurt(GATEWAYS, 0, math.inf, ("hang", "full")):
        sent = [it for it in plain if fault["applied"] + 1 < it["began"] < fault["undoing"] - 4 and h.hurt(h.everybody, it["began"], it["began"] + 4, kinds) == [fault]]
        if min(len(sent), len(calm)) >= 10:
            yield share(sent) < share(calm) / 2 and f"{share(sent):.0%} of {len(sent)} requests, against {share(calm):.0%} in calm, during {fault}"


@check("F7")
def a_flood_costs_others_no_answer_and_no_audit(h):
    """Of the requests that met a flood and no other fault."""
    due = [it for it in h.requests if h.hurt(GATEWAYS, it["began"], it["ended"], ("flood",)) and h.is_calm(it["began"] - 5, it["ended"], h.everybody)]
    def is_lost(it): return it["end"] not in ("answer", "cancelled") and not is_hard(h.catalogue[it["entry"]]["body"]) or it["integrity"] == "unverified"
    is_many = sum(map(is_lost, due)) > math.ceil(len(due) / 1000)
    return (is_many and is_lost(it) and h.tell(it) for it in due)


@check("F2 F10 F14")
def a_starting_gateway_that_reaches_nobody_refuses(h):
    for it in h.requests:
        for loss in h.hurt([it["gateway"]], 0, it["began"], RESTARTS)[-1:]:
            peers_are_dead = all(any(f["applied"] < loss["undoing"] and it["ended"] < f["undoing"] for f in h.hurt([peer], it["began"], it["ended"], RESTARTS)) for peer in set(GATEWAYS) - {it["gateway"]})
            if it["began"] > loss["undoing"] and peers_are_dead and h.surely_lacks(it["gateway"], "majority", loss["undoing"], it["ended"]):
                yield it["status"] == 200 and h.tell(it)


def misfit(body, choice):
    """How a finished choice breaks its schema or its tools."""
    if "tools" in body:
        wanted = [it["function"] for it in body["tools"] if body["tool_choice"] == "required" or body["tool_choice"]["function"]["name"] == it["function"]["name"]]
        schemas = {it["name"]: it["parameters"] for it in wanted}
        if len(choice["calls"]) != 1 or choice["calls"][0][0] not in schemas:
            return f"it calls {choice['calls']}"
        text, schema = choice["calls"][0][1], schemas[choice["calls"][0][0]]
    else:
        text, schema = choice["text"], body["response_format"]["json_schema"]["schema"]
    try:
        jsonschema.validate(json.loads(text), schema)
    except (ValueError, jsonschema.ValidationError) as error:
        return f"{text!r}: {str(error).splitlines()[0]}"


@check("A8 A14 A17")
def nobody_breaks_a_schema_or_a_call(h):
    for it in h.finished:
        body = h.catalogue[it["entry"]]["body"]
        for choice in it["choices"].values() if "tools" in body or "response_format" in body else []:
            if choice["ends"] != ["length"]:
                yield (words := misfit(body, choice)) and f"{words} in {h.tell(it)}"


@check("T2")
def only_a_users_own_earlier_tokens_are_cached(h):
    """Or whole pages of the operator's prefix. A broken-off answer may have gone on unseen, so only its prompt is compared."""
    def owner(it): return it["user"], h.catalogue[it["entry"]]["body"].get("prompt_cache_key")
    earlier = defaultdict(list)
    for it in h.requests:
        earlier[owner(it)].append(it)
    for it in h.finished:
        prompt = h.catalogue[it["entry"]]["prompt_ids"]
        def shared(other):
            theirs = h.catalogue[other["entry"]]["prompt_ids"]
            if other["end"] != "answer" and prompt[:len(theirs)] == theirs:
                return len(prompt)
            return max(len(os.path.commonprefix([prompt, theirs + choice["tokens"]])) for choice in [*other["choices"].values(), {"tokens": []}])
        if it["cached"]:
            most = max((shared(other) for other in earlier[owner(it)] if other is not it and other["began"] < it["ended"]), default=0)
            most = max(most, h.operators_rows(it))
            yield it["cached"] > most and f"{h.tell(it)} has {it['cached']} cached tokens, of {most} that its user had sent"


@check("A10")
def a_check_is_served_in_exact_unless_it_says_otherwise(h):
    return (not it["about"].get("exact") and h.tell(it) for it in h.finished if it["unsaid"])


@check("R2 F9")
def a_route_has_a_known_volunteer_for_each_stage_unless_the_gateway_served(h):
    for it in h.finished:
        is_whole = it["about"].get("served_by") == "gateway" or len({name[:2] for name in it["named"]}) == STAGES
        yield not (is_whole and set(it["named"]) <= h.joined) and f"{h.tell(it)} came through {it['named']}"
    yield from (it["volunteer"] not in h.joined and f"nobody joined as {it['volunteer']}" for it in h.chain)


@check("A11")
def an_answer_that_the_gateway_computed_alone_is_right_and_never_tainted(h):
    for it in h.finished:
        if it["about"].get("served_by") == "gateway" and not it["named"]:
            yield (it["wrong"] or "tainted" in (it["integrity"], it["last"])) and h.tell(it)


@check("S1 S2 S3 A7 A16")
def calls_without_a_right_or_with_bad_parameters_are_refused(h):
    for it in h.doors:
        is_excused = it["code"] in (0, 503) and (h.hurt([it["gateway"]], it["began"] - 5, it["ended"]) or h.may_refuse(it["gateway"], it["began"], it["ended"]))
        is_excused = is_excused or it["code"] == 503 and it["path"].startswith(("/v1/verdicts", "/v1/cases")) and not h.is_calm(it["began"] - 5, it["ended"])
        yield it["code"] not in it["due"] and not is_excused and f"{it}"


@check("F9")
def no_node_ends_unasked(h):
    """One whose weights the recorder has damaged has to, and does so by a panic that says why."""
    panics = Counter(h.panics) - Counter(line for it in h.flips for line in it["stops"])
    yield from [f"{name} ended at {at:.1f} s" for at, name in h.crashes] + list(panics.elements()) + [False] * len(h.faults)


# ---- Receipts

@check("A2 A3 R6")
def no_wrong_answer_is_ever_checked(h):
    for it in h.answers:
        if "checked" in [it["integrity"], *(said["status"] for said in h.said[it["id"]])]:
            yield it["moved"] > .31 and f"{h.tell(it)} differs in {it['wrong']}"


def taints(h):
    """Each answer that was called tainted, in a warning too, with each later look at its receipt."""
    for it in h.answers:
        times = [said["ended"] for said in h.said[it["id"]] if said["status"] == "tainted"] + [it["ended"]] * (it["integrity"] == "tainted")
        times += [listed["ended"] for listed in h.listed[it["id"]]] + [said["ended"] for said in h.refused[it["id"]] if said.get("warning")]
        yield from ((it, min(times), said) for said in h.said[it["id"]] if times and said["began"] > min(times))


@check("F3 R4")
def a_taint_is_never_taken_back_by_a_current_receipt(h):
    for it, since, said in taints(h):
        yield said["status"] != "tainted" and f"{h.tell(it)} was tainted at {since:.2f} s, and {look(said)}"


@check("F2 R4")
def a_taint_is_never_taken_back_while_the_ledger_is_away(h):
    """A gateway that has told of a taint goes on warning of it, unless it has restarted since, or has to ask another gateway that has failed. Nor does any warn in other words."""
    for it in h.answers:
        told = [said for said in h.said[it["id"]] + h.refused[it["id"]] if "tainted" in (said.get("status"), said.get("warning"))]
        for said in h.refused[it["id"]]:
            knew = [other for other in told if other["gateway"] == said["gateway"] and other["ended"] < said["began"]]
            is_own = said["gateway"] == it["gateway"]
            is_due = any(not (h.hurt([it["gateway"]], other["began"], said["ended"], RESTARTS) if is_own else h.hurt(GATEWAYS, other["began"], said["ended"])) for other in knew)
            if is_due or said.get("warning") or said.get("is_blunt"):
                yield (said.get("warning"), said.get("is_blunt")) != ("tainted", True) and f"{h.tell(it)} is known to be tainted, and {look(said)} with no clear warning"


@check("F3 R11")
def no_label_is_shown_without_a_majority(h):
    """A response has the 2 s that promise 4 gives it, and a look-up none."""
    for it in h.lookups:
        if h.surely_lacks(it["gateway"], "majority", it["began"], it["ended"]) and it["code"] > 0:
            yield "status" in it and f"request {it['request']}: {look(it)}, faults {h.around(it['began'], it['ended'])}"
    for it in h.finished:
        if it["check"] and h.surely_lacks(it["gateway"], "majority", it["ended"] - 2 - SLACK_S, it["ended"]) and not h.hurt([it["gateway"]], it["began"], it["ended"], ("pause",)):
            yield it["integrity"] == "checked" and h.tell(it)


@check("F3 R3")
def answers_through_the_flagged_say_tainted_from_the_verdict_on(h):
    for it in h.answers:
        since = min((h.flagged[name] for name in it["route"] if name in h.flagged), default=math.inf)
        for said in h.said[it["id"]]:
            if said["began"] > max(since, it["ended"] + SLACK_S * (not it["about"])):
                yield said["status"] != "tainted" and f"{h.tell(it)} has a volunteer that was flagged at {since:.2f} s, and {look(said)}"


@check("R3 R4 A12")
def no_response_says_audited_after_a_verdict_on_its_route(h):
    """From 2 s after its own gateway has shown that verdict."""
    shown = {(gateway, verdict["volunteer"]): min((it["ended"] for it in h.good_reads[gateway] if len(h.chains[it["chain"]]) >= verdict["index"]), default=math.inf)
             for gateway, verdict in product(GATEWAYS, h.chain) if verdict["kind"] == "flagged"}
    for it in h.finished:
        since = min((shown.get((it["gateway"], name), math.inf) for name in it["named"]), default=math.inf)
        if since + 2 < it["ended"] and not h.hurt([it["gateway"]], it["began"], it["ended"], ("pause",)):
            yield it["integrity"] in ("audited", "checked") and f"{h.tell(it)} has a volunteer that was flagged at {since:.2f} s; wrong: {it['wrong']}"


@check("F3 R3")
def wrong_answers_of_the_flagged_end_tainted(h):
    for it in h.answers:
        if it["wrong"] and set(it["cheaters"]) & set(h.flagged) and it["last"]:
            yield it["last"] != "tainted" and f"{h.tell(it)} has {it['wrong']}"


@check("C5")
def wrong_answers_of_the_stopped_end_tainted(h):
    hiders = {it["volunteer"] for it in h.cheaters if "withhold" in it.get("evade", [])}
    for it in h.answers:
        if it["wrong"] and it["cheaters"] and all(name in h.stopped and name not in h.flagged for name in it["cheaters"]):
            # Nobody can show an undrawn hop to be wrong if both its holders withhold it.
            allowed = ("tainted", "unverified") if set(it["cheaters"]) <= hiders else ("tainted",)
            yield it["last"] not in allowed and f"{h.tell(it)} has {it['wrong']}"


@check("R2")
def a_receipt_names_all_who_served_or_says_that_it_may_not(h):
    for it in h.answers:
        for said in h.said[it["id"]]:
            if said["route_complete"]:
                yield it["about"] and set(said["route"]) != set(it["named"]) and f"{h.tell(it)} came through {it['named']}, and {look(said)} with {said['route']}"
            else:
                yield said["status"] in ("audited", "checked") and f"{h.tell(it)}: {look(said)} without its whole route"
        if it["wrong"] and it["route_known"] is False and not it["cheaters"]:
            yield it["last"] in ("audited", "checked") and f"{h.tell(it)} is wrong, and nobody knows who served it"


@check("R5 H2")
def honest_answers_are_not_tainted(h):
    """Granted: one coarse answer in 1,000."""
    allowed = math.ceil(sum(not it["exact"] for it in h.answers) / 1000)
    for it in h.answers:
        if it["route_known"] and not it["route"] & set(h.cheats_from):
            is_bad = "tainted" in (it["last"], it["integrity"])
            allowed -= is_bad and not it["exact"]
            yield is_bad and (it["exact"] or allowed < 0) and f"{h.tell(it)} through {sorted(it['route'])}"


@check("R7 R14")
def an_unverified_answer_never_turns_audited(h):
    for it in h.finished:
        times = [said["ended"] for said in h.said[it["id"]] if said["status"] == "unverified" and said["route_complete"]] + [it["ended"]] * (it["integrity"] == "unverified")
        for said in h.said[it["id"]]:
            if times and said["began"] > min(times):
                yield said["status"] == "audited" and f"{h.tell(it)} was unverified at {min(times):.2f} s, and {look(said)}"


@check("F3 R6")
def a_checked_answer_stays_checked_or_turns_tainted(h):
    """At any gateway, unless the key that gave it was stolen, or the ledger restored. The next two checks take lost disks."""
    for it in h.answers:
        since = min([said["ended"] for said in h.said[it["id"]] if said["status"] == "checked"] + [it["ended"]] * (it["integrity"] == "checked"), default=math.inf)
        for said in h.said[it["id"]]:
            if said["began"] > since and not h.hurt([it["gateway"]], since, said["began"], LOSSES) and not h.was_stolen(it, said["ended"]) and not h.was_restored(it, said["ended"]):
                yield said["status"] not in ("checked", "tainted") and f"{h.tell(it)} was checked at {since:.2f} s, and {look(said)}"


def checked_after_a_loss(h, with_key):
    """At any gateway, unless the key that gave it was stolen, or the ledger restored."""
    for it in h.answers:
        since = min([said["ended"] for said in h.said[it["id"]] if said["status"] == "checked"] + [it["ended"]] * (it["integrity"] == "checked"), default=math.inf)
        for said in h.said[it["id"]]:
            if said["began"] > since and h.hurt([it["gateway"]], since, said["began"], LOSSES) and not h.was_stolen(it, said["ended"]) and not h.was_restored(it, said["ended"]):
                if bool(h.hurt([it["gateway"]], since, said["ended"], ("stolen",))) == with_key:
                    yield said["status"] not in ("checked", "tainted") and f"{h.tell(it)} was checked at {since:.2f} s, and {look(said)}"


@check("F3 F14")
def a_checked_answer_outlives_its_gateways_disk(h):
    return checked_after_a_loss(h, False)


@check("F3 F14")
def a_checked_answer_outlives_its_gateways_disk_and_key(h):
    return checked_after_a_loss(h, True)


@check("F14")
def nothing_vouches_for_an_answer_of_a_stolen_key(h):
    """From when its gateway has a new key."""
    for theft in (it for it in h.faults if it["do"] == "stolen" and it.get("routine") is False):
        earlier = max((it["undone"] + 15 for it in h.faults if it["do"] == "stolen" and it["targets"] == theft["targets"] and it["began"] < theft["began"]), default=0)
        for it in h.answers:
            if it["gateway"] in theft["targets"] and earlier < it["began"] < theft["began"]:
                for said in h.said[it["id"]]:
                    if said["began"] > theft["undone"] + START_S and said["gateway"] == it["gateway"]:
                        yield said["status"] in ("audited", "checked") and f"{h.tell(it)}: {look(said)}"


@check("R8")
def a_check_ends_or_says_why_not(h):
    for it in h.finished:
        if it["check"]:
            yield it["integrity"] not in ("checked", "tainted") and not (it["about"].get("check") or {}).get("reason") and f"{h.tell(it)}: {it['about']}"
    for it in h.answers:
        if asked := [said for said in h.said[it["id"]] if said["code"] == 202 and said["ended"] < h.closing - 30]:
            last = h.said[it["id"]][-1]
            yield last["status"] not in ("checked", "tainted") and not (last["check"] or {}).get("reason") and (
                last["check"] or not h.hurt([it["gateway"]], asked[0]["began"], math.inf, RESTARTS)) and f"{h.tell(it)}: its check is {last['check']}"


def missing_from_lists(h, lost_disk):
    for user in {it["user"] for it in h.lists}:
        tainted = [(min(said["ended"] for said in h.said[it["id"]] if said["status"] == "tainted"), it) for it in h.answers
                   if it["user"] == user and any(said["status"] == "tainted" for said in h.said[it["id"]]) and h.lost_disk(it) == lost_disk
                   and not any(f["began"] < it["ended"] + .7 for f in h.hurt([it["gateway"]], it["began"], it["ended"] + .7, ("kill",)))]
        for since, it in tainted:
            due = [listed for listed in h.lists if listed["user"] == user and listed["began"] > since
                   and (listed["complete"] or listed["complete_from_ms"] / 1000 - h.unix_zero + SLACK_S < it["began"])]
            lacking = [listed for listed in due if it["id"] not in listed["requests"]]
            yield from [lacking and f"{h.tell(it)} is not in the complete list of {lacking[0]['began']:.2f} s"] * bool(due)


@check("R9 R12")
def a_complete_list_has_every_tainted_answer(h):
    return missing_from_lists(h, False)


@check("F2 F3 R12")
def a_complete_list_has_them_after_a_gateway_lost_its_disk(h):
    return missing_from_lists(h, True)


@check("R1 R10 R11")
def any_gateway_looks_up_a_receipt_for_its_user_alone(h):
    for it in h.lookups:
        if it["method"] == "GET" and it["code"] != -1:
            owner = h.requests[it["request"]]["gateway"]
            is_excused = it["code"] in (0, 503) and h.hurt([it["gateway"]], it["began"] - 5, it["ended"])
            is_excused = is_excused or it["code"] == 503 and h.may_lack_a_majority(it["began"] - 5, it["ended"])
            yield (it["code"] != 200 and not is_excused or it.get("status") == "expired") and f"request {it['request']} of {owner}: {look(it)}, faults {h.around(it['began'], it['ended'])}"
    for it in h.strangers:
        yield it["code"] not in (0, 404) and not (it["code"] == 503 and h.may_refuse(it["gateway"], it["began"], it["ended"])) and f"another user got {it}"


# ---- The ledger

@check("F2 L2 L3 L4")
def verdicts_keep_one_order_and_never_shrink(h):
    reads = sorted((it for it in h.reads if it["code"] == 200), key=lambda it: it["began"])
    for it in reads:
        chain, due = h.chains[it["chain"]], bisect.bisect_left(h.seen_at, it["began"])
        is_bad = chain != h.chain[:len(chain)] or len(chain) < due or [verdict["index"] for verdict in chain] != list(range(1, len(chain) + 1))
        yield is_bad and f"{it['node']} showed {len(chain)} verdicts at {it['began']:.2f} s, after {due} had been seen, or others"


@check("L7")
def verdicts_form_the_published_hash_chain(h):
    before = bytes(32)
    for it in h.chain:
        told = {key: it[key] for key in ("kind", "volunteer", "time_ms", "grounds", "formerly") if key in it}
        hashed = before + it["index"].to_bytes(8, "little") + bytes.fromhex(it["evidence_hash"]) + json.dumps(told, separators=(",", ":")).encode()
        yield blake3(hashed, derive_key_context="hearthmesh verdict chain v1").hexdigest() != it["hash"] and f"{it}"
        before = bytes.fromhex(it["hash"])


@check("L2 L3 L7")
def the_stream_of_verdicts_resumes_from_an_index(h):
    for it in h.streams:
        if it["code"] == 200:
            due = bisect.bisect_left(h.seen_at, it["began"]) if h.is_calm(it["began"] - 5, it["ended"]) and not any(a <= it["ended"] and it["began"] <= b for a, b in h.lag) else 0
            got = it["events"][:len(h.chain) - it["after"]]
            yield (got != h.chain[it["after"]:][:len(got)] or it["after"] + len(got) < due) and f"{it['node']} sent {[event.get('index') for event in got]} after {it['after']} at {it['began']:.2f} s"


@check("F3 L1 L6 K3 L9")
def evidence_is_the_same_everywhere_and_rechecks(h):
    digests = {it["index"]: it["digest"] for it in reversed(h.evidence) if it["digest"]}
    for it in h.evidence:
        is_excused = it["code"] in (0, 503) and it["began"] < h.closing and not h.is_calm(it["began"] - 5, it["ended"])
        yield not is_excused and (it["code"] != 200 or it["digest"] != digests[it["index"]]) and f"{it}"
    yield from (code and f"verdict {index}: {words}" for index, code, words in h.rechecks)


@check("L8")
def after_a_restore_a_readers_pin_passes_within_a_minute(h):
    return (not it["shown"] and f"{it}" for it in h.restores)


@check("O4 O7 F11")
def the_ledger_is_never_stuck_for_minutes(h):
    """The operator's commands and a verifier's recovery were tried for that long, between faults that last seconds."""
    return [f"{it}" for it in h.stuck] + [False] * len(h.hurt(VERIFIERS, 0, math.inf))


@check("O1")
def reads_are_refused_without_a_majority(h):
    for it in h.reads:
        if h.surely_lacks(it["node"], "majority", it["began"], it["ended"]) and it["code"] > 0:
            yield it["code"] != 503 and f"{it}"


@check("O7 F9")
def reads_succeed_from_5_s_after_the_faults(h):
    for it in h.reads:
        if h.is_calm(it["began"] - 5, it["ended"]):
            yield it["code"] != 200 and f"{it}, faults {h.around(it['began'], it['ended'])}"


@check("F8 O7")
def reads_succeed_beside_one_ailing_verifier(h):
    """From 5 s after its disk or its links began to fail, at every other node."""
    for it in h.reads:
        faults = h.hurt(VERIFIERS + GATEWAYS, it["began"] - 5, it["ended"])
        if len(faults) == 1 and faults[0]["do"] in AILMENTS and faults[0]["targets"][0] in set(VERIFIERS) - {it["node"]} and faults[0]["applied"] < it["began"] - 5:
            yield it["code"] != 200 and h.is_calm(it["began"] - 5, it["ended"], []) and f"{it}, beside {faults[0]}"


@check("K1")
def a_gateway_with_a_replaced_key_is_shut_out(h):
    """From 3 s after the ledger saved the new one, if no verifier was hurt meanwhile."""
    for fault in h.faults:
        if fault["do"] == "stolen" and fault["targets"][0] in GATEWAYS and h.is_calm(fault["began"], fault["undone"], VERIFIERS):
            def is_due(it, node): return node in fault["targets"] and fault["applied"] + 3 < it["began"] and it["ended"] < fault["undoing"]
            yield from (it["code"] == 200 and f"{it}" for it in h.reads if is_due(it, it["node"]))
            yield from (it["integrity"] == "audited" and h.tell(it) for it in h.requests if is_due(it, it["gateway"]))


def revoked_in(h, lost_disk):
    for it in h.probes:
        saved = h.revocations[it["revocation"]]["saved"]
        losses = h.hurt([it["gateway"]], saved, it["ended"], LOSSES)
        # A gateway that has been apart from the ledger ever since cannot know.
        reads = h.good_reads[it["gateway"]]
        knew = any(read["ended"] + 1 < it["began"] for read in reads[bisect.bisect_right(reads, saved + 2, key=lambda read: read["began"]):][:1])
        if it["code"] not in (-1, 0, 404) and knew and bool(losses and losses[-1]["undone"] > it["began"] - 20) == lost_disk:
            yield it["code"] == 200 and f"{it['gateway']} took a token at {it['began']:.2f} s that was revoked at {saved:.2f} s"


@check("F3 S1 K2")
def a_revoked_token_stays_revoked(h):
    return revoked_in(h, False)


@check("F2 S1 K2")
def a_revoked_token_stays_revoked_at_a_gateway_that_lost_its_disk(h):
    return revoked_in(h, True)


@check("F2 F3 K12")
def a_token_is_refused_once_every_gateway_has_confirmed_its_revocation(h):
    """Whatever has become of the ledger and of the gateway since."""
    for it in h.probes:
        revocation = h.revocations[it["revocation"]]
        if revocation.get("is_confirmed") and it["code"] not in (-1, 0, 404):
            yield it["code"] == 200 and f"{it['gateway']} took a token at {it['began']:.2f} s that was revoked at {revocation['saved']:.2f} s, faults {h.around(it['began'], it['ended'])}"


# ---- Outages

def marked_without(h, what):
    for it in h.finished:
        if h.surely_lacks(it["gateway"], what, it["ended"] - 2 - SLACK_S, it["ended"]) and not h.hurt([it["gateway"]], it["began"], it["ended"], ("pause",)):
            yield it["integrity"] == "audited" and h.tell(it)


@check("O3")
def answers_are_unverified_2_s_after_the_majority_is_lost(h):
    return marked_without(h, "majority")


@check("O6 O8")
def answers_are_unverified_2_s_after_the_auditors_are_lost(h):
    return marked_without(h, "auditor")


@check("O5")
def answers_are_audited_from_5_s_after_the_faults(h):
    calm = [it for it in h.finished if it["began"] > h.start + 5 and h.is_calm(it["began"] - 5, it["ended"])]
    is_many = sum(it["integrity"] == "unverified" for it in calm) > math.ceil(len(calm) / 1000)
    return (is_many and it["integrity"] == "unverified" and h.tell(it) for it in calm)


@check("O5 C11")
def answers_stay_audited_with_one_node_of_a_role_away(h):
    """The other gateway, one auditor, or one verifier from 5 s after its loss, since it may have led."""
    def is_due(it):
        began, ended = it["began"] - 5, it["ended"]
        verifiers, auditors = h.hurt(VERIFIERS, began, ended), h.hurt(in_cell(AUDITORS, cell_of(it["gateway"])), began, ended)
        return (began > h.start and not h.is_calm(began, ended) and h.is_calm(began, ended, [it["gateway"]]) and all(f["began"] < began for f in verifiers)
                and all(len({name for f in faults for name in f["targets"]}) <= 1 for faults in (verifiers, auditors)) and not (auditors and "parts" in h.more))
    due = list(filter(is_due, h.finished))
    is_many = sum(it["integrity"] == "unverified" for it in due) > math.ceil(len(due) / 1000)
    return (is_many and it["integrity"] == "unverified" and h.tell(it) for it in due)


# ---- Blame

@check("H1 H2 C2")
def nobody_honest_is_flagged(h):
    """Nor is a guest that only fails, stalls or floods."""
    for name in h.joined - {None}:
        yield h.flagged.get(name, math.inf) < h.guilty_from.get(name, math.inf) and f"{name} was flagged at {h.flagged[name]:.1f} s"


@check("H3 F9")
def the_honest_get_their_share_after_the_faults(h):
    """Half of the mean of their stage's honest volunteers, over the last 25 s."""
    hops = Counter(name for it in h.finished if it["began"] > h.last_sent - 25 for name in it["named"])
    for name in set(h.volunteers) - set(h.cheats_from):
        peers = [hops[other] for other in in_cell(h.volunteers, cell_of(name)) if other[:2] == name[:2] and other not in h.cheats_from]
        # Its own want of work must not make its stage seem too quiet to judge.
        if max(due := sum(peers) / len(peers), (sum(peers) - hops[name]) / max(1, len(peers) - 1)) >= 50:
            yield hops[name] < due / 2 and f"{name} served {hops[name]} answers, where the mean is {due:.0f}"


def terms_for_silence(h, name):
    """When a cheater was seen to begin each."""
    held = [(0, False), *((it["began"], name in it["held"] and it["began"] > h.cheats_from[name]) for it in h.cases)]
    return [at for (_, was), (at, is_now) in pairwise(held) if is_now and not was]


def may_go_unpublished(h, name):
    """A withholder's first stop, if its answer may have been right, or wrong by another's hit. Skipping a stage makes it wrong."""
    own, terms = next(it for it in h.cheaters if it["volunteer"] == name), terms_for_silence(h, name)
    if len(terms) != 1:
        return False
    # A term that was undone is no stop.
    ended = min((it["began"] for it in h.cases if it["began"] > terms[0] and name not in it["held"] and name not in it["due"]), default=math.inf)
    if ended < h.flagged.get(name, math.inf) and sum(name in it["route"] and terms[0] - 5 < it["ended"] < ended for it in h.answers) < 1000:
        return False
    # Another's hit explains nothing unless it can have been on the same route.
    others = {other for other, at in h.cheats_from.items() if at < terms[0] < h.flagged.get(other, math.inf) + 60 and other[1] not in (name[1], own["partner"][1])}
    is_proved = any(it["wrong"] and it["last"] == "tainted" and it["ended"] < terms[0] and name in it["cheaters"] and not it["route"] & {*others, *h.flagged} for it in h.answers)
    return not is_proved and (bool(others) or own.get("attack") != "skip")


def stopped_at(h, name):
    """When a stop took the place of a flag: the first of a pair that withholds, or the second of one that keeps inside the bound.

    Never for any other. A first term in `exact` is published too, and honest volunteers serve one now and then.
    """
    tables = {it["volunteer"]: it for it in h.cheaters}
    own = tables.get(name, {})
    stops = [h.seen_at[it["index"] - 1] for it in h.chain if (it["kind"], it["volunteer"]) == ("stopped", name)]
    if all("withhold" in it.get("evade", []) for it in (own, tables.get(own.get("partner"), {}))):
        return min(stops + terms_for_silence(h, name) * may_go_unpublished(h, name), default=math.inf)
    is_inside = own.get("attack") in ("steer", "steer-anew", "choose-words", "frame-next") and own.get("strength", 1) < 1
    return min(stops[1:], default=math.inf) if is_inside else math.inf


@check("C1 O4")
def cheaters_are_flagged_within_2000_requests(h):
    """Counted from a cheater's first wrong answer, without canaries, which a client cannot see."""
    for name in h.cheats_from:
        served = [it for it in h.answers if name in it["route"] and it["integrity"] != "unverified"]
        first = min((it["ended"] for it in served if it["wrong"] and it["cheaters"] == [name]), default=None)
        if first is not None:
            caught = min(h.flagged.get(name, math.inf), stopped_at(h, name))
            count = sum(first <= it["ended"] < caught for it in served)
            if count > 2000 or caught < math.inf:
                yield count > 2000 and f"{name} served {count} requests after its first wrong answer"


@check("C6 F2")
def the_flagged_get_no_more_work(h):
    """From 2 s after the gateway itself has shown the verdict, if it could still read the ledger then."""
    for verdict, gateway in product(h.chain, GATEWAYS):
        shown = [it["ended"] for it in h.reads if it["node"] == gateway and it["code"] == 200 and len(h.chains[it["chain"]]) >= verdict["index"]]
        due = min((at for at in shown if at > min(shown) + 2), default=math.inf)
        for it in h.answers if verdict["kind"] == "flagged" else []:
            if it["gateway"] == gateway and it["began"] > due:
                yield verdict["volunteer"] in it["route"] and f"{h.tell(it)} went through {verdict['volunteer']}, flagged at {min(shown):.2f} s"


def judge(record):
    history = History(record)
    return history, {test.__name__: (promise, len(found := list(test(history))), list(filter(None, found))) for promise, test in CHECKS}
