"""Seconds since 1970, by a clock that does not follow the machine's when that is stepped."""

import time

START = time.time() - time.monotonic()


def now():
    return START + time.monotonic()
