# K69: streams of taints hold up lists

**Who found it.** An independent check of the changed tests, by reading.

**How it showed.** At each taint, every open stream scans the index, one at a time. In a test a list came after the scans of all 30 streams. It gives up after 5 s, and is then not `complete`.

**Cause.** Lists and streams waited in one queue.

**Fix.** Streams wait in a queue of their own, whose first alone joins that of the lists. A gateway says which it asks for, with the new question `Followed`.

**Test.** `a_list_waits_for_no_crowd_of_followers` in `gateway/src/answers/index.rs`.

**Cost.** None was measured. Every stream still scans at each taint, so hundreds of them hear of it later than one would.
