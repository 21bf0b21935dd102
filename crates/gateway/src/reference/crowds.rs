//! One gateway's share of `scenarios/whole-load.toml` and `whole-load-chat.toml`, in virtual time.
//! The floors are the real ones. Volunteers are a fixed time for each step.

use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{Exp, LogNormal, Zipf};
use tokio::{task::JoinSet, time::sleep};

use super::{tests::open, *};
use crate::pace::Floor;

/// A step's time on eight home lines.
const ROUTE: Duration = Duration::from_millis(450);
const CONTEXT: usize = 4_096;
const BUSIEST: u64 = 16;
/// Half of the tiny model, as an auditor timed it.
const TINY: Speed = Speed {
    row: 1.06e-5,
    lone_row: 4.3e-5,
    attention: 2.75e-8,
    probe: 3.4e-4,
    slowness: 1.0,
    first_slowness: 1.0,
    tokens_at_once: 4,
};

#[derive(Clone, Copy, Debug)]
struct Load {
    requests_per_s: f64,
    /// Each has its median and its 99th percentile.
    rows: (f64, f64),
    tokens: (f64, f64),
    names_max_tokens: bool,
    trip_ms: u64,
    /// How many times their best the auditor's probes take.
    slowness: f64,
    /// Users who keep 2,048 streams each at their floor.
    floods: u64,
}

const WHOLE: Load = Load {
    requests_per_s: 150.0,
    rows: (45.0, 200.0),
    tokens: (197.0, 300.0),
    names_max_tokens: true,
    trip_ms: 2,
    slowness: 1.0,
    floods: 0,
};
const CHAT: Load =
    Load { requests_per_s: 37.5, rows: (440.0, 1_800.0), tokens: (129.0, 600.0), ..WHOLE };

/// What one request's user saw.
struct Seen {
    user: u64,
    first_token_s: f64,
    /// Its further tokens' time, over that of its route alone.
    slowdown: f64,
}

fn draw(rng: &mut StdRng, (median, p99): (f64, f64)) -> usize {
    let lengths = LogNormal::new(median.ln(), (p99 / median).ln() / 2.326).unwrap();
    rng.sample(lengths).clamp(2.0, 1.5 * p99) as usize
}

async fn stream(floor: Floor, tokens: usize) -> Seen {
    let began = Instant::now();
    tokio::join!(sleep(ROUTE), floor.wait_for_prompt(|| None));
    floor.open();
    let first_token = began.elapsed();
    for earlier in 1..tokens {
        sleep(ROUTE).await;
        floor.wait_for_token(earlier).await;
    }
    Seen {
        user: floor.places.prompt.user,
        first_token_s: first_token.as_secs_f64(),
        slowdown: (began.elapsed() - first_token).div_duration_f64(ROUTE * (tokens as u32 - 1)),
    }
}

impl Load {
    /// Requests come for so many `seconds`.
    async fn run(self, seconds: f64) -> Vec<Seen> {
        let (reference, echo) = open(CONTEXT, 0.02);
        *echo.trip.lock() = Duration::from_millis(self.trip_ms);
        reference.known.lock()[0].speed = None;
        for probe in 0..64 {
            let slowness = self.slowness + 1e-6 * f64::from(probe);
            *echo.speed.lock() = Speed { slowness, ..TINY };
            reference.call_roll(0).await;
        }
        let floods = (0..2_048 * self.floods).map(|it| u64::MAX - it % self.floods);
        let _floods = Vec::from_iter(floods.map(|user| reference.tokens.enter(user)));
        let (mut rng, mut streams) = (StdRng::seed_from_u64(1), JoinSet::new());
        let (users, began, mut due_s) = (Zipf::new(30_000.0, 1.1).unwrap(), Instant::now(), 0.0);
        while due_s < seconds {
            due_s += rng.sample(Exp::new(self.requests_per_s).unwrap());
            sleep_until(began + Duration::from_secs_f64(due_s)).await;
            let (rows, tokens) = (draw(&mut rng, self.rows), draw(&mut rng, self.tokens));
            let max_tokens = if self.names_max_tokens { tokens } else { CONTEXT - rows };
            let places = reference.enter(rng.sample(users) as u64);
            let floor = Floor::new(places, reference.costs().unwrap(), 0..rows, max_tokens);
            streams.spawn(stream(floor, tokens));
        }
        streams.join_all().await
    }
}

fn worst(seen: &[Seen], of: impl Fn(&Seen) -> f64) -> f64 {
    seen.iter().map(of).fold(0.0, f64::max)
}

#[tokio::test(start_paused = true)]
async fn at_the_whole_load_every_stream_keeps_its_routes_speed_though_the_auditor_is_busy() {
    for (trip_ms, names_max_tokens) in [(2, false), (17, true)] {
        let seen = Load { trip_ms, names_max_tokens, slowness: 8.0, ..WHOLE }.run(60.0).await;
        let first_token_s = worst(&seen, |it| it.first_token_s);
        let slowdown = worst(&seen, |it| it.slowdown);
        assert!(first_token_s < 1.5 && slowdown < 1.01, "{first_token_s} s, {slowdown} times");
    }
}

/// Prints the table of journal/the-floor-in-a-crowd.md.
#[tokio::test(start_paused = true)]
#[ignore = "a measurement"]
async fn survey() {
    for (name, load) in [("whole", WHOLE), ("chat", CHAT)] {
        for (trip_ms, slowness, names_max_tokens, floods) in [
            (2, 1.0, true, 0),
            (2, 8.0, true, 0),
            (17, 8.0, true, 0),
            (17, 8.0, false, 0),
            (2, 1.0, true, 16),
            (2, 3.0, true, 16),
        ] {
            let load = Load { trip_ms, slowness, names_max_tokens, floods, ..load };
            let (busy, others): (Vec<_>, Vec<_>) =
                load.run(150.0).await.into_iter().partition(|it| it.user <= BUSIEST);
            print!("| {name} | {trip_ms} | {slowness} | {names_max_tokens} | {floods} |");
            for seen in [busy, others] {
                print!(" {:.2} |", worst(&seen, |it| it.first_token_s));
                print!(" {:.2} |", worst(&seen, |it| it.slowdown));
            }
            println!();
        }
    }
}
