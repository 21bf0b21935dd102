"""What a volunteer's page says of a machine that has left or cannot work, or that the pool has moved or flagged."""

import json
import signal
import socket
import uuid
from pathlib import Path

from browsing import browser, look, page  # noqa: F401
from common import eventually, fetch, hearthmesh
from playwright.sync_api import Page, expect
from pool.ailments import Line
from pool.machines import JOINED, by_link, by_word, complete, tiny_pool


def test_a_leavers_page_has_its_last_work_even_after_the_gateway_restarts(tmp_path: Path) -> None:
    with tiny_pool(tmp_path) as pool:
        machines = [by_link(pool, f"machine-{number}", pool.command("invite")) for number in range(2)]
        name, _ = (machine.says(JOINED) for machine in machines)
        eventually(lambda: complete(pool).ok, "the pool answers")
        hearthmesh("pause", cwd=machines[0].folder)
        own = json.loads(hearthmesh("standing", "--json", cwd=machines[0].folder).stdout)
        assert own["tokens"] > 0

        def shows_it() -> bool:
            shown = pool.get(f"/v1/volunteers/{name}")
            return all(shown.get(count) == own[count] for count in ("requests", "tokens", "hours"))

        eventually(shows_it, "its page has its last count")
        # The second save from now began after that count had come. The other machine's counts cause them.
        saved = Path(pool.nodes["gateway:0"]["data_dir"]) / "given"
        machines[1].stop()
        machines[1].start()
        for _ in range(2):
            saved.unlink(missing_ok=True)
            eventually(saved.exists, "the totals are saved", 90)
        pool.kill("gateway:0")
        pool.start("gateway:0")
        eventually(shows_it, "its page has the count again", 60)


def test_the_old_name_of_a_moved_machine_leads_to_its_new_one(tmp_path: Path, page: Page) -> None:  # noqa: F811
    with tiny_pool(tmp_path) as pool:
        link, machines = pool.command("invite", "--uses", 3), {}
        for number in range(3):
            machine = by_link(pool, f"machine-{number}", link, "--memory-mib", 400)
            machines[machine.says(JOINED)] = machine
        stages = [name[:2] for name in machines]
        [lone] = (name for name in machines if stages.count(name[:2]) == 1)
        machines.pop(lone).stop()
        new_names = {old: lone[:2] + old[2:] for old in machines}

        def moved() -> list[str]:
            return [old for old, new in new_names.items() if pool.get(f"/v1/volunteers/{new}").get("online")]

        [old] = eventually(moved, "somebody has moved", 120)
        page.goto(f"{pool.url}/#/volunteers/{old}")
        expect(page.get_by_text(f"{old} has moved")).to_be_visible()
        page.get_by_role("link", name=new_names[old]).click()
        expect(page.get_by_text(f"{new_names[old]} is serving")).to_be_visible()
        page.goto(f"{pool.url}/#/pool")
        expect(page.locator(f'.map a[href$="{new_names[old]}"]')).to_be_visible()
        expect(page.locator(f'.map a[href$="{old}"]')).to_have_count(0)


def test_a_machine_that_no_neighbour_can_dial_is_not_shown_as_serving(tmp_path: Path, page: Page) -> None:  # noqa: F811
    with tiny_pool(tmp_path) as pool, socket.socket() as nobody:
        # A router that forwards to the wrong port.
        host = pool.nodes["gateway:0"]["host"]
        nobody.bind((host, 0))
        router = pool.enter_context(Line(nobody.getsockname()))
        _, spare = by_word(pool, "first", 1), by_word(pool, "spare", 2)
        spare.says(JOINED)
        machine = by_word(pool, "hidden", 2, "--listen", f"{host}:7500", "--advertise", f"127.0.0.1:{router.port}")
        name = machine.says(JOINED)
        eventually(lambda: complete(pool).ok and pool.get(f"/v1/volunteers/{name}").get("unreachable"), "it shows", 90)

        machine.says("unreachable: other volunteers cannot dial it")
        assert f"{name} is unreachable" in hearthmesh("standing", cwd=machine.folder, expect=1).stdout
        said = hearthmesh("standing", "--json", cwd=machine.folder, expect=1).stdout
        assert json.loads(said)["standing"] == "unreachable"
        page.goto(f"{pool.url}/#/volunteers/{name}")
        expect(page.locator("h1")).to_have_text(f"{name} is unreachable")
        look(page, "volunteer-unreachable")
        spare.stop()
        page.goto(f"{pool.url}/#/pool")
        expect(page.locator(".cells a", has_text=name)).to_have_class("unreachable")
        expect(page.locator("h1")).to_have_text("The pool cannot answer requests")
        look(page, "pool-unreachable")

        router.far = (host, 7500)
        eventually(
            lambda: complete(pool).ok and not pool.get(f"/v1/volunteers/{name}").get("unreachable"), "it serves", 90
        )
        machine.says("can dial this one again")
        expect(page.locator(".cells a", has_text=name)).to_have_class("serving")
        assert hearthmesh("standing", cwd=machine.folder).stdout == f"{name} is serving\n"


def test_a_stage_whose_only_volunteer_hangs_is_empty_everywhere(tmp_path: Path, page: Page) -> None:  # noqa: F811
    with tiny_pool(tmp_path) as pool:
        _, last = (by_word(pool, f"stage-{stage}", stage) for stage in (1, 2))
        name = last.says(JOINED)
        eventually(lambda: fetch(pool.url + "/readyz", 10), "the gateway is ready", 60)
        page.goto(f"{pool.url}/#/pool")
        cell = page.locator(".cells a", has_text=name)
        expect(cell).to_have_class("serving")

        last.child.send_signal(signal.SIGSTOP)
        expect(cell).to_have_class("away", timeout=60_000)
        assert pool.get("/v1/status")["reachable"] == [1, 0]
        assert "some stage has no volunteer" in pool.gateways[0].call("GET", "/readyz").text
        expect(page.locator("h1")).to_have_text("The pool cannot answer requests")
        expect(page.locator(".stage header").last).to_contain_text("0 online")

        last.child.send_signal(signal.SIGCONT)
        expect(cell).to_have_class("serving")
        eventually(lambda: fetch(pool.url + "/readyz", 10), "the gateway is ready again")


def test_every_name_of_a_flagged_machine_is_shown_as_flagged(tmp_path: Path, page: Page) -> None:  # noqa: F811
    with tiny_pool(tmp_path) as pool:
        skipping = ["--backend", pool.backend(lambda x, **_: x), "--class", "fp32", "--skip-self-test"]
        # The self-test of a coarse class takes many seconds of a processor.
        by_word(pool, "honest", 1, "--class", "fp32").says(JOINED, 180)
        leaver = by_word(pool, "leaver", 2, "--class", "fp32")
        leaver.says(JOINED, 180)
        old = by_link(pool, "cheater", pool.command("invite"), *skipping).says(JOINED)
        assert old.startswith("s1-")
        leaver.stop()
        new = eventually(lambda: pool.get(f"/v1/volunteers/{old}").get("moved_to"), "it has moved", 120)

        def is_flagged() -> bool:
            asked = {"prompt": uuid.uuid4().hex, "max_tokens": 2, "hearthmesh": {"check": True, "exact": False}}
            pool.gateways[0].call("POST", "/v1/completions", json=asked)
            return new in pool.blamed()

        eventually(is_flagged, "it is flagged", 90)
        page.goto(f"{pool.url}/#/volunteers/{old}")
        expect(page.locator("h1")).to_have_text(f"{old} is flagged")
        expect(page.get_by_text(f"The verdict names {new}")).to_be_visible()
        expect(page.get_by_role("link", name="See what it did")).to_be_visible()
