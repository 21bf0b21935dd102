//! Whether a gateway guesses a session's next tokens, and with what.

use std::{sync::Arc, time::Duration};

use super::{Drafter, drafts::Drafts, look_up::LookUp};

/// On quicker links, drafts save too little for the trusted computing that they add.
const DRAFT_ABOVE: Duration = Duration::from_millis(50);

/// How a gateway guesses.
pub struct Guessing {
    /// Only on routes whose links take at least this of a round trip.
    pub(super) above: Duration,
    /// Without one, guesses are looked up in the session's own text.
    drafter: Option<Arc<Drafter>>,
}

impl Guessing {
    /// None for a gateway that has no `drafter`, and was not told `above` what delay to guess.
    pub fn new(above: Option<Duration>, drafter: Option<Drafter>) -> Option<Self> {
        let above = above.or(drafter.as_ref().map(|_| DRAFT_ABOVE))?;
        Some(Self { above, drafter: drafter.map(Arc::new) })
    }

    /// The guesser of a session with this `prompt`.
    pub(super) fn begin(&self, prompt: &[u32]) -> Guesser {
        match &self.drafter {
            Some(drafter) => Guesser::Drafts(Drafts::new(drafter.clone(), prompt)),
            None => Guesser::LookUp(LookUp::new(prompt)),
        }
    }
}

/// Where one session's guesses come from.
pub(super) enum Guesser {
    Drafts(Drafts),
    LookUp(LookUp),
}

impl Guesser {
    /// Hears the answer's next token.
    pub fn push(&mut self, token: u32) {
        match self {
            Self::Drafts(drafts) => drafts.push(token),
            Self::LookUp(look_up) => look_up.push(token),
        }
    }

    /// Takes back the last so many tokens.
    pub fn forget(&mut self, count: usize) {
        match self {
            Self::Drafts(drafts) => drafts.forget(),
            Self::LookUp(look_up) => look_up.forget(count),
        }
    }
}
