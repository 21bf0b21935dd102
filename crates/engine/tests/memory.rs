//! The memory that the KV caches of `exact` really take. It is alone here, since it counts the whole heap.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use hearthmesh_audit::Calibrated;
use hearthmesh_engine::{BackendError, Options, Step, open_exact};
use hearthmesh_model::{Matrix, Model, Tensor};

const CACHE_MIB: usize = 2;
/// For the lists that hold the caches.
const SPARE_BYTES: usize = 32 << 10;

static HELD_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counted;

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counted {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.fetch_add(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        HELD_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(memory, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counted = Counted;

#[test]
fn caches_stay_within_their_memory_however_they_grow_and_are_cut_back() {
    let model = Model::tiny(8);
    let width = model.layers(0).unwrap().architecture().width;
    let options = Options { cache_mib: Some(CACHE_MIB), threads: Some(1), ..Options::default() };
    // Each session takes steps of so many rows up to a length, and is then cut back or not.
    for (rows, length, is_cut) in [(7, 2048, false), (130, 1040, false), (100, 600, true)] {
        let backend = open_exact(&model, 0, &options, 0).unwrap();
        let before = HELD_BYTES.load(Relaxed);
        let run = |session, position, rows| {
            let input = Tensor::pack(&Matrix::new(width, vec![0.5; rows * width]).unwrap());
            let step = Step { session, position, input, dither: 0 };
            let done = backend.run_steps(&[step]).remove(0).map(drop);
            let held = HELD_BYTES.load(Relaxed) - before;
            assert!(held <= (CACHE_MIB << 20) + SPARE_BYTES, "{held} bytes, in steps of {rows}");
            done
        };
        let filled = (1..10).try_for_each(|session| {
            (0..length / rows).try_for_each(|step| run(session, step * rows, rows))?;
            if is_cut { run(session, 1, 1) } else { Ok(()) }
        });
        assert!(matches!(filled, Err(BackendError::Full)));
        assert!(HELD_BYTES.load(Relaxed) - before > (CACHE_MIB << 20) * 9 / 10, "room is unused");
    }
}
