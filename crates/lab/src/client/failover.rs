//! Gets an answer from one gateway or another, as a sensible client would.
//!
//! Invariant: no gateway is asked twice for one request, so a retry hides none of its failures.
//! A stream that breaks off is such a failure, and is asked for again from its start, unless it already has been.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use hearthmesh_model::Class;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    api::Client,
    question::{Kind, Question},
    tally::Tally,
};
use crate::{
    clock::Clock,
    lines::Lines,
    record::Exchange,
    rules::GIVE_UP_S,
    scenario::{Node, Scenario},
};

/// A gateway that has answered nobody for this long, plus the lines' delay, may be frozen.
const SILENCE_S: f64 = 1.0;
/// What a language model may add to that: a stream may pause for a replay, and each token of a
/// prompt is work to be done before the first is answered.
const STREAM_PAUSE_S: f64 = 4.0;
const PROMPT_TOKEN_S: f64 = 0.01;
/// A gateway that failed gets one request in this time, until it answers again.
const SHUN_S: f64 = 1.0;
/// The least time between two looks at whether a request's gateway has gone silent.
const LOOK_PAUSE_MIN_S: f64 = 0.1;

/// What all users know of the gateways, as a load balancer would.
pub struct Failover {
    client: Client,
    clock: Clock,
    silence_s: f64,
    /// What each row of a request adds to that on the slowest uplinks.
    row_s: f64,
    gateways: Vec<Arc<Mutex<Standing>>>,
    /// For each gateway, if they are balanced. Each open request holds a copy.
    open: Vec<Arc<()>>,
    tally: Arc<Tally>,
}

#[derive(Default)]
struct Standing {
    answered_s: f64,
    shunned_until_s: Option<f64>,
    /// When the latest probe set out, and when the latest did that it left unanswered.
    probed_s: f64,
    dead_s: f64,
}

impl Failover {
    pub fn new(
        client: Client,
        scenario: &Scenario,
        width: usize,
        clock: Clock,
        tally: Arc<Tally>,
    ) -> Self {
        let (pool, stages) = (&scenario.pool, scenario.pool.stages as f64);
        // An attempt crosses each volunteer's line twice.
        let delay_ms = 2.0 * stages * pool.link_delay_ms[1] + (stages + 1.0) * pool.region_delay_ms;
        let silence_s = SILENCE_S + delay_ms / 1e3;
        let row_bits = 8.0 * Lines::new(pool, width).row_bytes(Class::Exact) as f64;
        let [least_mbit, most_mbit] = pool.uplink_mbit;
        let row_s = if most_mbit > 0.0 { stages * row_bits / (least_mbit * 1e6) } else { 0.0 };
        let gateways = client.gateways().map(|_| Arc::default()).collect();
        let open = client
            .gateways()
            .filter(|_| scenario.traffic.balanced)
            .map(|_| Arc::default())
            .collect();
        Self { client, clock, silence_s, row_s, gateways, open, tally }
    }

    /// Fills in `exchange`, and gives the values that went into the stand-in and came out.
    pub async fn ask(&self, exchange: &mut Exchange, question: &Question) -> Option<[Bytes; 2]> {
        let mut untried = self.order();
        let heard_ms = AtomicU64::new((exchange.due_s * 1e3) as u64);
        let heard = |gateway: usize| {
            let now_s = self.clock.now_s();
            self.gateways[gateway].lock().answered_s = now_s;
            heard_ms.store((now_s * 1e3) as u64, Relaxed);
            self.tally.tokens.fetch_add(1, Relaxed);
            now_s
        };
        let mut silence_s = self.silence_s + self.row_s * exchange.rows as f64;
        if let Kind::Text { prompt, .. } = &question.kind {
            silence_s += STREAM_PAUSE_S + PROMPT_TOKEN_S * prompt.len() as f64;
        }
        let gives_up_s = || heard_ms.load(Relaxed) as f64 / 1e3 + GIVE_UP_S;
        let mut waiting = FuturesUnordered::new();
        let mut moves_on = true;
        loop {
            if moves_on && let Some(gateway) = untried.next() {
                (exchange.gateway, exchange.sent_s) = (gateway, self.clock.now_s());
                let sent_s = exchange.sent_s;
                let reply = question.ask(&self.client, gateway, move || heard(gateway));
                let open = self.open.get(gateway).cloned();
                waiting.push(async move {
                    let _open = open;
                    (gateway, sent_s, reply.await)
                });
            }
            // Neither time ever moves closer, so there is nothing to see before then.
            let doubt_s = self.last_word_s(exchange) + silence_s.min(self.stream_silence_s());
            let look_s = gives_up_s().min(doubt_s);
            let pause_s = LOOK_PAUSE_MIN_S.max(look_s - self.clock.now_s());
            let reply = tokio::select! {
                reply = waiting.next() => Some(reply?),
                () = sleep(Duration::from_secs_f64(pause_s)) => None,
            };
            exchange.done_s = self.clock.now_s();
            moves_on = match reply {
                Some((gateway, sent_s, Ok((mut answer, values)))) => {
                    if let Some(stream) = &mut answer.stream {
                        stream.broken = std::mem::take(&mut question.begun.lock());
                        stream.broken.retain(|it| it.gateway != gateway);
                    }
                    (exchange.gateway, exchange.sent_s, exchange.outcome) =
                        (gateway, sent_s, Ok(answer));
                    *self.gateways[gateway].lock() =
                        Standing { answered_s: exchange.done_s, ..Standing::default() };
                    return values;
                }
                Some((gateway, sent_s, Err(why))) => {
                    let why = format!("{why:#}");
                    self.tally.refusals.fetch_add(1, Relaxed);
                    exchange.refusals.push((gateway, why.clone()));
                    self.gateways[gateway].lock().shunned_until_s = Some(exchange.done_s + SHUN_S);
                    // One that had fallen silent has been made up for already.
                    let was_relied_on = gateway == exchange.gateway || waiting.is_empty();
                    if was_relied_on {
                        (exchange.gateway, exchange.sent_s, exchange.outcome) =
                            (gateway, sent_s, Err(why));
                    }
                    was_relied_on
                }
                None if exchange.done_s > gives_up_s() => {
                    exchange.outcome = Err(format!("{} in {GIVE_UP_S} s", Exchange::NO_WORD));
                    return None;
                }
                None => self.has_gone_silent(exchange, silence_s),
            };
        }
    }

    /// When its gateway last answered anybody, or when it was sent if that is later.
    fn last_word_s(&self, exchange: &Exchange) -> f64 {
        exchange.sent_s.max(self.gateways[exchange.gateway].lock().answered_s)
    }

    /// Only a long prompt explains a longer silence.
    fn stream_silence_s(&self) -> f64 {
        self.silence_s + STREAM_PAUSE_S
    }

    /// Whether `gateway` has failed a probe that set out after `since_s`. Sends the next if that is due.
    fn fails_probes(&self, gateway: usize, since_s: f64) -> bool {
        let (mut standing, now_s) = (self.gateways[gateway].lock(), self.clock.now_s());
        if now_s > standing.probed_s + SHUN_S {
            standing.probed_s = now_s;
            let (client, standing) = (self.client.clone(), self.gateways[gateway].clone());
            tokio::spawn(async move {
                if !client.is_alive(Node::Gateway(gateway)).await {
                    standing.lock().dead_s = now_s;
                }
            });
        }
        standing.dead_s > since_s
    }

    fn has_gone_silent(&self, exchange: &Exchange, silence_s: f64) -> bool {
        let since_s = self.last_word_s(exchange);
        let is_in_doubt = exchange.done_s > since_s + self.stream_silence_s();
        let silent = exchange.done_s > since_s + silence_s
            || is_in_doubt && self.fails_probes(exchange.gateway, since_s);
        if silent {
            self.gateways[exchange.gateway].lock().shunned_until_s = Some(exchange.done_s + SHUN_S);
        }
        silent
    }

    /// Every gateway, from one that is not shunned if there is one. A balancer chooses anew for each try.
    fn order(&self) -> impl Iterator<Item = usize> {
        let count = self.gateways.len();
        let mut untried = VecDeque::from_iter(0..count);
        untried.rotate_left(rand::random_range(0..count));
        std::iter::from_fn(move || {
            if untried.len() == count || !self.open.is_empty() {
                let now_s = self.clock.now_s();
                let open = |gateway: usize| self.open.get(gateway).map_or(0, Arc::strong_count);
                turn_to_best(&mut untried, open, |it| self.gateways[it].lock().takes_one(now_s));
            }
            untried.pop_front()
        })
    }
}

impl Standing {
    /// Whether it gets a request now.
    fn takes_one(&mut self, now_s: f64) -> bool {
        match &mut self.shunned_until_s {
            Some(until_s) if *until_s > now_s => false,
            Some(until_s) => {
                *until_s = now_s + SHUN_S;
                true
            }
            None => true,
        }
    }
}

/// Turns a ring of `gateways` to the first with the fewest `open` requests, of those that take one.
fn turn_to_best(
    gateways: &mut VecDeque<usize>,
    open: impl Fn(usize) -> usize,
    takes_one: impl Fn(usize) -> bool,
) {
    let mut places = Vec::from_iter(0..gateways.len());
    places.sort_by_cached_key(|at| open(gateways[*at]));
    let best = places.iter().find(|at| takes_one(gateways[**at])).or(places.first());
    gateways.rotate_left(best.copied().unwrap_or(0));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_living_share_the_load_evenly_though_a_dead_gateway_has_the_fewest_open() {
        let mut open = [0, 30, 20, 10];
        for _ in 0..240 {
            let mut gateways = VecDeque::from_iter(0..open.len());
            turn_to_best(&mut gateways, |it| open[it], |it| it != 0);
            open[gateways[0]] += 1;
        }
        assert_eq!(open, [0, 100, 100, 100]);
    }
}
