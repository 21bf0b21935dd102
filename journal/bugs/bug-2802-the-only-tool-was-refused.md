# Bug 2802: a required call to the only tool got a 400

**Found by** an independent test of small models, against 20ced15e.

**How it showed.** For a typed answer, pydantic-ai offers one tool, `final_result`, and requires a call. SmolLM2-360M named it `largest_city_of_japan`, and the request failed: 3 of 12, where 20ced15e failed none.

**Cause.** Since [bug 2275](bug-2275-a-call-went-to-another-tool.md), `required` refuses a name that is not on offer, and only a request that names its tools is led to them.

**Fix.** To require a call with one tool on offer is to name it. If the history has a call to another tool, the model may mean that one, and is still refused by name.

**Test.** `test_a_call_to_a_tool_that_is_not_on_offer_keeps_its_name_or_is_refused_by_it`. Its case of one tool and no history wanted the 400. That is now wanted with two tools, and with such a history.

**Cost.** A model that invents `delete_file`, where `delete_folder` is the one tool and a call is required, is led to that, as if it had been forced by name. With several tools, a name that the model invents still fails the request, since nothing tells which of them it meant.
