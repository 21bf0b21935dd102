# Bug 2075: `list` hid the members of a revoked link

**How it showed.** In an independent test of the operator's tools, `list` said only `revoked` of a shared link whose two machines still served. A link whose one machine was revoked by name still read `used by`.

**Cause.** `list` looked only at the invitation's own serial, and at its revocation first.

**Fix.** A closed link reads `revoked for newcomers, used by` and the names. Each name is judged by the function that admission uses, and is marked if it is revoked or was used with two keys.

**Cost.** A script that reads `list` meets new words for shared links.

**Test.** `test_list_names_the_members_of_a_closed_link` in `tests/test_admission.py`.
