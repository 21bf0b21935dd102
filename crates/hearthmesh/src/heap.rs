//! Puts a trusted node's heap on huge pages.
//!
//! Such a node wakes for a few hundred microseconds at a time, and an audit reads a thousand small
//! pages of weights. Much of that time goes to translating addresses, most of all in a virtual
//! machine. Nothing rests on this: where it fails, the heap stays as it was.

/// Takes address space only, until it is used. The heap can still grow beyond it.
#[cfg(target_env = "gnu")]
pub fn use_huge_pages() {
    use libc::{M_MMAP_THRESHOLD, M_TOP_PAD, M_TRIM_THRESHOLD, MADV_HUGEPAGE, mallopt};

    const HEAP_BYTES: i32 = 256 << 20;
    /// Anything larger gets a mapping of its own, which is given back when it is freed.
    const BLOCK_BYTES_MAX: i32 = 16 << 20;
    const USUAL_PAD_BYTES: i32 = 128 << 10;

    // SAFETY: these calls only read the heap's end, tune the allocator and give the kernel advice.
    unsafe {
        let before = libc::sbrk(0);
        mallopt(M_MMAP_THRESHOLD, BLOCK_BYTES_MAX);
        mallopt(M_TRIM_THRESHOLD, 2 * HEAP_BYTES);
        mallopt(M_TOP_PAD, HEAP_BYTES);
        // One allocation that the heap has no room for makes it grow by the whole pad.
        libc::free(std::hint::black_box(libc::malloc(BLOCK_BYTES_MAX as usize / 2)));
        mallopt(M_TOP_PAD, USUAL_PAD_BYTES);
        libc::madvise(before, libc::sbrk(0).addr().saturating_sub(before.addr()), MADV_HUGEPAGE);
    }
}

#[cfg(not(target_env = "gnu"))]
pub fn use_huge_pages() {}
