"""The dashboard and the reports' pages, in a real browser."""

import subprocess

import pytest
from browsing import SIZES, browser, look, page  # noqa: F401
from common import eventually, lab
from playwright.sync_api import expect
from pool import CHEATER, WITH_CHEATER, Pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.up(tmp_path_factory.mktemp("dashboard"), WITH_CHEATER) as pool:
        yield pool


def test_a_verdict_arrives_live_and_is_explained(pool, page):
    page.goto(pool.gateways[0].url)
    expect(page.locator("h1")).to_have_text("Answers are being audited")
    expect(page.locator(".cells a.serving")).to_have_count(24)
    expect(page.get_by_text("None so far")).to_be_visible()
    look(page, "quiet")

    pool.answers = pool.catch_cheater()
    expect(page.locator(".cells a.flagged")).to_contain_text(CHEATER)
    expect(page.locator(".verdicts b")).to_have_text([CHEATER])
    look(page, "caught")
    page.locator(".verdicts a").click()
    expect(page.locator("h1")).to_have_text(f"{CHEATER} is flagged")
    steps = pool.gateways[0].get("/v1/verdicts/1")["steps"]
    expect(page.locator("figure")).to_have_count(3)
    expect(page.locator("figure").first.locator(".dot.bad")).to_have_count(len(steps))
    look(page, "verdict")

    page.goto(f"{pool.gateways[0].url}/#/volunteers/{CHEATER}")
    expect(page.get_by_role("link", name="See what it did")).to_be_visible()
    look(page, "volunteer")


def test_a_verdict_shows_an_operator_the_neighbours_and_comes_after_an_outage(pool, page):
    pool.catch_cheater()
    whole = pool.gateways[0].get("/v1/verdicts/1", pool.operator)
    # Only some audits take the whole route.
    next(hop for hop in whole["steps"][-1]["route"] if hop["volunteer"] != CHEATER)["level"] = 0.5
    is_operator = lambda route: route.request.headers.get("authorization") == f"Bearer {pool.operator}"
    page.route("**/v1/verdicts/1", lambda route: route.fulfill(json=whole) if is_operator(route) else route.continue_())
    page.route("**/v1/verdicts/1", lambda route: route.fulfill(status=503, json={"error": "no majority"}), times=1)
    page.goto(pool.url + "/#/verdicts/1")
    expect(page.locator("h1")).to_have_text(f"{CHEATER} is flagged")
    neighbours = page.locator(".card", has_text="The volunteers around it").locator(".dot.calm")
    expect(neighbours).to_have_count(0)
    page.get_by_label("An operator's token").fill(pool.operator)
    expect(neighbours.first).to_be_visible()
    page.reload()
    expect(neighbours.first).to_be_visible()
    look(page, "verdict-for-an-operator")
    page.get_by_label("An operator's token").fill("")
    expect(neighbours).to_have_count(0)


@pytest.mark.parametrize("link", [
    "http://{host}/#/verdicts/1?;planted;",
    "http://{host}/#/verdicts/planted",
    "http://{host}/#/verdicts/1\\..\\1?$(planted)",
    "http://{host}/#/volunteers/s1-0?planted",
    "http://{host}/#/volunteers/planted",
    "http://{host}/?$(planted)#/verdicts/1",
])
def test_no_word_of_a_link_gets_into_its_page(pool, page, link):
    pool.catch_cheater()
    asked = []
    page.on("request", lambda request: asked.append(request.url.partition("/v1/")[2]))
    page.goto(link.format(host=pool.gateways[0].url.removeprefix("http://")))
    expect(page.locator("main h1")).to_be_visible()
    assert "planted" not in page.inner_text("main") + "".join(asked)


def test_a_path_that_a_proxy_ignores_is_one_word_in_the_commands(pool, page):
    pool.catch_cheater()
    path, url = "/';planted;'$(planted)/", pool.gateways[0].url
    forward = lambda route: route.abort() if "/stream" in route.request.url else route.continue_(url=route.request.url.replace(path, "/"))
    page.route(lambda asked: path in asked, forward)
    page.goto(f"{url}{path}#/verdicts/1")
    command = page.locator("main pre").first.inner_text()
    pasted = subprocess.run(["bash", "-c", f"hearthmesh() {{ echo $#; }}; planted() {{ echo run >&2; }}; {command}"], capture_output=True, text=True)
    assert (pasted.stdout, pasted.stderr) == ("7\n", "")


def test_a_pasted_receipt_says_whether_to_trust_the_answer(pool, page):
    bad = next(answer for answer in pool.answers if CHEATER in answer["route"])
    page.goto(pool.gateways[1].url + "/#/answers")

    def paste(receipt, token=pool.cluster["token"]):
        page.get_by_label("Receipt").fill(receipt)
        page.get_by_label("Your token").first.fill(token)
        page.get_by_role("button", name="Look up").click()

    paste(bad["receipt"], pool.new_token("eve"))
    expect(page.get_by_role("alert")).to_contain_text("no answer of yours")
    gateway = pool.gateways[0]
    fresh = [gateway.answer() for _ in range(20)]
    # One that was drawn is `audited` too until its audit ends, and then loses the button.
    eventually(lambda: "audits_pending 0" in gateway.call("GET", "/metrics", pool.operator).text, "their audits end")
    paste(next(answer for answer in fresh if gateway.status(answer) == "audited")["receipt"])
    page.get_by_role("button", name="Check it in full").click()
    expect(page.get_by_text("Recomputed, and it passed")).to_be_visible()
    paste(bad["receipt"])
    expect(page.get_by_text("Do not trust it")).to_be_visible()
    page.get_by_role("button", name="List them").click()
    expect(page.locator("tbody")).to_contain_text(bad["receipt"])
    look(page, "answers")
    page.set_viewport_size(SIZES["narrow"])
    assert page.locator(".scroll").evaluate("(it) => it.scrollWidth <= it.clientWidth"), "the receipts are in view"


def test_more_of_the_tainted_list_keeps_the_warning_of_an_earlier_page(pool, page):
    first = {"answers": [], "complete": False, "next_from_ms": 7, "retention_s": 600}
    page.route("**/v1/tainted?from_ms=0", lambda route: route.fulfill(json=first))
    page.route("**/v1/tainted?from_ms=7", lambda route: route.fulfill(json=first | {"complete": True, "next_from_ms": None}))
    page.goto(pool.gateways[0].url + "/#/answers")
    page.get_by_label("Your token").last.fill(pool.cluster["token"])
    page.get_by_role("button", name="List them").click()
    page.get_by_role("button", name="Show more").click()
    expect(page.get_by_role("button", name="Show more")).to_have_count(0)
    expect(page.get_by_text("some may be missing")).to_be_visible()


def test_open_cases_take_an_operators_token(pool, page):
    page.goto(pool.gateways[0].url + "/#/cases")
    for token, words in [(pool.cluster["token"], "this is for operators"), (pool.operator, "No case is open")]:
        page.get_by_label("An operator's token").fill(token)
        page.get_by_role("button", name="Show").click()
        cases = page.locator(".card", has_text="Open cases")
        expect(cases.get_by_text(words).or_(cases.locator("tbody"))).to_be_visible()
        assert token == pool.operator or not page.locator("tbody").count()
    look(page, "cases")


def test_a_verdict_without_blame_is_not_shown_as_blame(pool, page):
    stopped = pool.gateways[0].get("/v1/verdicts/1") | {"kind": "stopped", "volunteer": "s5-1", "grounds": None, "steps": []}
    page.route("**/v1/verdicts/2", lambda route: route.fulfill(json=stopped))
    page.goto(pool.gateways[0].url + "/#/verdicts/2")
    expect(page.locator("h1")).to_have_text("s5-1 is stopped, without blame")
    expect(page.locator("main .bad")).to_have_count(0)
    look(page, "stopped")


def pretend(page, pool, each_stage, first=0):
    """Replaces the list of volunteers; all else still comes from the real gateway."""
    standing = lambda n: "flagged" if n % 97 == 3 else "away" if n % 23 == 5 else "serving"
    names = [f"s{stage}-{index}" for stage in range(1, 9) for index in range(first, first + each_stage)]
    volunteers = [{"name": name, "class": "bf16", "standing": standing(n), "online": True} for n, name in enumerate(names)]
    status = pool.gateways[0].get("/v1/status") | {"reachable": [each_stage] * 8}
    page.route("**/v1/volunteers", lambda route: route.fulfill(json={"volunteers": volunteers}))
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.goto(pool.gateways[0].url)


def test_an_empty_pool_says_what_to_do(pool, page):
    pretend(page, pool, 0)
    expect(page.locator("h1")).to_have_text("The pool cannot answer requests")
    expect(page.get_by_text("Nobody has joined yet")).to_be_visible()
    look(page, "empty")


def test_the_longest_names_fit_their_cells(pool, page):
    pretend(page, pool, 4, first=1_000_000_000)
    expect(page.locator(".named .cells a")).to_have_count(32)
    look(page, "long-names")
    for size in SIZES.values():
        page.set_viewport_size(size)
        assert page.locator(".cells a").evaluate_all("cells => cells.every((it) => it.scrollWidth <= it.clientWidth)")


def test_four_thousand_volunteers_fit_on_a_screen_and_are_drawn_quickly(pool, page):
    meter = page.context.new_cdp_session(page)
    meter.send("Performance.enable", {"timeDomain": "threadTicks"})
    pretend(page, pool, 500)
    page.locator(".cells a").nth(3999).wait_for()
    cpu_s = {one["name"]: one["value"] for one in meter.send("Performance.getMetrics")["metrics"]}["TaskDuration"]
    print(f"4,000 volunteers loaded and drawn in {cpu_s:.2f} s of CPU")
    assert cpu_s < 2
    assert page.locator(".map").bounding_box()["height"] < 500
    look(page, "busy")
    page.get_by_label("A volunteer's name").fill("s5-1")
    page.get_by_role("button", name="Find").click()
    expect(page.locator("h1")).to_have_text("s5-1 is serving")


def test_the_page_tells_when_the_majority_goes_and_comes_and_when_its_gateway_goes(pool, page):
    page.goto(pool.gateways[0].url)
    expect(page.locator("#pulse")).to_have_text("Auditing")
    pool.kill("verifier:0", "verifier:1")
    expect(page.get_by_text("No majority of verifiers can be reached")).to_be_visible()
    look(page, "no-majority")
    pool.restart("verifier:0", "verifier:1")
    expect(page.locator("#pulse")).to_have_text("Auditing")
    pool.kill("gateway:0")
    expect(page.locator("h1")).to_have_text("The gateway does not answer")
    pool.restart("gateway:0")
    expect(page.locator("#pulse")).to_have_text("Auditing")
    expect(page.locator(".verdicts b")).to_have_text([CHEATER])


@pytest.mark.parametrize("command", [["drill"], ["simulate", "--runs", 20]], ids=lambda command: command[0])
def test_a_report_comes_with_a_page_of_plots(page, tmp_path, command):
    traffic = "[traffic]\nrate = 60\nrows = { median = 2, p99 = 8, max = 16 }\n"
    fault = '[[fault]]\nat_s = 6\nfor_s = 2\ndo = "kill"\ntarget = "leader"\n'
    (tmp_path / "scenario.toml").write_text("duration_s = 12\n" + WITH_CHEATER + traffic + fault)
    lab(*command, "scenario.toml", "--report", "report.json", cwd=tmp_path)
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.locator("h1")).to_have_text("Every promise that was put to the test held")
    expect(page.locator("figure")).to_have_count(3)
    expect(page.get_by_role("cell", name=CHEATER).first).to_be_visible()
    look(page, command[0])
