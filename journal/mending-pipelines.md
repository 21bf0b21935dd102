# Mending pipelines

Steps are computed, signed and sent in batches only as far as their routes agree. On [separate machines](the-whole-load.md), a pool that lost a fifth of its volunteers stayed at half its speed, even after they were back.
Now the survivors of broken pipelines form whole ones, once for all streams. The code is `crates/dispatch/src/routing/pipelines.rs`.

**All figures here are from virtual time, one run each.** The simulator counts routes, but has no batches. So it shows that the cause is gone, and not what speed that gains.

## The cause

A region takes somebody from every pipeline. Each replay then filled each empty seat from five nearby volunteers, by whose uplink was least busy at that instant.
The replays' own rows made every uplink look busy, so the living holders were swapped too. A stream keeps its route, so the scatter lasted until the last replayed stream had ended, over 100 s after the region was back.

## The design

| option | what became of it |
| --- | --- |
| The ledger closes the gaps | It does, but a minute later, since an absent volunteer keeps its seat for that long. The replays are due in a second, perhaps with no leader. |
| One lasting stand-in for each empty seat | That volunteer has twice the load. Not built. |
| Survivors paired off with gaps in order | One more loss shifts them all. Not built. |
| **The last broken pipelines are dissolved into the gaps of the first, by rendezvous hashing** | Chosen. It depends only on the seats and on who can work, so gateways that see the same losses agree without a message. |

- A whole pipeline is never touched, and a single loss moves nobody. Everybody is in exactly one pipeline, and those are drawn evenly, which keeps promise 1's share. A separated pair that mending puts side by side is routed round, as a dealt one is.
- Where stages have lost unevenly, some pipelines stay incomplete. An attempt fills all their empty seats from one *partner*, and up to four partners take turns.
- A replay takes the least busy of four pipelines, since whole ones still have all their streams.
- An uplink that sends a row in 100 µs or less, and has eight streams, gives way only when it has 1.5 s booked. Wider rows are dealt by uplinks as before, and still scatter. Those two limits are estimates, and were not tuned.

## What it gained

`scenarios/cells/lost-region.toml` is one cell of the whole load, with 1,000 volunteers. These runs had a patch that told simulated gateways of uplinks, as real ones are told. The figures are for a volunteer, 5 s after the loss. Before it, one had 1.0 routes and 1.75 neighbours.

| | routes | neighbours | busiest over mean | routes 50 s after the return | longest pause |
| --- | --- | --- | --- | --- | --- |
| as it was | 164 | 12.5 | 2.7 | 28 | 3.3 s |
| the same, losing any fifth | 153 | 12.3 | 2.8 | 29 | 3.2 s |
| a first version of mending | 59 | 10.8 | 2.4 | 12 | **5.1 s** |
| better partners, and a simulator that avoids whoever is silent for 0.3 s, as real gateways do; **200 volunteers** | 1.2 | 1.9 | 1.3 | not read; 2.0 just after it | not read |

The last row changes three things, and the old router was not run with that simulator. So it is no clean comparison with the first. We take the 59 for replays that began while most of the dead were still thought alive, but did not trace it.
If so, mending gains far less wherever a gateway learns of the losses slowly.

As committed, without that patch, the 1,000 volunteers had 2.6 routes and 2.7 neighbours each at the worst moment. All 77,783 requests were answered, the least share was 0.71 of its due, and the longest pause was **4.8 s.** Why that is longer than the old 3.3 s was not traced.

With 50 pipelines and any fifth lost, new requests took 62 to 92 routes in all, over ten seeds. Each survivor had 0.68 to 1.75 times the mean work. The tests are in `crates/dispatch/tests/gateway/sessions/mending.rs`.

**Wrong guesses.**

- Partners were first simply the nearest. Those often lack the same seat: 121 routes.
- A partner's volunteer first paid for its uplink like any stand-in, which outweighed its turn. A crowd of replays took 273 routes, where it now takes 100 at most.
- Partners first stood in for volunteers with penalties too, and whole pools were put in a new order. With a third of each stage slow and quiet, 216 of 74,787 requests then failed. Both were taken back together, and that test passes unchanged.
- Telling simulated gateways of uplinks shortens a prompt's chunks, which a test of the simulator's lines does not expect. It was left out, so the committed scenario scatters less than a real pool would.

## Not done

- `scenarios/lost-region.toml` and `lost-region-wide.toml` were not drilled for this entry. **That real pauses stay within 5 s is not shown.**
- The simulated crowd returns at one instant. A real one trickles back, and each return moves a few seats.
- Retries after late steps, and volunteers that say they are behind, still mix routes. An overload may feed itself that way.
- Accomplices that drop out on purpose change who is mended with whom. The ledger deals the seats and separations hold, but no attack tried this.
- The allowance for [further routes](one-label.md) is now dealt by load within a cell, so a busy gateway has about half of its cell's. It is still divided among cells, to bound the ledger's snapshot.
  Load that moves from gateway to gateway can spend each one's largest share ahead, so the bound of 38 MB holds only while shares stand still.
- Dispatchers and the roster at 40,000 volunteers were not changed or measured again. By [the earlier figures](cells.md), the two parts that were timed add 14 µs to a request's 250 or more, and recomputing does not grow.
  So all trusted cost together is about **1.06 times** that at 4,000, by calculation, and without Raft. To send a gateway only its own cell's seats needs a version for each cell, since versions count changes, and gateways pass signed updates on to each other.

## Why routes do not prefer near volunteers

These figures are calculated. A volunteer's own line adds the same delay to any route, and everybody is due a share of the work. So only the distance between regions can be saved.
Take eight stages, lines of 5 to 20 ms, and five regions that are 30 ms apart.

| pipelines | legs between regions, of 9 | a token's trip | two accomplices in one place are neighbours, in a cell of 125 pipelines |
| --- | --- | --- | --- |
| dealt at random | 7.2 | 416 ms | 1 deal in 125 |
| dealt by measured nearness | 1.6 | 248 ms | 1 in 25; always, if they delay their answers to everybody else |
| a cell for each region | 0 | 200 ms | 1 in 125 |

A gateway can measure only its own distance to a volunteer. That between two volunteers is their own word, and either can be lengthened at will, so any such rule lets a pair choose each other.
A cell for each region gains more, and the operator names it in the invitation. That can be done today, so nothing was built.
