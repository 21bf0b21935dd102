//! Reads the JSON of an answer or a call as the model writes it, and says where only its form is wrong. No I/O.
//!
//! Some slips are mended in the text, while the model goes on from its own tokens: quotation marks around a
//! number or a boolean, `5.0` for an integer, a line break in a string, a comma before a closing brace, and an
//! optional key whose `null` does not fit. Others make the model pick again, as [`Document::lead`] says.
//!
//! Invariant: nothing here writes, drops or ends a key or a value that the model has given, but for that `null`.

use std::rc::Rc;

use serde_json::Value;

use crate::expected::{Expected, Keys, Kind};

/// `serde_json` reads nothing deeper.
const DEPTH_MAX: usize = 128;
/// So much of what is no JSON is quoted.
const QUOTED_BYTES_MAX: usize = 80;
/// A double holds so many digits of any number.
const EXACT_DIGITS: usize = 15;

/// One JSON value, as far as it has been written.
#[derive(Clone)]
pub(crate) struct Document<'a> {
    /// Whether slips are mended and led. If not, the text is the model's to the byte.
    shapes: bool,
    text: Vec<u8>,
    /// So many bytes of it will stay as they are.
    settled: usize,
    at: At,
    nesting: Nesting,
    open: Vec<Container<'a>>,
    /// Of the value that is due, or under way.
    expected: Expected<'a>,
    /// Where the latest key or value begins.
    start: usize,
    /// Where it stopped being JSON.
    astray: usize,
    /// The path of a key of the schema's that came twice.
    repeated: Option<String>,
}

/// What comes next.
#[derive(Clone, Copy, PartialEq)]
enum At {
    Value,
    String,
    /// A string, where the schema has a number or a boolean.
    QuotedScalar,
    Scalar,
    AfterValue,
    BeforeKey,
    Key,
    AfterKey,
    /// It is no JSON any more, and ends where its brackets close.
    Astray,
    End,
}

/// An object or an array that has not ended.
#[derive(Clone)]
struct Container<'a> {
    expected: Expected<'a>,
    is_object: bool,
    closed: Option<Rc<Keys<'a>>>,
    /// All that the model has written, dropped or not.
    keys: Vec<Rc<str>>,
    /// How many values it has begun, and how many of them are in the text.
    begun: usize,
    kept: usize,
    /// Where the latest of those begins, and where the latest that is kept ends.
    value_start: usize,
    end: usize,
}

/// Finds a document's end as the reader of calls does, by its first kind of bracket, be it JSON or not.
#[derive(Clone, Copy, Default)]
struct Nesting {
    depth: usize,
    in_string: bool,
    is_escaped: bool,
}

impl Nesting {
    /// Whether `byte` closes the bracket that came `first`.
    fn read(&mut self, byte: u8, first: u8) -> bool {
        match (first, byte) {
            _ if std::mem::take(&mut self.is_escaped) => {}
            (_, b'\\') => self.is_escaped = true,
            (_, b'"') => self.in_string ^= true,
            _ if self.in_string => {}
            (b'{', b'{') | (b'[', b'[') => self.depth += 1,
            (b'{', b'}') | (b'[', b']') => {
                self.depth -= 1;
                return self.depth == 0;
            }
            _ => {}
        }
        false
    }
}

/// What a mask would change, by banning the next byte.
pub(crate) enum Stake {
    Nothing,
    /// The value at this path.
    Value(String),
    /// Which key comes next.
    Key,
}

pub(crate) fn is_blank(byte: u8) -> bool {
    b" \t\r\n".contains(&byte)
}

impl<'a> Document<'a> {
    pub(crate) fn new(expected: Expected<'a>, shapes: bool) -> Self {
        Self {
            shapes,
            text: Vec::new(),
            settled: 0,
            at: At::Value,
            nesting: Nesting::default(),
            open: Vec::new(),
            expected,
            start: 0,
            astray: 0,
            repeated: None,
        }
    }

    pub(crate) fn text(&self) -> &[u8] {
        &self.text
    }

    /// The start of the text, which will stay as it is, and ends inside no number.
    pub(crate) fn settled(&self) -> &[u8] {
        if self.shapes { &self.text[..self.settled] } else { &self.text }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.at == At::End
    }

    pub(crate) fn awaits_a_value(&self) -> bool {
        self.at == At::Value
    }

    /// Whether it is in a string or a number, or after its key.
    pub(crate) fn is_in_a_value(&self) -> bool {
        matches!(self.at, At::Value | At::String | At::QuotedScalar | At::Scalar | At::Astray)
    }

    pub(crate) fn is_in_a_string(&self) -> bool {
        self.nesting.in_string
    }

    pub(crate) fn is_in_a_key(&self) -> bool {
        self.at == At::Key
    }

    /// The JSON Pointer of the latest value.
    pub(crate) fn path(&self) -> String {
        path_of(&self.open)
    }

    pub(crate) fn repeated_key(&self) -> Option<&str> {
        self.repeated.as_deref()
    }

    /// The value at which it stopped being JSON, with what the model went on to write there.
    pub(crate) fn stray_value(&self) -> String {
        // The latest value may have been dropped.
        let start = self.open.last().map_or(0, |it| it.value_start).min(self.text.len());
        let from = if self.astray > start { self.astray } else { self.text.len() };
        let ends_there = |at: &usize| {
            let rest = &self.text[*at..];
            b"}]\n".contains(&rest[0]) || rest.starts_with(b", \"") || rest.starts_with(b",\"")
        };
        let end = (from..self.text.len()).find(ends_there).unwrap_or(self.text.len());
        let written = String::from_utf8_lossy(&self.text[start..end.min(start + QUOTED_BYTES_MAX)]);
        written.trim().trim_end_matches(',').into()
    }

    /// What may stand in the place of `rest`, which is what is left of a token, if its first byte is a slip of
    /// form. It is empty for a token that ends the answer.
    pub(crate) fn lead(&self, rest: &[u8]) -> Option<Vec<Vec<u8>>> {
        let byte = rest.first().copied();
        if !self.shapes || byte.is_some_and(is_blank) {
            return None;
        }
        match self.at {
            At::Value => self.lead_to_a_mark(rest),
            At::AfterKey => (byte != Some(b':')).then(|| vec![b":".into()]),
            At::BeforeKey | At::Scalar | At::AfterValue => self.lead_to_a_key(byte),
            _ => None,
        }
    }

    /// A mark that no value here begins with gives way to one that does, and so do words before the document.
    fn lead_to_a_mark(&self, rest: &[u8]) -> Option<Vec<Vec<u8>>> {
        let marks = [(b'{', Kind::Object), (b'[', Kind::Array), (b'"', Kind::String)];
        let marks = marks.into_iter().filter(|it| self.expected.admits(it.1)).map(|it| it.0);
        let marks = Vec::from_iter(marks);
        let is_a_slip = match rest {
            [first, ..] if marks.contains(first) => false,
            // These say that there is no value.
            [b'n', b'u', b'l', b'l', ..] | [b'{', b'}', ..] | [b'"', b'"', ..] => false,
            b"n" | b"nu" | b"nul" if self.expected.admits(Kind::Null) => false,
            [b'"' | b'{', ..] => true,
            _ => self.open.is_empty(),
        };
        let has_keys = self.expected.keys().is_some_and(|it| !it.required.is_empty());
        let spell = |mark| if mark == b'{' && has_keys { b"{\"".into() } else { vec![mark] };
        // A mark would choose the type where a number may stand too.
        (is_a_slip && !marks.is_empty() && !self.expected.admits_scalars())
            .then(|| marks.into_iter().map(spell).collect())
    }

    /// Where an object may have only its listed keys, it does not end before its first one if any is required,
    /// nor before its last if all are. The model is led as far as the quotation mark, and names the key itself:
    /// under a key that was chosen for it, it would write what it meant for its own.
    fn lead_to_a_key(&self, byte: Option<u8>) -> Option<Vec<Vec<u8>>> {
        let Container { closed, keys, .. } = self.open.last()?;
        let Keys { listed, required } = closed.as_deref()?;
        if listed.len() != required.len() && !keys.is_empty() {
            return None;
        }
        // No further key would mend one that is not listed.
        let lacks_a_key =
            || keys.len() < required.len() && keys.iter().all(|it| listed.contains(&&**it));
        let opening = || Some(vec![b" \"".into(), b"\"".into()]);
        match (self.at, byte) {
            (At::BeforeKey, None | Some(b'}')) if lacks_a_key() => opening(),
            (At::Scalar | At::AfterValue, None | Some(b'}' | b']')) if lacks_a_key() => {
                Some(vec![b",".into()])
            }
            (At::BeforeKey, None) | (At::Scalar | At::AfterValue, None | Some(b']')) => {
                Some(vec![b"}".into()])
            }
            (At::BeforeKey, Some(b'"' | b'}')) => None,
            // What follows a comma may belong to the value before it, as in `2,450`.
            (At::BeforeKey, _) if keys.is_empty() => opening(),
            _ => None,
        }
    }

    /// For a `byte` that a mask bans, which is none for the answer's end.
    pub(crate) fn stake(&self, byte: Option<u8>) -> Stake {
        let (Some(container), outer) = (self.open.last(), &self.open[..self.open.len().max(1) - 1])
        else {
            let is_form = match self.at {
                At::Value => !self.expected.admits_scalars() && !self.expected.admits(Kind::String),
                // More of it may follow a space, as in `85 000`.
                _ => self.at == At::Scalar && matches!(byte, Some(b'\r' | b'\n')),
            };
            return if is_form { Stake::Nothing } else { Stake::Value(String::new()) };
        };
        let follows_a_digit = self.text[..container.end].last().is_some_and(u8::is_ascii_digit);
        match (self.at, byte) {
            (At::AfterValue, None | Some(b'}')) if container.is_object => Stake::Key,
            (At::BeforeKey, Some(b'0'..=b'9')) if follows_a_digit => Stake::Value(self.path()),
            (At::BeforeKey | At::Key, _) => Stake::Key,
            (At::AfterKey, _) => Stake::Nothing,
            (At::AfterValue, Some(b',' | b']')) => Stake::Value(path_of(outer)),
            (At::AfterValue, _) if !container.is_object => Stake::Value(path_of(outer)),
            _ => Stake::Value(self.path()),
        }
    }

    /// Takes the model's next `byte`.
    pub(crate) fn read(&mut self, byte: u8) {
        let was_escaped = self.nesting.is_escaped;
        let closes = self.nesting.read(byte, *self.text.first().unwrap_or(&byte));
        if self.at == At::Scalar && (is_blank(byte) || b",}]".contains(&byte)) {
            self.end_scalar();
        }
        match self.at {
            At::String | At::QuotedScalar | At::Key => self.read_in_string(byte, was_escaped),
            At::Scalar | At::Astray => self.text.push(byte),
            // Nothing else tells where a document without brackets ends.
            At::AfterValue if self.open.is_empty() && byte == b'\n' => self.at = At::End,
            _ if is_blank(byte) => self.text.push(byte),
            At::Value => self.begin_value(byte),
            _ => self.read_punctuation(byte),
        }
        if closes {
            self.at = At::End;
        }
    }

    /// The model has ended, whether or not the document has.
    pub(crate) fn end(&mut self) {
        if self.at == At::Scalar {
            self.end_scalar();
        }
        self.at = At::End;
    }

    fn go_astray(&mut self, rest: &[u8]) {
        (self.at, self.astray) = (At::Astray, self.text.len());
        self.text.extend(rest);
    }

    fn begin_value(&mut self, byte: u8) {
        if byte == b']' && self.open.last().is_some_and(|it| !it.is_object && it.begun == 0) {
            return self.close(byte);
        }
        self.start = self.text.len();
        if let Some(container) = self.open.last_mut() {
            (container.begun, container.value_start) = (container.begun + 1, self.start);
            self.settled = self.settled.max(container.end);
        }
        let is_quoted_scalar =
            self.shapes && !self.expected.admits(Kind::String) && self.expected.admits_scalars();
        self.at = match byte {
            b',' | b'}' | b']' => return self.go_astray(&[byte]),
            b'{' | b'[' if self.open.len() == DEPTH_MAX => return self.go_astray(&[byte]),
            b'{' => At::BeforeKey,
            b'[' => At::Value,
            b'"' if is_quoted_scalar => At::QuotedScalar,
            b'"' => At::String,
            _ => At::Scalar,
        };
        self.text.push(byte);
        if matches!(byte, b'{' | b'[') {
            let (expected, is_object) = (self.expected.clone(), byte == b'{');
            let closed = expected.keys().filter(|_| is_object).map(Rc::new);
            let (keys, begun, kept) = Default::default();
            let (value_start, end) = (self.start, self.text.len());
            self.expected = expected.item(0);
            self.open.push(Container {
                expected,
                is_object,
                closed,
                keys,
                begun,
                kept,
                value_start,
                end,
            });
            self.settled = end;
        }
    }

    fn read_in_string(&mut self, byte: u8, was_escaped: bool) {
        match byte {
            b'\n' | b'\r' | b'\t' if self.shapes && !was_escaped => {
                self.text.extend(std::ascii::escape_default(byte));
            }
            _ => self.text.push(byte),
        }
        if self.at == At::String {
            self.settled = self.text.len();
        }
        if self.nesting.in_string {
            return;
        }
        let written = String::from_utf8_lossy(&self.text[self.start..]);
        let Ok(string) = serde_json::from_str::<String>(&written) else {
            return self.go_astray(&[]);
        };
        match self.at {
            At::Key => self.end_key(string),
            At::QuotedScalar if scalar(string.as_bytes()).is_some() => {
                self.text.splice(self.start.., string.into_bytes());
                self.end_scalar();
            }
            _ => self.end_value(),
        }
    }

    fn end_key(&mut self, key: String) {
        let container = self.open.last_mut().expect("a key is in an object");
        let is_repeated = container.keys.iter().any(|it| **it == key);
        let is_listed = container.expected.lists(&key);
        (self.at, self.expected) = (At::AfterKey, container.expected.member(&key));
        container.keys.push(key.into());
        if is_repeated && is_listed {
            self.repeated = Some(self.path());
        }
    }

    fn end_scalar(&mut self) {
        let written = &self.text[self.start..];
        let Some(value) = scalar(written) else { return self.go_astray(&[]) };
        let digits = written.iter().filter(|it| it.is_ascii_digit()).count();
        match (&value, self.open.last()) {
            _ if !self.shapes => {}
            (Value::Null, Some(Container { expected, keys, end, .. }))
                if !self.expected.admits(Kind::Null)
                    && keys.last().is_some_and(|it| !expected.may_require(it)) =>
            {
                self.text.truncate(*end);
                self.at = At::AfterValue;
                return;
            }
            // Many clients take neither `5.0` nor `1.5e3` for an integer.
            (Value::Number(number), _)
                if number.is_f64()
                    && digits <= EXACT_DIGITS
                    && Kind::of(&value) == Kind::Integer
                    && !self.expected.admits(Kind::Fraction) =>
            {
                let number = number.as_f64().expect("it is one");
                let mut mantissa = written.iter().take_while(|it| !b"eE".contains(it));
                // A double takes `1e-999` for zero.
                let is_exact = number != 0.0 || mantissa.all(|it| b"-0.".contains(it));
                if is_exact && number.abs() < 10_f64.powi(EXACT_DIGITS as i32) {
                    self.text.splice(self.start.., (number as i64).to_string().into_bytes());
                }
            }
            _ => {}
        }
        self.end_value();
    }

    fn end_value(&mut self) {
        self.at = At::AfterValue;
        if let Some(container) = self.open.last_mut() {
            (container.kept, container.end) = (container.kept + 1, self.text.len());
        }
    }

    fn read_punctuation(&mut self, byte: u8) {
        let Some(container) = self.open.last() else { return self.go_astray(&[byte]) };
        match (self.at, byte, container.is_object) {
            (At::AfterValue, b',', true) => {
                self.text.extend((container.kept > 0).then_some(byte));
                self.at = At::BeforeKey;
            }
            (At::AfterValue, b',', false) => {
                self.text.push(byte);
                (self.at, self.expected) = (At::Value, container.expected.item(container.begun));
            }
            (At::BeforeKey, b'"', _) => {
                (self.at, self.start, self.settled) = (At::Key, self.text.len(), container.end);
                self.text.push(byte);
            }
            (At::AfterKey, b':', _) => {
                self.text.push(byte);
                self.at = At::Value;
            }
            (At::BeforeKey, b'}', _) if self.shapes || container.keys.is_empty() => {
                let gap = self.text.split_off(container.end);
                self.text.extend(gap.into_iter().filter(|it| *it != b','));
                self.close(byte);
            }
            (At::AfterValue, b'}', true) | (At::AfterValue, b']', false) => self.close(byte),
            _ => self.go_astray(&[byte]),
        }
    }

    fn close(&mut self, byte: u8) {
        self.text.push(byte);
        self.open.pop();
        self.settled = self.text.len();
        self.end_value();
    }
}

/// The number, boolean or `null` that is `written`, with nothing around it.
fn scalar(written: &[u8]) -> Option<Value> {
    let is_plain = written.iter().all(|it| it.is_ascii_alphanumeric() || b"+-.".contains(it));
    serde_json::from_slice(written).ok().filter(|_| is_plain)
}

fn path_of(open: &[Container]) -> String {
    let step = |it: &Container| match it.is_object {
        true => Some(format!("/{}", it.keys.last()?.replace('~', "~0").replace('/', "~1"))),
        false => Some(format!("/{}", it.kept)),
    };
    open.iter().filter_map(step).collect()
}
