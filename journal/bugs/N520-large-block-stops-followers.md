# N520: one large block stopped every follower and attester

**Found by** three model testers: of the bridge, of history, and under stress.

**How it showed.** After a valid block of over 147 MiB, `flotilla_getRecord` failed for good, so followers, attesters and `verify --gateway` never passed it.

**Cause.** A read counted the block four times and needed room to double, and nobody could ask for less than a chain. Witnesses had the same fault, and `check` asked for whole records.

**Fix.** `flotilla_getRecordPiece` and `flotilla_getWitnessPiece`. One client serves `follow`, attesters, `verify` and `check`. It reads the header, groups small blocks, and fetches large ones in pieces. It also compares the record with the slot's hash, so a garbled header is fetched again and not stored. The gateway fetches a large block once, outside its clients' memory, in a task that outlasts the request. Assertions tie that cache and the pieces to the budgets at compile time. No stored format or message between nodes changed.

| Option | Why it lost |
|---|---|
| A smaller budget for blocks | It does nothing for those that are stored already. |
| Pages of parts from chain nodes | A part may take 64 MiB, and a chain node fetches an old block again for each page. |
| Ranges straight from the archive | A range cannot be checked, so a damaged archive could not give way to the other. |

**Test.** `large-slots.test.mjs`, with a block of two pieces. The testers' cases cover full blocks, which need a quiet machine.

**Cost.** A gateway that serves such blocks keeps up to 256 MiB of them, and needs two or three times one block while it fetches. Two readers of different full blocks evict each other's, and are then slow.
