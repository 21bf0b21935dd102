//! `hearthmesh run`: a whole pool on this machine, with each node a process of its own.

use std::{
    env,
    ffi::OsString,
    fs::{self, File},
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use hearthmesh_host::{
    disk,
    http::{Channel, get, is_forbidden},
    operator::{PoolDir, Role},
};
use hearthmesh_protocol::{Peer, Pool};
use hearthmesh_system::{ask_to_stop, spawn_dependent};
use serde_json::Value;
use tokio::{task::spawn_blocking, time::sleep};

use super::{Outcome, stop_signal};
use crate::settings::PoolArgs;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Then a node is killed, which it survives.
const STOP_WAIT: Duration = Duration::from_secs(10);
const LOG_LINES_SHOWN: usize = 5;
const TOKEN_FILE: &str = "token";

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` made. The nodes' disks and logs go to DIR/run, from where it resumes
    dir: PathBuf,
    /// Only the pool's own nodes, with their logs on this command's output. It needs no issuer's key
    #[arg(long, conflicts_with = "for_volunteers")]
    no_volunteers: bool,
    /// Options for each volunteer, such as --class q8
    #[arg(trailing_var_arg = true, allow_hyphen_values = true, value_name = "OPTIONS")]
    for_volunteers: Vec<OsString>,
}

struct Node {
    name: String,
    child: Child,
    log: PathBuf,
}

/// The processes. They stop when it is dropped.
struct LocalPool {
    dir: PoolDir,
    /// Holds all that a run writes.
    folder: PathBuf,
    /// Whether nodes write to this command's own output.
    shows_logs: bool,
    trusted: Vec<Node>,
    volunteers: Vec<Node>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<Outcome> {
    let (folder, dir) = (args.dir.join("run"), PoolDir(args.dir));
    let pool = match args.no_volunteers {
        true => PoolArgs { pool: dir.pool_file() }.load(),
        false => dir.open().map(|it| it.0),
    };
    let pool = pool.context("give the folder that `hearthmesh init` made")?;
    disk::claim(&folder)?;
    disk::make_private(&folder);
    let mut local = LocalPool {
        dir,
        folder,
        shows_logs: args.no_volunteers,
        trusted: Vec::new(),
        volunteers: Vec::new(),
    };
    let serve = async {
        if args.no_volunteers {
            local.start_trusted(&pool)?;
            eprintln!("{}", local.first_failure().await);
            return Ok(Outcome::Failed);
        }
        let token = local.token()?;
        local.start_trusted(&pool)?;
        local.start_volunteers(&pool, &args.for_volunteers)?;
        say!("Starting {} stages. The logs are in {}.", pool.stages, local.folder.display());
        let url = pool.gateways[0].url.trim_end_matches('/');
        let failure = tokio::select! {
            failure = local.first_failure() => failure,
            is_good = until_up(&pool.gateways[0], &token) => {
                announce(&pool, url, &if is_good { token.clone() } else { local.new_token()? });
                local.first_failure().await
            }
        };
        eprintln!("{failure}");
        Ok(Outcome::Failed)
    };
    tokio::select! {
        biased;
        stopped = stop_signal() => stopped.map(|()| Outcome::Fine),
        failed = serve => failed,
    }
}

/// Returns once answers are audited, with whether `token` is still good. It may have been revoked, or its issuer replaced.
async fn until_up(gateway: &Peer, token: &str) -> bool {
    let url = gateway.url.trim_end_matches('/');
    let ask = |url: String| spawn_blocking(move || is_up(&url));
    while !matches!(ask(url.into()).await, Ok(Ok(true))) {
        sleep(LOOK_EVERY).await;
    }
    let list = Channel::to(gateway).showing(token).at("v1/tainted");
    let is_refused = move || list.get().is_err_and(|it| is_forbidden(&it));
    !spawn_blocking(is_refused).await.is_ok_and(|it| it)
}

/// Says how to use the pool.
fn announce(pool: &Pool, url: &str, token: &str) {
    say!("The pool is up: {url}/");
    if pool.manifest.is_empty() {
        say!("\nFor a program:\n  export GATEWAY={url}\n  export TOKEN={token}");
    } else {
        say!("\nTo chat, open {url}/#token={token}");
        say!(
            "\nFor a program:\n  export OPENAI_BASE_URL={url}/v1\n  export OPENAI_API_KEY={token}"
        );
    }
    say!("\nCtrl-C stops it.");
}

fn is_up(url: &str) -> Result<bool> {
    get(&format!("{url}/readyz"))?;
    let status = get(&format!("{url}/v1/status"))?.read_to_vec()?;
    Ok(serde_json::from_slice::<Value>(&status)?["auditing"] == true)
}

impl LocalPool {
    fn start_trusted(&mut self, pool: &Pool) -> Result<()> {
        for role in Role::ALL {
            for seat in 0..role.peers(pool).len() {
                let mut command = self.command(&[&role.to_string()])?;
                command.arg("--key").arg(self.dir.key_file(role, seat));
                self.trusted.push(self.spawn(format!("{role}-{seat}"), command)?);
            }
        }
        if pool.relay.is_some() {
            let mut command = self.command(&["relay"])?;
            command.arg("--key").arg(self.dir.relay_key_file());
            self.trusted.push(self.spawn("relay".into(), command)?);
        }
        Ok(())
    }

    fn start_volunteers(&mut self, pool: &Pool, for_volunteers: &[OsString]) -> Result<()> {
        let stages = 1..=pool.stages;
        for (cell, stage) in
            pool.cells().flat_map(|it| stages.clone().map(move |stage| (it, stage)))
        {
            let name = match cell.is_first() {
                true => format!("stage-{stage}"),
                false => format!("cell-{cell}-stage-{stage}"),
            };
            let invite = ["invite", "--stage", &stage.to_string(), "--cell", &cell.to_string()];
            let invitation = self.issue_once(&format!("{name}.invitation"), &invite)?;
            let mut command = self.command(&["volunteer"])?;
            command.arg("--key").arg(self.folder.join(format!("{name}.key")));
            command.args(for_volunteers).env("HEARTHMESH_INVITATION", invitation);
            self.volunteers.push(self.spawn(name, command)?);
        }
        Ok(())
    }

    fn command(&self, words: &[&str]) -> Result<Command> {
        let mut command = Command::new(env::current_exe()?);
        command.args(words).env("HEARTHMESH_POOL", self.dir.pool_file()).stdin(Stdio::null());
        Ok(command)
    }

    fn token(&self) -> Result<String> {
        self.issue_once(TOKEN_FILE, &["token", "owner", "--rate", "0"])
    }

    fn new_token(&self) -> Result<String> {
        fs::remove_file(self.folder.join(TOKEN_FILE))?;
        self.token()
    }

    /// What that command printed when the pool first ran, which is kept in `file`.
    fn issue_once(&self, file: &str, words: &[&str]) -> Result<String> {
        let path = self.folder.join(file);
        if !fs::metadata(&path).is_ok_and(|it| it.len() > 0) {
            let made = self.command(words)?.output()?;
            ensure!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr).trim());
            disk::replace(&path, &[&made.stdout])?;
        }
        Ok(fs::read_to_string(path)?.trim().into())
    }

    fn spawn(&self, name: String, mut command: Command) -> Result<Node> {
        let (home, log) = (self.folder.join(&name), self.folder.join(&name).join("log"));
        fs::create_dir_all(&home)?;
        let file = File::create(&log)?;
        command.env("HEARTHMESH_DATA_DIR", home.join("data"));
        if !self.shows_logs {
            command.stdout(file.try_clone()?).stderr(file);
        }
        let child =
            spawn_dependent(&mut command).with_context(|| format!("cannot start {name}"))?;
        Ok(Node { name, child, log })
    }

    /// Waits for a node to end, and gives its last words.
    async fn first_failure(&mut self) -> String {
        loop {
            for node in self.trusted.iter_mut().chain(&mut self.volunteers) {
                if !node.is_running() {
                    let log = fs::read_to_string(&node.log).unwrap_or_default();
                    let lines = Vec::from_iter(log.lines());
                    let from = lines.iter().rposition(|it| it.starts_with("error: "));
                    let from = from.unwrap_or(lines.len().saturating_sub(LOG_LINES_SHOWN));
                    return format!("{} has ended:\n{}", node.name, lines[from..].join("\n"));
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Node {
    fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }
}

impl Drop for LocalPool {
    /// Volunteers go first, since they wait for their last hops to be audited.
    fn drop(&mut self) {
        for nodes in [&mut self.volunteers, &mut self.trusted] {
            nodes.iter_mut().for_each(|node| ask_to_stop(&mut node.child));
            let asked = Instant::now();
            for node in nodes {
                while node.is_running() && asked.elapsed() < STOP_WAIT {
                    std::thread::sleep(LOOK_EVERY);
                }
                _ = node.child.kill();
                _ = node.child.wait();
            }
        }
    }
}
