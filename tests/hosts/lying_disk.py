"""A planted fault: log nodes whose syncs do nothing for a moment before a power cut. The binary is unchanged."""

import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from lab import run

# Well under a slot. If the log forgot that a slot was final, chain nodes would refuse to follow it.
LIES_S = 0.5


class LyingDisk:
    def __init__(self, root: Path) -> None:
        library, self.sign = root / "lying_disk.so", root / "syncs-fail"
        run("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c"))
        self.wrapper = ["env", f"LD_PRELOAD={library}", f"SYNCS_FAIL_WHILE={self.sign}"]

    @contextlib.contextmanager
    def lying(self, final_slot: Callable[[], int]) -> Iterator[None]:
        """Starts to lie just after a slot has become final."""
        before = final_slot()
        while final_slot() == before:
            time.sleep(0.02)
        self.sign.touch()
        time.sleep(LIES_S)
        yield
        self.sign.unlink()
