//! An answer ends well, in any spelling and with its own values, if and only if it fits its schema.

use hearthmesh_text::{Allowed, Tool};
use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use super::{
    TEXT, TOKENS, given,
    maker::{Maker, as_doubles},
    plan, tokens_in, under,
    values::says_the_same,
};
use crate::{Choice, Verdict, plan::Plan, shaper::Shaper};

fn plan_for(allowed: Allowed) -> anyhow::Result<Plan<'static>> {
    plan(&TEXT, &allowed, false)
}

fn plan_of(schema: &Value) -> anyhow::Result<Plan<'static>> {
    plan_for(under(schema))
}

/// Whether a model may write `said` of its own accord, and its user gets just that. Panics if the user gets
/// another value, which is no way of refusing it.
fn passes(plan: &Plan, said: &str) -> bool {
    let Ok(got) = given(plan, said) else { return false };
    let read = |text| serde_json::from_str(text).expect(text);
    assert!(got == said || says_the_same(&read(&got), &read(said)), "{said} became {got}");
    got == said || as_doubles(&got) == as_doubles(said)
}

#[test]
fn a_document_passes_in_any_order_and_spelling_if_and_only_if_it_fits() {
    let mut fitting = 0;
    for seed in 0..400 {
        let mut maker = Maker { rng: StdRng::seed_from_u64(seed) };
        let schema = maker.schema(0);
        let validator = jsonschema::options().should_validate_formats(true).build(&schema).unwrap();
        let plan = match plan_of(&schema) {
            Err(why) if why.to_string().contains("circular references") => continue,
            made => made.map_err(|why| why.to_string()),
        };
        for _ in 0..20 {
            let value = maker.value(&schema);
            let (said, fits) = (maker.spell(&value), validator.is_valid(&value));
            let has_passed = plan.as_ref().is_ok_and(|it| passes(it, &said));
            assert_eq!(has_passed, fits, "seed {seed}: {said} under {schema}: {:?}", plan.err());
            fitting += usize::from(fits);
        }
    }
    assert!(fitting > 3000, "{fitting}");
}

#[test]
fn numbers_keep_to_their_bounds_and_steps_however_they_are_written() {
    for (schema, fitting, unfit) in [
        (json!({ "minimum": 0 }), "2.5e-07 25e-8 0.5E+3 -0.0 1e300", "-1e-9 1e999"),
        (
            json!({ "exclusiveMinimum": 0, "maximum": 1 }),
            "0.10 1.00 1e0 9.9e-1 25e-8",
            "0 0e5 1e-999 1.1e0",
        ),
        (
            json!({ "type": "integer", "maximum": u64::MAX }),
            "18446744073709551615",
            "18446744073709551616",
        ),
        (
            json!({ "type": "integer", "minimum": i64::MIN }),
            "-9223372036854775808",
            "-9223372036854775809",
        ),
        (json!({ "type": "integer" }), "5 -5 1e6 15E+02 1.5e3 5.0 -0", "5.5 1e-1 1.55e1"),
        (json!({ "multipleOf": 0.25 }), "0 1 1.0 1.5 -0.750 3e2", "1.3 0.251"),
        (json!({ "multipleOf": 0.01 }), "19.9 19.99 20 5e-2", "19.999 5e-3"),
        (json!({ "multipleOf": 0.3 }), "0.90 3e-1 0.0 3.0", "1 1e-1"),
        (json!({ "enum": [1, 20] }), "1.0 2e1 200e-1", "2 1e1"),
        (json!({ "multipleOf": 2.5 }), "2.5 5 17.50 100", "1 12"),
        (json!({ "multipleOf": 500 }), "500 1000 1500.0 2e3", "50 1250"),
        (json!({ "multipleOf": 60, "maximum": 200 }), "0 120 180.0 6e1 1.2E2", "61 240"),
    ] {
        let plan = plan_of(&schema).unwrap();
        fitting.split(' ').for_each(|it| assert!(passes(&plan, it), "{it} fits {schema}"));
        unfit.split(' ').for_each(|it| assert!(!passes(&plan, it), "{it} breaks {schema}"));
    }
}

#[test]
fn members_are_counted_and_none_that_is_listed_comes_twice() {
    let one_of_two = json!({
        "properties": { "a": {}, "b": {} }, "additionalProperties": false, "minProperties": 1, "maxProperties": 1,
    });
    let two_or_three = json!({ "required": ["a"], "minProperties": 2, "maxProperties": 3 });
    for (schema, fitting, unfit) in [
        (one_of_two, "a b", " ab c"),
        (two_or_three, "ab ba bac", "a bc abcd"),
        (
            json!({ "properties": { "a": {}, "b": {} }, "required": ["a"], "additionalProperties": true }),
            "cdefaghbij",
            "aa abb cb",
        ),
    ] {
        let plan = plan_of(&schema).unwrap();
        let having =
            |keys: &str| format!("{{{}}}", keys.chars().map(|it| format!("\"{it}\":1")).join(","));
        fitting.split(' ').for_each(|it| assert!(passes(&plan, &having(it)), "{it} fits {schema}"));
        unfit
            .split(' ')
            .for_each(|it| assert!(!passes(&plan, &having(it)), "{it} breaks {schema}"));
    }
}

#[test]
fn large_schemas_and_long_answers_are_within_the_parsers_limits() {
    let names = |count: u64| (0..count).map(|it| format!("{:x}", it * 2_654_435_761));
    let each = |count, value: Value| Value::from_iter(names(count).map(|it| (it, value.clone())));
    let (word, long) = (json!({ "type": "string" }), "long ".repeat(1000));
    let kinds = (0..50).map(|kind| json!({ "const": each(25, kind.into()) }));
    let email =
        json!({ "type": "string", "format": "email", "maxLength": 254, "pattern": r"\.org$" });
    for (schema, value) in [
        (json!({ "enum": names(10_000).collect_vec() }), json!(names(10_000).next_back())),
        (json!({ "enum": (0..3000).collect_vec() }), json!(2999)),
        (json!({ "const": long }), json!(long)),
        (json!({ "properties": each(300, word.clone()) }), each(300, "a".into())),
        (json!({ "required": names(300).collect_vec() }), each(300, 1.into())),
        (json!({ "additionalProperties": word }), each(3000, "a".into())),
        (json!({ "anyOf": [email, { "maxLength": 0 }] }), json!("")),
        (json!({ "anyOf": kinds.collect_vec() }), each(25, 7.into())),
        (email, json!("ada@example.org")),
        (
            json!({ "format": "uri", "minLength": 1, "maxLength": 2083 }),
            json!("https://example.org/a"),
        ),
    ] {
        let shown = format!("{:.80}", schema.to_string());
        let plan = plan_of(&schema).expect(&shown);
        assert!(passes(&plan, &value.to_string()), "{shown}");
    }
}

#[test]
fn a_tool_that_lists_no_properties_takes_any_object() {
    let call = "<tool_call>\n{\"name\": \"go\", \"arguments\": {\"to\": [1]}}\n</tool_call>";
    for (parameters, takes_it) in [
        (json!({ "type": "object" }), true),
        (json!({ "type": "object", "required": ["to"] }), true),
        (json!({ "type": "object", "properties": {} }), false),
        (Value::Null, false),
    ] {
        let tools = vec![Tool::new("go", &parameters, true).unwrap()];
        let plan = plan_for(Allowed { tools, ..Allowed::default() }).unwrap();
        assert_eq!(passes(&plan, call), takes_it, "{parameters}");
    }
}

#[test]
fn digits_in_a_string_are_no_number() {
    let plan = plan_of(&json!({ "pattern": "^[0-9,]+$" })).unwrap();
    assert!(passes(&plan, r#""1,20""#) && !passes(&plan, r#""1,2e1""#));
}

#[test]
fn very_many_required_keys_may_come_in_any_order() {
    for (seed, count) in (0..12).zip([58, 64, 70, 100].into_iter().cycle()) {
        let mut maker = Maker { rng: StdRng::seed_from_u64(seed) };
        let names = (0..count).map(|it| format!("k{it}"));
        let each = |value: Value| Value::from_iter(names.clone().map(|it| (it, value.clone())));
        let schema = json!({
            "properties": each(json!({ "type": "integer" })),
            "required": names.clone().collect_vec(),
            "additionalProperties": seed % 3 == 0,
        });
        let (plan, mut value) = (plan_of(&schema).unwrap(), each(1.into()));
        assert!(passes(&plan, &maker.spell(&value)), "seed {seed}");
        value.as_object_mut().unwrap().remove(&format!("k{}", count - 2));
        assert!(!passes(&plan, &maker.spell(&value)), "seed {seed}");
        let repeating = value.to_string().replace('}', &format!(",\"k{}\":1}}", count - 1));
        assert!(!passes(&plan, &repeating), "seed {seed}");
    }
}

#[test]
fn a_number_passes_in_any_spelling_if_and_only_if_it_is_a_multiple_of_its_step() {
    for seed in 0..300 {
        let mut maker = Maker { rng: StdRng::seed_from_u64(seed) };
        // In thousandths, since in binary 0.3 is no multiple of 0.1.
        let step: i32 =
            maker.one_of(&[3, 12, 30, 60, 75, 125, 150, 300, 750, 1250, 1500, 3000, 7000]);
        let (most, of) = (maker.one_of(&[10, 20, 40]) * step, |it: i32| f64::from(it) / 1000.0);
        let [low, high] = [["minimum", "exclusiveMinimum"], ["maximum", "exclusiveMaximum"]]
            .map(|it| maker.one_of(&it));
        let bounds = json!({ low: of(-most), high: of(most) });
        let number = maker.with_some(json!({ "type": "number", "multipleOf": of(step) }), bounds);
        let plan =
            plan_of(&json!({ "anyOf": [number, { "type": "array", "items": number }] })).unwrap();
        for _ in 0..12 {
            let random = maker.rng.random_range(-most..most);
            let value = maker.one_of(&[
                random,
                random / step * step,
                random / step / 2 * step * 2,
                most,
                -most,
            ]);
            let value_or_list = maker.one_of(&[json!(of(value)), json!([of(value), of(value)])]);
            let said = maker.spell(&value_or_list);
            let is_barred = |keyword: &str| number[keyword] == of(value);
            assert_eq!(
                passes(&plan, &said),
                value % step == 0
                    && !is_barred("exclusiveMinimum")
                    && !is_barred("exclusiveMaximum"),
                "seed {seed}: {said} under {number}"
            );
        }
    }
}

/// Volunteers choose the tokens, and a panic would pass for a costly schema.
#[test]
fn no_tokens_upset_it_or_break_a_schema_and_one_that_is_taken_back_leaves_no_trace() {
    let junk = TEXT.encode("{}[]\"\\,: \n-0e.null").unwrap().into_iter().chain([TEXT.ends()[0]]);
    let (junk, mut finished) = (junk.collect_vec(), 0);
    for seed in 0..1500 {
        let mut maker = Maker { rng: StdRng::seed_from_u64(seed) };
        let (mut schema, coerces) = (maker.schema(0), seed % 3 == 0);
        if schema["properties"].is_object() && seed % 2 == 0 {
            schema["additionalProperties"] = false.into();
        }
        let Ok(plan) = plan(&TEXT, &under(&schema), coerces) else { continue };
        let validator = jsonschema::options().should_validate_formats(true).build(&schema).unwrap();
        for _ in 0..8 {
            let value = maker.value(&schema);
            let mut script = TEXT.encode(&maker.spell(&value)).unwrap();
            for _ in 0..maker.rng.random_range(0..4) {
                let at = maker.rng.random_range(0..script.len());
                script.splice(at..at + maker.rng.random_range(0..2), [maker.one_of(&junk)]);
            }
            let (mut plain, mut upset) = (Shaper::new(&plan), Shaper::new(&plan));
            let mut text = Vec::new();
            for own in script.into_iter().chain([TOKENS.ends()[0]; 20]) {
                let other = Choice { own: maker.one_of(&junk), instead: None };
                if let Verdict::Taken(_) = upset.offer(other, false) {
                    upset.take_back();
                }
                let mut choice = Choice { own, instead: None };
                let step = loop {
                    let verdict = plain.offer(choice, false);
                    let case = format!("seed {seed}: {}", String::from_utf8_lossy(&text));
                    assert_eq!(verdict, upset.offer(choice, false), "{case}");
                    match verdict {
                        Verdict::Taken(step) => break step,
                        Verdict::Banned(mask) => {
                            choice.instead = Some(maker.one_of(&tokens_in(&mask)));
                        }
                    }
                };
                text.extend(step.text);
                if let Some(failure) = step.failure {
                    assert!(coerces || failure.unfit.is_some(), "seed {seed}: {failure:?}");
                    break;
                }
                if TOKENS.ends().contains(&choice.instead.unwrap_or(own)) {
                    let got = serde_json::from_str(&String::from_utf8_lossy(&text)).unwrap();
                    assert!(validator.is_valid(&got), "seed {seed}: {got} under {schema}");
                    finished += 1;
                    break;
                }
            }
        }
    }
    assert!(finished > 2000, "{finished}");
}
