# Bug 2007: a restore undid the revocation of a link's machine

**How it showed.** In an independent test of restores, a machine joined by a link after the backup and was revoked by its name. After the restore it ran its old command, joined in another stage, and served.

**Cause.** The revocation names one serial, which holds the stage. The machine's other serials were found through its binding, which the restore had lost.

**Fix.** `Register::puts_out` reads the machine from the revoked serial itself: that has the link's id and 24 bits of the machine's secret. A link for one machine is out whatever secret comes. So the revocation needs nothing beside it, at any node, and those of format 2 gain this too.

**Cost.** While the revoked name's binding is lost, another machine on the same shared link is taken for it with a chance of 1 in 17 million. Once the binding is there, the whole secret decides.

**Test.** `a_revocation_by_name_holds_in_every_stage_though_its_binding_is_lost` in `crates/judge/tests/judge/links_in_restores.rs`.
