//! A pool of two stages with real keys, a real judge and no network.

use hearthmesh_judge::{Budget, Judge, Verdict, VerdictKind};
use hearthmesh_model::{Class, Matrix, Tensor};
use hearthmesh_protocol::*;
use hearthmesh_trust::{
    Intake, Table,
    outbox::{NodeKind, Outbox},
    reporter::Reporter,
};

pub const ROOT: u8 = 1;
pub const ISSUER: u8 = 2;
pub const GATEWAYS: [u8; 2] = [3, 4];
pub const AUDITOR: u8 = 5;
pub const VERIFIER: u8 = 6;
/// The volunteers of the two stages, and the ids that they get by joining in this order.
pub const PAIR: [u8; 2] = [10, 11];
pub const FIRST: VolunteerId = VolunteerId(0);
pub const SECOND: VolunteerId = VolunteerId(1);

pub fn key(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

pub fn peer(number: u8) -> Peer {
    Peer {
        key: key(number).public_key(),
        address: String::new(),
        url: String::new(),
        cell: Default::default(),
    }
}

/// The ledger's state, as a verifier applies the log to it.
#[derive(Clone)]
pub struct Ledger {
    pub judge: Judge,
    pub intake: Intake,
    pub table: Table,
    pub epoch: Epoch,
    pub horizon_ms: u64,
    pub verdicts: Vec<Verdict>,
    sequence: u64,
}

impl Ledger {
    /// With its pool file, and no volunteer.
    pub fn empty() -> Self {
        Self::with_budget(Budget::default())
    }

    pub fn with_budget(budget: Budget) -> Self {
        let pool = Pool {
            root: key(ROOT).public_key(),
            issuer: key(ISSUER).public_key(),
            evidence: key(VERIFIER).public_key(),
            stages: 2,
            width: 1_024,
            max_rows: 64,
            gateways: GATEWAYS.map(peer).into(),
            auditors: vec![peer(AUDITOR)],
            verifiers: vec![peer(VERIFIER)],
            ..Pool::default()
        };
        let (judge, (intake, table, verdicts)) = (Judge::new(budget), Default::default());
        let mut ledger =
            Self { judge, intake, table, epoch: Epoch(1), horizon_ms: 0, verdicts, sequence: 0 };
        ledger.report(Report::Notice(Notice::Pool(pool.sign(&key(ROOT)).unwrap())));
        ledger
    }

    /// With the [`PAIR`].
    pub fn new() -> Self {
        let mut ledger = Self::empty();
        PAIR.into_iter().for_each(|it| ledger.enrol(it, it));
        ledger
    }

    /// Even invitations are for the first stage, and odd ones for the second.
    pub fn enrol(&mut self, volunteer: u8, invitation: u8) {
        let stage = Stage::at(usize::from(invitation % 2)).unwrap();
        let terms = Terms { serial: invitation.into(), stage, index: None, formerly: None };
        self.report(Report::Enrol(Enrolment {
            invitation: Invitation::issue(&key(ISSUER), key(ROOT).public_key(), terms, u64::MAX),
            key: key(volunteer).public_key(),
            class: Class::Exact,
            address: Address::Tcp(String::new()),
        }));
    }

    pub fn pool(&self) -> SignedPool {
        self.judge.roster().register.pool.clone().unwrap()
    }

    /// Takes the next edition of the pool file. A key that it no longer lists counts as replaced.
    pub fn publish(&mut self, edit: impl FnOnce(&mut Pool)) {
        let mut next = Pool::clone(&self.pool());
        edit(&mut next);
        let earlier = self.pool();
        for (before, after, former) in [
            (&earlier.gateways, &next.gateways, &mut next.former_keys),
            (&earlier.auditors, &next.auditors, &mut next.former_auditors),
        ] {
            let gone = before.iter().filter(|it| !after.contains(it) && !former.contains(&it.key));
            former.extend(Vec::from_iter(gone.map(|it| it.key)));
        }
        self.report(Report::Notice(Notice::Pool(next.sign(&key(ROOT)).unwrap())));
        assert_eq!(self.pool().edition, earlier.edition + 1, "the ledger refuses that edition");
    }

    pub fn restored(&self) -> Self {
        let mut ledger = Self { epoch: Epoch(self.epoch.0 + 1), ..self.clone() };
        ledger.judge.handle_loss();
        ledger.intake.handle_loss();
        ledger
    }

    fn report(&mut self, report: Report) {
        self.sequence += 1;
        let id = BatchId { gateway: 1, incarnation: u64::MAX, sequence: self.sequence };
        self.take_batch(Batch { id, time_ms: 0, entropy: [0; 32], reports: vec![report] });
    }

    /// Gives the roster's version afterwards.
    pub fn take_batch(&mut self, batch: Batch) -> u64 {
        let ledger = (key(ROOT).public_key(), Some(self.epoch));
        let verdicts = self.intake.take_batch(&mut self.judge, batch, ledger).unwrap();
        self.sign(verdicts);
        self.judge.roster().version
    }

    pub fn take(&mut self, record: &Record) {
        if let Record::Answers(signed) = record {
            self.table.handle_answers(signed, &self.pool());
        }
        let verdicts = self.intake.take_record(&mut self.judge, record);
        self.sign(verdicts);
    }

    fn sign(&mut self, verdicts: Vec<Verdict>) {
        self.judge.sign(&verdicts, &key(VERIFIER));
        self.verdicts.extend(verdicts);
    }

    /// Answers all that `outbox` has to deliver by `now_ms`.
    pub fn serve(&mut self, now_ms: u64, outbox: &mut Outbox) {
        while let Some(parcels) = outbox.poll_delivery(now_ms) {
            let records = Vec::from_iter(parcels.iter().map(|it| it.record.clone()));
            records.iter().for_each(|it| self.take(it));
            let time = LedgerTime { epoch: self.epoch, horizon_ms: self.horizon_ms };
            let answer = self.intake.answer((&self.judge, &self.table), &records, time);
            outbox.handle_delivered(now_ms, &answer, self.pool().edition);
        }
    }

    pub fn member(&self, volunteer: u8) -> Option<&Member> {
        self.judge.roster().members.values().find(|it| it.key == key(volunteer).public_key())
    }

    /// The key of whoever is flagged, and the strength of the evidence, which falls with the length of its run.
    pub fn blamed(&self) -> Option<(PublicKey, f64)> {
        let verdict = self.verdicts.iter().find(|it| it.kind == VerdictKind::Flagged)?;
        let summary = verdict.evidence.summary();
        Some((summary.key, summary.steps.last().unwrap().log10_e_value))
    }
}

/// One run of a gateway, which has the roster of the ledger that it started with.
pub struct Run {
    pub reporter: Reporter,
    pub outbox: Outbox,
    pub next: BatchId,
    pub roster: Roster,
    pub time_ms: u64,
}

impl Run {
    /// Its peers are an auditor, a gateway and three verifiers.
    pub fn new(ledger: &Ledger, gateway: u16, run: u64) -> Self {
        let mut reporter = Reporter::new(gateway, run, key(GATEWAYS[usize::from(gateway)]));
        reporter.handle_epoch(ledger.epoch);
        let peers = [NodeKind::Other, NodeKind::Gateway].into_iter().chain([NodeKind::Other; 3]);
        Self {
            reporter,
            outbox: Outbox::new(NodeKind::Gateway, key(GATEWAYS[usize::from(gateway)]), peers),
            next: BatchId { gateway, incarnation: run, sequence: 1 },
            roster: ledger.judge.roster().clone(),
            time_ms: 0,
        }
    }

    /// The dispatcher gives a batch of these `reports`.
    pub fn gather(&mut self, reports: Vec<Report>) {
        let batch = Batch { id: self.next, time_ms: self.time_ms, entropy: [0; 32], reports };
        self.next.sequence += 1;
        let edition = self.roster.register.pool.as_ref().unwrap().edition;
        assert!(self.reporter.handle_batch(batch, (&self.roster, edition), &mut self.outbox));
    }

    /// Commits all of its numbered batches, and gives them.
    pub fn submit(&mut self, ledger: &mut Ledger) -> Vec<Batch> {
        let next = || {
            let batch = self.reporter.poll_batch(self.time_ms, [0; 32])?.batch;
            self.reporter.handle_committed(ledger.take_batch(batch.clone()));
            Some(batch)
        };
        std::iter::from_fn(next).collect()
    }

    pub fn records(&self) -> Vec<Record> {
        self.outbox.records().cloned().collect()
    }
}

/// So many more attempts through the pair.
pub fn begun(begun: u64) -> Report {
    Report::Begun([FIRST, SECOND].map(|id| (id, Hops { begun, ended: 0 })).into())
}

pub fn request(number: u32) -> RequestId {
    RequestId(u128::from(number).to_be_bytes())
}

pub fn route() -> Route {
    [FIRST, SECOND].into_iter().collect()
}

pub fn clean(number: u32) -> Report {
    let hop = Finding { stage: Stage::FIRST, outcome: Outcome::Within(Reading::default()) };
    let findings = Findings { hops: vec![hop], ..Findings::default() };
    Report::Audit(Audit::new(request(number), route(), Cause::Drawn, findings))
}

/// A hit of the first stage, which the auditor has signed.
pub fn hit(number: u32) -> Report {
    Report::Audit(large_hit(number, 9))
}

pub fn large_hit(number: u32, proof_bytes: usize) -> Audit {
    let (cheater, tensor) = (key(PAIR[0]), Tensor::pack(&Matrix::zeros(1, 1)));
    let (request, stage, digest) = (request(number), Stage::FIRST, Digest::of(&tensor));
    let hop = Hop {
        rewinds: None,
        request,
        first: request,
        model: [0; 32],
        stage,
        volunteer: cheater.public_key(),
        class: Class::Exact,
        rows: 1,
        width: 1,
        input: digest,
        output: digest,
    };
    let mut row_proof =
        RowProof::of_input(&hop.check(hop.sign(&cheater).signature).unwrap(), &tensor);
    row_proof.input_proof = (0..proof_bytes).map(|at| (at % 251) as u8).collect();
    let hit =
        Finding { stage, outcome: Outcome::Beyond { drift: 2.0, row_proof: row_proof.into() } };
    let attestations = vec![Attestation::new(&key(AUDITOR), &hit, request, hop.volunteer)];
    let findings = Findings { hops: vec![hit], attestations, ..Findings::default() };
    Audit::new(request, route(), Cause::Drawn, findings)
}

/// Neither of the pair has shown the tensor between them, and the auditor has signed that.
pub fn silence(number: u32) -> Report {
    let mut findings = Findings::default();
    findings.doubt_pair(Stage::FIRST, 2);
    for (stage, volunteer) in Stage::all(2).zip(PAIR) {
        let (hop, accused) =
            (Finding { stage, outcome: Outcome::Unseen }, key(volunteer).public_key());
        findings.witnessed.push(Attestation::new(&key(AUDITOR), &hop, request(number), accused));
        findings.hops.push(hop);
    }
    Report::Audit(Audit::new(request(number), route(), Cause::Drawn, findings))
}
