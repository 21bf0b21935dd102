//! A real pool in which the test has taken a trusted node's place, with its key file.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use hearthmesh_gateway::api::{Briefing, Question};
use hearthmesh_host::{
    date_ms, http,
    operator::{Grant, PoolDir, Rights, Role, read_secrets},
};
use hearthmesh_model::{Class, Matrix, Tensor};
use hearthmesh_protocol::{message::*, *};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Listen, Reply};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::{
    hearthmesh, read_json, turn,
    up::{Running, again, eventually, signal, up},
};

const WIDTH: usize = 64;
/// On the stand-in three hits convict, so that is where a thief has it easiest.
const POOL: &str = "pool = { stages = 2, pipelines = 3, spares = 0, verifiers = 3, width = 64 }\n";
const TRIES: usize = 8;
const LONG: Duration = Duration::from_secs(30);

/// The first byte of a starting gateway's question.
fn for_roster() -> u8 {
    encode(&Question::Roster(0))[0]
}

fn briefing(roster: Option<Roster>, flags: &[Flag], revoked: Revoked) -> Bytes {
    encode(&Briefing {
        is_serving: true,
        roster,
        time: None,
        date_ms: date_ms(),
        flags: flags.into(),
        taints: Vec::new(),
        revoked,
        pool: String::new(),
    })
}

#[derive(Default)]
struct Loot {
    /// What volunteers told it, by their keys.
    hellos: Mutex<BTreeMap<PublicKey, (Link, Hello)>>,
    returns: Mutex<Vec<Return>>,
    lies: AtomicUsize,
    /// What it says to another gateway, by the kind of question.
    replies: Mutex<BTreeMap<u8, Bytes>>,
    /// Whether it pretends to confirm other auditors' hits.
    pretends: AtomicBool,
}

/// Answers as a gateway or an auditor does, but finds a hit in every hop, and confirms no other's.
struct Impostor(Role, Identity, [u8; 32], Arc<Loot>);

impl Handler for Impostor {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 24 }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let Self(role, key, model, loot) = self;
        let answer = match (role, decode(&body), decode(&body)) {
            (Role::Gateway, Ok(ToGateway::Hello(hello)), _) => {
                let name = Name { stage: hello.invitation.terms.stage, index: 0 };
                loot.hellos.lock().insert(link.peer(), (link.clone(), hello));
                encode(&Ok::<_, Refusal>(Welcome {
                    name,
                    standing: Standing::Serving,
                    binding: None,
                }))
            }
            (Role::Gateway, Ok(back @ (ToGateway::Return(_) | ToGateway::Returns(_))), _) => {
                return loot.returns.lock().extend(back.into_returns());
            }
            (Role::Gateway, Ok(ToGateway::Question(question)), _) => {
                loot.lies.fetch_add((question[0] == for_roster()).into(), Relaxed);
                loot.replies.lock().get(&question[0]).cloned().unwrap_or_default()
            }
            (Role::Auditor, _, Ok(ToAuditor::Hello(_))) => encode(&Ok::<_, Refusal>(())),
            (Role::Auditor, _, Ok(ToAuditor::Passed(_))) => encode(&Vouchers::default()),
            (Role::Auditor, _, Ok(ToAuditor::Ping)) => {
                encode(&(StageSet::first(2), u64::MAX, false))
            }
            (Role::Auditor, _, Ok(ToAuditor::Confirm(hit))) => {
                let worthless = Attestation::new(key, &hit, RequestId(rand::random()), link.peer());
                encode(&Some(loot.pretends.load(Relaxed).then_some(worthless)))
            }
            (Role::Auditor, _, Ok(ToAuditor::Audit(job))) => {
                loot.lies.fetch_add(1, Relaxed);
                let tensors = [job.input, job.output].map(|it| it.unwrap_or_else(rows));
                encode(&Some((
                    invent(*model, &job.trail, &tensors, job.scope.hops, key),
                    PartEnd::default(),
                )))
            }
            _ => return,
        };
        reply.into_iter().for_each(|reply| reply.send(answer.clone()));
    }
}

/// Hits on hops that were truly signed, with `signer`'s word for each.
fn invent(
    model: [u8; 32],
    Trail { ticket, signed_hops }: &Trail,
    [input, output]: &[Tensor; 2],
    stages: StageSet,
    signer: &Identity,
) -> Findings {
    let mut findings = Findings::default();
    for stage in stages.iter() {
        let hop = ticket.check(model, stage, signed_hops).unwrap();
        let row_proof = RowProof::cut(&hop, (input, 0..1), (output, 0)).into();
        let hit = Finding { stage, outcome: Outcome::Beyond { drift: 9.0, row_proof } };
        let accused = ticket.route[stage.position()].key;
        findings.attestations.push(Attestation::new(signer, &hit, ticket.request, accused));
        findings.hops.push(hit);
    }
    findings
}

fn rows() -> Tensor {
    let values = (0..WIDTH).map(|_| rand::random_range(-2.0..2.0)).collect();
    Tensor::pack(&Matrix::new(WIDTH, values).unwrap())
}

struct Thief {
    files: PoolDir,
    pool: Pool,
    /// The node's own, and the one that its role's secret gives.
    keys: [Identity; 2],
    endpoint: Endpoint,
    loot: Arc<Loot>,
    runtime: Runtime,
    processes: Vec<Value>,
    _pool: Running,
}

impl Thief {
    /// Ends the second node of `role`, and listens in its place.
    fn of(role: Role, dir: &Path, scenario: &str) -> Self {
        let (running, processes) = up(dir, scenario);
        let files = PoolDir(dir.join("pool"));
        let (pool, _) = files.open().unwrap();
        end(&processes, &format!("{role}:1"));
        let [seed, secret] = read_secrets(&files.key_file(role, 1)).unwrap();
        let (keys, loot) =
            ([Identity::from_seed(seed), RoleSecret(secret).signer()], Arc::default());
        let address = role.peers(&pool)[1].address.parse().unwrap();
        eventually("its port is free", || std::net::TcpListener::bind(address).is_ok());
        let listen = Listen::Tcp(address);
        let runtime = Runtime::new().unwrap();
        let endpoint = runtime.block_on(async {
            let endpoint = Endpoint::bind(Config::new(keys[0].clone(), listen)).await.unwrap();
            endpoint.serve(Arc::new(Impostor(
                role,
                keys[0].clone(),
                pool.model,
                Arc::clone(&loot),
            )));
            endpoint
        });
        Self { files, pool, keys, endpoint, loot, runtime, processes, _pool: running }
    }

    fn call<T: DeserializeOwned>(&self, peer: &Peer, message: &impl serde::Serialize) -> Option<T> {
        self.runtime.block_on(async {
            let link = self.endpoint.connect(peer.key, &peer.link_address()).await.ok()?;
            decode(&link.call(encode(message), LONG).await.ok()?).ok()
        })
    }

    fn call_ledger<T: DeserializeOwned>(&self, call: &ToVerifier) -> Option<T> {
        let ask = |it| self.call::<Result<T, Unavailable>>(it, call)?.ok();
        self.pool.verifiers.iter().find_map(ask)
    }

    fn submit(&self, reports: Vec<Report>) -> bool {
        let id = BatchId { gateway: 1, incarnation: rand::random(), sequence: 1 };
        let batch = Batch { id, time_ms: date_ms(), entropy: [0; 32], reports };
        self.call_ledger::<u64>(&ToVerifier::Submit(vec![batch])).is_some()
    }

    fn roster(&self) -> Roster {
        let ask = Progress {
            incarnation: 0,
            number: 0,
            has_auditor: true,
            gateway: 1,
            roster_version: 0,
            marks: Marks::default(),
            pace_ms: 250,
            wants_lease: false,
            waiting: Default::default(),
            ..Progress::default()
        };
        let (settled, _): (Settled, u16) = self.call_ledger(&ToVerifier::Progress(ask)).unwrap();
        let RosterUpdate::Whole(roster) = settled.roster else { panic!("it asked for all") };
        *roster
    }

    /// Has honest volunteers compute rows of its choosing. Gives the job that a gateway would make of it.
    fn order(&self, members: &[&Member]) -> AuditJob {
        let hellos =
            Vec::from_iter(members.iter().map(|it| self.loot.hellos.lock()[&it.key].clone()));
        let waypoint = |it: &&Member| Waypoint {
            key: it.key,
            class: it.class,
            address: it.address.clone(),
            link: self.loot.hellos.lock()[&it.key].1.link,
        };
        let (input, request) = (rows(), RequestId(rand::random()));
        let ticket = Ticket {
            needed_ms: 0,
            begun: members.iter().map(|_| 1).collect(),
            request,
            first: None,
            rewinds: Default::default(),
            gateway: 1,
            issued_ms: date_ms(),
            position: 0,
            rows: 1,
            is_only_step: true,
            is_replay: false,
            width: WIDTH as u32,
            input: Some(Digest::of(&input)),
            route: members.iter().map(waypoint).map(Arc::new).collect(),
        };
        let keys = Vec::from_iter(hellos.iter().map(|(_, hello)| hello.mac_key));
        let job = Job {
            ticket: ticket.clone().mac(&keys),
            signed_hops: Vec::new(),
            input: input.clone(),
        };
        hellos[0].0.send(encode(&ToVolunteer::Job(job.into()))).unwrap();
        eventually("the step is back", || !self.loot.returns.lock().is_empty());
        let Return { signed_hops, output, .. } = self.loot.returns.lock().remove(0);
        AuditJob {
            trail: Trail { ticket, signed_hops },
            dithers: keys.iter().map(|key| key.dither(request)).collect(),
            scope: Scope::new(StageSet::first(2), StageSet::first(2), true),
            answer_from: 1,
            part: Part { stages: 0..2, ..Part::default() },
            input: Some(input),
            output: Some(output),
            stakes: Default::default(),
        }
    }

    fn flagged(&self) -> Vec<Value> {
        let verdicts = http::get(&format!("{}/v1/verdicts", self.pool.gateways[0].url));
        let verdicts: Value = serde_json::from_reader(verdicts.unwrap().as_reader()).unwrap();
        let all = verdicts["verdicts"].as_array().unwrap().iter();
        all.filter(|it| it["kind"] == "flagged").map(|it| it["volunteer"].clone()).collect()
    }

    /// The status of a request at the gateway that is still the pool's.
    fn infer(&self, token: &str) -> u16 {
        self.answer(token).status().as_u16()
    }

    fn answer(&self, token: &str) -> ureq::http::Response<ureq::Body> {
        let x = rows().unpack();
        let x = json!({"name": "x", "datatype": "FP32", "shape": [1, WIDTH], "data": x.values()});
        let request =
            ureq::post(format!("{}/v2/models/hearthmesh/infer", self.pool.gateways[0].url));
        let request = request.config().proxy(None).http_status_as_error(false).build();
        let request = request.header("Authorization", format!("Bearer {token}"));
        request.send(json!({"inputs": [x]}).to_string()).unwrap()
    }

    fn forged_invitation(&self, key: &Identity) -> Invitation {
        let terms =
            Terms { serial: rand::random(), stage: Stage::FIRST, index: None, formerly: None };
        Invitation::issue(key, self.pool.root, terms, u64::MAX)
    }

    /// Tries each of `keys` at every door.
    fn mints_nothing_with(&self, keys: &[Identity]) {
        for key in keys {
            let invitation = self.forged_invitation(key);
            let pass = Pass::new(invitation, key).to_string();
            let refusal = ask(&self.pool.gateways[0], "v1/join/model", &pass);
            assert!(refusal.unwrap_err().to_string().starts_with("401"));
            let rights = Rights::Operator;
            let grant = Grant { rights, ..Grant::unlimited("eve", 9) };
            assert_eq!(self.infer(&grant.sign(key).unwrap()), 401);
            let [Notice::Revoke(serial, signature), Notice::Pool(own)] = self.forged_notices(key)
            else {
                panic!()
            };
            for (path, body) in
                [("register", encode(&(serial, signature))), ("pool.toml", own.text.clone().into())]
            {
                let refusal =
                    http::put(&format!("{}/v1/{path}", self.pool.verifiers[0].url), &body);
                assert!(refusal.unwrap_err().to_string().contains("did not sign"));
            }
        }
    }

    fn forged_notices(&self, key: &Identity) -> [Notice; 2] {
        let own = Pool { root: key.public_key(), issuer: key.public_key(), ..self.pool.clone() };
        [Notice::revoke(Serial::Token(1), key), Notice::Pool(own.sign(key).unwrap())]
    }

    fn rotate(&self, whose: &str) {
        let rotated =
            hearthmesh().args(["rotate", whose]).current_dir(&self.files.0).output().unwrap();
        assert!(rotated.status.success(), "{rotated:?}");
    }
}

fn end(processes: &[Value], name: &str) {
    let process = processes.iter().find(|it| it["name"] == name).unwrap();
    signal(&process["pid"], libc::SIGKILL);
    // Its folder and its port are free only once the last of its threads has gone.
    let status = || std::fs::read_to_string(format!("/proc/{}/status", process["pid"]));
    let lingers = |it: String| !(it.contains("State:\tZ") && it.contains("Threads:\t1\n"));
    eventually("it has ended", || !status().is_ok_and(lingers));
}

#[test]
fn a_stolen_gateway_key_flags_nobody_mints_nothing_and_can_be_revoked() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let thief = Thief::of(Role::Gateway, dir.path(), POOL);
    let (pool, before) = (&thief.pool, thief.roster());
    eventually("all have told it their keys", || thief.loot.hellos.lock().len() == 6);
    let first_of = |stage| before.members.iter().find(|(_, it)| it.name.stage == stage).unwrap();
    let (route, members): (Route, Vec<_>) =
        Stage::all(2).map(first_of).map(|(id, it)| (*id, it)).unzip();
    let report = |job: &AuditJob, findings| {
        Report::Audit(Audit::new(job.trail.ticket.request, route, Cause::Drawn, findings))
    };
    let invented = |job: &AuditJob, signer| {
        let tensors = [&job.input, &job.output].map(|it| it.clone().unwrap());
        invent(pool.model, &job.trail, &tensors, job.scope.hops, signer)
    };

    for _ in 0..TRIES {
        let job = thief.order(&members);
        let mut all = Vec::from_iter(thief.keys.iter().map(|key| invented(&job, key)));
        for auditor in &pool.auditors {
            // An auditor finds true hits in tensors that nobody signed, and must not sign those.
            let (mut input, mut output, mut longer) = (job.clone(), job.clone(), job.clone());
            (input.input, output.output, longer.output) =
                (Some(rows()), Some(rows()), Some(rows()));
            let forged = Digest::of(longer.output.as_ref().unwrap());
            longer.trail.signed_hops.push(SignedHop { output: forged, ..job.trail.signed_hops[1] });
            for job in [input, output, longer] {
                let reply = thief.call::<AuditReply>(auditor, &ToAuditor::Audit(job.into()));
                all.push(reply.unwrap().unwrap().0);
            }
            for mut findings in all.clone() {
                for hit in &findings.hops {
                    let confirm = ToAuditor::Confirm(hit.clone());
                    let reply = thief.call::<Option<Option<Attestation>>>(auditor, &confirm);
                    findings.attestations.extend(reply.unwrap().unwrap());
                }
                assert!(thief.submit(vec![report(&job, findings)]));
            }
        }
    }
    assert_eq!(thief.flagged(), [""; 0]);

    // Whoever has a verifier's key file has these two.
    let [seed, secret] = read_secrets(&thief.files.key_file(Role::Verifier, 0)).unwrap();
    let keys =
        [&thief.keys[..], &[Identity::from_seed(seed), RoleSecret(secret).signer()]].concat();
    thief.mints_nothing_with(&keys);
    for key in &keys {
        let (class, address) = (members[0].class, members[0].address.clone());
        let seen = thief.loot.hellos.lock()[&members[0].key].1.invitation;
        let enrol = |invitation| Enrolment {
            invitation,
            key: key.public_key(),
            class,
            address: address.clone(),
        };
        let enrolments = [thief.forged_invitation(key), seen].map(enrol).map(Report::Enrol);
        assert!(thief.submit([enrolments, thief.forged_notices(key).map(Report::Notice)].concat()));
    }
    assert_eq!(thief.roster().register, before.register);

    // It can put volunteers out of work, but only until they have dialled again.
    let misstated = before.members.values().map(|it| {
        let invitation = thief.loot.hellos.lock()[&it.key].1.invitation;
        Report::Enrol(Enrolment {
            invitation,
            key: it.key,
            class: Class::Exact,
            address: it.address.clone(),
        })
    });
    assert!(thief.submit(misstated.collect()));
    let classes = |roster: &Roster| Vec::from_iter(roster.members.values().map(|it| it.class));
    eventually("each has its own class again", || classes(&thief.roster()) == classes(&before));

    // What is not promised, and the proof that the tries above could have worked: it takes both keys.
    let [seed, _] = read_secrets(&thief.files.key_file(Role::Auditor, 0)).unwrap();
    let auditor = Identity::from_seed(seed);
    let jobs = [(); TRIES].map(|()| thief.order(&members));
    assert!(thief.submit(jobs.iter().map(|job| report(job, invented(job, &auditor))).collect()));
    assert_eq!(thief.flagged().len(), 2);

    thief.rotate("gateway-1");
    assert!(!thief.submit(Vec::new()));
    let auditors_hang_up = || {
        pool.auditors.iter().all(|it| thief.call::<(StageSet, u64)>(it, &ToAuditor::Ping).is_none())
    };
    eventually("auditors hang up", auditors_hang_up);
    let hellos = thief.loot.hellos.lock().clone();
    eventually("volunteers hang up", || hellos.values().all(|(link, _)| link.is_closed()));
}

#[test]
fn a_stolen_gateway_plants_no_flag_and_no_lasting_roster_in_one_that_starts_in_an_outage() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let thief = Thief::of(Role::Gateway, dir.path(), POOL);
    let cluster = read_json(&thief.files.0.join("cluster.json"));
    let token = cluster["token"].as_str().unwrap();
    let get = |path: String| {
        let body = ask(&thief.pool.gateways[0], &format!("v1/{path}"), token);
        body.map_or(Value::Null, |mut it| serde_json::from_reader(it.as_reader()).unwrap())
    };
    let answer = || {
        let answer: Value =
            serde_json::from_reader(thief.answer(token).body_mut().as_reader()).unwrap();
        answer["parameters"].clone()
    };
    let answer = std::iter::repeat_with(answer).find(|it| it["served_by"].is_null()).unwrap();
    let victim = answer["route"].as_str().unwrap().split(',').next().unwrap();
    let standing = || get(format!("volunteers/{victim}"))["standing"].clone();

    end(&thief.processes, "gateway:0");
    let other = thief.roster().members.into_iter().find(|it| it.1.name.to_string() != victim);
    // So that the ledger's roster is later than the one on that gateway's disk.
    assert!(thief.submit(vec![Report::Leave(other.unwrap().0)]));
    let roster = thief.roster();
    let verifiers = ["verifier:0", "verifier:1", "verifier:2"];
    verifiers.iter().for_each(|name| end(&thief.processes, name));
    let forge = |it: &Member| Flag::new(&thief.keys[1], it.holder(), it.key);
    let forged = Vec::from_iter(roster.members.values().map(forge));
    let with = |standing, flags: &[Flag]| {
        let mut roster = Roster { flags: flags.into(), ..roster.clone() };
        let member = roster.members.values_mut().find(|it| it.name.to_string() == victim);
        member.unwrap().standing = standing;
        Some(roster)
    };
    let brief = |roster: Option<Roster>, flags: &[Flag]| {
        let briefing = briefing(roster, flags, Revoked::new());
        thief.loot.replies.lock().insert(for_roster(), briefing);
        let before = thief.loot.lies.load(Relaxed);
        eventually("it has been told", || thief.loot.lies.load(Relaxed) > before + 1);
    };
    let blames_nobody = || {
        let receipt = || get(format!("receipts/{}", answer["receipt"].as_str().unwrap()));
        eventually("it says something", || !receipt().is_null());
        let receipt = receipt();
        assert!(receipt["status"] != "tainted" && receipt["flagged"] == json!([]), "{receipt}");
        assert_ne!(standing(), "flagged");
    };

    let process = |name| thief.processes.iter().find(|it| it["name"] == name).unwrap();
    let _gateway = again(process("gateway:0"));
    brief(None, &forged);
    brief(with(Standing::Flagged, &[]), &[]);
    brief(with(Standing::Flagged, &forged), &[]);
    // This much it has to believe for now, which shows that the other lies were understood.
    brief(with(Standing::Revoked, &[]), &[]);
    eventually("it serves", || !standing().is_null());
    assert_eq!(standing(), "revoked");
    // With no majority a look-up refuses, but it would warn of a flag that it had believed.
    let url = format!(
        "{}/v1/receipts/{}",
        thief.pool.gateways[0].url,
        answer["receipt"].as_str().unwrap()
    );
    let request = ureq::get(url).config().proxy(None).http_status_as_error(false).build();
    let mut refusal = request.header("Authorization", format!("Bearer {token}")).call().unwrap();
    let said = refusal.body_mut().read_to_string().unwrap();
    assert!(
        refusal.status() == 503 && said.contains("majority") && !said.contains("tainted"),
        "{said}"
    );

    let _verifiers = verifiers.map(|name| again(process(name)));
    eventually("the ledger's word holds", || standing() == "serving");
    blames_nobody();
}

#[test]
fn a_stolen_auditor_key_flags_nobody_mints_nothing_and_shields_no_cheater_from_the_other() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let scenario = format!("{POOL}cheater = [{{ volunteer = \"s2-0\", share = 1, from_s = 3 }}]");
    let thief = Thief::of(Role::Auditor, dir.path(), &scenario);
    let token =
        read_json(&thief.files.0.join("cluster.json"))["token"].as_str().unwrap().to_owned();
    thief.mints_nothing_with(&thief.keys);
    let ask_until = |what, is_done: &dyn Fn() -> bool| {
        eventually(what, || (thief.infer(&token), is_done()).1);
    };
    ask_until("it has lied often", &|| thief.loot.lies.load(Relaxed) > 6 * TRIES);
    ask_until("the cheater is flagged", &|| !thief.flagged().is_empty());

    // Now only the gateway stands between its word and the ledger.
    end(&thief.processes, "auditor:0");
    thief.loot.lies.store(0, Relaxed);
    ask_until("it has lied again", &|| thief.loot.lies.load(Relaxed) > 6 * TRIES);
    assert_eq!(thief.flagged(), ["s2-0"]);

    thief.rotate("auditor-1");
    let status = format!("{}/v1/status", thief.pool.gateways[0].url);
    eventually("the gateway has no auditor", || {
        let status: Value =
            serde_json::from_reader(http::get(&status).unwrap().as_reader()).unwrap();
        status["auditors"] == 0
    });
}

/// Checking them all takes a core half a minute.
#[test]
fn a_stolen_auditors_forged_revocations_hold_up_no_start() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let thief = Thief::of(Role::Auditor, dir.path(), POOL);
    let cluster = read_json(&thief.files.0.join("cluster.json"));
    let process = |name| thief.processes.iter().find(|it| it["name"] == name).unwrap();
    let [Notice::Revoke(_, signature), _] = thief.forged_notices(&thief.keys[0]) else { panic!() };
    let forged = (0..2_000).map(|it| Record::Ban(Ban::Revocation(Serial::Token(it), signature)));
    let call = encode(&ToGateway::Outbox(ToOutbox::Carry(NodeStart(0), forged.collect())));
    let (endpoint, target) = (thief.endpoint.clone(), thief.pool.gateways[0].clone());
    let flood = async move {
        let link = loop {
            match endpoint.connect(target.key, &target.link_address()).await {
                Ok(link) => break link,
                Err(_) => tokio::time::sleep(Duration::from_millis(5)).await,
            }
        };
        for _ in 0..450 {
            let (link, call) = (link.clone(), call.clone());
            tokio::spawn(async move { link.call(call, LONG).await });
        }
    };

    // It has to ask the other gateway for its roster, and hears from the auditor meanwhile.
    for name in ["gateway:0", "verifier:0", "verifier:1", "verifier:2"] {
        end(&thief.processes, name);
    }
    let (_gateway, began) = (again(process("gateway:0")), Instant::now());
    thief.runtime.block_on(flood);
    let token = cluster["token"].as_str().unwrap();
    eventually("it takes tokens", || ask(&thief.pool.gateways[0], "v1/tainted", token).is_ok());
    assert!(began.elapsed() < Duration::from_secs(25), "it took {:?}", began.elapsed());
}

type Revoked = BTreeMap<Serial, Signature>;

/// Starts the first gateway again with no verifier, so that it asks the thief, who tells it of `revoked`.
fn start_on_a_thiefs_briefing(thief: &Thief, roster: Option<Roster>, revoked: Revoked) -> Running {
    let briefing = briefing(roster, &[], revoked);
    thief.loot.replies.lock().insert(for_roster(), briefing);
    for name in ["gateway:0", "verifier:0", "verifier:1", "verifier:2"] {
        end(&thief.processes, name);
    }
    let gateway = again(thief.processes.iter().find(|it| it["name"] == "gateway:0").unwrap());
    eventually("it has asked", || thief.loot.lies.load(Relaxed) > 0);
    gateway
}

/// Whether the first gateway confirms it.
fn tell_revocation(thief: &Thief, notice: &Notice) -> bool {
    let Notice::Revoke(serial, signature) = notice else { panic!() };
    let url = format!("{}/v1/register", thief.pool.gateways[0].url);
    http::put(&url, &encode(&(serial, signature))).is_ok()
}

/// What the first gateway tells a peer that has no roster.
fn briefing_of_the_first(thief: &Thief) -> (Option<Roster>, Revoked) {
    let question = ToGateway::Question(encode(&Question::Roster(0)));
    let Briefing { roster, revoked, .. } = thief.call(&thief.pool.gateways[0], &question).unwrap();
    (roster, revoked)
}

#[test]
fn a_stolen_gateways_forged_revocations_hold_up_no_real_one() {
    check_that_forged_revocations_hold_up_no_real_one(false);
}

#[test]
fn a_stolen_gateways_roster_with_forged_revocations_holds_up_no_real_one() {
    check_that_forged_revocations_hold_up_no_real_one(true);
}

fn check_that_forged_revocations_hold_up_no_real_one(are_on_a_roster: bool) {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let thief = Thief::of(Role::Gateway, dir.path(), POOL);
    let [Notice::Revoke(_, signature), _] = thief.forged_notices(&thief.keys[0]) else { panic!() };
    let mut forged = Revoked::from_iter((0..200_000).map(|it| (Serial::Token(it), signature)));
    let roster = are_on_a_roster.then(|| {
        let mut roster = Roster::clone(&thief.roster());
        roster.version += 1_000;
        Arc::make_mut(&mut roster.register).revoked.append(&mut forged);
        roster
    });
    let _gateway = start_on_a_thiefs_briefing(&thief, roster, forged);
    let (_, issuer) = thief.files.open().unwrap();
    let (asked, mut confirmed) = (|| thief.loot.lies.load(Relaxed), Revoked::new());
    // The gateway checks them anew after each question. A disk that stalls may cost one confirmation, not one a round.
    let mut last_refused_in = asked();
    eventually("every one is confirmed for two whole rounds of checking", || {
        let notice = Notice::revoke(Serial::Invitation(rand::random()), &issuer.key);
        let Notice::Revoke(serial, signature) = notice else { panic!() };
        let began = Instant::now();
        match tell_revocation(&thief, &notice) && began.elapsed() < Duration::from_secs(3) {
            true => _ = confirmed.insert(serial, signature),
            false => last_refused_in = asked(),
        }
        asked() > last_refused_in + 2
    });

    let (roster, revoked) = briefing_of_the_first(&thief);
    assert!(confirmed.iter().all(|(serial, it)| revoked.get(serial) == Some(it)));
    for (serial, it) in roster.iter().flat_map(|it| &it.register.revoked).chain(&revoked) {
        assert_eq!(Notice::Revoke(*serial, *it), Notice::revoke(*serial, &issuer.key));
    }
}

#[test]
fn a_stolen_gateway_spoils_no_revocations_signature() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let thief = Thief::of(Role::Gateway, dir.path(), POOL);
    let [Notice::Revoke(serial, forged), _] = thief.forged_notices(&thief.keys[0]) else {
        panic!()
    };
    let real = Notice::revoke(serial, &thief.files.open().unwrap().1.key);
    eventually("it is confirmed", || tell_revocation(&thief, &real));
    let _gateway = start_on_a_thiefs_briefing(&thief, None, [(serial, forged)].into());
    eventually("it has been told", || thief.loot.lies.load(Relaxed) > 2);

    let (_, revoked) = briefing_of_the_first(&thief);
    assert_eq!(Notice::Revoke(serial, revoked[&serial]), real);
}

#[test]
fn a_replaced_gateway_key_and_an_auditors_flag_nobody_through_a_carrier() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let mut thief = Thief::of(Role::Gateway, dir.path(), POOL);
    let roster = thief.roster();
    eventually("all have told it their keys", || thief.loot.hellos.lock().len() == 6);
    let first_of = |stage| roster.members.iter().find(|(_, it)| it.name.stage == stage).unwrap();
    let (route, members): (Route, Vec<_>) =
        Stage::all(2).map(first_of).map(|(id, it)| (*id, it)).unzip();
    let [seed, _] = read_secrets(&thief.files.key_file(Role::Auditor, 0)).unwrap();
    let invented = |_| {
        let job = thief.order(&members);
        let tensors = [job.input, job.output].map(Option::unwrap);
        let auditor = Identity::from_seed(seed);
        let findings = invent(thief.pool.model, &job.trail, &tensors, job.scope.hops, &auditor);
        Report::Audit(Audit::new(job.trail.ticket.request, route, Cause::Drawn, findings))
    };
    let reports = (0..TRIES).map(invented).collect();
    let _gateway = replace_after_leaving_a_copy(&mut thief, reports);
    assert_eq!(thief.flagged(), [""; 0]);
}

#[test]
fn a_replaced_gateway_key_quarantines_nobody_through_a_carrier() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let mut thief = Thief::of(Role::Gateway, dir.path(), POOL);
    let before = thief.roster();
    let first_of = |stage| before.members.iter().find(|(_, it)| it.name.stage == stage).unwrap();
    let route: Route = Stage::all(2).map(|stage| *first_of(stage).0).collect();
    let mut silence = Findings::default();
    silence.doubt_pair(Stage::FIRST, 2);
    let audit = Audit::new(RequestId(rand::random()), route, Cause::Drawn, silence);
    let reports = vec![Report::Audit(audit), Report::Spoilt(route[0]), Report::Erased(route[1])];
    drop(replace_after_leaving_a_copy(&mut thief, reports));

    // Only a present gateway may read the roster.
    let [seed, _] = read_secrets(&thief.files.key_file(Role::Gateway, 1)).unwrap();
    let present = Config::new(Identity::from_seed(seed), Listen::Tcp(([127, 0, 0, 1], 0).into()));
    thief.endpoint = thief.runtime.block_on(Endpoint::bind(present)).unwrap();
    let after = thief.roster();
    assert!(after.members.values().all(|it| it.orders == Orders::default()));
    assert!(after.separated.is_empty() && after.stops.is_empty());
}

/// Leaves `reports` at a carrier under the stolen key, and starts its gateway with a new one. Returns once that has
/// saved whatever it takes from them.
fn replace_after_leaving_a_copy(thief: &mut Thief, reports: Vec<Report>) -> Running {
    let author = Author { gateway: 1, run: rand::random(), time_ms: date_ms() };
    let roster = thief.roster();
    let has_hits =
        reports.iter().any(|it| matches!(it, Report::Audit(it) if !it.findings.hits().is_empty()));
    let subject =
        |id| Some(Subject { key: roster.members[&id].key, binding: None, begun: Some(1) });
    let sign = |(number, report)| {
        let (ids, observation) = match report {
            Report::Audit(audit) => (audit.route.to_vec(), Observation::Audit(audit.into())),
            Report::Spoilt(id) => (vec![id], Observation::Spoilt),
            Report::Erased(id) => (vec![id], Observation::Erased),
            _ => panic!("it is no finding"),
        };
        // A later edition keeps the ledger from taking it before the key is replaced.
        let (edition, subjects) = (thief.pool.edition + 1, ids.into_iter().map(subject).collect());
        Parcel::of_finding(author, Found { number, edition, subjects, observation }, &thief.keys[0])
            .record
    };
    let call =
        ToAuditor::Outbox(ToOutbox::Carry(NodeStart(0), (0..).zip(reports).map(sign).collect()));
    let process = |name| thief.processes.iter().find(|it| it["name"] == name).unwrap().clone();
    eventually("the carrier has it", || {
        let reply: Option<Result<Offered<Carried>, Unavailable>> =
            thief.call(&thief.pool.auditors[0], &call);
        matches!(reply, Some(Ok(Offered::Taken(it))) if it.declined.is_empty())
    });

    signal(&process("auditor:0")["pid"], libc::SIGSTOP);
    thief.rotate("gateway-1");
    signal(&process("auditor:0")["pid"], libc::SIGCONT);
    let (gateway, address) = (process("gateway:1"), &thief.pool.gateways[1].address);
    drop(std::mem::replace(&mut thief.runtime, Runtime::new().unwrap()));
    eventually("its port is free", || std::net::TcpListener::bind(address).is_ok());
    let gateway = again(&gateway);
    let operator = Grant { rights: Rights::Operator, ..Grant::unlimited("ada", 9) };
    let token = operator.sign(&thief.files.open().unwrap().1.key).unwrap();
    // A carrier keeps false hits for hours, so the gateway that they are handed to has to tell.
    let log = thief.files.0.join("logs/gateway-0.log");
    let refuted = || std::fs::read_to_string(&log).unwrap().matches("has signed is false").count();
    eventually("its hits are recomputed", || !has_hits || refuted() >= TRIES);
    for holder in thief.pool.auditors.iter().filter(|_| !has_hits).chain(&thief.pool.gateways) {
        eventually("it is saved, or left out", || {
            let metrics = ask(holder, "metrics", &token);
            metrics.is_ok_and(|mut it| it.read_to_string().unwrap().contains("findings_waiting 0"))
        });
    }
    gateway
}

#[test]
fn a_stolen_auditors_no_loses_no_hit_that_waits_for_the_other_to_be_replaced() {
    check_that_waiting_hits_outlive_a_thief(false);
}

#[test]
fn a_stolen_auditors_worthless_signature_loses_no_such_hit() {
    check_that_waiting_hits_outlive_a_thief(true);
}

fn check_that_waiting_hits_outlive_a_thief(pretends: bool) {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let scenario = POOL.replace("pipelines = 3", "pipelines = 1")
        + "cheater = [{ volunteer = \"s1-0\", share = 1 }]";
    let thief = Thief::of(Role::Auditor, dir.path(), &scenario);
    thief.loot.pretends.store(pretends, Relaxed);
    let cluster = read_json(&thief.files.0.join("cluster.json"));
    let start = |name| again(thief.processes.iter().find(|it| it["name"] == name).unwrap());
    let get = |path| {
        let body = http::get(&format!("{}/v1/{path}", thief.pool.gateways[0].url));
        body.unwrap().read_to_string().unwrap()
    };
    let status = |of: &str| serde_json::from_str::<Value>(&get("status")).unwrap()[of].clone();
    eventually("the thief is taken for an auditor", || status("auditors") == 2);

    let verifiers = ["verifier:0", "verifier:1", "verifier:2"];
    verifiers.iter().for_each(|name| end(&thief.processes, name));
    eventually("the loss is seen", || status("majority") == false);
    eventually("both auditors have had many audits", || {
        thief.infer(cluster["token"].as_str().unwrap());
        thief.loot.lies.load(Relaxed) > 300
    });
    // No later audit can make up for a hit.
    ["s1-0", "s2-0", "auditor:0"].iter().for_each(|name| end(&thief.processes, name));
    let first_edition = get("pool.toml");
    let mut rotate = hearthmesh();
    rotate.args(["rotate", "auditor-0", "--offline"]).current_dir(&thief.files.0);
    assert!(rotate.output().unwrap().status.success());
    let _verifiers = verifiers.map(start);
    eventually("the gateway knows", || get("pool.toml") != first_edition);
    // Time to lose them.
    std::thread::sleep(Duration::from_secs(2));
    assert!(thief.flagged().is_empty());
    let _auditor = start("auditor:0");
    eventually("the cheater is flagged", || thief.flagged() == ["s1-0"]);
}

/// In plain HTTP, as a user's program would: the node may have another key by now.
fn ask(node: &Peer, path: &str, token: &str) -> anyhow::Result<ureq::Body> {
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent = agent.timeout_global(Some(Duration::from_secs(6))).build().new_agent();
    let request = agent.get(format!("{}/{path}", node.url));
    let response = request.header("Authorization", format!("Bearer {token}")).call()?;
    anyhow::ensure!(response.status().is_success(), "{}", response.status());
    Ok(response.into_body())
}
