# K33: a push on one user's requests was held only in its turns

**Found by** the authors of the places ([bug 37](bug-37-smaller-promises.md)).

**How it showed.** A volunteer pushed inside its bound on one user's requests, while 30 accomplices filled the places in `exact`. It altered far more than 2,000 of that user's answers.

**Cause.** A term that one user's requests led to waited in the volunteer's own class. Otherwise one hostile user could have sent the whole pool to `exact`.

**Fix.** There is a third choice. While it waits, the volunteer serves *that user* in `exact`, where a push is a hit. A hostile user so gains only what it could have asked for.
If the sign comes again on a second user's requests, that one is added. With a third the term is widely seen, and in `exact` for all. A user who won one bet of four beside another's three is not counted, since honest hops win some by chance.

**Tests.** `so_is_one_that_pushes_on_one_users_requests_or_goes_from_one_to_the_next` in `crates/judge/tests/judge/quarantine.rs`, over 100,000 answers; `one_that_is_held_in_exact_for_one_user_…` in `crates/dispatch/tests/gateway/classes.rs`.

**Cost.** A term and a member's orders can name two users, in a third case of what was a `bool`. So what formats 1 and 2 stored keeps its bytes, and their logs replay with no user named.
