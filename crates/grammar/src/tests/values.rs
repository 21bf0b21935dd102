//! An answer has the values that its model wrote, or is an error.

use std::{collections::HashMap, sync::LazyLock};

use hearthmesh_text::{Allowed, CallReader, Part, Tool};
use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use super::{TEXT, tokens_in, under};
use crate::{
    Choice, Failure, Verdict,
    parser::Tokens,
    plan::{Plan, Terms, Wishes},
    shaper::Shaper,
};

const END: u32 = 255;
/// As real vocabularies have them.
const USUAL_WORDS: [&str; 10] =
    ["{\"", "\":", "\",", "\"}", " \"", " -", "\":\"", "[\"", "\":[", "true"];

/// The longest token in [`MIXED`].
const WORD_BYTES_MAX: usize = 5;

/// Has tokens that run from every spelling into what may stand around it.
static MIXED: LazyLock<Vocabulary> = LazyLock::new(|| {
    let around = [
        r#"{"v": V, "w": "x"}]"#,
        r#"{ "w": "x","v":V}}"#,
        "\n  \"v\":V\n  }",
        r#"": {"other": V,"w"#,
    ];
    let texts =
        spellings().into_iter().flat_map(|(it, _)| around.map(|text| text.replace('V', it)));
    let texts = texts.chain([calling("{}")]).collect_vec();
    Vocabulary::of(texts.iter().flat_map(|it| it.as_bytes().windows(WORD_BYTES_MAX)))
});

struct Vocabulary {
    tokens: Tokens,
    ids: HashMap<Vec<u8>, u32>,
}

impl Vocabulary {
    /// With every part of these `words`, so that a model which is led to the start of one can go on with its rest.
    fn of<'a>(words: impl Iterator<Item = &'a [u8]>) -> Self {
        let bytes = (0..END as u8).map(|it| vec![it]).chain([b"\xff<end>".into()]);
        let words = words.chain(USUAL_WORDS.map(str::as_bytes));
        let parts = words.flat_map(|it| {
            (0..=it.len()).array_combinations().map(|[from, to]| it[from..to].to_vec())
        });
        let all = bytes.chain(parts).unique().collect_vec();
        Self {
            ids: all.iter().cloned().zip(0..).collect(),
            tokens: Tokens::new((all, vec![END])).unwrap(),
        }
    }
}

fn calling(arguments: &str) -> String {
    format!("<tool_call>\n{{\"name\": \"go\", \"arguments\": {arguments}}}\n</tool_call>")
}

/// What a user gets.
#[derive(Debug, Default)]
struct Outcome {
    /// Token by token.
    steps: Vec<String>,
    coerced: Vec<String>,
    bans: usize,
    failure: Option<Failure>,
    is_cut_short: bool,
}

/// Has a model write `words`, each of which is one token. Where one is banned, `second` picks among the tokens
/// that are allowed, and says whether the model then tries that word again.
fn write(
    (allowed, coerces): (&Allowed, bool),
    (Vocabulary { tokens, ids }, words): (&Vocabulary, &[&[u8]]),
    mut second: impl FnMut(&[&[u8]]) -> (usize, bool),
) -> Outcome {
    let vocabulary = &tokens.words;
    let terms = Terms {
        format: TEXT.calls().clone(),
        allowed: allowed.clone(),
        wishes: Wishes { coerces, ..Wishes::default() },
    };
    let plan = Plan::new(tokens, terms).unwrap();
    let (mut shaper, mut outcome) = (Shaper::new(&plan), Outcome::default());
    let (mut due, mut partial) = (words.iter().rev().copied().collect_vec(), Vec::new());
    for left in (0..words.len() + 200).rev() {
        let word = due.pop();
        let own = word.map_or(END, |word| ids[word]);
        let mut choice = Choice { own, instead: None };
        let mut verdict = shaper.offer(choice, left == 0);
        if let Verdict::Banned(mask) = verdict {
            let options = tokens_in(&mask);
            let (at, insists) =
                second(&options.iter().map(|it| &*vocabulary[*it as usize]).collect_vec());
            let rest = word.and_then(|it| it.strip_prefix(&*vocabulary[options[at] as usize]));
            due.extend(rest.or(word.filter(|_| insists)).filter(|it| !it.is_empty()));
            (choice.instead, outcome.bans) = (Some(options[at]), outcome.bans + 1);
            verdict = shaper.offer(choice, left == 0);
        }
        let Verdict::Taken(step) = verdict else { panic!("a mask's token is banned") };
        partial.extend(step.text);
        if let Ok(whole) = str::from_utf8(&partial) {
            outcome.steps.push(whole.into());
            partial.clear();
        }
        outcome.coerced.extend(step.coerced);
        outcome.failure = step.failure;
        if outcome.failure.is_some() || choice.instead.unwrap_or(own) == END {
            return outcome;
        }
    }
    Outcome { is_cut_short: true, ..outcome }
}

/// The same for a `script` whose tokens are parted by `|`, by a model that likes the longest of what it is left.
fn say(allowed: &Allowed, coerces: bool, script: &str) -> Outcome {
    let words = script.split('|').map(str::as_bytes).collect_vec();
    let likes = |it: &&&[u8]| (it.len() > 1 && !coerces, b"4}".contains(&it[0]), it.len());
    let vocabulary = Vocabulary::of(words.iter().copied());
    write((allowed, coerces), (&vocabulary, &words), |all| {
        (all.iter().position_max_by_key(likes).unwrap(), false)
    })
}

fn closed(properties: Value, required: &[&str]) -> Value {
    json!({ "type": "object", "properties": properties, "required": required, "additionalProperties": false })
}

/// Each with what a person would take it for, unless that is how JSON reads it.
fn spellings() -> Vec<(&'static str, Value)> {
    let plain = r#"0 -0 7 9 -42 140 2.5 -0.25 5.0 1.5e3 25e-8 1E2 9007199254740993 true false null "" "a" "CHF" "USD"
        "17" "-42" "2.5" "true" "null" "N/A" "02134" "2,450" "17kg" "2026-06-30" "30/06/2026" "2023-02-29" "\u00e9" "é🦙"
        "2024-05-06T09:30" "2024-05-06T09:30:00Z" "a\"b" "}" "a,b" [] [1] [-250,400] ["a"] ["7",-8] [[1]] [null] {} {"n":-1}
        {"n":"4"} {"n":null} {"m":1} [{"n":2}]"#;
    let plain = plain.split_whitespace().map(|it| (it, serde_json::from_str(it).unwrap()));
    let others = [
        ("\"30 June 2026\"", json!("30 June 2026")),
        ("\"K1A 0B1\"", json!("K1A 0B1")),
        ("\"a\nb\"", json!("a\nb")),
        ("\"6 \" tall\"", json!("6 \" tall")),
        ("2,450", json!(2450)),
        ("2, 450", json!(2450)),
        ("19,99", json!(19.99)),
        ("1 200", json!(1200)),
        ("1_000", json!(1000)),
        ("8,849.5", json!(8849.5)),
        ("007", json!(7)),
        ("+5", json!(5)),
        (".5", json!(0.5)),
        ("$5", json!(5)),
        ("5%", json!("5%")),
        ("3/4", json!(0.75)),
        ("12 kg", json!("12 kg")),
        ("09:30", json!("09:30")),
        ("2026-06-30", json!("2026-06-30")),
        ("'a'", json!("a")),
        ("None", Value::Null),
        ("True", json!(true)),
        ("[3,050]", json!([3050])),
    ];
    plain.chain(others).collect()
}

fn types() -> Vec<Value> {
    let inner = closed(json!({ "n": { "type": "integer", "minimum": 0 } }), &["n"]);
    let all = json!([
        { "type": "integer" },
        { "type": "integer", "minimum": 0, "maximum": 5 },
        { "type": "number", "minimum": 0, "maximum": 100 },
        { "type": "number", "multipleOf": 0.5 },
        { "type": "boolean" },
        { "type": "string" },
        { "type": "string", "maxLength": 2 },
        { "type": "string", "format": "date" },
        { "type": "string", "format": "date-time" },
        { "type": "string", "pattern": "^[0-9]{5}$" },
        { "enum": ["USD", "EUR"] },
        { "enum": [1, 14, "a"] },
        { "type": ["integer", "null"] },
        { "anyOf": [{ "type": "string", "format": "date" }, { "type": "null" }] },
        { "anyOf": [{ "$ref": "#/$defs/inner" }, closed(json!({ "m": {} }), &["m"])] },
        { "type": "array", "items": { "type": "integer" } },
        { "type": "array", "items": { "type": "string" }, "minItems": 1 },
        { "type": "array", "items": { "$ref": "#/$defs/inner" }, "maxItems": 1 },
        { "$ref": "#/$defs/inner" },
        {},
    ]);
    let with_inner = |it: &Value| json!({ "of": it, "$defs": { "inner": inner } });
    all.as_array().unwrap().iter().map(with_inner).collect()
}

/// Whether `got` says what was `meant`. Quotation marks may go, and so may a key whose value is `null`.
pub(super) fn says_the_same(got: &Value, meant: &Value) -> bool {
    match (got, meant) {
        (Value::Object(got), Value::Object(meant)) => {
            let of = |key| got.get(key).unwrap_or(&Value::Null);
            got.keys().all(|it| meant.contains_key(it))
                && meant.iter().all(|(key, it)| says_the_same(of(key), it))
        }
        (Value::Array(got), Value::Array(meant)) => {
            got.len() == meant.len() && got.iter().zip(meant).all(|it| says_the_same(it.0, it.1))
        }
        (Value::Number(got), Value::Number(meant)) if got.is_f64() || meant.is_f64() => {
            got.as_f64() == meant.as_f64()
        }
        (Value::Null | Value::Bool(_) | Value::Number(_), Value::String(quoted)) => {
            serde_json::from_str(quoted).is_ok_and(|it| says_the_same(got, &it))
        }
        _ => got == meant,
    }
}

fn cut<'a>(text: &'a str, rng: &mut StdRng) -> Vec<&'a [u8]> {
    let (mut rest, longest) = (text.as_bytes(), rng.random_range(1..=WORD_BYTES_MAX));
    let next = || {
        let lengths = 1..=rng.random_range(1..=longest).min(rest.len());
        let length = lengths.rev().find(|it| MIXED.ids.contains_key(&rest[..*it]))?;
        rest.split_off(..length)
    };
    std::iter::from_fn(next).collect()
}

fn arguments_in(allowed: &Allowed, text: &str) -> String {
    let parts = CallReader::new(TEXT.calls(), allowed).push(text, true).into_iter();
    parts
        .filter_map(|it| if let Part::Argument(letter) = it { Some(letter) } else { None })
        .collect()
}

#[test]
fn each_answer_has_the_scripts_values_or_is_an_error_and_no_valid_document_is_refused() {
    let (mut valid, mut mended, mut refused) = (0, 0, 0);
    let cases = spellings().into_iter().cartesian_product(types()).cartesian_product(0..8);
    for (seed, (((spelt, meant), kind), position)) in (0..).zip(cases) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (of, word) = (&kind["of"], json!({ "type": "string" }));
        let (first, last) = (json!({ "v": of, "w": word }), json!({ "w": word, "v": of }));
        let (before, after) = (r#"{"v": V,~"w": "x"}"#, r#"{~"w": "x",~"v":V~}"#);
        let (mut schema, layout) = match position {
            0 => (closed(first, &["v", "w"]), before),
            1 => (closed(last, &["v", "w"]), after),
            2 => (closed(last, &["v", "w"]), before),
            3 => (closed(first, &["w"]), before),
            4 => (closed(first, &["w"]), after),
            5 => (json!({ "properties": last, "required": ["v"] }), after),
            6 => (
                json!({ "type": "array", "items": closed(first, &["v", "w"]) }),
                r#"[{"v": V,~"w": "x"}]"#,
            ),
            _ => (closed(json!({ "v": of }), &["v"]), r#"{"v": V}"#),
        };
        schema["$defs"] = kind["$defs"].clone();
        let layout = layout.replace('~', ["", " ", "\n  "].choose(rng).unwrap());
        let document = layout.replace('V', spelt);
        let meant: Value = serde_json::from_str(&layout.replace('V', &meant.to_string())).unwrap();
        let is_a_call = position != 6 && rng.random_ratio(1, 3);
        let (allowed, script) = if is_a_call {
            let tools = vec![Tool::new("go", &schema, true).unwrap()];
            let call = calling(&document);
            (Allowed { tools, must_call: rng.random(), ..Allowed::default() }, call)
        } else {
            (under(&schema), document.clone())
        };
        let words = cut(&script, rng);
        let second = |all: &[&[u8]]| (rng.random_range(0..all.len()), rng.random());
        let outcome = write((&allowed, false), (&MIXED, &words), second);
        let case = format!("seed {seed}: {document} under {schema}: {outcome:?}");
        let validator = jsonschema::options().should_validate_formats(true).build(&schema).unwrap();
        let is_valid = serde_json::from_str(&document).is_ok_and(|it| validator.is_valid(&it));
        assert!(!is_valid || (outcome.failure.is_none() && outcome.bans == 0), "{case}");
        assert!(!outcome.is_cut_short && outcome.coerced.is_empty(), "{case}");
        if let Some(failure) = &outcome.failure {
            assert!(failure.unfit.is_some(), "{case}");
            refused += 1;
            continue;
        }
        let text = outcome.steps.concat();
        let text = if is_a_call { arguments_in(&allowed, &text) } else { text };
        let got = serde_json::from_str(&text).expect(&case);
        assert!(says_the_same(&got, &meant), "{case}");
        assert!(validator.is_valid(&got), "{case}");
        *if is_valid { &mut valid } else { &mut mended } += 1;
    }
    assert!(valid > 1000 && mended > 150 && refused > 5000, "{valid}, {mended}, {refused}");
}

#[test]
fn a_call_to_a_tool_that_is_not_strict_is_the_models_own_to_the_byte() {
    for (seed, ((spelt, _), kind)) in (0..).zip(spellings().into_iter().cartesian_product(types()))
    {
        // With its stray quotation mark, no reader finds where this one ends.
        if spelt.contains("tall") {
            continue;
        }
        let rng = &mut StdRng::seed_from_u64(seed);
        let schema = closed(json!({ "v": kind["of"], "w": {} }), &["v", "w"]);
        let tools = vec![Tool::new("go", &schema, false).unwrap()];
        let allowed = Allowed { tools, must_call: rng.random(), ..Allowed::default() };
        let arguments = format!(r#"{{"{}": {spelt}}}"#, ["v", "other"].choose(rng).unwrap());
        let call = calling(&arguments);
        let outcome =
            write((&allowed, false), (&MIXED, &cut(&call, rng)), |_| panic!("{call} is led"));
        assert_eq!(outcome.failure, None, "{call}");
        assert_eq!(arguments_in(&allowed, &outcome.steps.concat()), arguments);
    }
}

#[test]
fn a_coerced_answer_fits_and_lists_each_value_that_is_not_the_models() {
    let mut changed = 0;
    for (seed, ((spelt, meant), kind)) in
        (0..).zip(spellings().into_iter().cartesian_product(types()))
    {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut schema = closed(json!({ "v": kind["of"], "w": { "const": 1 } }), &["v", "w"]);
        schema["$defs"] = kind["$defs"].clone();
        let script = format!(r#"{{"v": {spelt}, "w": 1}}"#);
        let words = cut(&script, rng);
        let second = |all: &[&[u8]]| {
            let closing = all.iter().position(|it| it.len() == 1 && b"\",]}".contains(&it[0]));
            (closing.filter(|_| rng.random()).unwrap_or(rng.random_range(0..all.len())), false)
        };
        let outcome = write((&under(&schema), true), (&MIXED, &words), second);
        let case = format!("seed {seed}: {script} under {schema}: {outcome:?}");
        // Its grammar keeps a date only nearly.
        assert!(
            outcome.failure.is_none()
                || kind.to_string().contains("date")
                || case.contains("no JSON"),
            "{case}"
        );
        if outcome.failure.is_some() || outcome.is_cut_short {
            continue;
        }
        let got: Value = serde_json::from_str(&outcome.steps.concat()).expect(&case);
        assert!(jsonschema::is_valid(&schema, &got), "{case}");
        assert!(outcome.bans > 0 || outcome.coerced.is_empty(), "{case}");
        if !says_the_same(&got["v"], &meant) {
            assert!(outcome.coerced.iter().any(|it| it.starts_with("/v")), "{case}");
            changed += 1;
        }
    }
    assert!(changed > 500, "{changed}");
}

#[test]
fn an_error_has_the_path_and_the_models_own_value_which_no_stream_has_shown() {
    let item =
        closed(json!({ "a/b": { "type": "integer", "minimum": 0, "maximum": 99 } }), &["a/b"]);
    let list = json!({ "anyOf": [{ "type": "array", "items": item }, { "type": "null" }] });
    let allowed = under(&closed(json!({ "all": list, "on": { "format": "date" } }), &["all"]));
    for (script, path, value, shown) in [
        (
            r#"{"all": [{"a/b": 1}, {"a/b":| -|180|}]}"#,
            "/all/1/a~1b",
            "-180",
            r#"{"all": [{"a/b": 1}, {"#,
        ),
        (r#"{"all": [{"a/b": |1|4|0|}]}"#, "/all/0/a~1b", "140", r#"{"all": [{"#),
        (r#"{"all": [{"a/b": |2|,|450|}]}"#, "/all/0/a~1b", r#""2,450""#, r#"{"all": [{"#),
        (r#"{"all": [{"a/b": |"N/A"|}]}"#, "/all/0/a~1b", r#""N/A""#, r#"{"all": [{"#),
        (
            r#"{"all": [], "on": "|30| June| 2026|"}"#,
            "/on",
            r#""30 June 2026""#,
            r#"{"all": [], "on": "30"#,
        ),
        (r#"{"all": [], "all": null}"#, "/all", "null", r#"{"all": []"#),
    ] {
        let outcome = say(&allowed, false, script);
        let Failure { why, unfit } = outcome.failure.expect(script);
        let unfit = unfit.unwrap();
        assert_eq!((&*unfit.path, &*unfit.value), (path, value), "{why}");
        assert!(why.contains(path), "{why}");
        assert_eq!(outcome.steps.concat(), shown);
    }
}

#[test]
fn slips_of_form_are_mended_or_led() {
    let (number, word) = (json!({ "type": "integer" }), json!({ "type": "string" }));
    let words = json!({ "type": "array", "items": word });
    let fixed = closed(json!({ "age": number, "name": word }), &["age", "name"]);
    let sparse = closed(json!({ "tel": word, "age": number, "tags": words }), &["age"]);
    for (schema, script, wanted) in [
        (&fixed, r#"```|age|":| 3|, "name": "A"|}|```"#, r#"{"age": 3, "name": "A"}"#),
        (&fixed, r#"{"age": 3|}|"|name|": "A"}"#, r#"{"age": 3,"name": "A"}"#),
        (&fixed, r#"{"name": "A", "age": "-3"|,"#, r#"{"name": "A", "age": -3}"#),
        (&fixed, r#"{"name": "A", "age": 1.5e3,}"#, r#"{"name": "A", "age": 1500}"#),
        (&fixed, r#"{"age": 3, "name":| {|A|"}"#, r#"{"age": 3, "name": "A"}"#),
        (&fixed, r#"{"age": 3, "name": "A""#, r#"{"age": 3, "name": "A"}"#),
        (&sparse, r#"{"tel": null, "age": 3, "tags": null}"#, r#"{ "age": 3}"#),
        (&sparse, r#"{"age": 3, "tags":| "|"a"]}"#, r#"{"age": 3, "tags":["a"]}"#),
    ] {
        let outcome = say(&under(schema), false, script);
        assert_eq!((&*outcome.steps.concat(), &outcome.failure), (wanted, &None), "{script}");
    }
}

#[test]
fn no_key_of_the_models_is_replaced_or_dropped() {
    let word = json!({ "type": "string" });
    let both = closed(json!({ "payer": word, "payee": word }), &["payer", "payee"]);
    let neither = closed(json!({ "payer": word }), &[]);
    for (schema, script, own) in [
        (&both, r#"{"|to|": "A", "|from|": "B"}"#, r#"{"to":"A","from":"B"}"#),
        (&both, r#"{"pay|ed":| "A", "payee": "B"}"#, r#"{"payed":"A","payee":"B"}"#),
        (&both, r#"{"payer": "A"|}|"|by|": "B"}"#, r#"{"payer":"A","by":"B"}"#),
        (&both, r#"{"payer": "A", "payee": "B"|,| "|C"}"#, r#""\"B\", \"C\":""#),
        (&both, r#"{"payer": "A", "payee": "B"|,| "|payee": "C"}"#, r#""C""#),
        (&both, r#"{"payer": "A", "payee": "B"|,| "|n": 1}"#, r#"{"payer":"A","payee":"B","n":1}"#),
        (&neither, r#"{|to|to|": "A"}"#, r#"{"to":"A"}"#),
    ] {
        let failure = say(&under(schema), false, script).failure.expect(script);
        assert_eq!(failure.unfit.unwrap().value, own, "{script}");
    }
}

#[test]
fn a_mask_that_ends_a_value_or_an_object_says_so() {
    let one = closed(json!({ "a": { "type": "string" } }), &["a"]);
    let number = json!({ "type": "integer" });
    for (schema, script, paths) in [
        (&number, "85| 000", &[""][..]),
        (&number, "85|\n", &[]),
        (&one, r#"{"a": "red"|,"#, &[""]),
    ] {
        assert_eq!(say(&under(schema), true, script).coerced, paths, "{script}");
    }
}

#[test]
fn a_schema_that_only_the_validator_can_follow_is_kept_and_shown_only_once_it_has_passed() {
    let id = "\"123e4567-e89b-42d3-a456-426614174000\"";
    for (of, fitting, unfit) in [
        (json!({ "uniqueItems": true }), "[1, 2]", "[1, 1]"),
        (json!({ "propertyNames": { "maxLength": 1 } }), r#"{"a": 1}"#, r#"{"ab": 1}"#),
        (json!({ "not": { "const": 1 } }), "2", "1"),
        (json!({ "pattern": "^(?!a)" }), r#""b""#, r#""a""#),
        (json!({ "format": "uuid4" }), id, &id.replace("-42", "-12")),
    ] {
        let schema = closed(json!({ "not": of }), &["not"]);
        let tools = vec![Tool::new("go", &schema, true).unwrap()];
        let (format, tool) = (under(&schema), Allowed { tools, ..Allowed::default() });
        for (value, fits) in [(fitting, true), (unfit, false)] {
            let said = format!(r#"{{"not": {value}}}"#);
            let outcome = say(&format, false, &said);
            assert_eq!(outcome.steps.concat(), if fits { &said } else { "" }, "{schema}");
            assert_eq!(say(&tool, false, &calling(&said)).failure.is_none(), fits, "{schema}");
        }
    }
}

#[test]
fn a_string_that_fits_is_streamed_as_it_comes() {
    let schema = closed(json!({ "tale": { "type": "string" } }), &["tale"]);
    let outcome = say(&under(&schema), false, r#"{"tale":| "Once| upon| a time|"}"#);
    assert_eq!(outcome.steps, ["{", r#""tale": "Once"#, " upon", " a time", "\"}", ""]);
}
