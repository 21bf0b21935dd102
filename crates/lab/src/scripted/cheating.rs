//! A cheater in a real process: its decisions, its attack, its partner and its log.
//!
//! Invariant: it decides once for each attempt, at the first step, and logs it once, at the end. A
//! later turn is logged as altered if any row that it took over was, whatever is decided for it.

use std::{
    collections::{HashSet, VecDeque, hash_map::Entry},
    io,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    sync::Arc,
};

use hearthmesh_audit::Calibrated;
use hearthmesh_emulator::Arithmetic;
use hearthmesh_model::{Class, Element, Model, Tensor, language::ExactSession};
use hearthmesh_protocol::{
    Digest, Hop, Identity, PublicKey, RequestId, STEP_ROWS_MAX, SignedHop, Stage, Ticket, decode,
    encode,
    message::{Job, Open, Opening, Resume},
};
use hearthmesh_volunteer::{Arrival, Conduct};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    hop_log::HopLog,
    script::{Cheat, Script},
};
use crate::{
    attack::{Tamperer, Tampering, Target},
    cheater::{Cheater, Move, Reply, Sighting},
    record::{LoggedHop, fingerprint},
    redteam::{Spotter, Truth},
    scenario::{Attack, CheaterPlan, Evasion},
};

/// As many as a volunteer keeps hops.
const HONEST_RESULTS_KEPT: usize = 512;
/// As many as a volunteer can have parked.
const LEGACIES_KEPT: usize = 1024;
/// More than can be on their way from one partner to the other.
const MESSAGES_KEPT: usize = 1024;

pub struct Cheating {
    pub plan: CheaterPlan,
    pub log: Option<HopLog>,
    script: Arc<Script>,
    model: Model,
    victims: Vec<(PublicKey, Arithmetic)>,
    /// Apart from the state, so that a long search for an output holds up no opening.
    tamperer: Mutex<Tamperer>,
    state: Mutex<State>,
    attempts: Mutex<FxHashMap<RequestId, Attempt>>,
}

/// An attempt that is open at the cheater.
struct Attempt {
    hop: LoggedHop,
    chosen: Move,
    partner_adjacent: bool,
    /// Present once it has begun to alter a language model's session.
    tampering: Option<Tampering>,
    /// Its KV cache, if it began with a declared prefix that it has spoilt.
    spoilt: Option<ExactSession>,
    /// Each step's input and output, if it set out to alter them.
    tensors: [Vec<Tensor>; 2],
    /// The steps that it has yet to serve once it has altered one, if it is to hang up.
    steps_left: Option<u32>,
    /// The first row that is not the honest one.
    altered_from: Option<usize>,
}

/// What a later turn takes over.
#[derive(Default)]
struct Legacy {
    /// The fingerprint of the first input of its conversation, by which the scorer knows it.
    input: Option<u64>,
    altered_from: Option<usize>,
    /// The input and the output, once it is known which rows those are.
    tensors: [Vec<Tensor>; 2],
}

struct State {
    cheater: Cheater,
    spotter: Spotter,
    truth: Option<Truth>,
    partner: Option<Partner>,
    honest_results: VecDeque<(RequestId, Vec<Tensor>)>,
    /// Of the attempts that have ended, and those that are resumed and have yet to take a step.
    legacies: VecDeque<(RequestId, Legacy)>,
    /// The attempts whose first signed hops are to be spoilt.
    spoils: HashSet<RequestId>,
    /// For each replay that it has brought about and not yet met, the fewest rows of its first step.
    replays: VecDeque<u32>,
}

/// Whoever has an attempt first tells the other whether it altered it.
struct Partner {
    key: PublicKey,
    stage: Stage,
    socket: UnixDatagram,
    heard: VecDeque<(RequestId, bool)>,
}

impl Cheating {
    pub fn new(script: Arc<Script>, cheat: Cheat, model: &Model) -> io::Result<Self> {
        let Cheat { plan, secret, partner, victims, log } = cheat;
        let (position, arithmetic) = (plan.volunteer.stage.position(), script.machine.arithmetic);
        let partner = partner.zip(plan.partner).map(|(key, name)| {
            let own_key = Identity::from_seed(script.key).public_key();
            let socket = UnixDatagram::bind_addr(&address_of(own_key)?)?;
            socket.set_nonblocking(true)?;
            io::Result::Ok(Partner { key, stage: name.stage, socket, heard: VecDeque::new() })
        });
        let truth = plan.evades(Evasion::ToldCanaries).then(|| Truth::open(&script.tap_dir));
        let state = State {
            cheater: Cheater::new(plan.clone(), secret),
            spotter: Spotter::default(),
            truth: truth.transpose()?,
            partner: partner.transpose()?,
            honest_results: VecDeque::new(),
            legacies: VecDeque::new(),
            spoils: HashSet::new(),
            replays: VecDeque::new(),
        };
        let mut tamperer = Tamperer::new(model, position, arithmetic, secret).with_bits(plan.bits);
        tamperer.prepare(plan.attack);
        let log =
            log.map(|it| HopLog::open(&it, model.block(position), arithmetic.class)).transpose()?;
        let (tamperer, state) = (tamperer.into(), state.into());
        Ok(Self {
            plan,
            log,
            script,
            model: model.clone(),
            victims,
            tamperer,
            state,
            attempts: Mutex::default(),
        })
    }

    /// The next stage's arithmetic; a guess if that volunteer is new.
    fn victim(&self, ticket: &Ticket) -> Option<Arithmetic> {
        let next = ticket.route.get(self.plan.volunteer.stage.position() + 1)?;
        let known = self.victims.iter().find(|victim| victim.0 == next.key);
        Some(known.map_or(Arithmetic::noisiest(next.class), |victim| victim.1))
    }

    fn decide(&self, ticket: &Ticket, legacy: Legacy) -> Attempt {
        let Legacy { input, altered_from, tensors } = legacy;
        let input = input.or(ticket.input.map(|digest| fingerprint(&digest.hash))).unwrap_or(0);
        let (state, request) = (&mut *self.state.lock(), ticket.request);
        let now_us = (self.script.unix_s() * 1e6) as u64;
        let guess = state.spotter.handle_job(now_us, request, ticket.gateway, ticket.rows, input);
        let suspect = match (&mut state.truth, &ticket.input) {
            (Some(truth), Some(_)) => truth.sent().is_ok_and(|sent| !sent.contains_key(&input)),
            _ if self.plan.evades(Evasion::Drop) => guess.is_canary(),
            _ => guess.is_worth_sparing(),
        };
        let stage = self.plan.volunteer.stage;
        let exact = ticket.route[stage.position()].class == Class::Exact;
        let on_route = |it: &&mut Partner| ticket.route[it.stage.position()].key == it.key;
        let mut partner = state.partner.as_mut().filter(on_route);
        let partner_adjacent =
            partner.as_ref().is_some_and(|it| it.stage.position().abs_diff(stage.position()) == 1);
        let partner_altered = partner.as_mut().and_then(|partner| partner.heard_of(request));

        let seen = Sighting {
            now_s: self.script.now_s(),
            request,
            partner_adjacent,
            partner_altered,
            exact,
            suspect,
            tipped_off: false,
        };
        let replay = state.replays.iter().position(|rows| *rows <= ticket.rows);
        let is_free = replay.and_then(|at| state.replays.remove(at)).is_some()
            || !self.plan.evades(Evasion::OnlyReplays);
        let mut chosen = if is_free { state.cheater.handle_request(&seen) } else { Move::Behave };
        let mut spoilt = None;
        if self.plan.attack == Attack::SpoilPrefix && matches!(chosen, Move::Alter(_)) {
            let prefix = tensors[0].first().filter(|_| ticket.first.is_none());
            spoilt = prefix.and_then(|prefix| self.spoil(prefix));
            chosen = if spoilt.is_some() { chosen } else { Move::Behave };
        }
        let alters = matches!(chosen, Move::Alter(_));
        if let Some(partner) = partner.filter(|partner| partner.stage > stage) {
            partner.tell(request, alters);
        }
        if alters && self.plan.evades(Evasion::Lie) {
            state.honest_results.push_front((request, tensors[1].clone()));
            state.honest_results.truncate(HONEST_RESULTS_KEPT);
        }
        state.spoils.extend((alters && self.plan.attack == Attack::BadReceipt).then_some(request));
        let (gateway, altered) = (ticket.gateway.into(), altered_from.is_some());
        Attempt {
            hop: LoggedHop {
                began_s: f64::MAX,
                gateway,
                input,
                exact,
                altered,
                ..LoggedHop::default()
            },
            chosen,
            partner_adjacent,
            tampering: None,
            spoilt,
            tensors,
            altered_from,
            steps_left: state.cheater.hangs_up_after(request),
        }
    }

    /// A cache of `prefix` in which its first half stands twice. The rows that it signs for stay the right ones.
    fn spoil(&self, prefix: &Tensor) -> Option<ExactSession> {
        let mut cache = self.model.exact(self.plan.volunteer.stage.position()).ok()?.begin();
        let half = Tensor::join(std::slice::from_ref(prefix), 0..prefix.rows() / 2)?;
        cache.step(&half);
        cache.step(&half);
        Some(cache)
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
            && attempt.hop.altered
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
        } else if let Some(spoilt) = &mut attempt.spoilt {
            spoilt.truncate(ticket.rewinds.position(ticket.position as usize));
            spoilt.forward(x)
        } else {
            let session = attempt.tampering.get_or_insert_with(|| {
                let mut session = tamperer.begin(attack, strength, x.rows());
                for (x, y) in attempt.tensors[0].iter().zip(&attempt.tensors[1]) {
                    let (x, honest) = (&x.unpack(), &y.unpack());
                    tamperer.catch_up(&mut session, Target { x, honest, ..target });
                }
                session
            });
            tamperer.step(session, target)
        };
        let class = ticket.route[self.plan.volunteer.stage.position()].class;
        if class == Class::Exact {
            tamperer.unround(&mut y, honest);
        }
        let element =
            if computed.element() == Element::Int8 { Element::Int8 } else { class.element() };
        let output = Tensor::round(&y, element);
        let is_other = || output.bytes() != Tensor::round(honest, output.element()).bytes();
        if !ticket.is_only_step && attempt.altered_from.is_none() {
            let [sent, right] = [&y, honest].map(|it| Tensor::round(it, element).unpack());
            let row = (0..x.rows()).find(|row| sent.row(*row) != right.row(*row));
            attempt.altered_from = row.map(|row| ticket.position as usize + row);
        }
        attempt.hop.altered |= (ticket.is_only_step && class != Class::Exact)
            || attack == Attack::BadReceipt
            || is_other();
        attempt.tensors[0].push(job.input.clone());
        attempt.tensors[1].push(output.clone());
        let mut state = self.state.lock();
        if let Some((_, steps)) = state.honest_results.iter_mut().find(|it| it.0 == ticket.request)
        {
            steps.push(computed);
        }
        Some(output)
    }
}

impl Conduct for Cheating {
    fn output(&self, arrival: &Arrival, computed: Tensor) -> Option<Tensor> {
        let ticket = &arrival.job.ticket.ticket;
        let mut attempts = self.attempts.lock();
        // An attack that keeps a cache of its own has to see a session from its first row.
        if let Entry::Vacant(entry) = attempts.entry(ticket.request) {
            let first = (ticket.position == 0).then(Legacy::default);
            let resumed = || self.state.lock().take_legacy(ticket.request);
            let Some(legacy) = first.or_else(|| resumed().filter(|it| !it.tensors[0].is_empty()))
            else {
                return Some(computed);
            };
            entry.insert(self.decide(ticket, legacy));
        }
        let attempt = attempts.get_mut(&ticket.request).expect("it is there by now");
        let output = match attempt.chosen {
            Move::Drop => None,
            Move::Behave => {
                if self.plan.attack == Attack::Replay {
                    self.tamperer.lock().remember(&computed.unpack());
                }
                if attempt.hop.altered {
                    attempt.tensors[0].push(arrival.job.input.clone());
                    attempt.tensors[1].push(computed.clone());
                }
                Some(computed)
            }
            Move::Alter(strength) => self.alter(attempt, strength, &arrival.job, computed),
        };
        attempt.hop.issued_s = ticket.issued_ms as f64 / 1e3;
        attempt.hop.at_s = self.script.unix_s();
        attempt.hop.began_s = attempt.hop.began_s.min(attempt.hop.at_s);
        output
    }

    fn resumes(&self, resume: &Resume) -> bool {
        let refuses = self.plan.evades(Evasion::OnlyReplays);
        let replays = &mut self.state.lock().replays;
        replays.drain(..replays.len().saturating_sub(LEGACIES_KEPT));
        replays.extend(refuses.then_some(resume.rows.min(STEP_ROWS_MAX)));
        !refuses
    }

    fn resumed(&self, resume: &Resume, tensors: [&Tensor; 2]) {
        let mut state = self.state.lock();
        let earlier = state.take_legacy(resume.earlier).unwrap_or_default();
        let altered_from = earlier.altered_from.filter(|row| *row < resume.rows as usize);
        let tensors = tensors.map(|it| vec![it.clone()]);
        state.leave(resume.request, Legacy { altered_from, tensors, ..earlier });
    }

    fn closed(&self, request: RequestId) {
        let Some(attempt) = self.attempts.lock().remove(&request) else { return };
        let (input, altered_from) = (Some(attempt.hop.input), attempt.altered_from);
        self.state.lock().leave(request, Legacy { input, altered_from, ..Legacy::default() });
        if attempt.tampering.is_some_and(|session| session.has_missed()) {
            self.state.lock().cheater.handle_miss();
        }
        let (altered, withholds) = (attempt.hop.altered, self.plan.evades(Evasion::Withhold));
        let hidden_by_both = altered && attempt.partner_adjacent && withholds && !attempt.hop.exact;
        let beyond = altered && self.plan.attack != Attack::BadReceipt;
        let hop = LoggedHop { beyond, hidden_by_both, ..attempt.hop };
        self.log.as_ref().inspect(|log| log.write_hop(hop, attempt.tensors));
    }

    fn signed_hop(&self, hop: &Hop, signed: SignedHop, identity: &Identity) -> Option<SignedHop> {
        if !self.state.lock().spoils.remove(&hop.request) {
            return Some(signed);
        }
        let other_bytes = Digest { hash: hop.output.hash.map(|byte| !byte), ..hop.output };
        match hop.request.0[0] % 3 {
            0 => None,
            1 => Some(hop.sign(&Identity::generate())),
            _ => Some(Hop { output: other_bytes, ..*hop }.sign(identity)),
        }
    }

    fn passed_on(&self, truth: bool) -> bool {
        truth || self.plan.evades(Evasion::Lie)
    }

    fn opening(&self, asked: &Open, kept: Opening) -> Option<Opening> {
        let mut state = self.state.lock();
        state.spotter.handle_open(asked.request);
        Some(match state.cheater.handle_open(asked.request) {
            Reply::Show => kept,
            Reply::Withhold => Opening::default(),
            Reply::Lie => {
                let honest = state.honest_results.iter().find(|it| it.0 == asked.request);
                let output = kept
                    .output
                    .zip(honest)
                    .and_then(|(kept, it)| Tensor::join(&it.1, 0..kept.rows()));
                Opening { output, input: kept.input }
            }
        })
    }
}

impl State {
    fn leave(&mut self, request: RequestId, legacy: Legacy) {
        self.legacies.truncate(LEGACIES_KEPT - 1);
        self.legacies.push_front((request, legacy));
    }

    fn take_legacy(&mut self, request: RequestId) -> Option<Legacy> {
        Some(self.legacies.remove(self.legacies.iter().position(|it| it.0 == request)?)?.1)
    }
}

impl Partner {
    /// A partner that is down or behind does without, and decides for itself.
    fn tell(&self, request: RequestId, altered: bool) {
        let word = encode(&(request, altered));
        address_of(self.key).and_then(|to| self.socket.send_to_addr(&word, &to)).ok();
    }

    fn heard_of(&mut self, request: RequestId) -> Option<bool> {
        let mut word = [0; 32];
        while let Ok(length) = self.socket.recv(&mut word) {
            decode(&word[..length]).into_iter().for_each(|word| self.heard.push_front(word));
        }
        self.heard.truncate(MESSAGES_KEPT);
        self.heard.iter().find(|word| word.0 == request).map(|word| word.1)
    }
}

fn address_of(key: PublicKey) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("hearthmesh/{key}"))
}
