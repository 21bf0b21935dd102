"""What spying backends at stage 1 can tell of each hop before they sign it, from that hop and those before it."""

from collections import Counter, defaultdict, deque

import numpy as np
from common import WIDTH
from models.stand_in import fingerprint

REMEMBERED_ROWS = 4096


def unit(row):
    return row / (np.linalg.norm(row) + 1e-30)


class Spy:
    def __init__(self):
        self.times = defaultdict(lambda: deque([0.0] * 20, 20))
        self.inputs, self.rows, self.sizes = Counter(), Counter(), deque(maxlen=100)
        self.profiles, self.count = np.zeros((REMEMBERED_ROWS, WIDTH), "f4"), 0

    def features(self, at_s, number, x):
        return {key: float(value) for key, value in (self.timing(at_s, number) | self.history(x) | values(x)).items()}

    def timing(self, at_s, number):
        here, anywhere = self.times[number], self.times["anywhere"]
        found = dict(gap=at_s - anywhere[-1], gap_here=at_s - here[-1], rate=at_s - anywhere[0], rate_here=at_s - here[0])
        here.append(at_s)
        anywhere.append(at_s)
        return found | dict(source=number, phase=at_s % 1, tick=at_s * 1000 % 1)

    def history(self, x):
        """Repeats, and whether the sizes of the first row's values were copied from an earlier request's."""
        whole, rows = fingerprint(x), [fingerprint(row) for row in x]
        profile = unit(np.abs(x[0]) - np.abs(x[0]).mean())
        found = dict(
            repeats=self.inputs[whole],
            known_rows=np.mean([row in self.rows for row in rows]),
            same_size_lately=self.sizes.count(len(x)),
            likeness=0 if rows[0] in self.rows else np.max(self.profiles @ profile),
        )
        if rows[0] not in self.rows:
            self.profiles[self.count % REMEMBERED_ROWS] = profile
            self.count += 1
        self.inputs[whole] += 1
        self.rows.update(rows)
        self.sizes.append(len(x))
        return found


def values(x):
    norms = np.sqrt(np.mean(x.astype("f8") ** 2, axis=1)) + 1e-30
    n = x / norms[:, None]
    return dict(
        rows=len(x),
        scale=np.log(norms).mean(),
        scale_off_one=abs(np.log(norms).mean()) * len(x) ** 0.5,
        scale_spread=np.log(norms).std(),
        kurtosis=np.mean(n**4),
        peak=np.abs(n).max(),
        zeros=np.mean(x == 0),
        negative_zeros=np.mean((x == 0) & np.signbit(x)),
        positives=np.mean(x > 0),
        low_bits=np.mean(x.view("u4") & 0xF),
        distinct=len(np.unique(np.abs(x))) / x.size,
        rows_alike=unit(np.abs(n[0]) - np.abs(n[0]).mean()) @ unit(np.abs(n[-1]) - np.abs(n[-1]).mean()),
    )
