# N630: a signer could take back a withdrawal that its recipient accepts

**Found by** a model reviewer of the bridge's contracts. With an EIP-7702 delegate, the signer called `reclaim` from a callback of the recipient, whose reentrancy guard then refused the payment.

**Cause.** U1's fix counted a refusal in a context that the signer chose.

**Fix.** The signer must have no code, so its call is the transaction's first.

**Test.** `test_aSignerWithADelegateTakesNothingBack`.

**Cost.** A signer must clear its delegate first.
