//! When the operator may be told that no gateway will take what was revoked.
//!
//! A gateway that starts learns what is revoked from a majority of verifiers, or from a peer that is
//! serving. So a revocation holds for ever from any moment at which the ledger and every running gateway
//! have it. One poll shows no such moment: a gateway that has answered can restart, and catch up from a
//! peer that has yet to be told. Two polls do, if the same runs answer both and the ledger saves between.

/// Polls after the first. All but one are for gateways that restart meanwhile.
const FURTHER_POLLS_MAX: usize = 3;

/// For each gateway, the id of the run that has the revocation, if one has said so.
pub type Poll<Run> = Vec<Option<Run>>;

/// The polls for one revocation.
#[derive(Debug)]
pub struct Confirmation<Run> {
    earlier: Poll<Run>,
    further_polls: usize,
}

impl<Run: PartialEq> Confirmation<Run> {
    /// The ledger has to save the revocation between the `first` poll and the next.
    pub fn new(first: Poll<Run>) -> Self {
        Self { earlier: first, further_polls: 0 }
    }

    /// Takes the next poll. Gives the seats of the gateways that may still take what was revoked, or None if another
    /// poll is due. That ends once the same runs have answered twice in a row, and the rest were silent twice.
    pub fn handle_poll(&mut self, later: Poll<Run>) -> Option<Vec<usize>> {
        let is_doubted =
            |seat: &usize| later[*seat].is_none() || later[*seat] != self.earlier[*seat];
        let doubted = (0..later.len()).filter(is_doubted).collect();
        self.further_polls += 1;
        let is_over = later == self.earlier || self.further_polls == FURTHER_POLLS_MAX;
        self.earlier = later;
        is_over.then_some(doubted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each poll has a letter for each gateway's run, or `-` for silence. All must be used.
    fn doubted(polls: &[&str]) -> Vec<usize> {
        let reply = |run| (run != '-').then_some(run);
        let mut polls = polls.iter().map(|it| it.chars().map(reply).collect());
        let mut confirmation = Confirmation::new(polls.next().unwrap());
        let doubted = polls.find_map(|poll| confirmation.handle_poll(poll)).unwrap();
        assert!(polls.next().is_none());
        doubted
    }

    #[test]
    fn it_confirms_only_once_the_same_runs_have_answered_twice() {
        assert!(doubted(&["ab", "ab"]).is_empty());
        assert!(doubted(&["ab", "cb", "cb"]).is_empty());
        assert!(doubted(&["ab", "-b", "cb", "cb"]).is_empty());
        assert_eq!(doubted(&["a-", "a-"]), [1]);
        assert_eq!(doubted(&["ab", "cb", "db", "eb"]), [0]);
    }
}
