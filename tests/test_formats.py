"""No format, and no rule of the judge's, changes unless the version does. formats/README.md says what to do if these fail."""

import difflib
import json

from formats import FORMATS, replay, shapes, versions


def test_messages_and_files_have_the_shapes_that_were_pinned_for_this_version():
    pinned = (FORMATS / str(versions()[-1]) / "shapes.txt").read_text().splitlines()
    changes = list(difflib.unified_diff(pinned, shapes(), "pinned", "now", n=0, lineterm=""))
    assert not changes, "\n".join(changes)


def test_the_log_of_each_known_version_gives_the_same_verdicts_and_state_and_its_evidence_holds(tmp_path):
    for version in versions():
        assert replay(version, tmp_path / str(version)) == json.loads((FORMATS / str(version) / "ledger.json").read_text())
