"""A pool from `hearthmesh up`, and a client that holds every answer to docs/openapi.json."""

import contextlib
import json
import os
import re
import signal

import jsonschema
import requests
from common import BINARY, ROOT, Process, eventually, hearthmesh, normal

SPEC = json.loads((ROOT / "docs" / "openapi.json").read_text())
INFER = "/v2/models/hearthmesh/infer"
CHEATER = "s3-0"
HONEST = "[pool]\npipelines = 2\nverifiers = 3\nauditors = 1\n"
WITH_CHEATER = HONEST + f'[[cheater]]\nvolunteer = "{CHEATER}"\nshare = 0.1\n'


def request_for(x, **changes):
    given = {"name": "x", "datatype": "FP32", "shape": x.shape, "data": x.ravel().tolist()}
    return {"inputs": [given | changes]}


class Gateway:
    def __init__(self, url, token):
        self.url, self.token, self.session, self.called = url, token, requests.Session(), set()
        self.session.trust_env = False

    def call(self, method, path, token=..., headers=None, **options):
        token = self.token if token is ... else token
        headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        response = self.session.request(method, self.url + path, headers=headers, timeout=60, **options)
        self.hold_to_spec(method.lower(), path.split("?")[0], response)
        return response

    def hold_to_spec(self, method, path, response):
        fits = lambda template: re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", template), path)
        template = next(filter(fits, SPEC["paths"]))
        self.called.add((method, template))
        promised = SPEC["paths"][template][method]["responses"].get(str(response.status_code))
        assert promised, f"{method} {template} gave {response.status_code}: {response.text}"
        if "$ref" in promised:
            promised = SPEC["components"]["responses"][promised["$ref"].rsplit("/")[-1]]
        if "content" in promised:
            schema = promised["content"][response.headers["Content-Type"].split(";")[0]].get("schema")
            if schema:
                validator = jsonschema.Draft202012Validator(schema | {"components": SPEC["components"]})
                validator.validate(response.json())

    def get(self, path, token=...):
        response = self.call("GET", path, token)
        assert response.status_code == 200, response.text
        return response.json()

    def answer(self, token=...):
        """The parameters of the answer to one new request."""
        response = self.call("POST", INFER, token, json=request_for(normal(1)))
        assert response.status_code == 200, response.text
        return response.json()["parameters"]

    def status(self, answer, token=...):
        return self.get(f"/v1/receipts/{answer['receipt']}", token)["status"]


class Up(contextlib.ExitStack):
    def __init__(self, folder, scenario):
        super().__init__()
        self.folder, self.dir = folder, folder / "pool"
        (folder / "scenario.toml").write_text(scenario)
        up = Process(folder, BINARY, "up", "scenario.toml", "--dir", self.dir)
        self.callback(up.stop, signal.SIGTERM)
        up.says("The pool is up", 120)
        self.cluster = json.loads((self.dir / "cluster.json").read_text())
        self.nodes = {node["name"]: node for node in self.cluster["processes"]}
        self.operator = self.cluster["operator_token"]
        urls = [node["url"] for node in self.nodes.values() if node["role"] == "gateway"]
        self.gateways = [Gateway(url, self.cluster["token"]) for url in urls]
        for gateway in self.gateways:
            eventually(lambda: gateway.get("/v1/status")["auditing"], "each gateway audits")

    def command(self, *args, **options):
        return hearthmesh(*args, "--pool", self.cluster["pool"], **options).stdout.strip()

    def token(self, user, rate=0):
        return self.command("token", user, "--rate", rate)

    def kill(self, *names):
        for name in names:
            os.kill(self.nodes[name]["pid"], signal.SIGKILL)
            eventually(lambda: not answers(self.nodes[name]["url"] + "/healthz"), f"{name} is down")

    def restart(self, *names):
        for name in names:
            process = Process(self.folder / name, *self.nodes[name]["command"])
            self.callback(process.stop)
            self.nodes[name]["pid"] = process.child.pid
        for name in names:
            eventually(lambda: answers(self.nodes[name]["url"] + "/readyz"), f"{name} is ready")

    def catch_cheater(self, token=...):
        """Sends requests through both gateways until there is a verdict, and gives their answers."""
        answers = []
        while not self.gateways[0].get("/v1/verdicts")["verdicts"]:
            assert len(answers) < 8000, "the cheater should long have been flagged"
            answers += [gateway.answer(token) for gateway in self.gateways]
        return answers


def answers(url):
    with contextlib.suppress(requests.ConnectionError):
        return requests.get(url, timeout=10, proxies={"http": None}).ok
