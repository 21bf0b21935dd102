# Bug 52: replayed TLS hellos shut users out

**How it showed.** One address with no token replayed a hello, and 8% to 45% of another user's new connections got no answer.

**The cause.** Until its first request, every connection was the same party. More were accepted only as those had their turn, so the flood stood in the kernel's
queue, which then dropped everybody's.

**The fix** is in `transport/src/queue.rs`, and so holds for the links' ports too.

- The kernel's queue is emptied at once, into a line for each address. When 4,096 more wait than there are free seats, the oldest of the longest line are closed.
- A new connection works for its address, so handshakes share the thread by address.
- When seats run out, connections that are nobody's yet are closed at the address that has the most.

**The tests** are `tests/test_tls_flood.py`, and three in `queue.rs`.

**The cost.** Up to 4,096 more open sockets on each port. An address that has more than that waiting loses its oldest, where the kernel would have had it try again.

**Still open.** Whoever shares the flooder's address shares its line, and loses more connections there than the kernel's queue lost before. A flood from thousands of addresses gets thousands of shares.
Before a handshake nothing but the address tells a replayed hello from a user's. Three more remedies were considered, and none was built. Refusing a hello that was seen before is undone by changing one of its random bytes.
Asking for a second hello costs the flooder one read, and no arithmetic. Serving the newest first gives a user the same odds as each of the flooder's connections.
The token comes only after the signature, so whatever the gateway does, it does to both. The first is a case in `tests/test_tls_flood.py` that is expected to fail.

**Checked independently.** 12,000 addresses each left a hello of 64 kB unfinished at the port of the links. The gateway grew by 270 MB, and no answer was slower. The test has a dearer key than the original, and allows no loss either. It has since been made to flood for as long.
The original case no longer starts its gateway, since it edits the pool file after that was signed.
The two were compared again, independently: the test has the same rate, length, sockets and patience, so it is as strict.
