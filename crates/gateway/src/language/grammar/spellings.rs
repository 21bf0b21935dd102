//! A grammar allows every spelling of what fits its schema, and nothing else.

use std::sync::LazyLock;

use hearthmesh_model::language::tiny;
use hearthmesh_text::{Allowed, Text, Tool};
use itertools::Itertools;
use llguidance::Matcher;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde_json::{Map, Value, json};

use super::{Follower, Tokens, compile, vocabulary};

pub(super) static TEXT: LazyLock<Text> = LazyLock::new(|| Text::new(&tiny().metadata).unwrap());
pub(super) static TOKENS: LazyLock<Tokens> =
    LazyLock::new(|| Tokens::new(vocabulary(&TEXT)).unwrap());

const NUMBERS: &str = "[0, 1, -1, 2, 7, 10, 99, -100, 1500, 65536, 9007199254740991, \
    0.1, 0.25, 0.5, -0.5, 0.9, 0.99, 1.5, 99.9, 99.99, -0.1, 1e-5, 2.5e-7, -3e-300, 0.1234567890123456]";
const TEXTS: [&str; 14] = [
    "",
    "a",
    "ab",
    "limit",
    "José",
    "O’Brien",
    "北京",
    "🦙",
    "a/b",
    "<b>",
    "\"",
    "\\",
    "a\nb",
    "\x7f",
];
const PATTERNS: [&str; 7] =
    ["^[^<>]{1,8}$", "^a", "b$", "^.{2}$", r"^\p{L}+$", "^(a|ab)*$|é", "^[🦀-🦞/a-c]+$"];
const FORMATTED: [(&str, &str); 13] = [
    ("date", "2024-02-29"),
    ("date", "1999-12-31"),
    ("time", "23:59:01.5+02:00"),
    ("date-time", "2024-04-30T10:00:00Z"),
    ("duration", "P1Y2MT3H"),
    ("email", "a.b+c@example.org"),
    ("hostname", "example.org"),
    ("ipv4", "192.0.2.255"),
    ("ipv6", "::ffff:192.0.2.1"),
    ("ipv6", "2001:db8::1"),
    ("uri", "https://u@example.org:8/a/b%20?c=1&d#e"),
    ("uri", "urn:a:b"),
    ("uuid", "123e4567-e89b-12d3-a456-426614174000"),
];

fn matcher(mut allowed: Allowed) -> anyhow::Result<Matcher> {
    Ok(Matcher::new(Ok(compile(&TOKENS, TEXT.calls(), &mut allowed)?)))
}

fn matcher_of(schema: &Value) -> anyhow::Result<Matcher> {
    matcher(Allowed { schema: Some(schema.clone()), ..Allowed::default() })
}

/// Whether a model may write `said` of its own accord, and end.
fn passes(fresh: &Matcher, said: &str) -> bool {
    follows(fresh, said, true)
}

/// Whether each mask has the next token of `said`, and the last one an end. If the model `is_free`, a token
/// may be admitted instead.
pub(super) fn follows(fresh: &Matcher, said: &str, is_free: bool) -> bool {
    let mut follower = Follower::new(&TOKENS, fresh.clone(), true);
    for token in TEXT.encode(said).unwrap().into_iter().chain([TEXT.ends()[0]]) {
        let is_allowed = follower.mask().expect(said).is_allowed(token);
        if !(is_allowed || is_free && follower.admission(token).expect(said).is_some()) {
            return false;
        }
        assert!(follower.push(token).unwrap(), "{said}");
    }
    assert!(!follower.is_on_trial(), "{said}");
    true
}

pub(super) struct Maker {
    pub(super) rng: StdRng,
}

impl Maker {
    pub(super) fn one_of<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.rng).unwrap().clone()
    }

    fn number(&mut self) -> Value {
        self.one_of(&serde_json::from_str::<Vec<Value>>(NUMBERS).unwrap())
    }

    fn scalar(&mut self) -> Value {
        let options = [self.number(), self.one_of(&TEXTS).into(), Value::Null, true.into()];
        self.one_of(&options)
    }

    /// `sure`, with some of the fields of `unsure`.
    fn with_some(&mut self, mut sure: Value, unsure: Value) -> Value {
        for (key, value) in unsure.as_object().unwrap() {
            if self.rng.random_ratio(2, 5) {
                sure[key] = value.clone();
            }
        }
        sure
    }

    pub(super) fn schema(&mut self, depth: usize) -> Value {
        let least = self.rng.random_range(0..3);
        let (sure, unsure) = match self.rng.random_range(0..if depth < 2 { 11 } else { 5 }) {
            0 | 1 => (
                json!({ "type": self.one_of(&["number", "number", "integer"]) }),
                json!({
                    self.one_of(&["minimum", "exclusiveMinimum"]): self.number(),
                    self.one_of(&["maximum", "exclusiveMaximum"]): self.number(),
                }),
            ),
            2 => (
                json!({ "type": ["string", "null"] }),
                json!({ "minLength": least, "maxLength": least + 3, "pattern": self.one_of(&PATTERNS) }),
            ),
            3 => (json!({ "type": "string", "format": self.one_of(&FORMATTED).0 }), json!({})),
            4 => {
                let composite = json!([{ "a": self.scalar(), "b": self.scalar() }]);
                (json!({ "enum": [self.scalar(), self.scalar(), composite] }), json!({}))
            }
            5 => (
                json!({ "type": "array", "items": self.schema(depth + 1) }),
                json!({ "minItems": least, "maxItems": least + 1, "prefixItems": [self.schema(depth + 1)] }),
            ),
            6 => {
                let keyword = self.one_of(&["anyOf", "anyOf", "allOf"]);
                (json!({ keyword: [self.schema(depth), self.schema(depth + 1)] }), json!({}))
            }
            _ => {
                let names = Vec::from_iter(TEXTS.choose_multiple(&mut self.rng, 3).copied());
                let properties =
                    Value::from_iter(names.iter().map(|it| (*it, self.schema(depth + 1))));
                let others =
                    [false.into(), true.into(), self.schema(depth + 1), json!({ "$ref": "#" })];
                (
                    json!({ "type": "object", "properties": properties, "required": names[..least] }),
                    json!({ "patternProperties": { "^a": {} }, "additionalProperties": self.one_of(&others) }),
                )
            }
        };
        self.with_some(sure, unsure)
    }

    /// A value that often fits `schema`.
    pub(super) fn value(&mut self, schema: &Value) -> Value {
        if let Some(options) = schema["anyOf"].as_array().or(schema["allOf"].as_array()) {
            let option = self.one_of(options);
            return self.value(&option);
        }
        match (schema["type"].as_str(), &schema["enum"]) {
            _ if self.rng.random_ratio(1, 20) => self.scalar(),
            (_, Value::Array(values)) => self.one_of(values),
            (Some("number" | "integer"), _) => self.number(),
            (Some("string"), _) => {
                let alike = FORMATTED.iter().filter(|it| schema["format"] == it.0).map(|it| it.1);
                self.one_of(&alike.collect_vec()).into()
            }
            (Some("array"), _) => {
                let item = |at: usize| schema["prefixItems"].get(at).unwrap_or(&schema["items"]);
                (0..self.rng.random_range(0..4)).map(|at| self.value(item(at))).collect()
            }
            (Some("object"), _) => {
                let mut fields = Map::new();
                if self.rng.random_ratio(1, 3) {
                    fields.insert(self.one_of(&TEXTS).into(), self.scalar());
                }
                for (name, inner) in schema["properties"].as_object().unwrap() {
                    if self.rng.random_ratio(3, 4) {
                        fields.insert(name.clone(), self.value(inner));
                    }
                }
                fields.into()
            }
            _ => self.one_of(&TEXTS).into(),
        }
    }

    /// `value`, with its keys in any order, and any blanks, escapes and exponents.
    pub(super) fn spell(&mut self, value: &Value) -> String {
        let blanks = self.one_of(&["", " ", "\n    ", "\r\n\t"]);
        let list =
            |parts: Vec<String>| format!("{blanks}{}{blanks}", parts.join(&format!(",{blanks}")));
        match value {
            Value::Object(fields) => {
                let member = |(key, value)| format!("{}: {}", self.quote(key), self.spell(value));
                let mut members =
                    fields.iter().map(|it| (it.0.as_str(), it.1)).map(member).collect_vec();
                members.shuffle(&mut self.rng);
                format!("{{{}}}", list(members))
            }
            Value::Array(items) => {
                format!("[{}]", list(items.iter().map(|it| self.spell(it)).collect()))
            }
            Value::String(text) => self.quote(text),
            Value::Number(number) => self.numeral(number.as_f64().unwrap()),
            word => word.to_string(),
        }
    }

    /// `number`, with its point anywhere, and any zeros behind it.
    fn numeral(&mut self, number: f64) -> String {
        let padded = |it: &str| format!("{it}{}", if it.contains('.') { "0" } else { ".00" });
        let scientific = format!("{:e}", number.abs());
        let (digits, exponent) = scientific.split_once('e').unwrap();
        let digits = format!("000{}000", digits.replace('.', ""));
        let point = self.rng.random_range(1..=digits.len());
        let (whole, decimals) =
            (digits[..point].trim_start_matches('0'), digits[point..].trim_end_matches('0'));
        let sign = if number < 0.0 || (number == 0.0 && self.rng.random()) { "-" } else { "" };
        let mantissa = format!("{sign}{whole:0>1}.{decimals}");
        let (mantissa, exponent) =
            (mantissa.trim_end_matches('.'), exponent.parse::<i32>().unwrap() + 4 - point as i32);
        self.one_of(&[
            number.to_string(),
            padded(&number.to_string()),
            format!("{mantissa}e{exponent}"),
            format!("{}E{exponent:+03}", padded(mantissa)),
        ])
    }

    fn quote(&mut self, text: &str) -> String {
        let spelt = text.chars().map(|letter| {
            let units = letter.encode_utf16(&mut [0; 2]).to_vec();
            let plain = json!(letter).to_string();
            match self.rng.random_range(0..4) {
                0 => units.iter().map(|it| format!(r"\u{it:04x}")).join(""),
                1 => units.iter().map(|it| format!(r"\u{it:04X}")).join(""),
                2 if letter == '/' => r"\/".into(),
                _ => plain[1..plain.len() - 1].to_owned(),
            }
        });
        format!("\"{}\"", spelt.collect::<String>())
    }
}

#[test]
fn a_document_passes_in_any_order_and_spelling_if_and_only_if_it_fits() {
    let mut fitting = 0;
    for seed in 0..400 {
        let mut maker = Maker { rng: StdRng::seed_from_u64(seed) };
        let schema = maker.schema(0);
        let validator = jsonschema::options().should_validate_formats(true).build(&schema).unwrap();
        let matcher = match matcher_of(&schema) {
            Err(why) if why.to_string().contains("circular references") => continue,
            made => made.map_err(|why| why.to_string()),
        };
        for _ in 0..20 {
            let value = maker.value(&schema);
            let (said, fits) = (maker.spell(&value), validator.is_valid(&value));
            let has_passed = matcher.as_ref().is_ok_and(|it| passes(it, &said));
            assert_eq!(has_passed, fits, "seed {seed}: {said} under {schema}: {:?}", matcher.err());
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
        let matcher = matcher_of(&schema).unwrap();
        fitting.split(' ').for_each(|it| assert!(passes(&matcher, it), "{it} fits {schema}"));
        unfit.split(' ').for_each(|it| assert!(!passes(&matcher, it), "{it} breaks {schema}"));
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
        let matcher = matcher_of(&schema).unwrap();
        let having =
            |keys: &str| format!("{{{}}}", keys.chars().map(|it| format!("\"{it}\":1")).join(","));
        fitting
            .split(' ')
            .for_each(|it| assert!(passes(&matcher, &having(it)), "{it} fits {schema}"));
        unfit
            .split(' ')
            .for_each(|it| assert!(!passes(&matcher, &having(it)), "{it} breaks {schema}"));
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
        let matcher = matcher_of(&schema).expect(&shown);
        assert!(passes(&matcher, &value.to_string()), "{shown}");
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
        let matcher = matcher(Allowed { tools, ..Allowed::default() }).unwrap();
        assert_eq!(passes(&matcher, call), takes_it, "{parameters}");
    }
}

#[test]
fn no_blanks_after_an_opening_leave_a_model_only_its_end() {
    let call = |rest| format!("<tool_call>{{\"name\": \"go\", \"arguments\": {rest}}}</tool_call>");
    let listing = json!({ "properties": { "a": { "type": "array" } } });
    for schema in [json!({ "type": "object" }), listing] {
        let tools = vec![Tool::new("go", &schema, false).unwrap()];
        let matcher = matcher(Allowed { tools, ..Allowed::default() }).unwrap();
        let passes = |arguments| passes(&matcher, &call(arguments));
        assert!(passes("{\n\n\n\"a\": [\n\n\n1]}".into()), "{schema}");
        for (blank, count) in [" ", "\n", "\r\n", "\n  "].into_iter().cartesian_product(0..10) {
            let gap = blank.repeat(count);
            let is_taken = passes(format!("{{{gap}}}"));
            assert_eq!(passes(format!("{{{gap}\"a\": []}}")), is_taken, "{gap:?}");
            assert_eq!(passes(format!("{{\"a\": [{gap}]}}")), is_taken, "{gap:?}");
            assert_eq!(passes(format!("{{\"a\": [{gap}1]}}")), is_taken, "{gap:?}");
        }
    }
}

#[test]
fn no_model_is_led_into_what_only_its_own_choice_makes_right() {
    for (schema, said) in [
        (json!({ "required": ["path"] }), r#"{"note": 1, "path": 2}"#),
        (
            json!({ "required": ["a", "path"] }),
            r#"{"a": 1 , "pat": {"b": [","]}, "paths": 3, "path": 2}"#,
        ),
        (json!({ "maximum": 5 }), "9.5e-1"),
        (json!({ "type": "integer" }), "5.0"),
        (json!({ "type": "integer" }), "\n 5"),
    ] {
        let matcher = matcher_of(&schema).unwrap();
        assert!(passes(&matcher, said) && !follows(&matcher, said, false), "{said}");
    }
    let tools = vec![Tool::new("go", &json!({ "type": "object" }), false).unwrap()];
    let matcher = matcher(Allowed { tools, ..Allowed::default() }).unwrap();
    let call = |arguments| {
        format!("<tool_call>{{\"name\": \"go\", \"arguments\": {arguments}}}</tool_call>")
    };
    assert!(
        follows(&matcher, &call("{}"), false) && !follows(&matcher, &call(r#"{"a": 1}"#), false)
    );
}

#[test]
fn whatever_a_mask_allows_can_be_completed_and_the_order_of_keys_takes_nothing_from_it() {
    for seed in 0..400 {
        let mut maker = Maker { rng: StdRng::seed_from_u64(seed) };
        let schema = maker.schema(0);
        let Ok(matcher) = matcher_of(&schema) else { continue };
        let (mut follower, value) = (Follower::new(&TOKENS, matcher, true), maker.value(&schema));
        // It wants one more member than it has.
        let said = value.to_string().replace('}', ",\"");
        for token in TEXT.encode(&said).unwrap() {
            let mask = follower.mask().unwrap();
            if let Some(mut in_order) = follower.mask_in_order().unwrap() {
                assert!(!in_order.is_zero() && mask == follower.mask().unwrap(), "seed {seed}");
                in_order.sub(&mask);
                assert!(in_order.is_zero(), "seed {seed}: {said} under {schema}");
            }
            if !mask.is_allowed(token) {
                break;
            }
            assert!(follower.push(token).unwrap());
            let mut next = follower.mask().unwrap();
            TOKENS.drop_the_parsers(&mut next);
            let is_blank = |it: u32| TOKENS.trie().token(it).trim_ascii().is_empty();
            assert!(!next.iter().all(is_blank), "seed {seed}: {said} under {schema}");
        }
    }
    let closed = json!({ "properties": { "a": {}, "b": {} }, "required": ["a"], "additionalProperties": false });
    let mut follower = Follower::new(&TOKENS, matcher_of(&closed).unwrap(), true);
    let mut tokens = TEXT.encode(r#"{"a":[],"b":[],"#).unwrap().into_iter();
    assert!(!tokens.all(|it| follower.push(it).unwrap()), "no key is left");
}

#[test]
fn digits_in_a_string_are_no_number() {
    let matcher = matcher_of(&json!({ "pattern": "^[0-9,]+$" })).unwrap();
    assert!(passes(&matcher, r#""1,20""#) && !passes(&matcher, r#""1,2e1""#));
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
        let (matcher, mut value) = (matcher_of(&schema).unwrap(), each(1.into()));
        assert!(passes(&matcher, &maker.spell(&value)), "seed {seed}");
        value.as_object_mut().unwrap().remove(&format!("k{}", count - 2));
        assert!(!passes(&matcher, &maker.spell(&value)), "seed {seed}");
        let repeating = value.to_string().replace('}', &format!(",\"k{}\":1}}", count - 1));
        assert!(!passes(&matcher, &repeating), "seed {seed}");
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
        let matcher =
            matcher_of(&json!({ "anyOf": [number, { "type": "array", "items": number }] }))
                .unwrap();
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
                passes(&matcher, &said),
                value % step == 0
                    && !is_barred("exclusiveMinimum")
                    && !is_barred("exclusiveMaximum"),
                "seed {seed}: {said} under {number}"
            );
        }
    }
}
