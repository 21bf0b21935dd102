"""What is promised to users who ask for `exact`, a check, several choices or a schema; and stops. Each check has a planted fault at the end."""

import json
import math

from checker import blame, detection, ledger, outages, right_answers
from checker.finding import Finding, answers, first_seen
from checker.timeline import GRACE_S, Timeline, within
from streams import promises
from streams.planted import say_later
from streams.promises import count, histories, hit, honest_at

MOVED_NATS = 0.3


def beside_the_reference(record, request):
    right = record["right"][request["prompt"]]["choices"]
    return [(choice, right[index]) for index, choice in request["choices"].items()]


def is_bit_for_bit(record, request):
    """Every token, its log-probability and those of its rivals, in every choice, to where the stream was broken off."""
    if request["end"] == "done":
        return request["choices"] == record["right"][request["prompt"]]["choices"]
    pairs = beside_the_reference(record, request)
    return all(got[key] == due[key][: len(got[key])] for got, due in pairs for key in ("tokens", "logprobs", "tops"))


def apart(p, q):
    """The KL divergence, the larger way round, of two lists of chances and of what each leaves over."""
    p, q = (each + [max(1 - sum(each), 1e-6)] for each in (p, q))
    return max(sum(a * math.log(a / b) for a, b in zip(*pair)) for pair in ((p, q), (q, p)))


def divergence(ours, theirs):
    """At most the true divergence, since only the likeliest tokens are listed. Only ASCII names one token for sure."""
    shared = [token for token in ours.keys() & theirs.keys() if token.isascii()]
    bounds = [apart(*([math.exp(top[token]) for token in shared] for top in (ours, theirs)))]
    for one, other in ((ours, theirs), (theirs, ours)):
        # An unlisted token is no likelier than any listed one, save a sampled pick.
        unlisted = sorted(other.values())[:2][-1]
        lost = [token for token in one if token.isascii() and one[token] > other.get(token, unlisted)]
        bounds.append(apart([math.exp(one[token]) for token in lost], [math.exp(other.get(token, unlisted)) for token in lost]))
    return max(bounds)


def moved_by(record, request):
    """Up to the first token that differs, after which the two have different pasts."""
    worst = 0
    for got, due in beside_the_reference(record, request):
        for token, top, due_token, due_top in zip(got["tokens"], got["tops"], due["tokens"], due["tops"]):
            worst = max(worst, divergence(top, due_top))
            if token != due_token:
                break
    return worst


def is_right(record, request):
    return is_bit_for_bit(record, request) if request["wishes"]["exact"] else moved_by(record, request) <= MOVED_NATS


def ever_checked(record, exact):
    said_so = (r for r, said, _ in histories(record) if "checked" in [r.get("integrity"), *(look["status"] for look in said)])
    return [r for r in said_so if r["wishes"]["exact"] == exact]


def reference_is_checked(record):
    unsure = [r for r in record["right"] if r.get("integrity") != "checked" or not r.get("exact")]
    yield from count(record, "+ the calm pool's answers are checked", unsure, record["right"])


def checked_exact(record):
    """It is no evidence unless some had a replacement, and some other answer that asked for the same was altered."""
    checked = ever_checked(record, True)
    wrong = [r for r in checked if not is_bit_for_bit(record, r)]
    altered = sum(not is_bit_for_bit(record, a) for a in answers(record) if all(a["wishes"].values()))
    replaced = sum(r in checked for r in mid_answer(record))
    if wrong or altered and replaced:
        yield from count(record, "+ checked and exact is bit for bit", wrong, checked, f"{replaced} lost a volunteer; {altered} that asked were altered")


def mid_answer(record):
    single = [a for a in answers(record) if len(a["choices"]) == 1 and len(a["route"]) > record["stages"] and len(set(a["times"])) > 1]
    return [a for a in single if a["wishes"]["exact"] and hit(record, a["route"], a["times"][0], a["times"][-1])]


def honest_exact(record):
    """A cheater that says that it behaves in `exact` is held to that too."""
    wary = {name for name, cheater in record["cheaters"].items() if "behave-when-exact" in cheater["table"].get("evade", [])}
    return [a for a in answers(record) if a["wishes"]["exact"] and honest_at(record, set(a["route"]) - wary, a["done"])]


def exact_from_the_honest(record):
    honest = honest_exact(record)
    wrong = [a for a in honest if not a.get("exact") or not is_bit_for_bit(record, a)]
    remark = f"{sum(a in honest for a in mid_answer(record))} lost a volunteer, {sum(len(a['choices']) > 1 for a in honest)} had several choices"
    yield from count(record, "+ honest routes in exact give the same bits", wrong, honest, remark)


def checked_is_near(record):
    checked = ever_checked(record, False)
    moved = [r for r in checked if not is_right(record, r)]
    others = sum(not is_right(record, a) for a in answers(record) if a["wishes"] == dict(exact=False, check=True))
    if moved or others:
        worst = max((moved_by(record, r) for r in checked), default=0)
        yield from count(record, "+ checked is within 0.3 nats", moved, checked, f"worst {worst:.3f}; {others} that asked had moved")


def calm_checks(record):
    asked = [a for a in answers(record) if a["wishes"]["check"]]
    return [a for a in asked if not hit(record, [*record["trusted"], *a["route"]], a["sent"] - GRACE_S, a["done"])]


def checks_decide(record):
    """In a fault it may say why it could not."""
    asked, calm = [a for a in answers(record) if a["wishes"]["check"]], {a["receipt"] for a in calm_checks(record)}
    undecided = [a for a in asked if a["integrity"] not in ("checked", "tainted")]
    bad = [a for a in undecided if a["receipt"] in calm or not a.get("check")]
    yield from count(record, "+ a check decides, or says why not", bad, asked, f"{len(undecided)} undecided")


def honest_pass_their_check(record):
    honest = [a for a in calm_checks(record) if record["cheaters"].keys().isdisjoint(a["route"])]
    failed = [a for a in honest if a["integrity"] == "tainted"]
    if honest:
        yield Finding("+ honest answers pass their check", f"{len(failed)} of {len(honest)} did not", len(failed) < len(honest) / 1000)


def in_a_schema(record):
    formed = [a for a in answers(record) if "response_format" in record["prompts"][a["prompt"]]]
    return [(a, choice) for a in formed for choice in a["choices"].values() if choice["finish"] != "length"]


def schemas_hold(record):
    def fits(text):
        try:
            return json.loads(text) in [dict(town=town, rain=rain) for town in ("Oslo", "Lima") for rain in (True, False)]
        except ValueError:
            return False

    whole = in_a_schema(record)
    remark = f"{sum(not is_right(record, a) for a, _ in whole)} were altered"
    yield from count(record, "+ no volunteer breaks a schema", [a for a, choice in whole if not fits(choice["text"])], whole, remark)


def several(record):
    return [a for a in answers(record) if "n" in record["prompts"][a["prompt"]]]


def every_choice_comes(record):
    def is_whole(a):
        prompt = record["prompts"][a["prompt"]]
        has_ended = lambda choice: choice["finish"] == "stop" or choice["finish"] == "length" and len(choice["tokens"]) == prompt["max_tokens"]
        return sorted(a["choices"]) == [str(index) for index in range(prompt["n"])] and all(map(has_ended, a["choices"].values()))

    yield from count(record, "+ every choice comes whole", [a for a in several(record) if not is_whole(a)], several(record))


def grounds_are_true(record):
    """Only blame has grounds. They are `exact` only if the volunteer ever cheats there, and `drift` only if it left a coarse bound."""

    def is_true(verdict):
        table = record["cheaters"].get(verdict["volunteer"], {}).get("table", {})
        if verdict["kind"] != "flagged":
            return "grounds" not in verdict
        could = dict(exact="behave-when-exact" not in table.get("evade", []), drift=table.get("strength", math.inf) > 1)
        return could.get(verdict.get("grounds"), False)

    if verdicts := ledger.longest_read(record):
        said = ", ".join(f"{verdict['volunteer']} {verdict.get('grounds', verdict['kind'])}" for verdict in verdicts)
        yield Finding("+ a verdict's grounds are true", said, all(map(is_true, verdicts)))


def only_stopped(record):
    return {verdict["volunteer"] for verdict in ledger.longest_read(record) if verdict["kind"] == "stopped"} - first_seen(record).keys()


def a_stop_is_no_blame(record):
    """No receipt names it as flagged, and it still gets work at the end."""
    if stopped := only_stopped(record):
        named = {name for look in record["looks"] for name in look.get("flagged", [])}
        working = {name for a in answers(record) if a["sent"] > record["ended"] - 20 for name in a["route"]}
        wronged = stopped & named | stopped - working
        yield Finding("+ a stop is no blame", f"{len(wronged)} of {len(stopped)} {' '.join(wronged)}", not wronged)


def cheaters_are_flagged_or_held(record):
    """Only a partner may be held in `exact` instead: it pushes inside the bound, or is handed far inputs. Too short a career is no evidence."""
    seen, counts, free = first_seen(record), {}, []
    for name, cheater in record["cheaters"].items():
        held = [at_s for at_s, names in record["in_exact"] if name in names and "partner" in cheater["table"]]
        is_sheltered = cheater["table"].get("strength", math.inf) <= 3
        end = min([seen.get(name, math.inf), *(held if is_sheltered else [])])
        counts[name] = sum(min(cheater["altered"], default=math.inf) <= at_s < end for at_s, _ in cheater["hops"])
        free += [name] * (end == math.inf)
    is_late = max(counts.values()) > detection.LIMIT
    if is_late or not free:
        yield Finding("2 flagged, or held in exact, within 2,000", ", ".join(f"{name} {hops}" for name, hops in counts.items()), not is_late)


def tainted_before_a_wipe(record):
    """Whatever the cause, if the gateway had the time and a majority to tell the ledger."""
    timeline = Timeline(record)
    sound = {gateway: timeline.sound(gateway) for gateway in timeline.gateways}
    for request, said, route in histories(record):
        told = [look["done"] for look in said if look["status"] == "tainted" and within(sound[request["gateway"]], look["done"], look["done"] + detection.ORDER_S)]
        if told and hit(record, [request["gateway"]], told[0] + detection.ORDER_S, record["closing"], ("wipe",)):
            yield request, said[-1], route


def every_taint_outlives_a_disk(record):
    due = list(tainted_before_a_wipe(record))
    remark = f"{sum(route.isdisjoint(first_seen(record)) for _, _, route in due)} had nobody flagged"
    yield from count(record, "+ every taint outlives a gateway's disk", [r for r, last, _ in due if last["status"] != "tainted"], due, remark)


def receipts_move_as_allowed(record):
    return promises.receipts_move_as_allowed(record, is_right)


def audited_again(record):
    return outages.audited_again(record | dict(requests=[request for request in record["requests"] if not request["wishes"]["check"]]))


CHECKS = [
    reference_is_checked,
    checked_exact,
    exact_from_the_honest,
    checked_is_near,
    checks_decide,
    honest_pass_their_check,
    schemas_hold,
    every_choice_comes,
    grounds_are_true,
    a_stop_is_no_blame,
    cheaters_are_flagged_or_held,
    every_taint_outlives_a_disk,
    blame.no_false_blame,
    promises.honest_keep_their_share,
    ledger.saved_verdicts,
    ledger.streams_agree,
    outages.marked_in_time,
    outages.never_guessed,
    promises.on_whole_requests(outages.inference_goes_on),
    audited_again,
    promises.endings,
    promises.every_answer_has_a_receipt,
    receipts_move_as_allowed,
    promises.tainted_after_verdict,
    promises.taints_outlive_a_disk,
    promises.tainted_for_cause,
    promises.tainted_are_listed,
    detection.no_work_after_verdict,
    ledger.evidence_stands_alone,
    promises.evidence_is_private,
    right_answers.no_crashes,
]


def nudge(request):
    logprobs = request["choices"]["0"]["logprobs"]
    logprobs[-1] = math.nextafter(logprobs[-1], 0)


def call_checked(record, exact):
    wrong = next(a for a in answers(record) if a["wishes"]["exact"] == exact and not is_right(record, a))
    say_later(record, wrong, status="checked")


def blame_the_stopped(record):
    record["looks"][-1]["flagged"] = list(only_stopped(record))


def never_hold(record):
    record["in_exact"] = []
    cheater = next(cheater for name, cheater in record["cheaters"].items() if name not in first_seen(record))
    cheater["hops"] += [(record["ended"], False)] * detection.LIMIT


def swap_grounds(record):
    verdict = next(verdict for verdict in ledger.longest_read(record) if verdict.get("grounds") == "drift")
    verdict["grounds"] = "exact"


def honest_check(record):
    return next(a for a in calm_checks(record) if record["cheaters"].keys().isdisjoint(a["route"]))


PLANTED = [
    ("a reference that was not checked", "+ the calm pool", lambda r: r["right"][0].update(integrity="audited")),
    ("one bit of a checked answer", "+ checked and exact", lambda r: nudge(ever_checked(r, True)[0])),
    ("an altered exact answer called checked", "+ checked and exact", lambda r: call_checked(r, True)),
    ("one bit after a replacement", "+ honest routes in exact", lambda r: nudge(next(a for a in mid_answer(r) if a in honest_exact(r)))),
    ("exact served in a coarse class", "+ honest routes in exact", lambda r: honest_exact(r)[0].pop("exact")),
    ("a moved answer called checked", "+ checked is within", lambda r: call_checked(r, False)),
    ("a check that was not made", "+ a check decides", lambda r: calm_checks(r)[0].update(integrity="audited")),
    ("an honest answer that fails its check", "+ honest answers pass", lambda r: honest_check(r).update(integrity="tainted")),
    ("a broken schema", "+ no volunteer breaks", lambda r: in_a_schema(r)[0][1].update(text='{"town": "Rome", "rain": true}')),
    ("a choice lost", "+ every choice", lambda r: several(r)[0]["choices"].pop("1")),
    ("drift passed off as exact", "+ a verdict's grounds", swap_grounds),
    ("a stop shown as blame", "+ a stop is no", blame_the_stopped),
    ("a pusher that is never held", "2 flagged, or held", never_hold),
    ("a taint lost with a disk", "+ every taint", lambda r: say_later(r, next(tainted_before_a_wipe(r))[0], status="unverified")),
]
