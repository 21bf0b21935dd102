# K46: the operator's token and backups crossed the network in the clear

**Found by** an independent reading of the stated limits.

**How it showed.** Whoever tapped the line saw an operator's token with each `backup`, `list`, `usage` and scrape, and the whole backup.

**Cause.** HTTPS needs a certificate, which a node has only if it is given one.

**Fix.** A node without one also speaks TLS on its HTTP port, with its own key, as on its links. Those commands use that, and send nothing until the node has proved the key in the pool file. A scraper cannot, so `token --metrics` makes it a token that is good for nothing else.

**The rest.** Users' requests, volunteers' invitations and `evidence fetch` were still in the clear by default. [Safe defaults](../safe-defaults.md) ended that.

**Tests.** The first three in `tests/test_secrecy.py`.

**Cost.** Those commands need the latest pool file, and cannot pass a proxy that speaks only plain HTTP.
