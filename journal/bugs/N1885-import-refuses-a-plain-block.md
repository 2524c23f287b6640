# N1885: `import` refused a dump whose `block` was a number

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **Cause:** the check of an anvil dump's height took every `block` for anvil's. No release had this.
- **Fix:** any other is ignored, as in 0.6.0.
- **Test:** one more form in `crates/import/tests/dumps.rs`.
