# Bug 2422: the stream of taints named answers that nobody had got

**Found by** an independent test of labels.

**How it showed.** A verdict came while an answer that is not streamed was under way. It was made again, but the stream of taints had named its first receipt.

**Cause.** An answer could be listed from its first token on, and was taken out only when it was refused at its end. One that failed, or whose user had hung up, stayed for good.

**Fix.** Its line is saved as early as before, but no list has it until its user gets the receipt: with a stream's first token, or else at hand-over. If it is tainted by then, streams of taints look again.

**Tests.** `test_a_stream_names_no_answer_that_its_user_has_not_got` in `tests/test_lists.py`; `a_tainted_answer_is_listed_and_counted_only_once_its_user_gets_it`.

**Cost.** None. After a crash the list can still name an answer that was under way, since the disk cannot know whether it had just gone out.
