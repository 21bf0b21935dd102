"""Planted errors for further_checks.py, as in plants.py."""
import math

import further_checks as f
from rig import GATEWAYS, STAGES, VERIFIERS


def further_plants(h, pick, honest, late, say, alter):
    def one(r, key, test=lambda it: True): return next(it for it in r[key] if test(it))
    def visit(r, why, test=lambda it: it["name"]): return one(r, "visits", lambda it: it["why"] == why and test(it))
    def first(request): return request["choices"]["0"]
    def plain(it): return it["exact"] and honest(it) and not it["stream"] and it["integrity"] == "audited" and it["last"] == "audited"
    def hold(r, name): r["cases"] = [dict(began=at, ended=at, due=[name], held=[name]) for at in (-9, 1, h.closing + 9)]
    def serve(r, name, count, began):
        """So many wrong answers through that name alone."""
        it = pick(r, plain)
        alter(first(it))
        r["requests"] += [it | dict(id=len(r["requests"]) + at, began=began, ended=began, about=it["about"] | dict(route=name)) for at in range(count)]
        return r["requests"][-1]
    def cheat(r, **how): r["cheaters"].append(dict(volunteer="s9-9", from_s=0) | how)
    def slip(r, **how):
        cheat(r, **how)
        serve(r, "s9-9", 2001, 1)
        r["cases"].append(dict(began=h.closing + 9, ended=h.closing + 9, due=[], held=[]))
    def sway(r):
        slip(r)
        for it in r["requests"][-2001:]:
            it.update(exact=False, about=it["about"] | dict(exact=False), choices={"0": first(it) | dict(excess=9)})
    def stop_in_exact(r):
        """Its one stop is for a term in `exact`."""
        cheat(r, partner="s9-8", attack="skip", evade=["withhold"])
        r["cases"].append(dict(began=1, ended=1, due=["s9-9"], held=["s9-9"], exact=["s9-9"]))
        max(r["chains"], key=len).append(dict(index=len(h.chain) + 1, kind="stopped", volunteer="s9-9"))
    def withhold(r):
        cheat(r, partner="s9-8", evade=["withhold"])
        hold(r, "s9-9")
        say(r, serve(r, "s9-9", 1, 1), "audited")
    def in_quarantine(r):
        name = (it := pick(r, plain))["about"]["route"].split(",")[0]
        hold(r, name)
        alter(first(it))
    def all_honest(r):
        r.update(cheaters=[], visits=[], faults=[])
        r["cases"] = [dict(began=-9, ended=-9, due=h.volunteers, held=h.volunteers)]
    def take_over(r):
        it = pick(r, lambda it: plain(it) and h.catalogue[it["entry"]]["body"]["n"] == 1 and h.catalogue[it["entry"]]["prompt_ids"])
        r["requests"] += [it | dict(id=len(r["requests"]) + at, user=-1, cached=at, began=at, ended=at + .5) for at in (0, 1)]
        say(r, r["requests"][-2], "tainted"), say(r, r["requests"][-1], "audited")
    def move(r):
        it = pick(r, lambda it: it["exact"] and honest(it) and h.catalogue[it["entry"]]["turn"])
        entry = next(at for at, other in enumerate(h.catalogue) if other["next"] == it["entry"])
        r["requests"].append(it | dict(id=len(r["requests"]), entry=entry, began=it["began"] - 1e-5, choices={}, gateway=next(name for name in GATEWAYS if name != it["gateway"])))
        alter(first(it))
    def resume(r):
        it = pick(r, lambda it: it["exact"] and honest(it) and len(it["choices"]) == 1)
        it["about"]["served_by"] = "gateway"
        alter(first(it))
    def guess(r):
        r["more"] = ["guesses"]
        first(pick(r, lambda it: it["exact"] and honest(it) and it["gateway"] == GATEWAYS[1]))["tokens"] = [7] * 20
    def spoil_guess(r):
        r["more"] = ["guesses"]
        it = pick(r, lambda it: it["exact"] and honest(it) and it["gateway"] == GATEWAYS[1])
        first(it)["tokens"], it["about"]["integrity"] = [7] * 20, "tainted"
    def fill(r):
        r["faults"].append(dict(do="full", targets=GATEWAYS[:1], began=h.closing + 80, applied=h.closing + 80, undoing=h.closing + 99, undone=h.closing + 99))
        r["readiness"].append(dict(node=GATEWAYS[0], began=h.closing + 90, ended=h.closing + 90, code=200))
    def overspend(r):
        (it := visit(r, "capped")).update(sent=[[h.closing + at, 99 * at * it["cap_kbit"]] for at in range(3)])
        serve(r, it["name"], 1, h.closing + 1.5)
    def lose(r): r["faults"].append(dict(do="empty", targets=VERIFIERS[:1], began=h.closing + 99, applied=h.closing + 99, undoing=h.closing + 99, undone=h.closing + 99))
    def haunt(r):
        r["visits"].append(dict(why="hostile", name=None, joined=0, ended=math.inf))
        for it in list(filter(late, h.finished))[-9:]:
            r["requests"][it["id"]].update(end="refused")
    def come_back(r): r["visits"].append(dict(why="back", of="s9-9", grounds="exact", name="s9-10", how="SIGKILL"))
    def blame_a_push(r):
        cheat(r, attack="steer", strength=.5)
        max(r["chains"], key=len).append(dict(index=len(h.chain) + 1, kind="flagged", volunteer="s9-9", grounds="drift"))
    def work_damaged(r):
        it = one(r, "flips", lambda it: it["copies"] and it["node"] in h.volunteers)
        it.update(began=h.closing + 40, ended=h.closing + 60)
        serve(r, ",".join([it["node"]] * STAGES), 1, h.closing + 50)
    return {
        f.a_chats_prompt_is_what_its_template_makes_of_it: lambda r: pick(r, lambda it: str(it["entry"]) in h.chats and it["prompt_ids"])["prompt_ids"].pop(0),
        f.what_cannot_be_honoured_gets_a_400_that_names_it: lambda r: one(r, "refusals", lambda it: it["code"] == 400).update(code=200),
        f.an_unstreamed_answer_is_not_handed_over_tainted: lambda r: pick(r, lambda it: plain(it) and not it["check"])["about"].update(integrity="tainted"),
        f.a_backup_replaces_only_an_earlier_one: lambda r: one(r, "backups", lambda it: it["onto"] == "fuller backup").update(code=0, is_kept=False),
        f.a_verdict_is_of_a_known_kind_and_nobody_has_over_16_stops: lambda r: max(r["chains"], key=len).extend(dict(index=len(h.chain) + 1 + at, kind="stopped", volunteer="s9-9") for at in range(17)),
        f.a_node_with_damaged_weights_stops_before_it_serves_an_answer: work_damaged,
        f.a_push_inside_the_bound_is_blamed_only_in_exact: blame_a_push,
        f.a_second_ctrl_c_stops_a_volunteer_within_2_s: lambda r: visit(r, "impatient", lambda it: it["name"] and it["how"]).update(leaving=h.closing + 50, ended=h.closing + 53),
        f.a_comparison_says_truly_where_an_answer_differs: lambda r: one(r, "comparisons", lambda it: it["code"] == 200 and it["changed"]).update(found=["matches", None]),
        f.a_tokens_rate_holds_and_its_refusal_names_it: lambda r: one(r, "volleys", lambda it: set(it["codes"]) == {200, 429} and it["ended"] < it["began"] + 3).update(codes=[200] * 12),
        f.a_refusal_says_how_long_to_wait_and_comes_within_a_minute: lambda r: pick(r, late).update(status=503, retry_after=None),
        f.a_user_has_20_checks_at_each_gateway: lambda r: one(r, "quotas").update(code=429, is_spent=True),
        f.honest_coarse_answers_pass_their_checks: lambda r: pick(r, lambda it: it["check"] and honest(it) and not it["about"].get("exact") and it["integrity"] == "checked")["about"].update(integrity="tainted"),
        f.a_later_turn_that_meets_a_fault_costs_only_a_replay: move,
        f.an_answer_on_the_operators_prefix_has_the_same_bits: lambda r: alter(first(pick(r, lambda it: it["exact"] and honest(it) and it["cached"] and h.operators_rows(it)))),
        f.a_displaced_answer_that_volunteers_finished_has_the_same_bits: resume,
        f.a_taint_reaches_the_later_turns_on_its_caches: take_over,
        f.an_exact_answer_that_repeats_itself_has_the_same_bits_with_guesses: guess,
        f.one_users_many_conversations_push_out_nobody_elses: lambda r: [it.update(first=0) for it in r["hoards"]],
        f.a_new_issuer_voids_tokens_and_unused_invitations_and_puts_nobody_out: lambda r: one(r, "issuers").update(after=[]),
        f.with_three_disks_lost_a_read_is_refused_or_lacks_nothing: lambda r: one(r, "ruins").update(code=200, chain=[]),
        f.readyz_says_whether_a_node_can_do_its_job: lambda r: next(reversed(r["readiness"])).update(code=503),
        f.a_verifier_that_lost_its_disk_serves_again_unaided: lose,
        f.a_nodes_key_makes_no_token_and_revokes_none: lambda r: one(r, "forgeries").update(forged=200),
        f.evidence_is_fetched_into_an_empty_folder_and_fails_once_changed: lambda r: one(r, "disputes").update(changed=0),
        f.an_unstreamed_answer_through_quarantine_is_never_wrong_and_audited: in_quarantine,
        f.partners_who_push_inside_the_bound_are_flagged_or_stopped: lambda r: slip(r, partner="s9-8", strength=.7),
        f.one_that_moves_a_twentieth_of_its_coarse_answers_is_flagged_or_stopped: sway,
        f.one_that_hangs_up_on_what_it_altered_is_flagged: lambda r: slip(r, evade=["hang-up"]),
        f.the_stop_of_a_withholding_pair_is_published: stop_in_exact,
        f.no_wrong_answer_of_a_stopped_pair_stays_vouched_for: withhold,
        f.under_1_percent_of_hops_are_in_quarantine_where_nobody_cheats: all_honest,
        f.an_invitation_keeps_its_name_and_a_new_one_gets_a_new_one: lambda r: r["visits"].append(visit(r, "invited") | dict(name="s9-9")),
        f.ctrl_c_ends_a_volunteer_cleanly_and_costs_no_answer: lambda r: visit(r, "invited", lambda it: it["name"] and it["how"] == "SIGINT").update(code=None),
        f.no_stock_volunteer_is_flagged_or_ends_unasked: lambda r: visit(r, "invited").update(name=next(iter(h.flagged))),
        f.one_that_fails_the_self_test_does_not_join: lambda r: visit(r, "unfit", bool).update(name="s9-9"),
        f.an_invitation_that_is_copied_expired_or_revoked_lets_nobody_in: lambda r: visit(r, "expired", bool).update(name="s9-9"),
        f.a_revoked_volunteer_gets_no_more_work: lambda r: serve(r, visit(r, "invited", lambda it: "revoked" in it)["name"], 1, h.closing + 50),
        f.only_one_flagged_on_drift_comes_back_and_only_once: come_back,
        f.a_volunteer_stays_under_its_cap_on_memory: lambda r: visit(r, "invited").update(peak_mib=401),
        f.a_volunteer_gets_no_work_outside_its_hours: lambda r: [(it := visit(r, "hours")).update(closes=h.closing + 30), serve(r, it["name"], 1, h.closing + 50)],
        f.another_cache_key_reuses_nothing: lambda r: one(r, "keyed").update(other=39),
        f.an_honest_answer_with_guesses_passes_its_check: spoil_guess,
        f.a_gateway_is_ready_without_a_majority_but_not_with_a_failing_disk: fill,
        f.a_folder_of_a_later_version_is_refused_untouched: lambda r: one(r, "downgrades").update(is_untouched=False),
        f.only_its_owner_can_read_a_volunteers_hops: lambda r: one(r, "visits", lambda it: it.get("hops_modes")).update(hops_modes=[0o700, 0o755]),
        f.a_link_that_lies_lets_nobody_join_and_one_that_breaks_costs_no_byte_twice: lambda r: [visit(r, "cut off").update(carried=1 << 40), visit(r, "lied to", lambda it: it["spoilt"]).update(name="s9-9")],
        f.a_volunteer_stays_under_its_cap_on_upload: overspend,
        f.a_backend_that_gives_no_finite_result_gets_nobody_blamed: lambda r: visit(r, "not finite", lambda it: it.get("steps")).update(name=next(iter(h.flagged))),
        f.a_hostile_volunteer_costs_no_answer_and_starves_nobody: haunt,
    }
