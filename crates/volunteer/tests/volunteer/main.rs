//! Real volunteers on loopback, with the test in the place of the gateway and the auditor.

mod backends;
mod disk;
mod hostile;
mod serving;
mod sessions;
mod turns;

use std::{
    cell::Cell,
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_audit::Calibrated;
use hearthmesh_emulator::Arithmetic;
use hearthmesh_model::{Class, Element, Matrix, Model, Tensor};
use hearthmesh_protocol::{
    Address, Digest, Identity, Invitation, MacKey, MacTicket, Name, Peer, Pool, PublicKey,
    RequestId, Stage, Standing, Terms, Ticket, Waypoint, decode, encode,
    message::{Failure, Job, Open, Opening, Refusal, Return, ToGateway, ToVolunteer, Welcome},
};
use hearthmesh_transport::{Admission, Endpoint, Handler, Link, Listen, Reply};
use hearthmesh_volunteer::{Config, Volunteer};
use tokio::{net::TcpSocket, sync::mpsc, time::timeout};

/// Longer than anything here takes, even on a busy machine.
const LONG: Duration = Duration::from_secs(30);
const WIDTH: usize = 32;
const CLASS: Class = Class::Fp16;

type Heard = (Link, Bytes, Option<Reply>);

/// An endpoint whose messages the test reads.
struct FakePeer {
    identity: Identity,
    endpoint: Endpoint,
    heard: mpsc::UnboundedReceiver<Heard>,
    /// What volunteers that were behind said an attempt costs. A busy machine can make any say so.
    costs_us: Vec<u32>,
    /// How many have come. Their steps are heard one by one.
    convoys: Arc<AtomicUsize>,
    /// Bound and not listening, so that the system gives its port to nobody else while it is down.
    _port: TcpSocket,
}

struct Ear {
    heard: mpsc::UnboundedSender<Heard>,
    latest_tickets: parking_lot::Mutex<HashMap<RequestId, Ticket>>,
    convoys: Arc<AtomicUsize>,
}

impl Ear {
    /// If `body` is a job, its ticket is made whole, as the next stage would.
    fn restored(&self, body: Bytes) -> Bytes {
        let Ok(ToVolunteer::Job(mut job)) = decode(&body) else { return body };
        let (mut tickets, request) = (self.latest_tickets.lock(), job.ticket.ticket.request);
        if job.ticket.is_abridged() {
            job.ticket.restore(&tickets[&request]);
        }
        tickets.insert(request, job.ticket.ticket.clone());
        encode(&ToVolunteer::Job(job))
    }
}

impl Handler for Ear {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 20 }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let steps = match (decode(&body), decode(&body)) {
            (Ok(ToGateway::Line(_) | ToGateway::NeedsExact(_)), _) => return,
            (Ok(convoy @ ToGateway::Returns(_)), _) => Vec::from_iter(
                convoy.into_returns().into_iter().map(|it| encode(&ToGateway::Return(it))),
            ),
            (_, Ok(convoy @ ToVolunteer::Jobs(_))) => convoy
                .into_jobs()
                .into_iter()
                .map(|it| encode(&ToVolunteer::Job(it.into())))
                .collect(),
            _ => return drop(self.heard.send((link.clone(), self.restored(body), reply))),
        };
        self.convoys.fetch_add(1, Relaxed);
        steps
            .into_iter()
            .for_each(|it| _ = self.heard.send((link.clone(), self.restored(it), None)));
    }
}

impl FakePeer {
    async fn new() -> Self {
        Self::at(Identity::generate(), "127.0.0.1:0").await
    }

    async fn at(identity: Identity, address: &str) -> Self {
        Self::with(identity, address, |config| config).await
    }

    async fn with(
        identity: Identity,
        address: &str,
        change: fn(hearthmesh_transport::Config) -> hearthmesh_transport::Config,
    ) -> Self {
        let held = TcpSocket::new_v4().unwrap();
        held.set_reuseaddr(true).unwrap();
        held.bind(address.parse().unwrap()).unwrap();
        let listen = Listen::Tcp(held.local_addr().unwrap());
        let config = change(hearthmesh_transport::Config::new(identity.clone(), listen));
        let endpoint = Endpoint::bind(config).await.unwrap();
        let (ear, heard) = mpsc::unbounded_channel();
        let (latest_tickets, convoys): (_, Arc<AtomicUsize>) = Default::default();
        endpoint.serve(Arc::new(Ear { heard: ear, latest_tickets, convoys: convoys.clone() }));
        Self { identity, endpoint, heard, costs_us: Vec::new(), convoys, _port: held }
    }

    fn peer(&self) -> Peer {
        let Some(Address::Tcp(address)) = self.endpoint.address() else { unreachable!() };
        Peer {
            key: self.identity.public_key(),
            address,
            url: String::new(),
            cell: Default::default(),
        }
    }

    fn waypoint(&self) -> Waypoint {
        Waypoint {
            key: self.peer().key,
            class: CLASS,
            address: self.peer().link_address(),
            link: 0,
        }
    }

    async fn hear(&mut self) -> Heard {
        loop {
            let heard = timeout(LONG, self.heard.recv()).await.expect("nothing came").unwrap();
            let Ok(ToGateway::Behind(cost_us)) = decode(&heard.1) else { return heard };
            self.costs_us.push(cost_us);
        }
    }

    async fn dial(&self, to: &Waypoint) -> Link {
        self.endpoint.dial(to.key, &to.address).await.unwrap()
    }
}

/// A pool whose trusted nodes are played by the test.
struct Rig {
    model: Model,
    pool: Arc<Pool>,
    gateway: FakePeer,
    auditor: FakePeer,
    mac_keys: HashMap<PublicKey, MacKey>,
    /// The attempts that the gateway has begun, all with the same volunteers.
    begun: Cell<u64>,
}

/// A volunteer that has joined, and the links that it made.
struct Member {
    volunteer: Volunteer,
    waypoint: Waypoint,
    gateway: Link,
    auditor: Link,
}

fn stage(number: u8) -> Stage {
    number.try_into().unwrap()
}

fn input(rows: usize) -> Tensor {
    let values = (0..rows * WIDTH).map(|_| rand::random_range(-2.0..2.0)).collect();
    Tensor::round(&Matrix::new(WIDTH, values).unwrap(), Element::F32)
}

fn deliver(link: &Link, job: &Job) {
    link.send(encode(&ToVolunteer::Job(Box::new(job.clone())))).unwrap();
}

fn ask_to_open(request: RequestId, rows: usize) -> Bytes {
    encode(&ToVolunteer::Open(Open { request, rows: rows as u32, input: true, output: true }))
}

impl Member {
    async fn open(&self, request: RequestId, rows: usize) -> Opening {
        decode(&self.auditor.call(ask_to_open(request, rows), LONG).await.unwrap()).unwrap()
    }
}

impl Rig {
    async fn new(verification: bool) -> Self {
        let model = Model::generate(1, WIDTH);
        let (gateway, auditor) = (FakePeer::new().await, FakePeer::new().await);
        let pool = Arc::new(Pool {
            model: model.id(),
            stages: model.stages(),
            width: WIDTH,
            max_rows: 512,
            verification,
            gateways: vec![gateway.peer()],
            auditors: vec![auditor.peer()],
            ..Pool::default()
        });
        Self { model, pool, gateway, auditor, mac_keys: HashMap::new(), begun: Cell::new(0) }
    }

    fn config(&self, stage: Stage) -> Config {
        let terms = Terms { serial: rand::random(), stage, index: None, formerly: None };
        let invitation = Invitation::from(terms);
        let block = self.model.block(stage.position());
        let backends = [CLASS, Class::Exact]
            .map(|class| hearthmesh_emulator::backend(block.clone(), Arithmetic::noisiest(class)));
        Config::new(Identity::generate(), self.pool.clone(), invitation, CLASS, backends)
    }

    async fn join(&mut self, config: Config) -> Member {
        let volunteer = Volunteer::start(config).await.unwrap();
        let (gateway, waypoint) = self.answer_hello(Ok(())).await;
        let (auditor, _, reply) = self.auditor.hear().await;
        reply.unwrap().send(encode(&Ok::<(), Refusal>(())));
        volunteer.joined().await.unwrap();
        Member { volunteer, waypoint, gateway, auditor }
    }

    async fn answer_hello(&mut self, answer: Result<(), Refusal>) -> (Link, Waypoint) {
        let (link, body, reply) = self.gateway.hear().await;
        let Ok(ToGateway::Hello(hello)) = decode(&body) else { panic!("not a hello") };
        self.mac_keys.insert(link.peer(), hello.mac_key);
        let name = Name { stage: hello.invitation.terms.stage, index: 0 };
        reply.unwrap().send(encode(&answer.map(|()| Welcome {
            name,
            standing: Standing::Serving,
            binding: None,
        })));
        let waypoint = Waypoint {
            key: link.peer(),
            class: hello.class,
            address: hello.address,
            link: hello.link,
        };
        (link, waypoint)
    }

    /// A ticket whose route begins with `route`; the gateway stands in for the rest.
    fn ticket(&self, route: &[&Waypoint], input: &Tensor) -> Ticket {
        let rest = self.gateway.waypoint();
        self.begun.update(|begun| begun + 1);
        Ticket {
            rewinds: Default::default(),
            request: RequestId(rand::random()),
            first: None,
            gateway: 0,
            issued_ms: 1_000_000,
            position: 0,
            is_only_step: true,
            is_replay: false,
            needed_ms: 0,
            begun: [self.begun.get(); 8].into_iter().collect(),
            rows: input.rows() as u32,
            width: WIDTH as u32,
            input: self.pool.verification.then(|| Digest::of(input)),
            route: (0..8)
                .map(|at| route.get(at).copied().unwrap_or(&rest).clone().into())
                .collect(),
        }
    }

    fn mac(&self, ticket: Ticket) -> MacTicket {
        let key = |at: &Arc<Waypoint>| self.mac_keys.get(&at.key).copied();
        let keys = ticket.route.iter().map(key);
        let keys: Vec<_> = keys
            .map(|key| key.unwrap_or(MacKey::of(&self.gateway.identity, PublicKey::default())))
            .collect();
        ticket.mac(&keys)
    }

    fn job(&self, route: &[&Waypoint], input: Tensor) -> Job {
        let ticket = self.mac(self.ticket(route, &input));
        Job { ticket, signed_hops: Vec::new(), input }
    }

    /// The next job that reaches the gateway where it stands in for a stage.
    async fn passed_on(&mut self) -> Job {
        match decode(&self.gateway.hear().await.1) {
            Ok(ToVolunteer::Job(job)) => *job,
            other => panic!("not a job: {other:?}"),
        }
    }

    async fn returned(&mut self) -> Return {
        match decode(&self.gateway.hear().await.1) {
            Ok(ToGateway::Return(attempt)) => attempt,
            other => panic!("not a return: {other:?}"),
        }
    }

    async fn failure(&mut self) -> Failure {
        match decode(&self.gateway.hear().await.1) {
            Ok(ToGateway::Failure(_, failure)) => failure,
            other => panic!("not a failure: {other:?}"),
        }
    }

    /// Runs one hop through a volunteer of the first stage.
    async fn hop(&mut self, member: &Member, rows: usize) -> (RequestId, Tensor, Tensor) {
        let job = self.job(&[&member.waypoint], input(rows));
        deliver(&member.gateway, &job);
        (job.ticket.ticket.request, job.input, self.passed_on().await.input)
    }
}
