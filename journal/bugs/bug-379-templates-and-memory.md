# Bug 379: a hostile chat template could take all of a gateway's memory

**How it showed.** Of 26 expressions tried after [bug 103](bug-103-a-templates-indent.md), five ended a gateway that was held to 3 GB: `"{:3000000000}".format(1)`, and `join`, `tojson`, `string` and `pprint` of a list
that holds one long text 100,000 times. It takes a model's file that was made for this, which the operator chose.

**Cause.** MiniJinja charges for those only once they are made.

**Fix.** Any way to print a value that shares its parts does it, so they are not mended one by one. A gateway compiles and renders templates in a child process, with 1 GB and 10 s for each
(`crates/node/src/gateway/language/template.rs`). If that ends, the chat is tried once more in a new one, and then gets a 400.

**Test.** `tests/test_hostile_template.py`. The limit on time has none. Two tests that took a gateway's only child for the grammars' parent now pass over this one.

**Cost.** Chats are rendered one at a time, and the template is compiled for each. A chat gets a 503 if the process has ended and cannot be started. `init` and the lab still try a template in their own process.

**Checked independently,** by reading only: the two tests that now skip the new child process are as strict. On real processes, prompts are as before, and with real templates one user's costly chats held up another's by under a second ([right-answers](../right-answers.md)).
A second reading agrees on those two tests: each still demands exactly one other child, and passes over only those that run templates.
A third check, on real processes, had one user send 16 chats at a time, with tools nested as deeply and widely as is allowed for `tojson(indent=4)`, or with 20,000 messages. Another user lost none, and waited 0.2 s at most.
