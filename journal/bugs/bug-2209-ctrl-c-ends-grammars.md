# Bug 2209: Ctrl-C broke every answer in JSON

**Found by** an independent test of clients.

**How it showed.** A draining gateway ended such answers with `invalid_schema`.

**Cause.** The grammars' processes were in the gateway's process group, and got its signal.

**Fix.** They and the templates' process have a group of their own. They still end with their gateway.

**Test.** `test_ctrl_c_lets_an_answer_in_json_end`.

**Cost.** None. A grammar's process that the kernel kills is still blamed on its schema.
