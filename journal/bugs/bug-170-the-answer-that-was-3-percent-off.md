# Bug 170: the honest answer that was 3.2% off

**How it showed.** In `tests/scenarios/extra/canaries-long.toml`, one honest answer of 360,015 was 3.2% from the reference ([independent-results](../independent-results.md)). The record kept no inputs.

**Cause.** The scenario's seed gives the same 360,015 requests again. Row 9 of the 194,300th is zero but for one value, -3.56e-5 in channel 223.
Its norm is 7e-5 after the first stage and 2e-4 after the second, where `fp16` has only denormals, and the later stages enlarge it to 28.

- Sent to an honest pool at 69a3b90, that row was up to 3.3% off on routes with two `fp16` hops and one `bf16`, as in the record. Each of those answers passed a full check.
- NumPy's own `float16` in stage 1 alone puts it 5.2% off, and in stage 2 alone 2.0%. For the run's 237 other sparse rows with a norm under 0.05, the worst is 0.3%.

So it was honest rounding, which the class allows ("underflow as in `f16`"), and no volunteer or gateway went wrong. It is the checker's allowance that is wrong, as in bug 65:
`excess` in `tests/checker/reference.py` takes every error to be relative. `tests/promises/rows.py` measures for each row how far later stages enlarge an error, and what underflow leaves.

**Fix.** On a route with an `fp16` hop, `excess` now leaves out what underflow does to a row whose values are all under 10⁻³. Other rows and classes have the allowance that they had.

**Test.** `tests/test_tiny_answers.py`.

**Checked independently.** By reading: the new allowance is only for tiny rows on a route with `fp16`, and its test plants an error on each kind of row.

## The answer itself (K29, K110)

The wider allowance left the user with the wrong answer. A volunteer cannot mend it: its bound lies around the result for the input as `fp16` stores it, so the right answer could be a hit.

**Fix.** A request is served in `exact` if the largest value of some row is under 1/1024 and not zero. Both checkers have lost their allowance for underflow, and the lab's demands the reference's bits for such a request.

**Tests.** `tests/test_rows_beyond_f16.py`; `test_underflow_is_not_excused` in `tests/test_checker.py`; `honest_answers_to_the_least_rows_that_are_not_tiny_…` in `crates/lab/tests/attacks.rs`. The test of framing by a user now also sends its rows without the tiny ones, which no longer reach a backend.

**Cost.** Such a request counts as one in `exact` at admission.
