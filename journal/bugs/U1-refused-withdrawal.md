# U1: a withdrawal was lost if its recipient refused it

- **Found by:** a model review of the manual's warnings.
- **Showed:** every claim reverted.
- **Cause:** a withdrawal named no sender.
- **Fix:** the signer's address is the leaf's first sibling, so `prove` and `claim` keep their form. `reclaim` offers the money with a million gas, and then pays the signer. A contract's goes to the trustee, since its deployer could take its address on Ethereum. Wrapped ETH lost: a contract that refuses ETH can rarely move that either.
- **Test:** `stepClaim` in the invariants, and "a signer takes back a withdrawal".
- **Cost:** each withdrawal takes one more hash, and a word of storage if it has a signer. Its proof is one word longer. It needs new contracts, so a bridge of 0.4.0 keeps the fault. Its gas was not measured.
