//! Canaries whose inputs come a few times, through any gateway, as often as users' inputs do.
//!
//! A canary is always opened, so a later trip of its input would be known for what it is. An input
//! that is to come again therefore travels as a *decoy*, which is audited only if it is drawn, like
//! a user's request. Its last trip is the canary.
//!
//! Invariant: an input that has travelled as a canary is not sent again by whoever knows of that.

use std::{collections::VecDeque, hash::BuildHasher, mem};

use hearthmesh_model::Tensor;
use hearthmesh_protocol::{Digest, message::Gossip};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use rustc_hash::FxBuildHasher;

use super::{RecentInputs, SHARE, Sighting, recent::key};

/// One input in so many is followed, and so for that much longer. Which ones is secret.
const FOLLOWED_ONE_IN: u32 = 8;
/// Sightings of those that are kept.
const SIGHTINGS: usize = 512;
/// Decoys that wait.
const WAITING_BYTES: usize = 8 << 20;
const WAITING_MAX: usize = 2048;
/// More decoys wait than are needed, so that one of the right age can be found.
const SPARE: f64 = 4.0;
/// So that most new inputs are canaries, whatever users send.
const MOST_NEW_DECOYS: f64 = 0.4;
/// Inputs that are told of at once. A gateway that has more tells of the first.
const TOLD_MAX: usize = 6000;
const DECOYS_TOLD_MAX: usize = 64;

pub(super) struct Repeats {
    rng: ChaCha12Rng,
    salt: u64,
    /// Of the whole pool, as is the count of `requests`.
    followed: RecentInputs,
    requests: u64,
    /// Of this gateway's requests, but for the popular ones, which no canary can be like.
    sightings: VecDeque<Sighting>,
    /// The same at every gateway, but for news that is late or lost.
    waiting: VecDeque<Decoy>,
    untold_inputs: Vec<u64>,
    untold_trips: Vec<Gossip>,
}

struct Decoy {
    key: u64,
    input: Tensor,
    /// What its next trip would be, but for `requests_ago`.
    next: Sighting,
    last_request: u64,
}

impl Repeats {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        Self {
            salt: rng.random(),
            rng,
            followed: RecentInputs::default(),
            requests: 0,
            sightings: VecDeque::new(),
            waiting: VecDeque::new(),
            untold_inputs: Vec::new(),
            untold_trips: Vec::new(),
        }
    }

    /// Learns from a live request whose input has this hash.
    pub(super) fn learn(&mut self, hash: &[u8; 32]) {
        if self.untold_inputs.len() < TOLD_MAX {
            self.untold_inputs.push(key(hash));
        }
        if self.follows(key(hash)) {
            let sighting = self.followed.note(hash);
            if !sighting.is_popular() {
                self.sightings.push_back(sighting);
                // While there are few, only about the later half: at first no input is popular yet.
                let is_full = self.sightings.len() > SIGHTINGS;
                if self.sightings.len() > 1 && (is_full || self.rng.random()) {
                    self.sightings.pop_front();
                }
            }
        }
    }

    /// The input of an earlier decoy, if this trip is to be a repeat, and whether it is a decoy again.
    pub(super) fn repeat(&mut self, may_decoy: bool) -> Option<(Tensor, bool)> {
        let count = self.sightings.len();
        let like = (count > 0).then(|| self.sightings[self.rng.random_range(0..count)]);
        let like = like.filter(|sighting| sighting.times_anywhere() > 0)?;
        let wanted = self.requests.saturating_sub(requests_ago(like));
        let unlike = |Decoy { next, last_request, .. }: &Decoy| {
            let times = next.times_anywhere().abs_diff(like.times_anywhere());
            (times, next.times_before.abs_diff(like.times_before), last_request.abs_diff(wanted))
        };
        let suited = self.waiting.iter().filter(|decoy| !decoy.next.is_popular());
        let decoy = suited.min_by_key(|decoy| unlike(decoy))?;
        let (key, input) = (decoy.key, decoy.input.clone());
        let is_decoy = may_decoy && self.lacks(decoy.next.times_anywhere() + 1);
        self.count_trip(key, is_decoy, |next| next.times_before += 1);
        self.tell(Gossip::Repeat { key, is_decoy });
        Some((input, is_decoy))
    }

    /// Whether a new input is to travel as a decoy.
    pub(super) fn takes(&mut self, input: &Tensor) -> bool {
        let takes = self.rng.random_bool(MOST_NEW_DECOYS) && self.lacks(1);
        if takes {
            self.keep(input.clone(), Sighting { times_before: 1, ..Sighting::default() });
            self.tell(Gossip::Decoy(input.clone()));
        }
        takes
    }

    /// What the other gateways have yet to be told.
    pub(super) fn poll_gossip(&mut self) -> Vec<Gossip> {
        let inputs = Some(mem::take(&mut self.untold_inputs)).filter(|it| !it.is_empty());
        inputs.map(Gossip::Inputs).into_iter().chain(self.untold_trips.drain(..)).collect()
    }

    pub(super) fn handle_gossip(&mut self, gossip: Gossip) {
        match gossip {
            Gossip::Inputs(keys) => keys.into_iter().for_each(|key| {
                if self.follows(key) {
                    self.followed.note_elsewhere(key);
                }
            }),
            Gossip::Decoy(input) => {
                self.keep(input, Sighting { times_elsewhere: 1, ..Sighting::default() });
            }
            Gossip::Repeat { key, is_decoy } => {
                self.count_trip(key, is_decoy, |next| next.times_elsewhere += 1);
            }
        }
    }

    /// Counts one request of the pool.
    fn follows(&mut self, key: u64) -> bool {
        self.requests += 1;
        FxBuildHasher.hash_one(key ^ self.salt).is_multiple_of(FOLLOWED_ONE_IN.into())
    }

    /// Whether too few decoys wait that have travelled so many `times`. By Little's law, as many
    /// are needed as are sent in the time that one waits.
    fn lacks(&self, times: u32) -> bool {
        let all = &self.sightings;
        let alike = all.iter().filter(|sighting| sighting.times_anywhere() == times);
        let waits: u64 = alike.map(|sighting| requests_ago(*sighting)).sum();
        let waiting = self.waiting.iter().filter(|it| it.next.times_anywhere() == times).count();
        (waiting as f64) < SPARE * SHARE * waits as f64 / all.len() as f64
    }

    fn tell(&mut self, gossip: Gossip) {
        if self.untold_trips.len() < DECOYS_TOLD_MAX {
            self.untold_trips.push(gossip);
        }
    }

    fn count_trip(&mut self, key: u64, is_decoy: bool, count: impl FnOnce(&mut Sighting)) {
        let place = self.waiting.iter().position(|decoy| decoy.key == key);
        let decoy = place.and_then(|place| self.waiting.remove(place));
        if let Some(mut decoy) = decoy.filter(|_| is_decoy) {
            count(&mut decoy.next);
            self.waiting.push_back(Decoy { last_request: self.requests, ..decoy });
        }
    }

    fn keep(&mut self, input: Tensor, next: Sighting) {
        let key = key(&Digest::of(&input).hash);
        self.waiting.push_back(Decoy { key, input, next, last_request: self.requests });
        let mut bytes: usize = self.waiting.iter().map(|decoy| decoy.input.bytes().len()).sum();
        while (bytes > WAITING_BYTES || self.waiting.len() > WAITING_MAX)
            && let Some(oldest) = self.waiting.pop_front()
        {
            bytes -= oldest.input.bytes().len();
        }
    }
}

/// Among all of the pool's requests, not only those that are followed.
fn requests_ago(sighting: Sighting) -> u64 {
    u64::from(sighting.requests_ago) * u64::from(FOLLOWED_ONE_IN)
}
