//! Sessions of several steps: their signed hops, their order, their batches and their KV caches.

use std::sync::{Mutex, mpsc as sync};

use hearthmesh_engine::{Backend, BackendError, Step};
use hearthmesh_protocol::RunningDigest;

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
}

impl Backend for Spy {
    fn run(&self, _: &Tensor) -> Result<Tensor, BackendError> {
        unreachable!("these sessions have many steps")
    }

    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        _ = self
            .calls
            .lock()
            .unwrap()
            .send(Call::Run(steps.iter().map(|it| it.position).collect()));
        drop(self.gate.blocking_lock());
        steps.iter().map(|step| Ok(step.input.clone())).collect()
    }

    fn close(&self, _: u64) {
        _ = self.calls.lock().unwrap().send(Call::Close);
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
        let spy = Arc::new(Spy { calls: told.into(), gate: Default::default() });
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
        Job { ticket: self.rig.seal(ticket.clone()), receipts: Vec::new(), input }
    }

    fn send(&self, session: &mut Session, rows: usize) {
        deliver(&self.member.gateway, &self.job(session, input(rows)));
    }

    async fn step(&mut self, session: &mut Session, rows: usize) -> Job {
        self.send(session, rows);
        self.rig.passed_on().await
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
        let Job { ticket, receipts, .. } = scene.step(&mut session, rows).await;
        ticket.ticket.check(scene.rig.pool.model, stage(1), &receipts).unwrap();
        hops.push((ticket.ticket, receipts[0].output));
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
async fn a_step_out_of_turn_ends_the_session_and_is_not_signed() {
    let mut scene = Scene::new(None).await;
    let mut session = scene.session();
    scene.step(&mut session, 5).await;
    let skipped = scene.job(&mut session, input(1));
    scene.send(&mut session, 1);
    assert_eq!(scene.rig.failure().await, Failure::BadReceipt);
    deliver(&scene.member.gateway, &skipped);
    assert_eq!(scene.rig.failure().await, Failure::BadReceipt);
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
