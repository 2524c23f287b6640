"""Test hosts on one Linux machine, each with its own network namespace and file system. Needs root.

The namespaces have no route out. Clients run in the switch's namespace, which no fault touches.
"""

import contextlib
import fcntl
import json
import os
import struct
import subprocess
import sys
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

# From linux/fs.h: stop the file system at once, and write neither its cached data nor its journal.
FS_IOC_SHUTDOWN = 0x8004587D
FS_SHUTDOWN_FLAGS_NOLOGFLUSH = 2
# From linux/if_tun.h: make a TAP device, whose packets have no prefix.
TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x2, 0x1000

SUBNET = "198.18.0"  # Set aside for tests by RFC 2544.
DISK_BYTES = 32 << 30  # Sparse.
ZONES = ["zone0", "zone1", "zone2"]


def run(*command: str | Path, stdin: str | None = None) -> str:
    return subprocess.run(command, input=stdin, text=True, check=True, stdout=subprocess.PIPE).stdout


def ip(namespace: str, *commands: str) -> None:
    run("ip", "-netns", namespace, "-batch", "-", stdin="\n".join(commands))


def forget_memory(pid: int) -> None:
    """The hosts share one /dev/shm, which no real power cut would spare."""
    with contextlib.suppress(FileNotFoundError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if (file := descriptor.readlink()).match("/dev/shm/flotilla-*"):
                    file.unlink()


def open_tap(name: str) -> int:
    """The device lasts as long as the descriptor."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
    return descriptor


class Delay:
    """Delay and loss from one host to another. Each one's link to the switch gives half."""

    def __init__(self, root: Path, delay_ms: float, jitter_ms: float, loss: float) -> None:
        self.program = root / "delay"
        self.arguments = [delay_ms * 500, jitter_ms * 500, loss / 2]
        run(
            "cc",
            "-O2",
            "-Wall",
            "-Wextra",
            "-Werror",
            "-pthread",
            "-o",
            self.program,
            Path(__file__).with_name("delay.c"),
        )

    def join(self, *ends: tuple[str, str]) -> subprocess.Popen[bytes]:
        """Links two new devices, each given by its namespace and name, until the process ends."""
        taps = []
        for namespace, device in ends:
            name = f"tap{os.getpid()}"
            taps.append(open_tap(name))
            run("ip", "link", "set", name, "netns", namespace, "name", device)
        process = subprocess.Popen([self.program, *map(str, [*taps, *self.arguments])], pass_fds=taps)
        for tap in taps:
            os.close(tap)
        return process


@dataclass(frozen=True)
class Links:
    """The caps are in MB/s: on what a host sends to each other, and to all of them together."""

    pair_cap: int
    host_cap: int = 1000
    delay: Delay | None = None
    # With this, hosts are dealt out to zones, and clients are halfway between any two.
    zone_delay: Delay | None = None


class Host:
    def __init__(self, switch: str, number: int, root: Path, links: Links) -> None:
        self.links = links
        self.switch = switch
        self.port = f"host{number}"
        self.zone = ZONES[number % len(ZONES)] if links.zone_delay else None
        self.namespace = f"{switch}-{number}"
        self.address = f"{SUBNET}.{number}"
        self.mac = f"02:00:00:00:00:{number:02x}"
        self.image = root / f"{self.port}.img"
        self.disk = root / self.port
        self.processes: list[subprocess.Popen[bytes]] = []
        self.is_on = False

    def new_disk(self) -> None:
        self.disk.mkdir(exist_ok=True)
        with self.image.open("wb") as image:
            image.truncate(DISK_BYTES)
        run("mkfs.ext4", "-q", "-J", "size=32", self.image)

    def power_on(self) -> None:
        run("mount", "-o", "loop,discard,noinit_itable", self.image, self.disk)
        run("ip", "netns", "add", self.namespace)
        self.is_on = True
        if self.links.delay:
            self.processes.append(self.links.delay.join((self.switch, self.port), (self.namespace, "eth0")))
        else:
            ip(self.switch, f"link add {self.port} type veth peer name eth0 netns {self.namespace}")
        ip(self.switch, f"link set {self.port} mtu 60000 master {self.zone or 'bridge0'} up")
        ip(
            self.namespace,
            "link set lo up",
            f"address add {self.address}/24 dev eth0",
            f"link set eth0 address {self.mac} mtu 60000 up",
        )

    def cap_links(self, peers: Iterable[str]) -> None:
        """Limits what this host sends to these addresses."""
        bursts = "burst 128k cburst 128k quantum 60000"
        commands = [
            "qdisc add dev eth0 root handle 1: htb",
            f"class add dev eth0 parent 1: classid 1:fff htb rate {self.links.host_cap}mbps {bursts}",
        ]
        for number, peer in enumerate(peers, 1):
            rates = f"rate 1mbps ceil {self.links.pair_cap}mbps"
            commands.append(f"class add dev eth0 parent 1:fff classid 1:{number:x} htb {rates} {bursts}")
            commands.append(f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {peer} flowid 1:{number:x}")
        run("tc", "-netns", self.namespace, "-batch", "-", stdin="\n".join(commands))

    def sent(self) -> tuple[int, int]:
        """The bytes and packets that have left this host since it was powered on."""
        [link] = json.loads(run("ip", "-netns", self.namespace, "-json", "-stats", "link", "show", "eth0"))
        return link["stats64"]["tx"]["bytes"], link["stats64"]["tx"]["packets"]

    def start(self, command: Sequence[str | Path], log: Path) -> None:
        # Unlike `ip netns exec`, nsenter makes no copy of the mounts, which would keep the other disks in use.
        enter = ["nsenter", f"--net=/run/netns/{self.namespace}"]
        with log.open("ab") as output:
            self.processes.append(subprocess.Popen([*enter, *command], stdout=output, stderr=output))

    def cut_off(self, peers: Sequence["Host"], *, inbound: bool, outbound: bool) -> None:
        """Has the switch drop this host's traffic with these peers, in place of any earlier such rule."""
        pairs = [(peer, self) for peer in peers if inbound] + [(self, peer) for peer in peers if outbound]
        drops = "".join(f"ip saddr {sender.address} ip daddr {receiver.address} drop;" for sender, receiver in pairs)
        table = f"table bridge {self.port}"
        rules = f"{table}; flush {table}; {table} {{ chain cut {{ type filter hook forward priority 0; {drops} }}; }}"
        run("nsenter", f"--net=/run/netns/{self.switch}", "nft", "-f", "-", stdin=rules)

    def drop_unsynced_writes(self) -> None:
        disk = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(disk, FS_IOC_SHUTDOWN, struct.pack("I", FS_SHUTDOWN_FLAGS_NOLOGFLUSH))
        os.close(disk)


class Lab:
    def __init__(self, count: int, root: Path, links: Links) -> None:
        self.switch = f"flotilla-{os.getpid()}"
        self.hosts = [Host(self.switch, number, root, links) for number in range(1, count + 1)]
        self.zone_delay = links.zone_delay
        self.zone_links: list[subprocess.Popen[bytes]] = []
        self.as_client = ["nsenter", f"--net=/run/netns/{self.switch}"]

    def __enter__(self) -> Self:
        run("ip", "netns", "add", self.switch)
        ip(
            self.switch,
            "link add bridge0 address 02:00:00:00:00:fe type bridge",
            f"address add {SUBNET}.254/24 dev bridge0",
            "link set bridge0 mtu 60000 up",
        )
        if self.zone_delay:
            for zone in ZONES:
                self.zone_links.append(self.zone_delay.join((self.switch, f"{zone}in"), (self.switch, f"{zone}out")))
                ip(
                    self.switch,
                    f"link add {zone} type bridge",
                    f"link set {zone}in mtu 60000 master {zone} up",
                    f"link set {zone}out mtu 60000 master bridge0 up",
                    f"link set {zone} mtu 60000 up",
                )
        return self

    def __exit__(self, *_: object) -> None:
        self.cut_power([host for host in self.hosts if host.is_on])
        for link in self.zone_links:
            link.kill()
            link.wait()
        run("ip", "netns", "delete", self.switch)

    def unplug(self, hosts: Sequence[Host]) -> None:
        ip(self.switch, *(f"link set {host.port} nomaster" for host in hosts))

    def cut_power(self, hosts: Sequence[Host]) -> None:
        """Peers hear nothing, not even a reset, and the disks keep only what was synced."""
        self.unplug(hosts)
        for host in hosts:
            host.drop_unsynced_writes()
        for process in (process for host in hosts for process in host.processes):
            forget_memory(process.pid)
            process.kill()
        for host in hosts:
            while host.processes:
                host.processes.pop().wait()
            run("umount", host.disk)
            if not host.links.delay:
                ip(self.switch, f"link delete {host.port}")
            run("ip", "netns", "delete", host.namespace)
            host.is_on = False

    def prove_power_loss(self) -> None:
        """Fails unless a power cut here keeps a synced file and loses an unsynced one."""
        host = self.hosts[0]
        host.new_disk()
        host.power_on()
        with (host.disk / "synced").open("w", buffering=1) as synced:
            synced.write("kept\n")
            os.fsync(synced.fileno())
        (host.disk / "unsynced").write_text("lost\n")
        self.cut_power([host])
        host.power_on()
        found = [file.read_text() for file in host.disk.glob("*synced") if file.stat().st_size]
        self.cut_power([host])
        if found != ["kept\n"]:
            sys.exit(f"a power cut must keep only the synced file, but left {found}")
