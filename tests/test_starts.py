"""A gateway that starts refuses until it hears a majority or a serving peer, so no disk brings back whom the pool shut out."""

import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import requests
from common import BINARY, Process, eventually, fetch, hearthmesh, normal
from pool import CHEATER, Pool
from pool.gateway import INFER, request_for

FIRST, PEER, AUDITOR = "gateway:0", "gateway:1", "auditor:0"
VERIFIERS = ("verifier:0", "verifier:1", "verifier:2")
TRUSTED = (FIRST, PEER, AUDITOR, *VERIFIERS)
SCENARIO = f"""
[pool]
spares = 0
gateways = 2
auditors = 1
verifiers = 3
pipelines = 2
classes = {{ fp32 = 1 }}
[[cheater]]
volunteer = "{CHEATER}"
share = 0.2
"""


class Story:
    """A pool that has copied its machines, and since then flagged a cheater and revoked a token and a volunteer."""

    def __init__(self, pool: Pool) -> None:
        self.pool, self.gateway = pool, pool.gateways[0]
        self.leaver = pool.new_token("leaver")
        self.mallory, self.mallorys_name = self.guest("mallory")
        for name in TRUSTED:
            pool.signal(name, signal.SIGSTOP)
            shutil.copytree(self.disk(name), f"{self.disk(name)}.old")
        shutil.copytree(pool.files / "keys", pool.files / "keys.old")
        for name in TRUSTED:
            pool.signal(name, signal.SIGCONT)
        self.mallory.stop()
        eventually(self.ask, "it serves")
        pool.catch_cheater()
        for words in ("token", self.leaver), ("invitation", "mallory"):
            assert "No gateway will take it again" in pool.command("revoke", *words)
        eventually(lambda: all(self.standing(at) == "flagged" for at in (0, 1)), "both gateways know")

    def guest(self, name: str) -> tuple[Process, str]:
        invitation = self.pool.command("invite", "--stage", 2, "--name", name)
        volunteer = self.pool.volunteer(name, invitation, "--class", "exact")
        return volunteer, volunteer.says(r"Joined as (s2-\d+)")

    def disk(self, name: str) -> Path:
        return Path(self.pool.nodes[name]["data_dir"])

    def standing(self, gateway: int) -> str:
        return self.pool.gateways[gateway].get(f"/v1/volunteers/{CHEATER}")["standing"]

    def ask(self, token: object = ...) -> requests.Response:
        return self.gateway.call("POST", INFER, token, json=request_for(normal(1)))

    def revoke(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [BINARY, "revoke", *words, "--pool", self.pool.cluster["pool"]]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def revoked(self) -> set[str]:
        """The names of all that the ledger has as revoked."""
        return {line.split()[2] for line in self.pool.command("list").splitlines() if line.endswith("revoked")}

    def come_back(self, name: str, how: str) -> None:
        """Starts a node again on the `same` disk, an `old` or `empty` one, or with its `whole` machine gone back."""
        self.pool.kill(name)
        if how != "same":
            shutil.rmtree(self.disk(name))
        if how in ("old", "whole"):
            shutil.copytree(f"{self.disk(name)}.old", self.disk(name))
        if how == "whole":
            beside_its_key = name.replace(":", "-") + ".*"
            for file in (self.pool.files / "keys").glob(beside_its_key):
                file.unlink()
            for file in (self.pool.files / "keys.old").glob(beside_its_key):
                shutil.copy(file, self.pool.files / "keys")
        for gateway in self.pool.gateways:
            gateway.session.close()
        self.pool.start(name)
        eventually(lambda: fetch(self.pool.nodes[name]["url"] + "/healthz"), f"{name} listens")

    def first_word(self, token: str) -> int:
        return eventually(lambda: {self.ask(token).status_code} - {503}, "it has caught up").pop()

    def check_that_it_refuses(self) -> None:
        refusal = self.ask()
        assert refusal.status_code == 503 and "catching up" in refusal.text
        assert not fetch(self.gateway.url + "/readyz")

    def check_that_it_serves_and_knows_all(self) -> None:
        assert self.first_word(self.leaver) == 401
        assert self.standing(0) == "flagged"
        eventually(self.ask, "it serves")
        served = {name for _ in range(40) for name in self.gateway.answer()["route"].split(",")}
        assert not served & {CHEATER, self.mallorys_name}


@pytest.fixture(scope="module")
def told(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Story]:
    with Pool.up(tmp_path_factory.mktemp("starts"), SCENARIO) as pool:
        yield Story(pool)


@pytest.fixture
def story(told: Story) -> Story:
    for name in reversed(TRUSTED):
        if told.pool.has_ended(name):
            told.come_back(name, "same")
    for gateway in told.pool.gateways:
        eventually(lambda it=gateway: it.call("GET", "/v1/verdicts") and fetch(it.url + "/readyz"), "all is back")
    return told


def test_in_an_outage_it_serves_on_a_serving_peers_word_whatever_became_of_its_machine(story: Story) -> None:
    story.pool.kill(AUDITOR, *VERIFIERS)
    for how in "same", "old", "empty", "whole":
        story.come_back(FIRST, how)
        story.check_that_it_serves_and_knows_all()


@pytest.mark.parametrize("how", ["same", "whole"])
def test_it_refuses_beside_a_minority_and_a_peer_that_has_just_started_too(story: Story, how: str) -> None:
    story.pool.kill(FIRST, PEER, *VERIFIERS[:2])
    story.come_back(PEER, how)
    story.come_back(FIRST, how)
    story.mallory.start()
    story.check_that_it_refuses()
    story.pool.restart(*VERIFIERS[:2])
    story.check_that_it_serves_and_knows_all()
    assert story.mallory.says("Joined as|a gateway says") != "Joined as"
    story.mallory.stop()


def test_alone_it_shows_nothing_to_any_token(story: Story) -> None:
    story.pool.kill(*TRUSTED)
    story.come_back(FIRST, "whole")
    story.check_that_it_refuses()
    assert story.ask(story.leaver).status_code == 503
    assert story.gateway.call("GET", "/metrics", story.pool.operator).status_code == 503


def test_revoke_names_a_gateway_that_it_cannot_reach_and_confirms_nothing(story: Story) -> None:
    token = story.pool.new_token("late")
    story.pool.kill(FIRST)
    said = story.revoke("token", token)
    assert "is revoked" in said.stdout and "No gateway will" not in said.stdout
    assert [f"{it.url}:" in said.stderr for it in story.pool.gateways] == [True, False]
    story.come_back(FIRST, "whole")
    assert story.first_word(token) == 401


def test_a_revocation_in_an_outage_holds_at_once_and_reaches_the_ledger_though_both_disks_are_lost(
    story: Story,
) -> None:
    token, (volunteer, name) = story.pool.new_token("sacked"), story.guest("trudy")
    eventually(lambda: name in story.gateway.answer()["route"].split(","), "it works")
    story.pool.kill(*VERIFIERS[:2])
    with story.pool.run("revoke", BINARY, "revoke", "invitation", "trudy", "--pool", story.pool.cluster["pool"]).child:
        said = story.revoke("token", token)
    assert said.returncode == 2 and not said.stdout
    assert story.ask(token).status_code == 401
    assert not any(name in story.gateway.answer()["route"].split(",") for _ in range(40))
    volunteer.stop()
    story.pool.kill(FIRST, PEER)
    for gateway in FIRST, PEER:
        story.come_back(gateway, "whole")
    story.pool.restart(*VERIFIERS[:2])
    eventually(lambda: {"sacked", "trudy"} <= story.revoked(), "the ledger has both")


def test_a_revocation_overtakes_a_hello_that_is_being_answered(story: Story) -> None:
    volunteer, _ = story.guest("oscar")
    volunteer.stop()
    file = story.disk(FIRST) / "revoked"
    for name in PEER, *VERIFIERS:
        story.pool.signal(name, signal.SIGSTOP)
    story.come_back(FIRST, "empty")
    volunteer.start()
    time.sleep(1)  # Its hello is then waiting, unless the machine is busy.
    # It waits for the peer, and so tells no verifier.
    revoke = story.pool.run("revoke", BINARY, "revoke", "invitation", "oscar", "--pool", story.pool.cluster["pool"])
    eventually(lambda: file.exists() and file.read_text(), "the gateway has it, and nobody can tell it of another")
    revoke.stop()
    story.pool.kill(PEER)
    for name in VERIFIERS:
        story.pool.signal(name, signal.SIGCONT)
    assert volunteer.says("Joined as|a gateway says") != "Joined as"


def test_verifiers_that_all_went_back_whole_stop_on_a_gateways_word_until_they_are_restored(story: Story) -> None:
    """It loses the pool's verdict, so it comes last."""
    pool, backup = story.pool, story.pool.folder / "backup"
    eventually((story.disk(PEER) / "checkpoint").exists, "a gateway has saved what it saw")
    pool.kill(*TRUSTED)
    seen = (story.disk(PEER) / "checkpoint").read_bytes()
    for name in VERIFIERS:
        story.come_back(name, "whole")
    eventually(lambda: fetch(pool.nodes[VERIFIERS[0]]["url"] + "/v1/verdicts"), "they cannot tell by themselves")
    pool.command("backup", backup)

    story.come_back(PEER, "same")
    replicas = [pool.nodes[name]["url"] for name in VERIFIERS]
    said = b"a gateway has seen a verdict"
    eventually(lambda: sum(said in (fetch(url + "/v1/replica") or b"") for url in replicas) >= 2, "no majority is left")
    assert not any(fetch(url + "/v1/verdicts", 5) for url in replicas)
    assert pool.gateways[1].call("POST", INFER, json=request_for(normal(1))).status_code == 503

    pool.kill(PEER, *VERIFIERS)
    for name in VERIFIERS:
        shutil.rmtree(story.disk(name))
        hearthmesh("restore", backup, "--data-dir", story.disk(name))
    pool.restart(*VERIFIERS, AUDITOR, PEER, FIRST)
    assert story.first_word(story.leaver) == 401
    eventually(lambda: (story.disk(PEER) / "checkpoint").read_bytes() != seen, "the restored ledger has heard it")
    eventually(story.ask, "it serves")
    assert all(fetch(url + "/v1/verdicts", 5) for url in replicas)
