# Bug 2031: thinking came back as the user's words

**Found by** an independent test of clients.

**How it showed.** pydantic-ai put the last turn's thinking into the user's message.

**Cause.** It takes an empty `signature` for none.

**Fix.** A thinking block has a fixed signature, and a stream a `signature_delta`. Nothing checks it.

**Test.** `thinking_has_a_signature_whole_and_streamed`.

**Cost.** One more event in a stream that thinks.
