# N233: records and cached blocks were counted only once they were made

**Found by** a model fixer of the gateway, from a lead.

**How it showed.** Of 150 clients that asked for one cached block of 14 MB, 66 lost their connections, and the gateway grew by 1,673 MiB. Records of 39 MB closed sockets too.

**Cause.** Neither the copy of a cached block nor a record's encoding and hex was counted first. So the gateway could only evict afterwards.

**Fix.** Both are counted before they are made, and refused with -32005 if they do not fit. The same floods close no connection, and the blocks take 1,133 MiB.
The lead named journals too. They were already counted, and 500 of 1.5 MB on one socket were all answered within 423 MiB.

**Test.** `large-replies.test.mjs` failed before the fix.

**Cost.** A record over about 170 MiB must be asked for a few chains at a time, as `verify --gateway` does.
