# Bug 2275: a call to a tool that was not on offer went to another

**Found by** an independent test of clients.

**How it showed.** The model wrote a call to `delete_file`, and the user got one to `delete_folder`, with the same arguments.

**Cause.** A mask allowed only the names on offer.

**Fix.** The model may write any name. What follows depends on what the request relies on.

| the request | what its user gets |
| --- | --- |
| leaves the choice to the model, and has no strict tool | The call, under the model's name. Agent frameworks tell the model that there is no such tool, and it tries again. |
| has a strict tool, `required`, or `allowed_tools` in the mode `auto` | `invalid_schema`, with that name. |
| forces one function, or has `allowed_tools` in the mode `required` | A first call to a tool that it named, as it asked. |

Under `required`, a model that would not have called anything is led to a tool on offer, and so is never given a name of its own.

**Test.** `test_a_call_to_a_tool_that_is_not_on_offer_keeps_its_name_or_is_refused_by_it`, and `a_name_that_is_not_on_offer_is_the_models_own_to_write_unless_the_request_forces_its_pick` for seven templates.

**Cost.** A small model's near miss is no longer mended. With strict tools and a history of calls, 6 of SmolLM2-135M's 96 answers now fail by name. This fix caused [bug 2606](bug-2606-faults-of-calls-to-other-tools.md).
