# A hung auditor that did not hang

## The problem

`test_no_answer_is_audited_while_the_only_auditor_is_known_to_end_no_audit[hung]` failed once in CI, and in 2 of 40 runs side by side. The gateway never said that the auditor ends no audit.

## The cause

The fault held up only threads that *began* after its switch was on, and the test turned it on once the auditor was ready. An auditor keeps an idle thread for 10 s, and uses it again.
So if any call came between `/readyz` and the switch, one healthy thread did every later audit, and the gateway was right to say nothing.

In both failures the gateway found the auditor 1.02 s after its start, against 1.34 s in a run that passed. With 25 requests put into that gap, the test failed 3 times in 3.

A wrong guess was that the gateway's watch for a hang had a hole.

## The remedy

The switch is on before the auditor starts, and holds every thread that begins after it has taken its HTTP port. The same 25 requests then passed 3 times in 3. The six tests that use the fault keep their limits and assertions.
