//! One attempt's tensors and signed hops: what a gateway sends, and how it checks what comes back.
//!
//! Invariant: the transcript holds only steps that came back in order, with every MAC and signature right and with
//! the output that the last hop signed for. A step that was refused ends it, with the input of all before.
//! Rows taken over from an earlier turn are its first step, and
//! the digests of every later one run over them.
//!
//! A token's step may carry guesses of the next rows, and steps of further guesses may follow it. The session sees none of that: it asks for one row
//! at a time, and a guess stands in for a row only if it has the very same bytes.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use hearthmesh_dispatch::{Departure, Event, Steps};
use hearthmesh_model::{Class, Rewind, Rewinds, Tensor, Tokens};
use hearthmesh_protocol::{
    Digest, GUESSES_MAX, MacKey, PerStage, Pool, REWINDS_MAX, RequestId, Route, RunningDigest,
    Stage, Ticket, Trail, Waypoints, encode,
    message::{AuditJob, Job, Part, Resume, Return, Scope, ToVolunteer},
};
use hearthmesh_transport::Link;

use super::{caches_taint::CachesTaint, contact::Contact};
use crate::{
    strands,
    trips::{Trip, Trips},
};

/// Fewer rows take less time to compute than to ask for.
pub(crate) const REUSED_ROWS_MIN: usize = 32;
/// The outputs of so many steps are kept as one tensor. Each by itself would take more than a small model's row again.
const JOINED_STEPS: usize = 16;
/// Enough to read and hash a long conversation's tensors.
pub(crate) const RESUME_TIMEOUT: Duration = Duration::from_secs(1);

/// Once its prompt is back. Each step costs every stage a pass.
const STEPS_OUT_MAX: usize = 4;

/// What an attempt's volunteers have signed, and the two tensors of which the gateway is a holder.
#[derive(Clone, Default)]
pub(crate) struct Transcript {
    /// That of the latest step to come back.
    trail: Option<Trail>,
    mac_keys: Vec<MacKey>,
    /// For each stage, the seed that the attempt which began its KV caches has chosen.
    dithers: Vec<u64>,
    /// Shared by all attempts on those caches, and set once any of them is tainted.
    pub(crate) taint: Arc<CachesTaint>,
    /// Step by step, unless it was made of tokens.
    input: Vec<Tensor>,
    /// Else those. Wrong guesses are among them.
    tokens: Option<Tokens>,
    /// The last part is the latest step's.
    output: Vec<Tensor>,
    /// How many of those parts are steps of the answer, and have not been joined.
    loose_steps: usize,
    /// Its first row may then be no token's.
    is_canary: bool,
    /// The first row from which a token was picked.
    answer_from: Option<u32>,
}

impl Transcript {
    /// None if nothing was signed.
    pub(crate) fn job(&self, scope: Scope) -> Option<AuditJob> {
        let trail = self.trail.clone()?;
        let (last, rows) = (Stage::at(trail.signed_hops.len().checked_sub(1)?)?, trail.ticket.rows);
        let join = |steps| Tensor::join(steps, 0..rows as usize);
        let needs_output = !scope.from_tokens && (scope.answer || scope.hops.contains(last));
        Some(AuditJob {
            dithers: self.dithers.clone(),
            trail,
            scope,
            part: Part { tokens: self.tokens.clone(), ..Part::default() },
            answer_from: self.answer_from.unwrap_or(rows),
            input: join(&self.input),
            output: needs_output.then(|| join(&self.output)).flatten(),
            stakes: Default::default(),
        })
    }

    /// None if nothing was signed.
    pub(crate) fn request(&self) -> Option<RequestId> {
        self.trail.as_ref().map(|trail| trail.ticket.request)
    }

    pub(crate) fn tensor_bytes(&self) -> usize {
        self.input.iter().chain(&self.output).map(|step| step.bytes().len()).sum()
    }

    pub(crate) fn drop_tensors(&mut self) {
        (self.input, self.output, self.loose_steps) = Default::default();
    }

    fn add_input(&mut self, step: Tensor) {
        match (&mut self.tokens, step.tokens()) {
            (Some(tokens), Some(ids)) => tokens.ids.extend(ids),
            (None, Some(_)) if self.input.is_empty() => {
                self.tokens = Tokens::of(&step, self.is_canary)
            }
            _ => self.input.push(step),
        }
    }

    fn add_output(&mut self, step: Tensor) {
        if self.loose_steps == JOINED_STEPS {
            let from = self.output.len() - std::mem::take(&mut self.loose_steps);
            let rows = self.output[from..].iter().map(Tensor::rows).sum();
            if let Some(joined) = Tensor::join(&self.output[from..], 0..rows) {
                self.output.splice(from.., [joined]);
            }
        }
        self.loose_steps += usize::from(self.answer_from.is_some());
        self.output.push(step);
    }
}

/// An attempt's exchange with its volunteers.
pub(crate) struct Exchange {
    pub(crate) departure: Departure,
    pub(crate) transcript: Transcript,
    /// Once it has ended at the dispatcher.
    pub(crate) serial: Option<u64>,
    /// Some of the answer came of it.
    pub(crate) has_released: bool,
    /// The attempts that had been begun with each of its volunteers when its latest step was ordered.
    pub(crate) begun: PerStage<u64>,
    contacts: Vec<Contact>,
    route: Waypoints,
    /// Of its input and its output, while it is open.
    digests: Option<Box<[RunningDigest; 2]>>,
    /// The steps that are out, oldest first. None once it is closed.
    /// One that has only guesses is not timed, since it waits behind another.
    out: VecDeque<(Ticket, Tensor, Option<Instant>)>,
    /// The rows sent so far, and where it went back over some.
    rows: u32,
    rewinds: Rewinds,
    /// The last of those, which are guesses that the session has not asked for.
    guesses: VecDeque<Tensor>,
    /// It has asked for one that is still out.
    awaits_guess: bool,
    /// What came back last was of no use to a next stage.
    has_overflowed: bool,
    trips: Trips,
}

impl Exchange {
    pub(crate) fn new(departure: Departure, contacts: Vec<Contact>) -> Self {
        let mac_keys = contacts.iter().map(|contact| contact.mac_key).collect();
        let dithers = contacts.iter().map(|it| it.mac_key.dither(departure.first)).collect();
        let is_canary = departure.is_canary();
        let transcript = Transcript { mac_keys, dithers, is_canary, ..Transcript::default() };
        let (serial, has_released, begun, digests, guesses) = Default::default();
        Self {
            departure,
            transcript,
            serial,
            has_released,
            begun,
            route: contacts.iter().map(|it| it.waypoint.clone()).collect(),
            contacts,
            digests,
            guesses,
            out: VecDeque::with_capacity(1),
            rows: departure.reused,
            rewinds: Rewinds::default(),
            awaits_guess: false,
            has_overflowed: false,
            trips: Trips::default(),
        }
    }

    /// Makes it another gateway's parked attempt, which the dispatcher knows by this `number`.
    pub(crate) fn adopted(mut self, number: u64, output: Tensor, dithers: Vec<u64>) -> Self {
        self.serial = Some(number);
        (self.transcript.output, self.transcript.dithers) = (vec![output], dithers);
        self
    }

    /// Leaves its parked caches to another gateway, and gives their dithers.
    pub(crate) fn give_away(&mut self) -> Vec<u64> {
        self.contacts.clear();
        std::mem::take(&mut self.transcript.dithers)
    }

    /// Has every stage begin with the rows that an `earlier` attempt has in common with `prompt`. One
    /// that could not fails the first step.
    pub(crate) async fn resume(&mut self, earlier: &Self, prompt: Tensor) {
        let (Departure { request, reused: rows, .. }, kept) = (self.departure, &earlier.transcript);
        let calls = self.contacts.iter().zip(self.begun).map(|(contact, begun)| {
            let resume = Resume { earlier: earlier.departure.request, request, rows, begun };
            contact.link.call(encode(&ToVolunteer::Resume(resume)), RESUME_TIMEOUT)
        });
        join_all(calls).await;
        self.take_over(&prompt, &kept.output);
        self.transcript.taint = kept.taint.clone();
        self.transcript.dithers = kept.dithers.clone();
    }

    /// Makes the reused rows of `prompt`, and of the last stage's `output` for it, its first step.
    pub(crate) fn take_over(&mut self, prompt: &Tensor, output: &[Tensor]) {
        let rows = self.departure.reused as usize;
        let cut = |all| Tensor::join(all, 0..rows).expect("each token has its row");
        let (input, output) = (cut(std::slice::from_ref(prompt)), cut(output));
        let [input_digest, output_digest] = &mut **self.digests.get_or_insert_default();
        input_digest.add(&input);
        output_digest.add(&output);
        self.transcript.add_input(input);
        self.transcript.add_output(output);
    }

    /// To its volunteers, from the first stage on.
    pub(crate) fn links(&self) -> impl Iterator<Item = &Link> {
        self.contacts.iter().map(|contact| &contact.link)
    }

    /// Its rows, if it gave a token and they are enough to keep for a later turn.
    pub(crate) fn rows_to_park(&self) -> Option<usize> {
        let Transcript { trail, answer_from, .. } = &self.transcript;
        let rows = answer_from.and(trail.as_ref())?.ticket.rows as usize;
        let rows = rows.min(self.rewinds.unbroken(self.rows_asked_for() as usize));
        (rows >= REUSED_ROWS_MIN && !self.has_overflowed).then_some(rows)
    }

    /// Gives up its transcript, but for what a later turn needs: the gateway holds the output again then.
    pub(crate) fn hand_over(&mut self) -> Transcript {
        let input = std::mem::take(&mut self.transcript.input);
        let tokens = self.transcript.tokens.take();
        self.transcript.output.shrink_to_fit();
        Transcript { input, tokens, ..self.transcript.clone() }
    }

    /// What the last stage has given, in parts.
    pub(crate) fn outputs(&self) -> &[Tensor] {
        &self.transcript.output
    }

    /// The transcript's rows up to the last that the session has asked for.
    fn rows_asked_for(&self) -> u32 {
        self.rows - self.guesses.len() as u32
    }

    /// How many rows have come back after that one. None while it is out.
    fn rows_ahead(&self) -> Option<usize> {
        let back = self.transcript.trail.as_ref()?.ticket.rows;
        Some(back.checked_sub(self.rows_asked_for())? as usize)
    }

    /// The output of that row, for a token to be picked from.
    pub(crate) fn pick(&mut self) -> Option<Tensor> {
        self.transcript.answer_from.get_or_insert(self.rows - 1);
        let (mut later, mut steps) = (self.rows_ahead()?, self.transcript.output.iter().rev());
        loop {
            let step = steps.next()?;
            match later.checked_sub(step.rows()) {
                Some(rest) => later = rest,
                // The stand-in's answer is its whole step.
                None if later == 0 => return Some(step.clone()),
                None => return Some(row_of(step, step.rows() - 1 - later)),
            }
        }
    }

    /// Whether `input` is the next of the guesses that were sent.
    pub(crate) fn has_guessed(&self, input: &Tensor) -> bool {
        self.guesses.front() == Some(input)
    }

    /// If so, that guess is used up, and this says whether it is back. If not, they are all forgotten.
    pub(crate) fn take_guess(&mut self, input: &Tensor) -> Option<bool> {
        if self.guesses.pop_front_if(|guess| guess == input).is_some() {
            self.awaits_guess = self.rows_ahead().is_none();
            return Some(!self.awaits_guess);
        }
        let back = std::mem::take(&mut self.guesses).len() as u32;
        self.rewinds.0.extend((back > 0).then_some(Rewind { row: self.rows, back }));
        None
    }

    /// How many guesses further ones would follow. None unless the session is waiting for a token's row.
    pub(crate) fn guesses_out(&self) -> Option<usize> {
        let is_waiting = self.transcript.answer_from.is_some() && self.rows_ahead().is_none();
        (is_waiting && (1..STEPS_OUT_MAX).contains(&self.out.len())).then_some(self.guesses.len())
    }

    /// What its next step takes on the lines of these `senders`, which have these `delays`, if it may carry guesses. Wrong ones stay
    /// in the transcript, so the last quarter of its room is kept for real rows.
    pub(crate) fn trip_for_guesses(
        &self,
        pool: &Pool,
        senders: &Route,
        delays: Duration,
    ) -> Option<Trip> {
        let has_room = self.rewinds.0.len() < REWINDS_MAX
            && self.rows as usize + GUESSES_MAX < pool.max_rows * 3 / 4;
        let lines = self.departure.route.iter().zip(&self.contacts);
        let sending =
            lines.filter(|(id, _)| senders.contains(id)).map(|(_, it)| it.line.row_time).sum();
        let is_coarse = self.contacts.iter().any(|it| it.waypoint.class != Class::Exact);
        self.trips.next(delays, sending).filter(|_| has_room).map(|it| Trip { is_coarse, ..it })
    }

    /// Whether wrong guesses have left the transcript no room for another row.
    pub(crate) fn is_full(&self, pool: &Pool) -> bool {
        !self.rewinds.0.is_empty() && self.rows as usize >= pool.max_rows
    }

    /// The rows that the transcript has with the oldest step that is out.
    pub(crate) fn rows_awaited(&self) -> Option<u32> {
        Some(self.out.front()?.0.rows)
    }

    /// Sends `input` and `guesses` as the next step. False if the first stage cannot be reached.
    pub(crate) fn send(
        &mut self,
        pool: &Pool,
        (gateway, started_ms, now_ms): (u16, u64, u64),
        steps: Steps,
        (input, guesses): (Option<Tensor>, Option<Tensor>),
    ) -> bool {
        let each = guesses.iter().flat_map(|all| (0..all.rows()).map(|at| row_of(all, at)));
        self.guesses.extend(each);
        let sent = input.is_some().then(Instant::now);
        let input = input.into_iter().chain(guesses).reduce(|input, guesses| {
            let rows = input.rows() + guesses.rows();
            Tensor::join(&[input, guesses], 0..rows).expect("guesses are rows like any other")
        });
        let input = input.expect("a step has rows");
        let (position, rows) = (self.rows, input.rows());
        let input_digest = &mut self.digests.get_or_insert_default()[0];
        self.rows += rows as u32;
        let ticket = Ticket {
            request: self.departure.request,
            first: Some(self.departure.first).filter(|first| *first != self.departure.request),
            gateway,
            issued_ms: started_ms + now_ms,
            needed_ms: started_ms + self.departure.needed_ms,
            begun: self.begun,
            position,
            rows: self.rows,
            rewinds: self.rewinds.clone(),
            is_only_step: steps == Steps::One,
            is_replay: self.departure.is_replay,
            width: input.width() as u32,
            input: pool.verification.then(|| input_digest.add(&input)).flatten(),
            route: self.route.clone(),
        };
        self.out.push_back((ticket.clone(), input.clone(), sent));
        let (mut ticket, first) = (ticket.mac(&self.transcript.mac_keys), &self.contacts[0]);
        if position > self.departure.reused {
            ticket = ticket.abridged_for(Stage::FIRST);
        }
        let message = match Tokens::of(&input, position == 0).filter(|_| first.line.takes_tokens) {
            Some(tokens) => ToVolunteer::Tokens((ticket, tokens).into()),
            None => ToVolunteer::Job(Job { ticket, signed_hops: Vec::new(), input }.into()),
        };
        strands::send_step(&first.link, encode(&message)).is_ok()
    }

    /// Checks what came back `from` a stage. None if the session does not wait for that.
    pub(crate) fn take_return(
        &mut self,
        pool: &Pool,
        from: Stage,
        returned: Return,
    ) -> Option<Event> {
        let (Return { request, signed_hops, output }, stages) = (returned, self.contacts.len());
        let failed = |stage| Some(Event::Failed(request, Some(stage)));
        let is_too_large = || {
            signed_hops.len() < stages
                && pool.verification
                && self.contacts[from.position()].waypoint.class.may_overflow_on(&output)
        };
        let is_finite = output.is_finite() && !is_too_large();
        // A refusal overtakes the steps that are still further on. It has all rows up to its own step's end.
        let may_be_refusal = !is_finite && signed_hops.len() < stages;
        let overtaken = self.out.iter().position(|it| may_be_refusal && it.0.fits(&output));
        let overtaken: Vec<_> = self.out.drain(..overtaken.unwrap_or(0)).map(|it| it.1).collect();
        let ((ticket, input, sent), transcript) = (self.out.pop_front()?, &mut self.transcript);
        match (sent, transcript.answer_from) {
            (Some(sent), Some(_)) => self.trips.handle_step(input.rows() - 1, sent.elapsed()),
            (Some(sent), None) => self.trips.handle_chunk(sent.elapsed()),
            (None, _) => {}
        }
        if !is_finite && !pool.verification {
            // No audit will find who made it.
            return failed(from.previous().unwrap_or(from));
        }
        let ran = if pool.verification { signed_hops.len() } else { stages };
        let is_whole = ran == stages && from.position() + 1 == stages && ticket.fits_step(&output);
        // Only a tensor that is not finite, or too large, may come back early, from the stage that refused it.
        let is_refused = !is_finite && ran == from.position() && ticket.fits(&output);
        if !is_whole && !is_refused {
            return failed(from);
        }
        if pool.verification {
            let volunteers = self.contacts.iter().map(|it| (&it.mac_key, &*it.signer));
            if let Err(stage) = ticket.check_trail(pool.model, volunteers, &signed_hops) {
                return failed(stage);
            }
            let so_far = &mut self.digests.get_or_insert_default()[1];
            let digest = if is_whole { so_far.add(&output) } else { Some(Digest::of(&output)) };
            if signed_hops.last().is_none_or(|last| Some(last.output) != digest) {
                return failed(from);
            }
        }
        if is_refused {
            (transcript.output, transcript.loose_steps) = Default::default();
        }
        overtaken.into_iter().chain([input]).for_each(|it| transcript.add_input(it));
        transcript.add_output(output);
        transcript.trail = Some(Trail { ticket, signed_hops });
        self.has_overflowed = !is_finite;
        match (is_finite, sent) {
            (false, _) => Some(Event::NotFinite(request, ran)),
            (true, Some(_)) => Some(Event::Returned(request)),
            (true, None) => {
                std::mem::take(&mut self.awaits_guess).then_some(Event::Foreseen(request))
            }
        }
    }

    /// Has its volunteers park or free their KV caches.
    pub(crate) fn close(&mut self, steps: Steps) {
        (self.out, self.digests) = Default::default();
        if steps == Steps::Many {
            self.tell(if self.rows_to_park().is_some() {
                ToVolunteer::Park
            } else {
                ToVolunteer::Close
            });
        }
    }

    /// Each volunteer is told directly, since the chain may be broken.
    pub(crate) fn tell(&self, message: fn(RequestId) -> ToVolunteer) {
        let message = encode(&message(self.departure.request));
        self.contacts.iter().for_each(|contact| _ = contact.link.send(message.clone()));
    }
}

fn row_of(step: &Tensor, at: usize) -> Tensor {
    Tensor::join(std::slice::from_ref(step), at..at + 1).expect("it has that row")
}
