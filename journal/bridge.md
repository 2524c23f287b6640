# A bridge to Ethereum

## The problem

Coin existed only at genesis, so no exchange could launch. Records are about a hundred times Ethereum's blob space at 40,000
transactions a second, so the log keeps order and data, and Ethereum gets only checkpoints that three of five attesters sign.
No record or rule of execution changed. The bridge is one genesis account, and its programs use public JSON-RPC.
[Its keys and freezes](bridge-keys-and-freezes.md) were redesigned for version 3.

## Choices

The options that lost were rejected on paper, for the reasons given. None was built.

| Question | Chosen | What lost, and why |
|---|---|---|
| What does a withdrawal prove? | A leaf of a Keccak tree that stores every full subtree. One `eth_call` gives the proof against any checkpoint. | A tree that keeps only its edge makes each user read every withdrawal's log. A state proof costs several times as much. |
| How often are checkpoints posted? | One delay apart, so at most one is waiting, and a pause or two vetoes drop it. | Every five minutes with a pause that only stops claims. The false root would stay, and pay at the unpause. |
| Can the owner hold money? | No. A pause stops checkpoints, so any user can turn it into a freeze, and caps only rise. | A pause or cap on escapes makes the owner a custodian. The price is that caps bound a bug, but not three dishonest attesters, who can wait for the freeze. |
| What forces an exit? | A signed withdrawal in one exact form. It is served once the verified state cannot run it. | Any signed transaction: one that crashes the builder would freeze the portal. An unsigned exit of a token: it cannot debit coin, and a pool's deployer can take the pool's address on Ethereum. |
| Who escapes? | An address that shows any signature of a fixed text. Only that address is paid, so the signature is worthless to a thief. | A proof that the account has no code needs proofs of absence, and shuts out EIP-7702 accounts. |
| Where is the bytecode? | Built by `npm ci` in `contracts/bridge`. | Embedding it, as for the other genesis contracts, would commit OpenZeppelin's code. |

Three holes were closed while writing it:

- Attesters sign for anyone. A relayer could collect each slot's signatures and post one slot an hour. Signatures now name a round, which each checkpoint and pause ends.
- The operator could make every exit invalid by raising the base fee. An exit offers 100 times the first fee, and stays owed whatever the fee is now.
- A builder can use up a nonce with a failed entry. Such an exit is judged by the slot before. An honest reorg can cause the same, so attesters have `--excuse`.

## Gas

These are whole transactions of version 1, measured once on anvil 1.7.1 and a local cluster.

| Operation | Gas |
|---|---|
| Deploying the portal | 4,070,000 |
| Deposit of ETH; of a token | 92,000; 125,000 to 157,000 |
| Checkpoint | 192,000 to 225,000 |
| Claim of ETH, from a tree of one leaf | 96,000 |
| On Flotilla: six deliveries that each deploy a token | 5,600,000 |
| On Flotilla: the first withdrawal | 159,000 |

A sketch with no delay, cap or freeze had deposits at 54,000 and checkpoints at 64,000. The rest is storage: a hash and a time
for each message, and six words for each checkpoint.

## How it was tested

- The Foundry invariant test runs both contracts against a model that predicts whether the portal accepts each call. Of twelve
  planted faults it caught ten. Removing the delivery's gas limit passed, because tests had unlimited gas, and one now has a limit.
  Removing the check on the relayer's gas still passes: the 64th that a failed call leaves cannot pay for writing a credit.
- `clients::bridge` checks after each fault that the portal's assets exactly equal what is bridged and owed. Its load is
  the bridge's own traffic, about 160 deposits and withdrawals.
- An exit with a failed entry was made once on a cluster, by a reorg, and attesters held it as owed. CI has only a unit test of that.
- A wrong guess: the escape first read a witness as if it had one key, and its unit test agreed. The cluster showed that
  `flotilla_getProof` always proves the account too.
- Another model reviewed the contracts but for BLAKE3, by reading, and found no way to take money. It found that `sendBack`
  took the recipient's address from any chain, which is fixed, and asked for tests of awkward recipients, exits and proofs.
- Nothing has run against a real Ethereum network, and no attester has followed a large one.
