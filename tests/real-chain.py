#!/usr/bin/env python3
"""Imports a made-up chain to an S3 server, loads a network that starts from it, and escapes with every node off.

Meanwhile five attesters, an indexer, a history server and a deposit watcher must keep up. It prints each step's time and
memory. First run `npm ci --prefix contracts/bridge` and `cargo build --release --example dump`, and put `weed` in PATH.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

CHAIN, HEIGHT = 2, 20_000_000
PORT, HISTORY_PORT = 8545, 9545
# SeaweedFS names files in /tmp by its ports, so servers in different network namespaces must not share them.
S3_PORT = random.randrange(9600, 16_000, 8)
GATEWAY, ANVIL = f"http://127.0.0.1:{PORT}/chain/{CHAIN}", f"http://127.0.0.1:{PORT + 900}"
ATTESTERS = [f"http://127.0.0.1:{PORT + 901 + number}" for number in range(5)]
# The key of the dump's one user.
KEY, HOLDER = "0x" + "11" * 32, "0x19e7e376e7c213b7e7e7e46cc70a5dd086daff2a"
# As in crates/import/examples/dump.rs.
SPREAD = 0x9E3779B97F4A7C15F39CC0605CEDC8341082276BF3A27251F86C6A11D0C18E95
FILL = 0x6A09E667F3BCC908B2FB1366EA957D3E3ADEC17512775099DA2F590B0667322B
VARIANTS, LARGE_SLOTS, SMALL_SLOTS = 7, 200_000, 20
# Passes its value and its last two arguments to the account whose number is the first, and fails if that does.
CALLER = f"365f5f375f5f60406024346004357f{SPREAD:064x}025af1155f5700"
SAMPLES = 5_000


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("flotilla", type=Path, help="the binary")
    parser.add_argument("dump", type=Path, help="the example that makes the dump")
    parser.add_argument("--gb", type=float, default=0.2, help="the chain's size, as --state-gb counts it")
    parser.add_argument("--shards", type=int, default=1, help="of the imported chain")
    parser.add_argument("--rate", type=int, default=2_000, help="transactions a second")
    parser.add_argument("--seconds", type=int, default=60, help="length of the load")
    parser.add_argument("--store", type=Path, required=True, help="a folder for the S3 server, with room for the state")
    parser.add_argument("--dir", type=Path, required=True, help="a folder for all else, with room for 1.5 times that")
    return parser.parse_args()


def fetch(url: str, body: bytes | None = None) -> str:
    with urllib.request.urlopen(urllib.request.Request(url, body, {"content-type": "application/json"}), timeout=60) as reply:
        return str(reply.read().decode())


def rpc(url: str, method: str, *params: object) -> Any:
    reply = json.loads(fetch(url, json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()))
    if "error" in reply:
        raise OSError(reply["error"])
    return reply["result"]


def until(attempt: Callable[[], Any]) -> Any:
    while True:
        with contextlib.suppress(OSError):
            if outcome := attempt():
                return outcome
        time.sleep(0.2)


def read(method: str, *params: object) -> Any:
    return until(lambda: rpc(GATEWAY, method, *params))


def s3(prefix: str) -> str:
    return f"s3://records/{prefix}?endpoint=http://127.0.0.1:{S3_PORT}&region=local"


def filer(method: str, folder: str) -> bytes:
    """Asks the S3 server's file interface, which needs no keys."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", S3_PORT + 1)) as connection:
        connection.request(method, f"/buckets/records/{folder}?limit=1", headers={"accept": "application/json"})
        return connection.getresponse().read()


def number_of(account: str) -> int:
    return int(account, 16) * pow(SPREAD, -1, 2**160) % 2**160


def usage(pid: int) -> str:
    status, stat = Path(f"/proc/{pid}/status").read_text(), Path(f"/proc/{pid}/stat").read_text().split()
    peak, own = (int(re.findall(rf"{name}:\s+(\d+)", status)[0]) >> 10 for name in ["VmHWM", "RssAnon"])
    return f"{(int(stat[13]) + int(stat[14])) / os.sysconf('SC_CLK_TCK'):.0f} s of CPU, {peak} MiB at most, {own} MiB now without files"


@contextlib.contextmanager
def timed(step: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{step}: {time.monotonic() - start:.1f} s", flush=True)


class Watcher:
    """Follows the guide to deposits."""

    def __init__(self) -> None:
        self.cursor: str | None = None
        self.next_block = 0
        self.names: set[tuple[str, str, str]] = set()
        self.gains: Counter[tuple[str | None, str]] = Counter()

    def catch_up(self) -> int:
        while True:
            page = rpc(f"http://127.0.0.1:{HISTORY_PORT}/any", "flotilla_getPaymentsAfter", {}, self.cursor)
            for payment in page["payments"]:
                name = (payment["chainId"], payment["transactionHash"], payment["index"])
                assert name not in self.names, f"{name} came twice"
                self.names.add(name)
                self.gains[payment["token"], payment["to"]] += int(payment["value"], 16)
                self.gains[payment["token"], payment["from"]] -= int(payment["value"], 16)
            self.cursor, self.next_block = page["cursor"], int(page["nextBlock"], 16)
            if not page["hasMore"]:
                return self.next_block - 1


class Trial:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.options, self.stack, self.dir = options, stack, Path(options.dir)
        self.net = self.dir / "net"
        self.user = ["--dir", self.net, "--key", self.dir / "user.key"]
        (self.dir / "user.key").write_text(KEY)

    def start(self, name: str, *command: object, **more: Any) -> subprocess.Popen[bytes]:
        with (self.dir / f"{name}.log").open("w") as log:
            child = subprocess.Popen([str(part) for part in command], **{"stdout": log, "stderr": log, **more})
        self.stack.callback(child.wait)
        self.stack.callback(child.terminate)
        return child

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text()

    def wait_for(self, name: str, child: subprocess.Popen[bytes], line: str) -> None:
        until(lambda: re.search(f"^{line}", self.log(name), re.MULTILINE) or child.poll() is not None)
        assert child.poll() is None, self.log(name)

    def serve(self, name: str, *flags: object) -> subprocess.Popen[bytes]:
        with timed(f"{name} is ready"):
            child = self.start(name, self.options.flotilla, name, *flags)
            self.wait_for(name, child, "ready")
        return child

    def finish(self, name: str, *flags: object, **more: Any) -> None:
        start = time.monotonic()
        _, status, used = os.wait4(self.start(name, self.options.flotilla, *flags, **more).pid, 0)
        assert status == 0, self.log(name)
        # The peak is never below this script's own size.
        cpu, peak = used.ru_utime + used.ru_stime, used.ru_maxrss >> 10
        print(f"{name}: {time.monotonic() - start:.1f} s, {cpu:.0f} s of CPU, {peak} MiB at most", flush=True)

    def start_s3(self) -> None:
        keys = {"AWS_ACCESS_KEY_ID": "flotilla", "AWS_SECRET_ACCESS_KEY": "only-for-this-test", "AWS_SESSION_TOKEN": ""}
        os.environ.update(keys)
        credentials = {"accessKey": keys["AWS_ACCESS_KEY_ID"], "secretKey": keys["AWS_SECRET_ACCESS_KEY"]}
        identity = {"name": "test", "actions": ["Read", "Write", "List"], "credentials": [credentials]}
        (self.options.store / "users.json").write_text(json.dumps({"identities": [identity]}))
        flags = "-s3 -s3.config=users.json -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -volume.max=400"
        flags += " -master.volumeSizeLimitMB=256 -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock"
        for place, name in enumerate(["s3", "filer", "master", "volume"]):
            flags += f" -{name}.port={S3_PORT + place} -{name}.port.grpc={S3_PORT + 4 + place}"
        self.stack.callback(self.start("weed", "weed", "server", *flags.split(), cwd=self.options.store).kill)
        until(lambda: fetch(f"http://127.0.0.1:{S3_PORT}/status") is not None and filer("POST", ""))

    def dump(self) -> Any:
        with (self.dir / "plan.json").open() as plan:
            return self.start("dump", self.options.dump, "write", stdin=plan, stdout=subprocess.PIPE).stdout

    def import_chain(self) -> None:
        """The first run is killed once it has stored something, or after a minute."""
        flags = ["import", "-", "--chain", CHAIN, "--block", HEIGHT, "--to", s3("state"), "--scratch", self.dir]
        with self.dump() as dump, timed("an import is killed"):
            child, end = self.start("killed", self.options.flotilla, *flags, stdin=dump), time.monotonic() + 60
            until(lambda: b"FullPath" in filer("GET", f"state/imported/{CHAIN}/leaves/") or time.monotonic() > end)
            child.kill()
            assert child.wait() == -signal.SIGKILL, self.log("killed")
        with self.dump() as dump:
            self.finish("import", *flags, stdin=dump)
        print(self.log("import").splitlines()[-3], flush=True)

    def write_workload(self, plan: dict[str, int]) -> Path:
        inputs = [{"name": name, "type": "uint256"} for name in ["account", "from", "to"]]
        abi = [{"type": "function", "name": "pay", "stateMutability": "payable", "inputs": inputs, "outputs": []}]
        size = len(CALLER) // 2
        (self.dir / "caller.json").write_text(json.dumps({"abi": abi, "bytecode": f"0x60{size:02x}8060095f395ff3{CALLER}"}))
        text = 'name = "imported"\nseed = 1\nchains = 2\nusers = 50000\n[[contract]]\nname = "caller"\nartifact = "caller.json"\n'
        text += f"[[phase]]\nseconds = {self.options.seconds}\nrate = {self.options.rate}\nuser_skew = 0.5\n"
        first = 1
        for last, slots in [(1, plan["huge_slots"]), (plan["last_large"], LARGE_SLOTS), (plan["last_small"], SMALL_SLOTS), (plan["last_plain"], 0)]:
            half = max(1, slots // 2)
            args = [f"$uniform({low},{high})" for low, high in [(first, last), (1, half), (half + 1, 2 * half)]]
            text += f'[[phase.mix]]\nkind = "call"\nshare = 0.25\ncontract = "caller"\nchain = {CHAIN}\nfunction = "pay"\n'
            text += f"args = {json.dumps(args)}\nvalue = {int(slots == 0)}\n"
            first = last + 1
        (self.dir / "load.toml").write_text(text)
        return self.dir / "load.toml"

    def load(self, workload: Path, plan: dict[str, int]) -> None:
        watcher, report, lags = Watcher(), self.dir / "report.json", []
        load = self.start("load", self.options.flotilla, "load", workload, "--dir", self.net, "--report", report)
        while load.poll() is None:
            with contextlib.suppress(OSError):
                final = final_block()
                with contextlib.suppress(OSError):
                    watcher.catch_up()
                lags.append((final - min(int(fetch(f"{url}/slot")) for url in ATTESTERS), final + 1 - watcher.next_block))
            time.sleep(1)
        assert load.returncode == 0, self.log("load")
        figures, final = json.loads(report.read_text()), final_block()
        print({name: figures[name] for name in ["sent", "succeeded", "reverted", "refused", "unanswered", "unfinal", "receipt_ms"]})
        for name, behind in zip(["the slowest attester", "the watcher"], map(sorted, zip(*lags, strict=True)), strict=True):
            print(f"{name} was {behind[len(behind) // 2]} slots behind finality, and {behind[-1]} at most")
        until(lambda: watcher.catch_up() >= final)
        print(f"the watcher had {len(watcher.names)} payments", flush=True)
        assert len({name[1] for name in watcher.names}) == figures["succeeded"] > 0 == figures["reverted"]
        imported = [(token, holder) for token, holder in watcher.gains if token or number_of(holder) <= plan["last_plain"]]
        for token, holder in random.sample(imported, min(SAMPLES, len(imported))):
            if token:
                before = (int(holder, 16) * FILL + number_of(token) % VARIANTS) % 2**256
                now = read("eth_getStorageAt", token, f"0x{int(holder, 16) * SPREAD % 2**256:064x}", "finalized")
            else:
                before, now = number_of(holder), read("eth_getBalance", holder, "finalized")
            assert int(now, 16) == before + watcher.gains[token, holder], f"{holder} has {now} of {token}"

    def escape(self, processes: dict[str, int]) -> None:
        """The user has its imported coin and a deposit, of which only the second is in any record."""
        rpc(ANVIL, "anvil_setBalance", HOLDER, hex(10**19))
        self.finish("deposit", "bridge", "deposit", "--chain", CHAIN, "--amount", 10**17, *self.user)
        until(lambda: int(rpc(GATEWAY, "eth_getBalance", HOLDER, "finalized"), 16) == 6 * 10**17)
        portal, final = json.loads((self.net / "bridge.json").read_text())["portal"], final_block()
        until(lambda: checkpointed_block(portal) >= final)
        for name, pid in processes.items():
            print(f"{name}: {usage(pid)}", flush=True)
            os.kill(pid, signal.SIGKILL)
        self.finish("ping", "bridge", "ping", *self.user)
        rpc(ANVIL, "evm_increaseTime", 8 * 86_400)
        rpc(ANVIL, "evm_mine")
        before = int(rpc(ANVIL, "eth_getBalance", portal, "latest"), 16)
        self.finish("escape", "bridge", "escape", "--chain", CHAIN, "--archive", s3("archive"), "--scratch", self.dir, *self.user)
        assert before - int(rpc(ANVIL, "eth_getBalance", portal, "latest"), 16) == 6 * 10**17

    def run(self) -> None:
        self.start_s3()
        if not (self.dir / "plan.json").exists():
            (self.dir / "plan.json").write_bytes(subprocess.check_output([self.options.dump, "plan", str(self.options.gb), HOLDER]))
        if not (self.dir / "import.log").exists():
            self.import_chain()
        plan = json.loads((self.dir / "plan.json").read_text())
        workload = self.write_workload(plan)
        places = ["--state", s3("state"), "--archive", s3("archive"), "--exports", s3("public")]
        nodes = ["--copies", 1, "--chain-nodes", 2, "--gateways", 1, "--builders", 1, "--verifiers", 2, "--hot", f"{CHAIN}={self.options.shards}"]
        self.serve("up", "--dir", self.net, "--bridge", "--workload", workload, *places, *nodes)
        processes = {"index": self.serve("index", "--exports", s3("public"), "--to", s3("public")).pid}
        processes["history"] = self.serve("history", "--archive", s3("archive"), "--index", s3("public"), "--port", HISTORY_PORT).pid
        with timed("the attesters have caught up"):
            until(lambda: all(int(fetch(f"{url}/slot")) >= final_block() - 4 for url in ATTESTERS))
        self.load(workload, plan)
        listed = json.loads((self.net / "cluster.json").read_text())["nodes"] + json.loads((self.net / "bridge/processes.json").read_text())
        self.escape(processes | {process["name"]: process["pid"] for process in listed})


def final_block() -> int:
    return int(read("eth_getBlockByNumber", "finalized", False)["number"], 16)


def checkpointed_block(portal: str) -> int:
    def call(signature: str, words: str = "") -> str:
        data = rpc(ANVIL, "web3_sha3", "0x" + signature.encode().hex())[:10] + words
        return str(rpc(ANVIL, "eth_call", {"to": portal, "data": data}, "latest"))[2:66]

    return int(call("checkpoints(uint256)", call("lastCheckpoint()")), 16)


def main() -> None:
    options = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.environ["FLOTILLA_BRIDGE_CONTRACTS"] = str(Path(__file__).resolve().parent.parent / "contracts/bridge")
    for folder in [options.dir, options.store]:
        folder.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        Trial(options, stack).run()


if __name__ == "__main__":
    main()
