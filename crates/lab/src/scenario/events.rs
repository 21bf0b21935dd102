//! The `[[cheater]]`, `[[quirk]]` and `[[fault]]` tables, and `[chaos]`.

use std::fmt;

use hearthmesh_model::Class;
use hearthmesh_protocol::Name;
use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;

use super::target::Target;

/// A `[[cheater]]` table.
#[derive(Clone, Debug, SmartDefault, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CheaterPlan {
    /// Who.
    #[default("s3-0".parse().expect("a good name"))]
    pub volunteer: Name,
    /// The class that it declares; drawn like any other if none.
    pub class: Option<Class>,
    /// What it passes on.
    #[default(Attack::Noise)]
    pub attack: Attack,
    /// Of its requests.
    #[default(0.05)]
    pub share: f64,
    /// The altered rows' drift, as a multiple of its noise bound.
    #[default(1.5)]
    pub strength: f64,
    /// Of each weight, for [`Attack::Cheaper`].
    #[default(4)]
    pub bits: u32,
    /// When it begins.
    pub from_s: f64,
    /// When it ends.
    pub until_s: Option<f64>,
    /// Which requests it picks.
    #[default(Schedule::Random)]
    pub schedule: Schedule,
    /// Strength grows from 0 over this time.
    // This, `partner` and `evade` describe an attack, and have no gain to measure. They are off,
    // since a plain cheater is alone and does not hide. Set them to drill one that is not plain. No
    // journal entry.
    pub ramp_s: f64,
    /// Cheats on the same requests, in the same direction.
    pub partner: Option<Name>,
    /// Whether it cheats only while next to its partner.
    // Off, since a plain cheater does not care. Turn it on to drill colluders who do. It describes
    // an attack, and has no measured gain. No journal entry.
    pub only_when_adjacent: bool,
    /// How it hides.
    pub evade: Vec<Evasion>,
}

impl CheaterPlan {
    /// Whether it uses `evasion`.
    pub fn evades(&self, evasion: Evasion) -> bool {
        self.evade.contains(&evasion)
    }

    /// When its ramp ends.
    pub fn grown_s(&self) -> f64 {
        self.from_s + self.ramp_s
    }

    /// Whether its ramp has ended by `now_s`, and its cheating has not.
    pub fn is_at_full_strength(&self, now_s: f64) -> bool {
        now_s >= self.grown_s() && self.until_s.is_none_or(|until_s| now_s < until_s)
    }

    /// Whether it may alter a hop at `now_s`, in `exact` or not, with all its strength.
    pub fn is_all_out(&self, now_s: f64, exact: bool) -> bool {
        self.is_at_full_strength(now_s) && !(exact && self.evades(Evasion::BehaveWhenExact))
    }
}

/// What a cheater passes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Attack {
    /// Its output plus a random distortion.
    Noise,
    /// Its output pushed in one fixed direction.
    Steer,
    /// The same in a fresh direction for each request, which its partners share.
    SteerAnew,
    /// As `steer-anew`, in the even channels at an odd stage and in the odd ones at an even stage.
    SplitChannels,
    /// Likewise, in every other row.
    SplitRows,
    /// As `steer-anew`, in one value of one row.
    SteerOneValue,
    /// The exact result, with a little less of what the block adds to its input.
    ShrinkBranch,
    /// A distortion of a single row.
    OneRow,
    /// A distortion of a single value.
    OneValue,
    /// Its output times a factor near 1.
    Scale,
    /// Its input, unchanged.
    Skip,
    /// The result of weights cut to fewer bits.
    Cheaper,
    /// The result of a KV cache in 8-bit floats.
    SmallCache,
    /// The result of attending to only the first 4 and the last 64 rows.
    Forget,
    /// The result of leaving one layer out.
    SkipLayer,
    /// Its output, pushed so that the second likeliest token wins.
    ChooseWords,
    /// The result of a KV cache in which half of a declared prefix is overwritten.
    SpoilPrefix,
    /// An earlier output of the same size.
    Replay,
    /// NaN or infinity in one value.
    NonFinite,
    /// An output chosen to make the next stage look guilty.
    FrameNext,
    /// A right output, with a receipt that is missing, forged or about other bytes.
    BadReceipt,
    /// Nothing: it takes the job, and answers pings as if all were well.
    Stall,
}

impl Attack {
    /// Whether `strength` says how far it goes.
    pub fn has_size(self) -> bool {
        use Attack::{ChooseWords, FrameNext, Noise, OneRow, OneValue, Scale};
        self.is_push()
            || matches!(self, Noise | OneRow | OneValue | Scale | FrameNext | ChooseWords)
    }

    /// Whether the stand-in has nothing for it to act on.
    pub fn needs_language(self) -> bool {
        matches!(
            self,
            Self::SmallCache
                | Self::Forget
                | Self::SkipLayer
                | Self::ChooseWords
                | Self::SpoilPrefix
        )
    }

    /// Whether, at a strength up to 1, it computes exactly and spends its noise allowance on a push.
    pub fn is_push(self) -> bool {
        use Attack::{ShrinkBranch, SplitChannels, SplitRows, Steer, SteerAnew, SteerOneValue};
        [Steer, SteerAnew, SplitChannels, SplitRows, SteerOneValue, ShrinkBranch].contains(&self)
    }
}

/// Which of its requests a cheater picks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Schedule {
    /// Each with the same chance.
    Random,
    /// Evenly spaced.
    EveryNth,
    /// Its whole share of each 2,000 requests in a row.
    Burst,
}

/// How a cheater hides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Evasion {
    /// Spares the requests that it expects to be checked.
    SpotCanaries,
    /// Is handed the true label of every injected canary, and spares those.
    ToldCanaries,
    /// Behaves while it sees more checks than usual.
    StopWhenWatched,
    /// Alters only the hops that it is asked for in a coarse class.
    BehaveWhenExact,
    /// Claims to have lost the record of what it altered.
    Withhold,
    /// Shows the honest result when asked about what it altered, and denies having stalled.
    Lie,
    /// Fails the requests that it takes for canaries.
    Drop,
    /// Once flagged, tries to join again under a new key.
    NewIdentity,
    /// Breaks off each session that it altered, a few tokens later.
    HangUp,
    /// Hands no cache to a later turn, and alters only the replays that follow. Only on real processes.
    OnlyReplays,
    /// Declares `exact` by turns, so that its coarse hops are audited meanwhile. Only on real processes.
    DeclareExact,
}

/// A `[[quirk]]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quirk {
    /// Who.
    pub volunteer: Name,
    /// When.
    #[serde(default)]
    pub at_s: f64,
    /// What.
    pub change: QuirkChange,
    /// With `slow`: each step keeps it busy for so much longer still.
    #[serde(default)]
    pub step_ms: u32,
    /// With `slow`: auditors hear from it only once in this time.
    #[serde(default)]
    pub opening_ms: u32,
}

/// What happens to an honest volunteer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum QuirkChange {
    /// Its arithmetic becomes its class's noisiest.
    SummationOrder,
    /// It takes ten times as long.
    Slow,
    /// Its clock jumps by an hour.
    ClockSkew,
    /// It loses the hops that it kept.
    LoseDisk,
}

/// A `[[fault]]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When.
    #[serde(default)]
    pub at_s: f64,
    /// How long until it is undone; never if none.
    pub for_s: Option<f64>,
    /// What is done.
    #[serde(rename = "do")]
    pub harm: Harm,
    /// To whom.
    pub target: Target,
    /// For a rollback: how old the disk is.
    #[serde(default = "default_age_s")]
    pub age_s: f64,
    /// For a cut-off: only this half of the target's traffic is cut.
    // Off, since a plain cut is whole. Set it to drill a link that fails in one direction. It
    // describes a fault, and has no measured gain. No journal entry.
    pub one_way: Option<OneWay>,
}

fn default_age_s() -> f64 {
    30.0
}

/// What a fault does to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Harm {
    /// Killed, back with its disk.
    Kill,
    /// Frozen.
    Pause,
    /// Frozen for 30 ms in every 45, as by a machine's other work. That excuses nothing.
    Squeeze,
    /// Cut off from every other node, even those that the same fault hits. Clients still reach it.
    CutOff,
    /// Killed, back with an empty disk.
    Wipe,
    /// Killed, back with an old disk.
    Rollback,
    /// Its writes fail.
    FullDisk,
    /// Silent, with no connection closed. Back without what it had not synced to a disk.
    PowerCut,
}

impl fmt::Display for Harm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Harm {
    /// Whether the process ends.
    pub fn kills(self) -> bool {
        self == Self::PowerCut || self.closes_links()
    }

    /// Whether its peers learn of it at once.
    pub fn closes_links(self) -> bool {
        self == Self::Kill || self.loses_state()
    }

    /// Whether the process forgets what it had synced.
    pub fn loses_state(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback)
    }
}

/// The half of a node's traffic that is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OneWay {
    /// It hears nobody.
    In,
    /// Nobody hears it.
    Out,
}

/// The `[chaos]` table: faults of every kind, drawn from the seed. They may overlap.
#[derive(Clone, Copy, Debug, SmartDefault, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chaos {
    /// The mean time from one fault's start to the next's.
    #[default(4.0)]
    pub mean_gap_s: f64,
    /// The longest that one lasts.
    #[default(5.0)]
    pub max_for_s: f64,
}
