"""named.py FILE    Runs the tests that hold what no client of the recorder can see, and writes their results to FILE for table.py.

A name with `::` is a Python test's, and any other a Rust test's. It needs cargo-nextest. A test that did not run has no result.
"""
import json, re, subprocess, sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
NAMED = {
    "C3": "a_lone_rows_bound_is_at_most_eight_times_the_built_in_engines_median_error real_kernels_are_inside_the_bound_and_it_is_as_tight_as_the_design_asks",
    "C8": "canaries_hold_up_in_hard_traffic prompts_have_the_length_asked_for_and_never_repeat_even_from_a_corpus_of_one_line",
    "C10": "an_audit_finds_a_hit_exactly_when_the_bound_does in_exact_any_changed_bit_is_a_hit",
    "C11": "a_stolen_auditor_key_flags_nobody_mints_nothing_and_shields_no_cheater_from_the_other",
    "H4": "one_user_who_frames_everybody_fills_a_few_places_and_shelters_nobody",
    "H8": "no_backend_whose_hops_are_checked_can_have_a_hit",
    "H9": "an_output_that_is_not_finite_is_declined sizes_and_batches_beyond_the_self_test_never_reach_the_backend",
    "F11": "verifiers_rejoin_from_empty_old_and_corrupt_disks full_disks_say_so_lose_nothing_and_recover",
    "F12": "hops_in_memory_survive_a_crash_and_reach_the_disk_only_at_a_clean_stop a_pair_is_cleared_before_the_judge_only_if_its_tensors_turn_up_and_pass",
    "L5": "a_wiped_majority_stops_and_founds_no_second_history verifiers_that_all_go_back_together_refuse_to_show_fewer_verdicts",
    "L9": "tensors_that_no_verdict_can_need_are_deleted_and_the_others_are_not",
    "O8": "auditors_that_share_the_stages_flag_a_cheater_and_answers_are_unverified_while_a_stage_has_none",
    "A15": "large_files::any_part_of_a_split_file_gives_the_model_of_the_whole_one large_files::a_part_that_is_missing_cut_off_or_foreign_is_named a_file_that_cannot_be_served_is_refused_with_the_reason",
    "S5": "stage::a_link_that_keeps_breaking_carries_each_byte_once_and_only_of_that_stage stage::a_changed_stage_or_calibration_is_refused",
    "S6": "only_an_auditor_gets_an_opening the_relay_serves_each_invitation_once_and_must_prove_its_key",
    "S7": "a_script_can_kill_wipe_and_restart_a_node_and_the_pool_resumes_after_sigterm a_bad_scenario_exits_with_2_and_names_the_line",
    "S8": "a_promise_that_is_not_put_to_the_test_is_not_reported_as_kept two_seeds_repeat_a_run_whatever_the_stock_has_served_before",
    "S9": "the_demo_shows_its_dashboard_and_the_cheater_caught a_comeback_a_crash_and_a_leftover_audit_are_caught",
    "A27": "displaced::an_answer_is_the_same_if_its_auditor_fails_in_the_middle",
    "U8": "change_model::a_running_pool_takes_a_new_model_and_volunteers_fetch_it change_model::a_pool_of_format_1_is_converted_and_loses_nothing",
    "T5": "parked_tensors_are_limited_in_bytes_and_whoever_has_most_gives_way one_user_may_park_as_many_conversations_as_the_volunteers_have_room_for",
    "G2": "a_rewound_session_signs_for_its_rewinds_and_for_the_rows_that_it_forgot guesses::a_volunteer_that_spoils_only_guessed_rows_is_flagged_on_evidence_that_stands_alone",
    "K5": "keys::a_new_issuer_voids_tokens_and_unused_invitations_and_puts_no_volunteer_out",
    "K6": "no_nodes_key_invites_revokes_or_replaces_the_pool_file only_the_root_makes_a_later_edition",
    "K7": "a_stolen_gateway_key_flags_nobody_mints_nothing_and_can_be_revoked",
    "K8": "a_stolen_auditor_key_flags_nobody_mints_nothing_and_shields_no_cheater_from_the_other a_hit_counts_only_with_the_signatures_of_enough_present_auditors",
    "K9": "an_honest_hop_dressed_up_as_a_hit_is_refused true_evidence_holds_and_any_changed_byte_breaks_it",
    "K10": "a_node_cannot_answer_for_another_key only_the_root_makes_a_later_edition",
    "K11": "no_batch_stops_the_judge_or_flags_anybody_without_signatures no_nodes_key_invites_revokes_or_replaces_the_pool_file",
    "U1": "both_ends_of_a_link_use_the_highest_version_that_they_share a_dialler_that_shares_none_learns_who_is_behind_and_only_from_the_right_key",
    "U3": "a_folder_is_refused_untouched_if_it_is_in_use_or_of_an_unknown_version nothing_of_a_later_version_is_applied_even_if_it_would_parse",
    "U4": "formats::the_log_of_each_known_version_gives_the_same_verdicts_and_state_and_its_evidence_holds",
    "V2": "volunteer_limits::upload_is_capped_without_failing_a_request_and_the_status_says_so",
    "V4": "this_machine_is_dialled_under_no_name_unless_the_pool_is_on_it nat::a_volunteer_dials_no_address_that_is_more_private_than_its_pool",
    "V5": "hops_in_memory_survive_a_crash_and_reach_the_disk_only_at_a_clean_stop",
    "F14": "gateway_disks::what_a_check_found_outlives_a_kill_at_that_moment_and_any_disk outage::hits_that_were_found_without_a_majority_outlive_the_disk_of_their_gateway",
    "F15": "a_bit_that_flips_in_any_tensor_in_memory_stops_whoever_uses_it damaged_weights::a_bit_that_flips_in_memory_stops_that_node_alone"
    " damaged_weights::an_auditor_whose_file_is_bad_at_its_first_coarse_audit_is_unready_until_that_is_mended"
    " damaged_weights::a_gateway_that_cannot_read_a_stage_is_unready_sooner_than_call_a_hit_false",
    "F16": "audits_that_do_not_fit_in_memory_together_take_turns hostile_template::a_template_cannot_take_all_of_a_gateways_memory",
    "H11": "each_term_is_twice_the_last_until_a_long_clean_record",
    "H12": "volunteer_limits::ctrl_c_finishes_or_hands_over_a_stream_and_a_second_one_stops_at_once",
    "A18": "right_answers::a_prompt_with_the_date_is_compared_as_of_its_own_time_or_not_at_all right_answers::a_chat_has_one_start_token_whether_or_not_its_template_spells_it",
    "A19": "exact::an_exact_pool_turns_a_coarse_volunteer_away",
    "L10": "a_backup_replaces_no_file_but_one_whose_verdicts_it_holds_too",
    "F17": "hangs::a_volunteer_whose_disk_hangs_serves_and_leaves",
    "F18": "a_leader_whose_disk_hangs_is_replaced_says_why_and_comes_back outage::a_hit_waits_for_no_second_opinion_from_an_auditor_that_hangs",
    "H13": "all_shares_together_stay_inside_the_budget coverage_keeps_the_promise_and_no_less_would",
    "H14": "on_ordinary_rows_a_volunteer_signs_its_own_noise",
    "H15": "volunteer::a_leaver_is_done_though_a_gateway_dies_meanwhile_and_says_so",
    "C12": "a_bad_signature_under_a_good_mac_fails_at_its_own_stage",
    "C13": "nothing_settles_behind_the_draw_of_a_gateway_that_has_gone_until_it_has_passed_or_is_reported",
    "C14": "tickets_that_were_held_back_push_no_later_hop_off_the_disk afterwards_sessions_of_that_size_are_unverified_before_any_draw_and_hold_nobody_up",
    "C15": "cheaters_who_are_told_which_requests_are_canaries_are_flagged_within_2000",
    "A22": "users_who_hold_all_the_caches_leave_another_several_short_requests_at_once",
    "A23": "a_key_or_tensor_that_is_not_understood_is_refused_by_name",
    "R15": "a_gateway_that_holds_another_runs_bad_news_warns_of_it_and_commits_it_before_it_shows_a_label",
    "L12": "a_batch_that_is_sent_again_counts_once a_verdicts_run_holds_all_hops_between_its_hits_whatever_batches_come_late_twice_or_never",
    "L13": "what_a_majority_has_pinned_outlives_any_loss_of_disks",
    "L14": "a_read_does_not_wait_for_a_leader_that_has_been_replaced",
    "K13": "saved::a_copy_of_the_issuers_key_gives_out_none_of_the_same_names",
    "K14": "a_stolen_gateway_plants_no_flag_and_no_lasting_roster_in_one_that_starts_in_an_outage",
    "F10": "starts::it_refuses_beside_a_minority_and_a_peer_that_has_just_started_too",
    "F20": "power_cuts::those_that_lose_their_hops_taint_no_earlier_answer_and_serve_their_terms_in_exact",
    "L15": "starts::verifiers_that_all_went_back_whole_stop_on_a_gateways_word_until_they_are_restored",
    "L16": "restore::hits_that_waited_count_after_a_second_restore_of_one_backup random_schedules_keep_every_invariant",
    "A25": "apis::an_echoed_prompt_has_the_scores_that_its_tokens_had_as_an_answer",
    "A26": "apis::an_earlier_response_can_be_referred_to_by_its_own_user_if_it_was_stored",
    "R18": "power_cuts::the_check_of_an_exact_answer_needs_no_volunteer",
    "R19": "pages::a_chat_and_its_draft_survive_a_reload_until_it_is_cleared",
    "K15": "outage::nothing_but_recomputed_hits_is_reported_of_what_a_replaced_key_has_signed",
    "U7": "upgrade::every_receipt_reads_the_same upgrade::saved_verdicts_stay_and_the_hits_that_waited_give_the_same_one",
    "U11": "cells::a_cell_is_added_with_no_restart_and_its_receipts_are_known_in_the_others",
    "U6": "added_nodes::running_volunteers_open_their_hops_to_a_new_auditor",
    "A28": "integer_pools::a_backend_serves_only_among_coarse_volunteers_and_one_exact_hop_makes_a_route_exact",
    "C17": "audits_from_tokens::an_auditors_cache_is_not_shared_between_cache_keys",
    "V7": "joining::unequal_machines_fill_the_stages_evenly",
    "V9": "joining::an_owner_pauses_a_machine_and_sees_what_it_gave_over_its_life",
    "E1": "evidence::an_empty_folder_is_enough_to_fetch_and_recheck_a_verdict",
}
# These take a second release, a container or a fresh clone. named.py does not run them.
COMMANDS = {"U1": "scripts/roll-upgrade", "U2": "scripts/roll-upgrade", "U4": "scripts/roll-upgrade", "U5": "scripts/try-release", "S11": "scripts/test"}


def output_of(*words):
    done = subprocess.run(words, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(done.stdout)
    return done.stdout


def main(file):
    names, results = sorted({name for names in NAMED.values() for name in names.split()}), {}
    chosen = "|".join(name for name in names if "::" not in name)
    said = output_of(*"cargo nextest run --release --workspace --no-fail-fast --color never -j 1 -E".split(), f"test(/(^|::)({chosen})$/)")
    for outcome, name in re.findall(r"^ +(PASS|LEAK|FAIL|SIG\w+|TIMEOUT) \[.*?(\w+)$", said, re.M):
        results[name] = outcome in ("PASS", "LEAK")
    said = output_of(sys.executable, *"-m pytest -q -rA -p no:cacheprovider".split(), *("tests/test_" + name.replace("::", ".py::test_") for name in names if "::" in name))
    for outcome, module, test in re.findall(r"^(PASSED|FAILED|ERROR) tests/test_(\w+)\.py::test_(\w+)", said, re.M):
        results[f"{module}::{test}"] = results.get(f"{module}::{test}", True) and outcome == "PASSED"
    Path(file).write_text(json.dumps(results, indent=1))
    sys.exit(not all(map(results.get, names)))


if __name__ == "__main__":
    main(*sys.argv[1:])
