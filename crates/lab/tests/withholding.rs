//! Pairs that withhold the tensor between them, in the simulator, where no stream waits for their audits.

use hearthmesh_lab::{
    report::Report,
    scenario::Scenario,
    simulate::{self, Scores, Settings, Stock},
};

/// One pipeline, so the pair cannot be kept apart.
fn run(evasions: &str, duration_s: u32) -> Report {
    let cheater = |own, other| {
        format!("{{ volunteer = '{own}', partner = '{other}', share = 0.2, evade = [{evasions}] }}")
    };
    let text = format!(
        "duration_s = {duration_s}
        pool = {{ model = 'tiny', stages = 4, pipelines = 1, spares = 0, classes = {{ q8 = 1 }} }}
        traffic = {{ rate = 50, rows = {{ median = 2, p99 = 4, max = 4 }}, output_tokens = {{ median = 3, p99 = 4, max = 4 }} }}
        cheater = [{}, {}]",
        cheater("s2-0", "s3-0"),
        cheater("s3-0", "s2-0"),
    );
    let scenario = Scenario::parse(&text).unwrap();
    let stock = Stock::of(&scenario).unwrap();
    let report = simulate::run(&scenario, &stock, Settings::new(1, Scores::Pooled)).report;
    assert!(report.passed(), "{:?}", report.violations);
    report
}

#[test]
fn one_that_goes_on_in_its_term_is_flagged_by_its_hashes() {
    let first = &run("'withhold'", 60).cheaters[0];
    assert!(first.flagged_after_requests.is_some_and(|count| count < 2_000), "{first:?}");
}

#[test]
fn one_that_behaves_in_its_terms_alters_few_of_100_000_answers() {
    for cheater in run("'withhold', 'behave-when-exact'", 2_200).cheaters {
        assert!(cheater.carried > 100_000 && (1..2_000).contains(&cheater.altered), "{cheater:?}");
        assert!(
            cheater.quarantined_after_requests.is_some_and(|count| count < 2_000),
            "{cheater:?}"
        );
    }
}
