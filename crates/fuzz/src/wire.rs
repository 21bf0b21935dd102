//! What nodes send each other, and the files that they sign.

use std::sync::{Arc, LazyLock};

use hearthmesh_gateway::api::{Briefing, CheckRefusal, List, Question};
use hearthmesh_host::operator::UserId;
use hearthmesh_judge::{Evidence, HITS_MIN, Judge};
use hearthmesh_ledger::wire::{Reply, Request, Stamped};
use hearthmesh_model::{Class, Element, Embedding, Matrix, Tensor, Tokens};
use hearthmesh_protocol::{message::*, *};
use hearthmesh_transport::frame::{Deframer, Frame, Kind};
use hearthmesh_trust::{AnswerId, Answers, Fact, Row, RunId};
use hearthmesh_verifier::ToPeer;

use crate::{Decoder, SECRET, WIDTH, http::pool, invitation, key, message, raw, use_tensor};

const REQUEST: RequestId = RequestId([1; 16]);

pub fn decoders() -> Vec<Decoder> {
    let frames = [
        (Kind::Piece, "long"),
        (Kind::Call, "a question"),
        (Kind::LastPiece, " news"),
        (Kind::Decline, ""),
        (Kind::Message, "news"),
    ];
    let frames = frames.map(|(kind, body)| Frame { kind, call: 3, body: body.into() });
    let stream = frames.map(|frame| [&frame.head()[..], &frame.body].concat()).concat();
    let [input, output] = [Element::F32, Element::F16].map(|it| Some(tensor(it)));
    let submit = ToVerifier::Submit(vec![batch([findings(0)])]);
    let stamped =
        |message| Stamped { known: Default::default(), holds: Default::default(), message };
    let flagged = Refusal::Flagged(Name { stage: Stage::FIRST, index: 0 });
    let page = Page { status: 200, content_type: "text/plain".into(), body: "text".into() };
    let evidence =
        Judge::default().apply(&batch((0..HITS_MIN as u8).map(findings))).remove(0).evidence;
    let mut row = Row::default();
    row.later.push(Holder::new(Name { stage: Stage::FIRST, index: 1 }, PublicKey([9; 32])));
    [Fact::Ended, Fact::Tainted].into_iter().for_each(|fact| row.set(fact, true));
    let answers = Answers::of_one(AnswerId { run: RunId(1), number: 7, expires_ms: 1 << 40 }, &row);
    let briefing = Briefing {
        date_ms: 0,
        is_serving: true,
        roster: Some(Roster::default()),
        time: Some(LedgerTime { epoch: Epoch(1), horizon_ms: 5 }),
        flags: Vec::new(),
        taints: vec![answers.clone()],
        revoked: [(Serial::Token(1), trail().signed_hops[0].signature.on_root)].into(),
        pool: String::new(),
    };
    vec![
        raw("frames", &[stream], read_frames),
        to_volunteer(),
        to_gateway(),
        to_auditor(),
        message(&[submit, ToVerifier::Read("/v1/verdicts".into())], vet_batches),
        message(&[Notice::revoke(Serial::Token(1), &SECRET.signer())], |it| {
            _ = it.is_from(&pool())
        }),
        message(&[Ok::<_, Unavailable>(Some(Register::default()))], drop),
        message(&[Request::Testify, Request::Verdicts(Vec::new())].map(stamped), drop),
        message::<Stamped<Reply>>(&[], drop),
        message::<ToPeer>(&[], drop),
        message(&[Question::Tainted(UserId(1), 2)], drop),
        message(&[briefing], drop),
        message::<hearthmesh_host::copies::Reply>(&[], drop),
        message(&[answers], |it| it.rows.bad_news().merge(&it.rows)),
        message::<List>(&[], drop),
        message::<Result<(), CheckRefusal>>(&[], drop),
        message(&[Opening { input, output }], |it| {
            it.input.iter().chain(&it.output).for_each(use_tensor)
        }),
        message(&[Some((findings(0), Default::default()))], open_row_proofs),
        message(&[Err::<Welcome, _>(flagged)], drop),
        message::<Result<(Settled, u16), Unavailable>>(&[], drop),
        message(&[Ok::<_, Unavailable>(page)], drop),
        raw("evidence", &[evidence.sign(&SECRET.signer())], |it| Evidence::open(it, key()).is_ok()),
        // A file's body is read only once its signature holds, so a bare body is tried as well.
        message(&[evidence], drop),
    ]
}

/// A gateway's key may be stolen, and a batch that stopped the judge would stop every replica for good.
fn vet_batches(call: ToVerifier) {
    static JUDGE: LazyLock<Judge> = LazyLock::new(|| {
        let (mut judge, mut first) = (Judge::default(), batch([]));
        first.reports.push(Report::Notice(Notice::Pool(pool())));
        judge.apply(&Batch { id: BatchId { gateway: 9, ..first.id }, ..first });
        judge
    });
    let (mut judge, mut intake) = (JUDGE.clone(), hearthmesh_trust::Intake::default());
    match call {
        ToVerifier::Submit(batches) => {
            batches.into_iter().for_each(|it| _ = intake.take_batch(&mut judge, it, (key(), None)));
        }
        ToVerifier::Leader(hearthmesh_protocol::ToLeader::Deliver(records, _)) => {
            records.iter().for_each(|it| _ = intake.take_record(&mut judge, it));
        }
        _ => {}
    }
}

/// The frames must not depend on how the stream was cut into pieces.
fn read_frames(bytes: &[u8]) -> bool {
    let read = |piece_bytes: usize| {
        let (mut deframer, mut frames) = (Deframer::default(), Vec::new());
        for mut piece in bytes.chunks(piece_bytes).map(bytes::Bytes::copy_from_slice) {
            while let Some(frame) = deframer.next(&mut piece, 1 << 30)? {
                frames.push(frame);
            }
        }
        Ok::<_, hearthmesh_transport::PeerMisbehaved>(frames)
    };
    let whole = read(usize::MAX);
    assert!(whole == read(1) && whole == read(7));
    whole.is_ok_and(|frames| !frames.is_empty())
}

fn embedding() -> Embedding {
    Embedding::new(Tensor::pack(&Matrix::zeros(9, 32)).to_rows())
}

fn to_volunteer() -> Decoder {
    let Trail { ticket, signed_hops } = trail();
    let ticket = ticket.mac(&[MacKey::of(&SECRET.signer(), key()); 8]);
    let input = embedding().embed(&[3, 8]).expect("two of its tokens");
    let tokens = (ticket.clone(), Tokens::of(&input, true).expect("it was made of tokens"));
    let abridged = ticket.abridged_for(Stage::FIRST);
    let later = Job { ticket: abridged, signed_hops: Vec::new(), input };
    let job = Job { ticket, signed_hops, input: tensor(Element::F16) };
    let open = Open { request: REQUEST, rows: 1, input: true, output: false };
    let steps =
        [&job, &job, &later].map(|it| (it.ticket.clone(), &*it.signed_hops, it.input.clone()));
    let convoy = ToVolunteer::Jobs(Convoy::new(steps));
    let [job, later] = [job, later].map(|it| ToVolunteer::Job(it.into()));
    let samples = [job, later, convoy, ToVolunteer::Tokens(tokens.into()), ToVolunteer::Open(open)];
    message(&samples, |message| {
        if let ToVolunteer::Tokens(step) = &message {
            step.1.to_input(|ids| embedding().embed(ids)).inspect(use_tensor);
        }
        for mut job in message.into_jobs() {
            if job.ticket.is_abridged() {
                job.ticket.restore(&trail().ticket);
            }
            _ = job.ticket.verify(Stage::FIRST, &MacKey::of(&SECRET.signer(), key()));
            job.ticket.ticket.fits(&job.input);
            use_trail(&job.ticket.ticket, &job.signed_hops);
            use_tensor(&job.input);
        }
    })
}

fn to_gateway() -> Decoder {
    let hello = ToGateway::Hello(Hello {
        binding: None,
        sessions_max: 8,
        exact_speed: 1.0,
        link: 1,
        invitation: invitation(),
        class: Class::Fp32,
        address: address(),
        model: [0; 32],
        mac_key: MacKey::of(&SECRET.signer(), key()),
    });
    let (signed_hops, output) = (trail().signed_hops, tensor(Element::Bf16));
    let convoy = Convoy::new([(); 2].map(|()| (REQUEST, &*signed_hops, output.clone())));
    let back = ToGateway::Return(Return { request: REQUEST, signed_hops, output });
    let failure = ToGateway::Failure(REQUEST, Failure::Unable);
    message(&[hello, back, ToGateway::Returns(convoy), failure], |message| match message {
        ToGateway::Hello(hello) => drop(hello.invitation.is_from(&pool())),
        other => other.into_returns().iter().for_each(|it| use_tensor(&it.output)),
    })
}

fn to_auditor() -> Decoder {
    let (all, input, dithers) = (StageSet::first(8), Some(tensor(Element::F32)), vec![1; 8]);
    let scope = Scope {
        from_tokens: true,
        owner: Some(7),
        shared_rows: 64,
        hops: all,
        openers: all,
        due: true,
        patient: true,
        answer: true,
        witness: true,
        user: Some(1),
    };
    let part = Part {
        stages: 2..5,
        baton: vec![7; 40].into(),
        shown: Shown(vec![None, input.clone()]),
        is_last: false,
        tokens: None,
    };
    let job = AuditJob {
        trail: trail(),
        dithers,
        scope,
        part,
        answer_from: 0,
        input,
        output: None,
        stakes: Default::default(),
    };
    let confirm = ToAuditor::Confirm(findings(0).hops.remove(0));
    message(&[ToAuditor::Hello(invitation()), ToAuditor::Audit(job.into()), confirm], |message| {
        let ToAuditor::Audit(job) = message else { return };
        use_trail(&job.trail.ticket, &job.trail.signed_hops);
        job.input
            .iter()
            .chain(&job.output)
            .chain(job.part.shown.0.iter().flatten())
            .for_each(use_tensor);
    })
}

/// A volunteer signs whatever it likes, so each row proof is signed again before it is opened.
fn open_row_proofs(reply: AuditReply) {
    for finding in reply.into_iter().flat_map(|(findings, _)| findings.hops) {
        let Outcome::Beyond { row_proof, .. } = finding.outcome else { continue };
        let signature = row_proof.hop.sign(&SECRET.signer()).signature;
        let _ = RowProof { signature, ..*row_proof }.open();
    }
}

fn use_trail(ticket: &Ticket, signed_hops: &[SignedHop]) {
    // Two stages take every branch; a signature costs more than all the rest.
    for stage in [Stage::FIRST, Stage::at(7).expect("a stage")] {
        let _ = ticket.check([0; 32], stage, signed_hops);
    }
}

fn tensor(element: Element) -> Tensor {
    Tensor::round(&Matrix::zeros(2, WIDTH), element)
}

fn address() -> Address {
    Address::Quic { direct: vec![([127, 0, 0, 1], 9).into()], start: 1 }
}

/// An attempt that has been through its first stage.
fn trail() -> Trail {
    let digest = Digest::of(&tensor(Element::F32));
    let waypoint =
        Arc::new(Waypoint { key: key(), class: Class::Bf16, address: address(), link: 1 });
    let ticket = Ticket {
        rewinds: Default::default(),
        request: REQUEST,
        first: None,
        gateway: 0,
        issued_ms: 1,
        position: 0,
        is_only_step: true,
        is_replay: false,
        needed_ms: 0,
        begun: [1; 8].into_iter().collect(),
        rows: 2,
        width: WIDTH as u32,
        input: Some(digest),
        route: vec![waypoint; 8].into(),
    };
    let hop = ticket.hop([0; 32], Stage::FIRST, &[], digest).expect("the ticket has an input");
    Trail { ticket, signed_hops: vec![hop.sign(&SECRET.signer())] }
}

fn request(number: u8) -> RequestId {
    RequestId(REQUEST.0.map(|byte| byte ^ number))
}

/// The judge opens no row proof, but counts only one hit for each request, so each has a `number`.
fn findings(number: u8) -> Findings {
    let (Trail { ticket, signed_hops }, tensor) = (trail(), tensor(Element::F32));
    let signed_hop = ticket.check([0; 32], Stage::FIRST, &signed_hops).expect("it was just signed");
    let mut row_proof = Box::new(RowProof::cut(&signed_hop, (&tensor, 1..2), (&tensor, 1)));
    (row_proof.hop.request, row_proof.hop.first) = (request(number), request(number));
    let outcomes = [Outcome::Beyond { drift: 2.0, row_proof }, Outcome::Within(Reading::default())];
    let hops = Stage::all(8).zip(outcomes).map(|(stage, outcome)| Finding { stage, outcome });
    Findings { hops: hops.collect(), ..Findings::default() }
}

/// Enrols the one volunteer, and reports each of `findings` about it.
fn batch(findings: impl IntoIterator<Item = Findings>) -> Batch {
    let route = [VolunteerId(0); 8].into_iter().collect();
    let audit = |(findings, number)| {
        Report::Audit(Audit::new(request(number), route, Cause::Drawn, findings))
    };
    let invitation = invitation();
    let enrolment = Enrolment { invitation, key: key(), class: Class::Tf32, address: address() };
    let reports =
        findings.into_iter().zip(0..).map(audit).chain([Report::Enrol(enrolment)]).collect();
    let id = BatchId { gateway: 0, incarnation: 1, sequence: 2 };
    Batch { id, time_ms: 3, entropy: [4; 32], reports }
}
