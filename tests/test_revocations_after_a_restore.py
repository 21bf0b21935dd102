"""What was revoked since a backup stays so, though every trusted node has lost its disk."""

import shutil
from pathlib import Path

import pytest
from common import eventually, hearthmesh
from pool import Pool


@pytest.mark.parametrize("restored_from", ["the operator's folder", "another machine"])
def test_a_token_stays_revoked_after_every_disk_is_lost(tmp_path: Path, restored_from: str) -> None:
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        backup, gateway = tmp_path / "backup", pool.gateways[0]
        revoked, good = pool.new_token("eve"), pool.new_token("ada")
        pool.command("backup", backup)
        assert "No gateway will take it again" in pool.command("revoke", "token", "eve")
        pool.kill(*pool.nodes)
        for file in [*pool.files.glob("keys/*.pin"), *pool.files.glob("keys/*.revoked")]:
            file.unlink()
        for node in pool.nodes.values():
            shutil.rmtree(node["data_dir"])

        is_here = restored_from == "the operator's folder"
        for name in pool.named("verifier"):
            options = ["--pool", pool.cluster["pool"]] * is_here
            hearthmesh("restore", backup, "--data-dir", pool.nodes[name]["data_dir"], *options)
        pool.restart(*pool.named("verifier"))
        if not is_here:
            assert "has saved it again" in pool.command("publish")
            assert "has saved it again" not in pool.command("publish")
        pool.start("gateway:0")
        eventually(lambda: pool.get("/v1/status").get("majority"), "the pool is back", 60)
        assert [gateway.call("GET", "/v1/tainted", it).status_code for it in (revoked, good)] == [401, 200]
