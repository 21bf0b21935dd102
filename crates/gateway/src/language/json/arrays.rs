//! Rules for arrays.

use anyhow::Result;
use itertools::Itertools;
use serde_json::Value;

use super::{Brackets, Compiler, cases::Case, lark::times};

impl Compiler<'_> {
    /// The arrays that fit `case`, if any do.
    pub(super) fn array(&mut self, case: &Case) -> Result<Option<String>> {
        let (least, mut most) = case.counts("minItems", "maxItems");
        let listed = case.schemas().map(|it| items_of(it).0.len()).max().unwrap_or(0);
        // The rule for each listed place, and then one for all later places, as far as they can be filled.
        let mut places = Vec::new();
        for place in 0..=listed {
            let schemas = case.schemas().map(items_of).filter_map(|it| it.0.get(place).or(it.1));
            let is_full = most == Some(place as u64);
            let rule = if is_full { None } else { self.rule(schemas.cloned().collect())? };
            let Some(rule) = rule else {
                most = Some(place as u64);
                break;
            };
            places.push(rule);
        }
        if most.is_some_and(|most| most < least) {
            return Ok(None);
        }

        let Brackets { open, comma, close, close_empty } = self.brackets(['[', ']']);
        let mut rest = String::new();
        for (place, item) in places.iter().enumerate().rev() {
            let filled = place as u64 + 1;
            if place == listed && most != Some(filled) {
                let count = times(least.saturating_sub(filled), most.map(|it| it - filled));
                rest = format!("({comma} {item}){count}");
            }
            let separator = if place == 0 { "" } else { &comma };
            rest = self.lark.rule(&format!("{separator} {item} {rest}"));
            if filled > least && place > 0 {
                rest += "?";
            }
        }
        let filled = (!places.is_empty()).then(|| format!("{rest} {close}"));
        let mut bodies = filled.into_iter().chain((least == 0).then_some(close_empty));
        Ok(Some(format!("{open} ({})", bodies.join(" | "))))
    }
}

/// The schemas of the first items, and that of all later ones, as any draft writes them.
fn items_of(schema: &Value) -> (&[Value], Option<&Value>) {
    match (&schema["prefixItems"], schema.get("items")) {
        (_, Some(Value::Array(first))) => (first, schema.get("additionalItems")),
        (Value::Array(first), later) => (first, later.or(schema.get("additionalItems"))),
        (_, all) => (&[], all),
    }
}
