//! `hearthmesh volunteer`: tests this machine, joins a pool, and serves until it is stopped.

mod arriving;
mod in_use;
mod joining;
mod memory;
mod owner;

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    num::NonZero,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use hearthmesh_audit::Calibrated;
use hearthmesh_engine::{Backend, Checked, Ranked, References, open_exact};
use hearthmesh_host::{
    disk,
    operator::{read_secret, write_secret},
};
use hearthmesh_model::{Class, Model, Tensor};
use hearthmesh_protocol::{
    Address, Identity, Invitation, Pool, Stage, message::Refusal, placed::JoinLink,
};
use hearthmesh_system::{prepare_to_start_afresh, start_afresh};
use hearthmesh_transport::{Listen, Scope, local_ip_towards};
use hearthmesh_volunteer::{Config, Giving, Home, Machine, Placing, RamFolder, Volunteer};
use tokio::{runtime::Builder, sync::watch, time::timeout};

use self::{
    joining::{Place, find_places},
    owner::Owner,
};
use super::{
    Outcome,
    engine::{self, ComputeArgs},
    stop_signal,
};
use crate::{
    hours::Hours,
    network_watch,
    output::Output,
    settings::{HomeArgs, PoolArgs, is_whole},
};

/// Before it tries again after a refusal, in case the gateway that it fetches from has yet to change too.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(2);
const SAVE_WAIT_MAX: Duration = Duration::from_secs(1);
/// For gateways to take its last count.
const TELL_WAIT_MAX: Duration = Duration::from_secs(2);
/// For neighbours to confirm that its links have ended. One that hangs never does.
const CLOSE_WAIT_MAX: Duration = Duration::from_millis(500);
const THREADS_WAIT_MAX: Duration = Duration::from_millis(200);
const DISK_WAIT_MAX: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The word that the operator sent, unless that was a link
    #[arg(long, env = "HEARTHMESH_INVITATION", hide_env_values = true, value_name = "WORD")]
    #[arg(required_unless_present = "join")]
    invitation: Option<Invitation>,
    /// The link that the operator sent; or a gateway's URL, to fetch the pool file and the model from
    #[arg(long, env = "HEARTHMESH_JOIN", hide_env_values = true, value_name = "LINK")]
    join: Option<String>,
    #[command(flatten)]
    pool: PoolArgs,
    /// The model's folder or file [default: model or model.safetensors, beside the pool file]. With --join, a copy that saves a download
    #[arg(long, env = "HEARTHMESH_MODEL", value_name = "FILE")]
    model: Option<PathBuf>,
    /// This node's key file; made if missing. The invitation is bound to it, so keep it
    #[arg(long, env = "HEARTHMESH_KEY_FILE", default_value = "volunteer.key", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    home: HomeArgs,
    /// Join with --class, whatever a self-test would say. With --backend, also sign its results unchecked, which can get you flagged
    // Saves the self-test and, with `--backend`, the check of each step, which took the built-in
    // `q8` from 1.6 and 1.8 s of CPU to 4.7 and 5.0; a backend's gain was not measured. Off, since
    // an unchecked volunteer is outside promise 1, and one was framed in 13 s. Turn it on only to
    // test a pool. See journal/bugs/bug-28-framed-volunteers.md.
    #[arg(long, requires = "class")]
    skip_self_test: bool,
    /// Take hops on this open TCP port [default: none, if the pool has a relay]
    // Lets neighbours connect over TCP, without the relay's help. QUIC took 2.5 to 3.5 times the
    // CPU for each message; a whole volunteer's gain was not measured. Off, since most homes have
    // no open port. Turn it on if yours has, with `--advertise` if a router forwards it. See
    // journal/links.md.
    #[arg(long, env = "HEARTHMESH_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// How others reach that port, if a router forwards it
    #[arg(long, env = "HEARTHMESH_ADVERTISE", requires = "listen", value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Volunteers of this pool share a private network, though its gateways are public
    // Lets neighbours in one home reach each other directly; the gain was not measured. Off, since
    // a peer can then aim probes at private addresses. Turn it on if volunteers share a network and
    // you trust them with it. See journal/bugs/bug-374-probes-to-any-address.md.
    #[arg(long, env = "HEARTHMESH_PRIVATE_NETWORK")]
    private_network: bool,
    /// The most to take of the machine's memory, a card's aside. Caches get what the weights leave, so less means fewer sessions
    // A cap of 220 kept the peak at 124 MiB, against 379. Off, since it costs sessions. Turn it on
    // if memory is short. See journal/a-volunteer-s-say.md.
    #[arg(long, env = "HEARTHMESH_MEMORY_MIB", value_name = "MIB", conflicts_with = "backend")]
    memory_mib: Option<usize>,
    /// The most kilobits a second to send; less means fewer and slower sessions [default: what the line is measured to carry]
    // Leaves the rest of the line to its owner. Off, since it costs sessions. Turn it on for a shared or
    // metered line. See journal/uplinks.md.
    #[arg(long, env = "HEARTHMESH_UPLOAD_KBIT", value_name = "KBIT")]
    upload_kbit: Option<NonZero<u32>>,
    /// Serve so many adjacent stages, which takes a shared link. They pass rows on in memory, and each has an equal share of --memory-mib [default: as many as its cards hold; else 1]
    #[arg(long, env = "HEARTHMESH_ADJACENT_STAGES", value_name = "N")]
    #[arg(conflicts_with_all = ["listen", "backend"])]
    stages: Option<NonZero<u8>>,
    /// Serve only between these times of each day, such as 22:00-07:30
    // Gives the machine back for the rest of the day; nothing was measured. Off, since the pool
    // loses it meanwhile. Turn it on if its owner needs it. See journal/a-volunteer-s-say.md.
    #[arg(long, env = "HEARTHMESH_HOURS", default_value = "00:00-00:00")]
    hours: Hours,
    /// Leave, and free the memory and the cards, while a person or another program uses this machine and for so many seconds after [default: 60]
    // Gives a game the whole machine within some 10 s. Off, since each return costs a new load of the weights. Turn it
    // on for a machine that somebody works or plays on. See journal/the-owner-comes-first.md.
    #[arg(long, env = "HEARTHMESH_WHEN_IDLE", value_name = "SECONDS", conflicts_with = "backend")]
    #[arg(num_args = 0..=1, default_missing_value = "60", value_parser = clap::value_parser!(u32).range(5..))]
    when_idle: Option<u32>,
    #[command(flatten)]
    compute: ComputeArgs,
}

impl Args {
    /// Where its owner may have put the model's files.
    fn copies(&self) -> Vec<PathBuf> {
        self.model.iter().cloned().chain([self.home.home().0]).collect()
    }

    /// How many it serves, once it has its places.
    fn stages(&self) -> usize {
        self.stages.map_or(1, |it| it.get().into())
    }
}

/// Why it stops serving. If its stages differ, the last of these holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Ending {
    /// To rest, or to serve another stage or model. Starting afresh gives back all memory, a GPU's too.
    StartAfresh,
    /// Its owner stopped it.
    Stopped,
    /// The pool turned it away.
    Refused,
}

/// A stage that is loaded, and ready to serve.
struct Loaded {
    home: Home,
    placing: Option<Placing>,
    giving: Giving,
    config: Config,
}

pub fn run(mut args: Args) -> Result<Outcome> {
    prepare_to_start_afresh()?;
    let (home, link) = (args.home.home(), take_invitation(&mut args)?);
    ensure!(
        args.stages() == 1 || link.terms.is_shared(),
        "several stages take a shared link; ask the operator for `invite --uses 2`"
    );
    match &args.join {
        Some(url) => ensure!(
            url.starts_with("https://") || url.starts_with("http://"),
            "a gateway's address starts with https:// or http://"
        ),
        None => ensure!(
            link.terms.link_use().is_none(),
            "this invitation leaves the stage to the pool, so give its link to --join"
        ),
    }
    disk::claim(&home.0)?;
    let owner = Owner::await_leave(&args)?;
    let seed = load_seed(&args.key)?;
    // The pool places it by what they have free, and by their speed.
    let mut devices = link.terms.link_use().map(|_| args.compute.open_devices()).transpose()?;
    let (places, arriving) = match find_places(&args, (seed, link), devices.as_deref())? {
        Ok(places) => places,
        Err(refusal) => return end(turned_away(refusal)),
    };
    args.stages = NonZero::new(places.len() as u8);
    let cards = devices.iter().flat_map(|it| it.all()).filter(|it| it.card_memory().is_some());
    if let cards @ 2.. = cards.count()
        && cards > places.len()
    {
        let how = if link.terms.is_shared() { "see --stages" } else { "more take a shared link" };
        say!(
            "Each stage is on one card, and this machine has {} for its {cards}; {how}.",
            places.len()
        );
    }
    let (mut all, cache_mib) = (Vec::new(), args.compute.engine.cache_mib);
    for place in places {
        args.compute.engine.cache_mib = cache_mib;
        let Some(loaded) = load(&mut args, (place, all.len()), &mut devices)? else {
            return Ok(Outcome::Failed);
        };
        all.push(loaded);
    }
    drop((devices, arriving));
    owner.begin_serving();
    end(serve_all((&args, &owner), &all)?)
}

fn end(ending: Ending) -> Result<Outcome> {
    match ending {
        Ending::StartAfresh => Err(start_afresh().into()),
        Ending::Stopped => Ok(Outcome::Fine),
        Ending::Refused => Ok(Outcome::Failed),
    }
}

/// Loads and tests a stage, after so many `earlier` ones. All share the `devices`. None if the self-test finds no class.
fn load(
    args: &mut Args,
    (place, earlier): (Place, usize),
    devices: &mut Option<Arc<Ranked>>,
) -> Result<Option<Loaded>> {
    let Place { home, files, invitation, identity, placing } = place;
    args.pool = files;
    let stage = invitation.terms.stage;
    let (pool, model) = open_files(args, invitation)?;
    ensure!(stage.position() < model.stages(), "the model has {} stages", model.stages());
    let placing = placing.map(|it| it.with_gateways_in(&home));
    if let Some(language) = model.language().filter(|_| placing.is_some()) {
        home.keep_only(&language.manifest().stages[stage.position()]);
    }
    let giving = Giving::open(&home);
    // Nobody may be there to change the options of a member that starts afresh on such an edition.
    if pool.exact && args.compute.asks_for_coarse() && args.home.home().has_joined() {
        say!("The pool now takes only the class exact, so this volunteer serves in that.");
        args.compute.class = Some(Class::Exact);
    }
    if invitation.terms.is_shared() || pool.exact {
        args.compute.class.get_or_insert(Class::Exact);
    }
    if pool.has_left_integers(&model) || !args.compute.device.apply_to(&model)? {
        *devices = None;
    } else if devices.is_none() {
        *devices = Some(args.compute.open_devices()?);
    }
    memory::share_out(args, (&pool, &model, stage), devices.clone(), earlier)?;
    pool.reference.check(&model, stage.position()).context("this machine cannot serve the pool")?;
    let Some((class, backends)) = ready(args, &model, stage)? else { return Ok(None) };
    let is_timed = class != Class::Exact && !args.skip_self_test;
    let exact_speed = is_timed.then(|| exact_speed(&backends, &model)).flatten().unwrap_or(1.0);

    let config = Config {
        advertise: args.advertise.clone().map(Address::Tcp),
        upload_bytes_per_s: args.upload_kbit.map(|kbit| f64::from(kbit.get()) * 125.0),
        hops_dir: Some(home.hops_dir()),
        binding_file: Some(home.binding_file()),
        pool_file: Some(args.pool.pool.clone()),
        join_url: args.join.clone(),
        exact_speed,
        ..Config::new(identity, pool, invitation, class, backends).for_model(&model)
    };
    Ok(Some(Loaded { home, placing, giving, config }))
}

/// The pool file and its model. After a change of model, it waits for whoever copies the new folder here.
fn open_files(args: &Args, invitation: Invitation) -> Result<(Arc<Pool>, Model)> {
    let mut has_asked = false;
    loop {
        let pool = args.pool.load()?;
        ensure!(invitation.root == pool.root, Refusal::ForeignInvitation);
        let model = args.pool.model(&pool, args.model.as_ref().filter(|_| args.join.is_none()));
        let is_copied_by_hand = args.join.is_none() && !pool.former_models.is_empty();
        if !is_copied_by_hand
            || model.as_ref().is_ok_and(|it| has_stage(it, invitation.terms.stage))
        {
            return Ok((Arc::new(pool), model?));
        }
        if !std::mem::replace(&mut has_asked, true) {
            let folder = args.pool.dir().later_model_folder(&pool.manifest);
            say!(
                "Waiting for the pool's new model in {}. With --join it is fetched.",
                folder.display()
            );
        }
        std::thread::sleep(PAUSE_AFTER_REFUSAL);
        // Trying a source file again would convert it again.
        while args.pool.folder_of(&args.pool.load()?.manifest, args.model.as_ref()).is_none() {
            std::thread::sleep(PAUSE_AFTER_REFUSAL);
        }
    }
}

fn has_stage(model: &Model, stage: Stage) -> bool {
    let Some(language) = model.language().filter(|it| it.folder().is_some()) else { return true };
    language.manifest().stages.get(stage.position()).is_none_or(|part| is_whole(language, part))
}

/// Serves each stage under a name of its own, until any of them ends.
fn serve_all((args, owner): (&Args, &Owner), all: &[Loaded]) -> Result<Ending> {
    let (runtime, mut ram) = (Builder::new_current_thread().enable_all().build()?, Vec::new());
    let ending = runtime.block_on(async {
        let (mut serving, has_ended) = (Vec::new(), &watch::Sender::new(false));
        let machine = Machine::default();
        for loaded in all {
            // The network may have gone while it loaded. It waits for that with its memory free.
            let Ok(route) = route_to(&loaded.config.pool).await else {
                return Ok(Ending::StartAfresh);
            };
            let (listen, scope) = network(args, &loaded.config.pool, route)?;
            let (Listen::Tcp(own) | Listen::Quic(own)) = listen else { unreachable!("it listens") };
            let bound = args.listen.is_none().then_some(own.ip());
            // Whoever caps its memory has the hops on disk, and so has a machine with no shared memory.
            ram.extend(args.memory_mib.is_none().then(|| RamFolder::open(&loaded.home.hops_dir())));
            let config =
                Config { listen, scope, machine: machine.clone(), ..loaded.config.clone() };
            let started = Volunteer::start(config).await;
            if started.is_err() && route_to(&loaded.config.pool).await.ok() != Some(route) {
                return Ok(Ending::StartAfresh);
            }
            let volunteer = started.context("cannot listen")?;
            serving.push(async move {
                let ending = serve((&volunteer, bound), (args, owner), loaded, has_ended).await;
                // A runtime that shuts down drops a task that has yet to start.
                _ = timeout(SAVE_WAIT_MAX, loaded.giving.save(&volunteer)).await;
                _ = timeout(CLOSE_WAIT_MAX, volunteer.close()).await;
                ending
            });
        }
        Ok(try_join_all(serving).await?.into_iter().fold(Ending::StartAfresh, Ending::max))
    });
    // The hops in memory move to a disk that may hang. If it does, they stay where a crash leaves them.
    let (moving, moved) = mpsc::channel::<()>();
    std::thread::spawn(move || drop((ram, moving)));
    // Others of its threads may be waiting for a gateway, or for a name to be looked up.
    runtime.shutdown_timeout(THREADS_WAIT_MAX);
    _ = moved.recv_timeout(DISK_WAIT_MAX);
    ending
}

/// From `--invitation`, or from the link, of which only the URL is left in `--join`.
fn take_invitation(args: &mut Args) -> Result<Invitation> {
    let Some(join) = args.join.as_mut().filter(|it| it.contains('#')) else {
        let advice = "give --join the whole link, with what follows its #, or add --invitation";
        return args.invitation.context(advice);
    };
    let link = join.parse().ok().context("this link is cut short or damaged; paste all of it")?;
    let JoinLink { url, invitation } = link;
    *join = url;
    Ok(invitation)
}

fn turned_away(refusal: Refusal) -> Ending {
    Output::Error.print(format!("The pool turned this volunteer away: {refusal}\n").as_bytes());
    Ending::Refused
}

type Backends = [Arc<dyn Backend>; 2];

/// The class to declare, with its backend and that of `exact`, unless the self-test finds none.
fn ready(args: &Args, model: &Model, stage: Stage) -> Result<Option<(Class, Backends)>> {
    let ComputeArgs { backend, engine, .. } = &args.compute;
    let (position, failure) = (stage.position(), "cannot start the built-in engine");
    if args.compute.is_exact(model) {
        let exact = open_exact(model, position, &engine.options(), 0).context(failure)?;
        return Ok(Some((Class::Exact, [exact.clone(), exact])));
    }
    let open =
        |options, sessions| References::open(model, position, &options, sessions).context(failure);
    let coarse = engine::ready(&args.compute, model, stage, args.skip_self_test)?;
    let Some((class, coarse)) = coarse else { return Ok(None) };
    // A server's sessions are limited to those whose checks fit.
    let References { floats, exact } = match (backend, engine.split_options(model)) {
        (Some(_), _) if engine.cache_mib.is_some() => open(engine.float_options(model), 0)?,
        (_, [_, options]) => open(options, coarse.sessions_max())?,
    };
    if backend.is_some() && args.skip_self_test {
        say!("This backend is neither tested nor checked, so others can get it flagged.");
        return Ok(Some((class, [coarse, exact])));
    }
    say!("The built-in reference checks each step before it is signed.");
    let checked = Checked::new(coarse, floats, model.block(stage.position()), class);
    Ok(Some((class, [Arc::new(checked), exact])))
}

/// The least of several times, since other work only ever adds to one.
fn exact_speed(backends: &Backends, model: &Model) -> Option<f32> {
    let x = Tensor::pack(&model.known_input());
    let [coarse, exact] = backends.each_ref().map(|backend| {
        let time = |_| Some((Instant::now(), backend.run(&x).ok()?).0.elapsed());
        (0..3).filter_map(time).min()
    });
    Some(coarse?.div_duration_f32(exact?).min(1.0))
}

fn load_seed(path: &Path) -> Result<[u8; 32]> {
    if !path.exists() {
        path.parent().map(fs::create_dir_all).transpose()?;
        write_secret(path, &[Identity::generate().seed()])?;
        say!("Made the key {}. Keep it: the invitation is bound to it.", path.display());
    }
    read_secret(path)
}

/// How this machine reaches the pool.
#[derive(Clone, Copy, PartialEq)]
struct Route {
    /// Its own address on the way there.
    local: IpAddr,
    /// How private the pool's address is.
    scope: Scope,
}

/// Fails while the network is down.
async fn route_to(pool: &Pool) -> Result<Route> {
    let towards = network_watch::way_to(pool);
    let scope = Scope::of_host(towards).await.with_context(|| format!("cannot find {towards}"))?;
    let local = local_ip_towards(towards).await.context("there is no route to the pool")?;
    Ok(Route { local, scope })
}

/// Where to listen: by default, only on the interface through which the pool is reached. And where
/// neighbours may be: nowhere more private than the pool is.
fn network(args: &Args, pool: &Pool, Route { local, scope }: Route) -> Result<(Listen, Scope)> {
    let scope = if args.private_network { scope.min(Scope::Private) } else { scope };
    let own = args.listen.unwrap_or((local, 0).into());
    if args.listen.is_none() && pool.relay.is_some() {
        return Ok((Listen::Quic(own), scope));
    }
    let is_reachable = !own.ip().is_unspecified() && Scope::of(own.ip()) >= scope;
    let advice = "give --listen and --advertise, or --private-network if all volunteers share one";
    ensure!(is_reachable || args.advertise.is_some(), "others cannot dial {own}; {advice}");
    Ok((Listen::Tcp(own), scope))
}

/// Serves, and then leaves.
async fn serve(
    (volunteer, bound): (&Volunteer, Option<IpAddr>),
    (args, owner): (&Args, &Owner),
    Loaded { home, placing, giving, config }: &Loaded,
    has_ended: &watch::Sender<bool>,
) -> Result<Ending> {
    let until_refused = async {
        if let Ok(welcome) = volunteer.joined().await {
            say!("Joined as {}. Ctrl-C leaves the pool.", welcome.name);
            if let Some((_, at)) = config.pool.gateways_in(config.invitation.terms.cell()).next() {
                say!("Its page is {}/#/volunteers/{}", at.url.trim_end_matches('/'), welcome.name);
            }
            let (home, pool) = (Home(home.0.clone()), config.pool.clone());
            tokio::task::spawn_blocking(move || {
                if let Err(error) = home.note_joined(welcome.name, &pool) {
                    tracing::warn!("cannot note this volunteer's name: {error}");
                }
            });
            tokio::select! {
                refusal = volunteer.refused() => return refusal,
                () = giving.keep(volunteer) => {}
            }
        }
        volunteer.refused().await
    };
    let copies = args.copies();
    let outcome = tokio::select! {
        stopped = stop_signal() => stopped.map(|()| Ending::Stopped)?,
        () = async { _ = has_ended.subscribe().wait_for(|it| *it).await } => Ending::StartAfresh,
        () = args.hours.until(false) => Ending::StartAfresh,
        () = owner.wants_it_back() => Ending::StartAfresh,
        Some(next) = async { Some(placing.as_ref()?.moved().await) } => {
            if let Ok(next) = next {
                say!("The pool now needs this machine more in stage {}.", next.terms.stage);
            }
            Ending::StartAfresh
        }
        change = network_watch::until_changed(&config.pool, bound) => {
            say!("{change}, so this volunteer joins anew.");
            Ending::StartAfresh
        }
        () = volunteer.outdated() => {
            say!("The pool file has changed, so this volunteer joins anew.");
            Ending::StartAfresh
        }
        never = show_status(volunteer) => never,
        never = volunteer.fetch_next_models(home, &copies), if args.join.is_some() => never,
        refusal = until_refused => {
            let cure = match refusal {
                Refusal::OtherModel if args.join.is_some() => {
                    Some("The pool has changed its model, so this volunteer fetches the new one.")
                }
                Refusal::OtherModel => Some(
                    "The pool has changed its model, so this volunteer needs its new pool file and folder.",
                ),
                Refusal::SpentInvitation if placing.is_some() => {
                    Some("Another machine was quicker to this use of the link; asking for another.")
                }
                _ => None,
            };
            if let Some(cure) = cure {
                say!("{cure}");
                tokio::select! {
                    () = tokio::time::sleep(PAUSE_AFTER_REFUSAL) => Ending::StartAfresh,
                    _ = stop_signal() => Ending::Stopped,
                }
            } else {
                turned_away(refusal)
            }
        }
    };
    has_ended.send_replace(true);
    let leave = async {
        say!("Leaving, once the work in hand is done and audited. Ctrl-C again stops at once.");
        let drained = tokio::select! {
            drained = volunteer.leave() => drained,
            () = until_cut_off(volunteer, &config.pool, bound) => false,
        };
        _ = tokio::join!(volunteer.flush(), timeout(TELL_WAIT_MAX, giving.tell_last(volunteer)));
        drained
    };
    let (drained, outcome) = tokio::select! {
        // It listens for the signal before it says so.
        biased;
        _ = stop_signal() => (false, outcome.max(Ending::Stopped)),
        drained = leave => (drained, outcome),
    };
    let how = if drained { "Left" } else { "Stopped with work unfinished, which is no blame," };
    say!("{how} after {} hops.", volunteer.hops_served());
    Ok(outcome)
}

/// Returns once the machine has another address than its sockets are `bound` to, and they no longer work. Then no
/// session can be finished, and no gateway's reply comes.
async fn until_cut_off(volunteer: &Volunteer, pool: &Pool, bound: Option<IpAddr>) {
    let Some(bound) = bound else { return std::future::pending().await };
    loop {
        let has_changed = route_to(pool).await.is_ok_and(|it| it.local != bound);
        if has_changed && (network_watch::is_lost(bound) || !volunteer.is_heard().await) {
            return;
        }
        tokio::time::sleep(network_watch::LOOK_EVERY).await;
    }
}

/// Never ends. An idle volunteer says so once.
async fn show_status<T>(volunteer: &Volunteer) -> T {
    let mut shown = String::new();
    loop {
        let before = std::mem::replace(&mut shown, volunteer.status().await);
        if shown != before {
            say!("{shown}");
        }
    }
}
