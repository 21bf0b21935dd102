# Bug 2034: Anthropic's `tool_runner` got a 400

**Found by** an independent test of clients.

**How it showed.** "The parameter `thread` is not supported", which the user never gave.

**Cause.** The SDK sends it by default, and goes on without it only on one error code.

**Fix.** The refusal has that code in `error.details`. Taking `thread` for a hint would be wrong, since later requests would then leave the history out.

**Test.** `test_anthropics_tool_runner_goes_on_without_a_thread`.

**Cost.** One refused request for each runner.
