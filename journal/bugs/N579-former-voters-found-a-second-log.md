# N579: three former voters took themselves for the log

**Found by** a model tester of the log. After a full stop they exited again and again, and advised a restore.

**Cause.** Their new disks had empty logs, whose voters are the config's. They settled for each other's answers.

**Fix.** While the newest log that a voter hears of is empty, it also waits for every voter that its [roster](../roster.md) names.

**Test.** `former_voters_with_new_disks_found_no_second_log`.

**Limit.** If all three lose their disks during the stop itself, they have no roster to start with, and may exit once before other nodes have given them one. `known_n579_…` shows it.

**Cost:** availability. Voters with empty logs wait for every voter on their roster, even one that is down. Not timed.
