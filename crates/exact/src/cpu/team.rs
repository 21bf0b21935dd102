//! The threads that share a kernel's work.

use std::{cell::RefCell, marker::PhantomData, ops::Range};

use rayon::prelude::*;

use super::memory::Buffer;
use crate::DeviceError;

/// Each thread's own room for intermediate values.
pub type Scratch = [Buffer; 8];

thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());

/// Some threads.
pub struct Team(rayon::ThreadPool);

impl Team {
    pub fn new(threads: usize) -> Result<Self, DeviceError> {
        let builder = rayon::ThreadPoolBuilder::new().thread_name(|at| format!("exact-{at}"));
        let pool = builder.num_threads(threads).build();
        pool.map(Self).map_err(|error| DeviceError::Failed(error.to_string()))
    }

    pub fn threads(&self) -> usize {
        self.0.current_num_threads()
    }

    /// Runs `work`, which may call [`Self::for_each`].
    pub fn lead<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.0.install(work)
    }

    /// Calls `task` with each number below `count`. A thread mostly gets consecutive ones.
    pub fn for_each(&self, count: usize, task: &(dyn Fn(usize, &mut Scratch) + Sync)) {
        let tasks = (0..count).into_par_iter().with_max_len(count.div_ceil(8 * self.threads()));
        tasks.for_each(|index| SCRATCH.with_borrow_mut(|scratch| task(index, scratch)));
    }
}

/// A slice of which several tasks write different parts.
pub struct Shared<'a, T> {
    start: *mut T,
    length: usize,
    borrow: PhantomData<&'a mut [T]>,
}

// SAFETY: it is a `&mut [T]` that is handed out in parts, whose takers promise not to collide.
unsafe impl<T: Send + Sync> Sync for Shared<'_, T> {}

impl<'a, T> Shared<'a, T> {
    pub fn new(slice: &'a mut [T]) -> Self {
        Self { start: slice.as_mut_ptr(), length: slice.len(), borrow: PhantomData }
    }

    /// Run number `index`, when it is cut into runs of `length`.
    ///
    /// # Safety
    /// As for [`Self::part`].
    #[inline(always)]
    #[expect(clippy::mut_from_ref)]
    pub unsafe fn row(&self, index: usize, length: usize) -> &mut [T] {
        // SAFETY: the caller's promise is the same.
        unsafe { self.part(index * length..(index + 1) * length) }
    }

    /// # Safety
    /// Nothing else may use any of `range` while the result lives.
    #[inline(always)]
    #[expect(clippy::mut_from_ref)]
    pub unsafe fn part(&self, range: Range<usize>) -> &mut [T] {
        assert!(range.start <= range.end && range.end <= self.length);
        // SAFETY: it is in bounds, and the caller's alone.
        unsafe { std::slice::from_raw_parts_mut(self.start.add(range.start), range.len()) }
    }

    /// # Safety
    /// Nothing may write to any of `range` while the result lives.
    #[inline(always)]
    pub unsafe fn read(&self, range: Range<usize>) -> &[T] {
        assert!(range.start <= range.end && range.end <= self.length);
        // SAFETY: it is in bounds, and does not change.
        unsafe { std::slice::from_raw_parts(self.start.add(range.start), range.len()) }
    }
}
