//! Attacks through a cache that is taken over, on the real engine in `exact`.

use hearthmesh_audit::is_hit;
use hearthmesh_engine::{Backend, Computed, Options, Step, open_exact};
use hearthmesh_model::Rewind;
use hearthmesh_protocol::{RowProof, RunningDigest, message::Resume};

use super::*;

mod at_random;

/// Waits while the test holds the lock.
struct Gated(Arc<dyn Backend>, tokio::sync::Mutex<()>);

impl Backend for Gated {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        drop(self.1.blocking_lock());
        self.0.run_steps(steps)
    }

    fn close(&self, session: u64) {
        self.0.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.0.sessions_max()
    }
}

struct Scene {
    rig: Rig,
    member: Member,
    gate: Arc<Gated>,
    _hops_dir: tempfile::TempDir,
}

/// What a gateway knows of an attempt.
#[derive(Clone)]
struct Attempt {
    ticket: Ticket,
    digest: RunningDigest,
    input: Vec<Tensor>,
    output: Vec<Tensor>,
}

fn joined(steps: &[Tensor]) -> Tensor {
    Tensor::join(steps, 0..steps.iter().map(Tensor::rows).sum()).unwrap()
}

impl Scene {
    async fn new(model: Model, backend: Arc<dyn Backend>, max_rows: usize) -> Self {
        let mut rig = Rig::new(true).await;
        let pool =
            Pool { model: model.id(), width: model.width(), max_rows, ..(*rig.pool).clone() };
        (rig.pool, rig.model) = (pool.into(), model);
        let (gate, dir) = (Arc::new(Gated(backend, ().into())), tempfile::tempdir().unwrap());
        let (class, backend, hops_dir) = (Class::Exact, gate.clone(), Some(dir.path().into()));
        let member = rig.join(Config { class, backend, hops_dir, ..rig.config(stage(1)) }).await;
        Self { rig, member, gate, _hops_dir: dir }
    }

    async fn tiny() -> Self {
        let model = Model::open_or_split("tiny".as_ref(), 8).unwrap();
        let backend = open_exact(&model, 0, &Options::default(), 0).unwrap();
        Self::new(model, backend, 512).await
    }

    fn attempt(&self) -> Attempt {
        let (ticket, width) =
            (self.rig.ticket(&[&self.member.waypoint], &input(1)), self.rig.pool.width);
        let ticket = Ticket { rows: 0, is_only_step: false, width: width as u32, ..ticket };
        Attempt { ticket, digest: RunningDigest::default(), input: Vec::new(), output: Vec::new() }
    }

    fn job(&self, attempt: &mut Attempt, input: Tensor) -> Job {
        let ticket = &mut attempt.ticket;
        (ticket.position, ticket.rows) = (ticket.rows, ticket.rows + input.rows() as u32);
        ticket.input = attempt.digest.add(&input);
        attempt.input.push(input.clone());
        Job { ticket: self.rig.mac(ticket.clone()), signed_hops: Vec::new(), input }
    }

    fn rows(&self, rows: usize) -> Tensor {
        let width = self.rig.pool.width;
        let values = (0..rows * width).map(|at| (at % 97) as f32 / 97.0 - 0.5).collect();
        Tensor::round(&Matrix::new(width, values).unwrap(), Element::F32)
    }

    fn send(&self, attempt: &mut Attempt, rows: usize) {
        deliver(&self.member.gateway, &self.job(attempt, self.rows(rows)));
    }

    async fn step(&mut self, attempt: &mut Attempt, rows: usize) {
        self.send(attempt, rows);
        attempt.output.push(self.rig.passed_on().await.input);
    }

    async fn parked(&mut self, steps: &[usize]) -> Attempt {
        let mut attempt = self.attempt();
        for rows in steps {
            self.step(&mut attempt, *rows).await;
        }
        self.member.gateway.send(encode(&ToVolunteer::Park(attempt.ticket.request))).unwrap();
        attempt
    }

    /// None if the volunteer declines.
    async fn resume(&self, earlier: &Attempt, request: RequestId, rows: u32) -> Option<Attempt> {
        let resume =
            Resume { earlier: earlier.ticket.request, request, rows, begun: self.rig.begun.get() };
        self.member.gateway.call(encode(&ToVolunteer::Resume(resume)), LONG).await.ok()?;
        let cut = |steps| Tensor::join(steps, 0..rows as usize).unwrap();
        let mut attempt = Attempt { output: vec![cut(&earlier.output)], ..self.attempt() };
        (attempt.ticket.request, attempt.ticket.first) = (request, Some(earlier.ticket.request));
        self.job(&mut attempt, cut(&earlier.input));
        Some(attempt)
    }

    /// Returns once the volunteer has taken all that was sent.
    async fn ping(&self) {
        self.member.gateway.call(encode(&ToVolunteer::Ping), LONG).await.unwrap();
    }

    /// Hears out the rest of `attempt`. Whether anything that was signed for it makes a hit at `row`.
    async fn is_framed(&mut self, mut attempt: Attempt, row: usize) -> bool {
        while let Ok((_, body, _)) = timeout(Duration::from_secs(1), self.rig.gateway.hear()).await
        {
            let Ok(ToVolunteer::Job(job)) = decode(&body) else { continue };
            let Job { ticket: MacTicket { ticket, .. }, signed_hops, input: output } = *job;
            if ticket.request != attempt.ticket.request {
                continue;
            }
            attempt.output.push(output);
            let hop = ticket.check(self.rig.pool.model, stage(1), &signed_hops).unwrap();
            let input = Tensor::join(&attempt.input, 0..ticket.rows as usize).unwrap();
            let proof = RowProof::cut(&hop, (&input, 0..row + 1), (&joined(&attempt.output), row));
            if is_hit(&self.rig.model, &proof, 2.0) {
                return true;
            }
        }
        false
    }
}

#[tokio::test]
async fn a_chunk_is_not_signed_ahead_of_a_single_row_before_it() {
    let mut scene = Scene::tiny().await;
    let earlier = scene.parked(&[20]).await;
    let mut later = scene.resume(&earlier, RequestId(rand::random()), 8).await.unwrap();
    // After a token it is a chunk's turn.
    let (mut stream, gate) = (scene.attempt(), scene.gate.clone());
    scene.step(&mut stream, 2).await;
    let held = gate.1.lock().await;
    scene.send(&mut stream, 1);
    tokio::time::sleep(Duration::from_millis(200)).await;
    [1, 20].into_iter().for_each(|rows| scene.send(&mut later, rows));
    scene.ping().await;
    drop(held);
    assert!(!scene.is_framed(later, 8).await);
}

#[tokio::test]
async fn a_session_whose_name_is_given_to_another_still_ends_at_its_first_failure() {
    let mut scene = Scene::tiny().await;
    let (other, mut attempt, gate) =
        (scene.parked(&[4]).await, scene.attempt(), scene.gate.clone());
    scene.step(&mut attempt, 4).await;
    let held = gate.1.lock().await;
    let mut unvouched = scene.job(&mut attempt, scene.rows(2));
    unvouched.ticket = scene.rig.mac(Ticket { input: None, ..unvouched.ticket.ticket });
    deliver(&scene.member.gateway, &unvouched);
    scene.send(&mut attempt, 3);
    scene.resume(&other, attempt.ticket.request, 4).await;
    drop(held);
    assert!(!scene.is_framed(attempt, 4).await);
}

/// The chunk is never signed, but if it ran first it would have overwritten the rows before the single one.
#[tokio::test]
async fn a_chunk_that_rewinds_spoils_no_row_before_it() {
    let mut scene = Scene::tiny().await;
    let earlier = scene.parked(&[8]).await;
    let mut later = scene.resume(&earlier, RequestId(rand::random()), 8).await.unwrap();
    let (mut stream, gate) = (scene.attempt(), scene.gate.clone());
    scene.step(&mut stream, 2).await;
    let held = gate.1.lock().await;
    scene.send(&mut stream, 1);
    tokio::time::sleep(Duration::from_millis(200)).await;
    scene.send(&mut later, 1);
    later.ticket.rewinds.0.push(Rewind { row: 9, back: 8 });
    scene.send(&mut later, 20);
    // Another session takes its name, and so its place when it is to be closed.
    let mut namesake = scene.attempt();
    namesake.ticket.request = later.ticket.request;
    let mut job = scene.job(&mut namesake, scene.rows(1));
    job.input = scene.rows(2);
    deliver(&scene.member.gateway, &job);
    scene.ping().await;
    drop(held);
    assert!(!scene.is_framed(later, 8).await);
}

/// Each is as large as 1,024 rows of a 7B model. Any user can send both at once.
#[tokio::test]
async fn long_conversations_that_go_on_together_can_all_be_opened() {
    const STEPS: [usize; 64] = [2_048; _];
    let rows: usize = STEPS.iter().sum();
    let echo = Arc::new(|x: &Tensor| Ok(x.clone()));
    let mut scene = Scene::new(Model::generate(1, WIDTH), echo, 2 * rows).await;
    let earlier = [scene.parked(&STEPS).await, scene.parked(&STEPS).await];
    let later = earlier.iter().map(|it| scene.resume(it, RequestId(rand::random()), rows as u32));
    let mut later: Vec<_> = futures::future::join_all(later).await.into_iter().flatten().collect();
    assert!(!later.is_empty());
    for attempt in &mut later {
        scene.step(attempt, 1).await;
    }
    scene.member.auditor.accept(usize::MAX);
    for Attempt { ticket, .. } in later {
        let opening = scene.member.open(ticket.request, ticket.rows as usize).await;
        assert_eq!(opening.input.as_ref().map(Digest::of), ticket.input);
    }
}

/// On a large model, a later turn's first step takes this long to get through the stages before.
#[tokio::test]
async fn rows_that_were_taken_over_are_kept_however_late_their_first_step_is() {
    let echo = Arc::new(|x: &Tensor| Ok(x.clone()));
    let mut scene = Scene::new(Model::generate(1, WIDTH), echo, 40_000).await;
    // They fill a file, so the copy has one to itself.
    let earlier = scene.parked(&[2_048; 16]).await;
    let mut later = scene.resume(&earlier, RequestId(rand::random()), 16 * 2_048).await.unwrap();
    tokio::time::sleep(Duration::from_millis(10_100)).await;
    let mut other = scene.attempt();
    other.ticket.needed_ms = other.ticket.issued_ms - 60_000;
    scene.step(&mut other, 1).await;
    scene.step(&mut later, 1).await;
    scene.member.auditor.accept(usize::MAX);
    let opening = scene.member.open(later.ticket.request, later.ticket.rows as usize).await;
    assert_eq!(opening.input.as_ref().map(Digest::of), later.ticket.input);
}
