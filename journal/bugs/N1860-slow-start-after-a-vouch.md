# N1860: after a vouch, the log can take over 10 s to serve (open)

- **Found by:** a model that was restoring the `Vouched` finale's checks, in one seed of six.
- **Showed as:** all nodes lost power, one voter stayed dead, and the operator vouched at once. The last of the others was back after 1.6 s, and receipts came 9 s after that. So `check` found 46 outcomes later than 10 s.
- **Cause:** not traced. The voters took 3 s to catch up with each other, and 5 s more to elect a leader, at the end of which they were waiting for the archive.
- **Test:** none. Each build gives a seed another run.
