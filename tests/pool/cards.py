"""Cards for machines that have none: lavapipe behind tests/card.c, and stubs of NVIDIA's driver."""

import subprocess
from pathlib import Path

from common import ROOT, eventually


class Cards:
    """So many alike. With `others_mib`, their driver tells what other programs hold."""

    def __init__(self, folder: Path, mib: int = 2048, count: int = 1, others_mib: int | None = None) -> None:
        self.folder = folder / "cards"
        self.folder.mkdir()
        loader = subprocess.check_output(["cc", "-print-file-name=libvulkan.so.1"], text=True).strip()
        build = ["cc", "-shared", "-fPIC", f'-DREAL_LOADER="{loader}"', "-o", str(self.folder / "libvulkan.so.1")]
        subprocess.run([*build, ROOT / "tests/card.c", "-ldl"], check=True)
        self.reset = self.folder / "reset"
        settings = {"LD_LIBRARY_PATH": self.folder, "LOSE_CARD": self.reset, "CARD_MIB": mib, "CARD_COUNT": count}
        settings |= {"CARD_USED": self.folder / "used"}
        if others_mib is not None:
            settings |= {"CARD_OTHERS": self.folder / "others"}
            self.give_others(others_mib)
        self.prefix = ["env", *(f"{name}={value}" for name, value in settings.items())]

    def give_others(self, mib: int) -> None:
        (self.folder / "next").write_text(str(mib))
        (self.folder / "next").rename(self.folder / "others")

    def used_mib(self) -> list[int]:
        """Of each, by the program that ran last."""
        return [int(it) for it in eventually(lambda: (self.folder / "used").read_text().split(), "a card is in use")]


def nvidia_stub(folder: Path, source: str) -> list[str]:
    """What goes before a command, so that its driver is this C `source`."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", folder / "libcuda.so", "-xc", "-"], input=source, text=True, check=True
    )
    return ["env", f"LD_LIBRARY_PATH={folder}"]
