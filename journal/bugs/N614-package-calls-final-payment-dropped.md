# N614: the package called a final payment dropped

**Found by** a model tester of readers and feeds. With a gateway and a lagging follower in one `fallback`, 19 of 300 payees were paid twice.

**Cause.** A drop is proved by two reads in order. The gateway gave the nonce, its quota refused the receipt, and the follower then gave `null`.

**Fix.** Reads that prove something together go to one member, in `deliver` and in `pollReceipt`.

**Test.** "a fallback's gateway and follower do not add up to a drop".

**Limit.** The package cannot tell if one URL leads to both kinds of node. The manual now rules that out.
