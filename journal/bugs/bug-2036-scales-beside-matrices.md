# 2036. NVFP4 with a scale beside each matrix was refused

**Found by** an independent test of models' files.

**Seen.** `init` said "its layers have a `blk.0.attn_q.scale`", of a type that the manual lists.

**Cause.** llama.cpp's converter keeps NVFP4's second scale as a tensor of its own, one value for a matrix or for each expert.

**Fix.** `gguf/scales.rs` multiplies it in as rows are read, and drops `.input_scale`, which only kernels with four-bit inputs use.

**Cost.** With `--weights original`, such matrices are written in `F32`. No file from the real converter was at hand.

**Test.** `a_scale_beside_a_matrix_multiplies_it_or_each_experts_part` in `crates/model/tests/convert/families.rs`.
