"""Streams through a pool with a slow volunteer at every stage, over many draws, in virtual time."""

import pytest
from common import ROOT, lab

CHANGES = {
    "duration_s = 40": "duration_s = 100", "pipelines = 2": "model = 'tiny', pipelines = 2", "rate = 250": "rate = 20", "step_ms = 100": "step_ms = 150",
    "rows = { median = 2, p99 = 8, max = 16 }": "output_tokens = { median = 20, p99 = 60, max = 60 }",
}


@pytest.mark.own_cores
def test_no_run_loses_more_than_one_stream_in_a_thousand(tmp_path):
    scenario = (ROOT / "scenarios/slow/every-stage.toml").read_text()
    for old, new in CHANGES.items():
        scenario = scenario.replace(old, new)
    (tmp_path / "slow.toml").write_text(scenario)
    lab("simulate", "slow.toml", "--runs", 100, "--secret-seed", 101, "--scores", "pooled", cwd=tmp_path)
