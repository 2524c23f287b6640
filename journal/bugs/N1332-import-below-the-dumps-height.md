# N1332: `import` took a height below the dump's

- **Found by:** a model tester of the manual.
- **Showed as:** a dump of block 20,000,000 was imported at 2,000,000, below numbers that its contracts had stored.
- **Cause:** the parser skipped anvil's `block` and `best_block_number`.
- **Fix:** it reads both, and refuses a `--block` below either.
- **Cost:** none.
- **Test:** "a state is not imported below the height that its dump names" in `tests/clients/known-commands.test.mjs`.
