//! The kernels give the definition's bits on lavapipe. Without Debian's `mesa-vulkan-drivers`, these fail.

use std::{env, ops::Range, process::Command, thread};

use hearthmesh_exact::{
    Chunk, Device, DeviceError, PAGE_ROWS, Precision, Rows, Shape, Values,
    benchmark::Model,
    conformance, definition,
    samples::{Samples, Storage},
};
use hearthmesh_exact_vulkan::{Kind, Vulkan, VulkanOptions};

fn lavapipe(options: VulkanOptions) -> Vulkan {
    Vulkan::open_with(VulkanOptions { kind: Kind::Software, ..options }).unwrap()
}

fn assert_conforms(vulkan: &Vulkan, seeds: Range<u64>) {
    for seed in seeds {
        if let Err(mismatch) = conformance::check(vulkan, seed) {
            panic!("{}, seed {seed}: {mismatch}", vulkan.name());
        }
    }
}

#[test]
fn it_conforms_with_packed_dot_products_from_two_threads_at_once() {
    let vulkan = lavapipe(VulkanOptions::default());
    assert!(!vulkan.name().contains("without"), "{}", vulkan.name());
    thread::scope(|scope| {
        scope.spawn(|| assert_conforms(&vulkan, 0..3));
        assert_conforms(&vulkan, 3..6);
    });
}

#[test]
fn it_conforms_without_them_and_with_matrices_and_caches_cut_into_many_buffers() {
    let options = VulkanOptions { packed_dots: false, buffer_bytes: 50_000, ..Default::default() };
    assert_conforms(&lavapipe(options), 6..9);
}

/// Opening a device compiles all its kernels, which takes lavapipe seconds. So these share one.
#[test]
fn it_conforms_at_large_sizes() {
    let vulkan = lavapipe(VulkanOptions::default());
    assert_a_layer_of_the_1_7b_conforms(&vulkan);
    assert_a_batch_of_three_submissions_conforms(&vulkan);
    assert_the_largest_sums_conform(&vulkan);

    let mut samples = Samples::new(1);
    let shape = samples.shape();
    let refusal = vulkan.load_stage(&samples.hybrid_stage(shape), 1).err().unwrap().to_string();
    assert!(refusal.ends_with("has no kernel for a recurrent state"), "{refusal}");
}

fn assert_a_layer_of_the_1_7b_conforms(vulkan: &Vulkan) {
    let mut samples = Samples::new(1);
    let mut stage = samples.plain_stage(Model::named("1.7b").unwrap().shape, 1, Storage::W4);
    stage.layers[0].feed_forwards[0].down.precision = Precision::TwoBytes;
    let input = samples.hostile_rows(stage.shape.width, 3);
    conformance::check_stage(vulkan, &stage, &[input], 1).unwrap();
}

fn assert_a_batch_of_three_submissions_conforms(vulkan: &Vulkan) {
    const ROWS: usize = 1100;
    let mut samples = Samples::new(2);
    let shape =
        Shape { width: 32, hidden: 32, heads: 1, kv_heads: 1, head_size: 32, ..samples.shape() };
    let mut stage = samples.plain_stage(shape, 2, Storage::W8);
    stage.layers[1].window = Some(300);
    let input = samples.plain_rows(32, ROWS);
    let pages = Vec::from_iter((0..ROWS.div_ceil(PAGE_ROWS) as u32).rev());
    let mut kernel = vulkan.load_stage(&stage, pages.len()).unwrap();
    let output = kernel.run(&[Chunk { pages: &pages, position: 0, rows: ROWS }], &input).unwrap();
    assert!(output == definition::run_stage(&stage, &input));
}

/// These sums need more than 32 bits, and round when they become floats.
fn assert_the_largest_sums_conform(vulkan: &Vulkan) {
    const WIDTH: usize = 1 << 16;
    let mut head = Samples::new(3).head(WIDTH, 2, Storage::W8);
    head.projection.precision = Precision::TwoBytes;
    head.projection.multipliers.fill(1.0);
    head.projection.matrix.values = Values::W8([[127; WIDTH], [-127; WIDTH]].concat());
    // Mixing spreads the first value of each block evenly over it.
    let spikes = Vec::from_iter((0..WIDTH).map(|at| f32::from(at % 128 == 0)));
    conformance::check_head(vulkan, &head, &Rows::encode(WIDTH, &spikes)).unwrap();
}

#[test]
fn lavapipe_is_never_taken_for_a_gpu() {
    for number in 0.. {
        match Vulkan::open(number) {
            Ok(gpu) => assert!(!gpu.name().contains("llvmpipe")),
            Err(DeviceError::Absent(why)) => return assert!(why.contains("is software"), "{why}"),
            Err(other) => panic!("{other}"),
        }
    }
}

/// A process looks for drivers once, so this runs again in one that can find none.
#[test]
fn without_a_driver_the_device_is_absent() {
    const NOWHERE: &str = "/no/such/driver.json";
    if env::var("VK_ICD_FILENAMES").is_ok_and(|files| files == NOWHERE) {
        return println!("{}", Vulkan::open(0).err().unwrap());
    }
    let mut again = Command::new(env::current_exe().unwrap());
    again.args(["--exact", "--nocapture", "without_a_driver_the_device_is_absent"]);
    again.envs([("VK_ICD_FILENAMES", NOWHERE), ("VK_DRIVER_FILES", NOWHERE)]);
    let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
    assert!(said.contains("there is no such device: Vulkan has no working driver"), "{said}");
}
