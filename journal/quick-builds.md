# Quicker builds

A clean release build took 313 s on 32 cores, two thirds of it in the last crate.

| Change | Why |
|---|---|
| Each role returns a boxed future from a function that is not generic. | The last crate compiled every role's future, Raft's core included. |
| No debug information in releases or tests. | It was 310 of the binary's 397 MB. `--profile profiling` has it. |
| The log's server is a crate of its own. | Four large crates waited for it. |
| Tokio's cfg is in Cargo's configuration. | Scripts and plain Cargo compiled everything twice. |

Together they gave 208 s, in one build. They were not timed apart.

**Sixteen codegen units lost.** They built in 164 s, but with 17% more CPU. In three alternating runs each, a transaction at 40,000 a second took 385, 370 and 392 µs, against 420, 355 and 356. Flat out they served 100, 100 and 77 thousand, against 102, 112 and 90.

**A trap.** `cargo build --workspace --bin flotilla` has other features than any build with a test in it, and compiles nearly everything again.
