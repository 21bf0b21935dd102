use std::collections::HashMap;

use hearthmesh_dispatch::canary::{Injection, Injector};
use hearthmesh_model::{Matrix, Tensor};
use hearthmesh_protocol::Digest;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{Exp1, StandardNormal};

const WIDTH: usize = 16;
const GATEWAYS: usize = 3;
const REQUESTS: u64 = 300_000;

/// Each trip of one injected input: its gateway, and whether it was a decoy.
type Life = Vec<(usize, bool)>;

/// What gateways inject, if the live request of each number has the input of this `name`.
fn lives(mut name: impl FnMut(u64, &mut StdRng) -> u64) -> Vec<Life> {
    let mut gateways: Vec<_> =
        (0..GATEWAYS).map(|it| Injector::new([it as u8; 32], WIDTH)).collect();
    let (mut rng, mut now_us) = (StdRng::seed_from_u64(1), 0);
    let mut lives = HashMap::<_, Life>::new();
    for number in 0..REQUESTS {
        now_us += (2000.0 * rng.sample::<f64, _>(Exp1)) as u64;
        let values = StdRng::seed_from_u64(name(number, &mut rng)).sample_iter(StandardNormal);
        let input = Tensor::pack(&Matrix::new(WIDTH, values.take(WIDTH).collect()).unwrap());
        let index = rng.random_range(0..GATEWAYS);
        let gateway = &mut gateways[index];
        let due_us = gateway.schedule.next_due_us().filter(|due_us| *due_us <= now_us);
        let alone = due_us.and_then(|due_us| gateway.schedule.poll(due_us));
        let (ahead, _) = gateway.handle_arrival(now_us, false, &input, &Digest::of(&input).hash);
        for plan in alone.into_iter().chain(ahead) {
            let Injection { input, is_repeat, is_decoy } = gateway.make(plan);
            let life = lives.entry(Digest::of(&input).hash).or_default();
            assert_eq!(!is_repeat, life.is_empty() && !is_decoy);
            life.push((index, is_decoy));
        }
        for gossip in gateway.poll_gossip() {
            let others = gateways.iter_mut().enumerate().filter(|(other, _)| *other != index);
            others.for_each(|(_, other)| other.handle_gossip(gossip.clone()));
        }
    }
    lives.into_values().collect()
}

fn share_of_canaries(lives: &[Life]) -> f64 {
    lives.iter().flatten().filter(|(_, is_decoy)| !is_decoy).count() as f64 / REQUESTS as f64
}

#[test]
fn inputs_repeat_across_gateways_as_live_ones_do_and_only_the_last_trip_is_a_canary() {
    // One request in five is the second of its input, 5,001 after the first.
    let lives = lives(|number, _| if number % 5 == 1 { number.wrapping_sub(5001) } else { number });
    let trips = lives.iter().flatten().count() as f64;
    let repeats = || lives.iter().flat_map(|life| life.windows(2));
    let (all, crossing) = (repeats().count(), repeats().filter(|it| it[0].0 != it[1].0).count());
    assert!((0.17..0.22).contains(&(all as f64 / trips)), "{all} of {trips}");
    assert!((0.6..0.73).contains(&(crossing as f64 / all as f64)), "{crossing} of {all}");
    assert!(repeats().all(|pair| pair[0].1));
    assert!((0.019..0.022).contains(&share_of_canaries(&lives)));
}

#[test]
fn there_are_next_to_no_decoys_where_inputs_are_either_new_or_popular() {
    let lives = lives(|number, rng| if rng.random() { number } else { rng.random_range(0..50) });
    let decoys = lives.iter().flatten().filter(|(_, is_decoy)| *is_decoy).count();
    assert!(decoys < 40, "{decoys}");
}

#[test]
fn users_who_send_everything_again_cannot_use_up_the_fresh_canaries() {
    let twice = lives(|number, _| if number % 2 == 1 { number.wrapping_sub(5001) } else { number });
    let twelve_times = lives(|number, _| number / 6000 * 500 + number % 500);
    for lives in [twice, twelve_times] {
        let fresh = lives.iter().filter(|life| !life[0].1).count();
        assert!(fresh as f64 > 0.008 * REQUESTS as f64, "{fresh}");
        assert!(share_of_canaries(&lives) > 0.019, "{}", share_of_canaries(&lives));
    }
}
