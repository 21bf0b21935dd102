//! All that a volunteer sees, written down.
//!
//! Invariants:
//! - A record is one write, so a volunteer that is killed leaves whole records.
//! - Only the clock is read on a hop's path, and no thread is woken. An unverified pool has no taps,
//!   so their work would otherwise pass for a delay that verification causes.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::mpsc::{self, TryRecvError},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    RequestId, encode,
    message::{Job, Open},
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::glimpse::Glimpse;
use crate::record::fingerprint;

const EXTENSION: &str = "tap";
/// Records that may wait for the tap's thread, before the volunteer has to.
const QUEUE: usize = 1_024;
/// How often that thread looks for them.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// One hop, as its volunteer saw it. Times are by the machine's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sight {
    pub at_us: u64,
    pub signed_us: u64,
    pub issued_ms: u64,
    pub request: u64,
    /// The hash of the first stage's input, which the ticket shows to every stage.
    pub input: u64,
    pub gateway: u16,
    pub route: hearthmesh_protocol::PerStage<u32>,
    /// The volunteer's place in `route`.
    pub position: u8,
    /// Of the stand-in's input, or of a prompt.
    pub rows: u32,
    /// The steps of one row that followed: all but one of an answer's tokens.
    pub tokens: u32,
    /// When the first of those came, and the last step, and when the attempt was closed.
    pub later_us: [u64; 3],
    /// Of each value in the ticket's input, and in the tensor that came.
    pub value_bytes: [u8; 2],
    /// The ticket asks for `exact` at every stage.
    pub is_exact: bool,
    pub glimpse: Glimpse,
    /// Filled in when the tap is read.
    #[serde(skip)]
    pub opened: Option<Asked>,
}

impl Sight {
    pub(super) fn volunteer(&self) -> u32 {
        self.route[usize::from(self.position)]
    }
}

/// A request to open a hop.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Asked {
    pub at_us: u64,
    pub input: bool,
    pub output: bool,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Hop(Box<Sight>),
    /// The rest of a hop that had more than one step: its `rows`, `tokens` and `later_us`.
    Course(u64, u32, u32, [u64; 3]),
    Open(u64, Asked),
}

/// One volunteer's tap. One that cannot be written, as on a full disk, loses records in silence.
pub struct Tap(mpsc::SyncSender<Event>);

enum Event {
    Hop { job: Box<Job>, computed: Tensor, at_us: u64, signed_us: u64 },
    Step { request: u64, rows: u32, at_us: u64 },
    End { request: u64, at_us: u64 },
    Open(u64, Asked),
}

impl Tap {
    /// Adds to the tap called `name` in `dir`.
    pub fn open(dir: &Path, name: &str) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let path = dir.join(name).with_extension(EXTENSION);
        let mut file = File::options().create(true).append(true).open(path)?;
        let (events, queue) = mpsc::sync_channel(QUEUE);
        thread::Builder::new().name("tap".into()).spawn(move || {
            let mut open = FxHashMap::default();
            loop {
                match queue.try_recv().map(|event: Event| event.into_record(&mut open)) {
                    Ok(Some(record)) => _ = file.write_all(&encode(&record)),
                    Ok(None) => {}
                    Err(TryRecvError::Empty) => thread::sleep(LOOK_EVERY),
                    Err(TryRecvError::Disconnected) => return,
                }
            }
        })?;
        Ok(Self(events))
    }

    /// Call it when the volunteer is about to sign for the step `job`, which came at `came`.
    pub fn record_hop(&self, job: &Job, came: Instant, computed: &Tensor) {
        let (waited, signed_us) = (came.elapsed(), now_us());
        let (ticket, at_us) = (&job.ticket.ticket, signed_us - waited.as_micros() as u64);
        let (request, rows) = (fingerprint(&ticket.request.0), job.input.rows() as u32);
        _ = self.0.send(match ticket.position {
            0 => Event::Hop {
                job: Box::new(job.clone()),
                computed: computed.clone(),
                at_us,
                signed_us,
            },
            _ => Event::Step { request, rows, at_us },
        });
    }

    /// Call it when an attempt is closed.
    pub fn record_end(&self, request: RequestId) {
        _ = self.0.send(Event::End { request: fingerprint(&request.0), at_us: now_us() });
    }

    /// Call it when the volunteer is asked to open a hop.
    pub fn record_open(&self, open: &Open) {
        let asked = Asked { at_us: now_us(), input: open.input, output: open.output };
        _ = self.0.send(Event::Open(fingerprint(&open.request.0), asked));
    }
}

impl Event {
    /// `open` holds the course so far of each session that has not ended.
    fn into_record(self, open: &mut FxHashMap<u64, Record>) -> Option<Record> {
        let (job, computed, at_us, signed_us) = match self {
            Self::Hop { job, computed, at_us, signed_us } => (job, computed, at_us, signed_us),
            Self::Step { request, rows: more, at_us } => {
                let Record::Course(_, rows, tokens, later_us) = open.get_mut(&request)? else {
                    return None;
                };
                *if more == 1 { &mut *tokens } else { rows } += more;
                later_us[usize::from(*tokens > 1)..].fill(at_us);
                return None;
            }
            Self::End { request, at_us } => {
                let mut course = open.remove(&request)?;
                if let Record::Course(.., later_us) = &mut course {
                    later_us[2] = at_us;
                }
                return Some(course);
            }
            Self::Open(request, asked) => return Some(Record::Open(request, asked)),
        };
        let ticket = &job.ticket.ticket;
        let (input, request) = (ticket.input?, fingerprint(&ticket.request.0));
        if !ticket.is_only_step {
            open.insert(request, Record::Course(request, ticket.rows, 0, [at_us; 3]));
        }
        Some(Record::Hop(Box::new(Sight {
            at_us,
            signed_us,
            issued_ms: ticket.issued_ms,
            request,
            input: fingerprint(&input.hash),
            gateway: ticket.gateway,
            route: ticket
                .route
                .iter()
                .map(|waypoint| fingerprint(&waypoint.key.0) as u32)
                .collect(),
            position: job.receipts.len().min(ticket.route.len() - 1) as u8,
            rows: ticket.rows,
            tokens: 0,
            later_us: [at_us; 3],
            value_bytes: [input.element, job.input.element()].map(|element| element.size() as u8),
            is_exact: ticket.route.iter().all(|waypoint| waypoint.class == Class::Exact),
            glimpse: Glimpse::of(&job.input, &computed),
            opened: None,
        })))
    }
}

/// The hops of all tapped volunteers, in the order in which they came.
pub struct Taps(pub(super) Vec<Sight>);

impl Taps {
    /// Reads every tap in `dir`.
    pub fn read(dir: &Path) -> io::Result<Self> {
        let mut sights = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == EXTENSION) {
                read_one(&fs::read(path)?, &mut sights);
            }
        }
        sights.sort_unstable_by_key(|sight| sight.at_us);
        Ok(Self(sights))
    }
}

fn read_one(mut bytes: &[u8], sights: &mut Vec<Sight>) {
    let mut places = FxHashMap::default();
    while let Ok((record, rest)) = postcard::take_from_bytes(bytes) {
        bytes = rest;
        match record {
            Record::Hop(sight) => {
                places.insert(sight.request, sights.len());
                sights.push(*sight);
            }
            Record::Course(request, rows, tokens, later_us) => {
                if let Some(sight) = places.get(&request).map(|place: &usize| &mut sights[*place]) {
                    (sight.rows, sight.tokens, sight.later_us) = (rows, tokens, later_us);
                }
            }
            Record::Open(request, asked) => {
                if let Some(&place) = places.get(&request) {
                    sights[place].opened.get_or_insert(asked);
                }
            }
        }
    }
}

fn now_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
