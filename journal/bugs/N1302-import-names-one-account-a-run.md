# N1302: `import` named one forbidden account a run

- **Found by:** a model tester of what outside services really do.
- **Showed as:** Ethereum has 28 accounts with storage but no code or nonce, so its state took 29 imports.
- **Cause:** the first such account ended the run.
- **Fix:** it reads to the end, and prints one `--without` for all.
- **Test:** "one refusal names every account that has storage, but no code and no nonce".
