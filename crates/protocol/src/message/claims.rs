//! Bounds on the numbers that volunteers state of themselves.
//!
//! Invariant: each is bounded as it is decoded, so no arithmetic on it can overflow, wherever that is done.
//! A number beyond its bound is taken for the bound, since its sender may be honest and very slow.

use std::time::Duration;

use serde::{Deserialize, Deserializer};

/// A line that takes this long for one row is full with it.
const ROW_TIME_MAX: Duration = Duration::from_secs(8);
/// Ten minutes.
const ATTEMPT_COST_US_MAX: u32 = 600_000_000;

pub(super) fn row_time<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    Ok(Duration::deserialize(from)?.min(ROW_TIME_MAX))
}

pub(super) fn attempt_cost_us<'de, D: Deserializer<'de>>(from: D) -> Result<u32, D::Error> {
    Ok(u32::deserialize(from)?.min(ATTEMPT_COST_US_MAX))
}

/// From 0 to 1.
pub(super) fn share<'de, D: Deserializer<'de>>(from: D) -> Result<f32, D::Error> {
    let claimed = f32::deserialize(from)?;
    Ok(if claimed.is_nan() { 0.0 } else { claimed.clamp(0.0, 1.0) })
}

#[cfg(test)]
mod tests {
    use serde::de::{IntoDeserializer, value::Error};

    use super::*;
    use crate::{
        decode, encode,
        message::{Line, ToGateway},
    };

    fn received(message: ToGateway) -> ToGateway {
        decode(&encode(&message)).unwrap()
    }

    #[test]
    fn a_claim_comes_as_it_was_made_unless_it_is_beyond_its_bound() {
        let usual = Duration::from_micros(1_234);
        for (row_time, expected) in [(usual, usual), (Duration::MAX, ROW_TIME_MAX)] {
            let line = received(ToGateway::Line(Line { row_time, takes_tokens: true }));
            assert!(matches!(line, ToGateway::Line(it) if it.row_time == expected), "{line:?}");
        }
        for (cost_us, expected) in [(50_000, 50_000), (u32::MAX, ATTEMPT_COST_US_MAX)] {
            let behind = received(ToGateway::Behind(cost_us));
            assert!(matches!(behind, ToGateway::Behind(it) if it == expected), "{behind:?}");
        }
        for (speed, expected) in [(0.25, 0.25), (f32::NAN, 0.0), (-1.0, 0.0), (f32::INFINITY, 1.0)]
        {
            assert_eq!(share(IntoDeserializer::<Error>::into_deserializer(speed)), Ok(expected));
        }
    }
}
