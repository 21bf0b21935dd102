# Watching the relay, and a second one

With the one relay dead, a volunteer that restarted could not join. No metric or log had the word "relay", and the volunteer's line said that no gateway could be reached.

**Watching.** A relay's own `/metrics` shows its death only if it is scraped, and not a closed port or a wrong key. So each gateway also makes a volunteer's HTTPS probe every 5 s, with the key pinned. The alert is on that.

**A second one.**

| option | why not, or why |
| --- | --- |
| A list of relays, each with a key | It touches rotation, the succession of editions, and each node's admission. And the TLS verifier is not told the port, so either key would do for either relay anyway. |
| **One key, several addresses** | Chosen. A relay holds no secret of the pool, so a theft from either machine costs one `rotate relay`. |

iroh picks a home relay among those that answer, and a dialler names all of them, since it cannot know its neighbour's. By itself iroh looks again only after 20 s or more, so a volunteer without a relay prods it each second.
With two, a new key restarts volunteers: one relay that proved the new key would otherwise hide another that holds a connection with the old.

Two relays have run on one machine's loopback only, not behind NATs.
