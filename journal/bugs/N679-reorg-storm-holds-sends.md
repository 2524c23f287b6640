# N679: reorgs in quick succession hold sends past 10 s (open)

- **Found by:** a model tester of the core.
- **Showed:** with the verifiers down, and about three reorgs of up to 32 slots a second, a few sends got `redo_stalled` only after 10.2 to 13 s. No answer was wrong. With the reorgs further apart all were in time. The machine was crowded, so a lagging gateway may explain part of it.
- **Cause:** the builder releases no refusal until it has read the redo's keys, since the redo may include that transaction. Each reorg starts the read again.
- **No fix was tried.** The builder could answer `AwaitsRedo` at the deadline, but that is no outcome either. A true refusal needs the keys, so their read would have to carry over from one redo to the next.
- **Test:** `known_n679_…`, in the bench's own time. The send is answered as soon as one redo's keys arrive.
- **Cost:** none.
