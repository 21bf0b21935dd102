# K46: the operator's token and backups crossed the network in the clear

**Found by** an independent reading of the stated limits.

**How it showed.** Whoever tapped the line saw an operator's token with each `backup`, `list`, `usage` and scrape, and the whole backup.

**Cause.** HTTPS needs a certificate, which a node has only if it is given one.

**Fix.** A node without one also speaks TLS on its HTTP port, with its own key, as on its links. Those commands use that, and send nothing until the node has proved the key in the pool file. A scraper cannot, so `token --metrics` makes it a token that is good for nothing else.

**What is left.** Plain HTTP is still served, so a token that is sent there by hand, or by `evidence fetch` from an `http:` URL, is in the clear. So are metrics, and users' requests to a gateway without `init --https`: stock clients trust only certificates.

**Tests.** The first three in `tests/test_secrecy.py`.

**Cost.** Those commands need the latest pool file, and cannot pass a proxy that speaks only plain HTTP.
