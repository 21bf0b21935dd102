//! A volunteer that follows a script.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use hearthmesh_audit::Calibrated;
use hearthmesh_emulator::Arithmetic;
use hearthmesh_engine::{Backend, Checked, Guarded, Options, References};
use hearthmesh_model::{Class, Model, language::Compute};
use hearthmesh_protocol::{Identity, Pool, message::Refusal};
use hearthmesh_transport::Listen;
use hearthmesh_volunteer::{Config, Volunteer};
use tokio::{
    signal::unix::{SignalKind, signal},
    task::spawn_blocking,
};

use super::{
    cheating::Cheating,
    conduct::Scripted,
    control,
    emulated::Emulated,
    flips::{Flipping, guarded_card},
    line::{Line, Place},
    passes::Passes,
    quirks::Quirky,
    script::{Cheat, ORDER, Script},
};
use crate::{
    machines::{Machine, number_of},
    scenario::Evasion,
};

const CLASS_TURN: Duration = Duration::from_secs(2);

/// Serves until SIGTERM, and then leaves in good order.
pub async fn run(
    mut script: Script,
    pool: Arc<Pool>,
    model: Model,
    data_dir: PathBuf,
    place: Place,
) -> Result<()> {
    let Machine { name, arithmetic, .. } = &mut script.machine;
    if script.cheat.is_some() && !model.admits(name.stage.position(), arithmetic.class) {
        tracing::warn!("{name} would be refused as {}, so it cheats as bf16", arithmetic.class);
        arithmetic.class = Class::Bf16;
    }
    let (script, hops_dir) = (Arc::new(script), data_dir.join("hops"));
    let Machine { name, arithmetic, quic, .. } = script.machine;
    let conduct = Arc::new(Scripted::new(script.clone(), hops_dir.clone())?);
    let begin = {
        let (conduct, script, model) = (conduct.clone(), script.clone(), model.clone());
        move |cheat: Cheat| {
            Cheating::new(script, cheat, &model).map(|it| _ = conduct.cheating.set(it))
        }
    };
    script.cheat.clone().map(begin.clone()).transpose()?;
    let identity = Identity::from_seed(script.key);
    let wire =
        Some(Line::of_volunteer(&place, script.clone(), pool.clone(), conduct.sent.clone())?);
    tokio::spawn(conduct.sent.clone().keep_saving(script.clone()));
    let position = name.stage.position();
    let passes = Passes::of(script.machine.pass_ms);
    if model.is_converted() && (script.flip_rate > 0.0 || passes.is_some()) {
        let device = guarded_card(script.flip_rate, passes.as_ref())?;
        let cache_rows_min = pool.max_rows;
        model.compute_on(Compute { device, cache_bytes: Compute::CACHE_BYTES, cache_rows_min });
    }
    pool.reference.check(&model, position)?;
    let coarse = (arithmetic.class != Class::Exact).then(|| backends(&model, &script.machine));
    let coarse = coarse.transpose()?;
    let sessions = coarse.as_ref().map_or(0, |[usual, _]| usual.sessions_max());
    let References { floats, exact } = references(&model, &script, sessions)?;
    let timed = |it: Arc<dyn Backend>| passes.as_ref().map_or(it.clone(), |own| own.on_backend(it));
    let (floats, exact) = (timed(floats), if model.is_converted() { exact } else { timed(exact) });
    let checked = |coarse| {
        let coarse = Flipping::around(timed(coarse), script.flip_rate);
        Arc::new(Checked::new(coarse, floats.clone(), model.block(position), arithmetic.class)) as _
    };
    let coarse = coarse.map(|backends| backends.map(checked));
    let exact = [exact.clone(), exact];
    let backends = [coarse.unwrap_or(exact.clone()), exact]
        .map(|backends| Arc::new(Quirky::new(backends, script.clone())) as _);
    let config = Config {
        listen: if quic { Listen::Quic(script.listen) } else { Listen::Tcp(script.listen) },
        hops_dir: Some(hops_dir),
        conduct: conduct.clone(),
        wire,
        ..Config::new(identity, pool, script.invitation.parse()?, arithmetic.class, backends)
            .for_model(&model)
    };

    let mut terminate = signal(SignalKind::terminate())?;
    let mut order = signal(SignalKind::user_defined1())?;
    let turn = async {
        order.recv().await;
        let cheat = serde_json::from_slice(&fs::read(data_dir.join(ORDER))?)?;
        // It can take seconds to prepare the attack.
        spawn_blocking(move || begin(cheat)).await??;
        fs::remove_file(data_dir.join(ORDER))?;
        std::future::pending().await
    };
    if script.cheat.as_ref().is_some_and(|it| it.plan.evades(Evasion::DeclareExact)) {
        let config = Config { listen: Listen::Tcp((script.listen.ip(), 0).into()), ..config };
        return tokio::select! {
            failed = declare_exact_by_turns(config) => failed,
            _ = terminate.recv() => Ok(()),
        };
    }
    let volunteer = Volunteer::start(config.clone()).await?;
    let life = async {
        match volunteer.joined().await {
            Ok(_) | Err(Refusal::Flagged(_)) => control::tell_joined(),
            Err(refusal) => bail!("{name} cannot join: {refusal}"),
        }
        tracing::info!("{}", volunteer.refused().await);
        if let Some(cheating) =
            conduct.cheating.get().filter(|it| it.plan.evades(Evasion::NewIdentity))
        {
            let listen = Listen::Tcp((script.listen.ip(), 0).into());
            let disguise =
                Config { identity: Identity::generate(), listen, hops_dir: None, ..config };
            let disguised = Volunteer::start(disguise).await?;
            let let_in = disguised.joined().await.is_ok();
            cheating.log.iter().for_each(|log| log.write_comeback(let_in));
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

/// Joins anew for each turn, which breaks off the attempts of the turn before.
async fn declare_exact_by_turns(coarse: Config) -> Result<()> {
    let exact = Config { class: Class::Exact, backend: coarse.exact.clone(), ..coarse.clone() };
    for config in [coarse, exact].into_iter().cycle() {
        let volunteer = Volunteer::start(config).await?;
        let joined = volunteer.joined().await;
        control::tell_joined();
        if joined.is_err() {
            break;
        }
        tokio::time::sleep(CLASS_TURN).await;
        volunteer.flush().await;
    }
    std::future::pending().await
}

/// What checks the coarse steps of so many `sessions`, and what serves in `exact`.
fn references(model: &Model, script: &Script, sessions: u32) -> Result<References> {
    let (position, options) = (script.machine.name.stage.position(), Options::default());
    if model.is_converted() && script.machine.arithmetic.class != Class::Exact {
        return Ok(References::open(model, position, &options, sessions)?);
    }
    let mut exact = hearthmesh_engine::open_exact(model, position, &options, sessions)?;
    if !model.is_converted() {
        exact = Flipping::around(exact, script.flip_rate);
    }
    Ok(References { floats: exact.clone(), exact })
}

/// How a coarse `machine` computes, and how it would as the noisiest of its class.
fn backends(model: &Model, machine: &Machine) -> Result<[Arc<dyn Backend>; 2]> {
    let (position, class) = (machine.name.stage.position(), machine.arithmetic.class);
    let Some(language) = model.language() else {
        let builtin = |arithmetic| {
            let bare = hearthmesh_emulator::backend(model.block(position), arithmetic);
            let guarded = Guarded::new(bare, class, Guarded::STAND_IN_SIZES);
            Arc::new(guarded.or_reference(model.weights(position).layers().clone())) as _
        };
        return Ok([machine.arithmetic, Arithmetic::noisiest(class)].map(builtin));
    };
    let layers = language.layers(position)?;
    let emulated = || Arc::new(Emulated::new((**layers).clone(), class, number_of(machine.name)));
    let usual = match hearthmesh_engine::classes(model).contains(&class) {
        true => hearthmesh_engine::open(model, position, class, &Options::default())?,
        false => emulated(),
    };
    let guarded = |backend| Arc::new(Guarded::new(backend, class, Guarded::ASSUMED_SIZES)) as _;
    Ok([usual, emulated()].map(guarded))
}
