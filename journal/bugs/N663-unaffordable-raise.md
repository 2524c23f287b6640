# N663: a short rise in fees left a command stuck

- **Found by:** a model tester of the bridge.
- **Showed:** it saved a version that its key could not afford, and then sent only that.
- **Cause:** only the newest version was sent and looked for.
- **Fix:** older versions follow a refusal, and the newest is tried again while one of them is pending.
- **Test:** "though its key cannot afford a version", which failed without it.
- **Cost:** a request for each version while it is refused.
