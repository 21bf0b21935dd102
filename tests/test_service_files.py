"""The files in deploy/ let a card through. They are only read: no unit or container is run."""

import re

import pytest
import yaml
from common import ROOT

DEPLOY = ROOT / "deploy"


@pytest.mark.parametrize("name", ["hearthmesh@.service", "hearthmesh-volunteer.service"])
def test_a_unit_can_open_a_card_and_keeps_its_shared_memory(name: str) -> None:
    settings = dict(re.findall(r"^(\w+)=(.*)", (DEPLOY / name).read_text(), re.M))
    assert not {"PrivateDevices", "DevicePolicy", "DynamicUser", "RemoveIPC"} & settings.keys()
    assert "render" in settings["SupplementaryGroups"].split()
    assert settings["User"] != "root" and settings["NoNewPrivileges"] == "yes"


@pytest.mark.parametrize("role", ["gateway", "auditor"])
def test_compose_has_each_node_that_computes_with_either_kind_of_card(role: str) -> None:
    services = yaml.safe_load((DEPLOY / "compose.yml").read_text())["services"]
    plain, nvidia, vulkan = (services[role + kind] for kind in ("", "-nvidia", "-vulkan"))
    assert nvidia["deploy"]["resources"]["reservations"]["devices"][0]["capabilities"] == ["gpu"]
    assert vulkan["devices"] == ["/dev/dri:/dev/dri"] and vulkan["group_add"]
    assert "mesa-vulkan-drivers" in vulkan["build"]["args"]["DRIVERS"]
    for other in (nvidia, vulkan):
        assert all(other[key] == value for key, value in plain.items() if key != "build")
