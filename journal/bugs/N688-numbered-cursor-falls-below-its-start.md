# N688: a cursor from a block number gave logs from below it

- **Found by:** a model tester who read [N645](N645-cursor-from-latest-skips-lower-blocks.md)'s fix, which caused it.
- **Showed:** continued without `fromBlock`, it gave a new branch's lower blocks. One that began at a future block fell with no reorg at all.
- **Cause:** each call's own `fromBlock` said whether the start may fall, and the default is `latest`.
- **Fix:** the cursor remembers how it began. 0.4.0 would refuse that form, so it is given only from rules 5. An older cursor still goes by the call, since a log too many does less harm than one skipped, but falls only once it has reached its start.
- **Test:** "a cursor from `latest` follows a reorg that goes below its start, and one from a number does not", which failed without it, and `no_form_is_taken_for_another`.
- **Older cursors** no longer go by the call. Refusing them all would stop every stored deposit cursor for nothing, so one is refused only if the block below its start is on a later branch than the cursor. The error has a cursor from its start. "an old cursor that does not say how it began…" tests both.
- **Cost:** three bytes in a cursor.
