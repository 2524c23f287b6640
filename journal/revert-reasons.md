# Revert data in receipts

Records always held a transaction's output, but only a trace showed it, and traces end with their slot's state. A receipt's `revertReason` now comes from the record, so old failures have one too.

The difficulty is long data. Since version 2 of the rules, a record keeps only 984 bytes of an output of 1,024 or more, because [returning bytes is nearly free](budgets.md). Showing what is stored would pass off a length and a hash as data.

| Option | Verdict |
|---|---|
| Show the 984 bytes, and say so | Done for old records, which have no more. A client cannot decode half of an error. |
| Keep all revert data, free | No. That stored 133 MB in 0.9 s under version 1. |
| Keep as much as the gas used covers | It leaves Ethereum's gas alone, but a cheap call would still lose most of a 5,000-byte error, and its sender could do nothing about it. |
| Charge for every byte | No. Every failure's gas would differ from Ethereum's. |
| **A floor under the gas used, as in EIP-7623** | Chosen. Up to 2,100 bytes never change a fee. |

The first price was a log's 8 gas a byte. `every_byte_that_is_stored_costs_gas` failed at 6.8 gas for each stored byte, because packing adds 18% to random words. At 10 it measures 8.5, and logs 8.6.
Gas that pays the floor may also have paid for a crossing's data, so a failure that does both gets its bytes for less than either alone.

If the gas limit cannot pay for all of the data, the record keeps what it can, and the receipt has `revertReasonLength`. Failing as out of gas would have been simpler, but would hide a reason that 0.3.0 kept.

Every long output still ends in its length and hash, whole or not. So one reader serves versions 2 to 4, and parts keep their format. The engine leaves these failures to the machine, so the floor is in one place.
Ethereum's state tests pass as before.
