# The bugs known at 20ced15e, and those found since

K1 to K116 had been written down before, mostly as limits. 2001 to 2083 were found by independent tests of that commit, and those from 2201 on since. A fixed bug has a file here, or shares that of its cause.
[The known issues](../../docs/known-issues.md) describe what is open. **(x)** marks an open bug with a test that is expected to fail. The others have none yet.

| part | fixed | partly fixed, or tried and not fixed | not tried |
| --- | --- | --- | --- |
| tests | 2001, K98, K99, K101, K103 to K106, K108 to K111, K113, 2256, 2660, 2900, [3540](../regions.md), [3541](../where-the-time-goes.md), [3220](bug-3220-the-red-team-is-told-its-own-conversation.md), [3221](bug-3221-replays-in-an-overloaded-drill.md) | K100, K102, K107, K112, K115, K116, 2700 | K114 |
| labels and lost data | 2002 to 2015, K1, K4, K8, K9, K10, K11, K15, K16, K19, 2203, 2215, 2216, 2226 to 2228, 2231, 2242 to 2245, 2248, 2253, 2267, 2380, 2420 to 2422, 2620, 2621, 2680, 2685, 2705, 2820 to 2822, 2824, 3004, 3016, [3121](../trying-labels-and-silence.md), [3120, 3140, 3141](../wrong-values-labels-and-leaks.md) | K2, K3, K5 (x), K6, K7 (x), K17, K21, K22 (x), K26 (x), 2823 (x) | 2252, 2844, 3103 (x), 3382 (x) |
| answers | 2016, 2018 to 2024, 2026 to 2036, K20, K24, K29, K95, 2201, 2202, 2209 to 2214, 2221 to 2223, 2234 to 2236, 2260 to 2264, 2266, 2271, 2275, 2276, 2279, 2300, 2382, 2400 to 2406, 2408, 2409, 2600 to 2602, 2604 to 2606, 2703, 2802, 2804, [3001](../calls-under-a-check.md), [3100](../trying-the-fixes-for-clients.md), [3104, 3160 to 3164](../wrong-values-labels-and-leaks.md) | 2017, 2025, K23 (x), K25, K93 (x), 2265, 2277 (x), 2407 (x), 2603, 2800 (x), 2801 (x), 2803, 2805 | K30, K94 (x), 2806 (x) |
| blame and canaries | 2038, 2040 to 2044, 2046 to 2049, K18, K33, K36, K71, K87, 2204, 2205, 2219, 2229, 2230, 2237, 2249, 2381, 2441, 2460, 2640 to 2644, 2648, 2649, K12, K35, 2208, 2840, 2841, 2842, 2500, 3400, [3561](../one-floor.md#back-toward-12-in-5000) | 2037 (x), 2039 (x), 2045 (x), K13, K27 (x), K28 (x), K37, K38, K74 to K76, K79 and K80 (x), K81, K82 (x), 2268 (x), 2645 to 2647, 2701 (x), K78 (x), [3560](../one-floor.md#back-toward-12-in-5000) (x) | K14, K31, K32 and K34 (x), K77 (x), K83, K84, K86, K90, 2845 (x), 3180 (x), 3401, [3700](bug-3700-a-push-on-a-third-of-the-requests.md) (x), [3841](../promise-record.md#latest-results) (x) |
| crashes, hangs and security | 2050 to 2059, K46, K53, K54, K61, K68, K69, K72, 2207, 2218, 2220, 2225, 2233, 2239, 2240, 2269, 2272, 2280, 2480 to 2483, 2681, 2682, 2684, 2880, [3003](../a-clients-text-stays-text.md), 3007, [2278, 2661, 3010, 3011, 3201](../one-scheduler.md), 3101, [3102, 3105](../wrong-values-labels-and-leaks.md), [3380, 3381](../promise-record.md#from-303525fb-to-8c604f72-with-the-new-scheduler-and-floor), [3384](../proof-of-an-exchange.md) | [3542](../overdue-requests.md), [3800](../lagging-auditors.md) (x), K39 to K44 (x), K47 (x), K48 to K50, K55 and K57 (x), K60, K62, K65, K66 and K70 (x), 2250 and 2251 (x), 2255, [3200](../one-scheduler.md#what-is-left) (x), 2704 (x) | K45 (x), K52 (x), K56 and K58 (x), K59 (x), K63, K64 (x), 2254, 3383 (x), [3840](../promise-record.md#latest-results) (x) |
| commands and pages | 2060 to 2083, K67, K96, 2206, 2217, 2224, 2232, 2238, 2241, 2247, 2270, 2273, 2360, 2440, 2683, 2686, 2274, 2843, 2860 to 2863, 3005, 3006, 3008 | K73 (x), K89 (x), 2246, 2442 (x), 2702 (x) | K88 (x), 2864 (x), 2865 |
| the list itself | K97 | K85 | |

The rests of 2017, K23, 2265, 2277, 2407, 2800, 2801, 2803, 2805 and 2806 have since gone with the grammar that had them: see [schemas and values](../schemas-and-values.md).
Most of those that were tried are fixed as they were reported, and their files say which narrower cases are left. 2661 proved to be a case of 2251. K37 did not show in 18 runs of its drill, which does not rule it out.
The case of K36 now proves nothing, since the twin is refused before it can begin; `tests/test_admission.py` has its port.
The case of K11 proves nothing either, since its capped volunteer now serves in `exact`.
The fixes of K55, 2250 and 2801 were undone. 2801, 2803, 2805 and 2806 came with the fixes of JSON and calls, and 2864 with that of 2704: 20ced15e did better there. K74, K75, K80 and K81 did not show in [drills that were large enough to decide](../canary-drills.md#k74-to-k84-at-862ecad8), on a very busy machine.
The rests of K3, K5, K6 and K17, and K31 and K34, were argued to have no fix. [An independent review](../a-review-of-the-histories.md) refuted most of that, and the ways that it named have not been tried. [The argument for K14](../histories-that-blame-cannot-tell-apart.md) stood.
2251, 2252, 2254 and 2255 are described in [the-second-refusal](../the-second-refusal.md).
3382 and 3383 are in [the record](../promise-record.md#from-303525fb-to-8c604f72-with-the-new-scheduler-and-floor).

[461](bug-461-no-limit-on-the-paces-wait.md) and [532](bug-532-users-who-keep-displaced-answers.md), which is K78, are partly fixed, and what is left of each has a test that is expected to fail. 2278 is fixed only where pings show the slower links.

One was found by reading, and has not been run:

- **3401.** The judge lists a silent request once for each stage of a machine. With three or more, 150 unsettled requests can pass `UNSHOWN_MAX`, which is 300. The list is then dropped, and the machine serves its term though it shows every hop.
