#!/usr/bin/env python3
"""Times a workload on hundreds of chain nodes, over links with a cap, delay and loss, and counts each role's traffic."""

import argparse
import contextlib
import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import WORKLOAD, Cluster, Layout
from lab import Delay, Lab, Links

CHAIN_HOSTS = 8
ROLES = ["builder", "gateway", "log", "verifier", "chain"]
IDLE_S = 5


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("flotilla", type=Path, help="the binary")
    parser.add_argument("--chain-nodes", type=int, default=256, choices=[8, 64, 128, 256, 512])
    parser.add_argument("--gateways", type=int, default=4, help="all but two only send")
    parser.add_argument("--rate", type=int, default=10_000, help="transactions a second")
    parser.add_argument("--seconds", type=int, default=40, help="length of the load")
    parser.add_argument("--users", type=int, default=500_000, help="at most 2,000,000")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--link", type=int, default=35, help="MB/s from one host to another")
    parser.add_argument("--host-link", type=int, default=56, help="MB/s from one host in all")
    parser.add_argument("--delay-ms", type=float, default=1, help="from one host to another")
    parser.add_argument("--jitter-ms", type=float, default=1, help="the most that is added to that")
    parser.add_argument("--loss", type=float, default=0.0001, help="the share of packets that is lost")
    parser.add_argument("--uniswap", type=Path, help="node_modules with Uniswap's bytecode")
    parser.add_argument("--dir", type=Path, help="keep logs, the history and the reports in this new folder")
    return parser.parse_args()


def layout(chain_nodes: int, gateways: int) -> Layout:
    others = ["builder"] * 2 + ["gateway"] * gateways + ["log"] * 5 + ["verifier"] * 3
    return [(4, [role]) for role in others] + [(4, ["chain"] * (chain_nodes // CHAIN_HOSTS))] * CHAIN_HOSTS


def print_traffic(cluster: Cluster, label: str, seconds: float) -> None:
    """Watches what leaves each role's busiest host, with TCP's own packets and those for clients."""
    before = {host: host.sent() for host in cluster.lab.hosts}
    time.sleep(seconds)
    rates = {
        host: [(new - old) / seconds for new, old in zip(host.sent(), before[host], strict=True)] for host in before
    }
    for role in ROLES:
        size, packets = max(rates[cluster.host_of[node]] for node in cluster.nodes(role))
        print(f"{label:<7}{role:<9}{size / 1e6:7.2f} MB/s{packets:8.0f} packets/s", flush=True)


def bench(options: argparse.Namespace, cluster: Cluster) -> int:
    shards = max(1, options.chain_nodes // 64)
    cluster.start(options.users, options.uniswap, ["--shards", str(shards)])
    time.sleep(IDLE_S)
    print_traffic(cluster, "idle", IDLE_S)

    start, report = int(time.time()) + 10, cluster.root / "report.json"
    with subprocess.Popen(cluster.load_command(options, start, "--report", report)) as load:
        time.sleep(max(0, start + options.seconds / 4 - time.time()))
        print_traffic(cluster, "loaded", options.seconds / 2)
    if load.returncode:
        return load.returncode
    figures = json.loads(report.read_text())
    for role in ["builder", "log"]:
        print(
            f"{role} output: {figures['sent_bytes_per_tx'][role] / figures['record_bytes_per_tx']:.2f} times the frames"
        )
    return subprocess.run(cluster.command("check"), check=False).returncode


def main() -> int:
    options = arguments()
    print(f"{WORKLOAD.name}, seed {options.seed}", flush=True)
    with contextlib.ExitStack() as stack:
        root = options.dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        root.mkdir(exist_ok=not options.dir)
        links = Links(options.link, options.host_link, Delay(root, options.delay_ms, options.jitter_ms, options.loss))
        machines = layout(options.chain_nodes, options.gateways)
        lab = stack.enter_context(Lab(len(machines), root, links))
        return bench(options, Cluster(lab, machines, options.flotilla.resolve(), root, None))


if __name__ == "__main__":
    sys.exit(main())
