"""A clone of the repository needs nothing that lies beside it."""

import re
import subprocess

from common import ROOT

# Paths that climb, such as a scenario's trace or a link in a guide.
CLIMBING = re.compile(r"(?<![\w.])(?:\.\./)+\w[\w./-]*")
DOCUMENT = re.compile(r"\b[A-Z]{4,}\.md\b")


def texts():
    """Each tracked text file but the journal's, which tells of the past."""
    names = subprocess.check_output(["git", "grep", "-Il", "", "--", ":!journal"], cwd=ROOT, text=True)
    return [(ROOT / name, (ROOT / name).read_text()) for name in names.splitlines()]


def test_no_path_leads_out_of_the_repository():
    strays = []
    for file, text in texts():
        crate = next((it for it in file.parents if (it / "Cargo.toml").exists()), ROOT)
        for path in CLIMBING.findall(text):
            # Rust code counts from its own file, or from its crate.
            starts = [file.parent, crate] if file.suffix == ".rs" else [file.parent]
            if not any((start / path).resolve().is_relative_to(ROOT) and (start / path.rstrip(".")).exists() for start in starts):
                strays.append(f"{file.relative_to(ROOT)}: {path}")
    assert not strays


def test_every_document_that_is_named_is_here():
    files = texts()
    here = {file.name for file, _ in files}
    assert not [f"{file.name}: {name}" for file, text in files for name in DOCUMENT.findall(text) if name not in here]
