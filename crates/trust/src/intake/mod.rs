//! The ledger's side of the outbox: it checks records and numbered batches, and gives the judge what is news in them.
//!
//! Invariants:
//! - Records leave the same hits and hops in whatever order and however often they come.
//! - A hit falls on the key that signed its hop. Its run has the hops that its gateway had begun there, or else far
//!   more than can have gone uncounted.
//! - A finding is taken whole or not at all, so one that is refused can come again once it is repaired.
//! - Of what a replaced key has signed, only findings without a hit are taken, and only if it was not stolen.
//! - A batch's ids are read only by the ledger that gave them out.

mod deadlines;
mod rechecks;
mod runs;

use std::{borrow::Cow, cell::LazyCell, collections::BTreeMap};

use hearthmesh_judge::{Judge, Verdict, must_wait, vet};
use hearthmesh_protocol::{
    Audit, Author, Ban, Batch, BatchId, Counts, Delivered, Epoch, Found, FromRun, Hops, KeyTag,
    LedgerTime, LoggedDraws, LostRecheck, Observation, PublicKey, Record, Report, RequestId, Rules,
    Stage, Standing, Total, VolunteerId, digest_of,
};
use serde::{Deserialize, Serialize};

use self::{
    deadlines::Deadlines,
    rechecks::Rechecks,
    runs::{Run, Runs},
};
use crate::{Table, Tick};

/// A run's counts are due once 48 attempts have passed one volunteer, and then go no later than its next draw.
const HOPS_AHEAD_OF_A_DRAW_MAX: u64 = 256;

/// The part of the ledger's state that stands between the log and the judge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Intake {
    runs: Runs,
    draws: LoggedDraws,
    rechecks: Rechecks,
    deadlines: Deadlines,
}

/// An [`Intake`] as format 2 stores it.
#[derive(Serialize, Deserialize)]
pub struct IntakeV2 {
    runs: Runs,
    draws: LoggedDraws,
    rechecks: Rechecks,
}

impl From<IntakeV2> for Intake {
    fn from(IntakeV2 { runs, draws, rechecks }: IntakeV2) -> Self {
        Self { runs, draws, rechecks, deadlines: Deadlines::default() }
    }
}

impl From<Intake> for IntakeV2 {
    fn from(Intake { runs, draws, rechecks, .. }: Intake) -> Self {
        Self { runs, draws, rechecks }
    }
}

impl Intake {
    /// The draws that are open.
    pub fn draws(&self) -> &LoggedDraws {
        &self.draws
    }

    /// The next few undecided rechecks `after` an attempt, of the runs for which `is_gone` holds. Only those are given
    /// for which one of the volunteers `in_reach`, a sorted list, has something to show.
    pub fn lost_rechecks(
        &self,
        judge: &Judge,
        (in_reach, after): (&[VolunteerId], Option<RequestId>),
        is_gone: impl Fn(u16, u64) -> bool,
    ) -> Vec<LostRecheck> {
        self.rechecks.lost(judge, (in_reach, after), is_gone)
    }

    /// The ledger was restored from a backup. The answers that its draws were to vouch for are unverified now.
    pub fn handle_loss(&mut self) {
        self.draws = LoggedDraws::default();
        self.rechecks.handle_loss();
        self.deadlines = Deadlines::default();
    }

    /// Doubts the past of those who have stayed away from a recheck too long.
    pub fn handle_tick(&mut self, judge: &mut Judge, tick: &Tick) -> Vec<Verdict> {
        let (horizon_ms, members) = (tick.horizon_ms, &judge.roster().members);
        self.deadlines.set(horizon_ms, self.rechecks.owed_hops(judge));
        if tick.lacks_auditors {
            let is_there = |id| members.get(&id).is_some_and(|it| it.standing != Standing::Away);
            self.deadlines.put_off(horizon_ms, is_there);
        }
        let overdue = self.deadlines.take_overdue(horizon_ms);
        if overdue.is_empty() {
            return Vec::new();
        }
        judge.apply_unnumbered(&Batch {
            id: BatchId { gateway: BatchId::VERIFIER, incarnation: 0, sequence: 0 },
            time_ms: judge.now_ms(),
            // No volunteer knows the runs' totals.
            entropy: digest_of("hearthmesh overdue rechecks", &(horizon_ms, &self.runs)),
            reports: overdue.into_iter().map(Report::Absent).collect(),
        })
    }

    /// Whether `record` may change the state, so that it has to be put in the log.
    pub fn is_news(&self, judge: &Judge, table: &Table, record: &Record) -> bool {
        match record {
            Record::Answers(signed) => table.is_news(signed),
            _ => !self.has(judge, record),
        }
    }

    /// Whether the judge is known to have had `record`.
    pub fn has(&self, judge: &Judge, record: &Record) -> bool {
        match record {
            Record::Finding(finding) => {
                let Author { gateway, run, .. } = finding.author;
                self.runs.has_finding(gateway, run, finding.body.number)
            }
            Record::Ban(Ban::Flag(flag)) => judge.roster().flags.contains(flag),
            Record::Ban(Ban::Revocation(serial, _)) => {
                judge.roster().register.revoked.contains_key(serial)
            }
            Record::Ban(Ban::Spent(binding)) => !judge.roster().register.lacks(binding),
            Record::Counts(_) | Record::Answers(_) => false,
        }
    }

    /// The leader's answer to an offer of `records`, once the log has been given those that it lacked.
    /// Whatever the state does not show is refused.
    pub fn answer(
        &self,
        (judge, table): (&Judge, &Table),
        records: &[Record],
        ledger: impl Into<Option<LedgerTime>>,
    ) -> Delivered {
        let roster = judge.roster();
        let is_applied = |record: &Record| match record {
            Record::Answers(signed) => {
                roster.register.pool.as_ref().is_some_and(|pool| table.has_taken(signed, pool))
            }
            Record::Counts(counts) => {
                let Author { gateway, run, .. } = counts.author;
                self.runs.has_counts(gateway, run, &counts.body)
            }
            _ => self.has(judge, record),
        };
        let refused = records.iter().filter(|it| !is_applied(it));
        // Another record has brought its hits, so it needs no repair.
        let is_moot = |record: &Record| {
            let mut hits = record.finding().into_iter().flat_map(|it| it.body.hits()).peekable();
            hits.peek().is_some() && hits.all(|(_, row_proof)| judge.has_hit(&row_proof.hop))
        };
        let refused = refused.filter(|it| !is_moot(it));
        Delivered {
            refused: refused.map(Record::id).collect(),
            edition: roster.register.pool.as_ref().map_or(0, |it| it.edition),
            roster_version: roster.version,
            ledger: ledger.into(),
        }
    }

    /// Applies a numbered batch in the ledger of this `epoch`, for the pool that has this `root`. None if it is of
    /// version 1 and [must wait](must_wait), and so must the later ones of its entry.
    pub fn take_batch(
        &mut self,
        judge: &mut Judge,
        mut batch: Batch,
        (root, epoch): (PublicKey, Option<Epoch>),
    ) -> Option<Vec<Verdict>> {
        if judge.has_applied(batch.id) {
            return Some(Vec::new());
        }
        if must_wait(judge.roster(), &batch) {
            return None;
        }
        if batch.reports.iter().any(|it| matches!(it, Report::Epoch(own) if *own != epoch)) {
            let has_ids =
                |it: &Report| matches!(it, Report::Audit(_) | Report::Begun(_) | Report::Draws(_));
            batch.reports.retain(|it| !has_ids(it));
        }
        let BatchId { gateway, incarnation: run, .. } = batch.id;
        if let [Report::Draws(news), rest @ ..] = &batch.reports[..] {
            self.draws.apply(gateway, run, news);
            // Most batches have nothing else, and should not cost a look at every open case.
            if matches!(rest, [Report::Epoch(_)]) {
                judge.pass_over(&batch);
                return Some(Vec::new());
            }
        }
        let mut verdicts = judge.resolve(&mut batch);
        for report in &mut batch.reports {
            if let Report::Counts(counts) = report {
                *report = self.merge_counts(judge, (gateway, run), counts);
            }
        }
        vet(root, judge.roster(), &mut batch);
        verdicts.extend(judge.apply(&batch));
        Some(verdicts)
    }

    /// Applies a record, unless it is old news or lacks a signature that counts. Those of answers are not the judge's.
    pub fn take_record(&mut self, judge: &mut Judge, record: &Record) -> Vec<Verdict> {
        let pool = judge.roster().register.pool.clone().filter(|_| !self.has(judge, record));
        let Some(pool) = pool else { return Vec::new() };
        let mut verdicts = Vec::new();
        let (author, reports) = match record {
            Record::Finding(it)
                if it.body.edition <= pool.edition
                    && (it.is_from(&pool)
                        || judge.rules() >= Rules::V3
                            && it.body.hits().next().is_none()
                            && it.is_from_retired(&pool))
                    && (it.body.is_attested(&pool)
                        || judge.rules() >= Rules::V3 && it.body.is_attested_by_retired(&pool)) =>
            {
                let mut finding = Cow::Borrowed(it);
                // A key that is out of use is not guarded, and false counts would shield a cheater for good.
                if !it.is_from(&pool) {
                    let subjects = finding.to_mut().body.subjects.iter_mut().flatten();
                    subjects.for_each(|it| it.begun = None);
                }
                (it.author, self.read_finding(judge, &finding, &mut verdicts))
            }
            Record::Counts(it) if it.is_from(&pool) => {
                let run = (it.author.gateway, it.author.run);
                (it.author, vec![self.merge_counts(judge, run, &it.body)])
            }
            Record::Ban(ban)
                if ban.is_from(&pool) || ban.is_from_unnamed_issuer(&judge.roster().register) =>
            {
                return judge.apply_ban(*ban);
            }
            _ => return verdicts,
        };
        // The id takes in a signature that no volunteer ever sees, so it is as good as a fresh secret.
        let id = BatchId { gateway: author.gateway, incarnation: author.run, sequence: 0 };
        let mut batch = Batch { id, time_ms: author.time_ms, entropy: record.id().0, reports };
        vet(pool.root, judge.roster(), &mut batch);
        verdicts.extend(judge.apply_unnumbered(&batch));
        for report in batch.reports {
            if judge.rules() >= Rules::V3 {
                self.deadlines.follow(&report);
            }
            match report {
                Report::Recheck(route, it) => {
                    self.rechecks.add((author.gateway, author.run), route, it)
                }
                Report::Shown(id, _) | Report::Withheld(id) | Report::Spoilt(id) => {
                    self.rechecks.tidy(judge, id)
                }
                _ => {}
            }
        }
        verdicts
    }

    fn hear(&mut self, judge: &Judge, (gateway, run): (u16, u64)) -> &mut Run {
        self.runs.hear(gateway, run, judge.first_heard_ms(gateway, run))
    }

    /// Gives the hops that `counts` has beyond what that `run` had told of.
    fn merge_counts(&mut self, judge: &Judge, run: (u16, u64), counts: &Counts) -> Report {
        let (members, tag_of) = (&judge.roster().members, |key| KeyTag::new(run.1, key));
        let by_tag = LazyCell::new(|| {
            BTreeMap::from_iter(members.iter().map(|(id, member)| (tag_of(member.key), *id)))
        });
        let (run, mut news) = (self.hear(judge, run), BTreeMap::<_, Hops>::new());
        for &Total { tag, likely_id, begun } in &counts.0 {
            run.raise(tag, begun);
            let is_as_likely = members.get(&likely_id).is_some_and(|it| tag_of(it.key) == tag);
            if let Some(id) = if is_as_likely { Some(&likely_id) } else { by_tag.get(&tag) } {
                news.entry(*id).or_default().begun += run.take_owed(tag);
            }
        }
        run.tidy(judge.now_ms(), |tag| by_tag.contains_key(tag));
        Report::Begun(news)
    }

    /// If `found` is a hit with no totals in an attempt whose recheck or draw the log keeps: when that attempt's own run
    /// was first heard, and how many of its earlier hops at one volunteer the log may lack.
    fn inheritance(&self, judge: &Judge, found: &Found) -> Option<(u64, u64)> {
        let has_totals = found.subjects.iter().flatten().any(|it| it.begun.is_some());
        let audit = found.audit().filter(|_| !has_totals && judge.rules() >= Rules::V3)?;
        // A recheck comes with its run's totals.
        let of_recheck = self.rechecks.owner_of(audit.request).zip(Some(0));
        let of_draw = || self.draws.owner_of(audit.request).zip(Some(HOPS_AHEAD_OF_A_DRAW_MAX));
        let ((gateway, run), uncounted) = of_recheck.or_else(of_draw)?;
        Some((
            self.runs.heard_ms(gateway, run).unwrap_or(judge.first_heard_ms(gateway, run)),
            uncounted,
        ))
    }

    /// Gives the reports that a new `finding` makes in this ledger's ids. Its lost volunteers are taken back.
    fn read_finding(
        &mut self,
        judge: &mut Judge,
        finding: &FromRun<Found>,
        verdicts: &mut Vec<Verdict>,
    ) -> Vec<Report> {
        let (found, run) = (&finding.body, (finding.author.gateway, finding.author.run));
        let (first_run_heard_ms, uncounted_max) = self.inheritance(judge, found).unzip();
        let (mut ids, mut news) = (Vec::new(), BTreeMap::<_, Hops>::new());
        for (position, subject) in found.subjects.iter().enumerate() {
            let Some(stage) = Stage::at(position) else { break };
            let id = subject.and_then(|it| judge.find_or_take_back(it.key, it.binding, verdicts));
            ids.push(id.unwrap_or(VolunteerId::NOBODY));
            let Some((id, subject)) = id.zip(*subject) else { continue };
            let (own, tag) = (self.hear(judge, run), KeyTag::new(run.1, subject.key));
            own.raise(tag, subject.begun.unwrap_or(0));
            let mut begun = own.take_owed(tag);
            if let Some(audit) = found.audit().filter(|it| it.findings.hits().contains(stage)) {
                let uncounted = match subject.begun {
                    Some(_) => 0,
                    None => judge.uncounted_hops(id, audit).min(uncounted_max.unwrap_or(u64::MAX)),
                };
                begun = begun.saturating_add(self.runs.take_owed(subject.key) + uncounted);
            }
            news.entry(id).or_default().begun += begun;
        }
        let id_at = |position: usize| ids.get(position).copied().unwrap_or(VolunteerId::NOBODY);
        let run = self.hear(judge, run);
        let report = match &found.observation {
            Observation::Audit(audit) => Report::Audit(Audit {
                route: (0..audit.route.len()).map(id_at).collect(),
                // A run that began in an outage did not know the judge's time.
                begun_after_ms: audit
                    .begun_after_ms
                    .max(first_run_heard_ms.unwrap_or(run.heard_ms)),
                ..Audit::clone(audit)
            }),
            Observation::Shown(request) => Report::Shown(id_at(0), *request),
            Observation::Withheld => Report::Withheld(id_at(0)),
            Observation::Spoilt => Report::Spoilt(id_at(0)),
            Observation::Absent => Report::Absent(id_at(0)),
            Observation::Erased => Report::Erased(id_at(0)),
            Observation::Recheck(it) => Report::Recheck(ids.iter().copied().collect(), it.clone()),
        };
        let sequels = run.add_finding(found.number, &report);
        [Report::Begun(news), report].into_iter().chain(sequels).collect()
    }
}
