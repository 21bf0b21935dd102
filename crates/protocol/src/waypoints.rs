//! The route of a ticket.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

use hearthmesh_model::{Class, STAGES_MAX};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Address, PublicKey, at_most, digest_of};

/// One volunteer of a route, as the others need to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waypoint {
    /// Its node key.
    pub key: PublicKey,
    /// The class that it is asked for: the one that it enrolled with, or `exact`.
    pub class: Class,
    /// Where the stage before it delivers.
    pub address: Address,
    /// Its name for its link to the gateway. A ticket is good for as long as that link lasts.
    pub link: u32,
}

/// Who serves each stage. All of an attempt's tickets share one, so it is neither copied nor hashed for each step.
#[derive(Clone, Debug, Default)]
pub struct Waypoints(Option<Arc<Listed>>);

#[derive(Debug)]
struct Listed {
    all: Vec<Arc<Waypoint>>,
    digest: OnceLock<[u8; 32]>,
}

impl Waypoints {
    pub(crate) fn digest(&self) -> Option<&[u8; 32]> {
        let Listed { all, digest } = self.0.as_deref()?;
        Some(digest.get_or_init(|| digest_of("hearthmesh route", all)))
    }
}

impl Deref for Waypoints {
    type Target = [Arc<Waypoint>];

    fn deref(&self) -> &Self::Target {
        self.0.as_ref().map_or(&[], |it| &it.all)
    }
}

impl PartialEq for Waypoints {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(&**self, &**other) || **self == **other
    }
}

impl Eq for Waypoints {}

impl From<Vec<Arc<Waypoint>>> for Waypoints {
    fn from(all: Vec<Arc<Waypoint>>) -> Self {
        Self((!all.is_empty()).then(|| Listed { all, digest: OnceLock::new() }.into()))
    }
}

impl FromIterator<Arc<Waypoint>> for Waypoints {
    fn from_iter<I: IntoIterator<Item = Arc<Waypoint>>>(all: I) -> Self {
        Vec::from_iter(all).into()
    }
}

impl Serialize for Waypoints {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Waypoints {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        at_most::<STAGES_MAX, _, _>(from).map(Self::from)
    }
}
