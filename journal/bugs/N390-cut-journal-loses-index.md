# N390: a bad block in a chain node's journal still lost its index in silence

**Closed** by [proving the index whole](../proved-null.md), which says what is left. What follows describes 0.3.0.

**Found by** a model tester of the core. The node was ready, and final transactions had a `null` receipt. N105's fix was incomplete.

**Cause.** fjall cuts a journal at the damage, and puts each keyspace into tables apart. The head is written at every slot, so it was in a table while the same slots' index was only in the journal. N105's count is in the head's keyspace, so it survived too. Roots show the loss only if those slots wrote to the node's shards.

**Fix.** Each head is counted, in its own keyspace and in the index's. An index with a lower count is corrupt, so the node stops. The key is optional: an earlier release's store has it in neither, and opens as before.

**The same kind.** A cut in an older journal leaves a hole that the newest journal hides from any count. An older journal was synced whole, so one that loses more than its padding at the start is corrupt. The file `prunings` then gets a count that no database reaches, so later starts fail too.

**N425.** A model tester of that fix still lost the index with one flipped bit in its list of tables, since the newest count came back from the journal. The finder's scripts had passed only because they now damaged another keyspace.
fjall records that list's checksum, and never checks it. A node now does, before it opens the database. `any_flipped_bit_in_the_indexs_list_of_tables_fails_the_start` failed without that.

**Not chosen.** The slot as the mark: a head's slot stays when shards join, and falls to 0 when all leave. A key for each batch, which would show holes: each leaves a tombstone.

**Left.** Slots that an earlier release stored have no count. A node that is killed between fjall's cut of an older journal and the write of that file does not notice. Lost writes that leave a tablet's root as it was go unnoticed if the head and the index are both whole.

**Tests.** `an_index_that_is_behind_the_head_fails_the_start`, `a_cut_in_an_older_journal_fails_every_start`, `a_store_that_never_counted_its_heads_opens_whole`. It costs two small rows for each slot, and no sync.

**The kill just after a cut** is closed too. Before the database opens, each older journal gets a hard link whose name has its length. A link that is shorter than its name fails every start, whenever the node died. Parsing the journals first would have tied the node to fjall's private format. The test is `a_cut_is_noticed_though_the_node_dies_as_the_database_opens`.
