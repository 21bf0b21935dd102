//! What the pool file says of regions: only where the gateways are. They find out where the volunteers are.

use std::collections::BTreeSet;

use super::{GATEWAYS_MAX, Pool, PoolError};
use crate::Cell;

impl Pool {
    /// Puts the gateways from the index `first` on into the regions with these `names`, one for each.
    pub fn place_gateways(&mut self, first: usize, names: &[String]) {
        for (index, name) in (first..).zip(names) {
            self.regions.entry(name.clone()).or_default().push(index);
        }
    }

    /// For each gateway, its region's place among all. None for one that is in none, or is not in `cell`.
    pub fn regions_in(&self, cell: Cell) -> Vec<Option<u8>> {
        let region = |index| self.regions.values().position(|it| it.contains(&index));
        let gateways = self.gateways.iter().enumerate();
        gateways
            .map(|(index, it)| region(index).filter(|_| it.cell == cell).map(|it| it as u8))
            .collect()
    }

    pub(super) fn check_regions(&self) -> Result<(), PoolError> {
        let mut unplaced = BTreeSet::from_iter(0..self.gateways.len().min(GATEWAYS_MAX));
        let mut is_sound = |gateways: &[usize]| {
            !gateways.is_empty() && gateways.iter().all(|it| unplaced.remove(it))
        };
        let bad = self.regions.iter().find(|(name, it)| name.trim().is_empty() || !is_sound(it));
        bad.map_or(Ok(()), |(name, _)| Err(PoolError::Region(name.clone())))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::signed, *};
    use crate::Identity;

    #[test]
    fn each_gateway_is_in_one_region_at_most() {
        let root = Identity::generate();
        let mut pool = Pool::clone(&signed(&root, 4).unwrap());
        assert!(!pool.text.contains("regions"));
        pool.place_gateways(1, &["us", "eu", "us"].map(String::from));
        let regions = pool.sign(&root).unwrap().regions_in(Cell::FIRST);
        assert_eq!(regions, [None, Some(1), Some(0), Some(1)]);
        for (name, gateways) in [("za", vec![1]), ("za", vec![4]), ("za", vec![]), (" ", vec![0])] {
            let mut pool = pool.clone();
            pool.regions.insert(name.into(), gateways);
            assert!(matches!(pool.sign(&root), Err(PoolError::Region(it)) if it == name));
        }
    }
}
