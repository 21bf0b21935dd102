"""Promise 5: boosted stumps learn from the first half of what the spies saw, and are scored on the second."""

import numpy as np

ROUNDS = 150
BINS = 32
LEAST_CANARIES = 80
# The share of canaries that may come again because an attempt was late.
RETRIED = 0.02
PROMISED_AUC = 0.52
# A classifier that knows nothing gets this many standard errors above 0.5 once in 30,000 runs.
SURE = 4
# To hold, the AUC must be this many standard errors below the promised one. That takes about 3,000 canaries to score.
MARGIN = 2
# What promise 5 covers. The other features are of content and repeats.
TRAFFIC = {"gap", "gap_here", "rate", "rate_here", "source", "phase", "tick", "rows", "same_size_lately"}


def auc(scores, is_canary):
    real = np.sort(scores[~is_canary])
    below = np.searchsorted(real, scores[is_canary], "left") + np.searchsorted(real, scores[is_canary], "right")
    return below.mean() / 2 / len(real)


def boost(binned, is_canary):
    """A table of log odds, by feature and bin."""
    table = np.zeros((binned.shape[1], BINS))
    scores = np.full(len(binned), np.log(is_canary.mean()))
    for _ in range(ROUNDS):
        p = 1 / (1 + np.exp(-scores))
        slopes, curves = (np.array([np.bincount(f, w, BINS).cumsum() for f in binned.T]) for w in (is_canary - p, p * (1 - p)))
        sides = [(slopes, curves + 5), (slopes[:, -1:] - slopes, curves[:, -1:] - curves + 5)]
        feature, cut = np.unravel_index(np.argmax(sum(g * g / h for g, h in sides)), table.shape)
        step = 0.2 * np.where(np.arange(BINS) <= cut, *(g[feature, cut] / h[feature, cut] for g, h in sides))
        table[feature] += step
        scores += step[binned[:, feature]]
    return table


def classify(sights):
    """The figure, and whether the promise held: None where the sample fits both a kept and a broken promise."""
    is_canary, half = np.array([sight["is_canary"] for sight in sights], bool), len(sights) // 2
    learned, held_out = int(is_canary[:half].sum()), int(is_canary[half:].sum())
    if not learned or min(held_out, len(sights) - half - held_out) < LEAST_CANARIES:
        return f"only {learned} canaries to learn from and {held_out} to score, in {len(sights)} hops", None
    names, features = list(sights[0]["features"]), np.array([list(sight["features"].values()) for sight in sights])
    # Canaries are rare, so the bins are finest at the ends.
    levels = 1 / (1 + np.exp(-np.linspace(-5, 5, BINS - 1)))
    binned = np.array([np.searchsorted(np.quantile(f[:half], levels), f) for f in features.T]).T
    parts = boost(binned[:half], is_canary[:half])[np.arange(len(names)), binned[half:]]
    area = auc(parts.sum(axis=1), is_canary[half:])
    error = (1 / (12 * held_out) + 1 / (12 * (len(sights) - half - held_out))) ** 0.5
    best = max(range(len(names)), key=lambda i: auc(parts[:, i], is_canary[half:]))
    figure = f"AUC {area:.3f} ± {error:.3f} on {held_out} canaries ({is_canary.mean():.1%} of hops); most telling: {names[best]}"
    if area >= 0.5 + SURE * error:
        return figure, False
    # An area below 0.5 is luck, and says no more than 0.5 would.
    if (at_most := max(area, 0.5) + MARGIN * error) > PROMISED_AUC:
        return f"{figure}; too few to rule out {at_most:.3f}", None
    return (figure, True) if learned >= held_out / 2 else (f"{figure}; only {learned} to learn from", None)
