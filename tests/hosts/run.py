#!/usr/bin/env python3
"""Runs a workload on a dozen test hosts through power cuts, partitions and lost disks, and checks every promise."""

import argparse
import contextlib
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster
from faults import Faults
from lab import Delay, Lab, Links, run
from lying_disk import LyingDisk

LAYOUT = [(8, ["builder"])] * 2 + [(4, ["gateway"])] * 2 + [(2, ["log"])] * 5 + [(6, ["chain", "verifier"])] * 3
# Load before the first fault, between faults, and left over for the last fault and the calm after it.
WARM_UP_S, CALM_S, TAIL_S = 10, 3, 25
EVERY_KIND = [
    "power_loss:builder",
    "mute:log_leader",
    "destroy:chain",
    "deaf:builder",
    "power_loss:all",
    "destroy:log_leader",
    "reorg",
    "mute:builder",
    "deaf:log_leader",
    "partition:gateway",
    "power_loss:builder+log_leader",
]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("flotilla", type=Path, help="the binary")
    parser.add_argument("--rate", type=int, default=1000, help="transactions a second")
    parser.add_argument("--seconds", type=int, default=130, help="length of the load")
    parser.add_argument("--users", type=int, default=20_000, help="at most 2,000,000")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31), help="for traffic and faults")
    parser.add_argument("--faults", nargs="*", default=EVERY_KIND, help="KIND:TARGET[+TARGET], reorg, or random")
    parser.add_argument("--link", type=int, default=35, help="MB/s from one host to another")
    parser.add_argument("--zones-ms", type=float, help="make three zones, with this round trip between any two")
    parser.add_argument("--uniswap", type=Path, help="node_modules with Uniswap's bytecode")
    parser.add_argument("--dir", type=Path, help="keep logs, the history and the reports in this new folder")
    parser.add_argument("--without-fsync", action="store_true", help="plant a fault, which must fail the run")
    return parser.parse_args()


def disturb(faults: Faults, listed: list[str], until: float) -> None:
    while listed and time.time() < until:
        faults.inject(faults.draw() if listed[0] == "random" else listed.pop(0))
        time.sleep(CALM_S)
    if listed and listed != ["random"]:
        raise TimeoutError(f"the load was too short for {listed}")


def test(options: argparse.Namespace, lab: Lab, root: Path) -> int:
    lab.prove_power_loss()
    log_disk = LyingDisk(root) if options.without_fsync else None
    cluster = Cluster(lab, LAYOUT, options.flotilla.resolve(), root, log_disk)
    cluster.start(options.users, options.uniswap, ["--hot", "7=4"])

    start = int(time.time()) + 5
    faults = Faults(cluster, options.seed)
    with subprocess.Popen(cluster.load_command(options, start)) as load:
        try:
            time.sleep(start + WARM_UP_S - time.time())
            disturb(faults, list(options.faults), start + options.seconds - TAIL_S)
        except BaseException:
            load.kill()
            raise

    history = cluster.dir / "history"
    if faults.notes:
        (root / "faults.toml").write_text("".join(note.toml() for note in faults.notes))
        run(cluster.flotilla, "mark", history, root / "faults.toml")
    print(run(cluster.flotilla, "report", history, "--report", root / "report.json"), flush=True)
    check = subprocess.run(cluster.command("check", "--report", root / "check.json"), check=False)
    return load.returncode or check.returncode


def main() -> int:
    options = arguments()
    print(f"seed {options.seed}", flush=True)
    with contextlib.ExitStack() as stack:
        root = options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        root.mkdir(exist_ok=not options.dir)
        zone_delay = None if options.zones_ms is None else Delay(root, options.zones_ms / 2, 0, 0)
        lab = Lab(len(LAYOUT), root, Links(options.link, zone_delay=zone_delay))
        return test(options, stack.enter_context(lab), root)


if __name__ == "__main__":
    sys.exit(main())
