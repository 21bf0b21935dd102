//! Joining, serving and leaving.

use std::{sync::Mutex, time::Instant};

use hearthmesh_audit::Calibrated;
use hearthmesh_emulator::Emulate;
use hearthmesh_engine::{Backend, Computed, Step};

use super::*;

/// Half of it takes hops over QUIC.
async fn pipeline(rig: &mut Rig) -> Vec<Member> {
    let mut members = Vec::new();
    for stage in Stage::all(8) {
        let mut config = rig.config(stage);
        if stage.position() % 4 >= 2 {
            config.listen = Listen::Quic(([127, 0, 0, 1], 0).into());
        }
        members.push(rig.join(config).await);
    }
    members
}

async fn run_through(rig: &mut Rig, members: &[Member]) -> (Job, Return) {
    let job = rig.job(&members.iter().map(|it| &it.waypoint).collect::<Vec<_>>(), input(9));
    deliver(&members[0].gateway, &job);
    let attempt = rig.returned().await;
    let expected = Stage::all(8).fold(job.input.unpack(), |x, stage| {
        rig.model.block(stage.position()).run(&x, &Arithmetic::noisiest(CLASS))
    });
    assert_eq!(attempt.output.unpack(), expected);
    (job, attempt)
}

#[tokio::test]
async fn a_pipeline_signs_each_hop_and_opens_what_it_signed() {
    let mut rig = Rig::new(true).await;
    let members = pipeline(&mut rig).await;
    let (job, attempt) = run_through(&mut rig, &members).await;
    let ticket = &job.ticket.ticket;
    for (stage, member) in Stage::all(8).zip(&members) {
        ticket.check(rig.pool.model, stage, &attempt.signed_hops).unwrap();
        let opening = member.open(ticket.request, 9).await;
        assert_eq!(
            opening.input.as_ref().map(Digest::of),
            ticket.input_of(stage, &attempt.signed_hops)
        );
        assert_eq!(
            Digest::of(&opening.output.unwrap()),
            attempt.signed_hops[stage.position()].output
        );
    }
}

#[tokio::test]
async fn without_verification_nothing_is_signed_or_kept() {
    let mut rig = Rig::new(false).await;
    let members = pipeline(&mut rig).await;
    let (_, attempt) = run_through(&mut rig, &members).await;
    assert!(attempt.signed_hops.is_empty());
    assert!(members[3].open(attempt.request, 9).await.output.is_none());
}

#[tokio::test]
async fn attempts_that_cannot_go_on_are_reported() {
    let mut rig = Rig::new(true).await;
    let member = rig.join(rig.config(stage(1))).await;

    let gone = FakePeer::new().await;
    gone.endpoint.shut_down();
    deliver(&member.gateway, &rig.job(&[&member.waypoint, &gone.waypoint()], input(1)));
    assert_eq!(rig.failure().await, Failure::NextUnreachable);

    let as_another_class = Waypoint { class: Class::Fp32, ..member.waypoint.clone() };
    deliver(&member.gateway, &rig.job(&[&as_another_class], input(1)));
    assert_eq!(rig.failure().await, Failure::Unable);

    let infinite = Tensor::pack(&Matrix::new(WIDTH, vec![f32::INFINITY; WIDTH]).unwrap());
    deliver(&member.gateway, &rig.job(&[&member.waypoint], infinite.clone()));
    let attempt = rig.returned().await;
    assert!(attempt.output == infinite && attempt.signed_hops.is_empty());
}

#[tokio::test]
async fn a_coarse_volunteer_signs_the_reference_when_its_ticket_asks_for_exact() {
    let mut rig = Rig::new(true).await;
    let member = rig.join(rig.config(stage(1))).await;
    let exact = Waypoint { class: Class::Exact, ..member.waypoint.clone() };
    let x = Tensor::round(&input(5).unpack(), Element::Bf16);
    let reference = Tensor::round(&rig.model.block(0).reference(&x.unpack()), Element::F32);
    for (waypoint, is_only_step) in [(&exact, true), (&exact, false), (&member.waypoint, false)] {
        let ticket = rig.mac(Ticket { is_only_step, ..rig.ticket(&[waypoint], &x) });
        deliver(&member.gateway, &Job { ticket, signed_hops: Vec::new(), input: x.clone() });
        let Job { ticket, signed_hops, input: y } = rig.passed_on().await;
        ticket.ticket.check(rig.pool.model, stage(1), &signed_hops).unwrap();
        assert_eq!(y == reference, waypoint.class == Class::Exact);
    }
}

/// Returns its input, whenever the test lets it.
struct Held(Mutex<std::sync::mpsc::Receiver<()>>);

impl Backend for Held {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        let held = steps.iter().inspect(|_| _ = self.0.lock().unwrap().recv());
        held.map(|step| Ok(step.input.clone())).collect()
    }
}

#[tokio::test]
async fn a_stuck_backend_blocks_neither_pings_nor_openings_and_its_queue_is_bounded() {
    let mut rig = Rig::new(true).await;
    let (release, held) = std::sync::mpsc::channel();
    let config = Config { backend: Arc::new(Held(held.into())), ..rig.config(stage(1)) };
    let member = rig.join(config).await;
    release.send(()).unwrap();
    let (request, ..) = rig.hop(&member, 1).await;

    for _ in 0..200 {
        deliver(&member.gateway, &rig.job(&[&member.waypoint], input(256)));
    }
    assert_eq!(rig.failure().await, Failure::Unable);
    member.gateway.call(encode(&ToVolunteer::Ping), LONG).await.unwrap();
    assert!(member.open(request, 1).await.output.is_some());
}

#[tokio::test]
async fn it_waits_to_be_enrolled_and_stops_at_a_final_refusal() {
    let mut rig = Rig::new(true).await;
    let volunteer = Volunteer::start(rig.config(stage(1))).await.unwrap();
    rig.answer_hello(Err(Refusal::NotYet)).await;
    let (link, _) = rig.answer_hello(Ok(())).await;
    volunteer.joined().await.unwrap();
    link.close();
    rig.answer_hello(Err(Refusal::Revoked)).await;
    assert_eq!(timeout(LONG, volunteer.refused()).await, Ok(Refusal::Revoked));
}

#[tokio::test]
async fn one_stolen_key_cannot_send_it_away() {
    let (mut rig, mut thief) = (Rig::new(true).await, FakePeer::new().await);
    // These two hold the keys of a gateway and of an auditor, and claim a later version.
    let later = async || {
        let change = |config| hearthmesh_transport::Config { versions: 100..=100, ..config };
        FakePeer::with(Identity::generate(), "127.0.0.1:0", change).await
    };
    let (gateway, auditor) = (later().await, later().await);
    let pool = Arc::make_mut(&mut rig.pool);
    pool.gateways.extend([thief.peer(), gateway.peer()]);
    pool.auditors.push(auditor.peer());
    let member = rig.join(rig.config(stage(1))).await;
    thief.hear().await.2.unwrap().send(encode(&Err::<(), _>(Refusal::Revoked)));
    assert!(timeout(Duration::from_secs(4), member.volunteer.refused()).await.is_err());

    Arc::make_mut(&mut rig.pool).gateways = vec![gateway.peer()];
    let outdated = Volunteer::start(rig.config(stage(1))).await.unwrap();
    assert_eq!(timeout(LONG, outdated.refused()).await, Ok(Refusal::Outdated));
}

#[tokio::test]
async fn it_is_back_within_two_seconds_of_a_gateway() {
    let mut rig = Rig::new(true).await;
    let _member = rig.join(rig.config(stage(1))).await;
    rig.gateway.endpoint.shut_down();
    tokio::time::sleep(Duration::from_secs(4)).await;
    rig.gateway = FakePeer::at(rig.gateway.identity.clone(), &rig.gateway.peer().address).await;
    let back = Instant::now();
    rig.answer_hello(Ok(())).await;
    assert!(back.elapsed() < Duration::from_secs(2), "{:?}", back.elapsed());
}

#[tokio::test]
async fn leaving_serves_on_until_the_gateway_lets_it_go() {
    let mut rig = Rig::new(true).await;
    let member = rig.join(rig.config(stage(1))).await;
    let gateway = async {
        let (_, body, reply) = rig.gateway.hear().await;
        assert!(matches!(decode(&body), Ok(ToGateway::Leave)));
        let (request, ..) = rig.hop(&member, 1).await;
        assert!(member.open(request, 1).await.output.is_some());
        reply.unwrap().send(Bytes::new());
    };
    assert!(tokio::join!(member.volunteer.leave(), gateway).0);
}

#[tokio::test]
async fn a_leaver_whose_link_breaks_asks_again() {
    let mut rig = Rig::new(true).await;
    let member = rig.join(rig.config(stage(1))).await;
    let gateway = async {
        let (link, _, _unanswered) = rig.gateway.hear().await;
        link.close();
        let (_, body, reply) = rig.gateway.hear().await;
        assert!(matches!(decode(&body), Ok(ToGateway::Leave)));
        reply.unwrap().send(Bytes::new());
    };
    assert!(tokio::join!(member.volunteer.leave(), gateway).0);
}

#[tokio::test]
async fn a_volunteer_that_falls_behind_says_what_an_attempt_costs_it() {
    const STEP: Duration = Duration::from_millis(100);
    let slow = |input: &Tensor| {
        std::thread::sleep(STEP);
        Ok(input.clone())
    };
    let mut rig = Rig::new(true).await;
    let member = rig.join(Config { backend: Arc::new(slow), ..rig.config(Stage::FIRST) }).await;
    // One more at each step's end, so that the queue stays as long.
    for count in 0..20 {
        deliver(&member.gateway, &rig.job(&[&member.waypoint], input(1)));
        if count >= 10 {
            rig.passed_on().await;
        }
    }
    let cost = Duration::from_micros(rig.gateway.costs_us.pop().expect("it owns up").into());
    assert!(cost > STEP / 2, "{cost:?}");
}
