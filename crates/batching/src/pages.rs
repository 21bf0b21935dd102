//! The pages of a KV cache, and how many sessions have each.

use std::collections::BTreeSet;

pub(crate) struct Pages {
    holders: Vec<u32>,
    /// The lowest go first, so that a device need never touch the memory of the rest.
    free: BTreeSet<u32>,
}

impl Pages {
    pub fn new(count: usize) -> Self {
        Self { holders: vec![0; count], free: (0..count as u32).collect() }
    }

    pub fn count(&self) -> usize {
        self.holders.len()
    }

    /// How many no session has.
    pub fn free(&self) -> usize {
        self.free.len()
    }

    /// How many sessions have `page`.
    pub fn holders(&self, page: u32) -> u32 {
        self.holders[page as usize]
    }

    /// A free page, which must exist.
    pub fn take(&mut self) -> u32 {
        let page = self.free.pop_first().expect("a page is free");
        self.holders[page as usize] = 1;
        page
    }

    /// One more session has `pages`.
    pub fn share(&mut self, pages: &[u32]) {
        pages.iter().for_each(|page| self.holders[*page as usize] += 1);
    }

    /// One session fewer has `pages`.
    pub fn release(&mut self, pages: impl IntoIterator<Item = u32>) {
        for page in pages {
            self.holders[page as usize] -= 1;
            if self.holders[page as usize] == 0 {
                self.free.insert(page);
            }
        }
    }
}
