# N13: a Safe's link came back when an owner change was undone

**Found by** a model tester of smart accounts. Chain 2 raised its threshold, which by the manual cut the link. Strangers took the Safe on chain 1. Chain 2 lowered its threshold again, and they emptied it.

**Cause.** The module compares a digest of the present owners with the one at `allow`.

**An attempt that failed.** `run` sends the digest of the account's owners on the ordering chain, and the far side refuses any but the one that it allowed.

**What a module cannot do.** A Safe keeps no history of its owners, and calls no module when they change. After a change and its undoing, its storage differs only in `nonce`, as
after any two transactions. A refused leg cannot leave a mark either, since the refusal reverts. So a module can stop after any two local transactions, which makes it useless, or not at all.
A guard would see each transaction, but a Safe has only one, and 1.5's module guard would be needed too.

So whoever has the Safe on the ordering chain can still leave a module there, put the old owners back, and give orders once the far change is undone. That is the expected failure
`known issue N13`. `allow([])` cuts a link for good.

A model tester of this change then did it with no module, in one MultiSend that swaps the old owners in, orders the leg and swaps them out. No check of the far Safe can work, since the
strangers control what it says. The check stays, because it catches mistakes, but the bug is open.

**Still to try.** Make the link a transaction guard and a module guard too, so that it sees every change and can cut itself. That takes the Safe's only guard, and Safe 1.5.

**Test.** "a change of owners that is undone does not let in those who have the Safe on another chain". **Cost.** A `run` reads the Safe's owners once more, and the module's address changes.
