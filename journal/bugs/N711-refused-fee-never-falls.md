# N711: a deposit that was refused in a fee spike never went through

- **Cause:** the outbox only ever raised fees, so each rerun offered the same unaffordable version. `deploy` also offered three times the price for twice its gas, which passes geth's cap of 1 ETH at about 33 gwei.
- **Fix:** while a node refuses every version and holds none, the command adds a cheaper one with the same nonce. Offers stay under the cap while the price allows, and a creation gets a tenth of spare gas.
- **Tests:** "though its key could not afford the fee of its first try", and two in `fees.rs`.
- **Cost:** none.
