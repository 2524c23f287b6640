"""What can happen to test hosts, noted in the form that `flotilla mark` takes."""

import contextlib
import json
import random
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass

from cluster import Cluster
from lab import Host, run

LASTS_S = 3.0
RECOVERY_S = 60.0
PARTITIONS = ["partition", "deaf", "mute"]
KINDS = ["power_loss", "destroy", *PARTITIONS]
TARGETS = ["builder", "standby", "log_leader", "log_follower", "gateway", "chain"]


@dataclass
class Note:
    kind: str
    target: str
    node: str
    start: float
    applied: float
    undone: float

    def toml(self) -> str:
        return "[[fault]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in asdict(self).items())


class Faults:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.notes: list[Note] = []

    def draw(self) -> str:
        single = [f"{kind}:{target}" for kind in KINDS for target in TARGETS]
        return self.random.choice([*single, *["reorg", "power_loss:all", "power_loss:builder+log_leader"] * 3])

    def inject(self, fault: str) -> None:
        """Makes `KIND:TARGET[+TARGET]` or `reorg` happen, undoes it, and waits until every node is ready again."""
        kind, _, targets = fault.partition(":")
        victims = self.pick(targets)
        hosts = list(dict.fromkeys(self.cluster.host_of[node] for node in victims))
        start = time.time()
        applied, undo = self.apply(kind, hosts)
        time.sleep(LASTS_S)
        undo()
        self.cluster.settled(RECOVERY_S)
        undone = time.time()
        print(f"{fault:34} every node ready {undone - start:4.1f} s after it began", flush=True)
        if targets in ("all", ""):
            victims = {"": targets}
        self.notes += [Note(kind, target, node, start, applied, undone) for node, target in victims.items()]

    def pick(self, targets: str) -> dict[str, str]:
        """The nodes that these targets name now, each with its target."""
        if targets == "all":
            return dict.fromkeys(self.cluster.host_of, targets)
        status = self.cluster.settled(RECOVERY_S)
        leaders = {"builder": status["active_builder"], "log_leader": status["log_leader"]}
        if targets.startswith("zone_of_"):
            zone = self.cluster.host_of[leaders[targets.removeprefix("zone_of_")]].zone
            if zone is None:
                raise ValueError(f"{targets} needs --zones-ms")
            jobs = {name: target for target, name in leaders.items()}
            return {name: jobs.get(name, "") for name, host in self.cluster.host_of.items() if host.zone == zone}

        def node(target: str) -> str:
            role = {"standby": "builder", "log_follower": "log"}.get(target, target)
            followers = [node for node in self.cluster.nodes(role) if node not in leaders.values()]
            return leaders.get(target) or self.random.choice(followers)

        return {node(target): target for target in targets.split("+") if target}

    def final_slot(self) -> int:
        return int(self.cluster.settled(RECOVERY_S)["final_slot"])

    def apply(self, kind: str, victims: list[Host]) -> tuple[float, Callable[[], None]]:
        """Returns the time by which the fault had taken effect, and what undoes it."""
        lab = self.cluster.lab
        if kind == "reorg":
            run(*self.cluster.command("reorg", "--depth", "3"))
            return time.time(), lambda: None
        if kind in PARTITIONS:
            others = [host for host in lab.hosts if host not in victims]
            for host in victims:
                host.cut_off(others, inbound=kind != "mute", outbound=kind != "deaf")

            def heal() -> None:
                for host in victims:
                    host.cut_off([], inbound=False, outbound=False)

            return time.time(), heal
        if kind not in KINDS:
            raise ValueError(f"unknown fault {kind}")
        disk = self.cluster.log_disk
        with disk.lying(self.final_slot) if disk else contextlib.nullcontext():
            lab.unplug(victims)
            applied = time.time()
            lab.cut_power(victims)
        if kind == "destroy":
            for host in victims:
                host.new_disk()
        return applied, lambda: self.cluster.boot(victims)
