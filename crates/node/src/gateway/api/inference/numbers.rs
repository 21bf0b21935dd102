//! A tensor's values as JSON.

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, SeqAccess, Visitor},
};

/// A list of numbers, flat or by rows, as little-endian `f32`.
pub struct Numbers(pub Vec<u8>);

impl<'de> Deserialize<'de> for Numbers {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut bytes = Vec::new();
        from.deserialize_seq(Append(&mut bytes))?;
        Ok(Self(bytes))
    }
}

struct Append<'a>(&'a mut Vec<u8>);

impl<'de> DeserializeSeed<'de> for Append<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<(), D::Error> {
        from.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Append<'_> {
    type Value = ();

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("finite numbers")
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        self.0.extend_from_slice(&(value as f32).to_le_bytes());
        Ok(())
    }

    fn visit_i64<E: serde::de::Error>(self, value: i64) -> Result<(), E> {
        self.visit_f64(value as f64)
    }

    fn visit_u64<E: serde::de::Error>(self, value: u64) -> Result<(), E> {
        self.visit_f64(value as f64)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        while items.next_element_seed(Append(self.0))?.is_some() {}
        Ok(())
    }
}

/// Appends finite `values`, each in the fewest digits that read back as the same `f32`.
pub fn write(values: &[f32], text: &mut Vec<u8>) {
    let mut digits = zmij::Buffer::new();
    for value in values {
        text.extend_from_slice(digits.format_finite(*value).as_bytes());
        text.push(b',');
    }
    text.pop();
}
