# Bug 650: streams went from one slow volunteer to the next, and stayed there

**How it showed.** `nor_does_it_on_a_language_model` passed at its own seed, every time, and failed on seeds 2, 4, 5 and 6 of the first twelve. Up to 6 of 1,943 streams were unfinished 35 s after the last request.

**Cause.** No session had failed. Each was traced, and all were still getting tokens, at 0.4 to 2 s each where a sound route takes 0.3 s. A retry only avoided its last route, so it met a slow volunteer at some
other stage. And a stream left only if tokens took four times the usual, so each slow volunteer kept as many streams as put it just under that.

**Fix.** A gateway keeps the mean time of a token through each volunteer. Between equals, a retry avoids one that is clearly slower than another of its stage, and a stream through such a one
counts its lag from 1.5 times the usual. First attempts are dealt as before, and nobody is blamed. It now holds on each of the seeds 1 to 100: five lose the one stream that is allowed, and the rest none.

**Test.** `nor_does_it_there_with_other_draws`, in `crates/lab/tests/simulate.rs`, with those four seeds among its own. Not tried on real processes.

**Cost.** Where tokens take over 0.4 s, an honest volunteer that is clearly slower than another of its stage loses more streams, each with a replay and a route penalty.

**Checked independently.** `nor_does_it_on_a_language_model` is as strict as before: its four changes to the scenario only moved into a constant, and its seed and assertions are the same.
`large_caches_count_once…` only gained an assertion. With nobody ever taken to lag, the new test fails and the old one passes.
By reading, the mean is of whole routes, so a slow volunteer can make an honest neighbour look slow. That moves streams, and blames nobody.
The seeds 101 to 120 held too. Other delays showed [bug 773](bug-773-a-few-streams-are-still-lost-to-slow-volunteers.md).
