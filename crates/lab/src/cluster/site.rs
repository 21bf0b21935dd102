//! The folder and the ports of a pool on this machine.
//!
//! Invariants:
//! - Keys and settings lie outside every node's disk, so that a disk can be wiped or replaced.
//! - A node's port stays its own while it is down: it is below those that the kernel hands out, and
//!   other pools leave it alone because this one holds the UDP port of the same number.

use std::{
    fs::{self, File},
    io::Write,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use hearthmesh_audit::Form;
use hearthmesh_emulator::Arithmetic;
use hearthmesh_host::{
    draft_model,
    operator::{Addresses, Issuer, Plan, PoolDir, Role},
};
use hearthmesh_model::Model;
use hearthmesh_protocol::{Identity, Invitation, Name, Peer, Pool, PublicKey, Stage, digest_of};
use hearthmesh_text::Text;

use super::process::Recipe;
use crate::{
    cheater::shared_secret,
    faults,
    inputs::Prompts,
    machines::{self, Machine},
    scenario::{Attack, CheaterPlan, Harm, Node, Rows, Scenario},
    scripted::{
        line::{Map, padded_by},
        script::{Cheat, Script},
    },
};

/// Linux hands out ports from 32768 up.
const PORTS: Range<u16> = 10_000..32_768;
const PORT_TRIES: usize = 1000;
/// How long a pool that is taken up again waits for its old ports.
const PORT_TIMEOUT: Duration = Duration::from_secs(5);
/// With at most this many volunteers in a stage, the red team taps them all.
const ALL_TAPPED_PER_STAGE: u32 = 32;

/// A pool's files.
pub struct Site {
    /// Where they are; absolute.
    pub dir: PoolDir,
    /// The pool file.
    pub pool: Arc<Pool>,
    /// Makes its tokens and invitations.
    pub issuer: Issuer,
    /// What is to run here.
    pub scenario: Arc<Scenario>,
    /// Whether volunteers write down what they see, for the red team.
    pub tapped: bool,
    _ports: Vec<UdpSocket>,
}

impl Site {
    /// Founds the scenario's pool in `dir`, or takes up the one that is there.
    pub fn prepare(scenario: Arc<Scenario>, dir: &Path, tapped: bool) -> Result<Self> {
        let make = || {
            let folders = ["data", "logs"].map(|name| dir.join(name));
            folders.iter().try_for_each(fs::create_dir_all).and_then(|()| dir.canonicalize())
        };
        let dir = PoolDir(make().with_context(|| format!("cannot make {}", dir.display()))?);
        let mut ports = Vec::new();
        let (pool, issuer) = if dir.pool_file().exists() {
            let (pool, issuer) = dir.open()?;
            let same_model = match scenario.pool.model {
                Some(_) => {
                    // A pool that was founded unconverted stays so.
                    let is_original =
                        Model::open(dir.model_file()).is_ok_and(|it| !it.is_converted());
                    let form = scenario.pool.weights.or(is_original.then_some(Form::Original));
                    scenario.model_as(form)?.id() == pool.model
                }
                None => !dir.model_folder().exists(),
            };
            ensure!(
                same_model && fits(&pool, &scenario),
                "{} holds another scenario's pool",
                dir.0.display()
            );
            let peers = Role::ALL.into_iter().flat_map(|role| role.peers(&pool));
            for port in peers.flat_map(|peer| [port_of(&peer.address), port_of(&peer.url)]) {
                let port = port?;
                let busy = || format!("port {port} is taken; is this pool still running?");
                ports.push(reserve_again(port).with_context(busy)?);
            }
            (pool, issuer)
        } else {
            let model = scenario.model()?;
            let draft = scenario.draft_model(&model)?;
            let mut place =
                |count| (0..count).map(|_| addresses(&mut ports)).collect::<Result<_>>();
            let (pool, issuer) = dir.found(&Plan {
                max_rows: model
                    .language()
                    .map_or(max_rows(&scenario), |it| it.manifest().context_length),
                model,
                verification: scenario.pool.verification,
                // As with `init --coarse`, since the scenario says which classes its volunteers have.
                exact: false,
                plain_http: false,
                two_auditors: scenario.pool.two_auditors,
                relay: None,
                mirror: None,
                acme: None,
                cells: scenario.pool.cells,
                regions: (0..scenario.pool.gateways)
                    .filter(|_| scenario.pool.regions > 1)
                    .map(|it| format!("region-{}", scenario.pool.region_of(Node::Gateway(it))))
                    .collect(),
                gateways: place(scenario.pool.gateways)?,
                auditors: place(scenario.pool.auditors)?,
                verifiers: place(scenario.pool.verifiers)?,
            })?;
            draft.iter().try_for_each(|it| it.save(draft_model::folder(&dir.model_folder())))?;
            for stage in Stage::all(pool.stages) {
                issuer.take_indices(stage, scenario.pool.per_stage())?;
            }
            (pool, issuer)
        };
        let site = Self { dir, pool: Arc::new(pool), issuer, scenario, tapped, _ports: ports };
        fs::remove_dir_all(site.tap_dir()).ok();
        for stale in [site.cluster_file(), site.start_file()] {
            fs::remove_file(stale).ok();
        }
        site.write_map()?;
        site.write_system_prompt()?;
        Ok(site)
    }

    /// Where gateways read the system prompt that users share, if it is there.
    fn system_prompt_file(&self) -> PathBuf {
        self.dir.0.join("system-prompt.txt")
    }

    /// Only a pool in integers that has auditors can share one.
    fn write_system_prompt(&self) -> Result<()> {
        fs::remove_file(self.system_prompt_file()).ok();
        if self.scenario.traffic.system_prompt_tokens == 0 || !self.pool.verification {
            return Ok(());
        }
        let model = self.scenario.model()?;
        if let Some(language) = model.language().filter(|_| model.is_converted()) {
            let prompts = Prompts::new(Text::load(language)?, &self.scenario.traffic);
            fs::write(self.system_prompt_file(), prompts.system())?;
        }
        Ok(())
    }

    /// Where nodes read of each other's lines, if there is anything to those.
    pub fn map_file(&self) -> Option<PathBuf> {
        let pool = &self.scenario.pool;
        let is_far = pool.regions > 1 && pool.region_delay_ms > 0.0;
        (is_far || pool.wire_width > self.pool.width).then(|| self.dir.0.join("map.json"))
    }

    /// Writes the [map](Self::map_file), if there is to be one.
    pub fn write_map(&self) -> Result<()> {
        let (Some(path), scenario) = (self.map_file(), &self.scenario) else { return Ok(()) };
        let newcomers = machines::departures(scenario).map(|it| it.newcomer);
        let volunteers = machines::founders(scenario).into_iter().chain(newcomers);
        let nodes = scenario.pool.trusted().chain(volunteers.map(|it| Node::Volunteer(it.name)));
        let key = |node: Node| match node {
            Node::Volunteer(name) => self.identity(name).public_key(),
            Node::Verifier(index) => self.pool.verifiers[index].key,
            Node::Auditor(index) => self.pool.auditors[index].key,
            Node::Gateway(index) => self.pool.gateways[index].key,
        };
        let map = Map {
            region_delay_ms: scenario.pool.region_delay_ms,
            regions: nodes.map(|node| (key(node), scenario.pool.region_of(node))).collect(),
            padded_by: padded_by(scenario.pool.wire_width, self.pool.width),
        };
        Ok(fs::write(path, serde_json::to_vec(&map)?)?)
    }

    /// A pool that an operator has set up in `dir`, and whose nodes run elsewhere.
    pub fn elsewhere(scenario: Arc<Scenario>, dir: &Path) -> Result<Self> {
        let dir = PoolDir(std::path::absolute(dir)?);
        let (pool, issuer) = dir.open()?;
        ensure!(
            fits(&pool, &scenario),
            "the scenario's [pool] is not the one in {}",
            dir.0.display()
        );
        Ok(Self { dir, pool: Arc::new(pool), issuer, scenario, tapped: false, _ports: Vec::new() })
    }

    /// Lists the processes.
    pub fn cluster_file(&self) -> PathBuf {
        self.dir.0.join("cluster.json")
    }

    /// Tells cheaters and quirks when the scenario's time began.
    pub fn start_file(&self) -> PathBuf {
        self.dir.0.join("started")
    }

    /// Where the red team's taps go, with the record of which inputs were real.
    pub fn tap_dir(&self) -> PathBuf {
        self.dir.0.join("taps")
    }

    /// All of a small pool; of a large one, a tenth of each stage.
    fn is_in_coalition(&self, name: Name) -> bool {
        self.scenario.pool.per_stage() <= ALL_TAPPED_PER_STAGE
            || (name.index as usize + name.stage.position()).is_multiple_of(10)
    }

    /// Where a cheater logs its hops.
    pub fn hop_log_file(&self, name: Name) -> PathBuf {
        self.dir.0.join(format!("logs/{name}.diary"))
    }

    /// Where a volunteer counts what it sends.
    pub fn sent_file(&self, name: Name) -> PathBuf {
        self.dir.0.join(format!("logs/{name}.sent"))
    }

    /// How to start a gateway, an auditor or a verifier.
    pub fn trusted(&self, node: Node) -> Result<Recipe> {
        let (role, index) = node.seat().context("a volunteer is not trusted")?;
        let key = self.dir.key_file(role, index);
        self.recipe(node, [("--pool", self.dir.pool_file()), ("--key", key)])
    }

    /// Writes a volunteer's script, and says how to start it.
    pub(super) fn volunteer(&self, machine: Machine) -> Result<Recipe> {
        let script = self.write_script(machine, self.address_of(machine.name)?)?;
        let files = [("--pool", self.dir.pool_file()), ("--script", script)];
        self.recipe(Node::Volunteer(machine.name), files)
    }

    /// Writes the script of a volunteer that is to take links at `listen`, and says where.
    pub fn write_script(&self, machine: Machine, listen: SocketAddr) -> Result<PathBuf> {
        let (name, script) = (machine.name, self.script(machine, listen));
        let path = self.dir.0.join(format!("scripts/{name}.json"));
        fs::create_dir_all(self.dir.0.join("scripts"))?;
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path);
        file?.write_all(&serde_json::to_vec(&script)?)?;
        Ok(path)
    }

    fn script(&self, machine: Machine, listen: SocketAddr) -> Script {
        let (name, scenario) = (machine.name, &self.scenario);
        let terms = machines::terms(scenario, name);
        let cheat = scenario.cheater(name).map(|plan| self.cheat(plan));
        let second = scenario.pool.stages_of(name).pop().filter(|it| *it != name);
        let second = second.map(|it| machines::machine(scenario, it));
        Script {
            next_stage: second.map(|it| self.script(it, (listen.ip(), 0).into()).into()),
            machine,
            wire_width: scenario.pool.wire_width,
            flip_rate: if cheat.is_some() { 0.0 } else { scenario.pool.flip_rate },
            sent_file: Some(self.sent_file(name)),
            key: self.identity(name).seed(),
            invitation: Invitation::issue(&self.issuer.key, self.pool.root, terms, u64::MAX)
                .to_string(),
            listen,
            start_file: self.start_file(),
            clock: Default::default(),
            quirks: scenario.quirks.iter().filter(|it| it.volunteer == name).copied().collect(),
            cheat,
            tap_dir: self.tap_dir(),
            tapped: self.tapped && self.is_in_coalition(name),
        }
    }

    pub(super) fn cheat(&self, plan: &CheaterPlan) -> Cheat {
        let (name, scenario) = (plan.volunteer, &self.scenario);
        Cheat {
            plan: plan.clone(),
            secret: shared_secret(scenario, plan),
            partner: plan.partner.map(|partner| self.identity(partner).public_key()),
            victims: match plan.attack {
                Attack::FrameNext => {
                    self.founders_of(name.stage.next(scenario.pool.stages)).collect()
                }
                _ => Vec::new(),
            },
            log: Some(self.hop_log_file(name)),
        }
    }

    fn recipe(&self, node: Node, files: [(&str, PathBuf); 2]) -> Result<Recipe> {
        let stem = node.to_string().replace(':', "-");
        let data_dir = self.dir.0.join("data").join(&stem);
        fs::create_dir_all(&data_dir)?;
        let text = |path: &Path| path.to_str().map(str::to_owned).context("a path is not UTF-8");
        let cuts = self.scenario.faults.iter().any(|fault| fault.harm == Harm::CutOff);
        let may_be_cut = cuts || self.scenario.chaos.is_some();
        let (may_lose_power, map) = (self.may_lose_power(node), self.map_file());
        let lab = std::env::current_exe()?;
        let mut command = match node {
            Node::Volunteer(_) => vec![text(&lab)?, "scripted-volunteer".into()],
            _ if may_be_cut || may_lose_power || map.is_some() => vec![text(&lab)?, node.role()],
            _ => vec![text(&shipped_program(&lab))?, node.role()],
        };
        for (flag, path) in files.into_iter().chain([("--data-dir", data_dir.clone())]) {
            command.extend([flag.to_owned(), text(&path)?]);
        }
        if let (Node::Auditor(index), parts @ 2..) = (node, self.scenario.pool.audit_parts) {
            let (stages, part) = (self.pool.stages, index / self.scenario.pool.cells % parts);
            let own = Stage::all(stages).filter(|it| it.position() * parts / stages == part);
            command.extend(own.flat_map(|stage| ["--stages".into(), stage.to_string()]));
        }
        if matches!(node, Node::Gateway(_)) && self.system_prompt_file().exists() {
            command.extend(["--shared-prefix".into(), text(&self.system_prompt_file())?]);
        }
        if let Some(map) = map {
            let region = self.scenario.pool.region_of(node).to_string();
            command.extend(["--lab-map".into(), text(&map)?, "--lab-region".into(), region]);
        }
        let log = self.dir.0.join(format!("logs/{stem}.log"));
        Ok(Recipe { lab, command, data_dir, log, may_be_cut, may_lose_power })
    }

    fn may_lose_power(&self, node: Node) -> bool {
        let mut faults = self.scenario.faults.iter();
        faults.any(|it| {
            it.harm == Harm::PowerCut && faults::may_hit(it.target, &self.scenario.pool, node)
        })
    }

    /// The founders of the stage after that of `name`.
    fn founders_of(&self, stage: Option<Stage>) -> impl Iterator<Item = (PublicKey, Arithmetic)> {
        let founders = machines::founders(&self.scenario).into_iter();
        let own = founders.filter(move |founder| Some(founder.name.stage) == stage);
        own.map(|founder| (self.identity(founder.name).public_key(), founder.arithmetic))
    }

    fn identity(&self, name: Name) -> Identity {
        Identity::from_seed(digest_of("hearthmesh lab volunteer", &(self.issuer.key.seed(), name)))
    }

    /// Each volunteer has a loopback address to itself, so one reserved port does for thousands.
    fn address_of(&self, name: Name) -> Result<SocketAddr> {
        let block = u32::from(Ipv4Addr::new(127, 16 + 15 * name.stage.position() as u8, 0, 1));
        Ok((Ipv4Addr::from(block + name.index), port_of(&self.pool.gateways[0].address)?).into())
    }
}

/// The `hearthmesh` that lies beside the program `lab`, or else `lab`, which has its commands too.
///
/// `cargo run` builds only one program, so the other may be missing or out of date. Cargo lists a
/// program's sources beside it.
pub fn shipped_program(lab: &Path) -> PathBuf {
    let shipped = lab.with_file_name("hearthmesh");
    let changed = |path: &Path| path.metadata().and_then(|file| file.modified()).ok();
    let sources = fs::read_to_string(shipped.with_extension("d")).unwrap_or_default();
    let mut sources = sources.split_whitespace().skip(1).map(Path::new);
    match changed(&shipped) {
        Some(built) if sources.all(|it| changed(it).is_some_and(|at| at <= built)) => shipped,
        _ => lab.into(),
    }
}

/// Users outside the scenario may send what its defaults allow.
fn max_rows(scenario: &Scenario) -> usize {
    scenario.traffic.rows.max.max(Rows::default().max)
}

fn fits(pool: &Pool, scenario: &Scenario) -> bool {
    let plan = &scenario.pool;
    let counts = [&pool.gateways, &pool.auditors, &pool.verifiers].map(Vec::<Peer>::len);
    counts == [plan.gateways, plan.auditors, plan.verifiers]
        && pool.verification == plan.verification
        && pool.stages == plan.stages
        && (plan.model.is_some() || pool.width == plan.width && pool.max_rows >= max_rows(scenario))
}

fn addresses(ports: &mut Vec<UdpSocket>) -> Result<Addresses> {
    let mut free = || {
        let mut tries = (0..PORT_TRIES).map(|_| reserve(rand::random_range(PORTS)));
        let Some(socket) = tries.find_map(Result::ok) else { bail!("no loopback port is free") };
        Ok(ports.push_mut(socket).local_addr()?)
    };
    Ok(Addresses { address: free()?.to_string(), url: format!("http://{}", free()?) })
}

fn reserve(port: u16) -> std::io::Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(|_| socket)
}

/// The nodes of a command that was killed a moment ago may not have ended yet.
fn reserve_again(port: u16) -> std::io::Result<UdpSocket> {
    let deadline = Instant::now() + PORT_TIMEOUT;
    loop {
        match reserve(port) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(super::POLL),
            reserved => return reserved,
        }
    }
}

fn port_of(address: &str) -> Result<u16> {
    let port = address.rsplit(':').next().and_then(|port| port.parse().ok());
    port.with_context(|| format!("`{address}` in the pool file has no port"))
}
