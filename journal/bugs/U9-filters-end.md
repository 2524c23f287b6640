# U9: a new filter gives no removals for the old one's logs (fixed in part)

**Found by** a model's review of the manual. viem can keep revoked logs once its filter has ended, and ethers hears nothing more.

**Cause.** A filter ended whenever a poll was dropped, even if it was certain that the client had not got the changes, or the poll had found none yet.

**Fix.** A poll has one of three fates. If the end of its reply was never written, the next poll gives the same changes, and removals follow as usual. Only a reply that may or may not have arrived ends the filter. [N18](N18-filter-skips-in-batch.md) rejected moving the cursor back because a later poll might have moved it, but no poll can pass an open one.

**What is left.** A filter also ends with its gateway, after five idle minutes, and by push-out. `eth_newFilter` does not say which filter it replaces. A newcomer and a client that holds revoked logs send the same request, so any answer is wrong for one of them. Nor can an ended filter's id bring it back, as a cursor can: the id never changes, so it cannot say how far its client has read. No fix is possible within the standard methods.

**Tests.** `streams.test.mjs`: "a filter gives its changes again…" failed before the fix. "a new filter does not remove…" shows the limit that is left.

**Cost.** One more cursor for each filter.
