# Bug 378: a pause that ended just at a connection's timeout still reset it

**How it showed.** Requests had waited 27 s at a paused gateway. It woke within half a second after their connections' timers were due, and reset them.

**Cause.** [Bug 241](bug-241-pause-reset-connections.md)'s fix gave more time only to a timer that was over half a second late.

**Fix.** The last half second of every wait begins only when the process runs.

**Test.** The second in `tests/test_paused_gateway.py`.

**Cost.** None.

**Checked independently.** By reading only: nothing was found.
