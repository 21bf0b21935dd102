"""Models as large ones come: in several files, in any of ggml's types, and with a wait."""

import contextlib
import os
import pty
import re
import subprocess
import tomllib

import pytest
from common import BINARY, Process, eventually, hearthmesh
from models import ggufs


def init(model, pool, *options, expect=0):
    return hearthmesh("init", pool, "--model", model, "--stages", 2, *options, expect=expect)


def pool_file(model, pool, *options):
    init(model, pool, *options)
    return tomllib.loads((pool / "pool.toml").read_text())


def parts(folder, **split):
    folder.mkdir()
    ggufs.write(folder / "m.gguf", ["Q4_K"], **split)
    return sorted(folder.iterdir())


@pytest.mark.parametrize("split", [{"split_max_tensors": 11}, {"split_max_size": 200_000, "small_first_shard": True}])
def test_any_part_of_a_split_file_gives_the_model_of_the_whole_one(tmp_path, split):
    (whole,), some = parts(tmp_path / "whole"), parts(tmp_path / "split", **split)
    assert some[0].name == f"m-00001-of-{len(some):05}.gguf" and len(some) > 1
    ids = {pool_file(model, tmp_path / model.stem)["model"] for model in (whole, some[0], some[-1])}
    assert len(ids) == 1


def test_parts_from_a_disk_are_said_to_need_their_checksums_compared(tmp_path):
    (whole,), some = parts(tmp_path / "whole"), parts(tmp_path / "split", split_max_tensors=11)
    said = [hearthmesh("init", tmp_path / model.stem, "--model", model, "--stages", 2).stderr for model in (whole, some[0])]
    assert ["checksums" in it for it in said] == [False, True]


def test_a_part_that_is_missing_cut_off_or_foreign_is_named(tmp_path):
    first, second, third = parts(tmp_path / "own", split_max_tensors=7)
    refusal = lambda model=first: init(model, tmp_path / "pool", expect=2).stderr
    own = second.read_bytes()
    second.unlink()
    assert "m-00002-of-00003.gguf is missing" in refusal()
    second.write_bytes(own[:-1000])
    assert re.search("m-00002-of-00003.gguf cannot be read.*cut off", refusal())
    larger = parts(tmp_path / "larger", layers=3, split_max_tensors=10)[1]
    for foreign in (larger, third):
        second.write_bytes(foreign.read_bytes())
        assert "m-00002-of-00003.gguf does not belong" in refusal()
    second.write_bytes(parts(tmp_path / "cut-later", split_max_tensors=8)[1].read_bytes())
    assert "do not belong together" in refusal() or "does not belong" in refusal()
    assert "must end in -00001-of-00003.gguf" in refusal(first.rename(first.with_name("m.gguf")))
    assert not (tmp_path / "pool").exists()


def test_every_type_gives_the_bits_of_its_values_as_the_package_reads_them(tmp_path):
    models = [ggufs.write(tmp_path / f"{f32}.gguf", ggufs.KINDS, layers=4, unpacked=f32) for f32 in (False, True)]
    packed, unpacked = (pool_file(model, tmp_path / model.stem, "--weights", "original") for model in models)
    assert packed["model"] != unpacked["model"]
    assert packed["reference"] == unpacked["reference"] and len(packed["reference"]["answers"]) == 2
    packed, unpacked = (pool_file(model, tmp_path / f"{model.stem}-w8") for model in models)
    assert packed["reference"] == unpacked["reference"]


def median_drift(model, stage, declared):
    """The self-test has every row inside the bound, with its error made 1.5 times larger."""
    options = ["--stages", 2, "--stage", stage, "--class", declared, "--threads", 1]
    said = hearthmesh("self-test", "--model", model, *options).stdout
    return float(re.search(rf"{declared} +([\d.]+)  suits", said)[1])


@pytest.mark.parametrize("kind", ggufs.KINDS[3:])
def test_shadows_round_as_the_engine_does_with_each_type(tmp_path, kind):
    # An engine that errs just as much as a shadow has a drift of about a quarter.
    # With blocks of 256 it spares two more operands, and the bound must still be within 8 times its error.
    least = 0.125 if re.search("_K|IQ(?!4_NL)|TQ", repr(kind)) else 0.2
    assert least <= median_drift(ggufs.write(tmp_path / "m.gguf", [kind]), 1, "q8") <= 1.5 * least


@pytest.mark.parametrize("declared", ["fp32", "fp16", "bf16"])
def test_the_other_classes_unpack_every_type(tmp_path, declared):
    model = ggufs.write(tmp_path / "m.gguf", ggufs.KINDS, layers=4)
    assert all(median_drift(model, stage, declared) < 0.3 for stage in (1, 2))


def on_a_terminal(*args):
    ours, theirs = pty.openpty()
    with subprocess.Popen([BINARY, *map(str, args)], stdout=theirs, stderr=theirs, env=os.environ | {"TERM": "xterm"}) as child:
        os.close(theirs)
        shown = b""
        with contextlib.suppress(OSError):
            while more := os.read(ours, 4096):
                shown += more
    os.close(ours)
    assert child.returncode == 0, shown
    return shown.decode()


def test_a_terminal_shows_each_step(tmp_path):
    shown = on_a_terminal("init", tmp_path, "--model", "tiny", "--stages", 2)
    steps = "Converting the model.*layer 9 of 16.*known answers.*Writing the model.*stage-2.int.gguf.*Public"
    assert re.search(steps, shown, re.S), shown
    shown = on_a_terminal("self-test", "--model", tmp_path / "model", "--stage", 1, "--class", "q8", "--test-rows", 64)
    assert re.search("Self-test.*0%.*auditing as q8.*80%.*class is q8", shown, re.S), shown


def test_a_folder_that_is_taken_is_refused_before_the_model_is_read(tmp_path):
    init("tiny", tmp_path)
    assert "already holds a pool" in init(tmp_path / "absent.gguf", tmp_path, expect=2).stderr


@pytest.mark.parametrize("weights", ["w8", "original"])
def test_init_first_says_what_each_role_will_need(tmp_path, weights):
    model = ggufs.write(tmp_path / "m.gguf", ["F16"], layers=4, width=512, hidden=4096)
    said = init(model, tmp_path / "pool", "--weights", weights).stdout
    assert said.startswith("In 2 stages, and for one request of 64 tokens")
    disk_mb = dict(re.findall(r"^ +(a \w+|an \w+) +\d+ MB +(\d+) MB", said, re.M))
    files_mb = {it.name: it.stat().st_size / 1e6 for it in (tmp_path / "pool/model").glob("*.gguf")}
    assert disk_mb.keys() == {"a volunteer", "a gateway", "an auditor", "a verifier"}
    assert int(disk_mb["a volunteer"]) == pytest.approx(max(files_mb.values()), rel=0.1)
    assert int(disk_mb["a gateway"]) == pytest.approx(sum(files_mb.values()), rel=0.1)


def test_init_counts_the_rows_of_a_long_request_and_says_with_how_little_one_can_join(tmp_path):
    said = init(ggufs.write(tmp_path / "m.gguf", ["F16"], context=131072), tmp_path / "pool").stdout
    [whole_mb], [least_mb] = re.findall(r"a volunteer +(\d+) MB", said), re.findall(r"join with (\d+) MB", said)
    assert int(whole_mb) - int(least_mb) > 131072 * 6 * 256 / 1e6


def test_a_command_whose_output_is_not_read_ends_quietly(tmp_path):
    unread, output = os.pipe()
    os.close(unread)
    done = subprocess.run([BINARY, "init", tmp_path], stdout=output, stderr=subprocess.PIPE, text=True)
    os.close(output)
    assert (done.returncode, done.stderr) == (141, "")


@pytest.mark.parametrize("change", ["none", "damage", "source"])
def test_a_conversion_that_was_stopped_goes_on_to_the_same_bytes(tmp_path, change):
    shape = dict(layers=4, hidden=1024)
    model, pool = ggufs.write(tmp_path / "m.gguf", ["F16"], **shape), tmp_path / "pool"
    kept = pool / "conversion.unfinished"
    kept.mkdir(parents=True)
    # The conversion cannot get past this pipe, and opening it waits until it is there.
    os.mkfifo(kept / "stage-2.gguf")
    stopped = Process(tmp_path, BINARY, "init", pool, "--model", model, "--stages", 2)
    try:
        rows = kept / "stage-1.rows"
        eventually(lambda: rows.exists() and rows.stat().st_size, "the first stage is done", 120)
        os.close(os.open(kept / "stage-2.gguf", os.O_RDONLY))
    finally:
        stopped.stop()
    (kept / "stage-2.gguf").unlink()
    if change == "damage":
        (kept / "stage-1.gguf").write_bytes((kept / "stage-1.gguf").read_bytes()[:-1] + b"?")
    if change == "source":
        ggufs.write(model, ["Q8_0"], **shape)
    assert ("Stage 1 was converted before" in init(model, pool).stderr) == (change == "none")
    assert tomllib.loads((pool / "pool.toml").read_text())["manifest"] == pool_file(model, tmp_path / "fresh")["manifest"]
    assert not kept.exists()
