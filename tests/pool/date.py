"""A wrong date for one process."""

import struct
import subprocess
from pathlib import Path

from common import ROOT


class Date:
    """The date of any command that begins with `prefix`. Its files go in `folder`."""

    def __init__(self, folder: Path) -> None:
        library, self.switches = folder / "machine.so", folder / "switches"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests/promises/machine.c", "-ldl"], check=True)
        self.switches.write_bytes(bytes(24))
        self.prefix = ["env", f"LD_PRELOAD={library}", f"MACHINE_SWITCHES={self.switches}"]

    def set_off(self, seconds: int) -> None:
        with self.switches.open("r+b") as file:
            file.write(struct.pack("3q", 0, 0, seconds))
