# N1316 and N1318: a syncing Ethereum node paused all payments, and builders used up a provider's quota

- **Found by:** a model that checked the code's assumptions of its platform, with a node that came back from an old snapshot.
- **Cause:** `head()` took the node's newest block for the present, and only a few callers used `present()`. The builder read all of the portal every 2 s, for a lease of over three hours.
- **Fix:** every reading of Ethereum's head refuses a node that is syncing or ten minutes old. What cannot be undone still allows one minute. A builder asks for the newest block every 12 s, and reads the portal only when that is two minutes past its last reading. So no older block replaces a lease.
- **What lost:** one minute for all. A clock that is a little ahead would then stop a builder's payments.
- **Cost:** one more request for each of Ethereum's slots. A builder sees the end of a curfew up to two minutes late.
- **Test:** "a builder asks Ethereum's node seldom…", in `tests/clients/bridge/vetoes.mjs`.
