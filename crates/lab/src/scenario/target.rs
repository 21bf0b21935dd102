//! The names of a pool's processes, and of the groups that a fault can hit.

use std::fmt;

use hearthmesh_host::operator::Role;
use hearthmesh_protocol::Name;
use serde::{Deserialize, Serialize};

/// One process of a pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Target", into = "Target")]
pub enum Node {
    /// By its index in the pool file.
    Verifier(usize),
    /// Likewise.
    Auditor(usize),
    /// Likewise.
    Gateway(usize),
    /// By its name.
    Volunteer(Name),
}

/// Whom a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    /// One process.
    One(Node),
    /// The verifier that leads at that moment.
    Leader,
    /// A bare majority of the verifiers.
    VerifierMajority,
    /// Every verifier.
    AllVerifiers,
    /// Every gateway.
    AllGateways,
    /// Every auditor.
    AllAuditors,
    /// This percentage of the volunteers, at least one.
    Volunteers(f64),
    /// Every node in the region with this index.
    Region(usize),
    /// Every node in the region of the verifier that leads at that moment.
    LeadersRegion,
}

impl Node {
    /// Its role and its index in the pool file, unless it is a volunteer.
    pub fn seat(self) -> Option<(Role, usize)> {
        match self {
            Self::Verifier(index) => Some((Role::Verifier, index)),
            Self::Auditor(index) => Some((Role::Auditor, index)),
            Self::Gateway(index) => Some((Role::Gateway, index)),
            Self::Volunteer(_) => None,
        }
    }

    /// The name of its role.
    pub fn role(self) -> String {
        self.seat().map_or("volunteer".into(), |(role, _)| role.to_string())
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Volunteer(name) => name.fmt(f),
            Self::Verifier(index) | Self::Auditor(index) | Self::Gateway(index) => {
                write!(f, "{}:{index}", self.role())
            }
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::One(node) => node.fmt(f),
            Self::Leader => write!(f, "leader"),
            Self::VerifierMajority => write!(f, "verifiers:majority"),
            Self::AllVerifiers => write!(f, "verifiers:all"),
            Self::AllGateways => write!(f, "gateways:all"),
            Self::AllAuditors => write!(f, "auditors:all"),
            Self::Volunteers(percent) => write!(f, "volunteers:{percent}%"),
            Self::LeadersRegion => write!(f, "region:leader"),
            Self::Region(index) => write!(f, "region:{index}"),
        }
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let percent =
            text.strip_prefix("volunteers:").and_then(|it| it.strip_suffix('%')?.parse().ok());
        let some = percent.filter(|it| *it > 0.0 && *it <= 100.0).map(Self::Volunteers);
        let index = text.split_once(':').and_then(|it| it.1.parse().ok()).unwrap_or_default();
        let nodes = [Node::Verifier(index), Node::Auditor(index), Node::Gateway(index)];
        let nodes = nodes.into_iter().chain(text.parse().map(Node::Volunteer)).map(Self::One);
        let groups = [
            Self::Leader,
            Self::VerifierMajority,
            Self::AllVerifiers,
            Self::AllGateways,
            Self::AllAuditors,
            Self::Region(index),
            Self::LeadersRegion,
        ];
        some.or(nodes.chain(groups).find(|target| target.to_string() == text)).ok_or(format!(
            "`{text}` is no target; use one like leader, verifier:2, verifiers:majority, \
             verifiers:all, gateway:0, auditor:0, auditors:all, volunteers:10%, region:0, \
             region:leader or s3-0"
        ))
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}

impl TryFrom<Target> for Node {
    type Error = String;

    fn try_from(target: Target) -> Result<Self, String> {
        if let Target::One(node) = target {
            Ok(node)
        } else {
            Err(format!("`{target}` is not one node"))
        }
    }
}

impl From<Node> for Target {
    fn from(node: Node) -> Self {
        Self::One(node)
    }
}
