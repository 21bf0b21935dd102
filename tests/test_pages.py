"""The pages as a user meets them: in a real browser, at a real gateway, with tokens typed in by hand.

The tests share one pool and run in order. Those that harm it come last.
"""

import contextlib
import json
import re
from collections.abc import Iterator
from typing import Any

import pytest
from attacks.hostile import join
from browsing import SIZES, browser, last_chunk, look, page, stream_from_volunteers  # noqa: F401
from common import eventually
from models.llama import Llama
from playwright.sync_api import Locator, Page, Route, expect
from pool import Pool
from pool.gateway import from_volunteers
from test_hangs import Disk

# The fixtures of `browsing` are imported by the names that tests take them by.
# ruff: noqa: F811

Json = dict[str, Any]
CONTEXT = 600
CHEATER = "s2-0"
GOOD = re.compile("audited|checked")
# Between the text and the ground of a badge, as WCAG defines it.
CONTRAST = """(tone) => {
    const badge = document.body.appendChild(Object.assign(document.createElement("span"), { className: `badge ${tone}` }));
    const pen = new OffscreenCanvas(1, 1).getContext("2d");
    const [dark, light] = ["color", "backgroundColor"].map((key) => {
        pen.fillStyle = getComputedStyle(badge)[key];
        pen.fillRect(0, 0, 1, 1);
        const linear = [...pen.getImageData(0, 0, 1, 1).data].map((it) => ((it / 255 + 0.055) / 1.055) ** 2.4);
        return 0.2126 * linear[0] + 0.7152 * linear[1] + 0.0722 * linear[2] + 0.05;
    });
    return light / dark;
}"""
COMPLETIONS = "**/v1/chat/completions"


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    options = ["--model", "tiny", "--stages", 2, "--max-rows", CONTEXT]
    with Pool.by_hand(tmp_path_factory.mktemp("pages"), options=options) as pool:
        stage, pool.cheats = Llama(pool, 2), False
        join(pool, [(1, "fp32", None), (2, "fp32", lambda x, _: stage(x) * (2 if pool.cheats else 1))])
        await_audits(pool)
        yield pool


def complete(pool: Pool, **wishes: bool) -> Json:
    """What the gateway says of a new answer from volunteers, or nothing if it gave none."""
    gateway, asked = pool.gateways[0], {"prompt": "Hi", "max_tokens": 4, "hearthmesh": wishes}
    return from_volunteers(lambda: gateway.call("POST", "/v1/completions", json=asked).json().get("hearthmesh", {}))


def await_audits(pool: Pool) -> None:
    eventually(lambda: complete(pool).get("integrity") == "audited", "answers are audited")


class Chat:
    """The chat page, and the requests that it has sent."""

    def __init__(self, page: Page, pool: Pool) -> None:
        self.page, self.sent = page, []
        self.box, self.replies = page.get_by_label("Your question"), page.locator(".reply")
        # The model has random weights, so a test that needs certain words puts them into the gateway's stream.
        self.deltas: list[Json] = []
        page.route(COMPLETIONS, self.pass_on)
        page.goto(pool.url)
        page.get_by_label("Your token").fill(pool.token)

    def pass_on(self, route: Route) -> None:
        self.sent.append(route.request.post_data_json)
        # Such a model seldom ends its turn.
        asked = self.sent[-1] | {"max_tokens": 4, "min_tokens": 4}
        if not self.deltas:
            return route.continue_(post_data=asked)
        last = last_chunk(stream_from_volunteers(route, asked))
        chunks = [{"id": last["id"], "choices": [{"delta": delta}]} for delta in self.deltas] + [last | {"choices": []}]
        body = "".join(f"data: {data}\n\n" for data in [*map(json.dumps, chunks), "[DONE]"])
        route.fulfill(body=body, content_type="text/event-stream")

    def ask(self, text: str, answer: str | None = None) -> Locator:
        """The reply, once it has ended."""
        if answer is not None:
            self.deltas = [{"content": answer}]
        before = self.replies.count()
        self.box.fill(text)
        self.box.press("Enter")
        return self.ended(before)

    def ended(self, index: int) -> Locator:
        expect(self.replies.nth(index)).to_have_class("reply")
        return self.replies.nth(index)

    def last_sent(self) -> list[str]:
        return [message["content"] for message in self.sent[-1]["messages"]]


@pytest.fixture
def chat(page: Page, pool: Pool) -> Chat:
    return Chat(page, pool)


def button(scope: Page | Locator, name: str) -> Locator:
    return scope.get_by_role("button", name=name, exact=True)


def shows(node: Locator, status: str | re.Pattern[str]) -> None:
    expect(node).to_have_attribute("data-status", status)


def await_held(page: Page, held: list[Route], count: int) -> None:
    """A page shows that it is asking before the browser has passed its request on."""
    # Routes are served only during a call to the page.
    eventually(lambda: page.evaluate("true") and len(held) >= count, "the request is held")


def look_up(page: Page, pool: Pool, receipt: str, token: str | None = None) -> Locator:
    page.goto(pool.url + "/#/answers")
    page.get_by_label("Your token").fill(token or pool.token)
    page.get_by_label("Receipt", exact=True).fill(receipt)
    button(page, "Look up").click()
    return page.locator("main [data-status]")


def test_a_chat_and_its_draft_survive_a_reload_until_it_is_cleared(chat: Chat, page: Page) -> None:
    reply = chat.ask("Who are you?", "A **model**.")
    receipt = reply.locator(".receipt").inner_text()
    chat.box.fill("And then")
    page.reload()
    expect(page.locator(".question")).to_have_text(["Who are you?"])
    expect(reply.locator(".said")).to_have_text("A **model**.")
    expect(reply.locator(".receipt")).to_have_text(receipt)
    expect(chat.box).to_have_value("And then")
    shows(reply, GOOD)
    chat.ask("And then?")
    assert chat.last_sent() == ["Who are you?", "A **model**.", "And then?"]
    button(page, "Clear the chat").click()
    page.reload()
    expect(chat.box).to_be_visible()
    expect(chat.replies).to_have_count(0)


def test_a_chat_can_take_only_checked_answers_and_still_does_after_a_reload(chat: Chat, page: Page) -> None:
    page.get_by_label("Only recomputed answers").check()
    page.reload()
    reply = chat.ask("Hello")
    shows(reply, "checked")
    assert chat.sent[-1]["model"] == "hearthmesh:checked"
    expect(reply).not_to_contain_text("tokens a second")


def test_volunteers_are_sent_no_private_turn_whatever_the_tick_says_later(chat: Chat, page: Page, pool: Pool) -> None:
    tick = page.get_by_label("Private", exact=True)
    tick.check()
    refused = chat.ask("A secret")
    expect(refused).to_contain_text("may not ask for private answers")
    tick.uncheck()
    page.evaluate("(it) => sessionStorage.setItem('user', it)", pool.command("token", "ada", "--private"))
    page.reload()
    button(refused, "Try again").click()
    shows(chat.replies.first, "audited")
    expect(button(chat.replies.first, "Check this answer")).to_have_count(0)
    assert [it["model"] for it in chat.sent] == ["hearthmesh:private"] * 2
    expect(chat.ask("In the open")).to_contain_text("was not shown an earlier private question")
    assert (chat.sent[-1]["model"], chat.last_sent()) == ("hearthmesh", ["In the open"])
    tick.check()
    page.get_by_label("Only recomputed answers").check()
    page.reload()
    shows(chat.ask("Another secret"), "checked")
    assert chat.sent[-1]["model"] == "hearthmesh:private:checked"


def test_a_chat_that_was_cleared_can_be_brought_back_and_a_copy_says_so(chat: Chat, page: Page) -> None:
    chat.ask("Who are you?", "A model.")
    button(page, "Clear the chat").click()
    expect(chat.replies).to_have_count(0)
    button(page, "Bring the chat back").click()
    shows(chat.ended(0), GOOD)
    chat.ask("And then?")
    assert chat.last_sent() == ["Who are you?", "A model.", "And then?"]
    copy_and_read = "(it) => { it.click(); return it.textContent; }"
    assert button(chat.replies.first, "Copy").evaluate(copy_and_read) == "Copied"
    expect(button(chat.replies.first, "Copy")).to_be_visible()


def test_a_link_to_a_receipt_is_looked_up_and_no_colour_is_too_faint(page: Page, pool: Pool) -> None:
    receipt = complete(pool)["receipt"]
    for link in f"{pool.url}/#/answers/{receipt}", f"<{pool.url}/v1/receipts/{receipt}>":
        page.goto("about:blank")
        shows(look_up(page, pool, link), GOOD)
    for tone in "good", "warn", "bad", "calm":
        assert page.evaluate(CONTRAST, tone) >= 4.5, tone


def test_a_good_mark_is_not_shown_unless_the_gateway_has_lately_said_so(chat: Chat, page: Page) -> None:
    page.clock.install()
    shows(reply := chat.ask("Hello"), GOOD)
    page.route("**/v1/receipts/*", lambda _: None)
    # As when a laptop wakes up.
    page.clock.fast_forward(13_000)
    shows(reply, "pending")
    page.reload()
    shows(reply, "pending")


def test_a_receipt_is_one_click_from_its_look_up_and_exact_is_not_said_to_be_swayed(chat: Chat, page: Page) -> None:
    button(chat.ask("Hello", "Good day."), "Ask again in exact").click()
    shows(exact := chat.ended(1), "checked")
    receipt = exact.locator(".receipt").inner_text()
    exact.locator(".receipt").click()
    for _ in range(2):
        expect(page.get_by_label("Receipt", exact=True)).to_have_value(receipt)
        shows(page.locator("main [data-status]"), "checked")
        expect(page.locator("main")).to_contain_text("got the same bits")
        expect(page.locator("main")).not_to_contain_text("may still have been swayed")
        page.reload()


def test_a_follow_up_has_every_earlier_turn_and_the_answer_that_was_asked_again(chat: Chat) -> None:
    for turn in range(5):
        chat.ask(f"q{turn}", f"a{turn}")
    chat.deltas = [{"content": "exact a1"}]
    button(chat.replies.nth(1), "Ask again in exact").click()
    expect(chat.ended(2)).to_contain_text("exact a1")
    assert chat.last_sent() == ["q0", "a0", "q1"]
    expect(chat.ask("q5").locator(".alert")).to_have_count(0)
    assert chat.last_sent() == ["q0", "a0", "q1", "exact a1", "q2", "a2", "q3", "a3", "q4", "a4", "q5"]


def test_a_chat_that_no_longer_fits_says_what_the_model_was_not_shown(chat: Chat, page: Page) -> None:
    # The model takes each of these digits for a token.
    long = "7" * (CONTEXT * 2 // 3)
    chat.ask(long)
    chat.ask("short")
    expect(chat.ask(long)).to_contain_text("no longer fits the model, so it was not shown the first question")
    assert chat.last_sent()[::2] == ["short", long]
    expect(chat.ask(long * 2).get_by_role("alert")).to_contain_text("too long for the model, even by itself")
    expect(chat.ask("last")).to_contain_text("not shown an earlier question that got no answer")
    assert chat.last_sent()[::2] == ["short", long, "last"]
    look(page, "chat-too-long")


@pytest.mark.parametrize("size", SIZES)
def test_a_double_click_on_ask_asks_once_and_stops_nothing(chat: Chat, page: Page, size: str) -> None:
    held: list[Route] = []
    page.set_viewport_size(SIZES[size])
    # Once the chat fills the screen, the box stays where it is.
    chat.ask("Count", "many\n" * 40)
    page.route(COMPLETIONS, lambda route: held.append(route))
    chat.box.fill("Hello")
    button(page, "Ask").dblclick(delay=60)
    expect(chat.replies).to_have_class(["reply", "reply live"])
    await_held(page, held, 1)
    held[0].fallback()
    shows(chat.ended(1), GOOD)
    assert len(held) == 1


def test_a_question_that_failed_or_was_stopped_or_left_stays_and_can_be_tried_again(
    chat: Chat, page: Page, pool: Pool
) -> None:
    page.get_by_label("Your token").fill("wrong")
    reply = chat.ask("Hello")
    expect(reply.get_by_role("alert")).to_contain_text("token is not one of this pool's")
    look(page, "chat-failed")
    page.get_by_label("Your token").fill(pool.token)
    held: list[Route] = []
    page.route(COMPLETIONS, lambda route: held.append(route), times=2)
    button(reply, "Try again").click()
    await_held(page, held, 1)
    button(page, "Stop").click()
    expect(reply).to_contain_text("You stopped it")
    button(reply, "Try again").click()
    expect(reply).to_have_class("reply live")
    await_held(page, held, 2)
    page.reload()
    expect(reply.get_by_role("alert")).to_contain_text("left before the answer ended")
    button(reply, "Try again").press("Enter")
    shows(reply, GOOD)
    expect(page.locator(".question")).to_have_text(["Hello"])
    expect(chat.box).to_be_focused()
    assert chat.last_sent() == ["Hello"]


def test_the_box_takes_several_lines(chat: Chat, page: Page) -> None:
    one_line = chat.box.bounding_box()["height"]
    chat.box.press_sequentially("one")
    chat.box.press("Shift+Enter")
    chat.box.press_sequentially("  *two*")
    assert chat.box.bounding_box()["height"] > one_line
    chat.box.press("Enter")
    chat.ended(0)
    assert chat.last_sent() == ["one\n  *two*"] == [page.locator(".question").inner_text()]
    assert chat.box.bounding_box()["height"] == one_line


MARKDOWN = """# Tea

It is **hot**, *green* and `wet`. See [the guide](https://example.org/tea).

3. Boil
   - slowly
4. Pour

```python
print("<b>tea</b>", "and a line that is much too long for the screen of a telephone")
```

| kind | minutes |
| ---: | --- |
| green | 2 |

> 1 < 2 &amp; so on
"""
MARKUP = [
    "<script>document.title = 'run'</script>",
    "<img src=/planted onerror=\"document.title = 'run'\">",
    "[click](javascript:document.title='run')",
    "[click](data:text/html,run)",
    "[click](#/verdicts/1)",
]


def test_markdown_is_drawn_and_can_neither_run_nor_fetch_anything(chat: Chat, page: Page, pool: Pool) -> None:
    said = chat.ask("Tea?", MARKDOWN).locator(".said")
    for selector, text in {
        "h4": "# Tea",
        "strong": "hot",
        "em": "green",
        "p code": "wet",
        "ol[start='3'] ul li": "slowly",
        "td:last-child": "2",
        "blockquote": "1 < 2 &amp; so on",
        "a[href='https://example.org/tea'][rel~=noreferrer]": "the guide",
    }.items():
        expect(said.locator(selector)).to_have_text(text)
    expect(said).to_contain_text("the guide (example.org)")
    expect(said.locator("pre")).to_contain_text('print("<b>tea</b>"')
    look(page, "chat-markdown")

    fetched: list[str] = []
    page.on("request", lambda request: fetched.append(request.url))
    said = chat.ask(MARKUP[1], "\n\n".join(MARKUP)).locator(".said")
    expect(said.locator("*")).to_have_text(MARKUP)
    expect(page.locator(".question").last).to_have_text(MARKUP[1])
    expect(chat.ask("Show me", f"![a picture]({pool.url}/planted)").locator(".said a")).to_have_text("a picture")
    expect(page.locator(".thread :is(img, script)")).to_have_count(0)
    deep = chat.ask("Deeper", "**a *" * 500 + "b" + "* c**" * 500).locator(".said")
    assert deep.inner_text().count("a") == 500 and 0 < deep.locator("*").count() < 40
    assert page.title() != "run" and not any("planted" in url for url in fetched)


NOT_FORMATTING = [
    "2*3*4 = 24, 2**3**2 = 512 and (a+b)*(c+d)*(e+f)",
    "__init__ calls _private_ with *args, and count(*) or sum(*)",
    r"C:\Users\_me\*.txt, \\server\share, *.md, src/*/* and \(x\)",
    "3. Bronze\n2. Silver\n1. Gold",
    "1969.",
    "char *s = (char*) malloc(n);",
    ">= 18 years",
    "$100\n- $20\n- 3x",
    "* * * * * /bin/job",
    "| a | b |\n| --- | --- |\n| or | `||` |",
    "12\n+ 30\n\n- 5",
    "| a | b |\n| --- | --- |\n| or | x || y |",
    "[2]: https://example.org/source",
    'Write &lt; for [it](https://example.org "in 1969")',
]


def test_what_only_looks_like_markdown_stays_and_the_raw_text_can_be_had(chat: Chat, page: Page) -> None:
    for text in NOT_FORMATTING:
        shown = chat.ask("Repeat", text).locator(".said").inner_text()
        assert shown.split() == text.split()
        button(page, "Clear the chat").click()

    reply = chat.ask("Tea?", MARKDOWN)
    button(reply, "Show raw text").click()
    assert reply.locator(".said").text_content() == MARKDOWN
    receipt = reply.locator("a.receipt").text_content()
    for name, copied in {"Copy": MARKDOWN, "Copy receipt": receipt}.items():
        button(reply, name).click()
        chat.box.fill("")
        chat.box.press("Control+V")
        expect(chat.box).to_have_value(copied)


def test_code_with_no_fence_keeps_its_indents_and_stars(chat: Chat, page: Page) -> None:
    for text in "for it in files:\n    if it.old:\n        keep(it)\n    drop(it)", "a:\n  b: 1\nc: 2", "* * * * *":
        assert chat.ask("Repeat", text).locator(".said").text_content() == text
        button(page, "Clear the chat").click()


FORMULAS = [
    "(a *b) + (c* d)",
    "f(a, **b) + g(c** 2)",
    "x ~~y and z~~ w",
    "# of items: 3",
    "## comment ##",
    "echo `date`",
    "**a *" * 40 + "b" + "* c**" * 40,
]


def test_a_formula_with_no_fence_keeps_its_stars(chat: Chat, page: Page) -> None:
    for text in FORMULAS:
        assert chat.ask("Repeat", text).locator(".said").text_content() == text
        button(page, "Clear the chat").click()


def test_a_receipt_is_looked_up_with_its_label_in_front(page: Page, pool: Pool) -> None:
    shows(look_up(page, pool, "audited:" + complete(pool)["receipt"]), GOOD)


def test_many_tabs_leave_connections_for_a_question(chat: Chat, page: Page, pool: Pool) -> None:
    for _ in range(7):
        tab = page.context.new_page()
        tab.goto(pool.url + "/#/volunteers/s1-0")
        expect(tab.get_by_text("s1-0 is serving")).to_be_visible()
    shows(chat.ask("Hello"), GOOD)


def test_an_answer_fails_once_its_gateway_has_long_been_silent(page: Page, pool: Pool) -> None:
    page.clock.install()
    chat = Chat(page, pool)
    page.route(COMPLETIONS, lambda _: None)
    chat.box.fill("Hello")
    with page.expect_request(COMPLETIONS):
        chat.box.press("Enter")
    page.clock.fast_forward(46_000)
    expect(chat.ended(0).get_by_role("alert")).to_contain_text("the gateway does not answer")


def test_thinking_is_folded_and_is_not_sent_back(chat: Chat, page: Page) -> None:
    chat.deltas = [{"reasoning_content": "Let me <b>"}, {"reasoning_content": "see."}, {"content": "Four."}]
    reply = chat.ask("Two and two?")
    expect(reply.locator(".said")).to_have_text("Four.")
    expect(reply.get_by_text("Let me <b>see.")).to_be_hidden()
    reply.get_by_text("Its thinking").press("Enter")
    expect(reply.get_by_text("Let me <b>see.")).to_be_visible()
    look(page, "chat-thinking")
    chat.ask("Sure?")
    assert chat.last_sent() == ["Two and two?", "Four.", "Sure?"]


def test_a_token_works_as_it_is_pasted_or_is_told_what_is_wrong(chat: Chat, page: Page, pool: Pool) -> None:
    token, field = pool.token, page.get_by_label("Your token")
    for pasted in f"“{token}”", f" '{token[:40]} {token[40:]}'\u00a0\u200b", f"Authorization: Bearer {token}":
        field.fill(pasted)
        shows(chat.ask("Hello"), GOOD)
    field.fill(token[:40] + "…")
    expect(chat.ask("Hello").get_by_role("alert")).to_contain_text("your token has a “…” in it")
    shows(look_up(page, pool, f" “{complete(pool)['receipt']}”,", f"‘{token}’"), GOOD)
    page.get_by_role("link", name="Operators").click()
    page.get_by_label("An operator's token").fill(f"„{pool.operator}“")
    button(page, "Show").click()
    expect(page.get_by_text("No case is open")).to_be_visible()


def test_find_takes_a_name_as_people_type_it(page: Page, pool: Pool) -> None:
    def find(typed: str) -> None:
        page.goto(pool.url + "/#/pool")
        page.get_by_label("A volunteer's name").fill(typed)
        page.keyboard.press("Enter")

    for typed in "S2-0", " s2 – 0 ", "2-0", "“s2_00”":
        find(typed)
        expect(page.locator("h1")).to_have_text("s2-0 is serving")
    find("s2-77")
    expect(page.locator("h1")).to_have_text("No volunteer is named s2-77")
    find("Ada")
    expect(page.get_by_role("alert")).to_contain_text("such as s1-0")


def test_a_volunteers_page_says_what_is_wrong_with_a_token(page: Page, pool: Pool) -> None:
    page.goto(pool.url + "/#/volunteers/s1-0")
    for token, words in ("wrong", "not one of this pool's"), (pool.token, "this is for operators"):
        page.get_by_label("An operator's token").fill(token)
        expect(page.get_by_role("alert")).to_contain_text(words)
    page.get_by_label("An operator's token").fill(pool.operator)
    expect(page.get_by_text("requests worked on")).to_be_visible()
    expect(page.get_by_role("alert")).to_have_count(0)


def test_an_operator_sees_each_users_usage_grow(page: Page, pool: Pool) -> None:
    token = pool.command("token", "grace", "--budget", 5000)
    page.goto(pool.url + "/#/cases")
    page.get_by_label("An operator's token").fill(pool.operator)
    page.keyboard.press("Enter")
    cells, tokens = page.get_by_role("row").filter(has_text="grace").get_by_role("cell"), 0
    for requests in 1, 2:
        answer = pool.gateways[0].call("POST", "/v1/completions", token, json={"prompt": "Hi", "max_tokens": 4})
        tokens += answer.json()["usage"]["total_tokens"]
        expect(cells).to_have_text(
            ["grace", str(requests), str(tokens), re.compile(":"), re.compile(f"{tokens} of 5,000")]
        )
    look(page, "usage")


def test_traffic_is_plotted_only_while_there_is_an_operators_token(page: Page, pool: Pool) -> None:
    page.goto(pool.url + "/#/pool")
    page.get_by_label("An operator's token").fill(pool.operator)
    expect(page.locator("figure")).to_have_count(3)
    expect(page.locator("figure").first).to_contain_text("failed")
    look(page, "traffic")
    page.get_by_role("link", name="Operators").click()
    page.get_by_label("An operator's token").fill("")
    page.get_by_role("link", name="Pool", exact=True).click()
    expect(page.get_by_label("An operator's token")).to_be_visible()
    expect(page.locator("figure")).to_have_count(0)


def test_a_dead_volunteer_is_soon_not_green(page: Page, pool: Pool) -> None:
    spare = pool.volunteer("spare", pool.invite(1), "--class", "exact")
    name = spare.says(r"Joined as (s\d+-\d+)")
    page.goto(pool.url + "/#/pool")
    cell = page.locator(".cells a", has_text=name)
    expect(cell).to_have_class("serving")
    cell.focus()
    spare.stop()
    expect(cell).to_have_class("away")
    expect(cell).to_be_focused()
    # The page did not wait for the ledger, which keeps the seat for a time.
    assert pool.get(f"/v1/volunteers/{name}")["standing"] == "serving"


def test_while_the_gateway_is_down_nothing_is_vouched_for_and_then_its_bad_disk_is_shown(
    page: Page, pool: Pool
) -> None:
    volunteer, overview = page.context.new_page(), page.context.new_page()
    volunteer.goto(pool.url + "/#/volunteers/s1-0")
    overview.goto(pool.url + "/#/pool")
    shows(label := look_up(page, pool, complete(pool)["receipt"]), GOOD)
    button(page, "List them").click()
    expect(page.get_by_text("0 tainted answers")).to_be_visible()
    expect(volunteer.locator("h1")).to_have_text("s1-0 is serving")
    expect(overview.locator(".cells a.serving")).to_have_count(2)

    disk = Disk(pool)
    pool.kill("gateway:0")
    shows(label, "unknown")
    expect(page.get_by_text("0 tainted answers")).to_have_count(0)
    expect(volunteer.locator("h1")).to_have_text("How s1-0 stands is not known")
    expect(volunteer.get_by_text("uptime")).to_have_count(0)
    expect(overview.locator(".cells a.serving")).to_have_count(0)
    look(volunteer, "volunteer-unknown")

    pool.nodes["gateway:0"]["command"][:0] = disk.words
    pool.restart("gateway:0")
    expect(volunteer.locator("h1")).to_have_text("s1-0 is serving")
    await_audits(pool)
    warnings = [it.get_by_text("This gateway's disk is full or hangs") for it in (page, volunteer, overview)]
    expect(warnings[0]).to_be_hidden()
    disk.hang()
    eventually(lambda: complete(pool) and pool.get("/v1/status")["disk_failing"], "the gateway notices")
    for warning in warnings:
        expect(warning).to_be_visible()
    look(overview, "disk-failing")
    disk.hang(False)
    expect(warnings[0]).to_be_hidden()


@contextlib.contextmanager
def cheating(pool: Pool) -> Iterator[None]:
    pool.cheats = True
    yield
    pool.cheats = False


@pytest.mark.no_canaries("the one wrong hop has to be in the user's answer, since more would bring the verdict on")
def test_the_operators_table_keeps_its_focus_and_its_scroll_as_it_changes(page: Page, pool: Pool) -> None:
    pool.kill("gateway:0")
    pool.gateways[0].session.close()
    pool.restart("gateway:0")
    await_audits(pool)
    with cheating(pool):
        pool.tainted = complete(pool, check=True, exact=False)
    assert pool.tainted["integrity"] == "tainted"
    page.set_viewport_size(SIZES["narrow"])
    page.goto(pool.url + "/#/cases")
    page.get_by_label("An operator's token").fill(pool.operator)
    page.keyboard.press("Enter")
    link, scroller = page.get_by_role("link", name=CHEATER), page.locator(".scroll").first
    link.focus()
    scrolled, before = scroller.evaluate("it => (it.scrollLeft = 30, it.scrollLeft)"), scroller.inner_text()
    eventually(lambda: complete(pool) and scroller.inner_text() != before, "the table changes")
    expect(link).to_be_focused()
    assert scroller.evaluate("it => it.scrollLeft") == scrolled > 0


def test_without_a_majority_no_label_is_good_and_a_known_taint_is_shown(page: Page, pool: Pool) -> None:
    shows(label := look_up(page, pool, complete(pool, check=True)["receipt"]), "checked")
    pool.kill("verifier:0", "verifier:1")
    shows(label, "unknown")
    expect(label).to_contain_text("Do not rely on it for now")
    look(page, "answers-unknown")
    other = page.context.new_page()
    with other.expect_response("**/v1/receipts/*") as refusal:
        tainted = look_up(other, pool, pool.tainted["receipt"])
    assert (refusal.value.status, refusal.value.json()["warning"]) == (503, "tainted")
    shows(tainted, "tainted")
    expect(tainted).to_contain_text("Do not trust it")
    shows(label, "unknown")
    expect(label).to_contain_text("majority")
    pool.restart("verifier:0", "verifier:1")
    shows(label, "checked")


def test_a_verdict_reaches_every_label_that_is_shown_and_later_questions(chat: Chat, page: Page, pool: Pool) -> None:
    await_audits(pool)
    reply = chat.ask("I am Ada.", "Hello, Ada.")
    page.reload()
    shows(reply, GOOD)
    receipts, receipt = page.context.new_page(), complete(pool, check=True)["receipt"]
    shows(label := look_up(receipts, pool, receipt), "checked")
    button(receipts, "List them").click()
    expect(receipts.locator("tbody")).to_contain_text(pool.tainted["receipt"])

    with cheating(pool):
        eventually(lambda: (complete(pool), pool.blamed())[1], "the cheater is flagged", 120)
    shows(label, "tainted")
    expect(receipts.locator("tbody")).to_contain_text(receipt)
    look(receipts, "answers-tainted")
    shows(reply, "tainted")

    join(pool, [(2, "exact", None)])
    expect(chat.ask("Who am I?")).to_contain_text("not shown an earlier answer that is tainted")
    assert chat.last_sent() == ["Who am I?"]
    look(page, "chat-tainted")
