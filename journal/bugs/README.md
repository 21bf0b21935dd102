# The bugs known at 20ced15e, and those found since

K1 to K116 had been written down before, mostly as limits. 2001 to 2083 were found by independent tests of that commit, and those from 2201 on since. A fixed bug has a file here, or shares that of its cause.
[The known issues](../../docs/limits.md#known-issues) describe what is open. **(x)** marks an open bug with a test that is expected to fail. The others have none yet.

| part | fixed | partly fixed, or tried and not fixed | not tried |
| --- | --- | --- | --- |
| tests | 2001, K98 to K101, K103 to K106, K113 | K102 | K107 to K112, K114 to K116, 2256 |
| labels and lost data | 2002 to 2015, K1, K4, K8, K11, K15, K19, 2203, 2215, 2216, 2226 to 2228, 2231, 2242 to 2245, 2267, 2380 | K2, K3, K5 (x), K7, K16, K17 | K6 (x), K9 (x), K10, K21, K22 (x), K26 (x), 2248 (x), 2252, 2253 (x) |
| answers | 2016, 2019 to 2024, 2026 to 2036, K20, 2201, 2202, 2209, 2211 to 2214, 2221, 2222, 2235, 2261, 2262, 2264, 2300, 2382 | 2017 and 2265 (x), 2018 (x), 2025, K23, K24, K25, 2210, 2260, 2266 | K29, K30, K93, K94 (x), K95, 2223, 2234, 2236, 2263 |
| blame and canaries | 2038, 2040 to 2043, 2046 to 2049, K36, K71, 2204, 2205, 2219, 2229, 2230, 2237, 2381 | 2037, 2039, 2044, K28 | 2045, K12, K13, K14 (x), K18, K27, K31 to K34 (x), K35, K37, K38, K74 to K76, K77 and K78 (x), K79 to K84, K86, K87, K90, 2208 (x), 2249, 2268 |
| crashes, hangs and security | 2050 to 2059, K54, K61, K68, 2207, 2218, 2220, 2239, 2240 | K39 (x), K57 (x), K60, K65, 2233 | K40 to K45, K46 and K47 (x), K48 to K50, K52 (x), K53, K55, K56 and K58 (x), K59, K62, K63, K64 (x), K66, K69, K70, K72, 2225, 2250 and 2251 (x), 2254, 2255, 2269 |
| commands and pages | 2060 to 2072, 2074 to 2082, K67, 2206, 2217, 2238, 2241, 2246, 2247, 2360 | 2073, 2083, K73, K89 (x), 2224, 2232 | K88 (x), K96 (x), 2270 |
| the list itself | | K85 | K97 |

The cases of 2017, 2018, 2025, 2037, 2039, 2044, 2073, K2, K3, K7, K16 and K17 hold. Their files say which narrower cases are left. Those of K36 and K65 now prove nothing: the twin is refused before the first can begin, and the second also wants a verdict while the disk hangs.

## Open bugs with no file

All were found by independent tests. 2250 to 2256 are in [the-second-refusal](../the-second-refusal.md).

| bug | what happens | cause, by reading |
| --- | --- | --- |
| 2208 | A verdict's public summary names canaries and audited neighbours. | `summary` serves the judge's whole `Summary`. |
| 2223 | One long comparison gets its user's other requests a 429. | It holds that user's turn. |
| 2225 | After `rotate issuer`, a relay that restarts in an outage refuses older volunteers. | It keeps no register, and `Keyring::admit` says `NotYet` to a former issuer's invitation. |
| 2234 | On gpt-oss, words beside a call become a final answer, and the loop's thinking is dropped. **The fix of 2026 caused it.** | `part_words` gives them a turn of their own, and `losses.rs` does not mark thinking. |
| 2236 | A header with `<\|constrain\|>` shows in an answer, and words before a quoted `</think>` vanish from a history. | Not traced. |
| 2248 | Ten minutes with no auditor count against a pair that awaits a recheck. | `take_overdue` does not ask whether anybody could have asked it. |
| 2249 | After a restore, a machine that has moved since the backup is kept out for 60 s. | Its old name is `serving`, so `admit_use` says `NotYet`. |
| 2263 | A tool with no arguments that is declared `{"type": "object"}` gets invented ones. **It is the price of the fix of 2017.** | That schema allows any. |
| 2268 | A restore puts out volunteers of an issuer that format 2 replaced as stolen. **The fix of K39 caused it,** and stays, since a thief could admit anybody. | `has_lost` needs `former_issuers`, which format 2 lacks. |
| 2269 | Take out an auditor, `add-cell`, `rotate issuer`, and restore an earlier backup: the stolen issuer's tokens work again. It also keeps out a volunteer that slept through those editions. | `keeps_cells_of` compares seats, so succession is not transitive. |
| 2270 | `publish` has to be run twice to move every verifier. | It hands an edition to gateways only once the ledger has it. |
