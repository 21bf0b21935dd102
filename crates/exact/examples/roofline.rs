//! Holds one stream against the machine's limits: `roofline THREADS MODEL LAYERS w8|w4`. It needs AVX-512 VNNI.
//!
//! A shared machine's memory changes speed by the second, so a stage's token and a plain read of as many bytes take
//! turns. The readers begin together, and never wait after that. Then it multiplies bytes that are in registers.

#[cfg(not(target_arch = "x86_64"))]
fn main() {
    eprintln!("this measures only x86");
}

#[cfg(target_arch = "x86_64")]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    use hearthmesh_exact::{
        Chunk, Device,
        benchmark::Model,
        cpu::{Cpu, CpuOptions, Instructions},
        samples::{Samples, Storage},
    };
    const TURNS: usize = 200;

    let words = Vec::from_iter(std::env::args().skip(1));
    let [threads, model, layers, weights] = &words[..] else {
        return Err("give THREADS MODEL LAYERS w8|w4".into());
    };
    let (threads, layers) = (threads.parse()?, layers.parse()?);
    let model = Model { layers, ..Model::named(model).ok_or("no such model")? };
    let (storage, bytes) = match &weights[..] {
        "w8" => (Storage::W8, model.stage_weights()),
        "w4" => (Storage::W4, model.stage_weights() / 32 * 17),
        _ => return Err("weights are w8 or w4".into()),
    };
    let device = Cpu::new(CpuOptions { threads, instructions: Instructions::Avx512Vnni })?;
    let mut samples = Samples::new(0);
    let chunk = [Chunk { pages: &[0, 1, 2], position: 128, rows: 1 }];
    let (prompt, row) =
        (samples.plain_rows(model.shape.width, 128), samples.plain_rows(model.shape.width, 1));
    let mut stage = device.load_stage(&samples.plain_stage(model.shape, layers, storage), 3)?;
    stage.run(&[Chunk { pages: &[0, 1], position: 0, rows: 128 }], &prompt)?;

    let mut memory = memmap2::MmapMut::map_anon(bytes.next_multiple_of(64))?;
    #[cfg(target_os = "linux")]
    memory.advise(memmap2::Advice::HugePage)?;
    memory.fill(1);
    let lines: &[std::arch::x86_64::__m512i] = bytemuck::cast_slice(&memory);
    let each = lines.len() / threads;
    let share = |rank: usize| &lines[rank * each..][..each];
    let mut turns = Vec::new();
    for _ in 0..TURNS {
        // SAFETY: the device has these instructions.
        let read = x86::rate(threads, |rank| unsafe { x86::read(share(rank)) });
        let start = std::time::Instant::now();
        stage.run(&chunk, &row)?;
        let computed = bytes as f64 / start.elapsed().as_secs_f64() / 1e9;
        // SAFETY: likewise.
        let operations = x86::rate(threads, |_| unsafe { x86::multiply() });
        turns.push([computed, read, 100.0 * computed / read, operations]);
    }
    let [computed, read, percent, operations] = std::array::from_fn(|at| {
        turns.sort_by(|a, b| a[at].total_cmp(&b[at]));
        turns[TURNS / 2][at]
    });
    println!("medians: {computed:.1} of {read:.1} GB/s, {percent:.0}%; {operations:.0} GOP/s");
    Ok(())
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::{
        arch::x86_64::*,
        hint::black_box,
        sync::atomic::{AtomicUsize, Ordering::SeqCst},
        thread,
        time::Instant,
    };

    /// Billions a second of what `work` counts, over all threads.
    pub fn rate(threads: usize, work: impl Fn(usize) -> usize + Sync) -> f64 {
        let ready = AtomicUsize::new(0);
        let own_rate = |rank| {
            // A thread that began before the others would have the memory to itself.
            ready.fetch_add(1, SeqCst);
            while ready.load(SeqCst) < threads {
                std::hint::spin_loop();
            }
            let start = Instant::now();
            let done = work(rank);
            (start, done, Instant::now())
        };
        thread::scope(|scope| {
            let all = Vec::from_iter((0..threads).map(|rank| scope.spawn(move || own_rate(rank))));
            let each = all.into_iter().map(|it| it.join().expect("it does not panic"));
            let whole = each.reduce(|a, b| (a.0.min(b.0), a.1 + b.1, a.2.max(b.2)));
            let (start, done, end) = whole.expect("there is a thread");
            done as f64 / (end - start).as_secs_f64() / 1e9
        })
    }

    /// Gives the bytes that it read.
    #[target_feature(enable = "avx512f")]
    pub fn read(lines: &[__m512i]) -> usize {
        let mut sum = _mm512_setzero_si512();
        for line in lines {
            _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(line).wrapping_add(64).cast());
            sum = _mm512_add_epi32(sum, *line);
        }
        black_box(sum);
        size_of_val(lines)
    }

    /// Gives the operations that it did.
    #[target_feature(enable = "avx512f,avx512vnni")]
    pub fn multiply() -> usize {
        const ROUNDS: usize = 100_000;
        let (mut sums, bytes) =
            black_box(([_mm512_setzero_si512(); 16], _mm512_set1_epi32(0x1234_5678)));
        for _ in 0..ROUNDS {
            for sum in &mut sums {
                *sum = _mm512_dpbusd_epi32(*sum, bytes, bytes);
            }
        }
        black_box(sums);
        ROUNDS * sums.len() * 128
    }
}
