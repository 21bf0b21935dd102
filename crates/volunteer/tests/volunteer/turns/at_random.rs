//! The thief of a gateway's key sends whatever it likes, and all that gets signed is recomputed.
//! `HEARTHMESH_ROUNDS` makes it go on for longer.

use hearthmesh_engine::BackendError;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const ROUNDS: u64 = 400;
const MOVES: usize = 40;

/// Has room for few sessions, and now and then fails a step that it has computed.
struct Poor(Arc<dyn Backend>);

impl Backend for Poor {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        let fails = |step: &Step| step.session != Step::ALONE && rand::random_bool(0.02);
        let each = steps.iter().zip(self.0.run_steps(steps));
        each.map(|(step, y)| if fails(step) { Err(BackendError::Full) } else { y }).collect()
    }

    fn close(&self, session: u64) {
        self.0.close(session);
    }

    fn sessions_max(&self) -> u32 {
        3
    }
}

struct Thief {
    scene: Scene,
    rng: StdRng,
    attempts: Vec<Attempt>,
    sent: Vec<Job>,
    /// All rows so far of each step that was sent, by their hash.
    inputs: HashMap<[u8; 32], Tensor>,
    /// How many attempts had each name. A namesake may hide a hop.
    names: HashMap<RequestId, usize>,
}

impl Thief {
    /// Time has to pass, or its tickets would soon be too old.
    fn attempt(&self) -> Attempt {
        let mut attempt = self.scene.attempt();
        attempt.ticket.issued_ms += self.names.len() as u64;
        attempt
    }

    fn rows(&mut self) -> Tensor {
        let (rng, width) = (&mut self.rng, self.scene.rig.pool.width);
        let rows = *[1, 1, 1, 2, 5, 9, 10, 17].choose(rng).unwrap();
        let sizes = [0.0, 1e-42, 1e-20, 1e20, f32::MAX];
        let size = if rng.random_bool(0.1) { *sizes.choose(rng).unwrap() } else { 1.0 };
        let values = (0..rows * width).map(|_| size * rng.random_range(-1.0..1.0)).collect();
        Tensor::round(&Matrix::new(width, values).unwrap(), Element::F32)
    }

    fn name(&mut self) -> RequestId {
        let taken = self.attempts.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.15));
        let name = taken.map_or_else(|| RequestId(self.rng.random()), |it| it.ticket.request);
        *self.names.entry(name).or_default() += 1;
        name
    }

    fn begin(&mut self) {
        let mut attempt = self.attempt();
        attempt.ticket.request = self.name();
        self.attempts.push(attempt);
        self.step(self.attempts.len() - 1);
    }

    fn step(&mut self, at: usize) {
        let (input, before) = (self.rows(), self.attempts[at].clone());
        let (rng, attempt) = (&mut self.rng, &mut self.attempts[at]);
        let row = attempt.ticket.rows;
        while row > 0 && rng.random_bool(0.25) {
            let back = *[0, 1, 3, row / 2, row, u32::MAX].choose(rng).unwrap();
            attempt.ticket.rewinds.0.push(Rewind { row, back });
        }
        let Job { ticket: MacTicket { mut ticket, .. }, signed_hops, mut input } =
            self.scene.job(attempt, input);
        self.inputs.insert(ticket.input.unwrap().hash, joined(&attempt.input));
        let fault = rng.random_range(0..80);
        match fault {
            0 => return,
            1 => ticket.input = None,
            2 => ticket.input = Some(Digest::of(&input)),
            3 => ticket.is_only_step = true,
            4 => ticket.rows = rng.random_range(0..ticket.rows),
            5 => ticket.position = rng.random_range(0..ticket.rows),
            6 => ticket.rewinds.0.clear(),
            7 => ticket.rewinds.0.push(Rewind { row: rng.random_range(0..2 * row + 2), back: 2 }),
            8 => ticket.first = Some(RequestId(rng.random())),
            9 => input = Tensor::round(&input.unpack(), Element::F16),
            10 => {
                let nan = vec![0xff; input.bytes().len()].into();
                input = Tensor::new(Element::F32, input.width(), nan).unwrap();
                ticket.input = before.digest.clone().add(&input);
            }
            _ => {}
        }
        self.inputs.insert(Digest::of(&input).hash, input.clone());
        // It goes on as if that step had not been, or as if it had been in order.
        if fault <= 10 && row > 0 && rng.random() {
            *attempt = before;
        }
        let job = Job { ticket: self.scene.rig.mac(ticket), signed_hops, input };
        deliver(&self.scene.member.gateway, &job);
        self.sent.push(job);
    }

    async fn resume(&mut self, at: usize) {
        let Attempt { ticket: earlier, input, .. } = self.attempts[at].clone();
        let unbroken = (earlier.rewinds.unbroken(earlier.rows as usize) as u32).max(1);
        let most = if self.rng.random_bool(0.7) { unbroken } else { earlier.rows };
        let (request, rows) = (self.name(), self.rng.random_range(1..=most));
        let call = encode(&ToVolunteer::Resume(Resume {
            earlier: earlier.request,
            request,
            rows,
            begun: self.scene.rig.begun.get(),
        }));
        let is_taken = self.scene.member.gateway.call(call, LONG).await.is_ok();
        let mut attempt = self.attempt();
        attempt.ticket.first = earlier.first.or(Some(earlier.request));
        attempt.ticket.request = request;
        self.scene.job(&mut attempt, Tensor::join(&input, 0..rows as usize).unwrap());
        if is_taken || self.rng.random_bool(0.3) {
            self.attempts.push(attempt);
        }
    }

    fn tell(&self, at: usize, message: fn(RequestId) -> ToVolunteer) {
        self.scene.member.gateway.send(encode(&message(self.attempts[at].ticket.request))).unwrap();
    }

    async fn play(&mut self) {
        let (gate, mut held) = (self.scene.gate.clone(), None);
        self.begin();
        for _ in 0..MOVES {
            let back = *[1, 1, 1, 2, 3].choose(&mut self.rng).unwrap();
            let at = self.attempts.len().saturating_sub(back);
            match self.rng.random_range(0..40) {
                0..3 => self.begin(),
                3 => self.tell(at, ToVolunteer::Park),
                4 => self.tell(at, ToVolunteer::Close),
                5 => self.resume(at).await,
                6..11 => {
                    self.tell(at, ToVolunteer::Park);
                    self.resume(at).await;
                }
                11 => {
                    let again = self.sent.choose(&mut self.rng);
                    again.inspect(|job| deliver(&self.scene.member.gateway, job));
                }
                // Steps pile up while the backend is held.
                12..20 => {
                    self.scene.ping().await;
                    let was_held = held.take().is_some();
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    if !was_held {
                        held = Some(gate.1.lock().await);
                    }
                }
                _ => self.step(at),
            }
        }
    }

    /// Recomputes all that was signed, and has it opened. Gives its tickets.
    async fn audit(&mut self) -> Vec<Ticket> {
        // An only step waits for most of those before it. The next round hears the rest.
        let mut last = self.attempt();
        last.ticket.is_only_step = true;
        self.scene.send(&mut last, 1);
        let (Scene { rig, member, .. }, mut tickets) = (&mut self.scene, Vec::new());
        loop {
            let Ok(ToVolunteer::Job(job)) = decode(&rig.gateway.hear().await.1) else { continue };
            let (ticket, signed) = (job.ticket.ticket, job.signed_hops[0].output);
            if ticket.request == last.ticket.request {
                return tickets;
            }
            let mut x = self.inputs[&ticket.input.unwrap().hash].unpack();
            x.rewinds = ticket.rewinds.clone();
            let right = Tensor::round(&rig.model.reference(0, &x), Element::F32);
            assert!(ticket.fits(&right) && Digest::of(&right) == signed, "a hit: {ticket:?}");
            if self.names[&ticket.request] == 1 {
                let Opening { input, output } = member.open(ticket.request, x.rows()).await;
                assert_eq!(input.as_ref().map(Digest::of), ticket.input, "{ticket:?}");
                assert_eq!(output, Some(right));
            }
            tickets.push(ticket);
        }
    }
}

#[tokio::test]
async fn whatever_a_gateway_sends_all_that_is_signed_is_right_and_can_be_opened() {
    let model = Model::open_or_split("tiny".as_ref(), 8).unwrap();
    let backend = Arc::new(Poor(open_exact(&model, 0, &Options::default(), 0).unwrap()));
    let (scene, rng) = (Scene::new(model, backend, 512).await, StdRng::seed_from_u64(0));
    let (attempts, sent, inputs, names) = Default::default();
    let (mut thief, mut signed) = (Thief { scene, rng, attempts, sent, inputs, names }, Vec::new());
    let rounds = std::env::var("HEARTHMESH_ROUNDS").map_or(ROUNDS, |it| it.parse().unwrap());
    for _ in 0..rounds {
        thief.play().await;
        signed.extend(thief.audit().await);
        (0..thief.attempts.len()).for_each(|at| thief.tell(at, ToVolunteer::Close));
        (thief.attempts, thief.sent) = Default::default();
    }
    let hardest = signed.iter().filter(|it| it.first.is_some() && !it.rewinds.0.is_empty()).count();
    println!("{} steps were signed, {hardest} of them reused and rewound", signed.len());
    assert!(hardest as u64 > rounds / 40);
}
