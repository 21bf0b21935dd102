# 2025. A damaged vocabulary gave wrong answers that were `checked`

**Found by** an independent test of earlier fixes.

**Seen.** After one bit flipped in a gateway's memory, "2 + 2 =" gave " 5", every time.

**Cause.** [Bug 11](bug-11-damaged-head.md) sealed the weights, and not the tokenizer. A check compares only ids.

**Fix.** Each token's spelling has a checksum, which is tested at each use. The tables that turn text into ids are a library's, whose bytes cannot be reached, so there are two copies, which must agree. A failed check ends the process, as for weights.
An independent test of that then flipped a bit in the table of which tokens are shown, and "142" became "12". That table, and the lists of special tokens, are now checked too. That script looks for the old table, so only the unit test shows this part.

**Cost.** A prompt is tokenised twice, and those tables take twice the memory.

The chat template is compiled anew for each prompt, from a source that has a checksum too.

The marks of calls have a checksum too. The process that makes grammars has two copies of each token's bytes, and fails an answer whose token differs in them.
A flip in its tree of tokens gives a wrong mask. But a model's own token is judged apart from the mask, byte by byte, and so is each token that the mask lets through.

**Not covered:** such a flip can change which fitting token a model is led to.

**Tests.** The two in `crates/text/src/tokenizer.rs`, and those in `mod.rs` and `template.rs` beside it, and `a_flipped_bit_in_a_grammars_vocabulary_fails_the_answers_that_have_that_token`.
