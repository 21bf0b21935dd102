# Bug 771: a parked turn could hold more memory than was counted

**How it showed.** By reading, on the fix of [bug 651](bug-651-parked-bytes.md), by an independent tester. It was not measured on a gateway.

**Cause.** `Tensor::join` gave a slice of a tensor, which keeps all of it in memory. A parked canary keeps its first row, and so kept its whole prompt, uncounted, even after its other tensors were dropped.
A turn that reused only the start of an earlier one's output kept the rest too.

**Fix.** `join` copies rows that are only the start of a tensor.

**Test.** `the_first_row_of_a_tensor_keeps_no_other_in_memory`, in the model's crate, fails without the fix.

**Cost.** One more copy of a prompt's first chunk, and of the rows that a turn reuses in part. Not measured.

**Checked independently.** 72 turns that reused a cached start matched bit for bit. Memory was not measured.
