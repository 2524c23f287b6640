# N160: a busy block cannot be traced whole (open)

**Found by** a model tester of the clients. At about half of Tidewater's load, chain 7's block of 13,100 transactions passed the 64 MiB that a reply may have. Tracing each transaction works.

**Cause.** A block's traces are one reply, and the method has no way to ask for a part.

No fix has been tried. It needs a streamed reply or a new argument. The limit is documented, and its refusal is tested.
