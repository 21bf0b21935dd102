//! Holds the kernels to the definition without a card, and the committed PTX to the kernels.

mod emulation;

use std::{fs, path::Path};

use emulation::Kernels;
use hearthmesh_exact::{
    Chunk, Device, DeviceError, PAGE_ROWS, Shape,
    conformance::{self, Mismatch},
    samples::{Samples, Storage},
};
use hearthmesh_exact_cuda::{Card, Cuda, Generation, POSITIONS_MAX};
use sha2::{Digest, Sha256};

/// One test, since compiling the kernels takes longer than most of its parts.
#[test]
fn the_emulated_kernels_give_the_bits_of_the_definition() {
    let kernels = Kernels::compile(&[]);
    let devices = [kernels.device(small_card()), kernels.device(large_card())];
    devices.iter().for_each(|device| device.self_test().unwrap());
    assert_eq!(kernels.launched(), Generation::Hopper.kernels().map(String::from).collect());

    let seeds = std::env::var("CUDA_SEEDS").map_or(6, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let device = &devices[seed as usize % 2];
        conformance::check(device, seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
    check_long_session(&devices[1]);
    check_refusals(&devices[0]);

    let mut samples = Samples::new(1);
    let shape = samples.shape();
    let refusal = devices[0].load_stage(&samples.hybrid_stage(shape), 1).err().unwrap().to_string();
    assert!(refusal.ends_with("has no kernel for a recurrent state"), "{refusal}");
}

/// Even small batches fill it, so each warp of attention has queries of its own.
fn small_card() -> Card {
    Card { name: "small".into(), multiprocessors: 1, slice_rows: 512, has_warp_groups: false }
}

/// No batch fills it, so blocks share rows and warps share queries. Its slices end inside chunks.
fn large_card() -> Card {
    Card { name: "large".into(), multiprocessors: 64, slice_rows: 100, has_warp_groups: true }
}

/// It outgrows the first table of turns.
fn check_long_session(device: &Cuda) {
    let mut samples = Samples::new(2);
    let shape =
        Shape { width: 32, hidden: 32, heads: 1, kv_heads: 1, head_size: 32, ..samples.shape() };
    let stage = samples.plain_stage(shape, 1, Storage::W4);
    conformance::check_stage(device, &stage, &[samples.hostile_rows(32, 530)], 2).unwrap();
}

fn check_refusals(device: &Cuda) {
    let mut samples = Samples::new(3);
    let shape = samples.shape();
    let (row, stage) =
        (samples.plain_rows(shape.width, 1), samples.plain_stage(shape, 1, Storage::W8));
    let too_large = device.load_stage(&stage, emulation::MEMORY);
    assert!(matches!(too_large, Err(DeviceError::OutOfMemory(_))));

    let mut kernel = device.load_stage(&stage, 2).unwrap();
    let mut refusal = |pages: &[u32], position| {
        kernel.run(&[Chunk { pages, position, rows: 1 }], &row).unwrap_err().to_string()
    };
    assert!(refusal(&[2], 0).contains("lacks a page"));
    assert!(refusal(&[0], PAGE_ROWS).contains("lacks a page"));
    assert!(refusal(&[0], POSITIONS_MAX).contains("at most 131072 positions"));
}

#[test]
fn kernels_with_fused_multiplications_are_found_out() {
    #[cfg(target_arch = "x86_64")]
    if !is_x86_feature_detected!("fma") {
        return;
    }
    let device = Kernels::compile(&["-ffp-contract=fast"]).device(small_card());
    let outcome = (0..3).try_for_each(|seed| conformance::check(&device, seed));
    assert!(matches!(outcome, Err(Mismatch::Stage { .. } | Mismatch::Logits)));
}

#[test]
fn the_ptx_is_that_of_these_sources() {
    let folder = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("kernels")).unwrap();
    let mut paths = Vec::from_iter(folder.map(|entry| entry.unwrap().path()));
    paths.sort();
    let sources = Vec::from_iter(paths.iter().flat_map(|path| fs::read(path).unwrap()));
    let hash = hex::encode(Sha256::digest(sources));
    for generation in Generation::ALL {
        let heading = generation.ptx().lines().next().unwrap();
        assert!(heading.ends_with(&hash), "{generation:?} is stale: run scripts/make-ptx");
    }
}

/// A driver may fuse a `mul.f32` with an `add.f32`, but not those that name their rounding.
#[test]
fn the_ptx_has_only_float_instructions_that_every_card_does_alike() {
    let exact =
        ["add.rn.f32", "sub.rn.f32", "mul.rn.f32", "min.f32", "max.f32", "abs.f32", "neg.f32"];
    let plain = ["ld.", "st.", "mov.", "selp.", "setp.", "cvt.rn.f32.", "cvt.rpi.f32.", "cvt.rzi."];
    for generation in Generation::ALL {
        let instructions = generation.ptx().split_whitespace().filter(|it| !it.starts_with('.'));
        let floats = instructions.filter(|word| {
            ["f16", ".f32", ".f64"].iter().any(|it| word.contains(it) && word.contains('.'))
        });
        assert!(floats.clone().any(|word| word == "mul.rn.f32"));
        for word in floats {
            let is_allowed = exact.contains(&word) || plain.iter().any(|it| word.starts_with(it));
            assert!(is_allowed, "{generation:?} has {word}");
        }
    }
}

#[test]
fn a_card_that_is_not_there_is_absent() {
    assert!(matches!(Cuda::open(10_000), Err(DeviceError::Absent(_))));
}
