//! The limits that `cpu_speed` is held against: `roofline THREADS MEGABYTES` reads so much memory again
//! and again, and then multiplies bytes that are in registers. It needs AVX-512 VNNI.

#[cfg(not(target_arch = "x86_64"))]
fn main() {
    eprintln!("this measures only x86");
}

#[cfg(target_arch = "x86_64")]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let [threads, megabytes] = numbers[..] else { return Err("give THREADS MEGABYTES".into()) };
    if !is_x86_feature_detected!("avx512vnni") {
        return Err("this processor has no AVX-512 VNNI".into());
    }
    let mut memory = memmap2::MmapMut::map_anon(megabytes * 1_000_000)?;
    #[cfg(target_os = "linux")]
    memory.advise(memmap2::Advice::HugePage)?;
    memory.fill(1);
    let lines: &[std::arch::x86_64::__m512i] = bytemuck::cast_slice(&memory);
    let each = lines.len() / threads;
    let share = |rank: usize| &lines[rank * each..][..each];
    // SAFETY: the instructions were detected.
    let (one, four, operations) = unsafe {
        (
            x86::rate(threads, |rank| x86::read::<1>(share(rank))),
            x86::rate(threads, |rank| x86::read::<4>(share(rank))),
            x86::rate(threads, |_| x86::multiply()),
        )
    };
    println!(
        "{:.1} GB/s ({one:.1} in one stream a thread, {four:.1} in four), {operations:.0} GOP/s",
        one.max(four)
    );
    Ok(())
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::{arch::x86_64::*, hint::black_box, thread, time::Instant};

    /// Billions a second of what `work` counts, over all threads.
    pub fn rate(threads: usize, work: impl Fn(usize) -> usize + Sync) -> f64 {
        let own_rate = |rank| {
            let (start, mut done) = (Instant::now(), 0);
            while start.elapsed().as_millis() < 300 {
                done += work(rank);
            }
            done as f64 / start.elapsed().as_secs_f64() / 1e9
        };
        thread::scope(|scope| {
            let all = Vec::from_iter((0..threads).map(|rank| scope.spawn(move || own_rate(rank))));
            all.into_iter().map(|it| it.join().expect("it does not panic")).sum()
        })
    }

    /// Gives the bytes that it read.
    #[target_feature(enable = "avx512f")]
    pub fn read<const STREAMS: usize>(lines: &[__m512i]) -> usize {
        let (each, mut sums) = (lines.len() / STREAMS, [_mm512_setzero_si512(); STREAMS]);
        for at in 0..each {
            for (stream, sum) in sums.iter_mut().enumerate() {
                let line = &lines[stream * each + at];
                _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(line).wrapping_add(64).cast());
                *sum = _mm512_add_epi32(*sum, *line);
            }
        }
        black_box(sums);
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
