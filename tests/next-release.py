#!/usr/bin/env python3
"""Builds a stand-in for the next release from a changed copy of the source, and prints the program's path.

It has newer rules and a command that only they allow. Each request, and Raft's snapshot, has a field that this release
lacks. To be quick, it shares this build's libraries, and optimises only the crates that execute transactions.
"""

import fcntl
import os
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TARGET = (ROOT / os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
COPY = TARGET / "next-release"

# By file: a pattern that must match, and what replaces its first match.
CHANGES: dict[str, tuple[str, str]] = {
    "Cargo.toml": (r'(?m)^(version = "[^"]*)', r"\1+next"),
    # As an example it takes the same features of each library as the tests do.
    "crates/cli/Cargo.toml": (r"\Z", '\n[[example]]\nname = "flotilla-next"\npath = "src/main.rs"\n'),
    "crates/protocol/src/rules.rs": (r"NEWEST: Self = Self::\w+", r"\g<0>.next()"),
    "crates/log/src/ledger/command.rs": (r"(?s)(pub enum Command \{.*?)\n\}", r"\1 Added }"),
    "crates/log/src/ledger/mod.rs": (r"Command::Archived", r"Command::Added => Ok(Applied::Done), \g<0>"),
    "crates/log/src/ledger/stream.rs": (r"Command::Verdicts", r"Command::Added | \g<0>"),
    "crates/log-server/src/server/routes/leader.rs": (r"Command::Archived", r"Command::Added => true, \g<0>"),
    "crates/log/src/members.rs": (
        r"node.net.version.raise\(network\);",
        r"""\g<0> if node.net.version.has_reached(Rules::NEWEST) && log.propose(Command::Added).await.is_ok() {
            tracing::info!("the log took the added command");
        }""",
    ),
}
OPTIMISED = ["engine", "machine", "protocol", "signatures", "trie", "verifier"]
ANSWERS = ["Ledger", "News", "Work", "Duties", "Refused"]


def changed(name: str, text: str) -> str:
    if name in CHANGES:
        text, count = re.subn(*CHANGES[name], text, count=1)
        if count == 0:
            sys.exit(f"{name} no longer matches {CHANGES[name][0]}")
    messages = re.findall(r"request!\(\s*(\w+),", text)
    if messages or name == "crates/log/src/ledger/mod.rs":
        # On a struct, serde writes a tag as one more field.
        declaration = rf"(?m)^(?=(pub\S* )?struct ({'|'.join(messages + ANSWERS)}) \{{)"
        text = re.sub(declaration, '#[serde(tag = "added")] ', text)
    return text


def copy(source: Path) -> None:
    name, content = source.relative_to(ROOT), source.read_bytes()
    if source.suffix in (".rs", ".toml"):
        content = changed(str(name), content.decode()).encode()
    path = COPY / name
    # Cargo builds again whatever has been written to.
    if not path.exists() or path.read_bytes() != content:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def main() -> None:
    COPY.mkdir(parents=True, exist_ok=True)
    # Several tests may ask at once. It is held until the process ends.
    fcntl.flock(os.open(COPY, os.O_RDONLY), fcntl.LOCK_EX)
    for pattern in ["Cargo.*", "crates/**/*", "contracts/*.sol", "contracts/*/compiled.json"]:
        for source in filter(Path.is_file, ROOT.glob(pattern)):
            copy(source)
    for path in COPY.glob("crates/**/*.rs"):
        if not (ROOT / path.relative_to(COPY)).exists():
            path.unlink()
    settings = [f"--config=profile.dev.{it}" for it in ["opt-level=0", "debug=false", "incremental=false"]]
    settings += [f"--config=profile.dev.package.flotilla-{it}.opt-level=1" for it in OPTIMISED]
    build = ["cargo", "build", "--offline", "--workspace", "--example=flotilla-next", f"--target-dir={TARGET}"]
    # Cargo sets these for a test. Some libraries would be built again on seeing them.
    env = {key: it for key, it in os.environ.items() if not key.startswith(("CARGO_PKG", "CARGO_MANIFEST", "OUT_DIR"))}
    subprocess.run([*build, *settings], cwd=COPY, env=env, check=True)
    print(TARGET / "debug/examples/flotilla-next")


if __name__ == "__main__":
    main()
