//! Which founders are two stages of one machine.
//!
//! Invariant: they follow from the `[pool]` table alone, and both stages of a machine have one region and one cell.

use std::collections::BTreeMap;

use hearthmesh_protocol::{Name, Stage};

use super::{Node, PoolPlan};

impl PoolPlan {
    /// Goes along the volunteers that could form one pipeline, and then along the next such, and gives a machine two
    /// stages whenever fewer than its share have.
    pub(super) fn pair_stages(&mut self) {
        let mut rows = BTreeMap::<_, Vec<Vec<Name>>>::new();
        for stage in Stage::all(self.stages).filter(|_| self.two_stage_share > 0.0) {
            for name in (0..self.per_stage()).map(|index| Name { stage, index }) {
                let node = Node::Volunteer(name);
                let own = rows.entry((self.cell_of(node), self.region_of(node))).or_default();
                own.resize(self.stages, Vec::new());
                own[stage.position()].push(name);
            }
        }
        let mut owed = 0.0;
        for stages in rows.values() {
            for rank in 0..stages.iter().map(Vec::len).max().unwrap_or(0) {
                let mut names = stages.iter().map(|it| it.get(rank).copied()).peekable();
                while let Some(first) = names.next() {
                    let Some(first) = first else { continue };
                    owed += self.two_stage_share;
                    if let Some(Some(second)) = names.next_if(|it| it.is_some() && owed >= 0.5) {
                        self.machines.extend([first, second].map(|it| (it, [first, second])));
                        owed -= 1.0;
                    }
                }
            }
        }
    }

    /// The names of the machine of `name`, by stage.
    pub fn stages_of(&self, name: Name) -> Vec<Name> {
        self.machines.get(&name).map_or(vec![name], |both| both.into())
    }

    /// The first of those, by which its process goes.
    pub fn host_of(&self, node: Node) -> Node {
        let Node::Volunteer(name) = node else { return node };
        self.machines.get(&name).map_or(node, |both| Node::Volunteer(both[0]))
    }

    /// Whether rows go `from` one `to` the other with no line between.
    pub fn are_one_machine(&self, from: Node, to: Node) -> bool {
        matches!(to, Node::Volunteer(_)) && self.host_of(to) == from
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{machines, scenario::Scenario};

    #[test]
    fn that_share_of_machines_has_two_adjacent_stages_behind_one_line() {
        for (share, count) in [(0.0, 160), (0.25, 128), (0.5, 107), (1.0, 80)] {
            let text = format!(
                "[pool]\npipelines = 20\nspares = 0\nregions = 5\ncells = 2\nlink_delay_ms = [5, 20]
                pass_ms = [6, 16]\ntwo_stage_share = {share}"
            );
            let scenario = Scenario::parse(&text).unwrap();
            let (pool, founders) = (&scenario.pool, machines::founders(&scenario));
            let pairs = Vec::from_iter(pool.machines.values());
            assert!((founders.len() - pairs.len() / 2).abs_diff(count) <= 1, "{share}");
            for both in pairs {
                assert_eq!(both[1].stage.previous(), Some(both[0].stage));
                let [first, second] = both.map(|name| {
                    let (it, node) = (machines::machine(&scenario, name), Node::Volunteer(name));
                    (it.delay_ms, it.pass_ms, pool.region_of(node), pool.cell_of(node))
                });
                assert_eq!(first, second);
            }
        }
    }
}
