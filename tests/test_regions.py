"""A pool is told only where its gateways are. It finds out where its volunteers are, and keeps each pipeline in one region."""

import subprocess
import tomllib
from pathlib import Path

from common import BINARY, eventually
from pool import Pool
from pool.gateway import Gateway, from_volunteers

# Each stage begins one region further on, so the pipelines that the ledger deals all cross the border.
SCENARIO = """
[pool]
stages = 2
pipelines = 2
spares = 0
verifiers = 1
gateways = 2
auditors = 1
regions = 2
region_delay_ms = 45
"""
BY_REGION = {"s1-0,s2-1", "s1-1,s2-0"}


def routes(gateway: Gateway) -> set[str]:
    return {from_volunteers(gateway.answer)["route"] for _ in range(12)}


def test_pipelines_come_to_lie_in_one_region_and_stay_so_without_its_gateway(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SCENARIO) as pool:
        first, second = pool.gateways
        # Each in turn has all the users, so the other region's volunteers get their share from it too.
        eventually(lambda: routes(first) == BY_REGION, "one deals by region", 120)
        eventually(lambda: routes(second) == BY_REGION, "so does the other", 120)
        pool.kill("gateway:1")
        eventually(lambda: routes(first) == BY_REGION, "the first still does", 120)


def test_init_names_each_gateways_region(tmp_path: Path) -> None:
    def init(regions: str) -> subprocess.CompletedProcess[str]:
        hosts = ["--gateways=127.0.0.1,127.0.0.2,127.0.0.3", "--auditors=127.0.0.1", "--verifiers=127.0.0.1"]
        command = [str(BINARY), "init", str(tmp_path / "pool"), *hosts, f"--regions={regions}"]
        return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)

    for too_few in ("eu,us", "eu,,us"):
        assert "a name for each of the 3 gateway(s)" in init(too_few).stderr
    assert init("eu, us west,eu").returncode == 0
    assert tomllib.loads((tmp_path / "pool/pool.toml").read_text())["regions"] == {"eu": [0, 2], "us west": [1]}
