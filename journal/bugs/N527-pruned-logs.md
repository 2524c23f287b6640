# N527: pruned logs stopped attesters and refunds

- **Found by:** a model tester of assumptions about other systems.
- **Showed:** after a pause of two days no attester signed again.
- **Cause:** only Ethereum's logs had the messages.
- **Fix:** attesters keep them as they appear, and serve them. Each is checked against the portal's hashes.
- **Test:** "exits are served though their logs lie far apart…" and "a freeze pauses the network, and a refund needs no log", in `tests/clients/bridge/ethereum.mjs`.
- **Cost and limits:** a small file for each message. One that no attester saw in time still needs a node with its log.
- **Without the fix:** with messages read only from logs, the first test got no checkpoint that served the exit. In the second, `refund` could not find its message.
