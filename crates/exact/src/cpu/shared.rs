//! How the tasks of one job write to one slice.

use std::{marker::PhantomData, ops::Range};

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
