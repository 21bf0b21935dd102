//! How stages, volunteers and requests are named.

use std::{ops::Range, str::FromStr};

use derive_more::Display;
use hearthmesh_model::STAGES_MAX;
use serde::{Deserialize, Serialize};

const NO_SUCH_STAGE: &str = "stages count from 1 to 16";

/// One of the model's stages. People count them from 1, arrays from 0.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
#[serde(try_from = "u8")]
pub struct Stage(u8);

impl Stage {
    /// The stage that takes the gateway's input.
    pub const FIRST: Self = Self(1);

    /// Every stage of a pool that has so many `stages`, in order.
    pub fn all(stages: usize) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (1..=stages.min(STAGES_MAX) as u8).map(Self)
    }

    /// The stage at `position`, counted from 0.
    pub fn at(position: usize) -> Option<Self> {
        (position < STAGES_MAX).then(|| Self(position as u8 + 1))
    }

    /// Counted from 0.
    pub fn position(self) -> usize {
        usize::from(self.0) - 1
    }

    /// The stage after this one, in a pool that has so many `stages`.
    pub fn next(self, stages: usize) -> Option<Self> {
        Self::at(self.position() + 1).filter(|next| next.position() < stages)
    }

    /// The stage before this one.
    pub fn previous(self) -> Option<Self> {
        Self::at(self.position().checked_sub(1)?)
    }
}

impl TryFrom<u8> for Stage {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        Self::all(STAGES_MAX).find(|stage| stage.0 == number).ok_or(NO_SUCH_STAGE)
    }
}

impl FromStr for Stage {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse::<u8>().map_err(|_| NO_SUCH_STAGE)?.try_into()
    }
}

/// Some of the stages of one request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageSet(u16);

const _: () = assert!(STAGES_MAX == u16::BITS as usize, "a set has one bit for each stage");

impl StageSet {
    /// No stage.
    pub const NONE: Self = Self(0);

    /// Just `stage`.
    pub fn only(stage: Stage) -> Self {
        Self(1 << stage.position())
    }

    /// The first `count` stages.
    pub fn first(count: usize) -> Self {
        Self(((1u32 << count.min(STAGES_MAX)) - 1) as u16)
    }

    /// The stages at these `positions`.
    pub fn at(positions: Range<usize>) -> Self {
        Self::first(positions.end).without(Self::first(positions.start))
    }

    /// The positions from `start` on, up to the first that is not in the set.
    pub fn run_from(self, start: usize) -> Range<usize> {
        start..start + (u32::from(self.0) >> start).trailing_ones() as usize
    }

    /// Adds `stage`.
    pub fn insert(&mut self, stage: Stage) {
        *self = self.union(Self::only(stage));
    }

    /// Whether `stage` is in the set.
    pub fn contains(self, stage: Stage) -> bool {
        self.0 & Self::only(stage).0 != 0
    }

    /// Whether the set has no stage.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The stages in either set.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The stages in both sets.
    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// The stages in this set only.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// The stages, in order.
    pub fn iter(self) -> impl Iterator<Item = Stage> {
        let up_to_the_last = Stage::all(STAGES_MAX - self.0.leading_zeros() as usize);
        up_to_the_last.filter(move |stage| self.contains(*stage))
    }
}

impl FromIterator<Stage> for StageSet {
    fn from_iter<I: IntoIterator<Item = Stage>>(stages: I) -> Self {
        stages.into_iter().map(Self::only).fold(Self::NONE, Self::union)
    }
}

/// A volunteer's place in the order of enrolment, from 0. Never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct VolunteerId(pub u32);

impl VolunteerId {
    /// Stands where a report has no member to name.
    pub const NOBODY: Self = Self(u32::MAX);
}

/// One value for each stage of the pool, held inline. Derefs to a slice; the default is empty.
pub type PerStage<T> = tinyvec::ArrayVec<[T; STAGES_MAX]>;

/// Who serves each stage of one request.
pub type Route = PerStage<VolunteerId>;

/// A volunteer's public name, `s<stage>-<index>`. It is only for showing: blame goes by [`Mark`](crate::Mark).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
#[display("s{stage}-{index}")]
#[serde(try_from = "String", into = "String")]
pub struct Name {
    /// The stage that it serves.
    pub stage: Stage,
    /// Tells it from the others of that stage.
    pub index: u32,
}

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (stage, index) = text.strip_prefix('s')?.split_once('-')?;
            Some(Self { stage: stage.parse().ok()?, index: index.parse().ok()? })
        };
        parse()
            .ok_or_else(|| format!("`{text}` is not a name like `s3-0`, with a stage of 1 to 16"))
    }
}

impl TryFrom<String> for Name {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Name> for String {
    fn from(name: Name) -> Self {
        name.to_string()
    }
}

/// Names one attempt of a request through one route. Random, so it tells a volunteer nothing; a retry
/// gets a new one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RequestId(pub [u8; 16]);
