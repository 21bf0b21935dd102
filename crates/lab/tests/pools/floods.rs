//! One client floods a real pool, in one way after another, from the address of those whom it would harm.

use std::{
    io::Write,
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_host::operator::{Grant, PoolDir};
use hearthmesh_protocol::{Address, Identity, Peer, Pool};
use hearthmesh_transport::{Config, Endpoint, Listen};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
    sync::Barrier,
};

use super::{turn, up::up};

const SCENARIO: &str =
    "pool = { pipelines = 2, spares = 0, gateways = 1, auditors = 1, verifiers = 3, width = 64 }";
const WIDTH: usize = 64;
const CONNECTIONS: usize = 4_000;
const EACH_FLOOD: Duration = Duration::from_secs(2);

/// What each of the flood's connections does, over and over.
#[derive(Clone)]
enum Manner {
    /// Sends a request, and waits for its answer to begin.
    Ask(Arc<[u8]>),
    /// Sends these bytes for as long as they are taken, and reads nothing.
    Pour(Arc<[u8]>),
    /// Waits until all have connected, sends these bytes with them, and hangs up at the answer.
    Volley(Arc<[u8]>),
}

async fn flood(address: String, manner: Manner, all: Arc<Barrier>) {
    let mut buffer = vec![0; 4 << 10];
    loop {
        let Ok(mut socket) = TcpStream::connect(&address).await else { continue };
        _ = socket.set_zero_linger();
        match &manner {
            Manner::Ask(bytes) => {
                while socket.write_all(bytes).await.is_ok()
                    && socket.read(&mut buffer).await.is_ok_and(|read| read > 0)
                {
                    while socket.try_read(&mut buffer).is_ok_and(|read| read > 0) {}
                }
            }
            Manner::Pour(bytes) => while socket.write_all(bytes).await.is_ok() {},
            Manner::Volley(bytes) => {
                all.wait().await;
                _ = socket.write_all(bytes).await;
                _ = socket.read(&mut buffer).await;
            }
        }
    }
}

fn get(path: &str) -> Arc<[u8]> {
    format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes().into()
}

fn post(token: &str, encoding: &str, body: &[u8]) -> Arc<[u8]> {
    let head = format!(
        "POST /v2/models/hearthmesh/infer HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\
         Content-Encoding: {encoding}\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat().into()
}

fn input(rows: usize) -> String {
    let data: Vec<i8> = (0..rows * WIDTH).map(|_| rand::random_range(-3..=3)).collect();
    json!({"inputs": [{"name": "x", "datatype": "FP32", "shape": [rows, WIDTH], "data": data}]})
        .to_string()
}

/// The first bytes of a link's handshake. They cost nothing to send again, and a signature to answer.
async fn client_hello(peer: &Peer) -> Arc<[u8]> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::Tcp(listener.local_addr().unwrap().to_string());
    let endpoint =
        Endpoint::bind(Config::new(Identity::generate(), Listen::Nowhere)).await.unwrap();
    tokio::spawn(endpoint.connect(peer.key, &address));
    let mut hello = Vec::with_capacity(8 << 10);
    listener.accept().await.unwrap().0.read_buf(&mut hello).await.unwrap();
    hello.into()
}

fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None);
    config.timeout_global(Some(Duration::from_secs(30))).build().new_agent()
}

fn answer(agent: &ureq::Agent, pool: &Pool, token: &str) -> Result<Value, String> {
    let request = agent.post(format!("{}/v2/models/hearthmesh/infer", pool.gateways[0].url));
    let request = request.header("Authorization", format!("Bearer {token}"));
    let answer = request.send(input(2)).map_err(|error| error.to_string())?;
    serde_json::from_reader(answer.into_body().as_reader()).map_err(|error| error.to_string())
}

type Use<'a> = dyn Fn() -> Result<(), String> + Sync + 'a;

/// Uses the pool for a while, as a user and as a reader, and gives what went wrong.
fn bystanders(pool: &Pool, token: &str, name: &str) -> Vec<String> {
    let infer = |agent: &ureq::Agent| {
        let is_audited = answer(agent, pool, token)?["parameters"]["integrity"] == "audited";
        is_audited.then_some(()).ok_or("unverified".to_owned())
    };
    let read = |peer: &Peer| {
        let answer = agent().get(format!("{}/v1/verdicts", peer.url)).call();
        answer.map(drop).map_err(|error| error.to_string())
    };
    let kept = agent();
    let uses: [(&str, &Use<'_>); _] = [
        ("a user on one connection", &|| infer(&kept)),
        ("a user on new connections", &|| infer(&agent())),
        ("a reader of the gateway", &|| read(&pool.gateways[0])),
        ("a reader of a verifier", &|| read(&pool.verifiers[0])),
    ];
    let until = Instant::now() + EACH_FLOOD;
    std::thread::scope(|threads| {
        let running = uses.map(|(who, call)| {
            threads.spawn(move || {
                let (mut times, mut errors) = (Vec::new(), Vec::new());
                while let began = Instant::now()
                    && (began < until || times.len() < 3)
                {
                    errors.extend(call().err());
                    times.push(began.elapsed());
                    std::thread::sleep(Duration::from_millis(5));
                }
                times.sort();
                let (count, failed) = (times.len(), errors.len());
                let (median, worst) = (times[count / 2], times[count - 1]);
                println!("{name}: {who}: {failed} of {count} failed, median {median:.0?}, worst {worst:.0?}");
                errors.pop().map(|error| format!("{name}: {who}: {error}"))
            })
        });
        running.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
    })
}

/// The flood's name, where it goes, and what it does there.
type Flood<'a> = (&'a str, Vec<String>, Manner);

fn withstand(floods: impl FnOnce(&Pool, &str) -> Vec<Flood<'static>>) {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    rlimit::increase_nofile_limit(2 * CONNECTIONS as u64).unwrap();
    let _pool = up(dir.path(), SCENARIO);
    let (pool, issuer) = PoolDir(dir.path().join("pool")).open().unwrap();
    let token = |user| Grant::unlimited(user, 0).sign(&issuer.key).unwrap();
    let mut harm = bystanders(&pool, &token("ada"), "no flood");
    for (name, addresses, manner) in floods(&pool, &token("eve")) {
        let flooder = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        // The kernel would hold gigabytes for so many that pour.
        let count = if matches!(manner, Manner::Pour(_)) { CONNECTIONS / 10 } else { CONNECTIONS };
        let all = Arc::new(Barrier::new(count));
        for address in addresses.iter().cycle().take(count) {
            flooder.spawn(flood(address.clone(), manner.clone(), all.clone()));
        }
        harm.extend(bystanders(&pool, &token("ada"), name));
    }
    assert!(harm.is_empty(), "{harm:#?}");
}

fn http(peers: &[Peer]) -> Vec<String> {
    peers.iter().map(|peer| peer.url.trim_start_matches("http://").to_owned()).collect()
}

#[test]
fn clients_with_no_token_cost_nobody_a_request() {
    withstand(|pool, _| {
        let (gateway, verifiers) = (http(&pool.gateways), http(&pool.verifiers));
        let everyone = [&pool.gateways[..], &pool.auditors, &pool.verifiers].concat();
        let links = |peers: &[Peer]| peers.iter().map(|peer| peer.address.clone()).collect();
        let hello = Runtime::new().unwrap().block_on(client_hello(&pool.gateways[0]));
        vec![
            ("status", gateway.clone(), Manner::Ask(get("/v1/status"))),
            ("verdicts", gateway.clone(), Manner::Ask(get("/v1/verdicts"))),
            ("verifiers' checkpoints", verifiers, Manner::Ask(get("/v1/checkpoint"))),
            ("bodies", http(&everyone), Manner::Pour(post("none", "identity", &[0; 1 << 20]))),
            ("pipelining", http(&everyone), Manner::Pour(get("/readyz").repeat(1_000).into())),
            ("handshakes", links(&pool.gateways), Manner::Volley(hello)),
        ]
    });
}

#[test]
fn one_user_costs_no_other_a_request() {
    withstand(|pool, token| {
        let mut bomb = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
        bomb.write_all(&[b' '; 1 << 20]).unwrap();
        let ask = |encoding, body: &[u8]| Manner::Ask(post(token, encoding, body));
        let receipt = answer(&agent(), pool, token).unwrap()["parameters"]["receipt"].take();
        let path = format!("/v1/receipts/{}", receipt.as_str().unwrap());
        let look_up = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        vec![
            ("receipts", http(&pool.gateways), Manner::Ask(look_up.as_bytes().into())),
            ("bombs", http(&pool.gateways), ask("gzip", &bomb.finish().unwrap())),
            ("small requests", http(&pool.gateways), ask("identity", input(1).as_bytes())),
            (
                "large requests",
                http(&pool.gateways),
                ask("identity", input(pool.max_rows).as_bytes()),
            ),
        ]
    });
}
