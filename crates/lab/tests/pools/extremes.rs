//! A serving gateway hears the extremes of every number that a volunteer states of itself.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use hearthmesh_engine::{Backend, Options, Step, open_exact};
use hearthmesh_host::operator::PoolDir;
use hearthmesh_model::{Class, Model};
use hearthmesh_protocol::{message::*, *};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Listen, Reply};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::{
    read_json, turn,
    up::{signal, up},
};

/// With a draft model, gateways reckon what a further row would cost on each line.
const SCENARIO: &str = r#"
    [pool]
    model = "tiny"
    weights = "w8"
    draft_model = "tiny"
    classes = { exact = 1 }
    uplink_mbit = [5, 20]
    stages = 2
    pipelines = 1
    spares = 0
    gateways = 1
    verifiers = 1
"#;
const LONG: Duration = Duration::from_secs(30);

/// All that a volunteer states of itself.
#[derive(Clone, Copy, Debug)]
struct Claims {
    sessions_max: u32,
    exact_speed: f32,
    row_time: Duration,
    attempt_cost_us: u32,
}

/// The only volunteer of the last stage. It computes rightly.
struct Claimant {
    identity: Identity,
    model: Model,
    stage: Stage,
    backend: Arc<dyn Backend>,
    gateway: Mutex<Option<Link>>,
    sessions: Mutex<HashMap<RequestId, OpenSession>>,
}

struct OpenSession {
    number: u64,
    first_ticket: Ticket,
    outputs: RunningDigest,
}

impl Handler for Claimant {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 20 }
    }

    fn on_message(&self, _: &Link, body: Bytes, reply: Option<Reply>) {
        match (decode(&body), reply) {
            (Ok(ToVolunteer::Ping), Some(reply)) => reply.send(Bytes::new()),
            (Ok(other), None) => other.into_jobs().into_iter().for_each(|job| _ = self.serve(job)),
            _ => {}
        }
    }
}

impl Claimant {
    fn serve(&self, Job { mut ticket, mut signed_hops, input }: Job) -> Option<()> {
        let (mut sessions, request) = (self.sessions.lock(), ticket.ticket.request);
        let session = sessions.entry(request).or_insert_with(|| OpenSession {
            number: rand::random_range(1..1 << 50),
            first_ticket: ticket.ticket.clone(),
            outputs: RunningDigest::default(),
        });
        if ticket.is_abridged() {
            ticket.restore(&session.first_ticket);
        }
        let (ticket, gateway) = (ticket.ticket, self.gateway.lock().clone()?);
        let position = ticket.rewinds.position(ticket.position as usize);
        let step = Step { session: session.number, position, input, dither: 0 };
        let output = self.backend.run_steps(&[step]).remove(0).ok()?;

        let digest = session.outputs.add(&output)?;
        let hop = ticket.hop(self.model.id(), self.stage, &signed_hops, digest)?;
        let signed = hop.sign(&self.identity);
        let mac = MacKey::of(&self.identity, gateway.peer()).mac(&hop, &signed, &signed_hops);
        signed_hops.push(SignedHop { mac, ..signed });
        gateway.send(encode(&ToGateway::Return(Return { request, signed_hops, output }))).ok()
    }

    /// Joins `gateway` on a new link, and returns once that has heard all its `claims`.
    async fn claim(
        &self,
        endpoint: &Endpoint,
        gateway: &Peer,
        invitation: Invitation,
        claims: Claims,
    ) {
        let hello = encode(&ToGateway::Hello(Hello {
            invitation,
            binding: None,
            class: Class::Exact,
            address: endpoint.address().unwrap(),
            link: rand::random(),
            model: self.model.id(),
            mac_key: MacKey::of(&self.identity, gateway.key),
            sessions_max: claims.sessions_max,
            exact_speed: claims.exact_speed,
        }));
        let link = endpoint.dial(gateway.key, &gateway.link_address()).await.unwrap();
        loop {
            let answer = link.call(hello.clone(), LONG).await.unwrap();
            match decode::<Result<Welcome, Refusal>>(&answer).unwrap() {
                Ok(_) => break,
                Err(refusal) => assert_eq!(refusal, Refusal::NotYet),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let line = Line { row_time: claims.row_time, takes_tokens: true };
        link.send(encode(&ToGateway::Line(line))).unwrap();
        link.send(encode(&ToGateway::Behind(claims.attempt_cost_us))).unwrap();
        link.call(encode(&ToGateway::Probe(Bytes::new())), LONG).await.unwrap();
        *self.gateway.lock() = Some(link);
    }
}

/// Asks until an answer has come from volunteers, and not in the place of a canary.
fn ask(gateway: &Peer, token: &str, claims: Claims) {
    let body = json!({"prompt": "Once upon a time", "max_tokens": 8, "ignore_eos": true});
    loop {
        let request = ureq::post(format!("{}/v1/completions", gateway.url));
        let request = request.config().proxy(None).build();
        let answer =
            request.header("Authorization", format!("Bearer {token}")).send(body.to_string());
        let mut answer = answer.unwrap_or_else(|why| panic!("no answer with {claims:?}: {why}"));
        let answer: Value = serde_json::from_reader(answer.body_mut().as_reader()).unwrap();
        assert_eq!(answer["usage"]["completion_tokens"], 8, "{claims:?}");
        if !answer["hearthmesh"]["route"].as_str().unwrap().is_empty() {
            return;
        }
    }
}

#[test]
fn a_gateway_serves_through_a_volunteer_whatever_numbers_it_states() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let (_pool, processes) = up(dir.path(), SCENARIO);
    let files = PoolDir(dir.path().join("pool"));
    let ((pool, issuer), model) = (files.open().unwrap(), Model::open(files.model_file()).unwrap());
    let token = read_json(&files.0.join("cluster.json"))["token"].as_str().unwrap().to_owned();
    signal(&processes.iter().find(|it| it["name"] == "s2-0").unwrap()["pid"], libc::SIGKILL);

    let (identity, stage) = (Identity::generate(), Stage::at(1).unwrap());
    let terms = Terms { serial: 1 << 40, stage, index: None, formerly: None };
    let invitation = Invitation::issue(&issuer.key, pool.root, terms, u64::MAX);
    let config = Config::new(identity.clone(), Listen::Tcp(([127, 0, 0, 1], 0).into()));
    let claimant = Arc::new(Claimant {
        backend: open_exact(&model, stage.position(), &Options::default(), 0).unwrap(),
        identity,
        model,
        stage,
        gateway: Mutex::default(),
        sessions: Mutex::default(),
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let endpoint = runtime.block_on(Endpoint::bind(config)).unwrap();
    runtime.block_on(async { endpoint.serve(claimant.clone()) });

    for (sessions_max, exact_speed, row_time, attempt_cost_us) in [
        (0, 0.0, Duration::ZERO, 0),
        (1, f32::NEG_INFINITY, Duration::from_nanos(1), 1),
        (u32::MAX - 1, f32::INFINITY, Duration::MAX / 2, u32::MAX - 1),
        (u32::MAX, f32::NAN, Duration::MAX, u32::MAX),
    ] {
        let claims = Claims { sessions_max, exact_speed, row_time, attempt_cost_us };
        runtime.block_on(claimant.claim(&endpoint, &pool.gateways[0], invitation, claims));
        ask(&pool.gateways[0], &token, claims);
    }
}
