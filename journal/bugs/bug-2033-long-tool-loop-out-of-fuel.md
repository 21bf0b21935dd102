# Bug 2033: an agent was refused from its 230th call on

**Found by** an independent test of clients.

**How it showed.** On gpt-oss's template: "engine ran out of fuel".

**Cause.** A run's fuel was fixed, and that template looks through all later messages at each call.

**Fix.** Fuel grows with the square of the messages, up to 100 million. Conversations of over 353 messages run in a second process, so that others do not wait for them. Running out is then told as `context_length_exceeded`, on which clients shorten.

**Test.** `a_long_loop_of_calls_is_served`.

**Cost.** One more process, once such a conversation has come. Its runs can take seconds, and long conversations wait for each other. By the square law, that template's limit is now about 2,300 calls.
