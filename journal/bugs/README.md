# The bugs known at 20ced15e, and those found since

K1 to K116 had been written down before, mostly as limits. 2001 to 2083 were found by independent tests of that commit, and those from 2201 on since. A fixed bug has a file here, or shares that of its cause.
[The known issues](../../docs/limits.md#known-issues) describe what is open. **(x)** marks an open bug with a test that is expected to fail. The others have none yet.

| part | fixed | partly fixed, or tried and not fixed | not tried |
| --- | --- | --- | --- |
| tests | 2001, K98 to K101, K103 to K106, K109, K111, K113, 2256 | K102, K107 (x), K110 (x), K112, K115, K116 | K108, K114 |
| labels and lost data | 2002 to 2015, K1, K4, K8, K11, K15, K16, K19, 2203, 2215, 2216, 2226 to 2228, 2231, 2242 to 2245, 2248, 2253, 2267, 2380, 2420, 2421 | K2 (x), K3, K5 (x), K6, K7, K17, K26 | K9 (x), K10, K21, K22 (x), 2252, 2422 |
| answers | 2016, 2018 to 2024, 2026 to 2036, K20, K24, 2201, 2202, 2209, 2211 to 2214, 2221 to 2223, 2234 to 2236, 2260 to 2264, 2266, 2271, 2300, 2382, 2400 to 2403, 2405, 2406, 2408 | 2017 and 2265 (x), 2025, K23 (x), K25, K29 (x), K93 (x), K95 (x), 2210, 2404, 2407 (x) | K30, K94 (x), 2275 (x), 2276, 2277, 2279, 2409 |
| blame and canaries | 2038, 2040 to 2044, 2046 to 2049, K18, K36, K71, K87, 2204, 2205, 2219, 2229, 2230, 2237, 2249, 2381, 2441, 2460 | 2037 (x), 2039, 2045, K12, K13, K27 (x), K28, K35, K37, K38, K76, K79, K80, K82 (x), 2208 (x), 2268 | K14 (x), K31 to K34 (x), K74, K75, K77 and K78 (x), K81, K83, K84, K86, K90, 2500 |
| crashes, hangs and security | 2050 to 2059, K53, K54, K61, K68, K72, 2207, 2218, 2220, 2225, 2233, 2239, 2240, 2269, 2272, 2481, 2482 | K39, K40, K41 and K42 (x), K43, K44, K46 (x), K48 to K50, K57 (x), K60, K65, K66, 2251 (x) | K45, K47 (x), K52 (x), K55, K56 and K58 (x), K59, K62, K63, K64 (x), K69, K70, 2250 (x), 2254, 2255, 2278, 2280, 2480 (x), 2483 |
| commands and pages | 2060 to 2072, 2074 to 2083, K67, K96, 2206, 2217, 2224, 2232, 2238, 2241, 2246, 2247, 2270, 2273, 2360, 2440 | 2073 (x), K73 (x), K89 (x), 2274, 2442 | K88 (x) |
| the list itself | K97 | K85 | |

Most of those that were tried are fixed as they were reported, and their files say which narrower cases are left. K37 did not show in 18 runs of its drill, which does not rule it out.
The case of K36 now proves nothing, since the twin is refused before it can begin; `tests/test_admission.py` has its port.

## Open bugs with no file

2250 to 2256 are in [the-second-refusal](../the-second-refusal.md). The authors of fixes found 2480 and 2500, and independent tests the others.

| bug | what happens | cause, by reading |
| --- | --- | --- |
| 2275 | A call to a tool that is not on offer becomes a call to one that is. | The mask allows only the names on offer. |
| 2276 | The seed that a list of prompts reports repeats only its first answer. | Not traced. |
| 2277 | A value that breaks its schema is led to one that fits, however far from it. | A mask can only ban tokens. |
| 2278 | An idle pool with 80 users refuses their further requests once its links are 400 ms slower. **The fix of K53 caused it.** | `Crowding` forgets its quickest times only at 64 sessions or fewer. |
| 2279 | After one gateway's key was replaced as stolen, another's routine rotation loses its stored responses. | They are sealed with the key file's secret, and not the pool's latest. |
| 2280 | A gateway that missed a verifier's rotation accuses its peer in an outage. **The fix of K39 caused it.** | It does not know the new evidence key. |
| 2409 | On Llama 3.1, a call that says `arguments` comes back as words. **The fix of 2401 caused it.** | Only the template's own spelling now begins a call. |
| 2422 | The stream of taints names answers that were withdrawn and made again. | A held answer enters the index before it is accepted. |
| 2480 | A stream breaks off if other gateways keep its volunteer's cache full. | Turns are taken only within a gateway. |
| 2483 | `rotate relay` can leave the pool with no answers for 24 s. | All volunteers restart at once. Only partly traced. |
| 2500 | After a taint a real conversation is sent again whole, and a canary's never. Not run. | `Turns::find` skips the parked turn, so the next gets a new coin. |
