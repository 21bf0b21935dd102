//! Takes an answer through its grammar, byte by byte, and judges the tokens that a mask bans. No I/O.
//!
//! A mask allows only what leads a model straight to an answer that fits. Some beginnings that it bans may
//! still turn out well: under a maximum of 5, `9` may become `9e-3`, and `{"note"` may go on to the required
//! keys. Such a beginning is *on trial* until that is known.
//!
//! Invariant: the parser is given a text that fits its grammar if and only if the answer fits its schema.
//! It gets each number plainly written, and a mark before each key, or part of a call, that only the model
//! itself may choose.
//!
//! `85,000` is no JSON, but to end the number at its comma would make it 85. So a separator that three digits
//! follow is left out of the answer. Where a further member may come, `15,230` may be two numbers, but not `15,023`.

use anyhow::Result;
use llguidance::{Matcher, toktrie::SimpleVob};
use serde::{Deserialize, Serialize};
use serde_json::Map;

use super::{Tokens, numerals};

/// Any double can be written with far fewer, and a model can add digits without end.
const NUMBER_BYTES_MAX: usize = 64;
/// llguidance follows no `multipleOf` that has more.
const STEP_DECIMALS_MAX: usize = 9;
/// Before an answer in JSON. With more, a model could fill the answer with them.
const FIRST_BLANKS_MAX: usize = 8;
/// No tool's name is longer, nor what a template writes on either side of it.
const FRAME_BYTES_MAX: usize = 128;
/// Keys are told apart by then.
const KEY_BYTES_MAX: usize = 64;
/// So many tokens are refused only after a pass over the whole answer.
const THOROUGH_REFUSALS: usize = 4;
const BLANKS: [u8; 4] = *b" \t\r\n";
/// So many digits follow a separator of thousands.
const GROUP_DIGITS: usize = 3;

/// What a token brings about that a mask bans, but that the model may write of its own accord.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Admission {
    /// It is not yet known whether the answer can keep it.
    pub is_on_trial: bool,
    /// It ends with a comma that the next token may show to be a separator in a number. It stays either way.
    pub awaits_the_next: bool,
    /// It ends inside a number whose digits begin none that fits, wherever their point may come to be.
    pub is_hopeless: bool,
    /// It spells a call otherwise than the template does, or names a tool that is not on offer.
    pub leaves_the_frame: bool,
    /// Of the separators in numbers. It comes before the others.
    pub regrouping: Option<Respelling>,
    /// Of the integers that it ends, in order.
    pub respellings: Vec<Respelling>,
}

/// Many clients take neither `5.0` nor `1.5e3` for an integer, so those are shown as `5` and `1500`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Respelling {
    /// All that was said from the integer's point, exponent or separator on, to the end of the token.
    rest: String,
    /// How many of those bytes are the integer's, and what stands for them.
    length: usize,
    plain: String,
}

impl Respelling {
    /// What makes `kept` of all that was `written`, if they differ.
    fn between(written: &[u8], kept: &[u8]) -> Option<Self> {
        let shared = written.iter().zip(kept).take_while(|(a, b)| a == b).count();
        let [rest, plain] = [written, kept].map(|it| String::from_utf8_lossy(&it[shared..]));
        (rest != plain).then(|| Self { length: rest.len(), rest: rest.into(), plain: plain.into() })
    }

    /// Applies `all` of one token to a `text` that ends with that token.
    pub fn apply(all: &[Self], text: &mut String) {
        let start = |it: &Self| text.strip_suffix(&it.rest).map(str::len);
        let found = Vec::from_iter(all.iter().filter_map(|it| Some((start(it)?, it))));
        for (start, Self { length, plain, .. }) in found.into_iter().rev() {
            text.replace_range(start..start + length, plain);
        }
    }
}

pub(super) struct Follower<'a> {
    tokens: &'a Tokens,
    pub(super) matcher: Matcher,
    /// Whether blanks may come before the answer.
    takes_first_blanks: bool,
    /// Calls are bare JSON, so a name of the model's own may be that of a person. It is on trial until its
    /// arguments begin.
    pub(super) doubts_names: bool,
    /// How many tokens it has refused, and whether the present one is worth a pass over the whole answer.
    refusals: usize,
    may_mark_all: bool,
    state: State,
}

#[derive(Clone, Default)]
struct State {
    said: Vec<u8>,
    /// What the parser has been given: a token for each byte, and the marks.
    given: Vec<u32>,
    /// Where the number on trial begins in what was said. The parser has been given none of it.
    number: Option<usize>,
    /// Where the separator on trial is in what was said. The parser has been given nothing from there on.
    separator: Option<usize>,
    /// Where the latest group of thousands ends.
    group_end: Option<usize>,
    /// `given` and `object` as they were before the last byte, if that is a comma which may yet be a separator.
    before_comma: Option<(Vec<u32>, Option<Nesting>)>,
    /// In the object on trial.
    object: Option<Nesting>,
    /// In a call's frame that is on trial.
    is_in_frame: bool,
    /// For the latest token: where each integer's point or exponent was, its length, and what stands for it.
    integers: Vec<(usize, usize, String)>,
    /// That token has begun a part of a call in the model's own way.
    leaves_the_frame: bool,
}

/// Where a text is, counted from the members of one object.
#[derive(Clone, Copy, Default, PartialEq)]
struct Nesting {
    depth: usize,
    in_string: bool,
    is_escaped: bool,
}

impl Nesting {
    fn read(&mut self, byte: u8) {
        match byte {
            _ if std::mem::take(&mut self.is_escaped) => {}
            b'\\' => self.is_escaped = true,
            b'"' => self.in_string ^= true,
            b'{' | b'[' if !self.in_string => self.depth += 1,
            b'}' | b']' if !self.in_string => self.depth -= 1,
            _ => {}
        }
    }
}

/// Whether `said` ends with the members of an object, two of which have one key. A parser that only counts
/// some of the required keys would take the second for one that is missing.
fn repeats_a_key(said: &[u8]) -> bool {
    let read = |at: usize| {
        let members = &said[at + 1..];
        let object = [b"{", members, b"}"].concat();
        Some((members, serde_json::from_slice::<Map<_, _>>(&object).ok()?.len()))
    };
    let mut starts = (0..said.len()).rev().filter(|at| said[*at] == b'{');
    let Some((members, keys)) = starts.find_map(read) else { return false };
    let mut nesting = Nesting::default();
    let parts_members = |byte: &&u8| {
        nesting.read(**byte);
        **byte == b',' && nesting == Nesting::default()
    };
    members.iter().filter(parts_members).count() >= keys.max(1)
}

impl<'a> Follower<'a> {
    pub(super) fn new(tokens: &'a Tokens, matcher: Matcher, takes_first_blanks: bool) -> Self {
        Self {
            tokens,
            matcher,
            takes_first_blanks,
            doubts_names: false,
            refusals: 0,
            may_mark_all: true,
            state: State::default(),
        }
    }

    pub(super) fn said(&self) -> &[u8] {
        &self.state.said
    }

    pub(super) fn is_on_trial(&self) -> bool {
        let State { number, separator, object, is_in_frame, .. } = self.state;
        number.is_some() || separator.is_some() || object.is_some() || is_in_frame
    }

    /// The tokens that may surely follow. On trial there are none.
    pub(super) fn mask(&mut self) -> Result<SimpleVob> {
        match self.is_on_trial() {
            true => Ok(self.tokens.trie().alloc_token_set()),
            false => self.matcher.compute_mask_or_eos(),
        }
    }

    /// Inside a key, the tokens that go on with one which is next in its schema's order, if any do.
    pub(super) fn mask_in_order(&mut self) -> Result<Option<SimpleVob>> {
        let Some(start) = self.start_of_key().filter(|_| !self.is_on_trial()) else {
            return Ok(None);
        };
        let key = self.go_back_to(start)?;
        let is_next = self.give(&[&[self.tokens.in_order()], &key[..]].concat())?;
        let mask = is_next.then(|| self.matcher.compute_mask()).transpose()?;
        self.go_back_to(start)?;
        self.give(&key)?;
        Ok(mask)
    }

    /// Where the parser was given the opening quotation mark, if it may be inside a key.
    fn start_of_key(&self) -> Option<usize> {
        let is =
            |token: &u32, bytes: &[u8]| bytes.iter().any(|it| *token == self.tokens.of_byte(*it));
        let given = &self.state.given;
        let mut latest = given.len().saturating_sub(KEY_BYTES_MAX)..given.len();
        let start = latest.rfind(|at| is(&given[*at], b"\""))?;
        is(given[..start].iter().rfind(|it| !is(it, &BLANKS))?, b"{,").then_some(start)
    }

    /// What would come of this `token`. None if no answer that fits goes on so.
    pub(super) fn admission(&mut self, token: u32) -> Result<Option<Admission>> {
        let before = self.state.clone();
        self.may_mark_all = self.refusals < THOROUGH_REFUSALS;
        let is_admitted = self.push(token)?;
        let is_hopeless = is_admitted && self.is_hopeless()?;
        let is_an_end = self.tokens.trie().eos_tokens().contains(&token);
        let written =
            [&before.said[..], if is_an_end { &[] } else { self.tokens.spelling(token)? }];
        let admission = is_admitted.then(|| {
            let respell = |(at, length, plain): &(usize, usize, String)| Respelling {
                rest: String::from_utf8_lossy(&self.state.said[*at..]).into(),
                length: *length,
                plain: plain.clone(),
            };
            let respellings = self.state.integers.iter().map(respell).collect();
            let leaves_the_frame = self.state.leaves_the_frame;
            Admission {
                is_on_trial: self.is_on_trial(),
                is_hopeless,
                awaits_the_next: false,
                leaves_the_frame,
                regrouping: Respelling::between(&written.concat(), &self.state.said),
                respellings,
            }
        });
        self.return_to(&before.given)?;
        (self.state, self.may_mark_all) = (before, true);
        self.refusals += usize::from(admission.is_none());
        Ok(admission)
    }

    /// False if no answer that fits goes on so. It is then of no further use.
    pub(super) fn push(&mut self, token: u32) -> Result<bool> {
        let trie = self.tokens.trie();
        self.state.integers.clear();
        self.state.leaves_the_frame = false;
        if trie.eos_tokens().contains(&token) {
            if self.state.separator.is_some() {
                return Ok(false);
            }
            if self.state.number.is_none() && !self.matcher.is_accepting()? {
                self.try_number(b' ')?;
            }
            return Ok(self.end_number()? && self.matcher.is_accepting()?);
        }
        for byte in self.tokens.spelling(token)? {
            if !self.read_with_separators(*byte)? {
                return Ok(false);
            }
            self.state.object.iter_mut().for_each(|it| it.read(*byte));
            self.state.said.push(*byte);
            self.state.is_in_frame &= *byte != b'{';
            if !self.end_group()? {
                return Ok(false);
            }
        }
        Ok(!trie.token(token).is_empty())
    }

    fn read_with_separators(&mut self, byte: u8) -> Result<bool> {
        let State { before_comma, said, group_end, .. } = &mut self.state;
        let follows_a_group = group_end.is_some_and(|at| at + 1 == said.len());
        let begins_a_group = byte == b'0' || (follows_a_group && byte.is_ascii_digit());
        if let Some((given, object)) = before_comma.take().filter(|_| begins_a_group) {
            self.return_to(&given)?;
            (self.state.separator, self.state.object) = (Some(self.state.said.len() - 1), object);
        }
        if self.state.separator.is_some() {
            return Ok(byte.is_ascii_digit());
        }
        if !numerals::SEPARATORS.contains(&byte) || !self.may_have_a_separator()? {
            return self.read(byte);
        }
        let (given, object) = (self.state.given.clone(), self.state.object);
        if self.read(byte)? {
            self.state.before_comma = (byte == b',').then_some((given, object));
        } else {
            self.return_to(&given)?;
            (self.state.separator, self.state.object) = (Some(self.state.said.len()), object);
        }
        Ok(true)
    }

    /// Whether what was said ends with the first groups of a number that may go on. In an array a comma parts items.
    fn may_have_a_separator(&mut self) -> Result<bool> {
        let (numeral, said) = (self.numeral().unwrap_or_default(), &self.state.said);
        let digits = numeral.strip_prefix(b"-").unwrap_or(numeral);
        let is_a_group = (1..=GROUP_DIGITS).contains(&digits.len())
            && digits.iter().all(u8::is_ascii_digit)
            || self.state.group_end == Some(said.len());
        let is_an_item =
            matches!(said[..said.len() - numeral.len()].trim_ascii_end(), [.., b',' | b'[']);
        // Words and strings take a backslash.
        if !is_a_group || is_an_item || self.state.number.is_some() || self.takes(b'\\')? {
            return Ok(false);
        }
        self.takes_any(b"0123456789")
    }

    /// Leaves out the separator on trial, if a whole group has followed it. False if those digits do not fit.
    fn end_group(&mut self) -> Result<bool> {
        let State { separator, said, group_end, .. } = &mut self.state;
        let Some(at) = separator.take_if(|at| said.len() > *at + GROUP_DIGITS) else {
            return Ok(true);
        };
        *group_end = Some(at + GROUP_DIGITS);
        for digit in said.split_off(at).into_iter().skip(1) {
            if !self.read(digit)? {
                return Ok(false);
            }
            self.state.said.push(digit);
        }
        Ok(true)
    }

    fn read(&mut self, byte: u8) -> Result<bool> {
        let was_in_number = self.state.number.is_some();
        if let Some(start) = self.state.number.filter(|_| numerals::has_place_in_one(byte)) {
            let number = [&self.state.said[start..], &[byte]].concat();
            return Ok(number.len() <= NUMBER_BYTES_MAX && numerals::begins_one(&number));
        }
        if !self.end_number()? {
            return Ok(false);
        }
        let ends_a_member = self.state.object == Some(Nesting::default()) && b",}".contains(&byte);
        if ends_a_member && self.takes(b'}')? {
            if repeats_a_key(&self.state.said) {
                return Ok(false);
            }
            self.state.object = None;
        }
        if (!was_in_number && self.end_plainly(byte)?)
            || self.give(&[self.tokens.of_byte(byte)])?
            || self.is_a_first_blank(byte)
        {
            return Ok(true);
        }
        if !was_in_number && self.try_number(byte)? {
            return self.read(byte);
        }
        Ok(self.try_key(byte)?
            || self.try_own_way(byte)?
            || (self.mark_all()? && self.read(byte)?))
    }

    fn is_a_first_blank(&self, byte: u8) -> bool {
        let State { said, given, .. } = &self.state;
        let has_room = given.is_empty() && said.len() < FIRST_BLANKS_MAX;
        self.takes_first_blanks && has_room && BLANKS.contains(&byte)
    }

    /// The last bytes that were said, if they stand where a value may, and a number may have each.
    fn numeral(&self) -> Option<&[u8]> {
        let said = &self.state.said;
        let length = said.iter().rev().take_while(|it| numerals::has_place_in_one(**it)).count();
        let (before, numeral) = said.split_at(said.len() - length);
        // The last two end thinking.
        before
            .last()
            .is_none_or(|it| BLANKS.contains(it) || b":,[>]".contains(it))
            .then_some(numeral)
    }

    /// Respells a number that `byte` ends, though the parser has taken it as it is. In a union, another
    /// kind of value may take it only plainly.
    fn end_plainly(&mut self, byte: u8) -> Result<bool> {
        if !BLANKS.contains(&byte) && !b",]}".contains(&byte) {
            return Ok(false);
        }
        let written = self.numeral().unwrap_or_default();
        let (plain, length) =
            (numerals::plainly(written).filter(|it| it.as_bytes() != written), written.len());
        let Some(plain) = plain else { return Ok(false) };
        let written = self.go_back_to(self.state.given.len() - length)?;
        let ended = plain.bytes().chain([byte]).map(|it| self.tokens.of_byte(it));
        // Only a string takes a backslash. That is asked from before the number, since a full one takes none.
        let is_respelt = !self.takes(b'\\')? && self.give(&Vec::from_iter(ended))?;
        if !is_respelt {
            self.give(&written)?;
        }
        Ok(is_respelt)
    }

    /// Puts the number on trial that `byte` begins, continues or ends, if there is one.
    fn try_number(&mut self, byte: u8) -> Result<bool> {
        let Some(so_far) = self.numeral() else { return Ok(false) };
        let (length, start) = (so_far.len(), self.state.said.len() - so_far.len());
        if !numerals::begins_one(if length == 0 { std::slice::from_ref(&byte) } else { so_far }) {
            return Ok(false);
        }
        let digits = self.go_back_to(self.state.given.len() - length)?;
        // Where a string takes a digit, it takes that digit's escape too.
        if self.takes_any(b"-0123456789")? && !self.takes(b'\\')? {
            self.state.number = Some(start);
        } else {
            self.give(&digits)?;
        }
        Ok(self.state.number.is_some())
    }

    fn is_hopeless(&mut self) -> Result<bool> {
        let Some(start) = self.state.number else { return Ok(false) };
        let written = String::from_utf8_lossy(&self.state.said[start..]).into_owned();
        let digits = written.split(['e', 'E']).next().unwrap_or_default().trim_end_matches('.');
        let reach = NUMBER_BYTES_MAX as isize;
        for exponent in (0..=reach).flat_map(|it| [it, -it]) {
            // A sign alone has no value yet.
            let plain = numerals::plainly(format!("{digits}e{exponent}").as_bytes());
            let plain = plain.unwrap_or_else(|| digits.into());
            let tokens = Vec::from_iter(plain.bytes().map(|it| self.tokens.of_byte(it)));
            if self.matcher.validate_tokens(&tokens)? == tokens.len() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives the parser the number on trial, if there is one. False if that does not fit.
    fn end_number(&mut self) -> Result<bool> {
        let Some(start) = self.state.number.take() else { return Ok(true) };
        let Some(plain) = numerals::plainly(&self.state.said[start..]) else { return Ok(false) };
        let digits = Vec::from_iter(plain.bytes().map(|it| self.tokens.of_byte(it)));
        if !(self.give(&digits)? || (self.mark_all()? && self.give(&digits)?)) {
            return Ok(false);
        }
        // llguidance wants a multiple of 0.75 to have both decimals or none.
        for _ in 0..if plain.contains('.') { STEP_DECIMALS_MAX } else { 0 } {
            let may_end = self.takes(b'\n')? || self.matcher.is_accepting()?;
            if may_end || !self.give(&[self.tokens.of_byte(b'0')])? {
                break;
            }
        }
        if !plain.contains('.') && !self.takes(b'.')? {
            let written = &self.state.said[start..];
            let whole = written.iter().take_while(|it| !b".eE".contains(it)).count();
            // The user may have been shown those digits already.
            if whole < written.len() && plain.as_bytes().starts_with(&written[..whole]) {
                self.state.integers.push((
                    start + whole,
                    written.len() - whole,
                    plain[whole..].into(),
                ));
            }
        }
        Ok(true)
    }

    /// Marks the member whose comma or key has this `byte`, if its object may have any key. The object is
    /// then on trial for as long as it lacks a required one.
    fn try_key(&mut self, byte: u8) -> Result<bool> {
        let is =
            |token: &u32, bytes: &[u8]| bytes.iter().any(|it| *token == self.tokens.of_byte(*it));
        let given = [&self.state.given[..], &[self.tokens.of_byte(byte)]].concat();
        let after_text =
            |end: usize| given[..end].iter().rposition(|it| !is(it, &BLANKS)).map(|it| it + 1);
        let start_of_member = |at: usize| match &given[..after_text(at)?] {
            _ if is(&given[at], b",") => after_text(at),
            [before @ .., last] if is(last, b",") => after_text(before.len()),
            [.., last] => is(last, b"{").then_some(at),
            [] => None,
        };
        let last = given.len() - 1;
        let opens_a_string = |at: &usize| is(&given[*at], b"\"") && !is(&given[at - 1], b"\\");
        let beginnings = [b",\"".contains(&byte).then_some(last), (1..last).rfind(opens_a_string)];
        let starts = Vec::from_iter(beginnings.into_iter().flatten().filter_map(start_of_member));
        for start in starts {
            let member = self.go_back_to(start)?;
            let is_whole = self.takes(b'}')?;
            if self.give(&[&[self.tokens.mark()], &given[start..]].concat())? {
                if !is_whole && self.state.object.is_none() {
                    let State { said, object, .. } = &mut self.state;
                    let nesting = object.insert(Nesting::default());
                    said[said.len() - member.len()..].iter().for_each(|it| nesting.read(*it));
                }
                return Ok(true);
            }
            self.give(&member)?;
        }
        Ok(false)
    }

    /// Marks the part of a call's frame that has this `byte`, if the model may write that in a way of its own.
    fn try_own_way(&mut self, byte: u8) -> Result<bool> {
        let latest = self.go_back_to(self.state.given.len().saturating_sub(FRAME_BYTES_MAX))?;
        let own_way = [self.tokens.own_way()];
        for at in 0..=latest.len() {
            if self.give(&[&own_way, &latest[at..], &[self.tokens.of_byte(byte)]].concat())? {
                (self.state.leaves_the_frame, self.state.is_in_frame) = (true, self.doubts_names);
                return Ok(true);
            }
            self.give(latest.get(at..=at).unwrap_or_default())?;
        }
        Ok(false)
    }

    /// Marks every member so far. In a union of objects, that brings back the kinds which did not list a key
    /// that another did. False if there was none to mark.
    fn mark_all(&mut self) -> Result<bool> {
        if !self.may_mark_all {
            return Ok(false);
        }
        let given = self.go_back_to(0)?;
        let (mark, [comma, brace, quote]) =
            (self.tokens.mark(), b",{\"".map(|it| self.tokens.of_byte(it)));
        let (blanks, mut before) = (BLANKS.map(|it| self.tokens.of_byte(it)), None);
        for run in given.split_inclusive(|it| !blanks.contains(it)) {
            let (last, gap) = run.split_last().expect("none is empty");
            let marked = match before.replace(*last) {
                Some(before) if *last == comma && before != mark => [&[mark], run].concat(),
                Some(before) if *last == quote && before == brace => [gap, &[mark, quote]].concat(),
                _ => run.to_vec(),
            };
            if !self.give(&marked)? {
                self.give(run)?;
            }
        }
        Ok(self.state.given.len() > given.len())
    }

    fn takes(&mut self, byte: u8) -> Result<bool> {
        Ok(self.matcher.validate_tokens(&[self.tokens.of_byte(byte)])? == 1)
    }

    fn takes_any(&mut self, bytes: &[u8]) -> Result<bool> {
        bytes.iter().try_fold(false, |takes_one, it| Ok(takes_one || self.takes(*it)?))
    }

    /// Gives the parser all of `tokens`, or none if it would refuse one.
    fn give(&mut self, tokens: &[u32]) -> Result<bool> {
        let takes_them = self.matcher.validate_tokens(tokens)? == tokens.len();
        if takes_them && !tokens.is_empty() {
            self.matcher.consume_tokens(tokens)?;
            self.state.given.extend(tokens);
        }
        Ok(takes_them)
    }

    /// Puts the parser where it was when it had been `given` just that.
    fn return_to(&mut self, given: &[u32]) -> Result<()> {
        let kept = given.iter().zip(&self.state.given).take_while(|(a, b)| a == b).count();
        self.go_back_to(kept)?;
        self.give(&given[kept..]).map(drop)
    }

    /// Takes back all that the parser was given after the first `count` tokens.
    fn go_back_to(&mut self, count: usize) -> Result<Vec<u32>> {
        self.matcher.rollback(self.state.given.len() - count)?;
        self.matcher.invalidate_bias_cache();
        Ok(self.state.given.split_off(count))
    }
}
