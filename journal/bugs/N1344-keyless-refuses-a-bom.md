# N1344: `--keyless` refused a byte order mark

- **Found by:** a model tester that followed the manual.
- **Showed as:** "odd number of digits".
- **Cause:** it did not read the file as the other flags read text.
- **Fix:** it does.
- **Test:** "--keyless takes a byte order mark".
