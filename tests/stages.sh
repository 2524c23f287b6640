# shellcheck shell=bash
# What tests/run, tests/quick and .ci/run share. They source it from the repository's root.

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
export PATH=$PATH:$target/tools/bin:$target/seaweedfs/bin:$target/prometheus/bin

scratch=$(mktemp -d)
touch "$scratch/stages"

# stage NAME COMMAND...: runs it with its name before each line, and notes its time. Stages run side by side with `&`.
stage() {
  local began=$SECONDS result=ok
  "${@:2}" 2>&1 | sed --unbuffered "s/^/$1: /" || result=FAILED
  printf '%-14s %5d s, from %4d s  %s\n' "$1" $((SECONDS - began)) "$began" $result >>"$scratch/stages"
}

# Waits for the stages that are running, and fails if any stage so far has.
passed() {
  wait
  ! grep --quiet FAILED "$scratch/stages"
}

trap 'echo; cat "$scratch/stages"; echo "$0 took $SECONDS s"; rm -rf "$scratch"' EXIT

# One selection of packages throughout, so that everything is compiled once.
nextest() { cargo nextest run --locked --workspace --tests "$@"; }
