//! What lies between a real process and the others: cuts, distance, and a volunteer's home line.
//!
//! A padded row is not really sent. Its frame is held back, and counted, as if it had been.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Peer, Pool, PublicKey, decode,
    message::{Opening, ToGateway, ToVolunteer},
};
use hearthmesh_transport::{
    Direction, Uplink, Wire,
    frame::{Frame, Kind},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    control::{self, Cut},
    script::Script,
    sent::Sent,
};
use crate::{lines::with_headers, scenario::QuirkChange};

/// Long enough for a link to notice that it may send.
const MOMENT_MS: f64 = 60.0;

/// Where a scenario has put a node.
#[derive(Clone, Default, clap::Args)]
pub struct Place {
    /// The file that holds the pool's `Map`
    #[arg(long, global = true, hide = true)]
    lab_map: Option<PathBuf>,
    /// Its own region
    #[arg(long, global = true, hide = true, default_value_t = 0)]
    lab_region: usize,
}

/// What every node knows of the others' lines.
#[derive(Default, Serialize, Deserialize)]
pub struct Map {
    /// Added one way between two regions.
    pub region_delay_ms: f64,
    /// Each node's.
    pub regions: Vec<(PublicKey, usize)>,
    /// What padding adds to a tensor, as a multiple of its size.
    pub padded_by: f64,
}

/// One node's line.
pub struct Line {
    cut: Option<Arc<Mutex<Cut>>>,
    /// Its own half of the way to each node in another region.
    far: FxHashMap<PublicKey, Duration>,
    padded_by: f64,
    home: Option<Home>,
}

/// A volunteer's end.
struct Home {
    script: Arc<Script>,
    pool: Arc<Pool>,
    uplink: Option<Uplink>,
    sent: Arc<Sent>,
}

impl Line {
    /// That of a trusted node, unless there is nothing to it.
    pub fn of_trusted(place: &Place) -> Result<Option<Arc<dyn Wire>>> {
        let line = Self::new(place)?;
        Ok((line.cut.is_some() || place.lab_map.is_some()).then(|| Arc::new(line) as _))
    }

    /// That of a volunteer, which adds what leaves it to `sent`.
    pub(super) fn of_volunteer(
        place: &Place,
        script: Arc<Script>,
        pool: Arc<Pool>,
        sent: Arc<Sent>,
    ) -> Result<Arc<dyn Wire>> {
        let uplink = script.machine.uplink_bytes_per_s.map(Uplink::new);
        let padded_by = padded_by(script.wire_width, pool.width);
        let home = Some(Home { script, pool, uplink, sent });
        Ok(Arc::new(Self { home, padded_by, ..Self::new(place)? }))
    }

    fn new(place: &Place) -> Result<Self> {
        let read = |path: &PathBuf| {
            let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            anyhow::Ok(serde_json::from_slice(&text)?)
        };
        let map: Map = place.lab_map.as_ref().map(read).transpose()?.unwrap_or_default();
        let half = Duration::from_secs_f64(map.region_delay_ms / 2e3);
        let far = map.regions.into_iter().filter(|(_, region)| *region != place.lab_region);
        let far = far.map(|(key, _)| (key, half)).collect();
        Ok(Self { cut: control::follow_cuts()?, far, padded_by: map.padded_by, home: None })
    }
}

/// See [`Map::padded_by`].
pub fn padded_by(wire_width: usize, width: usize) -> f64 {
    wire_width.saturating_sub(width) as f64 / width as f64
}

impl Wire for Line {
    fn delay(&self, peer: &PublicKey) -> Duration {
        let own_ms = self.home.as_ref().map_or(0.0, |home| home.script.machine.delay_ms);
        Duration::from_secs_f64(own_ms / 1e3) + self.far.get(peer).copied().unwrap_or_default()
    }

    fn passes(&self, peer: &PublicKey, direction: Direction) -> bool {
        let cut = self.cut.as_ref().map_or_else(Cut::default, |cut| *cut.lock());
        match direction {
            Direction::Inbound => !cut.inbound,
            Direction::Outbound => {
                !cut.outbound && !self.home.as_ref().is_some_and(|home| home.holds_back(peer))
            }
        }
    }

    fn weigh(&self, peer: &PublicKey, frame: &Frame) -> usize {
        let Some(home) = &self.home else { return frame.size_bytes() };
        let padded_bytes = if self.padded_by > 0.0 { home.tensor_bytes(peer, frame) } else { 0 };
        let bytes =
            with_headers(frame.size_bytes() + (padded_bytes as f64 * self.padded_by) as usize);
        home.sent.add_bytes(bytes);
        bytes
    }

    fn note_pieces(&self, added_bytes: usize) {
        self.home.iter().for_each(|home| home.sent.add_bytes(added_bytes));
    }

    fn uplink(&self) -> Option<&Uplink> {
        self.home.as_ref()?.uplink.as_ref()
    }

    fn padding(&self) -> f64 {
        1.0 + self.padded_by
    }
}

impl Home {
    /// What goes to auditors from one that is slow to open is held back, but for a moment now and then.
    fn holds_back(&self, peer: &PublicKey) -> bool {
        self.script.begun(QuirkChange::Slow).any(|quirk| {
            let since_ms = (self.script.now_s() - quirk.at_s) * 1e3;
            since_ms % f64::from(quirk.opening_ms) > MOMENT_MS
                && is_among(peer, &self.pool.auditors)
        })
    }

    /// The bytes of `frame` that are rows.
    fn tensor_bytes(&self, peer: &PublicKey, Frame { kind, body, .. }: &Frame) -> usize {
        let size = |tensor: Tensor| tensor.bytes().len();
        match kind {
            Kind::Reply if is_among(peer, &self.pool.auditors) => {
                let Opening { input, output } = decode(body).unwrap_or_default();
                input.into_iter().chain(output).map(size).sum()
            }
            Kind::Message if is_among(peer, &self.pool.gateways) => match decode(body) {
                Ok(ToGateway::Return(step)) => size(step.output),
                Ok(ToGateway::Returns(steps)) => steps.tensors().cloned().map(size).sum(),
                _ => 0,
            },
            Kind::Message => match decode(body) {
                Ok(ToVolunteer::Job(job)) => size(job.input),
                Ok(ToVolunteer::Jobs(jobs)) => jobs.tensors().cloned().map(size).sum(),
                _ => 0,
            },
            _ => 0,
        }
    }
}

fn is_among(key: &PublicKey, peers: &[Peer]) -> bool {
    peers.iter().any(|peer| peer.key == *key)
}
