//! Which tokens an answer's grammar allows next, worked out by llguidance in a process of its own.
//!
//! A user writes the schema, and some schemas take any time or memory, or overflow the stack. So each
//! answer has a process, under the kernel's limits. It is forked from one that holds the vocabulary
//! already, which makes it cheap.
//!
//! Invariants:
//! - Nothing that such a process does can fail more than its own answer.
//! - From its first reply on, a process can take no more memory than that reply says.
//! - A [`Grammar`] always has one question under way, so a mask is made while volunteers work.
//! - A mask allows an end only if the answer so far has passed its [`Validation`].
//! - A tool that is not strict fails no answer. Its schema is followed as far as it can be: whole, in
//!   outline, or, if even that ends the process, not at all.

#[cfg(test)]
mod calls;
mod follower;
mod numerals;
#[cfg(test)]
mod spellings;

use std::{
    collections::HashSet,
    io::{self, IoSlice, IoSliceMut, Read, Write},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    process::{Child, Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use hearthmesh_protocol::{decode, encode};
use hearthmesh_text::{Allowed, CallFormat, Text, Tool};
use llguidance::{
    Matcher, ParserFactory, TokenParser,
    api::TopLevelGrammar,
    toktrie::{ApproximateTokEnv, SimpleVob, TokEnv, TokRxInfo, TokTrie},
};
use parking_lot::Mutex;
use rustix::{
    net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, SendAncillaryBuffer},
    process::{Resource, Rlimit, getrlimit, setrlimit},
    time::{ClockId, clock_gettime},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::spawn_blocking,
};

use self::follower::Follower;
pub(super) use self::{
    follower::{Admission, Respelling},
    numerals::SEPARATORS,
};
use super::{
    Completions,
    json::{self, Lark, Subject},
    loosening::{any_object, outline, read_as_meant},
    unusual::Unusual,
    validation::{Validation, has_held_numbers, naming},
};

/// The program's command that runs [`serve_grammars`].
const COMMAND: &str = "grammars";
/// An answer's grammar may use so much of a processor, and a second more for so many tokens, and for so many
/// tools up to the most that clients send.
const CPU_S: u64 = 2;
const TOKENS_A_SECOND: usize = 50;
const TOOLS_A_SECOND: usize = 16;
const TOOLS_COUNTED_MAX: usize = 128;
/// What it may take until its first mask, which each user's grammars work on one at a time.
const FIRST_BYTES: u64 = 512 << 20;
/// What it may add from then on.
const GROWTH_BYTES: u64 = 48 << 20;
/// On llguidance's own limits, since each value has several spellings, and any member may come first.
/// The kernel's limits still hold.
const LIMITS_FACTOR: usize = 10;
/// No text has this byte, and llguidance marks a control token with it.
const SPECIAL: u8 = TokTrie::SPECIAL_TOKEN_MARKER;
const NICENESS: i32 = 5;
const FD_SPACE: usize = rustix::cmsg_space!(ScmRights(1));

/// What a process is asked.
#[derive(Serialize, Deserialize)]
enum Question {
    /// For the [`Masks`] after so many of the answer's tokens, and these that follow them.
    Masks(usize, Vec<u32>),
    /// For the [`Admission`] of a token that the latest masks ban, if it has one.
    Admission(u32),
}

/// The processor time used so far, the memory that it may take, and what was asked for or why there is none.
type Reply<T> = (Duration, usize, Result<T, String>);

/// What may follow an answer so far. A mask has a bit for each token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Masks {
    pub(super) allowed: Bytes,
    /// Those of them that are [`Unusual`], or that go on with a key out of its schema's order.
    pub(super) unusual: Bytes,
    /// The groups of tokens that begin or end a string alike, allowed or not.
    pub(super) quoting: Arc<[Vec<u32>]>,
    /// The answer ends with tokens that are [on trial](follower).
    pub(super) is_on_trial: bool,
}

/// What is worked out once for a vocabulary. After the model's tokens, the parser has one for each byte of
/// text, one for the [mark](json::MARK_RULE) of a member, one for that of a call's own way, and one for the
/// [order](json::ORDER_RULE) of keys.
struct Tokens {
    /// How many the model has.
    count: u32,
    factory: ParserFactory,
    unusual: Unusual,
    /// A second copy of each token's bytes. A mask with a flipped bit is put right by admissions, or fails its
    /// answer, but only if those bytes are right.
    words: Vec<Vec<u8>>,
}

/// Starts the process from which the others are forked when it is first needed, and again if it ends.
#[derive(Default)]
pub(super) struct Grammars(Mutex<Option<(Child, UnixStream)>>);

/// What an answer's process is told.
#[derive(Clone)]
pub struct Rules {
    asked: Arc<str>,
    /// The same with any arguments for the tools that are not strict, if there are such.
    loosest: Option<Arc<str>>,
    /// The tools that may be at fault if the process ends.
    strict_tools: Arc<[String]>,
    /// How many it has in all.
    tools: usize,
}

/// One answer's process. It ends when this is dropped.
pub struct Grammar {
    socket: tokio::net::UnixStream,
    /// The answer that the latest question is about, and the reply once it has been read.
    asked: Vec<u32>,
    reply: Option<Result<Masks, String>>,
    /// The processor time that it had taken by its latest reply.
    pub cpu: Duration,
    /// The most memory that it can take, as far as that is known.
    pub bytes: usize,
    /// The loosest rules, for another process if this one fails.
    spare: Option<(Arc<Completions>, Arc<str>)>,
    /// The processor time of the one whose place it took.
    earlier_cpu: Duration,
    strict_tools: Arc<[String]>,
    /// How many it has in all.
    tools: usize,
}

impl Completions {
    /// Starts to follow the [`Grammar::rules`], for one answer.
    pub async fn grammar(self: Arc<Self>, rules: Rules) -> Result<Grammar> {
        let Rules { asked, loosest, strict_tools, tools } = rules;
        let spare = loosest.map(|it| (self.clone(), it));
        Ok(Grammar { spare, strict_tools, tools, ..self.fork(asked).await? })
    }

    async fn fork(self: Arc<Self>, rules: Arc<str>) -> Result<Grammar> {
        let socket = spawn_blocking(move || self.grammars.fork(&self.model.text, &rules)).await??;
        Ok(Grammar::new(socket)?)
    }
}

impl Grammars {
    /// The socket of a new process, which has been given the `rules`. Blocks.
    fn fork(&self, text: &Text, rules: &str) -> Result<UnixStream> {
        let (mut ours, theirs) = UnixStream::pair()?;
        let mut parent = self.0.lock();
        parent.take_if(|(child, _)| !matches!(child.try_wait(), Ok(None)));
        let (_, control) = match &mut *parent {
            Some(running) => running,
            None => parent.insert(start(text)?),
        };
        let (mut space, sent) = ([MaybeUninit::uninit(); FD_SPACE], [theirs.as_fd()]);
        let mut extra = SendAncillaryBuffer::new(&mut space);
        extra.push(net::SendAncillaryMessage::ScmRights(&sent));
        net::sendmsg(control, &[IoSlice::new(&[0])], &mut extra, net::SendFlags::empty())?;
        drop((parent, theirs));
        ours.write_all(&frame(&rules))?;
        Ok(ours)
    }
}

fn start(text: &Text) -> Result<(Child, UnixStream)> {
    ensure!(!text.ends().is_empty(), "the model has no token that ends an answer");
    let (child, mut control) = spawn(COMMAND)?;
    control.write_all(&frame(&vocabulary(text)))?;
    Ok((child, control))
}

/// Runs one of this program's commands, with the other end of the socket as its input.
pub(super) fn spawn(command: &str) -> io::Result<(Child, UnixStream)> {
    let (control, theirs) = UnixStream::pair()?;
    // Once a new release has taken its place, this program has no other name.
    let path = std::env::current_exe().ok().filter(|it| it.exists());
    let child = Command::new(path.unwrap_or("/proc/self/exe".into()))
        .arg(command)
        // Ctrl-C goes to a whole group, and a gateway that stops still finishes its answers.
        .process_group(0)
        .stdin(OwnedFd::from(theirs))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()?;
    Ok((child, control))
}

/// Each token's bytes, and the tokens that end an answer. One with no bytes is never allowed.
fn vocabulary(text: &Text) -> (Vec<Vec<u8>>, Vec<u32>) {
    let suppressed: HashSet<_> = text.suppressed().iter().collect();
    let words = (0..text.vocabulary() as u32).map(|token| match text.shown(token) {
        _ if suppressed.contains(&token) => Vec::new(),
        _ if text.ends().contains(&token) => [&[SPECIAL][..], b"<end>"].concat(),
        shown if shown.contains(&SPECIAL) => Vec::new(),
        shown => shown.to_vec(),
    });
    (words.collect(), text.ends().to_vec())
}

impl Grammar {
    /// The memory that all but very large grammars are held to.
    pub const USUAL_BYTES: usize = 64 << 20;

    /// What a process is told, for an answer that keeps to what is `allowed`. None if that is any text.
    pub fn rules(text: &Text, allowed: &Allowed) -> Option<Rules> {
        if allowed.schema.is_none() && allowed.tools.is_empty() {
            return None;
        }
        let write =
            |it: &Allowed| serde_json::to_string(&(text.calls(), it)).expect("it is JSON").into();
        let loosest = || {
            let mut allowed = allowed.clone();
            allowed
                .tools
                .iter_mut()
                .filter(|it| !it.is_strict)
                .for_each(|it| it.schema = any_object());
            write(&allowed)
        };
        let strict = allowed.tools.iter().filter(|it| it.is_strict);
        Some(Rules {
            asked: write(allowed),
            tools: allowed.tools.len(),
            loosest: allowed.tools.iter().any(|it| !it.is_strict).then(loosest),
            strict_tools: strict.map(|it| format!("`{}`", it.name)).collect(),
        })
    }

    fn new(socket: UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let socket = tokio::net::UnixStream::from_std(socket)?;
        Ok(Self {
            socket,
            asked: Vec::new(),
            reply: None,
            cpu: Duration::ZERO,
            bytes: Self::USUAL_BYTES,
            spare: None,
            earlier_cpu: Duration::ZERO,
            strict_tools: Arc::default(),
            tools: 0,
        })
    }

    /// Has work begin on what may follow `answer`.
    pub(super) async fn ask(&mut self, answer: &[u32]) {
        if answer != self.asked && (self.reply().await.is_ok() || !answer.starts_with(&self.asked))
        {
            self.send(answer).await;
        }
    }

    async fn send(&mut self, answer: &[u32]) {
        let kept = answer.iter().zip(&self.asked).take_while(|(a, b)| a == b).count();
        (self.asked, self.reply) = (answer.to_vec(), None);
        // If the process has ended, reading will tell.
        _ = self.socket.write_all(&frame(&Question::Masks(kept, answer[kept..].into()))).await;
    }

    /// What would come of a `token` that the latest masks ban. None if no answer that fits goes on so.
    pub(super) async fn admission(&mut self, token: u32) -> Option<Admission> {
        self.reply().await.ok()?;
        _ = self.socket.write_all(&frame(&Question::Admission(token))).await;
        self.receive().await.ok()?
    }

    /// What may follow the answer last asked about, at first an empty one.
    /// An error stands until tokens are taken back.
    pub async fn reply(&mut self) -> Result<Masks, String> {
        let reply = self.read().await;
        let Some((completions, rules)) = self.spare.clone().filter(|_| reply.is_err()) else {
            return reply;
        };
        let next = completions.fork(rules).await;
        self.spare = None;
        let Ok(next) = next else { return reply };
        let (earlier_cpu, bytes, strict_tools) = (self.cpu, self.bytes, self.strict_tools.clone());
        let mut next = Self { earlier_cpu, bytes, strict_tools, tools: self.tools, ..next };
        if next.read().await.is_ok() && !self.asked.is_empty() {
            next.send(&self.asked).await;
        }
        *self = next;
        self.read().await
    }

    /// The reply of the process that it has now.
    async fn read(&mut self) -> Result<Masks, String> {
        if let Some(reply) = &self.reply {
            return reply.clone();
        }
        let reply = self.receive().await;
        self.reply.insert(reply).clone()
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, String> {
        let read = async {
            let mut bytes = vec![0; self.socket.read_u32_le().await.ok()? as usize];
            self.socket.read_exact(&mut bytes).await.ok()?;
            decode::<Reply<T>>(&bytes).ok()
        };
        let (cpu, bytes, reply) = read.await.unwrap_or_else(|| {
            let all = Duration::from_secs(allowance_s(self.tools, self.asked.len()));
            let suspects = match &self.strict_tools[..] {
                [] => String::new(),
                all => format!(" (the strict tools: {})", all.join(", ")),
            };
            (all, 0, Err(format!("it takes too much time or memory to follow{suspects}")))
        });
        (self.cpu, self.bytes) = (self.earlier_cpu + cpu, self.bytes.max(bytes));
        reply
    }
}

fn allowance_s(tools: usize, tokens: usize) -> u64 {
    CPU_S + (tools.min(TOOLS_COUNTED_MAX) / TOOLS_A_SECOND + tokens / TOKENS_A_SECOND) as u64
}

/// The process from which the others are forked. It ends with its gateway, and must have one thread.
pub fn serve_grammars() -> Result<()> {
    let mut control = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let tokens = Tokens::new(read_frame(&mut control)?)?;
    // SAFETY: ignoring a signal installs no handler. Children then leave no zombies.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_IGN) };
    loop {
        let mut space = [MaybeUninit::uninit(); FD_SPACE];
        let mut extra = RecvAncillaryBuffer::new(&mut space);
        net::recvmsg(
            &control,
            &mut [IoSliceMut::new(&mut [0])],
            &mut extra,
            net::RecvFlags::empty(),
        )?;
        let Some(RecvAncillaryMessage::ScmRights(mut sent)) = extra.drain().next() else {
            return Ok(());
        };
        let socket = sent.next().context("no socket came")?;
        // SAFETY: this process has one thread, so its copy holds no lock.
        if unsafe { libc::fork() } == 0 {
            limit(Resource::Core, 0)?;
            let shared_bytes = data_bytes();
            limit(Resource::Data, shared_bytes.unwrap_or(0) + FIRST_BYTES)?;
            rustix::process::nice(NICENESS)?;
            // If many fill the machine's memory together, the kernel is to end these first.
            _ = std::fs::write("/proc/self/oom_score_adj", "1000");
            let allow = |tools, tokens| limit(Resource::Cpu, allowance_s(tools, tokens));
            return follow(&tokens, socket.into(), allow, || confine(shared_bytes));
        }
    }
}

/// Holds this process to a little more memory than it has. Gives that limit, less what it was forked with.
fn confine(shared_bytes: Option<u64>) -> Result<usize> {
    let Some((shared, now)) = shared_bytes.zip(data_bytes()) else {
        return Ok(FIRST_BYTES as usize);
    };
    let own = (now.saturating_sub(shared) + GROWTH_BYTES).max(Grammar::USUAL_BYTES as u64);
    limit(Resource::Data, shared + own)?;
    Ok(own as usize)
}

/// What counts toward this process's [`Resource::Data`].
pub(super) fn data_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib: u64 = status.split_once("VmData:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib << 10)
}

pub(super) fn limit(what: Resource, to: u64) -> Result<()> {
    Ok(setrlimit(what, Rlimit { current: Some(to), ..getrlimit(what) })?)
}

impl Tokens {
    fn new((mut words, ends): (Vec<Vec<u8>>, Vec<u32>)) -> Result<Self> {
        let count = words.len() as u32;
        words.extend((0..SPECIAL).map(|byte| vec![byte]));
        words.extend(
            ["<mark>", "<own way>", "<in order>"].map(|it| [&[SPECIAL], it.as_bytes()].concat()),
        );
        let trie = TokTrie::from(&TokRxInfo::new(words.len() as u32, ends[0]), &words);
        let tokens: TokEnv = Arc::new(ApproximateTokEnv::new(trie.with_eos_tokens(&ends)));
        let mut factory = ParserFactory::new_simple(&tokens)?;
        let limits = factory.quiet().limits_mut();
        limits.verbose_errors = false;
        limits.initial_lexer_fuel *= LIMITS_FACTOR as u64;
        limits.step_lexer_fuel *= LIMITS_FACTOR as u64;
        limits.max_grammar_size *= LIMITS_FACTOR;
        limits.max_items_in_row *= LIMITS_FACTOR;
        limits.step_max_items *= LIMITS_FACTOR;
        Ok(Self { count, factory, unusual: Unusual::new(&trie), words })
    }

    fn spelling(&self, token: u32) -> Result<&[u8]> {
        let bytes = self.trie().token(token);
        let why = "the gateway's vocabulary is damaged in memory; its operator should restart it";
        ensure!(bytes == self.words[token as usize], why);
        Ok(bytes)
    }

    fn trie(&self) -> &TokTrie {
        self.factory.tok_env().tok_trie()
    }

    fn of_byte(&self, byte: u8) -> u32 {
        self.count + u32::from(byte)
    }

    fn mark(&self) -> u32 {
        self.of_byte(SPECIAL)
    }

    fn own_way(&self) -> u32 {
        self.mark() + 1
    }

    fn in_order(&self) -> u32 {
        self.mark() + 2
    }

    /// Leaves only the model's own in `tokens`.
    fn drop_the_parsers(&self, tokens: &mut SimpleVob) {
        (self.count..=self.in_order()).for_each(|it| tokens.disallow_token(it));
    }
}

/// Replies to one [`Grammar`] until it is dropped. `allow` gives the time for so many tools and tokens,
/// and `confine` limits the memory once the first mask is made.
fn follow(
    tokens: &Tokens,
    mut socket: UnixStream,
    allow: fn(usize, usize) -> Result<()>,
    confine: impl FnOnce() -> Result<usize>,
) -> Result<()> {
    allow(0, 0)?;
    let (format, mut allowed): (CallFormat, Allowed) =
        serde_json::from_str(&read_frame::<String>(&mut socket)?)?;
    let tools = allowed.tools.len();
    allow(tools, 0)?;
    let fresh = Matcher::new(compile(tokens, &format, &mut allowed));
    let (takes_first_blanks, is_bare) = (allowed.has_no_header(), format.is_bare());
    let begin = || {
        let mut follower = Follower::new(tokens, fresh.clone(), takes_first_blanks);
        follower.doubts_names = is_bare;
        follower
    };
    let validation = Validation::new(format, allowed).map_err(first_line);
    let (mut follower, mut answer, mut questions) = (begin(), Vec::new(), 0);
    let first = masks(tokens, &mut follower, None, &validation);
    write_reply(&mut socket, confine()?, first)?;
    loop {
        match read_frame(&mut socket)? {
            Question::Admission(token) => {
                let said = || String::from_utf8_lossy(follower.said());
                let ends_badly = tokens.trie().eos_tokens().contains(&token)
                    && !validation.as_ref().is_ok_and(|it| it.check(&said()).is_ok());
                write_reply(
                    &mut socket,
                    0,
                    if ends_badly { Ok(None) } else { follower.admission(token) },
                )?;
            }
            Question::Masks(mut kept, more) => {
                let goes_back = kept < answer.len();
                answer.splice(kept.., more);
                // Tokens that were taken back have had their time too.
                questions += 1;
                allow(tools, answer.len().max(questions))?;
                if goes_back {
                    (follower, kept) = (begin(), 0);
                }
                let pushed = answer[kept..].iter().try_for_each(|token| {
                    follower.push(*token)?.then_some(()).context("a token does not fit it")
                });
                let next = pushed.and_then(|()| {
                    masks(tokens, &mut follower, answer.last().copied(), &validation)
                });
                write_reply(&mut socket, 0, next)?;
            }
        }
    }
}

fn write_reply<T: Serialize>(
    socket: &mut UnixStream,
    bytes: usize,
    reply: Result<T>,
) -> Result<()> {
    let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into()?;
    Ok(socket.write_all(&frame::<Reply<T>>(&(cpu, bytes, reply.map_err(first_line))))?)
}

fn masks(
    tokens: &Tokens,
    follower: &mut Follower,
    latest: Option<u32>,
    validation: &Result<Validation, String>,
) -> Result<Masks> {
    let (mut mask, is_on_trial) = (follower.mask()?, follower.is_on_trial());
    let last = follower.said().last().copied();
    let mut unusual = tokens.unusual.among(&mask, &mut follower.matcher, latest, last)?;
    if let Some(in_order) = follower.mask_in_order()? {
        let mut others = mask.clone();
        others.sub(&in_order);
        unusual.or(&others);
    }
    tokens.drop_the_parsers(&mut mask);
    tokens.drop_the_parsers(&mut unusual);
    let validation = validation.as_ref().map_err(|why| anyhow!("{why}"))?;
    validate(validation, tokens.trie(), follower.said(), &mut mask)?;
    ensure!(is_on_trial || !mask.is_zero(), "nothing fits it");
    Ok(Masks {
        allowed: bytes_of(&mask),
        unusual: bytes_of(&unusual),
        quoting: tokens.unusual.quoting.clone(),
        is_on_trial,
    })
}

fn bytes_of(tokens: &SimpleVob) -> Bytes {
    tokens.as_slice().iter().flat_map(|bits| bits.to_le_bytes()).collect()
}

/// The parser of what is `allowed`, in which a tool that is not strict is loosened if need be.
fn compile(tokens: &Tokens, format: &CallFormat, allowed: &mut Allowed) -> Result<TokenParser> {
    let parser = |allowed: &Allowed| {
        let (frame, mut schemas) =
            (format.grammar(allowed).context("it is any text")?, Lark::default());
        if let Some(schema) = allowed.schema.as_ref().filter(|_| !allowed.must_call) {
            json::define(&mut schemas, "answer", schema, Subject::Answer)?;
        }
        for (index, tool) in allowed.tools.iter().enumerate() {
            let subject = Subject::Arguments { is_strict: tool.is_strict };
            json::define(&mut schemas, &format!("arguments{index}"), &tool.schema, subject)?;
        }
        if !allowed.tools.is_empty() {
            let subject = Subject::Arguments { is_strict: false };
            json::define(&mut schemas, "any_arguments", &any_object(), subject)?;
        }
        let marks = [
            (json::MARK_RULE, tokens.mark()),
            ("own_way", tokens.own_way()),
            (json::ORDER_RULE, tokens.in_order()),
        ];
        let marks = marks.map(|(rule, token)| format!("\n{rule}: <[{token}]>")).concat();
        let lark = format!("{frame}{marks}{}", schemas.into_text());
        tokens.factory.create_parser(TopLevelGrammar::from_lark(lark))
    };
    for tool in allowed.tools.iter_mut().filter(|it| !it.is_strict) {
        read_as_meant(&mut tool.schema);
        if !has_held_numbers(&tool.schema) {
            tool.schema = outline(&tool.schema);
        }
    }
    let all_as_asked = parser(allowed);
    if all_as_asked.is_ok() || allowed.tools.is_empty() {
        return all_as_asked;
    }
    let alone = |tool: &Tool| {
        parser(&Allowed { tools: vec![tool.clone()], must_call: true, ..Allowed::default() })
    };
    for tool in &mut allowed.tools {
        let Err(why) = alone(tool) else { continue };
        if tool.is_strict {
            bail!("{}: {why}", naming(tool));
        }
        tool.schema = outline(&tool.schema);
        if alone(tool).is_err() {
            tool.schema = any_object();
        }
    }
    parser(allowed)
}

/// Fails if `mask` lets an answer end that has `said` what its schemas forbid.
fn validate(
    validation: &Validation,
    trie: &TokTrie,
    said: &[u8],
    mask: &mut SimpleVob,
) -> Result<()> {
    if !mask.is_allowed(trie.eos_token()) {
        return Ok(());
    }
    let said = String::from_utf8_lossy(said);
    let Err(why) = validation.check(&said) else { return Ok(()) };
    // Only a number can be mended by going on, as from 0 to 0.5.
    trie.eos_tokens().iter().for_each(|end| mask.disallow_token(*end));
    if mask.is_zero() || validation.answer_in(&said).parse::<f64>().is_err() {
        Err(why)
    } else {
        Ok(())
    }
}

/// The rest of llguidance's errors quotes the grammar.
fn first_line(error: anyhow::Error) -> String {
    format!("{error:#}").lines().next().unwrap_or_default().to_owned()
}

pub(super) fn frame<T: Serialize>(message: &T) -> Vec<u8> {
    let body = encode(message);
    [&(body.len() as u32).to_le_bytes(), &body[..]].concat()
}

pub(super) fn read_frame<T: DeserializeOwned>(socket: &mut UnixStream) -> Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    socket.read_exact(&mut bytes)?;
    Ok(decode(&bytes)?)
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, thread};

    use hearthmesh_audit::Calibrated;
    use hearthmesh_model::{Model, language::tiny};
    use hearthmesh_text::{Allowed, CallReader, Part, Sampling};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use serde_json::{Value, json};

    use super::*;
    use crate::{
        generator::Generator,
        language::{Completion, Completions, Finish, Settings, published::published},
    };

    /// On a thread, since a test's program cannot serve grammars.
    fn grammar(text: &Text, allowed: &Allowed) -> Grammar {
        let (mut ours, theirs) = UnixStream::pair().unwrap();
        let tokens = Tokens::new(vocabulary(text)).unwrap();
        thread::spawn(move || follow(&tokens, theirs, |_, _| Ok(()), || Ok(0)));
        ours.write_all(&frame(&&*Grammar::rules(text, allowed).unwrap().asked)).unwrap();
        Grammar::new(ours).unwrap()
    }

    fn shared() -> Arc<Completions> {
        Completions::open(&Model::tiny(2), 4096, "Hello").unwrap().unwrap()
    }

    #[tokio::test]
    async fn a_schema_is_kept_through_any_rows_and_any_rewinds() {
        let word = json!({ "type": "string", "pattern": "^[a-z ]{3,9}$" });
        let schema = json!({ "type": "array", "items": word, "minItems": 4, "maxItems": 4 });
        let (shared, allowed) = (shared(), Allowed { schema: Some(schema), ..Allowed::default() });
        for seed in 0..30 {
            let (mut rng, sampling) =
                (StdRng::seed_from_u64(seed), Sampling { seed, ..Sampling::default() });
            let settings = Settings {
                sampling,
                max_tokens: 200,
                stops: vec!["e".into()],
                allowed: allowed.clone(),
                ..Settings::default()
            };
            let (mut answer, mut reader) = Completion::new(shared.clone(), settings);
            answer.grammar = Some(grammar(&shared.model.text, &allowed));
            let mut released = 0;
            loop {
                let goes_on =
                    answer.pick(shared.model.embed(&[rng.random_range(0..300)])).await.is_some();
                let count = rng.random_range(released..=answer.picked());
                if rng.random_ratio(1, 4) && count < answer.picked() {
                    answer.rewind(count);
                } else if !goes_on {
                    break answer.release(answer.picked(), None);
                } else if rng.random_ratio(1, 3) {
                    released = count;
                    answer.release(count, None);
                }
            }
            let pieces: Vec<_> = std::iter::from_fn(|| reader.pieces.try_recv().ok()).collect();
            assert_eq!(pieces.last().unwrap().finish, Some(Finish::Stop));
            let text: String = pieces.into_iter().map(|piece| piece.text).collect();
            let words: [String; 4] = serde_json::from_str(&text).expect(&text);
            assert!(words.iter().all(|word| (3..=9).contains(&word.len())), "{text}");
        }
    }

    #[test]
    fn a_flipped_bit_in_a_grammars_vocabulary_fails_the_answers_that_have_that_token() {
        let text = &shared().model.text;
        let (mut tokens, seven) =
            (Tokens::new(vocabulary(text)).unwrap(), text.encode("7").unwrap()[0]);
        tokens.words[seven as usize][0] ^= 1;
        let mut allowed =
            Allowed { schema: Some(json!({ "type": "integer" })), ..Allowed::default() };
        let mut follower = Follower::new(
            &tokens,
            Matcher::new(compile(&tokens, text.calls(), &mut allowed)),
            true,
        );
        assert!(follower.push(text.encode("1").unwrap()[0]).unwrap());
        assert!(follower.push(seven).unwrap_err().to_string().contains("damaged"));
    }

    #[tokio::test]
    async fn a_model_that_may_call_is_free_until_it_begins_to() {
        let (shared, schema) =
            (shared(), json!({ "properties": { "to": { "type": "string" } }, "type": "object" }));
        let tools = ["go", "go_on"].map(|name| Tool::new(name, &schema, true).unwrap()).to_vec();
        let call = |name, to: Value| call(name, &json!({ "to": to }).to_string());
        let (one, other) = (call("go", json!("}\\\"{")), call("go_on", json!("é")));
        for (said, parallel, wanted) in [
            ("<tool_call>{body}".to_owned(), true, Some("<tool_call>{body}")),
            ("a <tool> <tool_c".to_owned(), true, Some("a <tool> <tool_c")),
            (format!("<<{one}\n{other}"), true, Some(r#"<<|go{"to":"}\\\"{"}|go_on{"to":"é"}"#)),
            (format!("{one}\n{other}"), false, None),
            (
                format!("{other}{other}").replace([' ', '\n'], ""),
                true,
                Some(r#"|go_on{"to":"é"}|go_on{"to":"é"}"#),
            ),
            (
                other.replace("{\"name", "{\n  \"name").replace(", ", ",\n  "),
                true,
                Some(r#"|go_on{"to":"é"}"#),
            ),
            (r#"<tool_call>{"arguments": {}, "name": "go"}</tool_call>"#.into(), true, None),
            (format!("So {}", call("stay", json!(""))), true, None),
            (format!("So {}", call("go", json!(1))), true, None),
            (one[..one.len() - 1].to_owned(), true, None),
        ] {
            let allowed = Allowed { tools: tools.clone(), parallel, ..Allowed::default() };
            assert_eq!(
                read(&shared.model.text, &allowed, &said).await.as_deref(),
                wanted,
                "{said}"
            );
        }
    }

    #[tokio::test]
    async fn a_call_to_a_tool_that_is_not_on_offer_keeps_its_name() {
        let tools = vec![Tool::new("charge", &Value::Null, false).unwrap()];
        let allowed = Allowed { tools, ..Allowed::default() };
        let given = read(&shared().model.text, &allowed, &call("refund", "{}")).await;
        assert_eq!(given.as_deref(), Some("|refund{}"));
    }

    #[tokio::test]
    async fn a_call_in_a_format_that_cannot_be_read_is_refused_by_name() {
        let tools = vec![Tool::new("go", &Value::Null, false).unwrap()];
        for (family, start) in [
            ("qwen3_coder", "<tool_call>\n<function=go"),
            ("qwen3_coder", "I will.\n<function=go"),
            ("qwen3_coder_next", "<tool_call>\n<function=go"),
            ("minicpm5", "<function name=\"go"),
            ("glm4moe", "<tool_call>go"),
        ] {
            let text = published(family);
            let allowed =
                Allowed { tools: tools.clone(), thinking: text.thinking(""), ..Allowed::default() };
            let mut grammar = grammar(&text, &allowed);
            grammar.ask(&text.encode(&format!("{start}>")).unwrap()).await;
            let refusal = grammar.reply().await.expect_err(family);
            assert!(refusal.contains(start.lines().last().unwrap()), "{refusal}");

            let mark = start.lines().last().unwrap();
            grammar.ask(&text.encode(&format!("{start}ne>")).unwrap()).await;
            let refusal = grammar.reply().await.expect_err("the tool is not on offer");
            assert!(refusal.contains(&format!("{mark}ne")), "{refusal}");

            for quoted in [format!("Write `{mark}ne>`."), format!("```\n{mark}ne>\n```")] {
                assert_eq!(read(&text, &allowed, &quoted).await, Some(quoted));
            }
            assert_eq!(read(&text, &allowed, &call("go", "{}")).await.as_deref(), Some("|go{}"));
        }
    }

    #[tokio::test]
    #[should_panic(expected = "breaks its schema")]
    async fn known_issue_a_call_to_a_tool_that_is_not_strict_can_break_its_schema() {
        let schema = json!({ "properties": { "v": { "uniqueItems": true } } });
        let allowed =
            Allowed { tools: vec![Tool::new("go", &schema, false).unwrap()], ..Allowed::default() };
        let given = read(&shared().model.text, &allowed, &call("go", r#"{"v":[1,1]}"#)).await;
        assert!(given.is_none(), "it breaks its schema");
    }

    /// What a user gets of all that is `said`, if the grammar allows that.
    async fn read(text: &Text, allowed: &Allowed, said: &str) -> Option<String> {
        let mut grammar = grammar(text, allowed);
        let tokens = [&text.encode(said).unwrap(), &text.ends()[..1]].concat();
        for (place, token) in tokens.iter().map(|it| *it as usize).enumerate() {
            grammar.ask(&tokens[..place]).await;
            grammar
                .reply()
                .await
                .ok()
                .filter(|it| it.allowed[token / 8] >> (token % 8) & 1 == 1)?;
        }
        let parts = CallReader::new(text.calls(), allowed).push(said, true).into_iter();
        let read = parts.map(|part| match part {
            Part::Thought(thought) => format!("({thought})"),
            Part::Words(words) => words,
            Part::Call(name) => format!("|{name}"),
            Part::Argument(letter) => letter.into(),
        });
        Some(read.collect())
    }

    fn call(name: &str, arguments: &str) -> String {
        format!("<tool_call>\n{{\"name\": \"{name}\", \"arguments\": {arguments}}}\n</tool_call>")
    }

    #[tokio::test]
    async fn thinking_is_free_and_what_follows_it_has_its_form() {
        let mut metadata = tiny().metadata;
        metadata.set_text("tokenizer.chat_template", "<think>");
        let text = Text::new(&metadata).unwrap();
        let (begun, optional) = (text.thinking("<think>\n"), text.thinking(""));
        let json = Allowed { schema: Some(json!({ "type": "integer" })), ..Allowed::default() };
        let may = Allowed {
            tools: vec![Tool::new("go", &Value::Null, true).unwrap()],
            ..Allowed::default()
        };
        let must = Allowed { must_call: true, ..may.clone() };
        let (go, stay) = (call("go", "{}"), call("stay", "{}"));
        for (allowed, thinking, said, wanted) in [
            (&json, begun, "a 1\n</think>\n\n7".to_owned(), Some("(a 1)7".to_owned())),
            (&json, begun, "7".into(), None),
            (&json, begun, "a</think>b".into(), None),
            (&json, optional, "<think>a</think>7".into(), Some("(a)7".into())),
            (&json, optional, "\n<think>a</think>7".into(), None),
            (&json, optional, "7".into(), Some("7".into())),
            (&must, begun, format!("a</think>\n\n{go}"), Some("(a)|go{}".into())),
            (&must, begun, "a</think>b".into(), None),
            (&must, optional, go.clone(), Some("|go{}".into())),
            (&may, begun, "cut short".into(), Some("(cut short)".into())),
            (&may, begun, format!("{stay}</think>b{go}"), Some(format!("({stay})b|go{{}}"))),
            (&may, optional, format!("\n<think>{stay}</think>b"), Some(format!("({stay})b"))),
            (&may, optional, format!("<think>a</think>{stay}"), None),
            (&may, optional, format!("b <think>{stay}"), None),
            (&may, optional, format!("b{go}"), Some("b|go{}".into())),
        ] {
            let allowed = Allowed { thinking, ..allowed.clone() };
            assert_eq!(read(&text, &allowed, &said).await, wanted, "{said}");
        }
    }

    #[tokio::test]
    async fn thinking_is_told_from_a_list_and_from_a_call_that_has_no_mark() {
        let template = "{{ tools | tojson }}{# [THINK] #}{% for m in messages %}({{ m.content }}\
            {% if m.tool_calls %}{{ m.tool_calls[0].function | tojson }}{% endif %}){% endfor %}";
        let mut metadata = tiny().metadata;
        metadata.set_text("tokenizer.chat_template", template);
        let text = Text::new(&metadata).unwrap();
        let thinks = Allowed { thinking: text.thinking(""), ..Allowed::default() };
        let list = Allowed { schema: Some(json!({ "type": "array" })), ..thinks.clone() };
        let may = Allowed { tools: vec![Tool::new("go", &Value::Null, true).unwrap()], ..thinks };
        for (allowed, said, wanted) in [
            (&list, "[1]", Some("[1]")),
            (&list, "[THINK]a[/THINK][1]", Some("(a)[1]")),
            (&may, "[THINK]a[/THINK]\n\n{\"name\": \"go\", \"arguments\": {}}", Some("(a)|go{}")),
            (&may, "[THINK]a[/THINK]\n\n{\"name\": \"go\", \"arguments\": []}", None),
            (&may, r#"{"name":"go","arguments":{}}"#, Some("|go{}")),
            (&may, r#"{"name": "Ada", "age": 3}"#, Some(r#"{"name": "Ada", "age": 3}"#)),
            (&may, r#"{"name": "go", "age": 3}"#, Some(r#"{"name": "go", "age": 3}"#)),
            (&may, "[THINK]a[/THINK]b", Some("(a)b")),
        ] {
            assert_eq!(read(&text, allowed, said).await.as_deref(), wanted, "{said}");
        }
    }

    #[tokio::test]
    async fn a_call_in_channels_is_held_to_its_schema_under_any_header() {
        let mut metadata = tiny().metadata;
        metadata.set_text("tokenizer.chat_template", "<|channel|>final<|message|>");
        let text = Text::new(&metadata).unwrap();
        let tools = vec![Tool::new("go", &Value::Null, true).unwrap()];
        let allowed = Allowed { tools, thinking: text.thinking(""), ..Allowed::default() };
        let thought = "<|channel|>analysis<|message|>a<|end|><|start|>assistant";
        for header in
            [" to=functions.go<|channel|>commentary json", "<|channel|>analysis to=functions.go"]
        {
            for (thoughts, wanted) in [(0, "|go{}"), (1, "(a)|go{}"), (2, "(a)(\n\na)|go{}")] {
                let said = format!("{}{header}<|message|>", thought.repeat(thoughts));
                assert_eq!(
                    read(&text, &allowed, &format!("{said}{{}}")).await.as_deref(),
                    Some(wanted)
                );
                assert_eq!(read(&text, &allowed, &format!("{said}[]")).await, None, "{said}");
            }
        }
    }

    #[tokio::test]
    async fn a_tool_that_is_not_strict_is_followed_as_far_as_it_can_be() {
        let (shared, word) = (shared(), json!({ "type": "string" }));
        let having = |it: &Value| json!({ "properties": { "v": it }, "required": ["v"] });
        let plain = having(&json!({ "type": "string", "pattern": "^a$" }));
        // Each with a value that fits, and one that even its outline forbids.
        for (schema, fitting, unfit) in [
            (
                json!({ "type": "array", "items": word, "uniqueItems": true }),
                r#"["a"]"#,
                Some("[1]"),
            ),
            (
                json!({ "type": "object", "propertyNames": word, "additionalProperties": word }),
                "{}",
                Some("1"),
            ),
            (json!({ "type": "string", "format": "path" }), r#""/""#, Some("1")),
            (json!({ "type": "string", "pattern": "^(?!-)[a-z-]+$" }), r#""a""#, Some("1")),
            (
                json!({ "oneOf": [having(&word), { "required": ["w"], "type": "object" }], "type": "object" }),
                r#"{"w":1}"#,
                Some("1"),
            ),
            (json!({ "type": "string", "not": { "const": "" } }), r#""a""#, Some("1")),
            (json!({ "type": "string", "required": true, "nullable": true }), r#""a""#, Some("1")),
            (
                json!({ "type": "integer", "enum": [1_u64 << 60 | 1] }),
                "1152921504606846977",
                Some("[]"),
            ),
            (json!({ "type": "any" }), "1", None),
            (json!({ "$ref": "#/$defs/Lost" }), "1", None),
            (json!({ "$ref": "schemas/elsewhere.json" }), "1", None),
            (json!({ "not": {} }), "1", None),
        ] {
            let offer = |is_strict| {
                let tools = [("odd", &having(&schema), is_strict), ("plain", &plain, false)];
                let tools = tools
                    .map(|(name, schema, is_strict)| Tool::new(name, schema, is_strict).unwrap());
                Allowed { tools: tools.into(), ..Allowed::default() }
            };
            let (text, allowed) = (&shared.model.text, offer(false));
            let may_call = async |name, value: &str| {
                read(text, &allowed, &call(name, &format!(r#"{{"v":{value}}}"#))).await.is_some()
            };
            assert!(may_call("odd", fitting).await, "{schema}");
            assert!(
                unfit.is_none() || !may_call("odd", unfit.unwrap_or_default()).await,
                "{schema}"
            );
            assert!(may_call("plain", r#""a""#).await && !may_call("plain", r#""b""#).await);
            let refusal = grammar(text, &offer(true)).reply().await.expect_err(&schema.to_string());
            assert!(refusal.starts_with("in the tool `odd`"), "{refusal}");
        }
    }
}
