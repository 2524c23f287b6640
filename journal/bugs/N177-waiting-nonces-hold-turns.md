# N177: `pending` nonces that waited for a redo blocked other reads

**Found by** a model tester of the gateway's fixes. With 1,100 waiting on one socket, a read of a final block took 4.6 s.

**Cause.** [N149](N149-pending-nonce-in-a-redo.md)'s fix waited inside the read, which holds a turn.

**Fix.** The read gives up its turn and starts again, as one that names the open block does. The block now takes 7 ms.

**Test.** `sends.test.mjs`: "pending nonces that wait for a redo take no turns from other reads".

**Cost.** A full gateway can refuse such a read as overloaded when it starts again.
