# Bug 865: in an outage, `revoke` stopped at a name's first token

**How it showed.** Found by an independent tester. With no majority, `revoke token eve` failed, as it should. But the gateways heard only of her oldest token, however often it was repeated.

**Cause.** Each token went to the gateways and then to the ledger, whose refusal ended the command.

**Fix.** All go to the gateways first. A volunteer's name, such as s3-0, still takes the ledger, and the error says what to give instead.

**Test.** `test_in_an_outage_gateways_hear_of_all_of_a_names_tokens` in `tests/test_operators_folder.py`.

**Cost.** None, unless a gateway hangs: see below.

**Checked independently.** In an outage 20 tokens were refused within 2.1 s, and later reached the ledger. A hung gateway costs 6 s for each token before the ledger hears of any.
