"""Cheaters' own diaries: the only witness of canaries, and of which hops went beyond the bound. It judges nothing."""

import contextlib
import json
from pathlib import Path
from typing import Any


def read_diary(path: Path, unix_zero: float) -> list[dict[str, Any]]:
    """Its hops in order, by the record's clock."""
    entries = []
    for line in path.read_text().splitlines():
        # A kill may have torn a line.
        with contextlib.suppress(ValueError):
            entries.append(json.loads(line))
    inside = {entry.get("Inside") for entry in entries}
    hops = sorted((entry["Hop"] for entry in entries if "Hop" in entry), key=lambda hop: hop["at_s"])
    return [
        dict(
            began=hop["began_s"] - unix_zero,
            ended=hop["at_s"] - unix_zero,
            altered=hop["altered"],
            beyond=hop["beyond"] and hop["at_s"] not in inside,
        )
        for hop in hops
    ]
