# N146: the log waits if the old leader dies during a cold start (open)

**Found by** a model tester of the last fixes. Two healthy voters wait for it, or for `vouch`. N116's fix brought this in, and stays because that bug lost data.

**Cause.** It had one entry more, and nothing is replicated in a doubt.

No fix has been tried.
