"""Format 1's sealed copies of a spool are imported, for a gateway that had lost its own before the upgrade."""

import json
import shutil
from pathlib import Path

from common import eventually
from upgrade import sample

from formats import FORMATS


def test_hits_count_once_though_only_their_copies_are_left(tmp_path: Path) -> None:
    before = json.loads((FORMATS / "1/language.json").read_text())
    with sample.unpacked(FORMATS / "1/language.tar.xz", tmp_path) as (pool, notes):
        for name in pool.named("gateway"):
            shutil.rmtree(Path(pool.nodes[name]["data_dir"], "spool"))
        sample.start(pool, notes)
        eventually(lambda: not list(tmp_path.glob("data/*/spool-copies/?")), "every copy is imported")
        eventually(lambda: sample.hits(pool, notes) == before["hits"], "each hit that waited counts once")
