# N1781: races in two client tests (fixed)

- **Found by:** CI, on a busy machine.
- **`bridge/stateless.mjs`:** an attester whose gateway is stuck never signed the slot that it was stuck at. The relayer had posted a later checkpoint, and an attester now signs only if its history passes through the last one. That is right, so the test stops the relayer. The first guess, that the attester had died on a port in use, was wrong. Spare programs now print why they failed.
- **`resuming.test.mjs`:** a cursor gave no removals. The likely cause is that `reorg --depth` counts from the newest slot, and one was sealed while the command started. The test now repeats the reorg until the block with the logs has changed. Its assertions are the same.
- **Not done:** nobody but their author has checked these two changes.
