# Bug 922: the recorder called an honest answer of the stand-in wrong

**How it showed.** In the record of seed 641, one honest coarse answer of 1,873 was off by 1.10 times what its route was allowed. An independent tester found the bug by repeating that answer. Each hop was inside its bound: one in `fp16` erred by 0.00102, of 0.0013.

**Cause.** The later stages enlarged that error 1.87 times. The recorder had allowed 1.33, from one random direction, where the median is 1.63 and the worst direction gives 6.0.

**Fix.** It takes the worst of eight random directions. That is still far less than the promise allows, which is the worst of all.

**Test.** `tests/promises/record.py --again FOLDER --plant` has to find its planted wrong answers as before.

**Checked independently.** The old check was wrong, and the new one is a little wider. `--plant` found all 84 errors that it had a place for in the record of seed 740, the wrong answers among them.
But those plants overwrite an answer's recorded distance, and never reach the changed code. So the allowance was measured, on 715 rows of 200 drawn inputs, through four stages of one class.
It grew by 6% at the median, by 12% at the 90th percentile, and by 26% at most. Then one hop of an `fp16` route was given an error in a random direction, 800 times for each size:

| error, as a multiple of that hop's bound | found before | found now |
| --- | --- | --- |
| 3 | 66 | 26 |
| 5 | 780 | 730 |
| 10 | 796 | 796 |

A route is allowed the sum of its four hops' bounds, so an error of 3 was mostly missed before too. The four that both miss at 10 are of one input, it seems, with a row whose allowance is all but endless, as that of a row of zeros is.
An `exact` answer is still compared bit for bit. In seeds 740 and 742 the worst honest answers used 0.73 and 0.92 of the new allowance, so it has little to spare.
