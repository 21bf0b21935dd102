//! One attempt's tensors and signed hops: what a gateway sends, and how it checks what comes back.
//!
//! Invariant: the transcript holds only steps that came back in order, with every MAC right and with
//! the output that the last hop signed for.

use std::collections::VecDeque;

use hearthmesh_dispatch::{Departure, Event, Steps};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, Pool, RequestId, RunningDigest, SealKey, Stage, Ticket, Trail, encode,
    message::{AuditJob, Job, Return, Scope, ToVolunteer},
};

use super::presence::Contact;

/// What an attempt's volunteers have signed, and the two tensors of which the gateway is a holder.
pub(super) struct Transcript {
    trail: Trail,
    /// Step by step.
    input: Vec<Tensor>,
    output: Vec<Tensor>,
    /// The first row from which a token was picked.
    answer_from: Option<u32>,
}

impl Transcript {
    /// None if nothing was signed.
    pub(super) fn job(&self, scope: Scope) -> Option<AuditJob> {
        let last = Stage::at(self.trail.receipts.len().checked_sub(1)?)?;
        let rows = self.trail.ticket.rows;
        let join = |steps| Tensor::join(steps, 0..rows as usize);
        let needs_output = scope.answer || scope.hops.contains(last);
        Some(AuditJob {
            trail: self.trail.clone(),
            scope,
            answer_from: self.answer_from.unwrap_or(rows),
            input: join(&self.input),
            output: needs_output.then(|| join(&self.output)).flatten(),
        })
    }

    pub(super) fn tensor_bytes(&self) -> usize {
        self.input.iter().chain(&self.output).map(|step| step.bytes().len()).sum()
    }

    pub(super) fn drop_tensors(&mut self) {
        (self.input, self.output) = Default::default();
    }
}

pub(super) struct Attempt {
    pub(super) departure: Departure,
    contacts: Vec<Contact>,
    steps: Steps,
    input_digest: RunningDigest,
    output_digest: RunningDigest,
    sent_rows: u32,
    /// The steps that are out, oldest first.
    out: VecDeque<(Ticket, Tensor)>,
    /// From its first return until its end.
    pub(super) transcript: Option<Transcript>,
    is_closed: bool,
}

impl Attempt {
    pub(super) fn new(departure: Departure, contacts: Vec<Contact>, steps: Steps) -> Self {
        let (input_digest, output_digest, out) = Default::default();
        Self {
            departure,
            contacts,
            steps,
            input_digest,
            output_digest,
            sent_rows: 0,
            out,
            transcript: None,
            is_closed: false,
        }
    }

    pub(super) fn request(&self) -> RequestId {
        self.departure.request
    }

    /// Sends `input` as the next step. False if the first stage cannot be reached.
    pub(super) fn send(
        &mut self,
        pool: &Pool,
        (gateway, issued_ms): (u16, u64),
        input: Tensor,
    ) -> bool {
        let position = self.sent_rows;
        self.sent_rows += input.rows() as u32;
        let ticket = Ticket {
            request: self.request(),
            gateway,
            issued_ms,
            position,
            rows: self.sent_rows,
            is_only_step: self.steps == Steps::One,
            width: input.width() as u32,
            input: pool.verification.then(|| self.input_digest.add(&input)).flatten(),
            route: self.contacts.iter().map(|contact| contact.waypoint.clone()).collect(),
        };
        self.out.push_back((ticket.clone(), input.clone()));
        let job = Job { ticket: ticket.seal(&self.seal_keys()), receipts: Vec::new(), input };
        self.contacts[0].link.send(encode(&ToVolunteer::Job(job.into()))).is_ok()
    }

    /// Checks what came back `from` a stage. None if nothing is awaited.
    pub(super) fn take_return(
        &mut self,
        pool: &Pool,
        from: Stage,
        returned: Return,
    ) -> Option<Event> {
        let (ticket, input) = self.out.pop_front().filter(|_| !self.is_closed)?;
        let (Return { request, receipts, output }, stages) = (returned, self.contacts.len());
        let (is_finite, failed) =
            (output.is_finite(), |stage| Some(Event::Failed(request, Some(stage))));
        if !is_finite && !pool.verification {
            // No audit will find who made it.
            return failed(from.previous().unwrap_or(from));
        }
        let ran = if pool.verification { receipts.len() } else { stages };
        let is_whole = ran == stages && from.position() + 1 == stages && ticket.fits_step(&output);
        // Only a tensor that is not finite may come back early, from the stage that refused it.
        let is_refused = !is_finite && ran == from.position() && ticket.fits(&output);
        if !is_whole && !is_refused {
            return failed(from);
        }
        if pool.verification {
            if let Err(stage) = ticket.check_seals(pool.model, &self.seal_keys(), &receipts) {
                return failed(stage);
            }
            let digest =
                if is_whole { self.output_digest.add(&output) } else { Some(Digest::of(&output)) };
            if receipts.last().is_none_or(|last| Some(last.output) != digest) {
                return failed(from);
            }
        }
        let earlier = self.transcript.take().map(|it| (it.input, it.output, it.answer_from));
        let (mut inputs, mut outputs, answer_from) = earlier.unwrap_or_default();
        if is_refused {
            outputs.clear();
        }
        inputs.push(input);
        outputs.push(output);
        let trail = Trail { ticket, receipts };
        self.transcript = Some(Transcript { trail, input: inputs, output: outputs, answer_from });
        Some(if is_finite { Event::Returned(request) } else { Event::NotFinite(request, ran) })
    }

    /// What its latest step came back with, for a token to be picked from the last row.
    pub(super) fn output(&mut self) -> Option<Tensor> {
        let transcript = self.transcript.as_mut()?;
        transcript.answer_from.get_or_insert(transcript.trail.ticket.rows - 1);
        transcript.output.last().cloned()
    }

    /// Has its volunteers free their KV caches. Each is told directly, since the chain may be broken.
    pub(super) fn close(&mut self) {
        self.is_closed = true;
        if self.steps == Steps::Many {
            let close = encode(&ToVolunteer::Close(self.request()));
            self.contacts.iter().for_each(|contact| _ = contact.link.send(close.clone()));
        }
    }

    fn seal_keys(&self) -> Vec<SealKey> {
        self.contacts.iter().map(|contact| contact.seal_key).collect()
    }
}
