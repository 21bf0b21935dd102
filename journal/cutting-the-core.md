# Cutting the gateway's parts loose from its core

## The problem

The scheduler and the shards are to be rewritten, and the gateway gave them no edge to be rewritten within. `core/` had 30 modules side by side.
Nineteen of its files named `Core` or reached through it, so any of them could change the dispatcher, the records and the parked turns.
`scripts/import-cycles` saw no circle, since a method that one file adds to `Core` or `Gateway` needs no import where it is called.

## Options

| option | outcome |
| --- | --- |
| Move the files into folders, and keep `Arc<Core>`. | Not built. The core has to import each part, and each part the core. |
| Give each part a lock of its own. | Not built. Several decisions rest on one lock, such as a revocation against a hello, and nothing was to behave otherwise. |
| Have one task own the dispatcher, and the parts send it messages. | That is the target, but it changes timing. It belongs to the scheduler. |
| Keep the one lock, and hand out a view of a part of what it guards. | Built. |

The view is `members::Crew`: the dispatcher, the volunteers' presences and the attempts in flight. `Members` locks it, or changes it through the core's `decide`, which still starts the audits that follow.
Only two things outside the core needed more: the ledger's loop tidies the records, and a moved turn taints them. Each got a function for that.

## What it gave

| | before | after |
| --- | --- | --- |
| Files that name `Core` or reach through it, tests aside | 19 | 7, all in `core/` |
| Circles among the modules at the top of `src/` | 1, hiding all within `core/` | 0 |

The order is `shard`, then `members` and `audits`, then `ledger` and `caches`, then `handler`, and last `core`. `import-cycles` now takes each of the gateway's folders as a whole, so a part that imports `core` fails it.
That rule found the one circle, of `pace` and `reference`, which went when `costs.rs` moved to `pace`. Speed was not measured: a token takes the same locks as before.

The APIs' readers and writers became the crate `dialects`. They needed one trait, `Shelf`, and took the types that they share with sessions along.

## What is left

- `members`, `ledger`, `caches` and `handler` still take the dispatcher's lock, through `Members`. That is the one place to turn into messages.
- `core/` keeps the driver, the canaries' admission and the making of an answer, which the scheduler and the shards replace. `auditing.rs` stays too: it changes the dispatcher and the records in one step.
- `caches_taint.rs` is in `shard`, since each exchange holds one and `caches` parks exchanges.

## The six invariants

[invariants.md](../crates/gateway/docs/invariants.md) lists them, with the bug that was planted for each. Two things were not as expected.

- The existing test of a stalled reader passed while every session waited for that reader. Its answer of 400 tokens seems to fit in the buffers on the way. The new one has 4,000.
- The first pool for the test of refusals had too few caches, so those refused the user before the reference did, and the coin had no part in it. It now has ten pipelines.
