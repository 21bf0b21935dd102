"""The proof of the checks: each must find an error that is planted in a real record."""
import copy

from agent_checks import agent_plants
from answer_checks import answer_plants
from cell_checks import cell_plants
from cheater_checks import cheater_plants
from checks import *
from customer_checks import customer_plants
from further_plants import further_plants
from rig import held, unproved
from private_checks import private_plants
from private_errands import KEYS as PRIVATE_KEYS
from wary_checks import wary_plants


def plants(h):
    """For each check, a change to the record that it must notice. One whose record has no place for it raises StopIteration."""
    def pick(r, test): return r["requests"][next(it["id"] for it in h.finished if test(it))]
    def honest(it): return it["named"] and not it["route"] & set(h.cheats_from) and it["last"] != "tainted" and not h.hurt(it["route"], it["began"], it["ended"] + 25)
    def first(request): return request["choices"]["0"]
    def say(r, it, status, at=None, **more):
        at = at or h.closing + 100
        r["lookups"].append(dict(request=it["id"], gateway=it["gateway"], began=at, ended=at, code=200, method="GET", status=status, current=True,
                                 route=it["about"]["route"].split(","), route_complete=True, check=None) | more)
    def refuse(r, it): r["lookups"].append(dict(request=it["id"], gateway=it["gateway"], began=h.closing + 100, ended=h.closing + 100, code=503, method="GET"))
    def tainted(r): return pick(r, lambda it: it["last"] == "tainted" and it["route"] & set(h.flagged))
    def calm(it): return it["began"] > h.start + 5 and h.is_calm(it["began"] - 5, it["ended"], h.everybody)
    def read(r, test): return next(it for it in reversed(r["reads"]) if test(it))
    def lengthen(values, by): values[-1] += by
    def stop_and_spare(r):
        it = pick(r, lambda it: it["exact"] and honest(it))
        name = it["about"]["route"].split(",")[0]
        r["cheaters"].append(dict(volunteer=name, from_s=0))
        max(r["chains"], key=len).append(dict(index=len(h.chain) + 1, kind="stopped", volunteer=name))
        alter(first(it))
    def work_on(r, name, count, began):
        it = pick(r, lambda it: it["exact"] and honest(it))
        alter(first(it))
        r["requests"] += [it | dict(id=len(r["requests"]) + at, began=began, ended=began, about=it["about"] | dict(route=name, integrity="audited")) for at in range(count)]
    def stop_and_go_on(r):
        """A stop is no flag."""
        r["cheaters"].append(dict(volunteer="s9-9", from_s=0))
        max(r["chains"], key=len).append(dict(index=len(h.chain) + 1, kind="stopped", volunteer="s9-9"))
        work_on(r, "s9-9", 2001, h.closing + 50)
        r["requests"][-2001].update(began=1, ended=1)
    def starve(r):
        """One of the busiest stage, with more traffic if need be, since a quiet one is not judged."""
        ending = [r["requests"][it["id"]] for it in h.finished if it["began"] > h.last_sent - 25]
        r["requests"] += [it | dict(id=len(r["requests"]) + at) for at, it in enumerate(ending * (1000 // len(ending)))]
        hops = Counter(name for it in h.finished if it["began"] > h.last_sent - 25 for name in it["named"])
        name = max(set(h.volunteers) - set(h.cheats_from), key=lambda it: hops[it])
        r["requests"] = [it | {"about": it["about"] and it["about"] | {"route": it["about"]["route"].replace(name, "s9-9")}} for it in r["requests"]]
    def lose_disk(r, at): r["faults"].append(dict(do="empty", targets=GATEWAYS, began=at, applied=at, undoing=at, undone=at))
    def probe(r): r["probes"].append(dict(revocation=0, gateway=GATEWAYS[0], began=h.closing + 50, ended=h.closing + 50, code=200))
    def unlist(r): [it.update(requests=[], complete=True) for it in r["lists"]]
    def fault(r, do, targets, began, ended, **more): r["faults"].append(dict(do=do, targets=targets, began=began, applied=began, undoing=ended, undone=ended, **more))
    def late(it): return calm(it) and it["began"] > h.last_sent - 10 and not is_hard(h.catalogue[it["entry"]]["body"])
    def beside(r, do, targets):
        """An answer from the calm end of the run, with a fault put around it."""
        it = pick(r, late)
        fault(r, do, targets or [it["gateway"]], it["began"] - 6, h.closing + 9)
        return it
    def strand(r):
        it = beside(r, "kill", VERIFIERS)
        fault(r, "kill", [name for name in GATEWAYS if name != it["gateway"]], it["began"] - 6, h.closing + 9)
        fault(r, "kill", [it["gateway"]], it["began"] - 5, it["began"] - 3)
    def formed(it): return "response_format" in (body := h.catalogue[it["entry"]]["body"]) and not is_hard(body) and first(it)["ends"] == ["stop"]
    def called(it): return first(it)["ends"] == ["tool_calls"]
    def stray(choice): choice.update(excess=1.01) if "excess" in choice else choice["logprobs"].__setitem__(0, -9)
    def alter(choice): lengthen(choice["tokens"], "0" if h.model == "stand-in" else 1)
    return further_plants(h, pick, honest, late, say, alter) | customer_plants(h) | cheater_plants(h) | answer_plants(h) | cell_plants(h) | agent_plants(h) | wary_plants(h) | private_plants(h) | {
        nothing_vouches_for_an_answer_of_a_stolen_key: lambda r: [fault(r, "stolen", GATEWAYS, h.closing + 93, h.closing + 94, routine=False), say(r, pick(r, late), "audited")],
        a_gateway_answers_while_its_disk_is_full_or_hangs: lambda r: beside(r, "hang", None).update(end="refused"),
        a_gateways_full_or_hung_disk_does_not_hold_up_both: lambda r: [fault(r, "hang", GATEWAYS[:1], h.last_sent - 6, h.closing + 9), *(it.update(end="refused") for it in r["requests"] if it["began"] > h.last_sent - 6)],
        after_a_restore_a_readers_pin_passes_within_a_minute: lambda r: r.update(restores=[dict(shown=None)]),
        a_flood_costs_others_no_answer_and_no_audit: lambda r: [beside(r, "flood", None), *(r["requests"][it["id"]].update(end="refused") for it in list(filter(late, h.finished))[-9:])],
        a_starting_gateway_that_reaches_nobody_refuses: strand,
        nobody_breaks_a_schema_or_a_call: lambda r: first(pick(r, called))["calls"][0].__setitem__(1, '{"to": 121}') if h.seed % 2 else first(pick(r, formed)).update(text='{"town": "Rome", "days": []}'),
        only_a_users_own_earlier_tokens_are_cached: lambda r: pick(r, lambda it: (it["cached"] or 0) > h.operators_rows(it)).update(user=-1),
        a_check_is_served_in_exact_unless_it_says_otherwise: lambda r: pick(r, lambda it: not it["about"].get("exact") and not it["unsaid"]).update(unsaid=True),
        a_route_has_a_known_volunteer_for_each_stage_unless_the_gateway_served: lambda r: pick(r, honest)["about"].update(route="", served_by=None),
        an_answer_that_the_gateway_computed_alone_is_right_and_never_tainted: lambda r: pick(r, honest)["about"].update(route="", served_by="gateway", integrity="tainted"),
        calls_without_a_right_or_with_bad_parameters_are_refused: lambda r: r["doors"].append(r["doors"][-1] | dict(code=200)),
        a_checked_answer_stays_checked_or_turns_tainted: lambda r: [say(r, pick(r, late), "checked", h.closing + 90), say(r, pick(r, late), "unverified")],
        verdicts_form_the_published_hash_chain: lambda r: next(iter(max(r["chains"], key=len))).update(time_ms=0),
        reads_succeed_beside_one_ailing_verifier: lambda r: [beside(r, "hang", VERIFIERS[:1]), read(r, lambda it: it["node"] == VERIFIERS[1]).update(code=503)],
        a_gateway_with_a_replaced_key_is_shut_out: lambda r: beside(r, "stolen", None),
        exact_answers_of_honest_routes_are_the_quiet_pools: lambda r: alter(first(pick(r, lambda it: it["exact"] and honest(it)))) if h.model == "stand-in" else lengthen(
            first(pick(r, lambda it: it["exact"] and honest(it) and first(it)["logprobs"]))["logprobs"], 1e-7),
        coarse_answers_of_honest_routes_are_near_the_reference: lambda r: stray(first(pick(r, lambda it: not it["about"].get("exact") and honest(it) and it["scored"] and [*first(it)["logprobs"], 0][0] > -1))),
        each_request_gets_one_whole_answer_or_one_clear_error: lambda r: first(pick(r, lambda it: first(it)["ends"] == ["length"]))["tokens"].pop(),
        no_stream_or_read_is_silent_for_long: lambda r: pick(r, calm)["pauses"].append([h.closing, h.closing + 30, 0]),
        requests_fail_only_with_their_gateway_or_a_whole_stage: lambda r: pick(r, late).update(end="broke"),
        a_stream_begins_or_is_refused_within_30_s: lambda r: pick(r, lambda it: late(it) and it["stream"]).update(first=h.closing + 99),
        a_checked_answer_outlives_its_gateways_disk: lambda r: [say(r, pick(r, late), "checked", h.closing + 90), lose_disk(r, h.closing + 95), say(r, pick(r, late), "unverified")],
        a_checked_answer_outlives_its_gateways_disk_and_key: lambda r: [
            say(r, pick(r, late), "checked", h.closing + 90), fault(r, "stolen", GATEWAYS, h.closing + 93, h.closing + 94, routine=True), lose_disk(r, h.closing + 95), say(r, pick(r, late), "unverified")],
        the_stream_of_verdicts_resumes_from_an_index: lambda r: next(it for it in r["streams"] if it["events"][1:])["events"].pop(0),
        a_token_is_refused_once_every_gateway_has_confirmed_its_revocation: lambda r: r["probes"].append(
            next(it for it in r["probes"] if r["revocations"][it["revocation"]].get("is_confirmed")) | dict(code=200)),
        the_ledger_is_never_stuck_for_minutes: lambda r: r.update(stuck=[*h.stuck, "a backup"]),
        no_node_ends_unasked: lambda r: r["crashes"].append([1, "gateway:0"]),
        no_wrong_answer_is_ever_checked: lambda r: alter(first(pick(r, lambda it: it["exact"] and "checked" in (it["integrity"], it["last"])))),
        a_taint_is_never_taken_back_by_a_current_receipt: lambda r: say(r, tainted(r), "unverified"),
        a_taint_is_never_taken_back_while_the_ledger_is_away: lambda r: [say(r, tainted(r), "tainted", h.closing + 90), refuse(r, tainted(r))],
        no_label_is_shown_without_a_majority: lambda r: say(r, it := beside(r, "kill", VERIFIERS), "unverified", it["ended"] - 1),
        answers_through_the_flagged_say_tainted_from_the_verdict_on: lambda r: say(r, tainted(r), "audited"),
        no_response_says_audited_after_a_verdict_on_its_route: lambda r: work_on(r, next(iter(h.flagged)), 1, h.closing + 50),
        wrong_answers_of_the_flagged_end_tainted: lambda r: say(r, pick(r, lambda it: it["wrong"] and it["last"] == "tainted" and set(it["cheaters"]) & set(h.flagged)), "audited"),
        wrong_answers_of_the_stopped_end_tainted: stop_and_spare,
        a_receipt_names_all_who_served_or_says_that_it_may_not: lambda r: say(r, pick(r, honest), "audited", route=["s1-2"]),
        honest_answers_are_not_tainted: lambda r: say(r, pick(r, lambda it: it["exact"] and honest(it)), "tainted"),
        an_unverified_answer_never_turns_audited: lambda r: say(r, pick(r, lambda it: it["integrity"] == "unverified"), "audited"),
        a_check_ends_or_says_why_not: lambda r: pick(r, lambda it: it["check"])["about"].update(integrity="audited", check=None),
        a_complete_list_has_every_tainted_answer: unlist,
        a_complete_list_has_them_after_a_gateway_lost_its_disk: lambda r: [unlist(r), lose_disk(r, h.closing)],
        any_gateway_looks_up_a_receipt_for_its_user_alone: lambda r: r["strangers"].append(dict(gateway=GATEWAYS[0], began=1, ended=1, code=200)),
        verdicts_keep_one_order_and_never_shrink: lambda r: [r["chains"].append(h.chain[:-1]), read(r, lambda it: it["code"] == 200).update(chain=len(h.chains))],
        evidence_is_the_same_everywhere_and_rechecks: lambda r: next(reversed(r["evidence"])).update(digest="0"),
        reads_are_refused_without_a_majority: lambda r: read(r, lambda it: it["code"] == 503 and h.surely_lacks(it["node"], "majority", it["began"], it["ended"])).update(code=200, chain=0),
        reads_succeed_from_5_s_after_the_faults: lambda r: r["reads"][-1].update(code=503),
        a_revoked_token_stays_revoked: probe,
        a_revoked_token_stays_revoked_at_a_gateway_that_lost_its_disk: lambda r: [probe(r), lose_disk(r, h.closing + 45)],
        answers_are_unverified_2_s_after_the_majority_is_lost: lambda r: beside(r, "kill", VERIFIERS)["about"].update(integrity="audited"),
        answers_are_unverified_2_s_after_the_auditors_are_lost: lambda r: beside(r, "kill", AUDITORS)["about"].update(integrity="audited"),
        answers_are_audited_from_5_s_after_the_faults: lambda r: [r["requests"][it["id"]]["about"].update(integrity="unverified") for it in list(filter(calm, h.finished))[-30:]],
        answers_stay_audited_with_one_node_of_a_role_away: lambda r: [
            r["faults"].append(dict(do="kill", targets=(GATEWAYS if "parts" in h.more else AUDITORS)[:1], began=h.last_sent - 20, applied=h.last_sent - 20, undoing=h.closing, undone=h.closing)),
            *(r["requests"][it["id"]]["about"].update(integrity="unverified") for it in list(filter(calm, h.finished))[-30:])],
        nobody_honest_is_flagged: lambda r: [next(iter(h.flagged)), r["cheaters"].clear()],
        the_honest_get_their_share_after_the_faults: starve,
        cheaters_are_flagged_within_2000_requests: stop_and_go_on,
        the_flagged_get_no_more_work: lambda r: work_on(r, next(iter(h.flagged)), 1, h.closing + 50),
    }


def prove(record, history, results):
    planted = plants(history)
    missed = [test.__name__ for _, test in CHECKS if test not in planted]
    for test, plant in planted.items():
        spoilt = record | {key: copy.deepcopy(record[key]) for key in ("requests", "chains", "cheaters", "faults", "lists", "evidence", "reads")}
        spoilt |= {key: copy.deepcopy(record.get(key, [])) for key in ("visits", "streams", *KEYS, *MISHAP_KEYS, *CUSTOMER_KEYS, *AGENT_KEYS, *WARY_KEYS, *PRIVATE_KEYS)}
        spoilt |= {key: list(record[key]) for key in ("lookups", "crashes", "strangers", "probes", "doors")}
        try:
            plant(spoilt)
            tested = list(test(History(spoilt)))
        except StopIteration:
            tested = []
        if not tested:
            print(f"no place  {test.__name__}")
            continue
        is_found = len(list(filter(None, tested))) > len(results[test.__name__][2])
        print(f"{'found' if is_found else 'MISSED':9} {test.__name__}")
        missed += [test.__name__] * (not is_found)
    unproved(f"the checker missed {missed}") if missed else held("the checker found every planted error")
