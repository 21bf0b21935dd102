//! How fast a volunteer sends: as its line allows, which it measures, or as its owner does if that is less.
//! Gateways are told, so that they send it no more than that can carry.

use std::{sync::Arc, time::Duration};

use hearthmesh_dispatch::CHUNK_ROWS_MIN;
use hearthmesh_model::{Class, Element, Tensor};
use hearthmesh_protocol::{
    Ticket, encode,
    message::{Line, OPENING_BYTES_PER_S, ToGateway},
};
use hearthmesh_transport::{Link, Pacer, Priority, Scope, frame::with_headers};
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep},
};

use super::{Config, Node};

/// A faster line has no queue that a user would notice: 500 Mbit/s.
const UNLIMITED_BYTES_PER_S: f64 = 62.5e6;
/// Work keeps just below the measured speed, so that no queue builds up in the home's router.
const USED_SHARE: f64 = 0.97;
/// A probe grows from the first to the last of these, until it takes long enough to be timed well.
const PROBE_BYTES: [usize; 2] = [32 << 10, 1 << 20];
const PROBE_TIME: Duration = Duration::from_millis(60);
/// So many of that size are timed. The first ones also wait for TCP to gather speed.
const PROBES: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The line may have been busy, so it is measured again when idle: after the first of these, and then at
/// intervals that double up to the last.
const AGAIN_AFTER: [Duration; 2] = [Duration::from_secs(600), Duration::from_secs(4 * 3_600)];
const IDLE_POLL: Duration = Duration::from_secs(1);

pub struct Upload {
    /// All work leaves through it.
    pub pacer: Arc<Pacer>,
    /// In bytes a second. Infinite if there is no limit.
    speed: watch::Sender<f64>,
    /// Held for as long as one gateway's link is the one that measures. It has the latest result.
    measuring: Mutex<Option<f64>>,
    /// Held by the one of the machine's stages that runs the pacer.
    pacing: Mutex<()>,
}

impl Upload {
    /// At most `queue_bytes` wait to be sent.
    pub fn new(config: &Config, queue_bytes: usize) -> Self {
        let pacer = Pacer::new((queue_bytes as f64 * padding(config)) as usize);
        let (measuring, pacing) = Default::default();
        let upload = Self { pacer, speed: watch::Sender::new(0.0), measuring, pacing };
        upload.set_speed(config, f64::INFINITY);
        upload
    }

    /// How long it takes to send a row on.
    pub fn row_time(&self, config: &Config) -> Duration {
        line(config, config.class, *self.speed.borrow()).row_time
    }

    /// Sends what waits. Never ends.
    pub async fn run(self: Arc<Self>) {
        let _turn = self.pacing.lock().await;
        self.pacer.clone().run().await;
    }

    fn set_speed(&self, config: &Config, measured: f64) {
        let line = if measured < UNLIMITED_BYTES_PER_S { measured } else { f64::INFINITY };
        let speed = USED_SHARE * config.upload_bytes_per_s.map_or(line, |cap| cap.min(line));
        self.pacer.set_speed(speed);
        self.speed.send_replace(speed);
    }
}

/// That of a step with this `output`. One with so many guesses that it is as long as a chunk waits like one.
pub fn priority(ticket: &Ticket, output: &Tensor) -> Priority {
    if output.rows() < CHUNK_ROWS_MIN as usize {
        Priority::Urgent
    } else if ticket.is_replay {
        Priority::Pressing
    } else {
        Priority::Bulk
    }
}

/// Keeps the gateway at the other end of `link` told of this volunteer's line. Never ends.
pub async fn keep_told(node: &Node, link: &Link) {
    let (config, mut speed) = (&node.config, node.upload.speed.subscribe());
    let tell = async {
        loop {
            let bytes_per_s = *speed.borrow_and_update();
            let needs_exact = needs_exact(config, bytes_per_s);
            let class = if needs_exact { Class::Exact } else { config.class };
            _ = link.send(encode(&ToGateway::NeedsExact(needs_exact)));
            _ = link.send(encode(&ToGateway::Line(line(config, class, bytes_per_s))));
            _ = speed.changed().await;
        }
    };
    tokio::join!(tell, keep_measuring(node, link));
}

fn needs_exact(config: &Config, bytes_per_s: f64) -> bool {
    // Tensors for an auditor cannot wait for the pacer, so only a line that is slower than a cap holds them to that.
    let is_capped = config.upload_bytes_per_s.is_some_and(|cap| bytes_per_s >= USED_SHARE * cap);
    // Only in integers does one hop in `exact` spare its whole route the showing of tensors.
    (is_capped || bytes_per_s < OPENING_BYTES_PER_S) && config.exact_element == Element::Int8
}

fn line(config: &Config, class: Class, bytes_per_s: f64) -> Line {
    let row_bytes = config.element(class).row_bytes(config.pool.width);
    let row_bytes = with_headers((row_bytes as f64 * padding(config)) as usize) as f64;
    let row_time = Duration::from_secs_f64(row_bytes / bytes_per_s);
    Line { row_time, takes_tokens: config.embedding.is_some() }
}

async fn keep_measuring(Node { config, upload, sessions, .. }: &Node, link: &Link) {
    let has_test_line = config.wire.as_ref().is_some_and(|wire| wire.uplink().is_some());
    if config.scope == Scope::Machine && !has_test_line {
        return;
    }
    let (mut latest, mut pause) = (upload.measuring.lock().await, AGAIN_AFTER[0]);
    loop {
        if latest.is_some() {
            sleep(pause).await;
            pause = AGAIN_AFTER[1].min(2 * pause);
            while sessions.count() > 0 {
                sleep(IDLE_POLL).await;
            }
        }
        let Some(measured) = measure(config, link).await else {
            sleep(AGAIN_AFTER[0]).await;
            continue;
        };
        tracing::debug!("this line sends {:.1} Mbit/s", measured / 125e3);
        upload.set_speed(config, measured.max(latest.replace(measured).unwrap_or(0.0)));
    }
}

/// The line's bytes a second, or infinity if it is more than is wanted. Other traffic only ever slows a
/// probe, so the quickest counts.
async fn measure(config: &Config, link: &Link) -> Option<f64> {
    let time = async |bytes: usize| {
        let (probe, began) = (encode(&ToGateway::Probe(vec![0; bytes].into())), Instant::now());
        link.call(probe, PROBE_TIMEOUT).await.ok().map(|_| began.elapsed())
    };
    let mut round_trip = Duration::MAX;
    for _ in 0..PROBES {
        round_trip = round_trip.min(time(0).await?);
    }
    let wanted = config.upload_bytes_per_s.unwrap_or(UNLIMITED_BYTES_PER_S);
    let bytes_max = PROBE_BYTES[1].min(config.pool.max_message_bytes(1) / 2);
    let (mut bytes, mut speeds) = (PROBE_BYTES[0].min(bytes_max), Vec::new());
    while speeds.len() < PROBES {
        let (took, line_bytes) = (time(bytes).await?, with_headers(bytes) as f64);
        if line_bytes / took.as_secs_f64() >= wanted {
            return Some(f64::INFINITY);
        }
        let sending = took.saturating_sub(round_trip);
        if sending < PROBE_TIME && bytes < bytes_max {
            bytes = bytes_max.min(4 * bytes);
        } else {
            speeds.push(line_bytes / sending.as_secs_f64());
        }
    }
    speeds.into_iter().reduce(f64::max)
}

/// How many times their real size its rows weigh on its line.
pub fn padding(config: &Config) -> f64 {
    config.wire.as_ref().map_or(1.0, |wire| wire.padding())
}
