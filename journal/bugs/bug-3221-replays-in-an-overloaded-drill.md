# 3221: an overloaded drill with moved turns reported replayed canaries (open)

**How it shows.** Six turns, three gateways, 30 requests a second and 30% of canaries, for 300 s on four cores that two other drills shared. It had 9,445 attempts for 9,100 requests, and was ruled broken for replays. Its scores were at most 0.510.

**Not reproduced.** Its taps were not kept. Two runs of 110 s and one at eight requests a second had no retries, and no replay. The same drill at c22988c5 reported none, with fewer retries.

**Cause: unknown.** Since then a canary's conversation moves between gateways with its coin. The red team may take a retry of such a turn for a replay, or a made-up addition may really come twice. Run it with `--dir`, on cores so busy that attempts are retried.
