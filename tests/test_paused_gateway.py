"""A pause costs time, and no request."""

import http.client
import signal
import time

from pool import Pool

# A little more than the time for which a gateway keeps a silent connection.
PAUSE_S = 31


def test_requests_that_arrive_on_open_connections_during_a_long_pause_are_answered(tmp_path):
    with Pool.by_hand(tmp_path) as pool:
        links = [http.client.HTTPConnection(pool.url.removeprefix("http://"), timeout=120) for _ in range(20)]
        for link in links:
            link.request("GET", "/v1/status")
            link.getresponse().read()
        time.sleep(0.2)
        pool.signal("gateway:0", signal.SIGSTOP)
        time.sleep(PAUSE_S)
        for link in links:
            link.request("GET", "/v1/status")
        pool.signal("gateway:0", signal.SIGCONT)
        assert [link.getresponse().status for link in links] == [200] * len(links)


def test_so_are_they_if_it_wakes_just_as_a_connection_has_been_silent_for_too_long(tmp_path):
    with Pool.by_hand(tmp_path) as pool:
        links = [http.client.HTTPConnection(pool.url.removeprefix("http://"), timeout=120) for _ in range(40)]
        began = time.monotonic()
        for link in links:
            link.request("GET", "/v1/status")
            link.getresponse().read()
            time.sleep(0.05)
        pool.signal("gateway:0", signal.SIGSTOP)
        time.sleep(1)
        for link in links:
            link.request("GET", "/v1/status")
        # Half of them are due by then.
        time.sleep(began + PAUSE_S - time.monotonic())
        pool.signal("gateway:0", signal.SIGCONT)
        assert [link.getresponse().status for link in links] == [200] * len(links)
