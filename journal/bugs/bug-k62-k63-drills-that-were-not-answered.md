# K62 and K63: two runs that lacked answers, for no known reason (open)

**Found by** the authors of [declared prefixes](../declared-prefixes.md) and of [audits from tokens](../audits-from-tokens.md).

**K62.** 8 of 13,572 requests got no answer in `scenarios/canaries/short-prefix.toml`, on four cores that a build shared. Run again beside a compiler, it answered 11,447. Its first 20 s with no compiler answered all 1,820. So it seems to be the overload of [2251](bug-k53-short-prompts-wait-over-30-s.md), but the reasons for refusal were not kept.

**K63.** Three runs of `tests/manual/trusted_cost.py` on the 1.7B printed nothing in 450 s. The script then waited for every answer, and now hangs up. It needs 32 quiet cores, and has not been run that way again.

**Neither has a test of its own,** since neither is known to show on a machine that has room.
