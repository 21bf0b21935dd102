//! The processor gives the definition's bits, with every instruction set that this machine has.

use std::thread;

use hearthmesh_exact::{
    Chunk, Device, PAGE_ROWS, Precision, Rows, Shape, Stage, Values,
    benchmark::Model,
    conformance,
    cpu::{Cpu, CpuOptions, Instructions},
    definition,
    samples::{Samples, Storage},
};

fn every_cpu(threads: usize) -> impl Iterator<Item = Cpu> {
    let start = move |instructions| Cpu::new(CpuOptions { threads, instructions }).unwrap();
    Instructions::available().into_iter().map(start)
}

fn assert_conforms(seeds: std::ops::Range<u64>, threads: impl Fn(u64) -> usize) {
    for seed in seeds {
        for cpu in every_cpu(threads(seed)) {
            if let Err(mismatch) = conformance::check(&cpu, seed) {
                panic!("{} on {} threads, seed {seed}: {mismatch}", cpu.name(), threads(seed));
            }
        }
    }
}

/// Runs one session on `cpu`: all but its last two rows at once, and then each of those.
fn run_session(cpu: &Cpu, stage: &Stage, input: &Rows) -> Rows {
    let count = input.count();
    let pages = Vec::from_iter((0..count.div_ceil(PAGE_ROWS) as u32).rev());
    let (mut kernel, mut output) =
        (cpu.load_stage(stage, pages.len()).unwrap(), Rows::new(input.width));
    for rows in [0..count - 2, count - 2..count - 1, count - 1..count] {
        let chunk = Chunk { pages: &pages, position: rows.start, rows: rows.len() };
        output.append(&kernel.run(&[chunk], &input.slice(rows)).unwrap());
    }
    output
}

fn assert_all_give_the_definition(stage: &Stage, input: &Rows) {
    let expected = definition::run_stage(stage, input);
    for cpu in every_cpu(3) {
        assert!(run_session(&cpu, stage, input) == expected, "{} differs", cpu.name());
    }
}

#[test]
fn every_instruction_set_conforms_on_any_number_of_threads() {
    assert_conforms(0..24, |seed| [1, 2, 3, 7][seed as usize / 3 % 4]);
}

#[test]
fn a_layer_of_the_1_7b_conforms() {
    let mut samples = Samples::new(1);
    let shape = Model::named("1.7b").unwrap().shape;
    let input = samples.hostile_rows(shape.width, 10);
    for storage in [Storage::W8, Storage::W4] {
        let mut stage = samples.plain_stage(shape.clone(), 1, storage);
        stage.layers[0].feed_forwards[0].down.precision = Precision::TwoBytes;
        assert_all_give_the_definition(&stage, &input);
    }
}

#[test]
fn a_long_context_conforms_with_and_without_a_window() {
    let mut samples = Samples::new(2);
    let shape =
        Shape { width: 64, hidden: 64, heads: 2, kv_heads: 1, head_size: 64, ..samples.shape() };
    let mut stage = samples.plain_stage(shape, 2, Storage::W4);
    stage.layers[1].window = Some(1000);
    assert_all_give_the_definition(&stage, &samples.plain_rows(64, 4200));
}

/// Sums as large as they can be, which overflow with a bias on the weights and saturate in 16 bits.
#[test]
fn the_longest_rows_of_the_largest_bytes_conform() {
    const WIDTH: usize = 1 << 16;
    let mut head = Samples::new(3).head(WIDTH, 2, Storage::W8);
    head.projection.multipliers.fill(1.0);
    head.projection.matrix.values = Values::W8([vec![127; WIDTH], vec![-127; WIDTH]].concat());
    // Mixing spreads the first value of each block evenly over it.
    let spikes = |size: f32| (0..WIDTH).map(move |at| if at % 128 == 0 { size } else { 0.0 });
    let rows = Rows::encode(WIDTH, &Vec::from_iter(spikes(1.0).chain(spikes(-1.0))));
    for precision in [Precision::OneByte, Precision::TwoBytes] {
        head.projection.precision = precision;
        every_cpu(2).for_each(|cpu| conformance::check_head(&cpu, &head, &rows).unwrap());
    }
}

/// Has this thread, and on Linux those that it starts, treat denormals as zero or not.
#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
fn flush_to_zero(is_on: bool) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it changes only what becomes of denormals.
    unsafe {
        let control: u32 = if is_on { 0x9FC0 } else { 0x1F80 };
        std::arch::asm!("ldmxcsr [{}]", in(reg) &control);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: likewise.
    unsafe {
        std::arch::asm!("msr fpcr, {}", in(reg) u64::from(is_on) << 24);
    }
    let halved = thread::spawn(|| (std::hint::black_box(f32::MIN_POSITIVE) * 0.5).to_bits());
    assert_eq!(halved.join().unwrap() == 0, is_on);
}

#[test]
#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
fn flushing_denormals_to_zero_changes_no_bit() {
    for seed in 0..24 {
        let mut samples = Samples::new(seed);
        let shape = samples.shape();
        let input = samples.hostile_rows(shape.width, 70);
        let stage =
            if seed < 16 { samples.varied_stage(shape, 2) } else { samples.hybrid_stage(shape) };
        let expected = definition::run_stage(&stage, &input);
        flush_to_zero(true);
        let outputs = Vec::from_iter(every_cpu(2).map(|cpu| run_session(&cpu, &stage, &input)));
        flush_to_zero(false);
        assert!(outputs.iter().all(|output| *output == expected), "seed {seed}");
    }
}

#[test]
fn kernels_that_share_threads_may_run_at_once() {
    let mut samples = Samples::new(4);
    let stage = samples.plain_stage(Model::named("135m").unwrap().shape, 1, Storage::W4);
    let input = samples.plain_rows(stage.shape.width, 8);
    let expected = definition::run_stage(&stage, &input);
    for (threads, callers) in [(1, 3), (3, 2), (4, 9)] {
        let cpu = Cpu::new(CpuOptions { threads, ..CpuOptions::default() }).unwrap();
        let caller =
            || (0..10).for_each(|_| assert!(run_session(&cpu, &stage, &input) == expected));
        thread::scope(|scope| (0..callers).for_each(|_| drop(scope.spawn(caller))));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_cache_takes_memory_only_for_pages_that_are_used() {
    let resident_bytes = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
    };
    let mut samples = Samples::new(5);
    let stage = samples.plain_stage(Model::named("135m").unwrap().shape, 1, Storage::W4);
    // These pages would take 5 GB, which is far more than all other tests together.
    let mut kernel = Cpu::new(CpuOptions::default()).unwrap().load_stage(&stage, 200_000).unwrap();
    let chunk = Chunk { pages: &[199_999], position: 0, rows: 3 };
    kernel.run(&[chunk], &samples.plain_rows(stage.shape.width, 3)).unwrap();
    assert!(resident_bytes() < 2 << 30);
}

#[test]
#[should_panic(expected = "a page that is written is used twice")]
fn two_chunks_may_not_write_to_one_page() {
    let mut samples = Samples::new(6);
    let shape = samples.shape();
    let input = samples.plain_rows(shape.width, 2);
    let stage = samples.plain_stage(shape, 1, Storage::W8);
    let mut kernel = Cpu::new(CpuOptions::default()).unwrap().load_stage(&stage, 2).unwrap();
    let of_two_sessions = [&[0][..], &[0, 1]].map(|pages| Chunk { pages, position: 0, rows: 1 });
    let _ = kernel.run(&of_two_sessions, &input);
}
