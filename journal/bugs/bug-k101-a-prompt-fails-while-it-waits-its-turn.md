# K101: a prompt that is half done fails while it only waits its turn

**Who found it.** CI: `test_a_crowd_of_long_prompts_at_slow_volunteers_…` in `tests/test_canaries.py` failed now and then.

**How it showed.** Sixteen prompts take turns at a stage that needs 0.5 s a chunk. On a busy machine one of them got a 503 after minutes of progress.

**Cause.** A session failed 24 s after its last step had come back, whatever the reason. Beside a build a chunk took 1.2 s, so one round of that queue took 15 to 25 s. Hedges were suspected and cleared: that run computed 129 chunks, where 112 were needed.

**Fix.** A session that has had a step back goes on while every volunteer of one of its open routes keeps passing on others' chunks. That is limited to two minutes, since a volunteer may serve all but one. Hedges still try other routes meanwhile.

**Test.** `a_prompt_that_has_got_somewhere_waits_its_turn_…` in `dispatch/tests/gateway/sessions/long_prompts.rs`. The crowd's test is unchanged.

**Cost.** A session that its stage's only volunteer sits on fails after 144 s, and not 24.
