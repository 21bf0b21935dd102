//! The processor gives the definition's bits, with every instruction set that this machine has.

use hearthmesh_exact::{
    conformance,
    cpu::{Cpu, CpuOptions, Instructions},
};

#[test]
fn every_instruction_set_conforms_on_any_number_of_threads() {
    for instructions in Instructions::available() {
        for seed in 0..40 {
            let threads = [1, 2, 3, 7][seed as usize / 3 % 4];
            let cpu = Cpu::new(CpuOptions { threads, instructions }).unwrap();
            if let Err(mismatch) = conformance::check(&cpu, seed) {
                panic!("{instructions} on {threads} threads, seed {seed}: {mismatch}");
            }
        }
    }
}
