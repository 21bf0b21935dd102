# Bug 922: the recorder called an honest answer of the stand-in wrong

**How it showed.** In the record of seed 641, one honest coarse answer of 1,873 was off by 1.10 times what its route was allowed. An independent tester found the bug by repeating that answer. Each hop was inside its bound: one in `fp16` erred by 0.00102, of 0.0013.

**Cause.** The later stages enlarged that error 1.87 times. The recorder had allowed 1.33, from one random direction, where the median is 1.63 and the worst direction gives 6.0.

**Fix.** It takes the worst of eight random directions. That is still far less than the promise allows, which is the worst of all.

**Test.** `tests/promises/record.py --again FOLDER --plant` has to find its planted wrong answers as before.
