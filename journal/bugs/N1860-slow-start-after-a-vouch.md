# N1860: after a vouch, the log can take over 10 s to serve (open)

- **Found by:** a model that was restoring the `Vouched` finale's checks, in one seed of six.
- **Showed as:** all nodes lost power, one voter stayed dead, and the operator vouched at once. The last of the others was back after 1.6 s, and receipts came 9 s after that. So `check` found 46 outcomes later than 10 s.
- **Cause:** a voter that is excused is still asked, and a machine with no power refuses nothing. So each survey waits 1.5 s for it, and each of the check's polls 1 s. The check makes three polls in turn before it has compared the archive, and begins again at each later start. In one seed of twelve the last voter caught up 3 s after its start, and the log served 5 s later.
- **Fix to try:** let the check's steps share a poll. Not waiting for an excused voter at all would be quicker, but would pass by one that has just come back with the newest disk.
- **Test:** `known_n1860_…`.
