# N190: with full disks a lone builder retakes its epoch again and again (open)

**Found by** a model tester of the log's fixes. It showed in 4 of 13 runs, and sends had no outcome for up to 21 s. N67's fix brought this in, and stays because that bug stopped seals.

**Cause,** by reading. Each epoch starts out believing that there is room, until the next heartbeat.

No fix has been tried, and it has no test yet.
