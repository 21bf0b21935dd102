# Bug 45: the example backend miscomputed the larger Gemmas

**How it showed.** The self-test turned `examples/transformers_backend.py` away for models like Gemma 3 4B and 27B. Its recipe failed as written.

**Cause.** `transformers` reads neither the scaling of positions nor the scale of attention from a GGUF file. The volunteer did not wait for the server, nor the server for the volunteer's download.

**Fix.** The example sets those from the file's keys. It listens at once, and waits for its file. The self-test waits 20 s for a server to listen, and 10 minutes for it to answer.

**Tests.** `tests/test_example_backend.py`. One runs the example with a fake `transformers`, and holds what that is told to the published configurations. All four of its cases fail without the fix.
Those that compute with the example are skipped unless `torch`, `transformers` and `accelerate` are installed, which CI does not do.

**Cost.** A wrong `--backend` is reported after 20 s.

**Checked independently.** With `torch` 2.16 and `transformers` 5.27 the case held: see [right-answers](../right-answers.md).
