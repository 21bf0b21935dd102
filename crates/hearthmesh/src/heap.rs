//! Has a trusted node's heap give back what is free.
//!
//! Clients' buffers and audits' scratch come and go between tensors that stay for minutes. A heap that
//! kept its free pages would grow with each new peak, to several times what is in use.

/// Where this fails, the heap stays as it was.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn give_back_free_pages() {
    use std::time::{Duration, Instant};

    /// Anything larger is given back as soon as it is freed.
    const BLOCK_BYTES_MAX: i32 = 2 << 20;
    /// A busy node would need so little again at once, and pay a page fault for each page of it.
    const KEPT_FREE_PART: u32 = 4;
    /// A look holds up other threads, and takes a quarter of a second on a busy gateway. So the next one comes
    /// after so many times as long, within these limits.
    const REST_TIMES: u32 = 100;
    const REST_MIN: Duration = Duration::from_secs(2);
    const REST_MAX: Duration = Duration::from_secs(15);

    // SAFETY: these calls only tune the allocator.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, BLOCK_BYTES_MAX);
        libc::mallopt(libc::M_TRIM_THRESHOLD, BLOCK_BYTES_MAX);
    }
    _ = std::thread::Builder::new().name("heap".into()).spawn(|| {
        let mut took = Duration::ZERO;
        loop {
            std::thread::sleep((REST_TIMES * took).clamp(REST_MIN, REST_MAX));
            let began = Instant::now();
            // SAFETY: both take the allocator's locks, and touch only what is free.
            unsafe {
                // `mallinfo2` is too new for our oldest glibc. These counts wrap at 4 GiB.
                let heap = libc::mallinfo();
                if heap.fordblks.cast_unsigned() > heap.uordblks.cast_unsigned() / KEPT_FREE_PART {
                    libc::malloc_trim(0);
                }
            }
            took = began.elapsed();
        }
    });
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn give_back_free_pages() {}
