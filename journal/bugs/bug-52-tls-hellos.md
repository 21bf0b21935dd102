# Bug 52: replayed TLS hellos shut users out

**How it showed.** One address with no token replayed a hello, and 8% to 45% of another user's new connections got no answer.

**The cause.** Until its first request, every connection was the same party. More were accepted only as those had their turn, so the flood stood in the kernel's
queue, which then dropped everybody's.

**The fix** is in `transport/src/queue.rs`, and so holds for the links' ports too.

- The kernel's queue is emptied at once, into a line for each address. When 4,096 more wait than there are free seats, the oldest of the longest line are closed.
- A new connection works for its address, so handshakes share the thread by address.
- When seats run out, connections that are nobody's yet are closed at the address that has the most.

- When descriptors run out, seats are closed only if they hold more of them than the lines do.

That last rule came later. With a limit of 20,000 files, the seats and the lines together may take more than there are, and the test's flood runs into that about once a second. Each time a sixteenth of the seated were closed.
But the flood's connections are dead when they get a seat, so few are seated, and one run of 49 lost one of the user's 152 requests. That cause is inferred from the gateway's log and the code; a unit test shows the closing, with 185 of a user's 200 seats left.
The descriptors can still run out for a moment, and by the code the node's other port then closes a sixteenth of its seats.

**The tests** are `tests/test_tls_flood.py`, and four in `queue.rs`.

**The cost.** Up to 4,096 more open sockets on each port. An address that has more than that waiting loses its oldest, where the kernel would have had it try again.

**Still open.** Whoever shares the flooder's address shares its line, and loses more connections there than the kernel's queue lost before. A flood from thousands of addresses gets thousands of shares.
Before a handshake nothing but the address tells a replayed hello from a user's. Three more remedies were considered, and none was built. Refusing a hello that was seen before is undone by changing one of its random bytes.
Asking for a second hello costs the flooder one read, and no arithmetic. Serving the newest first gives a user the same odds as each of the flooder's connections.
The token comes only after the signature, so whatever the gateway does, it does to both. The first is a case in `tests/test_tls_flood.py` that is expected to fail.

**Why no gateway can do better.** Say that it can sign S times a second, and that F hellos a second come from the user's address. The flooder can make each with the user's own TLS library, and go on as that does until the signature has come.
Up to then the two have the same distribution, and a stock client sends its token only afterwards. So whatever rule picks the hellos to answer, the user's is picked with the same chance as any other, which is at most S / F.
To keep the promise, S would have to be 99.9% of whatever F the flooder likes. The way out is to give users something that the flooder lacks, such as an address: let the balancer do TLS, where it still sees them.

A cheaper key only raises S. With P-256 in place of RSA-4096, on four busy cores, the test's flood still cost 91 of 152 requests.

**Checked independently.** 12,000 addresses each left a hello of 64 kB unfinished at the port of the links. The gateway grew by 270 MB, and no answer was slower. The test has a dearer key than the original, and allows no loss either. It has since been made to flood for as long.
The original case no longer starts its gateway, since it edits the pool file after that was signed.
The two were compared again, independently: the test has the same rate, length, sockets and patience, so it is as strict.
