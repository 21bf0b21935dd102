"""A pool takes coarse classes, or serves users in the clear over a network, only if its operator asks for that."""

import tomllib
from pathlib import Path
from typing import Any

import pytest
from common import hearthmesh
from pool import Pool

TINY = ["--model", "tiny", "--stages", "2"]
OTHERS = ["--auditors", "127.0.0.1", "--verifiers", "127.0.0.1"]
# No node is started there, and every command is `--offline`.
PUBLIC = "gateway.example"
WARNING = "in the clear"


def listed(folder: Path) -> dict[str, Any]:
    return tomllib.loads((folder / "pool.toml").read_text())


def edit(folder: Path, old: str, new: str) -> None:
    file = folder / "pool.toml"
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new))


@pytest.mark.parametrize(
    ("options", "is_exact"),
    [
        (TINY, True),
        ([*TINY, "--exact"], True),
        ([*TINY, "--coarse"], False),
        ([*TINY, "--weights", "original"], False),
        ([], False),
        (["--exact"], True),
    ],
)
def test_only_a_converted_pool_is_exact_unasked(tmp_path: Path, options: list[str], is_exact: bool) -> None:
    hearthmesh("init", tmp_path, *options)
    assert listed(tmp_path)["exact"] is is_exact


def test_a_default_pool_takes_a_stock_volunteer_and_no_coarse_one(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=TINY, coarse=False) as pool:
        coarse = pool.volunteer("coarse", pool.invite(1), "--class", "q8")
        pool.volunteer("stock", pool.invite(2), "--class", "exact").says("Joined")
        coarse.says("does not take that class")


@pytest.mark.parametrize("hosts", [PUBLIC, "192.0.2.1", "[2001:db8::1]", "127.0.0.1.example", f"localhost,{PUBLIC}"])
def test_init_refuses_plain_http_off_loopback(tmp_path: Path, hosts: str) -> None:
    said = hearthmesh("init", tmp_path / "pool", "--gateways", hosts, *OTHERS, expect=2).stderr
    assert all(it in said for it in (WARNING, "--https", "--plain-http"))
    assert not (tmp_path / "pool").exists()


@pytest.mark.parametrize(
    ("options", "url"),
    [
        (["localhost"], "http://localhost:8100"),
        (["[::1]"], "http://[::1]:8100"),
        ([PUBLIC, "--https"], f"https://{PUBLIC}:8100"),
        ([PUBLIC, "--plain-http"], f"http://{PUBLIC}:8100"),
    ],
)
def test_init_takes_loopback_and_what_it_is_told(tmp_path: Path, options: list[str], url: str) -> None:
    hearthmesh("init", tmp_path, *OTHERS, "--gateways", *options)
    edit(tmp_path, ":7100", ":7101")
    hearthmesh("publish", "--offline", cwd=tmp_path)
    assert listed(tmp_path)["gateways"][0]["url"] == url


@pytest.mark.parametrize(("option", "scheme"), [("--https", "https"), ("--plain-http", "http")])
def test_a_new_cell_is_not_in_the_clear_unasked(tmp_path: Path, option: str, scheme: str) -> None:
    hearthmesh("init", tmp_path)
    add = ["add-cell", "--offline", "--gateways", PUBLIC, "--auditors", PUBLIC]
    assert WARNING in hearthmesh(*add, cwd=tmp_path, expect=2).stderr
    assert len(listed(tmp_path)["gateways"]) == 1
    hearthmesh(*add, option, cwd=tmp_path)
    assert listed(tmp_path)["gateways"][1]["url"] == f"{scheme}://{PUBLIC}:8100"


@pytest.mark.parametrize(
    "command", ["publish", "rotate gateway-0", "add-cell --gateways localhost --auditors localhost"]
)
def test_no_command_signs_an_edit_that_puts_a_gateway_in_the_clear(tmp_path: Path, command: str) -> None:
    hearthmesh("init", tmp_path)
    edit(tmp_path, "http://127.0.0.1:8100", f"http://{PUBLIC}:8100")
    assert WARNING in hearthmesh(*command.split(), "--offline", cwd=tmp_path, expect=2).stderr
    edit(tmp_path, "edition = 1\n", "edition = 1\nplain_http = true\n")
    hearthmesh(*command.split(), "--offline", cwd=tmp_path)
