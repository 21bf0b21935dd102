//! A volunteer that follows a brief. Only this process and the scorer see that brief.

use std::{
    fs,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Result, bail};
use hearthmesh_engine::{Backend, Builtin, Defended, Guarded, Options};
use hearthmesh_model::{Arithmetic, Class, Model, Tensor};
use hearthmesh_node::volunteer::{Arrival, Conduct, Config, Volunteer};
use hearthmesh_protocol::{
    Hop, Identity, Pool, PublicKey, Receipt, RequestId,
    message::{Open, Opening, Refusal},
};
use hearthmesh_transport::Listen;
use serde::{Deserialize, Serialize};
use tokio::{
    signal::unix::{SignalKind, signal},
    task::spawn_blocking,
};

use super::{
    cheating::Cheating,
    emulated::Emulated,
    leash::Leash,
    quirks::{LostDisk, Quirky, SlowToOpen},
    turncoat::Turncoat,
};
use crate::{
    cast::{Machine, number_of},
    clock::{Zero, unix_s},
    redteam::Tap,
    scenario::{CheaterPlan, Evasion, Quirk},
};

/// All that the scenario says of one volunteer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Brief {
    /// Its arithmetic and its line.
    pub machine: Machine,
    /// Its secret key.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// Its leave to join.
    pub invitation: String,
    /// Where it takes links.
    pub listen: SocketAddr,
    /// Once this exists, it holds the scenario's `Zero`.
    pub start_file: PathBuf,
    /// What will happen to it.
    pub quirks: Vec<Quirk>,
    /// How it cheats.
    pub plot: Option<Plot>,
    /// The red team's folder.
    pub tap_dir: PathBuf,
    /// Whether it writes down there what it sees.
    pub tapped: bool,
}

/// A cheater's part of a [`Brief`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plot {
    /// Its table.
    pub plan: CheaterPlan,
    /// What it shares with its partner.
    pub secret: u64,
    /// That partner's key.
    pub partner: Option<PublicKey>,
    /// For framing: how each founder of the next stage computes.
    pub victims: Vec<(PublicKey, Arithmetic)>,
    /// Where it logs its hops.
    pub diary: PathBuf,
}

/// The scenario's time, as a volunteer learns it.
pub(super) struct Cue {
    start_file: PathBuf,
    zero: OnceLock<Zero>,
}

/// Lets the red team look over a volunteer's shoulder.
struct Tapped {
    tap: Tap,
    conduct: Arc<dyn Conduct>,
}

/// Serves until SIGTERM, and then leaves in good order.
pub async fn run(
    mut brief: Brief,
    pool: Arc<Pool>,
    model: Model,
    data_dir: PathBuf,
    leash: Leash,
) -> Result<()> {
    let Machine { name, arithmetic, .. } = &mut brief.machine;
    if brief.plot.is_some() && !model.admits(name.stage.position(), arithmetic.class) {
        tracing::warn!("{name} would be refused as {}, so it cheats as bf16", arithmetic.class);
        arithmetic.class = hearthmesh_model::Class::Bf16;
    }
    let Machine { name, arithmetic, delay_ms, quic } = brief.machine;
    let cue = Arc::new(Cue { start_file: brief.start_file.clone(), zero: OnceLock::new() });
    let (identity, hops_dir) = (Identity::from_seed(brief.key), data_dir.join("hops"));

    let cheating = brief.plot.as_ref().map(|plot| Cheating::new(&brief, plot, &model, cue.clone()));
    let cheating = cheating.transpose()?.map(Arc::new);
    let turncoat = Arc::new(Turncoat::default());
    let mut conduct = cheating.clone().map_or(turncoat.clone() as Arc<dyn Conduct>, |it| it);
    conduct = LostDisk::around(conduct, &brief.quirks, &cue, &hops_dir);
    if brief.tapped {
        conduct = Arc::new(Tapped { tap: Tap::open(&brief.tap_dir, &name.to_string())?, conduct });
    }
    let line = leash.wire(Duration::from_secs_f64(delay_ms / 1e3));
    let wire = SlowToOpen::around(line, &brief.quirks, &cue, &pool);
    let position = name.stage.position();
    pool.reference.check(&model, position)?;
    let coarse = (arithmetic.class != Class::Exact).then(|| backends(&model, &brief.machine));
    let coarse = coarse.transpose()?;
    let sessions = coarse.as_ref().map_or(0, |[usual, _]| usual.sessions_max());
    let exact = hearthmesh_engine::open_exact(&model, position, &Options::default(), sessions)?;
    let exact = [exact.clone(), exact];
    let backends = [coarse.unwrap_or(exact.clone()), exact]
        .map(|backends| Arc::new(Quirky::new(backends, &brief.quirks, cue.clone())) as _);
    let config = Config {
        listen: if quic { Listen::Quic(brief.listen) } else { Listen::Tcp(brief.listen) },
        hops_dir: Some(hops_dir),
        conduct,
        wire,
        ..Config::new(identity, pool, brief.invitation.parse()?, arithmetic.class, backends)
    };

    let mut terminate = signal(SignalKind::terminate())?;
    let mut order = signal(SignalKind::user_defined1())?;
    let turn = async {
        order.recv().await;
        let brief = brief.clone();
        spawn_blocking(move || turncoat.turn(&brief, &model, cue, &data_dir)).await??;
        std::future::pending().await
    };
    let volunteer = Volunteer::start(config.clone()).await?;
    let life = async {
        match volunteer.joined().await {
            Ok(_) | Err(Refusal::Flagged(_)) => leash.tell_joined(),
            Err(refusal) => bail!("{name} cannot join: {refusal}"),
        }
        tracing::info!("{}", volunteer.refused().await);
        if let Some(cheating) = cheating.filter(|it| it.evades(Evasion::NewIdentity)) {
            let listen = Listen::Tcp((brief.listen.ip(), 0).into());
            let disguise =
                Config { identity: Identity::generate(), listen, hops_dir: None, ..config };
            let disguised = Volunteer::start(disguise).await?;
            cheating.note_comeback(disguised.joined().await.is_ok());
        }
        std::future::pending().await
    };
    tokio::select! {
        ended = life => return ended,
        failed = turn => return failed,
        _ = terminate.recv() => volunteer.leave().await,
    };
    Ok(())
}

/// How a coarse `machine` computes, and how it would as the noisiest of its class.
fn backends(model: &Model, machine: &Machine) -> Result<[Arc<dyn Backend>; 2]> {
    let (position, class) = (machine.name.stage.position(), machine.arithmetic.class);
    let Some(language) = model.language() else {
        let builtin = |arithmetic| {
            let bare = Arc::new(Builtin { block: model.block(position), arithmetic });
            Arc::new(Defended::new(bare, model.block(position), class)) as _
        };
        return Ok([machine.arithmetic, Arithmetic::noisiest(class)].map(builtin));
    };
    let layers = language.stage(position)?.layers();
    let emulated = || Arc::new(Emulated::new(layers.clone(), class, number_of(machine.name)));
    let usual = match hearthmesh_engine::classes(model).contains(&class) {
        true => hearthmesh_engine::open(model, position, class, &Options::default())?,
        false => emulated(),
    };
    let guarded = |backend| Arc::new(Guarded::new(backend, class, Guarded::ASSUMED_SIZES)) as _;
    Ok([usual, emulated()].map(guarded))
}

impl Cue {
    /// Negative while the pool is still starting.
    pub fn now_s(&self) -> f64 {
        self.zero().map_or(f64::NEG_INFINITY, Zero::elapsed_s)
    }

    /// The date, had it not jumped since the scenario began.
    pub fn unix_s(&self) -> f64 {
        self.zero().map_or_else(unix_s, |zero| zero.unix_s + zero.elapsed_s())
    }

    fn zero(&self) -> Option<&Zero> {
        let read = || Zero::parse(&fs::read_to_string(&self.start_file).ok()?);
        self.zero.get().or_else(|| read().map(|zero| self.zero.get_or_init(|| zero)))
    }
}

impl Conduct for Tapped {
    fn output(&self, arrival: &Arrival, computed: Tensor) -> Option<Tensor> {
        self.tap.record_hop(&arrival.job, arrival.at, &computed);
        self.conduct.output(arrival, computed)
    }

    fn receipt(&self, hop: &Hop, identity: &Identity) -> Option<Receipt> {
        self.conduct.receipt(hop, identity)
    }

    fn closed(&self, request: RequestId) {
        self.tap.record_end(request);
        self.conduct.closed(request);
    }

    fn passed_on(&self, truth: bool) -> bool {
        self.conduct.passed_on(truth)
    }

    fn opening(&self, asked: &Open, kept: Opening) -> Option<Opening> {
        self.tap.record_open(asked);
        self.conduct.opening(asked, kept)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::scenario::QuirkChange;

    struct Liar;

    impl Conduct for Liar {
        fn passed_on(&self, _truth: bool) -> bool {
            true
        }
    }

    #[test]
    fn a_cheater_that_is_to_lose_its_disk_still_lies_about_a_stall() {
        let cue = Arc::new(Cue { start_file: PathBuf::new(), zero: OnceLock::new() });
        let (volunteer, change) = ("s3-0".parse().unwrap(), QuirkChange::LoseDisk);
        let quirks = [Quirk { volunteer, at_s: 1.0, change, step_ms: 0, opening_ms: 0 }];
        assert!(LostDisk::around(Arc::new(Liar), &quirks, &cue, Path::new("")).passed_on(false));
    }
}
