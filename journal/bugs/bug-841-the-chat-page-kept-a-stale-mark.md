# Bug 841: the chat page kept a stale mark

**How it showed.** Found by an independent tester. The page went on saying `audited` while the receipt gave a 503, or after its token was revoked and its volunteer flagged. It said "Nobody on its route has been caught" of an expired answer for good.

**Cause.** It passed over every look-up that failed, stopped looking at `expired`, and drew only after a look-up that succeeded.

**Fix.** While a look-up fails, the mark is "Do not rely on it for now", with the reason. A verdict on the route taints the answer by itself, and the page never stops looking.

**Tests.** `tests/test_chat_marks.py`. The demo's first test had kept a mark as it was by failing its look-ups, and now holds them back.

**Cost.** A mark changes for as long as the gateway is away. An expired answer is still looked up twice a minute, or more often while the page is young.

**Checked independently.** The marks stayed true with the page offline, the verifiers dead and the gateway restarted. A paused gateway leaves the old mark until a look-up times out, after 30 s. The demo's test is as strict.
