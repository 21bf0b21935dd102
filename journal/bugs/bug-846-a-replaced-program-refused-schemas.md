# Bug 846: a gateway whose program had been replaced refused schemas and tools

**How it showed.** Found by an independent tester. A new release was installed over a running gateway's file. Its first request with a schema or a tool got a 503, "No such file or directory", as did all later ones.

**Cause.** It starts the child that follows grammars by its own file's name, which was gone.

**Fix.** It then runs `/proc/self/exe`, which is also of its own version.

**Test.** `tests/test_replaced_program.py`.

**Cost.** None.

**Checked independently.** With the program replaced, moved or removed, and its children killed, 24 of 24 requests were answered the same.
