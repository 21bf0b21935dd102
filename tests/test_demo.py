"""The first five minutes: `hearthmesh-lab demo` on SmolLM2, as a visitor meets it in a real browser."""

import json
import os
import re
import signal
import subprocess
import sys
from types import SimpleNamespace

import pytest
import requests
from browsing import browser, look, page  # noqa: F401
from common import LAB, ROOT, Process, lab
from playwright.sync_api import expect

README = (ROOT / "README.md").read_text()
# For what takes many requests or audits, on two cores.
PATIENCE_MS = 240_000

# The demo fills its cores while it hunts a cheater, and ends with an error if any pretend user was refused.
pytestmark = pytest.mark.own_cores


@pytest.fixture(scope="module")
def demo(tmp_path_factory):
    model = subprocess.check_output([ROOT / "scripts" / "fetch-models", "smol"], text=True).strip()
    process = Process(tmp_path_factory.mktemp("demo"), LAB, "demo")
    try:
        url = process.says(r"Dashboard: (\S+)/", 240)
        process.says("verdict 1: s3-0 is flagged", 240)
        http = requests.Session()
        http.trust_env = False
        yield SimpleNamespace(url=url, process=process, http=http, model=model)
    finally:
        code = process.stop(signal.SIGINT)
    said = process.log.read_text()
    assert code == 0 and "No honest volunteer was blamed." in said, said
    assert not re.search(r"Traffic \d+%|\b[a-z]+_[a-z]+\b", said), "the terminal is for a visitor"


def button(scope, name):
    return scope.get_by_role("button", name=name)


def ask(page, text):
    """The reply, once it is whole."""
    before = page.locator(".reply").count()
    page.get_by_label("Your question").fill(text)
    page.keyboard.press("Enter")
    reply = page.locator(".reply").nth(before)
    expect(reply.locator(".mark")).to_be_visible(timeout=PATIENCE_MS)
    return reply


def test_an_answer_streams_in_with_its_route_and_can_be_checked(demo, page):
    page.goto(demo.url)
    expect(page.get_by_text("135 million parameters")).to_be_visible()
    expect(page.locator("input[type=password]")).to_have_count(0)
    look(page, "chat-empty")
    page.evaluate("""() => {
        window.seen = new Set();
        const note = () => seen.add(document.querySelector(".live .said")?.textContent);
        new MutationObserver(note).observe(document.body, { subtree: true, childList: true });
    }""")
    # One answer in five is drawn, and its mark would turn `checked` by itself before the button is pressed.
    held = []
    page.route("**/v1/receipts/*", lambda lookup: held.append(lookup))
    # Each try is a new conversation, so a canary that takes the place of one does not take that of the next.
    page.route("**/chat/completions", lambda it: it.continue_(post_data=it.request.post_data_json | {"prompt_cache_key": os.urandom(8).hex()}))
    while "The gateway computed this answer" in (reply := ask(page, "What is the capital of Japan?")).inner_text():
        button(page, "Clear the chat").click()
    page.unroute("**/chat/completions")
    expect(reply.locator(".said")).to_contain_text("Tokyo")
    assert "The capital of" in page.evaluate("[...seen]")
    expect(reply.locator(".pipeline li")).to_have_text([re.compile(rf"^s{stage}-\d") for stage in range(1, 5)])
    expect(reply.locator(".mark")).to_have_text("Sampled, not recomputedaudited")
    button(reply, "Check this answer").click()
    for lookup in held:
        lookup.continue_()
    page.unroute("**/v1/receipts/*")
    expect(reply).to_have_attribute("data-status", "checked", timeout=PATIENCE_MS)

    def from_volunteers(call):
        """A canary may take the place of this answer too."""
        asked = lambda: call.request.post_data_json | {"prompt_cache_key": os.urandom(8).hex()}
        while '"served_by"' in (response := call.fetch(post_data=asked(), timeout=PATIENCE_MS)).text():
            pass
        call.fulfill(response=response)

    page.route("**/chat/completions", from_volunteers)
    button(reply, "Ask again in exact").click()
    again = page.locator(".reply").nth(1)
    expect(again).to_have_attribute("data-status", "checked", timeout=PATIENCE_MS)
    page.unroute("**/chat/completions")
    expect(again.locator(".trust")).to_contain_text("got the same bits")
    look(page, "chat")

    page.get_by_role("link", name="Pool", exact=True).click()
    page.get_by_role("link", name="Chat").click()
    expect(reply.locator(".said")).to_contain_text("Tokyo")


def test_a_visitors_cheater_spoils_an_answer_and_is_caught(demo, page):
    page.emulate_media(color_scheme="dark")
    page.goto(demo.url)
    # Now and then a canary reaches the cheater first. The page says so, and bids the visitor try another.
    for tries in range(1, 5):
        name = button(page, re.compile(r"Make s\S+ cheat")).inner_text().split()[1]
        button(page, f"Make {name} cheat").click()
        expect(page.locator(".case")).to_have_count(tries, timeout=PATIENCE_MS)
        expect(page.locator(".case").last).to_contain_text(f"{name} is flagged", timeout=PATIENCE_MS)
        if page.get_by_text("The pool was quicker than you").count() < tries:
            break
    right, wrong = page.locator(".pair").last.locator(".reply").all()
    expect(right.locator(".said")).to_contain_text("Tokyo")
    assert wrong.locator(".said").inner_text() not in ("", right.locator(".said").inner_text())
    expect(wrong.locator(".stop.bad")).to_contain_text(name)
    expect(wrong).to_have_attribute("data-status", "tainted")
    expect(right).not_to_have_attribute("data-status", "tainted")
    look(page, "demo-cheat")
    page.locator(".case").last.get_by_role("link", name="See the evidence").click()
    expect(page.locator("h1")).to_have_text(f"{name} is flagged")
    look(page, "demo-verdict")


@pytest.mark.parametrize("lag_ms", [0, 5000])
def test_an_answer_outlives_a_volunteer_that_is_killed_under_it(demo, page, lag_ms):
    page.goto(demo.url)
    name = button(page, re.compile(r"Kill s\S+ in mid-answer")).inner_text().split()[1]
    # As in a starved browser: every reply reaches the page late, and an answer takes less than that.
    page.evaluate("""(ms) => {
        const prompt = window.fetch;
        if (ms) window.fetch = (...asked) => prompt(...asked).then((reply) => new Promise((go) => setTimeout(go, ms, reply)));
    }""", lag_ms)
    button(page, f"Kill {name}").click()
    expect(page.get_by_text("Its work was taken over")).to_be_visible(timeout=PATIENCE_MS)
    before, after = page.locator(".said").text_content().split(f"{name} killed")
    assert before.strip() and len(after.split()) > 10
    expect(page.locator(".stop.bad")).to_have_text(f"{name}killed")
    assert demo.http.get(f"{demo.url}/v1/volunteers/{name}").json()["uptime_s"] is None
    look(page, "demo-kill")
    page.reload()
    expect(page.get_by_text(f"You pull the plug on {name}")).to_be_visible()
    expect(page.get_by_text("Its work was taken over")).to_be_visible()
    expect(page.locator(".said")).to_contain_text(before.strip())
    expect(page.locator(".remark")).to_have_text(f"{name} killed")
    expect(page.locator(".stop.bad")).to_have_text(f"{name}killed")


def test_the_pool_and_its_volunteers_are_plotted(demo, page):
    page.goto(demo.url + "/#/pool")
    expect(page.locator(".tile.model")).to_contain_text("135M")
    expect(page.locator("figure")).to_have_count(3)
    # A line that leaves the floor, for requests and for tokens.
    page.wait_for_function("""() => [...document.querySelectorAll("figure")].slice(0, 2).every((figure) =>
        [...figure.querySelector("polyline")?.points ?? []].some((point) => point.y < figure.querySelector(".grid").y1.baseVal.value))""")
    look(page, "demo-pool")

    operator = {"Authorization": "Bearer " + demo.http.get(demo.url + "/demo/state").json()["tokens"]["operator"]}
    names = [it["name"] for it in demo.http.get(demo.url + "/v1/volunteers").json()["volunteers"]]
    works = {name: demo.http.get(f"{demo.url}/v1/cases/{name}", headers=operator).json() for name in names}
    assert works["s3-0"] is None and demo.http.get(f"{demo.url}/v1/cases/s1-1").status_code == 401
    name = max(filter(works.get, names), key=lambda name: len(works[name]["history"]))
    page.goto(f"{demo.url}/#/volunteers/{name}")
    expect(page.locator(".dot").first).to_be_visible()
    expect(page.get_by_text("its baseline", exact=True)).to_be_visible()
    expect(page.locator(".tile", has_text="requests worked on").locator("b")).to_have_text(re.compile("^[1-9]"))
    look(page, "demo-volunteer")


def test_what_the_model_says_is_never_markup(demo, page):
    markup = "<img src=x onerror=\"document.title='owned'\"><b>bold</b>"
    chunk = {"id": "x", "choices": [{"delta": {"content": markup}}]}
    last = {"id": "x", "choices": [], "hearthmesh": {"integrity": "audited", "route": "s1-0,s2-0,s3-1,s4-0"}}
    body = "".join(f"data: {data}\n\n" for data in [json.dumps(chunk), json.dumps(last), "[DONE]"])
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=body, content_type="text/event-stream"))
    page.goto(demo.url)
    expect(ask(page, markup).locator(".said")).to_have_text(markup)
    expect(page.locator(".thread :is(img, .said b, .question b)")).to_have_count(0)


def test_the_controls_answer_only_the_demos_own_page(demo):
    for headers in [{"Origin": "https://example.org"}, {"Origin": "null"}, {"Origin": "http://127.0.0.1:1"}, {"Host": "example.org"}]:
        for method, path in [("GET", "state"), ("POST", "kill/s4-1"), ("POST", "cheat/s4-1"), ("POST", "hush")]:
            response = demo.http.request(method, f"{demo.url}/demo/{path}", headers=headers)
            assert response.status_code == 403 and "Access-Control-Allow-Origin" not in response.headers
    assert demo.http.get(demo.url + "/demo/state").json()["roles"]["s4-1"] == "honest"


def test_a_real_gateway_has_the_chat_but_no_controls_and_asks_for_a_token(demo, page):
    gateway = re.search(r'\[\[gateways?\]\].*?url = "(.*?)"', demo.http.get(demo.url + "/v1/pool.toml").text, re.S)[1]
    assert [demo.http.get(f"{gateway}/{path}").status_code for path in ("demo/state", "demo/demo.js", "web/demo/demo.js")] == [404] * 3
    page.goto(gateway)
    page.get_by_label("Your token").fill("wrong")
    page.get_by_label("Your question").fill("Hello")
    button(page, "Ask").click()
    expect(page.get_by_role("alert")).to_contain_text("token")
    page.get_by_label("Your token").fill(demo.process.says(r"OPENAI_API_KEY=(\S+)"))
    expect(ask(page, "What is the capital of Japan?").locator(".said")).to_contain_text("Tokyo")
    expect(page.get_by_text("Try to break it")).to_have_count(0)
    look(page, "chat-gateway")


def test_the_readme_is_short_and_its_client_works_with_what_the_demo_prints(demo):
    assert len(README.split()) < 900 and len(re.sub(r"(?ms)^## Known issues.*?(?=^## )", "", README).split()) < 700
    exports = dict(re.findall(r"export (\w+)=(\S+)", demo.process.log.read_text()))
    client = re.search("```python\n(.*?)```", README, re.S)[1]
    environment = os.environ | exports | {"NO_PROXY": "127.0.0.1"}
    said = subprocess.check_output([sys.executable, "-c", client], env=environment, text=True, timeout=240)
    assert "volcano" in said and said.split()[-1] == "audited"


def test_the_demo_takes_a_model_and_ends_by_itself(demo, tmp_path):
    (tmp_path / "mine.gguf").symlink_to(demo.model)
    assert "serve mine.gguf" in lab("demo", "--model", "mine.gguf", "--duration-s", 0.1, cwd=tmp_path).stdout
    assert "no file" in lab("demo", "--model", "missing.gguf", expect=2).stderr
