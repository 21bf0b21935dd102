"""Who is in quarantine. No user can see that, so the gateways' metrics are read with an operator's token."""

import contextlib
import json
import re
import threading
import urllib.request
from http.client import HTTPException

from clock import now

LISTED = re.compile(r'^hearthmesh_quarantine_speed\{volunteer="(.+)"\}', re.M)


def watch(cluster):
    """Gives a list that gains the time and the names about once a second, and a function that ends that. With no such token it stays empty."""
    listed, over, path = [], threading.Event(), cluster.folder / "cluster.json"
    token = path.exists() and json.loads(path.read_text()).get("operator_token")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask():
        while token and not over.wait(1):
            for gateway in cluster.named("gateway"):
                request = urllib.request.Request(cluster.url(gateway) + "/metrics", headers={"Authorization": "Bearer " + token})
                with contextlib.suppress(OSError, HTTPException), opener.open(request, timeout=1) as response:
                    listed.append((now(), LISTED.findall(response.read().decode())))
                    break

    threading.Thread(target=ask, daemon=True).start()
    return listed, over.set
