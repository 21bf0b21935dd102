"""A verdict on a machine with two stages rests on rows of both, and its evidence stands alone all the same."""

from pathlib import Path

from common import eventually, hearthmesh
from pool import Pool
from test_audits_from_tokens import POOL, ask_for_a_stream

# A request's hit is its first bad hop, so in most runs the three that convict are of both stages.
MACHINE = """two_stage_share = 1
[[cheater]]
volunteer = "s3-0"
share = 0.5
schedule = "every-nth"
[[cheater]]
volunteer = "s4-0"
share = 1.0
"""


def test_fetched_evidence_has_the_weights_of_every_stage_that_it_rests_on(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL % 4 + MACHINE) as pool:
        eventually(lambda: pool.blamed() or ask_for_a_stream(pool), "the machine is flagged", 60)
        (verdict,) = pool.ledger()
        hearthmesh("evidence", "fetch", verdict["index"], "--from", pool.url, "--token", pool.operator, cwd=tmp_path)
    folder = tmp_path / "verdict-1"
    said = hearthmesh("evidence", "check", "evidence", cwd=folder).stdout
    assert "The verdict holds" in said
    for file in (folder / "model").glob("stage-*"):
        hidden = file.rename(tmp_path / "hidden")
        assert "cannot compute" in hearthmesh("evidence", "check", "evidence", cwd=folder, expect=2).stderr
        hidden.rename(file)
