//! The latest responses for which their users had no room on the disk. They say `store: false`, but few clients read
//! that, and their conversations should go on. No I/O.
//!
//! Invariant: when memory is short, the user who has most gives way, with its oldest.

use std::collections::{BTreeMap, HashMap};

use hearthmesh_host::{
    copies::{Key, Row},
    operator::UserId,
};

const BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Unstored {
    users: HashMap<u64, Holding>,
    bytes: usize,
}

#[derive(Default)]
struct Holding {
    rows: BTreeMap<Key, Row>,
    bytes: usize,
}

fn bytes_of(row: &Row) -> usize {
    2 * size_of::<Row>() + row.value.len()
}

impl Unstored {
    pub(super) fn get(&self, user: UserId, key: Key) -> Option<Row> {
        self.users.get(&user.0)?.rows.get(&key).cloned()
    }

    pub(super) fn keep(&mut self, user: UserId, rows: Vec<Row>) {
        for row in rows {
            let holding = self.users.entry(user.0).or_default();
            holding.rows.entry(row.key).or_insert_with(|| {
                holding.bytes += bytes_of(&row);
                self.bytes += bytes_of(&row);
                row
            });
        }
        while self.bytes > BYTES_MAX
            && let Some(most) = self.users.values_mut().max_by_key(|it| it.bytes)
            && let Some((_, oldest)) = most.rows.pop_first()
        {
            most.bytes -= bytes_of(&oldest);
            self.bytes -= bytes_of(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_pushes_out_only_its_own_oldest() {
        let (mut all, value) = (Unstored::default(), bytes::Bytes::from(vec![0; 1 << 20]));
        let key = |user, second| (second, user, 0, 0);
        for (user, second) in [(1, 0)].into_iter().chain((1..200).map(|it| (2, it))) {
            let row = Row { key: key(user, second), giver: 0, rank: 0, value: value.clone() };
            all.keep(UserId(user), vec![row]);
        }
        let has = |(user, second)| all.get(UserId(user), key(user, second)).is_some();
        assert_eq!([(1, 0), (2, 1), (2, 199)].map(has), [true, false, true]);
        assert!(all.bytes <= BYTES_MAX);
    }
}
