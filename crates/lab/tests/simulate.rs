//! The simulator: runs repeat, keys have their effect, and its checks can fail.

use std::sync::LazyLock;

use hearthmesh_judge::{Budget, UNSETTLED_MAX};
use hearthmesh_lab::{
    scenario::Scenario,
    simulate::{self, Run, Scores, Settings, Stock},
};

static STOCK: LazyLock<Stock> = LazyLock::new(|| Stock::new(1, 256));

fn run_with(text: &str, settings: Settings) -> Run {
    simulate::run(&Scenario::parse(text).unwrap(), &STOCK, settings)
}

fn run(text: &str) -> Run {
    let run = run_with(text, Settings::new(1, Scores::Pooled));
    assert!(run.report.passed(), "{:?}", run.report.violations);
    run
}

fn fault(harm: &str, target: &str) -> String {
    format!("fault = [{{ at_s = 20, for_s = 10, do = '{harm}', target = '{target}' }}]\n")
}

#[test]
fn two_seeds_repeat_a_run_whatever_the_stock_has_served_before() {
    let text = "duration_s = 25
        pool = { churn_per_hour = 30, link_delay_ms = [1, 9] }
        traffic = { rate = 40, rows = { median = 1, p99 = 3, max = 4 } }
        chaos = { mean_gap_s = 2, max_for_s = 2 }
        cheater = [{ volunteer = 's3-0', share = 0.2, evade = ['spot-canaries'] }]";
    for scores in [Scores::Real, Scores::Pooled] {
        let [first, other] = [7, 8].map(|seed| run_with(text, Settings::new(seed, scores)));
        let scenario = Scenario::parse(text).unwrap();
        assert_eq!(first, simulate::run(&scenario, &Stock::new(1, 256), Settings::new(7, scores)));
        assert_eq!(first.report.requests.sent, other.report.requests.sent);
        assert_ne!(first.report, other.report);
    }
}

#[test]
fn a_promise_that_is_not_put_to_the_test_is_not_reported_as_kept() {
    let promises = run("").report.promises.named().map(|(_, held)| held);
    assert_eq!(promises, [Some(true), None, None, None, None]);
    let unchecked = run("pool.verification = false\ncheater = [{ share = 1 }]").report;
    assert_eq!(unchecked.promises.named().map(|(_, held)| held), [None; 5]);
    assert_eq!((unchecked.hops.recomputed_by_trusted, unchecked.requests.canaries), (0, 0));
    assert_eq!(unchecked.cheaters[0].corrupt_answers, unchecked.cheaters[0].carried);
}

#[test]
fn cells_of_unequal_size_each_catch_their_cheater_through_churn_and_faults() {
    let report = run("duration_s = 400
        pool = { pipelines = 10, cells = 3, gateways = 7, auditors = 6, churn_per_hour = 5 }
        fault = [{ at_s = 20, for_s = 10, do = 'kill', target = 'gateway:1' },
                 { at_s = 40, for_s = 10, do = 'kill', target = 'leader' }]
        cheater = [{ volunteer = 's3-0' }, { volunteer = 's4-1' }, { volunteer = 's5-2' }]")
    .report;
    let promises = report.promises;
    assert_eq!([promises.no_false_blame, promises.detection], [Some(true); 2]);
    assert!(report.cheaters.iter().all(|it| it.flagged_after_requests.is_some()));
}

#[test]
fn the_last_of_sixteen_gateways_carries_far_more_than_a_sixteenth_of_the_limit() {
    let kill = |index| format!("{{ at_s = 0, do = 'kill', target = 'gateway:{index}' }},");
    let requests = run(&format!(
        "duration_s = 20
        pool = {{ spares = 0, gateways = 16, link_delay_ms = [5, 40] }}
        traffic.rate = 300
        fault = [{}]",
        String::from_iter((1..16).map(kill))
    ))
    .report
    .requests;
    assert_eq!((requests.answered, requests.unverified), (requests.sent, 0));
}

#[test]
fn a_judge_that_misses_or_blames_falsely_fails_the_run() {
    let (text, settings) = ("duration_s = 150\ncheater = [{}]", Settings::new(1, Scores::Pooled));
    let timid = Budget { false_blame: 0.0, glitch_rate: 0.9, ..Budget::default() };
    let missed = run_with(text, Settings { budget: Some(timid), ..settings });
    assert_eq!((missed.report.promises.detection, missed.missed.len()), (Some(false), 1));
    let blamed = run_with(text, Settings { glitch_rate: 0.002, ..settings }).report;
    assert!(blamed.promises.no_false_blame == Some(false) && !blamed.honest_flagged.is_empty());
}

#[test]
fn altered_attempts_count_for_promise_2_unless_they_were_given_up() {
    let timid = Budget { false_blame: 0.0, glitch_rate: 0.9, ..Budget::default() };
    let ruled = |cheater: &str, budget, altering_us| {
        // A volunteer that is late gets less work.
        let duration_s = if altering_us > 1_000 { 3000 } else { 200 };
        let text = format!("duration_s = {duration_s}\ncheater = [{{ {cheater} }}]");
        let settings = Settings { budget, altering_us, ..Settings::new(1, Scores::Pooled) };
        let report = run_with(&text, settings).report;
        let cheater = &report.cheaters[0];
        (report.promises.detection, cheater.corrupt_answers, cheater.carried)
    };
    // Another route answers before any altered attempt is back.
    let late = ruled("share = 0.06", None, 5_000_000);
    assert!(matches!(late, (None, 0, 2500..)), "{late:?}");
    // Those that come in time count, even if they are held back in quarantine or are not finite.
    for cheater in ["share = 0.06", "share = 0.06, attack = 'non-finite'"] {
        assert_eq!(ruled(cheater, None, 1_000).0, Some(true), "{cheater}");
        assert_eq!(ruled(cheater, Some(timid), 1_000).0, Some(false), "{cheater}");
    }
}

#[test]
fn an_outage_marks_answers_and_delays_the_verdict_that_was_earned_in_it() {
    let cheater = "cheater = [{ share = 1, from_s = 23, until_s = 28 }]";
    for harm in ["kill", "pause", "cut-off", "full-disk"] {
        let report = run(&(fault(harm, "verifiers:majority") + cheater)).report;
        assert_eq!(report.promises.no_majority, Some(true), "{harm}");
        assert_eq!(report.promises.detection, None, "{harm}: no bad request counts for promise 2");
        assert!((800..1_400).contains(&report.requests.unverified), "{harm}");
        assert!((30.0..35.0).contains(&report.cheaters[0].flagged_at_s.unwrap()), "{harm}");
    }
    assert!(run(&fault("kill", "auditors:all")).report.requests.unverified > 900);
}

#[test]
fn no_single_fault_costs_an_answer_or_lets_a_cheater_through() {
    for harm in ["kill", "pause", "cut-off", "wipe", "rollback", "full-disk"] {
        for target in ["leader", "verifier:2", "gateway:0", "auditor:0", "volunteers:10%", "s3-0"] {
            let cheater = "duration_s = 200\ncheater = [{ from_s = 19 }]";
            let report = run(&(fault(harm, target) + cheater)).report;
            assert_eq!(report.requests.answered, report.requests.sent, "{harm} {target}");
            // Losing the leader writes off the unsettled attempts, which may hold all the bad ones. The
            // promise then counts none, so this counts every request, and allows far fewer.
            let requests = report.cheaters[0].flagged_after_requests.expect("a verdict");
            let is_prompt = target == "leader" && requests <= u64::from(UNSETTLED_MAX);
            assert!(report.promises.detection.unwrap_or(is_prompt), "{harm} {target}");
            let restarts =
                matches!((harm, target), ("kill" | "wipe" | "rollback", "leader" | "verifier:2"));
            assert_eq!(report.also_promised["judge_replays_alike"], restarts.then_some(true));
        }
    }
}

#[test]
fn requests_count_for_promise_2_as_soon_as_a_lost_leader_is_replaced() {
    for harm in ["kill", "pause", "cut-off", "wipe", "rollback", "full-disk"] {
        let cheater = "cheater = [{ share = 1, from_s = 23, until_s = 25 }]";
        let report = run(&(fault(harm, "leader") + cheater)).report;
        assert_eq!(report.promises.detection, Some(true), "{harm}");
    }
}

#[test]
fn links_churn_and_quirks_have_their_effects() {
    let plain = run("").report;
    let far = run("pool.link_delay_ms = [10, 10]").report.latency_ms.p50 - plain.latency_ms.p50;
    assert!((157.0..163.0).contains(&far), "sixteen delays of 10 ms came to {far}");
    assert!(run("pool.churn_per_hour = 60").report.figures["volunteers_enrolled"] > 60.0);
    let quirk =
        |change| run(&format!("quirk = [{{ volunteer = 's5-1', at_s = 5, change = '{change}' }}]"));
    assert!(quirk("slow").report.latency_ms.p99 > 1.1 * plain.latency_ms.p99);
    let noisier = run("duration_s = 600
        pool.classes = { fp16-acc16 = 1 }
        quirk = [{ volunteer = 's5-1', at_s = 300, change = 'summation-order' }]");
    assert!(noisier.judge.departures > 0);
}

/// Pooled scores would hide the danger of a framer if they lost its direction.
#[test]
fn a_framer_gets_its_victim_a_term_that_comes_to_nothing_either_way() {
    let text = "duration_s = 40
        pool = { pipelines = 2, spares = 0, classes = { tf32 = 1 } }
        traffic.rows = { median = 1, p99 = 1, max = 1 }
        cheater = [{ attack = 'frame-next', share = 1, strength = 1 }]";
    for scores in [Scores::Real, Scores::Pooled] {
        let Run { report, judge, .. } = run_with(text, Settings::new(1, scores));
        assert!(judge.terms > 0, "{scores}: {judge:?}");
        assert!(report.passed() && report.honest_flagged.is_empty(), "{scores}");
    }
}

#[test]
fn neighbours_who_push_on_one_request_in_twenty_are_flagged() {
    let push = "attack = 'steer', share = 0.05, strength = 0.5";
    let run = run(&format!(
        "duration_s = 200
        cheater = [{{ volunteer = 's3-0', partner = 's4-0', {push} }}, {{ volunteer = 's4-0', {push} }}]"
    ));
    assert_eq!((run.report.also_promised["colluders"], run.judge.flagged), (Some(true), 2));
}

/// A small pool of `bf16` volunteers, each of which gets 300 requests.
fn run_really(cheaters: &str) -> Run {
    let text = format!(
        "duration_s = 6
        pool = {{ stages = 4, pipelines = 4, spares = 0, classes = {{ bf16 = 1 }} }}
        traffic = {{ rate = 200, rows = {{ median = 2, p99 = 4, max = 4 }} }}
        cheater = [{cheaters}]"
    );
    let scenario = Scenario::parse(&text).unwrap();
    let stock = Stock::of(&scenario).unwrap();
    simulate::run(&scenario, &stock, Settings::new(1, Scores::Real))
}

#[test]
fn neighbours_are_flagged_however_they_split_a_push_and_nobody_else_is() {
    for (attack, [first, second]) in [
        ("split-channels", [0.84, 0.82]),
        ("split-channels", [0.95, 0.4]),
        ("split-rows", [0.95, 0.95]),
        ("steer-one-value", [0.6, 0.6]),
        ("scale", [0.95, 0.95]),
        ("shrink-branch", [0.7, 0.7]),
    ] {
        let push = format!("attack = '{attack}', share = 1, only_when_adjacent = true");
        let Run { report, judge, .. } = run_really(&format!(
            "{{ volunteer = 's2-0', partner = 's3-0', strength = {first}, {push} }},
            {{ volunteer = 's3-0', partner = 's2-0', strength = {second}, {push} }}"
        ));
        // Once the first is flagged, the second may have nobody left to push with.
        assert!(report.cheaters[0].flagged_at_s.is_some(), "{attack}: {judge:?}");
        assert!(report.cheaters[0].corrupt_answers < 200, "{attack}: {:?}", report.cheaters);
        assert!(judge.terms <= 2 && report.honest_flagged.is_empty(), "{attack}: {judge:?}");
    }
}

#[test]
fn a_lone_volunteer_near_its_bound_is_flagged_and_its_neighbours_are_let_be() {
    let run = run_really("{ volunteer = 's2-0', share = 1, strength = 0.98 }");
    assert_eq!((run.judge.terms, run.judge.separations, run.judge.flagged), (1, 0, 1));
}

#[test]
fn a_pusher_that_spares_every_canary_is_flagged_and_gets_few_answers_to_users() {
    let text = "duration_s = 120\ntraffic.rate = 200
        cheater = [{ attack = 'steer', share = 1, strength = 0.5, evade = ['told-canaries'] }]";
    let pusher = &run(text).report.cheaters[0];
    assert!(pusher.flagged_at_s.is_some(), "{pusher:?}");
    assert!(pusher.corrupt_answers < 400, "{pusher:?}");
}

#[test]
fn a_pusher_that_behaves_in_exact_alters_under_2_000_of_100_000_answers_and_is_not_blamed() {
    let Run { report, judge, .. } = run("duration_s = 700
        pool = { stages = 2, pipelines = 2, spares = 0 }
        traffic = { rate = 300, rows = { median = 1, p99 = 1, max = 1 } }
        cheater = [{ volunteer = 's2-0', attack = 'steer', share = 1, strength = 0.5, evade = ['behave-when-exact'] }]");
    let pusher = &report.cheaters[0];
    assert!(pusher.carried > 100_000 && (1..2_000).contains(&pusher.altered), "{pusher:?}");
    assert!(judge.flagged == 0 && judge.terms > 3, "{judge:?}");
}

#[test]
fn a_cheater_at_the_last_of_two_or_sixteen_stages_is_flagged_though_it_withholds() {
    for stages in [2, 16] {
        let text = format!(
            "duration_s = 120
            pool = {{ stages = {stages}, pipelines = 2, churn_per_hour = 10 }}
            traffic = {{ rate = 60, rows = {{ median = 1, p99 = 3, max = 4 }} }}
            cheater = [{{ volunteer = 's{stages}-0', share = 0.2, evade = ['withhold'] }}]"
        );
        let scenario = Scenario::parse(&text).unwrap();
        let stock = Stock::of(&scenario).unwrap();
        let report = simulate::run(&scenario, &stock, Settings::new(1, Scores::Real)).report;
        assert!(report.passed(), "{:?}", report.violations);
        assert_eq!(report.promises.detection, Some(true));
        assert!(report.hops.served >= stages as u64 * report.requests.answered);
        assert!(
            Scenario::parse(&text.replace(&format!("s{stages}-"), &format!("s{}-", stages + 1)))
                .is_err()
        );
    }
}

fn run_sessions(further: &str) -> Run {
    let text = format!(
        "duration_s = 150
        pool = {{ model = 'tiny', stages = 4, pipelines = 2, link_delay_ms = [1, 9] }}
        traffic = {{ rate = 50, cancel_share = 0.2 }}
        {further}"
    );
    let scenario = Scenario::parse(&text).unwrap();
    let run =
        simulate::run(&scenario, &Stock::of(&scenario).unwrap(), Settings::new(1, Scores::Pooled));
    assert!(run.report.passed(), "{:?}", run.report.violations);
    assert_eq!(run.report.requests.answered, run.report.requests.sent);
    run
}

#[test]
fn sessions_get_every_token_once_though_their_volunteers_die_or_freeze_in_mid_stream() {
    let calm = run_sessions("").report;
    let harmed = run_sessions(
        "fault = [{ at_s = 20, for_s = 5, do = 'kill', target = 's1-0' },
                  { at_s = 40, for_s = 5, do = 'pause', target = 's4-1' }]",
    )
    .report;
    let (streams, requests) = (calm.streams.unwrap(), calm.requests);
    assert!(streams.tokens.output > 25 * requests.sent && requests.canaries * 100 > requests.sent);
    // A token crosses each of four lines twice.
    assert!((8.0..80.0).contains(&streams.token_gap_ms.p50), "{streams:?}");
    assert_eq!(harmed.streams.unwrap().tokens, streams.tokens);
    let replays = |it: &hearthmesh_lab::report::Report| {
        it.figures["attempts"] as u64 - it.requests.sent - it.requests.canaries
    };
    assert!(replays(&harmed) > replays(&calm) + 20);
}

#[test]
fn four_bit_weights_on_a_twentieth_of_sessions_are_flagged_with_hang_ups_too_but_sixteen_are_not() {
    let cheat = |how| run_sessions(&format!("cheater = [{{ attack = 'cheaper', {how} }}]")).report;
    let [plain, hanging_up, harmless] = ["bits = 4", "evade = ['hang-up']", "bits = 16"].map(cheat);
    assert_eq!([plain.promises.detection, hanging_up.promises.detection], [Some(true); 2]);
    assert!(harmless.cheaters[0].altered > 50 && harmless.cheaters[0].flagged_at_s.is_none());
}

/// Promise 2 does not rest on promise 5.
#[test]
fn cheaters_who_are_told_which_requests_are_canaries_are_flagged_within_2000() {
    let stand_in = run(include_str!("../../../scenarios/canaries/told.toml"));
    let language = run_sessions("cheater = [{ attack = 'cheaper', evade = ['told-canaries'] }]");
    for Run { report, .. } in [stand_in, language] {
        assert_eq!(report.promises.detection, Some(true));
        for cheater in report.cheaters {
            assert!(cheater.flagged_after_requests.is_some_and(|it| it <= 2000), "{cheater:?}");
        }
    }
}

/// Each pool has a fast volunteer at every stage, and those alone have room for all its traffic.
#[test]
fn slow_volunteers_cost_nobody_a_request() {
    let slow =
        |name: &str, keys: &str| format!("{{ volunteer = '{name}', change = 'slow', {keys} }}");
    let every_stage =
        (1..=8).map(|it| slow(&format!("s{it}-{}", it % 2), "at_s = 5, step_ms = 100"));
    let ever_slower =
        (0..20).map(|it| slow("s4-0", &format!("at_s = {}, step_ms = {}", 2 * it, 20 << (it / 3))));
    let pair = |keys| vec![slow("s4-0", keys), slow("s5-0", keys)];
    let families = [
        every_stage.collect(),
        ever_slower.collect(),
        vec![slow("s3-0", "step_ms = 100"), slow("s6-1", "step_ms = 40")],
        vec![slow("s1-0", "step_ms = 100"), slow("s8-1", "step_ms = 3000")],
        pair("opening_ms = 1400"),
        pair("opening_ms = 5000, step_ms = 30"),
        [
            pair("opening_ms = 1400"),
            vec![slow("s2-1", "opening_ms = 5000"), slow("s3-1", "opening_ms = 5000")],
        ]
        .concat(),
    ];
    for (pipelines, far_ms, rate) in [(1, 10, 150), (2, 35, 250), (3, 10, 600), (4, 10, 1_000)] {
        for quirks in &families {
            let text = format!(
                "pool = {{ pipelines = {pipelines}, link_delay_ms = [1, {far_ms}] }}
                traffic = {{ rate = {rate}, rows = {{ median = 2, p99 = 8, max = 16 }} }}
                quirk = [{}]",
                quirks.join(", ")
            );
            let requests = run(&text).report.requests;
            assert!(
                requests.sent - requests.answered <= requests.sent / 1_000,
                "{requests:?}\n{text}"
            );
        }
    }
}

#[test]
fn neighbours_that_crash_together_are_not_kept_in_quarantine_unless_their_tensors_are_gone() {
    let in_quarantine = |harm: &str, names: &[&str]| {
        let faults = names
            .iter()
            .map(|it| format!("{{ at_s = 20, for_s = 8, do = '{harm}', target = '{it}' }}"));
        let text = format!(
            "pool = {{ pipelines = 2, link_delay_ms = [20, 20] }}
            traffic.rate = 600
            fault = [{}]",
            faults.collect::<Vec<_>>().join(", ")
        );
        let report = run_with(&text, Settings::new(1, Scores::Pooled)).report;
        report.figures["honest_hops_in_quarantine"] * report.hops.served as f64
    };
    let pair = ["s3-0", "s3-1", "s4-0", "s4-1"];
    assert!(in_quarantine("kill", &pair) < 1_000.0, "a term is over 2,000 hops for each");
    assert_eq!(in_quarantine("wipe", &pair[..2]), 0.0);
    assert!(in_quarantine("wipe", &pair) > 4_000.0);
}

#[test]
fn volunteers_that_were_frozen_are_not_taken_for_slow_to_open_once_they_are_back() {
    let report = run(include_str!("../../../scenarios/awkward/far.toml")).report;
    assert!(report.figures["least_share_of_due"] > 0.5);
}

/// Runs `every-stage.toml` with these changes, and with nobody saying that it is behind.
fn slow_and_quiet(changes: &[(&str, &str)]) {
    slow_with(Settings { keep_quiet: true, ..Settings::new(1, Scores::Pooled) }, changes);
}

fn slow_with(settings: Settings, changes: &[(&str, &str)]) {
    let text = include_str!("../../../scenarios/slow/every-stage.toml").to_owned();
    let text = changes.iter().fold(text, |text, (from, to)| {
        assert!(text.contains(from));
        text.replace(from, to)
    });
    let report = run_with(&text, settings).report;
    let requests = &report.requests;
    assert!(
        (requests.sent - requests.answered) * 1_000 <= requests.sent,
        "requests fail: {requests:?} {changes:?}"
    );
    assert!(report.passed(), "{:?} {changes:?}", report.violations);
}

#[test]
fn a_third_of_each_stage_that_is_slow_and_quiet_about_it_costs_no_request() {
    for step in ["step_ms = 30", "step_ms = 100", "step_ms = 400"] {
        slow_and_quiet(&[("step_ms = 100", step)]);
    }
    slow_and_quiet(&[("at_s = 5", "at_s = 0")]);
    slow_and_quiet(&[("duration_s = 40", "duration_s = 300")]);
}

#[test]
fn nor_does_one_that_understates_how_far_it_is_behind() {
    for cost_told_max_us in [0, 500, 2_000, 5_000, 10_000, 30_000].map(Some) {
        let settings = Settings { cost_told_max_us, ..Settings::new(1, Scores::Pooled) };
        slow_with(settings, &[]);
    }
}

const ON_A_LANGUAGE_MODEL: [(&str, &str); 4] = [
    ("duration_s = 40", "duration_s = 100"),
    ("pipelines = 2", "model = 'tiny', pipelines = 2"),
    ("rate = 250", "rate = 20"),
    (
        "rows = { median = 2, p99 = 8, max = 16 }",
        "output_tokens = { median = 20, p99 = 60, max = 60 }",
    ),
];

#[test]
fn nor_does_it_on_a_language_model() {
    slow_and_quiet(&ON_A_LANGUAGE_MODEL);
}

#[test]
fn nor_does_it_there_with_other_draws() {
    for seed in 2..=6 {
        let settings = Settings { keep_quiet: true, ..Settings::new(seed, Scores::Pooled) };
        slow_with(settings, &ON_A_LANGUAGE_MODEL);
    }
}

#[test]
#[should_panic(expected = "requests fail")]
fn known_issue_half_of_each_stage_that_is_slow_and_quiet_about_it_fails_requests() {
    slow_and_quiet(&[("spares = 1", "spares = 0")]);
}

/// One of a stage's two volunteers is so far away, and is paused for a second.
fn far_one_keeps_its_share(far_ms: u32) {
    for seed in 1..=3 {
        let text = format!(
            "duration_s = 120
            traffic = {{ rate = 60, rows = {{ median = 2, p99 = 2, max = 2 }} }}
            fault = [{{ at_s = 6, for_s = 1, do = 'pause', target = 's2-0' }}]
            [pool]\nstages = 2\npipelines = 2\nspares = 0\ngateways = 1
            link_delay_ms = [5, 5]\nfar_ms = {{ s2-0 = {far_ms} }}"
        );
        let report = run_with(&text, Settings::new(seed, Scores::Pooled)).report;
        let share = report.figures["least_share_of_due"];
        assert!(share > 0.8, "it is starved: {share} of its due at {far_ms} ms");
        assert!(report.passed(), "{:?}", report.violations);
    }
}

#[test]
fn a_far_volunteer_of_the_stand_in_has_its_share_back_after_a_pause() {
    [120, 150, 220].into_iter().for_each(far_one_keeps_its_share);
}

#[test]
#[should_panic(expected = "it is starved")]
fn known_issue_2701_one_whose_round_trip_is_over_half_a_second_loses_it() {
    far_one_keeps_its_share(300);
}

#[test]
fn neighbours_that_are_both_down_for_long_serve_no_term_once_they_are_back() {
    let fault = |it| format!("{{ at_s = 20, for_s = 30, do = 'kill', target = '{it}' }}");
    let text = format!(
        "duration_s = 80
        pool = {{ pipelines = 2, spares = 1, link_delay_ms = [20, 20] }}
        traffic.rate = 600
        fault = [{}]",
        ["s3-0", "s3-1", "s4-0", "s4-1"].map(fault).join(", ")
    );
    let report = run_with(&text, Settings::new(1, Scores::Pooled)).report;
    let hops = report.figures["honest_hops_in_quarantine"] * report.hops.served as f64;
    assert!(hops < 1_000.0, "{hops} hops in quarantine");
}

/// Two stages at 8 Mbit/s, with 5 ms on each line and 30 between regions. A row takes 34 ms on each uplink.
fn run_homes(traffic: &str) -> Run {
    let text = format!(
        "duration_s = 4000
        traffic = {{ {traffic}, repeat_share = 0, rows = {{ median = 100, p99 = 100, max = 400 }} }}
        [pool]
        model = 'tiny'
        stages = 2
        pipelines = 1
        spares = 0
        gateways = 1
        classes = {{ exact = 1 }}
        weights = 'original'
        link_delay_ms = [5, 5]
        uplink_mbit = [8, 8]
        wire_width = 8192
        regions = 2
        region_delay_ms = 30"
    );
    let scenario = Scenario::parse(&text).unwrap();
    simulate::run(&scenario, &Stock::of(&scenario).unwrap(), Settings::new(1, Scores::Pooled))
}

#[test]
fn idle_lines_take_what_arithmetic_says_and_full_ones_carry_no_more_than_their_speed() {
    let idle = run_homes("rate = 0.01, system_prompt_tokens = 20").report;
    let streams = idle.streams.unwrap();
    assert_eq!(streams.tokens.prompt, 120 * idle.requests.answered);
    assert!((148.0..152.0).contains(&streams.token_gap_ms.p50), "{streams:?}");
    // The prompt is one step, which each stage sends whole: twice what the lines alone need, and so late.
    assert!((8230.0..8300.0).contains(&streams.first_token_ms.p50), "{streams:?}");
    assert_eq!(idle.on_time_share, 0.0);
    assert!((34_008.0..55_000.0).contains(&idle.wire_bytes_per_row.unwrap()));

    let full = run_homes("rate = 0.5").report;
    let tokens = full.streams.unwrap().tokens;
    assert!((tokens.prompt + tokens.output) * 34_008 < 4100 * 1_000_000, "{tokens:?}");
    assert_eq!(
        full.figures["requests_failed"],
        (full.requests.sent - full.requests.answered) as f64
    );
    assert_eq!(
        (full.latency_ms.p99, full.also_promised["one_answer_or_error"]),
        (f64::MAX, Some(true))
    );
}

#[test]
fn a_region_that_loses_power_is_noticed_later_than_one_that_is_killed() {
    let [calm, killed, cut] = ["", &fault("kill", "region:1"), &fault("power-cut", "region:1")]
        .map(|fault| run(&format!("duration_s = 35\npool.regions = 2\n{fault}")).report);
    assert_eq!(calm.on_time_share, 1.0);
    assert_eq!(cut.requests.answered, cut.requests.sent);
    // Gateways go on sending attempts to volunteers whose links are still open.
    assert!(cut.figures["attempts"] > killed.figures["attempts"] + 10.0, "{:?}", cut.figures);
}

#[test]
fn flipped_bits_are_hits_in_exact_unless_a_volunteer_checks_its_hops() {
    let hits = |class| {
        let text = format!("pool = {{ flip_rate = 0.001, classes = {{ {class} = 1 }} }}");
        run_with(&text, Settings::new(1, Scores::Pooled)).judge.hits
    };
    assert!(hits("exact") >= 3 && hits("fp32") == 0);
}

#[test]
fn five_regions_cost_a_stream_little_and_the_loss_of_one_moves_few_of_the_others() {
    let text = "duration_s = 60
        fault = [{ at_s = 40, for_s = 15, do = 'power-cut', target = 'region:leader' }]
        traffic = { rate = 20, output_tokens = { median = 40, p99 = 60, max = 60 } }
        [pool]
        model = 'tiny'
        classes = { exact = 1 }
        pipelines = 15
        spares = 0
        gateways = 5
        auditors = 5
        regions = 5
        region_delay_ms = 30
        link_delay_ms = [12.5, 12.5]";
    let scenario = Scenario::parse(text).unwrap();
    let report =
        simulate::run(&scenario, &Stock::of(&scenario).unwrap(), Settings::new(1, Scores::Pooled))
            .report;
    assert!(report.passed() && report.requests.answered == report.requests.sent, "{report:?}");
    let gap_ms = report.streams.unwrap().token_gap_ms.p50;
    assert!((200.0..230.0).contains(&gap_ms), "{gap_ms} ms");
    // Some 160 streams are open. A fifth of them begin again at another gateway, and a quarter of the rest may move.
    let further_attempts = report.figures["attempts"] - report.requests.sent as f64;
    assert!((20.0..=64.0).contains(&further_attempts), "{further_attempts}");
}
