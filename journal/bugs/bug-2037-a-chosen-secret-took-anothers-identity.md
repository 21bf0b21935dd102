# Bug 2037: a cheater with a link took an honest volunteer's identity

**How it showed.** An independent test of blame had a changed volunteer fill a link in with the secret 16, and pick a key whose first two bytes were its victim's. Once it was flagged, all 40 earlier answers through the honest volunteer read `tainted`, and most later requests failed.

**Cause.** Receipts, flags and stops knew a volunteer by its stage and 32 bits of its invitation. Which bits depended on the serial's upper part, and in a link's use that is the machine's own secret.

**Fix.** Receipts, later routes and stops hold 72 bits of the key, and a flag is compared by its key. See [blame follows keys](../blame-follows-keys.md).

**Cost.** A receipt's id is 8 to 11 characters longer for each stage. The roster lists each stop twice.

**Answers of formats 1 and 2** hold no key, so a flag on such a twin still tainted those. An independent review showed that they do hold a name. The flag on a machine with such a secret now reaches them by its name alone: `a_flag_on_a_machine_that_chose_a_founders_bits_…` in `crates/judge/tests/judge/links.rs`.
If a restore has changed that machine's name, its own old answers stay `unverified`.

**What is left.** Two machines to which a restore under an earlier version gave one use of a link still share their old answers' taints: `known_issue_2037_…`. So does a twin that was flagged before the upgrade. A twin's stop still turns the other's old answers `unverified`.

**Test.** `a_stop_and_a_flag_reach_only_the_answers_that_their_key_served` in `crates/trust/tests/labels/twins.rs`.
