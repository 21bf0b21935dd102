//! Gives a restored ledger the bindings that only their volunteers still have.

use std::time::Duration;

use hearthmesh_protocol::{Binding, Invitation, Report, Standing, Terms};
use tokio::time::{sleep, timeout};

use super::{Crew, Members};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Less than its volunteer waits for an answer.
const RECOVER_WAIT: Duration = Duration::from_secs(3);

impl Members {
    /// Whether the ledger has lost the `binding` that a stranger shows with its `invitation`. Until that is back, a
    /// refusal may be wrong. One whose own name is revoked has nothing to wait for.
    pub(crate) fn is_lost(&self, invitation: &Invitation, binding: &Binding) -> bool {
        let (keyring, register) = (&self.keyring, self.keyring.register());
        register.has_lost(&keyring.pool(), invitation, binding)
            && !keyring.revocations.put_out(&register, binding.terms)
    }

    /// Tells the ledger of a binding that it has `lost`.
    pub(crate) fn give_back(&self, lost: Binding) {
        self.decide(|Crew { dispatcher, presences, .. }, now_ms| {
            if dispatcher.has_lease(now_ms) && presences.may_write(lost.terms) {
                dispatcher.report(now_ms, Report::Bindings(vec![lost]));
            }
        });
    }

    /// Frees the machine that has moved to these `terms` from a name under which a restored ledger has it serving.
    pub(crate) fn leave_other_names(&self, terms: Terms) {
        let roster = self.roster();
        for (id, member) in
            roster.other_names(terms).filter(|(_, it)| it.standing == Standing::Serving)
        {
            let Some(former) = roster.register.bound.get(&member.invitation) else { continue };
            self.decide(|Crew { dispatcher, presences, .. }, now_ms| {
                let is_gone =
                    dispatcher.has_lease(now_ms) && presences.uptime(&member.key).is_none();
                if is_gone && presences.may_write(former.terms) {
                    dispatcher.report(now_ms, Report::Leave(id));
                }
            });
        }
        if let Some(own) = roster.register.bound.get(&terms.serial) {
            self.decide(|Crew { dispatcher, presences, .. }, now_ms| {
                presences.enrol_if_away(dispatcher, now_ms, own.member);
            });
        }
    }

    /// Gives `binding` back if the ledger [has lost it](Self::is_lost). False if it is not back in time.
    pub(crate) async fn recover(&self, invitation: &Invitation, binding: Binding) -> bool {
        let recovered = async {
            while self.is_lost(invitation, &binding) {
                self.give_back(binding);
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(RECOVER_WAIT, recovered).await.is_ok()
    }
}
