# N1921: the package signed other data than it simulated, if that lacked `0x`

- **Found by:** a model tester of the clients.
- **Showed as:** a token transfer fell into the contract's fallback, succeeded, and paid nothing.
- **Cause:** gateways take hex with no prefix, and viem drops the first two characters when it signs.
- **Fix:** a `TypeError` for data that is not whole bytes after `0x`, in calls and legs. It costs nothing.
- **Test:** "data that is not whole bytes after 0x is signed by nothing".
