# N250: a gateway that only sends closes connections for large replies (open)

**Found by** a model tester of the gateway's fixes. Of 200 clients that asked such a gateway for one block of 13 MiB, 42 to 60 were cut off, and it took up to 2.1 GiB.

**Cause.** [N233](N233-records-and-cached-blocks.md)'s fix counts a reply before a full gateway makes it. A relayed reply is counted as it is read from the tunnel, which can evict but cannot refuse.

**Not fixed.** No fix was tried. It would have to skip the rest of a reply that does not fit, and answer -32005.

**Test.** "Known issue N250" in `large-replies.test.mjs` is expected to fail.
