# Bug 2015: a pool file from an old copy undid `change-model`

**Found by** an independent test of the operator's tools.

**How it showed.** Two `rotate --offline` on an old copy outran the edition. The pool went back to its first model, and evidence about the second could not be fetched.

**Cause.** Succession compared only editions and replaced keys.

**Fix.** The list of models may only grow, and no key may vanish without being listed as replaced, which also keeps an added cell. See [the design](../editions.md).

**Tests.** `an_old_copy_undoes_no_change_of_model_and_drops_no_node` in `crates/protocol/src/pool/succession.rs`.

**Cost.** None. Such a copy can still undo an edit of an address or a setting, which looks like a wish to change it back.
