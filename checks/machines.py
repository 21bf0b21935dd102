"""The same recorder and checker, for a pool on several machines that you start and harm yourself.

    machines.py lay-out SCENARIO FOLDER BINARY HOST...   once; then copy FOLDER to the same path on every machine
    machines.py start FOLDER HOST                        on each host, and again after a power cut
    machines.py record SCENARIO FOLDER BINARY            on a machine that no fault touches
    machines.py judge SCENARIO FOLDER FAULTS             with every host's FOLDER/logs/*.diary copied back

The hosts are five verifiers, two auditors and two gateways, then any number for the volunteers. Run `date +%s > FOLDER/started`
on the volunteers' hosts as the recording starts. FAULTS is a JSON list of notes such as pool/faults.py makes.
"""

import asyncio
import json
import sys
import tomllib
from pathlib import Path

from pool import by_hand
from pool.cluster import Cluster
from recorder import record as recorder
from run import judge_folder, show


def read(scenario):
    return tomllib.loads(Path(scenario).read_text())


def lay_out(scenario, folder, binary, *hosts):
    trusted = by_hand.trusted_names()
    others = hosts[len(trusted) :]
    # Neighbours in a pipeline are on different hosts, so that every hop crosses the network.
    volunteers = {name: others[(int(name[1]) + int(name[3:])) % len(others)] for name in by_hand.volunteer_names(read(scenario))}
    by_hand.lay_out(str(Path(binary).absolute()), read(scenario), Path(folder).absolute(), dict(zip(trusted, hosts)) | volunteers)


def start(folder, host):
    cluster = Cluster(folder)
    by_hand.start(cluster, [name for name, node in cluster.nodes.items() if node["host"] == host])


def record(scenario, folder, binary):
    cluster = Cluster(folder)
    by_hand.wait_until_audited(cluster)
    made = asyncio.run(recorder.record(binary, read(scenario), cluster))
    (cluster.folder / "record.json").write_text(json.dumps(made))


def judge(scenario, folder, faults):
    cluster = Cluster(folder)
    path = cluster.folder / "record.json"
    added = recorder.cast(read(scenario), cluster) | dict(faults=json.loads(Path(faults).read_text()))
    path.write_text(json.dumps(json.loads(path.read_text()) | added))
    return show([judge_folder(cluster.folder)])


if __name__ == "__main__":
    steps = {"lay-out": lay_out, "start": start, "record": record, "judge": judge}
    sys.exit(steps[sys.argv[1]](*sys.argv[2:]) if sys.argv[1:] and sys.argv[1] in steps else __doc__)
