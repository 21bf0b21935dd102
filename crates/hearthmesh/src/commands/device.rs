//! The options that say where a converted model is computed.

use std::{sync::Arc, thread::available_parallelism};

use anyhow::{Result, ensure};
use hearthmesh_engine::{Device, DeviceChoice, DeviceKind, Guard, Ranked};
use hearthmesh_model::{Model, language::Compute};

/// More seldom help: a step waits for memory, and for its slowest thread.
const DEFAULT_THREADS_MAX: usize = 16;
/// A trusted node's caches hold so many of the longest sessions, whatever memory that takes.
const LONGEST_SESSIONS: usize = 8;
/// The same on a device that takes all of that memory at once: an audit, and a displaced answer.
const LONGEST_SESSIONS_RESERVED: usize = 2;

#[derive(clap::Args)]
#[command(next_help_heading = "For a converted model")]
pub struct DeviceArgs {
    /// What computes it: cpu, cuda or vulkan [default: each card that is faster than the processor, or else that]
    #[arg(long, env = "HEARTHMESH_DEVICE", value_name = "DEVICE")]
    device: Option<DeviceKind>,
    /// Compute each row twice, with twice the caches, so that no flipped bit gets out [default: on a GPU]
    // With it, a flip in the arithmetic, the weights or a KV cache is never signed. Off on a processor,
    // which has checksums on its weights and caches, since there it halves the speed. Turn it on if the
    // processor itself is in doubt. See journal/one-copy-of-the-weights.md.
    #[arg(long, env = "HEARTHMESH_GUARD", value_name = "on|off")]
    #[arg(num_args = 0..=1, default_missing_value = "on", hide_possible_values = true)]
    #[arg(value_parser = clap::builder::BoolishValueParser::new())]
    guard: Option<bool>,
}

impl DeviceArgs {
    /// Whether `model` is one that these options are for. If not, none that would be ignored may be given.
    pub fn apply_to(&self, model: &Model) -> Result<bool> {
        let is_asked = self.device.is_some_and(|it| it.is_gpu) || self.guard == Some(true);
        ensure!(
            model.is_converted() || !is_asked,
            "--device and --guard are for a converted model, and this one is not; \
             `hearthmesh init` converts one"
        );
        Ok(model.is_converted())
    }

    /// Opens the devices, tests them, and says which they are. They have the `usual` guard, unless one is asked for.
    pub fn open(&self, threads: Option<usize>, usual: Guard) -> Result<Arc<Ranked>> {
        let opened = self.choice(threads, usual)?.open()?;
        tracing::info!("Computing on {}, which has passed the self-test.", opened.name());
        Ok(opened)
    }

    fn choice(&self, threads: Option<usize>, usual: Guard) -> Result<DeviceChoice> {
        let all = available_parallelism()?.get().min(DEFAULT_THREADS_MAX);
        let guard = self.guard.map_or(usual, |on| if on { Guard::Always } else { Guard::Never });
        Ok(DeviceChoice { kind: self.device, threads: threads.unwrap_or(all), guard })
    }

    /// Has a gateway or an auditor compute `model` there, for sessions of up to `max_rows`.
    pub fn set_up_trusted(&self, model: &Model, max_rows: usize, usual: Guard) -> Result<()> {
        if self.apply_to(model)? {
            let device = self.open(None, usual)?;
            let sessions =
                if device.has_lazy_caches() { LONGEST_SESSIONS } else { LONGEST_SESSIONS_RESERVED };
            model.compute_on(Compute {
                device,
                cache_bytes: Compute::CACHE_BYTES / model.stages(),
                cache_rows_min: sessions * max_rows,
            });
        }
        Ok(())
    }
}
