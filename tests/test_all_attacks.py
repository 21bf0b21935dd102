"""All attacks together. That takes ten minutes, so pytest runs it only with --runxfail."""

import pytest


@pytest.mark.xfail(run=False, reason="bug 421: some volunteer's caches may fill only in the last third")
def test_all_attacks_together_cost_another_user_nothing_and_memory_levels_off(tmp_path):
    from manual.all_attacks import CACHE_MIB, main

    assert not main(tmp_path / "run", 600, "tiny", CACHE_MIB)
