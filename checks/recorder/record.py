"""Makes a run's record: all that the checker is given."""

import asyncio
import gc
import json
import os

import aiohttp
import numpy as np

import model
from clock import now
from pool.cluster import get
from pool.faults import Faults
from recorder import closing, quarantine, sights
from recorder.clients import Clients
from recorder.traffic import Traffic

DRAIN_S = 5
FLAKY_BACKENDS = ("flaky", "hanging", "hoarding")
HONEST_BACKENDS = ("honest", *FLAKY_BACKENDS)


def list_volunteers(cluster):
    """Each one's declared class, by name."""
    return {volunteer["name"]: volunteer["class"] for volunteer in get(cluster.url("gateway:0") + "/v1/volunteers")["volunteers"]}


async def record(binary, scenario, cluster):
    stages = model.load(cluster.model, "f8")
    traffic = list(Traffic(scenario, stages[0]).requests())
    classes = list_volunteers(cluster)
    readers = cluster.named("verifier", "gateway")
    # A collection would stop the clients' clock for as long as a tenth of a second.
    gc.disable()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=2)) as session:
        clients = Clients(cluster, session, scenario["traffic"].get("doubt_one_in"))
        started = now()
        (cluster.folder / "started").write_text(str(started))
        faults = Faults(cluster, scenario.get("fault", []), started)
        quarantined, stop_watching = quarantine.watch(cluster)
        reading = [asyncio.create_task(clients.keep_reading(reader)) for reader in readers]
        following = [asyncio.create_task(clients.follow(gateway)) for gateway in cluster.named("gateway")]
        await clients.send_all(traffic, started)
        stop_watching()
        machine_load = os.getloadavg()[0]
        notes = await asyncio.to_thread(faults.notes)
        await asyncio.sleep(DRAIN_S)
        for task in reading:
            task.cancel()
        await asyncio.gather(*map(clients.read, readers))
        verdicts = max((read["verdicts"] or [] for read in clients.reads), key=len)
        answers = [request for request in clients.requests if request["status"] == 200]
        await asyncio.to_thread(closing.measure_errors, answers, stages)
        await closing.look_up_receipts(clients, answers, {verdict["volunteer"] for verdict in verdicts if verdict["kind"] == "flagged"})
        tainted = await closing.list_tainted(clients)
        evidence = [await closing.recheck_evidence(clients, binary, verdict["index"]) for verdict in verdicts]
        first_looks = [receipt for look in clients.first_looks.values() for receipt in await look]
        for task in following:
            task.cancel()
    return dict(
        started=started,
        ended=started + scenario["duration_s"],
        trusted=cluster.named("verifier", "gateway", "auditor"),
        classes=classes,
        sights=sights.describe(cluster.folder, clients.requests),
        requests=clients.requests,
        reads=clients.reads,
        faults=notes,
        quarantined=quarantined,
        streams=clients.streams,
        first_looks=first_looks,
        newcomers=sorted(list_volunteers(cluster).keys() - classes.keys()),
        tainted=tainted,
        evidence=evidence,
        has_ended={name: cluster.has_ended(name) for name in cluster.handles if cluster.nodes[name]["role"] != "twin"},
        machine_load=machine_load,
        client_lag_s=float(np.max(clients.lags_s)),
    )


def cast(scenario, cluster):
    """Who cheated, and each one's own diary: the only witness of canaries, and of which hops went beyond the bound."""
    tables = scenario.get("cheater", []) + [t for t in scenario.get("backend", []) if t["attack"] not in HONEST_BACKENDS]

    def cheater(table):
        lines = cluster.log(table["volunteer"], "diary").read_text().splitlines(keepends=True)
        entries = [json.loads(line) for line in lines if line.endswith("\n")]
        hops, inside = [entry["Hop"] for entry in entries if "Hop" in entry], {entry.get("Inside") for entry in entries}
        return dict(
            partner=table.get("partner"),
            withholds="withhold" in table.get("evade", []),
            is_shielded=table.get("shielded"),
            from_s=table.get("from_s", 0),
            hops=sorted((hop["at_s"], hop["beyond"] and hop["at_s"] not in inside) for hop in hops),
            altered=sorted(hop["at_s"] for hop in hops if hop.get("altered", hop["beyond"])),
        )

    return dict(
        cheaters={table["volunteer"]: cheater(table) for table in tables},
        flaky=[table["volunteer"] for table in scenario.get("backend", []) if table["attack"] in FLAKY_BACKENDS],
        rekeyed=[table["volunteer"] for table in tables if "new-identity" in table.get("evade", [])]
        + [fault["target"] for fault in scenario.get("fault", []) if fault["do"] == "new-key"],
        reclassed=[fault["target"] for fault in scenario.get("fault", []) if "class" in fault],
    )
