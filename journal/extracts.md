# Each shard's holder gets only its own keys

## The problem

At full size a chain has eight holders, and each read its whole block from the log just after the seal. That was half of the log's output, which was 16 times its frames.
Each of 512 nodes also fetched the slot's header again, with a list of all its frames.

The floor is two. Two copies store each block, and each should check it against the record's hash.

## The design

A chain's shards already stored its blocks in turn. The holders of that shard are now the block's only **readers**. Each checks it, decodes it once, and cuts it into an **extract**
for every shard: the paths of its keys, their last writes, and its rows of the index. The other holders take the bytes from one reader and their hash from the other.

| Case | A holder |
|---|---|
| The readers agree | Takes the extract. Two machines checked the block and decoded it, where one did before. |
| One is silent | Takes the other's. As before, it then rests on one machine's decoding, and the verified root still checks every write. |
| They differ, or both are silent | Reads the block from the log. |
| It is catching up | Reads from the log, since readers keep only four slots' extracts. |

Nothing on any disk changed, so the index, history, salvage and restore lost nothing.

| Option, not built | Why not |
|---|---|
| The builder publishes a slice for each shard | Extracts are about 0.4 times the frames, even with each key once a slot. Its link has no such room. |
| Log nodes cut the parts | Decoding takes 5 µs a transaction, on the nodes that receipts wait for. No hash would cover the result, and a node has only some of a block's frames. |
| One reader, who passes the block to the second copy | It saves the log one more, but every holder of the chain would then depend on one machine. |
| Push each frame's extracts | A message for each frame to each of 512 nodes. |

## Turns

Reading ahead spreads a large block, but costs six calls a round, which is too many for 63 small ones. Those take turns after the seal instead, the largest first, over at most 0.4 of a slot.
Every node works the turns out from the header. That also spreads the extracts, the hashing, the witnesses and the verifiers' reads. Finality has four slots to spare, and its p99 stayed at 12.5 s.

My first plan let a slot become final only after the wait. That would have made final state a second late, so finality now goes ahead meanwhile.

## What it gave

One run, with 16 chains on 128 nodes at 3,000 tx/s. The log sent 4.2 times its frames as parts: two to chain nodes, one to verifiers, one to its archiver, and about 0.2 to holders that gave up on their readers in two slots.
By count it was 10 before. Chain nodes sent each other 0.56 times the frames. Lists of frames were 0.12.

On real machines with 512 chain nodes at 40,000 tx/s, and other changes too, the log sent 9.2 times its frames in all.

The holders that gave up in the first run then left both readers alone for 15 s, and so gave the log more work when it may have been the cause. A holder now asks slow readers again if it has no other.
