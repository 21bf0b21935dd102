"""`init --model hf.co/...` against a hub of our own, with the ways that the real one documents."""

import contextlib
import hashlib
import json
import threading
from collections.abc import Iterator
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest
from common import ROOT, hearthmesh

Files = dict[str, bytes]

SOURCE = ROOT / "crates/model/tests/convert/families/mistral3"
NAMES = ["config.json", "model.safetensors", "tokenizer.json", "tokenizer_config.json"]


class Hub(ThreadingHTTPServer):
    def __init__(self, folder: Path) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.folder, self.cache = folder, folder / "hearthmesh/hub/org/name"
        self.files: Files = {name: (SOURCE / name).read_bytes() for name in NAMES}
        # What `main` has as soon as the first commit has been listed.
        self.later: Files = {}
        self.page_size, self.refusals, self.range_max = 1000, 0, 1 << 30
        # The path and the headers of each request.
        self.asked: list[tuple[str, Message]] = []

    def fetched(self) -> list[str]:
        return [path.rsplit("/", 1)[1] for path, _ in self.asked if "/resolve/" in path]

    def say(self, name: str = "hf.co/org/name", pool: str = "pool", expect: int = 0) -> str:
        return str(hearthmesh("init", self.folder / pool, "--model", name, "--stages", 2, expect=expect).stderr)

    def init(self, pool: str = "pool") -> Files:
        """What was downloaded."""
        self.say(pool=pool)
        found = (it for it in self.cache.rglob("[!.]*") if it.is_file())
        return {str(it.relative_to(self.cache)): it.read_bytes() for it in found}


class Handler(BaseHTTPRequestHandler):
    server: Hub

    def do_GET(self) -> None:
        hub, url = self.server, urlsplit(self.path)
        hub.asked.append((url.path, self.headers))
        if hub.refusals:
            hub.refusals -= 1
            self.reply(b"", 429, RateLimit='"api";r=0;t=1')
        elif "/revision/" in url.path:
            self.reply(b'{"sha": "c0ffee"}')
        elif "/tree/" in url.path:
            self.list_from(int(parse_qs(url.query).get("cursor", ["0"])[0]))
        else:
            revision, name = url.path.split("/resolve/")[1].split("/", 1)
            whole = (hub.files | (hub.later if revision == "main" else {}))[name]
            first, last = self.headers["Range"].removeprefix("bytes=").split("-")
            self.reply(whole[int(first) : int(last or len(whole)) + 1][: hub.range_max], 206)

    def list_from(self, first: int) -> None:
        files, end = self.server.files, first + self.server.page_size
        listed = [
            {"path": name, "size": len(it), "oid": hashlib.sha1(b"blob %d\0%s" % (len(it), it)).hexdigest()}
            for name, it in files.items()
        ]
        link = f'<http://{self.headers["Host"]}{urlsplit(self.path).path}?cursor={end}>; rel="next"'
        self.reply(json.dumps(listed[first:end]).encode(), 200, **({"Link": link} if end < len(files) else {}))

    def reply(self, body: bytes, status: int = 200, **headers: str) -> None:
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(body)


@pytest.fixture
def hub(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Hub]:
    with Hub(tmp_path) as hub:
        threading.Thread(target=hub.serve_forever).start()
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{hub.server_port}")
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
        for name in ["HF_HOME", "HF_HUB_CACHE", "HF_HUB_OFFLINE", "HF_TOKEN", "HF_TOKEN_PATH"]:
            monkeypatch.delenv(name, raising=False)
        yield hub
        hub.shutdown()


def test_every_file_of_settings_is_fetched_from_every_page_of_the_list(hub: Hub) -> None:
    hub.page_size = len(NAMES)
    hub.files |= {
        "generation_config.json": b"{}",
        "special_tokens_map.json": b"{}",
        "chat_template.jinja": b"plain",
        "additional_chat_templates/tool_use.jinja": b"tools",
    }
    assert hub.init() == hub.files


def test_all_files_are_of_one_commit_though_main_moves(hub: Hub) -> None:
    hub.later = {"config.json": hub.files["config.json"].replace(b"10000.0", b"50000.0")}
    assert hub.init() == hub.files != hub.files | hub.later


def test_the_index_says_which_weights_are_fetched(hub: Hub) -> None:
    hub.files["shard.safetensors"] = hub.files.pop("model.safetensors")
    hub.files["model.safetensors.index.json"] = b'{"weight_map": {"lm_head.weight": "shard.safetensors"}}'
    wanted = dict(hub.files)
    hub.files["model.fp8.safetensors"] = b"another variant"
    assert hub.init() == wanted


def test_a_limit_on_requests_is_waited_out(hub: Hub) -> None:
    hub.refusals = 2
    assert hub.init() == hub.files


def test_a_small_file_that_is_damaged_in_the_cache_is_fetched_again(hub: Hub) -> None:
    config = hub.init()["config.json"]
    (hub.cache / "config.json").write_bytes(config.replace(b"10000.0", b"30000.0"))
    assert hub.init("another") == hub.files


def test_without_the_hub_a_whole_copy_serves_and_any_other_says_what_it_lacks(
    hub: Hub, monkeypatch: pytest.MonkeyPatch
) -> None:
    hub.files["special_tokens_map.json"] = b"{}"
    hub.init()
    monkeypatch.setenv("HF_ENDPOINT", "nowhere")
    assert hub.init("offline") == hub.files
    (hub.cache / "special_tokens_map.json").unlink()
    said = hearthmesh("init", hub.folder / "lacking", "--model", "hf.co/org/name", expect=2).stderr
    assert "special_tokens_map.json was never fetched" in said and str(hub.cache) in said


@pytest.mark.parametrize(
    ("file", "keys", "why"),
    [
        ("config.json", {"model_type": "llama4"}, "none of the kinds"),
        ("config.json", {"hidden_size": 40}, "multiples of 32"),
        ("config.json", {"unheard_of": 1}, "`unheard_of`"),
        ("tokenizer.json", {"pre_tokenizer": None}, "tokenizer.json"),
    ],
)
def test_no_weights_are_fetched_of_a_model_that_is_refused(hub: Hub, file: str, keys: object, why: str) -> None:
    hub.files[file] = json.dumps(json.loads(hub.files[file]) | keys).encode()
    assert why in hub.say(expect=2)
    assert file in hub.fetched() and "model.safetensors" not in hub.fetched()


def test_nor_is_a_large_gguf_file_of_a_family_that_is_not_served(hub: Hub) -> None:
    served = (SOURCE.parent / "smollm3.gguf").read_bytes() + bytes(70 << 20)
    hub.files = {"served.gguf": served, "other.gguf": served.replace(b"smollm3", b"smollm9")}
    assert "`smollm9` model" in hub.say("hf.co/org/name:other.gguf", expect=2)
    assert not list(hub.cache.glob("other*"))
    hub.say("hf.co/org/name:served.gguf")


def test_a_file_is_asked_for_in_ranges_that_have_an_end(hub: Hub) -> None:
    hub.range_max = 30_000
    assert hub.init() == hub.files
    ranges = [headers["Range"] for path, headers in hub.asked if path.endswith("model.safetensors")]
    assert ranges[:2] == [f"bytes={first}-{first + (1 << 30) - 1}" for first in (0, 30_000)]


def test_less_context_than_was_published_is_told(hub: Hub) -> None:
    assert "a context of 256 tokens, and not the 1024" in hub.say()


@pytest.mark.parametrize("name", ["hf.co/org/name@v1.0", "https://huggingface.co/org/name/tree/v1.0"])
def test_a_revision_is_fetched_into_a_folder_of_its_own(hub: Hub, name: str) -> None:
    hub.say(name)
    assert hub.asked[0][0].endswith("/org/name/revision/v1.0")
    assert not hub.cache.exists() and (hub.cache.with_name("name@v1.0") / "model.safetensors").exists()


def test_the_login_and_the_whole_files_of_the_hubs_own_client_are_used(hub: Hub) -> None:
    snapshot = hub.folder / "huggingface/hub/models--org--name/snapshots/c0ffee"
    snapshot.mkdir(parents=True)
    for name, it in hub.files.items():
        (snapshot / name).write_bytes(it.swapcase() if name == "config.json" else it)
    (hub.folder / "huggingface/token").write_text("hf_secret\n")
    assert hub.init() == hub.files and hub.fetched() == ["config.json"]
    assert {headers["Authorization"] for _, headers in hub.asked} == {"Bearer hf_secret"}


def test_the_hub_is_not_asked_while_its_client_is_offline(hub: Hub, monkeypatch: pytest.MonkeyPatch) -> None:
    hub.init()
    hub.asked.clear()
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    assert hub.init("offline") == hub.files and not hub.asked


def test_without_the_hub_its_clients_copy_is_pointed_out(hub: Hub, monkeypatch: pytest.MonkeyPatch) -> None:
    folder = hub.folder / "huggingface/hub/models--org--name"
    snapshot = {f"snapshots/c0ffee/{name}": it for name, it in hub.files.items()}
    for name, it in (snapshot | {"refs/main": b"c0ffee"}).items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(it)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    hub.say(hub.say(expect=2).partition("name its copy in ")[2].strip())
    assert not hub.asked
