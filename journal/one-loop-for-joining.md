# One loop for joining

**Problem.** Volunteers exited for good over passing errors (bugs 2067 to 2069). Placing, a link's fetching and a word's fetching each had a loop with its own list of errors worth another try, and finding the route had none.

**Options.** Only the last was built.

| option | why, or why not |
| --- | --- |
| Lengthen each list. | The next unknown error ends the program again, and a download's loop cannot go back to ask for another use. |
| Start afresh after any error. | It loads the stage again at each try, and a wrong option never ends. |
| One loop around steps that each try once, and give a `Setback`. | Unknown errors are passing, and the short list is that of final ones. It waits before it loads, so `pause` returns at once. |

**What is final.** The pool's refusal; a denial of the files, twice for one invitation; a cap that fits no stage; and, for a machine that has never seen the pool, an address that answers 404 or gives other files than the pool's. Too little free memory is passing, unless `--memory-mib` says so. Errors in loading a stage whose files are whole still end the program.
