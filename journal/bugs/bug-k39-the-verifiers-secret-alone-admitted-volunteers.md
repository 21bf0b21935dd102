# Part of K39: the verifiers' secret alone admitted and expelled volunteers

**How it showed.** An independent reading of the code suspected it, and the fix's author showed it with the stock program. A volunteer joined with an invitation that nobody had signed, and a binding that the verifiers' key had, as its thief could. By the code, that holds after `rotate` too. With a member's serial, both would be put out as contested.

**Cause.** A gateway took any stranger's binding that the evidence key had signed for one that a restore had lost. That key is shared by the verifiers, and `rotate` does not change it.

**Fix.** `Register::has_lost` also demands the invitation, signed by a present or former issuer. A shared link may be public, so with one of those a stranger can contest no binding.
The pool file's `former_keys` would not do for former issuers, since it lists the stolen verifier's own key too. Hence `former_issuers`.

**What is left.** Until [the secret is replaced](bug-k39-shared-secrets-were-never-replaced.md), its thief can revive an invitation that it holds, though that has expired or its link is closed, and can contest a member whose own private invitation it holds.

**Cost.** The message that shows a binding to a gateway carries the invitation too.

**Tests.** `test_the_verifiers_signature_alone_admits_nobody` in `tests/test_admission.py`, and `a_strangers_binding_counts_only_with_an_issuers_invitation` in `crates/judge/tests/judge/admission.rs`.
