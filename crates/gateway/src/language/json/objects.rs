//! Rules for objects, whose members may come in any order.
//!
//! A rule of llguidance's can carry 64 bits. Here they say which *listed* keys have been written, and
//! count the *unlisted* ones. So no listed key comes twice, and no object ends without its required ones.
//!
//! A model that does not know the keys would invent its own without end. So a mask allows few unlisted
//! ones, and any further one comes after a [mark](MARK_RULE). Nor would it know which listed key is for which of
//! its values. So the parser can be [asked](ORDER_RULE) which of them are next in the schema's order.

use std::{collections::BTreeSet, ops::Range};

use anyhow::Result;
use itertools::Itertools;
use serde_json::Value;

use super::{Brackets, Compiler, MARK_RULE, ORDER_RULE, cases::Case, strings};

/// So many unlisted keys may come while a required one is missing, if the schema asks for such keys in so
/// many words. Otherwise none may: a model that was not shown the schema would begin by inventing its own.
const EARLY_UNLISTED_MAX: u64 = 4;
/// Counting costs the parser time for each member, so validation holds any larger `maxProperties`.
const COUNTED_MAX: u64 = 500;

/// The rule of each member that an object may have: a key, a colon and a value.
#[derive(Default)]
struct Members {
    required: Vec<String>,
    optional: Vec<String>,
    /// For each optional one, how many required ones the schema lists before it.
    required_before: Vec<usize>,
    unlisted: Vec<String>,
    /// It has `additionalProperties`, and not as false, or a pattern that says how such keys begin.
    invites_unlisted: bool,
}

/// A member that may come if a `condition` holds, and the rule for all that follows it.
struct Step {
    member: String,
    then: String,
    condition: String,
}

/// Hands out a rule's bits.
#[derive(Default)]
struct Bits {
    used: usize,
}

impl Bits {
    fn left(&self) -> usize {
        u64::BITS as usize - self.used
    }

    fn flags(&mut self, wanted: usize) -> Range<usize> {
        let first = self.used;
        self.used += wanted.min(self.left());
        first..self.used
    }

    /// Enough to count to `most`.
    fn counter(&mut self, most: u64) -> String {
        field(&self.flags(most.max(1).ilog2() as usize + 1))
    }
}

fn field(bits: &Range<usize>) -> String {
    format!("[{}:{}]", bits.start, bits.end)
}

fn all_of(conditions: &[String]) -> String {
    let both = |one, other| format!("and({one}, {other})");
    conditions.iter().cloned().reduce(both).unwrap_or("true".into())
}

impl Compiler<'_> {
    /// The objects that fit `case`, if any do.
    pub(super) fn object(&mut self, case: &Case) -> Result<Option<String>> {
        let Some(members) = self.members(case)? else { return Ok(None) };
        let (least, most) = case.counts("minProperties", "maxProperties");
        let required = members.required.len() as u64;
        let has_too_few =
            members.unlisted.is_empty() && required + (members.optional.len() as u64) < least;
        if has_too_few || most.is_some_and(|most| most < least.max(required)) {
            return Ok(None);
        }
        let most = most.map(|it| it - required).filter(|it| *it <= COUNTED_MAX);
        Ok(Some(self.in_any_order(&members, least.saturating_sub(required).min(COUNTED_MAX), most)))
    }

    /// Any object, though a mask allows only the empty one.
    pub(super) fn object_of_own_members(&mut self) -> Result<String> {
        let member = self.members(&Case::default())?.unwrap_or_default().unlisted.join(" | ");
        let Brackets { open, comma, close, close_empty } = self.brackets(['{', '}']);
        Ok(format!("{open} ({MARK_RULE} {member} ({comma} {member})* {close} | {close_empty})"))
    }

    /// None if nothing fits a required one.
    fn members(&mut self, case: &Case) -> Result<Option<Members>> {
        let keys_of = |keyword| {
            let maps = case.all(keyword).filter_map(Value::as_object);
            maps.flat_map(|it| it.keys().map(String::as_str))
        };
        let required = case.all("required").filter_map(Value::as_array).flatten();
        let required_names = required.filter_map(Value::as_str).collect_vec();
        let required = BTreeSet::from_iter(required_names.iter().copied());
        let patterns = Vec::from_iter(keys_of("patternProperties").unique());
        let finders: Vec<_> = patterns.iter().map(|it| strings::finder(it)).try_collect()?;

        let (mut members, mut listed) = (Members::default(), Vec::new());
        for name in keys_of("properties").chain(required_names).unique() {
            let found = patterns.iter().zip(&finders).filter(|(_, finder)| finder.is_match(name));
            let found = Vec::from_iter(found.map(|(pattern, _)| *pattern));
            let key = listed.push_mut(strings::constant(self.lark, name)).join(" ");
            match (self.member(key, schemas_of(case, Some(name), &found))?, required.contains(name))
            {
                (Some(member), true) => members.required.push(member),
                (None, true) => return Ok(None),
                (Some(member), false) => {
                    members.optional.push(member);
                    members.required_before.push(members.required.len());
                }
                (None, false) => {}
            }
        }
        let mut not_taken = String::new();
        if !listed.is_empty() {
            not_taken = format!(" & ~{}", self.lark.any_sequence(listed));
        }
        // Screening has made sure that no key has two of the patterns.
        for pattern in patterns {
            let keys = strings::matching(self.lark, pattern)?;
            let schemas = schemas_of(case, None, &[pattern]);
            members.unlisted.extend(self.member(format!("{keys}{not_taken}"), schemas)?);
            not_taken += &format!(" & ~{keys}");
        }
        let keys = strings::within(self.lark, &Case::default())? + &not_taken;
        members.unlisted.extend(self.member(keys, schemas_of(case, None, &[]))?);
        members.invites_unlisted = case.all("additionalProperties").any(|it| it != false)
            || keys_of("patternProperties").any(|it| it.starts_with('^'));
        Ok(Some(members))
    }

    fn member(&mut self, keys: String, schemas: Vec<Value>) -> Result<Option<String>> {
        let Some(value) = self.rule(schemas)? else { return Ok(None) };
        let (key, colon) = (self.lark.terminal(keys), self.punctuation(" : "));
        Ok(Some(self.lark.rule(&format!("{key} {colon} {value}"))))
    }

    /// An object with the required `members`, and from `least` to `most` of the others.
    fn in_any_order(&mut self, members: &Members, least: u64, most: Option<u64>) -> String {
        let Members { required, optional, required_before, unlisted, invites_unlisted } = members;
        // What may follow the opening brace, a member, and an uncounted run of unlisted members.
        let [first, next, next_listed] = [(); 3].map(|()| self.lark.new_rule_name());
        let early = if required.is_empty() || !invites_unlisted { 0 } else { EARLY_UNLISTED_MAX };
        let counted = if unlisted.is_empty() { 0 } else { most.unwrap_or(least.max(early)) };
        let mut bits = Bits::default();
        let count = bits.counter(counted);

        let (mut listed_steps, mut marked_steps, mut is_whole, required_flags) =
            self.required_steps(required, &mut bits, &next);
        let flags = bits.flags(optional.len());
        listed_steps.extend(optional_steps(optional, &flags, most, &next));
        let mut unlisted_steps = Vec::new();
        if !unlisted.is_empty() {
            let member = self.lark.rule(&unlisted.join(" | "));
            if most.is_none() {
                let comma = self.punctuation(" , ");
                if !required.is_empty() {
                    let (then, condition) = (format!("{next}::_"), all_of(&[]));
                    marked_steps.push(Step { member: member.clone(), then, condition });
                }
                unlisted_steps.push(Step {
                    member: self
                        .lark
                        .rule(&format!("{member} ({MARK_RULE}? {comma} {member})* {MARK_RULE}?")),
                    then: format!("{next_listed}::_"),
                    condition: all_of(
                        &[&is_whole[..], &[format!("ge({count}, {counted})")]].concat(),
                    ),
                });
            }
            let (then, condition) =
                (format!("{next}::incr({count})"), format!("lt({count}, {counted})"));
            unlisted_steps.push(Step { member, then, condition });
        }
        // Screening lets a strict schema have `minProperties` only with one kind of further members.
        is_whole.push(format!("ge({count}, {})", if optional.is_empty() { least } else { 0 }));
        if unlisted.is_empty() && least > 0 && flags.len() == optional.len() {
            is_whole.push(format!("bit_count_ge({}, {least})", field(&flags)));
        }

        let Brackets { open, comma, close, close_empty } = self.brackets(['{', '}']);
        let [end, empty] = [close, close_empty].map(|it| format!("{it} %if {}", all_of(&is_whole)));
        let or_any = |steps: &[Step], separator: &str| -> String {
            let write = |it: &Step| {
                format!(" | {separator} {} {} %if {}", it.member, it.then, it.condition)
            };
            steps.iter().map(write).collect()
        };
        let earlier = (0..required.len()).chain(required_before.iter().copied());
        let in_order = (!required.is_empty() && listed_steps.len() > 1)
            .then(|| self.in_order(listed_steps.iter().zip(earlier), &required_flags));
        let or_listed = |separator: &str| {
            // While a required member is missing, this allows no separator that leads nowhere.
            let asked = in_order.as_ref().map(|rule| {
                let flags = field(&required_flags);
                format!(" | {separator} {ORDER_RULE} {rule}::_ %if not(is_ones({flags}))")
            });
            or_any(&listed_steps, separator) + &asked.unwrap_or_default()
        };
        let or_unlisted = |separator: &str| {
            or_any(&unlisted_steps, separator)
                + &or_any(&marked_steps, &format!("{MARK_RULE} {separator}"))
        };
        for (name, body) in [
            (&first, format!("{empty}{}{}", or_listed(""), or_unlisted(""))),
            (&next, format!("{next_listed}::_{}", or_unlisted(&comma))),
            (&next_listed, format!("{end}{}", or_listed(&comma))),
        ] {
            // In a union, another kind of object may need a mark where this one does not.
            let or_marked = if *name == next_listed {
                String::new()
            } else {
                format!(" | {MARK_RULE} {name}::_")
            };
            self.lark.define(&format!("{name}::_"), &(body + &or_marked));
        }
        format!("{open} {first}::0")
    }

    /// The name of a rule for those `steps` that skip no required member. Each comes with the number of those that
    /// are listed before it, the first of which have these `flags`.
    fn in_order<'a>(
        &mut self,
        steps: impl Iterator<Item = (&'a Step, usize)>,
        flags: &Range<usize>,
    ) -> String {
        let mut options = steps.map(|(Step { member, then, condition }, earlier)| {
            let earlier = flags.start..flags.end.min(flags.start + earlier);
            let mut conditions = vec![condition.clone()];
            conditions
                .extend((!earlier.is_empty()).then(|| format!("is_ones({})", field(&earlier))));
            format!("{member} {then} %if {}", all_of(&conditions))
        });
        let name = self.lark.new_rule_name();
        self.lark.define(&format!("{name}::_"), &options.join(" | "));
        name
    }

    /// The steps for the required `members`, those that need a mark, the conditions that hold once all have
    /// come, and their flags. Those for which there is no flag left are counted, so a mask has them in their order. The model
    /// itself may write them in any, with the object on trial.
    fn required_steps(
        &mut self,
        members: &[String],
        bits: &mut Bits,
        next: &str,
    ) -> (Vec<Step>, Vec<Step>, Vec<String>, Range<usize>) {
        let count = (members.len() > bits.left()).then(|| bits.counter(members.len() as u64));
        let flags = bits.flags(members.len());
        let (flagged, counted) = members.split_at(flags.len());
        let mut steps = optional_steps(flagged, &flags, None, next);
        let (mut marked, mut have_come) = (Vec::new(), Vec::new());
        if !flagged.is_empty() {
            have_come.push(format!("is_ones({})", field(&flags)));
        }
        if let Some(count) = count {
            let step = |member, condition| Step {
                member,
                then: format!("{next}::incr({count})"),
                condition,
            };
            let in_order = counted.iter().cloned().enumerate();
            steps.extend(in_order.map(|(place, it)| step(it, format!("eq({count}, {place})"))));
            let any = self.lark.rule(&counted.join(" | "));
            marked.push(step(any, format!("lt({count}, {})", counted.len())));
            have_come.push(format!("eq({count}, {})", counted.len()));
        }
        (steps, marked, have_come, flags)
    }
}

/// A step for each of `members`, of which `most` may come. Those beyond the `flags` can come twice.
fn optional_steps(
    members: &[String],
    flags: &Range<usize>,
    most: Option<u64>,
    next: &str,
) -> Vec<Step> {
    let most = most.filter(|it| *it < flags.len() as u64);
    let mut unused = flags.clone();
    let step = |member: &String| {
        let mut conditions =
            Vec::from_iter(most.map(|it| format!("bit_count_lt({}, {it})", field(flags))));
        let flag = unused.next();
        conditions.extend(flag.map(|it| format!("bit_clear({it})")));
        let bits = flag.map_or("_".into(), |it| format!("set_bit({it})"));
        Step {
            member: member.clone(),
            then: format!("{next}::{bits}"),
            condition: all_of(&conditions),
        }
    };
    members.iter().map(step).collect()
}

/// The schemas for the value of a key that has these `patterns`, and this `name` if it is listed.
fn schemas_of(case: &Case, name: Option<&str>, patterns: &[&str]) -> Vec<Value> {
    let mut all = Vec::new();
    for schema in case.schemas() {
        let by_pattern = patterns.iter().filter_map(|it| schema["patternProperties"].get(it));
        let mut own =
            Vec::from_iter(by_pattern.chain(name.and_then(|it| schema["properties"].get(it))));
        if own.is_empty() {
            own.extend(schema.get("additionalProperties"));
        }
        all.extend(own.into_iter().cloned());
    }
    all
}
