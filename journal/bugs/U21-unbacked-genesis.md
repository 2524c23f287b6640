# U21: genesis could plant money that nothing backs

- **Found by:** a model review of the manual's warnings.
- **Showed:** a planted wrapped token could take real deposits.
- **Cause:** attesters trusted the genesis file.
- **Fix:** they check its coin, and the bridge's code, storage and proxy. Checking tokens at the start, the first plan, cannot work: a wrapped address looks like any other until its token is known. So they sign no checkpoint that has a planted token's deposit, and the portal pays no token before a checkpoint has one. The portal then freezes, and the deposits are refunded.
- **Test:** the last two in `tests/clients/bridge/attesters.mjs`.
- **Cost:** an attester reads all of genesis at its start, and keeps its contracts' addresses in memory. A checkpoint takes a call for each token among its new messages. One deposit of a planted token freezes the portal. Not timed.
