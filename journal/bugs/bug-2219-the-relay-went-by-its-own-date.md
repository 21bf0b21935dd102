# Bug 2219: the relay expired invitations by its own clock

**How it showed.** In an independent test of the operator's tools, the relay's clock was two hours ahead. A newcomer with an hour left on its link never joined.

**Cause.** Only gateways asked for the verifiers' date, and a volunteer says no hello until the relay has let it in.

**Fix.** The relay and auditors ask for that date whenever they ask for the register.

**Cost.** One more small call from each, every 2 s.

**Test.** `test_a_relay_whose_date_is_ahead_turns_no_good_invitation_away` in `tests/test_admission.py`.
