"""Runs one scenario and writes FOLDER/record.json. `run.py` starts it in network and process namespaces of its own.

    one_run.py BINARY SCENARIO FOLDER

A scenario with `[[backend]]` tables gets a pool set up by hand, a namespace for each node. Any other goes to `hearthmesh up`.
"""

import asyncio
import json
import resource
import subprocess
import sys
import tomllib
from pathlib import Path

from pool import by_hand, network
from pool.cluster import Cluster, wait_for
from recorder.record import cast, record


def start_by_hand(binary, scenario, folder):
    names = by_hand.trusted_names() + by_hand.volunteer_names(scenario)
    hosts = {name: network.address(number) for number, name in enumerate(names)}
    by_hand.lay_out(binary, scenario, folder, hosts)
    cluster = Cluster(folder)
    for name in scenario.get("small_disks", []):
        mount = ["mount", "--mkdir", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", cluster.nodes[name]["data_dir"]]
        subprocess.run(mount, check=True)
    cluster.network = network.Network(hosts.values())
    by_hand.start(cluster, list(cluster.nodes))
    by_hand.wait_until_audited(cluster)
    return cluster


def start_with_up(binary, path, folder):
    up = subprocess.Popen([binary, "up", path, "--dir", folder], stdout=subprocess.DEVNULL)
    wait_for("hearthmesh up", lambda: (folder / "cluster.json").exists() or up.poll() is not None)
    return Cluster(folder)


if __name__ == "__main__":
    binary, path, folder = sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])
    scenario = tomllib.loads(path.read_text())
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = start_by_hand(binary, scenario, folder) if "backend" in scenario else start_with_up(binary, path, folder)
    made = asyncio.run(record(binary, scenario, cluster))
    (folder / "record.json").write_text(json.dumps(made | cast(scenario, cluster)))
