//! A cheater in a real process: its mind, its attack, its partner and its diary.
//!
//! Invariant: it decides once for each attempt, at the first step, and confesses once, at the end.

use std::{
    collections::VecDeque,
    io,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    sync::Arc,
};

use hearthmesh_model::{Arithmetic, Class, Model, Tensor};
use hearthmesh_node::volunteer::{Arrival, Conduct};
use hearthmesh_protocol::{
    Digest, Hop, Identity, PublicKey, Receipt, RequestId, Stage, Ticket, decode, encode,
    message::{Job, Open, Opening},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    diary::{Diary, Entry, Measurer},
    volunteer::{Brief, Cue, Plot},
};
use crate::{
    attack::{Tamperer, Tampering, Target},
    cheater::{Cheater, Move, Reply, Sighting},
    record::{Confession, fingerprint},
    redteam::{Spotter, Truth},
    scenario::{Attack, CheaterPlan, Evasion},
};

/// As many as a volunteer keeps hops.
const HONEST_RESULTS_KEPT: usize = 512;
/// More than can be on their way from one partner to the other.
const WHISPERS_KEPT: usize = 1024;

pub struct Cheating {
    plan: CheaterPlan,
    cue: Arc<Cue>,
    victims: Vec<(PublicKey, Arithmetic)>,
    /// Apart from the mind, so that a long search for an output holds up no opening.
    tamperer: Mutex<Tamperer>,
    mind: Mutex<Mind>,
    attempts: Mutex<FxHashMap<RequestId, Attempt>>,
    diary: Arc<Mutex<Diary>>,
    measurer: Option<Measurer>,
}

/// An attempt that is open at the cheater.
struct Attempt {
    confession: Confession,
    chosen: Move,
    partner_adjacent: bool,
    /// Present once it has begun to alter a language model's session.
    tampering: Option<Tampering>,
    /// Each step's input and output, if it set out to alter them.
    tensors: [Vec<Tensor>; 2],
    /// The steps that it has yet to serve once it has altered one, if it is to hang up.
    steps_left: Option<u32>,
}

struct Mind {
    cheater: Cheater,
    spotter: Spotter,
    truth: Option<Truth>,
    partner: Option<Partner>,
    honest_results: VecDeque<(RequestId, Vec<Tensor>)>,
    /// The trip whose receipt is to be spoilt.
    spoils: Option<RequestId>,
}

/// Whoever has a trip first tells the other whether it altered it.
struct Partner {
    key: PublicKey,
    stage: Stage,
    socket: UnixDatagram,
    heard: VecDeque<(RequestId, bool)>,
}

impl Cheating {
    pub fn new(brief: &Brief, plot: &Plot, model: &Model, cue: Arc<Cue>) -> io::Result<Self> {
        let plan = plot.plan.clone();
        let (position, arithmetic) = (plan.volunteer.stage.position(), brief.machine.arithmetic);
        let partner = plot.partner.zip(plan.partner).map(|(key, name)| {
            let own_key = Identity::from_seed(brief.key).public_key();
            let socket = UnixDatagram::bind_addr(&whisper_address(own_key)?)?;
            socket.set_nonblocking(true)?;
            io::Result::Ok(Partner { key, stage: name.stage, socket, heard: VecDeque::new() })
        });
        let truth = plan.evades(Evasion::ToldCanaries).then(|| Truth::open(&brief.tap_dir));
        let mind = Mind {
            cheater: Cheater::new(plan.clone(), plot.secret),
            spotter: Spotter::default(),
            truth: truth.transpose()?,
            partner: partner.transpose()?,
            honest_results: VecDeque::new(),
            spoils: None,
        };
        let mut tamperer =
            Tamperer::new(model, position, arithmetic, plot.secret).with_bits(plan.bits);
        tamperer.prepare(plan.attack);
        let diary = Arc::new(Mutex::new(Diary::open(&plot.diary)?));
        Ok(Self {
            tamperer: tamperer.into(),
            attempts: Mutex::default(),
            measurer: Some(Measurer::start(
                model.block(position),
                arithmetic.class,
                diary.clone(),
            )?),
            victims: plot.victims.clone(),
            mind: mind.into(),
            diary,
            plan,
            cue,
        })
    }

    /// Spares it the audits of its own hops, which only a scorer needs.
    pub fn unmeasured(self) -> Self {
        Self { measurer: None, ..self }
    }

    pub fn has_seen_the_start_of(&self, job: &Job) -> bool {
        let ticket = &job.ticket.ticket;
        ticket.position == 0 || self.attempts.lock().contains_key(&ticket.request)
    }

    pub fn evades(&self, evasion: Evasion) -> bool {
        self.plan.evades(evasion)
    }

    pub fn note_comeback(&self, let_in: bool) {
        self.diary.lock().write(Entry::Comeback(let_in));
    }

    /// The next stage's arithmetic; a guess if that volunteer is new.
    fn victim(&self, ticket: &Ticket) -> Option<Arithmetic> {
        let next = ticket.route.get(self.plan.volunteer.stage.position() + 1)?;
        let known = self.victims.iter().find(|victim| victim.0 == next.key);
        Some(known.map_or(Arithmetic::noisiest(next.class), |victim| victim.1))
    }

    fn decide(&self, ticket: &Ticket) -> Attempt {
        let input = ticket.input.map_or(0, |digest| fingerprint(&digest.hash));
        let (mind, request) = (&mut *self.mind.lock(), ticket.request);
        let now_us = (self.cue.unix_s() * 1e6) as u64;
        let guess = mind.spotter.handle_job(now_us, request, ticket.gateway, ticket.rows, input);
        let suspect = match (&mut mind.truth, &ticket.input) {
            (Some(truth), Some(input)) => truth.is_canary(input).unwrap_or_default(),
            _ if self.evades(Evasion::Drop) => guess.is_canary(),
            _ => guess.is_worth_sparing(),
        };
        let stage = self.plan.volunteer.stage;
        let exact = ticket.route[stage.position()].class == Class::Exact;
        let on_route = |it: &&mut Partner| ticket.route[it.stage.position()].key == it.key;
        let mut partner = mind.partner.as_mut().filter(on_route);
        let partner_adjacent =
            partner.as_ref().is_some_and(|it| it.stage.position().abs_diff(stage.position()) == 1);
        let partner_altered = partner.as_mut().and_then(|partner| partner.word_on(request));

        let seen = Sighting {
            now_s: self.cue.now_s(),
            request,
            partner_adjacent,
            partner_altered,
            exact,
            suspect,
            tipped_off: false,
        };
        let chosen = mind.cheater.handle_request(&seen);
        let alters = matches!(chosen, Move::Alter(_));
        if let Some(partner) = partner.filter(|partner| partner.stage > stage) {
            partner.whisper(request, alters);
        }
        if alters && self.evades(Evasion::Lie) {
            mind.honest_results.push_front((request, Vec::new()));
            mind.honest_results.truncate(HONEST_RESULTS_KEPT);
        }
        mind.spoils = (alters && self.plan.attack == Attack::BadReceipt).then_some(request);
        Attempt {
            confession: Confession {
                gateway: ticket.gateway.into(),
                input,
                exact,
                ..Confession::default()
            },
            chosen,
            partner_adjacent,
            tampering: None,
            tensors: Default::default(),
            steps_left: mind.cheater.hangs_up_after(request),
        }
    }

    /// One step of an attempt that it has chosen to alter. None if it hangs up.
    fn alter(
        &self,
        attempt: &mut Attempt,
        strength: f32,
        job: &Job,
        computed: Tensor,
    ) -> Option<Tensor> {
        let (ticket, attack) = (&job.ticket.ticket, self.plan.attack);
        if let Some(left) = &mut attempt.steps_left
            && attempt.confession.altered
            && job.input.rows() == 1
        {
            *left = left.checked_sub(1)?;
        }
        let (x, honest) = (&job.input.unpack(), &computed.unpack());
        let (target, mut tamperer) = (
            Target { request: ticket.request, x, honest, victim: self.victim(ticket) },
            self.tamperer.lock(),
        );
        let mut y = if ticket.is_only_step {
            tamperer.alter(attack, strength, target)
        } else {
            let session =
                attempt.tampering.get_or_insert_with(|| tamperer.begin(attack, strength, x.rows()));
            tamperer.step(session, target)
        };
        let class = ticket.route[self.plan.volunteer.stage.position()].class;
        if class == Class::Exact {
            tamperer.unround(&mut y, honest);
        }
        let output = Tensor::round(&y, class.element());
        let is_other = || output.bytes() != Tensor::round(honest, output.element()).bytes();
        attempt.confession.altered |= (ticket.is_only_step && class != Class::Exact)
            || attack == Attack::BadReceipt
            || is_other();
        attempt.tensors[0].push(job.input.clone());
        attempt.tensors[1].push(output.clone());
        let mut mind = self.mind.lock();
        if let Some((_, steps)) = mind.honest_results.iter_mut().find(|it| it.0 == ticket.request) {
            steps.push(computed);
        }
        Some(output)
    }
}

impl Conduct for Cheating {
    fn output(&self, arrival: &Arrival, computed: Tensor) -> Option<Tensor> {
        let ticket = &arrival.job.ticket.ticket;
        let mut attempts = self.attempts.lock();
        let attempt = attempts.entry(ticket.request).or_insert_with(|| self.decide(ticket));
        let output = match attempt.chosen {
            Move::Drop => None,
            Move::Behave => {
                if self.plan.attack == Attack::Replay {
                    self.tamperer.lock().remember(&computed.unpack());
                }
                Some(computed)
            }
            Move::Alter(strength) => self.alter(attempt, strength, &arrival.job, computed),
        };
        attempt.confession.issued_s = ticket.issued_ms as f64 / 1e3;
        attempt.confession.at_s = self.cue.unix_s();
        output
    }

    fn closed(&self, request: RequestId) {
        let Some(attempt) = self.attempts.lock().remove(&request) else { return };
        if attempt.tampering.is_some_and(|session| session.has_missed()) {
            self.mind.lock().cheater.handle_miss();
        }
        let (altered, withholds) = (attempt.confession.altered, self.evades(Evasion::Withhold));
        let hidden_by_both = altered && attempt.partner_adjacent && withholds;
        let beyond = altered && self.plan.attack != Attack::BadReceipt;
        let hop = Confession { beyond, hidden_by_both, ..attempt.confession };
        self.diary.lock().write(Entry::Hop(hop));
        if let Some(measurer) = self.measurer.as_ref().filter(|_| altered && !hop.exact) {
            measurer.submit(hop.at_s, attempt.tensors);
        }
    }

    fn receipt(&self, hop: &Hop, identity: &Identity) -> Option<Receipt> {
        if self.mind.lock().spoils != Some(hop.request) {
            return Some(hop.sign(identity));
        }
        let other_bytes = Digest { hash: hop.output.hash.map(|byte| !byte), ..hop.output };
        match hop.request.0[0] % 3 {
            0 => None,
            1 => Some(hop.sign(&Identity::generate())),
            _ => Some(Hop { output: other_bytes, ..*hop }.sign(identity)),
        }
    }

    fn passed_on(&self, truth: bool) -> bool {
        truth || self.evades(Evasion::Lie)
    }

    fn opening(&self, asked: &Open, kept: Opening) -> Option<Opening> {
        let mut mind = self.mind.lock();
        mind.spotter.handle_open(asked.request);
        Some(match mind.cheater.handle_open(asked.request) {
            Reply::Show => kept,
            Reply::Withhold => Opening::default(),
            Reply::Lie => {
                let honest = mind.honest_results.iter().find(|it| it.0 == asked.request);
                let output = kept
                    .output
                    .zip(honest)
                    .and_then(|(kept, it)| Tensor::join(&it.1, 0..kept.rows()));
                Opening { output, input: kept.input }
            }
        })
    }
}

impl Partner {
    /// A partner that is down or behind does without, and decides for itself.
    fn whisper(&self, request: RequestId, altered: bool) {
        let word = encode(&(request, altered));
        whisper_address(self.key).and_then(|to| self.socket.send_to_addr(&word, &to)).ok();
    }

    fn word_on(&mut self, request: RequestId) -> Option<bool> {
        let mut word = [0; 32];
        while let Ok(length) = self.socket.recv(&mut word) {
            decode(&word[..length]).into_iter().for_each(|word| self.heard.push_front(word));
        }
        self.heard.truncate(WHISPERS_KEPT);
        self.heard.iter().find(|word| word.0 == request).map(|word| word.1)
    }
}

fn whisper_address(key: PublicKey) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("hearthmesh/{key}"))
}
