# Bug K95: `previous_response_id` got a 400 after a gateway's restart

**Found by** the project's own list of limits.

**How it showed.** Vercel's SDK, which refers to earlier items by default, could not go on with any conversation.

**Cause.** Responses were kept in memory alone.

**Fix.** In part. Each is also written to a sealed file, and a gateway reads those as it starts. A response is still out of reach while its gateway is down, or once it has given way to 256 MiB of later ones.

While that gateway is down, or still reads its files, the refusal is a 503, which SDKs try again. It used to be the 400 of a response that is gone. Copies at other gateways would close the gap, at twice the memory, and were not built.

**Test.** `tests/test_kept_responses.py`.

**Cost.** Conversations lie on a gateway's disk, sealed by the gateways' secret: 256 MiB, or up to 1 GiB in whole blocks if all are tiny. The files are not synced, so a power cut can lose the latest.

**The rest.** That fix still lost 12 of 30 responses to a kill right after the reply. Its test could not see that, since it waited for the files. Two gateways now sync a response before it says `"store": true`: see [copied tables](../copied-tables.md).
