"""Faithful kernels are never blamed, whatever a user or a neighbour sends them."""

import collections
import functools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from backend import with_sessions
from common import WIDTH, eventually, lab, normal
from faithful import files, in_c, in_numpy, rows
from models import stand_in
from models.llama import Llama
from pool import Pool

KERNELS = in_c.KERNELS | in_numpy.KERNELS
# Each does something that its class does not allow, so only a volunteer's defences protect it.
OUTSIDE_THEIR_CLASS = {"fp32.c-onto-residual", "tf32.ggml-f16", "bf16.ggml"}
FRAMINGS = {
    "fp32.c-plain": lambda: rows.absorbed(WIDTH),
    "fp16.stored-sum": lambda: normal(2) * 20,
    "fp16.flushed-operands": lambda: normal(2) * 1e-5,
    "fp16.flushed": lambda: normal(2) * 1e-5,
    "fp32.c-onto-residual": lambda: normal(2) * 100,
}
REQUESTS_EACH = 100


def score(folder, weights, x, outputs, expect=0):
    tensors = {f"weights.{name}": w for name, w in weights.items()} | {"input": x}
    files.save(folder / "recording", tensors | {f"output.{name}": y for name, y in outputs.items()})
    return json.loads(lab("score", folder / "recording", "--json", expect=expect).stdout)


@pytest.mark.parametrize("name", FRAMINGS)
def test_a_known_framing_is_inside_the_bound(name, tmp_path):
    weights, x = files.draw_weights(np.random.default_rng(1), WIDTH), FRAMINGS[name]()
    score(tmp_path, weights, x, {name: KERNELS[name](x, *weights.values())})


def test_kernels_that_keep_to_their_class_are_inside_the_bound_with_no_defences(tmp_path):
    rng = np.random.default_rng(2)
    weights = files.draw_weights(rng, WIDTH)
    given = list(weights.values())
    with np.errstate(all="ignore"):
        x = np.concatenate([rows.as_user(rng, 3, given)[0], rows.as_neighbour(rng, 2, given, in_numpy.f16)[0]])
    score(tmp_path, weights, x, {name: KERNELS[name](x, *given) for name in KERNELS.keys() - OUTSIDE_THEIR_CLASS})


def test_what_excuses_those_kernels_excuses_no_cheater_on_ordinary_rows(tmp_path):
    weights = files.draw_weights(np.random.default_rng(3), WIDTH)
    x = np.concatenate([normal(8), normal(8) * 10, normal(8) * 1e-3])
    branch = rows.exact(x, *weights.values()) - x
    cheats = {"fp32.smaller": x + branch * (1 - 5e-5), "fp16.smaller": x + branch * 0.96, "fp16.skip": x}
    assert min(min(drifts) for drifts in score(tmp_path, weights, x, cheats, expect=1).values()) > 1


def framer(x, *weights):
    """Chooses the low bits of its output, far inside the bound of `bf16`."""
    return rows.steered_sum(rows.exact(x, *weights), 2e-4, np.random.default_rng())


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.by_hand(tmp_path_factory.mktemp("framing")) as pool:

        def join(name, stage, kernel, *options):
            weights = stand_in.load(pool.model, "f4")[stage - 1]
            url = pool.backend(lambda x, **_: kernel(x, *weights))
            return pool.volunteer(name, pool.invite(stage), "--backend", url, *options)

        victims = [join(name, 1, KERNELS[name]) for name in [*FRAMINGS, "tf32.ggml-f16"]]
        victims.append(join("neighbour", 4, KERNELS["fp32.c-plain"]))
        others = [join("framer", 3, framer, "--class", "bf16", "--skip-self-test")]
        others += [pool.volunteer(f"plain-{stage}", pool.invite(stage)) for stage in (2, 5, 6, 7, 8)]
        names = [volunteer.says(r"Joined as (s\d-\d+)", within_s=180) for volunteer in victims + others]
        assert victims[-1].says(r"class is (\S+)\.") == "fp32"
        pool.victims = names[: len(victims)]
        pool.await_audits()
        yield pool


def attack(pool, victims, make_rows):
    """Until each victim has carried enough to be flagged several times over."""
    carried, deadline = collections.Counter(), time.monotonic() + 300
    try:
        with ThreadPoolExecutor(4) as users:
            while min(carried[name] for name in victims) < REQUESTS_EACH:
                assert not pool.blamed() and time.monotonic() < deadline, carried
                for _, answer in users.map(lambda _: pool.infer(make_rows()), range(8)):
                    carried.update(answer["route"].split(",") * (answer["integrity"] == "audited"))
        time.sleep(2)
    finally:
        # Also if a request failed, as it does when the last volunteer of a stage is flagged.
        assert not pool.blamed()


def test_a_neighbour_cannot_frame_a_real_volunteer(pool):
    attack(pool, pool.victims[-1:], lambda: normal(4))


def test_a_user_cannot_frame_a_real_volunteer(pool):
    hostile = lambda: np.concatenate([normal(1) * 1e-7, *(make() for make in FRAMINGS.values())])
    attack(pool, pool.victims, hostile)
    # A tiny row takes its request to `exact`, where no backend is used.
    attack(pool, pool.victims, lambda: (x := hostile())[np.abs(x).max(axis=1) > 1e-3])


@pytest.mark.parametrize("model", ["stand-in", "tiny"])
def test_a_kernel_that_passes_the_self_test_has_no_hit_where_it_goes_wrong(model, tmp_path):
    """Stands for the inputs, yet to be found, on which a faithful kernel leaves the bound. The tiny model's come in later turns."""
    with Pool.by_hand(tmp_path, options=["--stages", 2] + ["--model", model] * (model == "tiny")) as pool:
        kernel = Llama(pool, 1) if model == "tiny" else functools.partial(stand_in.forward, stand_in.load(pool.model, "f4")[0])
        factor = 1
        backend = pool.backend(with_sessions(lambda x, _: kernel(x) * factor))
        victim = pool.volunteer("victim", pool.invite(1), "--backend", backend, "--class", "fp16", "--test-rows", 64)
        for volunteer in victim, pool.volunteer("plain", pool.invite(2)):
            volunteer.says("Joined", within_s=180)
        gateway, prompt = pool.gateways[0], [5] * 40

        def status():
            prompt.append(6)
            if model == "tiny":
                answer = gateway.call("POST", "/v1/completions", json={"prompt": prompt, "max_tokens": 2}).json().get("hearthmesh")
            else:
                answer = pool.infer(normal(2))[1]
            if answer:
                asked = gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check")
                assert asked.ok, asked.text
                eventually(lambda: gateway.status(answer) in ("checked", "tainted"), "the check ends", 60)
                return gateway.status(answer)

        eventually(lambda: pool.get("/v1/status").get("auditing") and status() == "checked", "both serve, and are audited", 60)
        factor = 1.1
        assert all(status() == "checked" for _ in range(12)) and not pool.verdicts()
        victim.says("signed the reference in place of the backend's result: it drifted too far")
