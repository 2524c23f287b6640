# N546: one send over `fallback` asked two wallets

**Found by** a model tester of the clients. The first signer's reply was lost, and the payee got two coins.

**Cause.** `retryCount: 0` stops retries, but not the fallback. Local keys already went to one member at a time, and wallets did not.

**Fix.** Both use `membersOf`. The first wallet that answers `eth_chainId` is the only one asked to sign.

**Test.** "of a fallback's wallets, only the first that answers is asked to sign".

**Cost.** A lost reply is now an `UnknownOutcomeError`, as with one wallet.
