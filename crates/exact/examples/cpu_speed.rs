//! Times the processor: `cpu_speed THREADS best|avx2|portable|.. MODEL[:LAYERS] w8|w4 [LOADS]`.

use hearthmesh_exact::{
    benchmark,
    cpu::{Cpu, CpuOptions, Instructions},
};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [threads, name, rest @ ..] = &words[..] else {
        return Err("give THREADS best|avx2|portable|.. MODEL[:LAYERS] w8|w4 [LOADS]".into());
    };
    let available = Instructions::available();
    let is_named =
        |it: &&Instructions| name == "best" || format!("{it:?}").eq_ignore_ascii_case(name);
    let instructions =
        *available.iter().find(is_named).ok_or(format!("this processor has {available:?}"))?;
    benchmark::program(&Cpu::new(CpuOptions { threads: threads.parse()?, instructions })?, rest)
}
