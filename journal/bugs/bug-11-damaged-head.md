# Bug 11: a damaged head gave wrong answers that were `checked`

**How it showed.** One bit of `ends.gguf` was flipped under a running gateway. Its `exact` answers changed, and were still `checked`. Cutting the file off killed the gateway with SIGBUS.

**Cause.** Every node mapped its weights and hashed them only at the start. No audit covers the embedding or the choice of a token. Bugs [31](bug-31-damaged-auditor.md) and [32](bug-32-damaged-volunteer.md) are the same fault in the other roles.

**Fix,** in `crates/model/src/sealed.rs`:

- A node reads its files into its own memory, and hashes that copy. What then befalls the file changes nothing.
- Each 2 KiB of weights has a checksum. The reference has one way to read a weight, `Stored::dequantise`, and that checks the bytes *after* it has used them. A mismatch ends the process, and says why.
  So nothing computed from damaged weights is signed, reported or sent, in any role.

Checking only before a signature or a hit would be cheaper. But a stream's wrong tokens would be out by then, and each new use of the weights would need a check of its own.

**Tests.** `tests/test_damaged_weights.py` flips and cuts off the files, and flips bits in the memory of real processes. `crates/engine/tests/language/exact.rs` flips bits in every tensor.

**Not covered.** A bit that flips in the program, the tokenizer, a KV cache or a value on its way through the processor. At a volunteer that is one wrong hop, for which the judge allows.
At a gateway it can be one wrong token that no audit sees; a [comparison](../../docs/using.md) would. Trusted nodes should have ECC memory.

**Checked independently.** Damage to files was tried in other ways. That found bugs [190](bug-190-damaged-calibration.md) and [192](bug-192-whole-file-still-mapped.md). The calibration and the rotary factors have no checksum once they are in memory.
