//! The floor: the trusted CPU for each request that no gateway or auditor of this design can avoid.
//!
//!     cargo run --release -p hearthmesh-lab --example floor scenarios/benchmark.toml
//!
//! It makes a sample of the scenario's requests, and times each unavoidable step on one thread, with
//! warm caches and nothing to wait for. Other work only adds, so a step's time is the least of some
//! rounds. See journal/audit-arithmetic.md for what is counted and why.

use std::{
    hint::black_box,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    path::PathBuf,
    time::Instant,
};

use anyhow::{Result, ensure};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hearthmesh_dispatch::canary;
use hearthmesh_lab::{
    arrivals::{Arrivals, InputPlan},
    cast::founders,
    inputs::Inputs,
    scenario::Scenario,
};
use hearthmesh_model::{Class, Model, STAGES_DEFAULT, Tensor};
use hearthmesh_protocol::{Digest, Identity};
use rand::seq::IndexedRandom;

const REQUESTS: usize = 400;
const ROUNDS: usize = 7;
/// No more than a socket's buffer takes without a reader.
const PIECE_BYTES: usize = 32 << 10;

/// A request's tensors, and the class of each hop between them.
struct Trip {
    tensors: Vec<Tensor>,
    classes: Vec<Class>,
}

fn main() -> Result<()> {
    let paths: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    ensure!(!paths.is_empty(), "name one or more scenario files");
    for path in paths {
        println!("{}", path.display());
        print_floor(&Scenario::load(&path)?)?;
    }
    Ok(())
}

fn print_floor(scenario: &Scenario) -> Result<()> {
    let model = Model::generate(scenario.seed, scenario.pool.width);
    let trips = sample(scenario, &model);
    let mean = |step: &mut dyn FnMut(&Trip) -> f64| -> f64 {
        trips.iter().map(step).sum::<f64>() / trips.len() as f64
    };
    // The gateway handles the tensors at the ends of every trip, and an auditor those in between.
    let of_tensors = |step: &mut dyn FnMut(&Tensor) -> f64| {
        let ends =
            mean(&mut |trip| trip.tensors.iter().step_by(STAGES_DEFAULT).map(&mut *step).sum());
        (ends, mean(&mut |trip| trip.tensors[1..STAGES_DEFAULT].iter().map(&mut *step).sum()))
    };

    let arithmetic =
        mean(&mut |trip| (0..STAGES_DEFAULT).map(|at| audit_us(&model, trip, at)).sum());
    let (volunteer, digest) = (Identity::generate(), [1; 32]);
    let (key, signature) = (volunteer.public_key(), volunteer.sign(&digest));
    let signature = mean(&mut |_| least_us(|| key.verify(&digest, &signature)));
    let hashing = of_tensors(&mut |tensor| least_us(|| Digest::of(tensor)));
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).expect("16 bytes"));
    let encryption = of_tensors(&mut |tensor| {
        let (mut bytes, nonce) = (tensor.bytes().to_vec(), || Nonce::assume_unique_for_key([0; _]));
        least_us(|| cipher.seal_in_place_separate_tag(nonce(), Aad::empty(), &mut bytes).is_ok())
    });

    let mut sockets = Sockets::new()?;
    // The input is read and sent on; the output is read, and sent to the user as F32.
    let relaying = mean(&mut |trip| {
        let (input, output) =
            (trip.tensors[0].bytes().len(), trip.tensors[STAGES_DEFAULT].bytes().len());
        2.0 * sockets.pass_us(input).0 + sockets.pass_us(input).1 + sockets.pass_us(output).1
    });
    // Every other stage is asked, and opens both its tensors.
    let opening = mean(&mut |trip| {
        let sizes = trip.tensors[1..STAGES_DEFAULT].chunks(2).map(bytes_of);
        sizes.map(|bytes| sockets.pass_us(1).0 + sockets.pass_us(bytes).1).sum()
    });

    let trips_each = 1.0 / (1.0 - canary::SHARE);
    let audits_each = hearthmesh_judge::coverage(&Default::default(), 0) + trips_each - 1.0;
    let rows = mean(&mut |trip| trip.tensors[0].rows() as f64);
    let (ends, between) = of_tensors(&mut |tensor| tensor.bytes().len() as f64);
    println!("{rows:.1} rows; {ends:.0} bytes at a trip's ends, and {between:.0} between them");
    println!("{trips_each:.3} trips and {audits_each:.3} audits for each request");
    println!("microseconds   a trip  an audit  a request    so far");
    let mut so_far = 0.0;
    for (step, (trip, audit)) in [
        ("arithmetic", (0.0, arithmetic)),
        ("signatures", (signature, 0.0)),
        ("hashing", hashing),
        ("encryption", encryption),
        ("sockets", (relaying, opening)),
    ] {
        let request = trip * trips_each + audit * audits_each;
        so_far += request;
        println!("{step:<12} {trip:>8.1} {audit:>9.1} {request:>10.1} {so_far:>9.1}");
    }
    Ok(())
}

/// Evenly spread over the sizes of all the scenario's requests, and served by its volunteers.
fn sample(scenario: &Scenario, model: &Model) -> Vec<Trip> {
    let mut plans: Vec<InputPlan> = Arrivals::new(scenario).map(|arrival| arrival.input).collect();
    plans.sort_by_key(|plan| plan.rows);
    let (inputs, machines) = (Inputs::new(model), founders(scenario));
    let (stride, mut rng) = (plans.len().div_ceil(REQUESTS).max(1), scenario.rng("floor", 0));
    let trips = plans.iter().skip(stride / 2).step_by(stride).map(|plan| {
        let mut x = inputs.make(plan.kind, plan.rows, plan.seed);
        let mut trip = Trip { tensors: vec![Tensor::pack(&x)], classes: Vec::new() };
        for position in 0..STAGES_DEFAULT {
            let arithmetic = machines.choose(&mut rng).expect("a pool has volunteers").arithmetic;
            x = model.block(position).run(&x, &arithmetic);
            trip.tensors.push(Tensor::pack(&x));
            trip.classes.push(arithmetic.class);
        }
        trip
    });
    trips.collect()
}

fn audit_us(model: &Model, trip: &Trip, position: usize) -> f64 {
    let (x, y) = (trip.tensors[position].unpack(), trip.tensors[position + 1].unpack());
    let block = model.block(position);
    least_us(|| block.measure(&x, &y, trip.classes[position]))
}

fn bytes_of(tensors: &[Tensor]) -> usize {
    tensors.iter().map(|tensor| tensor.bytes().len()).sum()
}

fn least_us<T>(mut step: impl FnMut() -> T) -> f64 {
    (0..ROUNDS).map(|_| time_us(&mut step)).fold(f64::INFINITY, f64::min)
}

fn time_us<T>(step: impl FnOnce() -> T) -> f64 {
    let start = Instant::now();
    black_box(step());
    start.elapsed().as_secs_f64() * 1e6
}

/// Both ends of a TCP connection on loopback.
struct Sockets {
    sender: TcpStream,
    receiver: TcpStream,
    buffer: Vec<u8>,
}

impl Sockets {
    fn new() -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let sender = TcpStream::connect(listener.local_addr()?)?;
        sender.set_nodelay(true)?;
        Ok(Self { sender, receiver: listener.accept()?.0, buffer: vec![0; PIECE_BYTES] })
    }

    /// The times to write `bytes` and to read them.
    fn pass_us(&mut self, bytes: usize) -> (f64, f64) {
        let rounds = (0..ROUNDS).map(|_| {
            let (mut write_us, mut read_us) = (0.0, 0.0);
            for from in (0..bytes).step_by(PIECE_BYTES) {
                let piece = &mut self.buffer[..PIECE_BYTES.min(bytes - from)];
                write_us += time_us(|| self.sender.write_all(piece).expect("a loopback write"));
                read_us += time_us(|| self.receiver.read_exact(piece).expect("a loopback read"));
            }
            (write_us, read_us)
        });
        rounds.fold((f64::INFINITY, f64::INFINITY), |a, b| (a.0.min(b.0), a.1.min(b.1)))
    }
}
