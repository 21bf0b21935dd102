//! What MiniJinja does otherwise than Jinja2 under `transformers`, done as there.
//!
//! Invariant: every value that becomes text does so through [`printed`] or [`to_json`], so that a
//! prompt has the tokens that its model was trained on.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    vec,
};

use minijinja::{
    Environment, Error, ErrorKind, State, Value, filters, functions,
    machinery::{Instruction, Instructions},
    tests,
    value::{Enumerator, Kwargs, Object, ObjectRepr, Rest, ValueKind, ValueOrKwargs, from_args},
};
use minijinja_contrib::pycompat;
use unicode_general_category::{GeneralCategory, get_general_category};

const INDENT_MAX: usize = 16;
const DEPTH_MAX: usize = 500;
const NOT_CACHED: u8 = !0;
/// A `dict`'s methods, which Jinja finds as well as its keys, each with the filter that looks it up.
const METHODS: [(&str, &str); 5] = [
    ("items", ".items"),
    ("keys", ".keys"),
    ("values", ".values"),
    ("get", ".get"),
    ("copy", ".copy"),
];
/// The methods of a `str`, which Jinja finds too.
const TEXT_METHODS: &str = "capitalize casefold center count encode endswith expandtabs find format \
    format_map index isalnum isalpha isascii isdecimal isdigit isidentifier islower isnumeric \
    isprintable isspace istitle isupper join ljust lower lstrip maketrans partition removeprefix \
    removesuffix replace rfind rindex rjust rpartition rsplit rstrip split splitlines startswith \
    strip swapcase title translate upper zfill";
/// The filters that give a generator, each with the one that is called in its place.
const GENERATORS: [(&str, &str); 10] = [
    ("select", "*select"),
    ("reject", "*reject"),
    ("selectattr", "*selectattr"),
    ("rejectattr", "*rejectattr"),
    ("map", "*map"),
    ("unique", "*unique"),
    ("items", "*items"),
    ("reverse", "*reverse"),
    ("batch", "*batch"),
    ("slice", "*slice"),
];

/// A method, not called.
#[derive(Debug)]
struct Method;

impl Object for Method {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }
}

/// An undefined argument on its way into a macro, which would otherwise take its default instead.
#[derive(Debug)]
struct Given;

impl Object for Given {}

/// It is true even if empty, and gives each item once.
#[derive(Clone, Debug)]
struct Generator(Arc<Mutex<vec::IntoIter<Value>>>);

impl Iterator for Generator {
    type Item = Value;

    fn next(&mut self) -> Option<Value> {
        self.0.lock().ok()?.next()
    }

    /// `loop.last` needs it.
    fn size_hint(&self) -> (usize, Option<usize>) {
        self.0.lock().map_or((0, None), |it| it.size_hint())
    }
}

impl Object for Generator {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Iterable
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        Enumerator::Iter(Box::new(Self::clone(self)))
    }

    fn is_true(self: &Arc<Self>) -> bool {
        true
    }
}

/// A `range`, or what a `dict`'s `keys`, `values` or `items` gives. Neither is a list.
#[derive(Debug)]
struct View {
    is_range: bool,
    items: Value,
}

impl Object for View {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Iterable
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        self.items.try_iter().map_or(Enumerator::Empty, |it| Enumerator::Iter(Box::new(it)))
    }
}

/// Sets up `jinja` for instructions that have been [mended](mend).
pub(super) fn imitate(jinja: &mut Environment) {
    jinja.set_formatter(|out, _, value| Ok(out.write_str(&printed(value)?)?));
    jinja.set_unknown_method_callback(call_method);
    jinja.add_function("~", |left: &Value, right: &Value| Ok(printed(left)? + &printed(right)?));
    jinja.add_function("range", |lower: isize, upper: Option<isize>, step: Option<isize>| {
        let items = functions::range(lower, upper, step)?;
        Ok(Value::from_object(View { is_range: true, items }))
    });
    guard_operators(jinja);
    jinja.add_filter("safe", |value: &Value| printed(value).map(Value::from_safe_string));
    jinja.add_filter("string", |value: &Value| {
        if value.is_safe() { Ok(value.clone()) } else { printed(value).map(Value::from) }
    });
    jinja.add_filter("tojson", to_json);
    jinja.add_filter("join", join);
    jinja.add_filter("sort", sort);
    jinja.add_filter("dictsort", |state: &State, value: &Value, options: Kwargs| {
        let by_value = options.get::<Option<&str>>("by")? == Some("value");
        sort_by(state, &filters::items(value)?, Some(if by_value { "1" } else { "0" }), &options)
    });
    jinja.add_filter("trim", |value: &Value, letters: Option<&str>| {
        Ok(strip(&text(value)?, "strip", letters))
    });
    let of_texts = [
        ("upper", Value::from_function(filters::upper)),
        ("lower", Value::from_function(filters::lower)),
        ("capitalize", Value::from_function(filters::capitalize)),
        ("title", Value::from_function(filters::title)),
        ("indent", Value::from_function(indent)),
    ];
    for (name, usual) in of_texts {
        jinja.add_filter(
            name,
            move |state: &mut State, value: &Value, args: Rest<ValueOrKwargs>| {
                let args = [vec![text(value)?.into()], spell_ahead(&args.into_values())?].concat();
                usual.call(state, &args)
            },
        );
    }
    jinja.add_filter("format", |state: &mut State, value: &Value, args: Rest<ValueOrKwargs>| {
        let (pattern, args) = (text(value)?, spell_ahead(&args.into_values())?);
        let has_width = |field: &str| {
            let spec =
                field.split_once(')').filter(|_| field.starts_with('(')).map_or(field, |it| it.1);
            spec.starts_with(|it: char| !it.is_ascii_alphabetic())
        };
        check_widths(pattern.replace("%%", "").split('%').skip(1).any(has_width), &args)?;
        Value::from_function(filters::format).call(state, &[vec![pattern.into()], args].concat())
    });
    // These are not Jinja's, but for their names.
    for name in ["attr", "groupby", "pprint"] {
        jinja.remove_filter(name);
    }
    let of_items = [
        ("first", Value::from_function(filters::first)),
        ("last", Value::from_function(filters::last)),
        ("list", Value::from_function(filters::list)),
    ];
    for (name, usual) in of_items {
        jinja.add_filter(name, move |state: &mut State, value: Value| {
            refuse_markup(&value).and_then(|()| usual.call(state, &[value]))
        });
    }
    jinja.add_filter("replace", replace);
    for name in ["e", "escape"] {
        jinja.add_filter(name, escape);
    }
    for (name, is_reversed) in [("min", false), ("max", true)] {
        jinja.add_filter(name, move |state: &State, value: &Value, options: Kwargs| {
            let keeps_case = options.get::<Option<bool>>("case_sensitive")? == Some(true);
            let order = [("reverse", is_reversed.into()), ("case_sensitive", keeps_case.into())];
            let (by, order) =
                (options.get("attribute")?, Kwargs::from_iter::<[(_, Value); 2]>(order));
            options.assert_all_used()?;
            sort_by(state, value, by, &order)?.get_item_by_index(0)
        });
    }
    for (name, filter) in GENERATORS {
        jinja.add_filter(filter, move |state: &mut State, args: Rest<ValueOrKwargs>| {
            let all = state.apply_filter(name, &args.into_values())?;
            // A text is reversed at once.
            if all.as_str().is_some() {
                return Ok(all);
            }
            let items = Vec::from_iter(all.try_iter()?).into_iter();
            Ok(Value::from_object(Generator(Arc::new(items.into()))))
        });
    }
    for (name, filter) in METHODS {
        jinja.add_filter(filter, move |value: &Value| {
            if has_method(value, name) {
                Ok(Value::from_object(Method))
            } else {
                value.get_attr(name)
            }
        });
    }
    jinja.add_filter("[]", |value: &Value, key: &Value| {
        let found = value.get_item(key)?;
        let is_method =
            found.is_undefined() && key.as_str().is_some_and(|it| has_method(value, it));
        Ok(if is_method { Value::from_object(Method) } else { found })
    });
    jinja.add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
    jinja.add_test("sequence", |value: &Value| {
        value.is_undefined() || (value.len().is_some() && has_places(value))
    });
}

/// Adds what gets an operator's operands first, and gives them back from the last to the first.
fn guard_operators(jinja: &mut Environment) {
    jinja.add_function("+", |state: &State, left: Value, right: Value| {
        let escapes = left.is_safe() || right.is_safe();
        let ready = |it: Value| match escapes && it.as_str().is_some() {
            true => escape(state, &it),
            false => Ok(it),
        };
        Ok(vec![ready(right)?, ready(left)?])
    });
    jinja.add_function("==", |state: &State, left: Value, right: Value| {
        check_comparison(state, &left, &right).map(|()| vec![right, left])
    });
    jinja.add_function("is in", |state: &State, item: Value, all: Value| {
        check_search(state, &item, &all).map(|()| vec![all, item])
    });
    jinja.add_function("[_]", |all: Value, key: Value| {
        refuse_markup(&all)?;
        let can_find = has_places(&all) && (is_dict(&all) || as_float(&key).is_none());
        Ok(vec![key, if can_find { all } else { Value::from(Vec::<Value>::new()) }])
    });
    jinja.add_function("[:]", |all: Value, start: Value, stop: Value, step: Value| {
        refuse_markup(&all)?;
        refuse_unlisted("slices", &all).map(|()| vec![step, stop, start, all])
    });
    // Of a text's letters MiniJinja knows neither the number nor the last.
    jinja.add_function("% for", |state: &State, all: Value| {
        let Some(string) = all.as_str() else { return Ok(vec![all]) };
        state.consume_fuel(string.len() as u64)?;
        Ok::<_, Error>(vec![string.chars().collect()])
    });
    jinja.add_function("% call", |args: Rest<ValueOrKwargs>| {
        let mark =
            |it: &Value| if it.is_undefined() { Value::from_object(Given) } else { it.clone() };
        let marked = map_arguments(&args.into_values(), |it| Ok(mark(it)))?;
        Ok(Vec::from_iter(marked.into_iter().rev()))
    });
    jinja.add_function("% parameter", |it: Value| {
        vec![if it.downcast_object_ref::<Given>().is_some() { Value::UNDEFINED } else { it }]
    });
    for name in ["eq", "equalto", "==", "ne", "!="] {
        jinja.add_test(name, move |state: &State, left: &Value, right: &Value| {
            check_comparison(state, left, right)?;
            Ok((left == right) != matches!(name, "ne" | "!="))
        });
    }
    jinja.add_test("in", |state: &mut State, item: Value, all: Value| {
        check_search(state, &item, &all)?;
        Ok(Value::from_function(tests::is_in).call(state, &[item, all])?.is_true())
    });
    jinja.add_function("% autoescape", |_: &Value| -> Result<Value, Error> {
        Err(refusal("`autoescape` is not supported"))
    });
}

/// Sends each operator by way of its [guard](guard_operators). The detours lie after the last
/// instruction, so that no jump has to be moved.
fn add_detours(instructions: &mut Instructions) {
    use Instruction::*;
    let end = instructions.add(Jump(u32::MAX));
    let (mut macros, mut parameters) = (BTreeSet::new(), BTreeSet::new());
    for at in 1..end {
        let pair = (instructions.get(at - 1), instructions.get(at));
        if let (Some(LoadConst(names)), Some(&BuildMacro(name, start, _))) = pair {
            let stores =
                (start..at).filter(|it| matches!(instructions.get(*it), Some(StoreLocal(_))));
            parameters.extend(stores.take(names.len().unwrap_or(0)));
            macros.insert(name);
        }
    }
    let mut follows_name = false;
    for at in 0..end {
        let Some(instruction) = instructions.get(at).cloned() else { break };
        let guarded = |guard, count: u16| {
            vec![CallFunction(guard, Some(count)), UnpackList(count.into()), instruction.clone()]
        };
        let steps = match instruction {
            Add => guarded("+", 2),
            In => guarded("is in", 2),
            Eq | Ne | Lt | Lte | Gt | Gte | CompareAndPreserve(_) => guarded("==", 2),
            GetItem if !follows_name => guarded("[_]", 2),
            Slice => guarded("[:]", 4),
            PushLoop(_) => guarded("% for", 1),
            CallFunction(name, Some(count)) if macros.contains(name) => guarded("% call", count),
            StoreLocal(_) if parameters.contains(&at) => guarded("% parameter", 1),
            GetAttr(name) if is_text_method(name) => {
                vec![LoadConst(name.into()), ApplyFilter("[]", Some(2), NOT_CACHED)]
            }
            _ => Vec::new(),
        };
        follows_name = matches!(&instruction, LoadConst(key) if key.as_str().is_some());
        let places: Vec<_> = steps.into_iter().map(|it| instructions.add(it)).collect();
        if let Some((&detour, instruction)) = places.first().zip(instructions.get_mut(at)) {
            *instruction = Jump(detour);
            instructions.add(Jump(at + 1));
        }
    }
}

/// Sends the operators that cannot be replaced otherwise to what [`imitate`] has set up.
pub(super) fn mend(instructions: &mut Instructions) {
    let filter = |name: &str| METHODS.iter().find(|it| it.0 == name).map(|it| it.1);
    let (mut at, mut follows_method) = (0, false);
    while let Some(instruction) = instructions.get_mut(at) {
        match instruction {
            Instruction::StringConcat => *instruction = Instruction::CallFunction("~", Some(2)),
            Instruction::PushAutoEscape => {
                *instruction = Instruction::CallFunction("% autoescape", Some(1));
            }
            Instruction::GetItem if follows_method => {
                *instruction = Instruction::ApplyFilter("[]", Some(2), NOT_CACHED);
            }
            Instruction::ApplyFilter(name, ..) => {
                *name = GENERATORS.iter().find(|it| it.0 == *name).map_or(*name, |it| it.1);
            }
            Instruction::GetAttr(name) => {
                if let Some(filter) = filter(name) {
                    *instruction = Instruction::ApplyFilter(filter, Some(1), NOT_CACHED);
                }
            }
            _ => {}
        }
        follows_method = matches!(instruction, Instruction::LoadConst(key) if key.as_str().is_some_and(|it| filter(it).is_some() || is_text_method(it)));
        at += 1;
    }
    add_detours(instructions);
}

fn refusal(why: impl Into<String>) -> Error {
    Error::new(ErrorKind::InvalidOperation, why.into())
}

fn is_dict(value: &Value) -> bool {
    let is_namespace = value.as_object().is_some_and(|it| it.type_name().ends_with("Namespace"));
    value.kind() == ValueKind::Map && !is_namespace
}

fn is_text_method(name: &str) -> bool {
    TEXT_METHODS.split(' ').any(|it| it == name)
}

fn has_method(value: &Value, name: &str) -> bool {
    match value.kind() {
        ValueKind::String => is_text_method(name),
        ValueKind::Seq | ValueKind::Iterable if has_places(value) => {
            matches!(name, "count" | "index") || (name == "copy" && !value.is_tuple())
        }
        _ => is_dict(value) && METHODS.iter().any(|it| it.0 == name),
    }
}

fn is_generator(value: &Value) -> bool {
    value.downcast_object_ref::<Generator>().is_some()
}

/// Whether `[0]` can find something in it.
fn has_places(value: &Value) -> bool {
    !is_generator(value) && value.downcast_object_ref::<View>().is_none_or(|it| it.is_range)
}

/// Refuses what MiniJinja would take for a list, though it is none.
fn refuse_unlisted(verb: &str, value: &Value) -> Result<(), Error> {
    let what = match value.downcast_object_ref::<View>() {
        Some(View { is_range: true, .. }) => "a `range`",
        Some(_) => "a dict's `keys`, `values` or `items`",
        None if is_generator(value) => "a generator",
        None => return Ok(()),
    };
    Err(refusal(format!("it {verb} {what}, which is not supported without `| list`")))
}

/// In Jinja, whatever is made of such a text goes on escaping what is added to it.
fn refuse_markup(value: &Value) -> Result<(), Error> {
    let why = "it works on what `safe` or `escape` gave, which can only be printed or added to";
    if value.is_safe() { Err(refusal(why)) } else { Ok(()) }
}

fn check_comparison(state: &State, left: &Value, right: &Value) -> Result<(), Error> {
    if left.as_object().is_none() || right.as_object().is_none() {
        return Ok(());
    }
    refuse_unlisted("compares", left).and(refuse_unlisted("compares", right))?;
    let (Ok(items), Ok(others)) = (left.try_iter(), right.try_iter()) else { return Ok(()) };
    items.zip(others).try_for_each(|(item, other)| {
        state.consume_fuel(1)?;
        match is_dict(left) && is_dict(right) {
            true => check_comparison(state, &left.get_item(&item)?, &right.get_item(&item)?),
            false => check_comparison(state, &item, &other),
        }
    })
}

fn check_search(state: &State, item: &Value, all: &Value) -> Result<(), Error> {
    refuse_unlisted("looks for", item)?;
    if item.as_object().is_none() || is_generator(all) {
        return Ok(());
    }
    all.try_iter()?.try_for_each(|it| state.consume_fuel(1).and(check_comparison(state, item, &it)))
}

fn as_float(value: &Value) -> Option<f64> {
    (value.is_number() && !value.is_integer()).then(|| value.clone().try_into().ok())?
}

/// What a filter for texts works on.
fn text(value: &Value) -> Result<String, Error> {
    refuse_markup(value).and_then(|()| printed(value))
}

/// Python's `str`.
fn printed(value: &Value) -> Result<String, Error> {
    if value.is_undefined() || value.kind() == ValueKind::String {
        return Ok(value.to_string());
    }
    Style { separators: [", ", ": "].map(String::from), ..Style::default() }.spell(value)
}

/// The filter of `transformers`, which is `json.dumps`.
fn to_json(
    state: &State,
    value: &Value,
    is_ascii: Option<bool>,
    options: Kwargs,
) -> Result<String, Error> {
    let is_set =
        |name| options.get::<Option<Value>>(name).map(|it| it.is_some_and(|it| it.is_true()));
    let indent: Option<usize> = options.get("indent")?;
    if indent.is_some_and(|it| it > INDENT_MAX) {
        return Err(refusal("its JSON is indented too far"));
    }
    let usual = [if indent.is_some() { "," } else { ", " }, ": "].map(String::from);
    let separators = options.get::<Option<Vec<String>>>("separators")?;
    let separators = separators.map_or(Ok(usual), TryInto::try_into);
    let style = Style {
        is_json: true,
        is_ascii: is_set("ensure_ascii")? || is_ascii == Some(true),
        sorts_keys: is_set("sort_keys")?,
        separators: separators.map_err(|_| refusal("JSON has two separators"))?,
        indent,
    };
    options.assert_all_used()?;
    // The text is paid for only once it is made.
    let json = style.spell(value)?;
    state.consume_fuel(json.len() as u64 / 64)?;
    Ok(json)
}

/// How a value is written: by `json.dumps`, or else by `repr`.
#[derive(Default)]
struct Style {
    is_json: bool,
    is_ascii: bool,
    sorts_keys: bool,
    /// Between items, and after a key.
    separators: [String; 2],
    indent: Option<usize>,
}

impl Style {
    fn spell(&self, value: &Value) -> Result<String, Error> {
        let mut out = String::new();
        self.write(value, 0, &mut out).map(|()| out)
    }

    fn write(&self, value: &Value, depth: usize, out: &mut String) -> Result<(), Error> {
        refuse_unlisted("prints", value)?;
        match (value.kind(), value.as_str(), as_float(value)) {
            (_, Some(string), _) if self.is_json => self.write_json_string(string, out),
            (_, Some(string), _) => refuse_markup(value).map(|()| write_string(string, out))?,
            (_, _, Some(float)) if float.is_finite() => *out += &spell_float(float),
            (ValueKind::None | ValueKind::Undefined, ..) if self.is_json => *out += "null",
            (ValueKind::Bool, ..) if self.is_json => *out += &value.is_true().to_string(),
            (ValueKind::Undefined, ..) => *out += "Undefined",
            (ValueKind::None | ValueKind::Bool | ValueKind::Number, _, None) => {
                *out += &value.to_string();
            }
            (ValueKind::Map | ValueKind::Seq | ValueKind::Iterable, ..) if depth < DEPTH_MAX => {
                self.write_items(value, depth, out)?;
            }
            _ => return Err(refusal("it writes something that cannot be written")),
        }
        Ok(())
    }

    fn write_items(&self, value: &Value, depth: usize, out: &mut String) -> Result<(), Error> {
        let (is_map, is_tuple) =
            (value.kind() == ValueKind::Map, value.is_tuple() && !self.is_json);
        let mut items: Vec<_> = value.try_iter()?.collect();
        if is_map && self.sorts_keys {
            items.sort_by_cached_key(|key| (i128::try_from(key.clone()).ok(), key.to_string()));
        }
        let [open, close] = match items.len() {
            _ if is_map => ["{", "}"],
            1 if is_tuple => ["(", ",)"],
            _ if is_tuple => ["(", ")"],
            _ => ["[", "]"],
        };
        let line =
            |depth| self.indent.map_or(String::new(), |it| format!("\n{:1$}", "", it * depth));
        *out += open;
        for (at, item) in items.iter().enumerate() {
            *out += if at > 0 { &self.separators[0] } else { "" };
            *out += &line(depth + 1);
            if is_map && self.is_json && item.as_str().is_none() {
                if item.as_object().is_some() {
                    return Err(refusal("a key of its JSON is no text"));
                }
                self.write_json_string(&self.spell(item)?, out);
            } else {
                self.write(item, depth + 1, out)?;
            }
            if is_map {
                *out += &self.separators[1];
                self.write(&value.get_item(item)?, depth + 1, out)?;
            }
        }
        if !items.is_empty() {
            *out += &line(depth);
        }
        *out += close;
        Ok(())
    }

    fn write_json_string(&self, string: &str, out: &mut String) {
        let json = serde_json::to_string(string).expect("it is text");
        if !self.is_ascii {
            return *out += &json;
        }
        for unit in json.encode_utf16() {
            match unit {
                ..0x7f => out.push(char::from(unit as u8)),
                _ => *out += &format!("\\u{unit:04x}"),
            }
        }
    }
}

/// Python's `repr`.
fn write_string(string: &str, out: &mut String) {
    use GeneralCategory as Kind;
    let quote = if string.contains('\'') && !string.contains('"') { '"' } else { '\'' };
    out.push(quote);
    for letter in string.chars() {
        let is_unprintable = matches!(
            get_general_category(letter),
            Kind::Control
                | Kind::Format
                | Kind::PrivateUse
                | Kind::Unassigned
                | Kind::LineSeparator
                | Kind::ParagraphSeparator
                | Kind::SpaceSeparator
        );
        match (letter, u32::from(letter)) {
            _ if letter == quote || "\\\n\r\t".contains(letter) => {
                out.extend(letter.escape_default())
            }
            _ if letter == ' ' || !is_unprintable => out.push(letter),
            (_, code @ ..0x100) => *out += &format!("\\x{code:02x}"),
            (_, code @ ..0x1_0000) => *out += &format!("\\u{code:04x}"),
            (_, code) => *out += &format!("\\U{code:08x}"),
        }
    }
    out.push(quote);
}

/// Rust takes to an exponent where Python does, but spells it otherwise, and rounds a tie upward.
fn spell_float(float: f64) -> String {
    let shortest = format!("{float:?}");
    let decimals = shortest.split(['.', 'e']).nth(1).filter(|_| shortest.contains('.'));
    let decimals = decimals.map_or(0, str::len);
    let even = match shortest.contains('e') {
        true => format!("{float:.decimals$e}"),
        false => format!("{float:.decimals$}"),
    };
    let spelt = if even.parse() == Ok(float) { even } else { shortest };
    let parts =
        spelt.split_once('e').and_then(|(digits, it)| Some((digits, it.parse::<i32>().ok()?)));
    parts.map_or(spelt.clone(), |(digits, exponent)| format!("{digits}e{exponent:+03}"))
}

/// Makes text of those that a function of MiniJinja's would misspell.
fn spell_ahead(args: &[Value]) -> Result<Vec<Value>, Error> {
    let is_tie = |it: f64| spell_float(it).split('e').next() != format!("{it:?}").split('e').next();
    map_arguments(args, |it| {
        let is_misspelt = it.as_object().is_some() || as_float(it).is_some_and(is_tie);
        Ok(if is_misspelt { text(it)?.into() } else { it.clone() })
    })
}

/// Changes each of a call's arguments, the named ones too.
fn map_arguments(
    args: &[Value],
    change: impl Fn(&Value) -> Result<Value, Error>,
) -> Result<Vec<Value>, Error> {
    let change_named = |all: &Value| {
        let pairs =
            all.try_iter()?.map(|name| Ok((name.to_string(), change(&all.get_item(&name)?)?)));
        pairs.collect::<Result<Kwargs, Error>>().map(Value::from)
    };
    args.iter().map(|it| if it.is_kwargs() { change_named(it) } else { change(it) }).collect()
}

/// MiniJinja measures a field in bytes.
fn check_widths(has_width: bool, args: &[Value]) -> Result<(), Error> {
    if has_width && args.iter().any(|it| !it.to_string().is_ascii()) {
        return Err(refusal("a width in `format` is supported for ASCII only"));
    }
    Ok(())
}

/// What a filter's `attribute` names in `item`.
fn follow(item: &Value, attribute: Option<&str>) -> Result<Value, Error> {
    let key = |part: &str| part.parse::<usize>().map_or(Value::from(part), Value::from);
    let mut parts = attribute.into_iter().flat_map(|it| it.split('.'));
    parts.try_fold(item.clone(), |it, part| it.get_item(&key(part)))
}

fn join(state: &State, value: &Value, gap: Option<&str>, options: Kwargs) -> Result<String, Error> {
    let (gap, attribute) =
        (gap.or(options.get("d")?).unwrap_or_default(), options.get("attribute")?);
    options.assert_all_used()?;
    let items = value.try_iter()?.map(|item| {
        state.consume_fuel(1 + gap.len() as u64 / 64)?;
        printed(&follow(&item, attribute)?)
    });
    Ok(items.collect::<Result<Vec<_>, _>>()?.join(gap))
}

fn replace(state: &mut State, value: &Value, args: Rest<ValueOrKwargs>) -> Result<Value, Error> {
    let args = args.into_values();
    let (old, new, count, options): (&Value, &Value, Option<i32>, Kwargs) = from_args(&args)?;
    let count = count.or(options.get("count")?).unwrap_or(-1);
    let args = [text(old)?.into(), text(new)?.into(), count.into()];
    call_method(state, &text(value)?.into(), "replace", &args)
}

fn indent(state: &mut State, value: &Value, args: Rest<ValueOrKwargs>) -> Result<String, Error> {
    let args = args.into_values();
    let (width, first, blank, options): (Option<u16>, Option<bool>, Option<bool>, Kwargs) =
        from_args(&args)?;
    let gap = " ".repeat(width.or(options.get("width")?).unwrap_or(4).into());
    let first = first.or(options.get("first")?).unwrap_or(false);
    let blank = blank.or(options.get("blank")?).unwrap_or(false);
    options.assert_all_used()?;
    let lines = call_method(state, &(text(value)? + "\n").into(), "splitlines", &[])?;
    let lines = lines.try_iter()?.enumerate().map(|(at, line)| {
        state.consume_fuel(1 + gap.len() as u64 / 64)?;
        let is_indented = if at == 0 { first } else { blank || line.is_true() };
        Ok(format!("{}{line}", if is_indented { &gap } else { "" }))
    });
    Ok(lines.collect::<Result<Vec<_>, Error>>()?.join("\n"))
}

fn escape(state: &State, value: &Value) -> Result<Value, Error> {
    if value.is_safe() {
        return Ok(value.clone());
    }
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('"', "&#34;"), ('\'', "&#39;")];
    let escaped = entities.iter().fold(text(value)?, |all, it| all.replace(it.0, it.1));
    state.consume_fuel(escaped.len() as u64 / 64)?;
    Ok(Value::from_safe_string(escaped))
}

fn sort(state: &State, value: &Value, options: Kwargs) -> Result<Value, Error> {
    sort_by(state, value, options.get("attribute")?, &options)
}

/// MiniJinja's ignores the case of ASCII alone.
fn sort_by(state: &State, all: &Value, by: Option<&str>, options: &Kwargs) -> Result<Value, Error> {
    let keeps_case = options.get::<Option<bool>>("case_sensitive")? == Some(true);
    let is_reversed = options.get::<Option<bool>>("reverse")? == Some(true);
    options.assert_all_used()?;
    let parts: Vec<_> = by.map_or(vec![None], |it| it.split(',').map(Some).collect());
    let keyed = all.try_iter()?.enumerate().map(|(at, item)| {
        state.consume_fuel(1)?;
        let keys = parts.iter().map(|part| {
            let key = follow(&item, *part)?;
            Ok(key
                .as_str()
                .filter(|_| !keeps_case)
                .map_or(key.clone(), |it| it.to_lowercase().into()))
        });
        let keys = keys.collect::<Result<Vec<_>, Error>>()?;
        // Equal items keep their order.
        let place = if is_reversed { usize::MAX - at } else { at };
        Ok(Value::from(vec![keys.into(), place.into(), item]))
    });
    let keyed = Value::from(keyed.collect::<Result<Vec<_>, Error>>()?);
    let order = Kwargs::from_iter([("reverse", Value::from(is_reversed))]);
    filters::sort(state, keyed, order)?.try_iter()?.map(|it| it.get_item_by_index(2)).collect()
}

fn is_space(letter: char) -> bool {
    letter.is_whitespace() || ('\x1c'..='\x1f').contains(&letter)
}

fn strip(string: &str, method: &str, letters: Option<&str>) -> String {
    let goes = |letter| letters.map_or(is_space(letter), |all| all.contains(letter));
    let string = if method == "rstrip" { string } else { string.trim_start_matches(goes) };
    if method == "lstrip" { string } else { string.trim_end_matches(goes) }.into()
}

fn call_method(
    state: &mut State,
    value: &Value,
    name: &str,
    args: &[Value],
) -> Result<Value, Error> {
    let Some(string) = value.as_str() else {
        match (name, args) {
            ("count", [item]) => check_search(state, item, value)?,
            ("get", [key, other]) if is_dict(value) && other.is_undefined() => {
                return value.get_item(key);
            }
            _ => {}
        }
        let items = pycompat::unknown_method_callback(state, value, name, args)?;
        let is_view = matches!(name, "keys" | "values" | "items");
        return Ok(if is_view {
            Value::from_object(View { is_range: false, items })
        } else {
            items
        });
    };
    refuse_markup(value)?;
    Ok(match name {
        "strip" | "lstrip" | "rstrip" => strip(string, name, from_args::<(_,)>(args)?.0).into(),
        "isspace" => (!string.is_empty() && string.chars().all(is_space)).into(),
        "join" => {
            let none = Kwargs::from_iter(None::<(&str, Value)>);
            join(state, from_args::<(&Value,)>(args)?.0, Some(string), none)?.into()
        }
        "split" if args.first().is_none_or(Value::is_none) => {
            let (_, cuts): (Option<&str>, Option<i64>) = from_args(args)?;
            let (mut words, mut rest) = (Vec::new(), string.trim_start_matches(is_space));
            while !rest.is_empty() {
                let cut = rest.split_once(is_space).filter(|_| cuts != Some(words.len() as i64));
                let (word, after) = cut.unwrap_or((rest, ""));
                words.push(word);
                rest = after.trim_start_matches(is_space);
            }
            words.into_iter().collect()
        }
        "splitlines" => {
            let (keeps_ends,): (Option<bool>,) = from_args(args)?;
            let ends = |letter| "\n\r\x0b\x0c\x1c\x1d\x1e\u{85}\u{2028}\u{2029}".contains(letter);
            let (mut lines, mut rest) = (Vec::new(), string);
            while !rest.is_empty() {
                let (line, after) = rest.split_once(ends).unwrap_or((rest, ""));
                let after = rest[line.len()..].strip_prefix("\r\n").unwrap_or(after);
                lines.push(if keeps_ends == Some(true) {
                    &rest[..rest.len() - after.len()]
                } else {
                    line
                });
                rest = after;
            }
            lines.into_iter().collect()
        }
        // Rust has other classes of characters.
        "title" | "isdigit" | "isnumeric" | "isalpha" | "isalnum" if !string.is_ascii() => {
            return Err(refusal(format!("`{name}` is supported for ASCII only")));
        }
        "title" => {
            let words = string.split_inclusive(|it: char| !it.is_ascii_alphabetic());
            let words = words.map(|it| it[..1].to_uppercase() + &it[1..].to_lowercase());
            words.collect::<String>().into()
        }
        "format" => {
            let (pattern, args) = (string.replace("{{", ""), spell_ahead(args)?);
            for (field, _) in pattern.split('{').skip(1).filter_map(|it| it.split_once('}')) {
                let (path, spec) = field.split_once(':').unwrap_or((field, ""));
                if path.contains(['.', '[']) {
                    return Err(refusal("`format` cannot look inside its arguments"));
                }
                check_widths(!spec.is_empty(), &args)?;
            }
            pycompat::unknown_method_callback(state, value, name, &args)?
        }
        _ => pycompat::unknown_method_callback(state, value, name, args)?,
    })
}
