//! Has a trusted node's heap give back what is free.
//!
//! Clients' buffers and audits' scratch come and go between tensors that stay for minutes. A heap that
//! kept its free pages would grow with each new peak, to several times what is in use.

/// Where this fails, the heap stays as it was.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn give_back_free_pages() {
    /// Anything larger is given back as soon as it is freed.
    const BLOCK_BYTES_MAX: i32 = 2 << 20;
    /// A busy node would need so little again at once, and pay a page fault for each page of it.
    const KEPT_FREE_PART: u32 = 4;
    const EVERY: std::time::Duration = std::time::Duration::from_secs(2);

    // SAFETY: these calls only tune the allocator.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, BLOCK_BYTES_MAX);
        libc::mallopt(libc::M_TRIM_THRESHOLD, BLOCK_BYTES_MAX);
    }
    _ = std::thread::Builder::new().name("heap".into()).spawn(|| {
        loop {
            std::thread::sleep(EVERY);
            // SAFETY: both take the allocator's locks, and touch only what is free.
            unsafe {
                // `mallinfo2` is too new for our oldest glibc. These counts wrap at 4 GiB.
                let heap = libc::mallinfo();
                if heap.fordblks.cast_unsigned() > heap.uordblks.cast_unsigned() / KEPT_FREE_PART {
                    libc::malloc_trim(0);
                }
            }
        }
    });
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn give_back_free_pages() {}
