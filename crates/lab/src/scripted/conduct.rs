//! Where a scripted volunteer departs from an honest one: it may be tapped, lose its disk, or cheat.

use std::{
    fs, io,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Hop, Identity, RequestId, SignedHop,
    message::{Open, Opening, Resume},
};
use hearthmesh_volunteer::{Arrival, Conduct, Honest};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashSet;

use super::{cheating::Cheating, script::Script, sent::Sent};
use crate::{redteam::Tap, scenario::QuirkChange};

/// More hops than a volunteer keeps.
const TURNOVER_HOPS: usize = 4096;

pub struct Scripted {
    /// Set at the start, or when the demo's visitor asks.
    pub cheating: OnceLock<Cheating>,
    /// What has left it.
    pub sent: Arc<Sent>,
    script: Arc<Script>,
    tap: Option<Tap>,
    hops_dir: PathBuf,
    losses: Mutex<Losses>,
}

/// A disk that dies takes with it what the volunteer still has in memory.
struct Losses {
    so_far: usize,
    /// The hops since the last loss, for as long as the volunteer may keep one from before.
    since: Option<FxHashSet<RequestId>>,
}

impl Scripted {
    pub fn new(script: Arc<Script>, hops_dir: PathBuf) -> io::Result<Self> {
        let tap =
            script.tapped.then(|| Tap::open(&script.tap_dir, script.machine.name)).transpose()?;
        let losses = Losses { so_far: script.begun(QuirkChange::LoseDisk).count(), since: None };
        Ok(Self {
            cheating: OnceLock::new(),
            sent: Arc::default(),
            script,
            tap,
            hops_dir,
            losses: losses.into(),
        })
    }

    fn conduct(&self) -> &dyn Conduct {
        self.cheating.get().map_or(&Honest, |cheating| cheating)
    }

    fn losses(&self) -> MutexGuard<'_, Losses> {
        let (mut losses, due) =
            (self.losses.lock(), self.script.begun(QuirkChange::LoseDisk).count());
        if due > losses.so_far {
            fs::remove_dir_all(&self.hops_dir).ok();
            *losses = Losses { so_far: due, since: Some(FxHashSet::default()) };
        }
        losses.since.take_if(|since| since.len() > TURNOVER_HOPS);
        losses
    }
}

impl Conduct for Scripted {
    fn output(&self, arrival: &Arrival, computed: Tensor) -> Option<Tensor> {
        let ticket = &arrival.job.ticket.ticket;
        self.tap.iter().for_each(|tap| tap.record_step(arrival, &computed));
        if let Some(since) = self.losses().since.as_mut().filter(|_| ticket.position == 0) {
            since.insert(ticket.request);
        }
        self.conduct().output(arrival, computed).inspect(|output| self.sent.add_rows(output.rows()))
    }

    fn resumes(&self, resume: &Resume) -> bool {
        self.conduct().resumes(resume)
    }

    fn resumed(&self, resume: &Resume, tensors: [&Tensor; 2]) {
        self.tap.iter().for_each(|tap| tap.record_resume(*resume));
        self.losses().since.iter_mut().for_each(|since| _ = since.insert(resume.request));
        self.conduct().resumed(resume, tensors);
    }

    fn signed_hop(&self, hop: &Hop, signed: SignedHop, identity: &Identity) -> Option<SignedHop> {
        self.conduct().signed_hop(hop, signed, identity)
    }

    fn closed(&self, request: RequestId) {
        self.tap.iter().for_each(|tap| tap.record_end(request));
        self.conduct().closed(request);
    }

    fn passed_on(&self, truth: bool) -> bool {
        self.conduct().passed_on(truth)
    }

    fn opening(&self, asked: &Open, kept: Opening) -> Option<Opening> {
        let lost = self.losses().since.as_ref().is_some_and(|it| !it.contains(&asked.request));
        self.conduct().opening(asked, if lost { Opening::default() } else { kept })
    }

    fn redone(&self, asked: &Open, again: Opening) -> Option<Opening> {
        self.conduct().redone(asked, again)
    }
}
