# N250: a gateway that only sends closed connections for large replies

**Found by** a model tester of the gateway's fixes. Of 200 clients that asked such a gateway for one block of 13 MiB, 42 to 60 were cut off, and it took up to 2.1 GiB.

**Cause.** [N233](N233-records-and-cached-blocks.md)'s fix counts a reply before a full gateway makes it. A relayed reply was counted as it was read from the tunnel, which could evict but not refuse.

**Fix.** The full gateway tells a long message's length first, in a pong. If that does not fit, the reply is skipped, and its call gets -32005.
A notification or a filter's changes cannot be asked for again, so those still evict.

**Rejected.** Refusing as the fragments come: a reply that has just begun is lighter than finished ones, so it would evict those.

**Test.** The expected failure in `large-replies.test.mjs` is now part of its plain test. In the finder's script nobody is cut off: 122 of 200 are refused, and the gateway peaks at 1,364 MiB.

**Cost.** Ten bytes for each relayed message over 128 KiB.
