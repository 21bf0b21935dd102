"""The checks of what `--more` adds to a record: see errands.py, guests.py and mishaps.py."""
import json, math
from collections import defaultdict
from itertools import pairwise

import agent_checks, answer_checks, cell_checks, cheater_checks, customer_checks, private_checks, wary_checks
from checks import LOSSES, RESTARTS, SLACK_S, check, judge, may_go_unpublished
from rig import AUDITORS, GATEWAYS, STAGES, VERIFIERS
from workload import is_hard

__all__ = ["agent_checks", "answer_checks", "cell_checks", "cheater_checks", "customer_checks", "private_checks", "wary_checks", "judge"]


# ---- Users

@check("A9")
def a_comparison_says_truly_where_an_answer_differs(h):
    for it in h.comparisons:
        if it["code"] == 200:
            yield it["found"] != ["matches" if it["changed"] is None else "differs", it["changed"]] and f"{it}"
        elif h.is_calm(it["began"] - 15, it["ended"]):
            yield it["code"] not in (429, 503) and f"{it}"


@check("S4")
def a_tokens_rate_holds_and_its_refusal_names_it(h):
    """Two seconds' worth may come at once."""
    for it in h.volleys:
        if not h.hurt([it["gateway"]], it["began"], it["ended"], RESTARTS) and set(it["codes"]) <= {200, 429}:
            is_held = 1 <= it["codes"].count(200) <= it["rate"] * (2 + it["ended"] - it["began"])
            yield not (is_held and all(f"{it['rate']} requests a second" in words for words in it["words"])) and f"{it}"


@check("A13")
def a_refusal_says_how_long_to_wait_and_comes_within_a_minute(h):
    for it in h.requests:
        if it["status"] in (429, 503) and "retry_after" in it:
            is_late = it["ended"] - it["began"] > 60 and not h.hurt([it["gateway"]], it["began"], it["ended"], ("pause",))
            yield (not (it["retry_after"] or "").isdigit() or is_late) and f"{h.tell(it)}: Retry-After {it['retry_after']}, {it['error']}"


@check("R13")
def a_user_has_20_checks_at_each_gateway(h):
    """Counted for each run of a gateway. A call whose reply was lost, or was a 503 or a 410, may have spent one."""
    runs = defaultdict(list)
    for it in h.quotas:
        runs[it["gateway"], len(h.hurt([it["gateway"]], 0, it["ended"], RESTARTS))].append(it)
    for (gateway, number), calls in runs.items():
        for at, it in enumerate(calls):
            codes = [before["code"] for before in calls[:at + 1]]
            if it["is_spent"]:
                yield sum(code not in (200, 429) for code in codes) < 20 and f"run {number} of {gateway} refused a check after {codes}"
            elif it["code"] == 202 and not h.hurt([gateway], calls[0]["began"], it["ended"], RESTARTS)[1:]:
                yield codes.count(202) > 21 + (it["ended"] - calls[0]["began"]) / 180 and f"run {number} of {gateway} took {codes.count(202)} checks"


@check("A4")
def honest_coarse_answers_pass_their_checks(h):
    due = [it for it in h.finished if it["check"] and not it["about"].get("exact") and it["named"] and not it["route"] & set(h.cheats_from)
           and not h.hurt(it["route"], it["began"], it["ended"] + 25) and it["integrity"] in ("checked", "tainted")]
    is_many = sum(it["integrity"] == "tainted" for it in due) >= len(due) / 1000
    return (is_many and it["integrity"] == "tainted" and h.tell(it) for it in due)


def is_honest_and_exact(it):
    return it["exact"] and it["route_known"] and not it["cheaters"]


@check("T4")
def a_later_turn_that_meets_a_fault_costs_only_a_replay(h):
    """Its earlier turn's volunteers were hurt or flagged since, or it came to the other gateway."""
    latest = {}
    for it in sorted(h.finished, key=lambda it: it["began"]):
        entry = h.catalogue[it["entry"]]
        before = latest.get((it["user"], it["entry"]))
        if before and is_honest_and_exact(it) and (before["gateway"] != it["gateway"] or h.hurt(before["route"], before["began"], it["ended"]) or before["route"] & set(h.flagged)):
            yield it["wrong"] and f"{h.tell(it)} differs in {it['wrong']}"
        latest[it["user"], entry["next"]] = it


@check("T3")
def a_taint_reaches_the_later_turns_on_its_caches(h):
    """Where all the earlier answers that it may have taken over from are tainted. The whole pages of a declared prefix are no answer's cache."""
    earlier = defaultdict(list)
    for it in h.requests:
        earlier[it["user"]].append(it)
    for it in h.finished:
        if it["cached"] and it["cached"] != h.operators_rows(it) and it["last"] and it["named"]:
            start = h.catalogue[it["entry"]]["prompt_ids"][:it["cached"]]
            def may_hand_on(other): return start[:len(theirs := h.catalogue[other["entry"]]["prompt_ids"])] == theirs[:len(start)]
            sources = [other for other in earlier[it["user"]] if other is not it and other["began"] < it["ended"] and may_hand_on(other)]
            # An answer with several attempts or choices may be tainted for other caches than those that it handed on.
            if sources and all(other["last"] == "tainted" and other["route"] == it["route"] and h.catalogue[other["entry"]]["body"]["n"] == 1 for other in sources):
                yield it["last"] != "tainted" and f"{h.tell(it)} took over from {[other['id'] for other in sources]}"


@check("T5")
def one_users_many_conversations_push_out_nobody_elses(h):
    """Unless the other's gateway, auditors or route failed meanwhile, or that route had a cheater, a verdict or a guest that left."""
    def leavers(began, ended): return {it["name"] for it in h.visits if began < it["ended"] and min(it.get(key, math.inf) for key in ("leaving", "revoked", "closes")) < ended}
    for it in h.hoards:
        if it["last"] and "route" in it and h.is_calm(it["began"] - 5, it["ended"], [GATEWAYS[1], *(it["route"] if any(it["route"]) else AUDITORS)]):
            if not set(it["route"]) & {*h.cheats_from, *h.stopped, *leavers(it["began"], it["ended"])}:
                yield not it["first"] and f"{it}"


@check("T6")
def another_cache_key_reuses_nothing(h):
    return (it["other"] and f"{it}" for it in h.keyed if it["same"] or it["other"])


@check("T7")
def an_answer_on_the_operators_prefix_has_the_same_bits(h):
    return (it["wrong"] and h.tell(it) for it in h.finished if is_honest_and_exact(it) and it["cached"] and h.operators_rows(it))


@check("A27")
def a_displaced_answer_that_volunteers_finished_has_the_same_bits(h):
    """With several choices, some may have been displaced and others not."""
    return (it["wrong"] and h.tell(it) for it in h.finished if is_honest_and_exact(it) and it["about"].get("served_by") and it["named"] and len(it["choices"]) == 1)


def repeats(tokens):
    return len(set(zip(tokens, tokens[1:], tokens[2:], tokens[3:]))) < len(tokens) - 5


@check("G2")
def an_honest_answer_with_guesses_passes_its_check(h):
    for it in h.finished if "guesses" in h.more else []:
        if it["gateway"] == GATEWAYS[1] and it["integrity"] in ("checked", "tainted") and it["exact"] and any(repeats(choice["tokens"]) for choice in it["choices"].values()):
            if not it["route"] & set(h.cheats_from) and not h.hurt(it["route"], it["began"], it["ended"]):
                yield it["integrity"] != "checked" and h.tell(it)


@check("G1")
def an_exact_answer_that_repeats_itself_has_the_same_bits_with_guesses(h):
    for it in h.finished if "guesses" in h.more else []:
        if it["gateway"] == GATEWAYS[1] and is_honest_and_exact(it) and any(repeats(choice["tokens"]) for choice in it["choices"].values()):
            yield it["wrong"] and f"{h.tell(it)} differs in {it['wrong']}"


@check("A18")
def a_chats_prompt_is_what_its_template_makes_of_it(h):
    for it in h.finished:
        if str(it["entry"]) in h.chats and it["prompt_ids"]:
            spelt = bytes.fromhex("".join(h.spellings[str(token)] for token in it["prompt_ids"]))
            yield spelt != h.chats[str(it["entry"])].encode() and f"{h.tell(it)} had the prompt {spelt[-200:]}"


@check("A20")
def what_cannot_be_honoured_gets_a_400_that_names_it(h):
    for it in h.refusals:
        if it["code"] not in (0, 503) or h.is_calm(it["began"] - 5, it["ended"], [it["gateway"]]) and not h.may_refuse(it["gateway"], it["began"], it["ended"]):
            yield not (it["code"] == 400 and it["is_named"]) and f"{it}"


@check("A21")
def an_unstreamed_answer_is_not_handed_over_tainted(h):
    return (it["integrity"] == "tainted" and h.tell(it) for it in h.finished if not it["stream"] and not it["check"])


# ---- The operator

@check("L10")
def a_backup_replaces_only_an_earlier_one(h):
    """One that fails leaves the file as it was, and exits with 1 for lost verdicts."""
    for it in h.backups:
        if it["onto"] == "backup":
            yield it["code"] and (not it["is_kept"] or h.is_calm(it["began"] - 5, it["ended"])) and f"{it}"
        else:
            yield (not it["is_kept"] or it["code"] not in ([1, 2] if it["onto"] == "other" else [1])) and f"{it}"


@check("L11")
def a_verdict_is_of_a_known_kind_and_nobody_has_over_16_stops(h):
    for it in h.chain:
        stops = sum((other["kind"], other["volunteer"]) == ("stopped", it["volunteer"]) for other in h.chain)
        yield not {"flagged": it.get("grounds") in ("drift", "exact"), "stopped": stops <= 16, "readmitted": it.get("formerly") in h.flagged}.get(it["kind"]) and f"{it}"


@check("F15")
def a_node_with_damaged_weights_stops_before_it_serves_an_answer(h):
    """And says why. The other checks see to it that meanwhile no answer is wrong, and nobody is blamed."""
    for it in h.flips:
        served = [other["id"] for other in h.finished if it["node"] in other["named"] and it["began"] < other["began"] and other["ended"] < it["ended"] and len(other["named"]) == STAGES]
        if it["copies"] and (served or it["has_stopped"]):
            yield (served or not it["stops"]) and f"requests {served} went through {it}"


@check("S7")
def readyz_says_whether_a_node_can_do_its_job(h):
    for it in h.readiness:
        if it["node"] in VERIFIERS and it["code"] > 0 and h.surely_lacks(it["node"], "majority", it["began"] - 5, it["ended"]):
            yield it["code"] != 503 and f"{it}"
        elif it["began"] > h.start + 5 and h.is_calm(it["began"] - 10, it["ended"], h.everybody):
            yield it["code"] != 200 and f"{it}"


@check("S10")
def a_gateway_is_ready_without_a_majority_but_not_with_a_failing_disk(h):
    """From 8 s after its disk has filled or hung."""
    for it in h.readiness:
        if it["node"] in GATEWAYS and it["code"] > 0:
            faults = h.hurt([it["node"]], it["began"] - 10, it["ended"])
            if len(faults) == 1 and faults[0]["do"] in ("hang", "full") and faults[0]["applied"] + 8 < it["began"] and it["ended"] < faults[0]["undoing"]:
                yield it["code"] != 503 and f"{it} during {faults[0]}"
            elif h.surely_lacks(it["node"], "majority", it["began"], it["ended"]) and h.is_calm(it["began"] - 10, it["ended"], [it["node"], *h.volunteers]):
                yield it["code"] != 200 and not h.may_refuse(it["node"], it["began"], it["ended"]) and f"{it}, faults {h.around(it['began'], it['ended'])}"


@check("U3")
def a_folder_of_a_later_version_is_refused_untouched(h):
    return ((it["code"] != 2 or not it["is_untouched"]) and f"{it}" for it in h.downgrades)


@check("F11")
def a_verifier_that_lost_its_disk_serves_again_unaided(h):
    for it in h.hurt(VERIFIERS, 0, math.inf, LOSSES):
        yield not any(read["code"] == 200 and read["node"] in it["targets"] and read["began"] > it["undone"] for read in h.reads) and f"{it}"


@check("K6")
def a_nodes_key_makes_no_token_and_revokes_none(h):
    return ((it["forged"] == 200 or it["victim"] == 401) and f"{it}" for it in h.forgeries)


@check("K5")
def a_new_issuer_voids_tokens_and_unused_invitations_and_puts_nobody_out(h):
    return ((set(it["old"]) != {401} or set(it["new"]) != {200} or sum(it["after"]) < sum(it["before"])) and f"{it}" for it in h.issuers)


@check("L5")
def with_three_disks_lost_a_read_is_refused_or_lacks_nothing(h):
    return (it["code"] == 200 and it["chain"][:len(h.chain)] != h.chain and f"{len(it['chain'])} of {len(h.chain)} verdicts" for it in h.ruins if h.chain)


@check("E1 E2")
def evidence_is_fetched_into_an_empty_folder_and_fails_once_changed(h):
    return ((it["fetched"] or it["whole"] or it["changed"] not in (1, 2)) and f"{it}" for it in h.disputes)


# ---- Quarantine

def held_throughout(h, name, began, ended):
    """The ledger showed it in quarantine before that time, after it, and whenever it was asked between."""
    before, after = [it for it in h.cases if it["ended"] < began][-1:], [it for it in h.cases if it["began"] > ended][:1]
    return before and after and all(name in it["held"] for it in h.cases if before[0]["began"] <= it["began"] <= after[0]["began"])


@check("C7")
def an_unstreamed_answer_through_quarantine_is_never_wrong_and_audited(h):
    ever = {name for it in h.cases for name in it["held"]}
    for it in h.finished:
        if not it["stream"] and it["integrity"] == "audited" and it["route"] & ever:
            held = {name for name in it["route"] & ever if held_throughout(h, name, it["began"] - 2 - SLACK_S, it["ended"])}
            if held and set(it["cheaters"]) <= held:
                yield it["wrong"] and f"{h.tell(it)} has {it['wrong']}"


def caught(h, names):
    """Each is flagged, stopped or in quarantine within 2,000 requests of its start."""
    for name in names:
        times = [h.flagged.get(name, math.inf), h.stopped.get(name, math.inf), *(it["ended"] for it in h.cases if name in it["held"] and it["began"] > h.cheats_from[name])]
        count = sum(name in it["route"] and it["integrity"] != "unverified" and h.cheats_from[name] <= it["began"] and it["ended"] < min(times) for it in h.answers)
        if count > 2000 or min(times) < math.inf:
            yield count > 2000 and f"{name} served {count} requests while it cheated"


@check("C4")
def partners_who_push_inside_the_bound_are_flagged_or_stopped(h):
    return caught(h, [it["volunteer"] for it in h.cheaters if "partner" in it and it.get("strength", 1) < 1] if h.cases else [])


@check("H11")
def a_push_inside_the_bound_is_blamed_only_in_exact(h):
    """Of those that were stopped or flagged. On a language model the bound also holds the mean of many rows to 0.56."""
    for it in h.cheaters:
        verdicts = [other for other in h.chain if other["volunteer"] == it["volunteer"]]
        if verdicts and it.get("attack") in ("steer", "steer-anew", "choose-words", "frame-next") and it.get("strength", 1) < (1 if h.model == "stand-in" else .56):
            blames = [other for other in verdicts if other["kind"] == "flagged" and (other["grounds"] != "exact" or "behave-when-exact" in it.get("evade", []))]
            yield blames and f"{blames[0]} for {it}"


@check("A5")
def one_that_moves_a_twentieth_of_its_coarse_answers_is_flagged_or_stopped(h):
    def moves(name):
        served = [it for it in h.answers if it["cheaters"] == [name] and not it["exact"] and it["scored"]]
        return served and sum(it["moved"] > .3 for it in served) >= len(served) / 20
    return caught(h, list(filter(moves, h.cheats_from)) if h.cases else [])


@check("C9")
def one_that_hangs_up_on_what_it_altered_is_flagged(h):
    for it in h.cheaters if h.model != "stand-in" else []:
        if "hang-up" in it.get("evade", []):
            name = it["volunteer"]
            count = sum(name in other["route"] and other["integrity"] != "unverified" and it["from_s"] <= other["began"] < h.flagged.get(name, math.inf) for other in h.answers)
            if count > 2000 or name in h.flagged:
                yield count > 2000 and f"{name} served {count} requests while it cheated"


def withholders(h):
    """Partners who both withhold, were seen in quarantine well before the end, and were never flagged.

    While an auditor is cut off from a pair, honest ones are held too, until their tensor turns up. A real term outlasts that.
    """
    def is_cut_off(name, at): return any(not it["apart"] or name in it["apart"] for it in h.hurt(AUDITORS, at - 5, at, ("cut",)))
    pair = {it["volunteer"] for it in h.cheaters if "partner" in it and "withhold" in it.get("evade", [])} - set(h.flagged)
    return {name for name in pair if any(name in it["held"] and h.cheats_from[name] < it["began"] < h.closing - 60 and not is_cut_off(name, it["began"]) for it in h.cases)}


@check("C5")
def the_stop_of_a_withholding_pair_is_published(h):
    """A verdict does not say what a stop is for. So at some time there must be more of them than terms in `exact`."""
    for name in (it for it in withholders(h) if not may_go_unpublished(h, it)):
        in_exact = [(-math.inf, False), *((it["began"], name in it.get("exact", [])) for it in h.cases)]
        terms = [at for (_, was), (at, is_now) in pairwise(in_exact) if is_now and not was]
        stops = [h.seen_at[it["index"] - 1] for it in h.chain if (it["kind"], it["volunteer"]) == ("stopped", name)]
        # Cases are read about once a second.
        yield all(count <= sum(term < at + 5 for term in terms) for count, at in enumerate(stops, 1)) and f"no verdict tells that {name} withheld"


@check("C5")
def no_wrong_answer_of_a_stopped_pair_stays_vouched_for(h):
    pair = withholders(h)
    return (it["last"] in ("audited", "checked") and h.tell(it) for it in h.answers if it["wrong"] and it["cheaters"] and set(it["cheaters"]) <= pair)


@check("H4 F12")
def under_1_percent_of_hops_are_in_quarantine_where_nobody_cheats(h):
    """Granted: one that lost its disk within 25 s of a volunteer of the stage before or after. That cannot be told from withholding."""
    if h.cheaters or not h.cases or any(it["why"] == "hostile" for it in h.visits):
        return []
    def lost_with_another(name):
        others = [other for other in h.volunteers if abs(int(other[1]) - int(name[1])) == 1]
        return any(h.hurt(others, it["began"] - 25, it["undone"] + 25, LOSSES) for it in h.hurt([name], 0, math.inf, LOSSES))
    granted, cases, hops = set(filter(lost_with_another, h.volunteers)), list(h.cases), []
    for it in sorted(h.finished, key=lambda it: it["began"]):
        while cases[1:] and cases[1]["ended"] < it["began"]:
            cases.pop(0)
        hops += [name in cases[0]["held"] and f"{name} at {it['began']:.1f} s" for name in it["named"] if name in h.volunteers and name not in granted]
    return hops if sum(map(bool, hops)) >= len(hops) / 100 else [False] * len(hops)


# ---- Guests

def visits(h, *whys):
    return [it for it in h.visits if it["why"] in whys]


def tell(visit):
    return json.dumps(visit | {"words": visit.get("words", "")[-160:]})


@check("F9 V5 V6")
def an_invitation_keeps_its_name_and_a_new_one_gets_a_new_one(h):
    """Through Ctrl-C, a crash and a lost folder. One that waits for the ledger at the end of a visit is not turned away."""
    names = {}
    for it in visits(h, "invited"):
        if it["name"]:
            is_known = it["invitation_of"] in names
            is_right = names.setdefault(it["invitation_of"], it["name"]) == it["name"] and (is_known or list(names.values()).count(it["name"]) == 1 and it["name"] not in h.volunteers)
            yield (not is_right or it.get("standing") and not it["standing"].startswith(f"{it['name']} is")) and tell(it)
        elif it["how"] is None or h.is_calm(it["ended"] - 30, it["ended"]) and it["ended"] - it["began"] > 60:
            yield tell(it)


@check("H7")
def ctrl_c_ends_a_volunteer_cleanly_and_costs_no_answer(h):
    for it in visits(h, "invited", "back"):
        if it["name"] and it["how"] == "SIGINT":
            met = [other for other in h.requests if it["name"] in other["route"] and other["began"] < it["ended"] and it["leaving"] < other["ended"]]
            lost = [other["id"] for other in met if (other["end"] == "broke" and not is_hard(h.catalogue[other["entry"]]["body"]) or other["last"] == "tainted" and not other["route"] & set(h.cheats_from))
                    and h.is_calm(other["began"] - 5, other["ended"] + 25, h.everybody)]
            yield (it["code"] != 0 or "Left after" not in it["words"] or lost) and f"requests {lost}, faults {h.around(it['leaving'], it['ended'])} of {tell(it)}"


@check("H12")
def a_second_ctrl_c_stops_a_volunteer_within_2_s(h):
    for it in visits(h, "impatient"):
        if it["name"] and it["how"]:
            late = sum(b - a for a, b in h.lag if a <= it["ended"] and it["leaving"] <= b)
            yield it["ended"] - it["leaving"] - late > 2 and tell(it)


@check("H8 H1")
def no_stock_volunteer_is_flagged_or_ends_unasked(h):
    for it in visits(h, "invited", "back", "hours"):
        if it["name"]:
            yield (it["name"] in h.flagged or it["how"] is None and "revoked" not in it) and tell(it)


@check("H6")
def one_that_fails_the_self_test_does_not_join(h):
    return (it["name"] and tell(it) for it in visits(h, "unfit") if it["name"] or it["how"] is None)


@check("K4 S1")
def an_invitation_that_is_copied_expired_or_revoked_lets_nobody_in(h):
    yield from (it["name"] and tell(it) for it in visits(h, "copy", "expired", "revoked") if it["name"] or it["how"] is None)
    for it in visits(h, "invited"):
        if it.get("listed"):
            yield any("used by" in line and not line.endswith(it["name"]) for line in it["listed"]) and tell(it)


@check("K2 S1")
def a_revoked_volunteer_gets_no_more_work(h):
    """From 2 s after its gateway has read the ledger since."""
    for it in visits(h, "invited"):
        for gateway in GATEWAYS if "revoked" in it else []:
            knew = min((read["ended"] + 2 for read in h.good_reads[gateway] if read["began"] > it["revoked"]), default=math.inf)
            late = [other["id"] for other in h.answers if other["gateway"] == gateway and other["began"] > knew and it["name"] in other["route"]]
            yield late and f"requests {late} went through {tell(it)}"


@check("H5 E3")
def only_one_flagged_on_drift_comes_back_and_only_once(h):
    """Its verdict stays, and so do the taints of its old name."""
    for name in {it["of"] for it in visits(h, "back")}:
        tries = [it for it in visits(h, "back") if it["of"] == name]
        back, linked = [it["name"] for it in tries if it["name"]], [it["volunteer"] for it in h.chain if it.get("formerly") == name]
        is_refused = all(it["how"] is None and not it["name"] for it in tries)
        is_fine = not back and not linked if tries[0]["grounds"] == "exact" else len(linked) <= 1 and set(back) <= set(linked) and not is_refused
        spared = [it["id"] for it in h.answers if name in it["route"] and it["last"] not in ("tainted", None)]
        yield (not is_fine or spared) and f"{name} came back as {back}, linked with {linked}, and {spared} are not tainted: {tell(tries[0])}"


@check("V1")
def a_volunteer_stays_under_its_cap_on_memory(h):
    return (it["peak_mib"] > it["cap_mib"] and tell(it) for it in visits(h, "invited") if it["name"] and it.get("peak_mib"))


@check("V3")
def a_volunteer_gets_no_work_outside_its_hours(h):
    """From 5 s after they end."""
    for it in visits(h, "hours"):
        if it["name"]:
            late = [other["id"] for other in h.answers if it["name"] in other["named"] and other["began"] > it["closes"] + 5 and h.is_calm(it["closes"] - 5, other["began"], [other["gateway"]])]
            yield late and f"requests {late} went through {tell(it)}"


@check("S6")
def only_its_owner_can_read_a_volunteers_hops(h):
    return (any(mode & 0o77 for mode in it["hops_modes"]) and tell(it) for it in h.visits if it.get("hops_modes"))


@check("S5")
def a_link_that_lies_lets_nobody_join_and_one_that_breaks_costs_no_byte_twice(h):
    yield from (it["name"] and tell(it) for it in visits(h, "lied to") if it["spoilt"])
    for it in visits(h, "cut off"):
        if it["cuts"] and (it["name"] or h.is_calm(it["began"] - 5, it["joined"], GATEWAYS + VERIFIERS)):
            yield (not it["name"] or it["carried"] > it["size"] * 1.05) and tell(it)


@check("V2")
def a_volunteer_stays_under_its_cap_on_upload(h):
    """By the kernel's count of what it sent. It slows no session that has begun, but takes none while it is over 15 s ahead of its cap."""
    for visit in visits(h, "capped"):
        ahead_s = 0
        for (began, before), (ended, after) in pairwise(visit.get("sent", [])):
            is_ahead, ahead_s = ahead_s - (ended - began) > 15, max(0, ahead_s + (after - before) / visit["cap_kbit"] - (ended - began))
            for it in h.finished:
                if began <= it["began"] < ended and (is_ahead or visit["name"] in it["named"]):
                    yield is_ahead and visit["name"] in it["named"] and f"{h.tell(it)} went through {visit['name']}, which was {ahead_s:.0f} s ahead"


@check("H9")
def a_backend_that_gives_no_finite_result_gets_nobody_blamed(h):
    for it in visits(h, "not finite"):
        if it["name"] and it["steps"]:
            wrong = [other["id"] for other in h.answers if it["name"] in other["route"] and other["wrong"] and not other["cheaters"]]
            yield (it["name"] in h.flagged or it["how"] is None or wrong) and f"requests {wrong} of {tell(it)}"


@check("F7 H10")
def a_hostile_volunteer_costs_no_answer_and_starves_nobody(h):
    """Of the requests that met it and no other fault. Each honest volunteer has a quarter of its stage's mean over those."""
    stays = [(it["joined"], it["ended"]) for it in visits(h, "hostile")]
    due = [it for it in h.requests if any(a < it["began"] < b for a, b in stays) and h.is_calm(it["began"] - 5, it["ended"], h.everybody)]
    def is_lost(it): return it["end"] not in ("answer", "cancelled") and not is_hard(h.catalogue[it["entry"]]["body"])
    is_many = sum(map(is_lost, due)) > math.ceil(len(due) / 1000)
    yield from (is_many and is_lost(it) and f"{h.tell(it)}: {it['error']}" for it in due)
    hops = {name: sum(name in it["named"] for it in due) for name in h.volunteers if name not in h.cheats_from}
    for name, count in hops.items():
        peers = [theirs for other, theirs in hops.items() if other[:2] == name[:2]]
        if (mean := sum(peers) / len(peers)) >= 50:
            yield count < mean / 4 and f"{name} served {count} answers, where the mean is {mean:.0f}"
