//! What volunteers can time of a session's end.

use std::{sync::mpsc, time::Duration};

use bytes::Bytes;
use hearthmesh_host::{Keyring, Trusted, operator::UserId};
use hearthmesh_model::{Class, Model};
use hearthmesh_protocol::{
    Address, Cell, Change, Identity, MacKey, Member, Name, Peer, Pipeline, Pool, PublicKey,
    RoleSecret, Roster, Signer, Standing, VolunteerId, Waypoint, decode, message::ToVolunteer,
};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Listen, Reply};

use super::*;
use crate::{answers::AnswerBook, shard::contact::Contact};

struct Volunteer(mpsc::Sender<Bytes>);

impl Handler for Volunteer {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 10 }
    }

    fn on_message(&self, _: &Link, body: Bytes, _: Option<Reply>) {
        _ = self.0.send(body);
    }
}

async fn bind(identity: &Identity) -> Endpoint {
    let listen = Listen::Tcp(([127, 0, 0, 1], 0).into());
    Endpoint::bind(Config::new(identity.clone(), listen)).await.unwrap()
}

/// That of a pool with one stage, whose volunteer is at `waypoint`.
fn core(identity: Identity, endpoint: &Endpoint, waypoint: &Waypoint) -> Arc<Core> {
    let (address, url, cell) = Default::default();
    let gateways = vec![Peer { key: identity.public_key(), address, url, cell }];
    let pool = Arc::new(Pool { stages: 1, width: 32, gateways, ..Pool::default() });
    let (stop, copy_secrets, key_file, data_dir, certificate, wire) = Default::default();
    let (keyring, listen) = (Keyring::new(pool.clone(), None), ([127, 0, 0, 1], 0).into());
    let (secret, model) = (RoleSecret([1; _]), Model::generate(1, 32));
    let node = Trusted {
        pool,
        keyring,
        secret,
        copy_secrets,
        identity,
        key_file,
        model,
        listen,
        http: listen,
        certificate,
        data_dir,
        stop,
        wire,
    };
    let member = Member {
        name: Name { stage: Stage::FIRST, index: 0 },
        key: waypoint.key,
        invitation: 0,
        class: waypoint.class,
        address: Address::Tcp(String::new()),
        standing: Standing::Serving,
        orders: Default::default(),
    };
    let (mut roster, id) = (Roster::default(), VolunteerId(0));
    roster.apply(Change::Member(id, member));
    roster.apply(Change::Seat(Stage::FIRST, Pipeline::new(Cell::FIRST, 0), Some(id)));
    let core = Core::new(node, (0, 1), roster, endpoint, AnswerBook::for_tests());
    core.lock().crew.dispatcher.handle_reachable(id, true);
    core
}

/// The draw takes longer for a canary, and is made under the lock.
#[tokio::test(flavor = "multi_thread")]
async fn volunteers_hear_of_a_sessions_end_before_its_draw_is_made() {
    let (own, other) = (Identity::generate(), Identity::generate());
    let (endpoint, volunteer, (tell, heard)) =
        (bind(&own).await, bind(&other).await, mpsc::channel());
    for it in [&endpoint, &volunteer] {
        it.serve(Arc::new(Volunteer(tell.clone())));
    }
    let (key, address) = (other.public_key(), volunteer.address().unwrap());
    let contact = Contact {
        link: endpoint.dial(key, &address).await.unwrap(),
        waypoint: Waypoint { key, class: Class::Exact, address, link: 0 }.into(),
        mac_key: MacKey::of(&other, own.public_key()),
        signer: Signer::new(key).into(),
        line: Default::default(),
    };
    let core = &core(own, &endpoint, &contact.waypoint);
    let (mut payload, steps) =
        (Payload { rows: 1, canary: true, ..Payload::default() }, Steps::Many);
    let departure = core.lock().crew.dispatcher.start(0, &mut payload, &[]).unwrap();
    let session = Session::new(0, &core.lock().crew.dispatcher, payload, steps);
    let (closed, guesses, passage, released_ms) = Default::default();
    let mut driver = Driver {
        core,
        session,
        steps,
        input: Input::new(Tensor::pack(&hearthmesh_model::Matrix::zeros(1, 32))),
        closed,
        guesses,
        passage,
        released_ms,
        listener: tokio::sync::mpsc::unbounded_channel().0,
        exchanges: vec![Exchange::new(departure, vec![contact.clone()])],
        is_canary: true,
        draft: &Draft::new(UserId(1), &core.book),
    };
    let (runtime, driver) = (tokio::runtime::Handle::current(), &mut driver);
    let message = std::thread::scope(|scope| {
        let _no_draw = core.lock();
        scope.spawn(move || runtime.block_on(async { driver.handle(Event::Cancelled) }));
        heard.recv_timeout(Duration::from_secs(20))
    });
    assert!(
        matches!(decode(&message.unwrap()), Ok(ToVolunteer::Close(it)) if it == departure.request)
    );
}
