# 2273. A volunteer with `--guard` exited at a change to a model that is not converted

**Found by** an independent test of the operator's commands.

**Seen.** It fetched its new stage, and exited: "--device and --guard are for a converted model".

**Cause.** It starts afresh with its old options. Gateways and auditors were already spared that refusal.

**Fix.** All three go by `Pool::has_left_integers`.

**Test.** `test_guarded_volunteers_follow_to_a_model_that_is_not_converted`.
