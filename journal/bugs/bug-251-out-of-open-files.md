# Bug 251: a gateway that was out of open files stopped at a hit

**How it showed.** A gateway had no canaries, one auditor, and no open file to spare. A cheater's hit then ended its process. A gateway seats 8,192 connections on its HTTP port alone, so
where its limit is lower, strangers could bring that about. The test lowers the limit, and sends no flood.

**Cause.** [Bug 191](bug-191-gateway-with-a-damaged-stage.md)'s fix took every failure to read a stage for damage.

**Fix.** It stops only if the file is gone or fails its hash. After any other error the hit waits, and the file is tried each second. A gateway with canaries holds all stages from its start.

**Test.** `test_a_gateway_that_is_out_of_open_files_keeps_a_hit_until_it_has_one` in `tests/test_damaged_weights.py`.

**Cost.** That audit stays open meanwhile, so answers behind it are `unverified`.

**Checked independently.** Each node of a pool with canaries was left without a spare file in turn, under chats, schemas, checks and several choices. None ended, nobody was blamed, and every answer was right.
Only requests with a schema failed, with a 503, while it was the gateway's turn. That run had no cheater. By reading: a stage's file that can never be read, but is still there, kept its hit waiting for good ([bug 375](bug-375-a-stage-that-is-never-readable.md)).
