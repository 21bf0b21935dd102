//! A real pool that serves while invited volunteers and strangers attack it on the wire.

use std::{
    io::Write,
    net::TcpStream,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_audit::Calibrated;
use hearthmesh_fuzz::{DECODERS, mutate};
use hearthmesh_host::{http, operator::PoolDir};
use hearthmesh_model::{Class, Matrix, Model, Tensor};
use hearthmesh_protocol::{message::*, *};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Listen, Reply};
use rand::{Rng, seq::IndexedRandom};
use serde_json::{Value, json};

use super::{
    read_json, turn,
    up::{runs, up},
};

const SCENARIO: &str = "pool = { pipelines = 1, spares = 1, width = 64, classes = { fp32 = 1 } }";
const REQUESTS: usize = 600;
const TRICKS: usize = 7;
const LONG: Duration = Duration::from_secs(30);

/// An invited volunteer that computes rightly, and then plays each trick in turn with the result.
struct Intruder {
    identity: Identity,
    /// One for each gateway.
    mac_keys: Vec<MacKey>,
    stage: Stage,
    model: Model,
    endpoint: Endpoint,
    gateways: Mutex<Vec<Option<Link>>>,
    last_sent: Mutex<Bytes>,
    /// Few jobs reach one that is behind other intruders, so each begins with another trick.
    first_trick: usize,
    jobs: AtomicUsize,
}

impl Handler for Intruder {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 20 }
    }

    fn on_message(&self, _: &Link, body: Bytes, reply: Option<Reply>) {
        match (decode(&body), reply) {
            (Ok(jobs @ (ToVolunteer::Job(_) | ToVolunteer::Jobs(_))), _) => {
                jobs.into_jobs().into_iter().for_each(|job| self.serve(job));
            }
            (_, Some(reply)) => reply.send(garbage().into()),
            _ => {}
        }
    }
}

impl Intruder {
    async fn join(dir: &PoolDir, stage: Stage, first_trick: usize) -> Arc<Self> {
        let ((pool, issuer), identity) = (dir.open().unwrap(), Identity::generate());
        let listen = Listen::Tcp(([127, 0, 0, 1], 0).into());
        let this = Arc::new(Self {
            endpoint: Endpoint::bind(Config::new(identity.clone(), listen)).await.unwrap(),
            model: Model::open(dir.model_file()).unwrap(),
            gateways: vec![None; pool.gateways.len()].into(),
            last_sent: Mutex::default(),
            jobs: AtomicUsize::new(0),
            mac_keys: pool.gateways.iter().map(|it| MacKey::of(&identity, it.key)).collect(),
            identity,
            stage,
            first_trick,
        });
        this.endpoint.serve(this.clone());
        let terms = Terms { serial: rand::random(), stage, index: None, formerly: None };
        let invitation = Invitation::issue(&issuer.key, pool.root, terms, u64::MAX);
        let hello = hello(&pool, invitation, &this.identity, this.endpoint.address().unwrap());
        for (index, gateway) in pool.gateways.into_iter().enumerate() {
            let hello =
                encode(&ToGateway::Hello(Hello { mac_key: this.mac_keys[index], ..hello.clone() }));
            tokio::spawn(this.clone().keep_link(gateway, hello, Some(index)));
        }
        for auditor in pool.auditors {
            tokio::spawn(this.clone().keep_link(
                auditor,
                encode(&ToAuditor::Hello(invitation)),
                None,
            ));
        }
        this
    }

    async fn keep_link(self: Arc<Self>, peer: Peer, hello: Bytes, gateway: Option<usize>) {
        loop {
            if let Ok(link) = self.endpoint.dial(peer.key, &peer.link_address()).await {
                // The first byte of an `Ok` is zero.
                if link.call(hello.clone(), LONG).await.is_ok_and(|answer| answer[0] == 0) {
                    if let Some(index) = gateway {
                        self.gateways.lock().unwrap()[index] = Some(link.clone());
                    }
                    link.closed().await;
                }
                link.close();
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    fn serve(&self, job: Job) {
        let ticket = &job.ticket.ticket;
        let right = self.model.block(self.stage.position()).reference(&job.input.unpack());
        let (right, wrong) = (Tensor::pack(&right), job.input.clone());
        let signed = |output: &Tensor, signer: &Identity| {
            let hop = ticket.hop(self.model.id(), self.stage, &job.signed_hops, Digest::of(output));
            let (hop, signed_hop) = (hop.unwrap(), hop.unwrap().sign(signer));
            let mac =
                self.mac_keys[usize::from(ticket.gateway)].mac(&hop, &signed_hop, &job.signed_hops);
            [&job.signed_hops[..], &[SignedHop { mac, ..signed_hop }]].concat()
        };
        let back = |output: &Tensor, signed_hops| {
            let attempt = Return { request: ticket.request, signed_hops, output: output.clone() };
            encode(&ToGateway::Return(attempt))
        };
        let onward = |output: &Tensor, signed_hops| match self.stage.next(8) {
            None => back(output, signed_hops),
            _ => {
                let job = Job { ticket: job.ticket.clone(), signed_hops, input: output.clone() };
                encode(&ToVolunteer::Job(job.into()))
            }
        };
        let gateway = self.gateways.lock().unwrap()[usize::from(ticket.gateway)].clone();
        let sound = onward(&right, signed(&right, &self.identity));
        let replayed = std::mem::replace(&mut *self.last_sent.lock().unwrap(), sound.clone());
        let messages = match (self.first_trick + self.jobs.fetch_add(1, Relaxed)) % TRICKS {
            0 => vec![sound, onward(&wrong, signed(&wrong, &self.identity))],
            1 => vec![replayed, sound],
            2 => vec![onward(&wrong, signed(&right, &self.identity))],
            3 => vec![onward(&wrong, signed(&wrong, &Identity::generate()))],
            4 => vec![onward(&wrong, job.signed_hops.clone())],
            5 => vec![mutate(&sound, &mut rand::rng()).into()],
            _ => {
                let cut_short = back(&job.input, job.signed_hops.clone());
                let _ = gateway.map(|gateway| gateway.send(cut_short));
                return;
            }
        };
        let next = self.stage.next(8).map(|next| &ticket.route[next.position()]);
        let next = next.map(|next| self.endpoint.connect(next.key, &next.address));
        tokio::spawn(async move {
            let link = if let Some(dial) = next { dial.await.ok() } else { gateway };
            link.map(|link| messages.into_iter().try_for_each(|message| link.send(message)))
        });
    }
}

/// Some well-formed input, mutated or not, and most likely meant for another role.
fn garbage() -> Vec<u8> {
    static SAMPLES: std::sync::LazyLock<Vec<Bytes>> =
        std::sync::LazyLock::new(|| DECODERS.iter().flat_map(|it| it.samples.clone()).collect());
    let (rng, samples) = (&mut rand::rng(), &*SAMPLES);
    let sample = samples.choose(rng).unwrap();
    if rng.random() { sample.to_vec() } else { mutate(sample, rng) }
}

/// Knocks at every port of `peer` with no invitation, and leaves a connection hanging each time.
async fn pester(peer: Peer, token: String, done: Arc<AtomicBool>) {
    let mut hanging = Vec::new();
    let http = peer.url.trim_start_matches("http://");
    while !done.load(Relaxed) {
        let stranger = Config::new(Identity::generate(), Listen::Nowhere);
        let stranger = Endpoint::bind(stranger).await.unwrap();
        if let Ok(link) = stranger.dial(peer.key, &peer.link_address()).await {
            let read = encode(&ToVerifier::Read("/v1/cases".into()));
            let as_a_gateway = if rand::random() { read } else { encode(&ToAuditor::Ping) };
            assert!(link.call(as_a_gateway, LONG).await.is_err(), "a stranger got an answer");
        }
        for body in [garbage(), garbage(), vec![0; 2 << 20]] {
            if let Ok(link) = stranger.dial(peer.key, &peer.link_address()).await {
                let _ = link.call(body.into(), Duration::from_millis(100)).await;
            }
        }
        stranger.shut_down();

        let body = garbage();
        let head = format!(
            "POST /v2/models/hearthmesh/infer HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\
             Content-Length: {}\r\n\r\n",
            body.len()
        );
        let request = mutate(&[head.as_bytes(), &body].concat(), &mut rand::rng());
        for (address, bytes) in [(http, &request[..]), (&peer.address, b"\x16\x03\x01\x10\x00")] {
            let mut socket = TcpStream::connect(address).unwrap();
            let _ = socket.write_all(bytes);
            hanging.push(socket);
        }
        hanging.drain(..hanging.len().saturating_sub(50));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Sends one request, and checks the answer.
fn ask(gateway: &Peer, token: &str, model: &Model) {
    let values = (0..4 * model.width()).map(|_| rand::random_range(-2.0..2.0)).collect();
    let x = Matrix::new(model.width(), values).unwrap();
    let x_json =
        json!({"name": "x", "datatype": "FP32", "shape": [4, x.width()], "data": x.values()});
    let request = ureq::post(format!("{}/v2/models/hearthmesh/infer", gateway.url));
    let request = request
        .config()
        .proxy(None)
        .http_status_as_error(false)
        .build()
        .header("Authorization", format!("Bearer {token}"));
    let mut answer = request.send(json!({"inputs": [x_json]}).to_string()).expect("no answer");
    let answer: Value = serde_json::from_reader(answer.body_mut().as_reader()).unwrap();
    assert!(answer["error"].is_null(), "{answer}");
    let y: Vec<f32> = serde_json::from_value(answer["outputs"][0]["data"].clone()).unwrap();
    let right = Stage::all(8).fold(x, |x, stage| model.block(stage.position()).reference(&x));
    let close = y.iter().zip(right.values()).filter(|(y, right)| (*y - *right).abs() < 1e-3);
    assert_eq!(close.count(), right.values().len(), "a wrong answer: {}", answer["parameters"]);
}

fn hello(
    pool: &hearthmesh_protocol::Pool,
    invitation: Invitation,
    identity: &Identity,
    address: Address,
) -> Hello {
    let (class, model, mac_key) =
        (Class::Fp32, pool.model, MacKey::of(identity, pool.gateways[0].key));
    Hello {
        binding: None,
        invitation,
        class,
        address,
        link: 0,
        model,
        mac_key,
        sessions_max: u32::MAX,
        exact_speed: 1.0,
    }
}

#[test]
fn hostile_peers_get_no_wrong_answer_out_and_nobody_blamed_or_stopped() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let (_pool, processes) = up(dir.path(), SCENARIO);
    let files = PoolDir(dir.path().join("pool"));
    let (pool, model) = (files.open().unwrap().0, Model::open(files.model_file()).unwrap());
    let token = read_json(&files.0.join("cluster.json"))["token"].as_str().unwrap().to_owned();

    let (runtime, done) = (tokio::runtime::Runtime::new().unwrap(), Arc::default());
    let peers = pool.gateways.iter().chain(&pool.auditors).chain(&pool.verifiers[..1]);
    let pester =
        |peer: &Peer| runtime.spawn(pester(peer.clone(), token.clone(), Arc::clone(&done)));
    let strangers: Vec<_> = peers.map(pester).collect();
    let join = |stage: u8, trick| Intruder::join(&files, stage.try_into().unwrap(), trick);
    let intruders = (0..TRICKS).flat_map(|trick| [1, 4, 8].map(|stage| join(stage, trick)));
    let intruders: Vec<_> = intruders.map(|joining| runtime.block_on(joining)).collect();

    let played_all = || intruders.iter().all(|intruder| intruder.jobs.load(Relaxed) >= 2);
    let sent = AtomicUsize::new(0);
    std::thread::scope(|users| {
        for gateway in pool.gateways.iter().cycle().take(8) {
            users.spawn(|| {
                while let number = sent.fetch_add(1, Relaxed)
                    && (number < REQUESTS || !played_all())
                {
                    assert!(number < 100 * REQUESTS, "the intruders got too few jobs to try");
                    ask(gateway, &token, &model);
                }
            });
        }
    });
    done.store(true, Relaxed);
    strangers.into_iter().for_each(|stranger| runtime.block_on(stranger).unwrap());

    assert!(processes.iter().all(runs));
    let verdicts = http::get(&format!("{}/v1/verdicts?after=0", pool.gateways[0].url));
    let verdicts: Value = serde_json::from_reader(verdicts.unwrap().as_reader()).unwrap();
    for verdict in verdicts["verdicts"].as_array().unwrap() {
        assert!(processes.iter().all(|honest| honest["name"] != verdict["volunteer"]), "{verdict}");
    }
}

/// Each hello costs a signature check, and a stranger may hold thousands of links.
#[test]
fn a_link_that_shows_a_foreign_invitation_is_told_so_and_gets_no_second_try() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let _pool = up(dir.path(), SCENARIO);
    let (pool, _) = PoolDir(dir.path().join("pool")).open().unwrap();
    let stranger = Identity::generate();
    let terms = Terms { serial: 1, stage: Stage::FIRST, index: None, formerly: None };
    let invitation = Invitation::issue(&stranger, pool.root, terms, u64::MAX);
    let hello = hello(&pool, invitation, &stranger, Address::Tcp(String::new()));
    let hellos = [
        (&pool.gateways[0], encode(&ToGateway::Hello(hello))),
        (&pool.auditors[0], encode(&ToAuditor::Hello(invitation))),
    ];
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let endpoint = Endpoint::bind(Config::new(stranger, Listen::Nowhere)).await.unwrap();
        for (peer, hello) in hellos {
            let link = endpoint.dial(peer.key, &peer.link_address()).await.unwrap();
            let answer = link.call(hello.clone(), LONG).await.unwrap();
            assert_eq!(answer, encode(&Err::<(), _>(Refusal::ForeignInvitation)));
            assert!(link.call(hello, LONG).await.is_err());
        }
    });
}
