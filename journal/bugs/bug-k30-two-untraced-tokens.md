# K30. Two honest tokens that the reference ruled out

**Found by** the project's own drills, on coarse routes: [once in 85,000 tokens](../earlier-measurements.md), and [once in 450,000](../full-scale-llm.md).

**Not traced.** The first answer is lost. [Bug 64](bug-64-honest-token-called-wrong.md) later showed tokens of that kind to be honest rounding, which the scorer's allowance did not cover. The second was at 1.05 of its allowance, at the rate that the check's own tail predicts.
Neither is known to be a fault of the pool, and neither was looked for again.

**Test.** None, since no case repeats.
