# Budgets for frames and slots

**Problem.** Only readers checked sizes. 2,000 calls that each returned 60 KB made a part over 64 MiB, which no node could decode. The
record was rejected, the redo built the same part, and payments with receipts were lost with it, since a redo reads the abandoned part.

## Where to cut

| Option | Verdict |
|---|---|
| Split a batch after encoding | Not built. A batch has only net changes, so it cannot be split without executing again, and later frames already rest on it. |
| Bound bytes by gas | Not built. The worst case is about 2 bytes a gas, so a 64 MiB part would hold 30 million gas: about 200 swaps. |
| Refuse a transaction that does not fit, before committing it | Not built. A heavy transaction would be executed and thrown away until it happened to lead a frame. |
| Count weight at commit, and end the frame after the transaction that reaches the budget | Chosen. Gas bounds one transaction, so there is always room for it. |

A program's weight is fixed when it is traced, so the committer adds one number that the worker left beside the draft. Keys and code
are counted where cells are made. That counts them once a frame: counting a swap's contracts for each transaction would have ended
ordinary frames early.

A slot's budgets open half at once and half evenly. With all of it open, one sender could fill the slot in a moment and everybody would wait
for the seal. Sealing early instead would have let a sender speed up finality and fill the unfinal window with gigabytes.

The first version always sealed at a takeover, since headers do not carry weight. That broke the test that a standby continues the same
slot. Now it assumes the worst from the slot's gas, which seals all but nearly empty slots.

## What bytes cost

Gas for each stored byte, from `every_byte_that_is_stored_costs_gas`. Its first far contract echoed its input, which a part stores once,
and so made crossings look twice as dear as they are.

| | Rules 1 | Rules 2 |
|---|---|---|
| Output or revert data, at the gas cap | 5.5 | 13,046 |
| Crossings with 1,024 bytes each way | 1.5 | 7.6 |
| Crossings with 128 bytes each way | 5.7 | 5.7 |
| Logs | 8.6 | 8.6 |

Outputs were the reported fault, but crossings were cheaper still: 1,024 bytes each way were free, and both chains store them. They cannot be
hashed, because a chain's replay takes its answers from them. So the free part is now 132 bytes, and the rest pays a log's price for each copy.
A floor on a transaction's gas, like EIP-7623's, would have left ordinary calls alone, but the home chain cannot see calls between two other chains.

An abridged output is an ordinary byte string of exactly 1,024 bytes, so parts kept their format. A shorter start would have put random hashes in
place of ordinary `run` results, which pack to almost nothing. 300 calls of 1,000,000 gas that had stored 133 MB now store 0.4.

## Left open

Weight is counted for all chains together, so one block may take the whole 2 GiB if it compresses well, and a verifier unpacks it whole.
