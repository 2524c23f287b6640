# Crossings fail safely

A review showed four losses on 0.3.0, each from an easy slip.

| Id | What happened |
|---|---|
| X1 | A typed call, a SafeERC20 deposit and a leg with coins all succeeded against an address with no code. Solidity checks for code, but it sees the proxy's. |
| K30, N159 | A stranger forwarded the 5 coins that waited at a vault's proxy, was credited as their payer, and withdrew them. |
| X4 | In a static crossing, `Chains.sender()` gave the current chain and the proxy's address. |
| X3 | A stranger emptied a Safe whose fallback handler was `SafeLink`. |

The first three change results, so they are in version 4 of the rules. The options that lost were judged by reasoning, and not built.

## No code

The far side reverts with `NoCode` if there is input and nothing would run. It already reads the target's code, so this costs no gas and no key, and each chain still replays alone.

- An EIP-7702 account whose delegate is missing on that chain counts as having no code. Solidity would let that call pass, but the loss is the same.
- The check is off while the machine guesses at keys that it has not fetched. A placeholder has no code, so each far contract would have ended the guess and cost another round of fetching.
- `Chains.callOn` for the current chain and the account modules' legs make plain calls, so they check too. Otherwise safety would depend on which chain the target is on.

The price: a memo can no longer ride on a payment to an account with no code.

## Waiting coins

A new kind of crossing, the sweep, adds them to the target's balance and runs nothing. It took the last free value of the two bits that a part has for a call's kind, so no format changed.

| When to sweep | Verdict |
|---|---|
| In `open` | No. It would need the far chain declared, so one wei could make anyone's `open` fail. |
| On every call through a proxy | No. Every program would need a guard on the proxy's balance, and one wei would spoil anyone's gas estimate. |
| An empty call only ever sweeps | No. Empty calls would silently stop reaching their targets. |
| An empty call sweeps instead, if coins wait | The first design. But then one wei from a stranger suppresses a contract's empty call, which still succeeds. That is X1 again. |
| An empty call sweeps, and then calls | No. A target that takes no empty calls would never get its coins. |
| **It sweeps, and then calls unless it is the transaction itself** | Chosen. Code always gets the call that it made, and anyone can sweep to any target. |

A vault still credits nobody for such coins. An unopened proxy's address is only a hash, so nothing can refuse the payment. Marking such addresses would move every proxy.

## A static crossing's sender

The machine lists the static crossings that are under way, and `remoteOf` looks there if the address has no proxy's code. Only crossings into the current chain count. A verifier of one chain sees no others, so a wider rule could not be replayed.

## Account modules

`SafeLink` reads the Safe's fallback slot, and refuses `run` and `allow`. That alone was too little: through the handler a stranger could also call `checkTransaction`, which advances the nonce that the link has seen,
and so revive a lapsed link. So such a Safe's link also lapses.

After [N39](bugs/N39-link-in-constructor.md), `allow` took its caller to exist but still asked the current chain, where an account in its constructor has no code. It now skips that chain. Other chains are checked as before.

## The Foundry stand-in (N290)

Foundry keeps storage between an invariant test's calls, and resets `block.chainid`. The stand-in kept its own record of the current chain, so the two disagreed.

Every twin's address now holds a dispatcher. It could have set the id back to the recorded chain, but handlers and other contracts would still read the wrong id until their first call to a twin.
So `block.chainid` is the only record, and the dispatcher loads that chain's storage. Each copy's code is kept apart, so it has its own immutables too.
A dispatcher cannot find that code with 2,300 gas, so it accepts such a payment itself.

## Tests and cost

Programs make `NoCode` and [coin logs](coin-logs.md) themselves. Empty calls to proxies and `remoteOf` run on the machine, as they did.
Of the 115,200 transactions of the engine's random test, 5,062 met `NoCode`, 336 swept, 6,584 had coin logs, 432 had a payment undone and 778 failed with long data.
The judge has the rules in its own code, and agrees with the machine on random programs under all four versions.

With coin logs and [revert reasons](revert-reasons.md): 329 lines added and 94 deleted in the nodes, 87 and 9 in the judge, and 194 and 70 in Solidity.
