//! Volunteers with real keys and invitations, and no arithmetic: each only decides how a hop comes out.

use std::cell::Cell;

use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Address, Binding, Enrolment, Identity, Invitation, Name, PublicKey, Stage, Terms,
};
use rand::Rng;

use crate::{
    keys::Keys,
    plan::{Plan, STAGES, one_of},
};

pub const CLASS: Class = Class::Bf16;
/// Fewer than any verdict needs.
const FLIPPED_BITS_MAX: u32 = 2;

pub struct Volunteer {
    pub identity: Identity,
    pub key: PublicKey,
    pub invitation: Invitation,
    pub conduct: Conduct,
    pub arrival: Arrival,
    /// Whether it has links to the gateways.
    pub is_present: Cell<bool>,
    /// What it was given when it joined, and shows in each hello.
    pub binding: Cell<Option<Binding>>,
    flipped_bits: Cell<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// It is honest, on a machine that flips a bit or two in its life.
    FlipsBits,
    /// It alters this share of its hops.
    Cheats(f64),
    /// It alters every hop of a gateway that has no majority, so that all of its hits have to wait.
    CheatsInOutages,
    /// It does not show some of its hops, and has spoilt half of those.
    Withholds,
}

/// When a volunteer first comes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Arrival {
    /// Before the first backup. It never leaves.
    Founder,
    Late,
    /// After a restore, with a new key for the invitation of a late one.
    Twin,
}

/// How one hop comes out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Work {
    Right,
    Wrong,
    /// It is right, and no auditor will be shown it.
    Withheld,
    /// Nor this one, which makes its answer wrong.
    Spoilt,
}

impl Volunteer {
    /// All of one schedule. The last two share an invitation.
    pub fn draw_all(plan: &Plan, keys: &Keys, rng: &mut impl Rng) -> Vec<Self> {
        let mut cast = vec![(Conduct::Honest, Arrival::Founder); STAGES];
        let mut others = vec![Conduct::FlipsBits, Conduct::Cheats(one_of(&[0.1, 0.5], rng))];
        others.extend(plan.has_withholder.then_some(Conduct::Withholds));
        cast.extend(
            others.into_iter().map(|it| (it, one_of(&[Arrival::Founder, Arrival::Late], rng))),
        );
        cast.push((Conduct::CheatsInOutages, Arrival::Late));

        let mut all = Vec::new();
        for (number, (conduct, arrival)) in cast.into_iter().enumerate() {
            let stage = Stage::at(number % STAGES).expect("a remainder");
            let index = number as u32;
            let serial = one_of(&[index.into(), Name { stage, index }.counted_serial()], rng);
            let terms = Terms { serial, stage, index: Some(index), formerly: None };
            let invitation = Invitation::issue(&keys.issuer, keys.pool.root, terms, u64::MAX);
            all.push(Self::new(invitation, conduct, arrival, rng));
        }
        all.push(Self::new(all[all.len() - 1].invitation, Conduct::Honest, Arrival::Twin, rng));
        all
    }

    fn new(invitation: Invitation, conduct: Conduct, arrival: Arrival, rng: &mut impl Rng) -> Self {
        let identity = Identity::from_seed(rng.random());
        Self {
            key: identity.public_key(),
            identity,
            invitation,
            conduct,
            arrival,
            is_present: Cell::new(arrival == Arrival::Founder),
            binding: Cell::default(),
            flipped_bits: Cell::default(),
        }
    }

    pub fn enrolment(&self) -> Enrolment {
        let address = Address::Tcp(String::new());
        Enrolment { invitation: self.invitation, key: self.key, class: CLASS, address }
    }

    /// Computes a hop, for a gateway that `has_majority` or not.
    pub fn work(&self, has_majority: bool, rng: &mut impl Rng) -> Work {
        match self.conduct {
            Conduct::FlipsBits
                if self.flipped_bits.get() < FLIPPED_BITS_MAX && rng.random_bool(0.3) =>
            {
                self.flipped_bits.update(|count| count + 1);
                Work::Wrong
            }
            Conduct::Cheats(share) if rng.random_bool(share) => Work::Wrong,
            Conduct::CheatsInOutages if !has_majority => Work::Wrong,
            Conduct::Withholds if rng.random_bool(0.2) => {
                one_of(&[Work::Withheld, Work::Spoilt], rng)
            }
            _ => Work::Right,
        }
    }
}
