# N1335: `targets.json` could not be refreshed without the offline key

- **Found by:** a model tester that followed the manual.
- **Showed as:** `plan --add` asked for `authority.pem`, and Prometheus kept an old address.
- **Cause:** it first made every missing key.
- **Fix:** it writes `targets.json` first, and makes no key where only the operator's is at hand.
- **Test:** "targets.json follows a changed host while only the operator's key is at hand".
