# N614: the package called a final payment dropped

**Found by** a model tester of readers and feeds. With a gateway and a lagging follower in one `fallback`, 19 of 300 payees were paid twice.

**Cause.** A drop is proved by two reads in order. The gateway gave the nonce, its quota refused the receipt, and the follower then gave `null`.

**Fix.** Reads that prove something together go to one member, in `deliver` and in `pollReceipt`.

**Test.** "a fallback's gateway and follower do not add up to a drop".

**Behind one URL** the package cannot choose the node, and a proxy may split a batch. So the proof must be in one reply. A follower's status of a transaction that it has not seen execute now has `searchedThrough`. After a `null` receipt the package asks for the status, and only a gateway's proves a drop. The same holds for a refused send's hidden copy. `pollReceipt` no longer dates a gateway's drop by a follower's newest slot.

Sending the bytes once more would also reach only a gateway, but a refused send must not be sent again.

**Tests.** "a final payment is not called dropped though its URL also leads to a follower that is behind", and two scripted ones, "a follower at a gateway's URL…". All failed without the fix.

**Limit.** A follower of 0.4.0 does not mark its replies.

**Cost:** one more read before a drop is reported, and it searches every chain. `resend` through followers alone never reports a drop.

**Closed** by [the cutover](../cutover.md): no older node takes part, and nothing is built under older rules.
