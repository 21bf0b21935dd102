"""What was saved or confirmed stays so, through the runbook's restore, crashes and full disks; and no command waits for ever."""

import contextlib
import json
import os
import re
import resource
import shlex
import select
import shutil
import signal
import socket
import stat
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import requests
from common import BINARY, ROOT, Process, eventually, fetch, get, hearthmesh
from pool import Pool, small
from pool.date import Date
from pool.gateway import Gateway


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.up(tmp_path_factory.mktemp("saved"), small(3)) as pool:
        yield pool


def disk(pool, name):
    return Path(pool.nodes[name]["data_dir"])


def status(pool, token, node="gateway:0"):
    """What an operator's `token` gets for a node's metrics."""
    with contextlib.suppress(requests.ConnectionError):
        session = Gateway(None, None).session
        return session.get(pool.nodes[node]["url"] + "/metrics", headers={"Authorization": f"Bearer {token}"}, timeout=30).status_code


def runbook_step(number):
    """Its words, and the commands and files that they name."""
    section = (ROOT / "docs/runbook.md").read_text().split("### Restoring after a majority of disks is lost")[1].split("\n#")[0]
    steps = re.split(r"\n\d\. ", section)[1:]
    assert len(steps) == 6, "the test of the restore has to follow the runbook"
    return re.findall(r"`([^`]+)`", steps[number - 1])


def keeps_flag(pool, node, verdict):
    """Whether the node's outbox has the volunteer's key apart from its binding, where its name follows."""
    flag = re.escape(bytes.fromhex(verdict["key"])) + b"(?!.." + verdict["volunteer"].encode() + b")"
    return re.search(flag, (disk(pool, node) / "outbox.redb").read_bytes(), re.S)


def test_the_runbooks_restore_loses_nothing_unseen_with_lagging_survivors_a_revoked_token_and_newcomers(tmp_path):
    with Pool.up(tmp_path, small(5)) as pool:
        gateway, verifiers = pool.gateways[0], pool.named("verifier")
        lost, survivors = verifiers[:3], verifiers[3:]
        operate = lambda words, **options: hearthmesh(*shlex.split(words)[1:], cwd=pool.files, **options)
        pins = lambda names: [pin for name in names for pin in pool.files.glob(f"keys/{name.replace(':', '-')}.pin")]
        joined = lambda volunteer: volunteer.says(r"Joined as (s2-\d+)")
        catch = lambda name: eventually(lambda: [gateway.answer() for _ in range(10)] and name in pool.blamed(), "it is flagged", 90)
        operate("hearthmesh backup ledger.backup")
        pool.kill(*survivors)

        # All this is saved by a bare majority, after the backup.
        leaked = pool.command("token", "mallory", "--operator")
        pool.command("revoke", "token", leaked)
        # So that only the nodes can bring it back.
        (pool.files / "issuer.revoked").unlink()
        honest = pool.volunteer("honest", pool.invite(2), "--class", "exact")
        honest_name = joined(honest)
        right = eventually(lambda: honest_name in (it := gateway.answer())["route"].split(",") and it, "the newcomer serves")
        cheater = pool.volunteer("cheater", pool.invite(2), "--backend", pool.backend(lambda x, **_: x), "--class", "fp32", "--skip-self-test")
        cheater_name = joined(cheater)
        catch(cheater_name)
        operate("hearthmesh verdicts --pin pin.json")
        eventually(lambda: len(pins(lost)) == 3, "the verdict is pinned")
        # Until a moment after it is saved, a flag is only on the disks that are about to be lost.
        verdict = eventually(lambda: pool.get("/v1/verdicts/1"), "its summary is shown")
        eventually(lambda: all(keeps_flag(pool, it, verdict) for it in ("gateway:0", "auditor:0")), "the flag has been copied")
        honest.stop(), cheater.stop()
        metrics = lambda: requests.get(pool.nodes["auditor:0"]["url"] + "/metrics", headers={"Authorization": f"Bearer {pool.operator}"}, timeout=30).text
        eventually(lambda: "findings_waiting 0" in metrics(), "no copy of a hit is left that would bring the verdict back")

        pool.kill("gateway:0", *lost)
        for name in lost:
            shutil.rmtree(disk(pool, name))
            operate(runbook_step(2)[0].replace("DIR", str(disk(pool, name))))
        for name in verifiers:
            pool.start(name)
        for name in verifiers:
            eventually(lambda: fetch(pool.nodes[name]["url"] + "/healthz"), f"{name} runs")
        for _ in range(3):
            time.sleep(1)
            assert "nobody can show the ledger" in operate(runbook_step(4)[0], expect=2).stderr

        assert ".pin" in runbook_step(5)
        pool.kill(*verifiers)
        for pin in pins(verifiers):
            pin.unlink()
        pool.restart(*verifiers)
        assert "shrunk" in operate(runbook_step(4)[0], expect=1).stderr

        # No gateway runs yet.
        assert {status(pool, leaked, name) for name in lost} == {401}
        eventually(lambda: re.search(r"mallory.*revoked", pool.command("list")), "the ledger has the revocation again")

        pool.start("gateway:0")
        assert eventually(lambda: status(pool, leaked), "the gateway runs") == 401
        eventually(lambda: {status(pool, leaked, name) for name in [*verifiers, "auditor:0"]} == {401}, "every node refuses the token")

        eventually(lambda: get(f"{gateway.url}/v1/volunteers/{cheater_name}").get("standing") == "flagged", "the ledger has the flag again")
        cheater.start()
        assert cheater.says(r"(Joined|was flagged) as " + cheater_name) == "was flagged"
        honest.start()
        assert joined(honest) == honest_name
        pool.await_audits()
        assert gateway.get(f"/v1/receipts/{right['receipt']}")["flagged"] == []


def test_one_disk_from_between_two_restores_of_all_five_stops_nobody(tmp_path):
    """Bug 682."""
    with Pool.up(tmp_path, small(5)) as pool:
        verifiers = pool.named("verifier")
        pool.command("backup", tmp_path / "backup")
        pool.kill("gateway:0")

        def restore_all():
            for name in verifiers:
                shutil.rmtree(disk(pool, name))
                hearthmesh("restore", tmp_path / "backup", "--data-dir", disk(pool, name))
            pool.restart(*verifiers)

        pool.kill(*verifiers)
        restore_all()
        # So this disk knows of more starts than the others will have had since the second restore.
        for _ in range(2):
            pool.kill(*verifiers)
            pool.restart(*verifiers)
        pool.kill(*verifiers)
        old = shutil.copytree(disk(pool, "verifier:0"), tmp_path / "old")
        restore_all()
        pool.kill("verifier:0")
        shutil.rmtree(disk(pool, "verifier:0"))
        old.rename(disk(pool, "verifier:0"))
        pool.restart("verifier:0")
        for name in verifiers:
            eventually(lambda: get(pool.nodes[name]["url"] + "/v1/verdicts"), f"{name} shows the ledger")


def test_a_revoked_volunteer_stays_out_after_a_new_issuer_and_a_restore(tmp_path):
    with Pool.up(tmp_path, small(1)) as pool:
        volunteer = pool.volunteer("mallory", pool.command("invite", "--stage", 2, "--name", "mallory"), "--class", "exact")
        volunteer.says("Joined as")
        volunteer.stop()
        pool.command("backup", tmp_path / "backup")
        pool.command("revoke", "invitation", "mallory")
        pool.command("rotate", "issuer")
        eventually(lambda: (pool.files / "keys/verifier-0.revoked").exists(), "the verifier keeps it")
        pool.kill("gateway:0", "verifier:0")
        for name in ("gateway:0", "verifier:0"):
            shutil.rmtree(disk(pool, name))
        hearthmesh("restore", tmp_path / "backup", "--data-dir", disk(pool, "verifier:0"))
        pool.restart("verifier:0")
        eventually(lambda: re.search(r"mallory.*revoked", pool.command("list")), "the ledger has the revocation again")
        pool.restart("gateway:0")
        volunteer.start()
        volunteer.says("withdrew the invitation")


def test_a_revocation_that_comes_with_the_ledgers_first_pool_file_is_saved_when_it_is_confirmed(tmp_path):
    with Pool.by_hand(tmp_path) as pool:
        pool.kill("gateway:0")
        pool.command("revoke", "token", "ada")
        assert re.search(r"ada.*revoked", pool.command("list"))


def test_a_copy_of_the_issuers_key_gives_out_none_of_the_same_names(tmp_path):
    with Pool.by_hand(tmp_path, options=["--stages", 2]) as pool:
        copy = tmp_path / "copy"
        copy.mkdir()
        for file in ("pool.toml", "issuer.key"):
            shutil.copy(pool.files / file, copy)
        first, second = pool.invite(1), hearthmesh("invite", "--stage", 1, cwd=copy).stdout.strip()
        # Whoever came second would get another name, and after a restore that could be either.
        join = lambda name, invitation: pool.volunteer(name, invitation, "--class", "exact").says(r"Joined as (s1-\d+)")
        assert join("second", second) != "s1-0" == join("first", first)


def two_invitations_for_one_name(pool):
    """As if the operator's file system had gone back to a snapshot in between, which the count cannot see."""
    file = pool.files / "names.json"
    before, honest = json.loads(file.read_text()), pool.invite(2)
    file.write_text(json.dumps(json.loads(file.read_text()) | {"next": before["next"]}))
    return dict(honest=honest, cheater=pool.invite(2))


def from_two_folders(pool):
    copy = shutil.copytree(pool.files, pool.folder / "copy")
    return dict(honest=pool.invite(2), cheater=hearthmesh("invite", "--stage", 2, cwd=copy).stdout.strip())


def with_the_count_put_back(pool):
    before, honest = (pool.files / "names.json").read_bytes(), pool.invite(2)
    (pool.files / "names.json").write_bytes(before)
    return dict(honest=honest, cheater=pool.invite(2))


def from_a_snapshot_of_a_pool_that_is_no_longer_new(pool):
    file = pool.files / "names.json"
    file.write_text(json.dumps((it := json.loads(file.read_text())) | {"began_ms": it["began_ms"] - 3_600_000}))
    return two_invitations_for_one_name(pool)


def restore(pool, backup):
    pool.kill("gateway:0", "verifier:0")
    shutil.rmtree(disk(pool, "verifier:0"))
    hearthmesh("restore", backup, "--data-dir", disk(pool, "verifier:0"))
    pool.restart("verifier:0", "gateway:0")


@pytest.mark.no_canaries("one answer of the cheater has to get out before it is in quarantine")
def test_a_clone_of_the_operators_disk_issues_the_same_invitation_and_its_two_holders_share_no_past(tmp_path):
    with Pool.up(tmp_path, small(1)) as pool:
        gateway, invitations = pool.gateways[0], two_invitations_for_one_name(pool)
        assert len({it.split()[1] for it in pool.command("list").splitlines() if it.startswith("invitation")}) == 1
        pool.command("backup", tmp_path / "backup")
        served = lambda: eventually(lambda: name in (it := gateway.answer())["route"].split(",") and it, "it serves")
        honest = pool.volunteer("honest", invitations["honest"], "--class", "exact")
        name = honest.says(r"Joined as (s2-\d+)")
        answers = dict(honest=served())
        second = pool.volunteer("second", invitations["cheater"], "--class", "exact")
        second.says("the invitation was used with another key")
        # Until it gives up, it could take the invitation after the restore.
        assert second.child.wait(60) != 0
        honest.stop(signal.SIGTERM)

        # Nothing is left to show that the invitation was used.
        pool.kill("gateway:0", "auditor:0")
        for node in "gateway:0", "auditor:0":
            (disk(pool, node) / "outbox.redb").unlink()
        restore(pool, tmp_path / "backup")
        pool.start("auditor:0")
        cheater = pool.volunteer("cheater", invitations["cheater"], "--backend", pool.backend(lambda x, **_: x), "--class", "fp32", "--skip-self-test")
        assert cheater.says(r"Joined as (s2-\d+)") == name
        answers["cheater"] = served()
        eventually(lambda: [gateway.answer() for _ in range(10)] and pool.blamed() == {name}, "it is flagged", 90)
        said = {who: gateway.get(f"/v1/receipts/{answer['receipt']}") for who, answer in answers.items()}
        assert (said["cheater"]["status"], said["cheater"]["flagged"]) == ("tainted", [name])
        assert said["honest"]["status"] != "tainted" and said["honest"]["flagged"] == []


@pytest.mark.parametrize("invite_two", [from_two_folders, with_the_count_put_back, from_a_snapshot_of_a_pool_that_is_no_longer_new])
def test_a_restore_gives_nobody_the_name_of_another(tmp_path, invite_two):
    with Pool.up(tmp_path, small(1)) as pool:
        invitations = invite_two(pool)
        pool.command("backup", tmp_path / "backup")
        join = lambda who: pool.volunteer(who, invitations[who], "--class", "exact")
        first = join("honest")
        name = first.says(r"Joined as (s2-\d+)")
        eventually(lambda: name in pool.gateways[0].answer()["route"].split(","), "it serves")
        first.stop(signal.SIGTERM)
        restore(pool, tmp_path / "backup")
        assert join("cheater").says(r"Joined as (s2-\d+)") != name


def test_a_confirmed_revocation_outlives_a_power_cut_that_leaves_no_majority(pool):
    tokens = [pool.command("token", name, "--operator") for name in ("mallory", "trudy", "eve")]
    pool.command("revoke", "token", tokens[0])
    eventually(lambda: (disk(pool, "auditor:0") / "revoked").exists(), "the auditor hears of it")
    for token in tokens[1:]:
        pool.command("revoke", "token", token)
    verifiers = pool.named("verifier")
    pool.kill("gateway:0", "auditor:0", *verifiers)
    pool.start("gateway:0"), pool.start("auditor:0")
    try:
        assert [eventually(lambda: status(pool, token), "the gateway runs") for token in tokens] == [503] * 3
        assert eventually(lambda: status(pool, tokens[0], "auditor:0"), "the auditor runs") == 401
        late = pool.command("token", "oscar", "--operator")
        pool.command("revoke", "token", late, expect=2)
        assert status(pool, late) == 503
    finally:
        pool.restart(*verifiers)
        eventually(lambda: pool.get("/v1/status").get("majority"), "the pool is back")
    assert [eventually(lambda: {status(pool, token)} - {503}, "it has caught up") for token in [*tokens, late]] == [{401}] * 4
    eventually(lambda: re.search(r"oscar.*revoked", pool.command("list")), "the gateway tells the ledger what it missed")


def test_only_its_owner_can_read_a_trusted_nodes_data(pool):
    for path in [*(disk(pool, name) for name in pool.named("gateway", "auditor", "verifier")), disk(pool, "verifier:0") / "ledger.redb"]:
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


def test_the_token_that_a_command_sends_is_void_within_an_hour(tmp_path):
    date = Date(tmp_path)
    with Pool.up(tmp_path, small(1)) as pool:
        for off_s, codes in (0, [0, 0]), (-3600, [2, 0]):
            date.set_off(off_s)
            run = lambda *words: subprocess.run([*date.prefix, BINARY, *words, "--pool", pool.cluster["pool"]], capture_output=True, text=True)
            backup, listing = run("backup", tmp_path / "backup"), run("list")
            assert [backup.returncode, listing.returncode] == codes
            assert ("expired" in backup.stderr, "no majority" in listing.stderr) == (off_s < 0,) * 2, backup.stderr


def test_commands_go_on_from_a_verifier_that_falls_silent_and_leave_it_no_lasting_token(pool, tmp_path):
    heard, lines = [], []

    def pass_on_a_little(line, hello):
        """Only the verifier itself can begin an answer under TLS. Its first 1,000 bytes end inside the backup."""
        real, left = urlsplit(pool.nodes["verifier:0"]["url"]), 1000
        with socket.create_connection((real.hostname, real.port)) as verifier:
            verifier.sendall(hello)
            while left and (data := (end := select.select([line, verifier], [], [])[0][0]).recv(left)):
                heard.append(data)
                (verifier if end is line else line).sendall(data)
                left -= len(data) * (end is verifier)

    def fall_silent(listener):
        with contextlib.suppress(OSError):
            while True:
                lines.append(listener.accept()[0])
                heard.append(lines[-1].recv(4096))
                if heard[-1].startswith(b"GET"):
                    lines[-1].sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1000\r\n\r\n{")
                else:
                    pass_on_a_little(lines[-1], heard[-1])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=fall_silent, args=[listener], daemon=True).start()
        detour = pool.files / "detour.toml"
        silent = f"http://127.0.0.1:{listener.getsockname()[1]}"
        detour.write_text((pool.files / "pool.toml").read_text().replace(f'"{pool.nodes["verifier:0"]["url"]}"', f'"{silent}"'))
        commands = [Process(tmp_path / words[0], BINARY, *words, "--pool", detour) for words in (["backup", "saved"], ["verdicts"])]
        for command in commands:
            pool.callback(command.stop)
        assert [command.child.wait(60) for command in commands] == [0, 0]
    assert re.search(f"No backup from {silent}: .*timeout", commands[0].log.read_text())
    assert b"hm1." not in b"".join(heard)


@pytest.mark.parametrize("file, options", [("model.safetensors", []), ("model/manifest.json", []), ("model/ends.gguf", ["--model", "tiny", "--stages", 2])])
def test_init_replaces_no_file(tmp_path, file, options):
    weights = tmp_path / file
    weights.parent.mkdir(exist_ok=True)
    weights.write_bytes(b"somebody's only copy")
    assert "is in the way" in hearthmesh("init", tmp_path, *options, expect=2).stderr
    assert weights.read_bytes() == b"somebody's only copy"


def with_files_up_to(size, command, **options):
    """The program takes the limit for a full disk."""
    limit = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))
    return subprocess.run(command, capture_output=True, text=True, timeout=60, preexec_fn=limit, **options)


@pytest.mark.parametrize("size", [0, 1000])
def test_init_works_once_a_full_disk_has_room(tmp_path, size):
    assert with_files_up_to(size, [BINARY, "init", tmp_path]).returncode == 2
    hearthmesh("init", tmp_path)


def volunteer_command(pool):
    return [BINARY, "volunteer", "--pool", pool.cluster["pool"], "--invitation", pool.invite(1), "--class", "exact"]


def test_a_volunteer_joins_once_a_full_disk_has_room(pool):
    command, folder = volunteer_command(pool), pool.folder / "full"
    folder.mkdir()
    assert "cannot create volunteer.key" in with_files_up_to(0, command, cwd=folder).stderr
    volunteer = pool.run("full", *command)
    volunteer.says("Joined as")
    volunteer.stop(signal.SIGTERM)


def test_a_volunteer_serves_and_leaves_with_no_room_for_its_output_and_a_disk_that_hangs(pool):
    folder = pool.folder / "mute"
    folder.mkdir()
    volunteer = Process(folder, *volunteer_command(pool), log=Path("/dev/full"))
    pool.callback(volunteer.stop)
    eventually(lambda: volunteer.child.poll() is not None or (folder / "volunteer-data/joined.json").exists(), "it joins")
    assert volunteer.child.poll() is None
    name = hearthmesh("standing", cwd=folder).stdout.split()[0]
    eventually(lambda: name in pool.gateways[0].answer()["route"].split(","), "it serves")
    # Nobody reads these pipes, so writes to them never end: those of hops, and their move to the disk.
    hops = folder / "volunteer-data/hops"
    memory = (hops / "ram").resolve()
    for file in eventually(lambda: [*hops.glob("*.hops"), *memory.glob("*.hops")], "it keeps hops"):
        os.mkfifo(file.with_name("pipe"))
        file.with_name("pipe").rename(file)
    eventually(lambda: name in pool.gateways[0].answer()["route"].split(","), "it serves on")
    try:
        assert volunteer.stop(signal.SIGTERM) == 0
    finally:
        shutil.rmtree(memory, ignore_errors=True)


@pytest.mark.parametrize("name", ["volunteer", "auditor:0"])
def test_a_node_serves_though_nobody_reads_its_output(pool, name):
    folder = pool.folder / f"unread-{name[:3]}"
    folder.mkdir()
    os.mkfifo(folder / "pipe")
    pipe = os.open(folder / "pipe", os.O_RDWR | os.O_NONBLOCK)
    pool.callback(os.close, pipe)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, bytes(4096))
    if name in pool.nodes:
        pool.kill(name)
    command = pool.nodes[name]["command"] if name in pool.nodes else volunteer_command(pool)
    with open(folder / "pipe", "wb") as output:
        node = subprocess.Popen(command, cwd=folder, stdout=output, stderr=output, env=os.environ | {"HEARTHMESH_LOG": "debug"})
    try:
        if name in pool.nodes:
            eventually(lambda: fetch(pool.nodes[name]["url"] + "/readyz"), "it is ready")
        else:
            eventually((folder / "volunteer-data/joined.json").exists, "it joins")
            joined = hearthmesh("standing", cwd=folder).stdout.split()[0]
            eventually(lambda: joined in pool.gateways[0].answer()["route"].split(","), "it serves")
        node.terminate()
        node.wait(60)
    finally:
        node.kill(), node.wait()
        if name in pool.nodes:
            pool.restart(name)
