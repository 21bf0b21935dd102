"""A client of one gateway, which holds every answer to docs/openapi.json."""

import json
import re

import jsonschema
import requests
from common import ROOT, normal

SPEC = json.loads((ROOT / "docs" / "openapi.json").read_text())
INFER = "/v2/models/hearthmesh/infer"


def request_for(x, **changes):
    given = {"name": "x", "datatype": "FP32", "shape": x.shape, "data": x.ravel().tolist()}
    return {"inputs": [given | changes]}


def from_volunteers(ask, about=lambda answer: answer):
    """Asks until volunteers compute the answer, and not the gateway while a canary takes its place.

    A long prompt that is sent again is a later turn, and so is displaced 16 times in a row if it is once.
    """
    return next(it for it in (ask() for _ in range(200)) if not about(it).get("served_by"))


def all_from_volunteers(ask, about=lambda answer: answer):
    """The same for several answers that belong together, such as a conversation's."""
    return next(them for them in (ask() for _ in range(100)) if not any(about(it).get("served_by") for it in them))


def with_routes(answers):
    """Those that volunteers computed."""
    return [it for it in answers if it["route"]]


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

    def warns_of(self, answer, token=...):
        """Whether a look-up tells of a taint: in the label, or without a majority in the refusal."""
        response = self.call("GET", f"/v1/receipts/{answer['receipt']}", token)
        said = response.json()
        assert response.status_code in (200, 503), response.text
        assert ("warning" in said) == said.get("error", "").startswith("Do not trust this answer"), said
        return said.get("status", said.get("warning")) == "tainted"
