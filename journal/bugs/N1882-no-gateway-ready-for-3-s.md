# N1882: if the other gateways die while one stands aside, none is ready for 3 s (open)

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **Cause:** it keeps the others' answers for 3 s, since its own link may be what fails. It serves whoever comes meanwhile.
- **The fix to try:** drop an answer once its gateway refuses a connection.
