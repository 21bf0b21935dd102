//! What MiniJinja does otherwise than Jinja2 under `transformers`, done as there.
//!
//! Invariant: every value that becomes text does so through [`printed`] or [`to_json`], so that a
//! prompt has the tokens that its model was trained on. And a filter, a test, a method or an operator
//! that is not known to agree with Jinja's is refused once it is reached.

use std::{
    cmp::Ordering::{Equal, Greater, Less},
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

use super::subset::{EXACT_MAX, is_among};

const INDENT_MAX: usize = 16;
const DEPTH_MAX: usize = 500;
/// What a template may use. `tests/manual/random_templates.py` compares these with Jinja's.
const FILTERS: &str = "abs capitalize count d default dictsort e escape first float format indent int \
    items join last length list lower map max min reject rejectattr replace reverse safe select \
    selectattr sort string title tojson trim unique upper";
const TESTS: &str = "boolean defined divisibleby eq equalto == ne != lt lessthan < le <= gt \
    greaterthan > ge >= even odd false true float in integer iterable mapping none number sameas \
    sequence string undefined";
const CALLED_METHODS: &str = "capitalize count endswith find format get isalnum isalpha isascii isdigit \
    isnumeric isspace items join keys lower lstrip replace rfind rstrip split splitlines startswith \
    strip title upper values";
/// A `dict`'s methods, which Jinja finds as well as its keys, and those that its sandbox hides.
const DICT_METHODS: &str = "items keys values get copy fromkeys";
const UNSAFE_METHODS: &str = "clear pop popitem setdefault update";
/// What Python's numbers, ranges, views and generators have.
const RARE_ATTRIBUTES: &str = "as_integer_ratio bit_count bit_length conjugate denominator from_bytes \
    from_number fromhex hex imag is_integer numerator real to_bytes start step stop isdisjoint mapping \
    close send throw gi_running gi_suspended gi_yieldfrom";
/// The methods of a `str`, which Jinja finds too.
const TEXT_METHODS: &str = "capitalize casefold center count encode endswith expandtabs find format \
    format_map index isalnum isalpha isascii isdecimal isdigit isidentifier islower isnumeric \
    isprintable isspace istitle isupper join ljust lower lstrip maketrans partition removeprefix \
    removesuffix replace rfind rindex rjust rpartition rsplit rstrip split splitlines startswith \
    strip swapcase title translate upper zfill";
/// The filters that give a generator, each with the one that is called in its place.
const GENERATORS: [(&str, &str); 8] = [
    ("select", "*select"),
    ("reject", "*reject"),
    ("selectattr", "*selectattr"),
    ("rejectattr", "*rejectattr"),
    ("map", "*map"),
    ("unique", "*unique"),
    ("items", "*items"),
    ("reverse", "*reverse"),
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

/// It is true even if empty, and gives each item once. Jinja takes them at other times than we do, so
/// whoever begins takes all, and leaves an error for the next. Only a loop that ends leaves it empty.
#[derive(Clone, Debug)]
struct Generator {
    items: Arc<Mutex<Vec<Value>>>,
    is_in_loop: bool,
}

impl Generator {
    fn replace(&self, items: Vec<Value>) -> Vec<Value> {
        self.items.lock().map(|mut it| std::mem::replace(&mut *it, items)).unwrap_or_default()
    }
}

/// One pass over a generator.
struct Pass(Generator, Option<vec::IntoIter<Value>>);

impl Iterator for Pass {
    type Item = Value;

    fn next(&mut self) -> Option<Value> {
        let why = "it uses a generator again, which is not supported without `| list`";
        let take = || self.0.replace(vec![refusal(why).into()]).into_iter();
        let item = self.1.get_or_insert_with(take).next();
        if item.is_none() && self.0.is_in_loop {
            self.0.replace(Vec::new());
        }
        item
    }

    /// `loop.last` needs it.
    fn size_hint(&self) -> (usize, Option<usize>) {
        let untaken = || self.0.items.lock().map_or(0, |it| it.len());
        let left = self.1.as_ref().map_or_else(untaken, ExactSizeIterator::len);
        (left, Some(left))
    }
}

impl Object for Generator {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Iterable
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        Enumerator::Iter(Box::new(Pass(Self::clone(self), None)))
    }

    fn is_true(self: &Arc<Self>) -> bool {
        true
    }
}

/// A `range`, or what a `dict`'s `keys`, `values` or `items` gives. Neither is a list.
#[derive(Debug)]
struct View {
    /// How Python writes a range, or the name of the method.
    name: String,
    items: Value,
}

impl View {
    fn is_range(&self) -> bool {
        self.name.starts_with("range")
    }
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
        let (start, stop) = upper.map_or((0, lower), |it| (lower, it));
        let step = step.filter(|it| *it != 1).map_or(String::new(), |it| format!(", {it}"));
        Ok(Value::from_object(View { name: format!("range({start}, {stop}{step})"), items }))
    });
    guard_operators(jinja);
    jinja.add_filter("safe", |value: &Value| printed(value).map(Value::from_safe_string));
    jinja.add_filter("string", |value: &Value| {
        if value.is_safe() { Ok(value.clone()) } else { printed(value).map(Value::from) }
    });
    jinja.add_filter("tojson", to_json);
    jinja.add_filter("join", |state: &State, value: &Value, args: Rest<ValueOrKwargs>| {
        let args = args.into_values();
        let (gaps, options): (&[Value], Kwargs) = from_args(&args)?;
        let gap = match gaps {
            [] if options.has("d") => printed(options.get("d")?)?,
            [] => String::new(),
            [gap] => printed(gap)?,
            _ => return Err(ErrorKind::TooManyArguments.into()),
        };
        join(state, value, &gap, options)
    });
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
        ("title", Value::from_function(title)),
        ("indent", Value::from_function(indent)),
    ];
    for (name, usual) in of_texts {
        jinja.add_filter(
            name,
            move |state: &mut State, value: &Value, args: Rest<ValueOrKwargs>| {
                let args = [vec![text(value)?.into()], args.into_values()].concat();
                usual.call(state, &args)
            },
        );
    }
    jinja.add_filter("format", format_percents);
    jinja.add_filter("int", |state: &mut State, value: Value| {
        check_number(&value)?;
        Value::from_function(filters::int).call(state, &[value])
    });
    jinja.add_filter("float", |state: &mut State, value: Value| {
        check_number(&value)?;
        Value::from_function(filters::float).call(state, &[value])
    });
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
            let (by, order) = (path(&options)?, Kwargs::from_iter::<[(_, Value); 2]>(order));
            options.assert_all_used()?;
            sort_by(state, value, by, &order)?.get_item_by_index(0)
        });
    }
    for (name, filter) in GENERATORS {
        jinja.add_filter(filter, move |state: &mut State, args: Rest<ValueOrKwargs>| {
            let mut args = args.into_values();
            check_names(name, &args)?;
            if let Some(input) = args.first_mut() {
                refuse_markup(input)?;
                if !input.is_true() && !is_among("unique items reverse", name) {
                    *input = Vec::<Value>::new().into();
                }
            }
            let all = state.apply_filter(name, &args)?;
            // A text is reversed at once.
            if all.as_str().is_some() {
                return Ok(all);
            }
            let items = Arc::new(all.try_iter()?.checked().collect::<Result<Vec<_>, _>>()?.into());
            Ok(Value::from_object(Generator { items, is_in_loop: false }))
        });
    }
    jinja.add_test("sameas", |value: &Value, other: &Value| match other.kind() {
        ValueKind::Bool | ValueKind::None => Ok(tests::is_sameas(value, other)),
        _ => Err(refusal("`sameas` is supported for `true`, `false` and `none` only")),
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
    // Jinja takes a constant's sign after its power.
    for (name, least) in [("/", -EXACT_MAX), ("**", 0)] {
        jinja.add_function(name, move |left: Value, right: Value| {
            plain_integer(&left, least).and(plain_integer(&right, least)).map(|_| vec![right, left])
        });
    }
    jinja.add_function("%", |left: Value, right: Value| -> Result<Value, Error> {
        if left.as_str().is_some() {
            let args = if right.is_tuple() { right.try_iter()?.collect() } else { vec![right] };
            return format_percents(&left, Rest(args)).map(Value::from);
        }
        let (left, right) = (plain_integer(&left, -EXACT_MAX)?, plain_integer(&right, -EXACT_MAX)?);
        let rest = left.checked_rem(right).ok_or(ErrorKind::InvalidOperation)?;
        // Python's has the sign of the divisor.
        Ok(((rest + right) % right).into())
    });
    jinja.add_function("{}", |Rest(mut all): Rest<Value>| {
        all.iter().step_by(2).try_for_each(|key| refuse_unlisted("has as a key", key))?;
        all.reverse();
        Ok(all)
    });
    jinja.add_function("==", |state: &State, left: Value, right: Value| {
        check_comparison(state, &left, &right).map(|()| vec![right, left])
    });
    jinja.add_function("<", |state: &State, left: Value, right: Value| {
        check_order(state, &left).and(check_order(state, &right)).map(|()| vec![right, left])
    });
    jinja.add_function("is in", |state: &State, item: Value, all: Value| {
        check_search(state, &item, &all).map(|()| vec![all, item])
    });
    jinja.add_function("[_]", |all: Value, key: Value| {
        refuse_markup(&all)?;
        refuse_unlisted("looks for", &key)?;
        if let Some(name) = key.as_str().filter(|it| is_attribute(it))
            && all.get_item(&key)?.is_undefined()
        {
            return Ok(vec![0.into(), vec![attribute(&all, name)?].into()]);
        }
        let can_find = has_places(&all) && (is_dict(&all) || as_float(&key).is_none());
        Ok(vec![key, if can_find { all } else { Value::from(Vec::<Value>::new()) }])
    });
    jinja.add_function("._", attribute);
    jinja.add_function("[:]", |all: Value, start: Value, stop: Value, step: Value| {
        refuse_markup(&all)?;
        if all.is_none() {
            return Err(refusal("it slices `none`"));
        }
        refuse_unlisted("slices", &all).map(|()| vec![step, stop, start, all])
    });
    // Of a text's letters MiniJinja knows neither the number nor the last.
    jinja.add_function("% for", |state: &State, all: Value| {
        if let Some(it) = all.downcast_object_ref::<Generator>() {
            return Ok(vec![Value::from_object(Generator { is_in_loop: true, ..it.clone() })]);
        }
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
    jinja.add_function("% value", |it: Value| match is_namespace(&it) {
        true => Err(unsupported("a namespace as a value")),
        false => Ok(it),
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
    let orders = [
        ("lt lessthan <", [Less; 2]),
        ("le <=", [Less, Equal]),
        ("gt greaterthan >", [Greater; 2]),
        ("ge >=", [Greater, Equal]),
    ];
    for (names, holds) in orders {
        for name in names.split(' ') {
            jinja.add_test(name, move |state: &State, left: &Value, right: &Value| {
                check_order(state, left).and(check_order(state, right))?;
                Ok(holds.contains(&left.cmp(right)))
            });
        }
    }
    jinja.add_test("in", |state: &mut State, item: Value, all: Value| {
        // The test would take a generator's error for a no.
        let all = if is_generator(&all) { filters::list(state, all)? } else { all };
        check_search(state, &item, &all)?;
        Ok(Value::from_function(tests::is_in).call(state, &[item, all])?.is_true())
    });
    jinja.add_function("% refuse", |what: &str| -> Result<Value, Error> { Err(unsupported(what)) });
}

/// Sends each operator by way of its [guard](guard_operators), which [`imitate`] has set up. The detours
/// lie after the last instruction, so that no jump has to be moved.
pub(super) fn mend(
    instructions: &mut Instructions,
    barred_values: &BTreeSet<&str>,
    namespaces: &BTreeSet<&str>,
) {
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
    let landings = (0..end).filter_map(|at| match instructions.get(at)? {
        Jump(to) | JumpIfFalseOrPop(to) | JumpIfTrueOrPop(to) => Some(*to),
        _ => None,
    });
    let (landings, mut follows_name) = (landings.collect::<BTreeSet<_>>(), false);
    for at in 0..end {
        let Some(instruction) = instructions.get(at).cloned() else { break };
        let guarded = |guard, count: u16| {
            vec![CallFunction(guard, Some(count)), UnpackList(count.into()), instruction.clone()]
        };
        let refused =
            |what: String| vec![LoadConst(what.into()), CallFunction("% refuse", Some(1))];
        let steps = match instruction {
            ApplyFilter(name, ..) if !is_among(FILTERS, name) => {
                refused(format!("the filter `{name}`"))
            }
            ApplyFilter(name, count, id) => {
                let generator = GENERATORS.iter().find(|it| it.0 == name);
                Vec::from_iter(generator.map(|it| ApplyFilter(it.1, count, id)))
            }
            PerformTest(name, ..) if !is_among(TESTS, name) => {
                refused(format!("the test `{name}`"))
            }
            Lookup(name) if barred_values.contains(name) => {
                refused(format!("the macro `{name}` as a value"))
            }
            Lookup(name) if namespaces.contains(name) => match instructions.get(at + 1) {
                Some(GetAttr(_) | SetAttr(_)) => Vec::new(),
                _ => vec![instruction.clone(), CallFunction("% value", Some(1))],
            },
            CallObject(_) => refused("a call of something other than a name or a method".into()),
            PushAutoEscape => refused("`autoescape`".into()),
            StringConcat => vec![CallFunction("~", Some(2))],
            Div | IntDiv => guarded("/", 2),
            Rem => vec![CallFunction("%", Some(2))],
            Pow => guarded("**", 2),
            BuildMap(pairs) => match u16::try_from(2 * pairs) {
                Ok(count) => guarded("{}", count),
                Err(_) => refused("so long a dict".into()),
            },
            Add => guarded("+", 2),
            In => guarded("is in", 2),
            Eq | Ne => guarded("==", 2),
            Lt | Lte | Gt | Gte | CompareAndPreserve(_) => guarded("<", 2),
            GetItem if !follows_name || landings.contains(&at) => guarded("[_]", 2),
            Slice => guarded("[:]", 4),
            // A loop with no flags only asks the `if` of the next.
            PushLoop(1..) | FastRecurse | CallFunction("loop", Some(1)) => guarded("% for", 1),
            CallFunction(name, Some(count)) if macros.contains(name) => guarded("% call", count),
            StoreLocal(_) if parameters.contains(&at) => guarded("% parameter", 1),
            GetAttr(name) if is_attribute(name) => {
                vec![LoadConst(name.into()), CallFunction("._", Some(2))]
            }
            _ => Vec::new(),
        };
        follows_name = matches!(&instruction, LoadConst(key) if key.as_str().is_some_and(|it| !is_attribute(it)));
        let replacement = match &steps[..] {
            [] => continue,
            [only] => only.clone(),
            _ => {
                let places = steps.into_iter().chain([Jump(at + 1)]).map(|it| instructions.add(it));
                Jump(places.min().unwrap_or(end))
            }
        };
        if let Some(instruction) = instructions.get_mut(at) {
            *instruction = replacement;
        }
    }
}

/// An error where Jinja might have none. MiniJinja has no use for its kind here.
pub(super) fn refusal(why: impl Into<String>) -> Error {
    Error::new(ErrorKind::EvalBlock, why.into())
}

fn unsupported(what: &str) -> Error {
    refusal(format!("{what} is not supported"))
}

/// An operand of `/`, `//`, `%` or `**`, which is not below `least`.
fn plain_integer(value: &Value, least: i64) -> Result<i64, Error> {
    let plain = value.as_i64().filter(|it| value.is_integer() && (least..=EXACT_MAX).contains(it));
    plain.ok_or_else(|| unsupported("`/`, `//`, `%` or `**` of other than plain integers"))
}

fn is_namespace(value: &Value) -> bool {
    value.as_object().is_some_and(|it| it.type_name().ends_with("Namespace"))
}

fn is_dict(value: &Value) -> bool {
    value.kind() == ValueKind::Map && !is_namespace(value)
}

/// Whether some value has it in Python, other than as a key.
fn is_attribute(name: &str) -> bool {
    let all = [TEXT_METHODS, DICT_METHODS, UNSAFE_METHODS, RARE_ATTRIBUTES];
    name.starts_with("__") || all.iter().any(|it| is_among(it, name))
}

/// `value.name`.
fn attribute(value: &Value, name: &str) -> Result<Value, Error> {
    let is_rare = value.kind() != ValueKind::Map && is_among(RARE_ATTRIBUTES, name);
    let is_markup = value.is_safe();
    if is_rare && !value.is_undefined() && value.as_str().is_none()
        || is_markup
        || name.starts_with("__")
    {
        Err(unsupported(&format!("the attribute `{name}`")))
    } else if has_method(value, name) {
        Ok(Value::from_object(Method))
    } else if is_dict(value) && is_among(UNSAFE_METHODS, name) {
        Ok(Value::UNDEFINED)
    } else {
        value.get_attr(name)
    }
}

/// Refuses what a filter is asked by name to apply or to look up, unless that is known to agree.
fn check_names(filter: &str, args: &[Value]) -> Result<(), Error> {
    let name = |at: usize| args.get(at).and_then(Value::as_str);
    let (applied, known) = match filter {
        "map" => (name(1), FILTERS),
        "select" | "reject" => (name(1), TESTS),
        "selectattr" | "rejectattr" => {
            check_path(args.get(1).unwrap_or(&Value::UNDEFINED))?;
            (name(2), TESTS)
        }
        _ => (None, ""),
    };
    let gives_generator = |name| GENERATORS.iter().any(|it| it.0 == name);
    if let Some(applied) = applied.filter(|it| !is_among(known, it) || gives_generator(*it)) {
        return Err(unsupported(&format!("`{applied}` in `{filter}`")));
    }
    let (_, options): (&[Value], Kwargs) = from_args(args)?;
    if options.has("default") && options.peek::<&Value>("default")?.is_none() {
        return Err(unsupported("`default=none`"));
    }
    let path = options.has("attribute").then(|| options.peek("attribute")).transpose()?;
    path.map_or(Ok(()), check_path)
}

/// A filter's `attribute`, if it has one.
fn path(options: &Kwargs) -> Result<Option<&str>, Error> {
    if options.has("attribute") {
        check_path(options.peek("attribute")?)?;
    }
    options.get("attribute")
}

fn check_path(path: &Value) -> Result<(), Error> {
    let is_key = |it: &str| !is_attribute(it) && !it.starts_with(['+', '-']);
    let is_known = match path.as_str() {
        Some(path) => path.split(['.', ',']).all(is_key),
        None => path.is_integer() && path.as_usize().is_some(),
    };
    is_known.then_some(()).ok_or_else(|| unsupported(&format!("`{path}` as a filter's attribute")))
}

/// Python reads more kinds of numeral, and has no largest integer.
fn check_number(value: &Value) -> Result<(), Error> {
    let is_plain = |it: &str| it.len() < 16 && it.bytes().all(|it| b"0123456789.-".contains(&it));
    match value.as_str().is_none_or(is_plain) && as_float(value).is_none_or(|it| it.abs() < 1e30) {
        true => Ok(()),
        false => Err(refusal("`int` and `float` are supported for plain numbers only")),
    }
}

fn has_method(value: &Value, name: &str) -> bool {
    match value.kind() {
        ValueKind::String => is_among(TEXT_METHODS, name),
        ValueKind::Seq | ValueKind::Iterable if has_places(value) => {
            matches!(name, "count" | "index") || (name == "copy" && !value.is_tuple())
        }
        _ => is_dict(value) && is_among(DICT_METHODS, name),
    }
}

fn is_generator(value: &Value) -> bool {
    value.downcast_object_ref::<Generator>().is_some()
}

/// Whether `[0]` can find something in it.
fn has_places(value: &Value) -> bool {
    !is_generator(value) && value.downcast_object_ref::<View>().is_none_or(View::is_range)
}

/// Refuses what MiniJinja would take for a list, though it is none.
fn refuse_unlisted(verb: &str, value: &Value) -> Result<(), Error> {
    let what = match value.downcast_object_ref::<View>() {
        Some(view) if view.is_range() => "a `range`",
        Some(_) => "a dict's `keys`, `values` or `items`",
        None if is_generator(value) => "a generator",
        None if value.kind() == ValueKind::Plain => {
            return Err(unsupported("a method that is not called"));
        }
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

/// MiniJinja puts a slice or a sum of lists after every other list, whatever they hold.
fn check_order(state: &State, value: &Value) -> Result<(), Error> {
    refuse_unlisted("compares", value)?;
    match value.kind() {
        ValueKind::Iterable => Err(unsupported("the order of a slice or a sum of lists")),
        ValueKind::Seq => value
            .try_iter()?
            .try_for_each(|it| state.consume_fuel(1).and_then(|()| check_order(state, &it))),
        _ => Ok(()),
    }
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
        if let Some(view) = value.downcast_object_ref::<View>().filter(|_| !self.is_json) {
            *out += &view.name;
            if !view.is_range() {
                *out += "(";
                self.write(&view.items, depth + 1, out)?;
                *out += ")";
            }
            return Ok(());
        }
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
            if !items.iter().all(Value::is_integer) && items.iter().any(|it| it.as_str().is_none())
            {
                return Err(unsupported("`sort_keys` with keys that are no texts"));
            }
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

/// The filter `format` and the operator `%`, for `%s`, and `%d` with an integer.
fn format_percents(pattern: &Value, args: Rest<Value>) -> Result<String, Error> {
    let (pattern, mut args, mut out) = (text(pattern)?, args.iter(), String::new());
    let mut letters = pattern.chars();
    while let Some(letter) = letters.next() {
        let field = (letter == '%').then(|| letters.next());
        let mut next = || args.next().filter(|it| !it.is_kwargs());
        let value = match field {
            None | Some(Some('%')) => Some(&Value::from(letter)),
            Some(Some('s')) => next(),
            Some(Some('d')) => next().filter(|it| it.is_integer()),
            Some(_) => None,
        };
        out += &printed(value.ok_or_else(|| unsupported(&format!("`format` of `{pattern}`")))?)?;
    }
    Ok(out)
}

/// Refuses all fields of the method `format` but the plain ones, and widths for ASCII and integers.
fn check_fields(pattern: &str, args: &[Value]) -> Result<(), Error> {
    let can_pad = |it: &Value| it.is_integer() || it.as_str().is_some_and(str::is_ascii);
    let fields = pattern.replace("{{", "");
    for (field, _) in fields.split('{').skip(1).filter_map(|it| it.split_once('}')) {
        let (name, spec) = field.split_once(':').unwrap_or((field, ""));
        let width = spec.strip_prefix(['<', '>']).unwrap_or(spec);
        let is_width = width.bytes().all(|it| it.is_ascii_digit()) && !width.starts_with('0');
        let is_name = name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
        let is_plain = spec.is_empty() || is_width && args.iter().all(can_pad);
        if !is_name || !is_plain {
            return Err(unsupported(&format!("`{{{field}}}` in `format`, with such arguments,")));
        }
    }
    Ok(())
}

fn title(string: &str) -> Result<String, Error> {
    match string.contains(|it: char| !it.is_ascii() || is_space(it) && !it.is_whitespace()) {
        true => Err(refusal("`title` is supported for plain ASCII only")),
        false => Ok(filters::title(string.into())),
    }
}

/// What a filter's `attribute` names in `item`.
fn follow(item: &Value, attribute: Option<&str>) -> Result<Value, Error> {
    let key = |part: &str| part.parse::<usize>().map_or(Value::from(part), Value::from);
    let mut parts = attribute.into_iter().flat_map(|it| it.split('.'));
    parts.try_fold(item.clone(), |it, part| it.get_item(&key(part)))
}

fn join(state: &State, value: &Value, gap: &str, options: Kwargs) -> Result<String, Error> {
    let attribute = path(&options)?;
    options.assert_all_used()?;
    let items = value.try_iter()?.checked().map(|item| {
        state.consume_fuel(1 + gap.len() as u64 / 64)?;
        printed(&follow(&item?, attribute)?)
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
    sort_by(state, value, path(&options)?, &options)
}

/// MiniJinja's ignores the case of ASCII alone.
fn sort_by(state: &State, all: &Value, by: Option<&str>, options: &Kwargs) -> Result<Value, Error> {
    let keeps_case = options.get::<Option<bool>>("case_sensitive")? == Some(true);
    let is_reversed = options.get::<Option<bool>>("reverse")? == Some(true);
    options.assert_all_used()?;
    let parts: Vec<_> = by.map_or(vec![None], |it| it.split(',').map(Some).collect());
    let keyed = all.try_iter()?.checked().enumerate().map(|(at, item)| {
        let item = state.consume_fuel(1).and(item)?;
        let keys = parts.iter().map(|part| {
            let key = follow(&item, *part)?;
            check_order(state, &key)?;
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
    if !is_among(CALLED_METHODS, name) {
        return Err(unsupported(&format!("the method `{name}`")));
    }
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
            Value::from_object(View { name: format!("dict_{name}"), items })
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
            join(state, from_args::<(&Value,)>(args)?.0, string, none)?.into()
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
            check_fields(string, args)?;
            let spell =
                |it: &Value| Ok(if it.is_integer() { it.clone() } else { text(it)?.into() });
            pycompat::unknown_method_callback(state, value, name, &map_arguments(args, spell)?)?
        }
        _ => pycompat::unknown_method_callback(state, value, name, args)?,
    })
}
