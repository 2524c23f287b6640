# Declared access lists

## Problem

A transaction that touches a chain it did not declare must be refused or reverted, never half applied. The declaration has to
be under the signature, and stock wallets have to be able to produce it.

## What to declare

The figures in this table come from earlier research, not from runs here.

| Option | Evidence | Verdict |
|---|---|---|
| Every key, as on Solana | Users hit its size limits. On Ethereum 1.46% of transactions carry a list, and 19.6% of those are flawed, mostly because state moved after simulation. | No. A swap's keys can depend on the price at execution. |
| Nothing; the builder discovers the chains | No user effort | No. The signer could not bound where a contract takes their `tx.origin` and value. |
| Chains only | A contract's set of chains rarely depends on state. | Taken. |

Nothing needs keys in advance: the engine finds conflicts by running, and cold keys are found in one throwaway run (see
[call-interface](call-interface.md)). Listed keys stay as Ethereum defines them, and are fetched with the first miss.

## Where to put it

A new transaction type would shut out every wallet. An earlier spike ran viem, ethers, web3.py and cast against a mock, and all
four signed an ordinary access-list entry intact. None asked the node for a list unprompted, so no list must mean something
safe: the home chain only.

One storage key for each chain id costs 2,400 + 1,900 gas a chain. A 64-bit bitmap in one key would cost 4,300 in all, saving
5,700 gas on a five-chain transaction, but nobody could read it in a wallet or write it by hand. Ids won. The chains of `run`'s
legs are already in signed calldata, so they need no entry, and most cross-chain payments have no list at all.

## What happens on an undeclared chain

| Option | Problem |
|---|---|
| Refuse it | The builder has already paid for the execution, so it would be free work for an attacker. |
| An ordinary revert of that call | A contract could catch it and succeed with its other legs, and a relayer could steer it by what they declare. |
| An exceptional halt | It burns the whole gas limit for an honest mistake, and has no data to name the chain. |
| Revert every frame at once | Taken. It pays for the gas used so far and returns `UndeclaredChain(chainId)`. |

It is a status that frames pass up, not a flag in the machine. That mattered for replay: a chain in the middle of the call stack
sees only a response with the outcome `Undeclared`, and unwinds by the same code. The check comes before anything is read on the far chain,
so that chain has no entry and needs no witness.

`open` and `proxyOf` name a chain without touching it, so they need no declaration. `eth_call` with no list may read any chain,
because otherwise every dashboard would have to declare all 64.
