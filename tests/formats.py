"""Pins the present version of the formats in formats/VERSION, for test_formats.py. formats/README.md says when.

    python tests/formats.py

`shapes.txt` lists what the source says of bytes. `pool.tar.xz` is a real pool's files and its verifier's disk, with keys that
guard nothing. `ledger.json` is what that verifier made of its log.
"""

import hashlib
import json
import re
import subprocess
import tarfile
import tempfile
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from common import BINARY, ROOT, Process, eventually, fetch, get, hearthmesh
from pool import Pool, own_loopback_address

FORMATS = ROOT / "formats"
# Not shipped, or in formats that are others'.
LEFT_OUT = re.compile(r"crates/(lab|emulator|fuzz|engine|text)/|crates/dialects/src/(?!reach|given)|/api/(inference|language)/|tests\.rs$")
# rustfmt ends a top-level item in the first column.
BODY = r"[^;{]*(?:;.*?$|\{\}$|\{.*?^\})"
SHAPES = [
    r"^#\[derive\([^)]*(?:Serialize|Deserialize)[^)]*\)\]" + BODY,
    r"^impl[^\n{]*(?:Serialize|Deserialize<[^\n]*>) for" + BODY,
    r"^(?:pub )?const \w+: TableDefinition[^;]*;",
    # The contexts of hashes and signatures, and files' first bytes.
    r'"hearthmesh[ /][^"{\n]*"',
]
ENCODERS = ("openraft", "postcard", "redb")
SAMPLE = """
pool = { stages = 4, width = 32, pipelines = 3, verifiers = 1, gateways = 1, auditors = 2 }
cheater = [
    { volunteer = "s1-0", share = 0.2 },
    { volunteer = "s4-0", class = "exact", share = 0.2, attack = "scale" },
    { volunteer = "s2-1", partner = "s3-1", attack = "steer", share = 1, strength = 0.7, evade = ["behave-when-exact"] },
    { volunteer = "s3-1", partner = "s2-1", attack = "steer", share = 1, strength = 0.7 },
    { volunteer = "s2-2", partner = "s3-2", share = 0.2, only_when_adjacent = true, evade = ["withhold", "behave-when-exact"] },
    { volunteer = "s3-2", partner = "s2-2", share = 0.2, only_when_adjacent = true, evade = ["withhold", "behave-when-exact"] },
]
"""
SAMPLE_REQUESTS = 3000


def versions():
    """Those that the program under test knows."""
    oldest, newest = re.search(r"versions (\d+) to (\d+)", hearthmesh("--version").stdout).groups()
    return range(int(oldest), int(newest) + 1)


def shapes():
    """A line for each, without comments or visibility, and sorted so that moving one changes nothing."""
    found = []
    for path in ROOT.glob("crates/*/src/**/*.rs"):
        if not LEFT_OUT.search(str(path.relative_to(ROOT))):
            text = re.sub(r"^ *//.*\n", "", path.read_text().split("#[cfg(test)]\nmod tests {")[0], flags=re.M)
            found += [item for shape in SHAPES for item in re.findall(shape, text, re.M | re.S)]
    plain = lambda item: re.sub(r"(?s)#\[(?!serde)\w+(\(.*?\))?\]|\bpub(\(\w+\))? ", "", item)
    lines = {" ".join(plain(item).split()).replace(", }", " }") for item in found}
    locked = tomllib.loads((ROOT / "Cargo.lock").read_text())["package"]
    lines |= {it["name"] + " " + re.match(r"(0\.)?\d+", it["version"])[0] for it in locked if it["name"] in ENCODERS}
    return sorted(lines)


def replay(version, folder):
    """What the program under test makes of that version's sample: the verdicts, and a hash of the judge's whole state."""
    with tarfile.open(FORMATS / str(version) / "pool.tar.xz") as sample:
        sample.extractall(folder, filter="data")
    # The verifier would add these copies to the log, whose replay alone is pinned. test_upgrade_copies.py opens such.
    for copies in "answer-updates", "bars", "outbox.redb":
        (folder / "disk" / copies).unlink(missing_ok=True)
    host = own_loopback_address()
    options = ["--key", "verifier.key", "--data-dir", "disk", "--listen", f"{host}:7300", "--http", f"{host}:8300"]
    verifier, url = Process(folder, BINARY, "verifier", *options), f"http://{host}:8300"
    try:
        verifier.says("serving HTTP")
        verdicts = eventually(lambda: get(url + "/v1/verdicts"), f"the verifier reads its disk; see {verifier.log}", 15)["verdicts"]
        token = hearthmesh("token", "sample", "--operator", cwd=folder).stdout.strip()
        for verdict in verdicts:
            asked = urllib.request.Request(f"{url}/v1/verdicts/{verdict['index']}/evidence", headers={"Authorization": f"Bearer {token}"})
            (folder / "evidence").write_bytes(fetch(asked, 10))
            hearthmesh("evidence", "check", "evidence", cwd=folder)
        listed = (folder / "pool.toml").read_text()
        (folder / "moved.toml").write_text(listed.replace(tomllib.loads(listed)["verifiers"][0]["url"], url))
        hearthmesh("backup", "backup", "--pool", "moved.toml", cwd=folder)
        backup = (folder / "backup").read_bytes()
    finally:
        verifier.stop()
    # The first frame has the snapshot, in which the state follows the last verdict's hash.
    frames = backup.split(b"\n", 1)[1]
    snapshot = frames[40 : 40 + int.from_bytes(frames[:8], "little")]
    state = snapshot.split(bytes.fromhex(verdicts[-1]["hash"]), 1)[1]
    return {"verdicts": verdicts, "state_bytes": len(state), "state_sha256": hashlib.sha256(state).hexdigest()}


def record_sample(folder, file):
    with Pool.up(folder, SAMPLE) as pool, ThreadPoolExecutor(4) as users:
        rows = np.random.default_rng().standard_normal((SAMPLE_REQUESTS, 1, 32), "f4")
        list(users.map(pool.infer, rows))
        pool.kill("verifier:0")
        files = {name: pool.files / name for name in ("pool.toml", "issuer.key", "model.safetensors")}
        files |= {"verifier.key": pool.files / "keys" / "verifier-0.key", "disk": pool.nodes["verifier:0"]["data_dir"]}
        with tarfile.open(file, "w:xz") as sample:
            for name, path in files.items():
                sample.add(path, name)


def pin():
    version = versions()[-1]
    pinned = FORMATS / str(version)
    pinned.mkdir(parents=True, exist_ok=True)
    (pinned / "shapes.txt").write_text("\n".join(shapes()) + "\n")
    (pinned / "commit").write_bytes(subprocess.check_output(["git", "rev-parse", "HEAD"], cwd=ROOT))
    with tempfile.TemporaryDirectory() as folder:
        record_sample(Path(folder) / "live", pinned / "pool.tar.xz")
        (pinned / "ledger.json").write_text(json.dumps(replay(version, Path(folder) / "again"), indent=1) + "\n")
    print(f"Pinned version {version} in {pinned}.")


if __name__ == "__main__":
    pin()
