"""All attacks together, for ten minutes."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.long
@pytest.mark.xfail(strict=False, reason="bug 421: some volunteer's caches may fill only in the last third")
def test_all_attacks_together_cost_another_user_nothing_and_memory_levels_off(tmp_path):
    subprocess.run([sys.executable, "-m", "manual.all_attacks", tmp_path / "run"], cwd=Path(__file__).parent, check=True, timeout=1200)
