"""Users and readers of a language model's pool. Each notes what it sent and got, by one clock, and judges nothing."""

import contextlib
import hashlib
import http.client
import json
import random
import threading
import time
import urllib.error
import urllib.request

from clock import now

NO_REPLY = (OSError, http.client.HTTPException)
# Longer than the minute for which a request may queue.
SILENCE_S = 70
GREEDY = dict(model="hearthmesh", temperature=0, ignore_eos=True, return_token_ids=True, logprobs=2)
# A user has 20 full checks at each gateway, and a few are kept for the end.
FULL_CHECK_ONE_IN = 300


def spawn(action, *arguments):
    thread = threading.Thread(target=action, args=arguments, daemon=True)
    thread.start()
    return thread


def as_text(choice):
    """A chat's choice, in the form of a text's."""
    picks = (choice["logprobs"] or {}).get("content", [])
    tops = [{rival["token"]: rival["logprob"] for rival in reversed(pick["top_logprobs"])} for pick in picks]
    said = choice.get("message") or choice["delta"]
    chances = dict(token_logprobs=[pick["logprob"] for pick in picks], top_logprobs=tops)
    return choice | dict(text=said.get("content") or "", token_ids=choice.get("token_ids", []), logprobs=chances)


class Clients:
    def __init__(self, cluster):
        self.cluster, self.gateways = cluster, cluster.named("gateway")
        self.requests, self.reads, self.looks, self.first_evidence, self.streams = [], [], [], {}, {}
        self.in_exact = []
        self.operator = json.loads((cluster.folder / "cluster.json").read_text())["operator_token"]
        self.over = threading.Event()

    def open(self, node, path, token, body=None, timeout_s=3, headers=()):
        headers = {"Content-Type": "application/json"} | dict(headers) | ({"Authorization": "Bearer " + token} if token else {})
        try:
            return urllib.request.urlopen(urllib.request.Request(self.cluster.url(node) + path, body, headers), timeout=timeout_s)
        except urllib.error.HTTPError as refusal:
            return refusal

    def fetch(self, node, path, token=None, **options):
        """The status and the body. After a 429 it waits a second and asks again, as docs/using.md says."""
        try:
            with self.open(node, path, token, **options) as response:
                if response.status != 429:
                    return response.status, response.read()
        except NO_REPLY:
            return None, b""
        time.sleep(1)
        return self.fetch(node, path, token, **options)

    def ask(self, gateway, number, prompt, is_stream=True, cancel_after=None):
        """`end` is `done`, `cancelled`, `error` (a clear one) or `cut`. `status` is 200 only for a whole answer."""
        note = dict(gateway=gateway, prompt=number, sent=now(), status=None, end="cut", tokens=[], logprobs=[], margins=[], times=[], text="", ids=[])
        note |= dict(wishes=prompt.get("hearthmesh", {}), choices={})
        self.requests.append(note)
        body = json.dumps(GREEDY | prompt | dict(stream=is_stream)).encode()
        path = "/v1/chat/completions" if "messages" in prompt else "/v1/completions"
        try:
            with self.open(gateway, path, self.cluster.token, body, SILENCE_S) as response:
                if response.status != 200:
                    note.update(status=response.status, error=response.read().decode(), end="error")
                elif is_stream:
                    self.take_stream(note, response, cancel_after)
                else:
                    self.take(note, json.load(response))
                    note.update(end="done", status=200)
        except NO_REPLY as error:
            note["error"] = repr(error)
        note["done"] = now()
        if note["ids"]:
            self.look(note, random.choice(self.gateways))
        if note["end"] == "done" and random.randrange(FULL_CHECK_ONE_IN) == 0:
            self.ask_for_full_check(note)
        return note

    def ask_for_full_check(self, note):
        with contextlib.suppress(*NO_REPLY), self.open(note["gateway"], f"/v1/receipts/{note['ids'][0]}/check", self.cluster.token, b"") as response:
            note["full_check"] = response.status

    def take_stream(self, note, response, cancel_after):
        for line in response:
            if line.strip() == b"data: [DONE]":
                note.update(end="done", status=200)
            elif line.startswith(b"data:") and line.endswith(b"\n"):
                self.take(note, json.loads(line[5:]))
                if cancel_after and len(note["tokens"]) >= cancel_after:
                    note["end"] = "cancelled"
                    return

    def take(self, note, chunk):
        if "error" in chunk:
            note.update(end="error", error=json.dumps(chunk))
            return
        if chunk["id"] not in note["ids"]:
            note["ids"].append(chunk["id"])
        if about := chunk.get("hearthmesh"):
            note.update(about, route=about["route"].split(","))
        for choice in chunk["choices"]:
            choice = choice if "text" in choice else as_text(choice)
            if note["wishes"]:
                self.take_choice(note, choice)
            note["text"] += choice["text"]
            note["tokens"] += choice["token_ids"]
            note["times"] += [now()] * len(choice["token_ids"])
            if chances := choice["logprobs"]:
                note["logprobs"] += chances["token_logprobs"]
                note["margins"] += [max(top.values()) - min(top.values()) for top in chances["top_logprobs"]]

    def take_choice(self, note, choice):
        kept = note["choices"].setdefault(str(choice["index"]), dict(tokens=[], logprobs=[], tops=[], text=""))
        chances = choice["logprobs"] or {}
        kept["tokens"] += choice["token_ids"]
        kept["logprobs"] += chances.get("token_logprobs", [])
        kept["tops"] += chances.get("top_logprobs", [])
        kept.update(text=kept["text"] + choice["text"], finish=choice["finish_reason"] or kept.get("finish"))

    def look(self, note, gateway):
        sent = now()
        code, body = self.fetch(gateway, "/v1/receipts/" + note["ids"][0], self.cluster.token)
        said = json.loads(body) if code == 200 else {}
        self.looks.append(said | dict(receipt=note["ids"][0], asked=gateway, code=code, sent=sent, done=now()))

    def keep_looking(self, gateway, among_last):
        while not self.over.wait(0.03):
            if notes := [note for note in self.requests[-among_last:] if note["ids"]]:
                self.look(random.choice(notes), gateway)

    def read(self, reader):
        sent = now()
        code, body = self.fetch(reader, "/v1/verdicts?after=0")
        verdicts = json.loads(body)["verdicts"] if code == 200 else None
        self.reads.append(dict(reader=reader, sent=sent, done=now(), verdicts=verdicts))
        for index in (verdict["index"] for verdict in verdicts or []):
            if index not in self.first_evidence and (file := self.evidence(reader, index)):
                self.first_evidence[index] = hashlib.sha256(file).hexdigest()

    def evidence(self, reader, index):
        code, body = self.fetch(reader, f"/v1/verdicts/{index}/evidence", self.operator, timeout_s=10)
        return body if code == 200 else b""

    def keep_reading(self, reader):
        while not self.over.wait(0.1):
            self.read(reader)

    def keep_watching_cases(self, gateway):
        while not self.over.wait(0.5):
            code, body = self.fetch(gateway, "/v1/cases", self.operator)
            if code == 200:
                self.in_exact.append((now(), [case["volunteer"] for case in json.loads(body)["cases"] if case["exact"]]))

    def follow(self, gateway):
        """Takes verdicts as server-sent events, and resumes after a break as a browser would."""
        got = self.streams[gateway] = []
        while not self.over.wait(0.1):
            resume = {"Last-Event-ID": str(got[-1]["index"])} if got else {}
            try:
                with self.open(gateway, "/v1/verdicts/stream", None, timeout_s=30, headers=resume) as response:
                    for line in response:
                        if line.startswith(b"data:") and line.endswith(b"\n"):
                            got.append(json.loads(line[5:]))
            except NO_REPLY:
                pass

    def list_tainted(self, gateway):
        receipts, from_ms = set(), 0
        while from_ms is not None:
            code, body = self.fetch(gateway, f"/v1/tainted?from_ms={from_ms}", self.cluster.token, timeout_s=10)
            page = json.loads(body) if code == 200 else dict(answers=[], next_from_ms=None)
            receipts |= {answer["receipt"] for answer in page["answers"]}
            from_ms = page["next_from_ms"]
        return sorted(receipts)
