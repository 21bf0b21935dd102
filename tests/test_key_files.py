"""A node does not start from a key file that is damaged."""

import shutil
from pathlib import Path

import pytest
from common import Process, eventually, fetch
from pool import Pool, lay_out, own_loopback_address


def flip_a_bit(key_file: Path, line: int) -> None:
    lines = key_file.read_text().splitlines()
    lines[line] = f"{int(lines[line], 16) ^ 1:064x}"
    key_file.write_text("\n".join(lines))


def stopped_pool(folder: Path) -> Pool:
    host = own_loopback_address()
    lay_out(folder, {"verifier": [host], "auditor": [host], "gateway": [host]})
    return Pool(folder)


def assert_refuses(node: Process, reason: str) -> None:
    node.says(reason, 30)
    assert node.child.wait(30) == 2


@pytest.mark.parametrize(("role", "line"), [("gateway", 1), ("gateway", 2), ("auditor", 1)])
def test_a_flipped_bit_in_a_secret_is_noticed(tmp_path: Path, role: str, line: int) -> None:
    with stopped_pool(tmp_path) as pool:
        flip_a_bit(pool.files / f"keys/{role}-0.key", line)
        assert_refuses(pool.start(f"{role}:0"), "is damaged")


@pytest.mark.parametrize("lost", ["the data folder", "the note beside the key"])
def test_so_is_one_in_a_file_from_before_there_were_checksums(tmp_path: Path, lost: str) -> None:
    with stopped_pool(tmp_path) as pool:
        key_file = pool.files / "keys/gateway-0.key"
        key_file.write_text("\n".join(key_file.read_text().splitlines()[:3]))
        pool.start("gateway:0")
        eventually(lambda: fetch(pool.url + "/healthz") is not None, "it starts from such a file")
        pool.kill("gateway:0")
        if lost == "the data folder":
            shutil.rmtree(pool.nodes["gateway:0"]["data_dir"])
        else:
            next(key_file.parent.glob("of-key-*")).unlink()
        flip_a_bit(key_file, 1)
        assert_refuses(pool.start("gateway:0"), "has changed")
