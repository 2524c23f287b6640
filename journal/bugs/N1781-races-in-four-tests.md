# N1781: races in four tests (two causes not confirmed)

- **Found by:** CI, on a busy machine.
- **`bridge/stateless.mjs`:** an attester whose gateway is stuck never signed the slot that it was stuck at. The relayer had posted a later checkpoint, and an attester now signs only if its history passes through the last one. That is right, so the test stops the relayer. The first guess, that the attester had died on a port in use, was wrong. Spare programs now print why they failed.
- **`bridge/unarchived.mjs`:** two tests of attesters that lag failed in the next run of CI, and now stop the relayer too. The first fix should have looked for them.
- **`resuming.test.mjs`:** a cursor gave no removals. The likely cause is that `reorg --depth` counts from the newest slot, and one was sealed while the command started. The test now repeats the reorg until the block with the logs has changed. Its assertions are the same.
- **`missed_restore.rs`:** once in about 20 runs, the gateway never refused the stale node. It gave no wrong answer. The test took a later block's file as a sign that the node had the slot as final, and now reads the node's final slot. That this was the cause is a guess, so the test now prints the nodes' logs and the gateway's errors. Another guess, a reply that was cached before the kill, was tried and is wrong.
- **Checked:** a model reviewer read all but `unarchived.mjs`, and found no assertion loosened. No test shows that an attester which is behind the last checkpoint refuses, and then recovers. [N1851](N1851-cut-off-node-gossips-its-port.md) has the true cause in `missed_restore.rs`.
