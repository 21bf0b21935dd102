//! Makes random schemas, values for them, and spellings of those.

use itertools::Itertools;
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde_json::{Map, Value, json};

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
    pub(super) fn with_some(&mut self, mut sure: Value, unsure: Value) -> Value {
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

/// What `json` says, however its numbers are spelt.
pub(super) fn as_doubles(json: &str) -> Value {
    fn convert(value: Value) -> Value {
        match value {
            Value::Number(number) => (number.as_f64().unwrap() + 0.0).into(),
            Value::Array(items) => items.into_iter().map(convert).collect(),
            Value::Object(fields) => {
                fields.into_iter().map(|(key, it)| (key, convert(it))).collect()
            }
            other => other,
        }
    }
    convert(serde_json::from_str(json).expect(json))
}
