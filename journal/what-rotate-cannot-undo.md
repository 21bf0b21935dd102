# What `rotate` and a restore cannot undo

These stay open after [K39's fix](bugs/bug-k39-shared-secrets-were-never-replaced.md). Each was worked through on paper, and no code was tried.

| bug | one history | the other | what the pool does |
| --- | --- | --- | --- |
| K41, flags | A verifier's thief gave a gateway a flag with no verdict. The key was replaced, and the ledger restored. | The verifiers saved a true verdict after the backup. The same followed. | It keeps the flag, or a restore would clear a cheater's answers. To tell them apart, outboxes would have to keep each verdict's evidence, and somebody to recompute it. |
| K41, silences | An auditor's thief signed a false silence, which waited at a gateway until after `rotate`. | The auditor signed a true one before the theft. | It publishes the stop, which is no blame. Bug 392 was the other choice. |
| K41, counts | A gateway's thief overstated a cheater's hops. | The gateway served that many. | It keeps the count. Without it an honest volunteer's stray hits would convict. |
| K28 | Across a restore, a stranger took a member's invitation. | A member gave its own to a second key, cheated with that, and came back with the first. | It puts both out, or `new-identity` would work. |
| 2037 | An answer of format 2 went through the cheater. | It went through its honest twin. The receipt is the same. | It taints the answer. |

One narrower rule for flags was weighed, and not built: to take a replaced key's flag only in a ledger that was restored from before that replacement, as for bindings. It would spare nobody whom the thief flagged before `rotate`. And it would lose a true flag whose holder is away until the next rotation, which the runbook asks for after each restore.

K42 is what a key can do before it is replaced. Verifiers recompute nothing, so a gateway's and an auditor's word together count. `init --two-auditors` raises that to three keys.

The tests named `known_issue_k41_…`, `known_issue_k42_…` and `known_issue_2037_…` are expected to fail. `test_two_keys_of_one_invitation_stay_out_after_a_second_restore` holds K28's safe side.
