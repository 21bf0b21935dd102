//! Every decoder that faces the network, each with well-formed samples and with what its caller first
//! does to the result. TLS, QUIC and HTTP are their own libraries' to fuzz.
//!
//! No bytes may make one of them panic, hang or take memory out of proportion. The tests here try
//! mutations of the samples, which are as small as they can be so that mutations fall on structure.
//! `scripts/fuzz` runs the same decoders under libFuzzer.

mod http;
mod wire;

use std::sync::LazyLock;

use bytes::Bytes;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, Invitation, PublicKey, RoleSecret, Stage, Terms, decode, encode,
};
use rand::{Rng, seq::IndexedRandom};
use serde::{Serialize, de::DeserializeOwned};

const SECRET: RoleSecret = RoleSecret([7; 32]);
const WIDTH: usize = 2;

/// All of them.
pub static DECODERS: LazyLock<Vec<Decoder>> =
    LazyLock::new(|| wire::decoders().into_iter().chain(http::decoders()).collect());

/// Whether the bytes were taken.
type Decode = Box<dyn Fn(&[u8]) -> bool + Send + Sync>;

/// One way in.
pub struct Decoder {
    /// What it reads.
    pub name: &'static str,
    /// Inputs that it takes.
    pub samples: Vec<Bytes>,
    /// Reads any input.
    pub decode: Decode,
}

fn raw(name: &'static str, samples: &[impl AsRef<[u8]>], decode: fn(&[u8]) -> bool) -> Decoder {
    let samples = samples.iter().map(|it| Bytes::copy_from_slice(it.as_ref())).collect();
    Decoder { name, samples, decode: Box::new(decode) }
}

/// What is read once must also be read the same when it has been passed on.
fn message<T: Serialize + DeserializeOwned + 'static>(samples: &[T], handle: fn(T)) -> Decoder {
    let decode = Box::new(move |bytes: &[u8]| {
        let Ok(message) = decode(bytes) else { return false };
        let again = encode(&message);
        assert_eq!(encode(&decode::<T>(&again).expect("it decodes what it encoded")), again);
        handle(message);
        true
    });
    Decoder {
        name: std::any::type_name::<T>(),
        samples: samples.iter().map(encode).collect(),
        decode,
    }
}

/// One key plays every part.
fn key() -> PublicKey {
    SECRET.signer().public_key()
}

fn invitation() -> Invitation {
    let terms =
        Terms { serial: 1, stage: Stage::at(7).expect("a stage"), index: Some(2), formerly: None };
    Invitation::issue(&SECRET.signer(), key(), terms, u64::MAX)
}

fn use_tensor(tensor: &Tensor) {
    let matrix = tensor.unpack();
    assert_eq!(matrix.values().len(), tensor.rows() * tensor.width());
    assert_eq!(tensor.is_finite(), matrix.values().iter().all(|value| value.is_finite()));
    Digest::of(tensor);
    if tensor.element() == hearthmesh_model::Element::Int8 {
        assert_eq!(tensor.to_rows(), Tensor::from(matrix).to_rows());
    }
}

/// `bytes` after a few changes of the kinds that upset decoders.
pub fn mutate(bytes: &[u8], rng: &mut impl Rng) -> Vec<u8> {
    const EDGES: [&[u8]; 8] = [
        &[0],
        &[0xff],
        &[0xff, 0xff, 0xff, 0xff, 0x0f],
        &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
        b"-1",
        b"1e999",
        b"18446744073709551615",
        &[b'['; 300],
    ];
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=bytes.len());
        let end = bytes.len().min(start + rng.random_range(1..=8));
        let instead = match rng.random_range(0..8) {
            0 => Vec::new(),
            1 => bytes[start..end].repeat(2),
            2 | 3 => EDGES.choose(rng).expect("not empty").to_vec(),
            _ => bytes[start..end].iter().map(|byte| byte ^ 1 << rng.random_range(0..8)).collect(),
        };
        let end = if rng.random_ratio(1, 20) { bytes.len() } else { end };
        bytes.splice(start..end, instead);
    }
    bytes
}
