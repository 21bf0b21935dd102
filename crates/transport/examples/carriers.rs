//! What each carrier costs the node that holds many links, as a gateway does.
//!
//!     cargo run --release -p hearthmesh-transport --example carriers -- tcp 1000
//!
//! This process listens and is measured. A child of it dials from as many keys, then calls over the
//! links in turn at a steady rate, so that no message shares a wake-up with another. Linux only.

use std::{
    env, fs,
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use hearthmesh_protocol::{Address, Identity, PublicKey};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Listen, Reply};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    time::{interval, sleep},
};

/// A ping, the median activation in 16 bits, and the largest in 32.
const SIZES: [usize; 3] = [100, 5_000, 262_144];
const CALLS: usize = 3000;
const LONG: Duration = Duration::from_secs(60);

struct Echo;

impl Handler for Echo {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: 1 << 20 }
    }

    fn on_message(&self, _: &Link, body: Bytes, reply: Option<Reply>) {
        reply.into_iter().for_each(|reply| reply.send(body.clone()));
    }
}

fn listener() -> Identity {
    Identity::from_seed([1; 32])
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<_> = env::args().collect();
    let usage = "give tcp or quic, and the number of links";
    let quic = args.get(1).ok_or(usage)? == "quic";
    let links: usize = args.get(2).ok_or(usage)?.parse()?;
    if let Some(address) = args.get(3) {
        let tcp = Address::Tcp(address.clone());
        return dial(
            if quic { Address::Quic { direct: vec![address.parse()?], start: 0 } } else { tcp },
            links,
        )
        .await;
    }

    let mut last = Usage::now();
    let local = ([127, 0, 0, 1], 0).into();
    let listen = if quic { Listen::Quic(local) } else { Listen::Tcp(local) };
    let endpoint = Endpoint::bind(Config::new(listener(), listen)).await?;
    endpoint.serve(Arc::new(Echo));
    last.report("endpoint", 1.0);
    let address = match endpoint.address().ok_or("no address")? {
        Address::Tcp(address) => address,
        Address::Quic { direct, .. } => direct[0].to_string(),
    };
    let mut child = Command::new(env::current_exe()?);
    let child = child.args(&args[1..]).arg(address).stdout(Stdio::piped()).kill_on_drop(true);
    let mut child = child.spawn()?;
    let mut steps = BufReader::new(child.stdout.take().ok_or("no pipe")?).lines();
    while let Some(line) = steps.next_line().await? {
        let (count, step) = line.split_once(' ').ok_or("no count")?;
        last.report(step, count.parse()?);
    }
    Ok(())
}

/// Prints each step as it ends, after the number of things that it did.
async fn dial(address: Address, count: usize) -> Result<(), Box<dyn std::error::Error>> {
    let mut links = Vec::new();
    for _ in 0..count {
        let endpoint = Endpoint::bind(Config::new(Identity::generate(), Listen::Nowhere)).await?;
        let link = endpoint.dial(listener().public_key(), &address).await?;
        link.call(Bytes::new(), LONG).await?;
        links.push(link);
    }
    println!("{count} new link");
    sleep(Duration::from_secs(5)).await;
    println!("{count} link, settling");
    sleep(Duration::from_secs(15)).await;
    println!("{} idle link, each second", 15 * count);
    for size in SIZES {
        let (body, mut pace) = (Bytes::from(vec![7; size]), interval(Duration::from_millis(1)));
        for link in links.iter().cycle().take(CALLS) {
            pace.tick().await;
            link.call(body.clone(), LONG).await?;
        }
        println!("{CALLS} call and reply of {size} bytes");
    }
    Ok(())
}

struct Usage {
    at: Instant,
    cpu_ns: f64,
    own_kib: f64,
}

impl Usage {
    fn now() -> Self {
        let number = |text: &str| text.split_whitespace().next()?.parse::<f64>().ok();
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let cpu_ns = threads.filter_map(|thread| {
            number(&fs::read_to_string(thread.path().join("schedstat")).ok()?)
        });
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let own_kib = status.split_once("RssAnon:").and_then(|(_, rest)| number(rest));
        Self { at: Instant::now(), cpu_ns: cpu_ns.sum(), own_kib: own_kib.unwrap_or(f64::NAN) }
    }

    fn report(&mut self, step: &str, count: f64) {
        let now = Self::now();
        let cpu_us = (now.cpu_ns - self.cpu_ns) / 1e3 / count;
        let grew_kib = (now.own_kib - self.own_kib) / count;
        let took = now.at - self.at;
        println!("{step:<32}{cpu_us:>9.1} us of CPU{grew_kib:>9.1} KiB more  ({took:.1?} in all)");
        *self = now;
    }
}
