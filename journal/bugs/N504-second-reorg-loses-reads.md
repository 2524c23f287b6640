# N504: after a second reorg, a later send overtook the redo

**Found by** two model testers, of execution and of the record of clients' requests.

**How it showed.** A competitor replaced a slot's first reader of a key, and a second reorg came during the redo. A later write to that key passed the second reader, whose success became a final revert.

**Cause.** A slot lists each read once. The second reorg inherited only the frames that were not yet redone, and the new branch's frames no longer listed the key.

**Fix.** From rules 5 the log also hands on the redone frames of the cursor's slot, as sources with no places. The builder reads their keys. Voters must all compute the same redo, so rules 4 keep the fault.

| Other option | Why not |
|---|---|
| Every frame lists all its reads | It costs bytes in every frame, for a rare case |
| Nothing passes an inherited slot | A takeover would give no receipt until that slot was redone |

**Tests.** `a_read_stays_owed_through_a_second_reorg_though_its_first_reader_was_replaced`, and the ledger's `from_rules_5_a_reorg_inside_a_redo_keeps_the_redone_frames_of_its_slot_for_their_keys`.

**Cost.** A second redo reads up to one more slot's frames for their keys.

**Without the fix.** With the log handing on sources as under rules 4, the ledger's test found no redone frame. With the builder skipping sources that have no places, the other failed because the write passed the redo.

**Closed** by [the cutover](../cutover.md): no older node takes part, and nothing is built under older rules.
