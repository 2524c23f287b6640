# N705: an address's list missed a party whose balance ended unchanged

- **Cause:** the follower compared balances before and after the transaction.
- **Fix:** it asks the machine which balances changed in calls that stand. The machine's undo list already has that, so execution costs no more.
- **Not chosen:** listing every account that was read, which would list each token under all who ask for a balance.
- **Tests:** "it lists a contract that passes on all that it is paid, unless that reverts", and `a_store_of_version_1_gets_the_parties_that_it_lacked`, on a store that 0.5.0 wrote.
- **Cost:** one replay of all stored slots at the upgrade.
