"""Volunteers behind NATs with no open port, in network namespaces that reach nothing else.

    home 1: stages 1, 3, 5, 7 -- router 1 --+-- the trusted nodes and the relay
    home 2: stages 2, 4, 6, 8 -- router 2 --+

So each of the seven hops between volunteers crosses both NATs. The routers' own counters say which
way the tensors went.
"""

import contextlib
import json
import os
import select
import socket
import subprocess
import time

import numpy as np
import pytest
from common import LIBC, eventually, normal
from pool import RELAY_PORT, Pool

CLONE_NEWNET = 0x40000000
PUBLIC = "198.51.100.1"
REQUESTS, ROWS = 40, 32

ROUTER = """
table ip home {{
    counter direct {{ }}
    counter relayed {{ }}
    chain translate {{ type nat hook postrouting priority 100; oifname wan {nat}; }}
    chain input {{ type filter hook input priority 0; policy drop; }}
    chain forward {{
        type filter hook forward priority 0; policy drop;
        {udp}
        iifname lan accept
        ct state != established drop
        ip saddr != {public} counter name direct
        tcp sport {relay} counter name relayed
        accept
    }}
}}
"""

# Each kind of router: how it translates, what it does to UDP, and the way that tensors must take.
KINDS = {
    "keeps-ports": ("masquerade", "", "direct"),
    "scrambles-ports": ("masquerade fully-random", "", "relayed"),
    "blocks-udp": ("masquerade", "ip protocol udp drop", "relayed"),
}


def sh(commands, **options):
    return subprocess.run(["sh", "-ec", commands], check=True, text=True, stdout=subprocess.PIPE, **options)


@contextlib.contextmanager
def inside(namespace):
    """Moves this thread, and what it starts, into `namespace`."""
    with open("/proc/thread-self/ns/net") as before:
        assert LIBC.setns(namespace.fileno(), CLONE_NEWNET) == 0
        try:
            yield
        finally:
            assert LIBC.setns(before.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def new_namespace():
    """Makes namespaces that have no name, and so go when the test and its processes do."""
    with contextlib.ExitStack() as namespaces, open("/proc/thread-self/ns/net") as own:
        if LIBC.setns(own.fileno(), CLONE_NEWNET) != 0:
            pytest.skip("making network namespaces takes root")

        def new():
            with inside(own):
                assert LIBC.unshare(CLONE_NEWNET) == 0
                sh("ip link set lo up")
                return namespaces.enter_context(open("/proc/thread-self/ns/net"))

        yield new


def build_home(number, new_namespace, nat, udp):
    """Plugs a router and a machine into the bridge of the current namespace."""
    router, machine = new_namespace(), new_namespace()
    path = lambda namespace: f"/proc/{os.getpid()}/fd/{namespace.fileno()}"
    sh(f"""ip link add line{number} type veth peer name wan netns {path(router)}
           ip link set line{number} master internet up""")
    with inside(router):
        sh(f"""ip link add lan type veth peer name eth0 netns {path(machine)}
               ip addr add 198.51.100.{10 + number}/24 dev wan; ip link set wan up
               ip addr add 192.168.{number}.1/24 dev lan; ip link set lan up
               echo 1 > /proc/sys/net/ipv4/ip_forward""")
        sh("nft -f -", input=ROUTER.format(nat=nat, udp=udp, public=PUBLIC, relay=RELAY_PORT))
    with inside(machine):
        sh(f"""ip addr add 192.168.{number}.2/24 dev eth0; ip link set eth0 up
               ip route add default via 192.168.{number}.1""")
    return router, machine


def take_counts(routers):
    """The bytes that came into the homes each way, since the last time."""
    counts = {"direct": 0, "relayed": 0}
    for router in routers:
        with inside(router):
            listed = json.loads(sh("nft -j reset counters").stdout)["nftables"]
        for counter in (entry["counter"] for entry in listed if "counter" in entry):
            counts[counter["name"]] += counter["bytes"]
    return counts


@pytest.mark.parametrize("kind", KINDS)
def test_volunteers_behind_nats_serve_audited_answers(kind, new_namespace, tmp_path):
    nat, udp, way = KINDS[kind]
    with inside(new_namespace()):
        sh(f"""ip link add internet type bridge
               ip addr add {PUBLIC}/24 dev internet; ip link set internet up""")
        routers, machines = zip(*(build_home(number, new_namespace, nat, udp) for number in (1, 2)))
        with Pool.by_hand(tmp_path, PUBLIC, relay=True) as pool:
            volunteers = []
            for stage in range(1, 9):
                with inside(machines[(stage - 1) % 2]):
                    volunteers.append(pool.volunteer(f"stage-{stage}", pool.invite(stage)))
            for volunteer in volunteers:
                volunteer.says("Joined")
            # A link begins through the relay, and moves once a hole is punched.
            pool.await_audits()
            time.sleep(2)

            take_counts(routers)
            for _ in range(REQUESTS):
                x = normal(ROWS)
                y, answer = pool.infer(x)
                assert answer["integrity"] == "audited"
            np.testing.assert_allclose(y, pool.reference(x), atol=1e-2)
            counts = take_counts(routers)

    print(kind, counts)
    tensor_bytes = 7 * REQUESTS * x.nbytes
    assert counts.pop(way) > tensor_bytes
    assert sum(counts.values()) < tensor_bytes / 20


@pytest.mark.parametrize("options", [[], ["--private-network"]])
def test_neighbours_in_one_home_meet_through_the_relay_unless_they_may_use_its_network(options, new_namespace, tmp_path):
    with inside(new_namespace()):
        sh(f"""ip link add internet type bridge
               ip addr add {PUBLIC}/24 dev internet; ip link set internet up""")
        router, machine = build_home(1, new_namespace, *KINDS["keeps-ports"][:2])
        with Pool.by_hand(tmp_path, PUBLIC, relay=True, options=["--stages", 2]) as pool:
            for stage in (1, 2):
                with inside(machine):
                    volunteer = pool.volunteer(f"stage-{stage}", pool.invite(stage), *options)
                volunteer.says("Joined")
            pool.await_audits()

            def is_relayed():
                take_counts([router])
                x = normal(ROWS)
                assert pool.infer(x)[1]["integrity"] == "audited"
                return take_counts([router])["relayed"] > x.nbytes

            eventually(lambda: not options or not is_relayed(), "they have met at home")
            assert sum(is_relayed() == bool(options) for _ in range(REQUESTS)) <= REQUESTS / 20


@pytest.mark.parametrize(
    ("host", "bait", "is_dialled"),
    [(PUBLIC, "192.168.7.9", False), (PUBLIC, "localhost", False), ("192.168.7.1", "localhost", False), ("192.168.7.1", "192.168.7.9", True)],
)
def test_a_volunteer_dials_no_address_that_is_more_private_than_its_pool(host, bait, is_dialled, new_namespace, tmp_path):
    with inside(new_namespace()):
        sh(f"ip addr add {host}/32 dev lo; ip addr add 192.168.7.9/32 dev lo")
        with socket.create_server((bait, 80)) as printer, Pool.by_hand(tmp_path, host, options=["--model", "tiny", "--stages", 2]) as pool:
            ask = lambda: pool.gateways[0].call("POST", "/v1/completions", json={"prompt": "Hello", "max_tokens": 1})
            join = lambda name, stage, *options: pool.volunteer(name, pool.invite(stage), "--class", "exact", *options).says("Joined")
            join("victim", 1)
            join("hostile", 2, "--listen", f"{host}:0", "--advertise", f"{bait}:80")
            join("honest", 2)
            eventually(lambda: pool.get("/v1/status")["reachable"] == [1, 2], "all can be given work")
            has_dialled = lambda: bool(select.select([printer], [], [], 0)[0])
            assert all(ask().ok for _ in range(10))
            # Routes are drawn, so one time in a thousand none of those went to it.
            assert all(ask().ok for _ in range(20) if is_dialled and not has_dialled())
            assert has_dialled() == is_dialled
