"""What is asked, and worked out, once the traffic and the faults are over."""

import asyncio
import json
import random
import subprocess

import numpy as np
from blake3 import blake3

import model

RECEIPTS_OF_EACH_SORT = 1000
ROWS_AT_ONCE = 2000


def measure_errors(answers, stages):
    """Replaces each answer's `y` by `off_by`: its worst row's distance from the reference, as a share of that row's norm."""
    batch, rows = [], 0
    for answer in answers:
        batch.append(answer)
        rows += len(answer["x"])
        if rows < ROWS_AT_ONCE and answer is not answers[-1]:
            continue
        exact = np.concatenate([each["x"] for each in batch]).astype("f8")
        for stage in stages:
            exact = model.forward(stage, exact)
        for each, right in zip(batch, np.split(exact, np.cumsum([len(each["x"]) for each in batch]))):
            y = each.pop("y")
            if y.size != right.size or not np.isfinite(y).all():
                each["off_by"] = float("inf")
            else:
                distances = np.linalg.norm(y.reshape(right.shape) - right, axis=1)
                each["off_by"] = float(np.max(distances / (np.linalg.norm(right, axis=1) + 1e-30)))
        batch, rows = [], 0


async def look_up_receipts(clients, answers, flagged):
    """Notes `final`, the receipt's status at any gateway: for the worst and the doubted answers, and samples with and without a flagged hop."""
    sorts = [[a for a in answers if flagged.isdisjoint(a["route"]) == is_clean] for is_clean in (True, False)]
    chosen = sorted(answers, key=lambda answer: -answer["off_by"])[:RECEIPTS_OF_EACH_SORT]
    chosen += [answer for answer in answers if "full_check" in answer]
    for sort in sorts:
        chosen += random.sample(sort, min(len(sort), RECEIPTS_OF_EACH_SORT))

    async def look_up(answer):
        body = await clients.fetch(random.choice(clients.cluster.named("gateway")), "/v1/receipts/" + answer["receipt"])
        answer["final"] = body and json.loads(body)["status"]

    for start in range(0, len(chosen), 20):
        await asyncio.gather(*map(look_up, chosen[start : start + 20]))


async def list_tainted(clients):
    receipts, from_ms = set(), 0
    while from_ms is not None and (body := await clients.fetch("gateway:0", f"/v1/tainted?from_ms={from_ms}")):
        page = json.loads(body)
        receipts |= {answer["receipt"] for answer in page["answers"]}
        from_ms = page["next_from_ms"]
    return sorted(receipts)


async def recheck_evidence(clients, binary, index):
    """Fetches a verdict's evidence from every reader, and checks it offline: as it is, and with one bit changed."""
    cluster = clients.cluster
    copies = [await clients.fetch(reader, f"/v1/verdicts/{index}/evidence") for reader in cluster.named("verifier", "gateway")]

    def exit_code(evidence):
        path = cluster.folder / "verdict.evidence"
        path.write_bytes(evidence)
        command = [binary, "evidence", "check", path, "--model", cluster.model, "--pool", cluster.pool]
        return subprocess.run(command, capture_output=True).returncode

    evidence = copies[0] or b"missing"
    changed = bytearray(evidence)
    changed[random.randrange(len(changed))] ^= 1 << random.randrange(8)
    exits = dict(exit=exit_code(evidence), exit_changed=exit_code(changed))
    return dict(index=index, hash=blake3(evidence).hexdigest(), is_same_everywhere=set(copies) == {evidence}, **exits)
