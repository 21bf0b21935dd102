"""What a volunteer's page says of a machine that has left, or that the pool has moved."""

import json
from pathlib import Path

from browsing import browser, page  # noqa: F401
from common import eventually, hearthmesh
from playwright.sync_api import Page, expect
from pool.machines import JOINED, by_link, complete, tiny_pool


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
