//! Sessions of several steps: their signed hops, their order, their batches and their KV caches.

use std::sync::{Mutex, mpsc as sync};

use hearthmesh_engine::{Backend, BackendError, Step};
use hearthmesh_model::{Rewind, Rewinds};
use hearthmesh_protocol::{RunningDigest, message::Resume};

use super::*;

#[derive(Debug, PartialEq)]
enum Call {
    /// The position of each step.
    Run(Vec<usize>),
    Close,
}

/// Returns its input and tells the test of each call. It waits while the test holds `gate`.
struct Spy {
    calls: Mutex<sync::Sender<Call>>,
    gate: tokio::sync::Mutex<()>,
    dithers: Mutex<Vec<u64>>,
}

impl Backend for Spy {
    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        _ = self
            .calls
            .lock()
            .unwrap()
            .send(Call::Run(steps.iter().map(|it| it.position).collect()));
        drop(self.gate.blocking_lock());
        self.dithers.lock().unwrap().extend(steps.iter().map(|step| step.dither));
        steps.iter().map(|step| Ok(step.input.clone())).collect()
    }

    fn close(&self, _: u64) {
        _ = self.calls.lock().unwrap().send(Call::Close);
    }

    fn sessions_max(&self) -> u32 {
        3
    }
}

struct Scene {
    rig: Rig,
    config: Config,
    member: Member,
    spy: Arc<Spy>,
    calls: sync::Receiver<Call>,
}

struct Session {
    ticket: Ticket,
    digest: RunningDigest,
}

impl Scene {
    async fn new(hops_dir: Option<&std::path::Path>) -> Self {
        let (mut rig, (told, calls)) = (Rig::new(true).await, sync::channel());
        let spy = Arc::new(Spy {
            calls: told.into(),
            gate: Default::default(),
            dithers: Mutex::default(),
        });
        let hops_dir = hops_dir.map(Into::into);
        let config = Config { backend: spy.clone(), hops_dir, ..rig.config(stage(1)) };
        let member = rig.join(config.clone()).await;
        Self { rig, config, member, spy, calls }
    }

    fn session(&self) -> Session {
        let ticket = self.rig.ticket(&[&self.member.waypoint], &input(1));
        let ticket = Ticket { rows: 0, is_only_step: false, ..ticket };
        Session { ticket, digest: RunningDigest::default() }
    }

    fn job(&self, session: &mut Session, input: Tensor) -> Job {
        let ticket = &mut session.ticket;
        (ticket.position, ticket.rows) = (ticket.rows, ticket.rows + input.rows() as u32);
        ticket.input = session.digest.add(&input);
        Job { ticket: self.rig.mac(ticket.clone()), signed_hops: Vec::new(), input }
    }

    fn send(&self, session: &mut Session, rows: usize) {
        deliver(&self.member.gateway, &self.job(session, input(rows)));
    }

    async fn step(&mut self, session: &mut Session, rows: usize) -> Job {
        self.send(session, rows);
        self.rig.passed_on().await
    }

    /// Takes a step, and gives its input.
    async fn feed(&mut self, session: &mut Session, rows: usize) -> Tensor {
        let job = self.job(session, input(rows));
        deliver(&self.member.gateway, &job);
        self.rig.passed_on().await;
        job.input
    }

    fn park(&self, session: &Session) {
        self.member.gateway.send(encode(&ToVolunteer::Park(session.ticket.request))).unwrap();
    }

    /// A session that begins with `input`, if that is how an `earlier` one began.
    async fn resume(&self, earlier: &Session, input: &Tensor) -> Session {
        let first = earlier.ticket.first.or(Some(earlier.ticket.request));
        let (mut session, earlier) = (self.session(), earlier.ticket.request);
        session.ticket.first = first;
        self.job(&mut session, input.clone());
        let Ticket { request, rows, .. } = session.ticket;
        let call = encode(&ToVolunteer::Resume(Resume {
            earlier,
            request,
            rows,
            begun: self.rig.begun.get(),
        }));
        _ = self.member.gateway.call(call, LONG).await;
        session
    }

    async fn call(&self) -> Call {
        let next = async {
            loop {
                match self.calls.try_recv() {
                    Ok(call) => return call,
                    Err(_) => tokio::time::sleep(Duration::from_millis(2)).await,
                }
            }
        };
        timeout(LONG, next).await.expect("the backend was not called")
    }
}

#[tokio::test]
async fn every_step_signs_for_all_rows_so_far_and_can_be_opened_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let mut scene = Scene::new(Some(dir.path())).await;
    let (mut session, mut hops) = (scene.session(), Vec::new());
    for rows in [128, 40, 1, 1, 1] {
        let Job { ticket, signed_hops, .. } = scene.step(&mut session, rows).await;
        ticket.ticket.check(scene.rig.pool.model, stage(1), &signed_hops).unwrap();
        hops.push((ticket.ticket, signed_hops[0].output));
        // Far more than it keeps begin meanwhile, but a session that goes on is kept whole.
        for _ in 0..200 {
            let mut other = scene.session();
            scene.step(&mut other, 1).await;
        }
    }
    scene.member.open(RequestId::default(), 1).await;
    let Scene { mut rig, config, member, .. } = scene;
    drop(member);
    let member = rig.join(config).await;
    for (ticket, output) in hops {
        let opening = member.open(ticket.request, ticket.rows as usize).await;
        assert_eq!(opening.input.as_ref().map(Digest::of), ticket.input);
        assert_eq!(opening.output.as_ref().map(Digest::of), Some(output));
    }
}

#[tokio::test]
async fn every_step_of_an_attempt_has_the_dither_that_its_gateway_can_work_out() {
    let mut scene = Scene::new(None).await;
    let (key, mut sessions) = (
        MacKey::of(&scene.config.identity, scene.rig.pool.gateways[0].key),
        [(); 2].map(|()| scene.session()),
    );
    for at in [0, 1, 0] {
        scene.step(&mut sessions[at], 3).await;
    }
    let [first, second] = sessions.map(|session| key.dither(session.ticket.request));
    assert_eq!(*scene.spy.dithers.lock().unwrap(), [first, second, first]);
    assert_ne!(first, second);
}

#[tokio::test]
async fn tokens_run_together_and_take_turns_with_chunks_of_prompts() {
    let mut scene = Scene::new(None).await;
    let mut streams = [(); 3].map(|()| scene.session());
    for stream in &mut streams {
        scene.step(stream, 5).await;
        scene.call().await;
    }
    let (mut long, mut short, spy) = (scene.session(), scene.session(), scene.spy.clone());
    let gate = spy.gate.lock().await;
    scene.send(&mut long, 100);
    assert_eq!(scene.call().await, Call::Run(vec![0]));
    [100, 100, 1].into_iter().for_each(|rows| scene.send(&mut long, rows));
    scene.send(&mut short, 7);
    streams.iter_mut().for_each(|stream| scene.send(stream, 1));
    scene.member.gateway.call(encode(&ToVolunteer::Ping), LONG).await.unwrap();
    drop(gate);
    for positions in [vec![5; 3], vec![100], vec![0], vec![200], vec![300]] {
        assert_eq!(scene.call().await, Call::Run(positions));
    }
}

#[tokio::test]
async fn a_token_waits_for_company_only_where_some_is_expected() {
    for is_expected in [false, true] {
        let mut scene = Scene::new(None).await;
        let mut streams: Vec<_> = (0..64).map(|_| scene.session()).collect();
        for stream in &mut streams {
            scene.step(stream, 5).await;
        }
        // Then each that comes back is the last to have left.
        if !is_expected {
            streams.reverse();
        }
        tokio::time::sleep(Duration::from_millis(800)).await;
        for pair in streams.chunks_mut(2).take(20) {
            scene.send(&mut pair[0], 1);
            tokio::time::sleep(Duration::from_millis(8)).await;
            scene.step(&mut pair[1], 1).await;
            scene.rig.passed_on().await;
        }
        let together = scene.calls.try_iter().filter(|it| *it == Call::Run(vec![5; 2])).count();
        assert_eq!(together > 8, is_expected, "{together} of 20 pairs");
    }
}

#[tokio::test]
async fn tokens_that_run_together_leave_in_one_frame_and_under_one_signature() {
    let mut scene = Scene::new(None).await;
    let mut streams = [(); 12].map(|()| scene.session());
    for stream in &mut streams {
        scene.step(stream, 5).await;
        scene.call().await;
    }
    let (mut other, spy) = (scene.session(), scene.spy.clone());
    let gate = spy.gate.lock().await;
    scene.send(&mut other, 20);
    scene.call().await;
    streams.iter_mut().for_each(|stream| scene.send(stream, 1));
    scene.member.gateway.call(encode(&ToVolunteer::Ping), LONG).await.unwrap();
    drop(gate);
    scene.rig.passed_on().await;
    let (mut signatures, model) = (HashSet::new(), scene.rig.pool.model);
    for stream in &streams {
        let (link, body, _) = scene.rig.gateway.hear().await;
        let [job] = &decode::<ToVolunteer>(&body).unwrap().into_jobs()[..] else { panic!() };
        assert!(job.ticket.ticket == stream.ticket && link.peer() == scene.member.waypoint.key);
        stream.ticket.check(model, stage(1), &job.signed_hops).unwrap();
        signatures.insert(job.signed_hops[0].signature.on_root);
    }
    assert_eq!((signatures.len(), scene.rig.gateway.convoys.load(Relaxed)), (1, 1));
}

#[tokio::test]
async fn a_step_out_of_turn_ends_the_session_and_is_not_signed() {
    let mut scene = Scene::new(None).await;
    let mut session = scene.session();
    scene.step(&mut session, 5).await;
    let skipped = scene.job(&mut session, input(1));
    scene.send(&mut session, 1);
    assert_eq!(scene.rig.failure().await, Failure::BadHop);
    deliver(&scene.member.gateway, &skipped);
    assert_eq!(scene.rig.failure().await, Failure::BadHop);
    assert_eq!([scene.call().await, scene.call().await], [Call::Run(vec![0]), Call::Close]);
}

#[tokio::test]
async fn values_that_are_not_finite_go_back_with_all_rows_before_them() {
    let mut scene = Scene::new(None).await;
    let mut session = scene.session();
    scene.step(&mut session, 5).await;
    let broken = Matrix::new(WIDTH, vec![f32::NAN; WIDTH]).unwrap();
    deliver(&scene.member.gateway, &scene.job(&mut session, Tensor::round(&broken, Element::F32)));
    assert_eq!(Some(Digest::of(&scene.rig.returned().await.output)), session.ticket.input);
}

#[tokio::test]
async fn a_cache_is_freed_when_its_gateway_says_so_or_vanishes() {
    let mut scene = Scene::new(None).await;
    let [mut closed, mut overtaken, mut orphan] = [(); 3].map(|()| scene.session());
    scene.step(&mut closed, 5).await;
    for Session { ticket, .. } in [&closed, &overtaken] {
        scene.member.gateway.send(encode(&ToVolunteer::Close(ticket.request))).unwrap();
    }
    scene.send(&mut overtaken, 5);
    let passed_on = scene.step(&mut orphan, 5).await;
    assert_eq!(passed_on.ticket.ticket.request, orphan.ticket.request);
    assert_eq!(scene.member.volunteer.open_sessions(), 1);

    scene.member.gateway.close();
    for call in [Call::Run(vec![0]), Call::Close, Call::Run(vec![0]), Call::Close] {
        assert_eq!(scene.call().await, call);
    }
}

#[tokio::test]
async fn a_later_turn_signs_for_the_rows_that_it_took_over_and_opens_them() {
    let dir = tempfile::tempdir().unwrap();
    let mut scene = Scene::new(Some(dir.path())).await;
    let mut first = scene.session();
    let rows = [scene.feed(&mut first, 20).await, scene.feed(&mut first, 9).await];
    scene.park(&first);
    // As when a user hangs up.
    scene.send(&mut first, 1);
    let mut second = scene.resume(&first, &Tensor::join(&rows, 0..25).unwrap()).await;
    let Job { ticket: MacTicket { ticket, .. }, signed_hops, .. } =
        scene.step(&mut second, 4).await;
    ticket.check(scene.rig.pool.model, stage(1), &signed_hops).unwrap();
    let opening = scene.member.open(ticket.request, 29).await;
    assert_eq!(opening.input.as_ref().map(Digest::of), ticket.input);
    assert_eq!(opening.output.as_ref().map(Digest::of), Some(signed_hops[0].output));
    for position in [0, 20, 25] {
        assert_eq!(scene.call().await, Call::Run(vec![position]));
    }
    let dither = MacKey::of(&scene.config.identity, scene.rig.gateway.peer().key)
        .dither(first.ticket.request);
    assert_eq!(*scene.spy.dithers.lock().unwrap(), [dither; 3]);
}

/// A gateway that could do any of these could frame it.
#[tokio::test]
async fn nothing_is_signed_on_a_cache_that_holds_other_rows_or_is_in_use() {
    let dir = tempfile::tempdir().unwrap();
    let mut scene = Scene::new(Some(dir.path())).await;
    for case in ["other rows", "too many rows", "not parked", "taken twice", "called new"] {
        let mut first = scene.session();
        let mut rows = scene.feed(&mut first, 8).await;
        if case != "not parked" {
            scene.park(&first);
        }
        match case {
            "other rows" => rows = input(8),
            "too many rows" => rows = Tensor::join(&[rows, input(1)], 0..9).unwrap(),
            "taken twice" => _ = scene.resume(&first, &rows).await,
            _ => {}
        }
        let mut second = scene.resume(&first, &rows).await;
        second.ticket.first.take_if(|_| case == "called new");
        scene.send(&mut second, 2);
        assert_eq!(scene.rig.failure().await, Failure::BadHop, "{case}");
    }
}

#[tokio::test]
async fn the_oldest_parked_cache_is_freed_before_an_open_session_needs_its_room() {
    let dir = tempfile::tempdir().unwrap();
    let mut scene = Scene::new(Some(dir.path())).await;
    let (mut sessions, mut rows) = ([(); 4].map(|()| scene.session()), Vec::new());
    for (at, session) in sessions.iter_mut().enumerate() {
        rows.push(scene.feed(session, 5).await);
        if at > 0 {
            scene.park(session);
        }
    }
    let run = || Call::Run(vec![0]);
    for call in [run(), run(), run(), Call::Close, run()] {
        assert_eq!(scene.call().await, call);
    }
    scene.step(&mut sessions[0], 1).await;
    let mut kept = scene.resume(&sessions[2], &rows[2]).await;
    scene.step(&mut kept, 1).await;
    let mut gone = scene.resume(&sessions[1], &rows[1]).await;
    scene.send(&mut gone, 1);
    assert_eq!(scene.rig.failure().await, Failure::BadHop);
}

/// A chunk gets its turn after tokens have had theirs, and must not be signed ahead of its own session's.
#[tokio::test]
async fn a_step_is_signed_only_right_after_the_one_before_it() {
    let mut scene = Scene::new(None).await;
    let ([mut session, mut other], spy) = ([(); 2].map(|()| scene.session()), scene.spy.clone());
    scene.step(&mut session, 5).await;
    scene.step(&mut other, 5).await;
    let gate = spy.gate.lock().await;
    scene.send(&mut other, 1);
    while scene.call().await != Call::Run(vec![5]) {}
    [1, 7].into_iter().for_each(|rows| scene.send(&mut session, rows));
    scene.member.gateway.call(encode(&ToVolunteer::Ping), LONG).await.unwrap();
    drop(gate);
    scene.rig.passed_on().await;
    // It may give the session up, or take the steps in order.
    if let Ok(ToVolunteer::Job(job)) = decode(&scene.rig.gateway.hear().await.1) {
        assert_eq!(job.ticket.ticket.position, 5);
    }
}

#[tokio::test]
async fn a_rewound_session_signs_for_its_rewinds_and_for_the_rows_that_it_forgot() {
    let mut scene = Scene::new(None).await;
    let mut session = scene.session();
    scene.feed(&mut session, 20).await;
    session.ticket.rewinds.0.push(Rewind { row: 20, back: 3 });
    scene.feed(&mut session, 4).await;
    let Job { ticket: MacTicket { ticket, .. }, signed_hops, .. } =
        scene.step(&mut session, 1).await;
    for position in [0, 17, 21] {
        assert_eq!(scene.call().await, Call::Run(vec![position]));
    }
    let dithers = scene.spy.dithers.lock().unwrap().clone();
    assert!(dithers[0] != dithers[1] && dithers[1] == dithers[2]);
    assert_eq!(
        scene.member.open(ticket.request, 25).await.input.as_ref().map(Digest::of),
        ticket.input
    );
    ticket.check(scene.rig.pool.model, stage(1), &signed_hops).unwrap();
    let without = Ticket { rewinds: Rewinds::default(), ..ticket };
    without.check(scene.rig.pool.model, stage(1), &signed_hops).unwrap_err();
}

/// Nor may a gateway frame it by any of these.
#[tokio::test]
async fn nothing_is_signed_for_other_rewinds_than_it_took() {
    let mut scene = Scene::new(None).await;
    for case in ["dropped", "changed", "in the past", "within the step", "first step", "resumed"] {
        let mut session = scene.session();
        let mut rows = vec![scene.feed(&mut session, 8).await];
        session.ticket.rewinds.0.push(Rewind { row: 8, back: 2 });
        rows.push(scene.feed(&mut session, 4).await);
        let rewinds = &mut session.ticket.rewinds.0;
        match case {
            "dropped" => rewinds.clear(),
            "changed" => rewinds[0].back = 1,
            "in the past" => rewinds.push(Rewind { row: 11, back: 1 }),
            "within the step" => rewinds.push(Rewind { row: 13, back: 1 }),
            "first step" => {
                session = scene.session();
                session.ticket.rewinds.0.push(Rewind { row: 1, back: 1 });
            }
            _ => {
                scene.park(&session);
                session = scene.resume(&session, &Tensor::join(&rows, 0..7).unwrap()).await;
            }
        }
        scene.send(&mut session, 2);
        assert_eq!(scene.rig.failure().await, Failure::BadHop, "{case}");
    }
}
