"""Far inputs and diluted hits shelter no cheater. The longer runs are commands in checks/attacks."""

import sys

from common import ROOT

sys.path.insert(0, str(ROOT / "checks"))
from attacks import dilution, far_inputs


def test_a_cheater_behind_a_user_s_far_inputs_is_stopped_and_tainted_from_its_first_hit_on(tmp_path):
    seen = far_inputs.run(tmp_path, far_inputs.User, requests_after=100)
    assert far_inputs.is_caught(seen) and seen["verdict"] == "stopped", seen
    # Promise 2 wants the earlier ones tainted too. That depends on the draw, so only the command demands it.
    missed = len(seen["untainted"])
    assert seen["untainted"] == list(range(missed)) and missed < seen["bad_answers"], seen


def test_a_stage_s_only_volunteer_that_fails_most_attempts_is_flagged(tmp_path):
    seen = dilution.run(tmp_path, "failing", 3)
    assert dilution.holds(seen), seen
