//! A real auditor on loopback, with the test in the place of the gateway and the volunteers.

mod ends;
mod from_tokens;
mod redo;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hearthmesh_audit::{Calibrated, is_hit};
use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_host::Trusted;
use hearthmesh_model::{Class, Matrix, Model, STAGES_DEFAULT, Tensor};
use hearthmesh_protocol::{message::*, *};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Listen, Reply};
use tokio::net::TcpSocket;

const LONG: Duration = Duration::from_secs(30);
const WIDTH: usize = 32;
const CLASS: Class = Class::Fp16;

/// A volunteer that answers pings, and shows this so long after it is asked to open.
struct Shows(Opening, Duration);

impl Handler for Shows {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 20 }
    }

    fn on_message(&self, _: &Link, body: Bytes, reply: Option<Reply>) {
        let (answer, delay) = match decode(&body) {
            Ok(ToVolunteer::Ping) => (Bytes::new(), Duration::ZERO),
            _ => (encode(&self.0), self.1),
        };
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            reply.unwrap().send(answer);
        });
    }
}

struct Rig {
    node: Trusted,
    gateway: Identity,
    route: [Identity; STAGES_DEFAULT],
    class: Class,
    patient: bool,
    /// How long those who join from now on take to open.
    delay: Duration,
    endpoints: Vec<Endpoint>,
    /// Bound to the auditor's port and not listening, so that the system gives that to nobody else.
    _port: TcpSocket,
}

impl Rig {
    fn new() -> Self {
        Self::of(Model::generate(1, WIDTH))
    }

    fn of(model: Model) -> Self {
        Self::with_memory(model, 8 << 30)
    }

    fn with_memory(model: Model, spare_bytes: usize) -> Self {
        let secret = RoleSecret(rand::random());
        let (gateway, identity) = (Identity::generate(), Identity::generate());
        let held = TcpSocket::new_v4().unwrap();
        held.set_reuseaddr(true).unwrap();
        held.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listen = held.local_addr().unwrap();
        let peer = |identity: &Identity| Peer {
            key: identity.public_key(),
            address: listen.to_string(),
            url: String::new(),
            cell: Default::default(),
        };
        let pool = Arc::new(Pool {
            issuer: secret.signer().public_key(),
            model: model.id(),
            stages: model.stages(),
            width: model.width(),
            max_rows: if model.is_converted() { 512 } else { 8 },
            verification: true,
            gateways: vec![peer(&gateway)],
            auditors: vec![peer(&identity)],
            ..Pool::default()
        });
        let (key_file, data_dir, certificate, wire) = Default::default();
        let http = ([127, 0, 0, 1], 0).into();
        let node = Trusted {
            stop: Default::default(),
            keyring: hearthmesh_host::Keyring::new(pool.clone(), None),
            pool,
            secret,
            copy_secrets: Default::default(),
            identity,
            key_file,
            model,
            listen,
            http,
            certificate,
            data_dir,
            wire,
        };
        let port =
            std::thread::spawn(move || hearthmesh_host::http::ReservedPort::take(http, None));
        let running = hearthmesh_auditor::run_in(
            node.clone(),
            port.join().unwrap().unwrap(),
            StageSet::first(STAGES_DEFAULT),
            spare_bytes,
        );
        tokio::spawn(async { running.await.expect("the auditor runs") });
        let route = std::array::from_fn(|_| Identity::generate());
        Self {
            node,
            gateway,
            route,
            class: CLASS,
            patient: false,
            delay: Duration::ZERO,
            endpoints: Vec::new(),
            _port: held,
        }
    }

    async fn dial(&mut self, identity: Identity, shows: Opening) -> Link {
        self.dial_as(identity, Shows(shows, self.delay)).await
    }

    async fn dial_as(&mut self, identity: Identity, handler: impl Handler) -> Link {
        let endpoint = Endpoint::bind(Config::new(identity, Listen::Nowhere)).await.unwrap();
        endpoint.serve(Arc::new(handler));
        self.endpoints.push(endpoint.clone());
        let auditor = &self.node.pool.auditors[0];
        for _ in 0..300 {
            match endpoint.dial(auditor.key, &auditor.link_address()).await {
                Ok(link) => return link,
                Err(_) => tokio::time::sleep(LONG / 300).await,
            }
        }
        panic!("the auditor does not listen");
    }

    async fn join(&mut self, identity: Identity, shows: Opening) {
        self.join_as(identity, Shows(shows, self.delay)).await;
    }

    async fn join_as(&mut self, identity: Identity, handler: impl Handler) {
        let terms =
            Terms { serial: rand::random(), stage: Stage::FIRST, index: None, formerly: None };
        let (issuer, root) = (self.node.secret.signer(), self.node.pool.root);
        let hello = ToAuditor::Hello(Invitation::issue(&issuer, root, terms, u64::MAX));
        self.dial_as(identity, handler).await.call(encode(&hello), LONG).await.unwrap();
    }

    async fn join_route(&mut self, tensors: &[Tensor]) {
        for (identity, ends) in self.route.clone().into_iter().zip(tensors.windows(2)) {
            let (input, output) = (ends.first().cloned(), ends.last().cloned());
            self.join(identity, Opening { input, output }).await;
        }
    }

    /// The nine tensors of an attempt, on which `alter` may change what each stage passes on.
    fn tensors(&self, scale: f32, alter: impl Fn(usize, Matrix) -> Matrix) -> Vec<Tensor> {
        let values = (0..WIDTH).map(|_| scale * rand::random_range(1.0..2.0)).collect();
        self.tensors_from(Matrix::new(WIDTH, values).unwrap(), alter)
    }

    fn tensors_from(&self, input: Matrix, alter: impl Fn(usize, Matrix) -> Matrix) -> Vec<Tensor> {
        let mut all = vec![input];
        for at in 0..STAGES_DEFAULT {
            let y = self.node.model.block(at).run(&all[at], &Arithmetic::noisiest(self.class));
            all.push(alter(at, y));
        }
        all.iter().map(Tensor::pack).collect()
    }

    async fn audit(&mut self, tensors: &[Tensor]) -> Option<Findings> {
        Some(self.call(self.job(tensors)).await?.0)
    }

    async fn call(&mut self, job: AuditJob) -> AuditReply {
        let link = self.dial(self.gateway.clone(), Opening::default()).await;
        decode(&link.call(encode(&ToAuditor::Audit(job.into())), LONG).await.unwrap()).unwrap()
    }

    /// Has `job` done a stage at a time.
    async fn in_parts(&mut self, job: &AuditJob) -> Findings {
        let (mut findings, mut baton) = (Findings::default(), Bytes::new());
        for at in 0..STAGES_DEFAULT {
            let hops = job.scope.hops.intersection(StageSet::at(at..at + 1));
            let answer = job.scope.answer && findings.hits().is_empty();
            let part = AuditJob {
                scope: Scope { hops, answer, ..job.scope },
                part: Part { stages: at..at + 1, baton, ..Part::default() },
                input: job.input.clone().filter(|_| at == 0),
                output: job.output.clone().filter(|_| at + 1 == STAGES_DEFAULT),
                ..job.clone()
            };
            let found;
            (found, PartEnd { baton, .. }) = self.call(part).await.unwrap();
            findings.append(found);
            if job.scope.from_tokens && findings.taints() {
                break;
            }
        }
        findings
    }

    fn job(&self, tensors: &[Tensor]) -> AuditJob {
        let waypoint = |identity: &Identity| {
            let address = Address::Tcp(String::new());
            Arc::new(Waypoint { key: identity.public_key(), class: self.class, address, link: 0 })
        };
        let ticket = Ticket {
            rewinds: tensors[0].rewinds.clone(),
            request: RequestId(rand::random()),
            first: None,
            gateway: 0,
            issued_ms: 0,
            position: 0,
            is_only_step: true,
            is_replay: false,
            needed_ms: 0,
            begun: Default::default(),
            rows: tensors[0].rows() as u32,
            width: tensors[0].width() as u32,
            input: Some(Digest::of(&tensors[0])),
            route: self.route.iter().map(waypoint).collect(),
        };
        let mut signed_hops = Vec::new();
        for ((stage, signer), output) in
            Stage::all(STAGES_DEFAULT).zip(&self.route).zip(&tensors[1..])
        {
            let hop = ticket.hop(self.node.pool.model, stage, &signed_hops, Digest::of(output));
            signed_hops.push(hop.unwrap().sign(signer));
        }
        let hops = StageSet::first(STAGES_DEFAULT);
        AuditJob {
            trail: Trail { ticket, signed_hops },
            dithers: vec![0; STAGES_DEFAULT],
            scope: Scope {
                user: None,
                patient: self.patient,
                answer: true,
                from_tokens: self.class == Class::Exact,
                ..Scope::new(hops, hops, !self.patient)
            },
            part: Part { stages: 0..STAGES_DEFAULT, ..Part::default() },
            answer_from: 0,
            stakes: Default::default(),
            input: tensors.first().cloned(),
            output: tensors.last().cloned(),
        }
    }
}

/// With no findings the gateway would write off all that is unsettled, at no cost to the silent.
#[tokio::test]
async fn a_silent_route_cannot_pass_for_an_auditor_that_is_cut_off() {
    let mut rig = Rig::new();
    let tensors = rig.tensors(1.0, |_, y| y);
    assert_eq!(rig.audit(&tensors).await, None, "it reaches nobody");

    rig.join(Identity::generate(), Opening::default()).await;
    let findings = rig.audit(&tensors).await.expect("it reaches a bystander");
    assert!(!findings.withheld.is_empty() && findings.unopened == StageSet::first(STAGES_DEFAULT));
}

#[tokio::test]
async fn what_another_auditor_has_fetched_counts_only_if_it_is_what_was_signed() {
    let mut rig = Rig::new();
    let tensors = rig.tensors(1.0, |at, y| if at == 3 { Matrix::zeros(1, WIDTH) } else { y });
    let right = rig.tensors_from(tensors[0].unpack(), |_, y| y);
    rig.join(Identity::generate(), Opening::default()).await;
    let mut job = rig.job(&tensors);
    job.part.shown = Shown(right.into_iter().map(Some).collect());
    let (findings, _) = rig.call(job.clone()).await.unwrap();
    assert!(!findings.withheld.is_empty() && findings.recomputed() == StageSet::first(3));

    job.part.shown = Shown(tensors.into_iter().map(Some).collect());
    assert_eq!(rig.call(job).await.unwrap().0.hits(), StageSet::at(3..4));
}

#[tokio::test]
async fn what_bears_on_a_stop_is_signed_only_of_hops_that_their_volunteers_signed() {
    let mut rig = Rig::new();
    let mut tensors = rig.tensors(1.0, |_, y| y);
    let model = &rig.node.model;
    rig.class = Class::Exact;
    for at in 0..STAGES_DEFAULT {
        tensors[at + 1] = Tensor::pack(&model.reference(at, &tensors[at].unpack()));
    }
    rig.join(Identity::generate(), Opening::default()).await;
    let mut job = rig.job(&tensors);
    job.trail.signed_hops[STAGES_DEFAULT - 1].signature = Default::default();
    let mut witnessed = async |job: &AuditJob| {
        let (findings, _) = rig.call(job.clone()).await.unwrap();
        StageSet::from_iter(findings.witnessed.iter().map(|it| it.stage))
    };
    assert_eq!(witnessed(&job).await, StageSet::NONE, "all is clean, and nobody is in quarantine");
    job.scope.witness = true;
    assert_eq!(witnessed(&job).await, StageSet::first(STAGES_DEFAULT - 1));

    rig.class = Class::Bf16;
    let mut job = rig.job(&tensors);
    job.trail.signed_hops[STAGES_DEFAULT - 1].signature = Default::default();
    let (silent, _) = rig.call(job).await.unwrap();
    assert!(silent.witnessed.iter().map(|it| it.stage).eq(Stage::all(STAGES_DEFAULT - 1)));
}

#[tokio::test]
async fn an_output_made_up_for_an_input_that_is_not_finite_taints_the_answer() {
    let mut rig = Rig::new();
    let made_up = |at, y| if at == 1 { Matrix::new(WIDTH, vec![1.0; WIDTH]).unwrap() } else { y };
    let tensors = rig.tensors(1e6, made_up);
    assert!(!tensors[1].is_finite() && tensors[2].is_finite());
    rig.join_route(&tensors).await;
    let findings = rig.audit(&tensors).await.unwrap();
    assert!(findings.hits().is_empty(), "the first stage overflowed honestly");
    assert!(findings.taints());
    assert_eq!(findings.withheld, StageSet::only(Stage::FIRST));
}

#[tokio::test]
async fn a_recheck_waits_for_volunteers_that_were_too_slow_for_the_audit() {
    let mut rig = Rig { delay: Duration::from_secs(3), ..Rig::new() };
    let tensors = rig.tensors(1.0, |_, y| y);
    rig.join_route(&tensors).await;
    assert!(!rig.audit(&tensors).await.unwrap().withheld.is_empty());
    rig.patient = true;
    assert_eq!(rig.audit(&tensors).await.unwrap().cleared(), StageSet::first(STAGES_DEFAULT));
}

#[tokio::test]
async fn an_auditor_that_was_paused_holds_that_time_against_nobody() {
    let mut rig = Rig { delay: Duration::from_millis(600), ..Rig::new() };
    let tensors = rig.tensors(1.0, |_, y| y);
    rig.join_route(&tensors).await;
    // The test has one thread, so this stops the auditor too.
    let pause = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        std::thread::sleep(Duration::from_secs(2));
    };
    let findings = tokio::join!(rig.audit(&tensors), pause).0.unwrap();
    assert_eq!(
        (findings.cleared(), findings.unopened),
        (StageSet::first(STAGES_DEFAULT), StageSet::NONE)
    );
}

fn scaled(mut y: Matrix, by: f32) -> Matrix {
    y.values_mut().iter_mut().for_each(|value| *value *= by);
    y
}

#[tokio::test]
async fn a_hit_is_evidence_whatever_an_earlier_stage_has_made_of_its_input() {
    for second in [1.02, 1e-4] {
        let mut rig = Rig::of(Model::tiny(STAGES_DEFAULT));
        let input = rig.node.model.language().unwrap().embed(&[5, 9, 2, 7]);
        let tensors = rig.tensors_from(input, |at, y| match at {
            1 => scaled(y, second),
            4 => scaled(y, 1.05),
            _ => y,
        });
        rig.join_route(&tensors).await;
        let findings = rig.audit(&tensors).await.unwrap();
        let (second, fifth) = (Stage::at(1).unwrap(), Stage::at(4).unwrap());
        assert!(findings.taints() && findings.hits().contains(second));
        assert!(findings.hits().contains(fifth));
    }
}

#[tokio::test]
async fn an_honest_route_s_answer_is_tested_and_has_not_moved() {
    let mut rig = Rig::of(Model::tiny(STAGES_DEFAULT));
    let input = rig.node.model.language().unwrap().embed(&[5, 9, 2, 7]);
    let tensors = rig.tensors_from(input, |_, y| y);
    rig.join_route(&tensors).await;
    let findings = rig.audit(&tensors).await.unwrap();
    assert!(!findings.taints() && findings.divergence.is_some_and(|nats| nats > 0.0));
}

/// Honest, with two hits, with one on a wrecked input, with two small pushes in a row, and in `exact`.
#[tokio::test]
async fn an_audit_in_parts_finds_what_a_whole_one_does() {
    let cases = [
        (CLASS, [1.0, 1.0, 1.0]),
        (CLASS, [1.02, 1.0, 1.05]),
        (CLASS, [1e-4, 1.0, 1.05]),
        (CLASS, [1.0, 1.000_9, 1.000_9]),
        (Class::Exact, [1.0, 1.0, 1.0]),
        (Class::Exact, [1.0, 1.02, 1.0]),
    ];
    for (class, [second, fourth, fifth]) in cases {
        let mut rig = Rig { class, ..Rig::of(Model::tiny(STAGES_DEFAULT)) };
        let mut all = vec![rig.node.model.language().unwrap().embed(&[5, 9, 2, 7])];
        for (at, by) in [1.0, second, 1.0, fourth, fifth, 1.0, 1.0, 1.0].into_iter().enumerate() {
            let mut y = scaled(rig.node.model.reference(at, &all[at]), by);
            class.round(y.values_mut());
            all.push(y);
        }
        let tensors: Vec<_> = all.iter().map(Tensor::pack).collect();
        rig.join_route(&tensors).await;
        let job = rig.job(&tensors);
        let (whole, parts) = (rig.call(job.clone()).await.unwrap().0, rig.in_parts(&job).await);
        assert_eq!(whole.taints(), second != 1.0 || fourth > 1.01);
        if class == Class::Exact {
            let gist = |it: &Findings| (it.hits(), it.cleared(), it.divergence);
            assert_eq!(gist(&parts), gist(&whole));
            continue;
        }
        assert_eq!((&parts.hops, parts.divergence), (&whole.hops, whole.divergence));
    }
}

#[tokio::test]
async fn a_gateway_cannot_alter_a_baton_or_use_it_for_another_part() {
    let mut rig = Rig::new();
    let tensors = rig.tensors(1.0, |_, y| y);
    rig.join_route(&tensors).await;
    let (job, other) = (rig.job(&tensors), rig.job(&tensors));
    let part = |job: &AuditJob, stages: std::ops::Range<usize>, baton| AuditJob {
        scope: Scope { hops: StageSet::at(stages.clone()), ..job.scope },
        part: Part { stages, baton, ..Part::default() },
        ..job.clone()
    };
    let (_, PartEnd { baton, .. }) = rig.call(part(&job, 0..2, Bytes::new())).await.unwrap();
    assert!(rig.call(part(&job, 2..4, baton.clone())).await.is_some());
    let mut altered = baton.to_vec();
    altered[60] ^= 1;
    for wrong in [
        part(&job, 2..4, altered.into()),
        part(&job, 3..4, baton.clone()),
        part(&other, 2..4, baton),
    ] {
        assert_eq!(rig.call(wrong).await, None);
    }
}

/// Stages 3 to 5 show nothing. One of them may alter what it passes on.
#[tokio::test]
async fn signed_hashes_alone_show_who_altered_an_exact_route() {
    for model in [Model::generate(1, WIDTH), Model::tiny(STAGES_DEFAULT)] {
        for (class, cheater) in [None, Some(2), Some(3), Some(4)]
            .map(|it| (Class::Exact, it))
            .into_iter()
            .chain([(CLASS, Some(3))])
        {
            let mut rig = Rig { class, ..Rig::of(model.clone()) };
            let mut tensors = vec![Tensor::pack(&model.known_input().slice(0..3))];
            for at in 0..STAGES_DEFAULT {
                let y = scaled(
                    model.reference(at, &tensors[at].unpack()),
                    if cheater == Some(at) { 1.02 } else { 1.0 },
                );
                tensors.push(Tensor::round(&y, class.element()));
            }
            for (at, identity) in rig.route.clone().into_iter().enumerate() {
                let [input, output] = [at, at + 1]
                    .map(|it| Some(tensors[it].clone()).filter(|_| !(2..5).contains(&at)));
                rig.join(identity, Opening { input, output }).await;
            }
            let mut job = rig.job(&tensors);
            // Else an honest route would be cleared with no tensor asked for.
            (job.scope.answer, job.scope.from_tokens) = (false, false);
            let findings = rig.call(job).await.unwrap().0;
            // In a coarse class the two ends of a wrong stretch do not say who in it is to blame.
            let blamed = cheater.filter(|_| class == Class::Exact).and_then(Stage::at);
            assert_eq!(findings.hits(), blamed.into_iter().collect(), "{class}, {cheater:?}");
            assert_eq!(findings.attestations.len(), blamed.iter().count());
            assert_eq!(findings.taints() || !findings.withheld.is_empty(), cheater.is_some());
            assert_eq!(findings.cleared() == StageSet::first(STAGES_DEFAULT), cheater.is_none());
            for hop in &findings.hops {
                let Outcome::Beyond { drift, row_proof } = &hop.outcome else { continue };
                assert!(is_hit(&model, row_proof, *drift));
            }

            // The same kind of proof holds against nobody else, and not with only some of the rows.
            let Trail { ticket, signed_hops } = rig.job(&tensors).trail;
            for stage in Stage::all(STAGES_DEFAULT) {
                let (hop, signed) = ticket.claim(model.id(), stage, &signed_hops).unwrap();
                let (hop, input) =
                    (hop.check(signed.signature).unwrap(), &tensors[stage.position()]);
                let part = RowProof {
                    output_proof: Bytes::new(),
                    ..RowProof::cut(&hop, (input, 0..2), (input, 1))
                };
                assert_eq!(
                    is_hit(&model, &RowProof::of_input(&hop, input), 2.0),
                    blamed == Some(stage)
                );
                assert!(!is_hit(&model, &part, 2.0));
            }
        }
    }
}

/// The first stage's output is not the reference's, as a coarse one's is not, so no run from tokens can stand in for a tensor.
#[tokio::test]
async fn those_in_exact_hide_nothing_even_where_two_auditors_meet() {
    for cheater in [None, Some(1), Some(4), Some(STAGES_DEFAULT - 1)] {
        let mut rig = Rig { class: Class::Exact, ..Rig::of(Model::tiny(STAGES_DEFAULT)) };
        let model = rig.node.model.clone();
        let mut tensors = vec![Tensor::pack(&model.known_input().slice(0..3))];
        for at in 0..STAGES_DEFAULT {
            let by = if cheater == Some(at) || at == 0 { 1.02 } else { 1.0 };
            let y = scaled(model.reference(at, &tensors[at].unpack()), by);
            tensors.push(Tensor::round(&y, Class::Exact.element()));
        }
        for (at, identity) in rig.route.clone().into_iter().enumerate() {
            let output = Some(tensors[1].clone()).filter(|_| at == 0);
            rig.join(identity, Opening { input: None, output }).await;
        }
        let (mut job, silent) = (rig.job(&tensors), StageSet::at(1..STAGES_DEFAULT));
        (job.scope.hops, job.scope.answer, job.scope.from_tokens) = (silent, false, false);
        for findings in [rig.call(job.clone()).await.unwrap().0, rig.in_parts(&job).await] {
            assert_eq!(findings.hits(), cheater.and_then(Stage::at).into_iter().collect());
            assert_eq!(findings.cleared(), StageSet::at(1..cheater.unwrap_or(STAGES_DEFAULT)));
            assert_eq!(findings.taints(), cheater.is_some());
        }
    }
}

/// A gateway lets none pass, so this is only a second line.
#[tokio::test]
async fn a_bad_hop_with_a_bad_signature_is_no_hit_and_still_taints() {
    let mut rig = Rig::new();
    let tensors = rig.tensors(1.0, |at, y| scaled(y, if at == 2 { 2.0 } else { 1.0 }));
    rig.join_route(&tensors).await;
    let mut job = rig.job(&tensors);
    job.trail.signed_hops[2].signature.on_root.0[1][0] ^= 1;
    let findings = rig.call(job).await.unwrap().0;
    assert!(findings.taints() && !findings.withheld.is_empty());
    assert!(findings.hits().is_empty());
}

/// The cheater is asked to open, and knocks the gateway out before the audit ends, or after.
#[tokio::test]
async fn what_was_found_for_a_gateway_that_is_gone_goes_to_the_others_until_one_has_saved_it() {
    for waits_for_reply in [false, true] {
        let mut rig = Rig { delay: Duration::from_millis(300), ..Rig::new() };
        let tensors = rig.tensors(1.0, |at, y| scaled(y, if at == 2 { 2.0 } else { 1.0 }));
        rig.join_route(&tensors).await;
        let job = encode(&ToAuditor::Audit(rig.job(&tensors).into()));
        let orphans = async |link: &Link, saved| -> Vec<PublicKey> {
            decode(&link.call(encode(&ToAuditor::Orphans(saved)), LONG).await.unwrap()).unwrap()
        };
        let victim = rig.dial(rig.gateway.clone(), Opening::default()).await;
        _ = victim.call(job, if waits_for_reply { LONG } else { rig.delay / 2 }).await;
        assert_eq!(orphans(&victim, Vec::new()).await, []);
        victim.close();

        let heir = rig.dial(rig.gateway.clone(), Opening::default()).await;
        let found = async {
            while orphans(&heir, Vec::new()).await.is_empty() {
                tokio::time::sleep(LONG / 300).await;
            }
        };
        tokio::time::timeout(LONG, found).await.expect("the draw is erased");
        let cheater = rig.route[2].public_key();
        assert_eq!(orphans(&heir, Vec::new()).await, [cheater]);
        assert_eq!(orphans(&heir, vec![cheater]).await, []);
    }
}

#[tokio::test]
async fn an_auditor_vouches_for_the_hops_that_have_passed_and_for_no_other() {
    let mut rig = Rig::new();
    let tensors = rig.tensors(1.0, |at, y| scaled(y, if at == 2 { 2.0 } else { 1.0 }));
    rig.join_route(&tensors).await;
    let (job, heir) = (rig.job(&tensors), rig.dial(rig.gateway.clone(), Opening::default()).await);
    let request = job.trail.ticket.request;
    let passed = async || -> Vec<(RequestId, StageSet)> {
        let reply = heir.call(encode(&ToAuditor::Passed(vec![request])), LONG).await.unwrap();
        decode::<Vouchers>(&reply).unwrap().passed
    };
    assert_eq!(passed().await, []);
    heir.call(encode(&ToAuditor::Audit(job.into())), LONG).await.unwrap();
    assert_eq!(
        passed().await,
        [(request, StageSet::first(STAGES_DEFAULT).without(StageSet::at(2..3)))]
    );
}

#[tokio::test]
async fn audits_that_do_not_fit_in_memory_together_take_turns() {
    const AUDITS: u32 = 8;
    let mut rig = Rig::with_memory(Model::generate(1, WIDTH), 0);
    (rig.patient, rig.delay) = (true, Duration::from_millis(300));
    let tensors = rig.tensors(1.0, |_, y| y);
    rig.join_route(&tensors).await;
    let link = rig.dial(rig.gateway.clone(), Opening::default()).await;
    let (job, began) =
        (encode(&ToAuditor::Audit(rig.job(&tensors).into())), std::time::Instant::now());
    for reply in futures::future::join_all((0..AUDITS).map(|_| link.call(job.clone(), LONG))).await
    {
        let (findings, _) = decode::<AuditReply>(&reply.unwrap()).unwrap().unwrap();
        assert!(!findings.taints() && findings.hops.len() == STAGES_DEFAULT);
    }
    assert!(began.elapsed() >= AUDITS * rig.delay, "their tensors were fetched together");
}

/// An exact route's audit books its arithmetic as it arrives, and bookings are served in order.
#[tokio::test]
async fn a_second_opinion_waits_for_memory_and_a_probe_does_not() {
    const AUDITS: usize = 200;
    let mut rig = Rig::with_memory(Model::tiny(STAGES_DEFAULT), 0);
    let input = rig.node.model.language().unwrap().embed(&[5, 9, 2, 7]);
    let tensors =
        rig.tensors_from(input.clone(), |at, y| if at == 4 { scaled(y, 1.05) } else { y });
    rig.join_route(&tensors).await;
    let mut found = rig.audit(&tensors).await.unwrap().hops.into_iter();
    let hit = found.find(|it| matches!(it.outcome, Outcome::Beyond { .. })).unwrap();
    let probe = Finding { stage: Stage::FIRST, outcome: Outcome::Unseen };

    rig.class = Class::Exact;
    let job = encode(&ToAuditor::Audit(rig.job(&rig.tensors_from(input, |_, y| y)).into()));
    let link = rig.dial(rig.gateway.clone(), Opening::default()).await;
    let opinions = [hit, probe].map(|it| encode(&ToAuditor::Confirm(it)));
    let (link, ended) = (&link, &std::cell::Cell::new(0));
    let calls = std::iter::repeat_n(job, AUDITS).chain(opinions).map(|call| async move {
        link.call(call, LONG).await.unwrap();
        ended.replace(ended.get() + 1)
    });
    let places = futures::future::join_all(calls).await;
    assert!(places[AUDITS + 1] < places[AUDITS] && places[AUDITS] > AUDITS, "{places:?}");
}

/// That finding may be a decoy: a clean hop that is withheld, and shown a little later.
#[tokio::test]
async fn a_new_finding_for_a_gateway_that_is_back_hides_none_that_it_lost() {
    let mut rig = Rig::new();
    let tensors = rig.tensors(1.0, |at, y| scaled(y, if at == 2 { 2.0 } else { 1.0 }));
    rig.join_route(&tensors).await;
    let job = encode(&ToAuditor::Audit(rig.job(&tensors).into()));
    let victim = rig.dial(rig.gateway.clone(), Opening::default()).await;
    victim.call(job.clone(), LONG).await.unwrap();
    victim.close();

    let heir = rig.dial(rig.gateway.clone(), Opening::default()).await;
    heir.call(job, LONG).await.unwrap();
    let orphans = async || -> Vec<PublicKey> {
        decode(&heir.call(encode(&ToAuditor::Orphans(Vec::new())), LONG).await.unwrap()).unwrap()
    };
    let found = async {
        while orphans().await.is_empty() {
            tokio::time::sleep(LONG / 300).await;
        }
    };
    tokio::time::timeout(LONG, found).await.expect("the draw is erased");
}
