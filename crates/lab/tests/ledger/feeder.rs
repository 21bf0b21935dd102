//! Speaks to the verifiers as a gateway does, with made-up findings of the real sizes.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use hearthmesh_host::operator::{Role, read_secret};
use hearthmesh_lab::cluster::Site;
use hearthmesh_model::{Class, Matrix, STAGES_DEFAULT, Tensor};
use hearthmesh_protocol::{
    Address, Attachment, Attestation, Audit, Author, Batch, BatchId, Cause, Delivered, Digest,
    Enrolment, Finding, Findings, Found, Hop, Identity, Invitation, Observation, Offered, Outcome,
    Parcel, Peer, PublicKey, Reading, Report, RequestId, RowProof, Stage, Terms, ToLeader,
    VolunteerId, decode, encode,
    message::{ToVerifier, Unavailable},
};
use hearthmesh_transport::{Config, Endpoint, Listen};
use rand::Rng;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

const CLASS: Class = Class::Bf16;

pub struct Feeder {
    endpoint: Endpoint,
    verifiers: Vec<Peer>,
    /// With the pool's root.
    issuer: (Identity, PublicKey),
    auditor: Identity,
    contact: AtomicUsize,
    /// Locked while a batch is on its way, since they must be saved in order.
    last_batch: Mutex<BatchId>,
}

impl Feeder {
    pub async fn new(site: &Site, gateway: usize) -> Self {
        let key = read_secret(&site.dir.key_file(Role::Gateway, gateway)).unwrap();
        let config = Config::new(Identity::from_seed(key), Listen::Nowhere);
        let id = BatchId { gateway: gateway as u16, incarnation: rand::random(), sequence: 0 };
        Self {
            endpoint: Endpoint::bind(config).await.unwrap(),
            verifiers: site.pool.verifiers.clone(),
            issuer: (site.issuer.key.clone(), site.pool.root),
            auditor: Identity::from_seed(
                read_secret(&site.dir.key_file(Role::Auditor, 0)).unwrap(),
            ),
            contact: AtomicUsize::new(0),
            last_batch: Mutex::new(id),
        }
    }

    /// Sends the next calls to `seat`, for as long as it takes them.
    pub fn turn_to(&self, seat: usize) {
        self.contact.store(seat, Relaxed);
    }

    /// Whom it calls by now.
    pub fn contact(&self) -> usize {
        self.contact.load(Relaxed) % self.verifiers.len()
    }

    /// Calls one verifier after another until one takes the call.
    pub async fn call<T: DeserializeOwned>(&self, call: &ToVerifier) -> T {
        let call = encode(call);
        for _ in 0..2000 {
            let seat = self.contact.load(Relaxed);
            let peer = &self.verifiers[seat % self.verifiers.len()];
            if let Ok(link) = self.endpoint.connect(peer.key, &peer.link_address()).await
                && let Ok(reply) = link.call(call.clone(), Duration::from_secs(2)).await
                && let Ok(answer) = decode::<Result<T, Unavailable>>(&reply).unwrap()
            {
                return answer;
            }
            self.contact.fetch_max(seat + 1, Relaxed);
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
        panic!("no verifier took the call");
    }

    pub async fn save(&self, reports: Vec<Report>) {
        self.save_dated(SystemTime::now(), reports).await;
    }

    async fn save_dated(&self, date: SystemTime, reports: Vec<Report>) -> Vec<[u8; 32]> {
        let mut id = self.last_batch.lock().await;
        id.sequence += 1;
        let time_ms = date.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
        let mut batch = Batch { id: *id, time_ms, entropy: rand::random(), reports };
        let pieces: Vec<_> = batch.row_proofs_mut().flat_map(RowProof::detach).collect();
        for piece in &pieces {
            self.call::<()>(&ToVerifier::Leader(ToLeader::Piece(piece.clone()))).await;
        }
        self.call::<u64>(&ToVerifier::Submit(vec![batch])).await;
        pieces.iter().map(|piece| blake3::hash(piece).into()).collect()
    }

    /// Enrols volunteers stage by stage, so that each eight of them are a pipeline. They joined
    /// long enough ago for the judge to be dealing them new seats.
    pub async fn enrol(&self, volunteers: u32) {
        let enrolment = |number: u32| {
            let (serial, stage) = (number.into(), stage_of(number));
            let terms = Terms { serial, stage, index: None, formerly: None };
            Report::Enrol(Enrolment {
                invitation: Invitation::issue(&self.issuer.0, self.issuer.1, terms, u64::MAX),
                key: key_of(number).public_key(),
                class: CLASS,
                address: Address::Tcp("volunteer.example:7000".into()),
            })
        };
        for reports in (0..volunteers).map(enrolment).collect::<Vec<_>>().chunks(1024) {
            self.save_dated(SystemTime::now() - Duration::from_secs(300), reports.to_vec()).await;
        }
    }

    /// Saves as many hits as it takes to flag a volunteer.
    pub async fn convict(&self, volunteer: u32) {
        self.accuse(volunteer, volunteer).await;
    }

    /// Likewise, with hops that `signer` signed.
    pub async fn accuse(&self, volunteer: u32, signer: u32) {
        for _ in 0..hearthmesh_judge::HITS_MIN {
            self.save(vec![hit(&self.auditor, volunteer, &key_of(signer), 1)]).await;
        }
    }

    /// Those of the attachments with these `hashes` that the leader asks for. It takes nothing that no gateway signed.
    pub async fn lacking(&self, hashes: &[[u8; 32]]) -> Vec<[u8; 32]> {
        let Report::Audit(mut audit) = hit(&self.auditor, 0, &key_of(0), 1) else { panic!() };
        let attachments = hashes.iter().map(|hash| Attachment { hash: *hash, bytes: 1 });
        audit.row_proofs_mut().next().unwrap().attachments = attachments.collect();
        let observation = Observation::Audit(audit.into());
        let found = Found { number: 0, edition: 0, subjects: Vec::new(), observation };
        let parcel =
            Parcel::of_finding(Author { gateway: 0, run: 0, time_ms: 0 }, found, &self.auditor);
        match self.call(&ToVerifier::Leader(ToLeader::Deliver(vec![parcel.record], 0))).await {
            Offered::<Delivered>::Lacks(hashes) => hashes,
            Offered::Taken(_) => Vec::new(),
        }
    }

    /// Saves one hit in the last row of a session, which depends on all its `rows`. Gives its attachments.
    pub async fn save_long_hit(&self, volunteer: u32, rows: usize) -> Vec<[u8; 32]> {
        self.save_dated(
            SystemTime::now(),
            vec![hit(&self.auditor, volunteer, &key_of(volunteer), rows)],
        )
        .await
    }
}

fn key_of(volunteer: u32) -> Identity {
    Identity::from_seed(hearthmesh_protocol::digest_of("a volunteer's key", &volunteer))
}

fn stage_of(volunteer: u32) -> Stage {
    Stage::at(volunteer as usize % STAGES_DEFAULT).unwrap()
}

/// All eight hops of a request through `pipeline`, inside the bound.
pub fn clean_audit(pipeline: u32) -> Audit {
    let rng = &mut rand::rng();
    let finding = |stage| {
        let sketch = std::array::from_fn(|_| rng.random_range(-40..=40));
        let (level, alignment) = (rng.random_range(0.27..0.29), Some(rng.random_range(-4..=4)));
        Finding {
            stage,
            outcome: Outcome::Within(Reading {
                has_loud_row: false,
                level,
                sketch,
                alignment,
                excess: Default::default(),
            }),
        }
    };
    let route =
        (0..STAGES_DEFAULT as u32).map(|at| VolunteerId(pipeline * STAGES_DEFAULT as u32 + at));
    let hops = Stage::all(STAGES_DEFAULT).map(finding).collect();
    let findings = Findings { hops, ..Findings::default() };
    Audit::new(RequestId(rand::random()), route.collect(), Cause::Drawn, findings)
}

fn hit(auditor: &Identity, volunteer: u32, key: &Identity, rows: usize) -> Report {
    let (mut audit, stage) = (clean_audit(volunteer / STAGES_DEFAULT as u32), stage_of(volunteer));
    let values = (0..rows * 256).map(|_| rand::random()).collect();
    let tensor = Tensor::pack(&Matrix::new(256, values).unwrap());
    let hop = Hop {
        rewinds: None,
        request: audit.request,
        first: audit.request,
        model: [0; 32],
        stage,
        volunteer: key.public_key(),
        class: CLASS,
        rows: rows as u32,
        width: 256,
        input: Digest::of(&tensor),
        output: Digest::of(&tensor),
    };
    let signed_hop = hop.check(hop.sign(key).signature).unwrap();
    let row_proof = Box::new(RowProof::cut(&signed_hop, (&tensor, 0..rows), (&tensor, rows - 1)));
    audit.findings.hops[stage.position()].outcome = Outcome::Beyond { drift: 1.5, row_proof };
    let hit = &audit.findings.hops[stage.position()];
    audit.findings.attestations = vec![Attestation::new(auditor, hit, hop.request, hop.volunteer)];
    Report::Audit(audit)
}
