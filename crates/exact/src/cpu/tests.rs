//! What needs the kernels' insides: a planted fused multiply, and flipped bits.

use std::{collections::HashSet, sync::Arc};

use bytemuck::{Pod, cast_slice_mut};
use rand::Rng;

use super::{
    Cpu, CpuOptions, Instructions,
    isa::{Isa, Portable},
    kernels::{PackedLayer, PackedStage},
    memory::{LINE_BYTES, Line, Lines, RUN_LINES_MAX},
    processor::Processor,
    states::{States, entry_parts},
    team::Team,
    weights::seal,
};
use crate::{
    Chunk, DeviceError, HeadKernel, HeadNorms, Rows, Shape, Stage, StageKernel,
    conformance::{self, Mismatch},
    samples::{Samples, Storage},
};

/// The portable primitives, but the rotation fuses one multiplication with its addition if `FUSES`.
#[derive(Clone, Copy)]
struct Planted<const FUSES: bool>;

type Words = <Portable as Isa>::Vector;

impl<const FUSES: bool> Isa for Planted<FUSES> {
    type Vector = Words;

    const INSTRUCTIONS: Instructions = Instructions::Portable;

    fn multiply_then_add(self, a: f32, b: f32, c: f32) -> f32 {
        if FUSES { a.mul_add(b, c) } else { a * b + c }
    }

    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    fn add(self, a: Words, b: Words) -> Words {
        Portable.add(a, b)
    }

    fn dot(self, sums: Words, weights: Words, inputs: i32) -> Words {
        Portable.dot(sums, weights, inputs)
    }

    fn nibbles(self, bytes: Words) -> [Words; 2] {
        Portable.nibbles(bytes)
    }

    fn add_group(self, sums: Words, partial: Words, scaling: [Words; 2], total: i32) -> Words {
        Portable.add_group(sums, partial, scaling, total)
    }
}

fn processor<I>(isa: I) -> Processor<I> {
    Processor { isa, team: Arc::new(Team::new(2).unwrap()) }
}

#[test]
fn a_planted_fused_multiply_fails_conformance() {
    let (fusing, honest) = (processor(Planted::<true>), processor(Planted::<false>));
    let fails =
        |seed: &u64| matches!(conformance::check(&fusing, *seed), Err(Mismatch::Stage { .. }));
    // These are among the seeds on which tests/cpu.rs tries every instruction set.
    let seed = (0..24).find(fails).expect("the plant was not noticed");
    conformance::check(&honest, seed).unwrap();
}

/// In these tests a sum of values spans two pages at most, where it otherwise spans 131,072 positions.
#[test]
fn sums_of_values_are_carried_on_beyond_an_i32() {
    let cpu = Cpu::new(CpuOptions { threads: 2, ..CpuOptions::default() }).unwrap();
    let mut samples = Samples::new(1);
    let (shape, input) = small_shape_and_rows(&mut samples, 400);
    conformance::check_stage(&cpu, &samples.plain_stage(shape, 1, Storage::W8), &[input], 1)
        .unwrap();
}

fn small_shape_and_rows(samples: &mut Samples, count: usize) -> (Shape, Rows) {
    let shape =
        Shape { width: 96, hidden: 544, heads: 4, kv_heads: 2, head_size: 32, ..samples.shape() };
    (shape, samples.plain_rows(96, count))
}

/// Flips the bit that `choice` picks.
fn flip<T: Pod>(values: &mut [T], choice: usize) {
    let bytes: &mut [u8] = cast_slice_mut(values);
    bytes[choice / 8 % bytes.len()] ^= 1 << (choice % 8);
}

/// Flips a bit in one of the places that a stage's results rest on.
fn flip_in_stage(stage: &mut PackedStage<impl Isa>, place: usize, choice: usize) {
    let layer = &mut stage.layers[choice % 2];
    let block = &mut layer.feed_forwards[0];
    let (all, choice) = (
        [
            &mut layer.query_key_value,
            &mut layer.attention_output,
            &mut block.gate_up,
            &mut block.down,
        ],
        choice / 2,
    );
    let norms = layer.head_norms.as_mut().unwrap();
    match place {
        0..4 => flip(&mut all[place].lines, choice),
        4..8 => flip(&mut all[place - 4].multipliers, choice),
        8 => flip(&mut norms.query, choice),
        9 => flip(&mut norms.key, choice),
        10 => flip(layer.attention_norm.as_mut().unwrap(), choice),
        11 => flip(layer.down_norm.as_mut().unwrap(), choice),
        12 => flip(&mut layer.rotary.frequencies, choice),
        13 => flip(std::slice::from_mut(&mut stage.shape.epsilon), choice),
        14 => flip(std::slice::from_mut(&mut stage.shape.score_scale), choice),
        _ => flip(&mut stage.cache.lines, choice),
    }
}

/// Each flip moves one lane's checksum by an amount of its own, up or down, so no other can take it back.
fn assert_no_two_flips_cancel(isa: impl Isa) {
    let mut lines = Lines::dense(RUN_LINES_MAX).unwrap();
    Samples::new(3).0.fill(cast_slice_mut::<_, u8>(&mut lines));
    seal(&mut lines);
    assert!(isa.is_sealed(&lines));
    let mut moves = HashSet::new();
    for at in 0..RUN_LINES_MAX {
        let part = |lines: &Lines| match at + 1 == RUN_LINES_MAX {
            true => lines[at],
            false => isa.sum(Line::ZERO, &lines[at..=at]),
        };
        for bit in 0..8 * LINE_BYTES {
            let (lane, before) = (bit / 32, part(&lines));
            flip(&mut lines[at..=at], bit);
            let moved = part(&lines).0[lane].wrapping_sub(before.0[lane]).unsigned_abs();
            assert!(moved != 0 && moves.insert((lane, moved)), "bit {bit} of line {at}");
        }
    }
}

fn assert_flips_are_errors(isa: impl Isa) {
    assert_no_two_flips_cancel(isa);
    let (processor, mut samples) = (processor(isa), Samples::new(2));
    for (storage, rows) in [(Storage::W8, 1), (Storage::W8, 9), (Storage::W4, 1), (Storage::W4, 9)]
    {
        let (shape, input) = small_shape_and_rows(&mut samples, 80);
        let mut stage = samples.plain_stage(shape, 2, storage);
        for layer in &mut stage.layers {
            layer.head_norms = Some(HeadNorms { query: vec![1.0; 32], key: vec![1.0; 32] });
            (layer.attention_norm, layer.down_norm) = (Some(vec![1.0; 96]), Some(vec![1.0; 96]));
        }
        let mut kernel = processor.pack_stage(&stage, 2).unwrap();
        let (whole, next) =
            (Chunk { pages: &[1, 0], position: 0, rows: 80 }, input.slice(70..70 + rows));
        let expected = kernel.run(&[whole], &input).unwrap();
        for trial in 0..100 {
            let choice = samples.0.random::<u32>() as usize;
            let cache = kernel.cache.lines.to_vec();
            flip_in_stage(&mut kernel, trial % 20, choice);
            let result = kernel.run(&[Chunk { position: 70, rows, ..whole }], &next);
            assert!(
                matches!(result, Err(DeviceError::Damaged(_))),
                "trial {trial} was not noticed"
            );
            flip_in_stage(&mut kernel, trial % 20, choice);
            kernel.cache.lines.copy_from_slice(&cache);
        }
        assert_eq!(kernel.run(&[whole], &input).unwrap(), expected);

        let mut head = processor.pack_head(&samples.head(96, 150, storage)).unwrap();
        for trial in 0..30 {
            let choice = samples.0.random::<u32>() as usize;
            for is_damaged in [true, false] {
                match trial % 5 {
                    0 => flip(&mut head.weights.multipliers, choice),
                    1 => flip(std::slice::from_mut(&mut head.epsilon), choice),
                    _ => flip(&mut head.weights.lines, choice),
                }
                assert_eq!(matches!(head.logits(&next), Err(DeviceError::Damaged(_))), is_damaged);
            }
        }
    }
}

#[test]
fn a_flipped_bit_in_an_expert_is_an_error_only_if_that_is_chosen() {
    let mut samples = Samples::new(3);
    let (shape, row) = small_shape_and_rows(&mut samples, 1);
    let mut stage = samples.plain_stage(shape.clone(), 1, Storage::W8);
    samples.make_mixture(&shape, &mut stage.layers[0], (6, 2), Storage::W8);
    stage.layers[0].sinks = Some(vec![1.0; shape.heads]);
    let is_noticed = |damage: &dyn Fn(&mut PackedLayer)| {
        let mut kernel = processor(Portable).pack_stage(&stage, 1).unwrap();
        damage(&mut kernel.layers[0]);
        kernel.run(&[Chunk { pages: &[0], position: 0, rows: 1 }], &row).is_err()
    };
    let in_weights = |at: &usize| is_noticed(&|it| flip(&mut it.feed_forwards[*at].down.lines, 9));
    let in_multipliers =
        |at: &usize| is_noticed(&|it| flip(&mut it.feed_forwards[*at].gate_up.multipliers, 9));
    assert_eq!((0..6).filter(in_weights).count(), 2);
    assert_eq!((0..6).filter(in_multipliers).count(), 2);
    assert!(is_noticed(&|it| flip(&mut it.router.as_mut().unwrap().0.multipliers, 9)));
    assert!(is_noticed(&|it| flip(it.sinks.as_mut().unwrap(), 9)));
}

#[test]
fn any_one_or_two_flipped_bits_in_weights_or_cache_are_an_error_at_their_next_use() {
    assert_flips_are_errors(Portable);
    #[cfg(target_arch = "x86_64")]
    {
        super::isa::Avx2::detect().into_iter().for_each(assert_flips_are_errors);
        super::isa::Avx512Vnni::detect().into_iter().for_each(assert_flips_are_errors);
    }
    #[cfg(target_arch = "aarch64")]
    super::isa::Neon::<true>::detect().into_iter().for_each(assert_flips_are_errors);
}

fn recurrent_stage(samples: &mut Samples) -> Stage {
    let shape = Shape { width: 32, hidden: 32, ..small_shape_and_rows(samples, 1).0 };
    let mut layer = samples.recurrent_layer(shape.clone());
    layer.recurrence.as_mut().unwrap().rates = vec![0.0, -0.001, -0.01, -0.1];
    Stage { layers: vec![layer], shape }
}

#[test]
fn a_flipped_bit_in_a_state_an_entry_or_a_recurrences_weights_is_an_error() {
    let mut samples = Samples::new(4);
    let (stage, input) = (recurrent_stage(&mut samples), samples.plain_rows(32, 21));
    for trial in 0..100 {
        let mut kernel = processor(Portable).pack_stage(&stage, 1).unwrap();
        kernel.run(&[Chunk { pages: &[0], position: 0, rows: 20 }], &input.slice(0..20)).unwrap();
        let (choice, layer) = (samples.0.random::<u32>() as usize, &mut kernel.layers[0]);
        let entry_words = entry_parts(&stage.shape).iter().sum::<usize>() + 1;
        let entries = cast_slice_mut::<_, u32>(&mut kernel.states.entries);
        let weights = layer.recurrence.as_mut().unwrap();
        match trial % 6 {
            0 => flip(&mut kernel.states.held[..32 * 32 / 16], choice),
            1 => flip(&mut entries[12 * entry_words..20 * entry_words], choice),
            2 => flip(&mut weights.taps[0], choice),
            3 => flip(&mut weights.rates, choice),
            4 => flip(&mut weights.gains, choice),
            _ => flip(&mut layer.gate.as_mut().unwrap().multipliers, choice),
        }
        let result =
            kernel.run(&[Chunk { pages: &[0], position: 20, rows: 1 }], &input.slice(20..21));
        assert!(matches!(result, Err(DeviceError::Damaged(_))), "trial {trial} was not noticed");
    }
}

#[test]
fn few_rows_are_taken_in_again_after_guesses_a_fork_or_a_later_turn() {
    let mut states = States::new(&recurrent_stage(&mut Samples::new(5)), 64).unwrap();
    let mut repeated = |pages: &[u32], position, rows| {
        let [plan] = states.plan(&[Chunk { pages, position, rows }])[..] else { unreachable!() };
        position - plan.source.map_or(0, |(_, position)| position)
    };
    let own = Vec::from_iter(0..40);
    assert!((0..2048).step_by(128).all(|position| repeated(&own, position, 128) <= 8));
    let mut position = 2048;
    for kept in (1..=9).cycle().take(90) {
        assert!(repeated(&own, position, 9) <= 9, "at {position}");
        position += kept;
    }
    let fork = Vec::from_iter((0..20).chain(40..50));
    assert!(repeated(&fork, 20 * 64, 30) < 512 && repeated(&fork, 20 * 64 + 30, 1) <= 8);
    assert!(repeated(&own, position, 1) <= 9 && repeated(&own, 2000, 5) < 512);
}
