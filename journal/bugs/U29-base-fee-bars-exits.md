# U29: a high base fee let anyone freeze the portal

- **Found by:** a model review of the manual's warnings.
- **Showed:** `params set` took a fee that no exit offers.
- **Cause:** it knew nothing of the bridge.
- **Fix:** it refuses that fee on a bridged network.
- **Test:** "the base fee cannot rise above what an exit offers".
- **Cost:** a bridged network's base fee cannot rise above what an exit offers, which is 0.1 gwei by default. Nodes do no extra work.
- **Without the fix:** with the check taken out, the test failed because `params set` took the fee.
