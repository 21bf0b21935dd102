//! The ledger's state machine: the judge and the table of answers. A command is an [`Entry`]. Evidence is signed with
//! the verifiers' shared key. Ed25519 is deterministic, so every replica writes the same file.
//!
//! Invariant: each command and snapshot begins with a version, and a replica applies none that it
//! does not know. A change to the judge's rules must wait for [`StateMachine::version`] to reach it.

use std::{collections::BTreeSet, error::Error, sync::Arc};

use hearthmesh_host::Keyring;
use hearthmesh_judge::{Budget, Judge, Verdict};
use hearthmesh_ledger::{Draft, Hash, Machine};
use hearthmesh_protocol::{
    AnswerUpdates, Batch, BatchId, Identity, Notice, PublicKey, Report, Rules, VERSIONS, decode,
    encode, split_version,
};
use hearthmesh_trust::{Entry, Intake, IntakeV2, Table, TableV2, TableV3};

use super::{Decision, Signer};

const OTHER_POOL: &str =
    "it is another pool's; stop this verifier, and move its data directory away";
const REPLACED: &str = "this verifier's key has been replaced; start it with its new one";

/// What every verifier replicates.
pub struct StateMachine {
    /// The highest on any command so far: the version by whose rules it judges.
    pub version: u32,
    /// All that it decides by.
    pub judge: Judge,
    /// What is known of the answers in the retention window.
    pub answers: Table,
    /// What format 1 kept in place of that. Empty from the first entry of a later one.
    updates: AnswerUpdates,
    /// No answer is older: the date of the first enrolment, or 0 if a restore may have lost that.
    pub founded_ms: Option<u64>,
    /// What stands between the log and the judge.
    pub intake: Intake,
    /// Those that verdicts name.
    attachments: BTreeSet<Hash>,
    /// Is told of each change to the register.
    keyring: Arc<Keyring>,
    signer: Signer,
}

impl StateMachine {
    /// With an empty pool.
    pub fn new(keyring: Arc<Keyring>, signer: impl Into<Signer>, budget: Budget) -> Self {
        let (answers, updates, attachments) = Default::default();
        let (version, judge) = (*VERSIONS.start(), Judge::new(budget));
        keyring.follow(&judge.roster().register);
        Self {
            version,
            judge,
            answers,
            updates,
            founded_ms: None,
            intake: Intake::default(),
            attachments,
            keyring,
            signer: signer.into(),
        }
    }

    /// A `snapshot` of any pool's ledger, only to be looked at.
    pub fn of_snapshot(snapshot: &[u8]) -> Result<Self, Box<dyn Error + Send + Sync>> {
        let keyring = Keyring::new(Arc::default(), None);
        let mut machine = Self::new(keyring, Identity::generate(), Budget::default());
        machine.load(snapshot)?;
        Ok(machine)
    }

    /// The root key of its pool. None until it has saved a pool file.
    pub fn root(&self) -> Option<PublicKey> {
        self.judge.roster().register.pool.as_ref().map(|pool| pool.root)
    }

    fn check_root(&self, root: PublicKey) -> Result<(), &'static str> {
        if root == self.keyring.pool().root { Ok(()) } else { Err(OTHER_POOL) }
    }

    fn load(&mut self, snapshot: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        match split_version(snapshot)? {
            (1, state) => {
                (self.judge, self.updates, self.founded_ms, self.attachments) = decode(state)?;
                (self.version, self.answers, self.intake) =
                    (1, Table::default(), Default::default());
            }
            (2, state) => {
                let (answers, intake): (TableV2, IntakeV2);
                ((self.judge, answers, self.updates, self.founded_ms, self.attachments), intake) =
                    decode(state)?;
                (self.version, self.answers, self.intake) = (2, answers.into(), intake.into());
            }
            (3, state) => {
                let (answers, intake): (TableV3, _);
                ((self.judge, answers, self.updates, self.founded_ms, self.attachments), intake) =
                    decode(state)?;
                (self.version, self.answers, self.intake) = (3, answers.into(), intake);
            }
            (version, state) => {
                self.version = version;
                (
                    (self.judge, self.answers, self.updates, self.founded_ms, self.attachments),
                    self.intake,
                ) = decode(state)?;
            }
        }
        Ok(())
    }

    /// Signs what is new on the roster, and gives the key for the evidence of `verdicts`. That is the one which the
    /// ledger's own pool file names, so that all replicas change keys at one entry.
    fn sign(&mut self, verdicts: &[Verdict]) -> Result<Identity, &'static str> {
        let (version, saved) =
            (self.judge.roster().version, self.judge.roster().register.pool.clone());
        let key = self.signer.key_in(saved.as_ref().map(|it| &***it));
        let (lacks_key, key) = (key.is_none(), key.unwrap_or_else(Identity::generate));
        self.judge.sign(verdicts, &key);
        // A verifier that is being replaced goes on until there is something to sign, so that it can save that edition.
        let has_signed = !verdicts.is_empty() || self.judge.roster().version != version;
        if lacks_key && has_signed { Err(REPLACED) } else { Ok(key) }
    }

    fn keep_updates(&mut self, batch: &Batch) {
        for report in &batch.reports {
            match report {
                Report::Enrol(_) => _ = self.founded_ms.get_or_insert(batch.time_ms),
                Report::AnswerUpdates(updates, recent_from) if self.version == 1 => {
                    self.updates.add(updates, *recent_from)
                }
                Report::AnswerUpdates(updates, _) => self.answers.handle_v1_updates(updates),
                _ => {}
            }
        }
    }
}

impl Machine for StateMachine {
    fn apply(&mut self, command: &[u8]) -> Result<Vec<Draft>, Box<dyn Error + Send + Sync>> {
        let (version, Entry { batches, records, answers, ticks }) = Entry::decode(command)?;
        if self.version == 1 && version > 1 {
            self.answers = Table::from_v1(&std::mem::take(&mut self.updates), self.judge.roster());
        }
        self.version = self.version.max(version);
        self.judge.follow(Rules::of(self.version));
        let mut verdicts = Vec::new();
        let roster_version = self.judge.roster().version;
        let ledger = (self.keyring.pool().root, self.answers.epoch());
        for batch in batches {
            match self.intake.take_batch(&mut self.judge, batch.clone(), ledger) {
                Some(more) => verdicts.extend(more),
                // An entry of version 1 had the batches of one gateway, which had to stay in order.
                None if version == 1 => break,
                None => continue,
            }
            self.keep_updates(&batch);
        }
        for record in &records {
            verdicts.extend(self.intake.take_record(&mut self.judge, record));
        }
        for tick in ticks.iter().filter(|_| self.version >= 3) {
            verdicts.extend(self.intake.handle_tick(&mut self.judge, tick));
        }
        let signer = self.sign(&verdicts)?;
        let roster = self.judge.roster();
        if roster.version != roster_version {
            self.answers.follow(roster);
        }
        if let Some(pool) = &roster.register.pool {
            answers.iter().for_each(|record| self.answers.handle_answers(record, pool));
        }
        for tick in &ticks {
            match self.version {
                ..=2 => self.answers.handle_v2_tick(tick),
                3 => self.answers.handle_v3_tick(tick, &self.judge.roster().flags),
                4.. => self.answers.handle_tick(tick, &self.judge.roster().flags),
            }
        }
        let saved = self.judge.roster().register.pool.as_ref();
        let draft = |Verdict { kind, name, formerly, time_ms, evidence, .. }| {
            let grounds = evidence.grounds();
            self.attachments.extend(evidence.attachments().iter().map(|it| it.hash));
            let decision = Decision { kind, volunteer: name, time_ms, grounds, formerly };
            let evidence =
                saved.map_or_else(|| evidence.sign(&signer), |it| evidence.sign_in(it, &signer));
            Draft { body: decision.body(), evidence }
        };
        let drafts = verdicts.into_iter().map(draft).collect();
        self.keyring.follow(&self.judge.roster().register);
        Ok(drafts)
    }

    fn recognise(&self, command: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        // One that cannot be read stops the replica only if it turns out to be committed.
        let Ok((_, entry)) = Entry::decode(command) else { return Ok(()) };
        // A gateway can put anything in a batch of its own.
        let batches = entry.batches.iter().filter(|it| it.id.gateway == BatchId::VERIFIER);
        for report in batches.flat_map(|it| &it.reports) {
            if let Report::Notice(Notice::Pool(pool)) = report {
                self.check_root(pool.root)?;
            }
        }
        Ok(())
    }

    fn handle_loss(&mut self) {
        self.founded_ms.get_or_insert(0);
        self.judge.handle_loss();
        self.intake.handle_loss();
        self.answers.handle_loss();
    }

    fn snapshot(&self) -> Vec<u8> {
        if self.version == 1 {
            return encode(&(
                self.version,
                &self.judge,
                &self.updates,
                self.founded_ms,
                &self.attachments,
            ))
            .into();
        }
        if self.version == 2 {
            let answers = TableV2::from(self.answers.clone());
            let state = (&self.judge, answers, &self.updates, self.founded_ms, &self.attachments);
            return encode(&(self.version, state, IntakeV2::from(self.intake.clone()))).into();
        }
        if self.version == 3 {
            let answers = TableV3::from(self.answers.clone());
            let state = (&self.judge, answers, &self.updates, self.founded_ms, &self.attachments);
            return encode(&(self.version, state, &self.intake)).into();
        }
        let state = (&self.judge, &self.answers, &self.updates, self.founded_ms, &self.attachments);
        encode(&(self.version, state, &self.intake)).into()
    }

    fn attachments(&self) -> Vec<Hash> {
        let of_hits = self.judge.attachments().map(|it| it.hash);
        self.attachments.iter().copied().chain(of_hits).collect()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        self.load(snapshot)?;
        if let Some(root) = self.root() {
            self.check_root(root)?;
        }
        self.keyring.follow(&self.judge.roster().register);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::VERSION;

    use super::*;

    #[test]
    fn nothing_of_a_later_version_is_applied_even_if_it_would_parse() {
        let mut machine = StateMachine::new(
            Keyring::new(Arc::default(), None),
            Identity::generate(),
            Budget::default(),
        );
        let command = |version: u32| encode(&(version, Entry::default()));
        assert!(machine.apply(&command(VERSION)).is_ok());
        let refused = machine.apply(&command(VERSION + 1)).unwrap_err();
        assert!(refused.to_string().contains("update the program"), "{refused}");

        let mut snapshot = machine.snapshot();
        assert!(machine.restore(&snapshot).is_ok());
        snapshot[0] += 1;
        assert!(machine.restore(&snapshot).is_err());
    }
}
