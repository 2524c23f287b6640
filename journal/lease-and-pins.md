# A handover ends the lease, and libraries' formats are pinned

A model's review of the code listed these as assumptions about libraries.

## The lease

A leader answered polls and lookups with no quorum for 225 ms after one last followed it. But openraft's followers vote for an heir within that time.
In the log's simulation I cut a leader off just as it handed over, had its heir drop a record, and asked the old leader for that record. It gave it in 8 of 12 seeds.

A term now has no lease once a handover has begun, and all 12 pass. Ending it only while openraft tries the handover would not do, because the request
to stand may reach the heir later. So after a handover that fails, each of that leader's reads asks a quorum until the next election.

## Formats

- Every error of fjall's but three was called corruption, with the advice to empty the directory. Now only those known to mean damage are, and another version has its own error.
- fjall and lsm-tree are pinned, because `chain/src/database.rs` reads their files.
- openraft's types are the format of the Raft journal, and it promises no stable encoding. All three releases used 0.10.2, and a test now pins those bytes. Types of our own can wait until that test fails.

These added 120 lines and deleted 15, tests included.
