# A redo from kept transactions

## The problem

A redo unpacked each abandoned frame twice on the active builder: once for the owed keys, and once for the signed bytes, which it then hashed again. A prototype measured 6.8 µs to unpack and hash a transaction, against 0.9 from a kept one, and 0.4 s less for a redo of 380,000.

## The choice

Each builder [keeps](../crates/builder/src/redo/kept.rs) every unfinal frame's signed bytes in one buffer, with 80 bytes a transaction beside it, and the frame's survey.
The active builder copies them from its batch on the thread that has just packed it. A standby takes them from the one pass that it makes over each frame, and hashes them four at a time.
A frame that was not kept is unpacked into the same form, so there is one path from there on.

| Option | Why not |
|---|---|
| Keep the decoded transactions | About 800 bytes more each, in many allocations |
| The active builder unpacks its own frames, as a standby does | That is over a core at 200,000 tx/s, on the machine that has none to spare |
| Keep the frames' keys too | They would double the memory. A redo still reads a part up to its entries for them |
| Use what was kept after a rejected record | The fault may have spoiled it, so that redo unpacks the frames |

Memory is half of `cache_mib`, between 128 MiB and 2 GiB. The oldest frames make room, since a redo is done with those first.

## Results

**Its gain in a whole redo was not timed,** since the machine was too crowded. In a run with a kill and then a reorg of 20,861 transactions, the new builder unpacked no frame, and each builder kept 27 MB at 4,000 tx/s.

## Cost

A standby now copies and hashes every transaction, whether or not a reorg comes.
