# N1305: an older geth's dump was refused

- **Found by:** a model tester of public reports.
- **Showed as:** `import` said that geth lacked a preimage.
- **Cause:** before May 2023, geth left `address` out of the zero address's line.
- **Fix:** its `key` names it.
- **Test:** "the zero address is known by its key, as an older geth dumps it".
