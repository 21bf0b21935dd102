"""Volunteers whose GPU's driver fails on purpose. No real card is used."""

import subprocess
from pathlib import Path

from common import BINARY, ROOT, eventually
from pool import Pool
from test_exact import checked_answer

TINY = ["--model", "tiny", "--stages", 2]


def test_a_volunteer_whose_card_is_reset_serves_again_unaided(tmp_path: Path) -> None:
    loader = subprocess.check_output(["cc", "-print-file-name=libvulkan.so.1"], text=True).strip()
    build = ["cc", "-shared", "-fPIC", f'-DREAL_LOADER="{loader}"', "-o", tmp_path / "libvulkan.so.1"]
    subprocess.run([*build, ROOT / "tests/card.c", "-ldl"], check=True)
    reset = tmp_path / "reset"
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        join = [BINARY, "volunteer", "--join", pool.url, "--invitation"]
        card = ["env", f"LD_LIBRARY_PATH={tmp_path}", f"LOSE_CARD={reset}"]
        first = pool.run("first", *card, *join, pool.invite(1), "--device", "vulkan")
        pool.run("second", *join, pool.invite(2)).says("Joined")
        first.says("Joined", 300)
        before = checked_answer(pool)

        def is_served() -> bool:
            asked = {"prompt": "Hello", "max_tokens": 2}
            return pool.gateways[0].call("POST", "/v1/completions", json=asked).status_code == 200

        reset.touch()
        eventually(lambda: is_served() and not reset.exists(), "it serves after the reset", 300)
        first.says("(?s)the device is lost.*Joined", 300)
        assert checked_answer(pool)["choices"] == before["choices"]


def test_an_error_that_only_a_newer_cuda_driver_has_is_named(tmp_path: Path) -> None:
    driver = "int cuDriverGetVersion(int *it) { *it = 12080; return 0; } int cuInit(int flags) { return 226; }"
    build = ["cc", "-shared", "-fPIC", "-o", tmp_path / "libcuda.so", "-xc", "-"]
    subprocess.run(build, input=driver, text=True, check=True)
    with Pool.by_hand(tmp_path, options=TINY) as pool:
        join = [BINARY, "volunteer", "--join", pool.url, "--invitation", pool.invite(1), "--device", "cuda"]
        pool.run("first", "env", f"LD_LIBRARY_PATH={tmp_path}", *join).says("CUDA_ERROR_CONTAINED")
