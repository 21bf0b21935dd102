//! Reads the committed SPIR-V, and plants a fault in it.

use std::{
    collections::HashMap,
    fs,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use ash::vk;
use hearthmesh_exact::{
    Chunk, Device, DeviceError, Shape,
    samples::{Samples, Storage},
};
use sha2::{Digest, Sha256};

use crate::{
    Kind, Vulkan, VulkanOptions,
    exchange::Exchange,
    gpu::Gpu,
    kernels::{Kernel, words_of},
};

const HEADER_WORDS: usize = 5;
const ID_BOUND: usize = 3;
const OP_EXT_INST: u32 = 12;
const OP_EXECUTION_MODE: u32 = 16;
const OP_CAPABILITY: u32 = 17;
const OP_TYPE_FLOAT: u32 = 22;
const OP_TYPE_VECTOR: u32 = 23;
const OP_DECORATE: u32 = 71;
const OP_F_CONVERT: u32 = 115;
const OP_F_ADD: u32 = 129;
const OP_F_SUB: u32 = 131;
const OP_F_MUL: u32 = 133;
const OP_VECTOR_TIMES_SCALAR: u32 = 142;
const NO_CONTRACTION: u32 = 42;
const ROUNDING_MODE_RTE: u32 = 4462;
const FLOAT_64: u32 = 10;
/// Division, remainders, products of matrices, and `dot`. Drivers may round each in their own way.
const INEXACT_OPS: [u32; 9] = [136, 140, 141, 143, 144, 145, 146, 147, 148];
/// `ceil`, `min`, `max` and `clamp`, which round nothing.
const EXACT_FUNCTIONS: [u32; 10] = [9, 37, 38, 39, 40, 41, 42, 43, 44, 45];

/// Each opcode, and its operands.
fn instructions(spirv: &[u32]) -> Vec<(u32, &[u32])> {
    let (mut rest, mut all) = (&spirv[HEADER_WORDS..], Vec::new());
    while let Some(first) = rest.first() {
        let (own, later) = rest.split_at((first >> 16) as usize);
        all.push((first & 0xFFFF, &own[1..]));
        rest = later;
    }
    all
}

fn crate_folder() -> PathBuf {
    env!("CARGO_MANIFEST_DIR").into()
}

/// The names and contents of a folder's files, in order.
fn files(folder: &str) -> Vec<(String, Vec<u8>)> {
    let entries = fs::read_dir(crate_folder().join(folder)).unwrap().map(Result::unwrap);
    let mut files = Vec::from_iter(entries.map(|entry| {
        (format!("{folder}/{}", entry.file_name().display()), fs::read(entry.path()).unwrap())
    }));
    files.retain(|(name, _)| !name.ends_with("SHA256SUMS"));
    files.sort();
    files
}

/// All that would let a driver choose a float's bits.
fn freedoms(spirv: &[u32]) -> Vec<String> {
    let all = instructions(spirv);
    let is_precise = |result| all.contains(&(OP_DECORATE, &[result, NO_CONTRACTION]));
    let mut found = Vec::new();
    if !all.iter().any(|it| matches!(it, (OP_EXECUTION_MODE, [_, ROUNDING_MODE_RTE, 32]))) {
        found.push("no rounding mode".to_owned());
    }
    for (opcode, operands) in &all {
        let is_exact = match *opcode {
            OP_F_ADD | OP_F_SUB | OP_F_MUL | OP_VECTOR_TIMES_SCALAR => is_precise(operands[1]),
            OP_EXT_INST => EXACT_FUNCTIONS.contains(&operands[3]),
            other => !INEXACT_OPS.contains(&other),
        };
        if !is_exact {
            found.push(format!("opcode {opcode} with {operands:?}"));
        }
    }
    found
}

/// `spirv` as a driver might compile it without `precise`: each sum that starts with a product is
/// rounded only once. That takes doubles, since lavapipe splits `fma` into its two steps.
fn fused(spirv: &[u32]) -> Vec<u32> {
    let (mut planted, mut products) = (spirv[..HEADER_WORDS].to_vec(), HashMap::new());
    let mut emit = |opcode: u32, operands: &[u32]| {
        planted.push((operands.len() as u32 + 1) << 16 | opcode);
        planted.extend(operands);
    };
    // For each type of floats, the same of doubles.
    let (mut doubles, mut next_id) = (HashMap::new(), spirv[ID_BOUND]);
    let mut new_id = || {
        next_id += 1;
        next_id - 1
    };
    emit(OP_CAPABILITY, &[FLOAT_64]);
    for (opcode, operands) in instructions(spirv) {
        match (opcode, operands) {
            (OP_TYPE_FLOAT, &[id, 32]) => {
                emit(OP_TYPE_FLOAT, &[*doubles.entry(id).or_insert(new_id()), 64]);
            }
            (OP_TYPE_VECTOR, &[id, of, count]) if doubles.contains_key(&of) => {
                doubles.insert(id, new_id());
                emit(OP_TYPE_VECTOR, &[doubles[&id], doubles[&of], count]);
            }
            (OP_F_MUL, &[_, result, a, b]) => {
                products.insert(result, [a, b]);
            }
            (OP_F_ADD, &[kind, result, product, c]) if products.contains_key(&product) => {
                let mut in_doubles = |opcode, operands: &[u32]| {
                    let id = new_id();
                    emit(opcode, &[&[doubles[&kind], id], operands].concat());
                    id
                };
                let [a, b] = products[&product];
                let [a, b, c] = [a, b, c].map(|it| in_doubles(OP_F_CONVERT, &[it]));
                let product = in_doubles(OP_F_MUL, &[a, b]);
                let sum = in_doubles(OP_F_ADD, &[product, c]);
                emit(OP_F_CONVERT, &[kind, result, sum]);
                continue;
            }
            _ => {}
        }
        emit(opcode, operands);
    }
    planted[ID_BOUND] = next_id;
    planted
}

#[test]
fn the_spirv_is_that_of_the_sources() {
    let line = |(name, bytes): &(String, Vec<u8>)| {
        format!("{}  {name}\n", hex::encode(Sha256::digest(bytes)))
    };
    let sums = String::from_iter(files("shaders").iter().chain(&files("spirv")).map(line));
    let recorded = fs::read_to_string(crate_folder().join("spirv/SHA256SUMS")).unwrap();
    assert!(sums == recorded, "run scripts/make-spirv");
}

#[test]
fn no_kernel_lets_a_driver_choose_the_bits_of_a_float() {
    let kernels = files("spirv");
    assert!(!kernels.is_empty());
    for (name, bytes) in kernels {
        assert_eq!(freedoms(&words_of(&bytes)), [""; 0], "in {name}");
    }
}

fn untested_lavapipe() -> Vulkan {
    let options = VulkanOptions { kind: Kind::Software, ..VulkanOptions::default() };
    Vulkan(Arc::new(Gpu::open(options).unwrap()))
}

/// Fusing changes nothing in a product, which tames each result before adding to it.
#[test]
fn a_fused_multiply_in_any_kernel_but_a_product_has_the_device_refused() {
    for kernel in [
        Kernel::MixInput,
        Kernel::RoundInput,
        Kernel::StoreHeads,
        Kernel::Attend,
        Kernel::AddNormalised,
    ] {
        let planted = fused(&kernel.spirv(false));
        assert!(!freedoms(&planted).is_empty());
        let vulkan = untested_lavapipe();
        vulkan.0.plant(kernel, &planted);
        let why = vulkan.tested().err().unwrap_or_else(|| panic!("{kernel:?} passed")).to_string();
        assert!(why.contains("does not compute exactly"), "{why}");
    }
}

/// The driver's own.
static SUBMIT: OnceLock<vk::PFN_vkQueueSubmit> = OnceLock::new();

fn submitting_with(queue_submit: vk::PFN_vkQueueSubmit) -> Arc<Gpu> {
    let mut gpu = Arc::into_inner(untested_lavapipe().0).unwrap();
    let real = gpu.device.clone();
    SUBMIT.get_or_init(|| real.fp_v1_0().queue_submit);
    gpu.device = ash::Device::from_parts_1_3(
        real.handle(),
        ash::DeviceFnV1_0 { queue_submit, ..real.fp_v1_0().clone() },
        real.fp_v1_1().clone(),
        real.fp_v1_2().clone(),
        real.fp_v1_3().clone(),
    );
    gpu.into()
}

/// A system resets a card that one submission holds for seconds.
#[test]
fn a_prompt_is_submitted_layer_by_layer_and_in_fewer_rows_late_in_its_session() {
    static SUBMISSIONS: AtomicUsize = AtomicUsize::new(0);
    unsafe extern "system" fn count(
        queue: vk::Queue,
        count: u32,
        work: *const vk::SubmitInfo<'_>,
        fence: vk::Fence,
    ) -> vk::Result {
        SUBMISSIONS.fetch_add(1, Relaxed);
        // SAFETY: the caller's arguments are good for the real function.
        unsafe { SUBMIT.get().unwrap()(queue, count, work, fence) }
    }
    let mut samples = Samples::new(0);
    let shape = Shape { heads: 1, kv_heads: 1, head_size: 64, ..samples.shape() };
    let (width, pages) = (shape.width, Vec::from_iter(0..160));
    let stage = samples.plain_stage(shape, 2, Storage::W8);
    let mut kernel = Vulkan(submitting_with(count)).load_stage(&stage, pages.len()).unwrap();
    let submissions = [(0, 1), (0, 512), (9_000, 512)].map(|(position, rows)| {
        SUBMISSIONS.store(0, Relaxed);
        kernel
            .run(&[Chunk { pages: &pages, position, rows }], &samples.plain_rows(width, rows))
            .unwrap();
        SUBMISSIONS.load(Relaxed)
    });
    // The few rows that are left over late in the session take both layers at once.
    assert_eq!(submissions, [1, 2, 3]);
}

/// Vulkan allows a lost device to say that it has finished.
#[test]
fn a_device_that_signals_its_fence_and_does_no_work_is_lost() {
    unsafe extern "system" fn submit_nothing(
        queue: vk::Queue,
        _: u32,
        work: *const vk::SubmitInfo<'_>,
        fence: vk::Fence,
    ) -> vk::Result {
        // SAFETY: the caller's arguments are good for the real function, and none of `work` is read.
        unsafe { SUBMIT.get().unwrap()(queue, 0, work, fence) }
    }
    let mut exchange = Exchange::new(&submitting_with(submit_nothing), 1024).unwrap();
    let results = exchange.run([&[1; 4]], 1, |_, _| Ok(()));
    assert!(matches!(results, Err(DeviceError::Lost(_))), "{results:?}");
}
