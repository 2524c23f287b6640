# U10: the package's equal payments could be the same bytes

**Found by** reading. The odds were 1 in 2 million at the default fee, and 1 in 3 at 1 wei.

**Cause.** Only the tip varied, and it cannot pass the fee cap.

**Fix.** The default cap varies too, for odds of about 1 in 10^11. Under a cap of 2^20 wei a random address is listed, for 2,400 gas.

**Test.** "equal payments differ at a fee of one wei too".

**Cost:** the default cap is up to a sixteenth of the base fee higher, which the balance must cover, though it is not charged. Under a cap of 2^20 wei a send uses 2,400 more gas. Not timed.
