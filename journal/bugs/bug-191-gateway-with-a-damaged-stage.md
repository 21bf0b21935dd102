# Bug 191: a gateway with a damaged stage file called true hits false

**How it showed.** A pool had one auditor, so its gateway confirmed hits. One bit of the gateway's `stage-2.gguf` was flipped. It then took a cheater's hit for false,
and told the operator to replace the auditor's key. A false hit blames no volunteer, and puts the hop's honest neighbour in doubt.

**Cause.** A gateway first read a stage when it had a hit to confirm, and `is_hit` said no if it could not.

**Fix.** A gateway checks every stage's file when it starts. If it later cannot read the one that it needs, it stops and names the file, as with [damaged memory](bug-11-damaged-head.md).
Keeping all stages in memory would spare it that stop, but a gateway would then need room for the whole model.

**Test.** `test_a_gateway_that_cannot_read_a_stage_is_unready_sooner_than_call_a_hit_false` in `tests/test_damaged_weights.py`.

**Cost.** A gateway reads the whole model once as it starts, and stays down until a damaged file is replaced. The hit that it could not confirm is lost.

**Checked independently.** A passing shortage of open files also stopped the gateway: [bug 251](bug-251-out-of-open-files.md). By reading, nothing that a volunteer or an auditor sends can: the stage is checked against the model first.
