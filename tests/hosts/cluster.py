"""A planned cluster on test hosts."""

import argparse
import json
import subprocess
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from lab import Host, Lab, run
from lying_disk import LyingDisk

WORKLOAD = Path(__file__).parents[2] / "workloads/tidewater.toml"
# Cores and roles of each host.
Layout = list[tuple[int, list[str]]]


class Cluster:
    def __init__(self, lab: Lab, layout: Layout, flotilla: Path, root: Path, log_disk: LyingDisk | None) -> None:
        self.lab = lab
        self.flotilla = flotilla
        self.root = root
        self.dir = root / "cluster"
        self.layout = layout
        self.log_disk = log_disk
        self.host_of: dict[str, Host] = {}

    def start(self, users: int, uniswap: Path | None, sharding: Sequence[str]) -> None:
        """Plans the cluster, boots it on new disks, and waits until it is ready."""
        pools: list[str | Path] = ["--uniswap", uniswap] if uniswap else []
        self.plan(["--users", str(users), "--state-gb", "0.002", "--copies", "2", *sharding, *pools])
        for host in self.lab.hosts:
            host.new_disk()
        self.boot(self.lab.hosts)
        self.settled(300)

    def plan(self, flags: Sequence[str | Path]) -> None:
        machines = self.root / "machines.toml"
        machines.write_text(
            "".join(
                f'[[machine]]\nhost = "{host.address}"\ncores = {cores}\nmemory_gib = {4 * cores}\n'
                f"roles = {json.dumps(roles)}\n" + (f'zone = "{host.zone}"\n' if host.zone else "")
                for host, (cores, roles) in zip(self.lab.hosts, self.layout, strict=True)
            )
        )
        by_address = {host.address: host for host in self.lab.hosts}
        for line in run(self.flotilla, "plan", machines, "--dir", self.dir, *flags).splitlines():
            address, *nodes = line.split()
            self.host_of |= dict.fromkeys(nodes, by_address[address])

    def nodes(self, role: str) -> list[str]:
        return [node for node in self.host_of if node.startswith(role)]

    def boot(self, hosts: Iterable[Host]) -> None:
        for host in hosts:
            host.power_on()
            host.cap_links(peer.address for peer in self.lab.hosts)
            for node in (node for node, home in self.host_of.items() if home is host):
                flags = ["--dir", str(self.dir), "--name", node, "--data-dir", str(host.disk / node)]
                wrapper = self.log_disk.wrapper if self.log_disk and node in self.nodes("log") else []
                host.start([*wrapper, self.flotilla, "node", *flags], self.root / f"{node}.log")

    def command(self, *arguments: str | Path) -> list[str | Path]:
        """A command of the operator's or a client's."""
        return [*self.lab.as_client, self.flotilla, *arguments, "--dir", self.dir]

    def load_command(self, options: argparse.Namespace, start: int, *flags: str | Path) -> list[str | Path]:
        shape = {"scale": options.users / 2e6, "rate": options.rate, "seconds": options.seconds, "seed": options.seed}
        return self.command("load", WORKLOAD, f"--start-at={start}", *(f"--{k}={v}" for k, v in shape.items()), *flags)

    def settled(self, patience_s: float) -> dict[str, Any]:
        """The status, once every node is ready and a builder leads."""
        deadline = time.monotonic() + patience_s
        while True:
            answer = subprocess.run(self.command("status", "--json"), capture_output=True, text=True, check=False)
            if answer.returncode == 0:
                status: dict[str, Any] = json.loads(answer.stdout)
                if status["active_builder"] and all(node["state"] == "ready" for node in status["nodes"]):
                    return status
            if time.monotonic() > deadline:
                for node in self.host_of:
                    print(node, *(self.root / f"{node}.log").read_text().splitlines()[-8:], sep="\n  ", flush=True)
                raise TimeoutError(f"not every node was ready in {patience_s} s: {answer.stdout}{answer.stderr}")
            time.sleep(0.2)
