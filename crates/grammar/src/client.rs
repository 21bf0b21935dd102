//! The gateway's end of each answer's process.

use std::{
    io::{self, IoSlice, Write},
    mem::MaybeUninit,
    os::{fd::AsFd, unix::net::UnixStream},
    process::Child,
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use hearthmesh_text::{Allowed, Text};
use parking_lot::Mutex;
use rustix::net::{self, SendAncillaryBuffer};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    task::spawn_blocking,
};

use crate::{
    loosening::any_object,
    messages::{Choice, Failure, Question, Reply, USUAL_BYTES, Verdict, allowance_s},
    parser::{Tokens, vocabulary},
    plan::{Terms, Wishes},
    process::{frame, spawn},
    server::{FD_SPACE, follow},
};

/// The program's command that runs [`serve_grammars`](crate::serve_grammars).
const COMMAND: &str = "grammars";

/// What an answer's process is told.
#[derive(Clone)]
pub struct Rules {
    asked: Arc<str>,
    /// The same with any arguments for the tools that are not strict, if their schemas could end the process.
    loosest: Option<Arc<str>>,
    /// The tools that may be at fault if it ends.
    strict_tools: Arc<[String]>,
    /// How many it has in all.
    tools: usize,
}

impl Rules {
    /// For an answer that keeps to what is `allowed`. None if that is any text.
    pub fn new(text: &Text, allowed: &Allowed, wishes: Wishes) -> Option<Self> {
        if allowed.schema.is_none() && allowed.tools.is_empty() {
            return None;
        }
        let write = |is_loosest: bool| {
            let mut terms =
                Terms { format: text.calls().clone(), allowed: allowed.clone(), wishes };
            let loose = terms.allowed.tools.iter_mut().filter(|it| is_loosest && !it.is_strict);
            loose.for_each(|it| it.schema = any_object());
            serde_json::to_string(&terms).expect("it is JSON").into()
        };
        let strict = allowed.tools.iter().filter(|it| it.is_strict);
        Some(Self {
            asked: write(!wishes.coerces),
            loosest: (wishes.coerces && allowed.tools.iter().any(|it| !it.is_strict))
                .then(|| write(true)),
            strict_tools: strict.map(|it| format!("`{}`", it.name)).collect(),
            tools: allowed.tools.len(),
        })
    }
}

/// Starts the process from which the others are forked when it is first needed, and again if it ends.
#[derive(Clone)]
pub struct Grammars {
    model: Arc<dyn AsRef<Text> + Send + Sync>,
    parent: Arc<Mutex<Option<(Child, UnixStream)>>>,
}

impl Grammars {
    /// For the answers of this `model`.
    pub fn new(model: Arc<dyn AsRef<Text> + Send + Sync>) -> Self {
        Self { model, parent: Arc::default() }
    }

    /// Starts to follow the `rules`, for one answer.
    pub async fn start(&self, rules: Rules) -> Result<Grammar> {
        let socket = self.fork(rules.asked.clone()).await?;
        Ok(Grammar::new(socket, rules, Some(self.clone()))?)
    }

    /// The socket of a new process, which has been given the `terms`.
    async fn fork(&self, terms: Arc<str>) -> Result<UnixStream> {
        let this = self.clone();
        spawn_blocking(move || {
            let (mut ours, theirs) = UnixStream::pair()?;
            this.hand_over(theirs)?;
            ours.write_all(&frame(&terms))?;
            Ok(ours)
        })
        .await?
    }

    fn hand_over(&self, socket: UnixStream) -> Result<()> {
        let mut parent = self.parent.lock();
        parent.take_if(|(child, _)| !matches!(child.try_wait(), Ok(None)));
        let (_, control) = match &mut *parent {
            Some(running) => running,
            None => parent.insert(start_parent((*self.model).as_ref())?),
        };
        let (mut space, sent) = ([MaybeUninit::uninit(); FD_SPACE], [socket.as_fd()]);
        let mut extra = SendAncillaryBuffer::new(&mut space);
        extra.push(net::SendAncillaryMessage::ScmRights(&sent));
        net::sendmsg(control, &[IoSlice::new(&[0])], &mut extra, net::SendFlags::empty())?;
        Ok(())
    }
}

fn start_parent(text: &Text) -> Result<(Child, UnixStream)> {
    ensure!(!text.ends().is_empty(), "the model has no token that ends an answer");
    let (child, mut control) = spawn(COMMAND)?;
    control.write_all(&frame(&vocabulary(text)))?;
    Ok((child, control))
}

/// One answer's process. It ends when this is dropped.
pub struct Grammar {
    socket: BufReader<tokio::net::UnixStream>,
    rules: Rules,
    /// For another process with the loosest rules, if this one ends.
    spare: Option<Grammars>,
    /// The answer's tokens, each with the paths at which it was coerced.
    taken: Vec<(Choice, Vec<String>)>,
    /// How many of them the process has. None until its first reply has been read.
    known: Option<usize>,
    failure: Option<Failure>,
    /// The processor time that it had taken by its latest reply.
    pub cpu: Duration,
    /// That of the process whose place it took.
    earlier_cpu: Duration,
    /// The most memory that it can take, as far as that is known.
    pub bytes: usize,
}

impl Grammar {
    /// The memory that all but very large grammars are held to.
    pub const USUAL_BYTES: usize = USUAL_BYTES;

    fn new(socket: UnixStream, rules: Rules, spare: Option<Grammars>) -> io::Result<Self> {
        Ok(Self {
            socket: asynchronous(socket)?,
            rules,
            spare,
            taken: Vec::new(),
            known: None,
            failure: None,
            cpu: Duration::ZERO,
            earlier_cpu: Duration::ZERO,
            bytes: USUAL_BYTES,
        })
    }

    /// One on a thread, under no limits, for a test's program, which cannot serve grammars.
    pub fn on_a_thread(text: &Text, rules: Rules) -> Result<Self> {
        let ((mut ours, theirs), tokens) = (UnixStream::pair()?, Tokens::new(vocabulary(text))?);
        thread::spawn(move || follow(&tokens, theirs, |_, _| Ok(()), || Ok(0)));
        ours.write_all(&frame(&rules.asked))?;
        Ok(Self::new(ours, rules, None)?)
    }

    /// Why its rules cannot be followed, or the answer be given with the latest token that was offered.
    pub async fn failure(&mut self) -> Option<&Failure> {
        if self.known.is_none() {
            self.known = Some(0);
            self.failure = match self.receive().await {
                Some(Verdict::Taken(step)) => step.failure,
                _ => Some(self.note_the_end()),
            };
        }
        self.failure.as_ref()
    }

    /// The paths at which a mask has chosen. One may come several times.
    pub fn coerced(&self) -> impl Iterator<Item = &String> {
        self.taken.iter().flat_map(|it| &it.1)
    }

    /// Offers the answer's token at `place`, and forgets any that it had from there on. The answer is cut short
    /// after one that `is_last`.
    pub async fn offer(&mut self, place: usize, choice: Choice, is_last: bool) -> Verdict {
        self.failure().await;
        self.taken.truncate(place);
        let mut verdict = self.ask(choice, is_last).await;
        if verdict.is_none() && self.loosen().await.is_some() {
            verdict = self.ask(choice, is_last).await;
        }
        let verdict = verdict.unwrap_or_else(|| self.note_the_end().into());
        if let Verdict::Taken(step) = &verdict {
            self.taken.push((choice, step.coerced.clone()));
            self.failure.clone_from(&step.failure);
        }
        self.known = Some(self.taken.len());
        verdict
    }

    /// None if the process has ended.
    async fn ask(&mut self, choice: Choice, is_last: bool) -> Option<Verdict> {
        let kept = self.known?.min(self.taken.len());
        let more = self.taken[kept..].iter().map(|it| it.0).chain([choice]).collect();
        self.socket.write_all(&frame(&Question { kept, more, is_last })).await.ok()?;
        self.receive().await
    }

    async fn receive(&mut self) -> Option<Verdict> {
        let mut bytes = vec![0; self.socket.read_u32_le().await.ok()? as usize];
        self.socket.read_exact(&mut bytes).await.ok()?;
        let Reply { cpu, bytes, verdict } = postcard::from_bytes(&bytes).ok()?;
        (self.cpu, self.bytes) = (self.earlier_cpu + cpu, self.bytes.max(bytes));
        Some(verdict)
    }

    /// Goes on in another process, with the loosest rules.
    async fn loosen(&mut self) -> Option<()> {
        let (grammars, terms) = self.spare.take().zip(self.rules.loosest.clone())?;
        self.note_the_end();
        self.socket = asynchronous(grammars.fork(terms).await.ok()?).ok()?;
        (self.earlier_cpu, self.known) = (self.cpu, Some(0));
        self.receive().await.map(drop)
    }

    /// A process that has ended counts as having taken all its time.
    fn note_the_end(&mut self) -> Failure {
        let all = Duration::from_secs(allowance_s(self.rules.tools, self.taken.len()));
        self.cpu = self.earlier_cpu + all;
        let suspects = match &self.rules.strict_tools[..] {
            [] => String::new(),
            all => format!(" (the strict tools: {})", all.join(", ")),
        };
        Failure::of(format_args!("it takes too much time or memory to follow{suspects}"))
    }
}

fn asynchronous(socket: UnixStream) -> io::Result<BufReader<tokio::net::UnixStream>> {
    socket.set_nonblocking(true)?;
    tokio::net::UnixStream::from_std(socket).map(BufReader::new)
}
