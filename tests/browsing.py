"""A real browser, which can reach only loopback. Screenshots go to out/screenshots."""

import json
import re
import shutil

import pytest
from common import ROOT
from playwright.sync_api import expect, sync_playwright
from pool.gateway import from_volunteers

SIZES = {"wide": {"width": 1280, "height": 760}, "narrow": {"width": 375, "height": 720}}
expect.set_options(timeout=20_000)


@pytest.fixture(scope="module")
def browser():
    program = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])))
    # No name resolves, so the browser can reach nothing but loopback.
    offline = ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "--disable-quic", "--no-proxy-server"]
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program, args=offline)


@pytest.fixture
def page(browser):
    with browser.new_context(viewport=SIZES["wide"]) as context:
        page, complaints, urls = context.new_page(), [], []
        page.on("pageerror", lambda error: complaints.append(error))
        page.on("console", lambda line: line.type == "error" and "Failed to load" not in line.text and complaints.append(line))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        assert not complaints
        assert all(url.startswith(("http://127.", "file:")) for url in urls)


def last_chunk(stream):
    return [json.loads(line[5:]) for line in stream.text().split("\n") if line.startswith("data: {")][-1]


def stream_from_volunteers(route, asked):
    """The response to a page's request, which is sent again if a canary takes its place."""
    return from_volunteers(lambda: route.fetch(post_data=asked), lambda it: last_chunk(it)["hearthmesh"])


def look(page, name):
    """Takes a picture at each width, at which nothing may stick out or have come out as junk."""
    for size in ["narrow", "wide"]:
        page.set_viewport_size(SIZES[size])
        page.screenshot(path=ROOT / "out" / "screenshots" / f"{name}-{size}.png", full_page=True)
        assert page.evaluate("document.documentElement.scrollWidth") <= SIZES[size]["width"]
    # A receipt is random text, which now and then spells NaN.
    shown = re.sub(r"[\w-]{40,}", "…", page.inner_html("main"))
    assert not (junk := re.findall(r".{0,40}(?:undefined|NaN|\[object|>null<|>false<)", shown)), junk
