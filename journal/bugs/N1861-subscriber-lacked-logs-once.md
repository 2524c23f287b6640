# N1861: a subscriber beside 256 unread ones did not get all its logs, once (open)

- **Found by:** CI, in `heavy-readers.test.mjs`, while the host withheld 40% of all cores and the suite took five times as long as usual.
- **Showed as:** the reading socket still lacked some of over 50,000 logs after two minutes. The same test passed on quieter cores.
- **Cause:** not confirmed. A subscription ends once it has had no event for 10 s, and the test does not say whether its socket had closed.
