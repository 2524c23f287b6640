"""A planned cluster on a dozen test hosts."""

import json
import subprocess
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from lab import Host, Lab, run
from lying_disk import LyingDisk

# Cores and roles of each host.
LAYOUT = [(8, ["builder"])] * 2 + [(4, ["gateway"])] * 2 + [(2, ["log"])] * 5 + [(6, ["chain", "verifier"])] * 3


class Cluster:
    def __init__(self, lab: Lab, flotilla: Path, root: Path, link_mb_s: int, log_disk: LyingDisk | None) -> None:
        self.lab = lab
        self.flotilla = flotilla
        self.root = root
        self.dir = root / "cluster"
        self.link_mb_s = link_mb_s
        self.log_disk = log_disk
        self.host_of: dict[str, Host] = {}

    def plan(self, flags: Sequence[str | Path]) -> None:
        machines = self.root / "machines.toml"
        machines.write_text(
            "".join(
                f'[[machine]]\nhost = "{host.address}"\ncores = {cores}\nmemory_gib = {4 * cores}\n'
                f"roles = {json.dumps(roles)}\n"
                for host, (cores, roles) in zip(self.lab.hosts, LAYOUT, strict=True)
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
            host.cap_links((peer.address for peer in self.lab.hosts), self.link_mb_s)
            for node in (node for node, home in self.host_of.items() if home is host):
                flags = ["--dir", str(self.dir), "--name", node, "--data-dir", str(host.disk / node)]
                wrapper = self.log_disk.wrapper if self.log_disk and node in self.nodes("log") else []
                host.start([*wrapper, self.flotilla, "node", *flags], self.root / f"{node}.log")

    def command(self, *arguments: str | Path) -> list[str | Path]:
        """A command of the operator's or a client's."""
        return [*self.lab.as_client, self.flotilla, *arguments, "--dir", self.dir]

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
                raise TimeoutError(f"not every node was ready in {patience_s} s: {answer.stdout}{answer.stderr}")
            time.sleep(0.2)
