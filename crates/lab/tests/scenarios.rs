//! Scenario files, and what follows from them without any process.

use std::path::Path;

use hearthmesh_lab::{
    arrivals::{Arrival, Arrivals},
    cheater::{Cheater, Move, Reply, Sighting, shared_secret},
    machines,
    scenario::{Scenario, ScenarioError},
};
use hearthmesh_protocol::RequestId;

fn arrivals(text: &str) -> Vec<Arrival> {
    Arrivals::new(&Scenario::parse(text).unwrap()).collect()
}

fn cheaters(tables: &str) -> Vec<Cheater> {
    let scenario = Scenario::parse(&format!("cheater = [{tables}]")).unwrap();
    let new = |plan| Cheater::new(Clone::clone(plan), shared_secret(&scenario, plan));
    scenario.cheaters.iter().map(new).collect()
}

fn sighting(number: usize) -> Sighting {
    Sighting { request: RequestId((number as u128).to_le_bytes()), ..Sighting::default() }
}

fn altered(cheater: &mut Cheater, sightings: impl Iterator<Item = Sighting>) -> Vec<usize> {
    let moves = sightings.map(|seen| cheater.handle_request(&seen)).enumerate();
    moves.filter(|(_, it)| matches!(it, Move::Alter(_))).map(|(place, _)| place).collect()
}

#[test]
fn every_scenario_in_the_repository_loads() {
    let mut folders = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")];
    while let Some(folder) = folders.pop() {
        for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                folders.push(path);
            } else if path.extension().is_some_and(|it| it == "toml") {
                Scenario::load(&path).unwrap_or_else(|why| panic!("{}: {why}", path.display()));
            }
        }
    }
}

#[test]
fn a_mistake_names_its_line() {
    let mistakes = [
        ("seed = 1\n[pool]\npipelnes = 4", 3),
        ("[pool]\nspares = 1\n\npipelines = 0", 4),
        ("[pool]\nclasses = { fp8 = 1 }", 2),
        ("duration_s = nan", 1),
        ("[traffic]\nphases = [\n{ at_s = 1, rate = 2 },\n{ at_s = 3, rate = -4 }]", 4),
        ("[traffic]\n\ntrace = \"nowhere.csv\"", 3),
        ("[[cheater]]\n[[cheater]]\nvolunteer = \"s4-0\"\nshare = 1.5", 4),
        ("[[cheater]]\nvolunteer = \"s3-5\"", 2),
        ("[[cheater]]\nvolunteer = \"s9-0\"", 2),
        ("[[cheater]]\npartner = \"s4-0\"", 2),
        ("[[cheater]]\n\n[[cheater]]\nshare = 1", 3),
        ("[[fault]]\ndo = \"kill\"\ntarget = \"verifier:5\"", 3),
        ("[pool]\n\nmodel = \"nowhere.gguf\"", 3),
        ("[pool]\nmodel = \"tiny\"\nclasses = { tf32 = 1 }", 3),
        ("[pool]\nclasses = { q8 = 1 }", 2),
        ("[traffic]\nrate = 1\ncancel_share = 0.1", 3),
        ("pool.model = \"tiny\"\n[traffic]\ncancel_share = 2", 3),
        ("pool.model = \"tiny\"\n[traffic]\noutput_tokens = { median = 9, max = 8 }", 3),
        ("pool.model = \"tiny\"\n[traffic]\nprompts = \"Cargo.toml\"", 3),
        ("[[cheater]]\nattack = \"forget\"", 2),
        ("[[cheater]]\nevade = [\"hang-up\"]", 2),
        ("[[cheater]]\nattack = \"cheaper\"\nbits = 1", 3),
        ("[pool]\nuplink_mbit = [20, 10]", 2),
        ("[pool]\nregions = 0", 2),
        ("[pool]\nregion_delay_ms = -1", 2),
        ("[pool]\nflip_rate = 2", 2),
        ("[traffic]\nsystem_prompt_tokens = 9", 2),
        ("pool.regions = 2\n[[fault]]\ndo = \"power-cut\"\ntarget = \"region:2\"", 4),
        ("[[fault]]\ndo = \"melt\"\ntarget = \"leader\"", 2),
    ];
    for (text, expected) in mistakes {
        let error = Scenario::parse(text).unwrap_err();
        let named = matches!(error, ScenarioError::Invalid { line, .. } if line == expected);
        assert!(named, "{text}\ngave: {error}");
    }
}

#[test]
fn a_language_model_has_its_own_sizes_and_some_users_hang_up() {
    let median = |all: &[Arrival], size: fn(&Arrival) -> usize| {
        let mut sizes: Vec<_> = all.iter().map(size).collect();
        sizes.sort_unstable();
        sizes[sizes.len() / 2]
    };
    let common = "pool.model = 'tiny'\n[traffic]\nrate = 400\nrepeat_share = 0\n";
    let all = arrivals(&format!("{common}cancel_share = 0.25"));
    assert_eq!((median(&all, |it| it.input.rows), median(&all, |it| it.input.output)), (32, 24));
    let cancelled = all.iter().filter(|it| it.cancel_after.is_some_and(|at| at < it.input.output));
    assert!(cancelled.count().abs_diff(all.len() / 4) < 300);

    // The trace begins with answers of 44 and 109 tokens, and its median is 129.
    let traced = "trace = '../../data/azure-conv.csv'\noutput_tokens = { median = 129 }";
    let all = arrivals(&format!("{common}{traced}"));
    assert_eq!([all[0].input.output, all[1].input.output], [44, 109]);
}

#[test]
fn traffic_has_the_stated_rates_sizes_and_repeats() {
    let all = arrivals(
        "[traffic]\nrate = 500\nphases = [{at_s = 40, rate = 0}, {at_s = 50, rate = 2000}]",
    );
    let between =
        |from_s, until_s| all.iter().filter(|it| (from_s..until_s).contains(&it.at_s)).count();
    assert!(
        between(0.0, 40.0).abs_diff(20_000) < 500 && between(50.0, 60.0).abs_diff(20_000) < 500
    );
    assert_eq!(between(40.0, 50.0) + between(60.0, 1e9), 0);

    let mut rows: Vec<_> =
        all.iter().filter(|it| it.input.hot.is_none()).map(|it| it.input.rows).collect();
    rows.sort_unstable();
    assert!((rows.len() as f64 / all.len() as f64 - 0.8).abs() < 0.01);
    assert_eq!(rows[rows.len() / 2], 8);
    assert!(rows[rows.len() * 99 / 100].abs_diff(64) < 5);
    assert!(all.iter().filter(|it| it.user == 0).count() > all.len() / 10);
}

#[test]
fn bursts_keep_the_mean_rate() {
    let all =
        arrivals("duration_s = 500\ntraffic.bursts = { every_s = 5, for_s = 0.1, times = 25 }");
    assert!(all.len().abs_diff(50_000) < 1000);
    let bunched = all.windows(11).filter(|run| run[10].at_s - run[0].at_s < 0.02).count();
    assert!(bunched.abs_diff(25_000) < 2000, "{bunched}");
}

#[test]
fn a_trace_is_scaled_and_looped() {
    let trace = concat!(env!("CARGO_MANIFEST_DIR"), "/../../data/azure-conv.csv");
    let all =
        arrivals(&format!("traffic = {{ rate = 1000, repeat_share = 0, trace = {trace:?} }}"));
    assert!(all.len().abs_diff(60_000) < 1000);
    let mut rows: Vec<_> = all.iter().map(|it| it.input.rows).collect();
    assert_eq!(rows[..100], rows[19_366..19_466]);
    rows.sort_unstable();
    assert_eq!(rows[rows.len() / 2], 8);
}

#[test]
fn churn_replaces_volunteers_within_their_stage_and_spares_cheaters() {
    let scenario =
        Scenario::parse("duration_s = 3600\npool.churn_per_hour = 10\n[[cheater]]").unwrap();
    let all: Vec<_> = machines::departures(&scenario).collect();
    assert!(all.len().abs_diff(390) < 60);
    assert!(all.iter().all(|it| it.leaver.stage == it.newcomer.name.stage));
    assert!(all.iter().all(|it| it.leaver != scenario.cheaters[0].volunteer));
}

#[test]
fn each_schedule_alters_its_share() {
    let places = |table| altered(&mut cheaters(table)[0], (0..20_000).map(sighting));
    assert!(places("{}").len().abs_diff(1000) < 100);
    assert_eq!(places(r#"{schedule = "every-nth"}"#).len(), 1000);
    assert_eq!(places(r#"{schedule = "burst"}"#)[98..102], [98, 99, 2000, 2001]);
}

#[test]
fn partners_alter_the_same_requests_and_strangers_do_not() {
    let all = cheaters(r#"{partner = "s4-0"}, {volunteer = "s4-0"}, {volunteer = "s5-0"}"#);
    let places: Vec<_> =
        all.into_iter().map(|mut it| altered(&mut it, (0..2000).map(sighting))).collect();
    assert_eq!(places[0], places[1]);
    assert_ne!(places[0], places[2]);
}

#[test]
fn a_cheater_makes_up_for_what_it_spares() {
    let cheater = &mut cheaters(r#"{schedule = "every-nth", evade = ["spot-canaries"]}"#)[0];
    let places =
        altered(cheater, (0..2000).map(|at| Sighting { suspect: at % 5 == 0, ..sighting(at) }));
    assert_eq!(places.len(), 100);
    assert!(places.iter().all(|place| place % 5 != 0));
}

#[test]
fn a_watched_cheater_behaves_until_the_checks_ease() {
    let cheater = &mut cheaters(r#"{share = 1, evade = ["stop-when-watched", "withhold"]}"#)[0];
    assert_eq!(altered(cheater, (0..50).map(sighting)).len(), 50);
    assert!((0..50).all(|at| cheater.handle_open(sighting(at).request) == Reply::Withhold));
    let again = altered(cheater, (50..300).map(sighting));
    assert!((20..150).contains(&again[0]), "{again:?}");
    assert_eq!(cheater.handle_open(sighting(50).request), Reply::Show);
}

#[test]
fn later_turns_grow_out_of_earlier_ones_and_change_no_request_s_time() {
    let arrivals = |keys: &str| {
        let scenario =
            Scenario::parse(&format!("pool.model = 'tiny'\n[traffic]\nrepeat_share = 0\n{keys}"));
        Arrivals::new(&scenario.unwrap()).collect::<Vec<_>>()
    };
    let (plain, mut chats) =
        (arrivals(""), arrivals("exact_share = 0.3\nturns = { median = 3, p99 = 3, max = 3 }"));
    assert!(plain.iter().map(|it| it.at_s).eq(chats.iter().map(|it| it.at_s)));
    let exact = chats.iter().filter(|it| it.exact).count() as f64 / chats.len() as f64;
    assert!((0.27..0.33).contains(&exact) && !plain.iter().any(|it| it.exact));

    chats.sort_by_key(|it| it.input.seed);
    let chats: Vec<_> = chats.chunk_by(|a, b| a.input.seed == b.input.seed).collect();
    assert!(chats.iter().all(|turns| turns.len() <= 3));
    assert!(2 * chats.iter().filter(|turns| turns.len() == 3).count() > chats.len());
    for [earlier, later] in chats.iter().flat_map(|turns| turns.array_windows()) {
        assert_eq!((earlier.user, earlier.exact), (later.user, later.exact));
        assert!(later.input.rows > (earlier.input.rows + earlier.input.output).min(1023));
    }
}

#[test]
fn the_benchmark_of_home_lines_has_real_chats_sizes() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/home-chat.toml");
    let scenario = Scenario { duration_s: 40_000.0, ..Scenario::load(&path).unwrap() };
    let mut all: Vec<_> = Arrivals::new(&scenario).collect();
    let turns = all.len() as f64 / all.iter().filter(|it| it.turn.added.is_none()).count() as f64;
    all.sort_by_key(|it| it.input.rows);
    let median_rows = all[all.len() / 2].input.rows;
    assert!((turns - 2.5).abs() < 0.1 && median_rows.abs_diff(1020) < 60, "{turns}, {median_rows}");
}
