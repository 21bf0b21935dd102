//! An invited volunteer in class `exact` that plays one trick on the wire. Unlike a scripted one it is
//! not built on the real volunteer, so it can send any message at any time.

mod floods;
mod hoards;

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, mpsc},
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::FutureExt;
use hearthmesh_engine::{Options, Step, open_exact};
use hearthmesh_model::{Class, Element, Model, Tensor};
use hearthmesh_protocol::{
    Address, Identity, Invitation, MacKey, Name, Pool, RequestId, RunningDigest, SignedHop, Stage,
    Ticket, decode, encode,
    message::{Failure, Hello, Job, Refusal, Return, ToAuditor, ToGateway, ToVolunteer, Welcome},
};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Listen, Reply};
use parking_lot::Mutex;
use tokio::time::sleep;

const LONG: Duration = Duration::from_secs(10);
const SESSIONS_MAX: u32 = 1_024;
/// Just short of the time after which a step is tried elsewhere.
const DRIP: Duration = Duration::from_millis(2_700);

/// What it does. Some tricks have a control, which a pool has always coped with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Trick {
    /// Says that the signed hop before it is bad, even as the first stage
    Refuse,
    /// The control: says that it is unable
    Decline,
    /// Sits on each step, keeps the trace waiting, and fails the attempt once that is closed
    SitAndDodge,
    /// The control: sits on each step, and owns to it
    Sit,
    /// Drops each step, and dials the gateway anew before the old link has closed
    Redial,
    /// Signs a NaN in a prompt's second chunk
    LateNan,
    /// The control: signs one in its first
    Nan,
    /// Holds each step for 2.7 s
    Drip,
    /// As the stand-in's first stage, delivers old tickets right behind requests that it altered
    Hoard,
    /// The control: keeps those tickets to itself
    HoardOnly,
    /// The same as `hoard`, on a language model
    HoardSessions,
    /// The control for that
    HoardSessionsOnly,
    /// Calls a gateway without end, and reads the replies slowly
    Deaf,
    /// Says hello to a gateway and to an auditor without end, and reads the replies
    Hellos,
    /// Joins no gateway, and sends the auditors the largest frames that they take
    LargeFrames,
}

struct Peer {
    trick: Trick,
    model: Model,
    stage: Stage,
    identity: Identity,
    endpoint: Endpoint,
    /// The link to each, with its address and the hello that was said there.
    gateways: Vec<OnceLock<(Link, Address, Bytes)>>,
    jobs: mpsc::Sender<Job>,
    /// Each attempt's latest.
    tickets: Mutex<HashMap<RequestId, Ticket>>,
}

/// Joins `pool`, and plays `trick` for ever.
pub async fn run(pool: Pool, model: Model, invitation: Invitation, trick: Trick) -> Result<()> {
    if trick == Trick::LargeFrames {
        return floods::send_large_frames(&pool, invitation).await;
    }
    let (identity, listen) = (Identity::generate(), Listen::Tcp(([127, 0, 0, 1], 0).into()));
    let endpoint = Endpoint::bind(Config::new(identity.clone(), listen)).await?;
    let ((jobs, inbox), stage) = (mpsc::channel(), invitation.terms.stage);
    let gateways = pool.gateways.iter().map(|_| OnceLock::new()).collect();
    let peer = Arc::new(Peer {
        trick,
        model,
        stage,
        identity,
        endpoint,
        gateways,
        jobs,
        tickets: Mutex::default(),
    });
    peer.endpoint.serve(peer.clone());
    println!("Joined as {}.", peer.join(&pool, invitation).await?);

    if trick == Trick::Deaf {
        tokio::spawn(floods::call_without_end(peer.gateway(0).clone()));
    }
    if trick == Trick::Hellos {
        let (link, _, hello) = peer.gateways[0].get().expect("it has joined").clone();
        let auditor = pool.auditors.first().context("the pool has no auditor")?;
        let other = peer.endpoint.dial(auditor.key, &auditor.link_address()).await?;
        tokio::spawn(floods::greet_without_end("gateway", link, hello));
        let hello = encode(&ToAuditor::Hello(invitation));
        tokio::spawn(floods::greet_without_end("auditor", other, hello));
    }
    let runtime = tokio::runtime::Handle::current();
    std::thread::spawn(move || {
        let _runtime = runtime.enter();
        match trick {
            Trick::Hoard | Trick::HoardOnly => hoards::hoard_tickets(&peer, &inbox),
            Trick::HoardSessions | Trick::HoardSessionsOnly => hoards::hoard_sessions(&peer, inbox),
            _ => peer.serve(inbox),
        }
    });
    std::future::pending().await
}

impl Handler for Peer {
    fn admit(&self, _: &hearthmesh_protocol::PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 64 << 20 }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let Ok(message) = decode(&body) else { return };
        match (message, reply, self.trick) {
            (ToVolunteer::Ping, Some(reply), _) => reply.send(Bytes::new()),
            (ToVolunteer::Trace(..), Some(reply), Trick::SitAndDodge) => {
                tokio::spawn(sleep(LONG).map(|()| drop(reply)));
            }
            (ToVolunteer::Trace(..), Some(reply), _) => reply.send(encode(&false)),
            (ToVolunteer::Close(request), _, Trick::SitAndDodge) => {
                _ = link.send(encode(&ToGateway::Failure(request, Failure::Unable)));
            }
            (other, ..) => other.into_jobs().into_iter().for_each(|job| self.take(job)),
        }
    }
}

impl Peer {
    fn take(&self, mut job: Job) {
        let (ticket, mut tickets) = (&mut job.ticket, self.tickets.lock());
        if ticket.is_abridged() {
            let Some(before) = tickets.get(&ticket.ticket.request) else { return };
            ticket.restore(before);
        }
        tickets.insert(ticket.ticket.request, ticket.ticket.clone());
        match self.trick {
            Trick::Refuse => self.fail(&job, Failure::BadHop),
            Trick::Decline => self.fail(&job, Failure::Unable),
            Trick::Sit | Trick::SitAndDodge => {}
            Trick::Redial => self.redial(job.ticket.ticket.gateway),
            _ => _ = self.jobs.send(job),
        }
    }

    async fn join(&self, pool: &Pool, invitation: Invitation) -> Result<Name> {
        let mut name = None;
        for (gateway, slot) in pool.gateways.iter().zip(&self.gateways) {
            let hello = encode(&ToGateway::Hello(Hello {
                binding: None,
                invitation,
                class: Class::Exact,
                address: self.endpoint.address().context("it does not listen")?,
                link: 0,
                model: pool.model,
                mac_key: MacKey::of(&self.identity, gateway.key),
                sessions_max: SESSIONS_MAX,
                exact_speed: 1.0,
            }));
            let address = match self.trick {
                Trick::Deaf => floods::slow_downlink(gateway.address.clone()).await?,
                _ => gateway.address.clone(),
            };
            let address = Address::Tcp(address);
            let link = self.endpoint.dial(gateway.key, &address).await?;
            let (link, ..) = slot.get_or_init(|| (link, address, hello.clone()));
            name = loop {
                match decode::<Result<Welcome, _>>(&link.call(hello.clone(), LONG).await?)? {
                    Err(Refusal::NotYet) => sleep(Duration::from_millis(200)).await,
                    answer => break Some(answer?.name),
                }
            };
        }
        name.context("the pool has no gateway")
    }

    fn gateway(&self, seat: u16) -> &Link {
        &self.gateways[usize::from(seat)].get().expect("it has joined").0
    }

    fn redial(&self, seat: u16) {
        let (old, address, hello) =
            self.gateways[usize::from(seat)].get().expect("it has joined").clone();
        let endpoint = self.endpoint.clone();
        tokio::spawn(async move {
            endpoint.dial(old.peer(), &address).await.ok()?.call(hello, LONG).await.ok()
        });
    }

    fn fail(&self, job: &Job, why: Failure) {
        let Ticket { request, gateway, .. } = job.ticket.ticket;
        _ = self.gateway(gateway).send(encode(&ToGateway::Failure(request, why)));
    }

    /// The link to whoever takes its output.
    fn next(&self, ticket: &Ticket) -> Option<Link> {
        let Some(next) = ticket.route.get(self.stage.position() + 1) else {
            return Some(self.gateway(ticket.gateway).clone());
        };
        futures::executor::block_on(self.endpoint.connect(next.key, &next.address)).ok()
    }

    /// The message that passes `output` on, signed, after the `earlier` steps' outputs.
    fn onward(&self, job: Job, output: Tensor, earlier: &mut RunningDigest) -> Bytes {
        let (Job { ticket: covered, mut signed_hops, .. }, stage) = (job, self.stage);
        let (ticket, digest) = (&covered.ticket, earlier.add(&output).expect("all are alike"));
        let hop = ticket.hop(self.model.id(), stage, &signed_hops, digest).expect("it is sound");
        let (signed_hop, gateway) = (hop.sign(&self.identity), self.gateway(ticket.gateway).peer());
        let mac = MacKey::of(&self.identity, gateway).mac(&hop, &signed_hop, &signed_hops);
        signed_hops.push(SignedHop { mac, ..signed_hop });
        if stage.next(ticket.route.len()).is_none() {
            return encode(&ToGateway::Return(Return {
                request: ticket.request,
                signed_hops,
                output,
            }));
        }
        encode(&ToVolunteer::Job(Job { ticket: covered, signed_hops, input: output }.into()))
    }

    /// Computes each step rightly, spoils or holds it if the trick says so, and passes it on.
    fn serve(&self, inbox: mpsc::Receiver<Job>) {
        let engine =
            open_exact(&self.model, self.stage.position(), &Options::default(), SESSIONS_MAX);
        let engine = engine.expect("the model has this stage");
        let mut digests = HashMap::<RequestId, RunningDigest>::new();
        for job in inbox {
            let (Ticket { request, position, .. }, input) = (job.ticket.ticket.clone(), &job.input);
            let session = u128::from_le_bytes(request.0) as u64;
            let row = job.ticket.ticket.rewinds.position(position as usize);
            let step = Step { session, position: row, input: input.clone(), dither: 0 };
            let Ok(mut y) = engine.run_steps(&[step]).remove(0).map(|it| it.unpack()) else {
                continue;
            };
            if self.trick == Trick::Nan && position == 0
                || self.trick == Trick::LateNan && position > 0 && input.rows() > 1
            {
                y.values_mut()[0] = f32::NAN;
            }
            let Some(link) = self.next(&job.ticket.ticket) else { continue };
            let earlier = digests.entry(request).or_default();
            // Int8 has no NaN.
            let needs_nan = matches!(self.trick, Trick::Nan | Trick::LateNan);
            let element = if needs_nan { Element::F32 } else { self.model.exact_element() };
            let message = self.onward(job, Tensor::round(&y, element), earlier);
            send_after(
                if self.trick == Trick::Drip { DRIP } else { Duration::ZERO },
                link,
                message,
            );
        }
    }
}

fn send_after(delay: Duration, link: Link, message: Bytes) {
    if delay.is_zero() {
        _ = link.send(message);
    } else {
        tokio::spawn(sleep(delay).map(move |()| link.send(message)));
    }
}
