//! Takes one answer's tokens, and says of each whether it stays, and what may be shown. No I/O.
//!
//! An answer is a *frame* of thinking, words and the marks of calls, with JSON in it. A parser follows the
//! frame, and is given one mark for all of each JSON value. A [`Document`] reads that value, and llguidance's
//! stock grammar watches it: what that does not take is held back until the validator has passed the whole.
//! Only in an answer that is coerced does that grammar ban a token.
//!
//! Invariant: what it says depends only on the choices that it has taken.

use anyhow::{Context, Result, bail, ensure};
use hearthmesh_text::{CallReader, Part};

use crate::{
    document::{Document, Stake, is_blank},
    messages::{Choice, Failure, Step, Verdict},
    parser::{Mark, Parser},
    plan::{Plan, Subject, Terms},
};

/// Before a JSON value. With more, a model could fill the answer with them.
const FIRST_BLANKS_MAX: usize = 8;

pub(crate) struct Shaper<'a> {
    plan: &'a Plan<'a>,
    /// From the loosest to the plainest.
    frames: Vec<Parser>,
    /// The stock grammar of each value that has begun and has one.
    watchers: Vec<Parser>,
    state: State<'a>,
    /// As it was before the latest token.
    before: Checkpoint<'a>,
}

#[derive(Clone, Default)]
struct State<'a> {
    /// All that may be shown.
    shown: Vec<u8>,
    value: Option<Reading<'a>>,
    has_had_a_value: bool,
    /// The plainest of the frames that the answer has kept to.
    plainest: usize,
    /// It had to be led to this call, so it has chosen no tool, nor any spelling.
    was_led: bool,
    first_blanks: usize,
    /// The latest token is a lone one.
    follows_a_space: bool,
    /// Those of the latest token.
    coerced: Vec<String>,
    failure: Option<Failure>,
}

/// A JSON value that has not ended.
#[derive(Clone)]
struct Reading<'a> {
    subject: &'a Subject,
    document: Document<'a>,
    /// So many bytes of its text.
    shown: usize,
    /// Its watcher has refused what follows those, or its schema can have none.
    is_held: bool,
    /// A mask has chosen its next key.
    has_a_coerced_key: bool,
}

#[derive(Clone, Default)]
struct Checkpoint<'a> {
    state: State<'a>,
    /// How many tokens each parser had been given.
    given: Vec<usize>,
}

/// The first byte of a token that cannot stay.
struct Misfit {
    /// So many come before it, and so many up to the last that belongs to a value.
    fitting: usize,
    needed: usize,
    remedy: Remedy,
}

enum Remedy {
    /// One of these takes its place.
    Text(Vec<Vec<u8>>),
    /// Whatever the frame allows.
    Frame,
    /// Whatever the stock grammar of this value allows.
    Stock(Stake),
}

impl<'a> Shaper<'a> {
    pub(crate) fn new(plan: &'a Plan<'a>) -> Self {
        let state = State { plainest: plan.frames.len() - 1, ..State::default() };
        let (frames, watchers, before) = (plan.frames.clone(), Vec::new(), Checkpoint::default());
        Self { plan, frames, watchers, state, before }
    }

    /// Takes the answer's next token, unless that is banned. After one that `is_last` it takes no other.
    pub(crate) fn offer(&mut self, choice: Choice, is_last: bool) -> Verdict {
        self.state.coerced.clear();
        let parsers = self.frames.iter().chain(&self.watchers);
        self.before =
            Checkpoint { state: self.state.clone(), given: parsers.map(Parser::given).collect() };
        if self.state.failure.is_none() {
            match self.choose(choice) {
                Ok(Some(allowed)) => return Verdict::Banned(self.plan.tokens.mask(&allowed)),
                Ok(None) => {}
                Err(why) => self.state.failure = Some(Failure::of(why)),
            }
        }
        let State { shown, value, coerced, failure, .. } = &self.state;
        let mut text = shown[self.before.state.shown.len()..].to_vec();
        if let Some(Reading { document, shown, .. }) = value.as_ref().filter(|_| is_last) {
            text.extend(&document.text()[*shown..]);
        }
        Verdict::Taken(Step { text, coerced: coerced.clone(), failure: failure.clone() })
    }

    /// Forgets the latest token.
    pub(crate) fn take_back(&mut self) {
        let Checkpoint { state, given } = &self.before;
        self.watchers.truncate(given.len() - self.frames.len());
        let parsers = self.frames.iter_mut().chain(&mut self.watchers);
        parsers.zip(given).for_each(|(parser, given)| parser.rewind(*given));
        self.state = state.clone();
    }

    /// Gives the tokens among which the model has to pick again, if it has to.
    fn choose(&mut self, Choice { own, instead }: Choice) -> Result<Option<Vec<u32>>> {
        let Some(misfit) = self.read(own)? else { return Ok(None) };
        let bytes = self.plan.tokens.spelling(own)?.unwrap_or_default();
        let Some(instead) = instead else { return self.lead(bytes, misfit) };
        self.take_back();
        let mut has_a_coerced_key = false;
        match misfit.remedy {
            // Blanks say nothing, nor does the fence that a model likes to put around its JSON.
            Remedy::Frame if self.state.value.is_none() => {
                let is_idle = !bytes.is_empty() && bytes.iter().all(|it| b" \t\r\n`".contains(it));
                self.state.was_led |= !is_idle;
            }
            Remedy::Stock(Stake::Value(path)) => self.state.coerced.push(path),
            Remedy::Stock(Stake::Key) => has_a_coerced_key = true,
            _ => {}
        }
        self.state.value.iter_mut().for_each(|it| it.has_a_coerced_key |= has_a_coerced_key);
        ensure!(self.read(instead)?.is_none(), "a token does not fit it");
        Ok(None)
    }

    /// The tokens that may stand for one with these `bytes`. None if no token has all that it says of a value:
    /// it then stays, and the rest of it is left out of the text.
    fn lead(&mut self, bytes: &[u8], misfit: Misfit) -> Result<Option<Vec<u32>>> {
        let (tokens, fitting) = (self.plan.tokens, &bytes[..misfit.fitting]);
        let says_nothing = |bytes: &[u8]| bytes.iter().all(|it| is_blank(*it));
        let was_in_a_value = self.before.state.value.is_some();
        let reading = self.state.value.as_ref();
        let (subject, document) = reading.map(|it| (it.subject, &it.document)).unzip();
        let is_in_a_value = was_in_a_value && document.is_some_and(Document::is_in_a_value);
        let is_in_a_key = document.is_some_and(Document::is_in_a_key);
        // A model is used to a blank and a brace as one token, and to no lone blank before that.
        let has_its_blank = !fitting.is_empty() && matches!(misfit.remedy, Remedy::Text(_));
        if !was_in_a_value && says_nothing(fitting) && !has_its_blank {
            // The template may have more to write before a value.
            self.take_back();
            if self.next_mark(self.state.plainest)?.is_none() {
                return self.allowed_by_the_frame().map(Some);
            }
        }
        let texts = match &misfit.remedy {
            Remedy::Text(texts) => texts.clone(),
            Remedy::Frame if misfit.needed == 0 && !was_in_a_value => {
                self.take_back();
                return self.allowed_by_the_frame().map(Some);
            }
            Remedy::Stock(_) if says_nothing(fitting) || is_in_a_value => {
                self.take_back();
                return self.allowed_by_stock(subject.expect("it was banned in one")).map(Some);
            }
            Remedy::Frame | Remedy::Stock(_) => vec![Vec::new()],
        };
        let mut whole = Vec::from_iter(texts.iter().map(|it| [fitting, it].concat()));
        whole.extend(texts.into_iter().filter(|_| says_nothing(fitting)));
        let allowed = tokens.those(|word| {
            word.len() >= misfit.needed
                && whole.iter().any(|it| it.starts_with(word))
                && !word.is_empty()
                && (is_in_a_key || !says_nothing(word))
        });
        if allowed.is_empty() {
            if let Remedy::Stock(Stake::Value(path)) = misfit.remedy {
                self.state.coerced.push(path);
            }
            return Ok(None);
        }
        self.take_back();
        Ok(Some(allowed))
    }

    fn allowed_by_the_frame(&mut self) -> Result<Vec<u32>> {
        let tokens = self.plan.tokens;
        // Words after a call are not turned into another.
        let may_end = !self.plan.terms.wishes.bans_ends && self.frames[0].may_end()?;
        if may_end && !self.frames[0].takes(&tokens.of_bytes(b"~"))? {
            return Ok(tokens.ends().into());
        }
        let allowed = self.frames[self.state.plainest].allowed()?;
        self.sparing_blanks(allowed, false)
    }

    fn allowed_by_stock(&mut self, subject: &Subject) -> Result<Vec<u32>> {
        let tokens = self.plan.tokens;
        let Some(Reading { document, .. }) = &self.state.value else {
            return self.sparing_blanks(subject.parser(tokens)?.allowed()?, false);
        };
        // Many vocabularies have ` -`, but no ` 2`. Without a lone space, a number could only be negative.
        let takes_a_space = document.awaits_a_value() && !self.state.follows_a_space;
        let mut allowed = self.watchers.last_mut().expect("it has one").allowed()?;
        let goes_on = |it: &u32| !tokens.ends().contains(it);
        // Only a number can be mended by going on, as from 0 to 0.5.
        if !allowed.iter().any(goes_on) || self.may_end_coerced()? {
            return Ok(tokens.ends().into());
        }
        allowed.retain(goes_on);
        self.sparing_blanks(allowed, takes_a_space)
    }

    /// Whether a coerced value that has no brackets may end here.
    fn may_end_coerced(&mut self) -> Result<bool> {
        let Reading { subject, document, .. } = self.state.value.as_ref().expect("one has begun");
        let watcher = self.watchers.last_mut().expect("it has one");
        let fits = || subject.validation.as_ref().is_none_or(|it| it.check(document).is_ok());
        let ends = self.plan.tokens.ends();
        Ok(watcher.may_end()? && (fits() || watcher.allowed()?.iter().all(|it| ends.contains(it))))
    }

    /// Blanks would only put off what a model has to write, so it is led to none if there is another way.
    fn sparing_blanks(&self, allowed: Vec<u32>, takes_a_space: bool) -> Result<Vec<u32>> {
        ensure!(!allowed.is_empty(), "nothing fits it");
        let says_something = |token: &u32| match &self.plan.tokens.words[*token as usize][..] {
            b" " => takes_a_space,
            word => !word.iter().all(|it| is_blank(*it)),
        };
        let others = Vec::from_iter(allowed.iter().copied().filter(says_something));
        Ok(if others.is_empty() { allowed } else { others })
    }

    /// Takes as much of `token` as may stay.
    fn read(&mut self, token: u32) -> Result<Option<Misfit>> {
        let whole = |remedy| Misfit { fitting: 0, needed: 0, remedy };
        let Some(bytes) = self.plan.tokens.spelling(token)? else {
            return Ok(self.read_end()?.map(whole));
        };
        if bytes.is_empty() {
            // A control token says nothing. Among a model's own values it may stay.
            let remedy = if self.state.value.is_none() && !self.begin_value()? {
                Some(Remedy::Frame)
            } else if self.plan.terms.wishes.coerces {
                Some(Remedy::Stock(self.reading().document.stake(None)))
            } else {
                self.lead_in_value(bytes).map(Remedy::Text)
            };
            return Ok(remedy.map(whole));
        }
        let (mut fitting, mut needed) = (0, 0);
        while fitting < bytes.len() && self.state.failure.is_none() {
            let rest = &bytes[fitting..];
            let remedy = if self.state.value.is_some() {
                let was_in_a_value = self.reading().document.is_in_a_value();
                let remedy = self.read_in_value(rest)?;
                if remedy.is_none() {
                    fitting += 1;
                    let counts = was_in_a_value && (!is_blank(rest[0]) || self.is_in_a_string());
                    needed = if counts || self.state.value.is_none() { fitting } else { needed };
                }
                remedy
            } else {
                let taken = self.read_in_frame(rest)?;
                fitting += taken;
                (taken == 0 && self.state.value.is_none()).then_some(Remedy::Frame)
            };
            if let Some(remedy) = remedy {
                return Ok(Some(Misfit { fitting, needed, remedy }));
            }
        }
        self.state.follows_a_space = bytes == b" ";
        self.refuse_unread_calls()?;
        Ok(None)
    }

    fn is_in_a_string(&self) -> bool {
        self.state.value.as_ref().is_some_and(|it| it.document.is_in_a_string())
    }

    fn reading(&mut self) -> &mut Reading<'a> {
        self.state.value.as_mut().expect("one has begun")
    }

    fn read_end(&mut self) -> Result<Option<Remedy>> {
        if self.state.value.is_none() {
            if self.frames[0].may_end()? {
                return Ok(None);
            }
            if !self.begin_value()? {
                return Ok(Some(Remedy::Frame));
            }
        }
        let coerces = self.plan.terms.wishes.coerces;
        let remedy = match coerces {
            true if self.may_end_coerced()? => None,
            true => Some(Remedy::Stock(self.reading().document.stake(None))),
            false => self.lead_in_value(&[]).map(Remedy::Text),
        };
        if remedy.is_none() {
            self.reading().document.end();
            self.end_value();
        }
        Ok(remedy)
    }

    /// How many bytes of `rest` the frame takes. If none, a value may have begun.
    fn read_in_frame(&mut self, rest: &[u8]) -> Result<usize> {
        // A mark such as `[THINK]` is one token.
        let may_be_a_list = rest[0] == b'[' && !rest.get(1).is_some_and(u8::is_ascii_uppercase);
        if may_be_a_list && self.begin_value()? {
            return Ok(0);
        }
        if self.give_the_frame(rest)? {
            return Ok(rest.len());
        }
        if !is_blank(rest[0]) && self.begin_value()? {
            return Ok(0);
        }
        if self.give_the_frame(&rest[..1])? {
            return Ok(1);
        }
        if self.state.first_blanks < FIRST_BLANKS_MAX && self.next_mark(0)?.is_some() {
            self.state.first_blanks += 1;
            return Ok(1);
        }
        self.begin_value().map(|_| 0)
    }

    /// Gives it all of `bytes`, or none.
    fn give_the_frame(&mut self, bytes: &[u8]) -> Result<bool> {
        let tokens = self.plan.tokens.of_bytes(bytes);
        let judge = if self.state.was_led { self.state.plainest } else { 0 };
        let takes_them = self.frames[judge].takes(&tokens)?;
        if takes_them {
            self.give_the_frames(&tokens)?;
            self.state.shown.extend(bytes);
        }
        Ok(takes_them)
    }

    /// The answer has left those that refuse these `tokens`, which the loosest takes.
    fn give_the_frames(&mut self, tokens: &[u32]) -> Result<()> {
        for at in 0..=self.state.plainest {
            if !self.frames[at].give(tokens)? {
                self.state.plainest = at.checked_sub(1).context("a token does not fit it")?;
                break;
            }
        }
        Ok(())
    }

    /// That of the value which may begin here, in the `frame` at that place.
    fn next_mark(&mut self, frame: usize) -> Result<Option<Mark>> {
        for mark in [Mark::Arguments, Mark::Answer] {
            if self.frames[frame].takes(&[self.plan.tokens.of_mark(mark)])? {
                return Ok(Some(mark));
            }
        }
        Ok(None)
    }

    /// False if none may begin here.
    fn begin_value(&mut self) -> Result<bool> {
        let (plan, Some(mark)) = (self.plan, self.next_mark(0)?) else { return Ok(false) };
        let subject = match (mark, &plan.answer) {
            (Mark::Answer, Some(answer)) => answer,
            _ => plan.arguments_of(&self.latest_call()?),
        };
        self.give_the_frames(&[plan.tokens.of_mark(mark)])?;
        let (is_strict, coerces) = (subject.validation.is_some(), plan.terms.wishes.coerces);
        let watcher = match coerces {
            true => Some(subject.parser(plan.tokens)?),
            false => is_strict.then(|| subject.parser(plan.tokens).ok()).flatten(),
        };
        let is_held = is_strict && watcher.is_none();
        self.watchers.extend(watcher);
        self.state.value = Some(Reading {
            subject,
            document: Document::new(subject.expected(), is_strict && !coerces),
            shown: 0,
            is_held,
            has_a_coerced_key: false,
        });
        (self.state.has_had_a_value, self.state.first_blanks) = (true, 0);
        Ok(true)
    }

    /// The name of the tool whose arguments begin here.
    fn latest_call(&self) -> Result<String> {
        let Terms { format, allowed, .. } = &self.plan.terms;
        let mut reader = CallReader::new(format, allowed);
        let parts = reader.push(&(String::from_utf8_lossy(&self.state.shown) + "{"), true);
        if let Some(name) = reader.barred() {
            bail!("the model called `{name}`, which is not among the tools that it may call");
        }
        let name = |part| if let Part::Call(name) = part { Some(name) } else { None };
        Ok(parts.into_iter().rev().find_map(name).unwrap_or_default())
    }

    fn refuse_unread_calls(&self) -> Result<()> {
        let Terms { format, allowed, .. } = &self.plan.terms;
        if !allowed.is_free() || self.state.has_had_a_value || !format.has_an_unread_way() {
            return Ok(());
        }
        let words = allowed.thinking.answer_in(&String::from_utf8_lossy(&self.state.shown));
        let Some(start) = format.unread_call(&words, &allowed.tools) else { return Ok(()) };
        bail!(
            "the model began a call as `{start}`, in a format that cannot be read; force a call with `tool_choice`"
        )
    }

    /// As [`Document::lead`]. A call's arguments begin with a brace, whatever its tool.
    fn lead_in_value(&mut self, rest: &[u8]) -> Option<Vec<Vec<u8>>> {
        let answer = self.plan.answer.as_ref();
        let Reading { subject, document, .. } = self.reading();
        let is_a_call = answer.is_none_or(|it| !std::ptr::eq(it, *subject));
        let lacks_its_mark = document.text().is_empty()
            && rest.first().map_or(is_a_call, |it| is_blank(*it) || (is_a_call && *it != b'{'));
        match lacks_its_mark {
            true if is_a_call => Some(vec![b"{".into()]),
            true => document.lead(&[]),
            false => document.lead(rest),
        }
    }

    /// Takes the first byte of `rest`, or says what may stand in its place.
    fn read_in_value(&mut self, rest: &[u8]) -> Result<Option<Remedy>> {
        let (tokens, coerces) = (self.plan.tokens, self.plan.terms.wishes.coerces);
        if coerces {
            if !self.watchers.last_mut().expect("it has one").give(&tokens.of_bytes(&rest[..1]))? {
                return Ok(Some(Remedy::Stock(self.reading().document.stake(Some(rest[0])))));
            }
        } else if let Some(texts) = self.lead_in_value(rest) {
            return Ok(Some(Remedy::Text(texts)));
        }
        let State { shown, value, coerced, .. } = &mut self.state;
        let reading = value.as_mut().expect("one has begun");
        let was_in_a_key = reading.document.is_in_a_key();
        reading.document.read(rest[0]);
        if was_in_a_key && !reading.document.is_in_a_key() && reading.has_a_coerced_key {
            coerced.push(reading.document.path());
            reading.has_a_coerced_key = false;
        }
        let more = &reading.document.settled()[reading.shown..];
        if reading.document.has_ended() {
            self.end_value();
        } else if !more.is_empty() && !reading.is_held {
            let is_watched = !coerces && reading.subject.validation.is_some();
            let watcher = self.watchers.last_mut().filter(|_| is_watched);
            reading.is_held =
                watcher.is_some_and(|it| !it.give(&tokens.of_bytes(more)).unwrap_or(false));
            if !reading.is_held {
                shown.extend(more);
                reading.shown += more.len();
            }
        }
        Ok(None)
    }

    fn end_value(&mut self) {
        let Reading { subject, document, shown, .. } =
            self.state.value.take().expect("one has begun");
        self.state.was_led = false;
        match subject.validation.as_ref().map_or(Ok(()), |it| it.check(&document)) {
            Ok(()) => self.state.shown.extend(&document.text()[shown..]),
            Err(Failure { why, unfit }) => {
                self.state.failure = Some(Failure { why: subject.naming.clone() + &why, unfit });
            }
        }
    }
}
