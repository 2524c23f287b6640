# Two archives, each mended from the other

**Problem.** Once the nodes had let go of a record, the archive had its only copy ([N298](bugs/N298-archived-records-probed-once.md), [N405](bugs/N405-copied-blocks-lack-headers.md)). One flipped bit then failed a final receipt for good.
N298 showed that no order of checks helps. Only a second lasting copy does.

**Chosen.** A record is archived once both archives have it. A read goes to the one that answered last, and to the other after an error or a second's silence.
Clients check the bytes, so it is the client that asks for the other copy of damaged ones. Each voter's scrub reads every object whole, at 8 MiB/s from each archive.
Mending reads the record as any client would, by the hash that its child names. So one path covers the log's disks and the other archive, and neither can bring in another history.

N298 rejected a fixed budget because it must exceed the rate of writing. That holds only while the scrub races the expiry of the nodes' copies. With two archives a slow pass only widens the time in which both could lose one record.

**Kept, though the plan was to delete them.**

- *Probes of young records, and mending from chain nodes.* They are all that protects a lone archive, which every existing network has. At 44 MB a record, the pass reads one in five seconds, while two are written. They are now steps of the one scrub.
- *The read-back before a node deletes an old segment,* for the same reason.
- *Planning with no archive.* The log then keeps three copies and deletes nothing, which outlives more lost disks than a lone directory.

**Objects that the archive cannot judge.** A chunk of the index is named by the hash of its directory alone. Teaching the archive that format would tie it to the chain store.
Where two copies differ and neither matches its name, each archive gets the other's version under a spare name, where readers already look.

**Checked.** A network planned and run by 0.3.0 was upgraded, and gained a second archive in a rolling restart. After the log had dropped a record of 2.9 MB, one bit of it was flipped in each archive in turn.
Its 20 transactions and receipts were the same before the mending, which came within 2 s of asking (one run, 335 records). `crates/log/tests/cluster/mending.rs` does the same with the mending held up, and fails if a client does not ask for the other copy.

**Costs.**

- Twice the storage, uploads, read-backs and probes. While either archive is down, records stay on the log, and a cold start waits.
- Each voter reads up to 8 MiB/s of records from each archive for ever, and as much of other objects. A pass takes about 35 hours a terabyte. Passes begin at scattered slots, so restarts starve none. The other objects' pass begins again from its start.
- Mending has no budget of its own, so a new archive fills as fast as one voter can copy, a record at a time.
- An object that a chain node writes again is read by two log nodes, where one read it. It no longer travels back to the chain node.
