#!/usr/bin/env python3
"""Adds up what the example `survey_bound` printed: summarise.py class,way FILE...

The first argument says what to group by, of: model, class, way, kind, rows, stage. Cheats are listed
only when it has `way`. A hop that overflowed counts as a hit if it is one, and not otherwise.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean, median

keys, groups, shadows = sys.argv[1].split(","), defaultdict(list), defaultdict(list)
for line in (line for name in sys.argv[2:] for line in open(name)):
    found = json.loads(line)
    path = Path(found["file"])
    kind, _, _, stage, _ = path.name.split(".")
    labels = {**found, "model": path.parent.name, "kind": kind, "stage": stage}
    for way, hops in found["hops"].items():
        if "way" in keys or not way.startswith("cheat"):
            group = tuple(str({**labels, "way": way}[key]) for key in keys)
            groups[group] += [(*hop[:3], path) for hop in hops if hop[3] or hop[2] > 1]
            shadows[group] += [found["shadows"]] if way == "dithered" else []

print(*keys, "hops, hits, over 0.6, worst, least worst, bound/median (row, mean), shadows, worst file")
for group, hops in sorted(item for item in groups.items() if item[1]):
    by_row, with_mean, worst, _ = zip(*hops)
    ratios = [f"{1 / max(median(drifts), 1e-9):.1f}" for drifts in (by_row, with_mean)]
    counts = [len(hops), sum(it > 1 for it in worst), sum(it > 0.6 for it in worst)]
    cost = f"{mean(shadows[group]):.2f}" if shadows[group] else "-"
    print(*group, *counts, f"{max(worst):.3g} {min(worst):.3g}", *ratios, cost, hops[worst.index(max(worst))][3].name)
