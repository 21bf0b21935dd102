# Bug 2072: through the relay, `--upload-kbit` was passed by 29%

**Found by** an independent test of the volunteer's program.

**How it showed.** With a cap of 500 it sent 639 to 646 kbit/s of IP packets.

**Cause.** Each frame was weighed as TLS over TCP. QUIC's headers, the relay's wrapping and all acknowledgements went uncounted.

**Fix.** A `Meter` reads what each QUIC connection has really sent, and the pacer pays back whatever exceeds the frames' weights. A fixed surcharge would have been wrong once a hole is punched or packets are lost. Each received frame is also charged TCP's acknowledgement. It then sent 467 kbit/s.

**Test.** `test_its_cap_holds_…` in `tests/test_home_lines.py`.

**Cost.** A relayed volunteer that is at its cap does a quarter less work on the tiny model's short rows. Its status line still counts frames alone.
